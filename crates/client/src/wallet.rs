//! The buyer's side of payment: funding escrows, and signing a voucher for each delivered answer.
//!
//! A voucher's totals are the largest that this key has signed, plus one answer. So no response of
//! a node can make the buyer pay for more than the answers that it has verified.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{
    Escrow, Operation, Parameters, Record, StateQuery, StateReader, TableId, Voucher,
};
use tallyhouse_primitives::{ClusterId, NodeId, Signed};
use tallyhouse_rpc::{
    messages::{chain::SubmitRecord, query::PayVoucher},
    state_file::StateFile,
};
use tokio::{task::JoinSet, time::Instant};

use crate::{ClientError, ErrorKind, Session, charge::Charge, retry_until, session::CALL_TIMEOUT};

/// An escrow is filled for this many answers, and refilled in the background at half of that.
const FUNDED_ANSWER_COUNT: u64 = 200;
/// The age at which escrows are read again, which also spaces out background refills.
const ESCROW_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// A voucher that is not sent by then goes with the next query.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const REFILL_TIMEOUT: Duration = Duration::from_secs(5);

/// This key's account with one cluster for one table.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Payments {
    voucher: Voucher,
    /// The answers of `unpaid_day` whose key was requested and that were not paid for.
    unpaid_count: u8,
    unpaid_day: u64,
}

/// A table's escrows in a verified state.
#[derive(Clone)]
struct Funds {
    balance: u64,
    escrows: HashMap<ClusterId, Escrow>,
    read_at: Instant,
}

pub(crate) struct Wallet {
    session: Arc<Session>,
    funds: Mutex<HashMap<TableId, Funds>>,
    refill_lock: tokio::sync::Mutex<()>,
    tasks: Mutex<JoinSet<()>>,
}

fn merge_vouchers(left: Voucher, right: Voucher) -> Voucher {
    Voucher {
        answer_count: left.answer_count.max(right.answer_count),
        amount: left.amount.max(right.amount),
        ..left
    }
}

impl Wallet {
    pub fn new(session: Arc<Session>) -> Self {
        Self {
            session,
            funds: Mutex::default(),
            refill_lock: Default::default(),
            tasks: Mutex::default(),
        }
    }

