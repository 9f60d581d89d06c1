//! The values that a withheld group can change, although their rows count as complete under noise.
//!
//! Such an *incomplete* value has an unknown margin, so a query may return it. An operator that selects rows
//! by it is partial. [`Evaluator::trace_incomplete_values`] has the exceptions for each operator.

use std::borrow::Cow;

use sqlparser::ast::SetOperator;

use super::{Context, Evaluator, MissingRows, PartialOperation, Row, Rows};
use crate::{
    error::Result,
    explain::has_scans,
    logical::{
        ColumnId, ColumnSet, JoinKind, Node, Operator, Relation, Scalar, SubqueryKind, WindowCall,
        WindowFunction,
        margins::{Dependence, find_marked_dependence},
    },
};

/// What an operator derives from the withheld groups and incomplete values of its inputs.
#[derive(Default)]
pub(super) struct Incompleteness {
    columns: ColumnSet,
    /// Whether the output can lack rows besides those that derive from withheld groups of its inputs.
    lacks_rows: bool,
    /// The columns of each side that an outer join pads with NULLs, although a withheld group may match.
    nullable_sides: Vec<Vec<ColumnId>>,
}

impl Incompleteness {
    /// Completes the description of the operator's `output`. `is_padded` tells whether one of its rows can be
    /// NULL in all the given columns.
    fn apply_with_padding(
        self,
        mut output: Rows,
        is_padded: impl Fn(&Rows, &[ColumnId]) -> bool,
    ) -> Rows {
        let mut columns = self.columns;
        let sides = self.nullable_sides.into_iter();
        columns.extend(sides.filter(|side| is_padded(&output, side)).flatten());
        columns.retain(|column| !column.is_margin());
        output.incomplete_columns = columns;
        if self.lacks_rows {
            output.withheld_groups = Some(MissingRows::default());
        }
        output
    }

    pub(super) fn apply_to_rows(self, output: Rows) -> Rows {
        self.apply_with_padding(output, |output, side| {
            let is_padded = |row: &Row| {
                (output.columns.iter().zip(row)).all(|(id, x)| x.is_null() || !side.contains(id))
            };
            output.rows.iter().any(is_padded)
        })
    }
}

/// Returns how withheld groups can change `scalar`, which may read the incomplete `columns`.
pub(super) fn find_dependence(scalar: &Scalar, columns: &ColumnSet) -> Dependence {
    let operands = scalar.operands.iter().map(|x| find_dependence(x, columns));
    let of_operands = operands.max().unwrap_or(Dependence::None);
    match &scalar.operator {
        Operator::And | Operator::Or | Operator::IsTrue => of_operands,
        Operator::WithMargin => of_operands.max(find_marked_dependence(scalar)),
        Operator::Column(_) | Operator::Subquery(..)
            if !columns.is_empty() && !scalar.list_columns().is_disjoint(columns) =>
        {
            Dependence::Any
        }
        _ if of_operands == Dependence::None => Dependence::None,
        _ => Dependence::Any,
    }
}

/// Returns whether `call` ranks `rows` in an order in which the withheld groups come last.
fn ranks_before_withheld_groups(call: &WindowCall, rows: &Rows) -> bool {
    use WindowFunction::{DenseRank, Rank, RowNumber};
    let order = (call.window.order.first()).zip(rows.withheld_groups.as_ref());
    matches!(call.function, RowNumber | Rank | DenseRank)
        && !rows.rows.is_empty()
        && order.is_some_and(|(key, groups)| groups.is_sorted_after(rows, key))
}

/// Returns whether `input`, which has `rows`, puts the withheld groups last among the rows with equal `keys`.
fn selects_before_withheld_groups(keys: &[Scalar], input: &Relation, rows: &Rows) -> bool {
    let Node::Sort(order) = &input.node else {
        return false;
    };
    let order =
        (order.iter().find(|x| !keys.contains(&x.value))).zip(rows.withheld_groups.as_ref());
    !rows.rows.is_empty() && order.is_some_and(|(key, groups)| groups.is_sorted_after(rows, key))
}

impl Rows {
    /// Returns whether a withheld group can be absent although the rows count as complete.
    pub fn has_only_withheld_groups(&self) -> bool {
        self.missing.is_none() && self.withheld_groups.is_some()
    }

    /// Returns how withheld groups can change a subquery of `kind` with these rows.
    pub fn find_subquery_dependence(&self, kind: SubqueryKind) -> Dependence {
        let lacks_rows = self.has_only_withheld_groups();
        match kind {
            SubqueryKind::Value | SubqueryKind::In if !self.incomplete_columns.is_empty() => {
                Dependence::Any
            }
            SubqueryKind::Value if lacks_rows && self.rows.is_empty() => Dependence::Any,
            SubqueryKind::Exists if lacks_rows && self.rows.is_empty() => Dependence::Monotone,
            SubqueryKind::In if lacks_rows => Dependence::Monotone,
            SubqueryKind::Value | SubqueryKind::Exists | SubqueryKind::In => Dependence::None,
        }
    }
}

