//! What a table's retention means for the rows of a write.

use tallyhouse_ledger_types::{DayCounts, Retention, Table, TableHead, get_utc_day};
use tallyhouse_schema::{BatchError, RowBatch, TableSchema, Value};

/// By how much the chain's day can start earlier than the client's.
const MAX_CLOCK_LAG_MS: u64 = 60_000;

/// Fails if a new row of `day` lies too far after `timestamp_ms` for `table`, or would expire within its
/// `retention_days`.
pub fn check_row_day(table: &Table, day: i32, timestamp_ms: u64) -> Result<(), String> {
    let Some((_, cohort)) = (table.head.retention.as_ref()).and_then(Retention::get_current_cohort)
    else {
        return Ok(());
    };
    // Before format 5, a longer retention did not lower the first day of a table with a primary key.
    let is_uncovered = |days: u16| {
        let first_day = get_utc_day(timestamp_ms + MAX_CLOCK_LAG_MS) - i32::from(days);
        (first_day..cohort.first_day).contains(&day) && table.definition.schema.has_primary_key()
    };
    if cohort.retention_days.is_some_and(is_uncovered) {
        return Err("the row is within retention_days, but would expire at once, because the retention was lengthened before format 5; SET (retention_days) again".into());
    }
    Retention::check_new_day(day, timestamp_ms)
}

/// Returns how many of `rows`, which have the columns of `schema`, are already expired in `table`.
/// Fails at the first whose day [`check_row_day`] refuses.
pub fn count_expired_rows(
    table: &Table,
    schema: &TableSchema,
    rows: &RowBatch,
    timestamp_ms: u64,
) -> Result<u64, BatchError> {
    let (Some(_), Some((index, column))) = (&table.head.retention, schema.find_time_column())
    else {
        return Ok(0);
    };
    let (first_day, mut expired_count, mut checked_day) = (get_first_day(&table.head), 0, None);
    for (row, value) in (rows.columns.get(usize::from(index)).into_iter().flatten()).enumerate() {
        if let Value::Integer(ticks) = value
            && let Some(day) = column.data_type.convert_to_day(*ticks)
        {
            if checked_day.replace(day) != Some(day) {
                check_row_day(table, day, timestamp_ms).map_err(|reason| {
                    BatchError::InvalidValue {
                        row,
                        column: column.name.clone(),
                        reason,
                    }
                })?;
            }
            expired_count += u64::from(day < first_day);
        }
    }
    Ok(expired_count)
}

/// Returns the day of the time column at index `row` of `rows`, which have the columns of `schema`.
pub fn get_row_day(schema: &TableSchema, rows: &RowBatch, row: usize) -> Option<i32> {
    let (index, column) = schema.find_time_column()?;
    match rows.columns.get(usize::from(index))?.get(row)? {
        Value::Integer(ticks) => column.data_type.convert_to_day(*ticks),
        _ => None,
    }
}

/// Adds `rows`, which have the columns of `schema`, to the counts of their days.
pub(crate) fn add_day_counts(day_counts: &mut DayCounts, schema: &TableSchema, rows: &RowBatch) {
    let Some((index, column)) = schema.find_time_column() else {
        return;
    };
    for value in rows.columns.get(usize::from(index)).into_iter().flatten() {
        if let Value::Integer(ticks) = value
            && let Some(day) = column.data_type.convert_to_day(*ticks)
        {
            *day_counts.entry(day).or_default() += 1;
        }
    }
}

/// Returns the first day of the rows that do not expire at once in a table with `head`.
pub(crate) fn get_first_day(head: &TableHead) -> i32 {
    let cohort = (head.retention.as_ref()).and_then(Retention::get_current_cohort);
    cohort.map_or(i32::MIN, |(_, x)| x.first_day)
}

/// Returns the notice of a write with `expired_count` expired rows, unless that is 0.
pub fn describe_expired_rows(expired_count: u64) -> Option<String> {
    (expired_count > 0).then(|| {
        format!("{expired_count} of the rows are older than the table's retention_days, so no query counts them")
    })
}
