//! The evaluation of a validated expression over a batch of rows, one operator at a time.

use std::{collections::BTreeMap, ops::Range};

use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntSlice, match_int_slice};
use tallyhouse_schema::{ColumnIndex, ColumnLayout, Encoding, VectorIndex};

/// The intermediate values of this many rows stay in the processor's cache.
pub(crate) const BATCH_ROW_COUNT: usize = 512;

/// A type that holds every intermediate value of the expressions that are evaluated in it.
pub(crate) trait Integer: Copy + Ord + From<i128> + From<bool> {
    fn from_saturated(value: I256) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
    fn divide(self, other: Self) -> Self;
    fn take_remainder(self, other: Self) -> Self;
}

macro_rules! implement_integer {
    ($type:ty, $convert:expr) => {
        impl Integer for $type {
            fn from_saturated(value: I256) -> Self {
                $convert(value.clamp(Self::MIN.into(), Self::MAX.into()))
            }
            fn add(self, other: Self) -> Self {
                self.wrapping_add(other)
            }
            fn subtract(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }
            fn multiply(self, other: Self) -> Self {
                self.wrapping_mul(other)
            }
            fn take_remainder(self, other: Self) -> Self {
                self.rem_euclid(other)
            }
            fn divide(self, other: Self) -> Self {
                self.div_euclid(other)
            }
        }
    };
}

implement_integer!(i128, I256::as_i128);
implement_integer!(I256, std::convert::identity);

/// The [`Expr::Value`] and [`Expr::IsValid`] of one column in each row of a batch.
pub(crate) struct ColumnValues<T = I256> {
    pub values: Vec<T>,
    pub validity: Vec<bool>,
}

impl<T: Integer> ColumnValues<T> {
    pub fn new<'a>(
        column: &ColumnLayout,
        get_vector: impl Fn(VectorIndex) -> IntSlice<'a>,
        rows: Range<usize>,
    ) -> Self {
        fn add_digits<D: Copy + Into<I256>>(sums: &mut [i128], digits: &[D], weight: i128) {
            for (sum, digit) in sums.iter_mut().zip(digits) {
                *sum = sum.wrapping_add((*digit).into().as_i128().wrapping_mul(weight));
            }
        }
        let read = |vector| get_vector(vector).slice(rows.clone());
        let values = match &column.encoding {
            Encoding::Code(vector) | Encoding::Text(vector) => {
                read(*vector).iter().map(T::from_saturated).collect()
            }
            Encoding::Digits(digits) => {
                let mut sums = vec![0; rows.len()];
                for digit in digits {
                    match_int_slice!(read(digit.vector), x => add_digits(&mut sums, x, digit.weight));
                }
                sums.into_iter().map(T::from).collect()
            }
        };
        let validity = match (&column.encoding, &column.validity) {
            (Encoding::Code(vector), _) | (_, Some(vector)) => {
                match_int_slice!(read(*vector), x => x.iter().map(|x| *x != 0).collect())
            }
            _ => vec![true; rows.len()],
        };
        Self { values, validity }
    }
}

/// Returns [`Expr::evaluate`] of each of `row_count` rows. `columns` has every column that it reads.
pub(crate) fn evaluate_rows<T: Integer>(
    expression: &Expr,
    columns: &BTreeMap<ColumnIndex, ColumnValues<T>>,
    row_count: usize,
) -> Vec<T> {
    fn combine<T: Copy>(mut left: Vec<T>, right: Vec<T>, operate: impl Fn(T, T) -> T) -> Vec<T> {
        (left.iter_mut().zip(right)).for_each(|(x, y)| *x = operate(*x, y));
        left
    }
    let evaluate = |operand: &Expr| evaluate_rows(operand, columns, row_count);
    match expression {
        Expr::Constant(value) => vec![T::from(*value); row_count],
        Expr::RowSample(_) => evaluate(&Expr::TRUE),
        Expr::Value(column) => columns[column].values.clone(),
        Expr::IsValid(column) => {
            Vec::from_iter(columns[column].validity.iter().map(|x| T::from(*x)))
        }
        Expr::Add(x, y) => combine(evaluate(x), evaluate(y), T::add),
        Expr::Subtract(x, y) => combine(evaluate(x), evaluate(y), T::subtract),
        Expr::Multiply(x, y) => combine(evaluate(x), evaluate(y), T::multiply),
        Expr::FloorDivide(x, y) => combine(evaluate(x), evaluate(y), T::divide),
        Expr::Remainder(x, y) => combine(
            evaluate(x),
            evaluate(&Expr::Constant(*y)),
            T::take_remainder,
        ),
        Expr::Step(input, function) => {
            let starts = Vec::from_iter(function.iter_steps().map(|(x, _)| T::from_saturated(x)));
            let values = Vec::from_iter(function.iter_values().map(T::from));
            let look_up = |x| values[starts.partition_point(|start| *start <= x)];
            evaluate(input).into_iter().map(look_up).collect()
        }
        Expr::And(operands) => (operands.iter()).fold(evaluate(&Expr::TRUE), |all, operand| {
            combine(all, evaluate(operand), T::min)
        }),
        Expr::Not(x) => combine(evaluate(&Expr::TRUE), evaluate(x), T::subtract),
    }
}

/// Returns the step functions that are factors or conjuncts of `expression`.
pub(crate) fn list_step_factors(expression: &Expr) -> Vec<&Expr> {
    match expression {
        Expr::Step(..) => vec![expression],
        Expr::Multiply(..) | Expr::And(_) => (expression
            .list_operands()
            .into_iter()
            .flat_map(list_step_factors))
        .collect(),
        _ => Vec::new(),
    }
}
