//! The sumcheck that reduces a claim on a look-up's pairs to claims on its indexes.
//!
//! `q + lambda * p` is `(a0 + lambda * (1 - c)) * (a1 + lambda * c)` plus a constant, so each row
//! needs one product.

use tallyhouse_field::{Challenge, Field, Scalar, packed::Packed};
use tallyhouse_proof::variables::LANE_BITS;

use super::{
    LookupRounds, LookupRows, MIN_GRID_ROW_BITS,
    lanes::{Lanes, pack_coefficient},
    rounds::{Layer, Rounds},
    split_slots,
    term_sums::{BLOCK_GROUPS, TermSums, sum_terms},
};
use crate::kernels::grid::{Grid, Interpolator};

const GRID_ROUND_COUNT: usize = 3;
const GRID_ROW_COUNT: usize = 1 << GRID_ROUND_COUNT;
/// Each variable takes 0, 1 and the slope, and the first varies fastest.
const GRID_POINT_COUNT: usize = 27;
/// The grid point of each row of a group.
const VERTICES: [usize; GRID_ROW_COUNT] = [0, 1, 3, 4, 9, 10, 12, 13];

/// Rows of the two indexes of a pair, each plus its entry of `shifts`, with their product as the
/// summand.
struct LeafLayer<'a> {
    rows: LookupRows<'a>,
    shifts: [Scalar; 2],
}

impl<P: Packed> Layer<P> for LeafLayer<'_> {
    const WIDTH: usize = 2;

    fn count_rows(&self) -> usize {
        self.rows.count_vectors() / 2
    }

    fn get_padding(&self) -> (Vec<Scalar>, Vec<Scalar>) {
        let index = self.rows.get_padding_denominator() - self.rows.shift;
        let row = self.shifts.map(|shift| shift + index);
        (row.to_vec(), vec![row[0] * row[1]])
    }

    fn compile_rows(&self, weights: &[Scalar]) -> Vec<P> {
        (self
            .shifts
            .iter()
            .chain(weights)
            .copied()
            .map(pack_coefficient))
        .collect()
    }

    fn fill_rows(&self, coefficients: &[P], first_row: usize, output: &mut [P]) {
        let (shifts, weights) = coefficients.split_at(2);
        let bits = self.rows.count_index_bits();
        P::vectorize(
            #[inline(always)]
            || {
                for (row, output) in (first_row..).zip(output.as_chunks_mut::<2>().0) {
                    *output = P::sum_small_products(
                        [&shifts[0], &shifts[1]],
                        weights.iter().zip(row * weights.len()..),
                        #[inline(always)]
                        |(weight, pair), slot| {
                            let [indexes] = self.rows.load_vectors(2 * pair + slot);
                            indexes.create_term(weight, bits)
                        },
                    );
                }
            },
        );
    }

    fn sum_pairs(_: usize, rows: &[P], weights: &[P]) -> [P; 2] {
        P::vectorize(
            #[inline(always)]
            || {
                let mut sums = [P::new_product_sum(); 2];
                for ([a0, a1, b0, b1], weight) in rows.as_chunks().0.iter().zip(weights) {
                    let [slope0, slope1] = &P::sub_lazy_each([b0, b1], [a0, a1]);
                    let values = P::mul_each([a0, slope0], [a1, slope1]);
                    P::add_product(&mut sums[0], &values[0], weight);
                    P::add_product(&mut sums[1], &values[1], weight);
                }
                [
                    P::reduce_product_sum(&sums[0]),
                    P::reduce_product_sum(&sums[1]),
                ]
            },
        )
    }
}

#[inline(always)]
fn subtract_pairs<P: Packed>(high: [Lanes<P>; 2], low: [Lanes<P>; 2]) -> [Lanes<P>; 2] {
    [high[0] - low[0], high[1] - low[1]]
}

/// Extends four pairs of indexes to the nine grid points of two variables.
#[inline(always)]
fn extend_face<P: Packed>(pairs: &[[Lanes<P>; 2]]) -> [[Lanes<P>; 2]; 9] {
    let [a, b, c, d] = [pairs[0], pairs[1], pairs[2], pairs[3]];
    let (low, high) = (subtract_pairs(b, a), subtract_pairs(d, c));
    [
        a,
        b,
        low,
        c,
        d,
        high,
        subtract_pairs(c, a),
        subtract_pairs(d, b),
        subtract_pairs(high, low),
    ]
}

