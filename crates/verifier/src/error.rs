//! The reasons for which an answer is rejected.

use tallyhouse_circuit::CircuitError;
use tallyhouse_ledger_types::{GenerationId, ProofError};
use tallyhouse_opening::VerifyError;
use tallyhouse_primitives::{Digest, InvariantError, codec::DecodeError};
use tallyhouse_views::CoverError;

use crate::ANSWER_FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum AnswerError {
    #[error(transparent)]
    Invariant(#[from] InvariantError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the answer has format version {0}, expected 1 to {ANSWER_FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the answer has {feature}, which a table of format {format_version} cannot have")]
    UnavailableFeature {
        feature: &'static str,
        format_version: u16,
    },
    #[error(transparent)]
    Manifest(#[from] ProofError),
    #[error("the answer is for the table commitment {actual}, expected {expected}")]
    WrongCommitment { expected: Digest, actual: Digest },
    #[error("a piece names unit index {index}, but the query reads {unit_count} units")]
    UnknownUnit { index: u32, unit_count: usize },
    #[error("unit index {0} is in more than one piece")]
    RepeatedUnit(u32),
    #[error("unit index {0} is in no piece")]
    OmittedUnit(usize),
    #[error("the answer has {actual} manifests of parts, expected {expected}")]
    PartCount { expected: usize, actual: usize },
    #[error("a piece names no part of the answer")]
    UnknownPart,
    #[error("the divided segments are not ascending intervals, or a generation crosses their ends")]
    WrongDividedSegments,
    #[error("a piece has no units")]
    EmptyPiece,
    #[error("a merge names child {0}, which is not an earlier proof, or has another parent")]
    WrongChild(u32),
    #[error("a merge has fewer than two children")]
    TrivialMerge,
    #[error("the results of the key ranges do not form the answer's result in increasing order")]
    WrongRanges,
    #[error("the answer's final step does not fit a join, or the plan has no join")]
    WrongJoinStep,
    #[error("the answer refers to a piece that it lacks or the client does not have, or twice")]
    WrongDelta,
    #[error("a piece has {actual} covers, expected {expected}, one for each unit")]
    CoverCount { expected: usize, actual: usize },
    #[error("the answer has {actual} views, expected at most {limit}")]
    TooManyViews { limit: usize, actual: usize },
    #[error("a piece reads view {0}, whose layout is not in the answer")]
    UnknownView(u32),
    #[error("the answer reads generation {0}, which the signed state does not have")]
    UnknownGeneration(GenerationId),
    #[error("the answer's generations share segments, or are not in ascending order")]
    OverlappingGenerations,
    #[error("the answer reads a generation for a sample of rows")]
    SampledGeneration,
    #[error("a piece reads a shard without a cover")]
    UncoveredShard,
    #[error(transparent)]
    Cover(#[from] CoverError),
    #[error(transparent)]
    Circuit(#[from] CircuitError),
    #[error(transparent)]
    Opening(#[from] VerifyError),
    #[error("the answer's long texts are not those of its group keys")]
    WrongTexts,
}
