//! One prover's share of a tree whose subtrees are on several provers.
//!
//! The variables that select a share are bound after those of its vectors, and before the lanes. So
//! each earlier round is a weighted sum of the shares' own rounds. Each sum takes an exchange of
//! messages. Once a layer has few rows, one exchange therefore serves several rounds, and at last the
//! provers exchange the rows themselves.

use tallyhouse_field::{
    Challenge, Field, Scalar,
    packed::{LANE_COUNT, MAX_PRODUCT_TERMS, Packed},
};
use tallyhouse_proof::multilinear::evaluate_eq_at_index;

use super::{
    Stage, TreeProver,
    arithmetic::{NODE_WIDTH, ROW_WIDTH},
    fill_constant, unfold_children,
};
use crate::{
    Values,
    arena::Buffer,
    columns::ColumnData,
    kernels::{
        LANE_BITS, Leaves, Segment, TreeRounds,
        dense::DenseRows,
        grid::{Grid, Interpolator},
        packed_slices::{
            add_weighted, bind_rows, build_lane_weights, build_weight_table, total_partial_sums,
            unpack,
        },
        parallel::map_ranges,
    },
};

/// log2 of the vectors of the level that the provers exchange in place of all levels above it: 32 KiB.
const TOP_VECTOR_BITS: usize = 6;
/// log2 of the packed rows that a layer has before its first grid, and after each. A grid over `m`
/// variables takes `1.5^m` products a row, so each of these takes about as long as an exchange.
const GRID_ROW_BITS: [usize; 3] = [12, 9, 4];

/// The other provers of a tree, and the transcript that all of them keep.
pub trait TreeChannel {
    /// Replaces `values` by their sums over all provers.
    fn sum_values(&mut self, values: &mut [Scalar]);
    /// Returns the concatenated `values` of all provers, which have one length.
    fn gather_values(&mut self, values: Vec<Scalar>) -> Vec<Scalar>;
    /// Proves a tree whose leaves all provers know. Returns the leaf point in index order.
    fn prove_known_tree(&mut self, leaves: Segment) -> Vec<Scalar>;
    fn draw_lambda(&mut self) -> Challenge;
    fn send_coefficients(&mut self, coefficients: [Scalar; 2]) -> Challenge;
    /// Returns the coordinate that selects between the children.
    fn send_children(&mut self, children: [Scalar; 4]) -> Scalar;
}

/// Returns the number of exchanges for a tree whose shares have `2^share_depth` leaves.
pub fn count_tree_exchanges(share_depth: usize) -> usize {
    let count_layer = |row_bits: usize| {
        let grids = GRID_ROW_BITS[1..].iter().filter(|bits| row_bits > **bits);
        row_bits.saturating_sub(GRID_ROW_BITS[0]) + grids.count() + 1
    };
    let layers = TOP_VECTOR_BITS..share_depth.saturating_sub(LANE_BITS);
    1 + layers.map(count_layer).sum::<usize>()
}

pub struct JointTree<'a, 'b, P: Packed> {
    pub subtree: TreeProver<'a, P>,
    pub share_index: usize,
    pub share_bits: usize,
    pub channel: &'b mut dyn TreeChannel,
}

impl<P: Packed> JointTree<'_, '_, P> {
    /// Returns the leaf point in index order.
    pub fn prove_layers(mut self) -> Vec<Scalar> {
        let mut point = self.prove_top();
        while point.len() < self.subtree.variable_count() + self.share_bits {
            point = self.prove_layer(&point);
        }
        point.rotate_right(LANE_BITS);
        point
    }

    /// Proves the layers above the exchanged level, and returns their point in binding order.
    fn prove_top(&mut self) -> Vec<Scalar> {
        let root_level = self.subtree.variable_count() - LANE_BITS;
        let vector_bits = root_level.min(TOP_VECTOR_BITS);
        let mut own_nodes = vec![P::zero(); NODE_WIDTH << vector_bits];
        (self.subtree.tree).read_level(root_level - vector_bits, &mut own_nodes);
        let nodes = self.gather_vectors(&own_nodes, &[Scalar::ZERO, Scalar::ONE]);
        let sides = [0, 1].map(|side| {
            Vec::from_iter(
                nodes[side..]
                    .iter()
                    .step_by(NODE_WIDTH)
                    .flat_map(P::to_scalars),
            )
        });
        let columns = sides.each_ref().map(|x| ColumnData::from(Values::Field(x)));
        let [numerator, denominator] = columns.each_ref().map(|column| Leaves::Column {
            constant: Scalar::ZERO,
            factor: Scalar::ONE,
            column,
        });
        let mut point = self.channel.prove_known_tree(Segment::Fractions {
            row_bits: (vector_bits + self.share_bits + LANE_BITS) as u32,
            numerator,
            denominator,
        });
        point.rotate_left(LANE_BITS);
        if vector_bits < root_level {
            self.resume_subtree(&own_nodes, &point);
        }
        point
    }

