//! Enforces the memory budget on the resident size. Reservations bound only estimates, and omit the
//! chain's state and the freed memory that allocators keep. See `journal/memory-pool.md`.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};

use crate::resident::read_resident_bytes;

/// About the rate at which a few threads fault in huge pages.
const MAX_GROWTH_BYTES_PER_MS: u64 = 10 << 20;
const MIN_POLL_INTERVAL_MS: u64 = 5;

/// What a node gives up as its resident size grows, from the cheapest loss on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reclaimable {
    FreeHeap,
    /// The free part of the prover's arena, and the heaps of idle threads.
    FreeBuffers,
    Caches,
    /// Work in progress that another node can repeat.
    Tasks,
}

type Reclaimer = Box<dyn Fn() + Send>;

#[derive(Default)]
pub(crate) struct Reclaimers {
    callbacks: Mutex<Vec<(Reclaimable, Reclaimer)>>,
    is_started: AtomicBool,
    pub call_counts: Family<[(&'static str, String); 1], Counter>,
}

impl Reclaimable {
    const ALL: [Self; 4] = [Self::FreeHeap, Self::FreeBuffers, Self::Caches, Self::Tasks];

    /// Returns the resident size above which it is reclaimed.
    pub fn get_threshold(self, budget_bytes: u64) -> u64 {
        let percent = match self {
            Self::FreeHeap | Self::FreeBuffers => 75,
            Self::Caches => 85,
            Self::Tasks => 88,
        };
        budget_bytes / 100 * percent
    }
}

impl Reclaimers {
    pub fn add_callback(&self, kind: Reclaimable, callback: Reclaimer) {
        self.callbacks.lock().push((kind, callback));
    }

    pub fn is_started(&self) -> bool {
        self.is_started.load(Ordering::Relaxed)
    }

    fn run_callbacks(&self, kind: Reclaimable) {
        let callbacks = self.callbacks.lock();
        let callbacks = callbacks.iter().filter(|(other, _)| *other == kind);
        callbacks.for_each(|(_, callback)| callback());
    }

    /// Reclaims each kind in turn while its threshold is exceeded. Returns the final resident size.
    fn reclaim_memory(
        &self,
        budget_bytes: u64,
        read_size: impl Fn() -> Option<u64>,
    ) -> Option<u64> {
        let mut resident_bytes = read_size()?;
        for kind in Reclaimable::ALL {
            if resident_bytes <= kind.get_threshold(budget_bytes) {
                break;
            }
            self.run_callbacks(kind);
            // What was dropped is free heap now.
            if kind != Reclaimable::FreeHeap {
                self.run_callbacks(Reclaimable::FreeHeap);
            }
            let labels = [("kind", format!("{kind:?}"))];
            self.call_counts.get_or_create(&labels).inc();
            resident_bytes = read_size()?;
        }
        Some(resident_bytes)
    }

    /// Polls the resident size more often the closer it is to `budget_bytes`.
    pub fn start_thread(self: Arc<Self>, budget_bytes: u64) -> io::Result<()> {
        self.is_started.store(true, Ordering::Relaxed);
        let follow_size = move || {
            while let Some(size) = self.reclaim_memory(budget_bytes, read_resident_bytes) {
                let limit_bytes = Reclaimable::Tasks.get_threshold(budget_bytes);
                let interval_ms = limit_bytes.saturating_sub(size) / MAX_GROWTH_BYTES_PER_MS;
                thread::sleep(Duration::from_millis(MIN_POLL_INTERVAL_MS + interval_ms));
            }
        };
        let builder = thread::Builder::new().name("reclaim".into());
        builder.spawn(follow_size).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_is_reclaimed_only_if_the_cheaper_ones_do_not_suffice() {
        for (sizes, expected) in [
            ([20, 20, 10, 25], [20, 20, 10, 25]),
            ([40, 20, 10, 25], [0, 20, 10, 25]),
            ([5, 20, 10, 60], [0, 0, 10, 60]),
            ([5, 5, 10, 78], [0, 0, 0, 78]),
            ([1, 1, 1, 90], [0, 0, 0, 0]),
        ] {
            let (reclaimers, sizes) = (Reclaimers::default(), Arc::new(Mutex::new(sizes)));
            for kind in Reclaimable::ALL {
                let sizes = sizes.clone();
                let release = move || {
                    let mut sizes = sizes.lock();
                    sizes[0] += sizes[kind as usize];
                    sizes[kind as usize] = 0;
                };
                reclaimers.add_callback(kind, Box::new(release));
            }
            let size = reclaimers.reclaim_memory(100, || Some(sizes.lock().iter().sum()));
            assert_eq!(
                (*sizes.lock(), size),
                (expected, Some(expected.iter().sum()))
            );
        }
    }
}
