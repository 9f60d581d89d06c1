//! Reference string, ceremony, hiding commitments and openings.
//!
//! `docs/commitments.md` defines the scheme and its notation. Coordinate `i` of an evaluation
//! point corresponds to bit `i` of the row index.

mod batch;
pub mod ceremony;
mod check;
mod opening;
mod prover_key;
mod reference_string;
#[cfg(feature = "trapdoor")]
mod trapdoor;
mod units;
mod verifier_key;

pub use batch::{BatchVerifier, OpeningTerm, VerifyError};
pub use check::CommitmentCheck;
pub use opening::{OpeningProof, OpeningStep};
pub use prover_key::{KeyError, ProverKey};
pub use tallyhouse_curve::{CompressedPoint, Scalars};
#[cfg(feature = "trapdoor")]
pub use trapdoor::Trapdoor;
pub use units::{RowRun, UnblindedCommitment, UnitHint, derive_blinder};
pub use verifier_key::{MAX_PUBLIC_VALUE_COUNT, VerifierKey};

/// A hiding commitment to one vector of one unit.
pub type Commitment = CompressedPoint;

use tallyhouse_primitives::Level;

/// All levels, indexed by `level as usize`.
const LEVELS: [Level; 3] = [Level::Page, Level::Block, Level::Segment];
