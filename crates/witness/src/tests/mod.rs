//! Tests against the reference executor, and against provers that cheat.

mod audits;
mod cheating;
pub(crate) mod claims;
mod code_limits;
mod completeness;
mod computed_audits;
mod divided_audits;
mod fixture;
mod format3;
mod gadgets;
mod generator;
pub(crate) mod joins;
mod joint;
mod key_ranges;
mod large_scans;
mod merged_extremes;
mod merges;
mod noise;
mod protocol;
mod range_aliases;
mod reductions;
mod released_programs;
mod secrets;
mod shard_audits;
mod shipments;
mod statements;
mod strategies;
