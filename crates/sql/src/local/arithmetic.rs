//! Arithmetic operators and mathematical functions on non-NULL values.

use bigdecimal::{BigDecimal, RoundingMode, Signed, Zero};

use super::interpolation::compute_interval_percentile;
use crate::{
    Datum, SqlType, TimeInterval,
    error::{Result, bail},
    logical::Function,
    value::{calendar, exponential, numeric},
};

pub fn apply_operator(
    function: Function,
    left: &Datum,
    right: &Datum,
    sql_type: SqlType,
) -> Result<Datum> {
    use {Datum::*, Function::*};
    let is_zero = matches!(right, Integer(0) | Double(0.0))
        || matches!(right, Numeric(number) if number.is_zero());
    if is_zero && matches!(function, Divide | DivideMoment | Modulo) {
        bail!(DivisionByZero, "division by zero");
    }
    let sign = if function == Subtract { -1 } else { 1 };
    match (left, right) {
        (Integer(left), Integer(right)) => {
            let result = match function {
                Add => left.checked_add(*right),
                Subtract => left.checked_sub(*right),
                Multiply => left.checked_mul(*right),
                Divide => left.checked_div(*right),
                _ => Some(left.wrapping_rem(*right)),
            };
            Datum::from_integer(result, sql_type)
        }
        (Numeric(left), Numeric(right)) => Ok(Numeric(numeric::check_size(match function {
            Add => numeric::add(left, right),
            Subtract => numeric::subtract(left, right),
            Multiply => numeric::multiply(left, right),
            Divide => numeric::divide(left, right),
            DivideMoment => numeric::divide_moment(left, right),
            _ => numeric::combine_aligned(left, right, |left, right| left % right),
        })?)),
        (Double(left), Double(right)) => match function {
            Add => Datum::from_double(left + right),
            Subtract => Datum::from_double(left - right),
            Multiply => Datum::from_rounded_double(left * right, *left != 0.0 && *right != 0.0),
            _ => Datum::from_rounded_double(left / right, *left != 0.0),
        },
        (Date(day), Integer(days)) | (Integer(days), Date(day)) => {
            calendar::create_date(i64::from(*day) + i64::from(sign) * days)
        }
        (Date(left), Date(right)) => Ok(Integer((left - right).into())),
        (Timestamp(left) | TimestampTz(left), Timestamp(right) | TimestampTz(right)) => {
            Ok(Interval(TimeInterval::from_difference(left - right)))
        }
        (Timestamp(time) | TimestampTz(time), Interval(interval))
        | (Interval(interval), Timestamp(time) | TimestampTz(time)) => calendar::create_timestamp(
            calendar::add_interval(*time, TimeInterval::default().add_signed(*interval, sign)?),
            sql_type,
        ),
        (Interval(left), Interval(right)) => left.add_signed(*right, sign).map(Interval),
        (Interval(interval), Double(factor)) | (Double(factor), Interval(interval)) => interval
            .scale_fields(|field| {
                if function == Divide {
                    field / factor
                } else {
                    field * factor
                }
            })
            .map(Interval),
        _ => bail!(
            Internal,
            "{function:?} is not defined for {left:?} and {right:?}"
        ),
    }
}

/// Adds two values, and skips one that is NULL.
pub fn add_non_null(left: Datum, right: Datum, sql_type: SqlType) -> Result<Datum> {
    match (left.is_null(), right.is_null()) {
        (true, _) => Ok(right),
        (_, true) => Ok(left),
        _ => apply_operator(Function::Add, &left, &right, sql_type),
    }
}

