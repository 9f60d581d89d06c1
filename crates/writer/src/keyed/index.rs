//! Finding the live rows that one writer has under given keys.
//!
//! A key counts as absent only if the signed state shows that all of the writer's rows have been read, or
//! if `f + 1` holders of each segment have searched for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::{KeyHistory, ROW_INDEX_BITS, Rejection, RowId, SegmentId};
use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_rpc::messages::state::StateEvidence;
use tallyhouse_schema::{CohortId, RowBatch, Value, encode_text};
use tallyhouse_storage::VerifiedRows;

use super::rows::{KeyHash, RowDecoder};
use crate::{
    encoder::run_encoding,
    holders::{MAX_CONCURRENT_SEGMENTS, RowFilter, RowIds, Segment, count_rows},
    receipt::SessionMark,
};

/// A holder searches about this many rows in the time that it takes to prove and verify one.
const SEARCHED_ROWS_PER_READ: u64 = 32;
/// Reading so few rows takes about as long as the round trips of a search.
const MIN_SEARCH_ROWS: u64 = 1 << 12;
/// Bounds the size of a search's filter.
const MAX_SEARCHED_KEYS: usize = 1 << 12;

/// A table and one of its writers, at one header.
pub(super) struct KeyState {
    pub table: Arc<TableSnapshot>,
    /// Proves the roots of `segments`.
    pub evidence: StateEvidence,
    pub segments: Vec<Segment>,
    pub history: KeyHistory,
    pub mark: SessionMark,
    /// Whether another write has a lease.
    pub is_paused: bool,
    pub update_privilege: Result<(), Rejection>,
    /// The first rows of a load's input that its runs have saved, or found equal.
    pub confirmed_count: u64,
}

/// Where a row is stored until the next rewrite.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowPosition {
    /// The [`LaneId::to_numbers`](tallyhouse_ledger_types::LaneId::to_numbers), which take less memory.
    lane: (u8, u16),
    segment_index: u64,
    offset: u32,
}

impl RowPosition {
    fn new(segment: SegmentId, offset: u32) -> Self {
        Self {
            lane: segment.lane.to_numbers(),
            segment_index: segment.index,
            offset,
        }
    }
}

#[derive(Clone, Copy)]
struct KeyEntry {
    id: RowId,
    position: RowPosition,
    cohort: CohortId,
    day: i32,
}

/// A row, or the retraction of the row `source`.
struct KeyChange {
    key: KeyHash,
    entry: KeyEntry,
    source: Option<RowId>,
}

/// The live rows of one writer. It follows the table's lanes, and is never stored.
#[derive(Default)]
pub(super) struct KeyIndex {
    entries: foldhash::HashMap<KeyHash, KeyEntry>,
    /// The rows of each segment that `entries` covers.
    row_counts: BTreeMap<SegmentId, u32>,
    /// The [`KeyHistory::saved_row_count`] of those rows.
    saved_row_count: u64,
    /// No entry has an earlier day than that of its cohort.
    first_days: Vec<(CohortId, i32)>,
    /// The work of the searches so far. Once it equals that of reading all rows, the index is built.
    searched_row_count: u64,
    /// The table's [`RewriteHistory::rewrite_count`](tallyhouse_ledger_types::RewriteHistory).
    rewrite_count: u64,
    /// The greatest id that has been read of each lane to which rows were appended. So have all lower ones.
    last_ids: BTreeMap<u64, RowId>,
}

impl KeyState {
    /// Returns the changes that pass `predicate` after `row_counts`, from `cluster_count` holders each.
    async fn fetch_changes(
        &self,
        connection: &Connection,
        predicate: &Expr,
        row_counts: &BTreeMap<SegmentId, u32>,
        cluster_count: usize,
    ) -> Result<Vec<KeyChange>, ClientError> {
        let filter = &RowFilter::new(self.table.clone(), predicate.clone());
        let fetch_segment = async |segment: &Segment| {
            let filter = RowFilter {
                includes_expired: true,
                first_offset: row_counts.get(&segment.0).copied().unwrap_or(0),
                ..filter.clone()
            };
            let parts = filter
                .fetch_segment(connection, segment, cluster_count)
                .await?;
            let row_count = count_rows(&parts) as usize;
            let cohort = segment.1.cohort.into();
            run_encoding(row_count, move || {
                list_changes(&filter.table, cohort, &parts)
            })
            .await?
        };
        let grown = (self.segments.iter())
            .filter(|(id, root, _)| row_counts.get(id) != Some(&root.row_count));
        let searches = stream::iter(Vec::from_iter(grown.map(fetch_segment)));
        searches
            .buffer_unordered(MAX_CONCURRENT_SEGMENTS)
            .try_concat()
            .await
    }

