//! The types and uses of parameters.
//!
//! The first use that PostgreSQL analyzes fixes the type of a parameter. The binder's own order
//! differs, and determines the order of a plan's aggregates. An earlier pass therefore binds the
//! statement in PostgreSQL's order, and keeps only the types.

use sqlparser::ast::{self, Distinct, NamedWindowExpr, WindowType};

use super::{Binder, ScopeColumn, Table};
use crate::{
    Description, MutationStatement, OutputColumn, SqlType,
    error::Result,
    logical::{Operator, Relation, Scalar},
};

/// The state of the pass that infers the types.
#[derive(Default)]
pub(super) struct Inference {
    /// The columns of each entry of `Binder::common_tables`.
    pub common_columns: Vec<Vec<ScopeColumn>>,
}

impl<'a> Binder<'a> {
    /// Describes the bound statement. `uses_time_zone` is whether one of its expressions does.
    pub fn build_description(
        &self,
        columns: Vec<OutputColumn>,
        uses_time_zone: bool,
    ) -> Description {
        let mut date_uses = self.parameter_uses.iter().filter(|(_, x)| x.date_count > 0);
        Description {
            parameter_types: self.list_parameter_types(),
            columns,
            parameter_uses: self.parameter_uses.clone(),
            uses_time_zone: uses_time_zone
                || self.has_local_literal
                || date_uses.any(|(_, uses)| uses.date_count != uses.total_count),
        }
    }

    /// Counts the conversion of `value` to `target` if it takes the date of a parameter.
    pub(super) fn count_conversion(&mut self, value: &Scalar, target: SqlType) {
        if let (Operator::Parameter(index), SqlType::TimestampTz, SqlType::Date) =
            (&value.operator, value.sql_type, target)
        {
            self.parameter_uses.entry(*index).or_default().date_count += 1;
        }
    }

    /// Returns the type of each parameter that is declared or that `query` constrains.
    pub fn infer_parameter_types(&mut self, query: &'a ast::Query) -> Result<Vec<Option<SqlType>>> {
        self.inference = Some(Inference::default());
        self.bind_query(query)?;
        let types = self.parameter_types.iter();
        Ok(types
            .map(|sql_type| (*sql_type != SqlType::Unknown).then_some(*sql_type))
            .collect())
    }

    /// Makes `definition` visible. PostgreSQL analyzes it here, whether or not anything reads it.
    pub(super) fn declare_common_table(&mut self, definition: &'a ast::Cte) -> Result<()> {
        let index = self.common_tables.len();
        self.common_tables.push((definition, self.scopes.len()));
        if self.inference.is_some() {
            let columns = self.bind_common_table(index)?.columns;
            let known = &mut self.inference.get_or_insert_default().common_columns;
            known.truncate(index);
            known.push(columns);
        }
        Ok(())
    }

    /// Binds the clauses after `FROM`, and returns a table that has only the column types.
    pub(super) fn infer_clauses(
        &mut self,
        select: &'a ast::Select,
        order: &'a [ast::OrderByExpr],
    ) -> Result<Table> {
        // PostgreSQL analyzes the `WHERE` of an `UPDATE` before its `SET`.
        if let Some(predicate) = &select.selection
            && MutationStatement::selects_target(select)
        {
            self.bind_predicate(predicate)?;
        }
        let scope = self.get_scope();
        (scope.allows_aggregates, scope.allows_windows) = (true, true);
        let mut columns = self.bind_select_list(select)?;
        for predicate in select.selection.iter().chain(&select.having) {
            self.bind_predicate(predicate)?;
        }
        for key in order {
            self.bind_output_reference(&key.expr, &columns)?;
        }
        self.bind_group_by(&select.group_by, &mut columns)?;
        if let Some(Distinct::On(keys)) = &select.distinct {
            for key in keys {
                self.bind_output_reference(key, &columns)?;
            }
        }
        let named = &select.named_window;
        for (index, definition) in named.iter().enumerate() {
            if let NamedWindowExpr::WindowSpec(specification) = &definition.1 {
                self.bind_specification(specification, &named[..index])?;
            }
        }
        for window in std::mem::take(&mut self.get_scope().deferred_windows) {
            if let WindowType::WindowSpec(specification) = window {
                self.bind_specification(specification, named)?;
            }
        }
        Ok(Table {
            relation: Relation::from_empty_row(),
            columns,
        })
    }
}
