//! Which peers hold which large records, by their own unverified announcements.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use rand::seq::IteratorRandom;
use tallyhouse_primitives::{ClusterId, Digest};

/// The limit on the entries whose first announcement came from one peer.
const MAX_ENTRIES_PER_PEER: usize = 1_024;
/// An entry expires this long after its latest announcement.
const LIFETIME_MS: u64 = 20_000;
/// The least time after the start of a fetch at which another holder may be asked as well.
const HEDGE_DELAY_MS: u64 = 2_000;
/// The limit on the hedge delay, and on the wait for the validators outside a quorum of holders.
const MAX_WAIT_MS: u64 = 10_000;

struct Announcement {
    first_peer: ClusterId,
    /// The holders in the order of their first announcements, with the time of each.
    holders: Vec<(ClusterId, u64)>,
    created_at_ms: u64,
    renewed_at_ms: u64,
    next_fetch_at_ms: u64,
}

#[derive(Default)]
pub(super) struct Announcements {
    entries: HashMap<Digest, Announcement>,
    /// By `first_peer`.
    entry_counts: HashMap<ClusterId, usize>,
    /// The duration and the end of the longest recent fetch from each peer.
    longest_fetches_ms: HashMap<ClusterId, (u64, u64)>,
    /// A recent fetch from an honest peer took at least this long.
    fetch_duration_ms: u64,
}

impl Announcements {
    pub fn add_holder(&mut self, digest: Digest, peer: ClusterId, now_ms: u64) {
        let entry_count = self.entry_counts.entry(peer).or_default();
        if *entry_count == MAX_ENTRIES_PER_PEER && !self.entries.contains_key(&digest) {
            return;
        }
        let entry = self.entries.entry(digest).or_insert_with(|| {
            *entry_count += 1;
            Announcement {
                first_peer: peer,
                holders: Vec::new(),
                created_at_ms: now_ms,
                renewed_at_ms: now_ms,
                next_fetch_at_ms: 0,
            }
        });
        entry.renewed_at_ms = now_ms;
        if entry.holders.iter().all(|(holder, _)| *holder != peer) {
            entry.holders.push((peer, now_ms));
        }
    }

    /// Records that `peer` did not supply the record, so that another holder is asked at once.
    pub fn remove_holder(&mut self, digest: &Digest, peer: ClusterId) {
        if let Some(entry) = self.entries.get_mut(digest) {
            entry.holders.retain(|(holder, _)| *holder != peer);
            entry.next_fetch_at_ms = 0;
        }
    }

    pub fn record_fetch(&mut self, peer: ClusterId, time_ms: Range<u64>, max_faulty_count: usize) {
        let longest = self.longest_fetches_ms.entry(peer).or_default();
        *longest = (time_ms.end - time_ms.start, time_ms.end).max(*longest);
        let mut durations_ms = Vec::from_iter(self.longest_fetches_ms.values().map(|x| x.0));
        durations_ms.sort_unstable();
        self.fetch_duration_ms = durations_ms
            .into_iter()
            .nth_back(max_faulty_count)
            .unwrap_or(0);
    }

    fn compute_wait_ms(&self, min_wait_ms: u64) -> u64 {
        min_wait_ms.max(2 * self.fetch_duration_ms).min(MAX_WAIT_MS)
    }

    pub fn count_holders(&self, digest: &Digest) -> usize {
        (self.entries.get(digest)).map_or(0, |entry| entry.holders.len())
    }

    /// Returns whether all `peer_count` peers hold the record, or `min_peer_count` have held it for
    /// as long as they took to fetch it, and for two fetches.
    pub fn is_replicated(
        &self,
        digest: &Digest,
        min_peer_count: usize,
        peer_count: usize,
        now_ms: u64,
    ) -> bool {
        self.entries.get(digest).is_some_and(|entry| {
            let has_grace_expired = |&(_, quorum_at_ms): &(ClusterId, u64)| {
                let duration_ms = quorum_at_ms.saturating_sub(entry.created_at_ms);
                now_ms >= quorum_at_ms + self.compute_wait_ms(duration_ms)
            };
            entry.holders.len() >= peer_count
                || (entry.holders.get(min_peer_count - 1)).is_some_and(has_grace_expired)
        })
    }

