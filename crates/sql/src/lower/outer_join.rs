//! Aggregation below a left join whose nullable side is the large table.

use super::{
    grouping::merge_call,
    source::{find_main_input, is_source},
};
use crate::{
    Datum, SqlType,
    logical::{
        AggregateCall, AggregateKind, ColumnId, ColumnSet, Function, Grouping, JoinKind, Node,
        Operator, Relation, Scalar,
    },
};

/// If `relation` aggregates `small LEFT JOIN large`, groups `large` first by the columns that are
/// still needed, so that its rows are not read. This does not preserve suppression.
pub fn aggregate_nullable_side(relation: &mut Relation, allocator: &mut ColumnId) {
    let (Node::Aggregate(grouping), [input]) = (&mut relation.node, relation.inputs.as_mut_slice())
    else {
        return;
    };
    let (mut join, mut needed) = (input, ColumnSet::new());
    loop {
        join.node
            .list_scalars()
            .iter()
            .for_each(|scalar| scalar.collect_columns(&mut needed));
        match (&join.node, find_main_input(join)) {
            (Node::Join(JoinKind::Left, _), Some(1)) if is_source(&join.inputs[1]) => break,
            (Node::Filter(_) | Node::Join(JoinKind::Inner | JoinKind::Left, _), Some(index)) => {
                join = &mut join.inputs[index]
            }
            _ => return,
        }
    }
    let large = &mut join.inputs[1];
    let Node::Project(outputs) = &large.node else {
        return;
    };
    let defers_errors = has_exact_errors(large);
    let columns = ColumnSet::from_iter(large.list_columns());
    let mut calls = vec![(
        allocator.allocate(),
        AggregateCall::new(AggregateKind::Count, Scalar::from_boolean(true)),
    )];
    let row_count = Scalar::from_column(calls[0].0, SqlType::BigInt);
    for (_, call) in &mut grouping.calls {
        let column = allocator.allocate();
        let mut pushed = call.clone();
        let is_extreme = matches!(call.kind, AggregateKind::Min | AggregateKind::Max);
        // The range of a minimum or maximum is checked above the join.
        let partial = if defers_errors
            && is_extreme
            && is_time_shift(&call.argument)
            && call.argument.operands[0].sql_type.is_datetime()
            && call.argument.operands[1].as_literal().is_some()
        {
            let mut shifted = call.argument.clone();
            let extreme = Scalar::from_column(column, shifted.operands[0].sql_type);
            pushed.argument = std::mem::replace(&mut shifted.operands[0], extreme);
            shifted
        } else {
            if defers_errors && is_extreme && call.get_type().is_integer() {
                pushed.argument = pushed.argument.cast(SqlType::Numeric);
            }
            Scalar::from_column(column, pushed.get_type()).cast(call.get_type())
        };
        let is_decoded = call.kind != AggregateKind::Count;
        let is_pushed = is_null_without_match(&call.argument, &columns)
            && call.filter.list_columns().is_subset(&columns)
            && !(defers_errors
                && (can_fail(&pushed.argument, is_decoded) || can_fail(&call.filter, false)));
        match merge_call(call, partial).filter(|_| is_pushed) {
            Some(merged) => {
                *call = merged;
                calls.push((column, pushed));
            }
            None => call.multiply_weight(Scalar::new(
                Operator::Coalesce,
                [row_count.clone(), Scalar::from_integer(1)],
                SqlType::BigInt,
            )),
        }
    }
    relation
        .node
        .list_scalars()
        .iter()
        .for_each(|scalar| scalar.collect_columns(&mut needed));
    let kept = outputs.iter().filter(|(column, _)| needed.contains(column));
    let keys = kept
        .map(|(column, value)| (*column, Scalar::from_column(*column, value.sql_type)))
        .collect();
    *large = large
        .take()
        .apply(Node::Aggregate(Grouping::from_keys(keys, calls, allocator)));
}

/// Returns whether `scalar` is arithmetic on `columns` alone, and so is NULL if they all are.
fn is_null_without_match(scalar: &Scalar, columns: &ColumnSet) -> bool {
    match &scalar.operator {
        Operator::Column(column) => columns.contains(column),
        Operator::Call(
            Function::Cast | Function::Add | Function::Subtract | Function::Multiply,
        ) => {
            let mut variables = scalar
                .operands
                .iter()
                .filter(|operand| operand.as_literal().is_none())
                .peekable();
            variables.peek().is_some()
                && variables.all(|operand| is_null_without_match(operand, columns))
        }
        _ => false,
    }
}

pub(super) fn has_exact_errors(relation: &Relation) -> bool {
    match &relation.node {
        Node::Scan(scan) => scan.table.get_rules().has_exact_errors,
        _ => relation.inputs.iter().all(has_exact_errors),
    }
}

/// Returns whether `scalar` moves a date or timestamp by a duration, which a plan computes exactly.
/// Months are no duration.
fn is_time_shift(scalar: &Scalar) -> bool {
    let has_months = |operand: &Scalar| matches!(operand.as_literal(), Some(Datum::Interval(interval)) if interval.months != 0);
    matches!(
        scalar.operator,
        Operator::Call(Function::Add | Function::Subtract)
    ) && scalar.sql_type.is_datetime()
        && !scalar.operands.iter().any(has_months)
}

/// Returns whether `scalar` can raise an error for some row. A plan computes numbers and times
/// exactly, and the range of a time is checked only if it `is_decoded`.
pub(super) fn can_fail(scalar: &Scalar, is_decoded: bool) -> bool {
    use Function::*;
    let has_constant_arguments = || {
        scalar.operands[1..]
            .iter()
            .all(|operand| operand.list_columns().is_empty())
    };
    let is_safe = match scalar.as_call() {
        _ if scalar.list_columns().is_empty() => return false,
        None if let Operator::Subquery(_, query) = &scalar.operator => {
            query.list_outer_columns().is_empty()
        }
        None => true,
        Some((Cast, [operand])) => !matches!(operand.sql_type, SqlType::Text | SqlType::Double),
        Some((Add | Subtract | Multiply, _)) => {
            !scalar.sql_type.is_datetime() || !is_decoded && is_time_shift(scalar)
        }
        Some((
            Not
            | Compare(_)
            | Abs
            | Sign
            | Round(_)
            | Lower
            | Upper
            | Length
            | OctetLength
            | StartsWith
            | Concatenate
            | Left
            | Right
            | Trim { .. }
            | Position
            | Reverse
            | Extract(_)
            | Truncate(_),
            _,
        )) => true,
        Some((
            Divide
            | Modulo
            | Like { .. }
            | MatchRegex { .. }
            | Substring
            | SplitPart
            | Replace
            | ReplaceRegex
            | FormatTime,
            _,
        )) => has_constant_arguments(),
        Some((ExtractByName | TruncateByName | AtTimeZone, [name, _])) => {
            name.list_columns().is_empty()
        }
        Some(_) => false,
    };
    let decodes_operands =
        scalar.sql_type == SqlType::Text || is_decoded && scalar.sql_type.is_datetime();
    !is_safe || (scalar.operands.iter()).any(|operand| can_fail(operand, decodes_operands))
}
