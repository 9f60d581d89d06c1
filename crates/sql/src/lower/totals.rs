//! Totals over groups as aggregations of the table itself, so that they include withheld groups,
//! and groups by an identifier stay hidden.

use std::collections::BTreeMap;

use sqlparser::ast::WindowFrameUnits;

use super::{planner::has_aggregate_grant, source::is_source};
use crate::{
    Datum, SqlType,
    logical::{
        AggregateCall, AggregateKind, ColumnId, Comparison, FrameBound, Function, Grouping,
        JoinKind, Node, NullHandling, Operator, Relation, Scalar, Window, WindowCall,
        WindowFunction,
    },
};

/// An aggregation under an aggregate grant, seen through operators that keep each of its rows.
struct Groups<'a> {
    source: &'a Relation,
    grouping: &'a Grouping,
    /// The outputs of the projections, over the outputs of `grouping`.
    definitions: BTreeMap<ColumnId, Scalar>,
}

/// Rewrites each count, sum, minimum and maximum over whole groups. Returns whether there was one.
pub fn rewrite_totals(relation: &mut Relation, allocator: &mut ColumnId) -> bool {
    let mut is_changed = false;
    for scalar in relation.node.list_scalars_mut() {
        is_changed |= rewrite_subqueries(scalar, allocator);
    }
    for input in &mut relation.inputs {
        is_changed |= rewrite_totals(input, allocator);
    }
    let Some(groups) = relation.inputs.first().and_then(Groups::find) else {
        return is_changed;
    };
    match &mut relation.node {
        Node::Aggregate(outer) => {
            if let Some(totals) = groups.aggregate_source(outer, allocator) {
                (*relation, is_changed) = (totals, true);
            }
        }
        Node::Window(calls) => {
            let mut joins = Vec::new();
            calls.retain(|(column, call)| {
                let join = groups.build_window_join(*column, call, allocator);
                join.map(|join| joins.push(join)).is_none()
            });
            for (totals, conjuncts) in joins {
                let inputs = [relation.inputs[0].take(), totals];
                relation.inputs[0] = Relation::new(Node::Join(JoinKind::Inner, conjuncts), inputs);
                is_changed = true;
            }
        }
        _ => {}
    }
    is_changed
}

fn rewrite_subqueries(scalar: &mut Scalar, allocator: &mut ColumnId) -> bool {
    let mut is_changed = match &mut scalar.operator {
        Operator::Subquery(_, relation) => rewrite_totals(relation, allocator),
        _ => false,
    };
    for operand in &mut scalar.operands {
        is_changed |= rewrite_subqueries(operand, allocator);
    }
    is_changed
}

impl<'a> Groups<'a> {
    fn find(relation: &'a Relation) -> Option<Self> {
        let input = relation.inputs.first()?;
        match &relation.node {
            Node::Aggregate(grouping)
                if grouping.sets.len() == 1 && !grouping.keys.is_empty() && is_source(input) =>
            {
                has_aggregate_grant(input).then(|| Self {
                    source: input,
                    grouping,
                    definitions: BTreeMap::new(),
                })
            }
            Node::Sort(_) | Node::Window(_) => Self::find(input),
            Node::Project(outputs) => {
                let mut groups = Self::find(input)?;
                for (column, value) in outputs {
                    let value = groups.inline_projections(value)?;
                    groups.definitions.insert(*column, value);
                }
                Some(groups)
            }
            _ => None,
        }
    }

    fn inline_projections(&self, scalar: &Scalar) -> Option<Scalar> {
        let mut scalar = scalar.clone();
        scalar.substitute(&self.definitions).ok()?;
        Some(scalar)
    }

    /// Returns the result of `outer` over these groups, as one aggregation of their source.
    fn aggregate_source(&self, outer: &Grouping, allocator: &mut ColumnId) -> Option<Relation> {
        let inner_keys = BTreeMap::from_iter(self.grouping.keys.iter().cloned());
        let mut merged = outer.clone();
        let set_index = Scalar::from_column(outer.set_column, SqlType::Integer);
        let mut outputs = Vec::new();
        for (column, key) in &mut merged.keys {
            *key = self.inline_projections(key)?;
            if !key
                .list_columns()
                .iter()
                .all(|id| inner_keys.contains_key(id))
            {
                return None;
            }
            key.substitute(&inner_keys).ok()?;
            outputs.push((*column, Scalar::from_column(*column, key.sql_type)));
        }
        for (column, call) in &mut merged.calls {
            let inner = match call.kind {
                AggregateKind::Count => self.count_groups(call, outer)?,
                AggregateKind::SumField(_) => AggregateCall {
                    kind: call.kind.clone(),
                    ..self.find_merged_call(call)?.clone()
                },
                _ => self.find_merged_call(call)?.clone(),
            };
            let inner_column = allocator.allocate();
            let mut total = Scalar::from_column(inner_column, inner.get_type());
            if inner.kind == AggregateKind::Count && call.kind == AggregateKind::Sum {
                // A count of 0 is shown only if there is no group, and a sum over none is NULL.
                let has_groups =
                    (total.clone()).compare(Comparison::GREATER, Scalar::from_integer(0));
                total = total.only_if(has_groups);
            }
            outputs.push((*column, total.cast(call.get_type())));
            (*column, *call) = (inner_column, inner);
        }
        outputs.push((outer.set_column, set_index));
        let aggregation = self.source.clone().apply(Node::Aggregate(merged));
        Some(aggregation.apply(Node::Project(outputs)))
    }

