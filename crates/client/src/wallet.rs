//! The buyer's side of payment: funding escrows, and signing a voucher for each delivered answer.
//!
//! A voucher's totals are the largest that this key has signed, plus one answer. So no response of
//! a node can make the buyer pay for more than the answers that it has verified.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyhouse_ledger::{Escrow, Operation, Record, StateQuery, StateReader, TableId, Voucher};
use tallyhouse_primitives::{ClusterId, NodeId, Signed};
use tallyhouse_rpc::messages::{chain::SubmitRecord, query::PayVoucher};
use tokio::{task::JoinSet, time::Instant};

use crate::{ClientError, Session, retry_until, session::CALL_TIMEOUT, state_file::StateFile};

/// An escrow is filled for this many answers, and refilled in the background at half of that.
const FUNDED_ANSWER_COUNT: u64 = 200;
/// The age at which escrows are read again, which also spaces out background refills.
const ESCROW_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// A voucher that is not sent by then goes with the next query.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const REFILL_TIMEOUT: Duration = Duration::from_secs(5);

/// The price of one verified answer.
pub(crate) struct Charge {
    pub table: TableId,
    pub coordinator: NodeId,
    pub price: u64,
    /// Unverified. It is ahead of the local totals if the key is also used on another machine.
    pub coordinator_voucher: Option<Signed<Voucher>>,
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
    fn lock_voucher(
        &self,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<(Voucher, StateFile<Voucher>), ClientError> {
        let name = format!(
            "{}-table-{table}-cluster-{cluster}.voucher",
            self.session.identity()
        );
        let file = StateFile::lock(&self.session.state_directory, &name)?;
        let escrow = self.get_escrow(table, cluster);
        let settled = Voucher {
            table,
            cluster,
            answer_count: escrow.settled_answer_count,
            amount: escrow.settled_amount,
        };
        Ok((file.value.into_iter().fold(settled, merge_vouchers), file))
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
        Ok(self.session.sign(self.lock_voucher(table, cluster)?.0))
    }

    /// Records the payment, and sends its voucher in the background: to the coordinator, or to the
    /// validators if the coordinator is down.
    pub fn pay_charge(self: &Arc<Self>, charge: &Charge) -> Result<(), ClientError> {
        let (local, mut file) = self.lock_voucher(charge.table, charge.coordinator.cluster)?;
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
        file.write_value(&voucher)?;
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
        tasks.spawn(async { task.await.unwrap_or_else(|error| tracing::debug!(%error, "a payment step failed, and the next query repeats it")) });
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

    /// Returns for each coordinator the credits in its escrow that no voucher covers.
    fn list_available(
        &self,
        table: TableId,
        coordinators: &[NodeId],
    ) -> Result<Vec<u64>, ClientError> {
        let compute_available = |node: &NodeId| {
            let (paid, escrow) = (
                self.lock_voucher(table, node.cluster)?.0.amount,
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
        let mut available = self.list_available(table, &coordinators)?;
        if available.iter().all(|credits| *credits < price) {
            let _refill = self.refill_lock.lock().await;
            self.refill_escrows(table, price, &coordinators, deadline)
                .await?;
            available = self.list_available(table, &coordinators)?;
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
            return Err(ClientError::denied(format!(
                "an answer costs {price} credits, and the balance is {balance}"
            )));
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
        let available = self.list_available(table, coordinators)?;
        let total = available
            .iter()
            .fold(balance, |sum, credits| sum.saturating_add(*credits));
        // Half of a small balance stays free, for other tables and for the busiest coordinators.
        let target =
            price * (total / price / (2 * coordinators.len() as u64)).clamp(1, FUNDED_ANSWER_COUNT);
        let mut operations = Vec::new();
        for (node, credits) in coordinators.iter().zip(available) {
            let (paid, escrow) = (
                self.lock_voucher(table, node.cluster)?.0.amount,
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
