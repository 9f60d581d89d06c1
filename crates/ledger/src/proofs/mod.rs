//! Proofs about a state, built by nodes and verified by clients against a header.

// Verification runs on untrusted input and must not panic.
#![deny(
    clippy::indexing_slicing,
    clippy::unwrap_used,
    clippy::expect_used,
    clippy::panic
)]

mod manifest;
mod manifest_columns;
mod query;
mod state;

use tallyhouse_primitives::Digest;
use tallyhouse_schema::ColumnIndex;

pub use manifest::{Manifest, ManifestProof, ManifestQuery, ManifestUnit, StoredUnit};
pub use query::{MAX_STATE_QUERIES, StateQuery};
pub use state::{ProvenState, StateProof};

use crate::{DictionaryHead, TableId};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("malformed state proof: {0}")]
    Malformed(&'static str),
    #[error("the state proof has root {actual}, expected {expected}")]
    WrongRoot { expected: Digest, actual: Digest },
    #[error("the state proof omits entries or units that the query selects")]
    Incomplete,
    #[error("the signed state has no table with id {0}")]
    UnknownTable(TableId),
    #[error("the dictionary of column index {column} is {actual:?}, expected {expected:?}")]
    WrongDictionary {
        column: ColumnIndex,
        expected: DictionaryHead,
        actual: DictionaryHead,
    },
}
