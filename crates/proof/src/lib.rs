//! The protocol and the verifier of zero-knowledge proofs of constraint programs.
//!
//! `docs/proofs.md` specifies the protocol. A verifier needs only [`program`] and [`verify`]. The
//! other modules are public for the crate `tallyhouse-prover`, which replays the verifier.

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

pub mod closing;
pub mod fractions;
pub mod layers;
pub mod layout;
mod length;
pub mod multilinear;
pub mod program;
pub mod proof;
pub mod relation;
pub mod tape;
pub mod transcript;
pub mod variables;
pub mod verifier;

<<<<<<< HEAD
pub use assignment::{Assignment, LengthError, check_length};
pub use check::{CheckError, check_program};
pub use checkpoint::{pass_checkpoint, set_checkpoint_hook};
pub use columns::{ValueVector, Values};
pub use cost::{ProverCost, estimate_cost};
pub use kernels::TreeStorage;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
pub use assignment::{Assignment, LengthError, check_length};
pub use check::{CheckError, check_program};
pub use checkpoint::{pass_checkpoint, set_checkpoint_hook};
pub use columns::{ValueVector, Values};
pub use cost::{ProverCost, estimate_cost};
=======
pub use length::{LengthError, check_length, check_unit_counts};
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
pub use program::{
    Column, Expr, MIN_LOOKUP_ROW_BITS, MIN_ROW_BITS, Program, ProgramError, Table, UnitShape,
    VectorId, WitnessShape,
};
pub use proof::Proof;
pub use verifier::{VerifyError, verify};
