//! The limit on the queries that a coordinator works on at a time.
//!
//! Without it an overloaded network starts the pieces of every query and finishes almost none. A
//! refusal here costs one signature check. See `journal/fault-testing.md`.

use std::collections::HashMap;

use parking_lot::Mutex;
use tallyhouse_primitives::Identity;
use tallyhouse_rpc::RpcError;

/// Enough to keep every thread busy while most queries wait for other nodes.
const SLOTS_PER_THREAD: usize = 16;

pub(crate) struct QuerySlots {
    capacity: usize,
    /// By requester.
    used_counts: Mutex<HashMap<Identity, usize>>,
}

/// Released when dropped.
pub(crate) struct QuerySlot<'a> {
    slots: &'a QuerySlots,
    requester: Identity,
}

impl QuerySlots {
    pub fn new(thread_count: usize) -> Self {
        Self {
            capacity: SLOTS_PER_THREAD * thread_count,
            used_counts: Mutex::default(),
        }
    }

    /// A requester gets a slot while it holds fewer than are free, so it never takes more than half.
    pub fn acquire_slot(&self, requester: Identity) -> Result<QuerySlot<'_>, RpcError> {
        let mut counts = self.used_counts.lock();
        let (used_count, capacity) = (counts.values().sum::<usize>(), self.capacity);
        let own_count = counts.get(&requester).copied().unwrap_or(0);
        if own_count >= capacity - used_count {
            return Err(RpcError::overloaded(format!(
                "the node is answering {used_count} of at most {capacity} queries, {own_count} of them for this key"
            )));
        }
        counts.insert(requester, own_count + 1);
        Ok(QuerySlot {
            slots: self,
            requester,
        })
    }
}

impl Drop for QuerySlot<'_> {
    fn drop(&mut self) {
        let mut counts = self.slots.used_counts.lock();
        if let Some(count @ 2..) = counts.remove(&self.requester) {
            counts.insert(self.requester, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_requester_leaves_slots_for_the_next() {
        let slots = QuerySlots::new(1);
        let acquire_all = |key| {
            let acquire = || slots.acquire_slot(Identity([key; 32])).ok();
            Vec::from_iter(std::iter::from_fn(acquire))
        };
        let held = [0, 1, 2, 3, 4, 5].map(acquire_all);
        assert_eq!(held.each_ref().map(Vec::len), [8, 4, 2, 1, 1, 0]);
        drop(held);
        assert!(slots.used_counts.lock().is_empty());
    }
}
