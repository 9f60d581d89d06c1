//! The call by which a client asks for a proved answer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::TableId;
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
    pub height: u64,
    pub table: TableId,
    pub plan: QueryPlan,
}

impl Signable for QueryRequest {
    const NAMESPACE: &'static str = "tallyhouse/query/v1";
}

/// Returns an encoded answer, which only the verifier decodes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AnswerQuery {
    pub request: Signed<QueryRequest>,
}

impl Rpc for AnswerQuery {
    const METHOD: &'static str = "/tallyhouse.v1.Query/Answer";
    const MAX_REQUEST_BYTES: usize = MAX_QUERY_REQUEST_BYTES;
    const MAX_RESPONSE_BYTES: usize = MAX_ANSWER_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 512;
    type Response = Bytes;
}
