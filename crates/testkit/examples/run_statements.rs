//! Runs SQL through the planner, the grant policy and the reference executor, without a network.
//!
//! Each line of standard input is a statement, which runs as the buyer if it starts with
//! `/* buyer */`. Each line of standard output is its outcome in JSON. The optional arguments are the
//! window scope and the format version.

use std::{io, time::Instant};

use serde_json::json;
use tallyhouse_sql::Datum;
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User};

fn main() -> io::Result<()> {
    let mut database = ReferenceDatabase::default();
    if let Some(scope) = std::env::args().nth(1) {
        database.bindings.window_scope = scope.parse().map_err(io::Error::other)?;
    }
    if let Some(version) = std::env::args().nth(2) {
        database.format_version = Some(version.parse().map_err(io::Error::other)?);
    }
    for line in io::stdin().lines() {
        let sql = line?;
        let user = if sql.starts_with("/* buyer */") {
            User::Buyer
        } else {
            User::Owner
        };
        let start = Instant::now();
        let mut outcome = match database.run_statement(user, &sql) {
            Ok(output) => {
                let format_cell = |cell: &Datum| (!cell.is_null()).then(|| cell.to_string());
                let rows = output
                    .rows
                    .iter()
                    .map(|row| Vec::from_iter(row.iter().map(format_cell)));
                json!({
                    "rows": Vec::from_iter(rows),
                    "has_suppressed_groups": output.has_suppressed_groups,
                    "withheld": Vec::from_iter(output.rows.iter().map(|row| Vec::from_iter(row.iter().map(Datum::is_withheld)))),
                    "is_partial": output.partial_operation.is_some(),
                })
            }
            Err(failure) => json!({"error": failure.to_string()}),
        };
        let client_time = start.elapsed() - std::mem::take(database.execution_time.get_mut());
        outcome["client_ms"] = json!(client_time.as_secs_f64() * 1e3);
        database.executed_plans.get_mut().clear();
        println!("{outcome}");
    }
    Ok(())
}
