//! Evaluates and combines columns of at most 32 bits, straight from their storage.

use tallyhouse_field::packed::{LANE_COUNT, MAX_PRODUCT_TERMS, Packed, SmallTerm};
use tallyhouse_field::{Field, Scalar, prefetch};
use tallyhouse_primitives::IntSlice;

use super::LANE_BITS;
use super::packed_slices::{build_lane_weights, build_weight_table, sum_lanes};
use super::parallel::map_ranges;
use crate::columns::{ColumnData, Values};

/// log2 of the vectors in a *span*, whose weights stay in the first-level cache.
const SPAN_BITS: usize = 6;
const SPAN_ROWS: usize = LANE_COUNT << SPAN_BITS;
/// log2 of the spans in a *block*, whose weighted sum is reduced once.
const BLOCK_BITS: usize = MAX_PRODUCT_TERMS.ilog2() as usize;
const BLOCK_ROWS: usize = SPAN_ROWS << BLOCK_BITS;

/// The columns that a combination reads side by side, and reduces once.
const COMBINED_TERM_COUNT: usize = 12;

pub fn is_narrow(column: &ColumnData) -> bool {
    use IntSlice::{I32, U8, U16};
    (column.chunks.iter()).all(|x| matches!(x.1, Values::Int(U8(_) | U16(_) | I32(_))))
}

/// `point` is in index order. Every one of `columns` must be [narrow](is_narrow).
pub fn evaluate_narrow_columns<P: Packed>(
    columns: &[&ColumnData],
    point: &[Scalar],
) -> Vec<Scalar> {
    let row_count = 1usize << point.len();
    let mut point = point.to_vec();
    // Spans are summed in pairs.
    point.resize(point.len().max(LANE_BITS + SPAN_BITS + 1), Scalar::ZERO);
    let (lane_point, point) = point.split_at(LANE_BITS);
    let (vector_point, point) = point.split_at(SPAN_BITS);
    let (span_point, block_point) = point.split_at(point.len().min(BLOCK_BITS));
    let weights = Weights {
        vectors: build_weight_table(vector_point, P::broadcast(P::get_small_scale())),
        spans: build_weight_table(span_point, build_lane_weights(lane_point)),
    };
    let block_weights = tallyhouse_field::build_eq_table(block_point);

    let mut parts = Vec::new();
    for (index, column) in columns.iter().enumerate() {
        for &(start, values) in &column.chunks {
            let (mut row, end) = (start, row_count.min(start + values.len()));
            while row < end {
                let part_end = end.min((row + 1).next_multiple_of(BLOCK_ROWS));
                parts.push((index, row, values.slice(row - start..part_end - start)));
                row = part_end;
            }
        }
    }
    let value_count: usize = parts.iter().map(|part| part.2.len()).sum();
    let sums = map_ranges(parts.len(), value_count / parts.len().max(1) / 3, |range| {
        let sum_part = |&(_, row, values): &(usize, usize, Values)| {
            let first_row = row % BLOCK_ROWS;
            let sum = match values {
                Values::Int(IntSlice::U8(values)) => weights.sum_block::<_, 0>(first_row, values),
                Values::Int(IntSlice::U16(values)) => weights.sum_block::<_, 0>(first_row, values),
                Values::Int(IntSlice::I32(values)) => {
                    weights.sum_block::<_, { 1 << 31 }>(first_row, values)
                }
                _ => unreachable!("the column is narrow"),
            };
            sum_lanes(&sum) * block_weights[row / BLOCK_ROWS]
        };
        Vec::from_iter(parts[range].iter().map(sum_part))
    });
    let mut totals = vec![Scalar::ZERO; columns.len()];
    for (part, sum) in parts.iter().zip(sums.into_iter().flatten()) {
        totals[part.0] += sum;
    }
    totals
}

