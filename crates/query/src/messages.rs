//! The calls from a coordinator to the nodes that hold the rows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{PieceProof, PieceSecret};
use tallyhouse_primitives::{Digest, Signed, codec};
use tallyhouse_rpc::{
    Rpc,
    messages::query::{MAX_ANSWER_BYTES, MAX_QUERY_REQUEST_BYTES, QueryRequest},
};
use tallyhouse_views::Cover;

pub use crate::partition::{PieceId, UnitGroup};

/// Proves one piece of a request that the buyer signed for the calling coordinator.
#[derive(Serialize, Deserialize)]
pub struct ProvePiece {
    pub request: Arc<Signed<QueryRequest>>,
    pub piece: PieceId,
    /// The estimated CPU time of all missing pieces of the query. More lowers the priority.
    pub query_cpu_ms: u32,
}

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

impl Rpc for ProvePiece {
    const METHOD: &'static str = "/tallyhouse.v1.Query/ProvePiece";
    const MAX_REQUEST_BYTES: usize = MAX_QUERY_REQUEST_BYTES + 1024;
    const MAX_RESPONSE_BYTES: usize = MAX_ANSWER_BYTES;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Arc<ProvedPiece>;
}

/// Returns a worker's load, and which of these cache keys of pieces it has proved or is proving.
#[derive(Serialize, Deserialize)]
pub struct GetWorkerLoad(pub Vec<Digest>);

#[derive(Serialize, Deserialize)]
pub struct WorkerLoad {
    pub cached_keys: Vec<Digest>,
    /// The estimated CPU time of the node's queued and running jobs.
    pub backlog_ms: u32,
    pub thread_count: u16,
    /// The runnable threads of the node's machine, per 100 cores.
    pub runnable_percent: u32,
}

impl Rpc for GetWorkerLoad {
    const METHOD: &'static str = "/tallyhouse.v1.Query/GetWorkerLoad";
    const MAX_REQUEST_BYTES: usize = 64 << 10;
    const MAX_RESPONSE_BYTES: usize = 65 << 10;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = WorkerLoad;
}

/// Returns those long texts of a piece's units whose little-endian encodings are in `digests`.
#[derive(Serialize, Deserialize)]
pub struct ReadTexts {
    pub request: Arc<Signed<QueryRequest>>,
    pub piece: PieceId,
    pub digests: Arc<[[u8; 32]]>,
}

impl Rpc for ReadTexts {
    const METHOD: &'static str = "/tallyhouse.v1.Query/ReadTexts";
    const MAX_REQUEST_BYTES: usize = 128 << 20;
    const MAX_RESPONSE_BYTES: usize = MAX_ANSWER_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 64;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Vec<String>;
}
