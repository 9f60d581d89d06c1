//! The values of one column that can pass a filter.

use serde::Serialize;
use tallyhouse_plan::{Expr, FilterOutcome, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{Column, ColumnIndex, DataType, Dictionary, Value};

/// Bounds the work of combining step functions. Further conditions on a column prune nothing.
const MAX_COLUMN_NODES: usize = 64;
/// A filter that more values of a date or numeric dimension pass prunes nothing.
const MAX_DICTIONARY_MATCHES: usize = 1 << 16;

/// The values that a column may have in a set of rows. There is none but NULL if `min > max`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ValueBounds {
    pub has_null: bool,
    pub min: i128,
    pub max: i128,
}

/// The conjuncts of a filter that read only one column. A text stands for its dictionary code.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub(crate) struct ColumnFilter {
    passes_null: bool,
    /// Inclusive and in increasing order. No other value passes.
    ranges: Vec<(i128, i128)>,
    /// Whether every value in `ranges` passes.
    is_exact: bool,
}

impl ValueBounds {
    pub fn intersect(self, other: Self) -> Self {
        Self {
            has_null: self.has_null && other.has_null,
            min: self.min.max(other.min),
            max: self.max.min(other.max),
        }
    }

    pub fn has_values(self) -> bool {
        self.min <= self.max
    }
}

impl ColumnFilter {
    /// `conjuncts` are validated, and read only the column at `index`.
    pub fn new(
        index: ColumnIndex,
        column: &Column,
        conjuncts: &[Expr],
        dictionary: Option<&Dictionary>,
    ) -> Self {
        let is_boolean = column.data_type == DataType::Boolean;
        let (mut indicator, mut is_exact, mut node_count) = (StepFunction::new(1, []), true, 0);
        for conjunct in conjuncts {
            conjunct.visit_nodes(&mut |_| node_count += 1);
            let is_affordable = node_count <= MAX_COLUMN_NODES;
            match is_affordable.then(|| convert_to_steps(conjunct, index, is_boolean)) {
                Some(Some(function)) => indicator = indicator.zip_values(&function, i128::min),
                _ => is_exact = false,
            }
        }
        let ranges = list_nonzero_ranges(&indicator);
        let ranges = match column.has_dictionary() && column.integer_range().is_some() {
            true => dictionary.and_then(|dictionary| decode_ranges(&ranges, dictionary)),
            false => Some(ranges),
        };
        Self {
            // A plan is validated for NULL only where the column can hold it.
            passes_null: column.is_nullable && conjuncts.iter().all(|x| x.evaluate(&|_| None) == 1),
            is_exact: is_exact && ranges.is_some(),
            ranges: ranges.unwrap_or(vec![(i128::MIN, i128::MAX)]),
        }
    }

    /// Returns whether some value other than NULL is known to fail.
    pub fn is_restrictive(&self) -> bool {
        self.ranges != [(i128::MIN, i128::MAX)]
    }

    /// Returns the smallest and the largest value that may pass, or `None` if NULL passes.
    pub fn find_extremes(&self) -> Option<[i128; 2]> {
        let ends = self.ranges.first().zip(self.ranges.last());
        let extremes = ends.map_or([i128::MAX, i128::MIN], |(first, last)| [first.0, last.1]);
        (!self.passes_null).then_some(extremes)
    }

    pub fn can_pass(&self, bounds: ValueBounds) -> bool {
        bounds.has_null && self.passes_null || self.clip_ranges(bounds).next().is_some()
    }

    /// Returns `None` unless every value within `bounds` is known to pass.
    pub fn find_outcome(&self, bounds: ValueBounds) -> Option<FilterOutcome> {
        let all_values = Some((bounds.min, bounds.max));
        let passes_values = self.is_exact && self.clip_ranges(bounds).next() == all_values;
        (passes_values || !bounds.has_values()).then(|| self.assume_values_pass(bounds.has_null))
    }

    pub fn assume_values_pass(&self, has_null: bool) -> FilterOutcome {
        match has_null && !self.passes_null {
            true => FilterOutcome::PassesUnlessNull,
            false => FilterOutcome::Passes,
        }
    }

