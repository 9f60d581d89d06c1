//! Zero-knowledge proofs of constraint programs over committed vectors.
//!
//! `docs/proofs.md` specifies the protocol.

mod assignment;
mod check;
pub mod columns;
pub mod kernels;
pub mod program;

pub use assignment::{Assignment, LengthError};
pub use check::{CheckError, check_program};
pub use columns::{ValueVector, Values};
pub use program::{
    Column, Expr, MIN_ROW_BITS, Program, ProgramError, Table, UnitShape, VectorId, WitnessShape,
};
