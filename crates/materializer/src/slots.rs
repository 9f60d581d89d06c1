//! A semaphore that serves its waiters in order of priority.

use std::collections::BTreeSet;

use tokio::sync::watch;

pub(crate) struct Slots<K>(watch::Sender<Occupancy<K>>);

struct Occupancy<K> {
    free_count: usize,
    waiters: BTreeSet<K>,
}

/// Dropping it frees the slot, or ends the wait for one.
pub(crate) struct Slot<'a, K: Ord> {
    slots: &'a Slots<K>,
    key: K,
}

impl<K: Ord + Clone> Slots<K> {
    pub fn new(free_count: usize) -> Self {
        Self(watch::Sender::new(Occupancy {
            free_count,
            waiters: BTreeSet::new(),
        }))
    }

    pub fn has_unneeded_slot(&self) -> bool {
        let occupancy = self.0.borrow();
        occupancy.free_count > occupancy.waiters.len()
    }

    /// The waiter with the least `key` gets the next free slot. Concurrent callers need distinct keys.
    pub async fn acquire_slot(&self, key: K) -> Slot<'_, K> {
        self.0.send_modify(|x| _ = x.waiters.insert(key.clone()));
        let (slot, mut changes) = (Slot { slots: self, key }, self.0.subscribe());
        let try_acquire = |occupancy: &mut Occupancy<K>| {
            let is_next = occupancy.free_count > 0 && occupancy.waiters.first() == Some(&slot.key);
            if is_next {
                occupancy.waiters.pop_first();
                occupancy.free_count -= 1;
            }
            is_next
        };
        while !self.0.send_if_modified(try_acquire) {
            changes.changed().await.expect("`self` has the sender");
        }
        slot
    }
}

impl<K: Ord> Drop for Slot<'_, K> {
    fn drop(&mut self) {
        (self.slots.0).send_modify(|x| x.free_count += usize::from(!x.waiters.remove(&self.key)));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_freed_slot_goes_to_the_least_key_that_still_waits() {
        let slots = Slots::new(1);
        let holder = slots.acquire_slot(9).now_or_never().unwrap();
        let mut waiters = [3, 1, 2].map(|key| Box::pin(slots.acquire_slot(key)));
        assert!(waiters.iter_mut().all(|x| x.now_or_never().is_none()));
        let [mut third, cancelled, second] = waiters;
        drop((holder, cancelled));
        assert!((&mut third).now_or_never().is_none());
        let holder = second.now_or_never().unwrap();
        assert!((&mut third).now_or_never().is_none());
        drop(holder);
        assert!(!slots.has_unneeded_slot());
        assert!(third.now_or_never().is_some());
        assert!(slots.has_unneeded_slot());
    }
}
