//! The records that wait for a block. Every validator holds all of them.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use tallyhouse_ledger::{MAX_BLOCK_RECORDS, Record, RecordSource};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_rpc::RpcError;

/// Users' keys are free, so their records have a budget apart from those that nodes sign.
const CLASS_BUDGET_BYTES: usize = 32 << 20;
const SOURCE_BUDGET_BYTES: usize = 8 << 20;
/// The least that a record is charged, which also bounds the number of records.
const MIN_COST_BYTES: usize = 4 << 10;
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
    pub byte_count: usize,
    cost_bytes: usize,
}

pub(super) struct Pending {
    pub entry: Arc<CheckedRecord>,
    pub received_at_ms: u64,
    /// The time of the latest submission that was due for a broadcast.
    renewed_at_ms: u64,
}

impl CheckedRecord {
    pub fn new(record: Record, digest: Digest) -> Arc<Self> {
        let byte_count = codec::encode(&record).len();
        Arc::new(Self {
            record,
            digest,
            byte_count,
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
}

pub(super) fn is_user_source(source: &RecordSource) -> bool {
    matches!(source, RecordSource::User(_))
}

impl Mempool {
    pub fn contains(&self, digest: &Digest) -> bool {
        self.pending.contains_key(digest)
    }

    pub fn find_record(&self, digest: &Digest) -> Option<&Pending> {
        self.pending.get(digest)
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
        Ok(true)
    }

    /// Returns the records to offer to a block, round robin over the sources: every source's first
    /// record precedes any second one. Users and nodes get equal numbers when both have enough.
    /// A record is left out until its broadcast to `validator_count` peers can have finished.
    pub fn select_records(&self, now_ms: u64, validator_count: usize) -> Vec<Arc<CheckedRecord>> {
        let get_received_at_ms = |entry: &CheckedRecord| self.pending[&entry.digest].received_at_ms;
        let is_broadcast = |entry: &CheckedRecord| {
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
        self.remove_records(now_ms, |digest, age_ms| {
            finalized.contains(digest) || age_ms > LIFETIME_MS
        });
    }

    pub fn remove_rejected(&mut self, rejected: &HashSet<Digest>, now_ms: u64) {
        self.remove_records(now_ms, |digest, age_ms| {
            rejected.contains(digest) && age_ms > REJECTION_GRACE_MS
        });
    }

    fn remove_records(&mut self, now_ms: u64, is_removed: impl Fn(&Digest, u64) -> bool) {
        self.pending.retain(|digest, pending| {
            !is_removed(digest, now_ms.saturating_sub(pending.renewed_at_ms))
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
    use tallyhouse_ledger::Transaction;
    use tallyhouse_primitives::{Identity, Signature, Signed};

    use super::*;

    const SOURCE_CAPACITY: usize = SOURCE_BUDGET_BYTES / MIN_COST_BYTES;

    pub fn build_record(user: u8, nonce: usize) -> Arc<CheckedRecord> {
        let record = Record::Transaction(Signed {
            message: Transaction {
                nonce: (nonce as u128).to_le_bytes(),
                expires_at_ms: 0,
                operations: Vec::new(),
            },
            signer: Identity([user; 32]),
            signature: Signature([0; 64]),
        });
        let digest = record.compute_digest();
        CheckedRecord::new(record, digest)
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
        assert_eq!(
            mempool.select_records(1, 4)[user_count].digest,
            newcomer.digest
        );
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
        assert_eq!(mempool.select_records(1, 4).len(), 2);
        mempool.remove_rejected(&rejected, REJECTION_GRACE_MS + 1);
        assert_eq!(mempool.select_records(1, 4).len(), 1);
        mempool.remove_finalized(&HashSet::new(), LIFETIME_MS + 1);
        assert!(mempool.queues.is_empty() && mempool.class_cost_bytes == [0, 0]);
    }
}
