//! The key of a row, whose sum over a set of rows identifies that set.
//!
//! A key is a hash of every column by which a buyer can select rows. Two selections of different rows
//! therefore have different sums, whatever their counts and values. `journal/noise.md` has the design.

use std::sync::LazyLock;

use tallyhouse_primitives::{Digest, I256};
use tallyhouse_schema::{ColumnIndex, MAX_COLUMNS, Role, TableSchema};

use crate::{Aggregate, Expr, QueryPlan};

/// A key is the fourth power of a number of this many bits.
pub const ROW_KEY_ROOT_BITS: u32 = 39;
/// A constant, and the value, the day and the validity of each column.
pub(crate) const MAX_ROW_KEY_OPERANDS: usize = 1 + 3 * MAX_COLUMNS;

/// Returns the odd factor of each operand of an [`Expr::RowKey`].
pub fn list_row_key_coefficients() -> &'static [u64] {
    static COEFFICIENTS: LazyLock<[u64; MAX_ROW_KEY_OPERANDS]> = LazyLock::new(|| {
        std::array::from_fn(|index| {
            let digest = Digest::hash_value("tallyhouse/row-key/v5", &index);
            I256::from_le_bytes(digest.0).as_u64() | 1
        })
    });
    COEFFICIENTS.as_slice()
}

/// Returns the value of an [`Expr::RowKey`] whose operands have these values.
pub fn compute_row_key(operands: impl IntoIterator<Item = I256>) -> I256 {
    let products = (operands.into_iter().zip(list_row_key_coefficients()))
        .map(|(value, coefficient)| value.as_u64().wrapping_mul(*coefficient));
    hash_weighted_sum(products.fold(0, u64::wrapping_add))
}

/// Returns the key whose operands, times their coefficients, have the wrapping `sum`.
///
/// With `x` as that sum, `x (2x + 1)` permutes the residues. The reduction keeps its power
/// from being a polynomial, whose sums would be equal for sets with equal moments.
pub fn hash_weighted_sum(sum: u64) -> I256 {
    let root = u128::from(sum.wrapping_mul(sum << 1 | 1) % (1 << ROW_KEY_ROOT_BITS));
    I256::from(root * root) * I256::from(root * root)
}

/// Returns the key over the dimensions, measures and times among the table's initial columns, and among
/// the added ones up to `last_used`. It omits dropped columns, in which a retraction differs from its row.
pub fn build_row_key(schema: &TableSchema, last_used: ColumnIndex) -> Expr {
    let schema = schema.select_stable_prefix(last_used);
    // Without this constant, the keys of two prefixes would be equal where the added columns are NULL.
    let mut operands = vec![Expr::Constant(schema.columns().len() as i128)];
    for (index, column) in schema.iter_visible_columns() {
        let is_selectable = match column.role {
            Role::Dimension | Role::Measure | Role::Time => true,
            Role::Plain => column.data_type.ticks_per_day().is_some(),
            Role::Identifier => false,
        };
        if is_selectable {
            operands.push(Expr::Value(index));
            // A day has a multiple of 2^13 microseconds, so days need a coefficient of their own.
            let day_ticks = column.data_type.ticks_per_day();
            let day_ticks = day_ticks.filter(|ticks| *ticks > 1 && !column.has_dictionary());
            operands.extend(
                day_ticks.map(|x| Expr::Value(index).floor_divide(Expr::Constant(x.into()))),
            );
            let has_validity = column.is_nullable && !column.has_dictionary();
            operands.extend(has_validity.then_some(Expr::IsValid(index)));
        }
    }
    Expr::RowKey(operands.into_iter().map(Into::into).collect())
}

impl QueryPlan {
    /// Returns the key of the rows of `aggregate`. It covers an added column only if the rows are selected
    /// by that column or a later one, so that `ADD COLUMN` changes neither a draw nor a stored view.
    pub fn build_row_key(&self, aggregate: &Aggregate, schema: &TableSchema) -> Expr {
        let selectors = (self.group_keys.iter()).chain([&self.filter, &aggregate.filter]);
        let last_used = selectors.flat_map(Expr::list_columns).max();
        build_row_key(schema, last_used.unwrap_or(0))
    }

    /// Returns whether both plans give equal rows equal noise. Only then may they share their pieces.
    pub fn has_row_keys_of(&self, other: &Self, schema: &TableSchema) -> bool {
        let build_key = |plan: &Self| plan.build_row_key(&Aggregate::COUNT_ROWS, schema);
        !self.is_perturbed() || build_key(self) == build_key(other)
    }
}
