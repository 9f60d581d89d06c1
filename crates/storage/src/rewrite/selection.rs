//! Which rows of a rewrite's inputs stay, and their order in the outputs.

use std::collections::BTreeMap;

use roaring::{RoaringBitmap, RoaringTreemap};
use tallyhouse_ledger_types::{Partition, RewriteInput, RowId, SegmentId};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_schema::{CohortId, Layout};

use super::RewriteInputs;
use crate::{RowLabel, StorageError, Store};

/// A page or block of an input.
#[derive(Clone, Copy)]
pub(super) struct Part {
    pub digest: Digest,
    /// The id of its first row, unless a rewrite has stored the ids.
    first_id: RowId,
    row_count: u32,
    /// The vectors that the table had when it was written.
    pub vector_count: usize,
}

/// The rows that may share a segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Group {
    pub is_retraction: bool,
    pub cohort: CohortId,
}

/// At least one row of `part`.
pub(super) struct Piece {
    pub group: Group,
    /// That of the rows, or of those that the retractions name.
    pub partition: Partition,
    pub part: Part,
    pub rows: RoaringBitmap,
}

pub(super) struct Selection {
    pub kept_segments: Vec<SegmentId>,
    /// Sorted by group and partition, and otherwise in the order of the inputs.
    pub pieces: Vec<Piece>,
}

/// What decides whether a row stays.
struct RowFacts {
    /// Set if the table is mutable.
    label: Option<RowLabel>,
    is_expired: bool,
}

impl Part {
    /// Returns the label of each row of a mutable table, with its id.
    pub fn read_labels(&self, store: &Store) -> Result<Vec<RowLabel>, StorageError> {
        let labels = store.read_labels(self.digest)?.into_iter();
        let add_id = |(label, id): (RowLabel, u64)| RowLabel {
            id: label.id.or(Some(RowId(id))),
            ..label
        };
        Ok(labels.zip(self.first_id.0..).map(add_id).collect())
    }
}

impl RewriteInputs {
    /// Returns the rows of `input` that stay. `select_row` returns `None` for any other, and else the row's
    /// [`Piece::partition`].
    fn select_rows(
        &self,
        store: &Store,
        input: &RewriteInput,
        mut select_row: impl FnMut(RowFacts) -> Option<Partition>,
    ) -> Result<Vec<Piece>, StorageError> {
        let group = Group {
            is_retraction: input.segment.lane.is_retraction(),
            cohort: input.cohort,
        };
        let mut pieces = Vec::new();
        for part in self.list_parts(store, input.segment)? {
            let labels = match self.definition.is_mutable {
                true => part.read_labels(store)?,
                false => Vec::new(),
            };
            let expired_rows = self.find_expired_rows(store, part, input.cohort)?;
            let mut selected = BTreeMap::<_, RoaringBitmap>::new();
            for row in 0..part.row_count {
                let facts = RowFacts {
                    label: labels.get(row as usize).copied(),
                    is_expired: expired_rows.contains(row),
                };
                if let Some(partition) = select_row(facts) {
                    selected.entry(partition).or_default().insert(row);
                }
            }
            pieces.extend(selected.into_iter().map(|(partition, rows)| Piece {
                group,
                partition,
                part,
                rows,
            }));
        }
        Ok(pieces)
    }

    fn list_parts(&self, store: &Store, segment: SegmentId) -> Result<Vec<Part>, StorageError> {
        let mut parts = Vec::new();
        for unit in &self.units[&segment] {
            let mut first_row = unit.id.first_row;
            for object in store.open_parts(std::slice::from_ref(unit))? {
                let row_count = object.get_info()?.row_count;
                parts.push(Part {
                    digest: object.digest(),
                    first_id: RowId::new(segment.lane, first_row),
                    row_count,
                    vector_count: unit.commitments.len(),
                });
                first_row += u64::from(row_count);
            }
        }
        Ok(parts)
    }

    fn find_expired_rows(
        &self,
        store: &Store,
        part: Part,
        cohort: CohortId,
    ) -> Result<RoaringBitmap, StorageError> {
        let reader = store.open_unit(part.digest)?;
        let first_day =
            (self.job.first_days.get(&cohort)).filter(|x| **x > reader.info().days.first);
        let day_vectors = Layout::new(&self.definition.schema).find_day_vectors();
        let Some((first_day, (vector, _))) = first_day.zip(day_vectors) else {
            return Ok(RoaringBitmap::new());
        };
        let days = reader.read_dense_vector(vector)?;
        let rows = (0..).zip(days.as_slice().iter());
        Ok(rows
            .filter_map(|(row, day)| (day.as_i32() < *first_day).then_some(row))
            .collect())
    }
}

impl Selection {
    /// Drops each pair of a row and its retraction, and all expired rows and retractions.
    pub fn new(store: &Store, inputs: &RewriteInputs) -> Result<Self, StorageError> {
        let (job, geometry) = (&inputs.job, inputs.geometry);
        // The unexpired retractions of the job's partition, until their rows are found.
        let (mut unmatched_ids, mut pieces) = (RoaringTreemap::new(), Vec::new());
        let mut repeated_count = 0;
        for input in &job.retractions {
            let select_retraction = |facts: RowFacts| {
                let source = facts.label?.source.filter(|_| !facts.is_expired)?;
                let partition = Partition::from_row_id(geometry, source);
                if Some(partition) > job.partition {
                    return Some(partition);
                }
                repeated_count += u64::from(!unmatched_ids.insert(source.0));
                None
            };
            pieces.extend(inputs.select_rows(store, input, select_retraction)?);
        }
        let mut kept_segments = Vec::new();
        for input in &job.rows {
            let select_row = |facts: RowFacts| {
                let id = facts.label.and_then(|label| label.id);
                let is_dropped = facts.is_expired || id.is_some_and(|x| unmatched_ids.remove(x.0));
                job.partition.filter(|_| !is_dropped)
            };
            let selected = inputs.select_rows(store, input, select_row)?;
            let row_count: u64 = selected.iter().map(|piece| piece.rows.len()).sum();
            // Partial segments are merged, so that a partition keeps one for each cohort.
            match row_count == geometry.row_capacity(Level::Segment) as u64 {
                true if !job.retractions.is_empty() => kept_segments.push(input.segment),
                _ => pieces.extend(selected),
            }
        }
        // Dropping such a retraction would change answers.
        if !unmatched_ids.is_empty() || repeated_count > 0 {
            return Err(StorageError::UnmatchedRetractions(
                unmatched_ids.len() + repeated_count,
            ));
        }
        pieces.sort_by_key(|piece| (piece.group, piece.partition));
        Ok(Self {
            kept_segments,
            pieces,
        })
    }
}
