//! Tests against the reference executor, and against provers that cheat.

mod completeness;
mod fixture;
mod generator;
