//! Checking, storing and signing a proposed chunk.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{
    BatchInfo, ChunkHeader, ChunkMutations, DayCounts, Lane, LaneId, Rejection, SessionTip,
    StateReader, Unit,
};
use tallyhouse_primitives::{Digest, NodeId, Signature};
use tallyhouse_rpc::{
    Misbehavior, RpcError, messages::ingest::ProposeChunk, run_with_transfer_timeout,
};
use tallyhouse_runtime::Consumer;
use tallyhouse_schema::Layout;
use tallyhouse_storage::{
    Append, BlockPrefix, BuiltUnits, Durability, RowLabel, build_units, extend_open_units,
};
use tokio::time::Instant;

use super::{
    ActiveLane, activate_lane,
    clock::estimate_digit_count,
    count_chunk_rows, get_assigned_lane, get_proposal_timeout,
    mutations::MutationPrefix,
    precomputation::list_full_pages,
    queue::{PendingSequences, get_saved_tip, get_session_key},
    retractions::Retractions,
};
use crate::{
    batch::{ChunkCapacity, count_buffered_bytes, verify_batch},
    node::{Node, convert_storage_error, wait_until},
    repair::{Purpose, download_units},
};

/// Bounds how long after a revocation a withheld certificate can still save rows.
pub(crate) const CHUNK_LIFETIME_BLOCKS: u64 = 600;
/// Bounds the disk space that a Byzantine sequencer can occupy with forks.
const MAX_UNDECIDED_CHUNKS: usize = 64;
/// The time for a streamed chunk from which a replica logs its stages.
const MIN_LOGGED_LATENCY: Duration = Duration::from_millis(700);
/// The delay of [`Misbehavior::Slow`].
pub(super) const SLOW_DELAY: Duration = Duration::from_secs(3);

/// A chunk that this node has stored and signed.
///
/// A replica may sign several children of one parent. The ledger saves at most one of them, and
/// the objects of all of them are kept until it has decided.
#[derive(Clone)]
pub(super) struct SignedChunk {
    pub header: ChunkHeader,
    pub digest: Digest,
    pub signature: Signature,
    pub signed_at_ms: u64,
    /// The size of the packed rows.
    pub byte_count: usize,
    seed: [u8; 32],
    pub end: LanePrefix,
    /// For [`ProposeChunk::block_hints`].
    pub block_hints: Bytes,
}

/// A lane up to the end of some chunk.
#[derive(Clone)]
pub(super) struct LanePrefix {
    pub row_count: u64,
    pub inserted_count: u64,
    /// The units of the open segment.
    pub open_units: Vec<Arc<Unit>>,
    pub sequences: PendingSequences,
    pub mutations: MutationPrefix,
}

impl SignedChunk {
    /// Returns whether a block after the state of `lane` could save the chunk.
    pub fn is_undecided(&self, lane: &Lane) -> bool {
        self.header.epoch == lane.epoch && self.header.get_position() >= lane.get_position()
    }

    /// Returns this chunk as proposed at the later `height`, if its batches are still allowed.
    fn renew_signature(
        &self,
        node: &Node,
        height: u64,
        payload_digest: Digest,
    ) -> Result<Self, RpcError> {
        let state = &node.context.chain.get_fresh()?.state;
        for info in &self.header.batches {
            state.check_batch(self.header.table, info)?;
        }
        let header = ChunkHeader {
            expires_at_height: height + CHUNK_LIFETIME_BLOCKS,
            payload_digest,
            ..self.header.clone()
        };
        Ok(Self {
            digest: header.compute_digest(),
            signature: (node.context.key).sign_detached(state.genesis().network_id(), &header),
            header,
            ..self.clone()
        })
    }
}

pub(crate) async fn handle_proposal(
    node: Arc<Node>,
    peer: Option<NodeId>,
    proposal: ProposeChunk,
) -> Result<Signature, RpcError> {
    let state = node.wait_for_fresh(proposal.height).await?.state.clone();
    let lane = get_assigned_lane(&node, &state, proposal.table, proposal.lane)?;
    check_undecided(&lane, &proposal)?;
    if peer != Some(lane.get_sequencer()) {
        let expected = lane.get_sequencer();
        return Err(RpcError::denied(format!(
            "the caller is {peer:?}, expected the sequencer {expected}"
        )));
    }
    ChunkCapacity::for_chunk(&state, proposal.table, lane.id, proposal.first_row)?
        .check_batches(&proposal.batches)?;
    let byte_count = proposal
        .batches
        .iter()
        .map(count_buffered_bytes)
        .sum::<usize>()
        + proposal.block_hints.len();
    let consumer = match lane.id {
        LaneId::Bulk(_) => Consumer::BulkProposals,
        _ => Consumer::StreamProposals,
    };
    let permit = node.reserve_memory(consumer, byte_count)?;
    let (active, owner) = (activate_lane(&node, &lane), node.clone());
    if lane.id.get_stream_set().is_some() {
        active.shared.lock().latest_proposal = Some((Instant::now(), proposal.epoch));
    }
    // The work continues if the call times out, so that the sequencer's retry finds it done.
    node.run_detached(async move {
        let _permit = permit;
        if owner.is_misbehaving(Misbehavior::Slow) {
            tokio::time::sleep(SLOW_DELAY).await;
        }
        let result = sign_chunk(&owner, &active, Arc::new(proposal)).await;
        result.map(|chunk| chunk.signature)
    })
    .await
}

