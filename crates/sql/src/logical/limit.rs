//! `LIMIT` over the rows of a large table, without reading all of them.
//!
//! The rows are counted by day, and then by minute within the first days. Only the minutes that
//! hold the first `OFFSET + LIMIT` rows are read.

use sqlparser::ast::WindowFrameUnits;

use super::{
    AggregateCall, AggregateKind, ColumnId, Comparison, FrameBound, Function, Grouping, Node,
    Operator, Relation, Scalar, SortKey, SubqueryKind, Window, WindowCall, WindowFunction,
    fold::fold_scalar, prune::find_filtered_scan,
};
use crate::{Access, Datum, SqlType, local::Evaluator, value::calendar::Field};

/// A smaller table is read in one plan, which takes less time than three.
const MIN_NARROWED_ROWS: u64 = 1 << 14;

/// Adds a filter on the time column below each `LIMIT` that has no order, or is ordered by time.
pub fn narrow_limits(relation: &mut Relation, allocator: &mut ColumnId) {
    relation.rewrite_nodes(&mut |node| {
        narrow_limit(node, allocator);
    });
}

/// Returns `None`, and changes nothing, if the rewrite does not apply.
fn narrow_limit(relation: &mut Relation, allocator: &mut ColumnId) -> Option<()> {
    let Node::Limit { offset, limit } = &relation.node else {
        return None;
    };
    let row_count = fold_count(limit)??.checked_add(fold_count(offset)?.unwrap_or(0))?;
    let mut projection = &mut relation.inputs[0];
    let mut first_key = None;
    if let Node::Sort(keys) = &projection.node {
        first_key = keys.first().cloned();
        projection = &mut projection.inputs[0];
    }
    let (Node::Project(outputs), [source]) = (&mut projection.node, &mut projection.inputs[..])
    else {
        return None;
    };
    let scan = find_filtered_scan(source)?;
    let (table, schema) = (&scan.table, &scan.table.schema);
    if table.access != Access::Select
        || table.row_count < MIN_NARROWED_ROWS
        || !source.list_outer_columns().is_empty()
    {
        return None;
    }
    let (index, column) = schema.find_time_column()?;
    let time = Scalar::from_column(scan.columns[usize::from(index)], column.data_type.into());
    let is_ordered = first_key.is_some();
    let order = match first_key {
        Some(key) if outputs.contains(&(key.value.as_column()?, time.clone())) => key,
        Some(_) => return None,
        None => SortKey {
            value: time.clone(),
            is_descending: false,
            has_nulls_first: false,
        },
    };
    let truncate = |unit| Scalar::call(Function::Truncate(unit), [time.clone()], time.sql_type);
    let buckets = match time.sql_type {
        SqlType::Date => vec![time.clone()],
        _ => vec![truncate(Field::Day), truncate(Field::Minute)],
    };
    for value in buckets {
        let bucket = SortKey { value, ..order };
        let condition = select_first_buckets(source.clone(), bucket, row_count, allocator);
        *source = source.take().filter(condition);
    }
    if !is_ordered {
        // Successive offsets must continue one order, whichever rows each of them reads.
        let id = allocator.allocate();
        let value = Scalar::from_column(id, time.sql_type);
        outputs.push((id, time));
        *projection = (projection.take()).apply(Node::Sort(vec![SortKey { value, ..order }]));
    }
    Some(())
}

/// Returns the value of a constant `LIMIT` or `OFFSET`, which is `None` for NULL.
fn fold_count(count: &Scalar) -> Option<Option<i64>> {
    let mut count = count.clone();
    fold_scalar(&mut count, &Evaluator::default()).ok()?;
    match count.as_literal()? {
        Datum::Integer(count @ 0..) => Some(Some(*count)),
        Datum::Null => Some(None),
        _ => None,
    }
}

/// Returns a condition that keeps the rows of `source` whose `bucket` is among the first that hold
/// `row_count` rows together.
fn select_first_buckets(
    source: Relation,
    bucket: SortKey,
    row_count: i64,
    allocator: &mut ColumnId,
) -> Scalar {
    let [key_id, count_id, total_id, output_id] = [(); 4].map(|()| allocator.allocate());
    let key = Scalar::from_column(key_id, bucket.value.sql_type);
    let [count, total] = [count_id, total_id].map(|id| Scalar::from_column(id, SqlType::BigInt));
    let count_rows = AggregateCall::new(AggregateKind::Count, Scalar::from_boolean(true));
    let grouping = Grouping::from_keys(
        vec![(key_id, bucket.value.clone())],
        vec![(count_id, count_rows)],
        allocator,
    );
    let running_total = WindowCall {
        function: WindowFunction::Aggregate(Box::new(AggregateCall::new(
            AggregateKind::Sum,
            count.clone(),
        ))),
        arguments: Vec::new(),
        window: Window {
            partition: Vec::new(),
            order: vec![SortKey {
                value: key.clone(),
                ..bucket
            }],
            units: WindowFrameUnits::Rows,
            bounds: [FrameBound::Unbounded, FrameBound::Current],
        },
    };
    let limit = Scalar::from_datum(Datum::Integer(row_count), SqlType::BigInt);
    let is_needed = total
        .combine(Function::Subtract, count)
        .compare(Comparison::LESS, limit);
    let first_buckets = source
        .apply(Node::Aggregate(grouping))
        .apply(Node::Window(vec![(total_id, running_total)]))
        .apply(Node::Filter(vec![is_needed]));
    let null_bucket = first_buckets
        .clone()
        .apply(Node::Filter(vec![key.clone().test(Operator::IsNull)]));
    let keys = first_buckets.apply(Node::Project(vec![(output_id, key)]));
    let is_member = Operator::Subquery(SubqueryKind::In, Box::new(keys));
    Scalar::any([
        Scalar::new(is_member, [bucket.value.clone()], SqlType::Boolean),
        Scalar::all([
            bucket.value.test(Operator::IsNull),
            null_bucket.into_exists(allocator),
        ]),
    ])
}
