//! `CREATE INDEX [IF NOT EXISTS] [name] ON table (key, ...) [INCLUDE (column, ...)] [WITH (...)]`.

use std::fmt;

use sqlparser::{
    ast::Ident,
    keywords::Keyword,
    parser::{IsOptional, Parser},
    tokenizer::Token,
};
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, MAX_AGGREGATES, ViewDefinition};
use tallyhouse_schema::{ColumnIndex, DataType, MICROSECONDS_PER_DAY, Role, TableSchema};

use super::{Statement, normalize_identifier, options::Options, parser::parse_name};
use crate::{
    SqlState, TableName,
    error::{Result, bail},
};

const MAX_NAME_BYTES: usize = 63;
const TIME_UNITS: [(&str, i64); 2] = [
    ("day", MICROSECONDS_PER_DAY),
    ("hour", MICROSECONDS_PER_DAY / 24),
];
const EXPECTED_KEY: &str = "a key of an index must be a column, column::date, date_trunc('day', column) or date_trunc('hour', column), without options";

/// What follows the table's name in `CREATE INDEX`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct IndexDefinition {
    keys: Vec<IndexKey>,
    /// Empty if the index holds every column.
    included_columns: Vec<String>,
    is_merged: bool,
}

/// A column, or its day or hour.
#[derive(Debug, Clone, PartialEq, Eq)]
struct IndexKey {
    column: String,
    /// The name of the unit, and its microseconds.
    unit: Option<(&'static str, i64)>,
}

fn find_column(schema: &TableSchema, name: &str) -> Result<ColumnIndex> {
    let Some(index) = schema.find_column(name) else {
        bail!(UndefinedColumn, "column {name:?} does not exist");
    };
    Ok(index)
}

impl IndexDefinition {
    /// Returns the name of an unnamed index after `collision_count` names that other indexes have.
    pub fn generate_name(&self, table: &str, collision_count: usize) -> String {
        let columns = self.keys.iter().map(|key| key.column.as_str());
        let mut name = Vec::from_iter([table].into_iter().chain(columns)).join("_");
        let suffix = match collision_count {
            0 => "_idx".into(),
            _ => format!("_idx{collision_count}"),
        };
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES - suffix.len()));
        name + &suffix
    }

    /// Returns whether a key depends on the session's time zone.
    pub fn uses_time_zone(&self, schema: &TableSchema) -> bool {
        self.keys.iter().any(|key| key.uses_time_zone(schema))
    }

    /// `sql` is the statement that the definition displays.
    pub fn define_view(&self, schema: &TableSchema, sql: String) -> Result<ViewDefinition> {
        let keys = self.keys.iter().map(|key| key.to_expression(schema));
        let mut definition = ViewDefinition::for_index(sql, keys.collect::<Result<_>>()?);
        definition.is_merged = self.is_merged;
        for name in &self.included_columns {
            let count =
                Aggregate::from_column(AggregateFunction::Count, find_column(schema, name)?);
            definition.plan.aggregates.push(count);
        }
        // An index without a list of columns holds only those that the table was created with.
        if self.included_columns.is_empty()
            && schema
                .iter_visible_columns()
                .any(|(_, x)| x.history.is_added)
        {
            let columns = (schema.iter_visible_columns()).filter(|(_, x)| {
                x.role != Role::Identifier && (x.has_dictionary() || x.integer_range().is_some())
            });
            let counts =
                columns.map(|(index, _)| Aggregate::from_column(AggregateFunction::Count, index));
            definition
                .plan
                .aggregates
                .extend(counts.take(MAX_AGGREGATES));
            definition.has_implicit_columns = true;
        }
        Ok(definition)
    }
}

impl fmt::Display for IndexDefinition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keys = Vec::from_iter(self.keys.iter().map(IndexKey::to_string));
        write!(formatter, "({})", keys.join(", "))?;
        if !self.included_columns.is_empty() {
            let names =
                (self.included_columns.iter()).map(|x| Ident::with_quote('"', x).to_string());
            write!(formatter, " INCLUDE ({})", Vec::from_iter(names).join(", "))?;
        }
        if self.is_merged {
            formatter.write_str(" WITH (merged = true)")?;
        }
        Ok(())
    }
}

impl IndexKey {
    /// Returns whether the key is the day or hour of a `timestamptz`, which depends on the zone.
    fn uses_time_zone(&self, schema: &TableSchema) -> bool {
        let has_zone =
            |index| schema.columns()[usize::from(index)].data_type == DataType::TimestampTz;
        self.unit.is_some() && schema.find_column(&self.column).is_some_and(has_zone)
    }

    fn to_expression(&self, schema: &TableSchema) -> Result<Expr> {
        let index = find_column(schema, &self.column)?;
        let ticks_per_day = schema.columns()[usize::from(index)]
            .data_type
            .ticks_per_day();
        Ok(match (self.unit, ticks_per_day) {
            (None, _) | (_, Some(1)) => Expr::Value(index),
            (Some((_, ticks)), Some(_)) => {
                Expr::Value(index).floor_divide(Expr::Constant(ticks.into()))
            }
            (Some((unit, _)), None) => bail!(
                Unsupported,
                "column {:?} has no {unit}, because it is not a date or timestamp",
                self.column
            ),
        })
    }
}

