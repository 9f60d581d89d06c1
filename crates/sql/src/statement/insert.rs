//! `INSERT ... VALUES`.

use sqlparser::{
    ast::{Expr, Ident},
    keywords::Keyword,
    parser::{IsOptional, Parser},
};
use tallyhouse_schema::{MAX_BATCH_ROWS, RowBatch, TableSchema, Value};

use super::{
    ConflictAction, check_column_value, conflict::ConflictClause, normalize_identifier,
    parser::parse_name,
};
use crate::{
    Bindings, Description, SqlError, SqlType, TableName,
    bind::{Binder, Tables},
    error::{Result, bail},
    local::Evaluator,
    logical::{Scalar, fold::substitute_bindings, session_zone::scalar_uses_zone},
};

/// `INSERT INTO table [AS alias] [(columns)] VALUES rows [ON CONFLICT ...]`.
#[derive(Debug, Clone, PartialEq)]
pub struct Insert {
    pub table: TableName,
    columns: Vec<Ident>,
    rows: Vec<Vec<Expr>>,
    conflict: Option<Box<ConflictClause>>,
}

impl Insert {
    pub(super) fn parse(parser: &mut Parser) -> Result<Self> {
        let table = parse_name(parser)?;
        let alias = match parser.parse_keyword(Keyword::AS) {
            true => parser.parse_identifier()?,
            false => Ident::with_quote('"', &table.name),
        };
        let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false)?;
        if !parser.parse_keyword(Keyword::VALUES) {
            bail!(Unsupported, "only INSERT ... VALUES is supported");
        }
        let rows = parser
            .parse_values(false, false)?
            .rows
            .into_iter()
            .map(|row| row.content)
            .collect();
        let conflict = (parser.parse_keywords(&[Keyword::ON, Keyword::CONFLICT]))
            .then(|| ConflictClause::parse(parser, alias));
        Ok(Self {
            table,
            columns,
            rows,
            conflict: conflict.transpose()?.map(Box::new),
        })
    }

    pub fn has_column_list(&self) -> bool {
        !self.columns.is_empty()
    }

    pub fn has_conflict_clause(&self) -> bool {
        self.conflict.is_some()
    }

    /// Returns the action of `ON CONFLICT`, if the statement has that clause.
    pub fn bind_conflict_action(
        &self,
        schema: &TableSchema,
        bindings: &Bindings,
    ) -> Result<Option<ConflictAction>> {
        let bind_action = |clause: &ConflictClause| {
            let tables = Tables::new();
            let mut binder = Binder::new(&tables, &bindings.parameter_types);
            // The rows give the parameters their types.
            self.visit_values(schema, &mut binder, |_, _, _| Ok(()))?;
            clause.bind_action(schema, &mut binder, |x| {
                substitute_bindings(x, Some(bindings))
            })
        };
        self.conflict.as_deref().map(bind_action).transpose()
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Infers the types of the parameters that `declared_types` leaves open.
    pub fn infer_parameter_types(
        &self,
        schema: &TableSchema,
        declared_types: &[Option<SqlType>],
    ) -> Result<Vec<SqlType>> {
        Ok(self.describe(schema, declared_types)?.parameter_types)
    }

    pub fn describe(
        &self,
        schema: &TableSchema,
        declared_types: &[Option<SqlType>],
    ) -> Result<Description> {
        let tables = Tables::new();
        let mut binder = Binder::new(&tables, declared_types);
        let mut uses_time_zone = false;
        self.visit_values(schema, &mut binder, |_, _, value| {
            uses_time_zone |= scalar_uses_zone(&value);
            Ok(())
        })?;
        if let Some(clause) = &self.conflict {
            clause.bind_action(schema, &mut binder, |value| {
                uses_time_zone |= scalar_uses_zone(value);
                Ok(())
            })?;
        }
        Ok(binder.build_description(Vec::new(), uses_time_zone))
    }

    /// Evaluates the rows, and validates them against `schema`. Omitted columns are NULL.
    pub fn to_batch(&self, schema: &TableSchema, bindings: &Bindings) -> Result<RowBatch> {
        if self.rows.len() > MAX_BATCH_ROWS {
            bail!(
                LimitExceeded,
                "the INSERT has {} rows; the limit is {MAX_BATCH_ROWS}",
                self.rows.len()
            );
        }
        let (tables, evaluator) = (Tables::new(), Evaluator::default());
        let mut batch = RowBatch {
            columns: vec![vec![Value::Null; self.rows.len()]; schema.columns().len()],
        };
        self.visit_values(
            schema,
            &mut Binder::new(&tables, &bindings.parameter_types),
            |row, column, mut value| {
                substitute_bindings(&mut value, Some(bindings))?;
                batch.columns[column][row] = evaluator
                    .evaluate_constant(&value)?
                    .to_value(schema.columns()[column].data_type)?;
                Ok(())
            },
        )?;
        for row in 0..self.rows.len() {
            for (column, values) in schema.columns().iter().zip(&batch.columns) {
                check_column_value(column, &values[row]).map_err(|error| {
                    (error.state).with_message(format!("row {}, {error}", row + 1))
                })?;
            }
        }
        Ok(batch)
    }

    /// Binds each value, and calls `visit` with its row index and column index.
    fn visit_values<'a>(
        &'a self,
        schema: &TableSchema,
        binder: &mut Binder<'a>,
        mut visit: impl FnMut(usize, usize, Scalar) -> Result<()>,
    ) -> Result<()> {
        let targets = self.resolve_targets(schema)?;
        for (row_index, row) in self.rows.iter().enumerate() {
            if row.len() != targets.len() {
                bail!(
                    Syntax,
                    "row {} has {} values, expected {}",
                    row_index + 1,
                    row.len(),
                    targets.len()
                );
            }
            let locate_error = |column_index: usize, error: SqlError| {
                error.state.with_message(format!(
                    "row {}, column {:?}: {error}",
                    row_index + 1,
                    schema.columns()[column_index].name
                ))
            };
            // As in PostgreSQL, the whole row is bound before its columns give parameters their types.
            let mut values = Vec::new();
            for (syntax, &column_index) in row.iter().zip(&targets) {
                if !matches!(syntax, Expr::Identifier(word) if word.to_string().eq_ignore_ascii_case("default"))
                {
                    let value = binder.bind_expression(syntax);
                    values.push((
                        column_index,
                        value.map_err(|x| locate_error(column_index, x))?,
                    ));
                }
            }
            for (column_index, value) in values {
                binder
                    .bind_assignment(value, schema.columns()[column_index].data_type)
                    .and_then(|value| visit(row_index, column_index, value))
                    .map_err(|error| locate_error(column_index, error))?;
            }
        }
        Ok(())
    }

    fn resolve_targets(&self, schema: &TableSchema) -> Result<Vec<usize>> {
        if self.columns.is_empty() {
            let indexes = schema.iter_visible_columns().map(|(index, _)| index.into());
            return Ok(indexes
                .take(self.rows.first().map_or(0, Vec::len))
                .collect());
        }
        let mut targets = Vec::new();
        for name in &self.columns {
            match schema
                .find_column(&normalize_identifier(name))
                .map(usize::from)
            {
                Some(index) if targets.contains(&index) => {
                    bail!(Syntax, "column {name} is specified more than once")
                }
                Some(index) => targets.push(index),
                None => bail!(
                    UndefinedColumn,
                    "column {name} of {} does not exist",
                    self.table
                ),
            }
        }
        Ok(targets)
    }
}
