//! The inner loops of the fraction tree.
//!
//! A *node* is two packed values, `p` and `q`. A *row* is the two children of one parent:
//! `p0, q0, p1, q1`. Once `lambda` is *folded*, the first value is `p0 + lambda * q0`, and the
//! summand is the two products `p0 * q1 + p1 * q0`.

use tallyhouse_field::Challenge;
use tallyhouse_field::packed::{MAX_PRODUCT_TERMS, Packed};

pub const NODE_WIDTH: usize = 2;
pub const ROW_WIDTH: usize = 2 * NODE_WIDTH;
const PAIR_WIDTH: usize = 2 * ROW_WIDTH;
/// How many values ahead of the reads to prefetch. The hardware prefetcher alone falls behind.
const PREFETCH_DISTANCE: usize = 32;

/// Sets each node of `parents` to the sum of one row of `children`.
pub fn add_fractions<P: Packed>(children: &[P], parents: &mut [P]) {
    P::vectorize(
        #[inline(always)]
        || {
            let parents = parents.as_chunks_mut::<NODE_WIDTH>().0;
            for ([p0, q0, p1, q1], parent) in children.as_chunks().0.iter().zip(parents) {
                prefetch_values::<P, NODE_WIDTH>(
                    parent.as_ptr().wrapping_add(PREFETCH_DISTANCE / 2),
                );
                *parent = [P::sum_two_products([p0, p1], [q1, q0]), q0.mul(q1)];
            }
        },
    );
}

#[inline(always)]
fn prefetch_values<P: Packed, const COUNT: usize>(address: *const P) {
    for index in 0..COUNT {
        P::prefetch(address.wrapping_add(index));
    }
}

pub fn fold_lambda<P: Packed>(rows: &mut [P], lambda: &Challenge) {
    P::vectorize(
        #[inline(always)]
        || {
            for [p0, q0, _, _] in rows.as_chunks_mut().0 {
                *p0 = p0.add_scaled(lambda, q0);
            }
        },
    );
}

/// Returns the weighted sum of the summand's leading coefficient, over pairs of unfolded rows.
pub fn sum_leading_coefficients<P: Packed>(rows: &[P], weights: &[P], lambda: &Challenge) -> P {
    P::vectorize(
        #[inline(always)]
        || {
            let mut total = P::zero();
            let batches = rows.as_chunks::<PAIR_WIDTH>().0.chunks(MAX_PRODUCT_TERMS);
            for (pairs, weights) in batches.zip(weights.chunks(MAX_PRODUCT_TERMS)) {
                let mut sum = P::new_product_sum();
                for (pair, weight) in pairs.iter().zip(weights) {
                    let ahead = pair.as_ptr().wrapping_add(PREFETCH_DISTANCE);
                    prefetch_values::<P, ROW_WIDTH>(ahead);
                    let q0 = pair[5].sub_lazy(&pair[1]);
                    let p0 = pair[4].add_scaled(lambda, &q0).sub_lazy(&pair[0]);
                    let (p1, q1) = (pair[6].sub_lazy(&pair[2]), pair[7].sub_lazy(&pair[3]));
                    prefetch_values::<P, ROW_WIDTH>(ahead.wrapping_add(ROW_WIDTH));
                    P::add_product(
                        &mut sum,
                        &P::sum_two_products([&p1, &p0], [&q0, &q1]),
                        weight,
                    );
                }
                total = total.add(&P::reduce_product_sum(&sum));
            }
            total
        },
    )
}

/// Adds the weighted summand of a pair of folded rows at 0, and its leading coefficient.
#[inline(always)]
fn add_pair<P: Packed>(sums: &mut [P::ProductSum; 2], pair: &[P], weight: &P) {
    let at_zero = P::sum_two_products([&pair[0], &pair[2]], [&pair[3], &pair[1]]);
    let (p0, q0) = (pair[4].sub_lazy(&pair[0]), pair[5].sub_lazy(&pair[1]));
    let (p1, q1) = (pair[6].sub_lazy(&pair[2]), pair[7].sub_lazy(&pair[3]));
    let leading = P::sum_two_products([&p0, &p1], [&q1, &q0]);
    P::add_product(&mut sums[0], &at_zero, weight);
    P::add_product(&mut sums[1], &leading, weight);
}

#[inline(always)]
fn add_reduced<P: Packed>(totals: &mut [P; 2], sums: &[P::ProductSum; 2]) {
    for (total, sum) in totals.iter_mut().zip(sums) {
        *total = total.add(&P::reduce_product_sum(sum));
    }
}

/// Returns the weighted sums of the summand at 0 and of its leading coefficient, over pairs of
/// folded rows.
pub fn sum_pairs<P: Packed>(rows: &[P], weights: &[P]) -> [P; 2] {
    P::vectorize(
        #[inline(always)]
        || {
            let mut totals = [P::zero(); 2];
            let batches = rows.as_chunks::<PAIR_WIDTH>().0.chunks(MAX_PRODUCT_TERMS);
            for (pairs, weights) in batches.zip(weights.chunks(MAX_PRODUCT_TERMS)) {
                let mut sums = [P::new_product_sum(); 2];
                for (pair, weight) in pairs.iter().zip(weights) {
                    add_pair(&mut sums, pair, weight);
                }
                add_reduced(&mut totals, &sums);
            }
            totals
        },
    )
}

/// Binds four rows per weight into two at the start of `chunk`, folds `lambda` if given, and
/// returns [`sum_pairs`] of the result. It reads from `source` if given, or else from `chunk`.
pub fn bind_and_sum_pairs<P: Packed>(
    source: Option<&[P]>,
    chunk: &mut [P],
    weights: &[P],
    challenge: &Challenge,
    lambda: Option<&Challenge>,
) -> [P; 2] {
    let read_length = 2 * PAIR_WIDTH * weights.len();
    let distance = PREFETCH_DISTANCE.min(read_length);
    P::vectorize(
        #[inline(always)]
        || {
            let mut totals = [P::zero(); 2];
            for (batch, weights) in weights.chunks(MAX_PRODUCT_TERMS).enumerate() {
                let mut sums = [P::new_product_sum(); 2];
                for (index, weight) in weights.iter().enumerate() {
                    let target = (batch * MAX_PRODUCT_TERMS + index) * PAIR_WIDTH;
                    // Past this chunk's reads come those at the start of the next chunk.
                    let (mut ahead, mut step) = (2 * target + distance, 2);
                    if source.is_some() {
                        (ahead, step) = (target + distance, 1);
                    } else if ahead >= read_length {
                        ahead += chunk.len() - read_length;
                    }
                    for column in 0..PAIR_WIDTH {
                        prefetch_values::<P, 2>(chunk.as_ptr().wrapping_add(ahead + step * column));
                        let values = source.unwrap_or(chunk);
                        let low = 2 * target + column + (column & ROW_WIDTH);
                        chunk[target + column] =
                            values[low].interpolate(&values[low + ROW_WIDTH], challenge);
                    }
                    let pair = &mut chunk[target..target + PAIR_WIDTH];
                    if let Some(lambda) = lambda {
                        for [p0, q0, _, _] in pair.as_chunks_mut().0 {
                            *p0 = p0.add_scaled(lambda, q0);
                        }
                    }
                    add_pair(&mut sums, pair, weight);
                }
                add_reduced(&mut totals, &sums);
            }
            totals
        },
    )
}
