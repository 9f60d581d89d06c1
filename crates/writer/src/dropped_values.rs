//! Keeps the values of a column from the nodes if `DROP COLUMN` runs during a long write.
//!
//! A session sends a batch only if a receipt or a read has shown the schema within [`DROP_CHECK_INTERVAL`].

use std::time::Duration;

use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{Rejection, StateQuery, StateReader, TableHead};
use tallyhouse_schema::{BatchError, RowBatch, TableSchema};
use tokio::time::Instant;

use crate::encoder::TableEncoder;

const DROP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Follows a `DROP COLUMN`. Waits until every running write has read the table again. The statement
/// has taken effect, so its deadline does not shorten the wait.
pub async fn wait_for_drop_checks(connection: &Connection) {
    // The node that a writer reads from can be behind the one that confirmed the statement.
    let lag = Duration::from_millis(connection.genesis().parameters().max_clock_skew_ms);
    tokio::time::sleep(DROP_CHECK_INTERVAL + lag).await;
}

impl TableEncoder {
    /// Returns the encoder's stored schema, without the columns that it knows to be dropped.
    pub fn apply_known_drops(&self) -> TableSchema {
        (self.stored_schema()).apply_drops(&self.get_snapshot().table.definition.schema)
    }

    /// Checks each value of `rows`. A column that has been dropped since the encoder was opened may be NULL.
    pub fn validate_rows(&self, rows: &RowBatch) -> Result<(), BatchError> {
        (rows.validate(self.schema()))
            .or_else(|_| rows.validate(&self.apply_known_drops().to_input_schema()))
    }

    /// Returns whether the snapshot has each column that a statement which has returned has dropped.
    pub fn has_current_schema(&self) -> bool {
        (self.schema_time.lock()).is_some_and(|time| time.elapsed() <= DROP_CHECK_INTERVAL)
    }

    /// It is true early, so that a resent batch need not wait for the check.
    pub fn needs_schema_check(&self) -> bool {
        (self.schema_time.lock()).is_none_or(|time| time.elapsed() > DROP_CHECK_INTERVAL / 2)
    }

    /// `head` has just arrived from the state at `height`.
    pub fn record_head(&self, height: u64, head: &TableHead) {
        let snapshot = self.get_snapshot();
        if head.schema_digest == snapshot.table.head.schema_digest {
            (self.schema_time.lock().iter_mut()).for_each(|time| *time = Instant::now());
        } else if height > snapshot.header().height {
            *self.schema_time.lock() = None;
        }
    }

    /// Reads the table again if its schema has changed.
    pub async fn check_schema(&self) -> Result<(), ClientError> {
        let (id, deadline) = (self.table.id, Instant::now() + self.timeout);
        let _guard = self.schema_check_lock.lock().await;
        if !self.needs_schema_check() {
            return Ok(());
        }
        if self.schema_time.lock().is_some() {
            let read_head = || {
                let height = self.get_snapshot().header().height;
                let header = self.client.choose_recent_header(false, height);
                let queries = vec![StateQuery::TableHead(id)];
                (self.client).read_state(header, queries, move |x| x.get_table_head(id).cloned())
            };
            let read = retry_until(deadline, read_head).await?;
            let head = read.value.as_ref().ok_or(Rejection::UnknownTable(id))?;
            self.record_head(read.header().height, head);
        }
        if self.schema_time.lock().is_none() {
            self.read_current_snapshot(deadline).await?;
        }
        Ok(())
    }
}