impl fmt::Display for IndexKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let column = Ident::with_quote('"', &self.column);
        match self.unit {
            Some((unit, _)) => write!(formatter, "date_trunc('{unit}', {column})"),
            None => column.fmt(formatter),
        }
    }
}

/// Parses an optional `WITH (merged = ...)`.
fn parse_merged_option(parser: &mut Parser) -> Result<Option<bool>> {
    Options::parse(parser, &["merged"])?.get_value("merged")
}

pub(super) fn parse_create_index(parser: &mut Parser) -> Result<Statement> {
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let has_name = !parser.peek_keyword(Keyword::ON);
    let index = has_name.then(|| parse_name(parser)).transpose()?;
    parser.expect_keyword(Keyword::ON)?;
    let table = parse_name(parser)?;
    parser.expect_token(&Token::LParen)?;
    let mut keys = vec![parse_key(parser)?];
    while parser.consume_token(&Token::Comma) {
        keys.push(parse_key(parser)?);
    }
    expect_key_token(parser, &Token::RParen)?;
    let mut included_columns = Vec::new();
    if parser.parse_keyword(Keyword::INCLUDE) {
        let names = parser.parse_parenthesized_column_list(IsOptional::Mandatory, false)?;
        included_columns.extend(names.iter().map(normalize_identifier));
    }
    let definition = IndexDefinition {
        keys,
        included_columns,
        is_merged: parse_merged_option(parser)?.unwrap_or(false),
    };
    let index = TableName {
        // As in PostgreSQL, an index is in the namespace of its table.
        namespace: (index.as_ref().and_then(|x| x.namespace)).or(table.namespace),
        name: index.map_or_else(|| definition.generate_name(&table.name, 0), |x| x.name),
    };
    Ok(Statement::CreateIndex {
        index,
        has_name,
        table,
        definition,
        if_not_exists,
    })
}

fn parse_key(parser: &mut Parser) -> Result<IndexKey> {
    let is_parenthesized = parser.consume_token(&Token::LParen);
    let (mut column, mut unit) = (normalize_identifier(&parser.parse_identifier()?), None);
    if column == "date_trunc" && parser.consume_token(&Token::LParen) {
        let name = parser.parse_literal_string()?.to_ascii_lowercase();
        let known = TIME_UNITS.into_iter().find(|(other, _)| *other == name);
        unit = Some(known.ok_or_else(|| SqlState::Unsupported.with_message(EXPECTED_KEY))?);
        expect_key_token(parser, &Token::Comma)?;
        column = normalize_identifier(&parser.parse_identifier()?);
        expect_key_token(parser, &Token::RParen)?;
    } else if parser.consume_token(&Token::DoubleColon) {
        parser.expect_keyword(Keyword::DATE)?;
        unit = Some(TIME_UNITS[0]);
    }
    if is_parenthesized {
        expect_key_token(parser, &Token::RParen)?;
    }
    Ok(IndexKey { column, unit })
}

fn expect_key_token(parser: &mut Parser, token: &Token) -> Result<()> {
    match parser.consume_token(token) {
        true => Ok(()),
        false => Err(SqlState::Unsupported.with_message(EXPECTED_KEY)),
    }
}

#[cfg(test)]
mod tests {
    use crate::{Statement, parse_statement};

    /// Returns the index's name and its keys.
    fn parse_keys(keys: &str) -> Option<(String, String)> {
        let statement = parse_statement(&format!("CREATE INDEX ON t ({keys})"));
        let Statement::CreateIndex {
            index, definition, ..
        } = statement.ok()?
        else {
            return None;
        };
        Some((
            index.name,
            Vec::from_iter(definition.keys.iter().map(ToString::to_string)).join(", "),
        ))
    }

    #[test]
    fn included_columns_and_options_are_displayed_as_they_are_parsed() {
        let parse_definition =
            |text: &str| match parse_statement(&format!("CREATE INDEX ON t {text}")) {
                Ok(Statement::CreateIndex { definition, .. }) => Some(definition.to_string()),
                _ => None,
            };
        let text = r#"("a") INCLUDE ("b", "C") WITH (merged = true)"#;
        assert_eq!(parse_definition(text).unwrap(), text);
        for text in [
            "(a) INCLUDE ()",
            "(a) WITH (merged = 2)",
            "(a) WITH (other = true)",
        ] {
            assert_eq!(parse_definition(text), None, "{text}");
        }
    }

    #[test]
    fn keys_are_columns_or_their_days_or_hours() {
        let parsed = parse_keys(r#""A""x", (b::date), DATE_TRUNC('Hour', C)"#).unwrap();
        let keys = r#""A""x", date_trunc('day', "b"), date_trunc('hour', "c")"#;
        assert_eq!(parsed, ("t_A\"x_b_c_idx".into(), keys.into()));
        assert_eq!(parse_keys(keys), Some(parsed));
        assert_eq!(parse_keys(&"é".repeat(31)).unwrap().0.len(), 62);
        for keys in [
            "",
            "a,",
            "a DESC",
            "a + 1",
            "lower(a)",
            "a::text",
            "date_trunc('week', a)",
        ] {
            assert_eq!(parse_keys(keys), None, "{keys}");
        }
    }
}
