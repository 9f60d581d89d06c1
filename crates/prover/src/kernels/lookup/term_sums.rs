//! Weighted sums of integer terms, from which the grids of the first rounds are built.

use std::ops::Range;

use tallyhouse_field::{Scalar, packed::Packed};
use tallyhouse_proof::{multilinear::sum_eq_below, variables::LANE_BITS};

use super::{lanes::Lanes, rounds::Weights};
use crate::kernels::{packed_slices::total_partial_sums, parallel::map_ranges};

/// log2 of the groups whose integer sums are reduced together.
const SPAN_BITS: usize = 8;
/// The number of groups whose terms are computed before they are added up.
pub const BLOCK_GROUPS: usize = 8;

/// The weighted sums of integer terms over the groups of a span.
pub struct TermSums<'w, P: Packed> {
    /// By summand, from the block's first group on.
    weights: Vec<&'w [P]>,
    sums: Vec<Vec<P::SmallSum>>,
    term_bits: &'w [Vec<u32>],
    /// The number of terms of each summand that the current block has added.
    counts: Vec<usize>,
}

impl<P: Packed> TermSums<'_, P> {
    /// Adds `range` of each group's `terms` as the next terms of `summand`.
    #[inline(always)]
    pub fn add_terms<const N: usize>(
        &mut self,
        summand: usize,
        terms: &[[Lanes<P>; N]; BLOCK_GROUPS],
        range: Range<usize>,
    ) {
        let sums = &mut self.sums[summand][self.counts[summand]..][..range.len()];
        let term_bits = &self.term_bits[summand][self.counts[summand]..];
        self.counts[summand] += range.len();
        let weights = self.weights[summand];
        for ((sum, &bits), index) in sums.iter_mut().zip(term_bits).zip(range) {
            // The offset makes the term non-negative.
            let offset = Lanes::splat(1 << bits);
            P::add_small_products(
                sum,
                weights.iter().zip(terms),
                #[inline(always)]
                |(weight, terms)| (terms[index] + offset).create_term(weight, bits + 1),
            );
        }
    }
}

/// Returns, for each of `points`, the sums of its terms over `group_count` groups, and the total
/// weight of those groups. `term_bits` bounds the bit length of each term's magnitude, by at most
/// 51. `add_block` adds all terms of a range of groups, in that order, and must be vectorized.
pub fn sum_terms<P: Packed>(
    points: &[&[Scalar]],
    term_bits: &[Vec<u32>],
    group_count: usize,
    add_block: impl Fn(Range<usize>, &mut TermSums<P>) + Sync,
) -> Vec<(Vec<Scalar>, Scalar)> {
    let term_counts = Vec::from_iter(term_bits.iter().map(Vec::len));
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
                let zero = P::vectorize(
                    #[inline(always)]
                    || P::new_small_sum(&P::zero()),
                );
                let mut sums = TermSums {
                    weights: vec![&[][..]; points.len()],
                    sums: term_counts.iter().map(|count| vec![zero; *count]).collect(),
                    term_bits,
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
                                *total =
                                    total.add(&P::reduce_small_sum(sum).mul(&weights.outer[span]));
                            }
                        },
                    );
                }
            }
            totals.concat()
        },
    );
    let mut sums = total_partial_sums(&partial_sums, term_count).into_iter();
    let finish = |(point, term_bits): (&&[Scalar], &Vec<u32>)| {
        let total_weight = sum_eq_below(&point[..point.len() - LANE_BITS], group_count);
        let remove_offset =
            |(bits, sum): (&u32, Scalar)| sum - total_weight * Scalar::from(1 << bits);
        let sums = term_bits.iter().zip(&mut sums).map(remove_offset);
        (sums.collect(), total_weight)
    };
    points.iter().zip(term_bits).map(finish).collect()
}
