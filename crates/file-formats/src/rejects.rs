//! Invalid rows that are set aside instead of ending the input.

use std::collections::BTreeMap;

use crate::{InputError, ParsedRows, RowNotes};

#[derive(Debug, Clone)]
pub struct RejectedRow {
    pub error: InputError,
    /// The record without its line break. A Parquet row has none.
    pub text: Option<String>,
}

impl RowNotes {
    /// Returns the row with the index `row`, which has `error`.
    pub fn describe_invalid_row(&self, row: usize, error: InputError) -> RejectedRow {
        let index = self.invalid_texts.binary_search_by_key(&row, |x| x.0);
        RejectedRow {
            error,
            text: index.ok().map(|index| self.invalid_texts[index].1.clone()),
        }
    }
}

impl ParsedRows {
    /// Keeps `text`, the record that was just read, if its row is invalid.
    pub(crate) fn record_invalid_text(&mut self, text: &str) {
        let notes = &mut self.notes;
        let last_invalid_row = (notes.invalid_rows.last().map(|x| x.0))
            .max(notes.invalid_values.last().map(|x| x.0))
            .filter(|row| notes.invalid_texts.last().is_none_or(|x| x.0 < *row));
        let text = text.trim_end_matches(['\r', '\n']);
        (notes.invalid_texts).extend(last_invalid_row.map(|row| (row, text.to_owned())));
    }

    /// Converts rows of [`Pass::Resume`](crate::Pass::Resume) to those of a load without the invalid ones, which
    /// go to [`RowNotes::rejected_rows`].
    pub(crate) fn remove_invalid_rows(mut self) -> Self {
        let notes = &mut self.notes;
        let mut errors = BTreeMap::new();
        let invalid_values = notes.invalid_values.drain(..).map(|(row, _, x)| (row, x));
        for (row, error) in invalid_values.chain(notes.invalid_rows.drain(..)) {
            errors.entry(row).or_insert(error);
        }
        let mut removed_rows = std::mem::take(&mut notes.placeholder_rows);
        removed_rows.extend(errors.keys());
        removed_rows.sort_unstable();
        let is_kept = |row: usize| removed_rows.binary_search(&row).is_err();
        let renumber = |row: usize| row - removed_rows.partition_point(|x| *x < row);
        for values in &mut self.rows.columns {
            let mut rows = 0..;
            values.retain(|_| rows.next().is_some_and(is_kept));
        }
        self.row_count -= removed_rows.len();
        notes.total_labels.retain(|(row, _)| is_kept(*row));
        let label_rows = notes.total_labels.iter_mut().map(|x| &mut x.0);
        let name_rows = notes.names.iter_mut().map(|x| &mut x.0);
        (label_rows.chain(name_rows)).for_each(|row| *row = renumber(*row));
        notes.placeholder_rows = removed_rows.iter().copied().map(renumber).collect();
        let reject_row = |(row, error)| (renumber(row), notes.describe_invalid_row(row, error));
        notes.rejected_rows = errors.into_iter().map(reject_row).collect();
        self
    }
}
