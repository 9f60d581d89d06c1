//! Sums and interpolations of intervals. A plan computes with their microseconds, and PostgreSQL with
//! each of their fields.

use tallyhouse_plan::Expr;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::{
    aggregate::split_factors,
    request::{RequestBuilder, has_normalized_fields},
    sum_terms::convert_to_case,
};
use crate::{
    Datum, SqlError, SqlState, SqlType, TimeInterval,
    error::{Result, bail},
    logical::{AggregateCall, AggregateKind, Function, IntervalField, Operator, Precision, Scalar},
    value::calendar::Field,
};

/// Adding this moves 24 hours to the days.
const DAY_CARRY: TimeInterval = TimeInterval {
    months: 0,
    days: 1,
    microseconds: -MICROSECONDS_PER_DAY,
};

impl RequestBuilder<'_> {
    pub(super) fn needs_interval_fields(&self, call: &AggregateCall) -> bool {
        call.precision == Precision::IntervalFields
            && self.lowerer.applies_correction(|x| x.has_exact_intervals)
    }

    /// Returns whether an aggregate must be refused if the plan cannot give PostgreSQL's rounding.
    fn needs_exact_rounding(&self) -> bool {
        self.lowerer.uses_interval_rounding && self.lowerer.table.get_rules().has_exact_rounding
    }

    /// Adds a `Sum` or `SumField` of intervals. Hours carry into days, unless `call` needs the fields
    /// or their rounding.
    pub(super) fn add_interval_sum(
        &mut self,
        call: &AggregateCall,
        filter: Expr,
    ) -> Result<Scalar> {
        use Function::{Divide, Modulo, Multiply, Subtract};
        let to_numeric = |value| Scalar::from_integer(value).cast(SqlType::Numeric);
        let day = to_numeric(MICROSECONDS_PER_DAY);
        let total = self.add_allowed_sums(call, filter.clone())?;
        let days = if self.needs_exact_rounding() && is_time_of_day(&call.argument) {
            to_numeric(0)
        } else if self.needs_interval_fields(call) {
            self.add_day_sum(call, filter)?
        } else if let Some(days) = self.try_add_day_sum(call, filter.clone()) {
            days
        } else if call.precision == Precision::IntervalRounding && self.needs_exact_rounding() {
            self.add_day_sum(call, filter)?
        } else if call.kind == AggregateKind::Sum {
            return Ok(total);
        } else {
            // An average rounds each field. With whole days for each row, it rounds only once.
            let mut unit = day.clone();
            if self.lowerer.table.get_rules().has_exact_intervals {
                let count = self.add_counts(split_factors(&call.argument).0, filter)?;
                unit = unit.combine(Multiply, count.cast(SqlType::Numeric));
            }
            let remainder = total.clone().combine(Modulo, unit);
            total
                .clone()
                .combine(Subtract, remainder)
                .combine(Divide, day.clone())
        };
        Ok(match call.kind {
            // A plan has no months. The product is NULL or withheld if the total is.
            AggregateKind::SumField(IntervalField::Months) => {
                total.combine(Multiply, to_numeric(0))
            }
            AggregateKind::SumField(IntervalField::Days) => days,
            AggregateKind::SumField(IntervalField::Microseconds) => {
                total.combine(Subtract, days.combine(Multiply, day))
            }
            _ => set_days(total, days),
        })
    }

    /// Adds a `percentile_cont` of intervals. PostgreSQL's fields and rounding depend on the two rows
    /// that it lies between, one of which is the discrete percentile.
    pub(super) fn add_interval_percentile(
        &mut self,
        call: &AggregateCall,
        fraction: &Scalar,
        is_descending: bool,
        filter: Expr,
    ) -> Result<Scalar> {
        let Some(fraction) = self.lowerer.evaluator.evaluate_fraction(fraction)? else {
            return Ok(Scalar::from_datum(Datum::Null, SqlType::Interval));
        };
        let checkpoint = self.create_checkpoint();
        let numerator = match is_descending {
            true => fraction.denominator - fraction.numerator,
            false => fraction.numerator,
        };
        let ascending = Datum::Double(f64::from(numerator) / f64::from(fraction.denominator));
        let discrete = AggregateCall {
            kind: AggregateKind::Percentile {
                fraction: Scalar::from_datum(ascending, SqlType::Double),
                is_continuous: false,
                is_descending: false,
            },
            ..call.clone()
        };
        let operands = [
            self.add_order_statistic(call, filter.clone(), SqlType::Numeric)?,
            self.add_order_statistic(&discrete, filter.clone(), SqlType::Interval)?,
            self.add_counts(&call.argument, filter.clone())?,
        ];
        if !self.needs_interval_fields(call)
            && !self.needs_exact_rounding()
            && (!self.lowerer.uses_interval_rounding || self.find_violation().is_some())
        {
            self.restore_checkpoint(checkpoint);
            return self.add_order_statistic(call, filter, SqlType::Interval);
        }
        let function = Function::IntervalPercentile {
            fraction,
            is_descending,
        };
        Ok(Scalar::call(function, operands, SqlType::Interval))
    }

    /// Adds the sum of the days if the rounding of `call` depends on it, and the plan may have it.
    fn try_add_day_sum(&mut self, call: &AggregateCall, filter: Expr) -> Option<Scalar> {
        let lowerer = self.lowerer;
        if call.precision != Precision::IntervalRounding
            || !lowerer.table.get_rules().has_exact_intervals
            || !lowerer.uses_interval_rounding
        {
            return None;
        }
        let checkpoint = self.create_checkpoint();
        let days = AggregateCall::new(AggregateKind::Sum, extract_days(&call.argument));
        // Another form of the sum could be withheld where the total is shown.
        let sum = (self.add_sums(&days, filter).ok()).filter(|_| self.find_violation().is_none());
        if sum.is_none() {
            self.restore_checkpoint(checkpoint);
        }
        sum
    }

    fn add_day_sum(&mut self, call: &AggregateCall, filter: Expr) -> Result<Scalar> {
        let sum_days = |interval| AggregateCall::new(AggregateKind::Sum, extract_days(interval));
        let checkpoint = self.create_checkpoint();
        let mut sum = self.add_allowed_sums(&sum_days(&call.argument), filter.clone());
        // A grant that forbids comparing the days of intervals may allow comparing the intervals.
        let case = convert_to_case(&call.argument);
        if self.needs_exact_rounding()
            && self.find_violation().is_some()
            && let Some(case) = &case
        {
            self.restore_checkpoint(checkpoint);
            sum = self.add_sums(&sum_days(case), filter);
        }
        match sum {
            Err(error) if self.needs_exact_rounding() && error.state != SqlState::Unsupported => {
                Err(error)
            }
            Ok(sum) => Ok(sum),
            Err(_) => bail!(
                Unsupported,
                "the whole days of these intervals, which extract and the rounding of an average need, cannot be proved"
            ),
        }
    }
}

