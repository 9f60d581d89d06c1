//! Straight-line programs over integer registers with known bounds.

use std::collections::HashMap;

use tallyhouse_field::packed::{LANE_COUNT, Packed};

use super::column::SourceKey;
use super::{BLOCK_LENGTH, Block, Bounds, ColumnSource};

/// An integer function of a group, defined by the [`ProgramBuilder`] that returned it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Register(usize);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Operator {
    Add,
    Subtract,
    Multiply,
    /// Both operands fit `i32`, which saves six of seven instructions on AVX2.
    MultiplyNarrow,
    ShiftRight,
    And,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Definition {
    /// The block at `index` among those that `source` loads.
    Load {
        source: usize,
        index: usize,
    },
    Constant(i64),
    Operation(Operator, Register, Register),
}

/// Defines registers, sharing equal ones. An operation returns `None` if its result may overflow.
pub struct ProgramBuilder<'a> {
    slot_bits: usize,
    sources: Vec<ColumnSource<'a>>,
    source_by_key: HashMap<SourceKey, usize>,
    registers: Vec<(Definition, Bounds)>,
    register_by_definition: HashMap<Definition, Register>,
}

impl<'a> ProgramBuilder<'a> {
    /// Starts a program over groups of `2^slot_bits` vectors.
    pub fn new(slot_bits: usize) -> Self {
        Self {
            slot_bits,
            sources: Vec::new(),
            source_by_key: HashMap::new(),
            registers: Vec::new(),
            register_by_definition: HashMap::new(),
        }
    }

    pub fn slot_bits(&self) -> usize {
        self.slot_bits
    }

    pub fn get_bounds(&self, register: Register) -> Bounds {
        self.registers[register.0].1
    }

    pub fn load(&mut self, column: &ColumnSource<'a>, limb: usize, slot: usize) -> Register {
        let entry = self.source_by_key.entry(column.get_key());
        let source = *entry.or_insert_with(|| {
            self.sources.push(*column);
            self.sources.len() - 1
        });
        let index = limb << self.slot_bits | slot;
        self.define(
            Definition::Load { source, index },
            column.get_limb_bounds(limb),
        )
    }

    /// `value` must fit a register.
    pub fn add_constant(&mut self, value: i64) -> Register {
        let (min, max) = (value, value);
        self.define(Definition::Constant(value), Bounds { min, max })
    }

    pub fn add(&mut self, left: Register, right: Register) -> Option<Register> {
        let bounds = self.get_bounds(left).add(self.get_bounds(right))?;
        Some(self.define_commutative(Operator::Add, 0, [left, right], bounds))
    }

    pub fn subtract(&mut self, left: Register, right: Register) -> Option<Register> {
        let bounds = self.get_bounds(left).subtract(self.get_bounds(right))?;
        Some(self.define(
            Definition::Operation(Operator::Subtract, left, right),
            bounds,
        ))
    }

    pub fn multiply(&mut self, left: Register, right: Register) -> Option<Register> {
        let bounds = self.get_bounds(left).multiply(self.get_bounds(right))?;
        let is_narrow = |register| self.get_bounds(register).count_bits() < i32::BITS;
        let operator = match is_narrow(left) && is_narrow(right) {
            true => Operator::MultiplyNarrow,
            false => Operator::Multiply,
        };
        Some(self.define_commutative(operator, 1, [left, right], bounds))
    }

    /// Returns `[low, high]` with `register = low + high * 2^bits`.
    pub fn split(&mut self, register: Register, bits: u32) -> [Register; 2] {
        let Bounds { min, max } = self.get_bounds(register);
        let mask = (1 << bits) - 1;
        [
            (Operator::And, mask, 0, mask),
            (Operator::ShiftRight, bits.into(), min >> bits, max >> bits),
        ]
        .map(|(operator, operand, min, max)| {
            let operand = self.add_constant(operand);
            self.define(
                Definition::Operation(operator, register, operand),
                Bounds { min, max },
            )
        })
    }

    fn define_commutative(
        &mut self,
        operator: Operator,
        identity: i64,
        mut operands: [Register; 2],
        bounds: Bounds,
    ) -> Register {
        operands.sort();
        let is_identity = |operand| self.get_bounds(operand).get_constant() == Some(identity);
        match operands {
            [left, right] if is_identity(left) => right,
            [left, right] if is_identity(right) => left,
            [left, right] => self.define(Definition::Operation(operator, left, right), bounds),
        }
    }