    /// Returns how many of `row_count` rows are confirmed, if the first has that index in a load's input.
    pub fn count_confirmed_rows(&self, first_input_row: Option<u64>, row_count: usize) -> usize {
        let count = first_input_row.map_or(0, |row| self.confirmed_count.saturating_sub(row));
        count.min(row_count as u64) as usize
    }

    /// Returns a predicate that at least the rows with the keys of `rows` pass.
    fn match_keys(&self, rows: &RowBatch) -> Expr {
        let schema = &self.table.table.definition.schema;
        Expr::all(schema.list_key_columns().into_iter().map(|index| {
            let encode_value = |value: &Value| match value {
                _ if schema.columns()[usize::from(index)].has_dictionary() => Some(I256::from(
                    self.table.dictionaries.get(&index)?.get_code(value)?,
                )),
                Value::Integer(integer) => Some(I256::from(*integer)),
                Value::Text(text) => Some(encode_text(text)),
                Value::Null => None,
            };
            let points = rows.columns[usize::from(index)]
                .iter()
                .filter_map(encode_value);
            Expr::Value(index).apply_step(StepFunction::from_points(0, points.map(|x| (x, 1))))
        }))
    }

    /// Returns the rows at `positions`.
    pub async fn fetch_rows(
        &self,
        connection: &Connection,
        positions: &[RowPosition],
    ) -> Result<Vec<VerifiedRows>, ClientError> {
        let positions = BTreeSet::from_iter(positions);
        let searches = self.segments.iter().filter_map(|segment @ (id, root, _)| {
            let range = RowPosition::new(*id, 0)..RowPosition::new(*id, root.row_count);
            let offsets = positions.range::<RowPosition, _>(range).map(|x| x.offset);
            let filter = RowFilter {
                offsets: Some(Some(Arc::from_iter(offsets)).filter(|x| !x.is_empty())?),
                ..RowFilter::new(self.table.clone(), Expr::TRUE)
            };
            Some(async move { filter.fetch_segment(connection, segment, 1).await })
        });
        let searches = stream::iter(Vec::from_iter(searches)).buffered(MAX_CONCURRENT_SEGMENTS);
        let parts = searches.try_concat().await?;
        let (expected, actual) = (positions.len() as u64, count_rows(&parts));
        if actual != expected {
            return Err(ClientError::unavailable(format!(
                "the table's segments have {actual} of the indexed rows, expected {expected}"
            )));
        }
        Ok(parts)
    }
}

fn list_changes(
    table: &TableSnapshot,
    cohort: CohortId,
    parts: &[VerifiedRows],
) -> Result<Vec<KeyChange>, ClientError> {
    let mut changes = Vec::new();
    for part in parts {
        let decoder = RowDecoder::new(table, &part.rows);
        for (row, (id, label)) in part.ids.iter().zip(&part.labels).enumerate() {
            changes.push(KeyChange {
                key: decoder.hash_key(row)?,
                entry: KeyEntry {
                    id: *id,
                    position: RowPosition::new(part.proof.segment, part.proof.offsets[row]),
                    cohort,
                    day: decoder.read_day(row),
                },
                source: label.source,
            });
        }
    }
    Ok(changes)
}

