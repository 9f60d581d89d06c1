//! Computes the nodes of the lowest levels of one segment from its columns.

use std::sync::Arc;

use tallyhouse_field::{
    Challenge, Field, Scalar, build_eq_table,
    packed::{LANE_COUNT, Packed},
};
use tallyhouse_proof::{multilinear::evaluate_eq_at_index, variables::LANE_BITS};

use super::{
    CHUNK_LENGTH,
    arithmetic::{NODE_WIDTH, ROW_WIDTH},
};
use crate::kernels::{
    circuit::{BATCH_LENGTH, Circuit, InputKind},
    graph::{Combination, Graph},
    grid::{Grid, Interpolator, extend_to_grid},
    integer::{BLOCK_LENGTH, Form, FormEvaluator, ProgramBuilder, sum_forms},
};

/// The number of rounds of a layer that a grid answers.
pub const GRID_ROUND_COUNT: usize = 2;
/// The CPU cycles of one sum of fractions in field arithmetic.
const FRACTION_SUM_CYCLES: usize = 160;
/// The CPU cycles per parent that a grid saves in field arithmetic.
const FIRST_ROUNDS_CYCLES: usize = 290;
/// Smaller segments do not repay the time to compile the forms of levels 1 and 2, or a grid.
const MIN_FORM_VECTORS: [usize; MAX_FORM_LEVEL] = [2 * CHUNK_LENGTH, 16 * CHUNK_LENGTH];
const MIN_GRID_CHUNKS: usize = 8;
/// Sums of fractions with more terms in the two forms are not tried in integer arithmetic.
const MAX_CHILD_TERMS: usize = 12;

/// Products of more leaves are too wide for integer arithmetic to gain.
const MAX_FORM_LEVEL: usize = 2;

/// The numerators or the denominators of a segment.
pub struct Side<'a> {
    graph: Arc<Graph<'a>>,
    circuit: Circuit,
    /// The value of the rows from `end` on.
    padding: Scalar,
    end: usize,
}

impl<'a> Side<'a> {
    pub fn new(graph: Arc<Graph<'a>>, combination: &Combination) -> Self {
        Self {
            circuit: Circuit::new(&graph, InputKind::Integer, combination),
            padding: graph.evaluate_padding(combination),
            end: graph.get_end(combination),
            graph,
        }
    }

    /// Returns the circuit's inputs on the vector in `slot`.
    fn build_forms(&self, builder: &mut ProgramBuilder<'a>, slot: usize) -> Vec<Form> {
        self.graph.build_forms(builder, &self.circuit.inputs, slot)
    }
}

/// A numerator and a denominator.
type Fraction = [Form; NODE_WIDTH];

fn add_fractions(
    builder: &mut ProgramBuilder,
    [p0, q0]: &Fraction,
    [p1, q1]: &Fraction,
) -> Fraction {
    let [mut p, mut q] = Fraction::default();
    p.add_product(builder, p0, q1);
    p.add_product(builder, p1, q0);
    q.add_product(builder, q0, q1);
    [p, q]
}

/// Returns log2 of the vectors below one row of `level` after the grid's rounds.
fn count_grid_slot_bits(level: usize) -> usize {
    level + 1 + GRID_ROUND_COUNT
}

pub struct FormSource<'a, P> {
    /// The index of the first vector among all leaves.
    pub start: usize,
    pub vector_bits: usize,
    /// The vectors from this one on, counted from `start`, all equal the padding.
    pub end: usize,
    sides: [Side<'a>; 2],
    /// The evaluator of each level that integer arithmetic computes faster than the level below.
    levels: Vec<FormEvaluator<'a, P>>,
}