    fn define(&mut self, definition: Definition, bounds: Bounds) -> Register {
        let definition = bounds
            .get_constant()
            .map_or(definition, Definition::Constant);
        *(self.register_by_definition.entry(definition)).or_insert_with(|| {
            self.registers.push((definition, bounds));
            Register(self.registers.len() - 1)
        })
    }

    /// Returns the steps that `outputs` need, depth first, so that few registers are live at a time.
    fn schedule_steps(&self, outputs: &[Register]) -> Vec<Step> {
        let mut is_scheduled = vec![false; self.registers.len()];
        let mut steps = Vec::new();
        for output in outputs {
            let mut pending = vec![output.0];
            while let Some(&index) = pending.last() {
                match self.registers[index].0 {
                    Definition::Operation(_, left, _) if !is_scheduled[left.0] => {
                        pending.push(left.0)
                    }
                    Definition::Operation(_, _, right) if !is_scheduled[right.0] => {
                        pending.push(right.0)
                    }
                    _ => {
                        if !std::mem::replace(&mut is_scheduled[index], true) {
                            steps.push(Step::Define(index));
                        }
                        pending.pop();
                    }
                }
            }
            steps.push(Step::Emit(output.0));
        }
        steps
    }

    /// Returns a program that computes `outputs`, and the index of the block that holds each.
    pub fn compile(&self, outputs: &[Register]) -> (Program<'a>, Vec<usize>) {
        self.compile_steps(outputs, true)
    }

    /// Returns a program for [`Program::stream_outputs`]. It needs fewer blocks.
    pub fn compile_stream(&self, outputs: &[Register]) -> Program<'a> {
        self.compile_steps(outputs, false).0
    }

    fn compile_steps(
        &self,
        outputs: &[Register],
        keeps_outputs: bool,
    ) -> (Program<'a>, Vec<usize>) {
        let steps = self.schedule_steps(outputs);
        let list_operands = |step: &Step| match *step {
            Step::Emit(index) => [Some(index), None],
            Step::Define(index) => match self.registers[index].0 {
                Definition::Operation(_, left, right) => {
                    [Some(left.0), (left != right).then_some(right.0)]
                }
                _ => [None; 2],
            },
        };
        // The last step that reads each register.
        let mut last_uses = vec![None; self.registers.len()];
        for (position, step) in steps.iter().enumerate() {
            (list_operands(step).into_iter().flatten()).for_each(|x| last_uses[x] = Some(position));
        }
        for output in outputs.iter().filter(|_| keeps_outputs) {
            last_uses[output.0] = None;
        }
        let mut program = Program {
            slot_bits: self.slot_bits,
            ..Program::default()
        };
        let mut source_blocks = vec![None; self.sources.len()];
        let mut blocks = vec![0; self.registers.len()];
        let mut free_blocks = Vec::new();
        for (position, step) in steps.iter().enumerate() {
            for operand in list_operands(step).into_iter().flatten() {
                let is_constant = matches!(self.registers[operand].0, Definition::Constant(_));
                if last_uses[operand] == Some(position) && !is_constant {
                    free_blocks.push(blocks[operand]);
                }
            }
            let index = match *step {
                Step::Define(index) => index,
                Step::Emit(index) => {
                    program
                        .outputs
                        .push((program.instructions.len(), blocks[index]));
                    continue;
                }
            };
            blocks[index] = match self.registers[index].0 {
                Definition::Load { source, index } => {
                    let add_source = || program.add_source(self.sources[source]);
                    *source_blocks[source].get_or_insert_with(add_source) + index
                }
                Definition::Constant(value) => {
                    program.constants.push((program.block_count, value));
                    program.allocate_blocks(1)
                }
                Definition::Operation(operator, left, right) => {
                    let target = (free_blocks.pop()).unwrap_or_else(|| program.allocate_blocks(1));
                    let instruction = (operator, [target, blocks[left.0], blocks[right.0]]);
                    program.instructions.push(instruction);
                    target
                }
            };
        }
        let output_blocks = outputs.iter().map(|output| blocks[output.0]).collect();
        (program, output_blocks)
    }
}

