//! The definition of a plan's result, as a row-at-a-time executor without proofs. Tests compare
//! the SQL planner and the prover with it.

mod join;

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, EncodedRows, Layout, TableSchema};

pub use self::join::execute_join;
use crate::{
    AVERAGE_FACTOR, Aggregate, AggregateFunction, Cell, Expr, PlanError, QueryPlan, QueryResult,
    ResultRow, Suppression,
    noise::{NoiseGenerator, NoiseInputs},
};

/// Executes a validated plan over `batches`, without noise.
pub fn execute_plan(plan: &QueryPlan, layout: &Layout, batches: &[EncodedRows]) -> QueryResult {
    let rows = (batches.iter()).flat_map(|batch| (0..batch.row_count).map(move |row| (batch, row)));
    let read_column = |(batch, row): (&EncodedRows, usize), column| {
        (layout.get_column(column)?).read_row(|vector| batch.get_vector(vector), row)
    };
    let Some(outer) = plan.to_outer_plan() else {
        return group_rows(plan, rows, read_column);
    };
    let inner = QueryPlan {
        suppression: None,
        ..plan.clone()
    };
    let mut groups = group_rows(&inner, rows, read_column).rows;
    if let Some(count) = plan.count_partition_keys() {
        groups.reverse();
        groups.dedup_by(|left, right| left.keys.get(..count) == right.keys.get(..count));
    }
    group_rows(&outer, groups.iter(), ResultRow::read_column)
}

/// Executes a validated plan over `batches`, with the noise of `generator` if it is perturbed.
pub fn execute_with_noise(
    plan: &QueryPlan,
    schema: &TableSchema,
    batches: &[EncodedRows],
    generator: &NoiseGenerator,
) -> Result<QueryResult, PlanError> {
    let layout = Layout::new(schema);
    let Some(rule) = plan.suppression.filter(|rule| rule.is_perturbed) else {
        return Ok(execute_plan(plan, &layout, batches));
    };
    let mut exact = QueryPlan {
        aggregates: Vec::new(),
        suppression: Some(Suppression {
            min_group_size: 0,
            ..rule
        }),
        ..plan.clone()
    };
    let mut add_total = |total: &Aggregate| {
        exact.aggregates.push(total.clone());
        exact.aggregates.len() - 1
    };
    let group = NoiseInputs::new(plan, &Aggregate::COUNT_ROWS, schema)?.map_totals(&mut add_total);
    let mut columns = Vec::new();
    for aggregate in &plan.aggregates {
        let inputs = NoiseInputs::new(plan, aggregate, schema)?.map_totals(&mut add_total);
        columns.push((aggregate.function, inputs, add_total(aggregate)));
    }
    let perturb_row = |ResultRow { keys, cells }| {
        let read = |index: &usize| {
            cells
                .get(*index)
                .and_then(Cell::get_value)
                .unwrap_or_default()
        };
        let count = generator.perturb_count(&group.map_totals(read));
        let cells = columns.iter().map(|(function, inputs, value)| {
            generator.compute_cell(rule, *function, &inputs.map_totals(read), read(value))
        });
        (count >= rule.get_min_perturbed_count()).then(|| ResultRow {
            keys,
            cells: cells.collect(),
        })
    };
    let rows = execute_plan(&exact, &layout, batches).rows;
    Ok(QueryResult {
        rows: rows.into_iter().filter_map(perturb_row).collect(),
        has_suppressed_groups: true,
    })
}

