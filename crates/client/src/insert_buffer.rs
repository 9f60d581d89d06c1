//! Rows of consecutive `INSERT` statements, which are saved together.

use std::sync::Arc;

use tallyhouse_schema::{RowBatch, Value};
use tallyhouse_sql::{Statement, TableName, parse_statement};

use crate::{
    Client, ClientError, StatementOptions, TableWriter, WriteError, find_invalid_writer,
    resolve_name,
};

/// The memory at which a buffer is saved.
const MAX_BUFFERED_BYTES: usize = 16 << 20;

/// Valid rows that are not saved yet. Dropping the buffer discards them.
#[derive(Default)]
pub struct InsertBuffer {
    target: Option<(TableName, Arc<TableWriter>)>,
    rows: RowBatch,
    byte_count: usize,
}

impl InsertBuffer {
    pub fn get_row_count(&self) -> usize {
        self.rows.row_count()
    }

    /// Returns whether a row of `table` can be added without saving the buffer first.
    pub fn has_space_for(&self, table: &TableName) -> bool {
        self.byte_count < MAX_BUFFERED_BYTES
            && self.target.as_ref().is_none_or(|(name, _)| name == table)
    }

    /// Returns once a signed version has the buffered rows. The buffer is empty afterwards, also
    /// after an error, which says which of its rows were saved.
    pub async fn save_rows(&mut self) -> Result<(), WriteError> {
        let Self { target, rows, .. } = std::mem::take(self);
        if let Some((_, writer)) = target.filter(|_| rows.row_count() > 0) {
            writer.write_rows(rows).await?;
        }
        Ok(())
    }
}

impl Client {
    /// Adds the row of a single-row `INSERT` to `buffer`. Returns `false`, and does nothing, for any
    /// other statement. A buffer that is full or has the rows of another table is saved first.
    pub async fn buffer_insert(
        &self,
        sql: &str,
        options: &StatementOptions,
        buffer: &mut InsertBuffer,
    ) -> Result<bool, ClientError> {
        let insert = match parse_statement(sql)? {
            Statement::Insert(insert)
                if insert.row_count() == 1 && !insert.has_conflict_clause() =>
            {
                insert
            }
            _ => return Ok(false),
        };
        let writer = match &buffer.target {
            Some((_, writer)) if buffer.has_space_for(&insert.table) => writer,
            _ => {
                buffer.save_rows().await?;
                let name = resolve_name(&insert.table, self.namespace());
                let writer = self
                    .writers
                    .open_writer(self.session(), &name, options.timeout)
                    .await?;
                &buffer.target.insert((insert.table.clone(), writer)).1
            }
        };
        let schema = &writer.table().definition.schema;
        let row = insert.to_batch(schema, &self.create_bindings(options))?;
        if let Some((_, cause)) = find_invalid_writer(schema, &row, self.session().identity()) {
            return Err(ClientError::invalid(cause));
        }
        buffer.rows.columns.resize(row.columns.len(), Vec::new());
        for (column, values) in buffer.rows.columns.iter_mut().zip(row.columns) {
            if let [Value::Text(text)] = &values[..] {
                buffer.byte_count += text.len();
            }
            buffer.byte_count += size_of::<Value>();
            column.extend(values);
        }
        Ok(true)
    }
}
