//! Queries that exceed the limits of one plan, such as `LIMIT` over the rows of a large table.

use futures::executor::block_on;
use tallyhouse_sql::{Catalog, TableName};
use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};

const ROW_COUNT: usize = 18_000;

/// Three rows share each time, and one row in 1,000 has none.
fn format_row(id: usize) -> String {
    let (day, minute) = (1 + id % 20, id / 60);
    match id % 1_000 {
        0 => format!("({id}, NULL)"),
        _ => format!(
            "({id}, '2024-01-{day:02} {}:{}:07')",
            minute / 60,
            minute % 60
        ),
    }
}

#[test]
fn limits_in_time_order_read_few_rows_and_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let rows = Vec::from_iter((0..ROW_COUNT).map(format_row)).join(", ");
    for (table, time_type, max_row_count) in [
        ("times", "TIMESTAMP", 120),
        ("zoned", "TIMESTAMPTZ", 120),
        ("dates", "DATE", 2_000),
    ] {
        for sql in [
            format!(
                "CREATE TABLE {table} (id INTEGER NOT NULL, at {time_type}) WITH (time_column = 'at')"
            ),
            format!("INSERT INTO {table} VALUES {rows}"),
        ] {
            database.run_statement(User::Owner, &sql).unwrap();
            oracle.run_statement(User::Owner, &sql).unwrap();
        }
        for template in [
            "SELECT * FROM $ ORDER BY at, id LIMIT 10",
            "SELECT id FROM $ ORDER BY at DESC, id LIMIT 5",
            "SELECT id FROM $ ORDER BY at DESC, id LIMIT 5 OFFSET 16",
            "SELECT at AS t, -id FROM $ WHERE id % 7 = 3 ORDER BY t DESC NULLS LAST, 2 LIMIT 100",
            "SELECT * FROM $ WHERE id < 50 ORDER BY at, id LIMIT 1000",
            "SELECT * FROM $ ORDER BY at NULLS FIRST, id FETCH FIRST 18 ROWS ONLY",
            "SELECT * FROM $ ORDER BY at LIMIT 0",
            "SELECT count(*) FROM (SELECT id, at FROM $ LIMIT 33) AS sample",
            "SELECT count(*) FROM ((SELECT id FROM $ LIMIT 40) UNION (SELECT id FROM $ LIMIT 40 OFFSET 40)) AS pages",
        ] {
            let sql = template.replace('$', table);
            database.executed_plans.lock().clear();
            let actual = database.run_statement(User::Owner, &sql).unwrap();
            let expected = oracle.run_statement(User::Owner, &sql).unwrap();
            assert_eq!(compare_outputs(&actual, &expected), Ok(()), "{sql}");

            // The last plan reads the rows.
            let plan = database.executed_plans.lock().pop();
            assert_eq!(plan.is_none(), sql.ends_with("LIMIT 0"), "{sql}");
            let Some(plan) = plan else { continue };
            let read_count = block_on(database.get_catalog(User::Owner).execute_plan(
                &TableName {
                    namespace: None,
                    name: table.into(),
                },
                &plan,
            ))
            .unwrap()
            .result
            .rows
            .len();
            assert!(read_count <= max_row_count, "{sql} reads {read_count} rows");
        }
    }
}

#[test]
fn only_an_arrow_column_is_limited_to_2_gib_of_text() {
    let rows = Vec::from_iter((0..200).map(|index| format!("({index})"))).join(", ");
    let text = "x".repeat(60_000);
    let sql = format!("SELECT '{text}' FROM (VALUES {rows}) a, (VALUES {rows}) b");
    let result = ReferenceDatabase::default().run_statement(User::Owner, &sql);
    let error = result.unwrap().to_record_batch().unwrap_err();
    assert_eq!(error.state.to_code(), "54000");
}

#[test]
fn a_case_that_exceeds_the_limits_of_a_plan_is_evaluated_locally() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let rows = (0..100).map(|index| format!("('p{}', {}, {})", index % 5, index * 7, index % 50));
    for sql in [
        "CREATE TABLE loads (port VARCHAR, w INTEGER, v INTEGER) WITH (dimensions = 'port')".into(),
        format!(
            "INSERT INTO loads VALUES {}",
            Vec::from_iter(rows).join(", ")
        ),
    ] {
        database.run_statement(User::Owner, &sql).unwrap();
        oracle.run_statement(User::Owner, &sql).unwrap();
    }
    for branch_count in [45, 65] {
        let branches = (0..branch_count).map(|index| {
            format!(
                "WHEN w < {} AND v > {} THEN {index} ",
                index * 10,
                index % 9
            )
        });
        let case = format!("CASE {} ELSE -1 END", String::from_iter(branches));
        for template in [
            "SELECT port, sum($), avg(w), count(*) FROM loads GROUP BY 1 ORDER BY 1",
            "SELECT $, count(DISTINCT port) FROM loads GROUP BY 1 ORDER BY 1",
            "SELECT max($) FROM loads JOIN (VALUES ('p1'), ('p2')) p (port) USING (port)",
            "SELECT w FROM loads WHERE $ > 3 AND port = 'p1' ORDER BY 1",
            "SELECT count(*), sum(w) FROM loads WHERE $ > 100",
        ] {
            let sql = template.replace('$', &case);
            let actual = database.run_statement(User::Owner, &sql).expect(template);
            let expected = oracle.run_statement(User::Owner, &sql).unwrap();
            assert_eq!(compare_outputs(&actual, &expected), Ok(()), "{template}");
        }
    }
}

#[test]
fn a_variance_that_exceeds_the_arithmetic_of_a_plan_is_refused_as_unsupported() {
    let mut database = ReferenceDatabase::default();
    for sql in [
        "CREATE TABLE fees (narrow DECIMAL(30, 5), wide DECIMAL(38, 5)) WITH (measures = 'narrow, wide')",
        "INSERT INTO fees VALUES (1, 1), (3, 3)",
        "GRANT AGGREGATE ON fees TO PUBLIC WITH (exact = true, min_group_size = 2)",
    ] {
        database.run_statement(User::Owner, sql).expect(sql);
    }
    let mut query_variance = |user, column| {
        let sql = format!("SELECT var_pop({column})::int FROM fees");
        let result = database.run_statement(user, &sql);
        result.map_or_else(
            |error| error.sqlstate,
            |output| output.rows[0][0].to_string(),
        )
    };
    assert_eq!(query_variance(User::Owner, "wide"), "1");
    assert_eq!(query_variance(User::Buyer, "narrow"), "1");
    assert_eq!(query_variance(User::Buyer, "wide"), "0A000");
}
