//! Expressions whose values are fixed-point integers: numbers, booleans, times and durations.

use std::cmp::Ordering;

use bigdecimal::RoundingMode;
use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::{
    Lowerer,
    algebra::{
        build_disjunction, compare_values, divide_floor, select_by_sign, select_predicate,
        select_value,
    },
    calendar::Calendar,
    key::zero_if_null,
};
use crate::{
    Datum, SqlState, SqlType,
    error::{Result, bail},
    logical::{Comparison, Function, Operator, Scalar},
    value::{calendar::Field, numeric},
};

/// The SQL value `value / 10^scale` where `validity` holds, and NULL elsewhere.
#[derive(Debug, Clone)]
pub struct Number {
    pub value: Expr,
    pub validity: Expr,
    pub scale: u32,
}

impl Number {
    pub const NULL: Self = Self {
        value: Expr::Constant(0),
        validity: Expr::FALSE,
        scale: 0,
    };

    fn map_value(self, map: impl FnOnce(Expr) -> Expr) -> Self {
        Self {
            value: map(self.value),
            ..self
        }
    }

    fn rescale(self, scale: u32) -> Result<Self> {
        let factor = compute_power_of_ten(scale - self.scale)?;
        Ok(Self {
            value: self.value * Expr::Constant(factor),
            scale,
            ..self
        })
    }

    /// Returns both at the larger scale.
    pub fn align(self, other: Self) -> Result<(Self, Self)> {
        let scale = self.scale.max(other.scale);
        Ok((self.rescale(scale)?, other.rescale(scale)?))
    }

    /// Returns `self` where `condition` holds, and `other` elsewhere.
    fn select(self, condition: Expr, other: Self) -> Result<Self> {
        let (first, second) = self.align(other)?;
        let value = select_value(condition.clone(), first.value, second.value);
        Ok(Self {
            value,
            validity: select_predicate(condition, first.validity, second.validity),
            scale: first.scale,
        })
    }
}

