//! Comparisons as look-ups of sums and differences of digits, which need no commitment.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_plan::StepFunction;
use tallyhouse_primitives::I256;

use super::{
    emitter::MIN_INDEX_BITS, narrowing::prove_narrow_range, scan::RowTerms, scan_table::ScanTable,
};
use crate::{
    interval::{IntervalExt, divide_floor},
    term::{Kind, Term, count_domain_bits},
};

/// With more thresholds, range checks are cheaper than the products of look-ups.
const MAX_THRESHOLD_COUNT: usize = 4;
/// The digits of a difference that may each have a look-up, below the one for the upper digits.
const MAX_LOW_LEVEL_COUNT: usize = 2;

/// A weight, and the term that it multiplies.
type Level = (I256, Term);

/// Rewrites comparisons such as `time <= midnight`, which depend on the lower digits only through
/// whether all of them are zero. That is one look-up of their sum.
pub(super) fn merge_low_digits(table: &mut ScanTable, terms: &RowTerms) -> RowTerms {
    rewrite_comparisons(terms, &mut |input, function| {
        let (offset, digits) = list_digits(input)?;
        let function = shift_function(function, offset);
        let (weight, sum, upper_digits) = (2..digits.len()).rev().find_map(|count| {
            let (lower_digits, upper_digits) = digits.split_at_checked(count)?;
            let (weight, mut steps) = (upper_digits.first()?.0, function.iter_steps());
            let sum = (steps.all(|(start, _)| start.rem_euclid(weight) <= 1)).then(|| {
                Term::from_sum(0, lower_digits.iter().map(|x| (I256::ONE, x.1.clone())))
            })?;
            (sum.bounds().count_bits() <= MIN_INDEX_BITS).then_some((weight, sum, upper_digits))
        })?;
        let high = Term::from_sum(0, upper_digits.iter().map(|x| (x.0 / weight, x.1.clone())));
        // The sum is at most the digits' value, so it stays below `weight`.
        let levels = [
            (I256::ONE, table.bind_variable(&sum, sum.bounds())?),
            (weight, high),
        ];
        Some(expand_levels(&levels, &function))
    })
}

/// Rewrites comparisons of two columns with equal radixes over the differences of their digits. The
/// prover names a range for the difference of the upper digits.
pub(super) fn subtract_digits(table: &mut ScanTable, terms: &RowTerms) -> RowTerms {
    rewrite_comparisons(terms, &mut |input, function| {
        let (offset, levels) = list_digit_differences(input)?;
        let split_levels = |low_count: usize| {
            let (lower_levels, upper_levels) = levels.split_at_checked(low_count)?;
            let weight = upper_levels.first()?.0;
            let high = Term::from_sum(0, upper_levels.iter().map(|x| (x.0 / weight, x.1.clone())));
            let bounds = match high.bounds() {
                bounds if bounds.count_bits() <= MIN_INDEX_BITS => bounds,
                _ => prove_narrow_range(table.emit_polynomial(&high))?,
            };
            let parts = (lower_levels.iter().map(|x| (x.0, &x.1, x.1.bounds())))
                .chain([(weight, &high, bounds)]);
            parts
                .map(|(weight, term, bounds)| Some((weight, table.bind_variable(term, bounds)?)))
                .collect::<Option<Vec<_>>>()
        };
        let levels = (0..levels.len().min(MAX_LOW_LEVEL_COUNT + 1)).find_map(split_levels)?;
        Some(expand_levels(&levels, &shift_function(function, offset)))
    })
}

/// Returns `term` as an offset plus mixed-radix digits that start at 0, least significant first.
pub(super) fn list_digits(term: &Term) -> Option<(I256, Vec<Level>)> {
    let (mut offset, entries) = list_variable_entries(term)?;
    let mut digits = Vec::from_iter(entries.iter().map(|(factor, variable)| {
        let bounds = variable.bounds();
        let origin = if *factor > 0 { bounds.min } else { bounds.max };
        offset += factor * origin;
        let sign = factor.signum();
        (
            factor.abs(),
            Term::from_sum(-origin * sign, [(sign, variable.clone())]),
        )
    }));
    digits.sort();
    let is_radix =
        |[low, high]: &[Level; 2]| high.0 % low.0 == 0 && low.1.bounds().max < high.0 / low.0;
    digits
        .array_windows()
        .all(is_radix)
        .then_some((offset, digits))
}