    /// Assigns at most one missing record to each holder outside `busy_peers`, and adds it there.
    /// The records with most holders go first, since they are closest to a block.
    pub fn schedule_fetches(
        &mut self,
        is_missing: impl Fn(&Digest) -> bool,
        busy_peers: &mut HashSet<ClusterId>,
        now_ms: u64,
    ) -> Vec<(ClusterId, Digest)> {
        let hedge_delay_ms = self.compute_wait_ms(HEDGE_DELAY_MS);
        let entries = self.entries.iter_mut();
        let mut due = Vec::from_iter(
            entries
                .filter(|(digest, entry)| entry.next_fetch_at_ms <= now_ms && is_missing(digest)),
        );
        due.sort_by_key(|(_, entry)| (std::cmp::Reverse(entry.holders.len()), entry.created_at_ms));
        let fetches = due.into_iter().filter_map(|(digest, entry)| {
            let peer = (entry.holders.iter().map(|(peer, _)| *peer))
                .filter(|peer| !busy_peers.contains(peer))
                .choose(&mut rand::rng())?;
            busy_peers.insert(peer);
            entry.next_fetch_at_ms = now_ms + hedge_delay_ms;
            Some((peer, *digest))
        });
        fetches.collect()
    }

    /// Removes the entries of `finalized` records, and expired ones.
    pub fn remove_finalized(&mut self, finalized: &HashSet<Digest>, now_ms: u64) {
        (self.longest_fetches_ms).retain(|_, (_, end_ms)| now_ms <= *end_ms + LIFETIME_MS);
        if self.longest_fetches_ms.is_empty() {
            self.fetch_duration_ms = 0;
        }
        let removed = self.entries.extract_if(|digest, entry| {
            finalized.contains(digest) || now_ms > entry.renewed_at_ms + LIFETIME_MS
        });
        for (_, entry) in removed {
            *self.entry_counts.entry(entry.first_peer).or_default() -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_digest(index: usize) -> Digest {
        Digest::hash_value("test", &index)
    }

    #[test]
    fn only_an_honest_slow_peer_extends_the_waits() {
        let mut announcements = Announcements::default();
        announcements.record_fetch(ClusterId(1), 0..9_000, 1);
        assert_eq!(announcements.compute_wait_ms(5), 5);
        announcements.record_fetch(ClusterId(2), 7_000..9_000, 1);
        assert_eq!(announcements.compute_wait_ms(5), 4_000);
        announcements.remove_finalized(&HashSet::new(), 9_001 + LIFETIME_MS);
        assert_eq!(announcements.compute_wait_ms(5), 5);
    }

    #[test]
    fn quorum_suffices_after_a_grace_period() {
        let (mut announcements, digest) = (Announcements::default(), build_digest(0));
        announcements.add_holder(digest, ClusterId(1), 0);
        announcements.add_holder(digest, ClusterId(1), 50);
        assert!(!announcements.is_replicated(&digest, 2, 3, LIFETIME_MS));
        announcements.add_holder(digest, ClusterId(2), 100);
        assert!(!announcements.is_replicated(&digest, 2, 3, 199));
        assert!(announcements.is_replicated(&digest, 2, 3, 200));
        announcements.add_holder(digest, ClusterId(3), 101);
        assert!(announcements.is_replicated(&digest, 2, 3, 101));
    }

    #[test]
    fn faulty_holder_delays_a_fetch_only_until_the_hedge() {
        let (mut announcements, mut busy_peers) = (Announcements::default(), HashSet::new());
        let (faulty, honest, digest) = (ClusterId(1), ClusterId(2), build_digest(0));
        for index in 0..2 * MAX_ENTRIES_PER_PEER {
            announcements.add_holder(build_digest(index), faulty, index.min(1) as u64);
        }
        assert_eq!(announcements.entries.len(), MAX_ENTRIES_PER_PEER);
        let fetches = announcements.schedule_fetches(|_| true, &mut busy_peers, 1);
        assert_eq!(fetches, [(faulty, digest)]);
        announcements.add_holder(digest, honest, 1);
        let mut schedule_at = |ms| announcements.schedule_fetches(|_| true, &mut busy_peers, ms);
        assert_eq!(schedule_at(HEDGE_DELAY_MS), []);
        assert_eq!(schedule_at(HEDGE_DELAY_MS + 1), [(honest, digest)]);
        announcements.remove_finalized(&HashSet::new(), LIFETIME_MS + 2);
        assert_eq!(announcements.entry_counts[&faulty], 0);
    }
}
