//! The check of one plan against a policy.

use std::collections::BTreeSet;

use tallyhouse_schema::{Column, ColumnIndex, DataType, Role, TableSchema};

use super::{AggregatePolicy, GrantNoise, PolicyViolation, format_column_sets, time::TimeBounds};
use crate::{Aggregate, AggregateFunction, Expr, Fraction};

/// Returns whether a percentile other than the median can be the least or the greatest of
/// `min_count` values.
fn selects_extreme(fraction: Fraction, min_count: u32) -> bool {
    let [below, total, count] =
        [fraction.numerator, fraction.denominator, min_count].map(u64::from);
    2 * below != total && (below * count <= total || total.saturating_sub(below) * count < total)
}

/// Collects the options that a plan needs. Its methods fail only for a usage that no option allows.
pub(super) struct PlanChecker<'a> {
    pub policy: &'a AggregatePolicy,
    pub schema: &'a TableSchema,
    pub noise: GrantNoise,
    /// The bounds that `all_time_columns` allows.
    pub time_bounds: TimeBounds,
    /// Whether options can allow the whole days between a timestamp and a constant.
    pub has_age_rounding: bool,
    /// The dimensions that the plan uses so far.
    dimensions: BTreeSet<ColumnIndex>,
    pub first_denied_usage: Option<String>,
    missing_flags: BTreeSet<&'static str>,
    /// The policy's granularity and sets of columns, extended to what the plan needs so far.
    granularity_seconds: u32,
    pub weight_columns: BTreeSet<ColumnIndex>,
    pub join_columns: BTreeSet<ColumnIndex>,
    /// The columns of `schema` from this index on belong to the other table of a join.
    pub first_foreign_column: ColumnIndex,
}

impl<'a> PlanChecker<'a> {
    pub fn new(policy: &'a AggregatePolicy, schema: &'a TableSchema) -> Self {
        Self {
            policy,
            schema,
            noise: policy.get_noise(schema),
            time_bounds: TimeBounds::LastSecond,
            has_age_rounding: true,
            dimensions: BTreeSet::new(),
            first_denied_usage: None,
            missing_flags: BTreeSet::new(),
            granularity_seconds: policy.time_granularity_seconds,
            weight_columns: policy.extensions.weight_columns.clone(),
            join_columns: policy.extensions.join_columns.clone(),
            first_foreign_column: ColumnIndex::MAX,
        }
    }

    pub fn deny_usage(&mut self, usage: &str) {
        self.first_denied_usage.get_or_insert_with(|| usage.into());
    }

    pub fn require_option(&mut self, is_allowed: bool, usage: &str, flag: &'static str) {
        if !is_allowed {
            self.deny_usage(usage);
            self.missing_flags.insert(flag);
        }
    }

    pub fn require_exact(&mut self, usage: &str) {
        self.require_option(self.noise == GrantNoise::None, usage, "exact");
    }

    pub fn require_granularity(&mut self, seconds: u32, usage: &str) {
        if seconds < self.granularity_seconds {
            self.deny_usage(usage);
            self.granularity_seconds = seconds;
        }
    }