    /// Returns the distinct count that equals the count `call` of `outer`, if one key tells apart the
    /// groups within each group of `outer`.
    fn count_groups(&self, call: &AggregateCall, outer: &Grouping) -> Option<AggregateCall> {
        let outer_keys = Vec::from_iter(
            outer
                .keys
                .iter()
                .filter_map(|(_, key)| self.inline_projections(key)?.as_column()),
        );
        let is_hidden = |(column, key): &&(ColumnId, Scalar)| {
            !outer_keys.contains(column) && key.as_literal().is_none()
        };
        let [(_, key)] = Vec::from_iter(self.grouping.keys.iter().filter(is_hidden))[..] else {
            return None;
        };
        let mut count = AggregateCall {
            is_distinct: true,
            null_handling: NullHandling::CountAsValue,
            ..AggregateCall::new(AggregateKind::Count, key.clone())
        };
        let argument = self.inline_projections(&call.argument)?;
        if argument.as_literal().is_none_or(Datum::is_null) {
            let (_, inner) = self
                .grouping
                .calls
                .iter()
                .find(|(id, _)| Some(*id) == argument.as_column())?;
            // A NULL fraction gives NULL although the group has values.
            if let AggregateKind::Percentile { fraction, .. } = &inner.kind
                && fraction.as_literal().is_none_or(Datum::is_null)
            {
                return None;
            }
            if inner.kind != AggregateKind::Count {
                let has_value = inner.argument.clone().test(Operator::IsNull).negate();
                count.filter = Scalar::all([inner.filter.clone(), has_value]);
            }
        }
        (call.is_plain() && outer.sets.len() == 1).then_some(count)
    }

    /// Returns the call of the groups whose value over their union is `outer`.
    fn find_merged_call(&self, outer: &AggregateCall) -> Option<&'a AggregateCall> {
        use AggregateKind::{Count, Max, Min, Sum, SumField};
        let argument = self.inline_projections(&outer.argument)?;
        let column = match argument.as_call() {
            Some((Function::Cast, [integer]))
                if integer.sql_type.is_integer() && argument.sql_type == SqlType::Numeric =>
            {
                integer.as_column()?
            }
            _ => argument.as_column()?,
        };
        let (_, inner) = self.grouping.calls.iter().find(|(id, _)| *id == column)?;
        let is_mergeable = matches!(
            (&outer.kind, &inner.kind),
            (Sum, Sum | Count) | (SumField(_), Sum) | (Min, Min) | (Max, Max)
        );
        (is_mergeable && outer.is_plain() && !inner.is_distinct).then_some(inner)
    }

    /// Returns a relation with the value of `call` for each partition in `column`, and the
    /// condition that joins it to the groups.
    fn build_window_join(
        &self,
        column: ColumnId,
        call: &WindowCall,
        allocator: &mut ColumnId,
    ) -> Option<(Relation, Vec<Scalar>)> {
        let WindowFunction::Aggregate(aggregate) = &call.function else {
            return None;
        };
        let partition = covers_partition(&call.window).then_some(&call.window.partition)?;
        let outer = Grouping {
            keys: Vec::from_iter(
                partition
                    .iter()
                    .map(|key| (allocator.allocate(), key.clone())),
            ),
            sets: vec![vec![true; partition.len()]],
            set_column: allocator.allocate(),
            calls: vec![(column, (**aggregate).clone())],
        };
        let equalities = outer.keys.iter().flat_map(|(column, key)| {
            let total_key = Scalar::from_column(*column, key.sql_type);
            build_null_safe_equality(key, &total_key)
        });
        Some((
            self.aggregate_source(&outer, allocator)?,
            equalities.collect(),
        ))
    }
}

/// Returns whether the frame of every row is its whole partition.
fn covers_partition(window: &Window) -> bool {
    match &window.bounds {
        [FrameBound::Unbounded, FrameBound::Unbounded] => true,
        [FrameBound::Unbounded, FrameBound::Current] => {
            window.order.is_empty() && window.units != WindowFrameUnits::Rows
        }
        _ => false,
    }
}

/// Returns equalities whose conjunction is `left IS NOT DISTINCT FROM right`.
pub fn build_null_safe_equality(left: &Scalar, right: &Scalar) -> Vec<Scalar> {
    std::iter::zip(encode_nullable(left), encode_nullable(right))
        .map(|(left, right)| left.compare(Comparison::EQUAL, right))
        .collect()
}

/// Returns non-NULL hash join keys that are equal exactly if values of `key` are not distinct.
fn encode_nullable(key: &Scalar) -> [Scalar; 2] {
    let placeholder = match key.sql_type {
        SqlType::Text | SqlType::Unknown => Ok("".into()),
        sql_type => Datum::from_scaled(0.into(), 0, sql_type),
    };
    let placeholder = Scalar::from_datum(placeholder.expect("0 is in range"), key.sql_type);
    [
        key.clone().test(Operator::IsNull),
        Scalar::new(Operator::Coalesce, [key.clone(), placeholder], key.sql_type),
    ]
}
