//! The operator's side of payment: the credit window, and settlement of vouchers.
//!
//! A voucher is kept in a file until it is settled. The file is not synced: vouchers are cumulative,
//! so after a power loss the buyer's next one covers it. A restart forgets the unpaid answers.

use std::{collections::HashMap, fs, io, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyhouse_ledger::{EscrowId, Privilege, Record, StateReader, Voucher};
use tallyhouse_primitives::{ClusterId, Digest, Signed, codec};
use tallyhouse_rpc::{Chain, RpcError, ServiceContext, messages::query::PayVoucher};
use tokio::time::Instant;

use crate::admission::AdmittedQuery;

const SETTLEMENT_INTERVAL: Duration = Duration::from_secs(3);
/// An honest buyer does not pay for a hedged or late answer, so the window reopens after this time.
const CREDIT_WINDOW_PERIOD: Duration = Duration::from_secs(86_400);
/// One statement may receive one plan's answer this many times for one price, because an answer
/// that is overtaken or too old at delivery has to be repeated at a newer header.
const MAX_DELIVERIES_PER_CHARGE: u8 = 3;
const REPEAT_PERIOD: Duration = Duration::from_secs(30);
/// Each time this many answers are paid for, one unpaid answer is written off. Otherwise the answers
/// that lose a hedge would fill the window of an honest buyer.
const PAID_ANSWERS_PER_WRITE_OFF: u64 = 4;
const MAX_TRACKED_BUYERS: usize = 1 << 20;

pub(crate) struct Billing {
    chain: Chain,
    cluster: ClusterId,
    directory: PathBuf,
    buyers: Mutex<HashMap<EscrowId, BuyerState>>,
    /// By buyer, statement and plan.
    delivery_counts: moka::sync::Cache<Digest, u8>,
}

struct BuyerState {
    voucher: Option<Signed<Voucher>>,
    is_voucher_stored: bool,
    /// The delivered answers that no voucher covers, and the price of the latest.
    unpaid_count: u64,
    unpaid_price: u64,
    /// The buyer's cumulative answer count and amount when `unpaid_count` was last reduced.
    applied_totals: (u64, u64),
    paid_count_since_write_off: u64,
    /// Under a query budget every delivered answer counts, so none is written off.
    has_budget: bool,
    in_progress_count: u64,
    window_start: Instant,
}

/// An answer in progress, which occupies the buyer's credit window.
pub(crate) struct Reservation {
    billing: Arc<Billing>,
    escrow: EscrowId,
    charge_id: Digest,
    price: u64,
}

impl Default for BuyerState {
    fn default() -> Self {
        Self {
            voucher: None,
            is_voucher_stored: false,
            unpaid_count: 0,
            unpaid_price: 0,
            applied_totals: (0, 0),
            paid_count_since_write_off: 0,
            has_budget: false,
            in_progress_count: 0,
            window_start: Instant::now(),
        }
    }
}

impl BuyerState {
    /// Deducts the answers that the growth of the buyer's totals pays for.
    fn apply_payments(&mut self, paid: &Voucher) {
        let (answer_count, amount) = self.applied_totals;
        self.applied_totals = (paid.answer_count.max(answer_count), paid.amount.max(amount));
        let funded_count = (paid.amount.saturating_sub(amount))
            .checked_div(self.unpaid_price)
            .unwrap_or(u64::MAX);
        let paid_count = (paid.answer_count.saturating_sub(answer_count))
            .min(funded_count)
            .min(self.unpaid_count);
        self.unpaid_count -= paid_count;
        if !self.has_budget {
            let total = self.paid_count_since_write_off + paid_count;
            self.paid_count_since_write_off = total % PAID_ANSWERS_PER_WRITE_OFF;
            self.unpaid_count =
                (self.unpaid_count).saturating_sub(total / PAID_ANSWERS_PER_WRITE_OFF);
        }
    }

    /// Forgets the unpaid answers once [`CREDIT_WINDOW_PERIOD`] has passed.
    fn reopen_expired_window(&mut self) {
        if !self.has_budget && self.window_start.elapsed() > CREDIT_WINDOW_PERIOD {
            (self.unpaid_count, self.window_start) = (0, Instant::now());
        }
    }
}

impl Billing {
    pub fn start(context: &ServiceContext) -> io::Result<Arc<Self>> {
        let directory = context.data_dir.join("vouchers-v1");
        fs::create_dir_all(&directory)?;
        let delivery_counts = moka::sync::Cache::builder()
            .max_capacity(MAX_TRACKED_BUYERS as u64)
            .time_to_live(REPEAT_PERIOD)
            .build();
        let billing = Arc::new(Self {
            chain: context.chain.clone(),
            cluster: context.node.cluster,
            directory,
            buyers: Mutex::default(),
            delivery_counts,
        });
        for entry in fs::read_dir(&billing.directory)? {
            let path = entry?.path();
            let voucher = codec::decode(&fs::read(&path)?).map_err(RpcError::invalid);
            fs::remove_file(&path)?;
            if let Err(error) = voucher.and_then(|voucher| billing.accept_voucher(voucher)) {
                tracing::warn!(path = %path.display(), %error, "discarded a stored voucher");
            }
        }
        context.router.register_method(
            &billing,
            async |billing: Arc<Self>, _, PayVoucher(voucher)| billing.accept_voucher(voucher),
        );
        tokio::spawn(billing.clone().settle_periodically());
        Ok(billing)
    }

    fn get_voucher_path(&self, id: EscrowId) -> PathBuf {
        self.directory.join(format!("{}-{}", id.table, id.buyer))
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

    pub fn accept_voucher(&self, signed: Signed<Voucher>) -> Result<(), RpcError> {
        signed
            .verify_signature(self.chain.genesis().network_id())
            .map_err(RpcError::denied)?;
        let voucher = signed.message;
        if voucher.cluster != self.cluster {
            return Err(RpcError::invalid(format!(
                "the voucher is for cluster {}, not {}",
                voucher.cluster, self.cluster
            )));
        }
        let id = EscrowId {
            table: voucher.table,
            buyer: signed.signer,
            cluster: self.cluster,
        };
        // A funded escrow can be settled after a revocation.
        if self.chain.get_latest().state.get_escrow(id).balance == 0 {
            self.chain.get_latest().state.check_privilege(
                id.table,
                id.buyer,
                Privilege::Aggregate,
            )?;
        }
        self.update_buyer(id, |buyer| {
            let paid = self.get_paid_totals(id, buyer);
            if voucher.answer_count > paid.answer_count && voucher.amount >= paid.amount {
                if let Err(error) = fs::write(self.get_voucher_path(id), codec::encode(&signed)) {
                    tracing::warn!(%error, "a voucher is held in memory only until it is settled");
                }
                buyer.is_voucher_stored = true;
                buyer.voucher = Some(signed);
                buyer.apply_payments(&voucher);
            }
            Ok(())
        })
    }

    /// Checks the buyer's escrow, credit window and budget. Returns `None` for a SELECT holder.
    pub fn reserve_answer(
        self: &Arc<Self>,
        query: &AdmittedQuery,
    ) -> Result<Option<Reservation>, RpcError> {
        let Some(terms) = &query.terms else {
            return Ok(None);
        };
        let (request, signer) = (&query.request.message, query.request.signer);
        let id = EscrowId {
            table: request.table,
            buyer: signer,
            cluster: self.cluster,
        };
        let charge_id = Digest::hash_value(
            "tallyhouse/charge/v1",
            &(signer, request.statement_id, request.table, &request.plan),
        );
        let is_repeat = self.is_repeat(&charge_id);
        // The buyer pays the price that it saw, which is that of the header it names.
        let named_terms = query
            .block
            .state
            .get_access(id.table, signer)
            .and_then(|access| access.aggregate);
        let price = named_terms.map_or(terms.price, |terms| terms.price);
        self.update_buyer(id, |buyer| {
            let (escrow, paid) = (
                self.chain.get_latest().state.get_escrow(id),
                self.get_paid_totals(id, buyer),
            );
            buyer.has_budget = terms.query_budget.is_some();
            // The buyer may have sent a voucher straight to the validators.
            buyer.apply_payments(&paid);
            buyer.reopen_expired_window();
            let unpaid_count =
                buyer.unpaid_count.saturating_sub(is_repeat.into()) + buyer.in_progress_count;
            let check_admission = |count| {
                escrow.check_admission(self.chain.genesis().parameters(), terms, &paid, count)
            };
            check_admission(unpaid_count).map_err(|rejection| {
                match check_admission(unpaid_count - buyer.in_progress_count) {
                    // Only concurrent queries are in the way, so the buyer can retry.
                    Ok(()) => RpcError::overloaded(rejection),
                    Err(_) => rejection.into(),
                }
            })?;
            buyer.in_progress_count += 1;
            Ok(())
        })?;
        Ok(Some(Reservation {
            billing: self.clone(),
            escrow: id,
            charge_id,
            price,
        }))
    }

    fn is_repeat(&self, charge_id: &Digest) -> bool {
        self.delivery_counts
            .get(charge_id)
            .is_some_and(|count| count < MAX_DELIVERIES_PER_CHARGE)
    }

    async fn settle_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SETTLEMENT_INTERVAL).await;
            for record in self.list_settlements() {
                if let Err(error) = self.chain.submit_record(record).await {
                    tracing::debug!(%error, "a settlement was not submitted, and will be again");
                }
            }
        }
    }

    /// Returns the vouchers that are ahead of the state, and forgets buyers that owe nothing.
    fn list_settlements(&self) -> Vec<Record> {
        let (latest, mut records) = (self.chain.get_latest(), Vec::new());
        self.buyers.lock().retain(|id, buyer| {
            let escrow = latest.state.get_escrow(*id);
            let is_unsettled = |signed: &&Signed<Voucher>| {
                signed.message.answer_count > escrow.settled_answer_count
                    || signed.message.amount > escrow.settled_amount && escrow.balance > 0
            };
            let record = buyer
                .voucher
                .as_ref()
                .filter(is_unsettled)
                .cloned()
                .map(Record::Settlement);
            let is_recent = buyer.window_start.elapsed() < CREDIT_WINDOW_PERIOD;
            buyer.reopen_expired_window();
            let is_active = record.is_some() || buyer.unpaid_count + buyer.in_progress_count > 0;
            if record.is_none() && std::mem::take(&mut buyer.is_voucher_stored) {
                // A file that remains is discarded at the next start.
                let _ = fs::remove_file(self.get_voucher_path(*id));
            }
            records.extend(record);
            is_active || buyer.voucher.is_some() && is_recent
        });
        records
    }
}

