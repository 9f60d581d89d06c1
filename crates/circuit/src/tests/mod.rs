//! Tests against the reference executor, and against provers that cheat.

mod cheating;
pub(crate) mod claims;
mod completeness;
mod fixture;
mod generator;
mod large_scans;
mod protocol;
mod shipments;