pub fn call_math_function(
    function: Function,
    arguments: &[Datum],
    sql_type: SqlType,
) -> Result<Datum> {
    use {Datum::*, Function::*};
    let number = match (function, arguments) {
        (CheckFrameOffset, [offset]) => {
            if *offset < Datum::from("0").into_cast(sql_type)? {
                bail!(
                    InvalidParameter,
                    "a frame offset must not be negative, but is {offset}"
                );
            }
            return Ok(offset.clone());
        }
        (Abs, [Integer(integer)]) => return Datum::from_integer(integer.checked_abs(), sql_type),
        (Power, [Double(base), Double(exponent)]) => {
            return convert_double(base.powf(*exponent), *base != 0.0, function);
        }
        (RoundToReal, [Double(number)]) => {
            return convert_double((*number as f32).into(), *number != 0.0, function);
        }
        (FormatReal { max_digits }, [Double(number)]) => {
            return Ok(crate::value::real::format_real(*number as f32, max_digits).into());
        }
        // Going through `f64` would round twice.
        (RoundToReal, [Numeric(number)]) => {
            let rounded = number.to_scientific_notation().parse().unwrap_or(f32::NAN);
            return convert_double(rounded.into(), !number.is_zero(), function);
        }
        (
            AverageInterval,
            [
                Double(months),
                Double(days),
                Double(microseconds),
                Double(count),
            ],
        ) => {
            let fields = [months, days, microseconds].map(|sum| sum / count);
            return TimeInterval::from_fractional_fields(fields).map(Interval);
        }
        (
            IntervalPercentile {
                fraction,
                is_descending,
            },
            _,
        ) => {
            return compute_interval_percentile(fraction, is_descending, arguments);
        }
        (FromTicks, [ticks]) => {
            return Datum::from_scaled(ticks.to_scaled(0).unwrap_or(i128::MAX).into(), 0, sql_type);
        }
        (ExpandDouble, [number]) => return number.cast(SqlType::Text)?.into_cast(sql_type),
        (_, [Double(number)]) => {
            return convert_double(
                call_double_function(function, *number),
                function == Exponential,
                function,
            );
        }
        (Power, [Numeric(base), Numeric(exponent)]) => exponential::compute_power(base, exponent)?,
        (Exponential, [Numeric(exponent)]) => exponential::compute_exponential(exponent)?,
        (NaturalLogarithm | DecimalLogarithm, [Numeric(number)]) => {
            exponential::compute_logarithm(number, function == DecimalLogarithm)?
        }
        (Abs, [Numeric(number)]) => number.abs(),
        (Sign, [Numeric(number)]) => number.signum(),
        (Round(mode), [Numeric(number)]) => numeric::round_with_mode(number, 0, mode),
        (Round(mode), [Numeric(number), Integer(scale)]) => {
            numeric::round_with_mode(number, *scale, mode)
        }
        (FitNumeric { precision, scale }, [Numeric(number)]) => {
            let rounded = numeric::round(number, scale.into());
            if rounded.digits() > precision.into() {
                bail!(
                    OutOfRange,
                    "numeric field overflow: {rounded} does not fit numeric({precision},{scale})"
                );
            }
            rounded
        }
        (SquareRoot, [Numeric(number)]) if number.is_negative() => bail!(
            InvalidParameter,
            "cannot take the square root of a negative number"
        ),
        (SquareRoot, [Numeric(number)]) => {
            numeric::compute_square_root(number, numeric::select_square_root_scale(number))
        }
        (
            Comoment,
            [
                Numeric(count),
                Numeric(products),
                Numeric(left),
                Numeric(right),
            ],
        ) => numeric::compute_comoment(count, products, [left, right]),
        (Variance { is_sample, is_root }, [Numeric(count), Numeric(sum), Numeric(squares)]) => {
            let denominator = numeric::multiply(
                count,
                &numeric::subtract(count, &i32::from(is_sample).into()),
            );
            let numerator = numeric::compute_comoment(count, squares, [sum, sum]);
            if denominator.is_zero() {
                return Ok(Null);
            }
            let variance = if numerator.is_positive() {
                numeric::divide(&numerator, &denominator)
            } else {
                BigDecimal::zero()
            };
            if is_root {
                numeric::compute_square_root(&variance, variance.fractional_digit_count())
            } else {
                variance
            }
        }
        _ => bail!(Internal, "{function:?} is not defined for {arguments:?}"),
    };
    Ok(Numeric(number))
}

fn call_double_function(function: Function, number: f64) -> f64 {
    match function {
        Function::Abs => number.abs(),
        Function::Sign => f64::from(i8::from(number > 0.0) - i8::from(number < 0.0)),
        Function::Round(RoundingMode::Floor) => number.floor(),
        Function::Round(RoundingMode::Ceiling) => number.ceil(),
        Function::Round(RoundingMode::Down) => number.trunc(),
        Function::Round(_) => number.round_ties_even(),
        Function::SquareRoot => number.sqrt(),
        Function::Exponential => number.exp(),
        Function::NaturalLogarithm => number.ln(),
        Function::DecimalLogarithm => number.log10(),
        _ => f64::NAN,
    }
}

fn convert_double(result: f64, is_nonzero: bool, function: Function) -> Result<Datum> {
    if result.is_nan() {
        bail!(
            InvalidParameter,
            "an argument of {function:?} is outside its domain"
        );
    }
    Datum::from_rounded_double(result, is_nonzero)
}
