//! The records that wait for a block. Every validator holds all of them.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
};

use rand::seq::IteratorRandom;
use tallyhouse_ledger_types::{MAX_BLOCK_RECORDS, Membership, Record, RecordSource, ValidatorSet};
use tallyhouse_primitives::{ClusterId, Digest, codec};
use tallyhouse_rpc::RpcError;

use super::announcements::Announcements;

/// Users' keys are free, so their records have a budget apart from those that nodes sign.
const CLASS_BUDGET_BYTES: usize = 32 << 20;
const SOURCE_BUDGET_BYTES: usize = 8 << 20;
/// The limit on the announced records that remain available after their finalization.
const FINALIZED_BUDGET_BYTES: usize = 8 << 20;
/// The least that a record is charged, which also bounds the number of records.
const MIN_COST_BYTES: usize = 4 << 10;
/// From format 3 on, a user's larger record is announced and fetched. Nodes' records are not, because
/// admission cannot tell that they are final, so peers would fetch them from each other without end.
const MAX_BROADCAST_BYTES: usize = 4 << 10;
/// A conservative estimate of a validator's outbound bandwidth: 400 Mbit/s.
const BROADCAST_BYTES_PER_MS: usize = 50_000;
const LIFETIME_MS: u64 = 20_000;
/// A rejected record stays this long, since a record that it depends on may be in transit.
const REJECTION_GRACE_MS: u64 = 2_000;
/// A resubmitted record is broadcast again at most this often.
const REBROADCAST_INTERVAL_MS: u64 = 1_000;

/// A record that has passed `Record::check`.
pub(super) struct CheckedRecord {
    pub record: Record,
    pub digest: Digest,
    /// The version of the membership against which it was checked.
    pub membership_version: u64,
    pub byte_count: usize,
    /// Whether peers receive the digest, and fetch the record.
    pub is_announced: bool,
    cost_bytes: usize,
}

pub(super) struct Pending {
    pub entry: Arc<CheckedRecord>,
    pub received_at_ms: u64,
    /// The time of the latest submission that was due for a broadcast.
    renewed_at_ms: u64,
}

impl CheckedRecord {
    pub fn new(record: Record, digest: Digest, membership_version: u64) -> Arc<Self> {
        let byte_count = codec::encode(&record).len();
        let is_user = is_user_source(&record.get_source());
        Arc::new(Self {
            record,
            digest,
            membership_version,
            byte_count,
            is_announced: is_user && byte_count > MAX_BROADCAST_BYTES,
            cost_bytes: byte_count.max(MIN_COST_BYTES),
        })
    }
}

#[derive(Default)]
struct Queue {
    records: Vec<Arc<CheckedRecord>>,
    cost_bytes: usize,
}

#[derive(Default)]
pub(super) struct Mempool {
    queues: HashMap<RecordSource, Queue>,
    pending: HashMap<Digest, Pending>,
    /// Indexed by [`is_user_source`].
    class_cost_bytes: [usize; 2],
    pub announcements: Announcements,
    /// The digests that this validator has yet to announce.
    unannounced: Vec<Digest>,
    /// Announced records that a slow peer may still fetch, with their times of finalization.
    finalized: VecDeque<(Arc<CheckedRecord>, u64)>,
}

pub(super) fn is_user_source(source: &RecordSource) -> bool {
    matches!(source, RecordSource::User(_))
}

impl Mempool {
    pub fn contains(&self, digest: &Digest) -> bool {
        self.pending.contains_key(digest)
    }

    /// Returns whether a pending record has passed `Record::check` against `membership`.
    pub fn is_checked(&self, digest: &Digest, membership: &Membership) -> bool {
        (self.find_record(digest)).is_some_and(|x| x.entry.membership_version == membership.version)
    }

    pub fn find_record(&self, digest: &Digest) -> Option<&Pending> {
        self.pending.get(digest)
    }

    /// Returns a pending or recently finalized record, for a peer.
    pub fn find_served_record(&self, digest: &Digest) -> Option<Arc<CheckedRecord>> {
        let mut finalized = self.finalized.iter().map(|(entry, _)| entry);
        (self.find_record(digest).map(|pending| &pending.entry))
            .or_else(|| finalized.find(|entry| entry.digest == *digest))
            .cloned()
    }

