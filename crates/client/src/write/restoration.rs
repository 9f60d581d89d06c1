//! The rows that a load skips as saved, although they expired under a shorter retention than today's. See
//! `journal/bug-expired-load-is-skipped.md`.
//!
//! Such rows of one segment are saved by a load of their own, whose id follows from the first one's. They
//! are those before their cohort's first day, which does not change while that is within the retention.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tallyhouse_ledger::{DayCounts, Retention, RowOrigin, StateQuery, TableHead};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_schema::RowBatch;
use tallyhouse_sql::Datum;
use tokio::time::Instant;

use super::{
    Load, LoadOptions, LoadReport,
    encoder::TableEncoder,
    placement::LoadPlacer,
    retention::{find_last_missing_day, get_first_day, get_row_day},
};
use crate::{ClientError, retry_until};

const MAX_CONCURRENT_READS: usize = 16;

/// Rows of an input that are within the retention, but that no query counts.
#[must_use]
pub struct MissingRows {
    encoder: Arc<TableEncoder>,
    /// By the index of a segment in the input: the id of the load of its rows before a day, and that day.
    segments: BTreeMap<u64, (Digest, i32)>,
}

/// Returns the day before which the rows with `origin` have expired, unless that is unknown.
fn find_first_live_day(retention: &Retention, origin: RowOrigin) -> Option<i32> {
    let RowOrigin::Cohorts(first, last) = origin else {
        return None;
    };
    // The ledger removes a cohort with its last row.
    let get_day = |id| retention.cohorts.get(&id).map_or(i32::MAX, |x| x.first_day);
    (first..last)
        .all(|id| get_day(id) == get_day(last))
        .then(|| get_day(last))
}

impl MissingRows {
    pub(super) fn new(encoder: Arc<TableEncoder>) -> Self {
        Self {
            encoder,
            segments: BTreeMap::new(),
        }
    }

    /// Adds those of a load whose segments have `day_counts`, and are saved in `state`. Fails if some
    /// may be missing but cannot be restored.
    pub(super) async fn add_load(
        &mut self,
        (placer, first_segment): (&LoadPlacer, u64),
        day_counts: &BTreeMap<u64, DayCounts>,
        (height, head): &(u64, TableHead),
    ) -> Result<(), ClientError> {
        // The first retention has cohort 1, so only a later one can be longer.
        let Some(retention) =
            (head.retention.as_ref()).filter(|x| x.cohorts.range(2..).next().is_some())
        else {
            return Ok(());
        };
        let read_origin = async |index: u64| {
            placer
                .read_origin(first_segment.wrapping_add(index), *height)
                .await
        };
        let reads = stream::iter(Vec::from_iter(day_counts.keys().copied().map(read_origin)));
        let origins: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let (first_day, mut unknown_counts) = (get_first_day(head), DayCounts::new());
        for ((index, counts), origin) in day_counts.iter().zip(origins) {
            let Some(end_day) = find_first_live_day(retention, origin) else {
                for (day, count) in counts {
                    *unknown_counts.entry(*day).or_default() += count;
                }
                continue;
            };
            if let Some((last_day, _)) = counts.range(first_day..end_day.max(first_day)).next_back()
            {
                // A deleted row must not return.
                if self.encoder.table.definition.is_mutable {
                    return Err(self.report_days(first_day, *last_day));
                }
                let id = placer.derive_restoration_id(first_segment.wrapping_add(*index));
                self.segments.insert(*index, (id, end_day));
            }
        }
        if unknown_counts.is_empty() {
            return Ok(());
        }
        let (session, table) = (&self.encoder.client, &self.encoder.table);
        let read = || {
            let header = session.choose_recent_header(false, *height);
            session.read_state(header, vec![StateQuery::Cohorts(table.id)], |state| {
                find_last_missing_day(state, table, session.identity(), &unknown_counts)
            })
        };
        let last_day = retry_until(Instant::now() + self.encoder.timeout, read)
            .await?
            .value;
        last_day.map_or(Ok(()), |day| Err(self.report_days(first_day.min(day), day)))
    }

    fn report_days(&self, first_day: i32, last_day: i32) -> ClientError {
        let alternative = match self.encoder.table.definition.is_mutable {
            true => " or were deleted",
            false => "",
        };
        ClientError::invalid(format!(
            "an earlier load saved this input, but its rows from {} to {} expired before retention_days was lengthened{alternative}; to restore them, load an input that has only those rows and allow duplicates, or else leave this input out",
            Datum::Date(first_day),
            Datum::Date(last_day)
        ))
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Saves them from `batches`, the whole input, and subtracts them from the skipped rows of `report`.
    /// Returns those that an earlier call saved, and that have expired again.
    pub async fn restore_rows(
        self,
        batches: impl Stream<Item = Result<RowBatch, ClientError>>,
        report: &mut LoadReport,
    ) -> Result<Self, ClientError> {
        let (encoder, mut batches) = (&self.encoder, pin!(batches));
        let bits = encoder.client.genesis().geometry().row_bits(Level::Segment);
        let (mut remaining, mut pending, mut first_row) =
            (Self::new(encoder.clone()), RowBatch::default(), 0);
        for (&index, &(id, end_day)) in &self.segments {
            let options = LoadOptions {
                id: Some(id),
                timeout: encoder.timeout,
                ..LoadOptions::default()
            };
            let mut load = Load::from_encoder(encoder.clone(), options);
            loop {
                let rows = (0..pending.row_count()).filter(|row| {
                    (first_row + *row as u64) >> bits == index
                        && get_row_day(encoder.schema(), &pending, *row) < Some(end_day)
                });
                let rows =
                    rows.map(|row| Vec::from_iter(pending.columns.iter().map(|x| x[row].clone())));
                let rows = RowBatch::from_rows(encoder.schema().columns().len(), rows);
                load.write_rows(rows).await.map_err(|error| error.cause)?;
                let end_row = first_row + pending.row_count() as u64;
                if end_row >> bits > index {
                    break;
                }
                let Some(rows) = batches.try_next().await? else {
                    break;
                };
                (pending, first_row) = (rows, end_row);
            }
            let (restored, missing) = load.finish_partially().await.map_err(|error| error.cause)?;
            let saved_count = restored.row_count - restored.skipped_row_count;
            report.skipped_row_count = report.skipped_row_count.saturating_sub(saved_count);
            if let Some((height, head)) = restored.state {
                report.record_state(height, head);
            }
            let segments = missing.segments.into_values();
            (remaining.segments).extend(segments.map(|(id, day)| (index, (id, day.min(end_day)))));
        }
        Ok(remaining)
    }
}
