//! Some rows of a table, from which selectivities and numbers of groups are estimated.

use std::{collections::BTreeMap, sync::OnceLock};

use tallyhouse_plan::Expr;
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, Role, TableSchema};

/// Sorts before every value.
pub(crate) const NULL: i64 = i64::MIN;
/// A predicate that is no comparison is evaluated on this many quantiles of its column.
const QUANTILE_COUNT: usize = 512;

/// As secret as the table's rows. Values saturate at 64 bits.
pub struct RowSample {
    columns: BTreeMap<ColumnIndex, SampledColumn>,
    /// The measure that stands for each perturbed column.
    sources: BTreeMap<ColumnIndex, ColumnIndex>,
    row_count: usize,
}

struct SampledColumn {
    values: Vec<i64>,
    sorted_values: OnceLock<Vec<i64>>,
}

fn saturate_value(value: I256) -> i64 {
    value.clamp((NULL + 1).into(), i64::MAX.into()).as_i64()
}

/// Returns the number of the ascending `values` that are NULL or below `threshold`.
pub(crate) fn count_below(values: &[i64], threshold: I256) -> usize {
    let threshold = saturate_value(threshold);
    values.partition_point(|value| *value < threshold)
}

impl RowSample {
    /// A larger sample hardly improves the estimates.
    pub const MAX_ROW_COUNT: usize = 1 << 15;

    /// Returns the columns that a sample of a table with `schema` has.
    pub fn list_columns(schema: &TableSchema) -> Vec<ColumnIndex> {
        let columns = schema.iter_visible_columns().filter(|(_, column)| {
            column.role != Role::Identifier
                && (column.has_dictionary() || column.integer_range().is_some())
        });
        columns.map(|(index, _)| index).collect()
    }

    /// `read_value` returns the code or the integer in a row of one of [`Self::list_columns`], or `None` for NULL.
    pub fn new(
        schema: &TableSchema,
        row_count: usize,
        read_value: impl Fn(ColumnIndex, usize) -> Option<I256>,
    ) -> Self {
        let read_column = |column| SampledColumn {
            values: Vec::from_iter(
                (0..row_count).map(|row| read_value(column, row).map_or(NULL, saturate_value)),
            ),
            sorted_values: OnceLock::new(),
        };
        let columns = Self::list_columns(schema).into_iter();
        let perturbed = (schema.iter_perturbations()).filter(|(_, x)| x.threshold.is_none());
        Self {
            columns: columns.map(|x| (x, read_column(x))).collect(),
            sources: perturbed.map(|(index, x)| (index, x.source)).collect(),
            row_count,
        }
    }

    fn get_column(&self, column: ColumnIndex) -> Option<&SampledColumn> {
        self.columns
            .get(self.sources.get(&column).unwrap_or(&column))
    }

    fn evaluate_row(&self, expression: &Expr, row: usize) -> I256 {
        expression.evaluate(&|column| {
            let value = *self.get_column(column)?.values.get(row)?;
            (value != NULL).then(|| value.into())
        })
    }

    /// Returns the values of `column` in ascending order, or one NULL if the sample has none.
    pub(crate) fn get_sorted_values(&self, column: ColumnIndex) -> &[i64] {
        let Some(own) = self.get_column(column).filter(|_| self.row_count > 0) else {
            return &[NULL];
        };
        own.sorted_values.get_or_init(|| {
            let mut values = own.values.clone();
            values.sort_unstable();
            values
        })
    }

    /// As [`Self::get_sorted_values`], for a validated `expression`.
    pub(crate) fn sort_values(&self, expression: &Expr) -> Vec<i64> {
        if let Expr::Value(column) = expression {
            return self.get_sorted_values(*column).into();
        }
        let rows = 0..self.row_count.max(1);
        let mut values =
            Vec::from_iter(rows.map(|row| saturate_value(self.evaluate_row(expression, row))));
        values.sort_unstable();
        values
    }

    /// Returns the mean bits of the magnitude of a validated `expression`.
    pub(crate) fn estimate_bits(&self, expression: &Expr) -> f64 {
        let rows =
            (0..self.row_count.max(1)).step_by(self.row_count.div_ceil(QUANTILE_COUNT).max(1));
        let count_bits = |row| {
            let magnitude = self.evaluate_row(expression, row).unsigned_abs();
            f64::from(I256::BITS - magnitude.leading_zeros())
        };
        rows.clone().map(count_bits).sum::<f64>() / rows.len() as f64
    }

    /// Returns the share of the rows that pass a validated `predicate` on `column`, which is never 0, and the
    /// number of ranges of the column's values that they lie in.
    pub(crate) fn estimate_selectivity(
        &self,
        column: ColumnIndex,
        predicate: &Expr,
    ) -> (f64, usize) {
        let values = self.get_sorted_values(column);
        let (mut row_count, mut range_count) = (0.0, 0);
        if let Expr::Step(input, function) = predicate
            && **input == Expr::Value(column)
        {
            let starts = function.iter_steps().map(|(start, _)| start);
            let ends = starts.map(|start| count_below(values, start));
            let mut first = count_below(values, I256::MIN);
            for (end, outcome) in ends.chain([values.len()]).zip(function.iter_values()) {
                row_count += (end - first) as f64 * f64::from(outcome == 1);
                range_count += usize::from(outcome == 1);
                first = end;
            }
        } else {
            let mut has_passed = false;
            for chunk in values.chunks(values.len().div_ceil(QUANTILE_COUNT)) {
                let value = Some(chunk[chunk.len() / 2]).filter(|value| *value != NULL);
                let passes = predicate.evaluate(&|_| value.map(I256::from)) == 1;
                row_count += chunk.len() as f64 * f64::from(passes);
                range_count += usize::from(passes && !has_passed);
                has_passed = passes;
            }
        }
        (row_count.max(0.5) / values.len() as f64, range_count.max(1))
    }
}
