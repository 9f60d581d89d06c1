//! `extract` from aggregates of intervals, and counts of functions that cannot fail.

use tallyhouse_plan::PolicyViolation;
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

const AVERAGE: &str = "SELECT extract(minute FROM avg(b - a)) FROM calls";
const ROUNDED_AVERAGE: &str = "SELECT avg(b - a) FROM calls WHERE port = 'y'";
const MEDIAN: &str =
    "SELECT extract(minute FROM percentile_cont(0.5) WITHIN GROUP (ORDER BY b - a)) FROM calls";

/// The average and the median are `1 day -00:05:00`, whose length alone would give 55 minutes.
fn create_database(grant_option: &str) -> ReferenceDatabase {
    create_database_in_format(grant_option, None)
}

fn create_database_in_format(grant_option: &str, format_version: Option<u16>) -> ReferenceDatabase {
    let mut database = ReferenceDatabase::default();
    database.format_version = format_version;
    for sql in [
        "CREATE TABLE calls (port VARCHAR, w INTEGER, a TIMESTAMP, b TIMESTAMP) WITH (dimensions = 'port', measures = 'w')",
        "INSERT INTO calls VALUES ('x', -1, '2026-01-01', '2026-01-03'), ('x', 0, '2026-01-01 00:10', '2026-01-01')",
        &format!(
            "GRANT AGGREGATE ON calls TO PUBLIC WITH (exact = true, {grant_option} = true, min_group_size = 2)"
        ),
    ] {
        database.run_statement(User::Owner, sql).expect(sql);
    }
    database
}

fn query_value(database: &mut ReferenceDatabase, user: User, sql: &str) -> String {
    database.run_statement(user, sql).expect(sql).rows[0][0].to_string()
}

#[test]
fn a_view_extracts_a_field_of_an_average() {
    let mut database = create_database("all_options");
    let sql = format!("CREATE MATERIALIZED VIEW dwell AS {AVERAGE}");
    database.run_statement(User::Owner, &sql).unwrap();
    for user in [User::Owner, User::Buyer] {
        assert_eq!(
            query_value(&mut database, user, "SELECT * FROM dwell"),
            "-5"
        );
        let plan = database.executed_plans.lock().pop().unwrap();
        let stored = &database.views["dwell"].plan.aggregates;
        assert!(
            plan.aggregates
                .iter()
                .all(|aggregate| stored.contains(aggregate))
        );
    }
}

#[test]
fn a_field_of_an_average_is_denied_if_the_grant_allows_only_its_length() {
    let result = create_database("arithmetic").run_statement(User::Buyer, AVERAGE);
    assert_eq!(result.unwrap_err().sqlstate, "42501");
}

/// Adds seven durations, one of which is a day and four seconds.
fn insert_rounded_durations(database: &mut ReferenceDatabase) {
    let sql = format!(
        "INSERT INTO calls VALUES ('y', 0, '2026-01-01', '2026-01-02 00:00:04'){}",
        ", ('y', 0, '2026-01-01', '2026-01-01')".repeat(6)
    );
    database.run_statement(User::Owner, &sql).unwrap();
}

fn query_rounded_average(grant_option: &str) -> String {
    let mut database = create_database(grant_option);
    insert_rounded_durations(&mut database);
    query_value(&mut database, User::Buyer, ROUNDED_AVERAGE)
}

#[test]
fn a_buyer_gets_the_rounding_of_postgresql() {
    assert_eq!(query_rounded_average("all_options"), "03:25:43.428572");
}

/// Saved answers of format 3 have such plans.
#[test]
fn a_grant_without_rounding_allows_the_exact_mean_in_format_3() {
    let mut database = create_database_in_format("arithmetic", Some(3));
    insert_rounded_durations(&mut database);
    assert_eq!(
        query_value(&mut database, User::Buyer, ROUNDED_AVERAGE),
        "03:25:43.428571"
    );
}

#[test]
fn an_average_age_proves_its_days_only_from_format_4() {
    let sql = "SELECT avg(timestamp '2026-02-01 03:00' - b) FROM calls";
    for (format_version, aggregate_count) in [(3, 2), (4, 3)] {
        let mut database = create_database_in_format("all_options", Some(format_version));
        assert_eq!(
            query_value(&mut database, User::Buyer, sql),
            "30 days 03:00:00"
        );
        let plans = database.executed_plans.lock();
        assert_eq!(plans[0].aggregates.len(), aggregate_count);
    }
    let result = create_database("arithmetic").run_statement(User::Buyer, sql);
    let options = "(measure_thresholds = true, min_max = true, time_granularity = '1 seconds')";
    let denial = result.unwrap_err();
    assert!(denial.message.contains(options), "{denial}");
}

#[test]
fn a_denied_average_names_the_grant_that_gives_the_rounding_of_postgresql() {
    let mut database = create_database("arithmetic");
    insert_rounded_durations(&mut database);
    let denial = database
        .run_statement(User::Buyer, ROUNDED_AVERAGE)
        .unwrap_err();
    assert_eq!(denial.sqlstate, "42501");
    assert!(denial.message.contains("extract(epoch FROM"), "{denial}");
    assert!(database.executed_plans.lock().is_empty());
    let sql = "SELECT round(avg(extract(epoch FROM b - a)), 7) FROM calls WHERE port = 'y'";
    assert_eq!(
        query_value(&mut database, User::Buyer, sql),
        "12343.4285714"
    );
    let (_, grant) = denial
        .message
        .split_once(PolicyViolation::STATEMENT_PREFIX)
        .unwrap();
    database.run_statement(User::Owner, grant).unwrap();
    assert_eq!(
        query_value(&mut database, User::Buyer, ROUNDED_AVERAGE),
        "03:25:43.428572"
    );
}

