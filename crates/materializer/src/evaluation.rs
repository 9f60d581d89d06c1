//! The evaluation of a validated expression over a batch of rows, one operator at a time.

use std::{collections::BTreeMap, ops::Range};

use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntSlice};
use tallyhouse_schema::{ColumnIndex, ColumnLayout, Encoding, VectorIndex};

/// The [`Expr::Value`] and [`Expr::IsValid`] of one column in each row of a batch.
pub(crate) struct ColumnValues {
    pub values: Vec<I256>,
    validity: Vec<bool>,
}

impl ColumnValues {
    pub fn new<'a>(
        column: &ColumnLayout,
        get_vector: impl Fn(VectorIndex) -> IntSlice<'a>,
        rows: Range<usize>,
    ) -> Self {
        let read = |vector| get_vector(vector).slice(rows.clone()).iter();
        let values = match &column.encoding {
            Encoding::Code(vector) | Encoding::Text(vector) => read(*vector).collect(),
            Encoding::Digits(digits) => {
                let mut sums = vec![0; rows.len()];
                for digit in digits {
                    for (sum, value) in sums.iter_mut().zip(read(digit.vector)) {
                        *sum = value
                            .as_i128()
                            .wrapping_mul(digit.weight)
                            .wrapping_add(*sum);
                    }
                }
                sums.into_iter().map(I256::from).collect()
            }
        };
        let validity = match (&column.encoding, &column.validity) {
            (Encoding::Code(vector), _) | (_, Some(vector)) => {
                read(*vector).map(|x| x != 0).collect()
            }
            _ => vec![true; rows.len()],
        };
        Self { values, validity }
    }
}

/// Returns [`Expr::evaluate`] of each of `row_count` rows. `columns` has every column that it reads.
pub(crate) fn evaluate_rows(
    expression: &Expr,
    columns: &BTreeMap<ColumnIndex, ColumnValues>,
    row_count: usize,
) -> Vec<I256> {
    fn combine(
        mut left: Vec<I256>,
        right: Vec<I256>,
        operate: impl Fn(I256, I256) -> I256,
    ) -> Vec<I256> {
        (left.iter_mut().zip(right)).for_each(|(x, y)| *x = operate(*x, y));
        left
    }
    let evaluate = |operand: &Expr| evaluate_rows(operand, columns, row_count);
    match expression {
        Expr::Constant(value) => vec![I256::from(*value); row_count],
        Expr::RowSample(_) => evaluate(&Expr::TRUE),
        Expr::Value(column) => columns[column].values.clone(),
        Expr::IsValid(column) => columns[column]
            .validity
            .iter()
            .map(|x| I256::from(*x))
            .collect(),
        Expr::Add(x, y) => combine(evaluate(x), evaluate(y), I256::wrapping_add),
        Expr::Subtract(x, y) => combine(evaluate(x), evaluate(y), I256::wrapping_sub),
        Expr::Multiply(x, y) => combine(evaluate(x), evaluate(y), I256::wrapping_mul),
        Expr::FloorDivide(x, y) => combine(evaluate(x), evaluate(y), I256::div_euclid),
        Expr::Remainder(x, y) => {
            combine(evaluate(x), evaluate(&Expr::Constant(*y)), I256::rem_euclid)
        }
        Expr::Step(input, function) => {
            Vec::from_iter((evaluate(input).into_iter()).map(|x| function.evaluate(x).into()))
        }
        Expr::And(operands) => (operands.iter()).fold(evaluate(&Expr::TRUE), |all, operand| {
            combine(all, evaluate(operand), |x, y| x & y)
        }),
        Expr::Not(x) => combine(evaluate(&Expr::TRUE), evaluate(x), I256::wrapping_sub),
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