    /// Adds `entry`, at the expense of the largest source if its class is full. Returns whether it
    /// is due for a broadcast.
    pub fn insert_record(
        &mut self,
        entry: Arc<CheckedRecord>,
        now_ms: u64,
    ) -> Result<bool, RpcError> {
        if let Some(Pending { renewed_at_ms, .. }) = self.pending.get_mut(&entry.digest) {
            let is_due = now_ms >= *renewed_at_ms + REBROADCAST_INTERVAL_MS;
            if is_due {
                *renewed_at_ms = now_ms;
            }
            return Ok(is_due);
        }
        while let Err(error) = self.enqueue_record(entry.clone(), now_ms) {
            let evicted = self.find_less_replicated(&entry).ok_or(error)?;
            self.remove_records(now_ms, |entry, _| entry.digest == evicted);
        }
        if entry.is_announced {
            self.unannounced.push(entry.digest);
        }
        Ok(true)
    }

    /// Returns a record with fewer holders than `entry` that occupies its budget. Without such
    /// evictions, full mempools could have no record in common.
    fn find_less_replicated(&self, entry: &CheckedRecord) -> Option<Digest> {
        let count_holders = |digest: &Digest| self.announcements.count_holders(digest);
        let max_count = count_holders(&entry.digest).checked_sub(1)?;
        let source = entry.record.get_source();
        let is_source_full = (self.queues.get(&source))
            .is_some_and(|queue| queue.cost_bytes + entry.cost_bytes > SOURCE_BUDGET_BYTES);
        let queues = self.queues.iter().filter(|(key, _)| match is_source_full {
            true => **key == source,
            false => is_user_source(key) == is_user_source(&source),
        });
        (queues.flat_map(|(_, queue)| &queue.records))
            .filter(|other| other.is_announced && count_holders(&other.digest) <= max_count)
            .map(|other| other.digest)
            .min_by_key(count_holders)
    }

    fn enqueue_record(&mut self, entry: Arc<CheckedRecord>, now_ms: u64) -> Result<(), RpcError> {
        let source = entry.record.get_source();
        let is_user = is_user_source(&source);
        let queued_bytes = self.queues.get(&source).map_or(0, |queue| queue.cost_bytes);
        let source_bytes = queued_bytes + entry.cost_bytes;
        let refuse = || RpcError::overloaded(format!("the mempool is full for {source:?}"));
        if source_bytes > SOURCE_BUDGET_BYTES {
            return Err(refuse());
        }
        let class_bytes = &mut self.class_cost_bytes[usize::from(is_user)];
        while *class_bytes + entry.cost_bytes > CLASS_BUDGET_BYTES {
            let queues = self
                .queues
                .iter_mut()
                .filter(|(key, _)| is_user_source(key) == is_user);
            let largest = queues
                .map(|(_, queue)| queue)
                .max_by_key(|queue| queue.cost_bytes);
            let largest = largest
                .filter(|queue| queue.cost_bytes > source_bytes)
                .ok_or_else(refuse)?;
            let evicted = largest.records.pop().ok_or_else(refuse)?;
            largest.cost_bytes -= evicted.cost_bytes;
            *class_bytes -= evicted.cost_bytes;
            self.pending.remove(&evicted.digest);
        }
        *class_bytes += entry.cost_bytes;
        let pending = Pending {
            entry: entry.clone(),
            received_at_ms: now_ms,
            renewed_at_ms: now_ms,
        };
        self.pending.insert(entry.digest, pending);
        let queue = self.queues.entry(source).or_default();
        queue.cost_bytes = source_bytes;
        queue.records.push(entry);
        Ok(())
    }

    pub fn take_unannounced(&mut self) -> Vec<Digest> {
        std::mem::take(&mut self.unannounced)
    }

    pub fn sample_announced(&self, max_count: usize) -> Vec<Digest> {
        (self.pending.iter())
            .filter_map(|(digest, pending)| pending.entry.is_announced.then_some(*digest))
            .sample(&mut rand::rng(), max_count)
    }

    /// See [`Announcements::schedule_fetches`].
    pub fn schedule_fetches(
        &mut self,
        busy_peers: &mut HashSet<ClusterId>,
        now_ms: u64,
    ) -> Vec<(ClusterId, Digest)> {
        let is_missing = |digest: &Digest| !self.pending.contains_key(digest);
        (self.announcements).schedule_fetches(is_missing, busy_peers, now_ms)
    }

