//! The columns that carry the margins of perturbed values through the local part of a query.
//!
//! A column is *perturbed* if its relation also has the column [`ColumnId::to_margin`]. A margin bounds
//! the distance from the value that the row has without noise. A relation's rows are *uncertain* if noise
//! can change which rows it has, or their order.
//!
//! An operator that reads a perturbed value makes its rows uncertain, and a value that depends on
//! uncertain rows has an unknown margin. [`add_node_margins`] has the exceptions for each operator.

mod calls;

use sqlparser::ast::SetOperator;

use super::{
    AggregateCall, AggregateKind, ColumnId, ColumnSet, JoinKind, Node, Operator, Relation, Scalar,
};
use crate::{Datum, SqlType, explain::has_scans};

/// This margin and all greater ones mean that no bound is known. Their sums are still finite.
pub const UNBOUNDED_MARGIN: f64 = 1e290;

/// How the rows of a relation differ from those that it has without noise.
enum RowSet {
    Exact,
    /// Rows can be absent. One for which this margin is 0 exists without noise too.
    Filtered(Scalar),
    Uncertain,
}

/// How the groups that noise withholds can change a value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependence {
    None,
    /// The value is a condition that they can only make true.
    Monotone,
    Any,
}

/// Returns whether noise can change the result of `relation`.
pub fn has_perturbed_source(relation: &Relation) -> bool {
    matches!(&relation.node, Node::Proved { columns, .. } if columns.iter().any(|x| x.is_margin()))
        || (relation.node.list_scalars().into_iter()).any(has_perturbed_subquery)
        || relation.inputs.iter().any(has_perturbed_source)
}

fn has_perturbed_subquery(scalar: &Scalar) -> bool {
    scalar.operator == Operator::WithMargin
        || matches!(&scalar.operator, Operator::Subquery(_, query) if has_perturbed_source(query))
        || scalar.operands.iter().any(has_perturbed_subquery)
}

/// Returns whether an operator above the scan of `source` reads a perturbed value, or uncertain rows.
pub fn scans_with_perturbed_value(source: &Relation) -> bool {
    has_perturbed_source(source) && PerturbedColumns::default().visit_source(source)
}

/// Returns whether `projection` reads a perturbed column of a relation that is joined to its scan. A plan
/// returns such a column as a key, which has no margin.
pub fn projects_perturbed_side(projection: &Relation) -> bool {
    let mut sides = PerturbedColumns::default();
    has_perturbed_source(&projection.inputs[0])
        && (sides.visit_source(&projection.inputs[0])
            || (projection.node.list_scalars().iter()).any(|x| sides.reads_perturbed_column(x)))
}

/// Returns `value` with an unknown margin.
pub fn mark_unbounded(value: Scalar) -> Scalar {
    mark_dependent(value, Dependence::None)
}

/// Returns `value` with an unknown margin, and with a `dependence` that its operands do not show.
pub fn mark_dependent(value: Scalar, dependence: Dependence) -> Scalar {
    let sql_type = value.sql_type;
    let mut operands = vec![value, build_unbounded_margin()];
    if dependence != Dependence::None {
        operands.push(Scalar::from_boolean(dependence == Dependence::Monotone));
    }
    Scalar::new(Operator::WithMargin, operands, sql_type)
}

/// Returns the dependence that [`mark_dependent`] has added at the root of `scalar`.
pub fn find_marked_dependence(scalar: &Scalar) -> Dependence {
    match (&scalar.operator, scalar.operands.get(2)) {
        (Operator::WithMargin, Some(x)) if x.as_literal().is_some_and(Datum::is_true) => {
            Dependence::Monotone
        }
        (Operator::WithMargin, Some(_)) => Dependence::Any,
        _ => Dependence::None,
    }
}

/// Returns the rows of `relation` as uncertain ones, whose values all have unknown margins. Withheld groups
/// can add rows if `lacks_rows` is set, and can change `incomplete_columns`.
pub fn mark_perturbed(
    relation: Relation,
    lacks_rows: bool,
    incomplete_columns: &ColumnSet,
) -> Relation {
    let mark_if = |value, is_dependent, dependence| match is_dependent {
        true => mark_dependent(value, dependence),
        false => mark_unbounded(value),
    };
    let mark_column = |x| {
        mark_if(
            read_column(x),
            incomplete_columns.contains(&x),
            Dependence::Any,
        )
    };
    let columns = relation.list_columns().into_iter();
    let outputs = (columns.filter(|x| !x.is_margin()))
        .map(|x| (x, mark_column(x)))
        .collect();
    let condition = mark_if(Scalar::from_boolean(true), lacks_rows, Dependence::Monotone);
    relation
        .apply(Node::Filter(vec![condition]))
        .apply(Node::Project(outputs))
}