impl Reservation {
    /// Counts the answer as unpaid, and returns the buyer's latest voucher.
    pub fn record_delivery(self) -> Option<Signed<Voucher>> {
        let mut buyers = self.billing.buyers.lock();
        let (buyer, counts) = (buyers.get_mut(&self.escrow)?, &self.billing.delivery_counts);
        if self.billing.is_repeat(&self.charge_id) {
            counts.insert(self.charge_id, counts.get(&self.charge_id).unwrap_or(0) + 1);
        } else {
            counts.insert(self.charge_id, 1);
            buyer.unpaid_price = self.price;
            buyer.unpaid_count += 1;
        }
        buyer.voucher.clone()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(buyer) = self.billing.buyers.lock().get_mut(&self.escrow) {
            buyer.in_progress_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::TableId;

    use super::*;

    /// Delivers 1,000 answers at a price of 5, and returns how many remain unpaid. The buyer pays
    /// `amount_per_answer` for each, except for one in `discard_interval`.
    fn count_unpaid(discard_interval: u64, amount_per_answer: u64, has_budget: bool) -> u64 {
        let mut buyer = BuyerState {
            unpaid_price: 5,
            has_budget,
            ..BuyerState::default()
        };
        for delivered_count in 1..=1_000 {
            buyer.unpaid_count += 1;
            let answer_count = delivered_count - delivered_count / discard_interval;
            buyer.apply_payments(&Voucher {
                table: TableId(0),
                cluster: ClusterId(0),
                answer_count,
                amount: answer_count * amount_per_answer,
            });
        }
        buyer.unpaid_count
    }

    #[test]
    fn lost_hedges_do_not_fill_the_credit_window() {
        assert_eq!(count_unpaid(5, 5, false), 1);
    }

    #[test]
    fn write_offs_are_bounded_by_the_answers_that_are_paid_in_full() {
        assert_eq!(count_unpaid(2, 5, false), 500 - 500 / 4);
        assert_eq!(count_unpaid(1_001, 4, false), 1_000);
        assert_eq!(count_unpaid(5, 5, true), 200);
    }
}
