//! Powers and logarithms of decimals, with PostgreSQL's result scales.

use std::f64::consts::LN_10;

use bigdecimal::{BigDecimal, One, Signed, ToPrimitive, Zero, num_bigint::BigInt};

use super::numeric::{
    MAX_DIGITS, MIN_SIGNIFICANT_DIGITS, check_size, find_leading_digit, multiply, round, subtract,
    to_digits, to_double,
};
use crate::error::{Result, bail};

/// PostgreSQL's constant, whose rounding decides the scale of a power of 10.
#[expect(clippy::approx_constant)]
const ROUNDED_LOG10_E: f64 = 0.434_294_481_903_252;
/// Intermediate results have this many more digits than the result.
const GUARD_DIGITS: i64 = 24;
/// A series is summed for an argument below 2 to the minus this.
const REDUCTION_BITS: u64 = 8;

pub fn compute_exponential(exponent: &BigDecimal) -> Result<BigDecimal> {
    let magnitude = to_double(exponent) * ROUNDED_LOG10_E;
    exponentiate(magnitude, select_scale(magnitude, &[exponent]), |scale| {
        to_digits(exponent, scale)
    })
}

/// Returns the logarithm to the base 10 if `is_decimal`, or else the natural one.
pub fn compute_logarithm(number: &BigDecimal, is_decimal: bool) -> Result<BigDecimal> {
    if !number.is_positive() {
        bail!(
            InvalidParameter,
            "cannot take the logarithm of {number}, expected a positive number"
        );
    }
    let scale = select_scale(estimate_logarithm_magnitude(number), &[number]);
    let working_scale = scale + GUARD_DIGITS;
    let mut digits = sum_logarithm_series(number, working_scale);
    if is_decimal {
        digits =
            digits * compute_unit(working_scale) / sum_logarithm_series(&10.into(), working_scale);
    }
    Ok(round(&BigDecimal::new(digits, working_scale), scale))
}

pub fn compute_power(base: &BigDecimal, exponent: &BigDecimal) -> Result<BigDecimal> {
    if base.is_zero() && exponent.is_negative() || base.is_negative() && !exponent.is_integer() {
        bail!(
            InvalidParameter,
            "{base} to the power {exponent} is not a real number"
        );
    }
    let has_integer_exponent = exponent.is_integer() && exponent.to_i32().is_some();
    if base.is_zero() {
        let scale = if has_integer_exponent {
            select_scale(0.0, &[base, exponent])
        } else {
            MIN_SIGNIFICANT_DIGITS
        };
        return Ok(BigDecimal::from(i32::from(exponent.is_zero())).with_scale(scale));
    }
    let absolute = base.abs();
    let compute_product = |scale: i64| {
        let digits = sum_logarithm_series(&absolute, scale + GUARD_DIGITS);
        multiply(
            &round(&BigDecimal::new(digits, scale + GUARD_DIGITS), scale),
            exponent,
        )
    };
    // The scale follows from the same estimate of the magnitude as in PostgreSQL.
    let magnitude = if has_integer_exponent {
        to_double(exponent) * estimate_magnitude(&absolute)
    } else {
        let scale = (8 - estimate_logarithm_magnitude(&absolute) as i64).max(0);
        to_double(&round(&compute_product(scale), scale)) * ROUNDED_LOG10_E
    };
    let exponent_digits = exponent.digits() as i64;
    let power = exponentiate(
        magnitude,
        select_scale(magnitude, &[base, exponent]),
        |scale| {
            let digits = sum_logarithm_series(&absolute, scale + exponent_digits);
            to_digits(
                &multiply(&BigDecimal::new(digits, scale + exponent_digits), exponent),
                scale,
            )
        },
    )?;
    Ok(if base.is_negative() && to_digits(exponent, 0).bit(0) {
        -power
    } else {
        power
    })
}

