//! The operator's side of payment: the credit window, and settlement of vouchers.
//!
//! Under a price or a query budget the buyer gets a ticket, and the answer counts as delivered when
//! the buyer fetches it. So the loser of a hedge, or an answer that is ready too late, costs neither
//! side anything, and reveals nothing.
//!
//! Each buyer's account is written to a file before an answer is returned. The file is not synced:
//! vouchers are cumulative, so after a power loss the buyer's next one restores its payments.

mod vouchers;

use std::{collections::HashMap, fs, io, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{
    AggregateTerms, ChannelId, Escrow, EscrowId, LaneId, Parameters, Privilege, Record, Rejection,
    StateReader, Voucher,
};
use tallyhouse_primitives::{ClusterId, NodeId, Signed};
use tallyhouse_rpc::{
    Chain, RpcError, ServiceContext,
    messages::{
        payment::{PayVoucher, PaymentReceipt},
        query::{AnswerTicket, FetchAnswer, QueryReply},
    },
    state_file::{StateFile, StateFileError},
};
use tallyhouse_runtime::{Consumer, MemoryPool, Reservation};
use tallyhouse_verifier::check_freshness;

use self::vouchers::{ChannelVouchers, VoucherFiles, check_lifetime, read_state_files};
use crate::{admission::AdmittedQuery, credit_account::CreditAccount};

const SETTLEMENT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_TRACKED_BUYERS: usize = 1 << 20;

pub(crate) struct Billing {
    chain: Chain,
    cluster: ClusterId,
    directory: PathBuf,
    buyers: Mutex<HashMap<EscrowId, BuyerState>>,
    voucher_files: VoucherFiles,
    tickets: moka::sync::Cache<AnswerTicket, Arc<PendingAnswer>>,
    memory: MemoryPool,
}

#[derive(Default, Serialize, Deserialize)]
struct BuyerState {
    /// Format 1 stored the buyer's only voucher with its account.
    format_1_voucher: Option<Signed<Voucher>>,
    account: CreditAccount,
    #[serde(skip)]
    vouchers: ChannelVouchers,
    /// The buyer is kept until the end of this day.
    #[serde(skip)]
    last_query_day: u64,
}

/// The terms of an answer under an aggregate grant.
pub(crate) struct Sale {
    escrow: EscrowId,
    /// That of the voucher that came with the query.
    channel: Option<ChannelId>,
    /// The grant when the query was admitted.
    terms: AggregateTerms,
    /// The price that the buyer saw, which is that of the header it names.
    price: u64,
}

struct PendingAnswer {
    sale: Sale,
    encoded: Bytes,
    is_delivered: Mutex<bool>,
    /// Released on eviction, since the cache drops its values later.
    reservation: Mutex<Option<Reservation>>,
}

fn get_file_name(id: EscrowId) -> String {
    format!("{}-{}", id.table, id.buyer)
}

impl Billing {
    pub fn start(context: &ServiceContext) -> io::Result<Arc<Self>> {
        let directory = context.data_dir.join("buyers-v1");
        let voucher_files = VoucherFiles(context.data_dir.join("vouchers-v2"));
        let mut buyers = HashMap::<EscrowId, BuyerState>::from_iter(read_state_files(&directory)?);
        let mut vouchers = read_state_files::<Signed<Voucher>>(&voucher_files.0)?;
        vouchers.extend(buyers.values().filter_map(|x| x.format_1_voucher.clone()));
        for signed in vouchers {
            let buyer = buyers.entry(signed.message.get_escrow_id(signed.signer));
            _ = buyer.or_default().vouchers.insert_voucher(&signed);
        }
        let ticket_lifetime_ms = context.genesis.parameters().max_header_age_ms;
        // A client fetches its answer within a round trip, so the oldest ones are abandoned. A larger
        // answer is kept alone.
        let pending_bytes = context.memory.get_limit(Consumer::PartialResults) / 2;
        let billing = Arc::new(Self {
            memory: context.memory.clone(),
            chain: context.chain.clone(),
            cluster: context.node.cluster,
            directory,
            buyers: Mutex::new(buyers),
            voucher_files,
            tickets: moka::sync::Cache::builder()
                .max_capacity(pending_bytes)
                .weigher(move |_, answer: &Arc<PendingAnswer>| {
                    pending_bytes.min(answer.encoded.len() as u64) as u32
                })
                .eviction_listener(|_, answer, _| *answer.reservation.lock() = None)
                .eviction_policy(moka::policy::EvictionPolicy::lru())
                .time_to_live(Duration::from_millis(ticket_lifetime_ms))
                .build(),
        });
        context
            .router
            .register_method(&billing, Self::receive_payment);
        context
            .router
            .register_method(&billing, Self::deliver_answer);
        tokio::spawn(billing.clone().settle_periodically());
        Ok(billing)
    }

    fn get_today(&self) -> u64 {
        Parameters::get_credit_day(self.chain.clock().now_ms())
    }

    fn store_account(
        &self,
        id: EscrowId,
        buyer: &BuyerState,
        account: CreditAccount,
    ) -> Result<(), StateFileError> {
        let stored = BuyerState {
            format_1_voucher: buyer.format_1_voucher.clone(),
            account,
            ..BuyerState::default()
        };
        StateFile::lock(&self.directory, &get_file_name(id))?.write_value(&(id, stored))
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

    /// Returns the account that `signed` pays from, if its signer may pay this cluster.
    fn authenticate_buyer(&self, signed: &Signed<Voucher>) -> Result<EscrowId, RpcError> {
        let id = signed.message.get_escrow_id(signed.signer);
        let EscrowId {
            table,
            buyer,
            cluster,
        } = id;
        signed
            .verify_signature(self.chain.genesis().network_id())
            .map_err(RpcError::denied)?;
        if cluster != self.cluster {
            return Err(RpcError::invalid(format!(
                "the payment is for cluster {cluster}, not {}",
                self.cluster
            )));
        }
        let latest = self.chain.get_latest();
        // A funded escrow can be settled after a revocation.
        if latest.state.get_escrow(id).balance == 0 {
            (latest.state).check_privilege(table, buyer, Privilege::Aggregate)?;
        }
        Ok(id)
    }

    async fn receive_payment(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        PayVoucher(signed): PayVoucher,
    ) -> Result<PaymentReceipt, RpcError> {
        self.accept_voucher(&signed)
    }

    fn accept_voucher(&self, signed: &Signed<Voucher>) -> Result<PaymentReceipt, RpcError> {
        let id = self.authenticate_buyer(signed)?;
        check_lifetime(&signed.message, self.chain.clock().now_ms())?;
        self.update_buyer(id, |buyer| {
            let is_new = buyer.vouchers.insert_voucher(signed)?;
            let paid = (buyer.vouchers).compute_paid_totals(&self.chain.get_latest().state, id);
            if is_new {
                self.voucher_files.store_voucher(signed);
                buyer.account.apply_payments(paid);
                if let Err(error) = self.store_account(id, buyer, buyer.account) {
                    tracing::warn!(%error, "a buyer's account was not stored");
                }
            }
            Ok(PaymentReceipt {
                paid_amount: paid.amount,
            })
        })
    }

    /// Checks that the buyer's escrow, credit window and budget allow one more answer.
    fn check_credit(
        &self,
        id: EscrowId,
        terms: &AggregateTerms,
        buyer: &mut BuyerState,
    ) -> Result<(), RpcError> {
        let (state, today) = (&self.chain.get_latest().state, self.get_today());
        let (escrow, paid) = (
            state.get_escrow(id),
            buyer.vouchers.compute_paid_totals(state, id),
        );
        buyer.last_query_day = today;
        // The buyer may have sent a voucher straight to the validators.
        buyer.account.apply_payments(paid);
        if terms.query_budget.is_none() {
            buyer.account.restore_expiry(today);
        }
        buyer.account.expire_unpaid(today);
        let parameters = self.chain.genesis().parameters();
        let result = escrow.check_admission(
            parameters,
            terms,
            id.cluster,
            paid,
            buyer.account.unpaid_count,
        );
        result.map_err(|rejection| match rejection {
            // A voucher or a refill may be on its way, so the buyer retries.
            Rejection::CreditWindowFull { .. } | Rejection::InsufficientEscrow { .. }
                if escrow != Escrow::default() =>
            {
                RpcError::overloaded(rejection)
            }
            _ => rejection.into(),
        })
    }

    /// Accepts `voucher`, and refuses a query whose answer could not be delivered now. Returns
    /// `None` for a SELECT holder.
    pub fn admit_sale(
        &self,
        query: &AdmittedQuery,
        voucher: Option<Signed<Voucher>>,
    ) -> Result<Option<Sale>, RpcError> {
        if let Some(signed) = &voucher {
            self.accept_voucher(signed)?;
        }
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
            if lane.candidates.iter().all(|x| x.cluster != self.cluster) {
                return Err(RpcError::unavailable(
                    "a read replica does not coordinate queries under a query_budget",
                ));
            }
        }
        self.update_buyer(id, |buyer| self.check_credit(id, terms, buyer))?;
        let named_access = query.block.state.get_access(id.table, id.buyer);
        let named_terms = named_access.and_then(|access| access.aggregate);
        Ok(Some(Sale {
            escrow: id,
            channel: voucher.and_then(|signed| signed.message.channel),
            price: named_terms.map_or(terms.price, |terms| terms.price),
            terms: terms.clone(),
        }))
    }

    /// Returns the reply with the encoded `answer`, or with a ticket for it if its delivery counts.
    pub fn build_reply(&self, sale: Option<Sale>, answer: Vec<u8>) -> Result<QueryReply, RpcError> {
        let voucher = (sale.as_ref()).and_then(|sale| {
            let buyers = self.buyers.lock();
            buyers
                .get(&sale.escrow)?
                .vouchers
                .get_voucher(sale.channel)
                .cloned()
        });
        let Some(sale) =
            sale.filter(|sale| sale.terms.price > 0 || sale.terms.query_budget.is_some())
        else {
            return Ok(QueryReply {
                answer: answer.into(),
                ticket: None,
                voucher,
            });
        };
        let ticket = rand::random();
        let reservation =
            (self.memory).try_reserve(Consumer::PartialResults, answer.len() as u64)?;
        let pending = PendingAnswer {
            reservation: Mutex::new(Some(reservation)),
            sale,
            encoded: answer.into_boxed_slice().into(),
            is_delivered: Mutex::new(false),
        };
        self.tickets.insert(ticket, Arc::new(pending));
        self.tickets.run_pending_tasks();
        Ok(QueryReply {
            answer: Bytes::new(),
            ticket: Some(ticket),
            voucher,
        })
    }

    async fn deliver_answer(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        FetchAnswer(ticket): FetchAnswer,
    ) -> Result<Bytes, RpcError> {
        let answer = (self.tickets.get(&ticket)).ok_or_else(|| {
            RpcError::unavailable("the answer's ticket is unknown or has expired")
        })?;
        let Sale {
            escrow: id,
            ref terms,
            price,
            ..
        } = answer.sale;
        let mut is_delivered = answer.is_delivered.lock();
        // The ticket must not outlast a revocation.
        let (latest, now_ms) = (self.chain.get_latest(), self.chain.clock().now_ms());
        check_freshness(self.chain.genesis().parameters(), latest.header(), now_ms)
            .map_err(RpcError::unavailable)?;
        let access = latest.state.get_access(id.table, id.buyer);
        if access.and_then(|access| access.aggregate).as_ref() != Some(terms) {
            return Err(RpcError::unavailable(
                "the grant has changed since the query was admitted",
            ));
        }
        if !*is_delivered {
            self.update_buyer(id, |buyer| {
                self.check_credit(id, terms, buyer)?;
                let mut account = buyer.account;
                account.record_delivery(price, self.get_today(), terms.query_budget.is_some());
                self.store_account(id, buyer, account)
                    .map_err(RpcError::internal)?;
                buyer.account = account;
                Ok(())
            })?;
            *is_delivered = true;
        }
        self.tickets.invalidate(&ticket);
        Ok(answer.encoded.clone())
    }

    async fn settle_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SETTLEMENT_INTERVAL).await;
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
        self.buyers.lock().retain(|id, buyer| {
            let settlements = (buyer.vouchers).list_settlements(&latest.state, &self.voucher_files);
            buyer.account.expire_unpaid(today);
            let is_active = !settlements.is_empty()
                || buyer.account.unpaid_count > 0
                || buyer.last_query_day >= today;
            if !is_active {
                buyer.vouchers.remove_files(&self.voucher_files);
                // A file that remains is loaded and removed after the next start.
                let _ = fs::remove_file(self.directory.join(get_file_name(*id)));
            }
            records.extend(settlements);
            is_active
        });
        records
    }
}
