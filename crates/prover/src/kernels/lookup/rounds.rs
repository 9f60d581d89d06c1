//! The rounds of one or two quadratic sumchecks over the same rows, each with its own `eq` point.

use tallyhouse_field::{
    Challenge, Field, Scalar, build_eq_table,
    packed::{MAX_PRODUCT_TERMS, Packed},
    prefetch,
};
use tallyhouse_proof::{multilinear::sum_eq_below, variables::LANE_BITS};

use crate::{
    arena::Buffer,
    kernels::{
        grid::{Grid, evaluate_polynomial},
        packed_slices::{
            add_weighted, build_lane_weights, build_weight_table, pack_lanes, total_partial_sums,
        },
        parallel::{map_batches, map_ranges},
    },
};

/// log2 of the pairs of rows in a chunk, which is computed and then summed from the cache.
const CHUNK_BITS: usize = MAX_PRODUCT_TERMS.ilog2() as usize - 1;
const ROW_COST_NS: usize = 100;

/// Rows of packed values, and the summands over them.
pub trait Layer<P: Packed>: Sync {
    /// The values in a row. It is even.
    const WIDTH: usize;

    /// Returns the number of unbound rows before the padding.
    fn count_rows(&self) -> usize;
    /// Returns the padding row, and the value of each summand on it.
    fn get_padding(&self) -> (Vec<Scalar>, Vec<Scalar>);
    /// Prepares rows that are combinations, with `weights`, of consecutive unbound rows.
    fn compile_rows(&self, weights: &[Scalar]) -> Vec<P>;
    /// Computes rows before the padding with the result of [`Self::compile_rows`].
    fn fill_rows(&self, coefficients: &[P], first_row: usize, output: &mut [P]);
    /// Returns the weighted sums, over pairs of rows, of `summand` on the first row and of its
    /// leading coefficient. There are at most [`MAX_PRODUCT_TERMS`] weights.
    fn sum_pairs(summand: usize, rows: &[P], weights: &[P]) -> [P; 2];
}

/// Each summand is taken minus its value on padding rows, which changes no message.
pub struct Rounds<P: Packed, L> {
    pub layer: L,
    /// By summand, in binding order.
    points: Vec<Vec<Scalar>>,
    /// By summand, while they last.
    grids: Vec<Grid>,
    /// The last round's polynomial of each summand.
    polynomials: Vec<Vec<Scalar>>,
    challenges: Vec<Challenge>,
    /// The first holds `row_count` rows. The next round is written to the second.
    buffers: [Buffer<P>; 2],
    /// Even, and 0 until the rows are first stored.
    row_count: usize,
}

impl<P: Packed, L: Layer<P>> Rounds<P, L> {
    pub fn new(layer: L, points: Vec<Vec<Scalar>>, grids: Vec<Grid>) -> Self {
        Self {
            layer,
            points,
            grids,
            polynomials: Vec::new(),
            challenges: Vec::new(),
            buffers: [Buffer::new(0), Buffer::new(0)],
            row_count: 0,
        }
    }

    pub fn get_round(&self) -> usize {
        self.challenges.len()
    }

    /// Returns all three coefficients of each summand's polynomial.
    pub fn compute_round(&mut self) -> &[Vec<Scalar>] {
        if !self.grids.is_empty() {
            self.polynomials = self.grids.iter().map(Grid::compute_round).collect();
            return &self.polynomials;
        }
        let round = self.get_round();
        let weights = Vec::from_iter(self.points.iter().map(|x| build_weights(&x[round + 1..])));
        let is_lane_round = round + LANE_BITS >= self.points[0].len();
        let mut sums = self.advance_rows(if is_lane_round { &[] } else { &weights });
        if is_lane_round {
            self.split_lanes();
            sums = self.sum_stored_rows(&weights);
        }
        let sums_at_one = (round == 0).then(|| {
            self.swap_pairs();
            let sums = self.sum_stored_rows(&weights);
            self.swap_pairs();
            sums
        });
        let (_, paddings) = self.layer.get_padding();
        let compute_polynomial = |(summand, point): (usize, &Vec<Scalar>)| {
            let stored_weight = match is_lane_round {
                true => Scalar::ONE,
                false => sum_eq_below(
                    &point[round + 1..point.len() - LANE_BITS],
                    self.row_count / 2,
                ),
            };
            let padding = paddings[summand] * stored_weight;
            let (at_zero, leading) = (sums[2 * summand] - padding, sums[2 * summand + 1]);
            let rise = match &sums_at_one {
                Some(sums) => sums[2 * summand] - padding - at_zero,
                None => {
                    let claim = evaluate_polynomial(
                        &self.polynomials[summand],
                        self.challenges[round - 1].value(),
                    );
                    (claim - at_zero) * point[round].invert().unwrap_or(Scalar::ZERO)
                }
            };
            vec![at_zero, rise - leading, leading]
        };
        self.polynomials = self
            .points
            .iter()
            .enumerate()
            .map(compute_polynomial)
            .collect();
        &self.polynomials
    }

    pub fn bind(&mut self, challenge: Challenge) {
        self.challenges.push(challenge);
        let grids = self
            .grids
            .drain(..)
            .map(|grid| grid.bind(challenge.value()));
        self.grids = grids.flatten().collect();
    }

    /// Returns the only row that is left after the last round.
    pub fn compute_last_row(&mut self) -> Vec<Scalar> {
        self.advance_rows(&[]);
        (self.buffers[0][..L::WIDTH]
            .iter()
            .map(|x| x.to_scalars()[0]))
        .collect()
    }

