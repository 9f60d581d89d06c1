//! The sumcheck that reduces a claim on a look-up's nodes to claims on their pairs.
//!
//! `E` and the claim's `eq` weights merge into one `eq` table, so `P` and `Q` are two ordinary
//! quadratic sumchecks at different points.

use tallyhouse_field::{
    Challenge, Field, Scalar, compute_dot_product, invert_batch, packed::Packed,
};
use tallyhouse_proof::variables::LANE_BITS;

use super::{
    LookupRounds, LookupRows, MAX_NARROW_LENGTH, MIN_GRID_ROW_BITS, SLOT_BITS,
    lanes::{
        DENOMINATOR_TERM_COUNT, Factors, LINEAR_TERM_COUNTS, Lanes, NUMERATOR_TERM_COUNT,
        evaluate_forms, list_factors, list_terms, pack_coefficient,
    },
    rounds::{Layer, Rounds},
    split_slots,
    term_sums::{BLOCK_GROUPS, TermSums, sum_terms},
};
use crate::kernels::grid::{Grid, Interpolator};

const GRID_ROUND_COUNT: usize = 2;
const GRID_NODE_COUNT: usize = 1 << GRID_ROUND_COUNT;
/// Each variable takes 0, 1 and the slope, and the first varies fastest.
const GRID_POINT_COUNT: usize = 9;

/// Rows of `(1 - d) p0, q0, d p1, q1`, with the summands `P` and `Q`.
pub struct PairLayer<'a>(pub LookupRows<'a>);

