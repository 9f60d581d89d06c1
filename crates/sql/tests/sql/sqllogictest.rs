//! Runs the files in `tests/slt`. Those in `portable` also run on PostgreSQL, which confirms their
//! expected results. A statement that starts with `/* buyer */` runs as the buyer.

use std::{fs, path::Path};

use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};
use tallyhouse_sql::Datum;
use tallyhouse_testkit::{Failure, Postgres, ReferenceDatabase, SqlSystem, User};

struct Connection<S>(S);

impl<S: SqlSystem> DB for Connection<S> {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let user = if sql.starts_with("/* buyer */") {
            User::Buyer
        } else {
            User::Owner
        };
        let output = self.0.run_statement(user, sql)?;
        if output.columns.is_empty() {
            return Ok(DBOutput::StatementComplete(0));
        }
        let format_cell = |datum: &Datum| match datum {
            Datum::Withheld => "WITHHELD".into(),
            Datum::Text(text) if text.is_empty() => "(empty)".into(),
            _ => datum.to_string(),
        };
        let mut rows = Vec::from_iter(
            output
                .rows
                .iter()
                .map(|row| row.iter().map(format_cell).collect()),
        );
        rows.extend(
            output
                .has_suppressed_groups
                .then(|| vec!["(groups withheld)".into()]),
        );
        rows.extend(
            output
                .partial_operation
                .map(|operation| vec![format!("(partial: {operation})")]),
        );
        Ok(DBOutput::Rows {
            types: vec![DefaultColumnType::Any; output.columns.len()],
            rows,
        })
    }

    fn error_sql_state(failure: &Failure) -> Option<String> {
        Some(failure.sqlstate.clone())
    }
}

fn run_directory<S: SqlSystem + Send>(name: &str, create_system: impl Fn() -> S) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/slt")
        .join(name);
    for entry in fs::read_dir(directory).unwrap() {
        let mut runner = Runner::new(|| std::future::ready(Ok(Connection(create_system()))));
        runner
            .run_file(entry.unwrap().path())
            .unwrap_or_else(|error| panic!("{error}"));
    }
}

#[test]
fn portable_files_pass() {
    run_directory("portable", ReferenceDatabase::default);
}

#[test]
fn portable_files_pass_on_postgresql() {
    run_directory("portable", || Postgres::start().unwrap());
}

#[test]
fn product_files_pass() {
    run_directory("product", ReferenceDatabase::default);
}
