//! The row sumcheck of terms with one degree.
//!
//! The rounds go through up to four stages: answered from a [`Grid`]; with inputs recomputed from
//! the columns, while storing them would take too much memory; over stored chunks, which are bound
//! in place and in parallel; and over one row per chunk.

use std::sync::Arc;

use tallyhouse_field::{
    Challenge, Field, Scalar, build_eq_table,
    packed::{LANE_COUNT, Packed},
};
use tallyhouse_proof::variables::LANE_BITS;

use super::{first_rounds::compute_grid, summation::LineSums};
use crate::{
    arena::Buffer,
    kernels::{
        circuit::{BATCH_LENGTH, Circuit},
        dense::DenseRows,
        graph::{Combination, Graph},
        grid::{Grid, Interpolator, evaluate_polynomial},
        integer::{Form, FormEvaluator, ProgramBuilder},
        memory::choose_first_stored_round,
        packed_slices::{
            add_weighted, bind_rows, build_lane_weights, build_suffix_tables, build_weight_table,
            total_partial_sums,
        },
        parallel::map_batches,
    },
};

/// log2 of the rows in a chunk when it is first stored.
const CHUNK_BITS: usize = 7;

pub struct Part<'a, P: Packed> {
    graph: Arc<Graph<'a>>,
    /// Zero on padding rows, so that they can be skipped.
    circuit: Circuit,
    degree: usize,
    interpolator: Interpolator,
    /// In binding order.
    point: Vec<Scalar>,
    challenges: Vec<Challenge>,
    /// The last round's polynomial.
    coefficients: Vec<Scalar>,
    grid: Option<Grid>,
    chunks: Chunks<P>,
    dense: Option<DenseRows<P>>,
}

/// The stored inputs, in chunks that each cover `2^round_count` original vectors.
struct Chunks<P: Packed> {
    values: Buffer<P>,
    /// The number of chunks that are not entirely padding.
    count: usize,
    first_stored_round: usize,
    /// The number of rounds that bind variables within a chunk.
    round_count: usize,
    /// The weights of the pairs within a chunk, for each remaining round from the last.
    inner_weights: Vec<Vec<P>>,
    outer_weights: Vec<P>,
}

impl<'a, P: Packed> Part<'a, P> {
    /// `circuit` computes `combination`, which must be zero on padding rows. `total_input_count`
    /// counts the inputs of all parts, which share one memory limit.
    pub fn new(
        graph: Arc<Graph<'a>>,
        combination: &Combination,
        circuit: Circuit,
        total_input_count: usize,
        point: &[Scalar],
    ) -> Self {
        let degree = graph.get_degree(&combination.terms);
        let interpolator = Interpolator::from_points(0, degree);
        let vector_count = graph.get_end(combination).div_ceil(LANE_COUNT);
        let (vector_point, lane_point) = point.split_at(point.len() - LANE_BITS);

        let grid = compute_grid::<P>(&graph, combination, degree, point, vector_count);
        let grid_rounds = grid.as_ref().map_or(0, Grid::variable_count);

        let first_stored_round = choose_first_stored_round(vector_count, total_input_count)
            .clamp(grid_rounds, vector_point.len().saturating_sub(1));
        let round_count = (first_stored_round + CHUNK_BITS).min(vector_point.len());
        let count = vector_count.div_ceil(1 << round_count).max(1);
        let mut inner_weights = match vector_point.get(grid_rounds + 1..round_count) {
            Some(inner_point) => build_suffix_tables(inner_point, P::broadcast(Scalar::ONE)),
            None => Vec::new(),
        };
        inner_weights.reverse();
        let chunks = Chunks {
            values: Buffer::new(
                (count * circuit.inputs.len()) << (round_count - first_stored_round),
            ),
            count,
            first_stored_round,
            round_count,
            inner_weights,
            outer_weights: build_weight_table(
                &vector_point[round_count..],
                build_lane_weights(lane_point),
            ),
        };
        Self {
            graph,
            circuit,
            degree,
            interpolator,
            point: point.to_vec(),
            challenges: Vec::new(),
            coefficients: Vec::new(),
            grid,
            chunks,
            dense: None,
        }
    }

    /// Returns all coefficients of the round's polynomial, given the inverse of its coordinate.
    pub fn compute_round(&mut self, inverse: Scalar) -> &[Scalar] {
        if let Some(grid) = &self.grid {
            self.coefficients = grid.compute_round();
            return &self.coefficients;
        }
        let round = self.challenges.len();
        let claim = (self.challenges.last().filter(|_| inverse != Scalar::ZERO))
            .map(|challenge| evaluate_polynomial(&self.coefficients, challenge.value()));
        let partial_sums = if round < self.chunks.round_count {
            self.sum_chunks(claim.is_some())
        } else {
            if self.dense.is_none() {
                self.dense = Some(self.gather_chunks());
            }
            let mut sums = LineSums::new(&self.circuit, self.degree, claim.is_some());
            if let Some((values, weights)) = self.dense.as_ref().map(DenseRows::get_pairs) {
                sums.add_pairs(values, weights);
            }
            vec![sums.sums]
        };
        let mut values = total_partial_sums(&partial_sums, self.degree + 1);
        if let Some(claim) = claim {
            values[1] = values[0] + (claim - values[0]) * inverse;
        }
        self.coefficients = self.interpolator.interpolate(&values);
        &self.coefficients
    }

