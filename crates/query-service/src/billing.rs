//! The operator's side of payment: the credit window, and settlement of vouchers.
//!
//! Under a price or a query budget the buyer gets a ticket, and the answer counts as delivered when
//! the buyer fetches it. So the loser of a hedge, or an answer that is ready too late, costs neither
//! side anything, and reveals nothing.
//!
//! Each buyer's account is written to a file before an answer is returned. The file is not synced:
//! vouchers are cumulative, so after a power loss the buyer's next one restores its payments.

mod account_files;
mod account_locks;
mod budget;
mod discards;
mod early;
mod join;
mod subtotals;

use std::{
    collections::{HashMap, VecDeque},
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{
    AggregateTerms, Escrow, EscrowId, Grantee, LaneId, Parameters, Privilege, Record, Rejection,
    StateReader, TableId, Voucher,
};
use tallyhouse_primitives::{ClusterId, Digest, NodeId, Signable, Signed, codec::Extension};
use tallyhouse_rpc::{
    Chain, ErrorKind, RpcError, ServiceContext,
    messages::{
        payment::{
            AccountLock, AccountLockRequest, Discard, ExchangeSubtotals, LockAccount, PayVoucher,
            ReportDiscard, SubtotalReport, count_free_discards,
        },
        query::{AnswerTicket, FetchAnswer, MAX_REPLY_BYTES, QueryReply, TICKET_LIFETIME},
    },
    state_file::{StateFile, StateFileError},
};
use tallyhouse_runtime::{Consumer, MemoryPool, Reservation};
use tallyhouse_verifier::check_freshness;

use self::{
    account_locks::AccountLocks, budget::count_inherited_answers, discards::DiscardLog,
    subtotals::SubtotalCache,
};
use crate::{
    admission::AdmittedQuery,
    credit_account::{CreditAccount, StoredWindow},
};

const SETTLEMENT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_DELIVERED_TICKETS: usize = 256;
const MAX_TRACKED_BUYERS: usize = 1 << 20;
/// Beyond this number, accounts are kept only while they limit an operator's loss.
const MAX_IDLE_BUYERS: usize = 1 << 12;
/// A client fetches its answer within a round trip, so the oldest ones are abandoned.
const MAX_PENDING_BYTES: u64 = MAX_REPLY_BYTES as u64 / 4 * 5;
/// The same as a share of the memory budget.
const MAX_PENDING_PERCENT: u64 = 8;

pub(crate) struct Billing {
    chain: Chain,
    cluster: ClusterId,
    directory: PathBuf,
    buyers: Mutex<HashMap<EscrowId, BuyerState>>,
    deliveries: Mutex<()>,
    locks: AccountLocks,
    discards: DiscardLog,
    subtotals: SubtotalCache,
    tickets: moka::sync::Cache<AnswerTicket, Arc<PendingAnswer>>,
    memory: MemoryPool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct BuyerState {
    /// The rest of `account` in its file. Files from before format 5 lack it.
    #[serde(with = "Extension::<5>")]
    window: Option<StoredWindow>,
    voucher: Option<Signed<Voucher>>,
    account: CreditAccount,
    /// The voucher is kept until the end of this day, for a buyer that has lost its totals.
    #[serde(skip)]
    last_query_day: u64,
    /// The latest deliveries, whose replies may have been lost while any answer is unpaid.
    #[serde(skip)]
    delivered_tickets: VecDeque<AnswerTicket>,
    /// Each [stream](early) whose answer was not delivered, by the id of its plan.
    #[serde(skip)]
    open_streams: HashMap<Digest, early::OpenStream>,
}

/// The terms of an answer under an aggregate grant.
#[derive(Clone)]
pub(crate) struct Sale {
    escrow: EscrowId,
    plan_id: Digest,
    plan_digests: early::PlanDigests,
    /// The grant when the query was admitted.
    terms: AggregateTerms,
    /// The price that the buyer saw, which is that of the header it names.
    price: u64,
    joined: Option<join::JoinedSale>,
}

struct PendingAnswer {
    sale: Sale,
    encoded: Bytes,
    is_delivered: Mutex<bool>,
    _reservation: Reservation,
}

fn get_file_name(id: EscrowId) -> String {
    format!("{}-{}", id.table, id.buyer)
}

impl Billing {
    pub fn start(context: &ServiceContext) -> io::Result<Arc<Self>> {
        let directory = context.data_dir.join("buyers-v1");
        fs::create_dir_all(&directory)?;
        let ticket_lifetime_ms = context.genesis.parameters().max_header_age_ms;
        let capacity_bytes =
            MAX_PENDING_BYTES.min(context.memory.budget_bytes() / 100 * MAX_PENDING_PERCENT);
        // A cache rejects an entry that outweighs its capacity.
        let max_weight = (capacity_bytes / 5 * 4) as usize;
        let billing = Arc::new(Self {
            memory: context.memory.clone(),
            chain: context.chain.clone(),
            cluster: context.node.cluster,
            directory,
            buyers: Mutex::default(),
            deliveries: Mutex::default(),
            locks: AccountLocks::default(),
            discards: DiscardLog::open(context.data_dir.join("discards-v1"))?,
            subtotals: SubtotalCache::new(),
            tickets: moka::sync::Cache::builder()
                .max_capacity(capacity_bytes)
                .weigher(move |_, answer: &Arc<PendingAnswer>| {
                    answer.encoded.len().min(max_weight) as u32
                })
                .eviction_policy(moka::policy::EvictionPolicy::lru())
                .time_to_live(TICKET_LIFETIME.max(Duration::from_millis(ticket_lifetime_ms)))
                .build(),
        });
        let unread_names = billing.load_accounts(billing.list_account_files()?);
        context.router.register_method(&billing, Self::lock_account);
        context
            .router
            .register_method(&billing, Self::record_discard);
        context
            .router
            .register_method(&billing, Self::receive_payment);
        context
            .router
            .register_method(&billing, Self::deliver_answer);
        context
            .router
            .register_method(&billing, Self::exchange_subtotals);
        tokio::spawn(billing.clone().settle_periodically(unread_names));
        Ok(billing)
    }

    fn get_today(&self) -> u64 {
        Parameters::get_credit_day(self.chain.clock().now_ms())
    }

    fn store_buyer(&self, id: EscrowId, buyer: &BuyerState) -> Result<(), StateFileError> {
        let mut stored = buyer.clone();
        stored.window = Some(buyer.account.encode_window(self.get_today()));
        StateFile::lock(&self.directory, &get_file_name(id))?.write_value(&(id, stored))
    }

    /// Returns the larger of the buyer's latest voucher and its settled totals.
    fn get_paid_totals(&self, id: EscrowId, buyer: &BuyerState) -> Voucher {
        let escrow = self.chain.get_latest().state.get_escrow(id);
        let (answer_count, amount) = buyer.voucher.as_ref().map_or((0, 0), |signed| {
            (signed.message.answer_count, signed.message.amount)
        });
        Voucher {
            table: id.table,
            cluster: id.cluster,
            answer_count: answer_count.max(escrow.settled_answer_count),
            amount: amount.max(escrow.settled_amount),
        }
    }

    fn update_buyer<T>(
        &self,
        id: EscrowId,
        update: impl FnOnce(&mut BuyerState) -> Result<T, RpcError>,
    ) -> Result<T, RpcError> {
        let mut buyers = self.buyers.lock();
        if buyers.len() >= MAX_TRACKED_BUYERS && !buyers.contains_key(&id) {
            return Err(RpcError::overloaded(format!(
                "the node serves {MAX_TRACKED_BUYERS} buyers already"
            )));
        }
        update(buyers.entry(id).or_default())
    }

    /// Returns the account of the signer of `signed`, if that may pay this cluster for `table`.
    fn authenticate_buyer(
        &self,
        signed: &Signed<impl Signable>,
        table: TableId,
        cluster: ClusterId,
    ) -> Result<EscrowId, RpcError> {
        signed
            .verify_signature(self.chain.genesis().network_id())
            .map_err(RpcError::denied)?;
        if cluster != self.cluster {
            return Err(RpcError::invalid(format!(
                "the payment is for cluster {cluster}, not {}",
                self.cluster
            )));
        }
        let (buyer, latest) = (signed.signer, self.chain.get_latest());
        let id = EscrowId {
            table,
            buyer,
            cluster,
        };
        // A funded escrow can be settled after a revocation.
        if latest.state.get_escrow(id).balance == 0 {
            (latest.state).check_privilege(table, buyer, Privilege::Aggregate)?;
        }
        Ok(id)
    }

    async fn lock_account(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        LockAccount(signed): LockAccount,
    ) -> Result<AccountLock, RpcError> {
        let AccountLockRequest { table, cluster } = signed.message;
        let account = self.authenticate_buyer(&signed, table, cluster)?;
        let id = self.locks.acquire_lock(account).await;
        let voucher = (self.buyers.lock().get(&account)).and_then(|buyer| buyer.voucher.clone());
        let latest = self.chain.get_latest();
        Ok(AccountLock {
            id,
            voucher,
            settled_answer_count: latest.state.get_escrow(account).settled_answer_count,
            height: latest.height(),
        })
    }

    async fn record_discard(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        ReportDiscard(signed): ReportDiscard,
    ) -> Result<Vec<Signed<Discard>>, RpcError> {
        let Discard {
            table,
            cluster,
            day,
            ..
        } = signed.message;
        let account = self.authenticate_buyer(&signed, table, cluster)?;
        if day.is_some_and(|day| day != self.get_today())
            || !self.buyers.lock().contains_key(&account)
        {
            return Ok(Vec::new());
        }
        let limit = count_free_discards(self.chain.genesis().parameters().credit_window_answers);
        (self.discards.add_discard(account, signed, limit.into())).map_err(RpcError::internal)
    }

    async fn exchange_subtotals(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        ExchangeSubtotals(signed): ExchangeSubtotals,
    ) -> Result<Vec<Signed<SubtotalReport>>, RpcError> {
        let SubtotalReport { table, cluster, .. } = signed.message;
        let account = self.authenticate_buyer(&signed, table, cluster)?;
        Ok(self.subtotals.add_report(account, signed))
    }

    async fn receive_payment(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        PayVoucher { voucher, lock }: PayVoucher,
    ) -> Result<(), RpcError> {
        let Voucher { table, cluster, .. } = voucher.message;
        let buyer = voucher.signer;
        self.accept_voucher(voucher)?;
        if let Some(lock) = lock {
            self.locks.release_lock(
                EscrowId {
                    table,
                    buyer,
                    cluster,
                },
                lock,
            );
        }
        Ok(())
    }

    pub fn accept_voucher(&self, signed: Signed<Voucher>) -> Result<(), RpcError> {
        let voucher = signed.message;
        let id = self.authenticate_buyer(&signed, voucher.table, voucher.cluster)?;
        self.update_buyer(id, |buyer| {
            let paid = self.get_paid_totals(id, buyer);
            if voucher != paid
                && voucher.answer_count >= paid.answer_count
                && voucher.amount >= paid.amount
            {
                buyer.voucher = Some(signed);
                buyer.account.apply_payments(&voucher);
                if buyer.account.unpaid_count == 0 {
                    let tickets = std::mem::take(&mut buyer.delivered_tickets);
                    tickets
                        .iter()
                        .for_each(|ticket| self.tickets.invalidate(ticket));
                }
                if let Err(error) = self.store_buyer(id, buyer) {
                    tracing::warn!(%error, "a voucher is held in memory only until it is settled");
                }
            }
            Ok(())
        })
    }

    fn count_inherited_answers(&self, id: EscrowId, budget: u64) -> Result<u64, Rejection> {
        let state = &self.chain.get_latest().state;
        let lane = state.get_lane(id.table, LaneId::Stream(0))?;
        let coordinators = Vec::from_iter(lane.candidates.iter().map(|node| node.cluster));
        let escrows = state.list_escrows(id.table, id.buyer).into_iter();
        let counts = Vec::from_iter(escrows.map(|(x, escrow)| (x, escrow.settled_answer_count)));
        Ok(count_inherited_answers(
            budget,
            &counts,
            &coordinators,
            id.cluster,
        ))
    }

    /// Checks that the buyer's escrow, credit window and budget allow one more answer.
    fn check_credit(&self, sale: &Sale, buyer: &mut BuyerState) -> Result<(), RpcError> {
        let (id, terms) = (sale.escrow, &sale.terms);
        let escrow = self.chain.get_latest().state.get_escrow(id);
        let (mut paid, today) = (self.get_paid_totals(id, buyer), self.get_today());
        buyer.last_query_day = today;
        // The buyer may have sent a voucher straight to the validators.
        buyer.account.apply_payments(&paid);
        match terms.query_budget {
            Some(budget) => {
                let inherited_count = self.count_inherited_answers(id, budget)?;
                paid.answer_count = paid.answer_count.saturating_add(inherited_count);
            }
            None => buyer.account.restore_expiry(today),
        }
        buyer.account.expire_unpaid(today);
        let parameters = self.chain.genesis().parameters();
        // The unpaid answers of earlier days count against a budget as paid ones do.
        let window_count = buyer.account.count_window_answers();
        paid.answer_count =
            (paid.answer_count).saturating_add(buyer.account.unpaid_count - window_count);
        let (count, amount) = (
            window_count + buyer.count_other_streams(sale, today),
            buyer.account.get_unpaid_amount(),
        );
        let result = escrow.check_admission(parameters, terms, &paid, count, amount);
        result.map_err(|rejection| match rejection {
            // A voucher or a refill may be on its way, so the buyer retries.
            Rejection::CreditWindowFull { .. } | Rejection::InsufficientEscrow { .. }
                if escrow != Escrow::default() =>
            {
                RpcError {
                    kind: ErrorKind::Overloaded,
                    ..rejection.into()
                }
            }
            _ => rejection.into(),
        })
    }

    /// As [`Self::admit_sale`], for the query's own table.
    fn admit_table_sale(&self, query: &AdmittedQuery) -> Result<Option<Sale>, RpcError> {
        let Some(terms) = &query.terms else {
            return Ok(None);
        };
        let id = EscrowId {
            table: query.request.message.table,
            buyer: query.request.signer,
            cluster: self.cluster,
        };
        // Each cluster counts a budget by itself, so more coordinators would multiply it.
        if terms.query_budget.is_some() {
            let lane = query.block.state.get_lane(id.table, LaneId::Stream(0))?;
            // The coordinator of a join can be any node of such a cluster.
            let is_candidate = |node: &NodeId| match query.join {
                Some(_) => *node == query.request.message.coordinator,
                None => node.cluster == self.cluster,
            };
            if !lane.candidates.iter().any(is_candidate) {
                return Err(RpcError::unavailable(
                    "a read replica does not coordinate queries under a query_budget",
                ));
            }
        }
        let named_access = query.block.state.get_access(id.table, id.buyer);
        let named_terms = named_access.and_then(|access| access.aggregate);
        let sale = Sale {
            escrow: id,
            plan_id: query.stable_plan_id,
            plan_digests: self.compute_plan_digests(id, query),
            price: named_terms.map_or(terms.price, |terms| terms.price),
            terms: terms.clone(),
            joined: None,
        };
        self.update_buyer(id, |buyer| self.check_credit(&sale, buyer))?;
        Ok(Some(sale))
    }

    /// Returns the reply with the encoded `answer`, or with a ticket for it if its delivery counts.
    pub fn build_reply(&self, sale: Option<Sale>, answer: Vec<u8>) -> Result<QueryReply, RpcError> {
        let voucher =
            (sale.as_ref()).and_then(|sale| self.buyers.lock().get(&sale.escrow)?.voucher.clone());
        let Some(sale) = sale.filter(Sale::is_counted) else {
            return Ok(QueryReply {
                slow_coordinators: Vec::new(),
                stages: Vec::new(),
                answer: answer.into(),
                ticket: None,
                voucher,
            });
        };
        let ticket = rand::random();
        // Releases the reservations of the answers that were evicted or have expired.
        self.tickets.run_pending_tasks();
        let pending = PendingAnswer {
            _reservation: (self.memory)
                .try_reserve(Consumer::PartialResults, answer.len() as u64)?,
            sale,
            encoded: answer.into_boxed_slice().into(),
            is_delivered: Mutex::new(false),
        };
        self.tickets.insert(ticket, Arc::new(pending));
        Ok(QueryReply {
            slow_coordinators: Vec::new(),
            stages: Vec::new(),
            answer: Bytes::new(),
            ticket: Some(ticket),
            voucher,
        })
    }

    /// No refusal has the kind `Unavailable` or `Internal`, which to the buyer mean that the answer
    /// may have been delivered.
    async fn deliver_answer(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        FetchAnswer(ticket): FetchAnswer,
    ) -> Result<Bytes, RpcError> {
        self.deliver_ticket(ticket, |_, _| Ok(()))
    }

    /// `check_buyer` is a further condition for counting the delivery.
    fn deliver_ticket(
        &self,
        ticket: AnswerTicket,
        check_buyer: impl FnOnce(&Sale, &BuyerState) -> Result<(), RpcError>,
    ) -> Result<Bytes, RpcError> {
        let answer = (self.tickets.get(&ticket))
            .ok_or_else(|| RpcError::not_found("the answer's ticket is unknown or has expired"))?;
        let mut is_delivered = answer.is_delivered.lock();
        // The ticket must not outlast a revocation.
        let (latest, now_ms) = (self.chain.get_latest(), self.chain.clock().now_ms());
        check_freshness(self.chain.genesis().parameters(), latest.header(), now_ms)
            .map_err(RpcError::not_found)?;
        if !answer.sale.has_current_grants(&latest.state) {
            return Err(RpcError::not_found(
                "the grant has changed since the query was admitted",
            ));
        }
        if !*is_delivered {
            let second_sale = answer.sale.find_second_sale();
            // A join takes a slot of both credit windows or of neither.
            let _guard = self.deliveries.lock();
            if let Some(sale) = second_sale {
                self.update_buyer(sale.escrow, |buyer| self.check_credit(sale, buyer))?;
            }
            self.record_delivery(&answer.sale, ticket, |sale, buyer| {
                self.check_credit(sale, buyer)?;
                check_buyer(sale, buyer)
            })?;
            if let Some(sale) = second_sale {
                self.record_delivery(sale, ticket, |_, _| Ok(()))?;
            }
            *is_delivered = true;
        }
        Ok(answer.encoded.clone())
    }

    /// Counts the answer of `sale` as unpaid, if `check_buyer` allows that.
    fn record_delivery(
        &self,
        sale: &Sale,
        ticket: AnswerTicket,
        check_buyer: impl FnOnce(&Sale, &mut BuyerState) -> Result<(), RpcError>,
    ) -> Result<(), RpcError> {
        let Sale {
            escrow: id,
            ref terms,
            price,
            ..
        } = *sale;
        self.update_buyer(id, |buyer| {
            check_buyer(sale, buyer)?;
            let mut updated = buyer.clone();
            updated.close_stream(sale);
            (updated.account).record_delivery(
                price,
                self.get_today(),
                terms.query_budget.is_some(),
            );
            self.store_buyer(id, &updated)
                .map_err(RpcError::not_found)?;
            *buyer = updated;
            buyer.delivered_tickets.push_back(ticket);
            if buyer.delivered_tickets.len() > MAX_DELIVERED_TICKETS
                && let Some(oldest) = buyer.delivered_tickets.pop_front()
            {
                self.tickets.invalidate(&oldest);
            }
            Ok(())
        })
    }

    async fn settle_periodically(self: Arc<Self>, mut unread_names: Vec<String>) {
        loop {
            tokio::time::sleep(SETTLEMENT_INTERVAL).await;
            unread_names = self.load_accounts(unread_names);
            self.locks.remove_expired();
            self.tickets.run_pending_tasks();
            for record in self.list_settlements() {
                if let Err(error) = self.chain.submit_record(record).await {
                    tracing::debug!(%error, "a settlement was not submitted, and will be again");
                }
            }
        }
    }

    /// Returns the vouchers that are ahead of the state, and forgets buyers that owe nothing.
    fn list_settlements(&self) -> Vec<Record> {
        let (latest, today, mut records) = (self.chain.get_latest(), self.get_today(), Vec::new());
        let mut buyers = self.buyers.lock();
        let mut buyer_count = buyers.len();
        buyers.retain(|id, buyer| {
            let escrow = latest.state.get_escrow(*id);
            let is_unsettled = |signed: &&Signed<Voucher>| {
                signed.message.answer_count > escrow.settled_answer_count
                    || signed.message.amount > escrow.settled_amount && escrow.balance > 0
            };
            // Without an escrow, the ledger settles a voucher only while its grant lasts.
            let can_settle = || {
                escrow != Escrow::default()
                    || (latest.state)
                        .check_privilege(id.table, id.buyer, Privilege::Aggregate)
                        .is_ok()
            };
            let record = buyer
                .voucher
                .as_ref()
                .filter(|signed| is_unsettled(signed) && can_settle())
                .cloned()
                .map(Record::Settlement);
            buyer.account.expire_unpaid(today);
            // Under a `PUBLIC` grant, a key without an escrow can be replaced for free.
            let is_identified = || {
                escrow.balance > 0
                    || (latest
                        .state
                        .get_aggregate_terms(id.table, Grantee::Key(id.buyer)))
                    .is_some()
            };
            // The ledger refuses a first settlement without an escrow while such keys fill their share.
            let is_active = record.is_some()
                && (escrow != Escrow::default()
                    || buyer_count <= MAX_TRACKED_BUYERS / 16
                    || is_identified())
                || buyer.last_query_day >= today && buyer_count <= MAX_IDLE_BUYERS
                || (buyer.account.unpaid_count > 0
                    || buyer.open_streams.values().any(|x| x.day >= today))
                    && (buyer_count <= MAX_TRACKED_BUYERS / 16 || is_identified());
            if !is_active {
                buyer_count -= 1;
                self.discards.remove_account(*id);
                // A file that remains is loaded and removed after the next start.
                let _ = fs::remove_file(self.directory.join(get_file_name(*id)));
            }
            records.extend(record);
            is_active
        });
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_match_their_pins() {
        tallyhouse_fuzz::EncodingPins::default()
            .add_type::<(EscrowId, BuyerState)>("BuyerState")
            .check_suite("billing");
    }
}
