//! The names that qualify columns: `table.column` and `namespace.table.column`.

use sqlparser::ast;
use tallyhouse_primitives::Identity;

use super::{Binder, ScopeColumn};
use crate::{
    TableName,
    error::Result,
    statement::{normalize_identifier, parse_table_name},
};

#[derive(Clone)]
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

    pub(super) fn bind_qualifier(&self, syntax: &ast::ObjectName) -> Result<Qualifier> {
        Ok(match syntax.0.as_slice() {
            [ast::ObjectNamePart::Identifier(alias)] => Qualifier::from_alias(alias),
            _ => self.qualify_table(&parse_table_name(syntax)?),
        })
    }
}
