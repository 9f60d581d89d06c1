//! Detects a spreadsheet's last row of totals, which would double every sum.

use tallyhouse_schema::{RowBatch, TableSchema, Value};

use crate::{InputError, error::quote_text};

const LABEL_WORDS: [&str; 9] = [
    "total",
    "totals",
    "totale",
    "totaal",
    "sum",
    "summe",
    "somme",
    "gesamt",
    "gesamtergebnis",
];

/// The wrapping sum and the last value of each column.
#[derive(Default)]
pub(crate) struct ColumnTotals(Vec<(i128, Value)>);

impl ColumnTotals {
    pub fn from_rows(rows: &RowBatch) -> Self {
        let add_value = |sum: i128, value: &Value| match value {
            Value::Integer(integer) => sum.wrapping_add(*integer),
            _ => sum,
        };
        Self(Vec::from_iter(rows.columns.iter().map(|values| {
            let last_value = values.last().cloned().unwrap_or(Value::Null);
            (values.iter().fold(0, add_value), last_value)
        })))
    }

    pub fn append_totals(&mut self, mut later: Self) {
        for ((sum, _), (earlier_sum, _)) in later.0.iter_mut().zip(&self.0) {
            *sum = sum.wrapping_add(*earlier_sum);
        }
        *self = later;
    }

    /// Fails if the last of `row_count` rows has a label such as `Total`, and a number that is the
    /// sum of its column.
    pub fn check_last_row(&self, schema: &TableSchema, row_count: u64) -> Result<(), InputError> {
        let label = self.0.iter().find_map(|(_, value)| match value {
            Value::Text(text) => Some(text).filter(|text| is_total_label(text)),
            _ => None,
        });
        let summed = (schema.columns().iter().zip(&self.0)).find(|(column, (sum, last_value))| {
            column.data_type.is_numeric()
                && matches!(last_value, Value::Integer(last) if *last != 0 && last.wrapping_mul(2) == *sum)
        });
        match (label, summed) {
            (Some(label), Some((column, _))) if row_count > 2 => Err(InputError::new(format!(
                "the last row, {}, has the sum of the rows above it; remove it, or use --keep-total-row",
                quote_text(label)
            ))
            .at_row(row_count)
            .in_column(&column.name)),
            _ => Ok(()),
        }
    }
}

fn is_total_label(text: &str) -> bool {
    let mut words = text.split(|character: char| !character.is_alphabetic());
    words.any(|word| {
        LABEL_WORDS
            .iter()
            .any(|label| label.eq_ignore_ascii_case(word))
    })
}