    /// Returns a filter that agrees with this one within `bounds`, and depends on nothing outside.
    pub fn restrict_to(&self, bounds: ValueBounds) -> Self {
        Self {
            ranges: self.clip_ranges(bounds).collect(),
            ..*self
        }
    }

    fn clip_ranges(&self, bounds: ValueBounds) -> impl Iterator<Item = (i128, i128)> {
        let start = self.ranges.partition_point(|(_, max)| *max < bounds.min);
        (self.ranges.iter().skip(start))
            .map(move |(min, max)| (bounds.min.max(*min), bounds.max.min(*max)))
            .take_while(|(min, max)| min <= max)
    }
}

/// Returns `expression` as a function of the non-NULL value or code of `column`, if it is built
/// from comparisons.
fn convert_to_steps(
    expression: &Expr,
    column: ColumnIndex,
    is_boolean: bool,
) -> Option<StepFunction> {
    let convert = |operand: &Expr| convert_to_steps(operand, column, is_boolean);
    let combine = |left: &Expr, right: &Expr, operate: fn(i128, i128) -> i128| {
        let (left, right) = (convert(left)?, convert(right)?);
        let mut values = left.iter_values().chain(right.iter_values());
        let cannot_overflow = values.all(|value| i64::try_from(value).is_ok());
        cannot_overflow.then(|| left.zip_values(&right, operate))
    };
    match expression {
        Expr::Constant(value) => Some(StepFunction::new(*value, [])),
        Expr::IsValid(_) | Expr::RowSample(_) => convert(&Expr::TRUE),
        Expr::Value(_) => is_boolean.then(|| StepFunction::at_least(I256::ONE)),
        Expr::Step(input, function) => Some(match input.match_divided_column(column) {
            Some(divisor) => {
                let scale =
                    |(start, value): (I256, _)| (start.saturating_mul(divisor.into()), value);
                StepFunction::new(function.initial_value(), function.iter_steps().map(scale))
            }
            None => convert(input)?.map_values(|value| function.evaluate(value.into())),
        }),
        Expr::Add(left, right) => combine(left, right, |x, y| x + y),
        Expr::Subtract(left, right) => combine(left, right, |x, y| x - y),
        Expr::Multiply(left, right) => combine(left, right, |x, y| x * y),
        Expr::Not(operand) => combine(&Expr::TRUE, operand, |x, y| x - y),
        Expr::And(operands) => operands.iter().try_fold(convert(&Expr::TRUE)?, |all, x| {
            Some(all.zip_values(&convert(x)?, i128::min))
        }),
        Expr::FloorDivide(..) | Expr::Remainder(..) | Expr::RowKey(_) => None,
    }
}

fn list_nonzero_ranges(function: &StepFunction) -> Vec<(i128, i128)> {
    let clamp = |value: I256| value.clamp(i128::MIN.into(), i128::MAX.into()).as_i128();
    let (mut start, mut value, mut ranges) = (I256::MIN, function.initial_value(), Vec::new());
    for (end, next_value) in function.iter_steps().chain([(I256::MAX, 0)]) {
        if value != 0 {
            ranges.push((clamp(start), clamp(end.saturating_sub(I256::ONE))));
        }
        (start, value) = (end, next_value);
    }
    ranges
}

