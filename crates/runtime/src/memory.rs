//! The division of a node's memory budget among named consumers. See `journal/memory-pool.md`.
//!
//! Each consumer has a guaranteed share, and some may borrow from a shared region up to a limit. The
//! shares, that region and the process's own baseline add up to the budget.

use std::{hash::Hash, io, sync::Arc};

use moka::{policy::EvictionPolicy, sync::Cache};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Reclaimable, pressure::Reclaimers};

/// Code, stacks, the prover's key, the chain's state and the allocator's overhead.
const BASELINE_PERCENT: u64 = 6;
const SHARED_PERCENT: u64 = 15;
const MAX_QUERY_CACHE_PERCENT: u64 = 40;
const CONSUMER_COUNT: usize = Consumer::ALL.len();

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Consumer {
    /// The working memory of running and preempted proofs.
    Proving,
    /// Partial results that queries in progress hold outside the caches.
    PartialResults,
    QueryCaches,
    ViewCache,
    ViewDerivation,
    StorageCache,
    Repair,
    /// Queued batches. Bulk lanes have their own consumers, so that a load cannot starve streams.
    StreamIngest,
    BulkIngest,
    /// Batches that a sequencer has proposed. A full queue must not block them, since they empty it.
    StreamProposals,
    BulkProposals,
    UserConnections,
    UserMessages,
    NodeMessages,
    /// The searches of `DELETE`, `UPDATE` and upserts, which must not wait for a load to end.
    RowSearch,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MemoryError {
    /// The reservation can never succeed.
    #[error(
        "{consumer:?} needs {} MiB of memory, and the node's memory_budget_mib allows it {} MiB",
        byte_count.div_ceil(1 << 20),
        limit_bytes >> 20
    )]
    ExceedsLimit {
        consumer: Consumer,
        byte_count: u64,
        limit_bytes: u64,
    },
    /// The reservation can succeed after others are released.
    #[error("the node has no free memory for {byte_count} more bytes of {consumer:?}")]
    Exhausted { consumer: Consumer, byte_count: u64 },
}

/// Clones share the pool.
#[derive(Clone)]
pub struct MemoryPool(Arc<Shared>);

type CacheSize = Box<dyn Fn() -> u64 + Send>;

struct Shared {
    budget_bytes: u64,
    query_cache_bytes: u64,
    reserved_bytes: Mutex<[u64; CONSUMER_COUNT]>,
    caches: Mutex<Vec<(Consumer, CacheSize)>>,
    /// Orders the callers of [`MemoryPool::reserve`], so that small ones cannot starve a large one.
    wait_queues: [tokio::sync::Mutex<()>; CONSUMER_COUNT],
    release: Notify,
    reclaimers: Arc<Reclaimers>,
}

/// Returns its memory to the pool when it is dropped.
pub struct Reservation {
    pool: MemoryPool,
    consumer: Consumer,
    byte_count: u64,
}

impl Consumer {
    pub const ALL: [Self; 15] = [
        Self::Proving,
        Self::PartialResults,
        Self::QueryCaches,
        Self::ViewCache,
        Self::ViewDerivation,
        Self::StorageCache,
        Self::Repair,
        Self::StreamIngest,
        Self::BulkIngest,
        Self::StreamProposals,
        Self::BulkProposals,
        Self::UserConnections,
        Self::UserMessages,
        Self::NodeMessages,
        Self::RowSearch,
    ];

    /// Returns whether one large reservation may exceed the shared region. Queued batches keep their
    /// memory until a proposal has got some, and loads can keep the region full for longer than a search
    /// may wait.
    const fn may_overdraw(self) -> bool {
        matches!(
            self,
            Self::NodeMessages | Self::StreamProposals | Self::BulkProposals | Self::RowSearch
        )
    }

