//! The limit on hedges of late attempts. Under overload every attempt is late, and hedging them all
//! would double the load.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Each call earns one credit, and a hedge that does not win costs this many.
const HEDGE_COST: u32 = 20;
const MAX_CREDITS: u32 = 3 * HEDGE_COST;

pub struct HedgeBudget(AtomicU32);

impl HedgeBudget {
    pub fn new() -> Self {
        Self(MAX_CREDITS.into())
    }

    pub fn record_call(&self) {
        self.add_credits(1);
    }

    pub fn try_charge_hedge(&self) -> bool {
        let subtract_cost = |credits: u32| credits.checked_sub(HEDGE_COST);
        self.0.try_update(Relaxed, Relaxed, subtract_cost).is_ok()
    }

    pub fn refund_hedge(&self) {
        self.add_credits(HEDGE_COST);
    }

    fn add_credits(&self, count: u32) {
        (self.0).update(Relaxed, Relaxed, |credits| MAX_CREDITS.min(credits + count));
    }
}
