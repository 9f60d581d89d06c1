//! Keeps an overtaken query from starving.
//!
//! An answer is discarded if a newer version of its table was delivered meanwhile. The retry proves
//! only the new tail, and holds back the client's other answers for a bounded time.

use std::time::Duration;

use tokio::sync::watch;

const MAX_HOLD: Duration = Duration::from_millis(800);

/// Counts the retries in progress.
#[derive(Default)]
pub(crate) struct DeliveryGate(watch::Sender<usize>);

pub(crate) struct DeliveryHold<'a>(&'a DeliveryGate);

impl DeliveryGate {
    /// Holds back first attempts until the returned value is dropped.
    pub fn hold_deliveries(&self) -> DeliveryHold<'_> {
        self.0.send_modify(|retry_count| *retry_count += 1);
        DeliveryHold(self)
    }

    /// Waits until no retry is in progress, or for at most [`MAX_HOLD`].
    pub async fn wait_for_retries(&self) {
        let mut receiver = self.0.subscribe();
        let _ = tokio::time::timeout(MAX_HOLD, receiver.wait_for(|retry_count| *retry_count == 0))
            .await;
    }
}

impl Drop for DeliveryHold<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|retry_count| *retry_count -= 1);
    }
}
