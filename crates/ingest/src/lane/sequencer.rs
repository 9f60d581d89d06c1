//! Packing queued batches into a pipeline of chunks.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Lane, LaneId};
use tallyhouse_rpc::{
    Misbehavior, RpcError,
    messages::ingest::{MAX_BLOCK_HINT_BYTES, ProposeChunk},
};
use tokio::{sync::mpsc, time::Instant};

use super::{
    ActiveLane,
    certificate::{Reply, certify_chunk, request_signatures},
    clock::estimate_digit_count,
    count_chunk_rows,
    queue::{BatchQueue, PendingSequences},
    replica::{SLOW_DELAY, SignedChunk, sign_chunk},
    retractions::Retractions,
};
use crate::{batch::ChunkCapacity, node::Node};

/// The shortest time between the chunks of a streaming lane. Every chunk costs each replica a
/// blinding per vector and an fsync, and each validator `f + 2` signature checks, so a block gets
/// about one. A batch that finds the lane idle does not wait.
const CHUNK_INTERVAL: Duration = Duration::from_millis(190);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Replicas sign a lane's chunks in sequence. If the quorum is slow, batches wait here and form
/// larger chunks, and not in a queue of small ones. See `journal/write-recovery.md`.
const MAX_UNCERTIFIED_CHUNKS: usize = 2;
pub(super) const MAX_STREAM_PIPELINE_DEPTH: usize = 16;
const MAX_BULK_PIPELINE_DEPTH: usize = 2;
/// From this size on the replicas wait for this node's commitments, and check them at under half the
/// cost. They compute a smaller chunk at the same time as this node.
const MIN_CHECKED_DIGITS: usize = 1 << 19;
/// A chunk is renewed before it is sent if its build has used more of its lifetime.
const MAX_PROPOSAL_AGE_BLOCKS: u64 = 25;

#[derive(Default)]
pub(super) struct Sequencer {
    /// The proposed chunks that are not saved yet, each the parent of the next.
    pipeline: VecDeque<PendingChunk>,
    next_chunk_time: Option<Instant>,
}

struct PendingChunk {
    chunk: Arc<SignedChunk>,
    /// Without the rows.
    proposal: ProposeChunk,
    is_certified: Arc<AtomicBool>,
}

