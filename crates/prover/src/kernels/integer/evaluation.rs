//! Evaluates forms on every group, or sums them with `eq` weights.

use std::collections::HashMap;

use tallyhouse_field::{
    Field, Scalar, ScalarExt,
    packed::{LANE_COUNT, MAX_SMALL_TERMS, Packed, SmallTerm},
    prefetch,
};
use tallyhouse_proof::{multilinear::sum_eq_below, variables::LANE_BITS};

use super::{BLOCK_LENGTH, Block, Bounds, Form, ProgramBuilder, Register, program::Program};
use crate::kernels::{
    packed_slices::{add_weighted, build_lane_weights, build_weight_table, total_partial_sums},
    parallel::map_ranges,
};

/// log2 of the groups that [`sum_forms`] accumulates before it reduces.
const SPAN_BITS: usize = 8;
const _: () = assert!(1 << SPAN_BITS < MAX_SMALL_TERMS);

/// The number of groups whose forms are evaluated together, to hide their latency.
const INTERLEAVED_SUMS: usize = 2;

/// The values of a register minus `offset` are non-negative and below `2^bits`.
#[derive(Clone, Copy)]
struct UnsignedRange {
    offset: i64,
    bits: u32,
}

impl UnsignedRange {
    fn new(bounds: Bounds) -> Self {
        let offset = bounds.min.min(0);
        let bits = i64::BITS - (bounds.max - offset).leading_zeros();
        Self { offset, bits }
    }

    #[inline(always)]
    fn create_term<'a, P: Packed>(
        self,
        factor: &'a P,
        values: &[i64; LANE_COUNT],
    ) -> SmallTerm<'a, P> {
        let offsets = [self.offset as u64; LANE_COUNT];
        SmallTerm {
            factor,
            integers: P::subtract_integers(bytemuck::cast(*values), offsets),
            bits: self.bits,
        }
    }
}

#[derive(Clone, Copy)]
struct Operand {
    block: usize,
    range: UnsignedRange,
}

/// Compiles the program of `forms`, and returns the operand of each of their terms in order.
fn compile_forms<'a>(builder: &ProgramBuilder<'a>, forms: &[Form]) -> (Program<'a>, Vec<Operand>) {
    let terms = forms.iter().flat_map(|form| &form.terms);
    let registers: Vec<_> = terms.map(|(_, register)| *register).collect();
    let (program, blocks) = builder.compile(&registers);
    let operands = registers
        .iter()
        .zip(blocks)
        .map(|(register, block)| Operand {
            block,
            range: UnsignedRange::new(builder.get_bounds(*register)),
        });
    (program, operands.collect())
}

/// A [`Form`] in packed arithmetic.
struct PackedForm<P> {
    /// Multiplied by the small scale, like the coefficients, unless there are no terms.
    constant: P,
    coefficients: Vec<P>,
    operands: Vec<Operand>,
}

impl<P: Packed> PackedForm<P> {
    fn new(form: &Form, operands: Vec<Operand>) -> Self {
        let scale = if operands.is_empty() {
            Scalar::ONE
        } else {
            P::get_small_scale()
        };
        let mut constant = form.constant;
        for ((coefficient, _), operand) in form.terms.iter().zip(&operands) {
            if operand.range.offset != 0 {
                constant += coefficient * Scalar::from_i64(operand.range.offset);
            }
        }
        let pack = |value: &Scalar| P::broadcast(value * scale);
        Self {
            constant: pack(&constant),
            coefficients: form
                .terms
                .iter()
                .map(|(coefficient, _)| pack(coefficient))
                .collect(),
            operands,
        }
    }

    /// Writes the value on each group of `blocks` to `column` of the rows of `output`.
    #[inline(always)]
    fn evaluate(&self, blocks: &[Block], output: &mut [P], width: usize, column: usize) {
        if self.operands.is_empty() {
            for row in output.chunks_exact_mut(width) {
                row[column] = self.constant;
            }
        }
        let coefficients = self.coefficients.chunks(MAX_SMALL_TERMS - 1);
        let batches = coefficients.zip(self.operands.chunks(MAX_SMALL_TERMS - 1));
        for (batch, (coefficients, operands)) in batches.enumerate() {
            let constant = if batch == 0 {
                &self.constant
            } else {
                &P::zero()
            };
            let steps = (0..BLOCK_LENGTH).step_by(INTERLEAVED_SUMS);
            for (group, rows) in steps.zip(output.chunks_mut(INTERLEAVED_SUMS * width)) {
                let values = P::sum_small_products(
                    [constant; INTERLEAVED_SUMS],
                    coefficients.iter().zip(operands),
                    #[inline(always)]
                    |(coefficient, operand), index| {
                        let values = &blocks[operand.block].0[(group + index) % BLOCK_LENGTH];
                        operand.range.create_term(coefficient, values)
                    },
                );
                for (index, value) in values.iter().enumerate() {
                    prefetch(rows, (BLOCK_LENGTH + index) * width + column, 1);
                    if let Some(target) = rows.get_mut(index * width + column) {
                        *target = if batch == 0 {
                            *value
                        } else {
                            value.add(target)
                        };
                    }
                }
            }
        }
    }
}

/// Evaluates a list of forms, giving one row of values per group.
pub struct FormEvaluator<'a, P> {
    program: Program<'a>,
    forms: Vec<PackedForm<P>>,
}

