//! Lowering to provable plans.

pub fn lower_named_expression(
    _: &sqlparser::ast::Expr,
    _: &tallyhouse_schema::TableSchema,
) -> crate::error::Result<tallyhouse_plan::Expr> {
    todo!()
}