/// Returns the scale that gives 16 digits to a result whose decimal logarithm is `magnitude`.
fn select_scale(magnitude: f64, operands: &[&BigDecimal]) -> i64 {
    let scales = operands
        .iter()
        .map(|operand| operand.fractional_digit_count());
    scales
        .fold(
            MIN_SIGNIFICANT_DIGITS.saturating_sub(magnitude as i64),
            i64::max,
        )
        .min(MAX_DIGITS)
}

/// Returns the decimal logarithm of a positive number, which may exceed the range of `f64`.
fn estimate_magnitude(number: &BigDecimal) -> f64 {
    let ((digits, scale), shift) = (number.as_bigint_and_exponent(), number.digits() as i64 - 1);
    to_double(&BigDecimal::new(digits, shift)).log10() + (shift - scale) as f64
}

/// Estimates the decimal logarithm of `abs(ln(number))`.
fn estimate_logarithm_magnitude(number: &BigDecimal) -> f64 {
    match subtract(number, &BigDecimal::one()).abs() {
        distance if distance.is_zero() => 0.0,
        distance if to_double(&distance) <= 0.1 => estimate_magnitude(&distance).floor(),
        _ => {
            // PostgreSQL uses the first two digits in base 10,000.
            let leading = number.with_scale(4 - 4 * find_leading_digit(number).0);
            (estimate_magnitude(&leading) * LN_10).abs().log10()
        }
    }
}

fn compute_unit(scale: i64) -> BigInt {
    BigInt::from(10).pow(scale as u32)
}

/// Returns `exp(x)` at `scale`, where `get_exponent` returns the digits of `x` at a given scale.
/// `magnitude` estimates the decimal logarithm of the result.
fn exponentiate(
    magnitude: f64,
    scale: i64,
    get_exponent: impl FnOnce(i64) -> BigInt,
) -> Result<BigDecimal> {
    if magnitude > MAX_DIGITS as f64 {
        bail!(OutOfRange, "a power has more than {MAX_DIGITS} digits");
    }
    if magnitude < -(scale + 1) as f64 {
        return Ok(BigDecimal::new(0.into(), scale));
    }
    let working_scale = scale + (magnitude as i64).max(0) + GUARD_DIGITS;
    let (unit, exponent) = (compute_unit(working_scale), get_exponent(working_scale));
    let halving_count = (exponent.bits() + REDUCTION_BITS).saturating_sub(unit.bits());
    let reduced = exponent >> halving_count;
    let (mut sum, mut term, mut index) = (BigInt::zero(), unit.clone(), 0u32);
    while !term.is_zero() {
        sum += &term;
        index += 1;
        term = term * &reduced / &unit / index;
    }
    let digits = (0..halving_count).fold(sum, |root, _| &root * &root / &unit);
    // The first rounding removes the error of the series, so that an exact tie rounds up.
    let corrected = BigDecimal::new(digits, working_scale).round(scale + GUARD_DIGITS / 2);
    check_size(round(&corrected, scale))
}

/// Returns the digits of `ln(number)` at `scale`, of which the last few are inexact.
fn sum_logarithm_series(number: &BigDecimal, scale: i64) -> BigInt {
    let extra_scale = number.fractional_digit_count() + REDUCTION_BITS as i64;
    let unit = compute_unit(scale + extra_scale);
    let (mut root, mut root_count) = (to_digits(number, scale + extra_scale), 0u32);
    while (&root - &unit).bits() + REDUCTION_BITS > unit.bits() {
        (root, root_count) = ((root * &unit).sqrt(), root_count + 1);
    }
    // ln(x) = 2 * (z + z^3 / 3 + z^5 / 5 + ...), where z = (x - 1) / (x + 1).
    let mut power = (&root - &unit) * &unit / (&root + &unit);
    let (square, mut sum, mut index) = (&power * &power / &unit, BigInt::zero(), 1u32);
    while !power.is_zero() {
        sum += &power / index;
        index += 2;
        power = power * &square / &unit;
    }
    (sum << (root_count + 1)) / compute_unit(extra_scale)
}
