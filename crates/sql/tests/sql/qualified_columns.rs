//! Releases before 0.3.0 ignored the namespace of a column, and saved answers to such queries.

use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

/// Returns the first value or the SQLSTATE.
fn query_value(format_version: u16, sql: &str) -> Result<String, String> {
    let mut database = ReferenceDatabase::default();
    database.format_version = Some(format_version);
    for sql in ["CREATE TABLE t (k INTEGER)", "INSERT INTO t VALUES (1)"] {
        database.run_statement(User::Owner, sql).unwrap();
    }
    match database.run_statement(User::Owner, sql) {
        Ok(output) => Ok(output.rows[0][0].to_string()),
        Err(failure) => Err(failure.sqlstate),
    }
}

#[test]
fn an_alias_may_have_a_namespace_before_format_3() {
    for sql in [
        "SELECT public.v.k FROM t v",
        "SELECT public.v.* FROM t v",
        "WITH v AS (SELECT k FROM t) SELECT public.v.k FROM v",
        "SELECT public.v.k FROM (SELECT 1 AS k) v UNION SELECT k FROM t",
    ] {
        assert_eq!(query_value(1, sql), Ok("1".into()), "{sql}");
        assert_eq!(query_value(2, sql), Ok("1".into()), "{sql}");
        assert_eq!(query_value(3, sql), Err("42P01".into()), "{sql}");
    }
}

#[test]
fn a_namespace_selects_its_table_in_every_format() {
    let sql = "SELECT (SELECT public.t.k FROM (SELECT 7 AS k) t) FROM t";
    for format_version in 1..=3 {
        assert_eq!(query_value(format_version, sql), Ok("1".into()));
    }
}