    /// Reduces the claim at `point` to one on its children. Both points are in binding order.
    fn prove_layer(&mut self, point: &[Scalar]) -> Vec<Scalar> {
        let (vector_point, lane_point) = point.split_at(point.len() - LANE_BITS);
        let (row_point, share_point) = vector_point.split_at(vector_point.len() - self.share_bits);
        let weight = evaluate_eq_at_index(share_point, self.share_index);
        let lambda = self.channel.draw_lambda();
        self.subtree.begin_layer(lambda);
        let mut own_rows = self.prove_single_rounds(row_point.len(), weight);
        let mut next_point = Vec::from_iter(self.subtree.challenges.drain(..).map(|x| x.value()));
        for &row_bits in &GRID_ROW_BITS[1..] {
            let unbound_point = &row_point[next_point.len()..];
            let Some(grid_bits @ 1..) = unbound_point.len().checked_sub(row_bits) else {
                continue;
            };
            let (grid_point, outer_point) = unbound_point.split_at(grid_bits);
            let weights = build_weight_table(outer_point, build_lane_weights(lane_point));
            let mut values = sum_on_grid(&own_rows, &weights, grid_bits);
            values.iter_mut().for_each(|value| *value *= weight);
            self.channel.sum_values(&mut values);
            let interpolator = Interpolator::from_leading_coefficient();
            let mut unbound_grid = Some(Grid::new(values, &interpolator, grid_point));
            while let Some(grid) = unbound_grid {
                let coefficients = grid.compute_round();
                let challenge =
                    (self.channel).send_coefficients([coefficients[1], coefficients[2]]);
                next_point.push(challenge.value());
                let row_count = 1 << (row_point.len() - next_point.len());
                bind_rows(&mut own_rows, ROW_WIDTH, 0..row_count, &challenge);
                unbound_grid = grid.bind(challenge.value());
            }
        }
        let own_rows = &own_rows[..ROW_WIDTH << (row_point.len() - next_point.len())];
        let neutral_row = [lambda.value(), Scalar::ONE, Scalar::ZERO, Scalar::ONE];
        let gathered = self.gather_vectors(own_rows, &neutral_row);
        let unbound_point = &vector_point[next_point.len()..];
        let mut rows = DenseRows::new(ROW_WIDTH, unbound_point, lane_point, |rows| {
            rows.copy_from_slice(&gathered);
        });
        while next_point.len() < point.len() {
            let (pairs, weights) = rows.get_pairs();
            let sums = sum_on_grid(pairs, weights, 1);
            let challenge =
                (self.channel).send_coefficients([sums[1] - sums[0] - sums[2], sums[2]]);
            rows.bind(&challenge);
            next_point.push(challenge.value());
        }
        let row = std::array::from_fn(|column| rows.get_final_value(column));
        next_point.insert(0, self.channel.send_children(unfold_children(row, &lambda)));
        self.resume_subtree(own_rows, &next_point);
        next_point
    }

    /// Proves the rounds of a layer of `2^row_bits` rows that precede its grids. Returns the folded rows.
    /// All provers must make the same exchanges, whichever levels each of them stores.
    fn prove_single_rounds(&mut self, row_bits: usize, weight: Scalar) -> Buffer<P> {
        let unbound_bits = row_bits.min(GRID_ROW_BITS[0]);
        for _ in unbound_bits..row_bits {
            let mut coefficients = self.subtree.compute_round().map(|x| x * weight);
            self.channel.sum_values(&mut coefficients);
            (self.subtree).bind(self.channel.send_coefficients(coefficients));
        }
        let (subtree, mut rows) = (&mut self.subtree, Buffer::new(ROW_WIDTH << unbound_bits));
        match &mut subtree.stage {
            Stage::Idle => unreachable!("the layer has begun"),
            Stage::Dense(dense) => rows.copy_from_slice(dense.get_pairs().0),
            Stage::Chunks(chunks) => chunks.copy_rows(
                &mut subtree.tree,
                &subtree.lambda,
                &subtree.challenges,
                &mut rows,
            ),
        }
        rows
    }

