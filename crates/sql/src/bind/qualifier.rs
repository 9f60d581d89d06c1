//! The names that qualify columns: `table.column` and `namespace.table.column`.

use std::collections::BTreeSet;

use sqlparser::ast;
use tallyhouse_primitives::Identity;

use super::{Binder, ScopeColumn, Table};
use crate::{
    SqlState, TableName,
    error::{Result, bail},
    statement::{normalize_identifier, parse_table_name},
};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Qualifier {
    pub name: String,
    /// The outer `None` is for an alias, which has no namespace, and for a reference without one.
    namespace: Option<Option<Identity>>,
}

impl Qualifier {
    pub fn from_alias(alias: &ast::Ident) -> Self {
        Self {
            name: normalize_identifier(alias),
            namespace: None,
        }
    }

    /// Returns whether this reference names the table of `column`.
    pub fn matches_column(&self, column: &ScopeColumn) -> bool {
        column.table.as_ref().is_some_and(|table| {
            table.name == self.name
                && (self.namespace.is_none() || self.namespace == table.namespace)
        })
    }
}

fn list_tables<'a>(columns: impl IntoIterator<Item = &'a ScopeColumn>) -> BTreeSet<&'a Qualifier> {
    columns
        .into_iter()
        .flat_map(|column| &column.table)
        .collect()
}

/// Two items of a `FROM` clause may have one name only if they are relations of different namespaces.
pub(super) fn check_distinct_names(left: &Table, right: &Table) -> Result<()> {
    let others = list_tables(&right.columns);
    for Qualifier { name, namespace } in list_tables(&left.columns) {
        let is_conflict = |other: &&Qualifier| {
            other.name == *name && namespace.zip(other.namespace).is_none_or(|(x, y)| x == y)
        };
        if others.iter().any(is_conflict) {
            bail!(Syntax, "table name {name:?} is specified more than once");
        }
    }
    Ok(())
}

impl Binder<'_> {
    pub(super) fn qualify_table(&self, table: &TableName) -> Qualifier {
        let view_namespace = self.current_view.and_then(|view| view.namespace);
        Qualifier {
            name: table.name.clone(),
            namespace: Some(
                table
                    .namespace
                    .or(view_namespace)
                    .or(self.default_namespace),
            ),
        }
    }

    pub(super) fn bind_qualifier(&mut self, syntax: &ast::ObjectName) -> Result<Qualifier> {
        let mut qualifier = match syntax.0.as_slice() {
            [ast::ObjectNamePart::Identifier(alias)] => Qualifier::from_alias(alias),
            _ => self.qualify_table(&parse_table_name(syntax)?),
        };
        let mut columns = self.scopes.iter().flat_map(|scope| &scope.columns);
        if qualifier.namespace.is_some() && !columns.any(|x| qualifier.matches_column(x)) {
            let message = format!("{syntax} matches no table of the FROM clause");
            (self.namespace_error).get_or_insert(SqlState::UndefinedTable.with_message(message));
            qualifier.namespace = None;
        }
        let count_tables = |scope: &super::Scope| {
            list_tables(scope.columns.iter().filter(|x| qualifier.matches_column(x))).len()
        };
        if self
            .scopes
            .iter()
            .rev()
            .map(count_tables)
            .find(|count| *count > 0)
            > Some(1)
        {
            bail!(AmbiguousAlias, "table reference {syntax} is ambiguous");
        }
        Ok(qualifier)
    }
}
