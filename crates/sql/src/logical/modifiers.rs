//! The declared precision and scale of result columns. As in PostgreSQL, a table's column and a
//! cast have them, and a computed number has none. The length of a `varchar` counts as its precision.

use std::collections::BTreeMap;

use tallyhouse_schema::DataType;

use super::{
    ColumnId, Function, Grouping, ModifierRule, Node, Operator, Relation, Scalar, SubqueryKind,
};
use crate::Datum;

type Modifier = (u32, u32);
pub type Modifiers = BTreeMap<ColumnId, Modifier>;

/// Returns the precision and the scale of each column of `relation` that has them.
pub fn infer_modifiers(relation: &Relation) -> Modifiers {
    let mut inputs = relation.inputs.iter().map(infer_modifiers);
    let mut inherited = inputs.next().unwrap_or_default();
    for input in inputs {
        match relation.node {
            Node::SetOperation { .. } => {
                inherited.retain(|id, modifier| input.get(id) == Some(modifier))
            }
            _ => inherited.extend(input),
        }
    }
    match &relation.node {
        Node::Scan(scan) => (scan.columns.iter().zip(scan.table.schema.columns()))
            .filter_map(|(id, column)| match column.data_type {
                DataType::Decimal { precision, scale } => {
                    Some((*id, (precision.into(), scale.into())))
                }
                DataType::Varchar { max_length } => Some((*id, (max_length?, 0))),
                _ => None,
            })
            .collect(),
        Node::Project(outputs) | Node::Aggregate(Grouping { keys: outputs, .. }) => (outputs
            .iter())
        .filter_map(|(id, scalar)| Some((*id, find_modifier(scalar, &inherited)?)))
        .collect(),
        Node::Values { columns, rows } => (columns.iter().enumerate())
            .filter_map(|(index, id)| {
                Some((
                    *id,
                    find_common_modifier(rows.iter().map(|row| &row[index]), &inherited)?,
                ))
            })
            .collect(),
        _ => inherited,
    }
}

/// Returns `scalar` without its outer casts to a precision or a length that their operand has already.
pub fn strip_redundant_cast<'a>(scalar: &'a Scalar, columns: &Modifiers) -> &'a Scalar {
    if let Some((Function::FitNumeric { .. } | Function::Left, [operand, ..])) = scalar.as_call()
        && let modifier @ Some(_) = infer_from_operator(scalar, columns)
        && modifier == find_modifier(operand, columns)
    {
        return strip_redundant_cast(operand, columns);
    }
    scalar
}

/// Returns `scalar` without its outer casts to at least the precision or length of their operand.
pub fn strip_widening_cast<'a>(scalar: &'a Scalar, columns: &Modifiers) -> &'a Scalar {
    if let Some((Function::FitNumeric { .. } | Function::Left, [operand, ..])) = scalar.as_call()
        && let Some((length, scale)) = infer_from_operator(scalar, columns)
        && infer_from_operator(operand, columns).is_some_and(|x| x.0 <= length && x.1 == scale)
    {
        return strip_widening_cast(operand, columns);
    }
    scalar
}

fn find_modifier(scalar: &Scalar, columns: &Modifiers) -> Option<Modifier> {
    match scalar.modifier_rule {
        ModifierRule::Inferred => infer_from_operator(scalar, columns),
        ModifierRule::Removed => None,
        ModifierRule::FirstResult => find_modifier(scalar.operands.get(1)?, columns),
        ModifierRule::SharedWith(other) => {
            infer_from_operator(scalar, columns).filter(|own| columns.get(&other) == Some(own))
        }
    }
}

fn infer_from_operator(scalar: &Scalar, columns: &Modifiers) -> Option<Modifier> {
    match &scalar.operator {
        Operator::Column(id) => columns.get(id).copied(),
        Operator::Call(Function::FitNumeric { precision, scale }) => Some((*precision, *scale)),
        Operator::Call(Function::Left) if scalar.cast_hash != 0 => {
            match scalar.operands.get(1)?.as_literal()? {
                Datum::Integer(length) => Some((u32::try_from(*length).ok()?, 0)),
                _ => None,
            }
        }
        Operator::Subquery(SubqueryKind::Value, relation) => {
            infer_modifiers(relation).remove(relation.list_columns().first()?)
        }
        Operator::Coalesce | Operator::Extreme(_) => {
            find_common_modifier(scalar.operands.iter(), columns)
        }
        Operator::Case => {
            find_common_modifier(scalar.operands.chunks(2).filter_map(<[_]>::last), columns)
        }
        _ => None,
    }
}

fn find_common_modifier<'a>(
    scalars: impl Iterator<Item = &'a Scalar>,
    columns: &Modifiers,
) -> Option<Modifier> {
    let mut modifiers = scalars.map(|scalar| find_modifier(scalar, columns));
    let first = modifiers.next()??;
    modifiers.all(|other| other == Some(first)).then_some(first)
}
