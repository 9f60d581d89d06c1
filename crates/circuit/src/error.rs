//! The crate's error type.

use std::ops::Range;

use tallyhouse_plan::PlanError;
use tallyhouse_proof::{LengthError, ProgramError, ProveError, VerifyError};
use tallyhouse_schema::VectorIndex;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CircuitError {
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error("the query is too large to prove: {0}")]
    Program(#[from] ProgramError),
    #[error(transparent)]
    Prove(#[from] ProveError),
    #[error("the proof is invalid: {0}")]
    Verify(#[from] VerifyError),
    #[error("unit {unit} has no commitment for vector {vector}")]
    MissingCommitment { unit: usize, vector: VectorIndex },
    #[error(transparent)]
    Length(#[from] LengthError),
    #[error("a rollup lacks a key or a sum that the query needs")]
    InsufficientRollup,
    #[error("an input run covers rows {rows:?}, expected rows within {allowed_rows:?}")]
    InvalidRun {
        rows: Range<usize>,
        allowed_rows: Range<usize>,
    },
    #[error("the proof is malformed: {0}")]
    MalformedProof(&'static str),
    #[error("the result is malformed: {0}")]
    MalformedResult(&'static str),
    #[error("the piece's secret is invalid: {0}")]
    InvalidSecret(&'static str),
    #[error(
        "the source plan lacks the filter, the suppression rule, a key or an aggregate of the plan"
    )]
    ForeignSourcePlan,
    #[error(
        "the query has more than the {0} groups or distinct values that the node's memory_budget_mib allows"
    )]
    TooManyGroups(usize),
    #[error("piece {index} belongs to a query with other keys or aggregates")]
    ForeignPiece { index: usize },
}