    /// Returns the `vectors` of all shares. Those that pad the shares to a power of two repeat `padding`.
    fn gather_vectors<const N: usize>(&mut self, vectors: &[P], padding: &[Scalar; N]) -> Vec<P> {
        let scalars = (self.channel).gather_values(unpack(vectors, vectors.len() * LANE_COUNT));
        let mut gathered = Vec::from_iter(scalars.as_chunks().0.iter().map(P::from_scalars));
        let length = gathered.len();
        gathered.resize(vectors.len() << self.share_bits, P::zero());
        fill_constant(&mut gathered[length..], padding);
        gathered
    }

    /// Gives the subtree the claim that it would have after a layer that has ended at `point`. `rows`
    /// are its folded rows before the last rounds of that layer.
    fn resume_subtree(&mut self, rows: &[P], point: &[Scalar]) {
        let lane_point = &point[point.len() - LANE_BITS..];
        let vector_point = &point[..point.len() - LANE_BITS - self.share_bits];
        let row_bits = (rows.len() / ROW_WIDTH).ilog2() as usize;
        let row_point = &vector_point[vector_point.len() - row_bits..];
        let weights = build_weight_table(row_point, build_lane_weights::<P>(lane_point));
        let mut sums = [P::zero(); ROW_WIDTH];
        for (row, weight) in rows.chunks(ROW_WIDTH).zip(&weights) {
            add_weighted(&mut sums, weight, row);
        }
        let sums = total_partial_sums(&[sums], ROW_WIDTH);
        let subtree = &mut self.subtree;
        subtree.parents = unfold_children(std::array::from_fn(|x| sums[x]), &subtree.lambda);
        (subtree.point, subtree.stage) = ([vector_point, lane_point].concat(), Stage::Idle);
    }
}

/// Returns the weighted sum of the summand of folded `rows` on the grid of their first `grid_bits`
/// variables. Each axis has the values at 0 and 1, and the leading coefficient.
fn sum_on_grid<P: Packed>(rows: &[P], weights: &[P], grid_bits: usize) -> Vec<Scalar> {
    const POINT_COST_NS: usize = 50;
    let point_count = 3usize.pow(grid_bits as u32);
    // The grid index of each row of a block, and the indexes of each subtraction that extends them.
    let (mut vertices, mut lines) = (vec![0], Vec::<[usize; 3]>::new());
    for stride in (0..grid_bits as u32).map(|axis| 3usize.pow(axis)) {
        vertices.extend(vertices.clone().iter().map(|index| index + stride));
        lines.extend(lines.clone().iter().map(|line| line.map(|x| x + stride)));
        lines.extend((0..stride).map(|index| [index, index + stride, index + 2 * stride]));
    }
    let rows = rows.as_chunks::<ROW_WIDTH>().0;
    let partial_sums = map_ranges(weights.len(), point_count * POINT_COST_NS, |blocks| {
        let mut grid = vec![[P::zero(); ROW_WIDTH]; point_count];
        let mut totals = vec![P::zero(); point_count];
        P::vectorize(
            #[inline(always)]
            || {
                for first_block in blocks.clone().step_by(MAX_PRODUCT_TERMS) {
                    let mut sums = vec![P::new_product_sum(); point_count];
                    for block in first_block..blocks.end.min(first_block + MAX_PRODUCT_TERMS) {
                        for (index, row) in vertices.iter().zip(&rows[block << grid_bits..]) {
                            grid[*index] = *row;
                        }
                        for line in &lines {
                            let [low, high, slope] =
                                (grid.get_disjoint_mut(*line)).expect("a line has distinct points");
                            for (column, value) in slope.iter_mut().enumerate() {
                                *value = high[column].sub(&low[column]);
                            }
                        }
                        for (sum, [p0, q0, p1, q1]) in sums.iter_mut().zip(&grid) {
                            let [summand] = P::sum_two_products_each([[p0], [q1], [p1], [q0]]);
                            P::add_product(sum, &summand, &weights[block]);
                        }
                    }
                    for (total, sum) in totals.iter_mut().zip(&sums) {
                        *total = total.add(&P::reduce_product_sum(sum));
                    }
                }
            },
        );
        totals
    });
    total_partial_sums(&partial_sums, point_count)
}
