//! The queries that a table's grants allow, which stand for its traffic until it has some.

use std::collections::BTreeSet;

use tallyhouse_plan::{Aggregate, AggregateFunction, AggregatePolicy, Expr, GrantNoise, QueryPlan};
use tallyhouse_schema::{Role, TableSchema};

/// These bound the number and the size of the plans.
const MAX_DIMENSION_COUNT: usize = 12;
const MAX_MEASURE_COUNT: usize = 8;

/// Returns the breakdowns by day, and by each dimension or pair of them that `policy` allows. Without a policy
/// they are those of a `SELECT` grant. Each has the sums of the measures, and their extremes if it may.
pub fn list_initial_plans(
    schema: &TableSchema,
    policy: Option<&AggregatePolicy>,
) -> Vec<QueryPlan> {
    let list_columns = |role, max_count| {
        let columns = schema
            .iter_visible_columns()
            .filter(|(_, x)| x.role == role);
        Vec::from_iter(columns.map(|(index, _)| index).take(max_count))
    };
    let mut aggregates = vec![Aggregate::COUNT_ROWS];
    for measure in list_columns(Role::Measure, MAX_MEASURE_COUNT) {
        let sum = Aggregate::from_column(AggregateFunction::Sum, measure);
        match policy.map_or(GrantNoise::None, |x| x.get_noise(schema)) {
            GrantNoise::None => aggregates.push(sum),
            GrantNoise::Rows => aggregates.extend(sum.list_perturbed_inputs(schema)),
            // The inputs of that noise depend on each query's filter.
            GrantNoise::Answers => return Vec::new(),
        }
        if policy.is_none_or(|x| x.allows_min_max) {
            let functions = [AggregateFunction::Min, AggregateFunction::Max];
            aggregates.extend(functions.map(|x| Aggregate::from_column(x, measure)));
        }
    }
    let day = schema.find_time_column().and_then(|(index, column)| {
        let ticks = Expr::Constant(column.data_type.ticks_per_day()?.into());
        Some(Expr::Value(index).floor_divide(ticks))
    });
    let dimensions = list_columns(Role::Dimension, MAX_DIMENSION_COUNT);
    let pairs =
        (dimensions.iter()).flat_map(|x| dimensions.iter().map(|y| BTreeSet::from([*x, *y])));
    let is_allowed = |set: &BTreeSet<_>| {
        set.len() == 1
            || policy.is_none_or(|x| x.dimension_sets.iter().any(|own| set.is_subset(own)))
    };
    let build_plan = |set: BTreeSet<_>| QueryPlan {
        filter: Expr::TRUE,
        group_keys: set
            .into_iter()
            .map(Expr::Value)
            .chain(day.clone())
            .collect(),
        aggregates: aggregates.clone(),
        outer: None,
        suppression: None,
    };
    let sets = BTreeSet::from_iter(pairs.filter(is_allowed).chain([BTreeSet::new()]));
    sets.into_iter().map(build_plan).collect()
}