impl<'a, P: Packed> FormSource<'a, P> {
    pub fn new(start: usize, vector_bits: usize, sides: [Side<'a>; 2]) -> Self {
        let mut builder = ProgramBuilder::new(0);
        let forms = sides
            .each_ref()
            .map(|side| side.build_forms(&mut builder, 0))
            .concat();
        let mut segment = Self {
            start,
            vector_bits,
            end: (sides[0].end.max(sides[1].end).div_ceil(LANE_COUNT)).min(1 << vector_bits),
            levels: vec![FormEvaluator::new(&builder, &forms)],
            sides,
        };
        let mut term_count: usize = forms.iter().map(|form| form.terms.len()).sum();
        for level in 1..=MAX_FORM_LEVEL {
            if segment.has_gates()
                || segment.end < MIN_FORM_VECTORS[level - 1]
                || term_count > MAX_CHILD_TERMS
            {
                break;
            }
            let mut builder = ProgramBuilder::new(level);
            let nodes = segment.build_nodes(&mut builder, level);
            let field_cycles = segment.estimate_cycles(level);
            segment.levels.push(FormEvaluator::new(&builder, &nodes[0]));
            if segment.estimate_cycles(level) > field_cycles {
                segment.levels.pop();
                break;
            }
            term_count = nodes[0].iter().map(|form| form.terms.len()).sum();
        }
        segment
    }

    fn has_gates(&self) -> bool {
        self.sides.iter().any(|side| !side.circuit.is_identity())
    }

    /// Returns the nodes of `level` above one group. The segment must have no gates.
    fn build_nodes(&self, builder: &mut ProgramBuilder<'a>, level: usize) -> Vec<Fraction> {
        let slots = 0..1 << builder.slot_bits();
        let build_leaf = |slot| {
            self.sides
                .each_ref()
                .map(|side| side.build_forms(builder, slot).swap_remove(0))
        };
        let mut nodes: Vec<_> = slots.map(build_leaf).collect();
        for _ in 0..level {
            nodes = nodes
                .chunks(2)
                .map(|pair| add_fractions(builder, &pair[0], &pair[1]))
                .collect();
        }
        nodes
    }

    pub fn get_padding(&self) -> [Scalar; NODE_WIDTH] {
        self.sides.each_ref().map(|side| side.padding)
    }

    /// Estimates the CPU cycles that one node of `level` takes.
    pub fn estimate_cycles(&self, level: usize) -> usize {
        let gate_cycles: usize = self
            .sides
            .iter()
            .map(|side| side.circuit.estimate_cycles())
            .sum();
        match self.levels.get(level) {
            Some(evaluator) => evaluator.estimate_cycles() + gate_cycles,
            None => 2 * self.estimate_cycles(level - 1) + FRACTION_SUM_CYCLES,
        }
    }

    /// Returns whether [`Self::fill_nodes`] can compute `level` up to node `end_node`.
    pub fn can_fill(&self, level: usize, end_node: usize) -> bool {
        level == 0 || (level < self.levels.len() && end_node << level <= 1 << self.vector_bits)
    }

    /// Computes consecutive nodes of `level`, from `first_node` of the segment.
    pub fn fill_nodes(&self, level: usize, first_node: usize, output: &mut [P]) {
        let mut cursor = self.levels[level].create_cursor();
        if !self.has_gates() {
            return cursor.evaluate(first_node, output);
        }
        let width = self.levels[0].count_forms();
        let mut inputs = vec![P::zero(); BLOCK_LENGTH * width];
        let mut circuits = self
            .sides
            .each_ref()
            .map(|side| side.circuit.create_evaluator());
        for (index, output) in output.chunks_mut(BLOCK_LENGTH * NODE_WIDTH).enumerate() {
            let inputs = &mut inputs[..output.len() / NODE_WIDTH * width];
            cursor.evaluate(first_node + index * BLOCK_LENGTH, inputs);
            let batches = inputs.chunks(BATCH_LENGTH * width);
            for (inputs, output) in batches.zip(output.chunks_mut(BATCH_LENGTH * NODE_WIDTH)) {
                let mut columns = 0..width;
                for (side, circuit) in circuits.iter_mut().enumerate() {
                    let wires = &mut circuit.wires[..self.sides[side].circuit.inputs.len()];
                    for (wire, column) in wires.iter_mut().zip(columns.by_ref()) {
                        for (value, row) in wire.iter_mut().zip(inputs.chunks(width)) {
                            *value = row[column];
                        }
                    }
                    let values = circuit.evaluate(output.len() / NODE_WIDTH);
                    for (node, value) in output.chunks_mut(NODE_WIDTH).zip(values) {
                        node[side] = *value;
                    }
                }
            }
        }
    }

    /// Returns the number of leading chunks of `level` whose first rounds a grid should answer.
    pub fn count_grid_chunks(&self, level: usize) -> usize {
        let chunk_vectors = CHUNK_LENGTH << level;
        let count = self
            .end
            .div_ceil(chunk_vectors)
            .min((1 << self.vector_bits) / chunk_vectors);
        if self.levels.len() <= level + 1 || count < MIN_GRID_CHUNKS {
            return 0;
        }
        // Both per parent: 9 grid points per 4 parents, or both children twice.
        let grid_cycles = 2 * self.estimate_cycles(level + 1) + self.estimate_cycles(level);
        let field_cycles = 4 * self.estimate_cycles(level) + FIRST_ROUNDS_CYCLES;
        if grid_cycles < field_cycles { count } else { 0 }
    }

    /// Returns the share of the grid chunks in the sum of the layer whose children are `level`.
    pub fn compute_grid(&self, level: usize, point: &[Scalar], lambda: &Challenge) -> Grid {
        let mut builder = ProgramBuilder::new(count_grid_slot_bits(level));
        let rows = self
            .build_nodes(&mut builder, level)
            .as_chunks::<2>()
            .0
            .to_vec();
        let rows = extend_to_grid(rows, &mut |low, high| {
            let mut slope = high.clone();
            for (form, low) in slope.as_flattened_mut().iter_mut().zip(low.as_flattened()) {
                form.add_scaled(&mut builder, -Scalar::ONE, low);
            }
            Some(vec![low.clone(), high.clone(), slope])
        });
        let parents = rows
            .iter()
            .flatten()
            .map(|[left, right]| add_fractions(&mut builder, left, right));
        let (numerators, denominators): (Vec<_>, Vec<_>) = parents.map(|[p, q]| (p, q)).unzip();

        let (vector_point, lane_point) = point.split_at(point.len() - LANE_BITS);
        let (local_point, high_point) = vector_point.split_at(self.vector_bits - level - 1);
        let group_point = [&local_point[GRID_ROUND_COUNT..], lane_point].concat();
        let group_count = (self.count_grid_chunks(level) * CHUNK_LENGTH) >> (GRID_ROUND_COUNT + 1);
        let sums = sum_forms::<P>(
            &builder,
            &[numerators, denominators].concat(),
            &group_point,
            group_count,
        );
        let weight = evaluate_eq_at_index(high_point, self.start >> self.vector_bits);
        let (p, q) = sums.split_at(sums.len() / 2);
        let values = p
            .iter()
            .zip(q)
            .map(|(p, q)| (p + q * lambda.value()) * weight);
        let interpolator = Interpolator::from_leading_coefficient();
        Grid::new(values.collect(), &interpolator, &point[..GRID_ROUND_COUNT])
    }

    /// Returns the evaluator of the rows of `level` with the grid's variables bound to `challenges`.
    pub fn compile_bound_rows(
        &self,
        level: usize,
        challenges: &[Challenge],
    ) -> FormEvaluator<'a, P> {
        let point: Vec<_> = challenges.iter().map(Challenge::value).collect();
        let mut builder = ProgramBuilder::new(count_grid_slot_bits(level));
        let mut bound = <[Form; ROW_WIDTH]>::default();
        for (row, weight) in self
            .build_nodes(&mut builder, level)
            .chunks(2)
            .zip(build_eq_table(&point))
        {
            for (bound, form) in bound.iter_mut().zip(row.as_flattened()) {
                bound.push_scaled(weight, form);
            }
        }
        FormEvaluator::new(&builder, &bound)
    }
}
