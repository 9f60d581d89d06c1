//! The replicated state machine, and the prover of its state.
//!
//! Everything here is deterministic and free of I/O, clocks and consensus code.
//!
//! - Validators build blocks with [`State::propose_block`], and check others' with
//!   `Block::check_records` and [`State::apply_block`]. Followers need only the latter.
//! - Nodes read a [`State`] through `StateReader`, and prove reads with [`State::prove`] and
//!   [`State::prove_manifest`].

#![allow(clippy::disallowed_types, reason = "it needs `LedgerRules`")]

mod automatic_views;
mod execute;
mod prove;
mod run_indexes;
mod serving;
mod state;
#[cfg(feature = "testing")]
pub mod testing;

pub use execute::Proposal;
pub use prove::StoredUnit;
pub use run_indexes::IndexPolicy;
pub use state::{
    State,
    snapshot::{Snapshot, SnapshotError},
};
