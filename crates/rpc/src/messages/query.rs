//! The call by which a client asks for a proved answer.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{TableId, Voucher};
use tallyhouse_plan::{CodeLimits, QueryPlan};
use tallyhouse_primitives::{Digest, NodeId, Signable, Signed, codec::Extension};

use super::stream::StreamId;
use crate::Rpc;

/// A client also sends a plan to the next coordinator after this delay. That one defers a hedge that is
/// too early for the plan's cost, and workers merge equal jobs.
pub const CLIENT_HEDGE_DELAY: Duration = Duration::from_millis(700);
/// The limit on an encoded [`QueryRequest`], which is dominated by the plan's look-up tables.
pub const MAX_QUERY_REQUEST_BYTES: usize = 8 << 20;
pub const MAX_ANSWER_BYTES: usize = 512 << 20;
/// Lower than the limit between nodes, whose messages carry the secrets of the partial results.
pub const MAX_REPLY_BYTES: usize = 128 << 20;

/// A plan to prove against the state at `height`. It expires with that header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRequest {
    /// The only node that may serve the request, and to which workers send partial results. It is
    /// a candidate of the table's first stream lane.
    pub coordinator: NodeId,
    /// A random value, which ends in the [statement's id](Self::get_statement_id). The coordinator
    /// accepts it once, so a captured request cannot be replayed.
    pub nonce: [u8; 16],
    /// Set if the plan has changed with the dictionaries: their lengths when it was first sent. Nodes
    /// then prove pieces with code limits, and find them by the plan's values up to these lengths.
    #[serde(with = "Extension::<3>")]
    pub first_dictionary_lengths: CodeLimits,
    pub height: u64,
    /// A height whose state has the plan's use of a dimension and the buyer's escrows, or 0. Nodes wait
    /// for it before they check the grant.
    pub claim_height: u64,
    pub table: TableId,
    pub plan: QueryPlan,
    /// A finer plan whose pieces to use, such as the first level of a `ROLLUP`. The grant must allow it.
    pub source_plan: Option<QueryPlan>,
}

impl QueryRequest {
    pub fn draw_nonce(statement_id: u32) -> [u8; 16] {
        (rand::random::<u128>() << u32::BITS | u128::from(statement_id)).to_be_bytes()
    }

    /// Returns the number by which the client's output and the nodes' logs name the SQL statement.
    pub fn get_statement_id(&self) -> u32 {
        u128::from_be_bytes(self.nonce) as u32
    }
}

impl Signable for QueryRequest {
    const NAMESPACE: &'static str = "tallyhouse/query/v1";
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AnswerQuery {
    pub request: Signed<QueryRequest>,
    /// The buyer's latest voucher for the coordinator's cluster, in case it was not delivered.
    pub voucher: Option<Signed<Voucher>>,
    /// Set if the client fetches the pieces of a [stream](super::stream) that the coordinator offers,
    /// and accepts an answer together with its ticket.
    #[serde(with = "Extension::<4>")]
    pub stream: Option<StreamId>,
    /// For a hedge, how long the client has waited for other coordinators, and otherwise 0. The
    /// coordinator defers a hedge for as long as it expects the query to take.
    pub waited_ms: u32,
    /// Whether a coordinator has replied to an earlier request of this statement. A refusal would
    /// waste that work, so the coordinator accepts a longer delay.
    #[serde(with = "Extension::<4>")]
    pub is_continuation: bool,
    /// The digests of pieces that the client has, which the reply then omits.
    pub known_pieces: Vec<Digest>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QueryReply {
    /// An encoded answer, which only the verifier decodes. Empty if its `ticket` must be fetched.
    pub answer: Bytes,
    /// Set under a price or a query budget, where even the answer's length must wait for the delivery.
    pub ticket: Option<AnswerTicket>,
    /// The table's coordinators whose processors are far slower than most. It is unverified.
    #[serde(with = "Extension::<4>")]
    pub slow_coordinators: Vec<NodeId>,
    /// The name and the duration of each of the coordinator's stages. They are unverified.
    #[serde(with = "Extension::<6>")]
    pub stages: Vec<(String, Duration)>,
    /// The latest voucher that the coordinator has from this buyer.
    pub voucher: Option<Signed<Voucher>>,
}

impl Rpc for AnswerQuery {
    const METHOD: &'static str = "/tallyhouse.v1.Query/Answer";
    const MAX_REQUEST_BYTES: usize = MAX_QUERY_REQUEST_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_REPLY_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 2_048;
    type Response = QueryReply;
}

/// How long a ticket can be fetched, also again after a lost reply.
pub const TICKET_LIFETIME: Duration = Duration::from_secs(30);

/// A random name of an answer that awaits its delivery.
pub type AnswerTicket = [u8; 16];

/// Returns the encoded answer of a ticket. The first such call counts the answer as delivered.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchAnswer(pub AnswerTicket);

impl Rpc for FetchAnswer {
    const METHOD: &'static str = "/tallyhouse.v1.Query/FetchAnswer";
    const MAX_RESPONSE_BYTES: usize = MAX_REPLY_BYTES;
    const IS_IMMEDIATE: bool = true;
    type Response = Bytes;
}
