//! Comparison of a system's answers with PostgreSQL's.

use std::ops::Range;

use tallyhouse_sql::{Datum, QueryOutput, SqlType};

use crate::{
    Failure, Postgres, SqlSystem, User,
    random::{RandomQuery, Workload},
};

/// Applies to doubles, and to quotients, which have at least this many fractional digits.
const TOLERANCE: f64 = 1e-10;
const MIN_QUOTIENT_SCALE: usize = 12;

#[derive(Debug, Default)]
pub struct Report {
    /// Queries whose column names, types and rows equal PostgreSQL's.
    pub matched_count: usize,
    /// Those of them that an aggregate grant also answered, with the same values.
    pub buyer_matched_count: usize,
    /// Queries that PostgreSQL fails with a data exception, such as an overflow.
    pub oracle_error_count: usize,
    pub mismatches: Vec<String>,
}

impl Report {
    /// Prints the counts, and panics if there is a mismatch or if few queries were compared.
    pub fn assert_no_mismatch(&self) {
        println!(
            "matched {}, also under a grant {}, failed in PostgreSQL {}",
            self.matched_count, self.buyer_matched_count, self.oracle_error_count
        );
        assert!(
            self.mismatches.is_empty(),
            "{} mismatches:\n{}",
            self.mismatches.len(),
            self.mismatches.join("\n")
        );
        assert!(self.matched_count > 9 * self.oracle_error_count);
    }
}

/// Returns the range in the environment variable `DIFFERENTIAL_SEEDS`, or `default` if it is unset.
pub fn read_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("DIFFERENTIAL_SEEDS") else {
        return default;
    };
    let range = text
        .split_once("..")
        .and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range.expect("DIFFERENTIAL_SEEDS has the form FIRST..END")
}

/// Runs `query_count` random queries on one random database for each seed, as the owner and as a
/// buyer whose grant has every option and a minimum group size of 1. A quarter as many follow from
/// [`Workload::generate_rewritten_query`].
pub fn run_differential_test(
    system: &mut dyn SqlSystem,
    oracle: &mut Postgres,
    seeds: Range<u64>,
    query_count: usize,
) -> Result<Report, Failure> {
    let mut report = Report::default();
    for seed in seeds {
        let mut workload = Workload::new(seed);
        let run_on_both =
            |statements: Vec<String>, system: &mut dyn SqlSystem, oracle: &mut Postgres| {
                statements.iter().try_for_each(|sql| {
                    oracle
                        .run_statement(User::Owner, sql)
                        .and(system.run_statement(User::Owner, sql))
                        .map(drop)
                })
            };
        run_on_both(workload.generate_setup(), system, oracle)?;
        for index in 0..query_count + query_count / 4 {
            let query = match index < query_count {
                true => workload.generate_query(),
                false => workload.generate_rewritten_query(),
            };
            if let Err(difference) = check_query(system, oracle, &query, &mut report) {
                report
                    .mismatches
                    .push(format!("seed {seed}: {}\n  {difference}", query.sql));
            }
        }
        run_on_both(workload.generate_teardown(), system, oracle)?;
    }
    Ok(report)
}

fn check_query(
    system: &mut dyn SqlSystem,
    oracle: &mut Postgres,
    query: &RandomQuery,
    report: &mut Report,
) -> Result<(), String> {
    let sql = &query.sql;
    let actual = system.run_statement(User::Owner, sql);
    let expected = match oracle.run_statement(User::Owner, sql) {
        Ok(expected) => expected,
        // Whether such an error is raised depends on the order of evaluation.
        Err(failure) if failure.sqlstate.starts_with("22") => {
            report.oracle_error_count += 1;
            return actual
                .err()
                .filter(|failure| !failure.sqlstate.starts_with("22"))
                .map_or(Ok(()), |failure| Err(failure.to_string()));
        }
        Err(failure) => return Err(format!("PostgreSQL rejects the query: {failure}")),
    };
    compare_outputs(&actual.map_err(|failure| failure.to_string())?, &expected)?;
    report.matched_count += 1;
    match system.run_statement(User::Buyer, sql) {
        // Rows that are sorted by a withheld value are in another order.
        Ok(output) if output.has_withheld_values && !query.is_aggregation_last => {}
        Ok(mut output) => {
            let cells = output
                .rows
                .iter_mut()
                .flatten()
                .zip(expected.rows.iter().flatten());
            for (actual, expected) in cells.filter(|(actual, _)| matches!(actual, Datum::Withheld))
            {
                *actual = expected.clone();
            }
            compare_outputs(&output, &expected)
                .map_err(|difference| format!("as the buyer: {difference}"))?;
            report.buyer_matched_count += 1;
        }
        Err(failure)
            if ["42501", "0A000"].contains(&failure.sqlstate.as_str())
                || failure.sqlstate.starts_with("22") => {}
        Err(failure) => return Err(format!("as the buyer: {failure}")),
    }
    Ok(())
}

/// Compares column names, types, and rows in order.
pub fn compare_outputs(actual: &QueryOutput, expected: &QueryOutput) -> Result<(), String> {
    if actual.columns != expected.columns {
        return Err(format!(
            "the columns are {:?}, expected {:?}",
            actual.columns, expected.columns
        ));
    }
    if actual.rows.len() != expected.rows.len() {
        return Err(format!(
            "there are {} rows, expected {}",
            actual.rows.len(),
            expected.rows.len()
        ));
    }
    for (row_index, (actual_row, expected_row)) in
        actual.rows.iter().zip(&expected.rows).enumerate()
    {
        for (index, column) in expected.columns.iter().enumerate() {
            let (actual, expected) = (&actual_row[index], &expected_row[index]);
            if !are_equal(actual, expected, column.sql_type) {
                return Err(format!(
                    "row {row_index}, column {index} is {actual}, expected {expected}"
                ));
            }
        }
    }
    Ok(())
}

fn are_equal(actual: &Datum, expected: &Datum, sql_type: SqlType) -> bool {
    if actual.is_null() || expected.is_null() {
        return actual.is_null() && expected.is_null();
    }
    let expected_text = expected.to_string();
    let is_rounded = sql_type == SqlType::Double
        || expected_text
            .split_once('.')
            .is_some_and(|(_, fraction)| fraction.len() >= MIN_QUOTIENT_SCALE);
    match (
        sql_type,
        actual.cast(SqlType::Double),
        expected.cast(SqlType::Double),
    ) {
        (
            SqlType::Numeric | SqlType::Double,
            Ok(Datum::Double(actual)),
            Ok(Datum::Double(expected)),
        ) if is_rounded => (actual - expected).abs() <= TOLERANCE * expected.abs().max(1.0),
        // Equal values of these types can print differently: 1.0 and 1.00, or 1 day and 24 hours.
        (SqlType::Numeric | SqlType::Interval, ..) => expected
            .cast(sql_type)
            .is_ok_and(|expected| actual.cast(sql_type) == Ok(expected)),
        _ => actual.to_string() == expected_text,
    }
}
