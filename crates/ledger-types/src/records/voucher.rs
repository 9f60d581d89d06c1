//! Cumulative payment vouchers.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Identity, Signable};

use crate::TableId;

/// Names the payments of one buyer to one cluster under a table's AGGREGATE grant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EscrowId {
    pub table: TableId,
    pub buyer: Identity,
    pub cluster: ClusterId,
}

/// A buyer's acknowledgement of all the answers that it has verified from one cluster. The totals
/// are cumulative, so a later voucher supersedes an earlier one and a replay pays nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub table: TableId,
    pub cluster: ClusterId,
    pub answer_count: u64,
    pub amount: u64,
}

impl Signable for Voucher {
    const NAMESPACE: &'static str = "tallyhouse/voucher/v1";
}
