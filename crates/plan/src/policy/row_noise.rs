//! What a grant with noise allows on a table with row noise.
//!
//! Its plans are exact ones over the perturbed columns. **Invariant:** unless the grant has
//! `measure_thresholds`, `min_max`, `percentiles` or `distinct_counts`, no plan reads the true value of a
//! measure. Perturbed columns are only summed: as keys or in conditions, they would tell rows apart.

use std::collections::BTreeSet;

use tallyhouse_schema::{ColumnIndex, Derivation, Perturbation, Role, TableSchema};

use super::{AggregatePolicy, GrantNoise, PolicyViolation, checker::PlanChecker};
use crate::{Aggregate, AggregateFunction, Expr, QueryPlan};

impl AggregatePolicy {
    /// Returns the options of this grant under which a plan can read the true values of measures.
    pub fn list_true_value_options(&self) -> Vec<&'static str> {
        let options = [
            (self.allows_measure_thresholds, "measure_thresholds"),
            (self.allows_min_max, "min_max"),
            (self.allows_percentiles, "percentiles"),
            (self.allows_distinct_counts, "distinct_counts"),
        ];
        Vec::from_iter(options.into_iter().filter(|x| x.0).map(|x| x.1))
    }

    /// Returns whether this grant loses `all_time_columns` when its table's schema changes from `old` to `new`.
    /// The option was on by default, and would void the guarantee.
    pub fn loses_time_columns(&self, old: &TableSchema, new: &TableSchema) -> bool {
        self.get_noise(new) == GrantNoise::Rows
            && self.extensions.allows_all_time_columns
            && self.list_true_value_options().is_empty()
            && new.gains_duration_columns(old)
    }

    /// Returns whether `aggregate` reads several measures that no listed expression has together.
    pub(crate) fn combines_measures(&self, aggregate: &Aggregate, schema: &TableSchema) -> bool {
        let measures = list_sources(aggregate, schema);
        let is_listed = |expression: &Expr| measures.is_subset(&expression.list_columns());
        measures.len() > 1 && !self.expressions.iter().any(is_listed)
    }
}

/// Returns the declared columns that the argument and the validity of `aggregate` derive from.
fn list_sources(aggregate: &Aggregate, schema: &TableSchema) -> BTreeSet<ColumnIndex> {
    let columns = &aggregate.argument.list_columns() | &aggregate.is_valid.list_columns();
    (columns.into_iter().map(|x| find_source(x, schema))).collect()
}

/// Returns the measure of a perturbed column, and any other column itself.
pub(crate) fn find_source(index: ColumnIndex, schema: &TableSchema) -> ColumnIndex {
    let perturbation = schema.get_column(index).and_then(|x| x.get_perturbation());
    perturbation.map_or(index, |x| x.source)
}

impl Aggregate {
    /// Returns whether this sums a perturbed column, its square, or the product of two perturbed measures.
    pub(crate) fn is_perturbed_sum(&self, schema: &TableSchema) -> bool {
        let find_perturbation = |index| schema.get_column(index)?.get_perturbation();
        let is_measure = |index| find_perturbation(index).is_some_and(|x| x.threshold.is_none());
        self.function == AggregateFunction::Sum
            && match self.argument.match_monomial().as_deref() {
                Some(&[left, right]) if left != right => is_measure(left) && is_measure(right),
                Some(&[column, ..]) => find_perturbation(column).is_some(),
                _ => false,
            }
    }

    /// Returns whether this may be only for the margin of `sum`: it counts its rows or sums its squares.
    pub(super) fn is_margin_input(&self, sum: &Self) -> bool {
        let (argument, function) = (&sum.argument, self.function);
        sum.function == AggregateFunction::Sum
            && matches!(argument, Expr::Value(_))
            && (&self.filter, &self.is_valid) == (&sum.filter, &sum.is_valid)
            && (function == AggregateFunction::Count
                || function == AggregateFunction::Sum
                    && self.argument == argument.clone() * argument.clone())
    }
}

