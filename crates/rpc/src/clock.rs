//! The wall clock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{SystemTime, UNIX_EPOCH},
};

use tokio::time::Instant;

/// The system's wall clock by default. Tests shift it, or tie it to Tokio's paused time.
#[derive(Debug, Clone, Default)]
pub struct Clock {
    offset_ms: Arc<AtomicI64>,
    /// If set, the time is `offset_ms` plus Tokio's time since this instant.
    origin: Option<Instant>,
}

impl Clock {
    /// Returns a clock that reads `now_ms` now and advances with Tokio's clock.
    pub fn from_tokio_time(now_ms: u64) -> Self {
        Self {
            offset_ms: Arc::new(AtomicI64::new(now_ms as i64)),
            origin: Some(Instant::now()),
        }
    }

    /// Returns the milliseconds since the Unix epoch.
    pub fn now_ms(&self) -> u64 {
        let elapsed = match self.origin {
            Some(origin) => origin.elapsed(),
            None => SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default(),
        };
        (elapsed.as_millis() as u64).saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }

    /// Shifts this clock and its clones by `delta_ms`.
    pub fn add_offset(&self, delta_ms: i64) {
        self.offset_ms.fetch_add(delta_ms, Ordering::Relaxed);
    }
}
