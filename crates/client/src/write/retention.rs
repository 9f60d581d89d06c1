//! What a table's retention means for the rows of a write.

use tallyhouse_ledger::{Retention, Table, get_utc_day};
use tallyhouse_schema::{BatchError, RowBatch, TableSchema, Value};

/// By how much the chain's day can start earlier than the client's.
const MAX_CLOCK_LAG_MS: u64 = 60_000;

/// Returns how many of `rows`, which have the columns of `schema`, are already expired in `table`.
/// Fails if one lies too far after `timestamp_ms`, or would expire within the table's `retention_days`.
pub fn count_expired_rows(
    table: &Table,
    schema: &TableSchema,
    rows: &RowBatch,
    timestamp_ms: u64,
) -> Result<u64, BatchError> {
    let cohort = (table.head.retention.as_ref()).and_then(Retention::get_current_cohort);
    let Some(((_, cohort), (index, column))) = cohort.zip(schema.find_time_column()) else {
        return Ok(0);
    };
    // Before format 5, a longer retention did not lower the first day of a table with a primary key.
    let uncovered_days = (cohort.retention_days.filter(|_| schema.has_primary_key())).map(|days| {
        get_utc_day(timestamp_ms + MAX_CLOCK_LAG_MS) - i32::from(days)..cohort.first_day
    });
    let check_day = |day| {
        match &uncovered_days {
        Some(days) if days.contains(&day) => Err("the row is within retention_days, but would expire at once, because the retention was lengthened before format 5; upgrade the network, and then SET (retention_days) again".into()),
        _ => Retention::check_new_day(day, timestamp_ms),
    }
    };
    let mut expired_count = 0;
    for (row, value) in (rows.columns.get(usize::from(index)).into_iter().flatten()).enumerate() {
        if let Value::Integer(ticks) = value
            && let Some(day) = column.data_type.convert_to_day(*ticks)
        {
            check_day(day).map_err(|reason| BatchError::InvalidValue {
                row,
                column: column.name.clone(),
                reason,
            })?;
            expired_count += u64::from(day < cohort.first_day);
        }
    }
    Ok(expired_count)
}

/// Returns the notice of a write with `expired_count` expired rows, unless that is 0.
pub fn describe_expired_rows(expired_count: u64) -> Option<String> {
    (expired_count > 0).then(|| {
        format!("{expired_count} of the rows are older than the table's retention_days, so no query counts them")
    })
}
