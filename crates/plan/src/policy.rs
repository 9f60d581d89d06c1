//! What an aggregate grant allows.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyhouse_schema::{Column, ColumnIndex, MICROSECONDS_PER_DAY, Role, TableSchema};

use crate::{Aggregate, AggregateFunction, Expr, Fraction, QueryPlan, Suppression};

const SECONDS_PER_DAY: u32 = 86_400;

/// The options of `GRANT AGGREGATE`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AggregatePolicy {
    pub suppression: Suppression,
    /// A query may use any one dimension, or a subset of one of these sets. A
    /// [`DimensionAllowance`](crate::DimensionAllowance) limits the dimensions that no set names.
    pub dimension_sets: Vec<BTreeSet<ColumnIndex>>,
    /// Time may be grouped and filtered at multiples of this. It divides a day.
    pub time_granularity_seconds: u32,
    /// The most rows times columns in one answer.
    pub max_cells: u32,
    pub allows_distinct_counts: bool,
    pub allows_percentiles: bool,
    pub allows_min_max: bool,
    /// Whether measures may be compared with constants, in filters and group keys.
    pub allows_measure_thresholds: bool,
    /// Expressions over measures that may be used wherever a measure may.
    pub expressions: Vec<Expr>,
}

/// A use of a table that a grant does not allow.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the aggregate grant does not allow {usage}; {remedy}")]
pub struct PolicyViolation {
    pub usage: String,
    pub remedy: String,
}

impl Default for AggregatePolicy {
    fn default() -> Self {
        Self {
            suppression: Suppression {
                min_group_size: 10,
                contributors: None,
            },
            dimension_sets: Vec::new(),
            time_granularity_seconds: SECONDS_PER_DAY,
            max_cells: 100_000,
            allows_distinct_counts: false,
            allows_percentiles: false,
            allows_min_max: false,
            allows_measure_thresholds: false,
            expressions: Vec::new(),
        }
    }
}

impl PolicyViolation {
    fn from_option(usage: impl Into<String>, option: &str) -> Self {
        Self {
            usage: usage.into(),
            remedy: format!("the owner would have to grant it WITH ({option})"),
        }
    }
}

impl AggregatePolicy {
    /// Checks the options against the table that they are granted on, and returns the reason if
    /// they are invalid.
    pub fn validate(&self, schema: &TableSchema) -> Result<(), String> {
        if self.suppression.min_group_size == 0 || self.max_cells == 0 {
            return Err("min_group_size and max_cells must be at least 1".into());
        }
        if !SECONDS_PER_DAY.is_multiple_of(self.time_granularity_seconds) {
            let seconds = self.time_granularity_seconds;
            return Err(format!(
                "a time granularity of {seconds} s does not divide a day"
            ));
        }
        let get_column = |index| {
            schema
                .get_column(index)
                .ok_or(format!("no column has index {index}"))
        };
        for index in self.dimension_sets.iter().flatten() {
            let column = get_column(*index)?;
            if column.role != Role::Dimension {
                return Err(format!("column {:?} is not a dimension", column.name));
            }
        }
        if let Some(minimum) = self.suppression.contributors {
            let column = get_column(minimum.column)?;
            if !column.has_dictionary() {
                return Err(format!(
                    "contributor column {:?} is not a non-boolean dimension",
                    column.name
                ));
            }
        }
        for index in self.expressions.iter().flat_map(Expr::list_columns) {
            let column = get_column(index)?;
            if column.role == Role::Identifier {
                return Err(format!(
                    "an expression uses the identifier {:?}",
                    column.name
                ));
            }
        }
        Ok(())
    }

    /// Checks that the grant's options allow a validated plan.
    ///
    /// # Soundness
    ///
    /// A node must also check the plan's [dimension use](Self::find_dimension_use).
    pub fn check_plan(
        &self,
        plan: &QueryPlan,
        schema: &TableSchema,
    ) -> Result<(), PolicyViolation> {
        self.list_plan_dimensions(plan, schema).map(drop)
    }