/// Returns `term` as an offset plus one level for each weight, in increasing order, if it is the sum
/// or the difference of two columns with equal radixes.
///
/// Nothing else may have a range class: a buyer who could scale a column would locate its extremes.
fn list_digit_differences(term: &Term) -> Option<(I256, Vec<Level>)> {
    let (offset, entries) = list_variable_entries(term)?;
    let mut digits_by_weight = BTreeMap::<I256, Vec<Level>>::new();
    for (factor, variable) in entries {
        let digits = digits_by_weight.entry(factor.abs()).or_default();
        digits.push((factor.signum(), variable.clone()));
    }
    let levels = Vec::from_iter(digits_by_weight);
    let has_radix = |[(weight, digits), (next_weight, _)]: &[(I256, Vec<Level>); 2]| {
        let mut bounds = digits.iter().map(|digit| digit.1.bounds());
        bounds.all(|x| {
            x.min == 0 && x.count_bits() < MIN_INDEX_BITS && (x.max + 1) * weight == *next_weight
        })
    };
    let is_difference = levels.first()?.1.len() == 2
        && levels.iter().all(|level| level.1.len() <= 2)
        && levels.array_windows().all(has_radix);
    let levels = levels.into_iter().map(|x| (x.0, Term::from_sum(0, x.1)));
    is_difference.then(|| (offset, levels.collect()))
}

/// Returns the constant and the entries of a linear combination of variables, if they are so narrow
/// that no product of them overflows.
fn list_variable_entries(term: &Term) -> Option<(I256, &[Level])> {
    const MAX_BITS: u32 = 100;
    let Kind::Linear(constant, entries) = term.kind() else {
        return None;
    };
    let is_narrow = |value: &I256| value.saturating_abs() >> MAX_BITS == 0;
    let is_variable = |(factor, entry): &Level| {
        matches!(entry.kind(), Kind::Variable(_))
            && is_narrow(factor)
            && entry.bounds().fits_bits(MAX_BITS)
    };
    (is_narrow(constant) && entries.iter().all(is_variable)).then_some((*constant, entries))
}

/// Returns `x -> function(x + offset)`.
fn shift_function(function: &StepFunction, offset: I256) -> StepFunction {
    let steps = function.iter_steps().map(|(start, x)| (start - offset, x));
    StepFunction::new(function.initial_value(), steps)
}

/// Returns `function` of the sum of `levels`, as a polynomial in functions of one level each. The
/// levels below a weight must together span at most a few times that weight.
fn expand_levels(levels: &[Level], function: &StepFunction) -> Term {
    let Some(((weight, high), lower_levels)) = levels.split_last() else {
        return Term::from_constant(function.evaluate(I256::ZERO));
    };
    let low = Term::from_sum(0, lower_levels.iter().cloned()).bounds();
    // The least `high` at which the sum reaches `start`, if the lower levels add up to `low`.
    let find_high = |start: I256, low: I256| divide_floor(start - low - 1, *weight) + 1;
    let mut undecided_values = BTreeSet::new();
    for (start, _) in function.iter_steps() {
        let values = std::iter::successors(Some(find_high(start, low.max)), |x| Some(x + 1));
        undecided_values.extend(values.take_while(|value| *value < find_high(start, low.min)));
    }
    undecided_values.retain(|value| high.bounds().contains(*value));
    let steps = function
        .iter_steps()
        .map(|x| (find_high(x.0, low.min), x.1));
    let at_least_low = StepFunction::new(function.initial_value(), steps);
    let add_change = |sum: Term, value: I256| {
        let change = expand_levels(lower_levels, &shift_function(function, value * weight))
            .subtract(Term::from_constant(at_least_low.evaluate(value)));
        let indicator = StepFunction::from_points(0, [(value, 1)]);
        sum.add(Term::from_product([
            high.clone().apply_step(&indicator),
            change,
        ]))
    };
    (undecided_values.into_iter()).fold(high.clone().apply_step(&at_least_low), add_change)
}

type Rewrite<'r> = &'r mut dyn FnMut(&Term, &StepFunction) -> Option<Term>;

/// Applies `rewrite` once to each step function with few thresholds that is too wide for one look-up.
fn rewrite_comparisons(terms: &RowTerms, rewrite: Rewrite) -> RowTerms {
    fn rewrite_term(term: &Term, rewrite: Rewrite, cache: &mut BTreeMap<Term, Term>) -> Term {
        if !term.has_function() || count_domain_bits(term.variables()) <= MIN_INDEX_BITS {
            return term.clone();
        }
        if let Some(replacement) = cache.get(term) {
            return replacement.clone();
        }
        let replacement = if let Kind::Step(input, function) = term.kind()
            && function.iter_steps().len() <= MAX_THRESHOLD_COUNT
            && let Some(replacement) = rewrite(input, function)
        {
            replacement.narrow_bounds(term.bounds())
        } else {
            term.map_operands(|operand| rewrite_term(operand, rewrite, cache))
        };
        cache.insert(term.clone(), replacement.clone());
        replacement
    }
    let mut cache = BTreeMap::new();
    terms.map_terms(|term| rewrite_term(term, rewrite, &mut cache))
}
