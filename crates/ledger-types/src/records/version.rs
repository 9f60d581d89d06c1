//! A node's report of the formats that it supports.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Signable, codec::Extension};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    /// The newest format that the node's release supports.
    pub version: u16,
    /// The node's `memory_budget_mib`. Only heartbeats have it.
    #[serde(with = "Extension::<3>")]
    pub memory_budget_mib: Option<u64>,
    /// The node's height when it signed. A report never replaces one with a greater height.
    pub height: u64,
}

impl Signable for VersionReport {
    const NAMESPACE: &'static str = "tallyhouse/version-report/v2";
}
