//! The evaluation of validated expressions over batches of rows, one operator at a time.
//!
//! Equal subexpressions are evaluated once. Each operator uses 64 bits if the batch's own values allow
//! it, since those are usually far narrower than their types.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use foldhash::HashMap;
use tallyhouse_plan::{
    Expr, StepFunction,
    noise::{hash_weighted_sum, list_row_key_coefficients},
};
use tallyhouse_primitives::{I256, IntSlice, IntVector, match_int_slice};
use tallyhouse_schema::{ColumnIndex, ColumnLayout, Encoding, Layout, VectorIndex};
use tallyhouse_storage::{StorageError, UnitReader, find_bounds};

/// The intermediate values of this many rows stay in the processor's cache.
pub(crate) const BATCH_ROW_COUNT: usize = 512;
/// The sum or difference of two values of this many bits fits an `i64`.
const MAX_NARROW_BITS: u32 = 62;
/// A step function with more steps is evaluated by binary search.
const MAX_COMPARED_STEPS: usize = 8;

/// A step function whose starts span at most this many inputs is evaluated by a table.
const MAX_TABLED_INPUTS: u64 = 1 << 16;

/// Evaluates `$body` with the vector instructions of the processor. Its loops must be inlined.
macro_rules! vectorize {
    ($body:expr) => {
        tallyhouse_field::Backend::default().vectorize(
            #[inline(always)]
            || $body,
        )
    };
}
pub(crate) use vectorize;

/// The values of an expression in consecutive rows.
pub(crate) struct Values {
    /// Every magnitude is below 2 to this power.
    pub bit_count: u32,
    pub array: ValueArray,
}

/// It is narrow if [`Values::bit_count`] is at most [`MAX_NARROW_BITS`].
pub(crate) enum ValueArray {
    Narrow(Vec<i64>),
    Wide(Vec<I256>),
}

/// The index of an operation in a [`Program`].
pub(crate) type Register = usize;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Operator {
    Add,
    Subtract,
    Multiply,
    FloorDivide,
    Remainder,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Operation<'a> {
    Constant(i128),
    Vector(VectorIndex),
    Column(ColumnIndex),
    IsNonZero(Register),
    Binary(Operator, Register, Register),
    Step(Register, &'a StepFunction),
    RowKey(Vec<Register>),
}

/// A step function of narrow inputs whose values are narrow too.
struct NarrowSteps {
    starts: Vec<i64>,
    values: Vec<i64>,
    /// Empty, or the index of the value of each input from the one before the first start to the last start.
    table: Vec<u32>,
}

/// Some registers of a program, with all that they depend on.
pub(crate) struct RegisterSelection {
    is_selected: Vec<bool>,
    pub vectors: Vec<VectorIndex>,
}

/// Expressions over one table, as distinct operations of which each reads only earlier ones.
pub(crate) struct Program<'a> {
    table: &'a Layout,
    operations: Vec<Operation<'a>>,
    registers: HashMap<Operation<'a>, Register>,
    narrow_steps: HashMap<Register, NarrowSteps>,
}

impl Values {
    fn from_narrow(values: Vec<i64>) -> Self {
        let magnitudes = vectorize!(values.iter().fold(0, |all, x| all | x.unsigned_abs()));
        let bit_count = u64::BITS - magnitudes.leading_zeros();
        let array = match bit_count <= MAX_NARROW_BITS {
            true => ValueArray::Narrow(values),
            false => ValueArray::Wide(values.into_iter().map(I256::from).collect()),
        };
        Self { bit_count, array }
    }

    fn from_wide(values: Vec<I256>) -> Self {
        let magnitudes = (values.iter()).fold(I256::ZERO, |all, x| all | x.wrapping_abs());
        let bit_count = I256::BITS - magnitudes.leading_zeros();
        let array = match bit_count <= MAX_NARROW_BITS {
            true => ValueArray::Narrow(values.into_iter().map(I256::as_i64).collect()),
            false => ValueArray::Wide(values),
        };
        Self { bit_count, array }
    }