/// Adds the combination of `terms` to `totals`. Each term has a value for every lane of `totals`.
pub fn add_unsigned_terms<P: Packed, T: Copy + Into<i64>>(
    terms: &[(Scalar, &[T])],
    totals: &mut [P],
) {
    let (scale, totals) = (P::get_small_scale(), totals.as_chunks_mut::<2>().0);
    for terms in terms.chunks(COMBINED_TERM_COUNT) {
        let terms = Vec::from_iter(terms.iter().map(|(weight, values)| {
            (
                P::broadcast(weight * scale),
                values.as_chunks::<LANE_COUNT>().0.as_chunks::<2>().0,
            )
        }));
        P::vectorize(
            #[inline(always)]
            || {
                for (index, totals) in totals.iter_mut().enumerate() {
                    let sums = P::sum_small_products(
                        [&P::zero(); 2],
                        terms.iter(),
                        #[inline(always)]
                        |(weight, values), vector| {
                            prefetch(values, index + 8, usize::from(vector == 0));
                            create_term(weight, &values[index][vector], 0)
                        },
                    );
                    for (total, sum) in totals.iter_mut().zip(&sums) {
                        *total = total.add(sum);
                    }
                }
            },
        );
    }
}

struct Weights<P> {
    vectors: Vec<P>,
    /// They include the weights of the lanes.
    spans: Vec<P>,
}

impl<P: Packed> Weights<P> {
    /// Returns the weighted sum of `values`, which start at `first_row` of their block. Adding
    /// `OFFSET` must make each non-negative.
    fn sum_block<T: Copy + Default + Into<i64>, const OFFSET: i64>(
        &self,
        mut first_row: usize,
        mut values: &[T],
    ) -> P {
        const PAIR_ROWS: usize = 2 * SPAN_ROWS;
        // The weights of a span's vectors sum to the scale.
        let correction = match OFFSET {
            0 => P::zero(),
            _ => P::broadcast(-P::get_small_scale() * Scalar::from(OFFSET as u64)),
        };
        P::vectorize(
            #[inline(always)]
            || {
                let mut total = P::new_product_sum();
                while !values.is_empty() {
                    let start = first_row % PAIR_ROWS;
                    let (mut pair, rest) = values.split_at(values.len().min(PAIR_ROWS - start));
                    let mut padded;
                    if pair.len() < PAIR_ROWS {
                        padded = [T::default(); PAIR_ROWS];
                        padded[start..start + pair.len()].copy_from_slice(pair);
                        pair = &padded;
                    }
                    let (low, high) = pair.as_chunks::<LANE_COUNT>().0.split_at(1 << SPAN_BITS);
                    let sums = P::sum_small_products(
                        [&correction; 2],
                        self.vectors.iter().zip(low.iter().zip(high)),
                        #[inline(always)]
                        |(weight, (low, high)), span| {
                            let values = if span == 0 { low } else { high };
                            prefetch(values, PAIR_ROWS, 1);
                            create_term(weight, values, OFFSET)
                        },
                    );
                    let weights = &self.spans[first_row / PAIR_ROWS * 2..];
                    for (sum, weight) in sums.iter().zip(weights) {
                        P::add_product(&mut total, sum, weight);
                    }
                    (first_row, values) = (first_row + PAIR_ROWS - start, rest);
                }
                P::reduce_product_sum(&total)
            },
        )
    }
}

/// Adding `offset` must map the range of `T` to that of the unsigned type of its size.
#[inline(always)]
fn create_term<'a, P, T: Copy + Into<i64>>(
    factor: &'a P,
    values: &[T; LANE_COUNT],
    offset: i64,
) -> SmallTerm<'a, P> {
    let mut integers = [0; LANE_COUNT];
    for (lane, value) in integers.iter_mut().zip(values) {
        *lane = ((*value).into() + offset) as u64;
    }
    SmallTerm {
        factor,
        integers,
        bits: u8::BITS * size_of::<T>() as u32,
    }
}
