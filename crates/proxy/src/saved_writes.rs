//! What the statements before a failed one have saved, as a position at which their sender can resume.

/// Consecutive statements that write rows.
#[derive(Default, Clone, Copy)]
pub(crate) struct SavedWrites {
    statement_count: u64,
    /// The rows of `COPY` and of `INSERT` without `ON CONFLICT`.
    row_count: u64,
    /// Whether one is an `UPDATE`, a `DELETE` or an upsert. Its number of changed rows is no position in
    /// the input, so statements are counted instead.
    pub has_changes: bool,
}

impl SavedWrites {
    pub fn record_inserts(&mut self, statement_count: u64, row_count: u64) {
        self.statement_count += statement_count;
        self.row_count += row_count;
    }

    pub fn record_change(&mut self) {
        self.statement_count += 1;
        self.has_changes = true;
    }

    pub fn merge_writes(mut self, later: Self) -> Self {
        self.record_inserts(later.statement_count, later.row_count);
        self.has_changes |= later.has_changes;
        self
    }

    pub fn get_position(&self) -> u64 {
        match self.has_changes {
            true => self.statement_count,
            false => self.row_count,
        }
    }

    pub fn describe_position(&self) -> String {
        match (self.get_position(), self.has_changes) {
            (0, _) => "0 rows".to_owned(),
            (count, false) => format!("{count} rows (1-{count})"),
            (count, true) => format!("{count} write statements (1-{count})"),
        }
    }

    /// Returns the end of an error that lists the positions of these writes, which follow the `earlier`
    /// pipelines.
    pub fn describe_scope(&self, earlier: Self) -> String {
        let mut text = ", counted from the start of the pipeline or script".to_owned();
        let total = earlier.merge_writes(*self);
        let (statements, count, unit) = match total.has_changes {
            true => ("writes", earlier.statement_count, "statements"),
            false => ("INSERTs", earlier.row_count, "rows"),
        };
        if count > 0 {
            text += &format!(
                ". A driver may split one batch into pipelines: the {statements} directly before this pipeline saved {count} more {unit}, {} in total",
                total.get_position()
            );
        }
        text
    }
}