    /// Returns the weighted sum of `terms` in `row_count` rows.
    fn from_terms(terms: &[(IntSlice<'_>, i128)], row_count: usize) -> Self {
        fn add_term<S, T: Copy + Into<I256>>(
            sums: &mut [S],
            term: &[T],
            add: impl Fn(&mut S, I256),
        ) {
            vectorize!(for (sum, x) in sums.iter_mut().zip(term) {
                add(sum, (*x).into());
            });
        }
        let mut magnitude = I256::ZERO;
        let terms = &Vec::from_iter(terms.iter().filter(|(term, weight)| {
            let (min, max) = find_bounds(*term);
            magnitude += min.abs().max(max.abs()) * weight;
            min != 0 || max != 0
        }));
        if magnitude <= I256::from(i64::MAX) {
            let mut sums = vec![0i64; row_count];
            for (term, weight) in terms {
                let add = |sum: &mut i64, x: I256| {
                    *sum = sum.wrapping_add(x.as_i64().wrapping_mul(*weight as i64));
                };
                match_int_slice!(*term, term => add_term(&mut sums, term, add));
            }
            return Self::from_narrow(sums);
        }
        let mut sums = vec![I256::ZERO; row_count];
        for (term, weight) in terms {
            let add =
                |sum: &mut I256, x: I256| *sum = sum.wrapping_add(x.wrapping_mul((*weight).into()));
            match_int_slice!(*term, term => add_term(&mut sums, term, add));
        }
        Self::from_wide(sums)
    }

    pub fn from_slice(values: IntSlice<'_>) -> Self {
        Self::from_terms(&[(values, 1)], values.len())
    }

    /// Returns the [`Expr::Value`] of `column`.
    pub fn read_column<'a>(
        column: &ColumnLayout,
        get_vector: impl Fn(VectorIndex) -> IntSlice<'a>,
        rows: Range<usize>,
    ) -> Self {
        let read_vector = |vector| get_vector(vector).slice(rows.clone());
        let terms = match &column.encoding {
            Encoding::Code(vector) | Encoding::Text(vector) => vec![(read_vector(*vector), 1)],
            Encoding::Digits(digits) => {
                Vec::from_iter(digits.iter().map(|x| (read_vector(x.vector), x.weight)))
            }
        };
        Self::from_terms(&terms, rows.len())
    }

    pub fn as_slice(&self) -> IntSlice<'_> {
        match &self.array {
            ValueArray::Narrow(values) => IntSlice::I64(values),
            ValueArray::Wide(values) => IntSlice::Wide(values),
        }
    }

    /// Calls `update` with each item of `outputs` and the value of its row.
    #[inline]
    pub fn update_each<T>(
        &self,
        outputs: impl IntoIterator<Item = T>,
        mut update: impl FnMut(T, I256),
    ) {
        let outputs = outputs.into_iter();
        match &self.array {
            ValueArray::Narrow(values) => {
                vectorize!(for (output, x) in outputs.zip(values) {
                    update(output, (*x).into());
                });
            }
            ValueArray::Wide(values) => outputs
                .zip(values)
                .for_each(|(output, x)| update(output, *x)),
        }
    }

    fn to_wide(&self) -> Cow<'_, [I256]> {
        match &self.array {
            ValueArray::Narrow(values) => values.iter().copied().map(I256::from).collect(),
            ValueArray::Wide(values) => Cow::Borrowed(values),
        }
    }

    fn combine_with(&self, operator: Operator, other: &Self) -> Self {
        fn combine<T: Copy>(left: &[T], right: &[T], operate: impl Fn(T, T) -> T) -> Vec<T> {
            let mut outputs = left.to_vec();
            vectorize!(for (x, y) in outputs.iter_mut().zip(right) {
                *x = operate(*x, *y);
            });
            outputs
        }
        macro_rules! apply_operator {
            ($type:ty, $left:expr, $right:expr) => {
                match operator {
                    Operator::Add => combine($left, $right, <$type>::wrapping_add),
                    Operator::Subtract => combine($left, $right, <$type>::wrapping_sub),
                    Operator::Multiply => combine($left, $right, <$type>::wrapping_mul),
                    Operator::FloorDivide => combine($left, $right, <$type>::div_euclid),
                    Operator::Remainder => combine($left, $right, <$type>::rem_euclid),
                }
            };
        }
        let is_product = operator == Operator::Multiply;
        // Sums often share a condition that few batches pass, such as a time of exactly midnight.
        if is_product && self.bit_count.min(other.bit_count) == 0 {
            return Self::from_narrow(vec![0; self.as_slice().len()]);
        }
        match (&self.array, &other.array) {
            (ValueArray::Narrow(left), ValueArray::Narrow(right))
                if !is_product || self.bit_count + other.bit_count < i64::BITS =>
            {
                Self::from_narrow(apply_operator!(i64, left, right))
            }
            _ => Self::from_wide(apply_operator!(I256, &self.to_wide(), &other.to_wide())),
        }
    }
}

