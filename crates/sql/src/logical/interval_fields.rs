//! Finds the aggregates of intervals whose fields `extract` reads, or a product or quotient rounds.

use super::{AggregateKind, ColumnSet, Function, Node, Operator, Precision, Relation, Scalar};
use crate::{Datum, SqlType, value::calendar::Field};

/// Sets [`Precision::IntervalFields`] on each aggregate whose result can reach such an `extract`, and
/// [`Precision::IntervalRounding`] on each other one that can reach a product or quotient. With
/// `has_exact_rounding`, the interpolation of `percentile_cont` counts as a product.
pub fn mark_interval_fields(relation: &mut Relation, has_exact_rounding: bool) {
    for precision in [Precision::IntervalRounding, Precision::IntervalFields] {
        let mut observed = ColumnSet::new();
        if has_exact_rounding && precision == Precision::IntervalRounding {
            relation.visit_nodes(&mut |x| collect_interpolated(&x.node, &mut observed));
        }
        mark_relation(relation, precision, &mut observed);
    }
}

/// Adds the sources of the intervals between which `node` interpolates.
fn collect_interpolated(node: &Node, observed: &mut ColumnSet) {
    if let Node::Aggregate(grouping) = node {
        for (_, call) in &grouping.calls {
            if let AggregateKind::Percentile {
                is_continuous: true,
                ..
            } = call.kind
            {
                collect_sources(&call.argument, observed);
            }
        }
    }
}

/// `observed` has the interval columns whose fields are read above `relation`.
fn mark_relation(relation: &mut Relation, precision: Precision, observed: &mut ColumnSet) {
    let is_any_observed = (relation.list_columns().iter()).any(|column| observed.contains(column));
    let mut definitions = Vec::new();
    match &mut relation.node {
        Node::Project(outputs) => {
            definitions.extend(outputs.iter_mut().map(|(column, value)| (*column, value)))
        }
        Node::Aggregate(grouping) => {
            definitions.extend(grouping.keys.iter_mut().map(|(column, key)| (*column, key)));
            for (column, call) in &mut grouping.calls {
                if observed.contains(column) && call.argument.sql_type == SqlType::Interval {
                    call.precision = precision;
                    definitions.push((*column, &mut call.argument));
                }
            }
        }
        _ => {}
    }
    for (column, value) in definitions {
        if observed.contains(&column) {
            collect_sources(value, observed);
        }
    }
    let defines_columns = matches!(relation.node, Node::Window(_) | Node::Values { .. });
    for scalar in relation.node.list_scalars() {
        if defines_columns && is_any_observed {
            collect_sources(scalar, observed);
        }
        collect_extracted(scalar, precision, observed);
    }
    for child in relation
        .node
        .list_subqueries_mut()
        .into_iter()
        .chain(&mut relation.inputs)
    {
        mark_relation(child, precision, observed);
    }
}

/// Adds the sources of each interval of which `scalar` needs `precision`.
fn collect_extracted(scalar: &Scalar, precision: Precision, observed: &mut ColumnSet) {
    use Function::{AverageInterval, Divide, ExtractByName, Multiply};
    match (precision, scalar.as_call()) {
        (Precision::IntervalFields, Some((ExtractByName, [name, source])))
            if !is_epoch_name(name) =>
        {
            collect_sources(source, observed)
        }
        (Precision::IntervalRounding, Some((AverageInterval | Divide | Multiply, _))) => {
            collect_sources(scalar, observed)
        }
        _ => {}
    }
    for operand in &scalar.operands {
        collect_extracted(operand, precision, observed);
    }
}

fn is_epoch_name(name: &Scalar) -> bool {
    matches!(name.as_literal(), Some(Datum::Text(name)) if Field::parse(name) == Ok(Field::Epoch))
}

/// Adds the columns from which `scalar` takes its fields, if it is an interval.
fn collect_sources(scalar: &Scalar, observed: &mut ColumnSet) {
    match &scalar.operator {
        _ if scalar.sql_type != SqlType::Interval => {}
        Operator::Column(_) | Operator::Call(Function::AverageInterval) => {
            scalar.collect_columns(observed)
        }
        Operator::Subquery(_, relation) => observed.extend(relation.list_columns()),
        _ => (scalar.operands.iter()).for_each(|operand| collect_sources(operand, observed)),
    }
}
