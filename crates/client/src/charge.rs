//! What a buyer owes for one answer, from its arrival until it is paid or discarded.

use std::sync::Arc;

use tallyhouse_ledger::{TableId, Voucher};
use tallyhouse_primitives::{NodeId, Signed};

use crate::{ClientError, wallet::Wallet};

pub(crate) struct Charge {
    wallet: Arc<Wallet>,
    pub table: TableId,
    pub coordinator: NodeId,
    pub price: u64,
    /// Unverified. It is ahead of the local totals if those were lost.
    pub coordinator_voucher: Option<Signed<Voucher>>,
    stage: Stage,
}

enum Stage {
    /// The coordinator does not count the answer as unpaid.
    NotOwed,
    Fetched,
    Verified,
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
            stage: Stage::NotOwed,
        }
    }

    pub fn record_fetch(&mut self) {
        self.stage = Stage::Fetched;
    }

    pub fn record_refused_fetch(&mut self) {
        self.stage = Stage::NotOwed;
    }

    pub fn record_verification(&mut self) {
        self.stage = Stage::Verified;
    }

    /// Pays for a verified answer, and returns its price.
    pub fn pay(mut self) -> Result<u64, ClientError> {
        self.stage = Stage::NotOwed;
        self.wallet.pay_charge(&self).map(|()| self.price)
    }
}

/// An answer that is discarded after it was fetched stays in the coordinator's credit window.
/// Once such answers fill half of the window, the verified ones are paid for, to keep the window open.
impl Drop for Charge {
    fn drop(&mut self) {
        let discard = || match self.stage {
            Stage::NotOwed => Ok(()),
            Stage::Verified if !self.wallet.has_spare_credit(self)? => self.wallet.pay_charge(self),
            Stage::Verified | Stage::Fetched => self.wallet.record_unpaid(self),
        };
        if let Err(error) = discard() {
            tracing::warn!(%error, "a discarded answer was not recorded");
        }
    }
}
