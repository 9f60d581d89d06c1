//! Long dictionaries, which a query reads only once its planning has needed them.

use std::sync::Arc;

use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_ledger_types::TableName;
use tallyhouse_schema::ColumnIndex;
use tallyhouse_sql::{Bindings, Query, QueryOutput};

use super::{AnswerSource, RecordingCatalog, build_table_info};

impl<S: AnswerSource> RecordingCatalog<S> {
    /// Runs `query`, and again after each run that needed an unread dictionary. The answers of such a run
    /// precede that need, so the next one uses them again.
    pub async fn execute_query(
        &self,
        query: &Query,
        bindings: &Bindings,
    ) -> Result<QueryOutput, ClientError> {
        loop {
            let result = query.execute(self, bindings).await;
            let needs = self.list_needed_dictionaries();
            if needs.is_empty() {
                return result;
            }
            for (name, mut table, columns) in needs {
                let snapshot = Arc::make_mut(&mut table);
                self.source.add_dictionaries(snapshot, &columns).await?;
                let info = Arc::new(build_table_info(&table));
                self.record.lock().tables.insert(name, (table, info));
            }
        }
    }

    /// Fails if the plans of this run are void.
    pub(super) fn check_dictionaries(&self) -> Result<(), ClientError> {
        match self.list_needed_dictionaries().is_empty() {
            true => Ok(()),
            false => Err(ClientError::unavailable(
                "the plan needs a dictionary that is not read yet",
            )),
        }
    }

    fn list_needed_dictionaries(&self) -> Vec<(TableName, Arc<TableSnapshot>, Vec<ColumnIndex>)> {
        let record = self.record.lock();
        let needs = record.tables.iter().filter_map(|(name, (table, info))| {
            let needed = (info.unread_dictionaries.iter()).filter(|(_, x)| x.is_needed());
            let columns = Vec::from_iter(needed.map(|(column, _)| *column));
            (!columns.is_empty()).then(|| (name.clone(), table.clone(), columns))
        });
        needs.collect()
    }
}