    /// Returns the largest totals that are stored locally or settled, and the locked file.
    fn lock_payments(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<(Payments, StateFile<Payments>), ClientError> {
        let name = format!(
            "{}-table-{table}-cluster-{cluster}.payments",
            self.session.identity()
        );
        let file = StateFile::<Payments>::lock(&self.session.state_directory, &name)?;
        let escrow = self.get_escrow(table, cluster);
        let settled = Voucher {
            table,
            cluster,
            answer_count: escrow.settled_answer_count,
            amount: escrow.settled_amount,
        };
        let today = Parameters::get_credit_day(self.session.clock().now_ms());
        let current = file.value.filter(|stored| stored.unpaid_day >= today);
        let payments = Payments {
            voucher: file
                .value
                .map_or(settled, |stored| merge_vouchers(settled, stored.voucher)),
            unpaid_count: current.map_or(0, |stored| stored.unpaid_count),
            unpaid_day: current.map_or(today, |stored| stored.unpaid_day),
        };
        Ok((payments, file))
    }

    /// Returns whether today's unpaid answers fill less than half of the coordinator's credit window.
    pub fn has_spare_credit(&self, charge: &Charge) -> Result<bool, ClientError> {
        let (payments, _) = self.lock_payments(charge.table, charge.coordinator.cluster)?;
        let window = self.session.genesis().parameters().credit_window_answers;
        Ok(u64::from(payments.unpaid_count) < (window / 2).min(u8::MAX.into()))
    }

    pub fn record_unpaid(&self, charge: &Charge) -> Result<(), ClientError> {
        let (mut payments, mut file) =
            self.lock_payments(charge.table, charge.coordinator.cluster)?;
        payments.unpaid_count = payments.unpaid_count.saturating_add(1);
        Ok(file.write_value(&payments)?)
    }

    fn get_escrow(&self, table: TableId, cluster: ClusterId) -> Escrow {
        self.funds
            .lock()
            .get(&table)
            .and_then(|funds| funds.escrows.get(&cluster).copied())
            .unwrap_or_default()
    }

    pub fn sign_latest_voucher(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<Signed<Voucher>, ClientError> {
        Ok(self
            .session
            .sign(self.lock_payments(table, cluster)?.0.voucher))
    }

    /// Records the payment, and sends its voucher in the background: to the coordinator, or to the
    /// validators if the coordinator is down.
    pub fn pay_charge(self: &Arc<Self>, charge: &Charge) -> Result<(), ClientError> {
        let (payments, mut file) = self.lock_payments(charge.table, charge.coordinator.cluster)?;
        let local = payments.voucher;
        let is_own = |signed: &&Signed<Voucher>| {
            signed.signer == self.session.identity()
                && (signed.message.table, signed.message.cluster) == (local.table, local.cluster)
                && signed
                    .verify_signature(self.session.genesis().network_id())
                    .is_ok()
        };
        let paid = charge
            .coordinator_voucher
            .iter()
            .filter(is_own)
            .map(|signed| signed.message)
            .fold(local, merge_vouchers);
        let voucher = Voucher {
            answer_count: paid.answer_count.saturating_add(1),
            amount: paid.amount.saturating_add(charge.price),
            ..paid
        };
        // No sync is needed: after a power loss the coordinator's copy restores the totals.
        file.write_value(&Payments {
            voucher,
            ..payments
        })?;
        let (session, coordinator) = (self.session.clone(), charge.coordinator);
        self.spawn_task(async move {
            let signed = session.sign(voucher);
            let (payment, settlement) = (
                PayVoucher(signed.clone()),
                SubmitRecord(Record::Settlement(signed)),
            );
            let pay_or_settle = || async {
                match session
                    .pool()
                    .call(coordinator, &payment, CALL_TIMEOUT)
                    .await
                {
                    Ok(()) => Ok(()),
                    Err(_) => session.submit_record(&settlement).await,
                }
            };
            retry_until(Instant::now() + PAYMENT_TIMEOUT, pay_or_settle).await
        });
        Ok(())
    }

    fn spawn_task(&self, task: impl Future<Output = Result<(), ClientError>> + Send + 'static) {
        let mut tasks = self.tasks.lock();
        while tasks.try_join_next().is_some() {}
        let run_task = async {
            if let Err(error) = task.await {
                tracing::debug!(%error, "a payment step failed, and the next query repeats it");
            }
        };
        // A charge can be dropped after its runtime has shut down.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            tasks.spawn_on(run_task, &runtime);
        }
    }

    pub async fn flush_tasks(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        let _ = tokio::time::timeout(FLUSH_TIMEOUT, tasks.join_all()).await;
    }

    /// Submits each voucher of `table` that is ahead of its escrow, until the state has them all.
    pub async fn settle_vouchers(
        &self,
        table: TableId,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let session = &self.session;
        let submit_unsettled = || async {
            self.read_funds(table, 0, deadline).await?;
            let mut unsettled_count = 0;
            for cluster in session.genesis().list_clusters() {
                let escrow = self.get_escrow(table, cluster);
                if escrow.balance == 0 {
                    continue;
                }
                let signed = self.sign_latest_voucher(table, cluster)?;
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

    /// Returns the total that `cluster` expects this key's escrow to have covered.
    fn get_committed_amount(
        &self,
        table: TableId,
        cluster: ClusterId,
        price: u64,
    ) -> Result<u64, ClientError> {
        let (payments, _) = self.lock_payments(table, cluster)?;
        let unpaid_amount = price.saturating_mul(payments.unpaid_count.into());
        Ok(payments.voucher.amount.saturating_add(unpaid_amount))
    }

    /// Returns for each coordinator the credits in its escrow that are not committed.
    fn list_available(
        &self,
        table: TableId,
        price: u64,
        coordinators: &[NodeId],
    ) -> Result<Vec<u64>, ClientError> {
        let compute_available = |node: &NodeId| {
            let (paid, escrow) = (
                self.get_committed_amount(table, node.cluster, price)?,
                self.get_escrow(table, node.cluster),
            );
            let balance = escrow.withdrawable_at_ms.map_or(escrow.balance, |_| 0);
            Ok(balance
                .saturating_add(escrow.settled_amount)
                .saturating_sub(paid))
        };
        coordinators.iter().map(compute_available).collect()
    }

    /// Returns those `coordinators` whose escrow covers `price`, after funding them if none does.
    pub async fn select_funded(
        self: &Arc<Self>,
        table: TableId,
        price: u64,
        coordinators: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<Vec<NodeId>, ClientError> {
        let mut available = self.list_available(table, price, &coordinators)?;
        if available.iter().all(|credits| *credits < price) {
            let _refill = self.refill_lock.lock().await;
            self.refill_escrows(table, price, &coordinators, deadline)
                .await?;
            available = self.list_available(table, price, &coordinators)?;
        } else if available
            .iter()
            .any(|credits| *credits < price.saturating_mul(FUNDED_ANSWER_COUNT / 2))
        {
            let (wallet, coordinators) = (self.clone(), coordinators.clone());
            self.spawn_task(async move {
                let is_recent = wallet
                    .funds
                    .lock()
                    .get(&table)
                    .is_some_and(|funds| funds.read_at.elapsed() < ESCROW_REFRESH_INTERVAL);
                match wallet.refill_lock.try_lock() {
                    Ok(_refill) if !is_recent => {
                        wallet
                            .refill_escrows(
                                table,
                                price,
                                &coordinators,
                                Instant::now() + REFILL_TIMEOUT,
                            )
                            .await
                    }
                    _ => Ok(()),
                }
            });
        }
        let funded = Vec::from_iter(
            coordinators
                .into_iter()
                .zip(available)
                .filter(|(_, credits)| *credits >= price)
                .map(|(node, _)| node),
        );
        if funded.is_empty() {
            let balance = self
                .funds
                .lock()
                .get(&table)
                .map_or(0, |funds| funds.balance);
            // With a sufficient balance, concurrent statements have spent the refill.
            let kind = if balance < price {
                ErrorKind::Denied
            } else {
                ErrorKind::Unavailable
            };
            return Err(ClientError::new(
                kind,
                format!(
                    "an answer costs {price} credits, no escrow covers it, and the balance is {balance}"
                ),
            ));
        }
        Ok(funded)
    }

    async fn read_funds(
        &self,
        table: TableId,
        min_height: u64,
        deadline: Instant,
    ) -> Result<u64, ClientError> {
        let (session, buyer) = (&self.session, self.session.identity());
        let read = retry_until(deadline, || {
            let queries = vec![
                StateQuery::Account(buyer),
                StateQuery::Escrows { table, buyer },
            ];
            session.read_state(
                session.choose_recent_header(false, min_height),
                queries,
                |state| {
                    (
                        state.get_account(buyer).balance,
                        state.list_escrows(table, buyer),
                    )
                },
            )
        });
        let (balance, escrows) = read.await?.value;
        self.funds.lock().insert(
            table,
            Funds {
                balance,
                escrows: escrows.into_iter().collect(),
                read_at: Instant::now(),
            },
        );
        Ok(balance)
    }

    /// Spreads the balance over the escrows that are low, up to [`FUNDED_ANSWER_COUNT`] answers each.
    async fn refill_escrows(
        &self,
        table: TableId,
        price: u64,
        coordinators: &[NodeId],
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let mut balance = self.read_funds(table, 0, deadline).await?;
        let available = self.list_available(table, price, coordinators)?;
        let total = available
            .iter()
            .fold(balance, |sum, credits| sum.saturating_add(*credits));
        // Half of a small balance stays free, for other tables and for the busiest coordinators.
        let target =
            price * (total / price / (2 * coordinators.len() as u64)).clamp(1, FUNDED_ANSWER_COUNT);
        let mut operations = Vec::new();
        for (node, credits) in coordinators.iter().zip(available) {
            let (paid, escrow) = (
                self.get_committed_amount(table, node.cluster, price)?,
                self.get_escrow(table, node.cluster),
            );
            let required = paid
                .saturating_sub(escrow.settled_amount)
                .saturating_add(target);
            if credits < price.max(target / 2)
                && let Some(rest) = balance.checked_sub(required.saturating_sub(escrow.balance))
            {
                balance = rest;
                operations.push(Operation::FundEscrows {
                    table,
                    clusters: vec![node.cluster],
                    balance: required,
                });
            }
        }
        if !operations.is_empty() {
            let header = self
                .session
                .execute_transaction(operations, deadline)
                .await?;
            self.read_funds(table, header.height, deadline).await?;
        }
        Ok(())
    }
}
