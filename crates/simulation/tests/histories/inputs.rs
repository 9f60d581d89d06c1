//! The SQL and the files of operations.

use std::collections::BTreeMap;

use tallyhouse_client::sql::Datum;
use tallyhouse_ledger::testing::derive_user_key;
use tallyhouse_primitives::Identity;

use crate::operation::{
    Assignment, ColumnId, Filter, OnConflict, RETENTION_DAYS, Row, RowSet, TableKind, User,
    WRITERS, get_row_day,
};

pub const TABLE_NAME: &str = "calls";
pub const BASE_COLUMNS: [&str; 4] = ["id", "day", "port", "amount"];
/// The day of the test genesis, in days from 1970.
pub const FIRST_DAY: i64 = 19_675;

pub fn get_identity(user: User) -> Identity {
    derive_user_key(user).identity()
}

pub fn format_day(day: i64) -> String {
    Datum::Date((FIRST_DAY + day) as i32).to_string()
}

pub fn format_setup(table: TableKind, has_noise: bool) -> [String; 2] {
    let (constraint, is_mutable, privileges) = match table {
        TableKind::AppendOnly => ("NOT NULL", false, "INSERT"),
        TableKind::Mutable => ("NOT NULL", true, "INSERT, UPDATE, DELETE"),
        TableKind::Keyed => ("PRIMARY KEY", true, "INSERT, UPDATE, DELETE"),
    };
    let create_table = format!(
        "CREATE TABLE calls (id INT {constraint}, day DATE NOT NULL, port VARCHAR NOT NULL,
            amount SMALLINT NOT NULL, firm VARCHAR)
        WITH (dimensions = 'port', measures = 'amount', time_column = 'day', writer_column = 'firm',
            mutable = {is_mutable}, retention_days = {RETENTION_DAYS}, noise = {has_noise})"
    );
    let writer = get_identity(WRITERS[1]);
    let grant = format!("GRANT {privileges} ON calls TO '{writer}'");
    [create_table, grant]
}

fn list_names(rows: &RowSet) -> Vec<&str> {
    let added_names = rows.columns.values().map(String::as_str);
    BASE_COLUMNS.into_iter().chain(added_names).collect()
}

/// Returns the fields of each row in the order of [`list_names`], with texts between `quote`s.
fn format_fields(rows: &RowSet, quote: &str, null: &str) -> Vec<Vec<String>> {
    let format_row = |(id, row): (i64, Row)| {
        let mut fields = vec![
            id.to_string(),
            format!("{quote}{}{quote}", format_day(get_row_day(id))),
            format!("{quote}{}{quote}", row.port),
            row.amount.to_string(),
        ];
        let added_values = rows.columns.keys().map(|x| row.added_values.get(x));
        fields.extend(added_values.map(|x| x.map_or(null.into(), i64::to_string)));
        fields
    };
    rows.iter_rows().map(format_row).collect()
}

pub fn format_insert(rows: &RowSet, rule: OnConflict) -> String {
    let fields = format_fields(rows, "'", "NULL");
    let tuples = Vec::from_iter(fields.iter().map(|x| format!("({})", x.join(", "))));
    let clause = match rule {
        OnConflict::Fail => "",
        OnConflict::Skip => "ON CONFLICT (id) DO NOTHING",
        OnConflict::UpdateAmount => "ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
        OnConflict::Replace => unreachable!("only files and feeds replace whole rows"),
    };
    let (names, tuples) = (list_names(rows).join(", "), tuples.join(", "));
    format!("INSERT INTO calls ({names}) VALUES {tuples} {clause}")
}

pub fn format_csv(rows: &RowSet) -> String {
    let fields = format_fields(rows, "", "");
    let lines = String::from_iter(fields.iter().map(|x| x.join(",") + "\n"));
    format!("{}\n{lines}", list_names(rows).join(","))
}

pub fn format_json_lines(rows: &RowSet) -> String {
    let format_line = |fields: Vec<String>| {
        let pairs = list_names(rows).into_iter().zip(fields);
        let pairs = Vec::from_iter(pairs.map(|(name, field)| format!("\"{name}\": {field}")));
        format!("{{{}}}\n", pairs.join(", "))
    };
    let fields = format_fields(rows, "\"", "null");
    fields.into_iter().map(format_line).collect()
}

pub fn format_filter(Filter { ids, max_amount }: &Filter) -> String {
    let (first_id, end_id) = (ids.start, ids.end);
    format!("id >= {first_id} AND id < {end_id} AND amount <= {max_amount}")
}

pub fn format_assignment(assignment: &Assignment, names: &BTreeMap<ColumnId, String>) -> String {
    match assignment {
        Assignment::AddToAmount(value) => format!("amount = amount + {value}"),
        Assignment::SetPort(port) => format!("port = '{port}'"),
        Assignment::SetColumn(column, value) => format!("{} = {value}", names[column]),
    }
}