    /// A validated plan reads no unknown column. One would get the most restricted role.
    pub fn get_column(&self, index: ColumnIndex) -> &'a Column {
        static UNKNOWN_COLUMN: Column = Column {
            name: String::new(),
            data_type: DataType::BigInt,
            is_nullable: true,
            role: Role::Identifier,
            initial_range: None,
            allowed_values: None,
            check_range: None,
            derivation: None,
            history: tallyhouse_schema::ColumnHistory {
                is_added: false,
                is_dropped: false,
            },
            holds_writer: false,
            is_key: false,
        };
        self.schema.get_column(index).unwrap_or(&UNKNOWN_COLUMN)
    }

    /// Returns whether `expression` is a measure or one of the policy's expressions.
    pub fn is_measure(&self, expression: &Expr) -> bool {
        matches!(expression, Expr::Value(column) if self.get_column(*column).role == Role::Measure)
            || self.policy.expressions.contains(expression)
    }

    /// Returns whether `expression` is a measure, scaled and offset as rounding it requires.
    fn is_shifted_measure(&self, expression: &Expr) -> bool {
        match (expression, expression.list_operands().as_slice()) {
            _ if self.is_measure(expression) => true,
            (Expr::Add(..) | Expr::Multiply(..), [operand, Expr::Constant(_)]) => {
                self.is_shifted_measure(operand)
            }
            (Expr::Add(..), [operand, Expr::Step(input, _)]) => {
                **operand == **input && self.is_shifted_measure(operand)
            }
            _ => false,
        }
    }

    /// Checks an expression that selects or groups rows.
    pub fn check_classifier(&mut self, expression: &Expr) -> Result<(), PolicyViolation> {
        if self.is_foreign(expression) {
            return Ok(());
        }
        let time = self.match_time_use(expression);
        let checked_operand_count = match expression {
            _ if time.as_ref().is_some_and(|time| self.allows_time_use(time)) => return Ok(()),
            Expr::Step(input, _) | Expr::FloorDivide(input, _)
                if self.is_shifted_measure(input) =>
            {
                self.require_thresholds();
                1
            }
            _ if time.is_some_and(|time| self.require_time_use(&time)) => return Ok(()),
            _ if self.is_column_comparison(expression) => {
                self.require_arithmetic("comparing two columns");
                self.require_time_columns(expression);
                self.check_foreign_comparison(expression);
                1
            }
            Expr::Step(input, _) | Expr::FloorDivide(input, _) if self.has_exact_operand(input) => {
                self.require_arithmetic("a condition on a computed value");
                self.require_thresholds();
                self.check_operand(input)?;
                1
            }
            Expr::Value(index) | Expr::IsValid(index) => {
                return self
                    .check_classifier_column(*index, matches!(expression, Expr::IsValid(_)));
            }
            _ => 0,
        };
        let mut operands = expression
            .list_operands()
            .into_iter()
            .skip(checked_operand_count);
        operands.try_for_each(|operand| self.check_classifier(operand))
    }

    fn check_classifier_column(
        &mut self,
        index: ColumnIndex,
        is_null_test: bool,
    ) -> Result<(), PolicyViolation> {
        let Column { name, role, .. } = self.get_column(index);
        let (usage, remedy) = match role {
            Role::Dimension => {
                self.dimensions.insert(index);
                return Ok(());
            }
            _ if is_null_test && self.is_time_column(index) => {
                self.require_time_column(index);
                return Ok(());
            }
            // The null test of a join key tells whether a row has a match.
            _ if is_null_test
                && self.is_join()
                && (self.is_hidden_column(index) || self.join_columns.contains(&index)) =>
            {
                return self.require_join_column(index, "a join with a NULL test of");
            }
            Role::Measure if is_null_test => {
                // Either option allows it. Under row noise, only the second would read true values.
                if self.noise == GrantNoise::Rows && !self.policy.allows_measure_thresholds {
                    self.require_arithmetic("a NULL test of a measure");
                } else if !self.policy.extensions.allows_arithmetic {
                    self.require_thresholds();
                }
                return Ok(());
            }
            _ if self.is_time_column(index) => (
                "the exact value of the timestamp",
                "round it to the time_granularity with date_trunc",
            ),
            // Buckets of width 1 give the same groups.
            Role::Measure => {
                self.require_arithmetic(&format!(
                    "grouping by the exact value of the measure {name:?}"
                ));
                self.require_thresholds();
                return Ok(());
            }
            Role::Plain | Role::Time => (
                "the column",
                "the owner would have to declare it a dimension, or grant SELECT",
            ),
            Role::Identifier => ("the identifier", "the owner would have to grant SELECT"),
        };
        Err(PolicyViolation::new(
            format!("grouping or filtering by {usage} {name:?}"),
            remedy,
        ))
    }

    pub fn require_thresholds(&mut self) {
        if !self.policy.allows_measure_thresholds {
            self.require_option(
                false,
                &self.describe_threshold_usage(),
                "measure_thresholds",
            );
        }
    }

    pub fn require_identifier_counts(&mut self, index: ColumnIndex) {
        let usage = format!(
            "counting the values of the identifier {:?}",
            self.get_column(index).name
        );
        self.require_option(
            self.policy.extensions.allows_identifier_counts,
            &usage,
            "identifier_counts",
        )
    }

    /// Returns whether only counts may read the column.
    pub fn is_hidden_column(&self, index: ColumnIndex) -> bool {
        matches!(self.get_column(index).role, Role::Identifier | Role::Plain)
            && !self.is_time_column(index)
    }

    pub fn check_aggregate(&mut self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
        use AggregateFunction::*;
        if aggregate.function == HasRows {
            return self.check_aggregate(&Aggregate {
                function: Count,
                ..aggregate.clone()
            });
        }
        if self.noise == GrantNoise::Rows && aggregate.is_perturbed_sum(self.schema) {
            return self.check_perturbed_sum(aggregate);
        }
        let argument = &aggregate.argument;
        let function = match aggregate.function {
            Average => Sum,
            function => function,
        };
        self.check_classifier(&aggregate.filter)?;
        self.check_validity(aggregate)?;
        self.check_contributors(aggregate)?;
        let columns = argument.list_columns();
        let only_column = columns.first().copied().filter(|_| columns.len() == 1);
        if function == CountDistinct
            && !self.is_measure(argument)
            && let Some(index) = only_column.filter(|index| self.is_hidden_column(*index))
            && [
                Expr::Value(index),
                Expr::Value(index).tag_validity(Expr::IsValid(index)),
            ]
            .contains(argument)
        {
            self.require_identifier_counts(index);
            return Ok(());
        }
        self.require_function(function);
        let time_column =
            only_column.filter(|index| self.get_column(*index).data_type.ticks_per_day().is_some());
        let unweighted = match function {
            Count => return self.check_classifier(argument),
            _ if self.is_measure(argument) => argument,
            CountDistinct if !self.has_exact_operand(argument) => {
                return self.check_classifier(argument);
            }
            Sum if matches!(argument, Expr::Multiply(left, right) if left == right && self.is_measure(left)) => {
                argument
            }
            _ if function != Sum
                && let Some(index) = time_column =>
            {
                self.require_all_time_columns("aggregating a date or timestamp");
                if !self.is_timestamp(argument) {
                    self.check_classifier(argument)?;
                }
                &Expr::Value(index)
            }
            _ => &self.check_computed_argument(function, argument)?,
        };
        match self.noise {
            _ if function != Sum => {}
            GrantNoise::None => {}
            GrantNoise::Answers if self.policy.is_canonical_summand(argument, self.schema) => {}
            GrantNoise::Answers => self.require_exact("summing this expression with noise"),
            GrantNoise::Rows => self.require_exact(
                "summing this expression with noise, which covers only polynomials of degree 2 in measures (a duration or any other value needs its own measure column)",
            ),
        }
        self.check_nulls_are_excluded(unweighted, &aggregate.is_valid)
    }

    /// Checks that a distinct count, which [`Self::check_aggregate`] has accepted, compares a hidden
    /// column only with itself, and timestamps only at a resolution that the grant exposes.
    pub fn check_distinct_count(&mut self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
        let Expr::Value(index) = aggregate.argument else {
            return Ok(());
        };
        let (policy, column) = (self.policy, self.get_column(index));
        if self.is_measure(&aggregate.argument) {
            return Ok(());
        }
        let exposes_equal_times = policy.allows_min_max
            || policy.allows_percentiles
            || policy.time_granularity_seconds == 1
            || policy.extensions.allows_identifier_counts && column.role == Role::Plain;
        if self.is_timestamp(&aggregate.argument) && !exposes_equal_times {
            self.require_arithmetic(&format!(
                "counting the exact values of the timestamp {:?}",
                column.name
            ));
        }
        // NULL reads as 0, which is a value of every type but text.
        let can_null_equal_value = column.is_nullable
            && !matches!(column.data_type, DataType::Varchar { .. })
            && !(aggregate.is_valid.clone().into_conjuncts()).contains(&Expr::IsValid(index));
        if self.is_hidden_column(index) && can_null_equal_value {
            return Err(PolicyViolation::new(
                format!("replacing the NULLs of {:?} by a value", column.name),
                "count the distinct values of the column itself",
            ));
        }
        Ok(())
    }

    fn require_function(&mut self, function: AggregateFunction) {
        use AggregateFunction::*;
        let policy = self.policy;
        match function {
            Count | HasRows | Sum | Average => {}
            CountDistinct => self.require_option(
                policy.allows_distinct_counts,
                "COUNT(DISTINCT)",
                "distinct_counts",
            ),
            Min | Max => self.require_option(policy.allows_min_max, "MIN and MAX", "min_max"),
            PercentileDiscrete(fraction) | PercentileContinuous(fraction) => {
                self.require_option(policy.allows_percentiles, "percentiles", "percentiles");
                self.require_option(
                    policy.allows_min_max
                        || !selects_extreme(fraction, policy.suppression.min_group_size),
                    "a percentile this close to 0 or 1, which is the MIN or MAX of a small group",
                    "min_max",
                );
            }
        }
    }

    /// Checks that `is_valid` only excludes NULLs. Rows that it excludes are not counted by the
    /// suppression rule, so any other condition there would bypass the rule for filters.
    fn check_validity(&mut self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
        let argument_columns = aggregate.argument.list_columns();
        for conjunct in aggregate.is_valid.clone().into_conjuncts() {
            match conjunct {
                Expr::Constant(_) => {}
                Expr::IsValid(index)
                    if argument_columns.contains(&index)
                        && aggregate.function != AggregateFunction::Count => {}
                Expr::IsValid(index) if aggregate.function == AggregateFunction::Count => {
                    // The average of a named expression counts the rows in which it is not NULL.
                    let role = self.get_column(index).role;
                    let is_named = role != Role::Dimension
                        && (self.policy.expressions.iter())
                            .any(|named| named.list_columns().contains(&index));
                    if self.is_hidden_column(index) && !is_named {
                        if self.is_join() && self.join_columns.contains(&index) {
                            continue;
                        }
                        self.require_identifier_counts(index);
                    } else if role != Role::Measure && !is_named {
                        self.check_classifier(&conjunct)?;
                    }
                }
                _ => return Err(PolicyViolation::for_conditional_validity()),
            }
        }
        Ok(())
    }

    /// Contributors are counted for each group, so a filter inside it could select one of them.
    pub fn check_contributors(&self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
        let Some(minimum) = self.policy.suppression.contributors else {
            return Ok(());
        };
        let filter_columns = aggregate.filter.list_columns();
        let is_allowed = match aggregate.function {
            AggregateFunction::Count => !filter_columns.contains(&minimum.column),
            _ => filter_columns.is_empty(),
        };
        if is_allowed {
            return Ok(());
        }
        Err(PolicyViolation::new(
            "this FILTER or CASE inside an aggregate, because it has min_contributors",
            "move the condition to WHERE or GROUP BY",
        ))
    }

    /// Checks that NULLs of the argument's columns, which read as 0, do not count as contributing
    /// rows. Otherwise nine NULLs would hide one value in a sum that is shown.
    pub fn check_nulls_are_excluded(
        &self,
        argument: &Expr,
        is_valid: &Expr,
    ) -> Result<(), PolicyViolation> {
        let mut tests = is_valid.clone().into_conjuncts();
        argument.visit_nodes(&mut |node| {
            tests.extend(matches!(node, Expr::IsValid(_)).then(|| node.clone()))
        });
        let is_untested = |index: &ColumnIndex| {
            self.get_column(*index).is_nullable && !tests.contains(&Expr::IsValid(*index))
        };
        match argument.list_columns().into_iter().find(is_untested) {
            None => Ok(()),
            Some(index) => Err(PolicyViolation::new(
                format!(
                    "counting NULLs of {:?} as contributing rows",
                    self.get_column(index).name
                ),
                "aggregate an expression that is NULL where this column is",
            )),
        }
    }

    /// Returns the dimensions that the plan uses, or all options that the policy lacks for it.
    pub fn into_dimensions(mut self) -> Result<BTreeSet<ColumnIndex>, PolicyViolation> {
        let (policy, mut options) = (self.policy, Vec::new());
        options.extend(
            self.missing_flags
                .iter()
                .map(|flag| format!("{flag} = true")),
        );
        if self.granularity_seconds != policy.time_granularity_seconds {
            options.push(format!(
                "time_granularity = '{} seconds'",
                self.granularity_seconds
            ));
        }
        if self.weight_columns != policy.extensions.weight_columns {
            options.push(format!(
                "weight_columns = '{}'",
                format_column_sets([&self.weight_columns], self.schema)
            ));
        }
        if self.join_columns != policy.extensions.join_columns {
            options.push(format!(
                "join_columns = '{}'",
                format_column_sets([&self.join_columns], self.schema)
            ));
        }
        let sets = &policy.dimension_sets;
        if self.dimensions.len() > 1 && !sets.iter().any(|set| set.is_superset(&self.dimensions)) {
            let sets = sets.iter().chain([&self.dimensions]);
            options.push(format!(
                "dimension_sets = '{}'",
                format_column_sets(sets, self.schema)
            ));
            self.deny_usage(&format!(
                "using the dimensions {} together",
                format_column_sets([&self.dimensions], self.schema)
            ));
        }
        match self.first_denied_usage {
            Some(usage) => Err(PolicyViolation::from_options(usage, options.join(", "))),
            None => Ok(self.dimensions),
        }
    }
}
