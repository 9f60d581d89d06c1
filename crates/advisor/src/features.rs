//! What a view must store to answer a query, and the plan of a view that stores it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{QueryCircuit, gadgets::Direction, query::fold_validity};
use tallyhouse_plan::{
    Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction, TableBounds, noise::build_row_key,
};
use tallyhouse_primitives::{I256, codec};
use tallyhouse_schema::{ColumnIndex, Encoding, Layout, Role, TableSchema};

/// Limits the size of reports and of definitions.
const MAX_FEATURE_BYTES: usize = 160;
const MAX_LISTED_CODES: usize = 8;
const MAX_QUERY_FEATURES: usize = 48;
/// Nodes compare values in 128 bits.
const MAX_VALUE_BITS: u32 = 126;
/// No circuit reads a wider sum.
const MAX_SUMMAND_BITS: u32 = 160;
/// These times a power of ten convert units, and so tell nothing about the buyer who uses them.
const UNIT_FACTORS: [u128; 6] = [0, 1, 2, 6, 36, 864];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feature {
    /// A key: the code of a dimension, or the digits of a value from the one with this weight on.
    Column(ColumnIndex, i128),
    /// A key: whether a column without a dictionary is NULL.
    Validity(ColumnIndex),
    /// A key: whether an expression reaches a constant.
    Threshold(Expr, i128),
    /// A key: whether a dimension has this code. Indexes serve its other codes, which are rare.
    Code(ColumnIndex, u32),
    Sum(Expr),
    Extreme(Direction, ColumnIndex),
    /// A threshold that only a query has. Any buckets of its column serve it, since an index has the rows of
    /// the bucket that it cuts.
    #[serde(serialize_with = "codec::Extension::<6>::serialize_variant")]
    Bound(Bound),
}

/// One end of the range of a column's values that passes a query's filter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bound {
    pub column: ColumnIndex,
    pub threshold: i128,
    /// Whether the values from `threshold` on pass, and not those below it.
    pub is_lower: bool,
}

impl Feature {
    /// Returns the expression that a view groups by, in whole or in buckets, unless this is an aggregate.
    pub(crate) fn to_key_input(&self) -> Option<Expr> {
        match self {
            Self::Column(column, _)
            | Self::Validity(column)
            | Self::Code(column, _)
            | Self::Bound(Bound { column, .. }) => Some(Expr::Value(*column)),
            Self::Threshold(input, _) => Some(input.clone()),
            Self::Sum(_) | Self::Extreme(..) => None,
        }
    }

    /// Returns the feature without the constant that it compares with.
    pub(crate) fn to_shape(&self) -> Self {
        match self {
            Self::Threshold(input, _) => Self::Threshold(input.clone(), 0),
            Self::Bound(bound) => Self::Threshold(Expr::Value(bound.column), 0),
            Self::Code(column, _) => Self::Code(*column, 0),
            Self::Column(..) | Self::Validity(_) | Self::Sum(_) | Self::Extreme(..) => self.clone(),
        }
    }

    /// Returns whether its expression has a constant that a buyer may have chosen.
    pub(crate) fn has_arbitrary_constant(&self) -> bool {
        fn has_constant(expression: &Expr) -> bool {
            match expression {
                Expr::RowKey(_) => false,
                Expr::Constant(value) => {
                    let strip_zero = |x: &u128| (*x > 0 && x.is_multiple_of(10)).then_some(x / 10);
                    let mut factors = std::iter::successors(Some(value.unsigned_abs()), strip_zero);
                    !factors.any(|factor| UNIT_FACTORS.contains(&factor))
                }
                _ => expression.list_operands().into_iter().any(has_constant),
            }
        }
        matches!(self, Self::Threshold(x, _) | Self::Sum(x) if has_constant(x))
    }

