//! The plans of earlier formats, by which their saved answers are verified, give no wrong value.

use tallyhouse_schema::MICROSECONDS_PER_DAY;
use tallyhouse_sql::{Datum, QueryOutput, TimeInterval};
use tallyhouse_testkit::{
    Postgres, ReferenceDatabase, SqlSystem, compare_outputs, create_case_tables, list_buyer_cases,
    list_conformance_cases,
};

/// These compare the last digits of a variance of quotients, which earlier formats round differently.
const ROUNDED_COMPARISON: &str = "(wide / 7) = 0";
/// Its value is below 10^-17, and 0 in PostgreSQL.
const ROUNDED_VARIANCE: &str = "stddev(CASE WHEN amount > 100 THEN fee / 7.0 ELSE 40 / (6.0";

/// Replaces each interval of `actual` by that of `expected` if their lengths differ by at most 1 µs.
fn ignore_interval_rounding(actual: &mut QueryOutput, expected: &QueryOutput) {
    let get_length = |x: &TimeInterval| {
        i128::from(x.days) * i128::from(MICROSECONDS_PER_DAY) + i128::from(x.microseconds)
    };
    for (actual, expected) in (actual.rows.iter_mut().flatten()).zip(expected.rows.iter().flatten())
    {
        if let (Datum::Interval(left), Datum::Interval(right)) = (&*actual, expected)
            && left.months == right.months
            && get_length(left).abs_diff(get_length(right)) <= 1
        {
            *actual = expected.clone();
        }
    }
}

#[test]
fn earlier_formats_differ_from_postgresql_only_in_rounding_and_errors() {
    let mut oracle = Postgres::start().unwrap();
    create_case_tables(&mut oracle);
    let mut databases = [1, 2, 3].map(|format_version| {
        let mut database = ReferenceDatabase::default();
        database.format_version = Some(format_version);
        create_case_tables(&mut database);
        database
    });
    let (mut compared_count, mut mismatches) = (0, Vec::new());
    for case in list_conformance_cases()
        .into_iter()
        .chain(list_buyer_cases())
    {
        let sql = &case.sql;
        let Ok(mut expected) = oracle.run_statement(case.user, sql) else {
            continue;
        };
        // The oracle returns texts.
        for row in &mut expected.rows {
            for (value, column) in row.iter_mut().zip(&expected.columns) {
                *value = value.cast(column.sql_type).unwrap_or(value.clone());
            }
        }
        expected.rows.sort();
        for database in &mut databases {
            if let Ok(mut actual) = database.run_statement(case.user, sql)
                && ![ROUNDED_COMPARISON, ROUNDED_VARIANCE]
                    .iter()
                    .any(|x| sql.contains(x))
            {
                compared_count += 1;
                actual.rows.sort();
                ignore_interval_rounding(&mut actual, &expected);
                let (version, difference) =
                    (database.format_version, compare_outputs(&actual, &expected));
                mismatches.extend(
                    difference
                        .err()
                        .map(|x| format!("format {version:?}: {sql}: {x}")),
                );
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
    assert!(compared_count > 10_000, "{compared_count}");
}
