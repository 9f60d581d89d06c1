//! Exact decimal arithmetic with PostgreSQL's result scales.

use bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive, Zero, num_bigint::BigInt};
use tallyhouse_primitives::I256;
use tallyhouse_schema::DataType;

use crate::error::{Result, bail};

/// The most digits on either side of the decimal point.
pub const MAX_DIGITS: i64 = 1000;
pub const MIN_SIGNIFICANT_DIGITS: i64 = 16;

/// The scale of a quotient that [`compute_comoment`] reads.
const MOMENT_SCALE: i64 = 700;
/// The rounding errors of such quotients do not reach this many fractional digits of a comoment.
const COMOMENT_SCALE: i64 = 500;

pub fn get_scale(data_type: DataType) -> u32 {
    data_type.get_scale().into()
}

pub fn from_scaled(integer: I256, scale: u32) -> BigDecimal {
    let digits = match i64::try_from(integer) {
        Ok(narrow) => narrow.into(),
        Err(_) => BigInt::from_signed_bytes_le(&integer.to_le_bytes()),
    };
    BigDecimal::new(digits, scale.into())
}

/// Checks the size of `number`, and raises a negative scale to 0.
pub fn check_size(number: BigDecimal) -> Result<BigDecimal> {
    let scale = number.fractional_digit_count();
    if scale > MAX_DIGITS || (number.digits() as i64).saturating_sub(scale) > MAX_DIGITS {
        bail!(
            OutOfRange,
            "a numeric value has more than {MAX_DIGITS} digits before or after the point"
        );
    }
    Ok(if scale < 0 {
        number.with_scale(0)
    } else {
        number
    })
}

/// Rounds half away from zero. A negative `scale` rounds to tens, hundreds and so on.
pub fn round(number: &BigDecimal, scale: i64) -> BigDecimal {
    round_with_mode(number, scale, RoundingMode::HalfUp)
}

pub fn round_with_mode(number: &BigDecimal, scale: i64, mode: RoundingMode) -> BigDecimal {
    let scale = scale.clamp(-MAX_DIGITS, MAX_DIGITS);
    number
        .with_scale_round(scale, mode)
        .with_scale(scale.max(0))
}

/// Applies `operate` to the digits of both operands at the larger of their scales.
pub fn combine_aligned(
    left: &BigDecimal,
    right: &BigDecimal,
    operate: fn(BigInt, BigInt) -> BigInt,
) -> BigDecimal {
    let scale = left
        .fractional_digit_count()
        .max(right.fractional_digit_count());
    BigDecimal::new(
        operate(to_digits(left, scale), to_digits(right, scale)),
        scale,
    )
}

pub fn add(left: &BigDecimal, right: &BigDecimal) -> BigDecimal {
    combine_aligned(left, right, |left, right| left + right)
}

pub fn subtract(left: &BigDecimal, right: &BigDecimal) -> BigDecimal {
    combine_aligned(left, right, |left, right| left - right)
}

/// Multiplies at the sum of the scales. `BigDecimal`'s operators do not always keep the scale.
pub fn multiply(left: &BigDecimal, right: &BigDecimal) -> BigDecimal {
    let ((left, left_scale), (right, right_scale)) =
        (left.as_bigint_and_scale(), right.as_bigint_and_scale());
    BigDecimal::new(&*left * &*right, left_scale + right_scale)
}

/// Divides by a non-zero `divisor`, to at least 16 significant digits and both operands' scales.
pub fn divide(dividend: &BigDecimal, divisor: &BigDecimal) -> BigDecimal {
    let (dividend_weight, dividend_digit) = find_leading_digit(dividend);
    let (divisor_weight, divisor_digit) = find_leading_digit(divisor);
    let weight = dividend_weight - divisor_weight - i64::from(dividend_digit <= divisor_digit);
    let scale = (MIN_SIGNIFICANT_DIGITS - 4 * weight)
        .max(dividend.fractional_digit_count())
        .max(divisor.fractional_digit_count())
        .min(MAX_DIGITS);
    divide_at_scale(dividend, divisor, scale)
}

pub fn divide_moment(dividend: &BigDecimal, divisor: &BigDecimal) -> BigDecimal {
    divide_at_scale(dividend, divisor, MOMENT_SCALE)
}

/// Returns `count * products - sums[0] * sums[1]`. If [`divide_moment`] computed any of them, the
/// result is zero if the exact one is, and otherwise has the digits of a product of two quotients.
pub fn compute_comoment(
    count: &BigDecimal,
    products: &BigDecimal,
    sums: [&BigDecimal; 2],
) -> BigDecimal {
    let comoment = subtract(&multiply(count, products), &multiply(sums[0], sums[1]));
    if comoment.fractional_digit_count() < MOMENT_SCALE {
        return comoment;
    }
    let comoment = round(&comoment, COMOMENT_SCALE);
    let leading_zeros = -4 * find_leading_digit(&comoment).0;
    round(
        &comoment,
        MIN_SIGNIFICANT_DIGITS + leading_zeros.max(MIN_SIGNIFICANT_DIGITS),
    )
}

fn divide_at_scale(dividend: &BigDecimal, divisor: &BigDecimal, scale: i64) -> BigDecimal {
    let (divisor_digits, divisor_scale) = divisor.as_bigint_and_scale();
    let doubled = to_digits(dividend, scale + divisor_scale) * 2 / &*divisor_digits;
    BigDecimal::new(halve_rounded(doubled), scale)
}

/// Returns the square root of a non-negative number, rounded to `scale`.
pub fn compute_square_root(number: &BigDecimal, scale: i64) -> BigDecimal {
    let quadrupled: BigInt = to_digits(number, 2 * scale) * 4;
    BigDecimal::new(halve_rounded(quadrupled.sqrt()), scale)
}

/// Returns the scale of `sqrt(number)`.
pub fn select_square_root_scale(number: &BigDecimal) -> i64 {
    let integer_digits = 2 * find_leading_digit(number).0 + 1;
    (MIN_SIGNIFICANT_DIGITS - integer_digits)
        .max(number.fractional_digit_count())
        .min(MAX_DIGITS)
}

/// Returns the nearest `f64`, which `BigDecimal::to_f64` does not guarantee.
pub fn to_double(number: &BigDecimal) -> f64 {
    number.to_scientific_notation().parse().unwrap_or(f64::NAN)
}

fn halve_rounded(doubled: BigInt) -> BigInt {
    (doubled.signum() + doubled) / 2
}

pub fn to_digits(number: &BigDecimal, scale: i64) -> BigInt {
    number.with_scale(scale).into_bigint_and_scale().0
}

/// Returns the exponent and value of the leading digit in base 10,000, which is the base in which
/// PostgreSQL estimates the size of a result.
pub fn find_leading_digit(number: &BigDecimal) -> (i64, u32) {
    if number.is_zero() {
        return (0, 0);
    }
    let weight = (number.digits() as i64 - number.fractional_digit_count() - 1).div_euclid(4);
    (
        weight,
        to_digits(number, -4 * weight)
            .magnitude()
            .to_u32()
            .unwrap_or(0),
    )
}

/// Serializes a number as its text, and limits its size when it is decoded.
pub mod as_text {
    use bigdecimal::BigDecimal;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(number: &BigDecimal, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&number.to_plain_string())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BigDecimal, D::Error> {
        let number = String::deserialize(deserializer)?
            .parse()
            .map_err(D::Error::custom)?;
        super::check_size(number).map_err(D::Error::custom)
    }
}
