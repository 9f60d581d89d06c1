//! Keeps an overtaken query from starving.
//!
//! An answer is discarded if a newer version of its table was delivered meanwhile. The retry proves
//! only the new tail, and holds back the client's other answers for a bounded time.

use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, watch};

const MAX_HOLD: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct DeliveryGate {
    retry_count: watch::Sender<usize>,
    turn: Mutex<()>,
}

pub(crate) struct DeliveryHold<'a>(&'a DeliveryGate);

impl DeliveryGate {
    /// Holds back first attempts until the returned value is dropped.
    pub fn hold_deliveries(&self) -> DeliveryHold<'_> {
        self.retry_count
            .send_modify(|retry_count| *retry_count += 1);
        DeliveryHold(self)
    }

    /// Held from the check of the high-water marks until the answer is returned, so that answers
    /// return in the order of that check.
    pub async fn wait_for_turn(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().await
    }

    /// Waits until no retry is in progress, or for at most [`MAX_HOLD`].
    pub async fn wait_for_retries(&self) {
        let mut receiver = self.retry_count.subscribe();
        let _ = tokio::time::timeout(MAX_HOLD, receiver.wait_for(|retry_count| *retry_count == 0))
            .await;
    }
}

impl Drop for DeliveryHold<'_> {
    fn drop(&mut self) {
        self.0
            .retry_count
            .send_modify(|retry_count| *retry_count -= 1);
    }
}
