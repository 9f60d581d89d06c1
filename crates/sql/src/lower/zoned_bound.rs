//! Comparisons of `column AT TIME ZONE zone` with a constant, as step functions of the column.
//!
//! A look-up table needs an entry for each unit of the bound, so it cannot express `<= '23:59:59'`.

use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::Lowerer;
use crate::{
    Datum,
    logical::{Function, Scalar},
};

/// Exceeds the offset of every zone.
const MARGIN_DAYS: i128 = 8;

impl Lowerer<'_> {
    /// Returns the predicate that `scalar` is `expected`, if it is such a comparison.
    pub(super) fn lower_zoned_bound(&self, scalar: &Scalar, expected: bool) -> Option<Expr> {
        let (comparison, local, bound) = match scalar.as_call()? {
            _ if self.get_policy().is_none()
                || !self.table.get_rules().has_extended_time_buckets =>
            {
                return None;
            }
            (Function::Compare(comparison), [left, right]) => match right.as_literal() {
                Some(bound) => (comparison, left, bound),
                None => (comparison.swap_operands(), right, left.as_literal()?),
            },
            _ => return None,
        };
        let (Function::AtTimeZone, [zone, time]) = local.as_call()? else {
            return None;
        };
        let (index, column) = self.match_column(time)?;
        if zone.as_literal().is_none() || column.has_dictionary() {
            return None;
        }
        let get_offset = |value: i128| {
            let datum = Datum::from_scaled(value.into(), 0, time.sql_type).ok()?;
            let mut sample = local.clone();
            sample.operands[1] = Scalar::from_datum(datum, time.sql_type);
            Some(
                self.evaluator
                    .evaluate_constant(&sample)
                    .ok()?
                    .to_scaled(0)?
                    - value,
            )
        };
        // The predicate can change only where the offset does, or where a sum reaches the bound.
        let (bound, day) = (bound.to_scaled(0)?, i128::from(MICROSECONDS_PER_DAY));
        let mut cuts = Vec::new();
        for day_index in -MARGIN_DAYS..MARGIN_DAYS {
            let (mut before, mut after) = (bound + day_index * day, bound + (day_index + 1) * day);
            let offset = get_offset(before)?;
            if get_offset(after)? != offset {
                while after - before > 1 {
                    match before.midpoint(after) {
                        middle if get_offset(middle)? == offset => before = middle,
                        middle => after = middle,
                    }
                }
                cuts.push(after);
            }
            cuts.extend([bound - offset, bound - offset + 1]);
        }
        cuts.sort_unstable();
        cuts.dedup();
        let evaluate = |value: i128| {
            let ordering = (value + get_offset(value)?).cmp(&bound);
            Some(i128::from(comparison.accepts(ordering) == expected))
        };
        let steps = cuts
            .iter()
            .map(|cut| Some((I256::from(*cut), evaluate(*cut)?)));
        let function =
            StepFunction::new(evaluate(cuts[0] - 1)?, steps.collect::<Option<Vec<_>>>()?);
        let outcome = Expr::Value(index).apply_step(function);
        Some(Expr::all([self.get_validity(index), outcome]))
    }
}