impl NarrowSteps {
    fn new(function: &StepFunction) -> Option<Self> {
        let limit = I256::ONE << MAX_NARROW_BITS;
        let narrow_value = |x: i128| (I256::from(x).abs() < limit).then_some(x as i64);
        let starts = function.iter_steps().map(|(x, _)| x.clamp(-limit, limit));
        let (starts, mut table) = (Vec::from_iter(starts.map(I256::as_i64)), Vec::new());
        if let [first, .., last] = starts[..]
            && starts.len() > MAX_COMPARED_STEPS
            && last.abs_diff(first) <= MAX_TABLED_INPUTS
        {
            table.extend(
                (first - 1..=last).map(|x| starts.partition_point(|start| *start <= x) as u32),
            );
        }
        let values = function.iter_values().map(narrow_value);
        Some(Self {
            starts,
            values: values.collect::<Option<_>>()?,
            table,
        })
    }

    fn evaluate_inputs(&self, inputs: &[i64]) -> Vec<i64> {
        let Self {
            starts,
            values,
            table,
        } = self;
        if !table.is_empty() {
            let (first, last) = (starts[0] - 1, starts[starts.len() - 1]);
            let look_up = |x: &i64| {
                values[table[(*x).min(last).max(first).abs_diff(first) as usize] as usize]
            };
            return inputs.iter().map(look_up).collect();
        }
        if starts.len() > MAX_COMPARED_STEPS {
            let look_up = |x: &i64| values[starts.partition_point(|start| start <= x)];
            return inputs.iter().map(look_up).collect();
        }
        let mut outputs = vec![values[0]; inputs.len()];
        vectorize!(for (start, pair) in starts.iter().zip(values.windows(2)) {
            for (output, input) in outputs.iter_mut().zip(inputs) {
                *output = if input < start { *output } else { pair[1] };
            }
        });
        outputs
    }
}

impl RegisterSelection {
    /// Returns all rows of the selected vectors of `unit`.
    pub fn read_vectors(
        &self,
        unit: &UnitReader,
    ) -> Result<BTreeMap<VectorIndex, IntVector>, StorageError> {
        (self
            .vectors
            .iter()
            .map(|x| Ok((*x, unit.read_dense_vector(*x)?))))
        .collect()
    }
}

impl<'a> Program<'a> {
    pub fn new(table: &'a Layout) -> Self {
        Self {
            table,
            operations: Vec::new(),
            registers: HashMap::default(),
            narrow_steps: HashMap::default(),
        }
    }

    fn add_operation(&mut self, operation: Operation<'a>) -> Register {
        *(self.registers.entry(operation)).or_insert_with_key(|operation| {
            let register = self.operations.len();
            if let Operation::Step(_, function) = operation {
                (self.narrow_steps).extend(NarrowSteps::new(function).map(|x| (register, x)));
            }
            self.operations.push(operation.clone());
            register
        })
    }

    pub fn add_vector(&mut self, vector: VectorIndex) -> Register {
        self.add_operation(Operation::Vector(vector))
    }

    /// Returns the register of the column's [`Expr::Value`].
    pub fn add_value(&mut self, column: ColumnIndex) -> Register {
        self.add_operation(Operation::Column(column))
    }

    /// Returns the register of the column's [`Expr::IsValid`].
    pub fn add_validity(&mut self, column: ColumnIndex) -> Register {
        let column = &self.table.columns()[usize::from(column)];
        let operation = match (&column.encoding, &column.validity) {
            (Encoding::Code(vector), _) | (_, Some(vector)) => {
                Operation::IsNonZero(self.add_vector(*vector))
            }
            _ => Operation::Constant(1),
        };
        self.add_operation(operation)
    }

    /// Returns the register that will have [`Expr::evaluate`] of each row.
    pub fn add_expression(&mut self, expression: &'a Expr) -> Register {
        let operands = expression.list_operands().into_iter();
        let operands = Vec::from_iter(operands.map(|x| self.add_expression(x)));
        let combine = |operator| Operation::Binary(operator, operands[0], operands[1]);
        let operation = match expression {
            Expr::Constant(value) => Operation::Constant(*value),
            Expr::RowSample(_) => Operation::Constant(1),
            Expr::Value(column) => return self.add_value(*column),
            Expr::IsValid(column) => return self.add_validity(*column),
            Expr::Add(..) => combine(Operator::Add),
            Expr::Subtract(..) => combine(Operator::Subtract),
            Expr::Multiply(..) => combine(Operator::Multiply),
            Expr::FloorDivide(..) => combine(Operator::FloorDivide),
            Expr::Remainder(_, divisor) => {
                let divisor = self.add_operation(Operation::Constant(*divisor));
                Operation::Binary(Operator::Remainder, operands[0], divisor)
            }
            Expr::Not(_) => {
                let one = self.add_operation(Operation::Constant(1));
                Operation::Binary(Operator::Subtract, one, operands[0])
            }
            Expr::And(_) => {
                let multiply =
                    |x, y| self.add_operation(Operation::Binary(Operator::Multiply, x, y));
                match operands.into_iter().reduce(multiply) {
                    Some(product) => return product,
                    None => Operation::Constant(1),
                }
            }
            Expr::Step(_, function) => Operation::Step(operands[0], function),
            Expr::RowKey(_) => Operation::RowKey(operands),
        };
        self.add_operation(operation)
    }