/// Adds a margin for each perturbed column of `relation`, which has no scans. Returns whether its rows are
/// uncertain.
pub fn add_margins(relation: &mut Relation) -> bool {
    !matches!(add_node_margins(relation, false), RowSet::Exact)
}

/// Returns [`RowSet::Filtered`] only if `tracks_rows` is set.
fn add_node_margins(relation: &mut Relation, tracks_rows: bool) -> RowSet {
    let is_tracked = [0, 1].map(|index| match relation.node {
        Node::Join(kind, _) => is_nullable_side(kind, index),
        Node::Filter(_) | Node::Project(_) => tracks_rows,
        _ => false,
    });
    let mut row_sets = Vec::from_iter(
        (relation.inputs.iter_mut().enumerate())
            .map(|(index, input)| add_node_margins(input, is_tracked.get(index) == Some(&true))),
    );
    let columns = relation
        .inputs
        .iter()
        .flat_map(Relation::list_columns)
        .collect();
    let inputs = PerturbedColumns { columns };
    let has_uncertain_input = row_sets.iter().any(|x| !matches!(x, RowSet::Exact));
    let reads_perturbed_value = inputs.has_perturbed(relation.node.list_scalars());
    let mut is_uncertain = has_uncertain_input || reads_perturbed_value;
    // The outputs whose margin is unknown in every row.
    let mut unknown_columns = ColumnSet::new();
    match &mut relation.node {
        // These select or order rows, and change no value.
        Node::Filter(conjuncts) if tracks_rows && reads_perturbed_value => {
            let margin = bound_product([&Scalar::all(conjuncts.clone())]);
            return match row_sets.remove(0) {
                RowSet::Exact => RowSet::Filtered(margin),
                RowSet::Filtered(other) => RowSet::Filtered(select_greater(margin, other)),
                RowSet::Uncertain => RowSet::Uncertain,
            };
        }
        Node::Filter(_) if !reads_perturbed_value => return row_sets.remove(0),
        Node::Scan(_)
        | Node::Proved { .. }
        | Node::Lookup { .. }
        | Node::Filter(_)
        | Node::Join(JoinKind::Inner, _)
        | Node::Sort(_)
        | Node::Limit { .. }
        | Node::Repeat(_)
        | Node::Shared(_) => {}
        // These compute values, and keep their rows.
        Node::Project(outputs) => {
            append_margins(outputs, |scalar| inputs.bound_scalar(scalar));
            let mut row_set = row_sets.remove(0);
            if let RowSet::Filtered(margin) = &mut row_set {
                let column = Scalar::from_column(ColumnId::ROW_MARGIN, SqlType::Double);
                outputs.push((ColumnId::ROW_MARGIN, std::mem::replace(margin, column)));
            }
            return row_set;
        }
        Node::Values { columns, rows } => {
            for index in 0..columns.len() {
                if inputs.has_perturbed(rows.iter().map(|row| &row[index])) {
                    columns.push(columns[index].to_margin());
                    (rows.iter_mut()).for_each(|row| row.push(bound_product([&row[index]])));
                }
            }
            is_uncertain = false;
        }
        Node::Window(calls) => {
            match has_uncertain_input {
                true => unknown_columns.extend(calls.iter().map(|call| call.0)),
                false => append_margins(calls, |call| inputs.bound_window(call)),
            }
            is_uncertain = has_uncertain_input;
        }
        // The values of these depend on which rows their inputs have.
        Node::Aggregate(grouping) => {
            is_uncertain =
                has_uncertain_input || inputs.has_perturbed(grouping.keys.iter().map(|key| &key.1));
            match is_uncertain {
                true => unknown_columns.extend(grouping.calls.iter().map(|call| call.0)),
                false => append_margins(&mut grouping.calls, |call| inputs.bound_aggregate(call)),
            }
            for (column, key) in &grouping.keys {
                let margin = inputs.bound_scalar(key);
                let call = margin.map(|x| AggregateCall::new(AggregateKind::Max, x));
                grouping.calls.extend(call.map(|x| (column.to_margin(), x)));
            }
        }
        Node::DistinctOn(keys) => {
            if is_uncertain {
                let is_key =
                    |column: &ColumnId| keys.iter().any(|x| x.as_column() == Some(*column));
                unknown_columns.extend(inputs.columns.iter().filter(|x| !is_key(x)));
            }
        }
        &mut Node::Join(kind @ (JoinKind::Left | JoinKind::Full), _) => {
            if reads_perturbed_value {
                row_sets.fill_with(|| RowSet::Uncertain);
            }
            add_outer_join_margins(relation, kind, row_sets);
        }
        Node::SetOperation {
            operator,
            keeps_duplicates,
        } => {
            // Other operations compare whole rows, so their margins must all be equal.
            let compares_rows = *operator != SetOperator::Union || !*keeps_duplicates;
            for input in &mut relation.inputs {
                replace_margins(input, |column| {
                    let margin = inputs.bound_scalar(&read_column(column))?;
                    is_uncertain |= compares_rows;
                    Some(match compares_rows {
                        true => build_unbounded_margin(),
                        false => margin,
                    })
                });
            }
        }
    }
    if !unknown_columns.is_empty() {
        replace_margins(relation, |column| {
            unknown_columns
                .contains(&column)
                .then(build_unbounded_margin)
        });
    }
    match is_uncertain {
        true => RowSet::Uncertain,
        false => RowSet::Exact,
    }
}

