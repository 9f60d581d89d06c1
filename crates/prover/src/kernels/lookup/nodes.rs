//! The nodes of a look-up, which are the leaves of its fraction tree.

use tallyhouse_field::{Field, Scalar, packed::Packed, prefetch};
use tallyhouse_proof::variables::LANE_BITS;

use super::{
    LookupRows, MAX_NARROW_LENGTH, SLOT_BITS,
    lanes::{evaluate_forms, list_factors, list_terms, pack_coefficient},
    pairs::PairLayer,
    rounds::Layer,
    split_slots,
};
use crate::kernels::packed_slices::{build_lane_weights, build_weight_table, multiply};

/// log2 of the nodes in a span, whose shared weight is multiplied into the coefficients.
const SPAN_BITS: usize = 8;

pub struct NodeSource<'a, P> {
    rows: LookupRows<'a>,
    /// The weights of the nodes within a span with their lanes, and of the spans.
    weights: [Vec<P>; 2],
    /// For the numerator and the denominator: the constant, and then the coefficients.
    forms: [Vec<P>; 2],
    term_bits: [Vec<u32>; 2],
    /// The coefficients of the pairs, for indexes that are too wide for the forms.
    pair_coefficients: Option<Vec<P>>,
}

impl<'a, P: Packed> NodeSource<'a, P> {
    pub fn new(rows: LookupRows<'a>) -> Self {
        let (_, point) = split_slots(rows.point);
        let (lane_point, point) = point.split_at(LANE_BITS);
        let (inner_point, outer_point) = point.split_at(point.len().min(SPAN_BITS));
        let node_forms = rows.list_node_forms();
        let forms = node_forms.each_ref().map(|form| {
            let values = std::iter::once(form.constant).chain(form.coefficients.iter().copied());
            values.map(pack_coefficient).collect()
        });
        let is_wide = rows.length > MAX_NARROW_LENGTH;
        Self {
            rows,
            weights: [
                build_weight_table(inner_point, build_lane_weights(lane_point)),
                build_weight_table(outer_point, P::broadcast(Scalar::ONE)),
            ],
            forms,
            term_bits: node_forms.map(|form| form.term_bits),
            pair_coefficients: is_wide.then(|| PairLayer(rows).compile_rows(&[Scalar::ONE])),
        }
    }

    /// Returns the number of vectors of nodes before the padding.
    pub fn count_vectors(&self) -> usize {
        self.rows.count_vectors() >> SLOT_BITS
    }

    pub fn get_padding(&self) -> [Scalar; 2] {
        [
            Scalar::ZERO,
            self.rows.get_padding_denominator().square().square(),
        ]
    }

    /// Writes a numerator and a denominator for each node from `first_node` on. The nodes must lie
    /// within one span, and before the padding.
    pub fn fill_nodes(&self, first_node: usize, output: &mut [P]) {
        let output = output.as_chunks_mut::<2>().0;
        if output.is_empty() {
            return;
        }
        let span_weight = &self.weights[1][first_node >> SPAN_BITS];
        let weights = &self.weights[0][first_node % (1 << SPAN_BITS)..][..output.len()];
        match &self.pair_coefficients {
            None => self.fill_narrow_nodes(first_node, span_weight, weights, output),
            Some(coefficients) => {
                let mut pairs = vec![P::zero(); 4 * output.len()];
                PairLayer(self.rows).fill_rows(coefficients, first_node, &mut pairs);
                let nodes = output.iter_mut().zip(pairs.as_chunks().0).zip(weights);
                P::vectorize(
                    #[inline(always)]
                    || {
                        for ((node, [p0, q0, p1, q1]), weight) in nodes {
                            let [p] = P::sum_two_products_each([[p0], [q1], [p1], [q0]]);
                            let [q, weight] = P::mul_each([q0, weight], [q1, span_weight]);
                            *node = [p.mul(&weight), q];
                        }
                    },
                );
            }
        }
    }

    fn fill_narrow_nodes(
        &self,
        first_node: usize,
        span_weight: &P,
        weights: &[P],
        output: &mut [[P; 2]],
    ) {
        let numerator = Vec::from_iter(self.forms[0].iter().map(|x| multiply(x, span_weight)));
        let (denominator, splits_product) = (&self.forms[1], self.rows.splits_product());
        P::vectorize(
            #[inline(always)]
            || {
                // Two nodes at a time hide each other's latency. A single one is computed twice.
                for first in (0..output.len()).step_by(2) {
                    let second = (first + 1).min(output.len() - 1);
                    let x = list_terms(
                        &list_factors(&self.rows.load_vectors(first_node + first)),
                        false,
                        splits_product,
                    );
                    let y = list_terms(
                        &list_factors(&self.rows.load_vectors(first_node + second)),
                        false,
                        splits_product,
                    );
                    prefetch(output, first + 8, 1);
                    let p = evaluate_forms(
                        [&numerator; 2],
                        [&x.numerator, &y.numerator],
                        &self.term_bits[0],
                    );
                    prefetch(output, first + 9, 1);
                    [output[first][1], output[second][1]] = evaluate_forms(
                        [denominator; 2],
                        [&x.denominator, &y.denominator],
                        &self.term_bits[1],
                    );
                    [output[first][0], output[second][0]] =
                        P::mul_each(p.each_ref(), [&weights[first], &weights[second]]);
                }
            },
        );
    }
}
