//! The division of a join's work between the pieces of its tables and its ranges.
//!
//! A value that is only a factor of sums need not be a key of its table's groups. The pieces sum it, and
//! a range multiplies the sums of both sides. So all lines of an order are one group.

use std::collections::{BTreeSet, HashSet};

use tallyhouse_plan::{
    Aggregate, AggregateFunction, Expr, JoinKind, JoinSide, PlanError, QueryPlan, TableBounds,
};
use tallyhouse_primitives::{CheckedSlice, Digest, Geometry};
use tallyhouse_proof::ProgramError;
use tallyhouse_schema::{ColumnIndex, Role, TableSchema};

use super::{JoinCircuit, SideCounts};
use crate::{CircuitError, QueryCircuit, packing::MAX_WORD_BITS};

/// One side's columns among those of the outer aggregation.
struct SideColumns<'a> {
    input: QueryPlan,
    first_column: ColumnIndex,
    /// The columns of both sides that are keys of their groups.
    key_columns: &'a BTreeSet<ColumnIndex>,
}

impl SideColumns<'_> {
    fn iter_columns(&self) -> impl Iterator<Item = (ColumnIndex, &Expr)> {
        (self.first_column..).zip(&self.input.group_keys)
    }

    /// Returns the plan of the side's pieces. It has one aggregate for each of `sums`, and then its own.
    fn build_plan(&self, sums: &[Expr]) -> QueryPlan {
        let (keys, summed): (Vec<_>, Vec<_>) =
            (self.iter_columns()).partition(|(column, _)| self.key_columns.contains(column));
        let find_summand = |factor: &Expr| {
            let column = summed.iter().find(|x| *factor == Expr::Value(x.0));
            column.map(|(_, summand)| Expr::clone(summand))
        };
        let sum_factors = |sum: &Expr| Aggregate {
            function: AggregateFunction::Sum,
            argument: (list_factors(sum).into_iter().filter_map(find_summand))
                .fold(Expr::TRUE, |product, factor| product * factor),
            ..Aggregate::COUNT_ROWS
        };
        QueryPlan {
            group_keys: keys.into_iter().map(|(_, key)| key.clone()).collect(),
            aggregates: (sums
                .iter()
                .map(sum_factors)
                .chain(self.input.aggregates.clone()))
            .collect(),
            ..self.input.clone()
        }
    }

    /// Returns the side's part of [`JoinCircuit::column_keys`].
    fn list_column_keys(&self, side: JoinSide) -> Vec<Option<(JoinSide, usize)>> {
        let mut indexes = (0..).map(|index| (side, index));
        let is_key = self.iter_columns().map(|x| self.key_columns.contains(&x.0));
        Vec::from_iter(is_key.map(|is_key| is_key.then(|| indexes.next()).flatten()))
    }
}

