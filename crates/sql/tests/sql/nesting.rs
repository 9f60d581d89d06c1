//! The documented limits on nesting, and the work that a statement can cause before it is planned.

use std::{sync::mpsc, thread, time::Duration};

use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

/// Only work that is exponential in the depth takes this long.
const TIMEOUT: Duration = Duration::from_secs(120);

fn build_nested_query(template: &str, innermost: &str, depth: usize) -> String {
    let nested = (0..depth).fold(innermost.to_owned(), |inner, _| {
        template.replace("{}", &inner)
    });
    format!("SELECT {nested}")
}

/// Returns the SQLSTATE if `sql` fails.
fn run_query(sql: String) -> Result<(), String> {
    let (sender, receiver) = mpsc::channel();
    let message = format!("{sql:.80} did not finish");
    thread::spawn(move || {
        sender
            .send(ReferenceDatabase::default().run_statement(User::Owner, &sql))
            .is_ok()
    });
    let result = receiver.recv_timeout(TIMEOUT).expect(&message);
    result.map(drop).map_err(|failure| failure.sqlstate)
}

#[test]
fn nesting_is_allowed_up_to_the_documented_limits() {
    for (template, innermost, max_depth) in [
        ("({})", "1", 48),
        ("1 + ({})", "1", 48),
        ("1 + 1 * ({})", "1", 48),
        ("true AND ({})", "true", 48),
        ("abs({})", "1", 48),
        ("(SELECT {})", "1", 48),
        ("* FROM (SELECT {}) t", "1", 48),
        ("position('1' IN {}::text)", "1", 48),
        ("CASE WHEN true THEN {} END", "1", 128),
        ("NOT {}", "true", 128),
    ] {
        let run = |depth| run_query(build_nested_query(template, innermost, depth));
        assert_eq!(run(max_depth), Ok(()), "{template}");
        assert_eq!(run(max_depth + 1), Err("54000".into()), "{template}");
        assert!(run(800).is_err(), "{template}");
    }
}

#[test]
fn malformed_nested_expressions_fail_without_exponential_backtracking() {
    for template in [
        "position({})",
        "position({}, 1)",
        "pg_catalog.position({})",
        "cast({})",
        "ceil({}, 1, 2)",
        "extract({})",
        "overlay({})",
        "substring({}, 1, 2, 3)",
        "convert({})",
        "array[{}",
        "exists({})",
        "CASE {}",
        "1 IN ((SELECT {}) + 1)",
        "* FROM ((SELECT {}) a CROSS JOIN (SELECT 1) b)",
    ] {
        for (innermost, depth) in [("missing", 24), ("missing", 47), ("1 +", 24)] {
            assert!(
                run_query(build_nested_query(template, innermost, depth)).is_err(),
                "{template}"
            );
        }
    }
    assert!(run_query(format!("SELECT * FROM {}t", "(".repeat(48))).is_err());
}

#[test]
fn long_key_lists_are_refused() {
    let keys = ["a"; 5000].join(", ");
    for sql in [
        format!("SELECT a FROM (VALUES (1)) t (a) GROUP BY {keys}"),
        format!("SELECT DISTINCT ON ({keys}) a FROM (VALUES (1)) t (a)"),
    ] {
        assert_eq!(run_query(sql), Err("54000".into()));
    }
}

#[test]
fn the_limit_on_keys_applies_to_each_grouping_set() {
    let keys = Vec::from_iter((0..70).map(|index| format!("a + {index}"))).join(", ");
    let sets = vec![format!("({keys})"); 64].join(", ");
    let sql = format!("SELECT count(*) FROM (VALUES (1)) t (a) GROUP BY GROUPING SETS ({sets})");
    assert_eq!(run_query(sql), Ok(()));
}

#[test]
fn joins_without_conditions_do_not_overflow_the_stack() {
    for count in [127, 2_000, 100_000] {
        let sql = format!("SELECT 1 FROM t{}", " JOIN t".repeat(count));
        let mut database = ReferenceDatabase::default();
        database
            .run_statement(User::Owner, "CREATE TABLE t (x INT)")
            .unwrap();
        database.run_statement(User::Owner, &sql).unwrap_err();
    }
}
