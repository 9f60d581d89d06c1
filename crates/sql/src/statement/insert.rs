//! `INSERT ... VALUES`.

use sqlparser::{
    ast::{Expr, Ident},
    keywords::Keyword,
    parser::{IsOptional, Parser},
};
use tallyhouse_schema::{RowBatch, TableSchema};

use super::parser::parse_name;
use crate::{
    Bindings, SqlType, TableName,
    error::{Result, bail},
};

/// `INSERT INTO table [(columns)] VALUES rows`.
#[derive(Debug, Clone, PartialEq)]
pub struct Insert {
    pub table: TableName,
    columns: Vec<Ident>,
    rows: Vec<Vec<Expr>>,
}

impl Insert {
    pub(super) fn parse(parser: &mut Parser) -> Result<Self> {
        let table = parse_name(parser)?;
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
        Ok(Self {
            table,
            columns,
            rows,
        })
    }

    /// Infers the types of the parameters that `declared_types` leaves open.
    pub fn infer_parameter_types(
        &self,
        _schema: &TableSchema,
        _declared_types: &[Option<SqlType>],
    ) -> Result<Vec<SqlType>> {
        todo!()
    }

    /// Evaluates the rows, and validates them against `schema`. Omitted columns are NULL.
    pub fn to_batch(&self, _schema: &TableSchema, _bindings: &Bindings) -> Result<RowBatch> {
        todo!()
    }
}
