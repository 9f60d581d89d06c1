//! The format of an answer to one plan.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{FinalProof, PieceProof};
use tallyhouse_ledger::{ManifestProof, ViewId};
use tallyhouse_plan::QueryResult;
use tallyhouse_schema::VectorIndex;
use tallyhouse_views::{Cover, ViewLayout};

use crate::AnswerError;

pub const ANSWER_FORMAT_VERSION: u8 = 1;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Answer {
    pub format_version: u8,
    /// The units that the plan reads, each with its commitments or the attestation of its cover.
    pub manifest: ManifestProof,
    /// The vectors whose commitments the manifest has.
    pub vectors: BTreeSet<VectorIndex>,
    /// The views that the pieces read. The manifest has attestations exactly if there are any.
    pub views: BTreeMap<ViewId, ViewLayout>,
    pub pieces: Vec<Piece>,
    pub result: QueryResult,
    /// The strings whose digests are group keys of the result.
    pub long_texts: Vec<String>,
    /// Proves that `result` merges the pieces' hidden partial results.
    pub final_proof: FinalProof,
}

/// The proof of a hidden partial result over some units.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Piece {
    /// Indexes into the manifest's units.
    pub unit_indexes: Vec<u32>,
    /// For each unit, the parts of a view that are read in place of its rows.
    pub covers: Vec<Option<Cover>>,
    pub proof: PieceProof,
}

impl Answer {
    /// Checks the first byte of an encoding, so that another version is not reported as damage.
    pub(crate) fn check_version(encoded: &[u8]) -> Result<(), AnswerError> {
        match encoded.first() {
            None | Some(&ANSWER_FORMAT_VERSION) => Ok(()),
            Some(version) => Err(AnswerError::UnsupportedVersion(*version)),
        }
    }
}
