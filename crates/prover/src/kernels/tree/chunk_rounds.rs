//! The rounds of a layer that bind the variables within its chunks.
//!
//! Each chunk is bound in place and on its own, so chunks run in parallel and padding is skipped.

use tallyhouse_field::{Challenge, Field, Scalar, packed::Packed, prefetch};
use tallyhouse_proof::{multilinear::sum_eq_below, variables::LANE_BITS};

use super::{
    CHUNK_LENGTH, add_scalar_fractions,
    arithmetic::{
        NODE_WIDTH, ROW_WIDTH, bind_and_sum_pairs, fold_lambda, sum_leading_coefficients, sum_pairs,
    },
    fill_constant,
    levels::{Levels, Origin, create_scratch},
    segment::GRID_ROUND_COUNT,
};
use crate::kernels::{
    grid::Grid,
    packed_slices::{
        add_weighted, bind_rows, build_lane_weights, build_suffix_tables, build_weight_table,
        total_partial_sums,
    },
    parallel::map_batches,
};

/// The number of rounds that reduce a chunk to one row.
pub const CHUNK_ROUND_COUNT: usize = CHUNK_LENGTH.ilog2() as usize - 1;
/// The approximate time to bind and sum one pair of rows.
const PAIR_COST_NS: usize = 200;

pub struct ChunkRounds<P> {
    level: usize,
    /// The weights of the pairs within a chunk, by round.
    inner_weights: Vec<Vec<P>>,
    outer_weights: Vec<P>,
    /// The weighted sum of the summand over the padding chunks, which is the same in every round.
    padding_sum: Scalar,
    grids: Vec<Grid>,
}

impl<P: Packed> ChunkRounds<P> {
    /// Starts the layer whose children are `level`, which must have several chunks.
    pub fn new(tree: &Levels<P>, level: usize, point: &[Scalar], lambda: &Challenge) -> Self {
        let (vector_point, lane_point) = point.split_at(point.len() - LANE_BITS);
        let (inner_point, outer_point) = vector_point.split_at(CHUNK_ROUND_COUNT);
        let layout = &tree.levels[level];

        let mut padding_sum = Scalar::ZERO;
        let mut start = 0;
        for run in layout.constants.chunk_by(|a, b| a == b) {
            let end = start + run.len();
            if let Some(node) = &run[0] {
                let [p, q] = add_scalar_fractions(node, node);
                let weight = sum_eq_below(outer_point, end) - sum_eq_below(outer_point, start);
                padding_sum += (p + q * lambda.value()) * weight;
            }
            start = end;
        }
        let segments = tree.leaves.segments.iter().filter_map(|x| x.get_forms());
        let grid_segments = segments.filter(|segment| {
            level < tree.first_stored_level
                && layout.allows_grids()
                && segment.count_grid_chunks(level) > 0
        });
        Self {
            level,
            inner_weights: build_suffix_tables(&inner_point[1..], P::broadcast(Scalar::ONE)),
            outer_weights: build_weight_table(outer_point, build_lane_weights(lane_point)),
            padding_sum,
            grids: grid_segments
                .map(|segment| segment.compute_grid(level, point, lambda))
                .collect(),
        }
    }

    /// Binds the last of `challenges`, and returns the next round's polynomial at 0 and its leading
    /// coefficient. In round 0, only the latter is valid.
    pub fn sum_round(
        &mut self,
        tree: &mut Levels<P>,
        lambda: &Challenge,
        challenges: &[Challenge],
    ) -> [Scalar; 2] {
        let round = challenges.len();
        let Levels {
            leaves,
            storage,
            levels,
            ..
        } = tree;
        let bound_rows: Vec<_> = (leaves.segments.iter())
            .map(|segment| {
                let segment = segment.get_forms()?;
                let has_grid = !self.grids.is_empty() && segment.count_grid_chunks(self.level) > 0;
                (has_grid && round == GRID_ROUND_COUNT)
                    .then(|| segment.compile_bound_rows(self.level, challenges))
            })
            .collect();
        let weights = &self.inner_weights[round];
        let stored_round = levels[self.level].stored_round;
        let mut chunks = levels[self.level].split_storage(storage);
        let partial_sums = map_batches(&mut chunks, weights.len() * PAIR_COST_NS, |_, chunks| {
            let mut totals = [P::zero(); 2];
            let mut scratch = None;
            for (index, origin, memory) in chunks {
                prefetch(&self.outer_weights, *index + 1, 1);
                let source = match *origin {
                    Origin::Grid(_) if round < GRID_ROUND_COUNT => continue,
                    Origin::Recomputed if round == 0 && stored_round == 0 => {
                        let scratch = scratch.get_or_insert_with(|| create_scratch(self.level));
                        leaves.fill_nodes(self.level, *index * CHUNK_LENGTH, memory, scratch);
                        None
                    }
                    Origin::Recomputed if round <= stored_round => {
                        let scratch = scratch.get_or_insert_with(|| create_scratch(self.level + 1));
                        let (nodes, scratch) = scratch.split_at_mut(CHUNK_LENGTH * NODE_WIDTH);
                        leaves.fill_nodes(self.level, *index * CHUNK_LENGTH, nodes, scratch);
                        // The last of these rounds binds into `memory`, and the others in place.
                        let mut sums = None;
                        for earlier in 1..=round.min(stored_round - 1) {
                            sums = Some(bind_and_sum_pairs(
                                None,
                                nodes,
                                &self.inner_weights[earlier],
                                &challenges[earlier - 1],
                                (earlier == 1).then_some(lambda),
                            ));
                        }
                        if let Some(sums) = sums.filter(|_| round < stored_round) {
                            add_weighted(&mut totals, &self.outer_weights[*index], &sums);
                            continue;
                        }
                        Some(&*nodes)
                    }
                    _ => None,
                };
                let sums = if let (Origin::Grid(segment), GRID_ROUND_COUNT) = (*origin, round) {
                    let evaluator = bound_rows[segment]
                        .as_ref()
                        .expect("the segment has a grid");
                    let segment = &leaves.segments[segment];
                    let row_count = 2 * weights.len();
                    let rows = &mut memory[..row_count * ROW_WIDTH];
                    let first_row =
                        (*index - segment.start / (CHUNK_LENGTH << self.level)) * row_count;
                    evaluator.create_cursor().evaluate(first_row, rows);
                    fold_lambda(rows, lambda);
                    sum_pairs(rows, weights)
                } else if let Some(challenge) = challenges.last() {
                    bind_and_sum_pairs(
                        source,
                        memory,
                        weights,
                        challenge,
                        (round == 1).then_some(lambda),
                    )
                } else {
                    [
                        P::zero(),
                        sum_leading_coefficients(source.unwrap_or(memory), weights, lambda),
                    ]
                };
                add_weighted(&mut totals, &self.outer_weights[*index], &sums);
            }
            totals
        });

        let sums = total_partial_sums(&partial_sums, 2);
        let mut sums = [sums[0] + self.padding_sum, sums[1]];
        if let Some(challenge) = challenges.last() {
            let grids = self.grids.drain(..);
            self.grids = grids
                .filter_map(|grid| grid.bind(challenge.value()))
                .collect();
        }
        for coefficients in self.grids.iter().map(Grid::compute_round) {
            sums = [sums[0] + coefficients[0], sums[1] + coefficients[2]];
        }
        sums
    }