impl Lowerer<'_> {
    pub(super) fn lower_number(&self, scalar: &Scalar) -> Result<Number> {
        let number = match scalar.as_literal() {
            Some(datum) => convert_literal(datum)?,
            None if scalar.sql_type == SqlType::Boolean => Number {
                value: self.lower_predicate(scalar, true)?,
                validity: self.lower_validity(scalar)?,
                scale: 0,
            },
            None => {
                self.lower_or_tabulate(scalar, Self::lower_arithmetic, |table| table.to_number())?
            }
        };
        self.count_steps(&number.value)?;
        self.count_steps(&number.validity)?;
        Ok(number)
    }

    /// Lowers the root of `scalar` without a look-up table.
    pub(super) fn lower_arithmetic(&self, scalar: &Scalar) -> Result<Number> {
        let lower = |operand| self.lower_number(operand);
        match (&scalar.operator, scalar.operands.as_slice()) {
            _ if matches!(scalar.sql_type, SqlType::Text | SqlType::Double) => {
                Err(self.refuse(scalar))
            }
            (Operator::Column(id), _) if let Some(number) = self.group_columns.get(id) => {
                Ok(number.clone())
            }
            (Operator::AddParts, parts) => parts.iter().try_fold(Number::NULL, |sum, part| {
                let (sum, part) = sum.align(lower(part)?)?;
                Ok(Number {
                    value: sum.value + zero_if_null(part.value, &part.validity),
                    validity: build_disjunction([sum.validity, part.validity]),
                    scale: sum.scale,
                })
            }),
            (Operator::Column(_), _) => match self.match_column(scalar) {
                Some((index, column)) if !column.has_dictionary() => Ok(Number {
                    value: Expr::Value(index),
                    validity: self.get_validity(index),
                    scale: numeric::get_scale(column.data_type),
                }),
                _ => Err(self.refuse(scalar)),
            },
            (Operator::Case, [branches @ .., default]) => {
                branches
                    .rchunks(2)
                    .try_fold(lower(default)?, |rest, branch| {
                        lower(&branch[1])?.select(self.lower_predicate(&branch[0], true)?, rest)
                    })
            }
            // A grant's `expressions` have the general form below.
            (Operator::Extreme(direction), operands @ [_, _])
                if self.has_extension(|x| *x != Default::default())
                    && self.get_policy().is_some_and(|x| x.expressions.is_empty())
                    && operands
                        .iter()
                        .all(|operand| self.lower_validity(operand) == Ok(Expr::TRUE)) =>
            {
                self.lower_call(scalar, Function::StrictExtreme(*direction), operands)
            }
            (Operator::Coalesce | Operator::Extreme(_), [first, rest @ ..]) => {
                rest.iter().try_fold(lower(first)?, |best, next| {
                    let (best, next) = best.align(lower(next)?)?;
                    let validity =
                        build_disjunction([best.validity.clone(), next.validity.clone()]);
                    let is_kept = match scalar.operator {
                        Operator::Extreme(direction) => {
                            let comparison = if direction == Ordering::Greater {
                                Comparison::AT_LEAST
                            } else {
                                Comparison::AT_MOST
                            };
                            let is_better =
                                compare_values(best.value.clone(), comparison, next.value.clone());
                            Expr::all([
                                best.validity.clone(),
                                build_disjunction([!next.validity.clone(), is_better]),
                            ])
                        }
                        _ => best.validity.clone(),
                    };
                    let selected = Number {
                        validity,
                        ..best.select(is_kept, next)?
                    };
                    self.count_steps(&selected.value).map(|()| selected)
                })
            }
            (Operator::Call(function), operands) => self.lower_call(scalar, *function, operands),
            _ => Err(self.refuse(scalar)),
        }
    }

    fn lower_call(
        &self,
        scalar: &Scalar,
        function: Function,
        operands: &[Scalar],
    ) -> Result<Number> {
        let lower = |operand| self.lower_number(operand);
        let day = i128::from(MICROSECONDS_PER_DAY);
        Ok(match (function, operands) {
            (Function::Cast, [operand]) => match (operand.sql_type, scalar.sql_type) {
                (SqlType::Numeric, _) => self.lower_rounding(operand, 0, RoundingMode::HalfUp)?,
                (SqlType::Date, _) => lower(operand)?.map_value(|days| days * Expr::Constant(day)),
                (_, SqlType::Date) => lower(operand)?.map_value(|time| divide_floor(time, day)),
                _ => lower(operand)?,
            },
            (Function::Add, [start, offset])
                if self.get_policy().is_some()
                    && self.table.get_rules().has_extended_time_buckets
                    && let Some((time, stride)) = match_time_bucket(start, offset) =>
            {
                lower(time)?.map_value(|time| divide_floor(time, stride) * Expr::Constant(stride))
            }
            (Function::Add | Function::Subtract, [left, right]) => {
                let (left, right) = lower(left)?.align(lower(right)?)?;
                let value = if function == Function::Add {
                    left.value + right.value
                } else {
                    left.value - right.value
                };
                Number {
                    value,
                    validity: Expr::all([left.validity, right.validity]),
                    scale: left.scale,
                }
            }
            (Function::Multiply, [left, right]) => {
                let (left, right) = (lower(left)?, lower(right)?);
                let value = left.value * right.value;
                self.bounds.bound_expression(&value)?;
                Number {
                    value,
                    validity: Expr::all([left.validity, right.validity]),
                    scale: left.scale + right.scale,
                }
            }
            (Function::Divide, [dividend, divisor])
                if scalar.sql_type.is_integer()
                    && let Some(Datum::Integer(divisor @ (..=-1 | 1..))) = divisor.as_literal() =>
            {
                let dividend = lower(dividend)?;
                let quotient = self.divide_rounded(
                    dividend.value,
                    i128::from(*divisor).abs(),
                    RoundingMode::Down,
                )?;
                Number {
                    value: quotient * Expr::Constant(divisor.signum().into()),
                    ..dividend
                }
            }
            // A percentage, as in `amount * (1 + tax / 100)`.
            (Function::Divide, [dividend, divisor])
                if scalar.sql_type == SqlType::Numeric
                    && self.get_policy().is_some()
                    && let Some(divisor @ 1..) =
                        divisor.as_literal().and_then(|x| x.to_scaled(0))
                    && 10i128.pow(divisor.ilog10()) == divisor =>
            {
                let dividend = lower(dividend)?;
                Number {
                    scale: dividend.scale + divisor.ilog10(),
                    ..dividend
                }
            }
            (Function::Modulo, [dividend, divisor]) => {
                let (dividend, divisor) = lower(dividend)?.align(lower(divisor)?)?;
                let (
                    Expr::Constant(modulus @ (-0x7fff_ffff_ffff_ffff..=-1 | 1..)),
                    Expr::Constant(1),
                ) = (divisor.value, divisor.validity)
                else {
                    return Err(self.refuse(scalar));
                };
                let quotient =
                    self.divide_rounded(dividend.value.clone(), modulus.abs(), RoundingMode::Down)?;
                dividend.map_value(|value| value - quotient * Expr::Constant(modulus.abs()))
            }
            (Function::Abs, [operand]) => lower(operand)?
                .map_value(|value| value.clone().apply_step(select_by_sign(-1, 1)) * value),
            (Function::StrictExtreme(direction), [left, right]) => {
                let (left, right) = lower(left)?.align(lower(right)?)?;
                let difference = left.value - right.value.clone();
                let is_chosen = select_by_sign(direction.is_lt().into(), direction.is_gt().into());
                Number {
                    value: right.value + difference.clone().apply_step(is_chosen) * difference,
                    validity: Expr::all([left.validity, right.validity]),
                    scale: left.scale,
                }
            }
            (Function::Sign, [operand]) => {
                let number = lower(operand)?.map_value(|value| {
                    value.apply_step(StepFunction::new(-1, [(I256::ZERO, 0), (I256::ONE, 1)]))
                });
                Number { scale: 0, ..number }
            }
            (Function::Round(mode), [operand]) => self.lower_rounding(operand, 0, mode)?,
            (Function::Round(mode), [operand, digits])
                if let Some(Datum::Integer(digits @ -38..=38)) = digits.as_literal() =>
            {
                self.lower_rounding(operand, *digits, mode)?
            }
            (Function::FitNumeric { precision, scale }, [operand]) => {
                let number = self.lower_rounding(operand, scale.into(), RoundingMode::HalfUp)?;
                // A plan cannot fail on one row, so a cast that can overflow is left to the client.
                if self.table.get_rules().has_checked_casts {
                    let range = self.bounds.bound_expression(&number.value)?;
                    let digit_count = numeric::from_scaled(range.max.max(-range.min), 0).digits();
                    if digit_count > precision.into() {
                        bail!(
                            Unsupported,
                            "a cast to numeric({precision},{scale}), which unlike numeric({digit_count},{scale}) or round(x, {scale}) can overflow, cannot be proved"
                        );
                    }
                }
                number
            }
            (Function::Truncate(unit), [operand]) if unit <= Field::Day => {
                let resolution = unit.get_resolution().into();
                lower(operand)?
                    .map_value(|time| divide_floor(time, resolution) * Expr::Constant(resolution))
            }
            (Function::DateBin, [stride, time, origin])
                if let [Some(stride @ 1..), Some(origin)] =
                    [stride, origin].map(|x| convert_datum(x.as_literal()?, 0).ok()) =>
            {
                // Dividing by `unit` first shows the policy how coarse the bins' bounds are.
                let offset = origin.rem_euclid(stride);
                let unit = num_integer::gcd(stride, offset);
                lower(time)?.map_value(|time| {
                    let shifted = divide_floor(time, unit) - Expr::Constant(offset / unit);
                    divide_floor(shifted, stride / unit) * Expr::Constant(stride)
                        + Expr::Constant(offset)
                })
            }
            (Function::FromEpoch, [seconds])
                if let Some((Function::Cast, [exact])) = seconds.as_call()
                    && let number @ Number { scale: 0, .. } = lower(exact)? =>
            {
                number.map_value(|seconds| seconds * Expr::Constant(1_000_000))
            }
            // A difference of timestamps has less than a day in its hours.
            (Function::Extract(Field::Day), [operand])
                if let Some((Function::Subtract, [_, start])) = operand.as_call()
                    && start.sql_type.is_timestamp()
                    && (self.has_derived_expressions()
                        || self.table.get_rules().has_extended_time_buckets) =>
            {
                let duration = lower(operand)?;
                Number {
                    value: self.divide_rounded(duration.value, day, RoundingMode::Down)?,
                    ..duration
                }
            }
            (Function::Extract(Field::Epoch), [operand]) if operand.sql_type == SqlType::Date => {
                lower(operand)?.map_value(|days| days * Expr::Constant(86_400))
            }
            (Function::Extract(Field::Epoch), [operand]) => Number {
                scale: 6,
                ..lower(operand)?
            },
            (Function::Extract(field), [operand])
                if field <= Field::Hour && operand.sql_type.is_timestamp() =>
            {
                let (resolution, period, scale) = match field {
                    Field::Second => (1, 60_000_000, 6),
                    Field::Minute => (field.get_resolution(), 60, 0),
                    _ => (field.get_resolution(), 24, 0),
                };
                let number =
                    lower(operand)?.map_value(|time| divide_floor(time, resolution.into()));
                Number {
                    scale,
                    ..number.map_value(|count| {
                        count.clone() - divide_floor(count, period) * Expr::Constant(period)
                    })
                }
            }
            (Function::Truncate(field) | Function::Extract(field), [operand])
                if operand.sql_type.is_datetime() && self.needs_calendar_arithmetic(scalar) =>
            {
                let ticks = if operand.sql_type == SqlType::Date {
                    1
                } else {
                    day
                };
                let number = lower(operand)?.map_value(|time| divide_floor(time, ticks));
                let calendar = match self.uses_month_tables && self.reads_distant_dates(operand) {
                    true => Calendar::tabulate_days(self.bounds.bound_expression(&number.value)?),
                    false => Calendar::Arithmetic,
                };
                let value = match function {
                    Function::Truncate(_) => calendar
                        .truncate_day(&number.value, field)
                        .map(|first| first * Expr::Constant(ticks)),
                    _ => calendar.extract_from_day(&number.value, field),
                };
                Number {
                    value: value.ok_or_else(|| self.refuse(scalar))?,
                    ..number
                }
            }
            _ => return Err(self.refuse(scalar)),
        })
    }

    /// With `SELECT` access, grouping by the day is cheaper.
    fn needs_calendar_arithmetic(&self, scalar: &Scalar) -> bool {
        self.get_policy().is_some() && self.find_time_domain(scalar).is_none()
    }
}