    /// Returns whether a view of a table with this `schema` can store the untrusted feature.
    pub(crate) fn is_valid(&self, schema: &TableSchema, layout: &Layout) -> bool {
        let get_encoding = |column: ColumnIndex| {
            schema
                .get_column(column)
                .filter(|x| x.role != Role::Identifier && !x.history.is_dropped)?;
            Some(&layout.get_column(column)?.encoding)
        };
        let has_digits = |column| matches!(get_encoding(column), Some(Encoding::Digits(_)));
        let is_narrow = |expression: &Expr, max_bits| {
            let (bounds, mut fits) = (TableBounds::new(schema, |_| 0, None), true);
            expression.visit_nodes(&mut |node| {
                fits &= !matches!(
                    node,
                    Expr::Step(..) | Expr::RowSample(_) | Expr::Remainder(..) | Expr::RowKey(_)
                ) && (bounds.bound_expression(node)).is_ok_and(|x| x.fits_bits(max_bits));
            });
            let columns = expression.list_columns();
            fits && !columns.is_empty() && columns.into_iter().all(has_digits)
        };
        // The schema limits the size of a row key. It also covers dimensions and dropped columns.
        let is_row_key = |expression: &Expr| {
            let last_column = expression.list_columns().pop_last().unwrap_or(0);
            *expression == build_row_key(schema, last_column)
        };
        match self {
            Self::Sum(summand) if is_row_key(summand) => return true,
            Self::Sum(Expr::Multiply(condition, key)) if is_row_key(key) => {
                return TableBounds::new(schema, |_| 0, None)
                    .check_predicate(condition)
                    .is_ok()
                    && Self::Sum(Expr::clone(condition)).is_valid(schema, layout);
            }
            _ => {}
        }
        codec::encode(self).len() <= MAX_FEATURE_BYTES
            && match self {
                Self::Column(column, weight) => match get_encoding(*column) {
                    Some(Encoding::Code(_)) => *weight == 1,
                    Some(Encoding::Digits(digits)) => digits.iter().any(|x| x.weight == *weight),
                    Some(Encoding::Text(_)) | None => false,
                },
                Self::Code(column, _) => matches!(get_encoding(*column), Some(Encoding::Code(_))),
                Self::Validity(column) => has_digits(*column),
                Self::Bound(_) => false,
                Self::Threshold(input, _) => is_narrow(input, MAX_VALUE_BITS),
                Self::Sum(summand) => is_narrow(summand, MAX_SUMMAND_BITS),
                Self::Extreme(_, column) => {
                    is_narrow(&Expr::Value(*column), MAX_VALUE_BITS)
                        && schema
                            .get_column(*column)
                            .is_some_and(|x| x.data_type.is_numeric())
                }
            }
    }
}

/// Returns the codes at which `function` differs from its initial value, if they are few.
fn list_exceptional_codes(function: &StepFunction) -> Option<Vec<u32>> {
    let (mut codes, mut steps) = (Vec::new(), function.iter_steps().peekable());
    while let Some((start, value)) = steps.next() {
        if value != function.initial_value() {
            let range = u32::try_from(start).ok()?..u32::try_from(steps.peek()?.0).ok()?;
            (codes.len() + range.len() <= MAX_LISTED_CODES).then(|| codes.extend(range))?;
        }
    }
    Some(codes)
}

fn list_compared_columns(expression: &Expr) -> BTreeSet<ColumnIndex> {
    match expression {
        Expr::Step(input, _) => input.list_columns(),
        _ => BTreeSet::from_iter(
            expression
                .list_operands()
                .into_iter()
                .flat_map(list_compared_columns),
        ),
    }
}

/// A method returns `None` if no view can answer the query.
struct FeatureCollector<'a> {
    circuit: &'a QueryCircuit,
    features: Vec<Feature>,
}

