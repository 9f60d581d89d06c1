//! Inclusive bounds on timestamps, as functions of the day.
//!
//! `BETWEEN` two dates includes one instant of its last day, and an end of `23:59:59` excludes the
//! rest of that second. These two intervals of each day are its *edges*. A view by day also stores
//! its sums over each edge, so such a range is a combination of stored sums.

use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, MICROSECONDS_PER_DAY, TableSchema};

use crate::{Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction};

const DAY: i128 = MICROSECONDS_PER_DAY as i128;
/// The first microsecond of a day that is after `23:59:59`.
const LAST_EDGE_START: i128 = DAY - 999_999;

/// A filter that equals `day_filter` times the sum of `factor * selector` over `parts`.
pub struct DayFilter {
    /// It has a condition on the day in place of the one on the timestamp.
    pub day_filter: Expr,
    /// Each `factor` is a function of the day. A `selector` is true, or tests for one edge.
    pub parts: [(Expr, Expr); 3],
}

fn read_day(column: ColumnIndex) -> Expr {
    Expr::Value(column).floor_divide(Expr::Constant(DAY))
}

/// Returns the predicates for the first and for the last edge.
fn list_edge_tests(column: ColumnIndex) -> [Expr; 2] {
    let time_of_day = Expr::Value(column) - read_day(column) * Expr::Constant(DAY);
    let is_from =
        |start: i128| (time_of_day.clone()).apply_step(StepFunction::at_least(start.into()));
    [!is_from(1), is_from(LAST_EDGE_START)]
}

fn is_timestamp(schema: &TableSchema, index: ColumnIndex) -> bool {
    schema.get_column(index).is_some_and(|column| {
        !column.has_dictionary() && column.data_type.ticks_per_day() == Some(MICROSECONDS_PER_DAY)
    })
}

impl DayFilter {
    /// Returns the predicates for the two edges of each timestamp column.
    pub fn iter_edge_tests(schema: &TableSchema) -> impl Iterator<Item = [Expr; 2]> {
        let columns = schema.iter_columns().map(|(index, _)| index);
        (columns.filter(|column| is_timestamp(schema, *column))).map(list_edge_tests)
    }

    /// Splits the first conjunct of `filter` that compares a timestamp with the ends of edges.
    pub fn split_filter(filter: &Expr, schema: &TableSchema) -> Option<Self> {
        let is_edge_end = |(start, _): (I256, i128)| {
            [0, 1, LAST_EDGE_START].contains(&start.rem_euclid(DAY.into()).as_i128())
        };
        let mut conjuncts = filter.clone().into_conjuncts();
        let parts = conjuncts.iter_mut().find_map(|conjunct| {
            let (column, function) = match conjunct {
                Expr::Step(input, function) if let Expr::Value(column) = **input => {
                    (column, function)
                }
                _ => return None,
            };
            if !is_timestamp(schema, column) || !function.iter_steps().all(is_edge_end) {
                return None;
            }
            let [first, middle, last] = [0, 1, LAST_EDGE_START].map(|x| sample_days(function, x));
            let subtract_middle =
                |edge: &StepFunction| edge.zip_values(&middle, i128::saturating_sub);
            let [is_first, is_last] = list_edge_tests(column);
            let any = first
                .zip_values(&middle, i128::max)
                .zip_values(&last, i128::max);
            *conjunct = read_day(column).apply_step(any);
            let parts = [
                (middle.clone(), Expr::TRUE),
                (subtract_middle(&first), is_first),
                (subtract_middle(&last), is_last),
            ];
            Some(parts.map(|(factor, selector)| (read_day(column).apply_step(factor), selector)))
        })?;
        let day_filter = Expr::all(conjuncts);
        Some(Self { day_filter, parts })
    }
}

/// Returns `day -> function(day * DAY + offset)`.
fn sample_days(function: &StepFunction, offset: i128) -> StepFunction {
    let to_day =
        |(start, value): (I256, _)| ((start - offset + (DAY - 1)).div_euclid(DAY.into()), value);
    StepFunction::new(function.initial_value(), function.iter_steps().map(to_day))
}

impl QueryPlan {
    /// Adds, to the plan of a view, its counts and sums over the edges of each truncated timestamp
    /// among its keys.
    pub fn add_edge_aggregates(&mut self, schema: &TableSchema) {
        let is_truncated = |column: &ColumnIndex| {
            let mut keys = self.group_keys.iter();
            is_timestamp(schema, *column) && keys.any(|x| x.match_divided_column(*column) > Some(1))
        };
        let columns = schema.iter_columns().map(|(index, _)| index);
        let (mut aggregates, tests) = (self.aggregates.clone(), columns.filter(is_truncated));
        for test in tests.flat_map(list_edge_tests) {
            aggregates.extend(self.aggregates.iter().map(|aggregate| Aggregate {
                function: match aggregate.function {
                    AggregateFunction::Sum => AggregateFunction::Sum,
                    _ => AggregateFunction::Count,
                },
                filter: Expr::all([aggregate.filter.clone(), test.clone()]),
                ..aggregate.clone()
            }));
        }
        self.aggregates = aggregates;
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_schema::{Column, DataType, Role};

    use super::*;

    #[test]
    fn the_parts_add_up_to_the_filter_around_every_edge() {
        let column = Column::new("time", DataType::Timestamp, Role::Plain);
        let schema = TableSchema::new(vec![column]).unwrap();
        let list_times = |offsets: &[i128]| {
            Vec::from_iter(
                (-2..2).flat_map(|day| offsets.iter().map(move |x| I256::from(day * DAY + x))),
            )
        };
        let build_range =
            |start, end| Expr::Value(0).apply_step(StepFunction::new(0, [(start, 1), (end, 0)]));
        let ends = list_times(&[0, 1, LAST_EDGE_START]);
        let ranges = ends.iter().flat_map(|x| ends.iter().map(|y| (*x, *y)));
        for (start, end) in ranges.filter(|(start, end)| start < end) {
            let filter = build_range(start, end);
            let DayFilter { day_filter, parts } =
                DayFilter::split_filter(&filter, &schema).unwrap();
            let sum = parts
                .into_iter()
                .fold(Expr::FALSE, |sum, (x, y)| sum + x * y);
            let actual = day_filter * sum;
            for time in list_times(&[0, 1, 2, LAST_EDGE_START - 1, LAST_EDGE_START, DAY - 1]) {
                let read_time = |_| Some(time);
                assert_eq!(actual.evaluate(&read_time), filter.evaluate(&read_time));
            }
        }
        assert!(DayFilter::split_filter(&build_range(I256::ONE, I256::new(2)), &schema).is_none());
    }
}
