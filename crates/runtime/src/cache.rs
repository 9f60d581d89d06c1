//! Caches that are bounded by their number of entries.

use std::hash::Hash;

use moka::{policy::EvictionPolicy, sync::Cache};

/// Returns a cache for small entries. Unlike the caches of a [`MemoryPool`](crate::MemoryPool), it does
/// not count against the memory budget.
pub fn build_lru_cache<K, V>(max_entry_count: u64) -> Cache<K, V>
where
    K: Hash + Eq + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
{
    let builder = Cache::builder().eviction_policy(EvictionPolicy::lru());
    builder.max_capacity(max_entry_count).build()
}
