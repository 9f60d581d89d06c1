//! `VACUUM`.

use tallyhouse_answer::Response;
use tallyhouse_client_types::{ClientError, report_unknown_table};
use tallyhouse_connection::retry_until;
use tallyhouse_ledger_types::{Operation, StateQuery, StateReader};
use tallyhouse_sql::TableName;
use tokio::time::Instant;

use crate::Client;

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
