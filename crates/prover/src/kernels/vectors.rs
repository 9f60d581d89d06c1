//! Linear functions of columns: evaluations, linear combinations and pushforwards.

use std::hint::black_box;

use tallyhouse_field::packed::{LANE_COUNT, Packed, SMALL_BITS, SmallTerm};
use tallyhouse_field::{Challenge, Field, Scalar, ScalarExt, prefetch};
use tallyhouse_primitives::IntSlice;

use super::integer::{ColumnSource, Form, FormEvaluator, ProgramBuilder, sum_forms};
use super::narrow_columns::{add_unsigned_terms, evaluate_narrow_columns, is_narrow};
use super::packed_slices::{
    add_assign, build_lane_weights, build_weight_table, pack_lanes, unpack,
};
use super::parallel::map_ranges;
use super::{Indexes, LANE_BITS};
use crate::columns::{ColumnData, Values};

/// The number of columns that are read side by side, so that their registers stay in the
/// first-level cache.
const COLUMN_BATCH_LENGTH: usize = 16;

pub fn build_eq_table<P: Packed>(point: &[Scalar]) -> Vec<Scalar> {
    let (lane_point, vector_point) = point.split_at(point.len().min(LANE_BITS));
    let table = build_weight_table(vector_point, build_lane_weights::<P>(lane_point));
    unpack(&table, 1 << point.len())
}

pub fn evaluate_columns<P: Packed>(columns: &[&ColumnData], point: &[Scalar]) -> Vec<Scalar> {
    if columns.iter().all(|column| is_narrow(column)) {
        return evaluate_narrow_columns::<P>(columns, point);
    }
    let mut point = point.to_vec();
    point.resize(point.len().max(LANE_BITS), Scalar::ZERO);
    point.rotate_left(LANE_BITS);
    let row_count = 1usize << point.len();
    let evaluate_batch = |columns: &[&ColumnData]| {
        let mut builder = ProgramBuilder::new(0);
        let mut forms = vec![Form::default(); columns.len()];
        for (form, column) in forms.iter_mut().zip(columns) {
            let source = ColumnSource::scan::<P>(&column.chunks, row_count);
            form.push_column(&mut builder, Scalar::ONE, &source, 0);
        }
        let end = columns
            .iter()
            .map(|column| column.get_end())
            .max()
            .unwrap_or(0);
        sum_forms::<P>(
            &builder,
            &forms,
            &point,
            end.min(row_count).div_ceil(LANE_COUNT),
        )
    };
    let batches: Vec<_> = columns.chunks(COLUMN_BATCH_LENGTH).collect();
    let batch_cost_ns = row_count.saturating_mul(COLUMN_BATCH_LENGTH) / 2;
    map_ranges(batches.len(), batch_cost_ns, |range| {
        batches[range]
            .iter()
            .copied()
            .flat_map(evaluate_batch)
            .collect::<Vec<_>>()
    })
    .concat()
}