/// Returns the grid of the summand minus its value on padding rows.
fn compute_grid<P: Packed>(layer: &LeafLayer, point: &[Scalar]) -> Grid {
    // The product of the indexes at each grid point, and then the indexes of each row.
    const TERM_COUNT: usize = GRID_POINT_COUNT + 2 * GRID_ROW_COUNT;
    let add_block = |groups: std::ops::Range<usize>, sums: &mut TermSums<P>| {
        P::vectorize(
            #[inline(always)]
            || {
                let mut terms = [[Lanes::ZERO; TERM_COUNT]; BLOCK_GROUPS];
                for (group, terms) in groups.zip(&mut terms) {
                    let vectors: [Lanes<P>; 2 * GRID_ROW_COUNT] = layer.rows.load_vectors(group);
                    let pairs = vectors.as_chunks::<2>().0;
                    let (low, high) = (extend_face(&pairs[..4]), extend_face(&pairs[4..]));
                    for (point, (&x, &y)) in low.iter().zip(&high).enumerate() {
                        let slope = subtract_pairs(y, x);
                        terms[point] = x[0] * x[1];
                        terms[point + 9] = y[0] * y[1];
                        terms[point + 18] = slope[0] * slope[1];
                    }
                    terms[GRID_POINT_COUNT..].copy_from_slice(&vectors);
                }
                sums.add_terms(0, &terms, 0..TERM_COUNT);
            },
        );
    };
    let (grid_point, group_point) = point.split_at(GRID_ROUND_COUNT);
    let group_count = layer.rows.count_vectors() / (2 * GRID_ROW_COUNT);
    // A slope in three variables is below four times the greatest index in magnitude.
    let bits = layer.rows.count_index_bits();
    let mut term_bits = vec![2 * bits + 4; GRID_POINT_COUNT];
    term_bits.resize(TERM_COUNT, bits);
    let (mut values, total_weight) =
        sum_terms::<P>(&[group_point], &[term_bits], group_count, add_block).remove(0);
    let indexes = values.split_off(GRID_POINT_COUNT);
    let [shift0, shift1] = layer.shifts;
    let constant = (shift0 * shift1 - Layer::<P>::get_padding(layer).1[0]) * total_weight;
    for (vertex, [x0, x1]) in VERTICES.into_iter().zip(indexes.as_chunks().0) {
        values[vertex] += constant + x0 * shift1 + x1 * shift0;
    }
    Grid::new(
        values,
        &Interpolator::from_leading_coefficient(),
        grid_point,
    )
}

pub struct LeafSumcheck<'a, P: Packed>(Rounds<P, LeafLayer<'a>>);

impl<'a, P: Packed> LeafSumcheck<'a, P> {
    pub fn new(rows: LookupRows<'a>, point: &[Scalar], lambda: Scalar) -> Self {
        let ([c, _], _) = split_slots(rows.point);
        let shifts = [Scalar::ONE - c, c].map(|weight| rows.shift + lambda * weight);
        let layer = LeafLayer { rows, shifts };
        let mut point = point.to_vec();
        point.rotate_left(LANE_BITS);
        let grid =
            (rows.point.len() >= MIN_GRID_ROW_BITS).then(|| compute_grid::<P>(&layer, &point));
        Self(Rounds::new(layer, vec![point], Vec::from_iter(grid)))
    }
}

impl<P: Packed> LookupRounds for LeafSumcheck<'_, P> {
    fn compute_round(&mut self) -> Vec<Scalar> {
        self.0.compute_round()[0][1..].to_vec()
    }

    fn bind(&mut self, challenge: Challenge) {
        self.0.bind(challenge);
    }

    fn compute_children(&mut self) -> Vec<Scalar> {
        let (row, layer) = (self.0.compute_last_row(), &self.0.layer);
        (row.iter()
            .zip(layer.shifts)
            .map(|(value, shift)| value - shift + layer.rows.shift))
        .collect()
    }
}