    pub fn select_registers(&self, registers: impl Iterator<Item = Register>) -> RegisterSelection {
        let (mut is_selected, mut vectors) = (vec![false; self.operations.len()], BTreeSet::new());
        let mut unvisited = Vec::from_iter(registers);
        while let Some(register) = unvisited.pop() {
            if std::mem::replace(&mut is_selected[register], true) {
                continue;
            }
            match &self.operations[register] {
                Operation::Constant(_) => {}
                Operation::Vector(vector) => _ = vectors.insert(*vector),
                Operation::Column(column) => {
                    vectors.extend(self.table.columns()[usize::from(*column)].list_vectors());
                }
                Operation::IsNonZero(input) | Operation::Step(input, _) => unvisited.push(*input),
                Operation::Binary(_, left, right) => unvisited.extend([left, right]),
                Operation::RowKey(operands) => unvisited.extend(operands),
            }
        }
        RegisterSelection {
            is_selected,
            vectors: vectors.into_iter().collect(),
        }
    }

    /// Calls `visit` with consecutive batches of the `row_count` rows of `vectors`, and the values of each
    /// register in that batch. Those outside `selection` are empty.
    pub fn evaluate_rows(
        &self,
        selection: &RegisterSelection,
        vectors: &BTreeMap<VectorIndex, IntVector>,
        row_count: usize,
        mut visit: impl FnMut(Range<usize>, &[Values]),
    ) {
        let get_vector = |vector| vectors[&vector].as_slice();
        let mut registers =
            Vec::from_iter((self.operations.iter()).map(|_| Values::from_wide(Vec::new())));
        let selected = Vec::from_iter((0..registers.len()).filter(|x| selection.is_selected[*x]));
        for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let batch = start..row_count.min(start + BATCH_ROW_COUNT);
            for &register in &selected {
                registers[register] =
                    self.evaluate_next(&registers[..register], get_vector, batch.clone());
            }
            visit(batch, &registers);
        }
    }

    /// Evaluates the operation that follows those of `registers`.
    fn evaluate_next<'v>(
        &self,
        registers: &[Values],
        get_vector: impl Fn(VectorIndex) -> IntSlice<'v>,
        rows: Range<usize>,
    ) -> Values {
        let row_count = rows.len();
        match &self.operations[registers.len()] {
            Operation::Constant(value) => match i64::try_from(*value) {
                Ok(value) => Values::from_narrow(vec![value; row_count]),
                Err(_) => Values::from_wide(vec![I256::new(*value); row_count]),
            },
            Operation::Vector(vector) => {
                Values::from_terms(&[(get_vector(*vector).slice(rows), 1)], row_count)
            }
            Operation::Column(column) => Values::read_column(
                &self.table.columns()[usize::from(*column)],
                get_vector,
                rows,
            ),
            Operation::IsNonZero(input) => {
                let mut flags = vec![0; row_count];
                registers[*input].update_each(&mut flags, |flag, x| *flag = (x != 0).into());
                Values::from_narrow(flags)
            }
            Operation::Binary(operator, left, right) => {
                registers[*left].combine_with(*operator, &registers[*right])
            }
            Operation::Step(input, function) => {
                let input = &registers[*input];
                match (&input.array, self.narrow_steps.get(&registers.len())) {
                    (ValueArray::Narrow(inputs), Some(steps)) => {
                        Values::from_narrow(steps.evaluate_inputs(inputs))
                    }
                    _ => Values::from_wide(Vec::from_iter(
                        (input.to_wide().iter()).map(|x| function.evaluate(*x).into()),
                    )),
                }
            }
            Operation::RowKey(operands) => {
                let mut sums = vec![0u64; row_count];
                for (operand, factor) in operands.iter().zip(list_row_key_coefficients()) {
                    registers[*operand].update_each(&mut sums, |sum, x| {
                        *sum = sum.wrapping_add(x.as_u64().wrapping_mul(*factor));
                    });
                }
                Values::from_wide(sums.into_iter().map(hash_weighted_sum).collect())
            }
        }
    }
}
