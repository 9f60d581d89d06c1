//! The state of credits: balances, escrows and revenue.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Identity, codec::Extension};

use crate::{AggregateTerms, KeyHistory, Parameters, Rejection, Voucher};

/// The fractional bits of revenue per row.
pub const REVENUE_FRACTION_BITS: u32 = 48;

/// Counters of the whole network. `issued - redeemed` equals the sum of all balances, deposits,
/// escrows and unclaimed revenue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Includes the initial balances.
    pub issued: u64,
    pub redeemed: u64,
    pub created_table_count: u64,
    /// The transaction outcomes and statement fences that the state retains.
    pub outcome_count: u64,
}

/// A key's credits and its statement. The cumulative fields saturate.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The credits that the key can spend.
    pub balance: u64,
    /// The credits locked by its tables.
    pub deposited: u64,
    /// The credits in its escrows.
    pub escrowed: u64,
    pub table_count: u32,
    /// Cumulative: the initial balance, issues and incoming transfers.
    pub received: u64,
    /// Cumulative: outgoing transfers and redemptions.
    pub sent: u64,
    /// Cumulative: settled vouchers.
    pub spent: u64,
    /// Cumulative: revenue as a cluster's operator.
    pub operator_revenue: u64,
    /// Cumulative: claimed revenue for rows, and revenue of its own tables while they were empty.
    pub contributor_revenue: u64,
}

/// A buyer's prepayment to one cluster for one table. It is never deleted, because its settled
/// totals are what makes an old voucher worthless.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Escrow {
    pub balance: u64,
    pub settled_amount: u64,
    pub settled_answer_count: u64,
    /// Set while the escrow is closed.
    pub withdrawable_at_ms: Option<u64>,
}

/// A buyer's settled totals for one table over all clusters: a line of the owner's audit log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchases {
    pub answer_count: u64,
    pub amount: u64,
    pub last_settled_at_ms: u64,
}

/// A table's revenue. It outlives the table, so that claims and settlements survive a drop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revenue {
    pub owner: Identity,
    /// The sum of the contributions' row counts.
    pub row_count: u64,
    /// Cumulative: all settled credits.
    pub total: u64,
    /// Cumulative: the operators' share of `total`.
    pub paid_to_operators: u64,
    /// The contributors' credits that have not been claimed.
    pub unclaimed: u64,
    /// Cumulative: the credits earned by one row present from the start, in fixed point.
    pub per_row: u128,
}

/// One writer's rows in a table, and the revenue that they earned. It outlives the table.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    pub row_count: u64,
    #[serde(with = "Extension::<4>")]
    pub key_history: KeyHistory,
    /// The writer's sessions that the state retains.
    pub session_count: u32,
    /// The number of the writer's [`Operation::FenceWrites`](crate::Operation::FenceWrites).
    #[serde(with = "Extension::<5>")]
    pub fence_count: u64,
    /// Cumulative: the credits claimed.
    pub claimed: u64,
    /// The fixed-point credits earned up to `per_row_checkpoint`.
    earned: u128,
    per_row_checkpoint: u128,
}

impl Revenue {
    pub fn new(owner: Identity) -> Self {
        Self {
            owner,
            row_count: 0,
            total: 0,
            paid_to_operators: 0,
            unclaimed: 0,
            per_row: 0,
        }
    }
}

impl Contribution {
    fn compute_earned(&self, revenue: &Revenue) -> u128 {
        let per_row = revenue.per_row.saturating_sub(self.per_row_checkpoint);
        self.earned
            .saturating_add(per_row.saturating_mul(self.row_count.into()))
    }

    /// Returns the credits that `ClaimRevenue` would move to the writer's balance.
    pub fn compute_claimable(&self, revenue: &Revenue) -> u64 {
        let earned = self.compute_earned(revenue) >> REVENUE_FRACTION_BITS;
        let claimable = earned.saturating_sub(self.claimed.into());
        claimable.min(revenue.unclaimed.into()) as u64
    }

    /// Adds rows, which share only in later revenue.
    pub fn add_rows(&mut self, revenue: &Revenue, row_count: u64) {
        self.earned = self.compute_earned(revenue);
        self.per_row_checkpoint = revenue.per_row;
        self.row_count += row_count;
    }

    /// Removes rows, which keep the revenue that they have earned.
    pub fn remove_rows(&mut self, revenue: &Revenue, row_count: u64) {
        self.add_rows(revenue, 0);
        self.row_count -= row_count;
    }
}

impl Escrow {
    /// Decides whether a cluster gives the buyer one more answer under `terms`.
    ///
    /// `voucher` is the buyer's latest voucher for the cluster (zero totals if there is none), and
    /// `unpaid_count` the delivered answers that it does not cover, which cost `unpaid_amount`.
    ///
    /// # Soundness
    ///
    /// The caller has verified the voucher's signature, and that its `amount` grew by the price of
    /// each answer that it acknowledges.
    pub fn check_admission(
        &self,
        parameters: &Parameters,
        terms: &AggregateTerms,
        voucher: &Voucher,
        unpaid_count: u64,
        unpaid_amount: u64,
    ) -> Result<(), Rejection> {
        let paid_count = voucher.answer_count.max(self.settled_answer_count);
        if let Some(budget) = terms.query_budget
            && paid_count.saturating_add(unpaid_count) >= budget
        {
            return Err(Rejection::QueryBudgetExhausted(budget));
        }
        if terms.price == 0 {
            return Ok(());
        }
        let limit = parameters.credit_window_answers;
        if unpaid_count >= limit {
            return Err(Rejection::CreditWindowFull {
                unpaid_count,
                limit,
            });
        }
        let unsettled = voucher.amount.saturating_sub(self.settled_amount);
        let required = unsettled
            .saturating_add(unpaid_amount.min(terms.price.saturating_mul(unpaid_count)))
            .saturating_add(terms.price);
        let available = self.withdrawable_at_ms.map_or(self.balance, |_| 0);
        if available < required {
            return Err(Rejection::InsufficientEscrow {
                cluster: voucher.cluster,
                available,
                required,
            });
        }
        Ok(())
    }
}