/// Both variants hold the index of a register.
enum Step {
    Define(usize),
    Emit(usize),
}

/// Registers assigned to blocks, which are reused so that they stay in the first-level cache.
#[derive(Default)]
pub struct Program<'a> {
    slot_bits: usize,
    block_count: usize,
    /// Each source with its first block.
    sources: Vec<(usize, ColumnSource<'a>)>,
    constants: Vec<(usize, i64)>,
    /// The target block and the two operand blocks.
    instructions: Vec<(Operator, [usize; 3])>,
    /// For each output, the number of instructions that precede it, and its block.
    outputs: Vec<(usize, usize)>,
}

impl<'a> Program<'a> {
    fn allocate_blocks(&mut self, count: usize) -> usize {
        self.block_count += count;
        self.block_count - count
    }

    fn add_source(&mut self, source: ColumnSource<'a>) -> usize {
        self.sources.push((self.block_count, source));
        self.allocate_blocks(source.limb_count() << self.slot_bits)
    }

    /// Returns the number of blocks that one run writes.
    pub fn count_operations(&self) -> usize {
        let limb_count: usize = self
            .sources
            .iter()
            .map(|(_, source)| source.limb_count())
            .sum();
        (limb_count << self.slot_bits) + self.instructions.len()
    }

    pub fn create_blocks(&self) -> Vec<Block> {
        let mut blocks = vec![Block::splat(0); self.block_count];
        for (block, value) in &self.constants {
            blocks[*block] = Block::splat(*value);
        }
        blocks
    }

    /// Evaluates `group_count` groups, at most [`BLOCK_LENGTH`], into the result of
    /// [`Self::create_blocks`].
    pub fn run<P: Packed>(&self, first_group: usize, group_count: usize, blocks: &mut [Block]) {
        P::vectorize(
            #[inline(always)]
            || {
                self.stream_outputs(
                    first_group,
                    group_count,
                    blocks,
                    #[inline(always)]
                    |_, _| {},
                )
            },
        );
    }

    /// As [`Self::run`], and calls `visit` with the index and the block of each output as soon as
    /// it is known.
    #[inline(always)]
    pub fn stream_outputs(
        &self,
        first_group: usize,
        group_count: usize,
        blocks: &mut [Block],
        mut visit: impl FnMut(usize, &Block),
    ) {
        let group_rows = LANE_COUNT << self.slot_bits;
        let rows = first_group * group_rows..(first_group + group_count) * group_rows;
        for (first, source) in &self.sources {
            let blocks = &mut blocks[*first..][..source.limb_count() << self.slot_bits];
            source.load_rows(rows.clone(), self.slot_bits, blocks);
        }
        let mut start = 0;
        for (index, &(end, block)) in self.outputs.iter().enumerate() {
            for (operator, indexes) in &self.instructions[start..end] {
                // Groups past `group_count` hold stale values, which may overflow.
                match operator {
                    Operator::Add => apply(blocks, *indexes, i64::wrapping_add),
                    Operator::Subtract => apply(blocks, *indexes, i64::wrapping_sub),
                    Operator::Multiply => apply(blocks, *indexes, i64::wrapping_mul),
                    Operator::MultiplyNarrow => apply(blocks, *indexes, |x, y| {
                        i64::from(x as i32) * i64::from(y as i32)
                    }),
                    Operator::ShiftRight => apply(blocks, *indexes, |x, y| x >> (y & 63)),
                    Operator::And => apply(blocks, *indexes, |x, y| x & y),
                }
            }
            visit(index, &blocks[block]);
            start = end;
        }
    }
}

#[inline(always)]
fn apply(
    blocks: &mut [Block],
    [target, left, right]: [usize; 3],
    operate: impl Fn(i64, i64) -> i64,
) {
    assert!(target < blocks.len() && left < blocks.len() && right < blocks.len());
    for group in 0..BLOCK_LENGTH {
        let mut lanes = blocks[left].0[group];
        for (lane, operand) in lanes.iter_mut().zip(&blocks[right].0[group]) {
            *lane = operate(*lane, *operand);
        }
        blocks[target].0[group] = lanes;
    }
}
