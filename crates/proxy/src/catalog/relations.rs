//! The rows of the system relations.

use tallyhouse_client::{
    QueryResponse, TableCommitment,
    sql::{Datum, SqlType},
};
use tallyhouse_ledger::Table;
use tallyhouse_schema::{Column, DataType, Role};

use crate::values::to_wire_type;

pub(super) const DATABASE_NAME: &str = "tallyhouse";
pub(super) const SCHEMA_NAME: &str = "public";
const SCHEMA_OID: i64 = 2_200;
const FIRST_TABLE_OID: i64 = 16_384;

/// The columns of one row of one relation.
pub(super) type Record = Vec<(&'static str, Datum)>;

/// What one row of a relation stands for. A join has one row for each item of its finest level.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Level {
    Schema,
    Table,
    Column,
    Commitment,
}

/// The objects that one joined row describes.
#[derive(Clone)]
pub(super) struct Subject<'a> {
    table_oid: i64,
    table_name: &'a str,
    row_count: u64,
    column_number: i64,
    column: Column,
    answer: Option<(&'a QueryResponse, &'a TableCommitment)>,
}

/// Returns `None` for a system relation that is always empty here, such as `pg_index`.
pub(super) fn find_level(relation: &str) -> Option<Level> {
    Some(match relation {
        "pg_namespace" | "schemata" => Level::Schema,
        "pg_class" | "pg_tables" | "tables" => Level::Table,
        "pg_attribute" | "pg_type" | "columns" => Level::Column,
        "last_answer" => Level::Commitment,
        _ => return None,
    })
}

pub(super) fn list_subjects<'a>(
    level: Level,
    tables: &'a [Table],
    last_answer: &'a QueryResponse,
) -> Vec<Subject<'a>> {
    let describe_table = |table: &'a Table| Subject {
        table_oid: FIRST_TABLE_OID + table.id.0 as i64,
        table_name: &table.definition.name.name,
        row_count: table.head.row_count,
        ..Subject::build_sample()
    };
    let describe_columns = |table: &'a Table| {
        let columns = (1..).zip(table.definition.schema.columns().iter().cloned());
        columns.map(move |(column_number, column)| Subject {
            column_number,
            column,
            ..describe_table(table)
        })
    };
    let describe_commitment = |commitment| Subject {
        answer: Some((last_answer, commitment)),
        ..Subject::build_sample()
    };
    match level {
        Level::Schema => vec![Subject::build_sample()],
        Level::Table => tables.iter().map(describe_table).collect(),
        Level::Column => tables.iter().flat_map(describe_columns).collect(),
        Level::Commitment => last_answer
            .commitments
            .iter()
            .map(describe_commitment)
            .collect(),
    }
}

/// Returns the type's name as `format_type` prints it.
pub(super) fn format_type(data_type: DataType) -> String {
    match data_type {
        DataType::Decimal { precision, scale } => format!("numeric({precision},{scale})"),
        DataType::Varchar {
            max_length: Some(length),
        } => format!("character varying({length})"),
        DataType::Varchar { max_length: None } => "character varying".to_owned(),
        _ => SqlType::from(data_type).to_string(),
    }
}