/// One thread's working state of a [`FormEvaluator`].
pub struct FormCursor<'b, 'a, P> {
    program: &'b Program<'a>,
    blocks: Vec<Block>,
    forms: &'b [PackedForm<P>],
}

impl<'a, P: Packed> FormEvaluator<'a, P> {
    pub fn new(builder: &ProgramBuilder<'a>, forms: &[Form]) -> Self {
        let (program, operands) = compile_forms(builder, forms);
        let mut operands = operands.into_iter();
        let pack =
            |form: &Form| PackedForm::new(form, operands.by_ref().take(form.terms.len()).collect());
        let forms = forms.iter().map(pack).collect();
        Self { program, forms }
    }

    pub fn count_forms(&self) -> usize {
        self.forms.len()
    }

    /// Estimates the CPU cycles that one group takes.
    pub fn estimate_cycles(&self) -> usize {
        let form_cycles = self.forms.iter().map(|form| match form.operands.len() {
            0 => 5,
            term_count => 20 + 6 * term_count,
        });
        self.program.count_operations() + form_cycles.sum::<usize>()
    }

    pub fn create_cursor(&self) -> FormCursor<'_, 'a, P> {
        FormCursor {
            program: &self.program,
            blocks: self.program.create_blocks(),
            forms: &self.forms,
        }
    }
}

impl<P: Packed> FormCursor<'_, '_, P> {
    /// Fills `output` with the rows of the groups from `first_group` on.
    pub fn evaluate(&mut self, first_group: usize, output: &mut [P]) {
        let width = self.forms.len();
        P::vectorize(
            #[inline(always)]
            || {
                for (index, output) in output.chunks_mut(BLOCK_LENGTH * width).enumerate() {
                    let first_group = first_group + index * BLOCK_LENGTH;
                    self.program
                        .run::<P>(first_group, output.len() / width, &mut self.blocks);
                    for (column, form) in self.forms.iter().enumerate() {
                        form.evaluate(&self.blocks, output, width, column);
                    }
                }
            },
        );
    }
}

/// Returns, for each of `forms`, its sum over all lanes of the first `group_count` groups, weighted
/// by `eq(point, ..)`. `point` has the coordinates of the group index, and then those of the lane.
pub fn sum_forms<P: Packed>(
    builder: &ProgramBuilder,
    forms: &[Form],
    point: &[Scalar],
    group_count: usize,
) -> Vec<Scalar> {
    let mut index_by_register = HashMap::<Register, usize>::new();
    let mut registers = Vec::new();
    for (_, register) in forms.iter().flat_map(|form| &form.terms) {
        index_by_register.entry(*register).or_insert_with(|| {
            registers.push(*register);
            registers.len() - 1
        });
    }
    let program = builder.compile_stream(&registers);
    let ranges = Vec::from_iter(
        registers
            .iter()
            .map(|x| UnsignedRange::new(builder.get_bounds(*x))),
    );

    let (group_point, lane_point) = point.split_at(point.len() - LANE_BITS);
    let (inner_point, outer_point) = group_point.split_at(group_point.len().min(SPAN_BITS));
    let inner = build_weight_table(inner_point, P::broadcast(P::get_small_scale()));
    let outer = build_weight_table(outer_point, build_lane_weights::<P>(lane_point));
    let span_cost_ns = inner.len() * (program.count_operations() + 6 * ranges.len()) / 3;
    let partial_sums = map_ranges(group_count.div_ceil(inner.len()), span_cost_ns, |spans| {
        let mut blocks = program.create_blocks();
        let mut totals = vec![P::zero(); ranges.len()];
        for span in spans {
            let first_group = span * inner.len();
            let weights = &inner[..inner.len().min(group_count - first_group)];
            let sums = sum_span(&program, &ranges, first_group, weights, &mut blocks);
            add_weighted(&mut totals, &outer[span], &sums);
        }
        totals
    });

    let total_weight = sum_eq_below(group_point, group_count);
    let mut sums = total_partial_sums(&partial_sums, ranges.len());
    for (sum, range) in sums.iter_mut().zip(&ranges) {
        *sum += total_weight * Scalar::from_i64(range.offset);
    }
    let sum_form = |form: &Form| {
        let terms = form.terms.iter();
        terms.fold(
            form.constant * total_weight,
            |total, (coefficient, register)| {
                total + coefficient * sums[index_by_register[register]]
            },
        )
    };
    forms.iter().map(sum_form).collect()
}

/// Returns the weighted sum of each output of `program` minus its offset, over one group per weight.
fn sum_span<P: Packed>(
    program: &Program,
    ranges: &[UnsignedRange],
    first_group: usize,
    weights: &[P],
    blocks: &mut [Block],
) -> Vec<P> {
    P::vectorize(
        #[inline(always)]
        || {
            let mut sums = vec![P::new_small_sum(&P::zero()); ranges.len()];
            for (index, weights) in weights.chunks(BLOCK_LENGTH).enumerate() {
                program.stream_outputs(
                    first_group + index * BLOCK_LENGTH,
                    weights.len(),
                    blocks,
                    #[inline(always)]
                    |output, block| {
                        let range = ranges[output];
                        P::add_small_products(
                            &mut sums[output],
                            weights.iter().zip(&block.0),
                            #[inline(always)]
                            |(weight, values)| range.create_term(weight, values),
                        );
                    },
                );
            }
            let mut values = Vec::with_capacity(sums.len());
            for sum in &sums {
                values.push(P::reduce_small_sum(sum));
            }
            values
        },
    )
}
