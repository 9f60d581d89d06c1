//! Grouping sets with expressions that differ only in casts have PostgreSQL's result, or are refused.

use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};

/// PostgreSQL takes the two of each pair for one key and the binder for two, or the other way round.
const AMBIGUOUS_PAIRS: [[&str; 2]; 12] = [
    ["v", "v::text"],
    ["v", "v::varchar(12)"],
    ["v", "v::varchar"],
    ["v::text", "v::varchar"],
    ["i::text", "i::varchar"],
    ["d", "d::numeric"],
    ["d", "d::numeric(12,2)"],
    ["d + 1", "d::numeric + 1"],
    ["lower(v)", "lower(v::varchar(12))"],
    ["i::numeric(5,1)", "i::numeric(5,1)::numeric(5,1)"],
    ["v::varchar(3)", "v::varchar(3)::varchar(3)"],
    ["v::varchar(3)", "left(v, 3)"],
];
const CLEAR_PAIRS: [[&str; 2]; 8] = [
    ["d", "d::numeric(10,0)"],
    ["v", "v::varchar(2)"],
    ["v", "left(v, 12)"],
    ["i", "i::int"],
    ["i", "i::text"],
    ["i + d", "i::numeric + d"],
    ["i::text", "CAST(t.i AS text)"],
    ["d::numeric(9,1)", "d::decimal(9,1)"],
];

#[test]
fn keys_that_differ_only_in_casts_match_postgresql_or_are_refused() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    for sql in [
        "CREATE TABLE t (v VARCHAR(12), d DECIMAL(12,2), i INTEGER)",
        "INSERT INTO t VALUES ('Abcd', 1.5, 3)",
    ] {
        database.run_statement(User::Owner, sql).expect(sql);
        oracle.run_statement(User::Owner, sql).expect(sql);
    }
    let mut failures = Vec::new();
    let mut check_query = |items: &str, source: &str, keys: &str, may_be_refused: bool| {
        let sql = format!(
            "SELECT * FROM (SELECT {items} FROM {source} GROUP BY {keys} OFFSET 0) s (a, b) ORDER BY 1, 2"
        );
        let expected = oracle.run_statement(User::Owner, &sql).expect(&sql);
        let outcome = match database.run_statement(User::Owner, &sql) {
            // Of two select items with equal values, the second reports the precision of the first.
            Ok(mut actual) => {
                actual.columns[1].numeric_modifier = expected.columns[1].numeric_modifier;
                compare_outputs(&actual, &expected).map_err(|x| x.to_string())
            }
            Err(failure) if may_be_refused && failure.message.contains("only in casts") => Ok(()),
            Err(failure) => Err(failure.message),
        };
        failures.extend(outcome.err().map(|cause| format!("{sql}: {cause}")));
    };
    for (pairs, is_ambiguous) in [(&AMBIGUOUS_PAIRS[..], true), (&CLEAR_PAIRS, false)] {
        for [first, second] in pairs.iter().flat_map(|&[x, y]| [[x, y], [y, x]]) {
            let items = format!("{first}, {second}");
            check_query(&items, "t", &format!("ROLLUP ({items})"), is_ambiguous);
            check_query(&items, "t", &format!("ROLLUP (1, {second})"), is_ambiguous);
            check_query(
                &items,
                "t",
                &format!("v, d, i, ROLLUP ({first})"),
                is_ambiguous,
            );
            check_query(
                &items,
                "t",
                &format!("ROLLUP (1, 2) HAVING {second} IS NULL"),
                is_ambiguous,
            );
            let columns = format!("(SELECT {items} FROM t) t (x, y)");
            check_query("x, y", &columns, "ROLLUP (x, y) HAVING y IS NULL", false);
        }
    }
    check_query(
        "d::text, d::varchar",
        "t",
        "CUBE (d::numeric(12,2), d::text)",
        true,
    );
    check_query(
        "left(v, 2)::text, v::text",
        "t",
        "ROLLUP (left(v, 2), v)",
        false,
    );
    check_query(
        "d::numeric(12,2), v::varchar(12)",
        "t",
        "ROLLUP (d, v)",
        false,
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