fn check_undecided(lane: &Lane, proposal: &ProposeChunk) -> Result<(), RpcError> {
    let position = proposal.first_row.saturating_add(proposal.inserted_count);
    if proposal.epoch == lane.epoch && position >= lane.get_position() {
        return Ok(());
    }
    Err(RpcError::unavailable(format!(
        "the chunk starts at row {} in epoch {}, but the lane has {} rows in epoch {}",
        position,
        proposal.epoch,
        lane.get_position(),
        lane.epoch
    )))
}

/// Returns the prefix that `proposal` extends, or `None` if its parent has not arrived.
fn find_parent(
    node: &Node,
    active: &ActiveLane,
    proposal: &ProposeChunk,
) -> Result<Option<LanePrefix>, RpcError> {
    let state = node.get_state();
    let lane = get_assigned_lane(node, &state, active.table, active.id)?;
    check_undecided(&lane, proposal)?;
    if proposal.parent != lane.head {
        return Ok(active
            .shared
            .lock()
            .chunks
            .get(&proposal.parent)
            .map(|chunk| chunk.end.clone()));
    }
    Ok(Some(LanePrefix {
        row_count: lane.row_count,
        inserted_count: lane.inserted_count,
        open_units: state.list_segment_units(lane.get_open_segment(state.genesis().geometry())),
        sequences: PendingSequences::new(),
        mutations: MutationPrefix::from_state(&state, &lane)?,
    }))
}

