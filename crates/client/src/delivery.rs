//! The order in which one client's concurrent statements return their rows.
//!
//! An answer is discarded if a newer version of its table was delivered meanwhile. Two kinds of
//! statement hold back the others, each for a bounded time: one that was overtaken and is proving the
//! new tail, so that it cannot starve, and one that has asked for the key of a priced answer, so that
//! the key is not wasted.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::{
    sync::{Mutex, MutexGuard, watch},
    time::{Instant, timeout, timeout_at},
};

const MAX_RETRY_HOLD: Duration = Duration::from_millis(800);
/// Covers a request for a key and the verification, which normally take tens of milliseconds.
const MAX_RESERVATION_HOLD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct DeliveryGate {
    holds: watch::Sender<HashMap<u64, Hold>>,
    next_id: AtomicU64,
    turn: Mutex<()>,
}

#[derive(Clone, Copy, Default)]
struct Hold {
    is_retry: bool,
    /// The height that the statement is about to deliver, and the time at which the hold ends.
    reservation: Option<(u64, Instant)>,
}

/// One statement's passage through the gate. Its holds end when it is dropped.
pub(crate) struct Delivery {
    gate: Arc<DeliveryGate>,
    id: u64,
}

impl Delivery {
    pub fn new(gate: &Arc<DeliveryGate>) -> Self {
        Self {
            gate: gate.clone(),
            id: gate.next_id.fetch_add(1, Ordering::Relaxed),
        }
    }

    fn get_hold(&self) -> Hold {
        (self.gate.holds.borrow().get(&self.id).copied()).unwrap_or_default()
    }

    fn update_hold(&self, update: impl FnOnce(&mut Hold)) {
        (self.gate.holds).send_modify(|holds| update(holds.entry(self.id).or_default()));
    }

    /// Holds back the first attempts of other statements.
    pub fn begin_retry(&self) {
        self.update_hold(|hold| hold.is_retry = true);
    }

    pub fn cancel_reservation(&self) {
        if self.get_hold().reservation.is_some() {
            self.update_hold(|hold| hold.reservation = None);
        }
    }

    /// Unless this statement holds back others itself, waits until no retry is in progress, or for
    /// at most [`MAX_RETRY_HOLD`].
    async fn wait_for_retries(&self) {
        let hold = self.get_hold();
        if !hold.is_retry && hold.reservation.is_none() {
            let mut holds = self.gate.holds.subscribe();
            let no_retries = holds.wait_for(|holds| holds.values().all(|hold| !hold.is_retry));
            let _ = timeout(MAX_RETRY_HOLD, no_retries).await;
        }
    }

    /// Holds back deliveries at heights above `height`. Any that has passed the gate is in the
    /// high-water marks when this returns.
    pub async fn reserve_height(&self, height: u64) {
        self.wait_for_retries().await;
        let expiry = Instant::now() + MAX_RESERVATION_HOLD;
        self.update_hold(|hold| hold.reservation = hold.reservation.or(Some((height, expiry))));
        drop(self.gate.turn.lock().await);
    }

    /// Returns a guard that is held from the check of the high-water marks until the answer at
    /// `height` is returned, so that answers return in the order of that check.
    pub async fn wait_for_turn(&self, height: u64) -> MutexGuard<'_, ()> {
        self.wait_for_retries().await;
        let deadline = Instant::now() + MAX_RESERVATION_HOLD;
        let mut holds = self.gate.holds.subscribe();
        loop {
            let turn = self.gate.turn.lock().await;
            let last_expiry = (holds.borrow_and_update().values())
                .filter_map(|hold| hold.reservation)
                .filter(|(reserved_height, _)| *reserved_height < height)
                .map(|(_, expiry)| expiry.min(deadline))
                .max();
            match last_expiry {
                Some(expiry) if expiry > Instant::now() => {
                    drop(turn);
                    let _ = timeout_at(expiry, holds.changed()).await;
                }
                _ => return turn,
            }
        }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        (self.gate.holds).send_if_modified(|holds| holds.remove(&self.id).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn measure_wait(gate: &Arc<DeliveryGate>, height: u64) -> Duration {
        let start = Instant::now();
        drop(Delivery::new(gate).wait_for_turn(height).await);
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_reservation_holds_back_greater_heights_until_it_ends_or_expires() {
        let (gate, verify_time) = (Arc::default(), Duration::from_millis(30));
        let older = Delivery::new(&gate);
        older.reserve_height(5).await;
        assert_eq!(measure_wait(&gate, 5).await, Duration::ZERO);
        let deliver_older = async move {
            tokio::time::sleep(verify_time).await;
            drop(older);
        };
        assert_eq!(
            tokio::join!(measure_wait(&gate, 6), deliver_older).0,
            verify_time
        );

        let stalled = Delivery::new(&gate);
        stalled.reserve_height(6).await;
        assert_eq!(measure_wait(&gate, 7).await, MAX_RESERVATION_HOLD);
        assert_eq!(measure_wait(&gate, 7).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_retry_holds_back_first_attempts_only() {
        let gate = Arc::default();
        let retry = Delivery::new(&gate);
        retry.begin_retry();
        assert_eq!(measure_wait(&gate, 1).await, MAX_RETRY_HOLD);
        let start = Instant::now();
        drop(retry.wait_for_turn(1).await);
        assert_eq!(start.elapsed(), Duration::ZERO);
    }
}