impl Evaluator<'_> {
    /// Returns what `relation` derives from `inputs`, and records a selection by an incomplete value.
    pub(super) fn trace_incomplete_values(
        &self,
        relation: &Relation,
        inputs: &[Cow<Rows>],
    ) -> Incompleteness {
        let mut output = Incompleteness::default();
        if !self.has_noise() {
            return output;
        }
        let input_columns = inputs.iter().flat_map(|x| &x.incomplete_columns);
        let input_columns = ColumnSet::from_iter(input_columns.copied());
        let is_incomplete = |x: &Scalar| find_dependence(x, &input_columns) != Dependence::None;
        let scalars = relation.node.list_scalars().into_iter();
        let dependence = scalars.map(|x| find_dependence(x, &input_columns)).max();
        let dependence = dependence.unwrap_or(Dependence::None);
        let reads_incomplete_value = dependence != Dependence::None;
        let lacks_groups = inputs.iter().any(|x| x.has_only_withheld_groups());
        output.columns = input_columns.clone();
        let mut is_partial = false;
        match &relation.node {
            Node::Scan(_) | Node::Proved { .. } | Node::Shared(_) => {}
            // `sort_rows` makes the order unknown.
            Node::Sort(_) => {}
            Node::Project(outputs) => {
                let outputs = outputs.iter().filter(|(_, value)| is_incomplete(value));
                output.columns = outputs.map(|(column, _)| *column).collect();
            }
            Node::Values { columns, rows } => {
                let cells = rows.iter().flat_map(|row| columns.iter().zip(row));
                output.columns = cells.filter(|x| is_incomplete(x.1)).map(|x| *x.0).collect();
            }
            // A condition that can only become true selects no false row.
            Node::Filter(_) | Node::Join(JoinKind::Inner, _) => {
                output.lacks_rows = reads_incomplete_value;
                is_partial = dependence == Dependence::Any;
            }
            Node::Join(kind @ (JoinKind::Left | JoinKind::Full), _) => {
                let sides = inputs.iter().skip(usize::from(*kind == JoinKind::Left));
                let sides =
                    sides.filter(|x| reads_incomplete_value || x.has_only_withheld_groups());
                output.nullable_sides = sides.map(|side| side.columns.clone()).collect();
                output.lacks_rows = reads_incomplete_value;
                is_partial = dependence == Dependence::Any;
            }
            Node::Aggregate(grouping) => {
                let keys = grouping.keys.iter().filter(|(_, key)| is_incomplete(key));
                output.columns = keys.map(|(column, _)| *column).collect();
                output.lacks_rows = !output.columns.is_empty();
                if lacks_groups || reads_incomplete_value {
                    output.columns.extend(grouping.calls.iter().map(|x| x.0));
                }
            }
            Node::Window(calls) => {
                let calls = calls.iter().filter(|(_, call)| {
                    reads_incomplete_value
                        || lacks_groups && !ranks_before_withheld_groups(call, &inputs[0])
                });
                output.columns.extend(calls.map(|(column, _)| *column));
            }
            Node::DistinctOn(keys) => {
                let is_key = |id: &ColumnId| keys.iter().any(|x| x.as_column() == Some(*id));
                let has_only_keys = inputs[0].columns.iter().all(|x| x.is_margin() || is_key(x));
                output.lacks_rows = reads_incomplete_value;
                let may_select_group = lacks_groups
                    && !selects_before_withheld_groups(keys, &relation.inputs[0], &inputs[0]);
                if (may_select_group || reads_incomplete_value) && !has_only_keys {
                    self.record_partial_operation(PartialOperation::DistinctOn);
                }
            }
            Node::Lookup { .. } | Node::Limit { .. } | Node::Repeat(_) => {
                is_partial = reads_incomplete_value;
            }
            Node::SetOperation {
                operator: SetOperator::Union,
                keeps_duplicates,
            } => output.lacks_rows = !keeps_duplicates && !input_columns.is_empty(),
            Node::SetOperation { operator, .. } => {
                let subtracts_groups = *operator != SetOperator::Intersect
                    && inputs[1..].iter().any(|x| x.has_only_withheld_groups());
                is_partial =
                    !inputs[0].rows.is_empty() && (subtracts_groups || !input_columns.is_empty());
            }
        }
        if is_partial {
            self.record_partial_operation(PartialOperation::AntiJoin);
        }
        output
    }

    /// Returns the rows of `relation`. If it has a scan or reads an enclosing query, returns no rows, and a
    /// description that holds for any.
    pub fn describe_rows(&self, relation: &Relation) -> Result<Rows> {
        if !has_scans(relation) && relation.list_outer_columns().is_empty() {
            return self.run(relation, &Context::default());
        }
        let inputs = (relation.inputs.iter()).map(|x| self.describe_rows(x).map(Cow::Owned));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        let missing = self.derive_missing_rows(&relation.node, &inputs, |x| &x.missing);
        let output = Rows {
            missing: missing.filter(|_| !self.hides_missing_rows(relation)),
            withheld_groups: self
                .derive_missing_rows(&relation.node, &inputs, |x| &x.withheld_groups),
            ..Rows::new(relation.list_columns(), Vec::new())
        };
        let incompleteness = self.trace_incomplete_values(relation, &inputs);
        Ok(incompleteness.apply_with_padding(output, |_, _| true))
    }
}
