//! What an aggregate grant allows.

mod answer_noise;
mod arithmetic;
mod checker;
mod join;
mod outer;
mod rounding;
mod row_noise;
mod time;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{AnswerRules, codec::Extension};
use tallyhouse_schema::{ColumnIndex, NoiseMode, Role, TableSchema};

pub(crate) use self::row_noise::find_source;
use self::{checker::PlanChecker, time::TimeBounds};
use crate::{Aggregate, AggregateFunction, Expr, QueryPlan, Suppression};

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
    #[serde(with = "Extension::<2>")]
    pub extensions: PolicyExtensions,
    /// Expressions over measures that may be used wherever a measure may.
    pub expressions: Vec<Expr>,
}

/// The options that grants of format 1 lack. The default allows nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PolicyExtensions {
    /// Whether unannotated dates and timestamps may be used like the time column, ranges may have
    /// inclusive bounds, and order statistics apply to times.
    pub allows_all_time_columns: bool,
    /// Whether measures and durations may be combined in aggregates and comparisons.
    pub allows_arithmetic: bool,
    /// Whether the values of identifiers and unannotated columns may be counted.
    pub allows_identifier_counts: bool,
    /// The columns on which the table may be joined to a table, and by which rows may be ordered.
    #[serde(with = "Extension::<4>")]
    pub join_columns: BTreeSet<ColumnIndex>,
    /// The dimensions and time columns by whose functions an aggregate's argument may be multiplied.
    pub weight_columns: BTreeSet<ColumnIndex>,
}

/// The noise that a grant has on its table.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum GrantNoise {
    #[default]
    None,
    /// The circuit [perturbs](crate::noise) each count and sum, in a table without perturbed columns.
    Answers,
    /// Plans are exact, and sum the table's perturbed columns in place of its measures.
    Rows,
}

/// A use of a table that a grant does not allow.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the aggregate grant does not allow {usage}; {remedy}")]
pub struct PolicyViolation {
    pub usage: String,
    pub remedy: String,
    /// The options that would allow the usage, as in a `WITH` clause.
    pub options: Option<String>,
}

impl Default for AggregatePolicy {
    fn default() -> Self {
        Self {
            suppression: Suppression {
                min_group_size: 10,
                is_perturbed: false,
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
            extensions: PolicyExtensions::default(),
        }
    }
}

impl PolicyViolation {
    /// Precedes the statement of [`Self::with_statement`], which ends the message.
    pub const STATEMENT_PREFIX: &str = "the owner can allow it with: ";
    /// The remedy for an answer that exceeds `max_cells`.
    pub const SIZE_REMEDY: &str = "the owner would have to grant a larger max_cells";

    pub(crate) fn new(usage: impl Into<String>, remedy: &str) -> Self {
        Self {
            usage: usage.into(),
            remedy: remedy.into(),
            options: None,
        }
    }

    fn for_conditional_validity() -> Self {
        Self::new(
            "an aggregate argument that is NULL under a condition",
            "use FILTER (WHERE ...)",
        )
    }

    pub(crate) fn from_options(usage: String, options: String) -> Self {
        Self {
            usage,
            remedy: format!("the owner would have to grant it WITH ({options})"),
            options: Some(options),
        }
    }

    /// Replaces the remedy by the statement that changes the grant to `grantee`, if there is one.
    /// `grantee` is `PUBLIC` or a quoted identity.
    pub fn with_statement(mut self, table_name: &str, grantee: &str) -> Self {
        if let Some(options) = &self.options {
            let table = table_name.replace('"', "\"\"");
            self.remedy = format!(
                "{}GRANT AGGREGATE ON \"{table}\" TO {grantee} WITH ({options})",
                Self::STATEMENT_PREFIX
            );
        }
        self
    }
}

impl AggregatePolicy {
    pub fn get_noise(&self, schema: &TableSchema) -> GrantNoise {
        match schema.noise_mode() {
            _ if !self.suppression.is_perturbed => GrantNoise::None,
            NoiseMode::Rows(_) => GrantNoise::Rows,
            // `validate` refuses noise on a table that has disabled it.
            NoiseMode::Answers | NoiseMode::Pending(_) | NoiseMode::Disabled => GrantNoise::Answers,
        }
    }

    /// Returns the rule that each plan under this grant must have.
    pub fn get_plan_suppression(&self, schema: &TableSchema) -> Suppression {
        Suppression {
            is_perturbed: self.get_noise(schema) == GrantNoise::Answers,
            ..self.suppression
        }
    }

