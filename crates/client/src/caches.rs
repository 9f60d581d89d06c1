//! What a client keeps from earlier answers, and the verification of a reply with it.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use moka::{
    policy::EvictionPolicy,
    sync::{Cache, CacheBuilder},
};
use parking_lot::Mutex;
use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_commit::VerifierKey;
use tallyhouse_ledger::{Header, Replication, TableId, TableName};
use tallyhouse_plan::{CodeLimits, QueryPlan};
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_sql::PlanOutput;
use tallyhouse_verifier::{CompiledQuery, KnownPieces, PieceCache, verify_decoded_answer};

use crate::{ClientError, catalog::PlanAnswer, plan_changes::FirstPlans, remote::PurchaseQueue};

/// Repair replaces a coordinator after 30 s of failed audits, so a cached list misses at most one
/// round of replacements.
const COORDINATOR_LIST_LIFETIME: Duration = Duration::from_secs(30);
const MAX_CACHED_PIECES: u64 = 1_024;
const MAX_CACHED_STATEMENTS: u64 = 4_096;
const MAX_CACHED_TABLES: u64 = 1_024;
const RELEASE_TABLE_TIMEOUT: Duration = Duration::from_secs(3_600);
const MAX_KNOWN_PIECE_BYTES: u64 = 16 << 20;
const MAX_CACHED_ANSWER_BYTES: u64 = 8 << 20;

/// One plan of a statement, with what its replies are verified against.
pub(crate) struct PlanRequest {
    pub query: CompiledQuery,
    /// A finer plan of the same statement, whose pieces this one shares.
    pub source_plan: Option<QueryPlan>,
    /// That of `source_plan`, if there is one. It ignores the codes above `first_dictionary_lengths`.
    pub plan_id: Digest,
    pub first_dictionary_lengths: CodeLimits,
    pub known_pieces: Arc<KnownPieces>,
}

/// What a client keeps between queries.
pub(crate) struct QueryCaches {
    pub verifier_key: VerifierKey,
    pieces: Cache<Digest, VerifiedPiece>,
    /// The pieces of the last answer to each plan, and that answer's size in bytes.
    known_pieces: Cache<Digest, (Arc<KnownPieces>, u32)>,
    /// Free answers by plan and table version, such as the rows of a joined table.
    pub answers: Cache<(Digest, Digest), (Arc<PlanOutput>, Bytes)>,
    /// The candidates of each table's first stream lane and its replication, from a verified state.
    pub coordinators: Cache<TableId, (Vec<NodeId>, Replication)>,
    /// The tables that have begun a query under an aggregate grant, which needs a release point.
    pub release_tables: Cache<TableName, ()>,
    /// By statement and table.
    pub first_plans: Cache<(Digest, TableId), Arc<Mutex<FirstPlans>>>,
    pub purchase_queues: Mutex<HashMap<NodeId, Arc<PurchaseQueue>>>,
}

/// Under moka's default policy, a full cache rejects keys that have not been requested often.
fn build_lru_cache<K, V>(capacity: u64) -> CacheBuilder<K, V, Cache<K, V>>
where
    K: Hash + Eq + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
{
    CacheBuilder::new(capacity).eviction_policy(EvictionPolicy::lru())
}

impl QueryCaches {
    pub fn new(verifier_key: VerifierKey) -> Self {
        let answers = build_lru_cache(MAX_CACHED_ANSWER_BYTES);
        Self {
            verifier_key,
            first_plans: build_lru_cache(MAX_CACHED_STATEMENTS).build(),
            purchase_queues: Mutex::default(),
            pieces: build_lru_cache(MAX_CACHED_PIECES).build(),
            known_pieces: build_lru_cache(MAX_KNOWN_PIECE_BYTES)
                .weigher(|_, (_, byte_count)| *byte_count)
                .build(),
            answers: answers
                .weigher(|_, (_, encoded): &(_, Bytes)| {
                    encoded.len().try_into().unwrap_or(u32::MAX)
                })
                .build(),
            coordinators: build_lru_cache(MAX_CACHED_TABLES)
                .time_to_live(COORDINATOR_LIST_LIFETIME)
                .build(),
            release_tables: Cache::builder().time_to_idle(RELEASE_TABLE_TIMEOUT).build(),
        }
    }

    pub fn get_known_pieces(&self, plan_id: Digest) -> Arc<KnownPieces> {
        self.known_pieces.get(&plan_id).unwrap_or_default().0
    }

    /// Restores the pieces that `reply` omits, verifies the answer, and keeps its pieces.
    pub fn verify_reply(
        &self,
        header: &Header,
        request: &PlanRequest,
        reply: &[u8],
    ) -> Result<PlanAnswer, ClientError> {
        let start = Instant::now();
        let restored = request.known_pieces.restore_answer(&request.query, reply);
        let mut restored = restored.map_err(ClientError::verification)?;
        if restored.source_plan != request.source_plan {
            return Err(ClientError::verification(
                "the answer's source_plan differs from that of the request",
            ));
        }
        verify_decoded_answer(&self.verifier_key, header, &request.query, &restored, self)
            .map_err(ClientError::verification)?;
        let encoded = Bytes::from(codec::encode(&restored));
        restored
            .result
            .rows
            .truncate(request.query.get_max_delivered_rows());
        let pieces = Arc::new(KnownPieces::new(restored.pieces, restored.merges));
        let byte_count = encoded.len().try_into().unwrap_or(u32::MAX);
        self.known_pieces
            .insert(request.plan_id, (pieces, byte_count));
        Ok(PlanAnswer {
            received_bytes: reply.len(),
            verify_time: start.elapsed(),
            output: Arc::new(PlanOutput {
                result: restored.result,
                long_texts: restored.long_texts,
            }),
            encoded,
            charge: None,
        })
    }
}

impl PieceCache for QueryCaches {
    fn get_piece(&self, key: &Digest) -> Option<VerifiedPiece> {
        self.pieces.get(key)
    }

    fn insert_piece(&self, key: Digest, piece: VerifiedPiece) {
        self.pieces.insert(key, piece);
    }
}
