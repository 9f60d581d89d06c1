//! The calls from a coordinator to the nodes that hold the rows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{PieceProof, PieceSecret};
use tallyhouse_primitives::codec;
use tallyhouse_views::Cover;

pub use crate::{
    partition::{PieceId, UnitGroup},
    scheduler::messages::{GetWorkerLoad, JobId, RunJob},
};

pub type ProvePiece = RunJob<PieceId>;
pub type ReadTexts = RunJob<TextsId>;

/// A piece's proof with its hidden partial result.
#[derive(Serialize, Deserialize)]
pub struct ProvedPiece {
    /// One for each unit of the piece.
    pub covers: Vec<Option<Cover>>,
    pub proof: PieceProof,
    pub secret: PieceSecret,
}

impl ProvedPiece {
    pub fn count_bytes(&self) -> usize {
        codec::encode(&(&self.covers, &self.proof)).len() + self.secret.count_bytes()
    }
}

impl JobId for PieceId {
    const METHOD: &'static str = "/tallyhouse.v1.Query/ProvePiece";
    type Output = ProvedPiece;
}

/// Those long texts of a piece's units whose little-endian encodings are in `digests`.
#[derive(Serialize, Deserialize)]
pub struct TextsId {
    pub piece: PieceId,
    pub digests: Arc<[[u8; 32]]>,
}

impl JobId for TextsId {
    const METHOD: &'static str = "/tallyhouse.v1.Query/ReadTexts";
    const MAX_ENCODED_BYTES: usize = 120 << 20;
    type Output = Vec<String>;
}
