//! The file of `load --rejects`: one JSON object for each invalid row.

use std::{
    fs::File,
    io::Write,
    path::Path,
    sync::{Mutex, PoisonError},
};

use anyhow::{Context, ensure};
use serde_json::json;
use tallyhouse_client::ClientError;
use tallyhouse_file_formats::{Location, RejectedRow, Source};

use crate::output::format_count;

pub struct RejectsFile {
    name: String,
    max_row_count: u64,
    /// Whether the rows of earlier runs stay, because this one does not read them again.
    is_appending: bool,
    /// The file, and the number of rows that this run has written.
    state: Mutex<(File, u64)>,
}

impl RejectsFile {
    /// The file keeps its content until the first row is written, so that a repeated load loses none.
    pub fn open<'a>(
        path: &Path,
        max_row_count: u64,
        is_appending: bool,
        mut sources: impl Iterator<Item = &'a Source>,
    ) -> anyhow::Result<Self> {
        let name = path.display().to_string();
        let canonical_path = path.canonicalize().ok();
        let is_same_file = |x: &Source| {
            (x.path.as_ref()).is_some_and(|path| path.canonicalize().ok() == canonical_path)
        };
        ensure!(
            canonical_path.is_none() || !sources.any(is_same_file),
            "--rejects names {name}, which is an input"
        );
        let file = File::options().create(true).append(true).open(path);
        Ok(Self {
            state: Mutex::new((file.context(name.clone())?, 0)),
            name,
            max_row_count,
            is_appending,
        })
    }

    /// Fails if `row` exceeds `--max-errors`, or cannot be written.
    pub fn write_row(&self, source: &Source, row: &RejectedRow) -> Result<(), ClientError> {
        let (file, row_count) = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if *row_count == self.max_row_count {
            return Err(ClientError::invalid(row.error.exceed_limit(*row_count)));
        }
        let (line, row_number) = match row.error.location {
            Some(Location::Line(number)) => (Some(number), None),
            Some(Location::Row(number)) => (None, Some(number)),
            None => (None, None),
        };
        let object = json!({
            "file": source.path.as_ref().map_or("-".into(), |path| path.to_string_lossy()),
            "line": line,
            "row": row_number,
            "column": row.error.column,
            "error": row.error.cause,
            "record": row.text,
        });
        let is_replacing = *row_count == 0 && !self.is_appending;
        *row_count += 1;
        let mut write_line = || {
            if is_replacing && file.metadata()?.is_file() {
                file.set_len(0)?;
            }
            file.write_all(format!("{object}\n").as_bytes())
        };
        write_line().map_err(|error| ClientError::invalid(format!("{}: {error}", self.name)))
    }

    /// Returns `None` if no row was written.
    pub fn describe_rows(&self) -> Option<String> {
        let row_count = self.state.lock().unwrap_or_else(PoisonError::into_inner).1;
        (row_count > 0).then(|| {
            format!(
                "{}: {} not saved; load them corrected as a file of their own, because an edited file is added in full",
                self.name,
                format_count(row_count, "invalid row")
            )
        })
    }
}
