//! Turning verified answers into vouchers, and delivering those.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::{Record, TableId, Voucher};
use tallyhouse_primitives::{ClusterId, NodeId, Signed};
use tallyhouse_rpc::{
    messages::{
        chain::SubmitRecord,
        payment::{ACCOUNT_LOCK_TIMEOUT, AccountLock, AccountLockRequest, LockAccount, PayVoucher},
    },
    state_file::StateFile,
};
use tokio::{task::spawn_blocking, time::Instant};

use super::{Payments, Wallet, merge_vouchers};
use crate::{ClientError, charge::Charge, retry_until, session::CALL_TIMEOUT};

const PAYMENT_TIMEOUT: Duration = Duration::from_secs(300);

/// Verified answers that no voucher counts yet.
pub(super) struct Debt {
    pub answer_count: u64,
    pub amount: u64,
}

/// An encoding of constant length, which can be overwritten in place.
type StoredDebt = [[u8; 8]; 2];

impl Wallet {
    pub(super) fn lock_debt(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<(Debt, StateFile<StoredDebt>), ClientError> {
        let file = self.lock_file::<StoredDebt>(table, cluster, "debt")?;
        let [answer_count, amount] = file.value.unwrap_or_default().map(u64::from_le_bytes);
        Ok((
            Debt {
                answer_count,
                amount,
            },
            file,
        ))
    }

    /// Returns the voucher to send with a query, and resumes the payment of any debt that an earlier
    /// process left.
    pub fn sign_latest_voucher(
        self: &Arc<Self>,
        table: TableId,
        coordinator: NodeId,
    ) -> Result<Signed<Voucher>, ClientError> {
        let (debt, _) = self.lock_debt(table, coordinator.cluster)?;
        if debt.answer_count > 0 {
            self.start_payment(table, coordinator, None);
        }
        let (payments, _) = self.lock_payments(table, coordinator.cluster)?;
        Ok(self.session.sign(payments.voucher))
    }

    /// Records the debt, and pays it in the background.
    pub fn pay_charge(self: &Arc<Self>, charge: &Charge) -> Result<(), ClientError> {
        let (debt, mut file) = self.lock_debt(charge.table, charge.coordinator.cluster)?;
        let totals = [
            debt.answer_count.saturating_add(1),
            debt.amount.saturating_add(charge.price),
        ];
        file.write_value(&totals.map(u64::to_le_bytes))?;
        self.start_payment(
            charge.table,
            charge.coordinator,
            charge.coordinator_voucher.clone(),
        );
        Ok(())
    }

    /// Sends a voucher for the debt to the coordinator, or to the validators if the coordinator is
    /// down. The voucher then extends `known_voucher`, which is unverified.
    fn start_payment(
        self: &Arc<Self>,
        table: TableId,
        coordinator: NodeId,
        known_voucher: Option<Signed<Voucher>>,
    ) {
        if !self.pending_payments.lock().insert((table, coordinator)) {
            return;
        }
        let wallet = self.clone();
        self.spawn_task(async move {
            let lock = wallet.lock_account(table, coordinator).await.ok();
            wallet.pending_payments.lock().remove(&(table, coordinator));
            let (lock, latest) = lock.map(|lock| (lock.id, lock.voucher)).unzip();
            let latest = latest.flatten().or(known_voucher);
            let signer = wallet.clone();
            let sign = move || signer.sign_debt(table, coordinator.cluster, latest);
            let voucher = (spawn_blocking(sign).await).map_err(ClientError::unavailable)??;
            let settlement = SubmitRecord(Record::Settlement(voucher.clone()));
            let (session, payment) = (&wallet.session, PayVoucher { voucher, lock });
            let pay_or_settle = || async {
                match (session.pool().call(coordinator, &payment, CALL_TIMEOUT)).await {
                    Ok(()) => Ok(()),
                    Err(_) => session.submit_record(&settlement).await,
                }
            };
            retry_until(Instant::now() + PAYMENT_TIMEOUT, pay_or_settle).await
        });
    }

    /// Also reads the escrows again if the latest totals are known only to the ledger.
    async fn lock_account(
        &self,
        table: TableId,
        coordinator: NodeId,
    ) -> Result<AccountLock, ClientError> {
        let (session, cluster) = (&self.session, coordinator.cluster);
        let request = LockAccount(session.sign(AccountLockRequest { table, cluster }));
        let timeout = ACCOUNT_LOCK_TIMEOUT + CALL_TIMEOUT;
        let lock = session.pool().call(coordinator, &request, timeout).await?;
        let local_count = self.lock_payments(table, cluster)?.0.voucher.answer_count;
        let remote_count = (lock.voucher.as_ref()).map_or(0, |signed| signed.message.answer_count);
        if lock.settled_answer_count > local_count.max(remote_count) {
            (self.read_funds(table, lock.height, Instant::now() + CALL_TIMEOUT)).await?;
        }
        Ok(lock)
    }

    /// Adds the debt to the largest known totals. `latest` counts only if this key signed it.
    /// Blocks on a sync.
    fn sign_debt(
        &self,
        table: TableId,
        cluster: ClusterId,
        latest: Option<Signed<Voucher>>,
    ) -> Result<Signed<Voucher>, ClientError> {
        let session = &self.session;
        let is_own = |signed: &Signed<Voucher>| {
            signed.signer == session.identity()
                && (signed.message.table, signed.message.cluster) == (table, cluster)
                && (signed.verify_signature(session.genesis().network_id())).is_ok()
        };
        let latest = latest.filter(is_own).map(|signed| signed.message);
        let (payments, mut file) = self.lock_payments(table, cluster)?;
        let (debt, mut debt_file) = self.lock_debt(table, cluster)?;
        let paid = latest.into_iter().fold(payments.voucher, merge_vouchers);
        let voucher = Voucher {
            answer_count: paid.answer_count.saturating_add(debt.answer_count),
            amount: paid.amount.saturating_add(debt.amount),
            ..paid
        };
        // A debt that survived a power loss would be paid twice, so its removal is synced before the
        // voucher exists. Lost totals are restored from the coordinator's copy.
        if debt.answer_count > 0 {
            debt_file.write_value(&StoredDebt::default())?;
            debt_file.sync_value()?;
        }
        file.write_value(&Payments {
            voucher,
            ..payments
        })?;
        Ok(session.sign(voucher))
    }

    /// Submits each voucher of `table` that is ahead of its escrow, until the state has them all.
    pub async fn settle_vouchers(
        &self,
        table: TableId,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        self.flush_tasks().await;
        let session = &self.session;
        let submit_unsettled = || async {
            self.read_funds(table, 0, deadline).await?;
            let mut unsettled_count = 0;
            for cluster in session.genesis().list_clusters() {
                let escrow = self.get_escrow(table, cluster);
                if escrow.balance == 0 {
                    continue;
                }
                let signed = self.sign_debt(table, cluster, None)?;
                if signed.message.amount > escrow.settled_amount {
                    unsettled_count += 1;
                    // A refusal means that the operator settled it first. The next read decides.
                    _ = session
                        .submit_record(&SubmitRecord(Record::Settlement(signed)))
                        .await;
                }
            }
            match unsettled_count {
                0 => Ok(()),
                _ => Err(ClientError::unavailable(format!(
                    "{unsettled_count} vouchers of table {table} are not settled"
                ))),
            }
        };
        retry_until(deadline, submit_unsettled).await
    }
}
