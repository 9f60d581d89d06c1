//! The prover of the protocol that the crate `tallyhouse-proof` defines and verifies.

pub mod arena;
mod assignment;
mod channel;
mod check;
mod checkpoint;
pub mod columns;
mod cost;
pub mod kernels;
mod protocol;
#[cfg(test)]
mod tests;

pub use assignment::Assignment;
pub use channel::{Channel, ChannelError, run_local_shares};
pub use check::{CheckError, check_program};
pub use checkpoint::{pass_checkpoint, set_checkpoint_hook};
pub use columns::{ValueVector, Values};
pub use cost::{
    ProverCost, estimate_cost, estimate_fixed_time, get_assumed_time_factor, measure_time_factor,
};
pub use kernels::TreeStorage;
pub use protocol::{
    CommittedPage, InputUnit, ProveError, ProverOutput,
    joint::{JointPart, commit_witnesses, count_exchanges, prove_jointly},
    prove,
};