    /// Returns the guaranteed and the largest percentage of the budget.
    const fn get_percentages(self) -> (u64, u64) {
        match self {
            Self::Proving => (50, 50),
            Self::QueryCaches => (10, 10),
            Self::ViewCache => (4, 4),
            Self::StorageCache => (1, 1),
            Self::PartialResults | Self::ViewDerivation => (1, 16),
            Self::Repair | Self::BulkProposals => (1, 10),
            Self::StreamIngest | Self::StreamProposals => (2, 10),
            Self::BulkIngest => (1, 7),
            Self::RowSearch => (0, 7),
            Self::UserConnections => (1, 13),
            Self::UserMessages | Self::NodeMessages => (2, 17),
        }
    }
}

const _: () = {
    let (mut total, mut index) = (BASELINE_PERCENT + SHARED_PERCENT, 0);
    while index < CONSUMER_COUNT {
        assert!(Consumer::ALL[index] as usize == index);
        total += Consumer::ALL[index].get_percentages().0;
        index += 1;
    }
    assert!(total == 100, "the shares must add up to the budget");
};

impl MemoryPool {
    pub fn new(budget_bytes: u64) -> Self {
        let (percent, _) = Consumer::QueryCaches.get_percentages();
        Self::build_pool(budget_bytes, budget_bytes / 100 * percent)
    }

    /// Replaces the share of [`Consumer::QueryCaches`], at the cost or to the gain of proving.
    pub fn with_query_cache(budget_bytes: u64, byte_count: u64) -> Result<Self, MemoryError> {
        let limit_bytes = budget_bytes / 100 * MAX_QUERY_CACHE_PERCENT;
        check_limit(Consumer::QueryCaches, byte_count, limit_bytes)?;
        Ok(Self::build_pool(budget_bytes, byte_count))
    }

    fn build_pool(budget_bytes: u64, query_cache_bytes: u64) -> Self {
        Self(Arc::new(Shared {
            budget_bytes,
            query_cache_bytes,
            reserved_bytes: Mutex::default(),
            caches: Mutex::default(),
            wait_queues: Default::default(),
            release: Notify::new(),
            reclaimers: Arc::default(),
        }))
    }

    pub fn budget_bytes(&self) -> u64 {
        self.0.budget_bytes
    }

    pub(crate) fn reclaimers(&self) -> &Reclaimers {
        &self.0.reclaimers
    }

    /// Has [`Self::enforce_budget`] call `release`, repeatedly, while memory of `kind` is needed.
    pub fn add_reclaimer(&self, kind: Reclaimable, release: impl Fn() + Send + 'static) {
        self.0.reclaimers.add_callback(kind, Box::new(release));
    }

    /// Starts a thread that keeps the resident size of the whole process within the budget.
    pub fn enforce_budget(&self) -> io::Result<()> {
        self.0.reclaimers.clone().start_thread(self.0.budget_bytes)
    }

    /// Returns whether the resident size is above `percent` of the budget. That is false until
    /// [`Self::enforce_budget`] has made the budget that of the whole process.
    pub fn exceeds_resident_share(&self, percent: u64) -> bool {
        self.0.reclaimers.is_started()
            && crate::get_resident_bytes() > Some(self.0.budget_bytes / 100 * percent)
    }

    /// Returns the guaranteed and the largest number of bytes.
    fn get_share(&self, consumer: Consumer) -> (u64, u64) {
        let (guaranteed, limit) = consumer.get_percentages();
        let (unit_bytes, cache_bytes) = (self.0.budget_bytes / 100, self.0.query_cache_bytes);
        match consumer {
            Consumer::QueryCaches => (cache_bytes, cache_bytes),
            Consumer::Proving => {
                let percent = limit + Consumer::QueryCaches.get_percentages().0;
                let byte_count = unit_bytes * percent - cache_bytes;
                (byte_count, byte_count)
            }
            _ => (unit_bytes * guaranteed, unit_bytes * limit),
        }
    }

    /// Returns the most bytes that `consumer` can hold at a time.
    pub fn get_limit(&self, consumer: Consumer) -> u64 {
        self.get_share(consumer).1
    }