/// Waits for the parent of `proposal`, downloads any saved rows of the open segment that this node
/// lacks, checks the batches, computes and stores their units, and only then signs.
pub(super) async fn sign_chunk(
    node: &Arc<Node>,
    active: &ActiveLane,
    proposal: Arc<ProposeChunk>,
) -> Result<Arc<SignedChunk>, RpcError> {
    let arrival = Instant::now();
    let check_parent = || find_parent(node, active, &proposal).transpose();
    // A small chunk overtakes a parent that is still arriving.
    let sequencer = node
        .get_state()
        .get_lane(active.table, active.id)?
        .get_sequencer();
    let parent = run_with_transfer_timeout(
        get_proposal_timeout(active.id),
        || node.context.router.get_receive_time(sequencer),
        wait_until(&active.change, Duration::MAX, check_parent),
    )
    .await;
    let parent = parent.flatten().ok_or_else(|| {
        RpcError::unavailable(format!(
            "the replica lacks the chunk's parent {:?}",
            proposal.parent
        ))
    })??;
    let _build_guard = active.build_lock.lock().await;

    let infos = Vec::from_iter(proposal.batches.iter().map(|batch| batch.info));
    let ProposeChunk {
        table,
        lane,
        epoch,
        first_row,
        inserted_count,
        height,
        seed,
        ..
    } = *proposal;
    let payload = (epoch, proposal.parent, height, seed, &infos);
    let payload_digest = Digest::hash_value("tallyhouse/chunk-payload/v1", &payload);
    {
        let chunks = &mut active.shared.lock().chunks;
        let has_same_units = |chunk: &&Arc<SignedChunk>| {
            let header = &chunk.header;
            (header.epoch, header.parent, chunk.seed, &header.batches)
                == (epoch, proposal.parent, seed, &infos)
        };
        if let Some(chunk) = chunks.values().find(has_same_units).cloned() {
            if chunk.header.expires_at_height >= height + CHUNK_LIFETIME_BLOCKS {
                return Ok(chunk);
            }
            let renewed = Arc::new(chunk.renew_signature(node, height, payload_digest)?);
            chunks.remove(&chunk.digest);
            chunks.insert(renewed.digest, renewed.clone());
            return Ok(renewed);
        }
        if chunks.len() >= MAX_UNDECIDED_CHUNKS {
            return Err(RpcError::overloaded(format!(
                "the replica has signed {MAX_UNDECIDED_CHUNKS} chunks that are not saved yet"
            )));
        }
    }
    if first_row != parent.row_count {
        let expected = parent.row_count;
        return Err(RpcError::invalid(format!(
            "the chunk starts at row {first_row}, expected {expected}"
        )));
    }
    if inserted_count != parent.inserted_count {
        let expected = parent.inserted_count;
        return Err(RpcError::invalid(format!(
            "the chunk has inserted_count {inserted_count}, expected {expected}"
        )));
    }
    node.check_writable()?;
    let state = node.context.chain.get_fresh()?.state.clone();
    let saved_lane = state.get_lane(table, lane)?;
    check_undecided(&saved_lane, &proposal)?;
    let sequences = advance_sequences(&state, &proposal, parent.sequences)?;
    let queue_time = arrival.elapsed();
    download_units(node, table, &parent.open_units, Purpose::Append).await?;
    let mut mutation_prefix = parent.mutations;
    download_units(
        node,
        table,
        &mutation_prefix.revision_units,
        Purpose::Append,
    )
    .await?;

    let (mut open_units, start) = (parent.open_units, Instant::now());
    let job = node.observations.start_job(lane);
    let (owner, prefix) = (node.clone(), open_units.clone());
    let parent_digest = proposal.parent;
    let byte_count = proposal.batches.iter().map(|batch| batch.rows.len()).sum();
    let (row_count, completes_block) = count_chunk_rows(&state, &proposal);
    let (mut block_prefix, mut block_rows) = (BlockPrefix::default(), 0);
    if completes_block {
        let geometry = state.genesis().geometry();
        block_prefix = std::mem::take(&mut *active.block_prefix.lock().await);
        let covered_count = block_prefix.count_covered_pages(&list_full_pages(geometry, &prefix));
        block_rows = (geometry.fanout() - covered_count) << geometry.page_bits;
    }
    let revision_count = mutation_prefix.count_committed_rows(&state, &proposal);
    let digit_count = estimate_digit_count(&state, table, row_count + block_rows + revision_count);
    let (build_state, mutations) = (state.clone(), mutation_prefix.clone());
    let unpacked_memory = node.executor.reserve_unpacked_rows(lane, digit_count).await;
    let build = move || {
        let _unpacked_memory = unpacked_memory;
        build_chunk(
            &owner,
            &build_state,
            &proposal,
            &prefix,
            &block_prefix,
            &mutations,
        )
    };
    let BuiltChunk {
        built,
        day_counts,
        mutations,
    } = match completes_block {
        true => (node.executor.run_on_threads(lane, digit_count, true, build)).await?,
        false => node.executor.run_compute(lane, digit_count, build).await?,
    };
    let mut header_mutations = None;
    let end_inserted_count = inserted_count
        + infos
            .iter()
            .map(BatchInfo::count_inserted_rows)
            .sum::<u64>();
    if let Some((mut mutations, mut retractions)) = mutations {
        mutations.inserted_count = inserted_count;
        infos
            .iter()
            .try_for_each(|x| retractions.add_key_version(x))?;
        (mutation_prefix.add_chunk(
            node,
            (&state, &saved_lane),
            first_row + row_count as u64 + end_inserted_count,
            (&mutations, retractions),
        ))
        .await?;
        header_mutations = Some(Box::new(mutations));
    }
    let BuiltUnits {
        mut units,
        objects,
        block_hints,
        ..
    } = built;
    let compute_time = start.elapsed();
    if !node.is_misbehaving(Misbehavior::DropData) {
        node.write_objects(objects, Durability::Synced).await?;
    }
    node.observations.record_build_time(lane, job.finish());
    if arrival.elapsed() >= MIN_LOGGED_LATENCY && !matches!(lane, LaneId::Bulk(_)) {
        tracing::info!(
            %table,
            %lane,
            queue_ms = queue_time.as_millis(),
            download_ms = (start - arrival - queue_time).as_millis(),
            compute_ms = compute_time.as_millis(),
            sync_ms = (start.elapsed() - compute_time).as_millis(),
            "a chunk was signed late"
        );
    }

    extend_open_units(&mut open_units, &units);
    if node.is_misbehaving(Misbehavior::FalseCommitment)
        && let Some(unit) = units.first_mut()
    {
        unit.commitments[0].0[1] ^= 1;
    }
    let header = ChunkHeader {
        table,
        lane,
        epoch,
        parent: parent_digest,
        mutations: header_mutations,
        first_row,
        expires_at_height: height + CHUNK_LIFETIME_BLOCKS,
        payload_digest,
        day_counts,
        batches: infos,
        units,
    };
    let row_count = header.count_rows();
    node.metrics
        .signed_rows
        .inc_by(row_count + header.count_inserted_rows());
    let chunk = Arc::new(SignedChunk {
        digest: header.compute_digest(),
        signature: node
            .context
            .key
            .sign_detached(node.context.genesis.network_id(), &header),
        signed_at_ms: active.shared.lock().clock_ms,
        byte_count,
        seed,
        end: LanePrefix {
            row_count: first_row + row_count,
            inserted_count: end_inserted_count,
            open_units,
            sequences,
            mutations: mutation_prefix,
        },
        header,
        block_hints: block_hints.into(),
    });
    active
        .shared
        .lock()
        .chunks
        .insert(chunk.digest, chunk.clone());
    active.change.notify_waiters();
    Ok(chunk)
}

