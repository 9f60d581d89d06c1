//! Interval arithmetic that bounds the true value of an expression over perturbed values.

use super::{Context, Evaluator, Rows};
use crate::{
    Datum, SqlType,
    error::Result,
    logical::{
        ColumnId, Function, Operator, Scalar,
        margins::{UNBOUNDED_MARGIN, has_perturbed_source},
    },
    value::{calendar::Field, numeric},
};

const MICROSECONDS_PER_SECOND: f64 = 1e6;
const SIGNIFICANT_DIGITS: u64 = 3;

/// An inclusive range of numbers. An interval counts as its microseconds.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Range(f64, f64);

/// What is known about the value that an expression would have without noise.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Bounds {
    /// It is the computed one.
    Exact,
    /// It is not NULL.
    Within(Range),
    Unknown,
}

fn to_number(datum: &Datum) -> Option<f64> {
    match datum {
        Datum::Integer(integer) => Some(*integer as f64),
        Datum::Numeric(number) => Some(numeric::to_double(number)),
        Datum::Double(number) => Some(*number),
        Datum::Interval(interval) => Some(interval.to_microseconds() as f64),
        _ => None,
    }
}

/// A column without a margin is exact. So is one with the margin NULL, which is that of an aggregate over
/// no rows or of an outer join's padding.
fn read_margin(margin: Option<&Datum>) -> f64 {
    match margin {
        None | Some(Datum::Null) => 0.0,
        Some(Datum::Double(margin)) => *margin,
        Some(_) => UNBOUNDED_MARGIN,
    }
}

impl Range {
    const ALL: Self = Self(f64::NEG_INFINITY, f64::INFINITY);

    fn from_point(value: f64) -> Self {
        Self(value, value)
    }

    /// Applies a function that is monotonic in each operand.
    fn combine_ends(self, other: Self, operate: impl Fn(f64, f64) -> f64) -> Self {
        let corners = [self.0, self.1].map(|x| [other.0, other.1].map(|y| operate(x, y)));
        let values = corners.as_flattened().iter().copied();
        match values.clone().any(f64::is_nan) {
            true => Self::ALL,
            false => Self(
                values.clone().fold(f64::INFINITY, f64::min),
                values.fold(f64::NEG_INFINITY, f64::max),
            ),
        }
    }

    /// Applies a monotonic function.
    fn map_ends(self, function: impl Fn(f64) -> f64) -> Self {
        self.combine_ends(self, |value, _| function(value))
    }

    fn add(self, other: Self) -> Self {
        self.combine_ends(other, |x, y| x + y)
    }

    fn subtract(self, other: Self) -> Self {
        self.combine_ends(other, |x, y| x - y)
    }

    fn multiply(self, other: Self) -> Self {
        self.combine_ends(other, |x, y| x * y)
    }

    fn divide(self, divisor: Self) -> Self {
        match divisor.0 > 0.0 || divisor.1 < 0.0 {
            true => self.combine_ends(divisor, |x, y| x / y),
            false => Self::ALL,
        }
    }

    /// Bounds any rounding to `digit_count` fractional digits.
    fn round_outward(self, digit_count: f64) -> Self {
        let factor = 10f64.powf(digit_count);
        Self(
            (self.0 * factor).floor() / factor,
            (self.1 * factor).ceil() / factor,
        )
    }
}

impl Bounds {
    fn from_margin(value: &Datum, margin: Option<&Datum>) -> Self {
        match (read_margin(margin), to_number(value)) {
            (0.0, _) => Self::Exact,
            (margin @ ..UNBOUNDED_MARGIN, Some(value)) => {
                Self::Within(Range(value - margin, value + margin))
            }
            _ => Self::Unknown,
        }
    }

    fn from_range(range: Option<Range>) -> Self {
        (range.filter(|x| x.0.is_finite() && x.1.is_finite())).map_or(Self::Unknown, Self::Within)
    }
}

