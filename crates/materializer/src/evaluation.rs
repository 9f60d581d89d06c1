//! The evaluation of a validated expression over a batch of rows, one operator at a time.

use std::{borrow::Cow, collections::BTreeMap, ops::Range};

use tallyhouse_plan::{Expr, noise::compute_row_key};
use tallyhouse_primitives::{I256, IntSlice, match_int_slice};
use tallyhouse_schema::{ColumnIndex, ColumnLayout, Encoding, VectorIndex};

/// The intermediate values of this many rows stay in the processor's cache.
pub(crate) const BATCH_ROW_COUNT: usize = 512;

/// A type that holds every intermediate value of the expressions that are evaluated in it.
pub(crate) trait Integer: Copy + Ord + From<bool> + Into<I256> {
    /// Holds the value of a number that has digits.
    type Column: Integer + Into<Self>;

    fn from_truncated(value: i128) -> Self;
    fn from_saturated(value: I256) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
    fn divide(self, other: Self) -> Self;
    fn take_remainder(self, other: Self) -> Self;
}

macro_rules! implement_integer {
    ($type:ty, $column:ty, $convert:expr) => {
        impl Integer for $type {
            type Column = $column;

            fn from_truncated(value: i128) -> Self {
                $convert(I256::new(value))
            }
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

implement_integer!(i64, i64, I256::as_i64);
implement_integer!(i128, i128, I256::as_i128);
implement_integer!(I256, i128, std::convert::identity);

/// The [`Expr::Value`] and [`Expr::IsValid`] of one column in each row of a batch.
#[derive(Default)]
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
        fn add_digits<S: Integer, D: Copy + Into<I256>>(sums: &mut [S], digits: &[D], weight: S) {
            for (sum, digit) in sums.iter_mut().zip(digits) {
                *sum = sum.add(S::from_truncated((*digit).into().as_i128()).multiply(weight));
            }
        }
        fn convert_values<S: Integer, D: Copy + Into<I256>>(values: &[D]) -> Vec<S> {
            values
                .iter()
                .map(|x| S::from_saturated((*x).into()))
                .collect()
        }
        let read = |vector| get_vector(vector).slice(rows.clone());
        let values = match &column.encoding {
            Encoding::Code(vector) | Encoding::Text(vector) => {
                match_int_slice!(read(*vector), x => convert_values(x))
            }
            Encoding::Digits(digits) => {
                let mut values = Vec::with_capacity(rows.len());
                for start in (0..rows.len()).step_by(BATCH_ROW_COUNT) {
                    let batch = start..rows.len().min(start + BATCH_ROW_COUNT);
                    let mut sums = vec![T::Column::from(false); batch.len()];
                    for digit in digits {
                        let weight = T::Column::from_truncated(digit.weight);
                        match_int_slice!(read(digit.vector).slice(batch.clone()), x => add_digits(&mut sums, x, weight));
                    }
                    values.extend(sums.into_iter().map(Into::<T>::into));
                }
                values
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
    evaluate_batch(expression, &|x| &columns[&x], &(0..row_count)).into_owned()
}

/// As [`evaluate_rows`], for some `rows` of the columns.
pub(crate) fn evaluate_batch<'a, T: Integer>(
    expression: &Expr,
    get_column: &dyn Fn(ColumnIndex) -> &'a ColumnValues<T>,
    rows: &Range<usize>,
) -> Cow<'a, [T]> {
    fn combine<T: Copy>(left: Cow<[T]>, right: Cow<[T]>, operate: impl Fn(T, T) -> T) -> Vec<T> {
        let mut left = left.into_owned();
        (left.iter_mut().zip(&*right)).for_each(|(x, y)| *x = operate(*x, *y));
        left
    }
    let evaluate = |operand: &Expr| evaluate_batch(operand, get_column, rows);
    Cow::Owned(match expression {
        Expr::Constant(value) => vec![T::from_truncated(*value); rows.len()],
        Expr::RowSample(_) => return evaluate(&Expr::TRUE),
        Expr::Value(column) => return Cow::Borrowed(&get_column(*column).values[rows.clone()]),
        Expr::IsValid(column) => Vec::from_iter(
            get_column(*column).validity[rows.clone()]
                .iter()
                .map(|x| T::from(*x)),
        ),
        Expr::Add(x, y) => combine(evaluate(x), evaluate(y), T::add),
        Expr::Subtract(x, y) => combine(evaluate(x), evaluate(y), T::subtract),
        Expr::Multiply(x, y) => combine(evaluate(x), evaluate(y), T::multiply),
        Expr::FloorDivide(x, y) => combine(evaluate(x), evaluate(y), T::divide),
        Expr::Remainder(x, y) => combine(
            evaluate(x),
            evaluate(&Expr::Constant(*y)),
            T::take_remainder,
        ),
        Expr::RowKey(operands) => {
            let operands = Vec::from_iter(operands.iter().map(|x| evaluate(x)));
            let read_row = |row: usize| operands.iter().map(move |x| x[row].into());
            let keys = (0..rows.len()).map(|row| compute_row_key(read_row(row)));
            keys.map(T::from_saturated).collect()
        }
        Expr::Step(input, function) => {
            let starts = Vec::from_iter(function.iter_steps().map(|(x, _)| T::from_saturated(x)));
            let values = Vec::from_iter(function.iter_values().map(T::from_truncated));
            let look_up = |x: &T| values[starts.partition_point(|start| start <= x)];
            evaluate(input).iter().map(look_up).collect()
        }
        Expr::And(operands) => (operands.iter())
            .fold(vec![true.into(); rows.len()], |all, operand| {
                combine(all.into(), evaluate(operand), T::min)
            }),
        Expr::Not(x) => combine(evaluate(&Expr::TRUE), evaluate(x), T::subtract),
    })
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
