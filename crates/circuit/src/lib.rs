//! Compilation of query plans to constraint programs, and the verification of their proofs.
//!
//! A query is proved in *pieces*, each of which maps a set of units to hidden, committed partial
//! results; *merges*, which map partial results to partial results; and *final steps*, which
//! reveal the result. `docs/circuits.md` describes the constraints.
//!
//! A verifier needs only the items at the root. The modules are public for the crate
//! `tallyhouse-witness`, which implements [`solver`] and creates the proofs.

// No panics: `clippy.toml` lists the functions and macros that can panic.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_macros,
        clippy::disallowed_methods,
        clippy::indexing_slicing,
        clippy::string_slice
    )
)]

pub mod builder;
mod cost;
mod error;
pub mod gadgets;
pub mod interval;
pub mod merge;
pub mod packing;
pub mod partial;
pub mod piece;
pub mod query;
pub mod solver;
pub mod term;
pub mod word;

pub use error::CircuitError;
pub use gadgets::MIN_GROUP_LIMIT;
pub use merge::{
    Cut, FinalProof, FinalStatement, MAX_RANGE_COUNT, MergeStatement, Reduction, verify_final,
};
pub use piece::{
<<<<<<< HEAD
    AuditProof, AuditProver, AuditStatement, AuditedRows, InputData, InputId, KeyRanks, PieceProof,
    PieceSecret, PieceStatement, Rollup, VerifiedPiece, check_secret, prove_bounded_piece,
    prove_piece, verify_piece,
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
    AuditProof, AuditStatement, AuditedRows, InputData, InputId, KeyRanks, PieceProof, PieceSecret,
    PieceStatement, Rollup, VerifiedPiece, check_secret, prove_bounded_piece, prove_piece,
    verify_piece,
=======
    AuditProof, AuditStatement, AuditedRows, InputId, KeyRanks, PieceProof, PieceStatement, Rollup,
    VerifiedPiece, verify_piece,
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
};
pub use query::QueryCircuit;
pub use tallyhouse_proof::TreeStorage;