impl KeyIndex {
    /// Returns the live rows with `keys`, which are among those of `rows`. `state` is no older than in
    /// earlier calls.
    pub async fn find_keys(
        &mut self,
        connection: &Connection,
        state: &KeyState,
        rows: &RowBatch,
        keys: &[KeyHash],
    ) -> Result<Vec<RowPosition>, ClientError> {
        let (table, dictionaries) = (&state.table.table, &state.table.dictionaries);
        let Some(own) = Expr::match_writer(
            &table.definition.schema,
            dictionaries,
            connection.identity(),
        )
        .filter(|_| !keys.is_empty()) else {
            return Ok(Vec::new());
        };
        let quorum = connection.get_membership().max_faulty_clusters() + 1;
        let expected = state.history.saved_row_count - self.saved_row_count;
        if rows.row_count() <= MAX_SEARCHED_KEYS
            && self.row_counts.is_empty()
            && expected > MIN_SEARCH_ROWS + self.searched_row_count / SEARCHED_ROWS_PER_READ
        {
            self.searched_row_count += table.head.count_stored_rows() * quorum as u64;
            let (predicate, mut partial) = (
                Expr::all([own.clone(), state.match_keys(rows)]),
                Self::default(),
            );
            let changes = state
                .fetch_changes(connection, &predicate, &partial.row_counts, quorum)
                .await?;
            partial.apply_changes(state, changes);
            return Ok(partial.select_keys(keys));
        }
        let mut changes = Vec::new();
        // The count differs if a holder has omitted a row, or if the ledger has removed expired ones. After a
        // rewrite it shows nothing, because moved rows are read again.
        let is_rewritten = self.rewrite_count != table.head.rewrites.rewrite_count;
        for cluster_count in [1, quorum].into_iter().skip(is_rewritten.into()) {
            if is_rewritten || changes.len() as u64 != expected {
                changes = state
                    .fetch_changes(connection, &own, &self.row_counts, cluster_count)
                    .await?;
            }
        }
        self.apply_changes(state, changes);
        Ok(self.select_keys(keys))
    }

    fn select_keys(&self, keys: &[KeyHash]) -> Vec<RowPosition> {
        Vec::from_iter(
            keys.iter()
                .filter_map(|key| Some(self.entries.get(key)?.position)),
        )
    }

    /// Removes the entries of replaced segments, and keeps only those of the moved rows and retractions in
    /// `changes` that are new or were live. Any other row has a retraction that will not be read again.
    fn apply_rewrites(&mut self, state: &KeyState, changes: &mut Vec<KeyChange>) {
        let rewrite_count = state.table.table.head.rewrites.rewrite_count;
        if std::mem::replace(&mut self.rewrite_count, rewrite_count) != rewrite_count {
            let starts = state.segments.iter().map(|x| RowPosition::new(x.0, 0));
            let starts = BTreeSet::from_iter(starts);
            let is_replaced = |_: &KeyHash, entry: &mut KeyEntry| {
                !starts.contains(&RowPosition {
                    offset: 0,
                    ..entry.position
                })
            };
            let live_ids = RowIds::from_iter(self.entries.extract_if(is_replaced).map(|x| x.1.id));
            changes.retain(|KeyChange { entry, .. }| {
                live_ids.contains(&entry.id)
                    || self.last_ids.get(&(entry.id.0 >> ROW_INDEX_BITS)) < Some(&entry.id)
            });
        }
        for id in changes.iter().map(|change| change.entry.id) {
            let last_id = self.last_ids.entry(id.0 >> ROW_INDEX_BITS).or_insert(id);
            *last_id = id.max(*last_id);
        }
    }

    /// `changes` are all that follow `row_counts` in `state`, in any order.
    fn apply_changes(&mut self, state: &KeyState, mut changes: Vec<KeyChange>) {
        self.apply_rewrites(state, &mut changes);
        if let Some(retention) = &state.table.table.head.retention {
            let first_days = retention.list_first_days();
            if self.first_days != first_days {
                (self.entries).retain(|_, x| retention.is_live(x.cohort, x.day));
                self.first_days = first_days;
            }
            changes.retain(|x| retention.is_live(x.entry.cohort, x.entry.day));
        }
        changes.sort_by_key(|change| (change.source.is_some(), change.entry.id));
        for KeyChange { key, entry, source } in changes {
            let Some(source) = source else {
                self.entries.insert(key, entry);
                continue;
            };
            if self.entries.get(&key).is_some_and(|x| x.id == source) {
                self.entries.remove(&key);
            }
        }
        self.row_counts = (state
            .segments
            .iter()
            .map(|(id, root, _)| (*id, root.row_count)))
        .collect();
        self.saved_row_count = state.history.saved_row_count;
    }
}
