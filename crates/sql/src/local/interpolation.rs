//! The interpolation of `percentile_cont` between two adjacent rows.

use tallyhouse_plan::Fraction;

use super::arithmetic::apply_operator;
use crate::{
    Datum, SqlType,
    error::{Result, bail},
    logical::Function,
    value::numeric,
};

/// Returns the index of the first of the two rows, and the percentile's distance from it in units of
/// `1 / fraction.denominator`.
pub fn locate_percentile(fraction: Fraction, row_count: i128) -> (i128, i128) {
    let position = (row_count - 1) * i128::from(fraction.numerator);
    num_integer::div_rem(position, fraction.denominator.into())
}

pub fn interpolate_rows(
    rows: [Datum; 2],
    fraction: Fraction,
    row_count: i128,
    sql_type: SqlType,
) -> Result<Datum> {
    let (index, remainder) = locate_percentile(fraction, row_count);
    let denominator = f64::from(fraction.denominator);
    let weight = match sql_type {
        // As in PostgreSQL, the rounding error of the weight decides a tie between microseconds.
        SqlType::Interval => {
            f64::from(fraction.numerator) / denominator * (row_count - 1) as f64 - index as f64
        }
        _ => remainder as f64 / denominator,
    };
    interpolate_values(rows, weight, sql_type)
}

pub fn interpolate_values(
    [first, second]: [Datum; 2],
    weight: f64,
    sql_type: SqlType,
) -> Result<Datum> {
    let apply =
        |function, left: &Datum, right: &Datum| apply_operator(function, left, right, sql_type);
    let difference = apply(Function::Subtract, &second, &first)?;
    let increment = apply(Function::Multiply, &difference, &Datum::Double(weight))?;
    apply(Function::Add, &first, &increment)
}

/// Evaluates [`Function::IntervalPercentile`].
pub fn compute_interval_percentile(
    fraction: Fraction,
    is_descending: bool,
    arguments: &[Datum],
) -> Result<Datum> {
    let [
        Datum::Numeric(exact),
        Datum::Interval(known),
        Datum::Integer(row_count),
    ] = arguments
    else {
        bail!(
            Internal,
            "IntervalPercentile is not defined for {arguments:?}"
        );
    };
    let (row_count, denominator) = (i128::from(*row_count), i128::from(fraction.denominator));
    let (_, remainder) = locate_percentile(fraction, row_count);
    let weighted_sum = Datum::Numeric(numeric::round(&(exact * denominator), 0));
    let Some(weighted_sum) = weighted_sum.to_scaled(0) else {
        bail!(OutOfRange, "interval out of range");
    };
    let (known, weights) = (
        known.to_microseconds(),
        [denominator - remainder, remainder],
    );
    let mut rows = [weighted_sum / denominator; 2];
    if remainder > 0 {
        let index = usize::from((known * denominator > weighted_sum) != is_descending);
        rows[index] = known;
        rows[1 - index] = (weighted_sum - weights[index] * known) / weights[1 - index];
    }
    let [first, second] = rows.map(|row| Datum::from_scaled(row.into(), 0, SqlType::Interval));
    interpolate_rows([first?, second?], fraction, row_count, SqlType::Interval)
}