impl FeatureCollector<'_> {
    fn has_dictionary(&self, column: ColumnIndex) -> bool {
        self.circuit.schema.columns()[usize::from(column)].has_dictionary()
    }

    fn is_dimension(&self, column: ColumnIndex) -> bool {
        self.circuit.schema.columns()[usize::from(column)].role == Role::Dimension
    }

    fn is_time(&self, column: ColumnIndex) -> bool {
        let data_type = self.circuit.schema.columns()[usize::from(column)].data_type;
        data_type.ticks_per_day().is_some()
    }

    fn add_feature(&mut self, feature: Feature) -> Option<()> {
        if !self.features.contains(&feature) {
            (feature.is_valid(&self.circuit.schema, &self.circuit.layout)).then_some(())?;
            self.features.push(feature);
        }
        (self.features.len() <= MAX_QUERY_FEATURES).then_some(())
    }

    /// Adds the fewest digits of `column` whose lowest weight `is_sufficient` accepts.
    fn add_column(
        &mut self,
        column: ColumnIndex,
        is_sufficient: impl Fn(I256) -> bool,
    ) -> Option<()> {
        let weight = match &self.circuit.layout.get_column(column)?.encoding {
            Encoding::Digits(digits) => {
                digits
                    .iter()
                    .rfind(|x| is_sufficient(x.weight.into()))?
                    .weight
            }
            Encoding::Code(_) | Encoding::Text(_) => 1,
        };
        self.add_feature(Feature::Column(column, weight))
    }

    /// Adds keys that determine `expression`.
    fn add_keys(&mut self, expression: &Expr) -> Option<()> {
        let columns = expression.list_columns();
        let match_quotient = |operand: &Expr| {
            let column = *columns.first()?;
            Some((column, I256::from(operand.match_divided_column(column)?)))
        };
        if let Some((column, divisor)) = match_quotient(expression) {
            return self.add_column(column, |weight| divisor % weight == 0);
        }
        match expression {
            Expr::IsValid(column) if self.has_dictionary(*column) => {
                self.add_column(*column, |_| true)
            }
            Expr::IsValid(column) => self.add_feature(Feature::Validity(*column)),
            Expr::Step(input, function)
                if let Some((column, divisor)) = match_quotient(input)
                    && self.is_time(column) =>
            {
                self.add_column(column, |weight| {
                    (function.iter_steps())
                        .all(|(start, _)| start.saturating_mul(divisor) % weight == 0)
                })
            }
            Expr::Step(input, function)
                if let Expr::Value(column) = **input
                    && self.has_dictionary(column)
                    && let Some(codes) = list_exceptional_codes(function) =>
            {
                (codes.into_iter())
                    .try_for_each(|code| self.add_feature(Feature::Code(column, code)))
            }
            Expr::Step(input, function) if !columns.iter().any(|x| self.is_dimension(*x)) => {
                function.iter_steps().try_for_each(|(start, _)| {
                    self.add_feature(Feature::Threshold(
                        Expr::clone(input),
                        start.try_into().ok()?,
                    ))
                })
            }
            _ => (expression.list_operands().into_iter()).try_for_each(|x| self.add_keys(x)),
        }
    }

    /// Returns the product of the factors of `sum` that a view adds up. Keys determine the others, and
    /// the validity of the `compared_columns`.
    fn extract_summand(
        &mut self,
        sum: &Expr,
        compared_columns: &BTreeSet<ColumnIndex>,
    ) -> Option<Expr> {
        let is_key = !list_compared_columns(sum).is_empty()
            || sum.list_columns().iter().any(|x| self.has_dictionary(*x))
            || matches!(sum, Expr::IsValid(column) if compared_columns.contains(column));
        match sum {
            _ if !is_key => Some(sum.clone()),
            Expr::RowKey(_) => Some(sum.clone()),
            Expr::Multiply(..) | Expr::And(_) => (sum.list_operands().into_iter())
                .try_fold(Expr::TRUE, |product, x| {
                    Some(product * self.extract_summand(x, compared_columns)?)
                }),
            _ => self.add_keys(sum).map(|()| Expr::TRUE),
        }
    }

    fn add_aggregates(&mut self) -> Option<()> {
        let QueryCircuit {
            keys,
            sums,
            partials,
            ..
        } = self.circuit;
        for sum in sums {
            match self.extract_summand(sum, &list_compared_columns(sum))? {
                Expr::Constant(_) => {}
                summand => self.add_feature(Feature::Sum(summand))?,
            }
        }
        for (index, key) in keys.iter().enumerate() {
            let extremes = partials
                .extremes
                .iter()
                .filter(|(_, x)| x.argument == index);
            let directions = BTreeSet::from_iter(extremes.map(|(direction, _)| *direction));
            match key {
                Expr::Value(column)
                    if !directions.is_empty()
                        && !self.has_dictionary(*column)
                        && partials.histograms.iter().all(|x| x.argument != index) =>
                {
                    (directions.into_iter())
                        .try_for_each(|x| self.add_feature(Feature::Extreme(x, *column)))?
                }
                _ => self.add_keys(&fold_validity(key, &self.circuit.schema))?,
            }
        }
        Some(())
    }
}

/// Returns what a view needs to answer the query over rows that all pass its conditions on
/// `window_columns`, and the further keys that it needs for other rows.
pub fn list_query_features(
    circuit: &QueryCircuit,
    window_columns: &[ColumnIndex],
) -> Option<[Vec<Feature>; 2]> {
    let mut collector = FeatureCollector {
        circuit,
        features: Vec::new(),
    };
    let is_window = |conjunct: &Expr| matches!(*Vec::from_iter(conjunct.list_columns()), [x] if window_columns.contains(&x));
    let conjuncts = fold_validity(&circuit.plan.filter, &circuit.schema).into_conjuncts();
    let (window, others): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(is_window);
    others.iter().try_for_each(|x| collector.add_keys(x))?;
    collector.add_aggregates()?;
    // The days of a generation do not tell whether it has NULLs.
    let (validities, ranges): (Vec<_>, Vec<_>) =
        window.iter().partition(|x| matches!(x, Expr::IsValid(_)));
    validities
        .into_iter()
        .try_for_each(|x| collector.add_keys(x))?;
    let all = collector.features.clone();
    (collector.features).retain(
        |x| !matches!(x, Feature::Code(column, _) if all.contains(&Feature::Column(*column, 1))),
    );
    let required_count = collector.features.len();
    ranges.into_iter().try_for_each(|x| collector.add_keys(x))?;
    let window_keys = collector.features.split_off(required_count);
    Some([collector.features, window_keys])
}

