//! The results that are assumed for plans that are listed and not executed.

use tallyhouse_plan::{
    AVERAGE_FACTOR, Aggregate, AggregateFunction, Cell, Expr, QueryPlan, ResultRow,
};
use tallyhouse_primitives::I256;
use tallyhouse_schema::ColumnIndex;

use crate::{
    PlanOutput, TableInfo,
    logical::{Node, Relation, Scalar},
    lower::{has_aggregate_grant, is_source},
};

/// What a plan under an aggregate grant is taken to return. Later plans are built from it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AssumedResult {
    Empty,
    /// One group of `min_group_size` equal rows, with small values.
    SmallGroup,
    /// One group of as many equal rows as the table has, with large values.
    LargeGroup,
}

impl AssumedResult {
    pub const ALL: [Self; 3] = [Self::Empty, Self::SmallGroup, Self::LargeGroup];

    /// Returns the assumed value of a column. A time is not aligned with any coarser unit, and a
    /// number is not an end of its type, since a comparison with either needs fewer options.
    fn choose_value(self, table: &TableInfo, index: ColumnIndex) -> Option<I256> {
        let column = table.schema.get_column(index)?;
        if column.has_dictionary() {
            return (table.get_dictionary_length(index)? > 0).then_some(I256::ONE);
        }
        if let Some(ticks) = column.data_type.ticks_per_day() {
            let days = table.other_days.get(&index).unwrap_or(&table.days);
            let day = days.first.midpoint(days.last);
            return Some(I256::from(day) * I256::from(ticks) + I256::from(ticks / 7));
        }
        Some(match self {
            Self::LargeGroup => I256::from(column.integer_range()?.end() / 2),
            _ => I256::ONE,
        })
    }

    pub(super) fn build_output(self, table: &TableInfo, plan: &QueryPlan) -> PlanOutput {
        let mut output = PlanOutput::default();
        let min_count = plan.suppression.map_or(1, |rule| rule.min_group_size);
        let row_count = match self {
            Self::Empty => return output,
            Self::SmallGroup => I256::from(min_count),
            Self::LargeGroup => I256::from(table.row_count.max(min_count.into())),
        };
        let mut row = build_group(plan, row_count, |index| self.choose_value(table, index));
        if let Some(outer) = plan.to_outer_plan() {
            row = build_group(&outer, row_count, |index| row.read_column(index));
        }
        output.result.rows.push(row);
        output
    }
}

/// Returns the group of `plan` over `row_count` equal rows.
fn build_group(
    plan: &QueryPlan,
    row_count: I256,
    read_column: impl Fn(ColumnIndex) -> Option<I256>,
) -> ResultRow {
    let evaluate = |x: &Expr| x.evaluate(&read_column);
    let compute_cell = |aggregate: &Aggregate| {
        use AggregateFunction::*;
        let value = evaluate(&aggregate.argument);
        Cell::Value(match aggregate.function {
            Count => row_count,
            CountDistinct => I256::ONE,
            // It only detects a failing row.
            HasRows => I256::ZERO,
            Sum => value.saturating_mul(row_count),
            Average => value.saturating_mul(AVERAGE_FACTOR.into()),
            Min | Max | PercentileDiscrete(_) => value,
            PercentileContinuous(fraction) => value * I256::from(fraction.denominator),
        })
    };
    ResultRow {
        keys: plan.group_keys.iter().map(evaluate).collect(),
        cells: plan.aggregates.iter().map(compute_cell).collect(),
    }
}

/// Removes the conditions on the groups of an aggregate grant, which an assumed group may fail where
/// a real one passes. Those with subqueries stay, since they have plans.
pub(super) fn remove_group_conditions(relation: &mut Relation) {
    if let Node::Filter(conjuncts) = &mut relation.node
        && !is_source(&relation.inputs[0])
        && has_aggregate_grant(&relation.inputs[0])
    {
        *conjuncts = Scalar::all(std::mem::take(conjuncts)).into_conjuncts();
        conjuncts.retain(Scalar::has_subquery);
    }
    let subqueries = relation.node.list_subqueries_mut();
    (subqueries.into_iter().chain(&mut relation.inputs)).for_each(remove_group_conditions);
}