    pub fn get_used_bytes(&self, consumer: Consumer) -> u64 {
        let caches = self.0.caches.lock();
        let own_caches = caches.iter().filter(|(owner, _)| *owner == consumer);
        let cached_bytes: u64 = own_caches.map(|(_, get_size)| get_size()).sum();
        cached_bytes + self.0.reserved_bytes.lock()[consumer as usize]
    }

    pub fn try_reserve(
        &self,
        consumer: Consumer,
        byte_count: u64,
    ) -> Result<Reservation, MemoryError> {
        let limit_bytes = self.get_limit(consumer);
        check_limit(consumer, byte_count, limit_bytes)?;
        let mut reserved_bytes = self.0.reserved_bytes.lock();
        let mut requested_bytes = *reserved_bytes;
        requested_bytes[consumer as usize] += byte_count;
        let get_borrowed_bytes =
            |x: Consumer| requested_bytes[x as usize].saturating_sub(self.get_share(x).0);
        let borrowed_bytes: u64 = Consumer::ALL.map(get_borrowed_bytes).iter().sum();
        let guaranteed_bytes = self.get_share(consumer).0;
        let may_overdraw = consumer.may_overdraw()
            && byte_count > guaranteed_bytes
            && reserved_bytes[consumer as usize] <= guaranteed_bytes;
        let exceeds_shared_region = get_borrowed_bytes(consumer) > 0
            && borrowed_bytes > self.0.budget_bytes / 100 * SHARED_PERCENT;
        if requested_bytes[consumer as usize] > limit_bytes
            || exceeds_shared_region && !may_overdraw
        {
            return Err(MemoryError::Exhausted {
                consumer,
                byte_count,
            });
        }
        *reserved_bytes = requested_bytes;
        Ok(Reservation {
            pool: self.clone(),
            consumer,
            byte_count,
        })
    }

    /// Waits until `byte_count` bytes are free. The caller must hold no other reservation, or callers
    /// can wait for each other.
    pub async fn reserve(
        &self,
        consumer: Consumer,
        byte_count: u64,
    ) -> Result<Reservation, MemoryError> {
        let _position = self.0.wait_queues[consumer as usize].lock().await;
        loop {
            let release = self.0.release.notified();
            match self.try_reserve(consumer, byte_count) {
                Err(MemoryError::Exhausted { .. }) => release.await,
                result => return result,
            }
        }
    }

    /// Returns a cache that fills the guaranteed share of `consumer`.
    pub fn build_cache<K, V>(
        &self,
        consumer: Consumer,
        count_bytes: impl Fn(&K, &V) -> usize + Send + Sync + 'static,
    ) -> Cache<K, V>
    where
        K: Hash + Eq + Send + Sync + 'static,
        V: Clone + Send + Sync + 'static,
    {
        self.build_partial_cache(consumer, 100, count_bytes)
    }

    /// As [`Self::build_cache`], with `percent` of that share.
    pub fn build_partial_cache<K, V>(
        &self,
        consumer: Consumer,
        percent: u64,
        count_bytes: impl Fn(&K, &V) -> usize + Send + Sync + 'static,
    ) -> Cache<K, V>
    where
        K: Hash + Eq + Send + Sync + 'static,
        V: Clone + Send + Sync + 'static,
    {
        // Under the default policy, a full cache rejects keys that have not been requested often.
        let cache = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(self.get_share(consumer).0 / 100 * percent)
            .weigher(move |key, value| count_bytes(key, value).try_into().unwrap_or(u32::MAX))
            .build();
        let handle = cache.clone();
        let get_size = Box::new(move || handle.weighted_size());
        self.0.caches.lock().push((consumer, get_size));
        let handle = cache.clone();
        self.add_reclaimer(Reclaimable::Caches, move || {
            handle.invalidate_all();
            handle.run_pending_tasks();
        });
        cache
    }
}

