//! The checked batches of one lane that are not saved yet.

use std::collections::{BTreeMap, VecDeque};

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{
    BATCH_EXPIRY_MARGIN_MS, Lane, SessionId, SessionTip, StateReader, TableId,
};
use tallyhouse_primitives::Identity;
use tallyhouse_rpc::{RpcError, messages::ingest::Batch};
use tallyhouse_runtime::Reservation;

use super::retractions::Retractions;
use crate::batch::{BatchRules, ChunkCapacity, count_buffered_bytes, get_batch_rules};

/// Keeps one writer from filling the node's memory budget. A first batch of any size fits.
const MAX_WRITER_BYTES: usize = 16 << 20;
const MAX_WRITER_SESSIONS: usize = 1_024;
/// A session of which no batch is saved or sent for this long is dropped.
pub(super) const SESSION_TIMEOUT_MS: u64 = 300_000;
/// Bounds the time for which a sequencer can censor a session by saving its own sessions' batches.
const MAX_SKIPPED_BLOCKS: usize = 64;

pub(super) type SessionKey = (Identity, SessionId);

/// The tip of each session that has batches in unsaved chunks.
pub(super) type PendingSequences = BTreeMap<SessionKey, SessionTip>;

pub(super) fn get_session_key(batch: &Batch) -> SessionKey {
    (batch.info.writer, batch.info.session)
}

/// Returns the tip of a session's saved batches.
pub(super) fn get_saved_tip(
    state: &State,
    table: TableId,
    (writer, session): SessionKey,
) -> SessionTip {
    let mark = state.get_session(table, writer, session);
    mark.map(|mark| mark.get_tip()).unwrap_or_default()
}

/// Returns the tip of the `unsaved` batches, unless the `saved` ones have reached it.
fn select_later_tip(unsaved: Option<SessionTip>, saved: SessionTip) -> SessionTip {
    (unsaved.filter(|tip| tip.next_sequence > saved.next_sequence)).unwrap_or(saved)
}

/// What a queued batch holds besides its content.
pub(super) struct Admission {
    pub _permit: Reservation,
    /// Those under which the batch was verified.
    pub rules: BatchRules,
    pub retractions: Retractions,
}

struct QueuedSession {
    /// Non-empty, with consecutive sequences.
    batches: VecDeque<(Batch, Admission)>,
    /// Since when the first batch has been the next one to save.
    waiting_since_ms: u64,
    turn: Turn,
    /// When the session is dropped, in progress time, which runs while the lane's clock has stopped.
    expires_at_ms: u64,
    /// The epoch and the sequence of the last batch that this node has sent to a sequencer.
    last_forwarded: Option<(u64, u64)>,
    /// Whether the remaining batches are forwarded again once one is saved.
    has_forwarding_failed: bool,
    /// The value of `selection_count` when a chunk last took a batch of this session.
    last_selection: u64,
}

/// The wait of a session's first batch while the sequencer serves other sessions.
#[derive(Default)]
struct Turn {
    /// The most other sessions that the queue has had when a block of rows was completed.
    other_session_count: usize,
    skipped_block_count: usize,
}

/// A batch stays queued until it is saved, so that a discarded chunk loses nothing.
#[derive(Default)]
pub(super) struct BatchQueue {
    writers: BTreeMap<Identity, WriterQueue>,
    selection_count: u64,
}

#[derive(Default)]
struct WriterQueue {
    sessions: BTreeMap<SessionId, QueuedSession>,
    byte_count: usize,
}

