//! Upper bounds on a plan's number of groups, from the table's public metadata.

use tallyhouse_plan::{Expr, GrantNoise};
use tallyhouse_schema::Role;

use super::Lowerer;

impl Lowerer<'_> {
    /// Returns an upper bound on the number of distinct combinations of `keys`.
    pub(super) fn bound_group_count(&self, keys: &[Expr]) -> Option<usize> {
        let counts = keys.iter().map(|key| self.bound_value_count(key));
        let product = counts.fold(1, u64::saturating_mul);
        product.min(self.table.row_count).try_into().ok()
    }

    fn bound_value_count(&self, key: &Expr) -> u64 {
        let operand_bound = match key {
            Expr::Step(input, _) => self.bound_value_count(input),
            Expr::Add(left, right)
            | Expr::Subtract(left, right)
            | Expr::Multiply(left, right)
            | Expr::FloorDivide(left, right) => {
                (self.bound_value_count(left)).saturating_mul(self.bound_value_count(right))
            }
            // Only this bound can show that a perturbed result has every group. Code 0 is NULL.
            Expr::Value(column)
                if self.get_noise() == GrantNoise::Answers
                    && !self.table.schema.columns()[usize::from(*column)].is_nullable
                    && let Some(length) = self.table.get_dictionary_length(*column) =>
            {
                length.into()
            }
            _ => u64::MAX,
        };
        let range = self.bounds.bound_expression(key).ok();
        let range_bound = range.and_then(|range| u64::try_from(range.max - range.min + 1).ok());
        (range_bound.into_iter().chain(self.bound_bucket_count(key))).fold(operand_bound, u64::min)
    }

    /// Returns a bound if `key` divides a date or timestamp column whose days are known.
    fn bound_bucket_count(&self, key: &Expr) -> Option<u64> {
        self.table
            .schema
            .iter_columns()
            .find_map(|(index, column)| {
                let ticks_per_day = i128::from(column.data_type.ticks_per_day()?);
                let divisor = key.match_divided_column(index)?;
                let days = match column.role {
                    Role::Time => self.table.days,
                    Role::Plain => *self.table.other_days.get(&index)?,
                    _ => return None,
                };
                let day_count = (i128::from(days.last) - i128::from(days.first) + 1).max(0);
                // The range can have a partial bucket at each end, and NULL is one more value.
                (day_count * ticks_per_day / divisor + 3).try_into().ok()
            })
    }
}
