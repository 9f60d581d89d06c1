//! Verified reads of a table's definition, head, access rights and dictionaries.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tallyhouse_client_types::{
    ClientError, TableSnapshot, read_table_access, report_unknown_table,
};
use tallyhouse_ledger_types::{
    Access, StateQuery, StateReader, Table, TableHead, TableId, TableName,
};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::messages::state::{HeaderChoice, ReadDictionary};
use tallyhouse_schema::{ColumnIndex, Dictionaries, Dictionary};

use crate::{
    Connection,
    connection::{CALL_TIMEOUT, READ_HEDGE_DELAY, StateRead},
};

/// Concurrent statements read headers that are a few seconds apart.
const MAX_DICTIONARY_VERSIONS: usize = 16;
/// About 100 KB of values, which take less time than the round trip of a later read.
const MAX_CHEAP_DICTIONARY_LENGTH: u32 = 4_096;
/// The time to transfer and verify one value, on a slow client.
const TIME_PER_VALUE: Duration = Duration::from_micros(10);

/// Recent verified prefixes of a dictionary, by length. They share their memory. The lock is held
/// during a download, so that concurrent statements make only one.
type DictionaryVersions = tokio::sync::Mutex<BTreeMap<u32, Dictionary>>;

#[derive(Default)]
pub(crate) struct DictionaryCache(Mutex<HashMap<(TableId, ColumnIndex), Arc<DictionaryVersions>>>);

/// The dictionaries that a read of a table includes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DictionaryChoice {
    All,
    /// All but the long dictionaries of texts that this connection has never read.
    Cheap,
}

impl Connection {
    /// Reads a table, with one hedged round of attempts. Fails if the table does not exist.
    pub async fn read_table(
        &self,
        name: &TableName,
        header: HeaderChoice,
    ) -> Result<TableSnapshot, ClientError> {
        (self.read_partial_table(name, header, DictionaryChoice::All)).await
    }

    /// As [`Self::read_table`], with only the dictionaries of `choice`.
    pub async fn read_partial_table(
        &self,
        name: &TableName,
        header: HeaderChoice,
        choice: DictionaryChoice,
    ) -> Result<TableSnapshot, ClientError> {
        let read = self.read_state(header, vec![self.build_table_query(name)], |state| {
            read_table_access(state, name, self.identity())
        });
        self.complete_table(name, read.await?, choice).await
    }

    /// As [`Self::read_table`], for the same table as `earlier`, whatever its name is by now.
    pub async fn refresh_table(
        &self,
        earlier: &Table,
        header: HeaderChoice,
    ) -> Result<TableSnapshot, ClientError> {
        let (table, requester) = (earlier.id, self.identity());
        let queries = vec![
            StateQuery::TableById(table),
            StateQuery::Access { table, requester },
        ];
        let read = self.read_state(header, queries, |state| {
            state
                .get_table(table)
                .zip(state.get_access(table, requester))
        });
        self.complete_table(&earlier.definition.name, read.await?, DictionaryChoice::All)
            .await
    }

    pub fn build_table_query(&self, name: &TableName) -> StateQuery {
        StateQuery::TableAccess {
            name: name.clone(),
            requester: self.identity(),
        }
    }

    /// Adds the dictionaries of `choice` to the result of [`read_table_access`].
    pub async fn complete_table(
        &self,
        name: &TableName,
        read: StateRead<Option<(Table, Access)>>,
        choice: DictionaryChoice,
    ) -> Result<TableSnapshot, ClientError> {
        let height = read.header().height;
        let (table, access) = read.value.ok_or_else(|| report_unknown_table(name))?;
        self.check_table_head(height, &table.head)?;
        let mut snapshot = TableSnapshot {
            joined: None,
            table,
            access,
            dictionaries: Dictionaries::new(),
            evidence: read.evidence,
        };
        self.add_chosen_dictionaries(&mut snapshot, choice).await?;
        Ok(snapshot)
    }

    /// Reads those dictionaries of `choice` that `snapshot` lacks.
    pub async fn add_chosen_dictionaries(
        &self,
        snapshot: &mut TableSnapshot,
        choice: DictionaryChoice,
    ) -> Result<(), ClientError> {
        let is_chosen = |column: &ColumnIndex| {
            let (head, key) = (&snapshot.table.head, (snapshot.table.id, *column));
            choice == DictionaryChoice::All
                || !snapshot.can_omit_dictionary(*column)
                || head.get_dictionary(*column).length <= MAX_CHEAP_DICTIONARY_LENGTH
                || self.dictionaries.0.lock().contains_key(&key)
        };
        let columns = Vec::from_iter(snapshot.iter_unread_dictionaries().filter(is_chosen));
        self.add_dictionaries(snapshot, &columns).await
    }

    pub async fn add_dictionaries(
        &self,
        snapshot: &mut TableSnapshot,
        columns: &[ColumnIndex],
    ) -> Result<(), ClientError> {
        let (head, height) = (&snapshot.table.head, snapshot.header().height);
        let reads = (columns.iter()).map(|column| self.read_dictionary(head, *column, height));
        let dictionaries = try_join_all(reads).await?;
        (snapshot.dictionaries).extend(columns.iter().copied().zip(dictionaries));
        Ok(())
    }

    async fn read_dictionary(
        &self,
        head: &TableHead,
        column: ColumnIndex,
        height: u64,
    ) -> Result<Dictionary, ClientError> {
        let key = (head.table, column);
        let versions = self.dictionaries.0.lock().entry(key).or_default().clone();
        let (mut versions, length) = (versions.lock().await, head.get_dictionary(column).length);
        let prefix = versions
            .range(..=length)
            .next_back()
            .map(|(_, x)| x.clone());
        let prefix = prefix.unwrap_or_default();
        let dictionary = match versions.values().next_back().unwrap_or(&prefix) {
            longest if longest.len() >= length => {
                let values = (prefix.len() + 1..=length).filter_map(|code| longest.get_value(code));
                head.verify_dictionary(column, &prefix, values.cloned())?
            }
            _ => {
                let extend = |node| self.extend_dictionary(node, head, column, height, &prefix);
                let hedge_delay = READ_HEDGE_DELAY + (length - prefix.len()) * TIME_PER_VALUE;
                self.call_any_node(hedge_delay, extend).await?
            }
        };
        versions.insert(length, dictionary.clone());
        if versions.len() > MAX_DICTIONARY_VERSIONS {
            versions.pop_first();
        }
        Ok(dictionary)
    }

    async fn extend_dictionary(
        &self,
        node: NodeId,
        head: &TableHead,
        column: ColumnIndex,
        min_height: u64,
        prefix: &Dictionary,
    ) -> Result<Dictionary, ClientError> {
        let mut values = Vec::new();
        loop {
            let prefix_length = prefix.len() + values.len() as u32;
            if prefix_length >= head.get_dictionary(column).length {
                break;
            }
            let request = ReadDictionary {
                table: head.table,
                column,
                prefix_length,
                min_height,
            };
            match self.pool().call(node, &request, CALL_TIMEOUT).await? {
                // A node answers from its latest state, in which the table may have been dropped.
                page if page.is_empty() => {
                    return Err(ClientError::unavailable(format!(
                        "node {node} lacks dictionary values of table {}",
                        head.table
                    )));
                }
                page => values.extend(page),
            }
        }
        Ok(head.verify_dictionary(column, prefix, values)?)
    }
}
