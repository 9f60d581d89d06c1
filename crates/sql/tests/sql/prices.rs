//! The answers that a statement requests, each of which a buyer pays for.

use std::collections::HashSet;

use futures::executor::block_on;
use tallyhouse_primitives::Identity;
use tallyhouse_sql::{Statement, parse_statement};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

fn create_database() -> ReferenceDatabase {
    let mut database = ReferenceDatabase::default();
    for sql in [
        "CREATE TABLE t (port VARCHAR, firm VARCHAR, id INT) WITH (identifiers = 'id', dimensions = 'port, firm')",
        "INSERT INTO t (port, firm) VALUES ('a', 'x'), ('a', 'x'), ('b', 'x')",
        "GRANT AGGREGATE ON t TO PUBLIC WITH (all_options = true, min_group_size = 2)",
    ] {
        database.run_statement(User::Owner, sql).unwrap();
    }
    database
}

#[test]
fn two_spellings_of_a_table_share_one_answer() {
    let (mut database, owner) = (create_database(), Identity([7; 32]));
    let sql = format!("SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM \"{owner}\".t)");
    database.run_statement(User::Buyer, &sql).unwrap();
    assert_eq!(database.executed_plans.lock().len(), 1);
}

#[test]
fn explain_lists_the_proofs_of_totals() {
    check_listed_plans(
        "SELECT sum(count(*)) OVER (), sum(count(*)) OVER (PARTITION BY firm) FROM t GROUP BY port, firm",
        3,
    );
    check_listed_plans(
        "SELECT avg(n) FROM (SELECT count(*) AS n FROM t GROUP BY id) totals",
        1,
    );
}

/// Checks that `EXPLAIN` lists the plans that the buyer's `sql` executes.
fn check_listed_plans(sql: &str, plan_count: usize) {
    let mut database = create_database();
    let Ok(Statement::Query(query)) = parse_statement(sql) else {
        panic!("{sql} is not a query")
    };
    let explanation =
        block_on(query.explain(&database.get_catalog(User::Buyer), &database.bindings)).unwrap();
    assert!(database.executed_plans.lock().is_empty());
    assert_eq!(explanation.plans.len(), plan_count);

    database.run_statement(User::Buyer, sql).unwrap();
    let listed: HashSet<_> = explanation.plans.iter().map(|(_, plan)| plan).collect();
    assert_eq!(listed, database.executed_plans.lock().iter().collect());
}