    /// As [`Self::copy_rows`], for a round in which some chunks are not in memory yet.
    fn recompute_rows(
        &self,
        tree: &Levels<P>,
        lambda: &Challenge,
        challenges: &[Challenge],
        rows: &mut [P],
    ) {
        let mut scratch = create_scratch(self.level + 1);
        let (nodes, scratch) = scratch.split_at_mut(CHUNK_LENGTH * NODE_WIDTH);
        for (index, rows) in rows.chunks_mut(nodes.len() >> challenges.len()).enumerate() {
            match &tree.levels[self.level].constants[index] {
                Some(node) => fill_constant(nodes, node),
                None => (tree.leaves).fill_nodes(self.level, index * CHUNK_LENGTH, nodes, scratch),
            }
            fold_lambda(nodes, lambda);
            for (round, challenge) in challenges.iter().enumerate() {
                bind_rows(nodes, ROW_WIDTH, 0..CHUNK_LENGTH >> (round + 2), challenge);
            }
            rows.copy_from_slice(&nodes[..rows.len()]);
        }
    }

    /// Ends the rounds early, and writes the folded rows with `challenges` bound. It replaces a call of
    /// [`Self::sum_round`].
    pub fn copy_rows(
        &mut self,
        tree: &mut Levels<P>,
        lambda: &Challenge,
        challenges: &[Challenge],
        rows: &mut [P],
    ) {
        let stored_round = GRID_ROUND_COUNT.max(tree.levels[self.level].stored_round);
        if self.level < tree.first_stored_level && challenges.len() < stored_round {
            return self.recompute_rows(tree, lambda, challenges, rows);
        } else if !challenges.is_empty() {
            self.sum_round(tree, lambda, challenges);
        }
        self.write_chunks(tree, lambda, rows, |memory, rows| {
            rows.copy_from_slice(&memory[..rows.len()]);
            if challenges.is_empty() {
                fold_lambda(rows, lambda);
            }
        });
    }

    /// Binds the last variable within the chunks, and writes one folded row per chunk.
    pub fn gather_rows(
        &self,
        tree: &mut Levels<P>,
        lambda: &Challenge,
        challenge: &Challenge,
        rows: &mut [P],
    ) {
        self.write_chunks(tree, lambda, rows, |memory, row| {
            bind_rows(memory, ROW_WIDTH, 0..1, challenge);
            row.copy_from_slice(&memory[..ROW_WIDTH]);
        });
    }

    /// Divides `rows` equally among the chunks. `write_rows` receives the memory and the rows of each
    /// chunk that is not padding.
    fn write_chunks(
        &self,
        tree: &mut Levels<P>,
        lambda: &Challenge,
        mut rows: &mut [P],
        write_rows: impl Fn(&mut [P], &mut [P]),
    ) {
        let width = rows.len() / tree.levels[self.level].constants.len();
        let mut chunks = tree.levels[self.level]
            .split_storage(&mut tree.storage)
            .into_iter();
        for run in tree.levels[self.level].constants.chunk_by(|a, b| a == b) {
            let rows = rows
                .split_off_mut(..run.len() * width)
                .expect("each chunk has a row");
            if let Some([p, q]) = run[0] {
                fill_constant(rows, &[p + q * lambda.value(), q, p, q]);
                continue;
            }
            for (rows, (_, _, memory)) in rows.chunks_mut(width).zip(chunks.by_ref()) {
                write_rows(memory, rows);
            }
        }
    }
}