    /// Returns the records to offer to a block, round robin over the sources: every source's first
    /// record precedes any second one. Users and nodes get equal numbers when both have enough.
    /// A record is left out until its broadcast can have finished, or until peers have fetched it.
    pub fn select_records(
        &self,
        now_ms: u64,
        validators: &ValidatorSet,
    ) -> Vec<Arc<CheckedRecord>> {
        let (validator_count, quorum) = (validators.cluster_count(), validators.quorum());
        let get_received_at_ms = |entry: &CheckedRecord| self.pending[&entry.digest].received_at_ms;
        let is_broadcast = |entry: &CheckedRecord| {
            if entry.is_announced {
                return self.announcements.is_replicated(
                    &entry.digest,
                    quorum - 1,
                    validator_count - 1,
                    now_ms,
                );
            }
            let duration_ms = entry.byte_count * validator_count / BROADCAST_BYTES_PER_MS;
            now_ms.saturating_sub(get_received_at_ms(entry)) >= duration_ms as u64
        };
        let ranked = self.queues.iter().flat_map(|(source, queue)| {
            let records = queue.records.iter().enumerate();
            records.map(|(index, entry)| (is_user_source(source), index, entry))
        });
        let mut ranked = Vec::from_iter(ranked.filter(|(_, _, entry)| is_broadcast(entry)));
        ranked.sort_by_cached_key(|(_, index, entry)| (*index, get_received_at_ms(entry)));
        let mut class_counts = [0, 0];
        let mut interleaved = Vec::from_iter(ranked.into_iter().map(|(is_user, _, entry)| {
            class_counts[usize::from(is_user)] += 1;
            (class_counts[usize::from(is_user)], entry)
        }));
        interleaved.sort_by_key(|(rank, _)| *rank);
        // Records of unfinalized ancestors are still here, and are rejected as repeats.
        let offered = interleaved.into_iter().take(4 * MAX_BLOCK_RECORDS);
        offered.map(|(_, entry)| entry.clone()).collect()
    }

    /// Removes the `finalized` records, and expired ones.
    pub fn remove_finalized(&mut self, finalized: &HashSet<Digest>, now_ms: u64) {
        self.announcements.remove_finalized(finalized, now_ms);
        for Pending { entry, .. } in finalized
            .iter()
            .filter_map(|digest| self.pending.get(digest))
        {
            if entry.is_announced {
                self.finalized.push_front((entry.clone(), now_ms));
            }
        }
        let mut byte_count = 0;
        self.finalized.retain(|(entry, finalized_at_ms)| {
            byte_count += entry.byte_count;
            byte_count <= FINALIZED_BUDGET_BYTES && now_ms <= finalized_at_ms + LIFETIME_MS
        });
        self.remove_records(now_ms, |entry, age_ms| {
            finalized.contains(&entry.digest) || age_ms > LIFETIME_MS
        });
    }

    pub fn remove_rejected(&mut self, rejected: &HashSet<Digest>, now_ms: u64) {
        self.remove_records(now_ms, |entry, age_ms| {
            rejected.contains(&entry.digest) && age_ms > REJECTION_GRACE_MS
        });
    }

    fn remove_records(&mut self, now_ms: u64, is_removed: impl Fn(&CheckedRecord, u64) -> bool) {
        self.pending.retain(|_, pending| {
            !is_removed(&pending.entry, now_ms.saturating_sub(pending.renewed_at_ms))
        });
        self.class_cost_bytes = [0, 0];
        self.queues.retain(|source, queue| {
            queue
                .records
                .retain(|entry| self.pending.contains_key(&entry.digest));
            queue.cost_bytes = queue.records.iter().map(|entry| entry.cost_bytes).sum();
            self.class_cost_bytes[usize::from(is_user_source(source))] += queue.cost_bytes;
            !queue.records.is_empty()
        });
    }
}

#[cfg(test)]
pub(super) mod tests {
    use tallyhouse_ledger::testing::{TestChain, derive_user_key};
    use tallyhouse_ledger_types::{BatchInfo, LaneId, SessionId, Transaction};
    use tallyhouse_primitives::{Identity, Signature, Signed};
    use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

    use super::*;

    const SOURCE_CAPACITY: usize = SOURCE_BUDGET_BYTES / MIN_COST_BYTES;

    pub fn build_record(user: u8, nonce: usize) -> Arc<CheckedRecord> {
        let record = Record::Transaction(Signed {
            message: Transaction {
                nonce: (nonce as u128).to_le_bytes(),
                order: None,
                expires_at_ms: 0,
                operations: Vec::new(),
            },
            signer: Identity([user; 32]),
            signature: Signature([0; 64]),
        });
        let digest = record.compute_digest();
        CheckedRecord::new(record, digest, 0)
    }

