//! The actions of `ALTER TABLE` on columns and their CHECK lists.

use sqlparser::{
    ast::Expr,
    keywords::Keyword::{self, *},
    parser::Parser,
    tokenizer::Token,
};
use tallyhouse_schema::{Column, ColumnChange, SchemaError, TableSchema};

use super::{
    create_table::{apply_check, convert_type, parse_added_column},
    normalize_identifier,
};
use crate::error::{Result, bail};

const CHECK_SUFFIX: &str = "_check";

#[derive(Debug, Clone, PartialEq)]
pub struct ColumnChanges {
    table_name: String,
    /// Each with whether it has `IF EXISTS` or `IF NOT EXISTS`.
    actions: Vec<(Action, bool)>,
}

#[derive(Debug, Clone, PartialEq)]
enum Action {
    Change(Box<ColumnChange>),
    AddCheck(Box<Expr>),
    DropConstraint(String),
}

fn parse_identifier(parser: &mut Parser) -> Result<String> {
    Ok(normalize_identifier(&parser.parse_identifier()?))
}

fn report_unsupported_action<T>() -> Result<T> {
    bail!(
        Unsupported,
        "ALTER TABLE supports only ADD, RENAME and DROP COLUMN, ALTER COLUMN ... TYPE, ADD CHECK, DROP CONSTRAINT, RENAME TO, OWNER TO, SET (option = value, ...) and CONSENT TO"
    )
}

fn parse_column_action(parser: &mut Parser, keyword: Keyword) -> Result<(ColumnChange, bool)> {
    let is_conditional = match keyword {
        ADD => parser.parse_keywords(&[IF, NOT, EXISTS]),
        DROP => parser.parse_keywords(&[IF, EXISTS]),
        _ => false,
    };
    if keyword == ADD {
        return Ok((parse_added_column(parser)?, is_conditional));
    }
    let name = parse_identifier(parser)?;
    let change = match keyword {
        RENAME => {
            parser.expect_keyword(TO)?;
            let new_name = parse_identifier(parser)?;
            ColumnChange::Rename { name, new_name }
        }
        DROP => {
            if parser.parse_one_of_keywords(&[RESTRICT, CASCADE]) == Some(CASCADE) {
                bail!(
                    Unsupported,
                    "DROP COLUMN does not support CASCADE; drop the materialized views that use {name:?} first"
                );
            }
            ColumnChange::Drop { name }
        }
        _ if parser.parse_keyword(TYPE) || parser.parse_keywords(&[SET, DATA, TYPE]) => {
            let data_type = convert_type(&name, &parser.parse_data_type()?)?;
            if parser.parse_keyword(USING) {
                bail!(
                    Unsupported,
                    "ALTER COLUMN ... TYPE does not support USING: column {name:?} keeps its values"
                );
            }
            ColumnChange::Widen { name, data_type }
        }
        _ => return report_unsupported_action(),
    };
    Ok((change, is_conditional))
}

fn parse_action(parser: &mut Parser) -> Result<(Action, bool)> {
    let Some(keyword) = parser.parse_one_of_keywords(&[ADD, RENAME, DROP, ALTER]) else {
        return report_unsupported_action();
    };
    if parser.parse_keyword(COLUMN)
        || (parser.peek_one_of_keywords(&[TO, CONSTRAINT, PRIMARY, UNIQUE, FOREIGN, CHECK]))
            .is_none()
    {
        let (change, is_conditional) = parse_column_action(parser, keyword)?;
        return Ok((Action::Change(change.into()), is_conditional));
    }
    if keyword == DROP && parser.parse_keyword(CONSTRAINT) {
        let if_exists = parser.parse_keywords(&[IF, EXISTS]);
        return Ok((Action::DropConstraint(parse_identifier(parser)?), if_exists));
    }
    // As in `CREATE TABLE`, the name of a constraint is not stored.
    if parser.parse_keyword(CONSTRAINT) {
        parse_identifier(parser)?;
    }
    if keyword != ADD || !parser.parse_keyword(CHECK) {
        return report_unsupported_action();
    }
    parser.expect_token(&Token::LParen)?;
    let check = parser.parse_expr()?;
    parser.expect_token(&Token::RParen)?;
    Ok((Action::AddCheck(check.into()), false))
}

/// Returns the changes that add the lists of `check`.
fn convert_check(check: &Expr, schema: &TableSchema) -> Result<Vec<ColumnChange>> {
    let mut columns = schema.columns().to_vec();
    apply_check(check, &mut columns)?;
    let changed = (columns.into_iter().zip(schema.columns())).filter(|(new, old)| new != *old);
    let convert_column = |(new, old): (_, &Column)| {
        let Column {
            name,
            allowed_values: values,
            check_range,
            ..
        } = new;
        if check_range != old.check_range {
            bail!(
                Unsupported,
                "the range of column {name:?} cannot change; expected ADD CHECK (dimension IN (value, ...))"
            );
        }
        Ok(ColumnChange::SetAllowedValues { name, values })
    };
    changed.map(convert_column).collect()
}

impl ColumnChanges {
    pub(super) fn parse(parser: &mut Parser, table_name: &str) -> Result<Self> {
        let mut actions = vec![parse_action(parser)?];
        while parser.consume_token(&Token::Comma) {
            actions.push(parse_action(parser)?);
        }
        Ok(Self {
            table_name: table_name.into(),
            actions,
        })
    }

    /// Returns the change that removes the CHECK list `constraint`, which has PostgreSQL's default name.
    fn find_constraint(&self, constraint: &str, schema: &TableSchema) -> Option<ColumnChange> {
        let name = constraint
            .strip_prefix(&self.table_name)?
            .strip_prefix('_')?;
        let column = schema.get_column(schema.find_column(name.strip_suffix(CHECK_SUFFIX)?)?)?;
        (column.allowed_values.as_ref()).map(|_| ColumnChange::SetAllowedValues {
            name: column.name.clone(),
            values: None,
        })
    }

    /// Checks the changes against `schema`, and returns those whose condition holds.
    pub fn resolve_changes(&self, schema: &TableSchema) -> Result<Vec<ColumnChange>> {
        let (mut schema, mut resolved) = (schema.clone(), Vec::new());
        for (action, is_conditional) in &self.actions {
            let changes = match action {
                Action::Change(change) => vec![ColumnChange::clone(change)],
                Action::AddCheck(check) => convert_check(check, &schema)?,
                Action::DropConstraint(name) => match self.find_constraint(name, &schema) {
                    None if !is_conditional => bail!(
                        InvalidDefinition,
                        "constraint {name:?} does not exist; only a CHECK list can be dropped, by the name {}_<column>{CHECK_SUFFIX}",
                        self.table_name
                    ),
                    change => Vec::from_iter(change),
                },
            };
            for change in changes {
                match schema.apply_change(&change) {
                    Ok(changed) => schema = changed,
                    Err(SchemaError::UnknownColumn(_) | SchemaError::ColumnExists(_))
                        if *is_conditional =>
                    {
                        continue;
                    }
                    Err(error @ SchemaError::UnknownColumn(_)) => bail!(UndefinedColumn, "{error}"),
                    Err(error @ SchemaError::ColumnExists(_)) => bail!(DuplicateColumn, "{error}"),
                    Err(error @ SchemaError::NotWider { .. }) => bail!(Unsupported, "{error}"),
                    Err(error) => bail!(InvalidDefinition, "{error}"),
                }
                resolved.push(change);
            }
        }
        Ok(resolved)
    }
}