fn is_nullable_side(kind: JoinKind, index: usize) -> bool {
    match kind {
        JoinKind::Inner => false,
        JoinKind::Left => index == 1,
        JoinKind::Full => true,
    }
}

/// Without noise, an uncertain row of a nullable side may be NULLs, and those NULLs may be a row.
fn add_outer_join_margins(join: &mut Relation, kind: JoinKind, row_sets: Vec<RowSet>) {
    let mut padded_columns = ColumnSet::new();
    for (index, (side, row_set)) in join.inputs.iter_mut().zip(row_sets).enumerate() {
        let row_margin = match row_set {
            _ if !is_nullable_side(kind, index) => continue,
            RowSet::Exact => continue,
            RowSet::Filtered(margin) => margin,
            RowSet::Uncertain => build_unbounded_margin(),
        };
        replace_margins(side, |column| {
            padded_columns.insert(column);
            let margin = bound_product([&read_column(column)]);
            Some(select_greater(margin, row_margin.clone()))
        });
    }
    if !padded_columns.is_empty() {
        replace_margins(join, |column| {
            let operands = [read_column(column.to_margin()), build_unbounded_margin()];
            (padded_columns.contains(&column))
                .then(|| Scalar::new(Operator::Coalesce, operands, SqlType::Double))
        });
    }
}

/// Applies a projection with the values of `relation`, and then their margins. A column for which
/// `build_margin` returns `None` keeps its own.
fn replace_margins(
    relation: &mut Relation,
    mut build_margin: impl FnMut(ColumnId) -> Option<Scalar>,
) {
    let columns = relation.list_columns();
    let values = columns.iter().copied().filter(|x| !x.is_margin());
    let margins = values.clone().filter_map(|column| {
        let id = column.to_margin();
        let margin =
            build_margin(column).or_else(|| columns.contains(&id).then(|| read_column(id)));
        Some((id, margin?))
    });
    let outputs = values.map(|x| (x, read_column(x))).chain(margins).collect();
    *relation = relation.take().apply(Node::Project(outputs));
}

fn append_margins<T>(outputs: &mut Vec<(ColumnId, T)>, bound: impl Fn(&T) -> Option<T>) {
    let margins = (outputs.iter()).filter_map(|(column, x)| Some((column.to_margin(), bound(x)?)));
    outputs.extend(Vec::from_iter(margins));
}

fn read_column(column: ColumnId) -> Scalar {
    Scalar::from_column(column, SqlType::Unknown)
}

fn select_greater(left: Scalar, right: Scalar) -> Scalar {
    let operator = Operator::Extreme(std::cmp::Ordering::Greater);
    Scalar::new(operator, [left, right], SqlType::Double)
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

/// Tells which expressions over an operator's inputs are perturbed.
#[derive(Default)]
struct PerturbedColumns {
    /// All columns of the inputs, margins included.
    columns: ColumnSet,
}

impl PerturbedColumns {
    fn reads_perturbed_column(&self, scalar: &Scalar) -> bool {
        (scalar.list_columns().iter()).any(|column| self.columns.contains(&column.to_margin()))
    }

    fn is_perturbed(&self, scalar: &Scalar) -> bool {
        has_perturbed_subquery(scalar) || self.reads_perturbed_column(scalar)
    }

    fn has_perturbed<'s>(&self, scalars: impl IntoIterator<Item = &'s Scalar>) -> bool {
        scalars.into_iter().any(|scalar| self.is_perturbed(scalar))
    }

    /// Returns `None` if `scalar` is exact.
    fn bound_scalar(&self, scalar: &Scalar) -> Option<Scalar> {
        self.is_perturbed(scalar).then(|| bound_product([scalar]))
    }

    /// Adds the columns of the sides of `source`. Stops and returns true at a side with uncertain rows, or
    /// at an operator above a scan that reads a perturbed value.
    fn visit_source(&mut self, source: &Relation) -> bool {
        if has_scans(source) {
            return source.inputs.iter().any(|x| self.visit_source(x))
                || self.has_perturbed(source.node.list_scalars());
        }
        let mut side = source.clone();
        let is_uncertain = add_margins(&mut side);
        self.columns.extend(side.list_columns());
        is_uncertain
    }
}
