//! The inner loops of the fraction tree.
//!
//! A *node* is two packed values, `p` and `q`. A *row* is the two children of one parent:
//! `p0, q0, p1, q1`. Once `lambda` is *folded*, the first value is `p0 + lambda * q0`, and the
//! summand is the two products `p0 * q1 + p1 * q0`.

use tallyhouse_field::packed::{MAX_PRODUCT_TERMS, Packed};
use tallyhouse_field::{Challenge, prefetch};

pub const NODE_WIDTH: usize = 2;
pub const ROW_WIDTH: usize = 2 * NODE_WIDTH;
const PAIR_WIDTH: usize = 2 * ROW_WIDTH;
/// How many values ahead of the reads to prefetch. The hardware prefetcher alone falls behind.
const PREFETCH_DISTANCE: usize = 32;

/// Returns `column` of both rows of `pair`.
#[inline(always)]
fn select<P>(pair: &[P], column: usize) -> [&P; 2] {
    [&pair[column], &pair[ROW_WIDTH + column]]
}

/// Returns the second row of `pair` minus the first, as lazy values.
#[inline(always)]
fn subtract_rows<P: Packed>(pair: &[P]) -> [P; ROW_WIDTH] {
    let low = [&pair[0], &pair[1], &pair[2], &pair[3]];
    P::sub_lazy_each([&pair[4], &pair[5], &pair[6], &pair[7]], low)
}

/// Sets each node of `parents` to the sum of one row of `children`.
pub fn add_fractions<P: Packed>(children: &[P], parents: &mut [P]) {
    P::vectorize(
        #[inline(always)]
        || {
            let (child_pairs, last) = children.as_chunks::<PAIR_WIDTH>();
            let (pairs, parent) = parents.as_chunks_mut::<ROW_WIDTH>();
            for (children, parents) in child_pairs.iter().zip(pairs) {
                prefetch(parents, PREFETCH_DISTANCE / 2, ROW_WIDTH);
                [parents[0], parents[2]] = P::sum_two_products_each([
                    select(children, 0),
                    select(children, 3),
                    select(children, 2),
                    select(children, 1),
                ]);
                [parents[1], parents[3]] = P::mul_each(select(children, 1), select(children, 3));
            }
            if let ([p0, q0, p1, q1], [p, q]) = (last, parent) {
                [*p] = P::sum_two_products_each([[p0], [q1], [p1], [q0]]);
                *q = q0.mul(q1);
            }
        },
    );
}

#[inline(always)]
fn fold_pair<P: Packed>(pair: &mut [P], lambda: &Challenge) {
    [pair[0], pair[ROW_WIDTH]] = P::add_scaled_each(select(pair, 0), lambda, select(pair, 1));
}

pub fn fold_lambda<P: Packed>(rows: &mut [P], lambda: &Challenge) {
    P::vectorize(
        #[inline(always)]
        || {
            let (pairs, last) = rows.as_chunks_mut::<PAIR_WIDTH>();
            for pair in pairs {
                fold_pair(pair, lambda);
            }
            if let [p0, q0, _, _] = last {
                *p0 = p0.add_scaled(lambda, q0);
            }
        },
    );
}

/// Returns the weighted sum of the summand's leading coefficient, over an even number of pairs
/// of unfolded rows.
pub fn sum_leading_coefficients<P: Packed>(rows: &[P], weights: &[P], lambda: &Challenge) -> P {
    P::vectorize(
        #[inline(always)]
        || {
            let mut total = P::zero();
            let batches = rows.as_chunks::<PAIR_WIDTH>().0.chunks(MAX_PRODUCT_TERMS);
            for (pairs, weights) in batches.zip(weights.chunks(MAX_PRODUCT_TERMS)) {
                let mut sum = P::new_product_sum();
                for ([x, y], weights) in pairs.as_chunks().0.iter().zip(weights.as_chunks::<2>().0)
                {
                    prefetch(x, PREFETCH_DISTANCE, ROW_WIDTH);
                    let q0 = P::sub_lazy_each([&x[5], &y[5]], [&x[1], &y[1]]);
                    let folded = P::add_scaled_each([&x[4], &y[4]], lambda, q0.each_ref());
                    prefetch(x, PREFETCH_DISTANCE + ROW_WIDTH, ROW_WIDTH);
                    let p1 = P::sub_lazy_each([&x[6], &y[6]], [&x[2], &y[2]]);
                    let q1 = P::sub_lazy_each([&x[7], &y[7]], [&x[3], &y[3]]);
                    let p0 = P::sub_lazy_each(folded.each_ref(), [&x[0], &y[0]]);
                    prefetch(y, PREFETCH_DISTANCE, ROW_WIDTH);
                    let factors = [p1.each_ref(), q0.each_ref(), p0.each_ref(), q1.each_ref()];
                    let leading = P::sum_two_products_each(factors);
                    prefetch(y, PREFETCH_DISTANCE + ROW_WIDTH, ROW_WIDTH);
                    P::add_product(&mut sum, &leading[0], &weights[0]);
                    P::add_product(&mut sum, &leading[1], &weights[1]);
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
    let [p0, q0, p1, q1] = &subtract_rows(pair);
    let factors = [
        [&pair[0], p0],
        [&pair[3], q1],
        [&pair[2], p1],
        [&pair[1], q0],
    ];
    let [at_zero, leading] = P::sum_two_products_each(factors);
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
                    for column in (0..PAIR_WIDTH).step_by(NODE_WIDTH) {
                        prefetch(chunk, ahead + step * column, 2 * NODE_WIDTH);
                        let start = 2 * target + column + (column & ROW_WIDTH);
                        let values =
                            &source.unwrap_or(chunk)[start..start + ROW_WIDTH + NODE_WIDTH];
                        let (low, high) = ([&values[0], &values[1]], [&values[4], &values[5]]);
                        [chunk[target + column], chunk[target + column + 1]] =
                            P::interpolate_each(low, high, challenge);
                    }
                    let pair = &mut chunk[target..target + PAIR_WIDTH];
                    if let Some(lambda) = lambda {
                        fold_pair(pair, lambda);
                    }
                    add_pair(&mut sums, pair, weight);
                }
                add_reduced(&mut totals, &sums);
            }
            totals
        },
    )
}
