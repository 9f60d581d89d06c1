//! Verification of answers, without I/O or a clock.
//!
//! An answer is accepted if all of these hold:
//!
//! 1. Its header is final: [`CertifiedHeader::verify`](tallyhouse_ledger_types::CertifiedHeader::verify).
//! 2. The table is that of the header's state: [`StateProof::verify`](tallyhouse_ledger_types::StateProof::verify).
//! 3. The leaves of its proof tree cover the table's units exactly once, and every proof holds: [`verify_answer`].
//! 4. The header is recent when the answer is delivered: [`check_freshness`].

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

mod answer;
mod audit;
mod coverage;
mod deferred;
mod delta;
mod division;
mod error;
mod extremes;
mod format1;
mod freshness;
mod generation_audit;
mod generations;
mod join;
mod layout_check;
mod parallel;
mod query;
mod retractions;
mod sources;
mod stream;
mod summary;
mod tree;
mod verify;

pub use answer::{
    ANSWER_FORMAT_VERSION, Answer, FinalStep, Merge, Piece, RangeStep, ReductionProofs,
    count_result_row_bytes,
};
pub use audit::{
    AuditEvidence, GenerationInputs, UnitAudit, allows_separators, count_auditable_keys,
};
pub use deferred::DeferredEquations;
pub use delta::{KnownPieces, MAX_KNOWN_STEPS, compute_piece_digest, encode_answer};
pub use division::{Division, PartManifest, SegmentScope};
pub use error::AnswerError;
pub use extremes::{ExtremeScores, TimeExtremes};
pub use freshness::{FreshnessError, check_freshness};
pub use generation_audit::{verify_fingerprints, verify_shard_trees};
pub use generations::GenerationProof;
pub use join::{JoinRangeProof, JoinStep};
pub use layout_check::LayoutChecker;
pub use query::CompiledQuery;
pub use sources::{BoundView, Source};
pub use stream::{EarlyVerdicts, PieceDecoder, PieceInputs, StreamedPiece};
pub use summary::{ScanSummary, summarize_answer};
pub use tallyhouse_circuit::VerifiedPiece;
pub use tallyhouse_opening::RootHint;
pub use verify::{
    NoCache, PieceCache, VerifiedAnswer, reduce_answer, verify_answer, verify_decoded_answer,
};
