//! Saving the retractions and revisions of a `DELETE` or `UPDATE`.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use tallyhouse_client_types::{ClientError, ErrorCause, TableSnapshot};
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{
    LaneId, MAX_RETRACTED_WRITERS, Retention, RowId, SegmentId, SessionId, StateQuery, StateReader,
};
use tallyhouse_primitives::codec;
use tallyhouse_row_noise::{RowSeed, read_seeds};
use tallyhouse_rpc::messages::state::StateEvidence;
use tallyhouse_schema::{RowBatch, Value};
use tallyhouse_sql::Datum;
use tallyhouse_storage::VerifiedRows;
use tallyhouse_storage::{MAX_BATCH_BYTES, Mutation, RowProof, list_writer_codes};
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    encoder::{PackedBatch, TableEncoder, run_encoding},
    holders::RowIds,
    noise::RowIdentities,
    retention::{count_expired_rows, get_first_day},
    sender::BatchSender,
};

/// The live rows that a statement affects.
pub struct SelectedRows {
    pub table: Arc<TableSnapshot>,
    /// Proves the root of each of `parts`.
    pub evidence: StateEvidence,
    /// They have each row at least once, and possibly others.
    pub parts: Vec<VerifiedRows>,
    /// The new values of each row's input columns, which are empty for a `DELETE`.
    pub values: BTreeMap<RowId, Vec<Value>>,
}

/// Leaves room in a batch for the revisions.
const MAX_RETRACTION_BYTES: usize = MAX_BATCH_BYTES / 2;
/// For how long after the statement's deadline its sessions last.
const SESSION_MARGIN_MS: u64 = 60_000;
const MAX_TIMEOUT_MS: u128 = 86_400_000;

/// The retractions of one batch.
#[derive(Default)]
struct RetractionBatch {
    lane_index: u16,
    parts: Vec<RowProof>,
    ids: Vec<RowId>,
    /// Those of `ids`, if the table stores seeds.
    seeds: Vec<RowSeed>,
    byte_count: usize,
    writers: BTreeSet<u32>,
}

/// Divides the rows that have `values` among as few batches as the limits allow.
fn cut_batches(
    encoder: &TableEncoder,
    selected: &mut SelectedRows,
) -> Result<Vec<RetractionBatch>, ClientError> {
    let mut parts = std::mem::take(&mut selected.parts);
    let StateEvidence { certified, proof } = &selected.evidence;
    let roots = proof.verify(&certified.header, |state| {
        let segments = parts.iter().map(|part| part.proof.segment);
        BTreeMap::from_iter(segments.filter_map(|x| Some((x, state.get_row_root(x)?))))
    })?;
    // This order keeps the day bounds of the retractions' units narrow.
    parts.sort_by_key(|part| {
        let root = roots[&part.proof.segment];
        (root.cohort, root.days.last, part.ids[0])
    });
    let mut remaining = foldhash::HashSet::from_iter(selected.values.keys().copied());
    let mut batches = Vec::<RetractionBatch>::new();
    let (retention, schema) = (
        encoder.table.head.retention.as_ref(),
        encoder.stored_schema(),
    );
    for part in parts {
        let Some(part) = part.select_rows(|id| remaining.contains(&id), schema) else {
            continue;
        };
        part.ids.iter().for_each(|id| _ = remaining.remove(id));
        let (lane_index, byte_count) = (
            Retention::get_lane_index(retention, roots[&part.proof.segment].cohort.into()),
            codec::encode(&part.proof).len(),
        );
        let writers = list_writer_codes(&part.rows, schema);
        let has_capacity = |batch: &mut RetractionBatch| {
            batch.lane_index == lane_index
                && batch.ids.len() + part.ids.len() <= encoder.max_batch_rows
                && batch.byte_count + byte_count <= MAX_RETRACTION_BYTES
                && batch.writers.union(&writers).count() <= MAX_RETRACTED_WRITERS
        };
        let mut batch = batches.pop_if(has_capacity).unwrap_or_default();
        batch.lane_index = lane_index;
        batch.byte_count += byte_count;
        batch.writers.extend(writers);
        batch
            .seeds
            .extend(read_seeds(schema, &part.rows).unwrap_or_default());
        batch.ids.extend(part.ids);
        batch.parts.push(part.proof);
        batches.push(batch);
    }
    Ok(batches)
}

/// `evidence` proves the roots of `parts`, and possibly others.
pub(crate) fn build_mutation(
    evidence: &StateEvidence,
    parts: Vec<RowProof>,
    revisions: Option<Bytes>,
) -> Mutation {
    Mutation {
        certified: evidence.certified.clone(),
        roots: (evidence.proof).select_row_roots(&parts.iter().map(|x| x.segment).collect()),
        parts,
        revisions,
    }
}

/// Packs the new values of `ids`, and registers those that the dictionaries lack.
async fn pack_revisions(
    encoder: &Arc<TableEncoder>,
    lane_index: u16,
    ids: &[RowId],
    seeds: Vec<RowSeed>,
    values: &mut BTreeMap<RowId, Vec<Value>>,
) -> Result<Bytes, ClientError> {
    let rows = RowBatch::from_rows(
        encoder.schema().columns().len(),
        ids.iter().filter_map(|id| values.remove(id)),
    );
    // The cohort of the lane need not be that of new rows.
    let mut table = encoder.table.clone();
    if let Some(retention) = &mut table.head.retention {
        let cohort = Retention::get_lane_cohort(Some(retention), lane_index);
        retention.cohorts.retain(|id, _| *id == cohort);
    }
    let now_ms = encoder.client.clock().now_ms();
    let expired_count = count_expired_rows(&table, encoder.schema(), &rows, now_ms)
        .map_err(ClientError::invalid)?;
    if expired_count > 0 {
        return Err(ClientError::invalid(format!(
            "the UPDATE would make {expired_count} rows older than {}, the first day that the retention under which they were saved still keeps; use DELETE to remove rows, and INSERT to save them under the current retention_days",
            Datum::Date(get_first_day(&table.head))
        )));
    }
    let owner = encoder.clone();
    let encode = move || owner.encode_rows(rows, RowIdentities::Revisions(seeds));
    let draft = run_encoding(ids.len(), encode)
        .await?
        .map_err(ClientError::invalid)?;
    Ok(encoder.register_and_finalize(draft).await?.rows)
}

