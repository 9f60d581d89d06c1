//! Tests against the reference executor, and against provers that cheat.

mod audits;
mod cheating;
pub(crate) mod claims;
mod completeness;
mod fixture;
mod gadgets;
mod generator;
mod key_ranges;
mod large_scans;
mod merges;
mod protocol;
mod range_aliases;
mod reductions;
mod secrets;
mod shipments;
mod statements;
mod strategies;
