//! The answers that a statement requests, each of which a buyer pays for.

use std::collections::HashSet;

use futures::executor::block_on;
use tallyhouse_primitives::Identity;
use tallyhouse_sql::{Statement, parse_statement};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

fn create_database() -> ReferenceDatabase {
    let mut database = ReferenceDatabase::default();
    for sql in [
        "CREATE TABLE t (port VARCHAR, firm VARCHAR) WITH (dimensions = 'port, firm')",
        "INSERT INTO t VALUES ('a', 'x'), ('a', 'x'), ('b', 'x')",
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
    let mut database = create_database();
    let sql = "SELECT sum(count(*)) OVER (), sum(count(*)) OVER (PARTITION BY firm) FROM t GROUP BY port, firm";
    let Ok(Statement::Query(query)) = parse_statement(sql) else {
        panic!("{sql} is not a query")
    };
    let explanation =
        block_on(query.explain(&database.get_catalog(User::Buyer), &database.bindings)).unwrap();
    assert!(database.executed_plans.lock().is_empty());
    assert_eq!(explanation.plans.len(), 3);

    database.run_statement(User::Buyer, sql).unwrap();
    let listed: HashSet<_> = explanation.plans.iter().map(|(_, plan)| plan).collect();
    assert_eq!(listed, database.executed_plans.lock().iter().collect());
}
