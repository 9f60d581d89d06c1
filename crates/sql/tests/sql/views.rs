//! Materialized views that are read by name.

use std::sync::Arc;

use futures::executor::block_on;
use tallyhouse_plan::{QueryPlan, ViewDefinition};
use tallyhouse_schema::{ColumnChange, TableSchema};
use tallyhouse_sql::{
    Catalog, NamedRelation, PlanOutput, SqlError, SqlState, Statement, TableInfo, TableName,
    parse_query_syntax, parse_statement,
};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

use crate::plans::parse_query;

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

/// An empty table with each of its schemas, and the view `totals`.
struct AlteredTable {
    schemas: Vec<TableSchema>,
    view: Option<ViewDefinition>,
}

impl Catalog for AlteredTable {
    type Error = SqlError;

    async fn get_table(&self, _: &TableName) -> Result<Arc<TableInfo>, SqlError> {
        Ok(TableInfo::new(self.schemas.last().unwrap().clone()).into())
    }

    async fn get_relation(&self, name: &TableName) -> Result<NamedRelation, SqlError> {
        match name.name.as_str() {
            "totals" => Ok(NamedRelation::View(self.view.clone().unwrap().into())),
            _ => self.get_table(name).await.map(NamedRelation::Table),
        }
    }

    async fn list_earlier_schemas(&self, _: &TableName) -> Result<Vec<TableSchema>, SqlError> {
        Ok(self.schemas[..self.schemas.len() - 1].to_vec())
    }

    async fn execute_plan(
        &self,
        _: &TableName,
        _: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, SqlError> {
        Ok(Arc::default())
    }
}

#[test]
fn a_view_without_a_schema_version_is_refused_only_if_it_has_two_readings() {
    let sql = "CREATE TABLE t (id INT NOT NULL, fee INT, teu INT NOT NULL)";
    let Statement::CreateTable { schema, .. } = parse_statement(sql).unwrap() else {
        panic!("{sql} creates no table");
    };
    let altered = schema
        .apply_change(&ColumnChange::Drop { name: "id".into() })
        .unwrap();
    for (sql, expected) in [
        (
            "SELECT count(*), count(a) AS a, count(b) AS b FROM t AS x (a, b)",
            Some(SqlState::InvalidDefinition),
        ),
        (
            "SELECT count(a) AS a, count(b) AS b FROM t AS x (a, b)",
            None,
        ),
        ("SELECT count(*), count(teu) AS a, avg(fee) FROM t", None),
    ] {
        let mut catalog = AlteredTable {
            schemas: vec![schema.clone()],
            view: None,
        };
        let (_, mut view) = block_on(parse_query(sql).define_view(&catalog)).unwrap();
        view.sql = format!("{sql};");
        catalog.view = Some(view);
        catalog.schemas.push(altered.clone());
        let result = block_on(parse_query("SELECT * FROM totals").describe(&catalog, &[]));
        assert_eq!(result.err().map(|error| error.state), expected, "{sql}");
    }
}