/// Returns `None` for a function that has no rule.
fn bound_call(function: Function, operands: &[Range], sql_type: SqlType) -> Option<Range> {
    use Function::*;
    let range = match (function, operands) {
        _ if !sql_type.is_number() && sql_type != SqlType::Interval => return None,
        (Cast | FromTicks | ExpandDouble, &[value]) => value,
        (RoundToReal, [value]) => value.map_ends(|x| (x as f32).into()),
        (Extract(Field::Epoch), [value]) => value.map_ends(|x| x / MICROSECONDS_PER_SECOND),
        (Add, &[left, right]) => left.add(right),
        (Subtract, &[left, right]) => left.subtract(right),
        (Multiply, &[left, right]) => left.multiply(right),
        (Divide | DivideMoment, &[left, right]) => left.divide(right),
        (Abs, &[Range(min, max)]) => Range(min.max(-max).max(0.0), max.max(-min)),
        (Round(_), [value]) => value.round_outward(0.0),
        (Round(_), &[value, Range(min, max)]) if min == max => value.round_outward(min),
        (FitNumeric { scale, .. }, [value]) => value.round_outward(scale.into()),
        (SquareRoot, [value]) => value.map_ends(|x| x.max(0.0).sqrt()),
        (Power, &[base, exponent]) if base.0 > 0.0 => base.combine_ends(exponent, f64::powf),
        (Exponential, [value]) => value.map_ends(f64::exp),
        (NaturalLogarithm, [value]) => value.map_ends(f64::ln),
        (DecimalLogarithm, [value]) => value.map_ends(f64::log10),
        (Comoment, &[count, products, left, right]) => {
            count.multiply(products).subtract(left.multiply(right))
        }
        (Variance { is_sample, is_root }, &[count, sum, squares]) => {
            let divisor = count.subtract(Range::from_point(u8::from(is_sample).into()));
            let variance = squares
                .subtract(sum.multiply(sum).divide(count))
                .divide(divisor);
            variance.map_ends(|x| {
                if is_root {
                    x.max(0.0).sqrt()
                } else {
                    x.max(0.0)
                }
            })
        }
        _ => return None,
    };
    Some(if sql_type.is_integer() {
        range.round_outward(0.0)
    } else {
        range
    })
}

impl<'a> Context<'a> {
    /// Returns the margin from the row that has `column`.
    fn get_margin(&self, column: ColumnId) -> Option<&'a Datum> {
        match self.columns.contains(&column) {
            true => Some(&self.row[self.columns.iter().position(|x| *x == column.to_margin())?]),
            false => self.outer?.get_margin(column),
        }
    }
}

impl Evaluator<'_> {
    /// Evaluates [`Operator::Margin`].
    pub(super) fn evaluate_margin(&self, factors: &[Scalar], context: &Context) -> Result<Datum> {
        let bounds = self.bound_scalars(factors, context)?;
        let values = self.evaluate_all(factors, context)?;
        let is_exact = bounds.iter().all(|x| *x == Bounds::Exact)
            || std::iter::zip(&bounds, &values)
                .any(|(x, value)| *x == Bounds::Exact && value.is_null());
        if is_exact {
            return Ok(Datum::Double(0.0));
        }
        let range =
            list_ranges(&bounds, &values).and_then(|x| x.into_iter().reduce(Range::multiply));
        let product: Option<f64> = values.iter().map(to_number).product();
        let margin = range
            .zip(product)
            .map(|(range, x)| (x - range.0).max(range.1 - x));
        Ok(Datum::Double(
            margin.map_or(UNBOUNDED_MARGIN, |x| x.min(UNBOUNDED_MARGIN)),
        ))
    }

    fn bound_scalars(&self, scalars: &[Scalar], context: &Context) -> Result<Vec<Bounds>> {
        scalars
            .iter()
            .map(|x| self.bound_scalar(x, context))
            .collect()
    }

    /// It evaluates only the operands that [`Self::evaluate`] does, so it raises no further error.
    fn bound_scalar(&self, scalar: &Scalar, context: &Context) -> Result<Bounds> {
        self.count_steps(1)?;
        let operands = scalar.operands.as_slice();
        let evaluate = |operand| self.evaluate(operand, context);
        let bound = |operand| self.bound_scalar(operand, context);
        match &scalar.operator {
            Operator::Column(column) => Ok(Bounds::from_margin(
                context.get_column(*column)?,
                context.get_margin(*column),
            )),
            Operator::WithMargin => Ok(Bounds::from_margin(
                &evaluate(&operands[0])?,
                Some(&evaluate(&operands[1])?),
            )),
            Operator::Subquery(_, query)
                if has_perturbed_source(query)
                    || (query.list_outer_columns().iter())
                        .any(|x| context.get_margin(*x).is_some()) =>
            {
                Ok(Bounds::Unknown)
            }
            Operator::IsFailure | Operator::IsWithheld => Ok(Bounds::Exact),
            Operator::PartialSum => Ok(Bounds::Unknown),
            Operator::UsedIf => bound(&operands[0]),
            Operator::Case => {
                let (branches, default) = operands.as_chunks::<2>();
                for [condition, result] in branches {
                    match (bound(condition)?, evaluate(condition)?) {
                        (Bounds::Exact, Datum::Boolean(true)) => return bound(result),
                        (Bounds::Exact, Datum::Boolean(false) | Datum::Null) => {}
                        _ => return Ok(Bounds::Unknown),
                    }
                }
                bound(&default[0])
            }
            operator @ (Operator::And | Operator::Or | Operator::Coalesce) => {
                for operand in operands {
                    let (bounds, value) = (bound(operand)?, evaluate(operand)?);
                    let is_decisive = match operator {
                        Operator::Coalesce => !matches!(value, Datum::Null),
                        _ => value == Datum::Boolean(*operator == Operator::Or),
                    };
                    if is_decisive || bounds != Bounds::Exact {
                        return Ok(bounds);
                    }
                }
                Ok(Bounds::Exact)
            }
            _ => self.bound_strict_operator(scalar, context),
        }
    }

    /// Bounds an operator that evaluates all its operands.
    fn bound_strict_operator(&self, scalar: &Scalar, context: &Context) -> Result<Bounds> {
        let mut bounds = self.bound_scalars(&scalar.operands, context)?;
        if bounds.contains(&Bounds::Unknown) {
            return Ok(Bounds::Unknown);
        }
        if bounds.iter().all(|x| *x == Bounds::Exact) || scalar.operator == Operator::IsNull {
            return Ok(Bounds::Exact);
        }
        let mut values = self.evaluate_all(&scalar.operands, context)?;
        if matches!(scalar.operator, Operator::AddParts | Operator::Extreme(_)) {
            (bounds, values) = std::iter::zip(bounds, values)
                .filter(|x| !x.1.is_null())
                .unzip();
        } else if values.iter().any(Datum::is_null) {
            return Ok(Bounds::Exact);
        }
        let Some(ranges) = list_ranges(&bounds, &values) else {
            return Ok(Bounds::Unknown);
        };
        Ok(Bounds::from_range(match (&scalar.operator, &ranges[..]) {
            (Operator::Call(Function::Compare(_)), [left, right])
                if left.1 < right.0 || right.1 < left.0 =>
            {
                return Ok(Bounds::Exact);
            }
            (Operator::Call(function), _) => bound_call(*function, &ranges, scalar.sql_type),
            (Operator::AddParts, _) => ranges.into_iter().reduce(Range::add),
            (Operator::Extreme(direction), _) => {
                let select = if direction.is_gt() {
                    f64::max
                } else {
                    f64::min
                };
                ranges.into_iter().reduce(|x, y| x.combine_ends(y, select))
            }
            _ => None,
        }))
    }
}

