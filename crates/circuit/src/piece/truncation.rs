//! A compaction for MIN and MAX of values with many digits, such as timestamps.
//!
//! The rows are grouped by their upper digits. The prover commits a *mark* for each row and lower
//! digit, which keeps that digit too, and needs it only where the digits above equal the extreme's.
//! A group then has about one cell for each value of each digit. Each argument has its own cells,
//! which serve both of its extremes.

use std::{cell::LazyCell, collections::BTreeSet};

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};

use super::{
    comparisons::list_digits,
    mark_search::MarkSearch,
    scan::{RowTerms, ScanRows},
};
use crate::{
    gadgets::{GroupShape, Grouping},
    interval::IntervalExt,
    partial::{ExtremeCells, SourceRows},
    query::{Partials, Sample},
    term::Term,
};

/// Keys and arguments must leave this much room in an `i64`.
const MAX_VALUE_BITS: u32 = 61;
/// Coarse cells, which need one bus for all arguments, are few if the values span at most this.
const MAX_COARSE_SPAN_BITS: u32 = 26;

/// Returns the source of the totals for `scan`, or `None` if the prover truncates no argument.
pub(super) fn truncate_arguments<'a>(
    scan: &ScanRows<'a>,
    shape: &GroupShape,
    partials: &Partials,
    has_coarse_cells: bool,
) -> Option<SourceRows<'a>> {
    let ((table, terms), rows) = (scan.direct_terms.as_ref()?, &scan.rows);
    let (builder, group_keys) = (rows.table.builder, partials.list_group_keys());
    let group_bounds = &shape.key_bounds[..group_keys.len()];
    if !table.has_strategies() || !group_bounds.iter().all(|x| x.fits_bits(MAX_VALUE_BITS)) {
        return None;
    }
    let all_rows = rows.select_columns(&group_keys, &Vec::from_iter(0..partials.sum_count));
    let samples = BTreeSet::from_iter(partials.extremes.iter().map(|extreme| extreme.1));
    let prefers_coarse_cells = LazyCell::new(|| {
        let mut ranges = samples
            .iter()
            .map(|x| rows.keys[x.argument].compute_range());
        has_coarse_cells && ranges.all(|range| range.count_bits() <= MAX_COARSE_SPAN_BITS)
    });
    let carrier = partials.find_carrier().map(|x| partials.extremes[x].1);
    let (mut totals, mut extremes) = (None, vec![None; partials.extremes.len()]);
    for &sample in &samples {
        let Some((offset, digits)) = list_argument_digits(terms, sample) else {
            continue;
        };
        let sum_digits = |digits: &[(I256, Term)], unit: I256| {
            let entries = digits.iter().map(|(weight, x)| (weight / unit, x.clone()));
            table.emit_polynomial(&Term::from_sum(0, entries))
        };
        let uses = (partials.extremes.iter().enumerate()).filter(|x| x.1.1 == sample);
        let value = sum_digits(&digits, I256::ONE);
        let search = LazyCell::new(|| {
            let weights = digits.iter().map(|digit| digit.0.as_i64()).collect();
            let directions = Vec::from_iter(uses.clone().map(|x| x.1.0));
            let rows = rows.select_columns(&group_keys, &[sample.count]);
            MarkSearch::new(&rows, group_bounds, value, weights, &directions)
        });
        // `(shared_count, marked_count)`: the lowest digits share one mark, and the next have one each.
        let splits = (1..digits.len()).flat_map(|x| (1..=x).map(move |shared| (shared, x)));
        let splits = Vec::from_iter(splits);
        let choose_split = || search.choose_split(&splits);
        let Some(class) = builder.choose_option("truncation class", splits.len(), || {
            (!*prefers_coarse_cells).then(choose_split).flatten()
        }) else {
            continue;
        };

        let (shared_count, marked_count) = splits[class];
        let [mut kept, mut slack] = [rows.table.add_constant(0); 2];
        for index in shared_count - 1..marked_count {
            let start = if index < shared_count { 0 } else { index };
            let part = sum_digits(&digits[start..=index], I256::ONE);
            let compute_marks = || IntVector::U8(search.compute_marks(index));
            let mark = (rows.table).add_short_witness(
                "mark",
                rows.row_count,
                Interval::BOOLEAN,
                compute_marks,
            );
            mark.assert_boolean();
            kept = kept + mark * part;
            slack = slack + !mark * part.bounds.max;
        }
        let weight = digits[marked_count].0;
        let cell_keys = [sum_digits(&digits[marked_count..], weight), kept, slack];
        let has_all_sums = carrier.map_or(totals.is_none(), |carrier| carrier == sample);
        let sums =
            Vec::from_iter((0..partials.sum_count).filter(|x| has_all_sums || *x == sample.count));
        let mut sources = [rows.select_columns(&group_keys, &sums)];
        sources[0].keys.extend(cell_keys);
        let cell_shape = GroupShape {
            key_bounds: [group_bounds, &cell_keys.map(|key| key.bounds)].concat(),
            sum_bounds: sums.iter().map(|x| shape.sum_bounds[*x]).collect(),
            max_group_count: rows.row_count,
        };
        let grouping = Grouping::new(builder, &sources, &cell_shape);
        let mut cells = grouping.commit_groups(grouping.choose_layout()).rows;
        let [high, kept, slack] = [0, 1, 2].map(|index| cells.keys[group_keys.len() + index]);
        cells.keys.truncate(group_keys.len());
        match has_all_sums {
            true => totals = Some(cells.clone()),
            // Its extremes read only their count.
            false => cells.sums = vec![cells.sums[0]; sample.count + 1],
        }
        for (index, (direction, _)) in uses {
            let bound = high * weight + kept + offset + slack * (direction.get_sign() < 0);
            let (rows, is_exact) = (cells.clone(), !slack);
            extremes[index] = Some((bound, Some(ExtremeCells { rows, is_exact })));
        }
    }
    extremes.iter().find(|extreme| extreme.is_some())?;
    let complete_extreme = |(extreme, (_, sample)): (Option<_>, &(_, Sample))| {
        extreme.unwrap_or_else(|| {
            let cells = ExtremeCells {
                rows: all_rows.clone(),
                is_exact: rows.table.add_constant(1),
            };
            (rows.keys[sample.argument], Some(cells))
        })
    };
    Some(SourceRows {
        extremes: (extremes
            .into_iter()
            .zip(&partials.extremes)
            .map(complete_extreme))
        .collect(),
        rows: totals.unwrap_or(all_rows),
    })
}

/// Returns [`list_digits`] of a term that equals the argument on every row that `sample` counts.
fn list_argument_digits(terms: &RowTerms, sample: Sample) -> Option<(I256, Vec<(I256, Term)>)> {
    /// Bounds the number of classes.
    const MAX_DIGIT_COUNT: usize = 12;
    let conditions = [&terms.filter, &terms.sums[sample.count]].map(Term::list_factors);
    let mut factors = terms.keys[sample.argument].list_factors();
    factors.retain(|x| !x.bounds().is_boolean() || !conditions.iter().any(|list| list.contains(x)));
    let [argument] = &factors[..] else {
        return None;
    };
    let (offset, digits) = list_digits(argument)?;
    let bounds = Term::from_sum(0, digits.iter().cloned()).bounds();
    (bounds.fits_bits(MAX_VALUE_BITS) && (2..=MAX_DIGIT_COUNT).contains(&digits.len()))
        .then_some((offset, digits))
}
