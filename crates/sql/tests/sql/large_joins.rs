//! A `SELECT` holder's choice between a proved join and reading one side.

use std::sync::Arc;

use futures::executor::block_on;
use tallyhouse_plan::QueryPlan;
use tallyhouse_schema::{RowBatch, Value};
use tallyhouse_sql::{
    Bindings, Catalog, PlanOutput, SqlError, Statement, TableInfo, TableName, parse_statement,
};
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

/// Describes each table as one that has had a `DELETE`.
struct RetractedCatalog<C>(C);

impl<C: Catalog<Error = SqlError>> Catalog for RetractedCatalog<C> {
    type Error = SqlError;

    async fn get_table(&self, name: &TableName) -> Result<Arc<TableInfo>, SqlError> {
        let mut table = self.0.get_table(name).await?;
        Arc::make_mut(&mut table).has_retractions = true;
        Ok(table)
    }

    async fn execute_plan(
        &self,
        name: &TableName,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, SqlError> {
        self.0.execute_plan(name, plan).await
    }
}

#[test]
fn the_extreme_of_a_joined_subquery_after_a_delete_needs_format_5() {
    let sql = "SELECT count(*) FROM t JOIN (SELECT id, max(x) AS m FROM t GROUP BY 1) s USING (id) WHERE m > 5";
    let Ok(Statement::Query(query)) = parse_statement(sql) else {
        panic!("{sql} is no query");
    };
    let [earlier, current] = [4, 5].map(|format_version| {
        let mut database = ReferenceDatabase::default();
        database.format_version = Some(format_version);
        for sql in [
            "CREATE TABLE t (id INTEGER, x INTEGER) WITH (identifiers = 'id', measures = 'x')",
            "GRANT AGGREGATE ON t TO PUBLIC WITH (all_options = true, join_columns = 'id')",
        ] {
            database.run_statement(User::Owner, sql).expect(sql);
        }
        let catalog = RetractedCatalog(database.get_catalog(User::Buyer));
        block_on(query.explain(&catalog, &Bindings::default())).map(drop)
    });
    let refusal = earlier.unwrap_err();
    assert!(
        refusal
            .message
            .contains("which has deleted or updated rows"),
        "{refusal}"
    );
    assert_eq!(current, Ok(()));
}
