//! Compilation of query plans to constraint programs and witnesses.
//!
//! A query is proved in *pieces*, each of which maps a set of units to hidden, committed partial
//! results; *merges*, which map partial results to partial results; and *final steps*, which
//! reveal the result. `docs/circuits.md` describes the constraints.

mod builder;
mod cost;
mod error;
mod gadgets;
mod interval;
mod merge;
mod packing;
mod partial;
mod piece;
mod query;
mod term;
#[cfg(test)]
mod tests;

pub use cost::Cost;
pub use error::CircuitError;
pub use gadgets::MIN_GROUP_LIMIT;
pub use merge::{
    Cut, FinalProof, FinalStatement, KeyRanges, MAX_RANGE_COUNT, MergeSecret, MergeStatement,
    exceeds_row_count, prove_final, verify_final,
};
pub use piece::{
    AuditProof, AuditProver, AuditStatement, AuditedRows, InputData, InputId, KeyRanks, PieceProof,
    PieceSecret, PieceStatement, Rollup, VerifiedPiece, check_secret, prove_bounded_piece,
    prove_piece, verify_piece,
};
pub use query::QueryCircuit;
pub use tallyhouse_proof::TreeStorage;