    fn select_records(mempool: &Mempool) -> Vec<Arc<CheckedRecord>> {
        mempool.select_records(1, TestChain::new(4, 1).genesis.validators())
    }

    #[test]
    fn full_mempool_admits_and_selects_a_record_that_peers_hold() {
        for (user_count, record_count) in [(1, 8), (33, 32)] {
            let build_large_record = |nonce: usize| {
                let small = build_record((nonce % user_count) as u8, nonce);
                Arc::new(CheckedRecord {
                    is_announced: true,
                    cost_bytes: 1 << 20,
                    ..Arc::into_inner(small).unwrap()
                })
            };
            let mut mempool = Mempool::default();
            for nonce in 0..record_count {
                mempool.insert_record(build_large_record(nonce), 0).unwrap();
            }
            let fetched = build_large_record(record_count);
            assert!(mempool.insert_record(fetched.clone(), 0).is_err());
            (mempool.announcements).add_holder(fetched.digest, ClusterId(1), 0);
            assert_eq!(mempool.insert_record(fetched.clone(), 0), Ok(true));
            assert_eq!(mempool.pending.len(), record_count);
            assert!(select_records(&mempool).is_empty());
            (mempool.announcements).add_holder(fetched.digest, ClusterId(2), 0);
            assert_eq!(select_records(&mempool)[0].digest, fetched.digest);
            mempool.remove_finalized(&HashSet::from([fetched.digest]), 0);
            assert!(mempool.find_served_record(&fetched.digest).is_some());
            mempool.remove_finalized(&HashSet::new(), LIFETIME_MS + 1);
            assert!(mempool.find_served_record(&fetched.digest).is_none());
        }
    }

    #[test]
    fn large_record_of_a_node_is_not_announced() {
        let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
        let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Plain)]);
        let table = chain.create_table(&owner, "t", schema.unwrap());
        let batches = (0..500).map(|sequence| BatchInfo {
            feed: None,
            upsert: None,
            writer: owner.identity(),
            session: SessionId {
                expires_at_ms: SessionId::NEVER_EXPIRES,
                nonce: [0; 16],
            },
            sequence,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: Digest::default(),
            row_count: 1,
        });
        let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
        let chunk = chain.build_synthetic_chunk(&mut lane, batches.collect(), |_| DayRange::EMPTY);
        let entry = CheckedRecord::new(chain.certify_chunk(chunk), Digest::default(), 0);
        assert!(entry.byte_count > 32 << 10);
        assert!(!entry.is_announced);
    }

    #[test]
    fn full_mempool_admits_and_selects_a_new_source() {
        let mut mempool = Mempool::default();
        let user_count = CLASS_BUDGET_BYTES / SOURCE_BUDGET_BYTES;
        for user in 0..user_count as u8 {
            for nonce in 0..SOURCE_CAPACITY {
                assert_eq!(
                    mempool.insert_record(build_record(user, nonce), 0),
                    Ok(true)
                );
            }
            assert!(
                mempool
                    .insert_record(build_record(user, SOURCE_CAPACITY), 0)
                    .is_err()
            );
        }
        let newcomer = build_record(99, 0);
        assert_eq!(mempool.insert_record(newcomer.clone(), 1), Ok(true));
        assert_eq!(mempool.class_cost_bytes, [0, CLASS_BUDGET_BYTES]);
        assert_eq!(select_records(&mempool)[user_count].digest, newcomer.digest);
    }

    #[test]
    fn records_leave_when_final_rejected_or_expired() {
        let mut mempool = Mempool::default();
        let records = [0, 1, 2].map(|nonce| build_record(0, nonce));
        for record in &records {
            mempool.insert_record(record.clone(), 0).unwrap();
        }
        assert_eq!(mempool.insert_record(records[0].clone(), 1), Ok(false));
        let rejected = HashSet::from([records[1].digest]);
        mempool.remove_finalized(&HashSet::from([records[0].digest]), 1);
        mempool.remove_rejected(&rejected, REJECTION_GRACE_MS);
        assert_eq!(select_records(&mempool).len(), 2);
        mempool.remove_rejected(&rejected, REJECTION_GRACE_MS + 1);
        assert_eq!(select_records(&mempool).len(), 1);
        mempool.remove_finalized(&HashSet::new(), LIFETIME_MS + 1);
        assert!(mempool.queues.is_empty() && mempool.class_cost_bytes == [0, 0]);
    }
}
