//! Materialized views that are read by name.

use tallyhouse_sql::parse_query_syntax;
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

/// Each definition, and whether its meaning follows from its printed syntax tree and its plan.
const DEFINITIONS: [(&str, bool); 9] = [
    (
        "SELECT port, sum(weight) FROM pipes /* żółć */\nGROUP BY port -- by port",
        true,
    ),
    ("SELECT sum(weight) FROM pipes WHERE size = '20'''", true),
    (
        "SELECT sum(weight) FROM pipes WHERE size = '20''''';",
        false,
    ),
    (
        "SELECT port || '''''', count(*) FROM pipes GROUP BY port",
        false,
    ),
    ("SELECT sum(weight) * length('''''') FROM pipes", false),
    (
        r"SELECT port || 'a\''b', count(*) FROM pipes GROUP BY port",
        false,
    ),
    (r#"SELECT count(*) AS "a""""b" FROM pipes"#, false),
    (
        "SELECT port, - -sum(weight) FROM pipes GROUP BY port",
        false,
    ),
    ("SELECT - -sum(weight) FROM pipes", false),
];

fn create_database(definition: &str) -> ReferenceDatabase {
    let mut database = ReferenceDatabase::default();
    for sql in [
        "CREATE TABLE pipes (port VARCHAR, size VARCHAR, weight INTEGER) WITH (dimensions = 'port', measures = 'weight')",
        "INSERT INTO pipes VALUES ('a', '20''', 3000), ('a', '20''''', 7)",
        &format!("CREATE MATERIALIZED VIEW totals AS {definition}"),
    ] {
        database.run_statement(User::Owner, sql).expect(sql);
    }
    database
}

#[test]
fn a_view_returns_the_rows_of_its_definition() {
    for (sql, _) in DEFINITIONS {
        let mut database = create_database(sql);
        let expected = database.run_statement(User::Owner, sql).unwrap();
        assert_eq!(
            database.run_statement(User::Owner, "SELECT * FROM totals"),
            Ok(expected),
            "{sql}"
        );
    }
}

#[test]
fn a_view_that_was_stored_as_a_printed_syntax_tree_is_right_or_refused() {
    for (sql, is_unambiguous) in DEFINITIONS {
        let mut database = create_database(sql);
        database.views.get_mut("totals").unwrap().sql =
            parse_query_syntax(sql).unwrap().to_string();
        let actual = database.run_statement(User::Owner, "SELECT * FROM totals");
        if is_unambiguous {
            assert_eq!(actual, database.run_statement(User::Owner, sql), "{sql}");
        } else {
            assert_eq!(actual.expect_err(sql).sqlstate, "42P16", "{sql}");
        }
    }
}

#[test]
fn a_view_over_a_view_is_refused() {
    let mut database = create_database(DEFINITIONS[0].0);
    let result = database.run_statement(
        User::Owner,
        "CREATE MATERIALIZED VIEW copy AS SELECT * FROM totals",
    );
    assert_eq!(result.unwrap_err().sqlstate, "0A000");
}

#[test]
fn a_saved_answer_reads_a_printed_view_only_if_it_gives_the_stored_plan() {
    for (sql, is_accepted) in [
        (
            "SELECT port || ''' box', count(*) FROM pipes GROUP BY port",
            true,
        ),
        (r#"SELECT count(*) AS "a""b" FROM pipes"#, true),
        (DEFINITIONS[2].0, false),
    ] {
        let mut database = create_database(sql);
        database.accepts_ambiguous_views = true;
        database.views.get_mut("totals").unwrap().sql =
            parse_query_syntax(sql).unwrap().to_string();
        let expected = is_accepted.then(|| database.run_statement(User::Owner, sql).unwrap());
        let actual = database.run_statement(User::Owner, "SELECT * FROM totals");
        assert_eq!(actual.ok(), expected, "{sql}");
    }
}
