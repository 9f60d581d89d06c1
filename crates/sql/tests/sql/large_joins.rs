//! A `SELECT` holder's choice between a proved join and reading one side.

use tallyhouse_schema::{RowBatch, Value};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

const ROW_COUNT: i128 = 140_000;

#[test]
fn a_join_is_proved_only_if_reading_a_side_would_take_many_rows() {
    let mut database = ReferenceDatabase::default();
    let definition = "CREATE TABLE t (id BIGINT, parent BIGINT, note VARCHAR)";
    database.run_statement(User::Owner, definition).unwrap();
    let build_column = |get_value: fn(i128) -> Value| (0..ROW_COUNT).map(get_value).collect();
    let columns = vec![
        build_column(Value::Integer),
        build_column(|id| Value::Integer(id / 2)),
        build_column(|id| Value::Text(format!("{:040}", id % 2))),
    ];
    database.append_batch("t", &RowBatch { columns }).unwrap();
    let (join, long_text) = ("FROM t a JOIN t b ON a.parent = b.id", format!("{:040}", 0));
    for (sql, expected, has_join) in [
        (
            format!("SELECT count(*) {join} WHERE b.id >= 5"),
            "139990",
            true,
        ),
        (
            format!("SELECT count(*) {join} WHERE b.id < 5"),
            "10",
            false,
        ),
        (
            format!("SELECT b.note {join} GROUP BY 1 ORDER BY 1"),
            &long_text,
            true,
        ),
        // In the order of its tables, this would be a cross product of 14 million rows.
        (
            "SELECT count(*) FROM t a, t b, t c \
             WHERE a.parent = c.parent AND c.id = b.parent AND b.id < 200 AND c.id < 100"
                .into(),
            "400",
            false,
        ),
        // The summand exceeds the limit of a join.
        (
            format!("SELECT sum(a.id::numeric * a.id * b.id) {join} WHERE a.id < 4"),
            "13",
            false,
        ),
    ] {
        let output = database.run_statement(User::Owner, &sql).unwrap();
        let plans = std::mem::take(&mut *database.executed_plans.lock());
        assert_eq!(output.rows[0][0].to_string(), expected, "{sql}");
        assert_eq!(
            plans.iter().any(|x| x.get_join().is_some()),
            has_join,
            "{sql}"
        );
    }
}

#[test]
fn a_buyer_joins_on_a_text_dimension_that_is_not_null() {
    check_joins_on_dimension("VARCHAR", ["'w'", "'x'", "'y'", "'z'"]);
}

#[test]
fn a_buyer_joins_on_a_number_dimension_that_is_not_null() {
    check_joins_on_dimension("INTEGER", ["5", "6", "7", "8"]);
    check_joins_on_dimension("INTEGER", ["9", "-3", "0", "4"]);
    check_joins_on_dimension("INTEGER", ["-7", "2", "4", "0"]);
}

fn check_joins_on_dimension(sql_type: &str, [w, x, y, z]: [&str; 4]) {
    let mut database = ReferenceDatabase::default();
    for (table, rows) in [
        ("s", format!("(1, {x}), (1, {y}), (2, {y}), (3, {z})")),
        (
            "i",
            format!("(1, {y}), (2, {x}), (2, {y}), (2, {y}), (3, {w})"),
        ),
    ] {
        for sql in [
            format!(
                "CREATE TABLE {table} (id INTEGER NOT NULL, firm {sql_type} NOT NULL) WITH (identifiers = 'id', dimensions = 'firm')"
            ),
            format!("INSERT INTO {table} VALUES {rows}"),
            format!(
                "GRANT AGGREGATE ON {table} TO PUBLIC WITH (all_options = true, min_group_size = 1, join_columns = 'id, firm')"
            ),
        ] {
            database.run_statement(User::Owner, &sql).unwrap();
        }
    }
    for (rows, expected) in [
        ("JOIN i USING (id, firm)", "3"),
        ("LEFT JOIN i USING (id, firm)", "5"),
        ("LEFT JOIN i USING (firm, id) WHERE i.firm IS NULL", "2"),
        (
            "WHERE EXISTS (SELECT FROM i WHERE i.id = s.id AND i.firm = s.firm)",
            "2",
        ),
        (
            "WHERE NOT EXISTS (SELECT FROM i WHERE i.firm = s.firm AND i.id = s.id)",
            "2",
        ),
    ] {
        let sql = format!("SELECT count(*) FROM s {rows}");
        let output = database.run_statement(User::Buyer, &sql).expect(&sql);
        assert_eq!(output.rows[0][0].to_string(), expected, "{sql}");
    }
}