/// Returns whether a verified state shows that the one batch of `session` can never be saved, because one of
/// `segments`, under whose roots it proves its rows, has been removed first.
async fn is_batch_outdated(
    encoder: &TableEncoder,
    session: SessionId,
    segments: &BTreeSet<SegmentId>,
    deadline: Instant,
) -> bool {
    let (connection, table) = (&encoder.client, encoder.table.id);
    let (writer, requester) = (connection.identity(), connection.identity());
    let queries = vec![
        StateQuery::Mutation { table, requester },
        StateQuery::Session {
            table,
            writer,
            session,
        },
    ];
    let header = connection.choose_current_header(false, deadline).await;
    let read_state = || {
        connection.read_state(header, queries.clone(), |state| {
            state.get_session(table, writer, session).is_none()
                && segments.iter().any(|x| state.get_row_root(*x).is_none())
        })
    };
    // An earlier state would lack the segments that were created since.
    let min_height = encoder.get_snapshot().header().height;
    (retry_until(deadline, read_state).await)
        .is_ok_and(|read| read.value && read.evidence.certified.header.height >= min_height)
}

/// Returns once a verified state has all changes. It adds the rows of each saved batch to `saved_ids`,
/// also if another batch fails.
pub async fn save_mutation(
    connection: &Arc<Connection>,
    mut selected: SelectedRows,
    is_update: bool,
    deadline: Instant,
    saved_ids: &mut RowIds,
) -> Result<(), ClientError> {
    let timeout = deadline.saturating_duration_since(Instant::now());
    let encoder = TableEncoder::new(
        connection,
        selected.table.table.clone(),
        selected.table.clone(),
        timeout,
    );
    let (owner, row_count) = (encoder.clone(), selected.values.len());
    let read_count = selected.parts.iter().map(|part| part.ids.len()).sum();
    let (batches, mut selected) = run_encoding(read_count, move || {
        (cut_batches(&owner, &mut selected), selected)
    })
    .await?;
    let batches = batches?;
    // Nobody could tell which rows an interrupted update has changed.
    if let ([first, second, ..], true) = (&batches[..], is_update) {
        return Err(ClientError::invalid(match first.lane_index == second.lane_index {
            true => format!(
                "the UPDATE has {row_count} rows, and one atomic batch has at most {} rows and {} MiB; narrow its condition, or delete the rows and load them again",
                encoder.max_batch_rows, MAX_RETRACTION_BYTES >> 20
            ),
            false => "the UPDATE has rows from before and after a change of retention_days, which one atomic batch cannot have; narrow its condition".into(),
        }));
    }
    let expires_at_ms = connection.clock().now_ms()
        + timeout.as_millis().min(MAX_TIMEOUT_MS) as u64
        + SESSION_MARGIN_MS;
    let (mut senders, mut outcomes) = (BTreeMap::new(), Vec::new());
    let permits = Arc::new(Semaphore::new(batches.len()));
    let schema_version = selected.table.table.definition.get_schema_version();
    for RetractionBatch {
        lane_index,
        parts,
        ids,
        seeds,
        ..
    } in batches
    {
        let revisions = match is_update {
            true => {
                Some(pack_revisions(&encoder, lane_index, &ids, seeds, &mut selected.values).await?)
            }
            false => None,
        };
        let segments = BTreeSet::from_iter(parts.iter().map(|part| part.segment));
        let mutation = build_mutation(&selected.evidence, parts, revisions);
        let batch = PackedBatch {
            schema: None,
            schema_version,
            position: None,
            upsert: None,
            rows: mutation.pack(encoder.stored_schema()),
            row_count: ids.len() as u32,
            min_height: encoder.get_snapshot().header().height,
        };
        if is_update && batch.rows.len() > MAX_BATCH_BYTES {
            return Err(ClientError::invalid(format!(
                "the UPDATE has {} bytes, expected at most {MAX_BATCH_BYTES}; narrow its condition",
                batch.rows.len()
            )));
        }
        let (session, sender) = senders.entry(lane_index).or_insert_with(|| {
            let id = SessionId::for_mutations(lane_index, is_update, expires_at_ms, rand::random());
            let config = encoder.build_sender_config(LaneId::Retraction(lane_index), id);
            (id, BatchSender::start(config))
        });
        let session = *session;
        let permit = permits
            .clone()
            .try_acquire_owned()
            .expect("each batch has a permit");
        let outcome = sender.send_batch_until(batch, permit, deadline);
        outcomes.push(outcome.map(move |outcome| (ids, session, segments, outcome)));
    }
    let mut result = Ok(());
    for (ids, session, segments, outcome) in join_all(outcomes).await {
        match outcome {
            Ok(_) => saved_ids.extend(ids),
            Err(failure) => {
                let is_outdated = is_update
                    && failure.cause.cause == Some(ErrorCause::RowRetracted)
                    && is_batch_outdated(&encoder, session, &segments, deadline).await;
                result = result.and(Err(ClientError {
                    has_unconfirmed_rows: failure.is_unconfirmed && !is_outdated,
                    ..failure.cause
                }))
            }
        }
    }
    result
}