    /// Checks a validated plan, and returns the dimensions that it groups or filters by.
    pub(crate) fn list_plan_dimensions(
        &self,
        plan: &QueryPlan,
        schema: &TableSchema,
    ) -> Result<BTreeSet<ColumnIndex>, PolicyViolation> {
        if plan.suppression != Some(self.suppression) {
            let remedy = "the plan must use the grant's minimum group size and contributors".into();
            return Err(PolicyViolation {
                usage: "another suppression rule".into(),
                remedy,
            });
        }
        let mut checker = PlanChecker {
            policy: self,
            schema,
            dimensions: BTreeSet::new(),
        };
        for expression in std::iter::once(&plan.filter).chain(&plan.group_keys) {
            checker.check_classifier(expression)?;
        }
        plan.aggregates
            .iter()
            .try_for_each(|aggregate| checker.check_aggregate(aggregate))?;
        checker.check_dimension_set()?;
        Ok(checker.dimensions)
    }

    /// Checks the size of an answer to `plan` that has `row_count` rows.
    pub fn check_result_size(
        &self,
        plan: &QueryPlan,
        row_count: usize,
    ) -> Result<(), PolicyViolation> {
        let cell_count = row_count.saturating_mul(plan.group_keys.len() + plan.aggregates.len());
        if cell_count > self.max_cells as usize {
            let usage = format!("an answer of more than {} cells", self.max_cells);
            return Err(PolicyViolation::from_option(usage, "a larger max_cells"));
        }
        Ok(())
    }
}

/// Returns whether a percentile other than the median can be the least or the greatest of
/// `min_count` values.
fn selects_extreme(fraction: Fraction, min_count: u32) -> bool {
    let [below, total, count] =
        [fraction.numerator, fraction.denominator, min_count].map(u64::from);
    2 * below != total && (below * count <= total || total.saturating_sub(below) * count < total)
}

fn require_option(is_allowed: bool, usage: &str, option: &str) -> Result<(), PolicyViolation> {
    if is_allowed {
        Ok(())
    } else {
        Err(PolicyViolation::from_option(usage, option))
    }
}

struct PlanChecker<'a> {
    policy: &'a AggregatePolicy,
    schema: &'a TableSchema,
    /// The dimensions that the plan uses so far.
    dimensions: BTreeSet<ColumnIndex>,
}