#[test]
fn a_total_of_intervals_includes_withheld_groups() {
    let mut database = create_database("all_options");
    let sql = "INSERT INTO calls VALUES ('y', 0, '2026-01-01', '2026-01-03')";
    database.run_statement(User::Owner, sql).unwrap();
    for (total, expected) in [
        ("sum(sum(b - a)) OVER () / 2", "2 days -00:05:00"),
        ("extract(day FROM sum(sum(b - a)) OVER ())", "4"),
    ] {
        let sql = format!("SELECT {total} FROM calls GROUP BY port");
        assert_eq!(query_value(&mut database, User::Buyer, &sql), expected);
    }
    for (total, expected) in [
        ("sum(v) / 2", "2 days -00:05:00"),
        ("avg(v)", "2 days -00:05:00"),
        ("extract(day FROM sum(v))", "4"),
    ] {
        let sql = format!(
            "SELECT {total} FROM (SELECT sum(b - a) AS v FROM calls WHERE a IS NOT NULL AND b IS NOT NULL GROUP BY port) s"
        );
        assert_eq!(query_value(&mut database, User::Buyer, &sql), expected);
    }
}

#[test]
fn a_buyer_extracts_a_field_of_a_median() {
    let mut database = create_database("all_options");
    for user in [User::Owner, User::Buyer] {
        assert_eq!(query_value(&mut database, user, MEDIAN), "-5");
    }
}

#[test]
fn a_buyer_counts_functions_that_cannot_fail() {
    let mut database = create_database("all_options");
    for sql in [
        "SELECT count(w ^ 2) FROM calls",
        "SELECT count(a AT TIME ZONE p.zone) FROM calls JOIN (VALUES ('x', 'Asia/Tokyo')) p (port, zone) USING (port)",
    ] {
        assert_eq!(query_value(&mut database, User::Buyer, sql), "2");
    }
}

#[test]
fn a_negated_interval_has_the_plan_of_a_product_in_format_1() {
    let mut database = ReferenceDatabase::default();
    database.format_version = Some(1);
    let sql = "CREATE TABLE calls (a TIMESTAMP, b TIMESTAMP)";
    database.run_statement(User::Owner, sql).unwrap();
    let [negation, product] = ["-(a - b)", "(a - b) * -1"].map(|duration| {
        query_value(
            &mut database,
            User::Owner,
            &format!("SELECT sum({duration}) FROM calls"),
        );
        database.executed_plans.lock().pop().unwrap()
    });
    assert_eq!(negation, product);
}

#[test]
fn the_text_of_an_old_view_is_checked_by_a_plan_without_a_day_sum() {
    let definition = "SELECT avg(b - a) FROM calls WHERE ship = 'O''Hare'";
    let [old_database, mut database] = [2, 3].map(|format_version| {
        let mut database = ReferenceDatabase::default();
        database.format_version = Some(format_version);
        for sql in [
            "CREATE TABLE calls (ship VARCHAR, a TIMESTAMP, b TIMESTAMP)",
            &format!("CREATE MATERIALIZED VIEW dwell AS {definition}"),
        ] {
            database.run_statement(User::Owner, sql).expect(sql);
        }
        database
    });
    database.views = old_database.views;
    database.views.get_mut("dwell").unwrap().sql = definition.into();
    let value = query_value(&mut database, User::Owner, "SELECT * FROM dwell");
    assert_eq!(value, "NULL");
}

#[test]
fn rounding_is_exact_in_answers_that_fill_max_cells() {
    let median = "percentile_cont(0.5) WITHIN GROUP (ORDER BY b - a)";
    for (aggregate, max_cells) in [("avg(b - a)", 2), (median, 2), (median, 1)] {
        let mut database = create_database(&format!("max_cells = {max_cells}, all_options"));
        let sql = format!("SELECT {aggregate} FROM calls");
        let value = query_value(&mut database, User::Buyer, &sql);
        assert_eq!(value, "1 day -00:05:00");
    }
    let average = query_rounded_average("max_cells = 2, all_options");
    assert_eq!(average, "03:25:43.428572");
}

#[test]
fn a_plan_is_split_only_if_its_rounding_columns_exceed_max_cells() {
    let sql = "SELECT avg(b - a) FROM calls GROUP BY port";
    for (max_cells, expected_count) in [(4, Some(1)), (3, Some(2)), (2, None)] {
        let mut database = create_database(&format!("max_cells = {max_cells}, all_options"));
        let insert = "INSERT INTO calls VALUES ('y', 0, '2026-01-01', '2026-01-03')";
        database.run_statement(User::Owner, insert).unwrap();
        let result = database.run_statement(User::Buyer, sql);
        let plan_count = result.ok().map(|_| database.executed_plans.lock().len());
        assert_eq!(plan_count, expected_count, "max_cells = {max_cells}");
    }
}

#[test]
fn rounding_is_exact_for_percentiles_that_fill_a_plan() {
    let mut database = create_database("all_options");
    let percentiles = (1..100)
        .map(|percent| format!("percentile_cont(0.{percent:02}) WITHIN GROUP (ORDER BY b - a)"));
    let sql = format!(
        "SELECT {} FROM calls",
        Vec::from_iter(percentiles).join(", ")
    );
    for user in [User::Owner, User::Buyer] {
        let rows = database.run_statement(user, &sql).unwrap().rows;
        assert_eq!(rows[0][49].to_string(), "1 day -00:05:00");
    }
}
