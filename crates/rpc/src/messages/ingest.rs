//! The calls that save, replicate and repair rows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use tallyhouse_ledger_types::build_session_id;
use tallyhouse_ledger_types::{
    BatchInfo, CertifiedHeader, Header, LaneId, SessionId, StateProof, TableId,
};
use tallyhouse_primitives::{
    Digest, Identity, Signable, Signature, SignatureError, SigningKey, codec::Extension,
};

use crate::Rpc;

/// The limit on a message that carries batches: their rows, and room for the rest.
const MAX_BATCH_MESSAGE_BYTES: usize = 25 << 20;
/// The limit on [`ProposeChunk::block_hints`].
pub const MAX_BLOCK_HINT_BYTES: usize = 4 << 20;
/// The limit on [`FetchObject::length`].
pub const MAX_FETCH_BYTES: usize = 4 << 20;

/// Rows with their writer's signature.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Batch {
    pub info: BatchInfo,
    /// Secret, so that the public `info.content_digest` cannot test a guess about the rows.
    pub salt: [u8; 32],
    /// The result of `tallyhouse_storage::pack_rows`.
    pub rows: Bytes,
    pub signature: Signature,
}

/// What a writer signs.
#[derive(Serialize)]
struct BatchStatement<'a>(TableId, &'a BatchInfo);

impl Signable for BatchStatement<'_> {
    const NAMESPACE: &'static str = "tallyhouse/batch/v1";
}

impl Batch {
    pub fn compute_content_digest(salt: &[u8; 32], rows: &[u8]) -> Digest {
        let rows_digest = Digest::hash_bytes("tallyhouse/batch-rows/v1", rows);
        Digest::hash_value("tallyhouse/batch-content/v1", &(salt, rows_digest))
    }

    pub fn sign_info(
        key: &SigningKey,
        network: &Digest,
        table: TableId,
        info: &BatchInfo,
    ) -> Signature {
        key.sign_detached(network, &BatchStatement(table, info))
    }

    /// Checks that the writer signed exactly these rows for `table`.
    pub fn verify_signature(&self, network: &Digest, table: TableId) -> Result<(), SignatureError> {
        let content_digest = Self::compute_content_digest(&self.salt, &self.rows);
        if content_digest != self.info.content_digest {
            return Err(SignatureError {
                namespace: BatchStatement::NAMESPACE,
                signer: self.info.writer,
            });
        }
        let statement = BatchStatement(table, &self.info);
        self.info
            .writer
            .verify_signature(network, &statement, &self.signature)
    }
}

/// Queues batches at a candidate of their lane. Success is not a promise: see [`GetReceipt`].
///
/// The batches of a session must follow those that are saved or queued, without a gap. A batch
/// that is saved or queued already is ignored, so a request without rows succeeds only if the node
/// has all of its batches.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SubmitBatches {
    pub table: TableId,
    pub lane: LaneId,
    /// A height at which the table, the dictionary entries and all earlier batches are saved.
    pub min_height: u64,
    pub batches: Vec<Batch>,
}

impl Rpc for SubmitBatches {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/SubmitBatches";
    const MAX_REQUEST_BYTES: usize = MAX_BATCH_MESSAGE_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 256;
    type Response = ();
}

/// Returns the first block from `min_height` on at which the session has more than `saved_count`
/// batches. Returns the latest block if there is none after `wait_ms`, if the lane's epoch exceeds
/// `epoch` or the writer's fences `fence_count`, or if `wait_ms` is 0.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetReceipt {
    pub table: TableId,
    pub lane: LaneId,
    pub writer: Identity,
    pub session: SessionId,
    pub saved_count: u64,
    pub epoch: u64,
    #[serde(with = "Extension::<5>")]
    pub fence_count: u64,
    pub min_height: u64,
    pub wait_ms: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReceiptProof {
    pub certified: CertifiedHeader,
    /// Proves `StateQuery::Session`, `StateQuery::Lane` and `StateQuery::Contribution`.
    pub proof: StateProof,
    /// The parent header with a proof of `StateQuery::Session`, if the node still has that state.
    /// It shows which batches this very block saved.
    pub parent: Option<(Header, StateProof)>,
}

impl Rpc for GetReceipt {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/GetReceipt";
    const MAX_CONCURRENT_REQUESTS: usize = 8_192;
    type Response = ReceiptProof;
}

/// A sequencer's request to check, store and sign a chunk. The replica builds the `ChunkHeader`
/// from the rows, and returns its signature of that. If it has signed the same proposal at a lower
/// `height`, it needs neither rows nor hints.
#[derive(Clone, Serialize, Deserialize)]
pub struct ProposeChunk {
    pub table: TableId,
    pub lane: LaneId,
    pub epoch: u64,
    pub parent: Digest,
    /// The lane's `inserted_count` before the chunk.
    #[serde(with = "Extension::<4>")]
    pub inserted_count: u64,
    pub first_row: u64,
    /// The height of the state against which the sequencer checked the batches.
    pub height: u64,
    /// The secret from which the chunk's blinders derive.
    pub seed: [u8; 32],
    pub batches: Vec<Batch>,
    /// The sequencer's unblinded commitments to the chunk's blocks and pages, which cost less
    /// to check than to compute. If it is empty, the replica computes them.
    pub block_hints: Bytes,
}

impl Rpc for ProposeChunk {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/ProposeChunk";
    const MAX_REQUEST_BYTES: usize = MAX_BATCH_MESSAGE_BYTES + MAX_BLOCK_HINT_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 256;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Signature;
}

/// Returns whether the node is verifying a batch or building a chunk of the lane, or has signed one that
/// is undecided. It fails if the node is behind the chain.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CheckPendingChunk {
    pub table: TableId,
    pub lane: LaneId,
}

impl Rpc for CheckPendingChunk {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/CheckPendingChunk";
    const REQUIRES_NODE_KEY: bool = true;
    const IS_IMMEDIATE: bool = true;
    type Response = bool;
}

/// Returns the node's signature on its [`Rewrite`](tallyhouse_ledger_types::Rewrite) of a job, if it has made one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetRewriteSignature {
    pub table: TableId,
    pub epoch: u64,
}

impl Rpc for GetRewriteSignature {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/GetRewriteSignature";
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<Signature>;
}

/// Measures the caller's uplink. Returns `nonce`, which shows that `padding` has arrived.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProbeLink {
    pub padding: Bytes,
    pub nonce: [u8; 32],
}

impl ProbeLink {
    pub const MAX_PADDING_BYTES: usize = 1 << 20;
}

impl Rpc for ProbeLink {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/ProbeLink";
    const MAX_REQUEST_BYTES: usize = Self::MAX_PADDING_BYTES + 64;
    const MAX_CONCURRENT_REQUESTS: usize = 16;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = [u8; 32];
}

/// Returns a byte range of a stored object, clipped to its length, or `None` if the node lacks
/// the object. Only holders, replicas and read replicas of the object's segment may call it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchObject {
    pub digest: Digest,
    pub offset: usize,
    pub length: usize,
}

impl Rpc for FetchObject {
    const METHOD: &'static str = "/tallyhouse.v1.Ingest/FetchObject";
    const MAX_RESPONSE_BYTES: usize = MAX_FETCH_BYTES + 16;
    const MAX_CONCURRENT_REQUESTS: usize = 256;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<Bytes>;

    fn get_download_bytes(&self) -> usize {
        self.length
    }
}
