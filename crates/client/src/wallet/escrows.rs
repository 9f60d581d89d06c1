//! Funding the escrows out of which coordinators are paid.

use std::{collections::HashMap, sync::Arc, time::Duration};

use tallyhouse_ledger::{EscrowId, Operation, ProvenState, StateQuery, StateReader, TableId};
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

    /// Returns the escrow's settled amount plus what this channel has signed since.
    fn get_signed_amount(&self, table: TableId, cluster: ClusterId) -> Result<u64, ClientError> {
        let channel = self.open_channel(None)?;
        let (voucher, _) = self.lock_voucher(table, cluster, channel)?;
        let funds = self.funds.lock();
        let Some(funds) = funds.get(&table) else {
            return Ok(voucher.amount);
        };
        let settled = funds.settled_amounts.get(&(channel, cluster));
        let unsettled = voucher.amount.saturating_sub(settled.copied().unwrap_or(0));
        Ok(unsettled.saturating_add(funds.escrows.get(&cluster).map_or(0, |x| x.settled_amount)))
    }

    /// Returns the total that `cluster` expects this key's escrow to have covered.
    fn get_committed_amount(
        &self,
        table: TableId,
        cluster: ClusterId,
        price: u64,
    ) -> Result<u64, ClientError> {
        let (payments, _) = self.lock_payments(table, cluster)?;
        let reported = self.reported_amounts.lock().get(&(table, cluster)).copied();
        let paid = self
            .get_signed_amount(table, cluster)?
            .max(reported.unwrap_or(0));
        Ok(paid.saturating_add(price.saturating_mul(payments.unpaid_count.into())))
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

    async fn read_funds(
        &self,
        table: TableId,
        min_height: u64,
        deadline: Instant,
    ) -> Result<u64, ClientError> {
        let (session, buyer) = (&self.session, self.session.identity());
        let channel = self.open_channel(None)?;
        let queries = vec![
            StateQuery::Account(buyer),
            StateQuery::Channel {
                table,
                buyer,
                channel,
            },
        ];
        let build_funds = |state: &ProvenState<'_>| {
            let escrows = HashMap::from_iter(state.list_escrows(table, buyer));
            let read_settled = |&cluster: &ClusterId| {
                let id = EscrowId {
                    table,
                    buyer,
                    cluster,
                };
                (
                    (channel, cluster),
                    state.get_settled_totals(id, Some(channel)).amount,
                )
            };
            Funds {
                balance: state.get_account(buyer).balance,
                settled_amounts: escrows.keys().map(read_settled).collect(),
                escrows,
                read_at: Instant::now(),
            }
        };
        let read = retry_until(deadline, || {
            let header = session.choose_recent_header(false, min_height);
            session.read_state(header, queries.clone(), build_funds)
        });
        let funds = read.await?.value;
        let balance = funds.balance;
        self.funds.lock().insert(table, funds);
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
        // A false report must not lock the whole balance in one escrow.
        let max_unsettled = price.saturating_mul(self.count_funded_answers(coordinators));
        for node in coordinators {
            let limit = self
                .get_signed_amount(table, node.cluster)?
                .saturating_add(max_unsettled);
            (self.reported_amounts.lock().entry((table, node.cluster)))
                .and_modify(|amount| *amount = limit.min(*amount));
        }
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
