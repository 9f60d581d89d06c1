//! The call by which a client asks for a proved answer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{TableId, Voucher};
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::{NodeId, Signable, Signed};

use crate::Rpc;

/// The limit on an encoded [`QueryRequest`], which is dominated by the plan's look-up tables.
pub const MAX_QUERY_REQUEST_BYTES: usize = 8 << 20;
pub const MAX_ANSWER_BYTES: usize = 512 << 20;

/// A plan to prove against the state at `height`. It expires with that header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRequest {
    /// The only node that may serve the request, and to which workers send partial results. It is
    /// a candidate of the table's first stream lane.
    pub coordinator: NodeId,
    /// A random value. The coordinator accepts it once, so a captured request cannot be replayed.
    pub nonce: [u8; 16],
    /// A random value that the retries of one statement share, so that they count as one answer.
    pub statement_id: [u8; 16],
    pub height: u64,
    pub table: TableId,
    pub plan: QueryPlan,
}

impl Signable for QueryRequest {
    const NAMESPACE: &'static str = "tallyhouse/query/v1";
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AnswerQuery {
    pub request: Signed<QueryRequest>,
    /// The buyer's latest voucher for the coordinator's cluster, in case it was not delivered.
    pub voucher: Option<Signed<Voucher>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QueryReply {
    /// An encoded answer, which only the verifier decodes.
    pub answer: Bytes,
    /// The latest voucher that the coordinator has from this buyer.
    pub voucher: Option<Signed<Voucher>>,
}

impl Rpc for AnswerQuery {
    const METHOD: &'static str = "/tallyhouse.v1.Query/Answer";
    const MAX_REQUEST_BYTES: usize = MAX_QUERY_REQUEST_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_ANSWER_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 512;
    type Response = QueryReply;
}

/// Pays a coordinator for answers that the buyer has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PayVoucher(pub Signed<Voucher>);

impl Rpc for PayVoucher {
    const METHOD: &'static str = "/tallyhouse.v1.Query/PayVoucher";
    type Response = ();
}