impl QueryPlan {
    /// Fails if the plan reads a column that no privilege allows: the seeds of a table's rows, or a perturbed
    /// column that some rows still lack.
    pub fn check_hidden_columns(&self, schema: &TableSchema) -> Result<(), PolicyViolation> {
        let indexes = self.iter_expressions().flat_map(Expr::list_columns);
        for column in indexes.filter_map(|index| schema.get_column(index)) {
            let usage = match column.derivation {
                Some(Derivation::Seed) => "reading the seeds of the noise",
                Some(Derivation::Perturbed(_)) if schema.is_noise_pending() => {
                    "reading perturbed values before all rows have them"
                }
                Some(Derivation::Perturbed(_)) | None => continue,
            };
            return Err(PolicyViolation::new(usage, "no privilege does"));
        }
        Ok(())
    }
}

impl PlanChecker<'_> {
    /// Checks an aggregate for which [`Aggregate::is_perturbed_sum`] holds. As a monomial of a longer
    /// polynomial, it leaves out the rows in which any measure of that polynomial is NULL.
    pub(super) fn check_perturbed_sum(&mut self, sum: &Aggregate) -> Result<(), PolicyViolation> {
        self.check_classifier(&sum.filter)?;
        self.check_contributors(sum)?;
        let is_null_test = |conjunct: &Expr| match conjunct {
            Expr::IsValid(index) => self.get_column(*index).role == Role::Measure,
            _ => matches!(conjunct, Expr::Constant(_)),
        };
        if !(sum.is_valid.clone().into_conjuncts().iter()).all(is_null_test) {
            return Err(PolicyViolation::for_conditional_validity());
        }
        if self.policy.combines_measures(sum, self.schema) {
            self.require_arithmetic("aggregating anything but a declared measure");
        }
        self.check_nulls_are_excluded(&sum.argument, &sum.is_valid)
    }

    /// Enforces the invariant of this module on the expressions of `plan` that are not summed.
    /// [`Self::check_aggregate`] allows no sum but a perturbed one.
    pub(super) fn check_unsummed_columns(
        &mut self,
        plan: &QueryPlan,
    ) -> Result<(), PolicyViolation> {
        if self.noise != GrantNoise::Rows {
            return Ok(());
        }
        let (mut classifiers, mut arguments) = (vec![&plan.filter], Vec::new());
        classifiers.extend(&plan.group_keys);
        for aggregate in &plan.aggregates {
            use AggregateFunction::*;
            classifiers.extend([&aggregate.filter, &aggregate.is_valid]);
            match aggregate.function {
                Sum | Average => {}
                Count | HasRows => classifiers.push(&aggregate.argument),
                // Each needs its own option.
                Min | Max | CountDistinct | PercentileDiscrete(_) | PercentileContinuous(_) => {
                    arguments.push(&aggregate.argument)
                }
            }
        }
        if (classifiers.iter()).any(|x| !x.list_true_values(self.schema).is_empty()) {
            self.require_thresholds();
        }
        let mut hidden_name = None;
        for expression in classifiers.into_iter().chain(arguments) {
            expression.visit_nodes(&mut |node| {
                if let Expr::Value(index) = node
                    && self.get_column(*index).is_hidden()
                {
                    hidden_name = Some(&self.get_column(*index).name);
                }
            });
        }
        hidden_name.map_or(Ok(()), |name| {
            Err(PolicyViolation::new(
                format!("using {name:?} outside a sum"),
                "the owner would have to grant SELECT",
            ))
        })
    }

    /// Returns the description of a condition on a measure for a denial.
    pub(super) fn describe_threshold_usage(&self) -> String {
        let describe_flag = |(_, flag): (_, &Perturbation)| {
            let measure = self.get_column(flag.source);
            let threshold = measure.data_type.format_number(flag.threshold?);
            Some(format!("{} < {threshold}", measure.name))
        };
        let flags = Vec::from_iter(self.schema.iter_perturbations().filter_map(describe_flag));
        match self.noise == GrantNoise::Rows && !flags.is_empty() {
            true => format!(
                "a condition on a measure (it allows only count(*) FILTER and CASE shares of {})",
                flags.join(", ")
            ),
            false => "a condition on a measure".into(),
        }
    }
}