    /// Checks the options against the table that they are granted on, and returns the reason if
    /// they are invalid.
    pub fn validate(&self, schema: &TableSchema) -> Result<(), String> {
        if self.suppression.min_group_size == 0 || self.max_cells == 0 {
            return Err("min_group_size and max_cells must be at least 1".into());
        }
        if self.suppression.is_perturbed && schema.noise_mode() == NoiseMode::Disabled {
            return Err("exact = false needs a table with noise, but this one was created with noise = false".into());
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
        for index in &self.extensions.join_columns {
            get_column(*index)?;
        }
        for index in &self.extensions.weight_columns {
            let column = get_column(*index)?;
            if column.role != Role::Dimension
                && !PlanChecker::new(self, schema).is_time_column(*index)
            {
                return Err(format!(
                    "weight column {:?} is neither a dimension nor a time column",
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

    /// Returns whether any option allows more than it does in `other`. To name one dimension does not,
    /// since a grant without `dimension_sets` lets the buyer choose one.
    pub fn has_wider_option(&self, other: &Self) -> bool {
        let list_flags = |policy: &Self| {
            [
                !policy.suppression.is_perturbed,
                policy.allows_distinct_counts,
                policy.allows_percentiles,
                policy.allows_min_max,
                policy.allows_measure_thresholds,
                policy.extensions.allows_all_time_columns,
                policy.extensions.allows_arithmetic,
                policy.extensions.allows_identifier_counts,
            ]
        };
        let list_dimensions =
            |policy: &Self| BTreeSet::from_iter(policy.dimension_sets.iter().flatten().copied());
        let is_new_set = |set: &BTreeSet<ColumnIndex>, others: &[BTreeSet<ColumnIndex>]| {
            set.len() > 1 && !others.iter().any(|x| x.is_superset(set))
        };
        let has_fewer_contributors = other.suppression.contributors.is_some_and(|previous| {
            (self.suppression.contributors)
                .is_none_or(|x| x.column != previous.column || x.min_count < previous.min_count)
        });
        has_fewer_contributors
            || self.suppression.min_group_size < other.suppression.min_group_size
            || self.max_cells > other.max_cells
            || !(self.time_granularity_seconds).is_multiple_of(other.time_granularity_seconds)
            || std::iter::zip(list_flags(self), list_flags(other)).any(|(x, y)| x && !y)
            || !(self.extensions.join_columns).is_subset(&other.extensions.join_columns)
            || !(self.extensions.weight_columns).is_subset(&other.extensions.weight_columns)
            || !self
                .expressions
                .iter()
                .all(|x| other.expressions.contains(x))
            || is_new_set(&list_dimensions(self), &[list_dimensions(other)])
            || (self.dimension_sets.iter()).any(|set| is_new_set(set, &other.dimension_sets))
    }

    /// Checks that the grant's options allow a validated plan.
    ///
    /// # Soundness
    ///
    /// Planning and circuits depend on this check, so a stricter one would invalidate saved
    /// answers. A node must call [`Self::find_dimension_use`], which has further rules.
    pub fn check_plan(
        &self,
        plan: &QueryPlan,
        schema: &TableSchema,
    ) -> Result<(), PolicyViolation> {
        self.check_plan_in_format(plan, schema, AnswerRules::LATEST)
    }

    /// As [`Self::check_plan`], for a planner, whose choices must not change in an earlier format.
    pub fn check_plan_in_format(
        &self,
        plan: &QueryPlan,
        schema: &TableSchema,
        rules: AnswerRules,
    ) -> Result<(), PolicyViolation> {
        let time_bounds = match plan.outer {
            Some(_) => TimeBounds::Inclusive,
            None => TimeBounds::LastSecond,
        };
        let extended = outer::extend_schema(plan, schema)?;
        let checker = self.run_checker(plan, schema, &extended, time_bounds, rules)?;
        checker.into_dimensions().map(drop)
    }

    /// Checks a validated plan, and returns the dimensions that it groups or filters by.
    pub(crate) fn list_plan_dimensions(
        &self,
        plan: &QueryPlan,
        schema: &TableSchema,
    ) -> Result<BTreeSet<ColumnIndex>, PolicyViolation> {
        check_no_dropped_columns(plan, schema)?;
        let extended = outer::extend_schema(plan, schema)?;
        let (time_bounds, rules) = (TimeBounds::Inclusive, AnswerRules::LATEST);
        let mut checker = self.run_checker(plan, schema, &extended, time_bounds, rules)?;
        let outer_aggregates = outer::list_row_aggregates(plan, &extended)?;
        for aggregate in plan.aggregates.iter().chain(&outer_aggregates) {
            if aggregate.function == AggregateFunction::CountDistinct {
                checker.check_distinct_count(aggregate)?;
            }
        }
        checker.into_dimensions()
    }

    fn run_checker<'a>(
        &'a self,
        plan: &QueryPlan,
        schema: &'a TableSchema,
        extended_schema: &'a TableSchema,
        time_bounds: TimeBounds,
        rules: AnswerRules,
    ) -> Result<PlanChecker<'a>, PolicyViolation> {
        if plan.get_join().is_some() {
            return Err(PolicyViolation::new(
                "a join as a plan over one table",
                "the check needs both tables",
            ));
        }
        if plan.suppression != Some(self.get_plan_suppression(schema)) {
            return Err(PolicyViolation::new(
                "another suppression rule",
                "the plan must use the grant's minimum group size, contributors and noise",
            ));
        }
        plan.check_hidden_columns(schema)?;
        let mut checker = PlanChecker::new(self, schema);
        checker.schema = extended_schema;
        checker.time_bounds = time_bounds;
        checker.has_age_rounding = rules.has_exact_rounding;
        checker.check_classifier(&plan.filter)?;
        match &plan.outer {
            Some(outer) => {
                checker.check_outer_aggregation(plan, outer)?;
                checker.require_exact("an aggregate of hidden groups");
            }
            None => (plan.group_keys.iter()).try_for_each(|key| checker.check_classifier(key))?,
        }
        plan.aggregates
            .iter()
            .try_for_each(|aggregate| checker.check_aggregate(aggregate))?;
        checker.check_unsummed_columns(plan)?;
        Ok(checker)
    }

    /// Returns the most rows that an answer to `plan` may have. Under row noise, the aggregates that carry
    /// margins do not count as cells, so that a query fits wherever its exact form does.
    pub fn get_max_row_count(&self, plan: &QueryPlan) -> usize {
        let (keys, aggregates) = plan.get_result_columns();
        let has_margins = self.suppression.is_perturbed && !plan.is_perturbed();
        let is_counted =
            |x: &&Aggregate| !has_margins || !aggregates.iter().any(|sum| x.is_margin_input(sum));
        let column_count = keys.len() + aggregates.iter().filter(is_counted).count();
        ((self.max_cells as usize).checked_div(column_count)).unwrap_or(usize::MAX)
    }

    /// Checks the size of an answer to `plan` that has `row_count` rows.
    pub fn check_result_size(
        &self,
        plan: &QueryPlan,
        row_count: usize,
    ) -> Result<(), PolicyViolation> {
        if row_count > self.get_max_row_count(plan) {
            let usage = format!("an answer of more than {} cells", self.max_cells);
            return Err(PolicyViolation::new(usage, PolicyViolation::SIZE_REMEDY));
        }
        Ok(())
    }
}

/// Earlier rows keep their values in a dropped column, which neither retractions nor row keys cover.
fn check_no_dropped_columns(plan: &QueryPlan, schema: &TableSchema) -> Result<(), PolicyViolation> {
    let indexes = plan.iter_expressions().flat_map(Expr::list_columns);
    let mut columns = indexes.filter_map(|index| schema.get_column(index));
    match columns.find(|column| column.history.is_dropped) {
        Some(column) => Err(PolicyViolation::new(
            format!("reading the column {:?}", column.name),
            "the column was dropped",
        )),
        None => Ok(()),
    }
}

/// Formats `sets` as the content of a string literal such as `'port, firm; origin'`.
pub fn format_column_sets<'a>(
    sets: impl IntoIterator<Item = &'a BTreeSet<ColumnIndex>>,
    schema: &TableSchema,
) -> String {
    let format_set = |set: &BTreeSet<_>| {
        let columns = (schema.iter_visible_columns()).filter(|(index, _)| set.contains(index));
        Vec::from_iter(columns.map(|(_, column)| column.name.as_str())).join(", ")
    };
    Vec::from_iter(sets.into_iter().map(format_set))
        .join("; ")
        .replace('\'', "''")
}
