//! Weighted sums of integer terms, from which the grids of the first rounds are built.

use std::ops::Range;

use tallyhouse_field::{Scalar, packed::Packed};
use tallyhouse_proof::{multilinear::sum_eq_below, variables::LANE_BITS};

use super::{lanes::Lanes, rounds::Weights};
use crate::kernels::{packed_slices::total_partial_sums, parallel::map_ranges};

/// log2 of the groups whose integer sums are reduced together.
const SPAN_BITS: usize = 8;
/// Makes every term on a grid non-negative.
const TERM_OFFSET: i64 = 1 << 51;
/// The number of groups whose terms are computed before they are added up.
pub const BLOCK_GROUPS: usize = 8;

/// The weighted sums of integer terms over the groups of a span.
pub struct TermSums<'w, P: Packed> {
    /// By summand, from the block's first group on.
    weights: Vec<&'w [P]>,
    sums: Vec<Vec<P::SmallSum>>,
    /// The number of terms of each summand that the current block has added.
    counts: Vec<usize>,
}

impl<P: Packed> TermSums<'_, P> {
    /// Adds `range` of each group's `terms` as the next terms of `summand`. Their magnitudes must be
    /// below 2^51.
    #[inline(always)]
    pub fn add_terms<const N: usize>(
        &mut self,
        summand: usize,
        terms: &[[Lanes; N]; BLOCK_GROUPS],
        range: Range<usize>,
    ) {
        let sums = &mut self.sums[summand][self.counts[summand]..][..range.len()];
        self.counts[summand] += range.len();
        let (weights, offset) = (self.weights[summand], Lanes::splat(TERM_OFFSET));
        let (sum_pairs, last_sum) = sums.as_chunks_mut::<2>();
        // Two sums at a time share the loads of the weights and hide each other's latency.
        for (stored, index) in sum_pairs.iter_mut().zip(range.clone().step_by(2)) {
            let mut pair = *stored;
            for (weight, terms) in weights.iter().zip(terms) {
                P::add_small_product(&mut pair[0], weight, &(terms[index] + offset).0);
                P::add_small_product(&mut pair[1], weight, &(terms[index + 1] + offset).0);
            }
            *stored = pair;
        }
        if let [stored] = last_sum {
            let mut sum = *stored;
            for (weight, terms) in weights.iter().zip(terms) {
                P::add_small_product(&mut sum, weight, &(terms[range.end - 1] + offset).0);
            }
            *stored = sum;
        }
    }
}

/// Returns, for each of `points`, the sums of `term_counts` terms over `group_count` groups, and
/// the total weight of those groups. `add_block` adds all terms of a range of groups, in a fixed
/// order, and must be vectorized.
pub fn sum_terms<P: Packed>(
    points: &[&[Scalar]],
    term_counts: &[usize],
    group_count: usize,
    add_block: impl Fn(Range<usize>, &mut TermSums<P>) + Sync,
) -> Vec<(Vec<Scalar>, Scalar)> {
    let scale = P::get_small_scale();
    let weights = Vec::from_iter(
        points
            .iter()
            .map(|x| Weights::<P>::new(x, SPAN_BITS, scale)),
    );
    let (span_groups, term_count) = (weights[0].inner.len(), term_counts.iter().sum::<usize>());
    let partial_sums = map_ranges(
        group_count.div_ceil(span_groups),
        3 * span_groups * term_count,
        |spans| {
            let mut totals =
                Vec::from_iter(term_counts.iter().map(|count| vec![P::zero(); *count]));
            for span in spans {
                let zero = P::new_small_sum(&P::zero());
                let mut sums = TermSums {
                    weights: vec![&[][..]; points.len()],
                    sums: term_counts.iter().map(|count| vec![zero; *count]).collect(),
                    counts: vec![0; points.len()],
                };
                let end = group_count.min((span + 1) * span_groups);
                for first in (span * span_groups..end).step_by(BLOCK_GROUPS) {
                    let groups = first..end.min(first + BLOCK_GROUPS);
                    for (block_weights, weights) in sums.weights.iter_mut().zip(&weights) {
                        *block_weights = &weights.inner[first % span_groups..][..groups.len()];
                    }
                    sums.counts.fill(0);
                    add_block(groups, &mut sums);
                }
                for ((totals, sums), weights) in totals.iter_mut().zip(&sums.sums).zip(&weights) {
                    P::vectorize(
                        #[inline(always)]
                        || {
                            for (total, sum) in totals.iter_mut().zip(sums) {
                                *total = total
                                    .add(&P::reduce_small_sums([sum])[0].mul(&weights.outer[span]));
                            }
                        },
                    );
                }
            }
            totals.concat()
        },
    );
    let mut sums = total_partial_sums(&partial_sums, term_count).into_iter();
    let finish = |(point, count): (&&[Scalar], &usize)| {
        let total_weight = sum_eq_below(&point[..point.len() - LANE_BITS], group_count);
        let offset = total_weight * Scalar::from(TERM_OFFSET as u64);
        (
            sums.by_ref().take(*count).map(|sum| sum - offset).collect(),
            total_weight,
        )
    };
    points.iter().zip(term_counts).map(finish).collect()
}
