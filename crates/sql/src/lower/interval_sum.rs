//! Sums of intervals. A plan sums their microseconds, and PostgreSQL each of their fields.

use tallyhouse_plan::Expr;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::request::RequestBuilder;
use crate::{
    Datum, SqlType, TimeInterval,
    error::{Result, bail},
    logical::{AggregateCall, AggregateKind, Function, IntervalField, Precision, Scalar},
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
        call.precision == Precision::IntervalFields && self.lowerer.table.has_format_3_plans()
    }

    /// Adds a `Sum` or `SumField` of intervals. Hours carry into days, unless `call` needs the fields.
    pub(super) fn add_interval_sum(
        &mut self,
        call: &AggregateCall,
        filter: Expr,
    ) -> Result<Scalar> {
        use Function::{Add, Divide, Modulo, Multiply, Subtract};
        let to_numeric = |value| Scalar::from_integer(value).cast(SqlType::Numeric);
        let day = to_numeric(MICROSECONDS_PER_DAY);
        let total = self.add_allowed_sums(call, filter.clone())?;
        let days = if self.needs_interval_fields(call) {
            self.add_day_sum(call, filter)?
        } else if call.kind == AggregateKind::Sum {
            return Ok(total);
        } else {
            let remainder = total.clone().combine(Modulo, day.clone());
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
            _ => {
                let missing_days = days.combine(Subtract, extract_days(&total));
                let carry = Scalar::from_datum(Datum::Interval(DAY_CARRY), SqlType::Interval);
                total.combine(
                    Add,
                    carry.combine(Multiply, missing_days.cast(SqlType::Double)),
                )
            }
        })
    }

    fn add_day_sum(&mut self, call: &AggregateCall, filter: Expr) -> Result<Scalar> {
        let days = AggregateCall::new(AggregateKind::Sum, extract_days(&call.argument));
        match self.add_allowed_sums(&days, filter) {
            Ok(sum) => Ok(sum),
            Err(_) => bail!(
                Unsupported,
                "extract of a field other than epoch from this sum or average of intervals cannot be proved"
            ),
        }
    }
}

fn extract_days(interval: &Scalar) -> Scalar {
    Scalar::call(
        Function::Extract(Field::Day),
        [interval.clone()],
        SqlType::Numeric,
    )
}
