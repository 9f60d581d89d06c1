//! The columns that carry the margins of perturbed values through the local part of a query.
//!
//! A column is *perturbed* if its relation also has the column [`ColumnId::to_margin`]. A margin bounds
//! the noise in a value. Which rows a condition, an order or a limit selects follows the perturbed values.

use sqlparser::ast::SetOperator;

use super::{
    AggregateCall, AggregateKind, ColumnId, ColumnSet, Node, Operator, Relation, Scalar,
    WindowCall, WindowFunction,
};
use crate::{Datum, SqlType, explain::has_scans};

/// This margin and all greater ones mean that no bound is known. Their sums are still finite.
pub const UNBOUNDED_MARGIN: f64 = 1e290;

/// Returns whether `relation` or a subquery in it reads a perturbed value.
pub fn has_perturbed_source(relation: &Relation) -> bool {
    matches!(&relation.node, Node::Proved { columns, .. } if columns.iter().any(|x| x.is_margin()))
        || relation
            .node
            .list_scalars()
            .into_iter()
            .any(has_perturbed_subquery)
        || relation.inputs.iter().any(has_perturbed_source)
}

fn has_perturbed_subquery(scalar: &Scalar) -> bool {
    scalar.operator == Operator::WithMargin
        || matches!(&scalar.operator, Operator::Subquery(_, query) if has_perturbed_source(query))
        || scalar.operands.iter().any(has_perturbed_subquery)
}

/// Returns whether an operator above the scan of `source` reads a perturbed value, or rows that one selects.
pub fn scans_with_perturbed_value(source: &Relation) -> bool {
    fn visit_node(relation: &Relation, inputs: &mut PerturbedColumns) -> bool {
        if has_scans(relation) {
            return relation.inputs.iter().any(|x| visit_node(x, inputs))
                || (relation.node.list_scalars().iter()).any(|x| inputs.is_perturbed(x));
        }
        let mut side = relation.clone();
        add_margins(&mut side);
        inputs.0.extend(side.list_columns());
        selects_by_noise(&side)
    }
    has_perturbed_source(source) && visit_node(source, &mut PerturbedColumns(ColumnSet::new()))
}

/// Adds a margin for each perturbed column of `relation`, which has no scans.
pub fn add_margins(relation: &mut Relation) {
    relation.inputs.iter_mut().for_each(add_margins);
    let inputs = PerturbedColumns(
        relation
            .inputs
            .iter()
            .flat_map(Relation::list_columns)
            .collect(),
    );
    let has_uncertain_rows = relation.inputs.iter().any(selects_by_noise);
    match &mut relation.node {
        Node::Project(outputs) => append_margins(outputs, |scalar| {
            inputs.is_perturbed(scalar).then(|| bound_product([scalar]))
        }),
        Node::Values { columns, rows } => {
            for index in 0..columns.len() {
                if rows.iter().any(|row| inputs.is_perturbed(&row[index])) {
                    columns.push(columns[index].to_margin());
                    (rows.iter_mut()).for_each(|row| row.push(bound_product([&row[index]])));
                }
            }
        }
        Node::Aggregate(grouping) => {
            append_margins(&mut grouping.calls, |call| match has_uncertain_rows {
                true => Some(AggregateCall::new(
                    AggregateKind::Max,
                    build_unbounded_margin(),
                )),
                false => inputs.bound_aggregate(call),
            });
            for (column, key) in grouping.keys.iter().filter(|x| inputs.is_perturbed(&x.1)) {
                let call = AggregateCall::new(AggregateKind::Max, bound_product([key]));
                grouping.calls.push((column.to_margin(), call));
            }
        }
        Node::Window(calls) => {
            append_margins(calls, |call| inputs.bound_window(call, has_uncertain_rows))
        }
        Node::SetOperation {
            operator,
            keeps_duplicates,
        } => {
            // Other operations compare whole rows, so their margins must all be equal.
            let keeps_margins = *operator == SetOperator::Union && *keeps_duplicates;
            (relation.inputs.iter_mut()).for_each(|x| inputs.align_margins(x, keeps_margins));
        }
        Node::Scan(_)
        | Node::Proved { .. }
        | Node::Lookup { .. }
        | Node::Filter(_)
        | Node::Join(..)
        | Node::Sort(_)
        | Node::DistinctOn(_)
        | Node::Limit { .. }
        | Node::Repeat(_)
        | Node::Shared(_) => {}
    }
    // An aggregate over no rows has NULL margins, which would mean that it is exact.
    if has_uncertain_rows && matches!(relation.node, Node::Aggregate(_)) {
        let outputs = relation
            .list_columns()
            .into_iter()
            .map(|x| match x.is_margin() {
                true => (x, build_unbounded_margin()),
                false => (x, Scalar::from_column(x, SqlType::Unknown)),
            });
        *relation = relation.take().apply(Node::Project(outputs.collect()));
    }
}

