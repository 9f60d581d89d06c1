//! What a buyer owes for one answer, from its arrival until it is paid or discarded.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;
use tallyhouse_ledger::{TableId, Voucher};
use tallyhouse_primitives::{NodeId, Signed};

use crate::{ClientError, wallet::Wallet};

pub(crate) struct Charge {
    pub wallet: Arc<Wallet>,
    pub table: TableId,
    pub coordinator: NodeId,
    pub price: u64,
    /// Unverified. It is ahead of the local totals if those were lost.
    coordinator_voucher: Option<Signed<Voucher>>,
    stage: Mutex<Stage>,
    is_late: AtomicBool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The coordinator does not count the answer as unpaid.
    NotOwed,
    Fetched,
    Verified,
    Paid,
}

impl Charge {
    pub fn new(
        wallet: &Arc<Wallet>,
        table: TableId,
        coordinator: NodeId,
        price: u64,
        coordinator_voucher: Option<Signed<Voucher>>,
    ) -> Self {
        Self {
            wallet: wallet.clone(),
            table,
            coordinator,
            price,
            coordinator_voucher,
            stage: Mutex::new(Stage::NotOwed),
            is_late: AtomicBool::new(false),
        }
    }

    /// Records that the coordinator may have delivered the answer.
    pub fn record_fetch(&self) {
        *self.stage.lock() = Stage::Fetched;
    }

    /// Records that the coordinator did not deliver in time, so that discarding the answer is free.
    pub fn record_late_delivery(&self) {
        self.is_late.store(true, Ordering::Relaxed);
    }

    pub fn record_verification(&self, has_budget: bool) -> Result<(), ClientError> {
        let (table, cluster) = (self.table, self.coordinator.cluster);
        self.wallet.update_account(table, cluster, |account| {
            (self.wallet).merge_voucher(account, table, cluster, self.coordinator_voucher.as_ref());
            account.record_verification(self.price, has_budget);
        })?;
        *self.stage.lock() = Stage::Verified;
        Ok(())
    }

    /// Pays for a verified answer, unless it is paid already, and returns its price.
    pub fn pay(&self) -> Result<u64, ClientError> {
        let mut stage = self.stage.lock();
        if *stage != Stage::Paid {
            self.wallet
                .update_and_pay(self.table, self.coordinator, |account| {
                    account.pay_answer(self.price, self.wallet.get_window_answers())
                })?;
            *stage = Stage::Paid;
        }
        Ok(self.price)
    }

    /// Turns the payment for an answer that was not returned into an advance.
    pub fn convert_payment_to_advance(&self) -> Result<(), ClientError> {
        let mut stage = self.stage.lock();
        if *stage == Stage::Paid && self.price > 0 {
            (self.wallet).update_account(self.table, self.coordinator.cluster, |account| {
                account.record_advance(self.price)
            })?;
            *stage = Stage::Verified;
        }
        Ok(())
    }
}

/// An answer that is discarded after it was fetched stays in the coordinator's credit window.
impl Drop for Charge {
    fn drop(&mut self) {
        let price = match *self.stage.get_mut() {
            Stage::NotOwed | Stage::Paid => return,
            Stage::Fetched => None,
            Stage::Verified => Some(self.price),
        };
        let is_late = *self.is_late.get_mut();
        if let Err(error) =
            (self.wallet).discard_answer(self.table, self.coordinator, price, is_late)
        {
            tracing::warn!(%error, "a discarded answer was not recorded");
        }
    }
}
