//! The call by which a client asks a holder to prove one view of one unit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{TableId, UnitId, ViewId};
use tallyhouse_primitives::{NodeId, Signable, Signed};

use crate::Rpc;

/// It expires with the header at `height`, and `node` accepts its `nonce` once.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ViewAuditRequest {
    pub node: NodeId,
    pub nonce: [u8; 16],
    pub height: u64,
    pub table: TableId,
    pub view: ViewId,
    pub unit: UnitId,
    /// The number of leading sort keys whose separators to show and prove.
    pub key_count: u8,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AuditView(pub Signed<ViewAuditRequest>);

impl Signable for ViewAuditRequest {
    const NAMESPACE: &'static str = "tallyhouse/view-audit-request/v2";
}

impl Rpc for AuditView {
    const METHOD: &'static str = "/tallyhouse.v1.Query/AuditView";
    const MAX_RESPONSE_BYTES: usize = 32 << 20;
    const MAX_CONCURRENT_REQUESTS: usize = 64;
    /// Encoded evidence, which only the verifier decodes.
    type Response = Bytes;
}