/// Returns whether noise can change which rows `relation` has. It must have its margins.
pub fn selects_by_noise(relation: &Relation) -> bool {
    let inputs = PerturbedColumns(
        relation
            .inputs
            .iter()
            .flat_map(Relation::list_columns)
            .collect(),
    );
    matches!(
        relation.node,
        Node::Filter(_) | Node::Join(..) | Node::Sort(_) | Node::DistinctOn(_)
    ) && (relation.node.list_scalars().iter()).any(|x| inputs.is_perturbed(x))
        || relation.inputs.iter().any(selects_by_noise)
}

fn append_margins<T>(outputs: &mut Vec<(ColumnId, T)>, bound: impl Fn(&T) -> Option<T>) {
    let margins = (outputs.iter()).filter_map(|(column, x)| Some((column.to_margin(), bound(x)?)));
    outputs.extend(Vec::from_iter(margins));
}

fn bound_product<const N: usize>(factors: [&Scalar; N]) -> Scalar {
    Scalar::new(
        Operator::Margin,
        factors.map(Scalar::clone),
        SqlType::Double,
    )
}

pub fn build_unbounded_margin() -> Scalar {
    Scalar::from_datum(Datum::Double(UNBOUNDED_MARGIN), SqlType::Double)
}

/// All columns of an operator's inputs.
struct PerturbedColumns(ColumnSet);

impl PerturbedColumns {
    fn is_perturbed(&self, scalar: &Scalar) -> bool {
        has_perturbed_subquery(scalar)
            || (scalar.list_columns().iter()).any(|column| self.0.contains(&column.to_margin()))
    }

    fn bound_aggregate(&self, call: &AggregateCall) -> Option<AggregateCall> {
        use AggregateKind::*;
        let AggregateCall {
            argument,
            weight,
            filter,
            ..
        } = call;
        let [has_noisy_value, has_noisy_weight, has_noisy_filter] =
            [argument, weight, filter].map(|scalar| self.is_perturbed(scalar));
        let ignores_weight = call.is_distinct || matches!(call.kind, Min | Max);
        let (kind, margin) = match call.kind {
            _ if has_noisy_filter => {
                return Some(AggregateCall::new(Max, build_unbounded_margin()));
            }
            _ if !has_noisy_value && (ignores_weight || !has_noisy_weight) => return None,
            Min | Max => (Max, bound_product([argument])),
            Percentile { .. } if !has_noisy_weight => (Max, bound_product([argument])),
            _ if call.is_distinct => (Max, build_unbounded_margin()),
            Count => {
                let is_counted = argument.clone().test(Operator::IsNull).negate();
                (Sum, bound_product([&weight.clone().only_if(is_counted)]))
            }
            Sum => (Sum, bound_product([argument, weight])),
            SumSquares => (Sum, bound_product([argument, argument, weight])),
            SumField(_) | Percentile { .. } => (Max, build_unbounded_margin()),
        };
        Some(AggregateCall {
            filter: filter.clone(),
            ..AggregateCall::new(kind, margin)
        })
    }

    fn bound_window(&self, call: &WindowCall, has_uncertain_rows: bool) -> Option<WindowCall> {
        let window = &call.window;
        let mut keys = (window.partition.iter()).chain(window.order.iter().map(|key| &key.value));
        let (function, arguments) = match &call.function {
            _ if has_uncertain_rows || keys.any(|key| self.is_perturbed(key)) => {
                let margin = build_unbounded_margin();
                (
                    WindowFunction::Shift(1),
                    vec![margin.clone(), Scalar::from_integer(0), margin],
                )
            }
            WindowFunction::Aggregate(aggregate) => {
                let margin = self.bound_aggregate(aggregate)?;
                (WindowFunction::Aggregate(margin.into()), Vec::new())
            }
            WindowFunction::Shift(_) | WindowFunction::NthValue | WindowFunction::LastValue
                if call.arguments.iter().any(|x| self.is_perturbed(x)) =>
            {
                // The second argument is an index.
                let mut arguments = call.arguments.clone();
                (arguments.iter_mut().step_by(2)).for_each(|x| *x = bound_product([x]));
                (call.function.clone(), arguments)
            }
            _ => return None,
        };
        Some(WindowCall {
            function,
            arguments,
            window: window.clone(),
        })
    }

    /// Gives one input of a set operation the margins that any of them has.
    fn align_margins(&self, input: &mut Relation, keeps_margins: bool) {
        let columns = input.list_columns().into_iter().filter(|x| !x.is_margin());
        let mut outputs =
            Vec::from_iter(columns.map(|x| (x, Scalar::from_column(x, SqlType::Unknown))));
        append_margins(&mut outputs, |value| {
            self.is_perturbed(value).then(|| match keeps_margins {
                true => bound_product([value]),
                false => build_unbounded_margin(),
            })
        });
        *input = input.take().apply(Node::Project(outputs));
    }
}
