//! Funding the escrows out of which coordinators are paid.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::{Operation, StateQuery, StateReader, TableId};
use tallyhouse_primitives::{ClusterId, NodeId};
use tokio::time::Instant;

use super::{Funds, Surplus, Wallet};
use crate::{ClientError, ErrorKind, retry_until};

/// A table's escrows together are filled for this many answers. Each is refilled in the background
/// at half of its share.
const FUNDED_ANSWER_COUNT: u64 = 800;
/// The age at which escrows are read again, which also spaces out background refills.
const ESCROW_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const REFILL_TIMEOUT: Duration = Duration::from_secs(5);

impl Wallet {
    /// Returns the answers for which one escrow is filled. Half of them cover a credit window.
    fn count_funded_answers(&self, coordinators: &[NodeId]) -> u64 {
        let window = self.session.genesis().parameters().credit_window_answers;
        (FUNDED_ANSWER_COUNT / coordinators.len() as u64).max(window.saturating_mul(2))
    }

    /// Returns the total that `cluster` expects this key's escrow to have covered.
    fn get_committed_amount(
        &self,
        table: TableId,
        cluster: ClusterId,
        price: u64,
    ) -> Result<u64, ClientError> {
        let (payments, _lock) = self.lock_payments(table, cluster)?;
        let (debt, _) = self.lock_debt(table, cluster)?;
        let unpaid_amount = price.saturating_mul(payments.unpaid_count.into());
        Ok((payments.voucher.amount)
            .saturating_add(debt.amount)
            .saturating_add(unpaid_amount))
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

    /// Takes `price` from a recent surplus, which spares the query two file locks for each coordinator.
    /// The credits below the refill threshold cover what other processes spend meanwhile.
    fn try_spend_surplus(&self, table: TableId, price: u64, coordinators: &[NodeId]) -> bool {
        let mut surpluses = self.surpluses.lock();
        let surplus = surpluses.get_mut(&table).filter(|surplus| {
            surplus.credits >= price
                && surplus.counted_at.elapsed() < ESCROW_REFRESH_INTERVAL
                && (coordinators.iter()).all(|node| surplus.coordinators.contains(node))
        });
        surplus.map(|surplus| surplus.credits -= price).is_some()
    }

    /// Returns those `coordinators` whose escrow covers `price`, after funding them if none does.
    pub async fn select_funded(
        self: &Arc<Self>,
        table: TableId,
        price: u64,
        coordinators: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<Vec<NodeId>, ClientError> {
        if self.try_spend_surplus(table, price, &coordinators) {
            return Ok(coordinators);
        }
        let mut available = self.list_available(table, price, &coordinators)?;
        let threshold = price.saturating_mul(self.count_funded_answers(&coordinators) / 2);
        let surplus = available
            .iter()
            .min()
            .and_then(|x| x.checked_sub(threshold));
        if available.iter().all(|credits| *credits < price) {
            let _refill = self.refill_lock.lock().await;
            self.refill_escrows(table, price, &coordinators, deadline)
                .await?;
            available = self.list_available(table, price, &coordinators)?;
        } else if let Some(credits) = surplus {
            let surplus = Surplus {
                coordinators: coordinators.clone(),
                credits: credits.saturating_sub(price),
                counted_at: Instant::now(),
            };
            self.surpluses.lock().insert(table, surplus);
        } else {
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

    pub(super) async fn read_funds(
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
        self.surpluses.lock().remove(&table);
        Ok(balance)
    }

    /// Spreads the balance over the escrows that are low.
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
        let target = price
            * (total / price / (2 * coordinators.len() as u64))
                .min(self.count_funded_answers(coordinators))
                .max(1);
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