/// Checks that each batch is the next of its session, after the saved and the `pending` ones.
fn advance_sequences(
    state: &State,
    proposal: &ProposeChunk,
    mut pending: PendingSequences,
) -> Result<PendingSequences, Rejection> {
    let get_saved = |key| get_saved_tip(state, proposal.table, key);
    pending.retain(|key, tip| tip.next_sequence > get_saved(*key).next_sequence);
    for batch in &proposal.batches {
        let key = get_session_key(batch);
        let tip = pending.entry(key).or_insert_with(|| get_saved(key));
        tip.check_next_batch(&batch.info)?;
        *tip = SessionTip::from_last_batch(&batch.info);
    }
    Ok(pending)
}

struct BuiltChunk {
    built: BuiltUnits,
    day_counts: Vec<DayCounts>,
    /// Set if the table is mutable.
    mutations: Option<(ChunkMutations, Retractions)>,
}

fn build_chunk(
    node: &Node,
    state: &State,
    proposal: &ProposeChunk,
    open_units: &[Arc<Unit>],
    block_prefix: &BlockPrefix,
    mutation_prefix: &MutationPrefix,
) -> Result<BuiltChunk, RpcError> {
    let ProposeChunk {
        table,
        lane,
        epoch,
        first_row,
        seed,
        ..
    } = *proposal;
    let (mut batches, mut labels) = (Vec::new(), Vec::new());
    let (mut revisions, mut revision_labels) = (Vec::new(), Vec::new());
    for batch in &proposal.batches {
        let verified = verify_batch(&node.context.chain, state, table, lane, batch)?;
        if let Some(rows) = verified.revisions {
            revisions.push((batch.info.writer, rows));
            revision_labels.extend(
                verified
                    .labels
                    .iter()
                    .map(|x| RowLabel { source: None, ..*x }),
            );
            let label = RowLabel {
                load_id: batch.info.session.get_load_id(),
                source: None,
                id: None,
            };
            revision_labels.extend(std::iter::repeat_n(
                label,
                batch.info.count_inserted_rows() as usize,
            ));
        }
        if verified.rows.row_count > 0 {
            batches.push((batch.info.writer, verified.rows));
        }
        labels.extend(verified.labels);
    }
    let definition = state
        .get_table(table)
        .ok_or(Rejection::UnknownTable(table))?
        .definition;
    let append = Append {
        table,
        lane,
        epoch,
        first_row,
        open_units,
        layout: &Layout::new(&definition.schema),
        bounder: definition.create_day_bounder(
            (state.get_dictionaries(table)).ok_or(Rejection::UnknownTable(table))?,
        ),
        seed,
        batches: &batches,
        labels: definition.is_mutable.then_some(&labels),
        block_hints: &proposal.block_hints,
        block_prefix,
    };
    let day_counts = match state.get_retention(table).filter(|_| !lane.is_retraction()) {
        Some(_) => Vec::from_iter(
            batches
                .iter()
                .map(|(_, x)| x.count_rows_by_day(append.layout)),
        ),
        None => Vec::new(),
    };
    let mut built = build_append(node, &append)?;
    let revisions = Append {
        batches: &revisions,
        labels: Some(&revision_labels),
        ..append
    };
    let mutations = (definition.is_mutable)
        .then(|| mutation_prefix.build_mutations(node, state, (&append, revisions), &mut built));
    Ok(BuiltChunk {
        built,
        day_counts,
        mutations: mutations.transpose()?,
    })
}

pub(super) fn build_append(node: &Node, append: &Append) -> Result<BuiltUnits, RpcError> {
    // The signature makes this node a holder of the whole segment, not only of the new rows.
    for unit in append.open_units {
        node.store
            .verify_unit(unit.content)
            .map_err(convert_storage_error)?;
    }
    build_units(&node.context.prover_key, &node.store, append)
        .map_err(|error| node.convert_build_error(error))
}
