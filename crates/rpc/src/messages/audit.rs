//! The calls by which a client has a view and its generations proved against the table.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{CompressedPoint, SegmentInterval, TableId, UnitId, ViewId};
use tallyhouse_primitives::{Digest, NodeId, Signable, Signed, codec::Extension};

use crate::Rpc;

/// It expires with the header at `height`, and `node` accepts its `nonce` once.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ViewAuditRequest {
    pub node: NodeId,
    pub nonce: [u8; 16],
    pub height: u64,
    pub table: TableId,
    /// The segments of the generation that a fingerprint of `unit` is for. A segment can be in several.
    #[serde(with = "Extension::<6>")]
    pub generation: Option<SegmentInterval>,
    pub view: ViewId,
    /// Requests a hidden fingerprint of the view.
    #[serde(with = "Extension::<4>")]
    pub challenge: Option<Digest>,
    /// A unit of the table or a shard. In a call about a whole generation, any of its shards.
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

/// Returns the commitments to the extremes that an honest prover names in the fingerprint of a unit. They
/// do not depend on the request's challenge, which must not be that of the fingerprint.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitAuditWitnesses(pub Signed<ViewAuditRequest>);

impl Rpc for CommitAuditWitnesses {
    const METHOD: &'static str = "/tallyhouse.v1.Query/CommitAuditWitnesses";
    const MAX_RESPONSE_BYTES: usize = 32 << 20;
    const MAX_CONCURRENT_REQUESTS: usize = 64;
    type Response = Vec<CompressedPoint>;
}

/// Returns the encoded covers of a generation's whole trees.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DiscloseShards(pub Signed<ViewAuditRequest>);

impl Rpc for DiscloseShards {
    const METHOD: &'static str = "/tallyhouse.v1.Query/DiscloseShards";
    const MAX_RESPONSE_BYTES: usize = 32 << 20;
    const MAX_CONCURRENT_REQUESTS: usize = 8;
    type Response = Bytes;
}

/// Asks a merge node to show that a generation's segments and shards have equal fingerprints.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CompareFingerprints {
    pub request: Signed<ViewAuditRequest>,
    /// The prover and the commitment for each segment by number, and then for each shard.
    pub fingerprints: Vec<(NodeId, CompressedPoint)>,
    /// The comparisons that have failed in this audit. Each doubles the time that provers get.
    pub failure_count: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FingerprintComparison {
    /// The encoded blinder of the difference.
    Blinder(Bytes),
    /// The indexes of the fingerprints that their provers did not open.
    Unopened(Vec<usize>),
}

impl Rpc for CompareFingerprints {
    const METHOD: &'static str = "/tallyhouse.v1.Query/CompareFingerprints";
    const MAX_REQUEST_BYTES: usize = 2 << 20;
    const MAX_CONCURRENT_REQUESTS: usize = 8;
    type Response = FingerprintComparison;
}
