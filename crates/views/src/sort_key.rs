//! The keys by which a view is sorted, and the separators that bound its pages.

use serde::{Deserialize, Serialize};
use tallyhouse_plan::{Aggregate, Expr, QueryPlan, Suppression};
use tallyhouse_primitives::Geometry;
use tallyhouse_schema::{
    Column, ColumnIndex, ColumnLayout, Digit, Encoding, Role, TableSchema, VectorIndex,
};

pub const MAX_SORT_KEYS: usize = 8;
/// The value of a key in a NULL row. It is below every value of every type.
pub const NULL_KEY: i128 = i128::MIN;

/// A dimension, number, date or timestamp, divided by `divisor` and rounded down. A text stands for its
/// dictionary code, and every other type for its value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub column: ColumnIndex,
    pub divisor: u64,
}

/// A prefix of the bits of a row's keys. No row before it has a greater prefix, and no row after it
/// has a smaller one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Separator {
    pub values: Vec<i128>,
    /// The number of low bits that are cut from the last value.
    pub cut_bits: u8,
}

/// An inclusive range of keys in lexicographic order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeyRange {
    pub low: [i128; MAX_SORT_KEYS],
    pub high: [i128; MAX_SORT_KEYS],
}

/// Returns whether `column` is a number that is stored as digits: a measure, or one without a role.
pub fn is_comparable_number(column: &Column) -> bool {
    column.data_type.is_numeric() && matches!(column.role, Role::Measure | Role::Plain)
}

/// Returns the plan that counts rows by `keys`. Their separators may be shown under a grant that allows it.
pub fn build_count_plan(
    keys: &[SortKey],
    schema: &TableSchema,
    suppression: Option<Suppression>,
) -> QueryPlan {
    QueryPlan {
        filter: Expr::TRUE,
        group_keys: keys.iter().map(|key| key.to_expression(schema)).collect(),
        aggregates: vec![Aggregate::COUNT_ROWS],
        outer: None,
        suppression,
    }
}

impl SortKey {
    /// Returns a group key that needs the grant under which this key's separators may be shown.
    /// Those of a measure bound ranges that many rows share, as buckets do.
    pub fn to_expression(self, schema: &TableSchema) -> Expr {
        let divisor = match schema.get_column(self.column) {
            Some(column) if column.role == Role::Measure => self.divisor.max(2),
            _ => self.divisor,
        };
        Expr::Value(self.column).floor_divide(Expr::Constant(divisor.into()))
    }

    /// Returns the digits on which the key depends, given the `layout` of its column.
    pub fn list_digits(self, layout: &ColumnLayout) -> &[Digit] {
        let Encoding::Digits(digits) = &layout.encoding else {
            return &[];
        };
        let lowest = (digits.iter()).rposition(|x| i128::from(self.divisor) % x.weight == 0);
        digits.get(lowest.unwrap_or(0)..).unwrap_or_default()
    }

    /// Returns the vectors on which the key depends, given the `layout` of its column.
    pub fn list_vectors(self, layout: &ColumnLayout) -> Vec<VectorIndex> {
        match self.list_digits(layout) {
            [] => layout.list_vectors(),
            digits => Vec::from_iter(digits.iter().map(|x| x.vector).chain(layout.validity)),
        }
    }
}

impl Separator {
    /// Returns how many rows of a view share each separator, at least. A filter selects one page
    /// too many if it falls among them, which is a chance of about one in ten.
    pub fn get_min_row_count(geometry: Geometry) -> usize {
        tallyhouse_ledger_types::count_separator_rows(geometry)
    }

    /// Returns the longest prefix of a row's `keys` whose range `is_shared` accepts. It must also
    /// accept every shorter one.
    pub fn from_row(keys: &[i128], is_shared: impl Fn(&KeyRange) -> bool) -> Self {
        let all_cuts = Vec::from_iter(0..i128::BITS as u8);
        for length in (1..=keys.len()).rev() {
            let cut_keys = |cut_bits: u8| {
                let mut values = Vec::from_iter(keys.iter().copied().take(length));
                if let Some(last) = values.last_mut() {
                    *last >>= cut_bits;
                }
                Self { values, cut_bits }
            };
            let index = all_cuts.partition_point(|bits| !is_shared(&cut_keys(*bits).to_range()));
            if let Some(cut_bits) = all_cuts.get(index) {
                return cut_keys(*cut_bits);
            }
        }
        Self::default()
    }

    /// Returns the keys that have this prefix.
    pub fn to_range(&self) -> KeyRange {
        self.to_prefix_range(MAX_SORT_KEYS)
    }

    /// Returns the keys that have the first `key_count` keys of this prefix.
    pub fn to_prefix_range(&self, key_count: usize) -> KeyRange {
        let mut range = KeyRange::FULL;
        let ends = range.low.iter_mut().zip(&mut range.high).take(key_count);
        for ((length, value), (low, high)) in (1..).zip(&self.values).zip(ends) {
            let cut_bits = u32::from(self.cut_bits) * u32::from(length == self.values.len());
            *low = value.unbounded_shl(cut_bits);
            *high = *low | !(-1i128).unbounded_shl(cut_bits);
        }
        range
    }

    /// Returns the prefix of at most `key_count` keys.
    pub fn truncate(&self, key_count: usize) -> Self {
        Self {
            values: self.values.iter().copied().take(key_count).collect(),
            cut_bits: self.cut_bits * u8::from(self.values.len() <= key_count),
        }
    }
}

impl KeyRange {
    pub const FULL: Self = Self {
        low: [i128::MIN; MAX_SORT_KEYS],
        high: [i128::MAX; MAX_SORT_KEYS],
    };

    /// Returns the range of rows whose first and last have these prefixes.
    pub fn from_bounds([first, last]: &[Separator; 2]) -> Self {
        Self {
            low: first.to_range().low,
            high: last.to_range().high,
        }
    }

    pub fn intersect(&self, other: &Self) -> Self {
        Self {
            low: self.low.max(other.low),
            high: self.high.min(other.high),
        }
    }

    /// Returns the ranges of the rows before and after a separator that has the range `separator`.
    pub(crate) fn split_at(&self, separator: &Self) -> [Self; 2] {
        let Self { low, high } = self.intersect(separator);
        [Self { high, ..*self }, Self { low, ..*self }]
    }
}
