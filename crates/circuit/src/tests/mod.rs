//! Tests against the reference executor, and against provers that cheat.

mod cheating;
pub(crate) mod claims;
mod code_limits;
mod completeness;
pub(crate) mod fixture;
mod format3;
mod generator;
mod key_ranges;
mod large_scans;
mod merges;
mod protocol;
mod range_aliases;
mod secrets;
pub(crate) mod shipments;
mod statements;
mod strategies;