/// Replaces with a [`Feature::Bound`] each threshold of `features` whose column is one of `indexed_columns`,
/// and which only one conjunct of the filter compares.
pub(crate) fn convert_to_bounds(
    features: &mut [Feature],
    circuit: &QueryCircuit,
    indexed_columns: &[ColumnIndex],
) {
    for conjunct in circuit.plan.filter.clone().into_conjuncts() {
        let Expr::Step(input, function) = &conjunct else {
            continue;
        };
        let mut comparison_count = 0;
        for expression in circuit.plan.iter_expressions() {
            expression.visit_nodes(&mut |node| {
                comparison_count += usize::from(matches!(node, Expr::Step(x, _) if x == input));
            });
        }
        for feature in &mut *features {
            if let Feature::Threshold(Expr::Value(column), threshold) = *feature
                && **input == Expr::Value(column)
                && comparison_count == 1
                && indexed_columns.contains(&column)
            {
                *feature = Feature::Bound(Bound {
                    column,
                    threshold,
                    is_lower: function.evaluate(threshold.into()) == 1,
                });
            }
        }
    }
}

/// Returns the plan of the automatic view with the valid `features`. It is sorted by their columns, in
/// that order.
pub fn build_view_plan<'a>(features: impl IntoIterator<Item = &'a Feature>) -> QueryPlan {
    let (mut group_keys, mut aggregates) = (Vec::new(), vec![Aggregate::COUNT_ROWS]);
    let mut buckets = Vec::<(&Expr, Vec<I256>)>::new();
    let mut code_lists = BTreeMap::<ColumnIndex, BTreeSet<I256>>::new();
    for feature in features {
        match feature {
            Feature::Column(column, weight) => {
                group_keys.push(Expr::Value(*column).floor_divide(Expr::Constant(*weight)))
            }
            Feature::Validity(column) => group_keys.push(Expr::IsValid(*column)),
            Feature::Threshold(input, value) => match buckets.iter_mut().find(|x| x.0 == input) {
                Some((_, thresholds)) => thresholds.push(I256::from(*value)),
                None => buckets.push((input, vec![I256::from(*value)])),
            },
            Feature::Bound(_) => unreachable!("a bound is no valid feature of a view"),
            Feature::Code(column, code) => {
                _ = code_lists
                    .entry(*column)
                    .or_default()
                    .insert(I256::from(*code))
            }
            Feature::Sum(summand) => aggregates.push(Aggregate {
                function: AggregateFunction::Sum,
                argument: summand.clone(),
                ..Aggregate::COUNT_ROWS
            }),
            Feature::Extreme(Direction::Min, column) => {
                aggregates.push(Aggregate::from_column(AggregateFunction::Min, *column))
            }
            Feature::Extreme(Direction::Max, column) => {
                aggregates.push(Aggregate::from_column(AggregateFunction::Max, *column))
            }
        }
    }
    for (input, mut thresholds) in buckets {
        thresholds.sort_unstable();
        thresholds.dedup();
        group_keys.push(
            input
                .clone()
                .apply_step(StepFunction::new(0, thresholds.into_iter().zip(1..))),
        );
    }
    for (column, codes) in code_lists {
        group_keys.push(
            Expr::Value(column)
                .apply_step(StepFunction::from_points(0, codes.into_iter().zip(1..))),
        );
    }
    QueryPlan {
        filter: Expr::TRUE,
        group_keys,
        aggregates,
        outer: None,
        suppression: None,
    }
}

/// Reverses [`build_view_plan`].
pub fn list_view_features(plan: &QueryPlan, schema: &TableSchema) -> Vec<Feature> {
    let mut features = Vec::new();
    for key in &plan.group_keys {
        match key {
            Expr::IsValid(column) => features.push(Feature::Validity(*column)),
            Expr::Step(input, function)
                if let Expr::Value(column) = **input
                    && schema
                        .get_column(column)
                        .is_some_and(|x| x.has_dictionary()) =>
            {
                let steps = function.iter_steps().filter(|(_, bucket)| *bucket != 0);
                features.extend(steps.map(|(code, _)| Feature::Code(column, code.as_u32())));
            }
            Expr::Step(input, function) => features.extend(
                (function.iter_steps())
                    .map(|(x, _)| Feature::Threshold(Expr::clone(input), x.as_i128())),
            ),
            _ => features.extend(key.list_columns().first().and_then(|column| {
                Some(Feature::Column(*column, key.match_divided_column(*column)?))
            })),
        }
    }
    for Aggregate {
        function, argument, ..
    } in &plan.aggregates
    {
        features.extend(match (function, argument) {
            (AggregateFunction::Sum, _) => Some(Feature::Sum(argument.clone())),
            (AggregateFunction::Min, Expr::Value(x)) => Some(Feature::Extreme(Direction::Min, *x)),
            (AggregateFunction::Max, Expr::Value(x)) => Some(Feature::Extreme(Direction::Max, *x)),
            _ => None,
        });
    }
    features
}