impl QueryCircuit {
    /// Validates a `plan` with a join. The circuit's pieces are those of the left table. With
    /// `has_right_histograms`, the right table's MIN and MAX are percentiles, which allow retractions.
    pub fn for_join(
        geometry: Geometry,
        plan: &QueryPlan,
        schemas: [&TableSchema; 2],
        bounds: [&TableBounds; 2],
        has_right_histograms: bool,
    ) -> Result<Self, CircuitError> {
        if !geometry.is_supported() {
            return Err(ProgramError::UnsupportedGeometry(geometry).into());
        }
        let joined_bounds = plan.validate_join(bounds)?;
        let (join, outer_plan) = (plan.get_join().zip(plan.to_outer_plan()))
            .ok_or(PlanError::Malformed("it has no join"))?;
        let joined_schema = plan.build_group_schema(Role::Identifier)?;
        let mut outer = Self::decompose_plan(geometry, &outer_plan, &joined_schema, joined_bounds)?;

        let left_count = plan.group_keys.len() as ColumnIndex;
        let right_key_count = match join.kind {
            JoinKind::Inner | JoinKind::Left => join.key_count,
            JoinKind::Mark => (join.group_keys.len() + join.aggregates.len()) as ColumnIndex,
        };
        let mut key_columns = outer.list_nonlinear_columns();
        key_columns.extend((0..join.key_count).chain(left_count..left_count + right_key_count));

        // The histogram of a text is not proved to be in order.
        let is_number = |x: &Aggregate| {
            let values = JoinSide::Right
                .select_item(bounds)
                .bound_expression(&x.argument);
            values.is_ok_and(|values| values.fits_bits(MAX_WORD_BITS))
        };
        let has_right_histograms = has_right_histograms && join.aggregates.iter().all(is_number);
        let get_side_plan = |side| match plan.to_side_plan(side) {
            Some(input) if has_right_histograms => Ok(input.replace_extremes()),
            input => input.ok_or(PlanError::Malformed("it has no join")),
        };
        let mut column_keys = Vec::new();
        let [left, right] = JoinSide::BOTH.map(|side| {
            let columns = SideColumns {
                input: get_side_plan(side)?,
                first_column: side.select_item([0, left_count]),
                key_columns: &key_columns,
            };
            column_keys.extend(columns.list_column_keys(side));
            let (input, bounds) = (columns.build_plan(&outer.sums), side.select_item(bounds));
            let mut circuit =
                Self::decompose_plan(geometry, &input, side.select_item(schemas), bounds.clone())?;
            let mut listed = HashSet::new();
            (circuit.plan.aggregates)
                .retain(|x| x.argument != Expr::TRUE && listed.insert(x.clone()));
            circuit.plan.validate(bounds)?;
            Ok::<_, PlanError>(circuit)
        });
        let (left, right) = (left?, right?);
        let mut sum_factors = Vec::new();
        for (index, sum) in outer.sums.iter_mut().enumerate() {
            let find_sum = |side: &Self| side.aggregates.try_get(index).map(|x| x.source);
            sum_factors.push([find_sum(&left)?, find_sum(&right)?]);
            let mut factors = list_factors(sum);
            factors.retain(|factor| factor.list_columns().is_subset(&key_columns));
            *sum = (factors.into_iter()).fold(Expr::TRUE, |product, x| product * x.clone());
        }
        let own_parts = right.aggregates.into_iter().skip(sum_factors.len());
        let join = JoinCircuit {
            right_aggregates: (get_side_plan(JoinSide::Right)?.aggregates.iter())
                .map(|x| x.function)
                .zip(own_parts)
                .collect(),
            kind: join.kind,
            key_count: join.key_count.into(),
            // It selects the views whose separators the grant covers.
            right_plan: QueryPlan {
                suppression: plan.suppression,
                ..right.plan
            },
            right_partials: right.partials,
            column_keys,
            sum_factors,
            side_counts: plan
                .suppression
                .map(|_| SideCounts::append_sums(&mut outer)),
        };
        Ok(Self {
            plan: plan.clone(),
            plan_digest: Digest::hash_value("tallyhouse/circuit/plan/v1", plan),
            aggregates: Vec::new(),
            outer: Some(outer.into()),
            join: Some(join.into()),
            ..left
        })
    }

    /// Returns the columns that are read other than as a factor of a sum.
    fn list_nonlinear_columns(&self) -> BTreeSet<ColumnIndex> {
        let conditions = (self.plan.aggregates.iter()).flat_map(|x| [&x.filter, &x.is_valid]);
        let factors = (self.sums.iter().flat_map(list_factors))
            .filter(|factor| !matches!(factor, Expr::Value(_)));
        (self.keys.iter().chain([&self.plan.filter]))
            .chain(conditions.chain(factors))
            .flat_map(Expr::list_columns)
            .collect()
    }
}

fn list_factors(expression: &Expr) -> Vec<&Expr> {
    match expression {
        Expr::Multiply(left, right) => [list_factors(left), list_factors(right)].concat(),
        _ => vec![expression],
    }
}
