//! `VACUUM`, and the progress of compactions.

use tallyhouse_answer::Response;
use tallyhouse_client_types::{ClientError, report_unknown_table};
use tallyhouse_connection::retry_until;
use tallyhouse_ledger_types::{Operation, StateQuery, StateReader, Table};
use tallyhouse_sql::TableName;
use tokio::time::Instant;

use crate::Client;

/// Returns the state at `now_ms` of a compaction of `table` that has started and is not complete.
pub fn describe_compaction(table: &Table, now_ms: u64) -> Option<String> {
    let (name, rewrites) = (&table.definition.name.name, table.head.rewrites);
    if rewrites.is_pass_running() {
        let seconds = now_ms.saturating_sub(rewrites.progress_at_ms) / 1_000;
        return Some(format!(
            "table {name:?} is being compacted, and its current rewrite has taken {seconds} s"
        ));
    }
    rewrites.is_abandoned().then(|| {
        format!("table {name:?} has too many columns to be compacted, so its deleted values are not erased")
    })
}

impl Client {
    /// Requests a pass of rewrites, and returns once one that started afterwards is complete, and the table's
    /// noise is not pending.
    pub(crate) async fn vacuum_table(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (connection, table) = (self.connection(), self.find_table(name, deadline).await?);
        let (table, definition) = (table.id, table.definition);
        let request = connection.execute_transaction(vec![Operation::Vacuum { table }], deadline);
        let request_height = request.await?.height;
        let mut min_height = request_height;
        loop {
            let read_history = || {
                let header = connection.choose_recent_header(false, min_height);
                connection.read_state(header, vec![StateQuery::TableHead(table)], |state| {
                    state.get_table_head(table).map(|head| head.rewrites)
                })
            };
            let read = retry_until(deadline, read_history)
                .await
                .map_err(|mut error| {
                    error.message += &format!("; the nodes continue to compact table {name}");
                    error
                })?;
            let height = read.evidence.certified.header.height;
            let history = read
                .value
                .ok_or_else(|| report_unknown_table(&definition.name))?;
            if history.completed_height >= request_height && history.unperturbed_row_count.is_none()
            {
                connection.advance_write_height(height)?;
                return Ok(Response::from_tag("VACUUM"));
            }
            if history.abandoned_height >= request_height {
                return Err(ClientError::invalid(format!(
                    "table {name} has too many columns to be compacted: the commitments of one rewrite could exceed a block"
                )));
            }
            min_height = height + 1;
        }
    }
}