pub fn combine_vectors<P: Packed>(terms: &[(Scalar, Values)], length: usize) -> Vec<Scalar> {
    let vector_count = length.div_ceil(LANE_COUNT);
    let partial_sums = map_ranges(terms.len(), length / 3, |range| {
        let mut totals = vec![P::zero(); vector_count];
        let mut values = [P::zero(); 64];
        let (mut bytes, mut words, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for &(weight, values) in &terms[range] {
            let is_full = values.len() >= length && length.is_multiple_of(2 * LANE_COUNT);
            match values {
                Values::Int(IntSlice::U8(values)) if is_zero(values) => {}
                Values::Int(IntSlice::U16(values)) if is_zero(values) => {}
                Values::Int(IntSlice::U8(values)) if is_full => bytes.push((weight, values)),
                Values::Int(IntSlice::U16(values)) if is_full => words.push((weight, values)),
                _ => others.push((weight, values)),
            }
        }
        add_unsigned_terms(&bytes, &mut totals);
        add_unsigned_terms(&words, &mut totals);
        for terms in others.chunks(COLUMN_BATCH_LENGTH) {
            let chunks: Vec<_> = terms
                .iter()
                .map(|(_, values)| [(0, values.slice(0..length))])
                .collect();
            let end = chunks
                .iter()
                .map(|[(_, values)]| values.len())
                .max()
                .unwrap_or(0);
            let end = end.next_multiple_of(LANE_COUNT);
            let mut builder = ProgramBuilder::new(0);
            let mut form = Form::default();
            for ((weight, _), chunks) in terms.iter().zip(&chunks) {
                form.push_column(
                    &mut builder,
                    *weight,
                    &ColumnSource::scan::<P>(chunks, end),
                    0,
                );
            }
            let evaluator = FormEvaluator::new(&builder, &[form]);
            let mut cursor = evaluator.create_cursor();
            let step = values.len();
            for (index, totals) in totals[..end / LANE_COUNT].chunks_mut(step).enumerate() {
                cursor.evaluate(index * step, &mut values[..totals.len()]);
                add_assign(totals, &values);
            }
        }
        totals
    });
    unpack(&add_partial_sums(partial_sums), length)
}

/// The highest digits of a number, and the lowest of a time, are often zero on every row.
fn is_zero<T: Copy + Into<u16>>(values: &[T]) -> bool {
    (values.chunks(256)).all(|chunk| chunk.iter().fold(0, |bits, x| bits | (*x).into()) == 0)
}

fn add_partial_sums<P: Packed>(partial_sums: Vec<Vec<P>>) -> Vec<P> {
    let totals = partial_sums.into_iter().reduce(|mut totals, values| {
        add_assign(&mut totals, &values);
        totals
    });
    totals.unwrap_or_default()
}

/// The Montgomery form of a field element in 32-bit digits, which add without carries.
type Digits = [u32; 8];

/// Sums of [`Digits`].
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([u64; 8]);

pub fn compute_pushforward<P: Packed>(
    indexes: &Indexes,
    point: &[Scalar],
    length: usize,
) -> Vec<Scalar> {
    // The rows of a span share the weight of the high variables, which is applied once per bucket.
    let span_bits = (length.max(1).ilog2() as usize + 3)
        .clamp(9, 15)
        .min(point.len());
    let (inner_point, outer_point) = point.split_at(span_bits);
    let inner: Vec<Digits> = (build_eq_table::<P>(inner_point).iter())
        .map(|weight| {
            let words = weight.to_montgomery_words();
            std::array::from_fn(|digit| (words[digit / 2] >> (32 * (digit % 2))) as u32)
        })
        .collect();
    let outer = build_eq_table::<P>(outer_point);
    let unit = P::get_small_scale() * Scalar::ONE.shr(256);
    let digit_weights =
        std::iter::successors(Some(unit), |weight| Some(weight * Scalar::from(1 << 32)));
    let digit_weights: P = pack_lanes(digit_weights);

    let row_count = indexes.differences.len().min(1 << point.len());
    let partial_sums = map_ranges(row_count.div_ceil(inner.len()), inner.len(), |spans| {
        let mut totals = vec![P::zero(); length.div_ceil(LANE_COUNT)];
        let mut buckets = vec![Bucket::default(); totals.len() * LANE_COUNT];
        for span in spans {
            let differences = &indexes.differences[span << span_bits..];
            fill_buckets::<P>(indexes.offset, differences, &inner, &mut buckets[..length]);
            flush_buckets(&mut buckets, &digit_weights, outer[span], &mut totals);
        }
        totals
    });
    unpack(&add_partial_sums(partial_sums), length)
}

/// Adds each of `weights` to the bucket that its row indexes.
fn fill_buckets<P: Packed>(
    offset: i32,
    differences: &[i32],
    weights: &[Digits],
    buckets: &mut [Bucket],
) {
    const STEP: usize = 16;
    P::vectorize(
        #[inline(always)]
        || {
            for (differences, weights) in differences.chunks(STEP).zip(weights.chunks(STEP)) {
                prefetch(differences, 32 * STEP, STEP);
                for (difference, weight) in differences.iter().zip(weights) {
                    if let Some(bucket) = buckets.get_mut(difference.wrapping_add(offset) as usize)
                    {
                        let mut sums = bucket.0;
                        for (sum, digit) in sums.iter_mut().zip(weight) {
                            *sum = sum.wrapping_add((*digit).into());
                        }
                        bucket.0 = sums;
                    }
                }
            }
        },
    );
}

/// Adds `weight` times each bucket to `totals`, and clears it.
fn flush_buckets<P: Packed>(
    buckets: &mut [Bucket],
    digit_weights: &P,
    weight: Scalar,
    totals: &mut [P],
) {
    let weight = P::broadcast(weight);
    P::vectorize(
        #[inline(always)]
        || {
            let mut factors = [digit_weights.mul(&weight); 8];
            for (digit, factor) in factors.iter_mut().enumerate() {
                *factor = factor.broadcast_lane(digit);
            }
            for (total, buckets) in totals
                .iter_mut()
                .zip(buckets.as_chunks_mut::<LANE_COUNT>().0)
            {
                let [sum] = P::sum_small_products(
                    [&P::zero()],
                    factors.iter().enumerate(),
                    #[inline(always)]
                    |(digit, factor), _| {
                        let mut integers = [0; LANE_COUNT];
                        for (integer, bucket) in integers.iter_mut().zip(buckets.iter()) {
                            *integer = bucket.0[digit];
                        }
                        SmallTerm {
                            factor,
                            integers,
                            bits: SMALL_BITS,
                        }
                    },
                );
                *total = total.add(&sum);
                buckets.fill(Bucket::default());
            }
        },
    );
}

pub fn repeat_products<P: Packed>(step_count: usize, challenge: &Challenge) {
    let value = P::broadcast(challenge.value());
    P::vectorize(
        #[inline(always)]
        || {
            for _ in 0..step_count {
                black_box(black_box(&value).mul(black_box(&value)));
                black_box(black_box(&value).add_scaled(challenge, black_box(&value)));
            }
        },
    );
}