impl BatchQueue {
    pub fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.iter_batches().map(|batch| batch.rows.len()).sum()
    }

    fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        let sessions = self.writers.values().flat_map(|x| x.sessions.values());
        sessions.flat_map(|session| session.batches.iter().map(|(batch, _)| batch))
    }

    fn iter_sessions(&mut self) -> impl Iterator<Item = &mut QueuedSession> {
        self.writers
            .values_mut()
            .flat_map(|writer| writer.sessions.values_mut())
    }

    /// Returns the tip of the session's `saved` and queued batches.
    pub fn get_tip(&self, (writer, session): SessionKey, saved: SessionTip) -> SessionTip {
        let queued = self
            .writers
            .get(&writer)
            .and_then(|writer| writer.sessions.get(&session));
        let last = queued.and_then(|queued| queued.batches.back());
        select_later_tip(
            last.map(|(batch, _)| SessionTip::from_last_batch(&batch.info)),
            saved,
        )
    }

    /// Restarts the timeout of a session whose writer has sent a batch again.
    pub fn renew_session(&mut self, (writer, session): SessionKey, progress_ms: u64) {
        let writer = self.writers.get_mut(&writer);
        if let Some(session) = writer.and_then(|writer| writer.sessions.get_mut(&session)) {
            session.expires_at_ms = progress_ms + SESSION_TIMEOUT_MS;
        }
    }

    /// Appends `batch` to its session, unless it is saved or queued already.
    pub fn insert_batch(
        &mut self,
        batch: Batch,
        admission: Admission,
        saved: SessionTip,
        now_ms: u64,
        progress_ms: u64,
    ) -> Result<(), RpcError> {
        let tip = self.get_tip(get_session_key(&batch), saved);
        let (expected, actual) = (tip.next_sequence, batch.info.sequence);
        if actual < expected {
            return Ok(());
        }
        if actual > expected {
            return Err(RpcError::overloaded(format!(
                "the batch has sequence {actual}, expected {expected}"
            )));
        }
        // Another process of the feed has sent the preceding batch. A receipt shows which is saved.
        (tip.check_next_batch(&batch.info)).map_err(|x| RpcError::overloaded(x.to_string()))?;
        let writer = self.writers.entry(batch.info.writer).or_default();
        if writer.byte_count >= MAX_WRITER_BYTES || writer.sessions.len() > MAX_WRITER_SESSIONS {
            return Err(RpcError::overloaded(format!(
                "the writer has {} unsaved bytes in {} sessions of this lane, expected fewer than \
                 {MAX_WRITER_BYTES} bytes and at most {MAX_WRITER_SESSIONS} sessions",
                writer.byte_count,
                writer.sessions.len()
            )));
        }
        writer.byte_count += count_buffered_bytes(&batch);
        let session = writer.sessions.entry(batch.info.session);
        let session = session.or_insert_with(|| QueuedSession {
            batches: VecDeque::new(),
            waiting_since_ms: now_ms,
            turn: Turn::default(),
            expires_at_ms: progress_ms + SESSION_TIMEOUT_MS,
            last_forwarded: None,
            has_forwarding_failed: false,
            last_selection: 0,
        });
        session.batches.push_back((batch, admission));
        Ok(())
    }

    /// Removes the batches that are saved, and the sessions that can no longer proceed. A batch that may have
    /// become invalid is verified again when its writer resends it.
    pub fn prune(&mut self, state: &State, lane: &Lane, now_ms: u64, progress_ms: u64) {
        let (table, rules) = (lane.table, get_batch_rules(state, lane.table));
        let capacity = ChunkCapacity::for_chunk(state, table, lane.id, lane.row_count);
        self.writers.retain(|identity, writer| {
            writer.sessions.retain(|id, session| {
                let saved = get_saved_tip(state, table, (*identity, *id));
                let is_saved =
                    |(batch, _): &mut (Batch, _)| batch.info.sequence < saved.next_sequence;
                while session.batches.pop_front_if(is_saved).is_some() {
                    (session.waiting_since_ms, session.turn) = (now_ms, Turn::default());
                    session.expires_at_ms = progress_ms + SESSION_TIMEOUT_MS;
                    if std::mem::take(&mut session.has_forwarding_failed) {
                        session.last_forwarded = None;
                    }
                }
                let is_allowed = |(batch, admission): &(Batch, Admission)| {
                    admission.rules == rules
                        && state.check_batch(table, &batch.info).is_ok()
                        && capacity
                            .as_ref()
                            .is_ok_and(|x| x.check_header_size(&batch.info).is_ok())
                };
                let allowed_count = session
                    .batches
                    .iter()
                    .take_while(|entry| is_allowed(entry))
                    .count();
                session.batches.truncate(allowed_count);
                let is_next = |(batch, _): &(Batch, _)| saved.check_next_batch(&batch.info).is_ok();
                session.batches.front().is_some_and(is_next) && progress_ms < session.expires_at_ms
            });
            let batches = writer
                .sessions
                .values()
                .flat_map(|session| &session.batches);
            writer.byte_count = batches.map(|(batch, _)| count_buffered_bytes(batch)).sum();
            !writer.sessions.is_empty()
        });
    }

    /// Removes each batch whose retractions `is_valid` rejects, and the later ones of its session.
    pub fn remove_conflicts(&mut self, is_valid: impl Fn(&Retractions) -> bool) {
        self.writers.retain(|_, writer| {
            writer.sessions.retain(|_, session| {
                let valid_count = (session.batches.iter())
                    .take_while(|(_, x)| is_valid(&x.retractions))
                    .count();
                for (batch, _) in session.batches.drain(valid_count..) {
                    writer.byte_count -= count_buffered_bytes(&batch);
                }
                valid_count > 0
            });
            !writer.sessions.is_empty()
        });
    }

    /// Restarts each session's wait, once for every other session. Full chunks take the sessions in
    /// turn, so an honest sequencer completes at most that many blocks without it.
    pub fn record_completed_blocks(&mut self, block_count: usize, now_ms: u64) {
        let other_count = self
            .iter_sessions()
            .count()
            .saturating_sub(1)
            .min(MAX_SKIPPED_BLOCKS);
        for session in self.iter_sessions() {
            let turn = &mut session.turn;
            turn.other_session_count = turn.other_session_count.max(other_count);
            if turn.skipped_block_count < turn.other_session_count {
                session.waiting_since_ms = now_ms;
            }
            turn.skipped_block_count += block_count;
        }
    }

    /// Returns the most blocks that were completed without a session after its turn.
    pub fn count_overdue_blocks(&mut self) -> usize {
        let turns = self.iter_sessions().map(|session| &session.turn);
        let counts = turns.map(|x| x.skipped_block_count.saturating_sub(x.other_session_count));
        counts.max().unwrap_or(0)
    }

    /// A new sequencer takes the sessions in its own order.
    pub fn reset_turns(&mut self) {
        (self.iter_sessions()).for_each(|session| session.turn = Turn::default());
    }

    /// Returns the time since which the longest-waiting session has had no batch saved.
    pub fn find_waiting_since_ms(&mut self) -> Option<u64> {
        self.iter_sessions()
            .map(|session| session.waiting_since_ms)
            .min()
    }

    /// Returns the batches of the next chunk: one from each session in turn, starting with the
    /// sessions that have waited longest for a turn. It skips those that `pending` covers.
    pub fn select_batches(
        &mut self,
        state: &State,
        table: TableId,
        pending: &PendingSequences,
        mut capacity: ChunkCapacity,
        mut can_retract: impl FnMut(&Retractions) -> bool,
    ) -> Vec<Batch> {
        self.selection_count += 1;
        let selection_count = self.selection_count;
        let mut cursors = Vec::from_iter(self.iter_sessions().filter_map(|session| {
            let key = get_session_key(&session.batches.front()?.0);
            let tip =
                select_later_tip(pending.get(&key).copied(), get_saved_tip(state, table, key));
            let index =
                (session.batches).partition_point(|(x, _)| x.info.sequence < tip.next_sequence);
            tip.check_next_batch(&session.batches.get(index)?.0.info)
                .ok()?;
            Some((session, index))
        }));
        cursors.sort_by_key(|(session, _)| session.last_selection);
        let save_time_ms = state.header().timestamp_ms + BATCH_EXPIRY_MARGIN_MS;
        let mut batches = Vec::new();
        while !cursors.is_empty() {
            cursors.retain_mut(|(session, index)| match session.batches.get(*index) {
                Some((batch, admission))
                    if !batch.info.preconditions.is_expired(save_time_ms)
                        && can_retract(&admission.retractions)
                        && capacity.try_add(batch) =>
                {
                    batches.push(batch.clone());
                    session.last_selection = selection_count;
                    *index += 1;
                    true
                }
                _ => false,
            });
        }
        batches
    }

    /// Returns batches that the sequencer of `epoch` has not received from this node, one from each
    /// session in turn.
    pub fn take_unforwarded(&mut self, epoch: u64, mut capacity: ChunkCapacity) -> Vec<Batch> {
        let (mut sessions, mut batches) = (Vec::from_iter(self.iter_sessions()), Vec::new());
        while !sessions.is_empty() {
            sessions.retain_mut(|session| {
                let index = session.batches.partition_point(|(batch, _)| {
                    Some((epoch, batch.info.sequence)) <= session.last_forwarded
                });
                match session.batches.get(index) {
                    Some((batch, _)) if capacity.try_add(batch) => {
                        batches.push(batch.clone());
                        session.last_forwarded = Some((epoch, batch.info.sequence));
                        true
                    }
                    _ => false,
                }
            });
        }
        batches
    }

    pub fn record_forwarding_failure(&mut self) {
        self.iter_sessions()
            .for_each(|session| session.has_forwarding_failed = true);
    }
}