/// Returns `None` unless each of `values` is a number with known bounds.
fn list_ranges(bounds: &[Bounds], values: &[Datum]) -> Option<Vec<Range>> {
    let to_range = |(bounds, value): (&Bounds, &Datum)| match bounds {
        Bounds::Exact => to_number(value).map(Range::from_point),
        Bounds::Within(range) => Some(*range),
        Bounds::Unknown => None,
    };
    bounds.iter().zip(values).map(to_range).collect()
}

/// Rounds a positive `margin` up to [`SIGNIFICANT_DIGITS`].
fn round_margin(margin: f64) -> Option<f64> {
    // Fewer digits than a double has drop its rounding errors.
    let number: bigdecimal::BigDecimal = format!("{margin:.9e}").parse().ok()?;
    let digit_count = SIGNIFICANT_DIGITS.try_into().ok()?;
    let rounded = number.with_precision_round(digit_count, bigdecimal::RoundingMode::Up);
    rounded.to_scientific_notation().parse().ok()
}

impl Rows {
    /// Removes the columns of margins, and returns them as [`crate::QueryOutput::margins`].
    pub fn extract_margins(&mut self) -> Vec<Vec<Option<f64>>> {
        let columns = self.columns.clone();
        self.columns.retain(|column| !column.is_margin());
        let find_index = |column: ColumnId| columns.iter().position(|x| *x == column);
        let indexes = Vec::from_iter(self.columns.iter().map(|x| find_index(x.to_margin())));
        let split_row = |row: &mut Vec<Datum>| {
            let margins = Vec::from_iter(indexes.iter().map(|x| read_margin(x.map(|x| &row[x]))));
            let mut columns = columns.iter();
            row.retain(|_| columns.next().is_some_and(|x| !x.is_margin()));
            let convert_margin = |(value, margin): (&Datum, f64)| match (value, margin) {
                (Datum::Withheld, _) | (_, UNBOUNDED_MARGIN..) => None,
                (_, 0.0) => Some(0.0),
                (Datum::Interval(_), margin) => round_margin(margin / MICROSECONDS_PER_SECOND),
                (_, margin) => round_margin(margin),
            };
            row.iter().zip(margins).map(convert_margin).collect()
        };
        self.rows.iter_mut().map(split_row).collect()
    }
}
