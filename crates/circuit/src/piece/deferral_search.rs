//! The prover's choice of a [deferral](super::deferral), from a sample of the rows. It adds nothing
//! to the program, so its constants are not part of the proof format.

use std::hash::BuildHasher;

use foldhash::{HashMap, quality::FixedState};
use tallyhouse_primitives::I256;

use super::{
    deferral::{Deferral, list_optional_factors},
    emitter::plan_lookups,
    scan::{RowTerms, ScanTable},
    staging::choose_stages,
};
use crate::{
    builder::Evaluator,
    term::{Kind, Term, count_domain_bits},
};

/// One row in this many is sampled, within the limits that follow.
const SAMPLE_RATIO: usize = 512;
const MIN_SAMPLE_ROWS: usize = 256;
const MAX_SAMPLE_ROWS: usize = 4096;

/// The nanoseconds for one row of a look-up, of a comparison by digits, and of any other function.
const LOOKUP_NS: usize = 55;
const COMPARISON_NS: usize = 110;
const WIDE_FUNCTION_NS: usize = 300;
/// The nanoseconds for one cell, for each of its columns, and for one cell of a dense stage.
const CELL_NS: usize = 250;
const CELL_COLUMN_NS: usize = 100;
const DENSE_CELL_NS: usize = 300;
/// With fewer rows to a cell, the cells would exceed the memory that the piece was admitted with.
const MIN_CELL_ROWS: usize = 5;

/// Returns the mask of the optional factors to keep, or `None` if a deferral does not pay off.
pub(super) fn choose_kept_factors(table: &ScanTable, terms: &RowTerms) -> Option<usize> {
    let (scan, row_count) = (table.presence.table, table.row_count);
    let estimate_scan = |terms: &RowTerms| row_count * estimate_row(terms, scan.row_bits);
    let direct_cost = match choose_stages(scan.builder.geometry, terms, row_count) {
        Some(x) => estimate_scan(&x.inner) + (DENSE_CELL_NS << count_domain_bits(&x.domain)),
        None => estimate_scan(terms),
    };
    if direct_cost < row_count * LOOKUP_NS / 2 {
        return None;
    }

    let sample_size = (row_count / SAMPLE_RATIO).clamp(MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS);
    let (stride, hasher) = ((row_count / sample_size).max(1), FixedState::default());
    // Hashed offsets keep periodic rows from biasing the sample.
    let starts = (0..row_count).step_by(stride);
    let rows = Vec::from_iter(starts.map(|start| start + hasher.hash_one(start) as usize % stride));
    let sample_wire = |wire| Evaluator::new(scan, &[wire]).sample_rows::<I256>(&rows);
    let vectors = terms.list_variables().into_iter().map(|x| x.vector);
    let columns = HashMap::from_iter(vectors.map(|x| (x, sample_wire(table.variables[&x]))));
    let sample_term =
        |term: &Term| term.evaluate_points(rows.len(), &|x| columns[&x.vector].clone());

    // For each row that passes the other factors, the mask of the optional ones that it passes.
    let optional_factors = list_optional_factors(terms);
    let presence = sample_wire(table.presence).into_iter();
    let mut passed_masks = Vec::from_iter(presence.map(|bit| (bit != 0).then_some(0)));
    for factor in terms.filter.list_factors() {
        let index = optional_factors.iter().position(|other| *other == factor);
        for (mask, value) in passed_masks.iter_mut().zip(sample_term(&factor)) {
            *mask = match index {
                Some(index) => mask.map(|mask| mask | usize::from(value != 0) << index),
                None => mask.filter(|_| value != 0),
            };
        }
    }
    let mut hashes_by_key = HashMap::<Term, Vec<u64>>::default();
    let estimate_deferral = |kept_mask: usize| {
        let Deferral { inner, outer } = Deferral::new(terms, kept_mask, row_count)?;
        let scan_cost = Some(estimate_scan(&inner)).filter(|cost| *cost < direct_cost)?;
        let masks = passed_masks.iter().enumerate();
        let passing = masks.filter(|(_, mask)| mask.is_some_and(|x| x & kept_mask == kept_mask));
        let mut cells = Vec::from_iter(passing.map(|(index, _)| (0u64, index)));
        for key in &inner.keys {
            let hashes = hashes_by_key.entry(key.clone()).or_insert_with(|| {
                let seed = hasher.hash_one(key);
                Vec::from_iter(sample_term(key).iter().map(|x| hasher.hash_one((seed, x))))
            });
            (cells.iter_mut()).for_each(|(hash, index)| *hash = hash.wrapping_add(hashes[*index]));
        }
        let cell_count = estimate_distinct(cells.into_iter().map(|cell| cell.0).collect(), stride);
        let cell_cost = CELL_NS
            + CELL_COLUMN_NS * (inner.keys.len() + inner.sums.len())
            + estimate_row(&outer, cell_count.max(2).ilog2());
        (cell_count <= row_count / MIN_CELL_ROWS)
            .then_some((scan_cost + cell_count * cell_cost, kept_mask))
    };
    let (cost, kept_mask) = (0..1 << optional_factors.len())
        .filter_map(estimate_deferral)
        .min()?;
    (cost < direct_cost).then_some(kept_mask)
}

/// Returns the nanoseconds for the functions of `terms` on one of `2^row_bits` rows.
fn estimate_row(terms: &RowTerms, row_bits: u32) -> usize {
    let (domains, wide_functions) = plan_lookups(row_bits, terms.iter_terms());
    let estimate_function = |term: &Term| match term.kind() {
        Kind::Step(input, function)
            if input.is_affine()
                && input.variables().len() > 1
                && function.iter_steps().len() <= 2 =>
        {
            COMPARISON_NS
        }
        _ => WIDE_FUNCTION_NS,
    };
    domains.len() * LOOKUP_NS
        + wide_functions
            .into_iter()
            .map(estimate_function)
            .sum::<usize>()
}

/// Estimates the number of distinct values from the `hashes` of one in `stride`. It errs high.
fn estimate_distinct(mut hashes: Vec<u64>, stride: usize) -> usize {
    /// Chao's estimator is exact for uniform values, and about this many times too low for skewed ones.
    const SKEW_FACTOR: usize = 4;
    hashes.sort_unstable();
    let frequencies = Vec::from_iter(hashes.chunk_by(u64::eq).map(<[u64]>::len));
    let [single_count, double_count] =
        [1, 2].map(|x| frequencies.iter().filter(|y| **y == x).count());
    let missed_count = SKEW_FACTOR * single_count.pow(2) / (2 * double_count + 1);
    frequencies.len() + missed_count.min(single_count * (stride - 1)) + stride
}