/// Returns the ranges of the integers that have the codes in `code_ranges`.
fn decode_ranges(
    code_ranges: &[(i128, i128)],
    dictionary: &Dictionary,
) -> Option<Vec<(i128, i128)>> {
    let list_codes = |(min, max): &(i128, i128)| *min.max(&1)..=*max.min(&dictionary.len().into());
    let decode = |code: i128| match dictionary.get_value(code as u32)? {
        Value::Integer(value) => Some(*value),
        _ => None,
    };
    let codes = code_ranges.iter().flat_map(list_codes);
    if codes.clone().nth(MAX_DICTIONARY_MATCHES).is_some() {
        return None;
    }
    let mut values: Vec<_> = codes.map(decode).collect::<Option<_>>()?;
    values.sort_unstable();
    let runs = values.chunk_by(|left, right| left + 1 == *right);
    runs.map(|run| Some((*run.first()?, *run.last()?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use tallyhouse_schema::Role;

    use super::*;

    fn test_minimum(input: Expr, minimum: i64) -> Expr {
        input.apply_step(StepFunction::at_least(minimum.into()))
    }

    #[test]
    fn verdicts_on_bounds_agree_with_evaluation() {
        let (value, is_valid) = (Expr::Value(0), Expr::IsValid(0));
        let third = value.clone().floor_divide(Expr::Constant(3));
        let is_late = Expr::all([is_valid.clone(), test_minimum(third.clone(), 1)]);
        let column = Column::new("day", DataType::Date, Role::Plain);
        for (filter, is_exact) in [
            (is_late.clone(), true),
            (Expr::any([!is_valid.clone(), is_late.clone()]), true),
            (!test_minimum(third, -1) + is_late.clone(), true),
            (!is_valid, true),
            (
                Expr::all([is_late, test_minimum(value.clone() * value, 20)]),
                false,
            ),
        ] {
            let actual = ColumnFilter::new(0, &column, &filter.clone().into_conjuncts(), None);
            let passes = |value: Option<i128>| filter.evaluate(&|_| value.map(I256::from)) == 1;
            let ranges = (-8..8).flat_map(|min| (min - 1..8).map(move |max| (min, max)));
            for ((min, max), has_null) in ranges.flat_map(|x| [(x, false), (x, true)]) {
                let bounds = ValueBounds { has_null, min, max };
                let values = Vec::from_iter((min..=max).map(|value| passes(Some(value))));
                let can_pass = values.contains(&true) || has_null && passes(None);
                let outcome = (!values.contains(&false)).then(|| match has_null && !passes(None) {
                    true => FilterOutcome::PassesUnlessNull,
                    false => FilterOutcome::Passes,
                });
                let verdicts = (actual.can_pass(bounds), actual.find_outcome(bounds));
                assert!(
                    verdicts.0 == can_pass || !is_exact && verdicts.0,
                    "{bounds:?}"
                );
                assert!(verdicts.1 == outcome || !is_exact && verdicts.1.is_none());
            }
        }
    }

    #[test]
    fn a_filter_above_the_limits_on_work_decides_nothing() {
        let column = Column::new("day", DataType::Date, Role::Plain);
        let conjuncts = vec![test_minimum(Expr::Value(0), 1); MAX_COLUMN_NODES];
        assert!(!ColumnFilter::new(0, &column, &conjuncts, None).is_exact);
        let values = Vec::from_iter((0..=MAX_DICTIONARY_MATCHES as i128).map(Value::Integer));
        assert!(decode_ranges(&[(0, i128::MAX)], &values.into()).is_none());
    }

    #[test]
    fn a_condition_that_is_too_large_or_too_wide_prunes_nothing() {
        let is_positive = test_minimum(Expr::Value(0), 1);
        let wide = Expr::Value(0).apply_step(StepFunction::new(0, [(I256::ONE, 1 << 64)]));
        let is_square_positive = test_minimum(Expr::Multiply(wide.clone().into(), wide.into()), 1);
        let values = (0..=MAX_DICTIONARY_MATCHES as i128).map(Value::Integer);
        let dictionary = Dictionary::from(Vec::from_iter(values));
        for (role, conjunct) in [
            (
                Role::Measure,
                Expr::And(vec![is_positive.clone().into(); MAX_COLUMN_NODES]),
            ),
            (Role::Measure, is_square_positive),
            (Role::Dimension, is_positive),
        ] {
            let column = Column::new("size", DataType::Integer, role);
            let filter = ColumnFilter::new(0, &column, &[conjunct], Some(&dictionary));
            assert!(!filter.is_restrictive() && !filter.is_exact);
        }
    }

    #[test]
    fn a_date_dimension_is_filtered_by_value_and_only_with_its_dictionary() {
        let column = Column::new("day", DataType::Date, Role::Dimension);
        let dictionary = Dictionary::from([7, -2, 9, 8, 30].map(Value::Integer).to_vec());
        let codes = StepFunction::from_points(0, [1, 2, 4].map(|code| (code.into(), 1)));
        let conjuncts = [Expr::Value(0).apply_step(codes)];
        let filter = ColumnFilter::new(0, &column, &conjuncts, Some(&dictionary));
        assert_eq!(filter.ranges, [(-2, -2), (7, 8)]);
        let filter = ColumnFilter::new(0, &column, &conjuncts, None);
        assert!(!filter.is_restrictive() && !filter.is_exact);
    }
}