impl<'a> PlanChecker<'a> {
    fn get_column(&self, index: ColumnIndex) -> &'a Column {
        &self.schema.columns()[usize::from(index)]
    }

    /// Returns whether `expression` is a measure or one of the policy's expressions.
    fn is_measure(&self, expression: &Expr) -> bool {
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
    fn check_classifier(&mut self, expression: &Expr) -> Result<(), PolicyViolation> {
        match expression {
            _ if self.is_coarse_time(expression) => Ok(()),
            Expr::Step(input, _) | Expr::FloorDivide(input, _)
                if self.is_shifted_measure(input) =>
            {
                self.require_thresholds()?;
                let other_operands = expression.list_operands().into_iter().skip(1);
                other_operands
                    .into_iter()
                    .try_for_each(|operand| self.check_classifier(operand))
            }
            Expr::Value(index) | Expr::IsValid(index) => {
                self.check_classifier_column(*index, matches!(expression, Expr::IsValid(_)))
            }
            _ => expression
                .list_operands()
                .into_iter()
                .try_for_each(|operand| self.check_classifier(operand)),
        }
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
            Role::Time if is_null_test => return Ok(()),
            Role::Measure if is_null_test => return self.require_thresholds(),
            Role::Time => {
                let seconds = self.policy.time_granularity_seconds;
                let usage = format!("using {name:?} at a resolution finer than {seconds} s in UTC");
                return Err(PolicyViolation::from_option(
                    usage,
                    "a finer time_granularity",
                ));
            }
            Role::Measure => (
                "the exact value of the measure",
                "compare it with constants, under measure_thresholds = true",
            ),
            Role::Plain => (
                "the column",
                "the owner would have to declare it a dimension, or grant SELECT",
            ),
            Role::Identifier => ("the identifier", "the owner would have to grant SELECT"),
        };
        Err(PolicyViolation {
            usage: format!("grouping or filtering by {usage} {name:?}"),
            remedy: remedy.into(),
        })
    }

    /// Returns whether `expression` is a function of the time rounded down to the granularity.
    fn is_coarse_time(&self, expression: &Expr) -> bool {
        let Some((index, column)) = self.schema.find_time_column() else {
            return false;
        };
        let granularity = match column.data_type.ticks_per_day() {
            Some(MICROSECONDS_PER_DAY) => {
                i128::from(self.policy.time_granularity_seconds) * 1_000_000
            }
            _ => 1,
        };
        match expression {
            Expr::Step(input, function)
                if let Some(divisor) = input.match_divided_column(index) =>
            {
                let is_aligned =
                    |start| (start % granularity) * (divisor % granularity) % granularity == 0;
                function
                    .iter_steps()
                    .map(|(start, _)| start)
                    .all(is_aligned)
            }
            _ => expression
                .match_divided_column(index)
                .is_some_and(|divisor| divisor % granularity == 0),
        }
    }

    fn require_thresholds(&self) -> Result<(), PolicyViolation> {
        require_option(
            self.policy.allows_measure_thresholds,
            "a condition on a measure",
            "measure_thresholds = true",
        )
    }

    fn check_aggregate(&mut self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
        use AggregateFunction::*;
        let (policy, argument) = (self.policy, &aggregate.argument);
        self.check_classifier(&aggregate.filter)?;
        self.check_validity(aggregate)?;
        self.check_contributors(aggregate)?;
        match aggregate.function {
            Count => return self.check_classifier(argument),
            CountDistinct => {
                require_option(
                    policy.allows_distinct_counts,
                    "COUNT(DISTINCT)",
                    "distinct_counts = true",
                )?;
                if !self.is_measure(argument) {
                    return self.check_classifier(argument);
                }
            }
            Sum if matches!(argument, Expr::Multiply(left, right) if left == right && self.is_measure(left)) =>
            {
                return self.check_nulls_are_excluded(aggregate);
            }
            Sum => {}
            Min | Max => require_option(policy.allows_min_max, "MIN and MAX", "min_max = true")?,
            PercentileDiscrete(fraction) | PercentileContinuous(fraction) => {
                require_option(
                    policy.allows_percentiles,
                    "percentiles",
                    "percentiles = true",
                )?;
                require_option(
                    policy.allows_min_max
                        || !selects_extreme(fraction, policy.suppression.min_group_size),
                    "a percentile this close to 0 or 1, which is the MIN or MAX of a small group",
                    "min_max = true",
                )?;
            }
        }
        require_option(
            self.is_measure(argument),
            "aggregating anything but a declared measure",
            "expressions = '...'",
        )?;
        self.check_nulls_are_excluded(aggregate)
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
                    if role != Role::Measure && !is_named {
                        self.check_classifier(&conjunct)?;
                    }
                }
                _ => {
                    let usage = "an aggregate argument that is NULL under a condition".into();
                    return Err(PolicyViolation {
                        usage,
                        remedy: "use FILTER (WHERE ...)".into(),
                    });
                }
            }
        }
        Ok(())
    }

    /// Contributors are counted for each group, so a filter inside it could select one of them.
    fn check_contributors(&self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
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
        Err(PolicyViolation {
            usage: "this FILTER or CASE inside an aggregate, because it has min_contributors"
                .into(),
            remedy: "move the condition to WHERE or GROUP BY".into(),
        })
    }

    /// Checks that NULLs of the argument's columns, which read as 0, do not count as contributing
    /// rows. Otherwise nine NULLs would hide one value in a sum that is shown.
    fn check_nulls_are_excluded(&self, aggregate: &Aggregate) -> Result<(), PolicyViolation> {
        let mut tests = aggregate.is_valid.clone().into_conjuncts();
        aggregate.argument.visit_nodes(&mut |node| {
            tests.extend(matches!(node, Expr::IsValid(_)).then(|| node.clone()))
        });
        let is_untested = |index: &ColumnIndex| {
            self.get_column(*index).is_nullable && !tests.contains(&Expr::IsValid(*index))
        };
        match aggregate
            .argument
            .list_columns()
            .into_iter()
            .find(is_untested)
        {
            None => Ok(()),
            Some(index) => Err(PolicyViolation {
                usage: format!(
                    "counting NULLs of {:?} as contributing rows",
                    self.get_column(index).name
                ),
                remedy: "aggregate an expression that is NULL where this column is".into(),
            }),
        }
    }

    fn check_dimension_set(&self) -> Result<(), PolicyViolation> {
        let mut sets = self.policy.dimension_sets.iter();
        if self.dimensions.len() <= 1 || sets.any(|set| set.is_superset(&self.dimensions)) {
            return Ok(());
        }
        let names = self
            .dimensions
            .iter()
            .map(|index| self.get_column(*index).name.as_str());
        let names = Vec::from_iter(names).join(", ");
        Err(PolicyViolation::from_option(
            format!("using the dimensions {names} together"),
            &format!("dimension_sets = '{names}'"),
        ))
    }
}
