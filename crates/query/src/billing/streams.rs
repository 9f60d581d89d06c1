//! The slots of the credit window that streams take.
//!
//! Covers and classes disclose data, so a stream takes a slot with its first frame. The next delivery
//! of the same plan takes that slot over, also at a newer header. Otherwise it is free again when the
//! day ends. Clients do not count these slots, so streams get only a small share of the window.
//!
//! Nothing is streamed under a query budget, since a stream that fails would use up an answer.

use tallyhouse_ledger::StateReader;
use tallyhouse_rpc::RpcError;

use super::{Billing, BuyerState, Sale};

/// Streams take at most one in this many slots.
const WINDOW_SHARE_DIVISOR: u64 = 8;

impl BuyerState {
    /// Returns the number of slots that the streams of other plans than that of `sale` hold.
    pub(super) fn count_other_streams(&mut self, sale: &Sale, today: u64) -> u64 {
        self.open_streams.retain(|_, day| *day >= today);
        (self.open_streams.keys().filter(|id| **id != sale.plan_id)).count() as u64
    }
}

impl Billing {
    /// Returns whether [`Self::open_stream`] would succeed now.
    pub fn can_open_stream(&self, sale: Option<&Sale>) -> bool {
        self.access_stream_slot(sale, |_, _| {}).is_ok()
    }

    /// Counts the first frame of a stream. `sale` is `None` for a SELECT holder.
    pub fn open_stream(&self, sale: Option<&Sale>) -> Result<(), RpcError> {
        self.access_stream_slot(sale, |sale, buyer| {
            buyer.open_streams.insert(sale.plan_id, self.get_today());
        })
    }

    /// Calls `access` if `sale` needs a slot for a stream, and fails if it may have none.
    fn access_stream_slot(
        &self,
        sale: Option<&Sale>,
        access: impl FnOnce(&Sale, &mut BuyerState),
    ) -> Result<(), RpcError> {
        let Some(sale @ Sale { escrow, terms, .. }) = sale else {
            return Ok(());
        };
        let grant = (self.chain.get_latest().state).get_access(escrow.table, escrow.buyer);
        if grant.and_then(|x| x.aggregate).as_ref() != Some(terms) || terms.query_budget.is_some() {
            return Err(RpcError::denied(
                "the grant has changed, or has a query_budget",
            ));
        }
        if terms.price == 0 {
            return Ok(());
        }
        let limit = self.chain.genesis().parameters().credit_window_answers / WINDOW_SHARE_DIVISOR;
        self.update_buyer(*escrow, |buyer| {
            self.check_credit(sale, buyer)?;
            let streams = &buyer.open_streams;
            if streams.len() as u64 >= limit || streams.contains_key(&sale.plan_id) {
                return Err(RpcError::overloaded(format!(
                    "the buyer has {limit} streams without a delivery, or one of this plan"
                )));
            }
            access(sale, buyer);
            Ok(())
        })
    }
}