    /// Brings the rows up to date with the challenges, and sums them with each of `weights`.
    fn advance_rows(&mut self, weights: &[Weights<P>]) -> Vec<Scalar> {
        let (live_count, coefficients) = match self.row_count {
            0 => {
                let point = Vec::from_iter(self.challenges.iter().map(Challenge::value));
                let coefficients = self.layer.compile_rows(&build_eq_table(&point));
                (self.layer.count_rows() >> point.len(), Some(coefficients))
            }
            row_count => (row_count / 2, None),
        };
        self.row_count = live_count.max(1).next_multiple_of(2);
        self.buffers.swap(0, 1);
        let [target, source] = &mut self.buffers;
        if target.len() < self.row_count * L::WIDTH {
            *target = Buffer::new(self.row_count * L::WIDTH);
        }
        let padding = Vec::from_iter(self.layer.get_padding().0.into_iter().map(P::broadcast));
        let chunk_rows = 2 << CHUNK_BITS;
        let mut chunks =
            Vec::from_iter(target[..self.row_count * L::WIDTH].chunks_mut(chunk_rows * L::WIDTH));
        let partial_sums = map_batches(&mut chunks, chunk_rows * ROW_COST_NS, |first, chunks| {
            let mut totals = vec![P::zero(); 2 * weights.len()];
            for (index, chunk) in (first..).zip(chunks) {
                let first_row = index * chunk_rows;
                let (live, rest) =
                    chunk.split_at_mut((live_count - first_row).min(chunk_rows) * L::WIDTH);
                match (&coefficients, self.challenges.last()) {
                    (Some(coefficients), _) => self.layer.fill_rows(coefficients, first_row, live),
                    (None, Some(challenge)) => bind_pairs(
                        &source[2 * first_row * L::WIDTH..],
                        live,
                        L::WIDTH,
                        challenge,
                    ),
                    (None, None) => unreachable!("each round ends with a challenge"),
                }
                (rest.chunks_mut(L::WIDTH)).for_each(|row| row.copy_from_slice(&padding));
                add_chunk::<P, L>(&mut totals, index, chunk, weights);
            }
            totals
        });
        total_partial_sums(&partial_sums, 2 * weights.len())
    }

    fn sum_stored_rows(&self, weights: &[Weights<P>]) -> Vec<Scalar> {
        let rows = &self.buffers[0][..self.row_count * L::WIDTH];
        let chunks = Vec::from_iter(rows.chunks((2 << CHUNK_BITS) * L::WIDTH));
        let partial_sums = map_ranges(chunks.len(), ROW_COST_NS << CHUNK_BITS, |range| {
            let mut totals = vec![P::zero(); 2 * weights.len()];
            range.for_each(|index| add_chunk::<P, L>(&mut totals, index, chunks[index], weights));
            totals
        });
        total_partial_sums(&partial_sums, 2 * weights.len())
    }

    fn swap_pairs(&mut self) {
        for pair in self.buffers[0][..self.row_count * L::WIDTH].chunks_mut(2 * L::WIDTH) {
            let (first, second) = pair.split_at_mut(L::WIDTH);
            first.swap_with_slice(second);
        }
    }

    /// Turns the only row into a pair: its even lanes and its odd lanes.
    fn split_lanes(&mut self) {
        for column in 0..L::WIDTH {
            let lanes = self.buffers[0][column].to_scalars();
            for row in 0..2 {
                self.buffers[0][row * L::WIDTH + column] =
                    pack_lanes(lanes.into_iter().skip(row).step_by(2));
            }
        }
    }
}

/// The `eq` weights of items within a run of them, and of the runs with their lanes.
pub struct Weights<P> {
    pub inner: Vec<P>,
    pub outer: Vec<P>,
}

impl<P: Packed> Weights<P> {
    /// `point` is in binding order, and `factor` multiplies the inner weights.
    pub fn new(point: &[Scalar], inner_bits: usize, factor: Scalar) -> Self {
        let (point, lane_point) = point.split_at(point.len().saturating_sub(LANE_BITS));
        let (inner_point, outer_point) = point.split_at(point.len().min(inner_bits));
        Self {
            inner: build_weight_table(inner_point, P::broadcast(factor)),
            outer: build_weight_table(outer_point, build_lane_weights(lane_point)),
        }
    }
}

fn build_weights<P: Packed>(point: &[Scalar]) -> Weights<P> {
    Weights::new(point, CHUNK_BITS, Scalar::ONE)
}

fn add_chunk<P: Packed, L: Layer<P>>(
    totals: &mut [P],
    index: usize,
    rows: &[P],
    weights: &[Weights<P>],
) {
    for (summand, (totals, weights)) in totals.chunks_mut(2).zip(weights).enumerate() {
        let sums = L::sum_pairs(summand, rows, &weights.inner);
        add_weighted(totals, &weights.outer[index], &sums);
    }
}

/// Sets each row of `target` to the line through the next two rows of `source` at `challenge`.
fn bind_pairs<P: Packed>(source: &[P], target: &mut [P], width: usize, challenge: &Challenge) {
    const PREFETCH_DISTANCE: usize = 32;
    P::vectorize(
        #[inline(always)]
        || {
            for (pair, row) in source
                .chunks_exact(2 * width)
                .zip(target.chunks_exact_mut(width))
            {
                for column in (0..width).step_by(2) {
                    prefetch(pair, PREFETCH_DISTANCE + 2 * column, 4);
                    let (low, high) = (&pair[column..], &pair[width + column..]);
                    [row[column], row[column + 1]] =
                        P::interpolate_each([&low[0], &low[1]], [&high[0], &high[1]], challenge);
                }
            }
        },
    );
}
