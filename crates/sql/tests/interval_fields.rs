//! `extract` from aggregates of intervals, and counts of functions that cannot fail.

use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

const AVERAGE: &str = "SELECT extract(minute FROM avg(b - a)) FROM calls";
const MEDIAN: &str =
    "SELECT extract(minute FROM percentile_cont(0.5) WITHIN GROUP (ORDER BY b - a)) FROM calls";

/// The average and the median are `1 day -00:05:00`, whose length alone would give 55 minutes.
fn create_database(grant_option: &str) -> ReferenceDatabase {
    let mut database = ReferenceDatabase::default();
    for sql in [
        "CREATE TABLE calls (port VARCHAR, w INTEGER, a TIMESTAMP, b TIMESTAMP) WITH (dimensions = 'port', measures = 'w')",
        "INSERT INTO calls VALUES ('x', -1, '2026-01-01', '2026-01-03'), ('x', 0, '2026-01-01 00:10', '2026-01-01')",
        &format!(
            "GRANT AGGREGATE ON calls TO PUBLIC WITH ({grant_option} = true, min_group_size = 2)"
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