    pub fn bind(&mut self, challenge: Challenge) {
        self.challenges.push(challenge);
        self.grid = self
            .grid
            .take()
            .and_then(|grid| grid.bind(challenge.value()));
        if let Some(dense) = &mut self.dense {
            dense.bind(&challenge);
        }
    }

    /// Returns the evaluator of the inputs with all challenges so far bound.
    fn compile_inputs(&self) -> FormEvaluator<'a, P> {
        let point: Vec<_> = self.challenges.iter().map(Challenge::value).collect();
        let mut builder = ProgramBuilder::new(point.len());
        let mut bound = vec![Form::default(); self.circuit.inputs.len()];
        for (slot, weight) in build_eq_table(&point).into_iter().enumerate() {
            let forms = self
                .graph
                .build_forms(&mut builder, &self.circuit.inputs, slot);
            for (bound, form) in bound.iter_mut().zip(&forms) {
                bound.push_scaled(weight, form);
            }
        }
        FormEvaluator::new(&builder, &bound)
    }

    /// Brings the chunks up to date with the last challenge, and sums them in the same pass.
    fn sum_chunks(&mut self, skips_one: bool) -> Vec<Vec<P>> {
        let round = self.challenges.len();
        let evaluator = (round <= self.chunks.first_stored_round).then(|| self.compile_inputs());
        let is_stored = round >= self.chunks.first_stored_round;
        let weights = self.chunks.inner_weights.pop().expect("a round remains");
        let width = self.circuit.inputs.len();
        let pair_cycles =
            self.degree * (self.circuit.estimate_cycles() + 10 * width + 30) + 80 * width;
        let stride = self.chunks.values.len() / self.chunks.count;
        let mut chunks: Vec<_> = self.chunks.values.chunks_mut(stride).collect();
        map_batches(
            &mut chunks,
            weights.len() * pair_cycles / 3,
            |first, chunks| {
                let mut cursor = evaluator.as_ref().map(FormEvaluator::create_cursor);
                let mut sums = LineSums::new(&self.circuit, self.degree, skips_one);
                let mut totals = sums.sums.clone();
                for (index, chunk) in (first..).zip(chunks) {
                    for (batch, batch_weights) in weights.chunks(BATCH_LENGTH).enumerate() {
                        let first_row = 2 * BATCH_LENGTH * batch;
                        let row_count = 2 * batch_weights.len();
                        // Rows that are not stored yet use the start of their chunk's memory.
                        let start = if is_stored { first_row * width } else { 0 };
                        let range = start..start + row_count * width;
                        match &mut cursor {
                            Some(cursor) => {
                                cursor.evaluate(
                                    2 * weights.len() * index + first_row,
                                    &mut chunk[range.clone()],
                                );
                            }
                            None => bind_rows(
                                chunk,
                                width,
                                first_row..first_row + row_count,
                                &self.challenges[round - 1],
                            ),
                        }
                        sums.add_pairs(&chunk[range], batch_weights);
                    }
                    add_weighted(&mut totals, &self.chunks.outer_weights[index], &sums.sums);
                    sums.sums.fill(P::zero());
                }
                totals
            },
        )
    }

    /// Binds the last variable within the chunks, and releases them.
    fn gather_chunks(&mut self) -> DenseRows<P> {
        let width = self.circuit.inputs.len();
        let mut stored = std::mem::replace(&mut self.chunks.values, Buffer::new(0));
        let stride = stored.len() / self.chunks.count;
        match self.challenges.last() {
            Some(challenge) => {
                for chunk in stored.chunks_mut(stride) {
                    bind_rows(chunk, width, 0..1, challenge);
                }
            }
            None => self
                .compile_inputs()
                .create_cursor()
                .evaluate(0, &mut stored),
        }
        let inputs = self.circuit.inputs.iter();
        let padding: Vec<_> = inputs
            .map(|input| P::broadcast(self.graph.evaluate_padding(input)))
            .collect();
        let (vector_point, lane_point) = self.point.split_at(self.point.len() - LANE_BITS);
        DenseRows::new(
            width,
            &vector_point[self.challenges.len()..],
            lane_point,
            |values| {
                let rows = stored.chunks(stride).chain(std::iter::repeat(&padding[..]));
                for (target, row) in values.chunks_mut(width).zip(rows) {
                    target.copy_from_slice(&row[..width]);
                }
            },
        )
    }
}
