//! Tests against the reference executor, and against provers that cheat.

mod audits;
mod cheating;
pub(crate) mod claims;
mod code_limits;
mod completeness;
<<<<<<< HEAD:crates/circuit/src/tests/mod.rs
pub(crate) mod fixture;
mod format3;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/circuit/src/tests/mod.rs
mod fixture;
=======
mod fixture;
mod gadgets;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/witness/src/tests/mod.rs
mod generator;
mod key_ranges;
mod large_scans;
mod merges;
mod protocol;
mod range_aliases;
mod reductions;
mod secrets;
<<<<<<< HEAD:crates/circuit/src/tests/mod.rs
pub(crate) mod shipments;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/circuit/src/tests/mod.rs
mod shipments;
=======
mod shipments;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/witness/src/tests/mod.rs
mod statements;
mod strategies;
