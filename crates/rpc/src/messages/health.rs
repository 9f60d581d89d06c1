//! A node's unverified reports about its storage and its peers.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::Quota;
use tallyhouse_primitives::NodeId;

use crate::Rpc;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetStorageHealth;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageHealth {
    pub stored_bytes: u64,
    /// The node's segments that have too few holders, or a damaged or unverified local copy. Each
    /// noise secret that its disk lacks counts as one, so that clients of every release report it.
    pub incomplete_segment_count: u64,
    /// The peers that failed their latest audit of some segment.
    pub failing_peers: Vec<NodeId>,
}

impl Rpc for GetStorageHealth {
    const METHOD: &'static str = "/tallyhouse.v1.Health/GetStorageHealth";
    type Response = StorageHealth;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetViewHealth;

/// Covers the indexes and views of all tables.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewHealth {
    pub stored_bytes: u64,
    /// The views of units, and the generations, that the node still has to derive.
    pub backlog_count: u64,
}

impl Rpc for GetViewHealth {
    const METHOD: &'static str = "/tallyhouse.v1.Health/GetViewHealth";
    type Response = ViewHealth;
}

/// Asks for the workers that a coordinator avoids, after an invalid proof or repeated failures.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListAvoidedWorkers;

impl Rpc for ListAvoidedWorkers {
    const METHOD: &'static str = "/tallyhouse.v1.Health/ListAvoidedWorkers";
    type Response = Vec<NodeId>;
}

/// Asks for [`State::list_fullest_quotas`](tallyhouse_ledger::State::list_fullest_quotas).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListQuotas;

impl Rpc for ListQuotas {
    const METHOD: &'static str = "/tallyhouse.v1.Health/ListQuotas";
    const MAX_CONCURRENT_REQUESTS: usize = 2;
    type Response = Vec<Quota>;
}