impl Sequencer {
    /// Proposes one chunk if batches are waiting and the pipeline has room. Returns the time at
    /// which to call again, if there is one before the lane changes.
    pub async fn propose_chunk(
        &mut self,
        node: &Arc<Node>,
        active: &Arc<ActiveLane>,
        state: &State,
        lane: &Lane,
    ) -> Option<Instant> {
        self.pipeline.retain(|x| x.chunk.is_undecided(lane));
        // A chunk that this node proposed before a restart may have been saved in their place.
        if self
            .pipeline
            .front()
            .is_some_and(|x| x.chunk.header.parent != lane.head)
        {
            self.pipeline.clear();
        }
        let expired = self
            .pipeline
            .pop_front_if(|x| active.shared.lock().expired_chunks.remove(&x.chunk.digest));
        if let Some(PendingChunk { proposal, .. }) = expired {
            // The signers have the units, so they need no rows. The children name the old digest.
            self.pipeline.clear();
            let mut proposal = Arc::new(proposal);
            if let Ok(chunk) = renew_chunk(node, active, &mut proposal).await {
                let signatures = request_signatures(node, active, lane, &proposal);
                self.add_chunk(node, active, chunk, &proposal, signatures, None);
                return None;
            }
        }
        let (interval, max_depth) = match lane.id {
            LaneId::Bulk(_) => (Duration::ZERO, MAX_BULK_PIPELINE_DEPTH),
            _ => (CHUNK_INTERVAL, MAX_STREAM_PIPELINE_DEPTH),
        };
        if self
            .next_chunk_time
            .is_some_and(|time| time > Instant::now())
        {
            return self.next_chunk_time;
        }
        let uncertified =
            (self.pipeline.iter()).filter(|x| !x.is_certified.load(Ordering::Relaxed));
        if uncertified.count() >= MAX_UNCERTIFIED_CHUNKS
            || self.pipeline.len() >= max_depth
            || !node.context.chain.is_caught_up()
        {
            return None;
        }
        let no_sequences = PendingSequences::new();
        let (parent, first_row, inserted_count, sequences) = match self.pipeline.back() {
            Some(PendingChunk { chunk, .. }) => (
                chunk.digest,
                chunk.end.row_count,
                chunk.end.inserted_count,
                &chunk.end.sequences,
            ),
            None => (
                lane.head,
                lane.row_count,
                lane.inserted_count,
                &no_sequences,
            ),
        };
        let capacity = ChunkCapacity::for_chunk(state, lane.table, lane.id, first_row).ok()?;
        let mut selected = Retractions::default();
        for (_, pending) in self
            .pipeline
            .back()
            .iter()
            .flat_map(|x| &x.chunk.end.mutations.pending)
        {
            selected.add_conflicts(pending);
        }
        let batches = active.shared.lock().queue.select_batches(
            state,
            lane.table,
            sequences,
            capacity,
            |x| selected.try_add(x),
        );
        if batches.is_empty() {
            return None;
        }
        let start = Instant::now();
        self.next_chunk_time = Some(start + interval);
        let mut proposal = Arc::new(ProposeChunk {
            table: lane.table,
            lane: lane.id,
            epoch: lane.epoch,
            parent,
            inserted_count,
            first_row,
            // Not the height of `state`: a later block may have admitted some of the batches.
            height: node.get_state().header().height,
            seed: node.executor.generate_seed(),
            batches,
            block_hints: Bytes::new(),
        });
        if node.is_misbehaving(Misbehavior::Slow) {
            tokio::time::sleep(SLOW_DELAY).await;
        }
        let (row_count, completes_block) = count_chunk_rows(state, &proposal);
        let is_checked = completes_block
            || estimate_digit_count(state, lane.table, row_count) >= MIN_CHECKED_DIGITS;
        let signatures = (!is_checked).then(|| request_signatures(node, active, lane, &proposal));
        let mut result = sign_chunk(node, active, proposal.clone()).await;
        let is_old = node.get_state().header().height > proposal.height + MAX_PROPOSAL_AGE_BLOCKS;
        if result.is_ok() && signatures.is_none() && is_old {
            result = renew_chunk(node, active, &mut proposal).await;
        }
        match result {
            Ok(chunk) => {
                let signatures = signatures.unwrap_or_else(|| {
                    if chunk.block_hints.len() <= MAX_BLOCK_HINT_BYTES {
                        Arc::make_mut(&mut proposal).block_hints = chunk.block_hints.clone();
                    }
                    request_signatures(node, active, lane, &proposal)
                });
                if lane.id.get_stream_set().is_some() {
                    active.precompute_block(node, &chunk.end.open_units);
                }
                self.add_chunk(node, active, chunk, &proposal, signatures, Some(start));
            }
            Err(error) => {
                // Writers resend in the next epoch. If every disk is full, forwarded batches would
                // start one epoch after another, whose complaints fill the chain's disk reserve.
                if node.check_writable().is_err() {
                    active.shared.lock().queue = BatchQueue::default();
                }
                active.complain(node, lane.epoch, 0, &error.message);
                self.next_chunk_time = Some(Instant::now() + RETRY_DELAY);
            }
        }
        self.next_chunk_time
    }

    fn add_chunk(
        &mut self,
        node: &Arc<Node>,
        active: &Arc<ActiveLane>,
        chunk: Arc<SignedChunk>,
        proposal: &ProposeChunk,
        signatures: mpsc::Receiver<Reply>,
        build_start: Option<Instant>,
    ) {
        let mut proposal = ProposeChunk {
            block_hints: Bytes::new(),
            ..proposal.clone()
        };
        (proposal.batches.iter_mut()).for_each(|batch| batch.rows = Bytes::new());
        let is_certified = Arc::<AtomicBool>::default();
        self.pipeline.push_back(PendingChunk {
            chunk: chunk.clone(),
            proposal,
            is_certified: is_certified.clone(),
        });
        node.spawn_task(certify_chunk(
            node.clone(),
            active.clone(),
            chunk,
            signatures,
            is_certified,
            build_start,
        ));
    }
}

/// Moves the signed `proposal` to the current height, which restarts its chunk's lifetime.
async fn renew_chunk(
    node: &Arc<Node>,
    active: &ActiveLane,
    proposal: &mut Arc<ProposeChunk>,
) -> Result<Arc<SignedChunk>, RpcError> {
    Arc::make_mut(proposal).height = node.get_state().header().height;
    sign_chunk(node, active, proposal.clone()).await
}
