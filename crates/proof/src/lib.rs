//! Zero-knowledge proofs of constraint programs over committed vectors.
//!
//! `docs/proofs.md` specifies the protocol.

mod assignment;
mod check;
mod checkpoint;
mod closing;
pub mod columns;
mod cost;
mod fractions;
pub mod kernels;
mod layers;
mod layout;
mod multilinear;
pub mod program;
mod proof;
mod prover;
mod relation;
mod tape;
#[cfg(test)]
mod tests;
mod transcript;
mod verifier;

pub use assignment::{Assignment, LengthError, check_length};
pub use check::{CheckError, check_program};
pub use checkpoint::{pass_checkpoint, set_checkpoint_hook};
pub use columns::{ValueVector, Values};
pub use cost::{ProverCost, estimate_cost};
pub use kernels::TreeStorage;
pub use program::{
    Column, Expr, MIN_LOOKUP_ROW_BITS, MIN_ROW_BITS, Program, ProgramError, Table, UnitShape,
    VectorId, WitnessShape,
};
pub use proof::Proof;
pub use prover::{CommittedPage, InputUnit, ProveError, ProverOutput, prove};
pub use verifier::{VerifyError, verify};