/// Returns the integer that stands for `datum` at `scale`. An interval with months has none.
pub fn convert_datum(datum: &Datum, scale: u32) -> Result<i128> {
    match datum.to_scaled(scale) {
        Some(integer) if !matches!(datum, Datum::Interval(interval) if interval.months != 0) => {
            Ok(integer)
        }
        _ => bail!(
            Unsupported,
            "the value {datum} cannot be represented in a proof"
        ),
    }
}

pub fn convert_literal(datum: &Datum) -> Result<Number> {
    if datum.is_null() {
        return Ok(Number::NULL);
    }
    Ok(Number {
        value: Expr::Constant(convert_datum(datum, datum.get_scale())?),
        validity: Expr::TRUE,
        scale: datum.get_scale(),
    })
}

pub fn compute_power_of_ten(exponent: u32) -> Result<i128> {
    10i128.checked_pow(exponent).ok_or_else(|| {
        SqlState::Unsupported.with_message(format!(
            "a change of scale by {exponent} digits cannot be proved"
        ))
    })
}

/// Returns the time and the stride in µs if `start + offset` is the start of the time's bucket, as in
/// `date_trunc('hour', t) + interval '15 minutes' * floor(extract(minute FROM t) / 15)`.
fn match_time_bucket<'a>(start: &'a Scalar, offset: &Scalar) -> Option<(&'a Scalar, i128)> {
    let (interval, factor) = match offset.as_call()? {
        (Function::Multiply, [left, right]) if left.sql_type == SqlType::Interval => (left, right),
        (Function::Multiply, [left, right]) => (right, left),
        _ => return None,
    };
    if let (Function::Truncate(unit), [time]) = start.as_call()?
        && let (Function::Cast, [index]) = factor.as_call()?
        && let (Function::Round(RoundingMode::Floor), [quotient]) = index.as_call()?
        && let (Function::Divide, [dividend, divisor]) = quotient.as_call()?
        && let (Function::Extract(field), [operand]) = dividend.as_call()?
        && let (Field::Minute, Field::Second)
        | (Field::Hour, Field::Minute)
        | (Field::Day, Field::Hour) = (unit, field)
        && let divisor @ 1..=60 = convert_datum(divisor.as_literal()?, 0).ok()?
        && let stride = divisor * i128::from(field.get_resolution())
        && (operand == time
            || operand.as_call()? == (Function::Truncate(field), std::slice::from_ref(time)))
        && convert_datum(interval.as_literal()?, 0).ok()? == stride
        && i128::from(unit.get_resolution()) % stride == 0
    {
        return Some((time, stride));
    }
    None
}