impl Subject<'_> {
    /// Returns a subject whose records have a value of the right type in each typed column.
    pub fn build_sample() -> Self {
        let column = Column::new("", DataType::Integer, Role::Plain);
        Self {
            table_oid: 0,
            table_name: "",
            row_count: 0,
            column_number: 1,
            column,
            answer: None,
        }
    }

    pub fn data_type(&self) -> DataType {
        self.column.data_type
    }

    pub fn build_record(&self, relation: &str) -> Record {
        use Datum::{Boolean, Integer, Null};
        let (table_name, column) = (Datum::from(self.table_name), &self.column);
        let table_record = || {
            vec![
                ("table_catalog", DATABASE_NAME.into()),
                ("table_schema", SCHEMA_NAME.into()),
                ("table_name", table_name.clone()),
            ]
        };
        let fill = |names: &'static str, value: Datum| {
            Vec::from_iter(names.split(' ').map(|name| (name, value.clone())))
        };
        let (wire_type, _) = to_wire_type(column.data_type.into());
        match relation {
            "pg_type" => vec![("oid", Integer(wire_type.oid().into())), ("typname", wire_type.name().into()), ("typtype", "b".into()), ("typcollation", Integer(0))],
            "pg_namespace" => vec![("oid", Integer(SCHEMA_OID)), ("nspname", SCHEMA_NAME.into()), ("nspowner", Integer(0)), ("nspacl", Null)],
            "schemata" => vec![("catalog_name", DATABASE_NAME.into()), ("schema_name", SCHEMA_NAME.into())],
            "pg_tables" => vec![("schemaname", SCHEMA_NAME.into()), ("tablename", table_name), ("tableowner", DATABASE_NAME.into())],
            "tables" => [table_record(), vec![("table_type", "BASE TABLE".into())]].concat(),
            "pg_class" => [
                vec![("oid", Integer(self.table_oid)), ("relname", table_name), ("relnamespace", Integer(SCHEMA_OID)), ("reltuples", Integer(self.row_count as i64))],
                vec![("relkind", "r".into()), ("relpersistence", "p".into()), ("relreplident", "d".into())],
                fill("relowner relam relchecks reltablespace reloftype reltoastrelid", Integer(0)),
                fill("relhasindex relhasrules relhastriggers relhassubclass relrowsecurity relforcerowsecurity relispartition", Boolean(false)),
                fill("reloptions relacl relpartbound", Null),
            ]
            .concat(),
            "pg_attribute" => [
                vec![("attrelid", Integer(self.table_oid)), ("attname", column.name.as_str().into()), ("attnum", Integer(self.column_number))],
                vec![("atttypid", Integer(wire_type.oid().into())), ("attnotnull", Boolean(!column.is_nullable))],
                vec![("attstorage", "p".into()), ("attcollation", Integer(0))],
                fill("atttypmod attstattarget", Integer(-1)),
                fill("attisdropped atthasdef", Boolean(false)),
                fill("attidentity attgenerated attcompression", "".into()),
            ]
            .concat(),
            "columns" => [
                table_record(),
                vec![("column_name", column.name.as_str().into()), ("ordinal_position", Integer(self.column_number)), ("column_default", Null)],
                vec![("is_nullable", if column.is_nullable { "YES" } else { "NO" }.into())],
                vec![("data_type", format_type(column.data_type).split('(').next().unwrap_or_default().into())],
            ]
            .concat(),
            _ => self.build_answer_record(),
        }
    }

    fn build_answer_record(&self) -> Record {
        let get_text = |get: fn(&TableCommitment) -> String| {
            self.answer
                .map_or(String::new(), |(_, commitment)| get(commitment))
                .into()
        };
        let get_number = |get: fn(&QueryResponse, &TableCommitment) -> u64| {
            self.answer
                .map_or(0, |(response, commitment)| get(response, commitment) as i64)
        };
        let output = self.answer.map(|(response, _)| &response.output);
        vec![
            (
                "table_name",
                get_text(|commitment| commitment.table.name.clone()),
            ),
            (
                "namespace",
                get_text(|commitment| commitment.table.namespace.to_string()),
            ),
            (
                "version",
                Datum::Integer(get_number(|_, commitment| commitment.version)),
            ),
            (
                "row_count",
                Datum::Integer(get_number(|_, commitment| commitment.row_count)),
            ),
            (
                "digest",
                get_text(|commitment| commitment.digest.to_string()),
            ),
            (
                "height",
                Datum::Integer(get_number(|_, commitment| commitment.height)),
            ),
            (
                "signed_at",
                Datum::TimestampTz(get_number(|_, commitment| commitment.signed_at_ms) * 1_000),
            ),
            (
                "has_suppressed_groups",
                Datum::Boolean(output.is_some_and(|output| output.has_suppressed_groups)),
            ),
            (
                "has_withheld_values",
                Datum::Boolean(output.is_some_and(|output| output.has_withheld_values)),
            ),
            (
                "price",
                Datum::Integer(get_number(|response, _| response.price)),
            ),
            (
                "proof_bytes",
                Datum::Integer(get_number(|response, _| response.proof_bytes as u64)),
            ),
        ]
    }
}