/// Executes `plan` without its outer aggregation.
pub fn group_rows<R: Copy>(
    plan: &QueryPlan,
    rows: impl Iterator<Item = R>,
    read_column: impl Fn(R, ColumnIndex) -> Option<I256>,
) -> QueryResult {
    let evaluate = |expression: &Expr, row: R| expression.evaluate(&|x| read_column(row, x));
    let mut groups = BTreeMap::<Vec<I256>, Vec<_>>::new();
    for row in rows {
        if evaluate(&plan.filter, row) == 1 {
            let keys = plan
                .group_keys
                .iter()
                .map(|key| evaluate(key, row))
                .collect();
            groups.entry(keys).or_default().push(row);
        }
    }
    let mut result = QueryResult::default();
    for (keys, rows) in groups {
        if let Some(suppression) = &plan.suppression {
            let codes = suppression.contributors.iter().flat_map(|minimum| {
                rows.iter()
                    .map(|row| evaluate(&Expr::Value(minimum.column), *row))
            });
            let contributors = BTreeSet::from_iter(codes.filter(|code| *code != 0));
            if !suppression.shows_group(rows.len() as u64, contributors.len() as u64) {
                result.has_suppressed_groups = true;
                continue;
            }
        }
        let cells = plan.aggregates.iter().map(|aggregate| {
            let (included, excluded): (Vec<_>, Vec<_>) = rows
                .iter()
                .partition(|row| evaluate(&aggregate.filter, **row) == 1);
            let contributing = included
                .into_iter()
                .filter(|row| evaluate(&aggregate.is_valid, *row) == 1);
            let values =
                Vec::from_iter(contributing.map(|row| (evaluate(&aggregate.argument, row), 1)));
            match &plan.suppression {
                Some(rule) if !rule.shows_value(values.len() as u64, excluded.len() as u64) => {
                    Cell::Withheld
                }
                _ => aggregate_values(aggregate.function, values).map_or(Cell::Null, Cell::Value),
            }
        });
        result.rows.push(ResultRow {
            keys,
            cells: cells.collect(),
        });
    }
    result
}

/// Aggregates each of `values` as many times as its positive count. Returns `None` for NULL.
pub fn aggregate_values(function: AggregateFunction, mut values: Vec<(I256, u64)>) -> Option<I256> {
    values.sort_unstable();
    let count: u64 = values.iter().map(|(_, count)| count).sum();
    let terms = values
        .iter()
        .map(|(value, count)| *value * I256::from(*count));
    let find_value = |index: u128| {
        let mut end_index = 0;
        let found = values.iter().find(|(_, count)| {
            end_index += u128::from(*count);
            index < end_index
        });
        found.map(|(value, _)| *value)
    };
    match function {
        AggregateFunction::Count => Some(count.into()),
        AggregateFunction::HasRows => Some((count > 0).into()),
        AggregateFunction::Sum => terms.reduce(|sum, term| sum + term),
        AggregateFunction::Average => {
            let (sum, count) = (terms.sum::<I256>(), I256::from(count));
            (2 * AVERAGE_FACTOR * sum + count).checked_div_euclid(2 * count)
        }
        AggregateFunction::Min => Some(values.first()?.0),
        AggregateFunction::Max => Some(values.last()?.0),
        AggregateFunction::CountDistinct => {
            Some((values.chunk_by(|left, right| left.0 == right.0).count() as u64).into())
        }
        AggregateFunction::PercentileDiscrete(fraction) => {
            let rank = (u128::from(count) * u128::from(fraction.numerator))
                .div_ceil(fraction.denominator.into());
            find_value(rank.max(1) - 1)
        }
        AggregateFunction::PercentileContinuous(fraction) => {
            let denominator = u128::from(fraction.denominator);
            let scaled_index = u128::from(count.checked_sub(1)?) * u128::from(fraction.numerator);
            let low = find_value(scaled_index / denominator)?;
            let high = find_value(scaled_index.div_ceil(denominator))?;
            Some(
                low * I256::from(denominator)
                    + (high - low) * I256::from(scaled_index % denominator),
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Fraction;

    #[test]
    fn the_rank_of_a_percentile_does_not_overflow() {
        let fraction = Fraction {
            numerator: 999_999_999,
            denominator: 1_000_000_000,
        };
        let values = vec![(I256::ZERO, 1 << 34), (I256::ONE, 1 << 34)];
        assert_eq!(
            aggregate_values(
                AggregateFunction::PercentileDiscrete(fraction),
                values.clone()
            ),
            Some(I256::ONE)
        );
        assert_eq!(
            aggregate_values(AggregateFunction::PercentileContinuous(fraction), values),
            Some(I256::from(fraction.denominator))
        );
    }
}
