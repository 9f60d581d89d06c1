//! Cumulative payment vouchers.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Identity, Signable, codec::Extension};

use crate::TableId;

/// The limit on how far a channel's `expires_at_ms` may be ahead of the chain's time.
pub const MAX_CHANNEL_LIFETIME_MS: u64 = 7 * 86_400_000;
/// A coordinator accepts a voucher only if it has this long to settle it.
pub const MIN_VOUCHER_LIFETIME_MS: u64 = 86_400_000;

/// Names the payments of one buyer to one cluster under a table's AGGREGATE grant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EscrowId {
    pub table: TableId,
    pub buyer: Identity,
    pub cluster: ClusterId,
}

/// Names one sequence of cumulative vouchers. Each machine of a buyer chooses its own, so that
/// machines with one key need no coordination.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChannelId {
    /// No voucher of the channel is settled from this time on, which lets the state delete it.
    pub expires_at_ms: u64,
    /// A random value.
    pub nonce: [u8; 16],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentTotals {
    pub answer_count: u64,
    pub amount: u64,
}

/// A buyer's acknowledgement of the answers of one channel that it has verified from one cluster.
/// The totals are cumulative, so a later voucher supersedes an earlier one and a replay pays nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub table: TableId,
    pub cluster: ClusterId,
    /// `None` in format 1, which had one channel for each escrow that never expires.
    #[serde(with = "Extension::<2>")]
    pub channel: Option<ChannelId>,
    pub answer_count: u64,
    pub amount: u64,
}

impl Signable for Voucher {
    const NAMESPACE: &'static str = "tallyhouse/voucher/v1";
}

impl Voucher {
    /// Returns a voucher for no answers.
    pub fn new(table: TableId, cluster: ClusterId, channel: Option<ChannelId>) -> Self {
        Self {
            table,
            cluster,
            channel,
            answer_count: 0,
            amount: 0,
        }
    }

    pub fn totals(&self) -> PaymentTotals {
        PaymentTotals {
            answer_count: self.answer_count,
            amount: self.amount,
        }
    }

    pub fn get_escrow_id(&self, buyer: Identity) -> EscrowId {
        EscrowId {
            table: self.table,
            buyer,
            cluster: self.cluster,
        }
    }
}

impl PaymentTotals {
    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            answer_count: self.answer_count.saturating_add(other.answer_count),
            amount: self.amount.saturating_add(other.amount),
        }
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self {
            answer_count: self.answer_count.saturating_sub(other.answer_count),
            amount: self.amount.saturating_sub(other.amount),
        }
    }
}

impl fmt::Display for ChannelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nonce = u128::from_be_bytes(self.nonce);
        write!(formatter, "{}-{nonce:032x}", self.expires_at_ms)
    }
}
