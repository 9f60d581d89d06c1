//! Tests against the reference executor, and against provers that cheat.

mod cheating;
mod completeness;
mod fixture;
mod generator;
mod large_scans;
mod protocol;
mod shipments;
