//! The `ON CONFLICT` clause of an `INSERT`.

use sqlparser::{
    ast::{Expr, Ident},
    keywords::Keyword,
    parser::{IsOptional, Parser},
    tokenizer::Token,
};
use tallyhouse_schema::{ColumnIndex, DataType, TableSchema, Value};

use super::{check_column_value, normalize_identifier};
use crate::{
    Datum,
    bind::Binder,
    error::{Result, bail},
    local::{Context, Evaluator},
    logical::{ColumnId, Scalar},
};

/// `ON CONFLICT [(columns)] DO NOTHING`, or `... DO UPDATE SET column = value, ... [WHERE condition]`.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct ConflictClause {
    /// Names the existing row.
    alias: Ident,
    target: Vec<Ident>,
    /// Empty for `DO NOTHING`. `None` is `DEFAULT`.
    assignments: Vec<(Ident, Option<Expr>)>,
    condition: Option<Expr>,
}

/// What an `INSERT` does with a row whose key exists.
pub enum ConflictAction {
    Nothing,
    Update(ConflictUpdate),
}

/// A bound `DO UPDATE`.
pub struct ConflictUpdate {
    schema: TableSchema,
    /// The columns of the existing row, and then those of `excluded`.
    ids: Vec<ColumnId>,
    assignments: Vec<(ColumnIndex, Option<Scalar>)>,
    condition: Option<Scalar>,
}

/// Parses an expression that has no subquery.
fn parse_row_expression(parser: &mut Parser) -> Result<Expr> {
    let start = parser.index();
    let expression = parser.parse_expr()?;
    let starts_query = |index| matches!(&parser.token_at(index).token, Token::Word(x) if x.keyword == Keyword::SELECT);
    if (start..parser.index()).any(starts_query) {
        bail!(Unsupported, "ON CONFLICT does not support subqueries");
    }
    Ok(expression)
}

impl ConflictClause {
    /// Parses what follows `ON CONFLICT`.
    pub fn parse(parser: &mut Parser, alias: Ident) -> Result<Self> {
        use Keyword::{DEFAULT, DO, NOTHING, SET, UPDATE, WHERE};
        let mut clause = Self {
            alias,
            target: parser.parse_parenthesized_column_list(IsOptional::Optional, false)?,
            assignments: Vec::new(),
            condition: None,
        };
        if parser.parse_keywords(&[DO, NOTHING]) {
            return Ok(clause);
        }
        parser.expect_keywords(&[DO, UPDATE, SET])?;
        if clause.target.is_empty() {
            bail!(
                Syntax,
                "ON CONFLICT DO UPDATE needs the key's columns, as in ON CONFLICT (id)"
            );
        }
        while clause.assignments.is_empty() || parser.consume_token(&Token::Comma) {
            let name = parser.parse_identifier()?;
            parser.expect_token(&Token::Eq)?;
            let value = (!parser.parse_keyword(DEFAULT)).then(|| parse_row_expression(parser));
            clause.assignments.push((name, value.transpose()?));
        }
        if parser.parse_keyword(WHERE) {
            clause.condition = Some(parse_row_expression(parser)?);
        }
        Ok(clause)
    }

    /// Calls `visit` on each bound expression.
    pub fn bind_action<'a>(
        &'a self,
        schema: &TableSchema,
        binder: &mut Binder<'a>,
        mut visit: impl FnMut(&mut Scalar) -> Result<()>,
    ) -> Result<ConflictAction> {
        let find_column = |name: &Ident| match schema.find_column(&normalize_identifier(name)) {
            Some(index) => Ok(index),
            None => bail!(
                UndefinedColumn,
                "column {name} of {} does not exist",
                self.alias
            ),
        };
        let mut target: Vec<_> = self.target.iter().map(find_column).collect::<Result<_>>()?;
        // The key is unique for each writer, so the catalogs list the writer_column as a part of it.
        let has_target = !target.is_empty();
        target.retain(|index| !schema.columns()[usize::from(*index)].holds_writer);
        target.sort_unstable();
        target.dedup();
        if !schema.has_primary_key() || has_target && target != schema.list_key_columns() {
            bail!(
                InvalidColumnReference,
                "ON CONFLICT needs exactly the columns of the table's PRIMARY KEY"
            );
        }
        if self.assignments.is_empty() {
            return Ok(ConflictAction::Nothing);
        }
        let ids = binder.define_rows(schema, &[&self.alias, &Ident::new("excluded")]);
        // As in PostgreSQL, all values are bound before their columns give parameters their types.
        let mut values = Vec::new();
        for (name, syntax) in &self.assignments {
            let index = find_column(name)?;
            if values.iter().any(|(other, _)| *other == index) {
                bail!(Syntax, "column {name} is assigned more than once");
            }
            let value = syntax.as_ref().map(|x| binder.bind_expression(x));
            values.push((index, value.transpose()?));
        }
        let mut assign_value = |binder: &mut Binder, value, data_type| {
            let mut value = binder.bind_assignment(value, data_type)?;
            visit(&mut value).map(|()| value)
        };
        let mut assignments = Vec::new();
        for (index, value) in values {
            let data_type = schema.columns()[usize::from(index)].data_type;
            let value = value.map(|value| assign_value(binder, value, data_type));
            assignments.push((index, value.transpose()?));
        }
        let condition = self.condition.as_ref().map(|syntax| {
            let value = binder.bind_expression(syntax)?;
            assign_value(binder, value, DataType::Boolean)
        });
        Ok(ConflictAction::Update(ConflictUpdate {
            schema: schema.clone(),
            ids,
            assignments,
            condition: condition.transpose()?,
        }))
    }
}

impl ConflictUpdate {
    /// Returns the new version of `existing`, or `None` if the condition does not hold.
    pub fn update_row(&self, existing: &[Value], excluded: &[Value]) -> Result<Option<Vec<Value>>> {
        let (columns, evaluator, outer) = (
            self.schema.columns(),
            Evaluator::default(),
            Context::default(),
        );
        let values = existing.iter().chain(excluded).zip(columns.iter().cycle());
        let row: Vec<_> = (values
            .map(|(value, column)| Datum::from_value(value, column.data_type)))
        .collect::<Result<_>>()?;
        let context = outer.with_row(&self.ids, &row);
        if !evaluator.accepts(&self.condition, &context)? {
            return Ok(None);
        }
        let mut updated = existing.to_vec();
        for (index, scalar) in &self.assignments {
            let (column, slot) = (
                &columns[usize::from(*index)],
                &mut updated[usize::from(*index)],
            );
            let value = match scalar {
                Some(scalar) => evaluator
                    .evaluate(scalar, &context)?
                    .to_value(column.data_type)?,
                None => Value::Null,
            };
            check_column_value(column, &value)?;
            if (column.is_key || column.holds_writer) && value != *slot {
                bail!(
                    Unsupported,
                    "column {:?} cannot be updated because it is in the PRIMARY KEY or the writer_column",
                    column.name
                );
            }
            *slot = value;
        }
        Ok(Some(updated))
    }
}