impl<P: Packed> Layer<P> for PairLayer<'_> {
    const WIDTH: usize = 4;

    fn count_rows(&self) -> usize {
        self.0.count_vectors() >> SLOT_BITS
    }

    fn get_padding(&self) -> (Vec<Scalar>, Vec<Scalar>) {
        let (zero, q) = (Scalar::ZERO, self.0.get_padding_denominator().square());
        (vec![zero, q, zero, q], vec![zero, q.square()])
    }

    /// Returns the form of `(1 - d) p0`, of `d p1` and of either `q`: its constant, and two
    /// coefficients for each weight.
    fn compile_rows(&self, weights: &[Scalar]) -> Vec<P> {
        let ([c, d], _) = split_slots(self.0.point);
        let shift = self.0.shift;
        let list_numerator = |half: Scalar| [half * shift, half * c, half * (Scalar::ONE - c)];
        let forms = [
            list_numerator(Scalar::ONE - d),
            list_numerator(d),
            [shift.square(), shift, Scalar::ONE],
        ];
        let list_form = |[constant, first, second]: [Scalar; 3]| {
            let coefficients = weights.iter().flat_map(move |x| [first * x, second * x]);
            std::iter::once(constant).chain(coefficients)
        };
        forms
            .into_iter()
            .flat_map(list_form)
            .map(pack_coefficient)
            .collect()
    }

    fn fill_rows(&self, coefficients: &[P], first_row: usize, output: &mut [P]) {
        let form_length = coefficients.len() / 3;
        let (numerators, q) = coefficients.split_at(2 * form_length);
        let (p0, p1) = numerators.split_at(form_length);
        let node_count = form_length / 2;
        let bits = self.0.count_index_bits();
        let (p_bits, q_bits) = (
            [bits; 2 * GRID_NODE_COUNT],
            [[bits + 1, 2 * bits]; GRID_NODE_COUNT],
        );
        P::vectorize(
            #[inline(always)]
            || {
                let [p0_terms, q0_terms, p1_terms, q1_terms] =
                    &mut [[[Lanes::ZERO; 2]; GRID_NODE_COUNT]; 4];
                for (row, output) in (first_row..).zip(output.as_chunks_mut::<4>().0) {
                    for node in 0..node_count {
                        let [x0, x1, x2, x3, m, n] =
                            list_factors(&self.0.load_vectors(row * node_count + node));
                        (p0_terms[node], q0_terms[node]) = ([x0, x1], [x0 + x1, m]);
                        (p1_terms[node], q1_terms[node]) = ([x2, x3], [x2 + x3, n]);
                    }
                    let p_terms = [p0_terms.as_flattened(), p1_terms.as_flattened()];
                    let q_terms = [q0_terms.as_flattened(), q1_terms.as_flattened()];
                    [output[0], output[2]] = evaluate_forms([p0, p1], p_terms, &p_bits);
                    [output[1], output[3]] = evaluate_forms([q; 2], q_terms, q_bits.as_flattened());
                }
            },
        );
    }

    fn sum_pairs(summand: usize, rows: &[P], weights: &[P]) -> [P; 2] {
        P::vectorize(
            #[inline(always)]
            || {
                let mut sums = [P::new_product_sum(); 2];
                for (pair, weight) in rows.as_chunks::<8>().0.iter().zip(weights) {
                    let [q0, q1] = &P::sub_lazy_each([&pair[5], &pair[7]], [&pair[1], &pair[3]]);
                    let (q0, q1) = ([&pair[1], q0], [&pair[3], q1]);
                    let values = if summand == 0 {
                        let [p0, p1] =
                            &P::sub_lazy_each([&pair[4], &pair[6]], [&pair[0], &pair[2]]);
                        P::sum_two_products_each([[&pair[0], p0], q1, [&pair[2], p1], q0])
                    } else {
                        P::mul_each(q0, q1)
                    };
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

/// Returns whether a grid point is the slope of one of its variables.
const fn is_slope(point: usize) -> bool {
    point % 3 == 2 || point / 3 == 2
}

#[inline(always)]
fn subtract_factors<P: Packed>(mut high: Factors<P>, low: &Factors<P>) -> Factors<P> {
    for (high, low) in high.iter_mut().zip(low) {
        *high = *high - *low;
    }
    high
}

/// Returns the factors at `position` 0, 1 or 2 on the line through `low` and `high`.
#[inline(always)]
fn select_factors<P: Packed>(low: &Factors<P>, high: &Factors<P>, position: usize) -> Factors<P> {
    match position {
        0 => *low,
        1 => *high,
        _ => subtract_factors(*high, low),
    }
}

/// Returns the grids of `P` and `Q`, each minus its value on padding rows.
fn compute_grids<P: Packed>(rows: LookupRows, points: &[Vec<Scalar>]) -> Vec<Grid> {
    let (forms, splits_product) = (rows.list_node_forms(), rows.splits_product());
    let term_counts = forms.each_ref().map(|form| form.coefficients.len());
    let find_first_term =
        |summand: usize, point| LINEAR_TERM_COUNTS[summand] * usize::from(is_slope(point));
    let term_bits = [0, 1].map(|summand| {
        Vec::from_iter((0..GRID_POINT_COUNT).flat_map(|point| {
            let term_bits = &forms[summand].term_bits[find_first_term(summand, point)..];
            (term_bits.iter()).map(move |bits| bits + 2 * u32::from(is_slope(point)))
        }))
    });
    let add_block = |groups: std::ops::Range<usize>, sums: &mut TermSums<P>| {
        P::vectorize(
            #[inline(always)]
            || {
                let mut vertices = [[[Lanes::ZERO; 6]; GRID_NODE_COUNT]; BLOCK_GROUPS];
                for (group, vertices) in groups.zip(&mut vertices) {
                    for (node, vertex) in vertices.iter_mut().enumerate() {
                        *vertex = list_factors(&rows.load_vectors(group * GRID_NODE_COUNT + node));
                    }
                }
                let mut numerator = [[Lanes::ZERO; NUMERATOR_TERM_COUNT]; BLOCK_GROUPS];
                let mut denominator = [[Lanes::ZERO; DENOMINATOR_TERM_COUNT]; BLOCK_GROUPS];
                for point in 0..GRID_POINT_COUNT {
                    for (group, [v00, v10, v01, v11]) in vertices.iter().enumerate() {
                        let (low, high) = (
                            select_factors(v00, v10, point % 3),
                            select_factors(v01, v11, point % 3),
                        );
                        let terms = list_terms(
                            &select_factors(&low, &high, point / 3),
                            is_slope(point),
                            splits_product,
                        );
                        (numerator[group], denominator[group]) =
                            (terms.numerator, terms.denominator);
                    }
                    sums.add_terms(0, &numerator, find_first_term(0, point)..term_counts[0]);
                    sums.add_terms(1, &denominator, find_first_term(1, point)..term_counts[1]);
                }
            },
        );
    };
    let group_points = Vec::from_iter(points.iter().map(|point| &point[GRID_ROUND_COUNT..]));
    let group_count = rows.count_vectors() >> (SLOT_BITS + GRID_ROUND_COUNT);
    let results = sum_terms::<P>(&group_points, &term_bits, group_count, add_block);
    let (_, paddings) = Layer::<P>::get_padding(&PairLayer(rows));
    let build_grid = |(summand, (sums, total_weight)): (usize, (Vec<Scalar>, Scalar))| {
        let (form, mut sums) = (&forms[summand], &sums[..]);
        let compute_value = |point| {
            let coefficients = &form.coefficients[find_first_term(summand, point)..];
            let value = compute_dot_product(coefficients, sums);
            sums = &sums[coefficients.len()..];
            match is_slope(point) {
                true => value,
                false => value + (form.constant - paddings[summand]) * total_weight,
            }
        };
        let values = (0..GRID_POINT_COUNT).map(compute_value).collect();
        Grid::new(
            values,
            &Interpolator::from_leading_coefficient(),
            &points[summand][..GRID_ROUND_COUNT],
        )
    };
    results.into_iter().enumerate().map(build_grid).collect()
}

pub struct PairSumcheck<'a, P: Packed> {
    rounds: Rounds<P, PairLayer<'a>>,
    lambda: Scalar,
    /// The point of `E`, in binding order.
    weight_point: Vec<Scalar>,
    /// For each coordinate, the factor that its merged `eq` weights lack.
    factors: Vec<Scalar>,
    /// The part of `E` that the bound variables make up.
    bound_weight: Scalar,
}

impl<'a, P: Packed> PairSumcheck<'a, P> {
    pub fn new(rows: LookupRows<'a>, point: &[Scalar], lambda: Scalar) -> Self {
        let [mut point, mut weight_point] = [point.to_vec(), split_slots(rows.point).1];
        point.rotate_left(LANE_BITS);
        weight_point.rotate_left(LANE_BITS);
        let pairs = point.iter().zip(&weight_point);
        let factors = Vec::from_iter(
            pairs
                .clone()
                .map(|(x, y)| (x * y).double() + Scalar::ONE - x - y),
        );
        let mut inverses = factors.clone();
        invert_batch(&mut inverses);
        let merged_point = pairs.zip(inverses).map(|((x, y), inverse)| x * y * inverse);
        let points = vec![merged_point.collect(), point];
        let has_grids = rows.length <= MAX_NARROW_LENGTH && rows.point.len() >= MIN_GRID_ROW_BITS;
        let grids = if has_grids {
            compute_grids::<P>(rows, &points)
        } else {
            Vec::new()
        };
        Self {
            rounds: Rounds::new(PairLayer(rows), points, grids),
            lambda,
            weight_point,
            factors,
            bound_weight: Scalar::ONE,
        }
    }

    /// Returns the coefficients of the current variable's factor of `E`.
    fn get_weight_line(&self) -> [Scalar; 2] {
        let coordinate = self.weight_point[self.rounds.get_round()];
        [Scalar::ONE - coordinate, coordinate.double() - Scalar::ONE]
    }
}

impl<P: Packed> LookupRounds for PairSumcheck<'_, P> {
    fn compute_round(&mut self) -> Vec<Scalar> {
        let later_factors = self.factors[self.rounds.get_round() + 1..].iter();
        let factor = self.bound_weight * later_factors.product::<Scalar>();
        let [constant, slope] = self.get_weight_line().map(|x| x * factor);
        let polynomials = self.rounds.compute_round();
        let (p, q) = (&polynomials[0], &polynomials[1]);
        vec![
            p[1] * constant + p[0] * slope + q[1] * self.lambda,
            p[2] * constant + p[1] * slope + q[2] * self.lambda,
            p[2] * slope,
        ]
    }

    fn bind(&mut self, challenge: Challenge) {
        let [constant, slope] = self.get_weight_line();
        self.bound_weight *= constant + slope * challenge.value();
        self.rounds.bind(challenge);
    }

    fn compute_children(&mut self) -> Vec<Scalar> {
        let ([_, d], _) = split_slots(self.rounds.layer.0.point);
        let mut inverses = [Scalar::ONE - d, d];
        invert_batch(&mut inverses);
        let row = self.rounds.compute_last_row();
        vec![row[0] * inverses[0], row[2] * inverses[1], row[1], row[3]]
    }
}