/// Explains the denial of a plan that the grant allows without its columns for rounding.
pub(super) fn explain_rounding_denial(denial: &SqlError) -> SqlError {
    SqlState::Denied.with_message(format!(
        "to round an aggregate of intervals as PostgreSQL does, the query must also prove their whole days or adjacent values. Aggregate extract(epoch FROM ...) of each interval instead, or ask for SELECT access, because {denial}"
    ))
}

/// Returns whether `interval` is a timestamp minus the start of its day, hour, minute or second.
fn is_time_of_day(interval: &Scalar) -> bool {
    let Some((Function::Subtract, [time, start])) = interval.as_call() else {
        return false;
    };
    match start.as_call() {
        Some((Function::Truncate(unit), [operand])) => unit <= Field::Day && operand == time,
        _ => *start == time.clone().cast(SqlType::Date).cast(time.sql_type),
    }
}

/// Returns the interval of the length of `duration` whose field of days is the `numeric` `days`.
fn set_days(duration: Scalar, days: Scalar) -> Scalar {
    let missing_days = days.combine(Function::Subtract, extract_days(&duration));
    let carry = Scalar::from_datum(Datum::Interval(DAY_CARRY), SqlType::Interval);
    let carry = carry.combine(Function::Multiply, missing_days.cast(SqlType::Double));
    duration.combine(Function::Add, carry)
}

/// Returns `extract(day FROM interval)`, applied to each operand of a sum, a difference or a selection.
fn extract_days(interval: &Scalar) -> Scalar {
    let map_result = |operand: &Scalar| match operand.sql_type {
        SqlType::Interval => extract_days(operand),
        _ => operand.clone(),
    };
    if matches!(interval.operator, Operator::Extreme(_))
        && !has_normalized_fields(interval)
        && let Some(case) = convert_to_case(interval)
    {
        return extract_days(&case);
    }
    let is_distributive = match interval.operator {
        Operator::Case | Operator::Coalesce | Operator::Literal(_) => true,
        Operator::Call(Function::Add | Function::Subtract) => {
            interval.operands[0].sql_type == SqlType::Interval
        }
        Operator::Extreme(_) => has_normalized_fields(interval),
        _ => false,
    };
    let (operator, operands) = match &interval.operator {
        Operator::Literal(Datum::Interval(value)) => (
            Operator::Literal(Datum::Numeric(value.days.into())),
            Vec::new(),
        ),
        operator if is_distributive => (
            operator.clone(),
            interval.operands.iter().map(map_result).collect(),
        ),
        _ => (
            Operator::Call(Function::Extract(Field::Day)),
            vec![interval.clone()],
        ),
    };
    Scalar::new(operator, operands, SqlType::Numeric)
}