fn check_limit(consumer: Consumer, byte_count: u64, limit_bytes: u64) -> Result<(), MemoryError> {
    match byte_count <= limit_bytes {
        true => Ok(()),
        false => Err(MemoryError::ExceedsLimit {
            consumer,
            byte_count,
            limit_bytes,
        }),
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.0.reserved_bytes.lock()[self.consumer as usize] -= self.byte_count;
        self.pool.0.release.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    const BUDGET_BYTES: u64 = 10_000;

    #[test]
    fn consumers_at_their_limits_stay_within_the_budget_and_keep_their_guarantees() {
        for first_index in 0..CONSUMER_COUNT {
            let (pool, mut reservations) = (MemoryPool::new(BUDGET_BYTES), Vec::new());
            let mut consumers = Consumer::ALL;
            consumers.rotate_left(first_index);
            for consumer in consumers {
                reservations.extend(std::iter::from_fn(|| pool.try_reserve(consumer, 10).ok()));
                let (guaranteed, limit) = pool.get_share(consumer);
                assert!((guaranteed..=limit).contains(&pool.get_used_bytes(consumer)));
            }
            // One row search overdraws a shared region that is already full.
            let overdrawn_bytes = 10 * u64::from(pool.get_used_bytes(Consumer::RowSearch) == 10);
            let expected = BUDGET_BYTES / 100 * (100 - BASELINE_PERCENT) + overdrawn_bytes;
            assert_eq!(10 * reservations.len() as u64, expected);
        }
    }

    #[test]
    fn full_queues_admit_one_large_proposal() {
        let pool = MemoryPool::new(BUDGET_BYTES);
        let consumers = [Consumer::BulkIngest, Consumer::StreamIngest];
        let _queues = consumers.map(|x| pool.try_reserve(x, pool.get_limit(x)).unwrap());
        let consumers = [Consumer::NodeMessages, Consumer::BulkProposals];
        let _proposal = consumers.map(|x| pool.try_reserve(x, 800).unwrap());
        assert!(pool.try_reserve(Consumer::NodeMessages, 800).is_err());
        assert!(pool.try_reserve(Consumer::UserConnections, 100).is_ok());
    }

    #[test]
    fn full_queues_admit_one_row_search() {
        let pool = MemoryPool::new(BUDGET_BYTES);
        let consumers = [Consumer::BulkIngest, Consumer::BulkProposals];
        let _queues = consumers.map(|x| pool.try_reserve(x, pool.get_limit(x)).unwrap());
        // A search has a constant size, so its share of the budget can be arbitrarily small.
        for byte_count in [300, 1] {
            let _search = pool.try_reserve(Consumer::RowSearch, byte_count).unwrap();
            assert!(pool.try_reserve(Consumer::RowSearch, byte_count).is_err());
        }
    }

    #[tokio::test]
    async fn waiting_reservations_succeed_in_order_and_oversized_ones_fail() {
        let (pool, consumer) = (MemoryPool::new(BUDGET_BYTES), Consumer::Repair);
        let limit_bytes = pool.get_limit(consumer);
        let oversized = pool.reserve(consumer, limit_bytes + 1).await;
        assert!(matches!(oversized, Err(MemoryError::ExceedsLimit { .. })));
        let held = pool.reserve(consumer, 1).await;
        let mut large = pin!(pool.reserve(consumer, limit_bytes));
        let mut small = pin!(pool.reserve(consumer, 1));
        assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
        drop(held);
        drop(large.await.unwrap());
        small.await.unwrap();
    }

    #[test]
    fn a_full_cache_of_frequently_read_entries_admits_new_ones() {
        let pool = MemoryPool::new(BUDGET_BYTES);
        let cache = pool.build_cache(Consumer::QueryCaches, |_, ()| 10);
        for key in 0..200 {
            cache.insert(key, ());
            cache.run_pending_tasks();
            let read_count = if key < 100 { 10 } else { 1 };
            assert!((0..read_count).all(|_| cache.get(&key).is_some()));
        }
        assert_eq!(pool.get_used_bytes(Consumer::QueryCaches), 1_000);
    }
}
