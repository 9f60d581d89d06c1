//! A key's records of the files and feeds that it has loaded into one table. See `journal/load-records.md`.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{
    LOAD_PAGE_COUNT, LoadPage, LoadRecord, LoadTag, LoadUpdate, Operation, Rejection, StateQuery,
    StateReader, TableId, UnrecordedLoads,
};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_schema::CohortId;
use tokio::time::Instant;

use crate::{
    cipher::DeterministicCipher,
    placement::{derive_load_id, format_load_id},
};

const MAX_PAGES_PER_READ: usize = 32;
const MAX_CONCURRENT_READS: usize = 8;

/// The first `byte_count` bytes of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileBytes {
    pub byte_count: u64,
    pub digest: Digest,
}

/// What decides the rows of one load of a file. Every run of that load uses the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDetails {
    /// The end of its path.
    pub name: String,
    /// See [`LoadOptions::id`](crate::LoadOptions::id).
    pub id: Digest,
    pub bytes: FileBytes,
    /// Those of the file's first load, if it has grown since.
    pub first_bytes: Option<FileBytes>,
    /// Of the first 32, 64, ... 65,536 bytes, as far as the file has them.
    pub start_hashes: Vec<u16>,
    /// Of the flags that parse values.
    pub options_hash: u64,
    /// Of all rows of `bytes`.
    pub values_digest: Digest,
    pub schema_version: u16,
    /// The earlier schema whose columns a file without a header has.
    pub field_version: Option<u16>,
    /// The table's current cohort when the load began, or 0.
    pub cohort: CohortId,
    /// The rows before it belong to earlier loads of the file.
    pub first_row: u64,
    /// All rows of `bytes`, and their number as a stream counts them.
    pub row_count: u64,
    pub stream_row_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadDetails {
    File(FileDetails),
    Feed {
        name: String,
        partition: Option<String>,
    },
}

#[derive(Debug, Clone)]
pub struct SavedLoad {
    pub tag: LoadTag,
    pub started_at_ms: u64,
    pub finished_at_ms: Option<u64>,
    pub details: LoadDetails,
}

/// A [`LoadUpdate`] before its encryption.
#[derive(Debug, Clone)]
pub struct RecordChange {
    pub tag: LoadTag,
    pub details: LoadDetails,
    pub is_finished: bool,
    pub claims: Vec<(LoadTag, Option<LoadTag>)>,
    pub links: Vec<LoadTag>,
    /// The version that the table's schema must still have.
    pub schema_version: Option<u16>,
}

/// It caches what it reads, so it can miss a later record. The ledger refuses a change that conflicts with one.
pub struct LoadRecords {
    client: Arc<Connection>,
    table: TableId,
    timeout: Duration,
    min_height: u64,
    secret: Digest,
    cipher: DeterministicCipher,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    pages: HashMap<u16, Arc<LoadPage>>,
    /// The greatest height of `pages`.
    height: u64,
    unrecorded_loads: Option<UnrecordedLoads>,
}

impl LoadRecords {
    /// Reads states from `min_height` on.
    pub fn new(
        client: &Arc<Connection>,
        table: TableId,
        min_height: u64,
        timeout: Duration,
    ) -> Self {
        let input = (client.key().to_seed(), table);
        let secret = Digest::hash_value("tallyhouse/load-secret/v6", &input);
        Self {
            client: client.clone(),
            table,
            timeout,
            min_height,
            secret,
            cipher: DeterministicCipher::new(Digest::hash_value("tallyhouse/load-key/v6", &secret)),
            cache: Mutex::default(),
        }
    }

    pub fn derive_tag(&self, name: &impl Serialize) -> LoadTag {
        let digest = Digest::hash_value("tallyhouse/load-tag/v6", &(self.secret, name));
        LoadTag(std::array::from_fn(|index| digest.0[index]))
    }

    /// Returns the name of the load `id` in `DELETE` and `UPDATE`.
    pub fn format_load_id(&self, id: Digest) -> String {
        format_load_id(derive_load_id(&self.client, id))
    }

    async fn read_pages(&self, indexes: Vec<u16>) -> Result<(), ClientError> {
        let (table, writer) = (self.table, self.client.identity());
        let min_height = self.min_height.max(self.cache.lock().height);
        let read = || {
            let queries = (indexes.iter()).map(|&index| StateQuery::LoadPage {
                table,
                writer,
                index,
            });
            let header = self.client.choose_recent_header(false, min_height);
            self.client.read_state(header, queries.collect(), |state| {
                let read_page = |index: &u16| (*index, state.get_load_page(table, writer, *index));
                let pages = Vec::from_iter(indexes.iter().map(read_page));
                (pages, state.find_unrecorded_loads(table, writer).cloned())
            })
        };
        let read = retry_until(Instant::now() + self.timeout, read).await?;
        let mut cache = self.cache.lock();
        cache.height = cache.height.max(read.header().height);
        cache.pages.extend(read.value.0);
        cache.unrecorded_loads = read.value.1;
        Ok(())
    }

    async fn read_missing_pages(&self, mut indexes: BTreeSet<u16>) -> Result<(), ClientError> {
        indexes.retain(|index| !self.cache.lock().pages.contains_key(index));
        let indexes = Vec::from_iter(indexes);
        let reads = (indexes.chunks(MAX_PAGES_PER_READ)).map(|x| self.read_pages(x.to_vec()));
        (stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_READS))
            .try_collect()
            .await
    }

    /// Returns the tag of the record that `tag` finds. The page of `tag` must be cached.
    fn resolve_link(&self, tag: LoadTag) -> LoadTag {
        let page = &self.cache.lock().pages[&tag.get_page_index()];
        page.links.get(&tag).copied().unwrap_or(tag)
    }

    /// Reads all that [`Self::find_load`] needs for `tags`, in two round trips.
    pub async fn prefetch_loads(&self, tags: &[LoadTag]) -> Result<(), ClientError> {
        let indexes = BTreeSet::from_iter(tags.iter().map(|tag| tag.get_page_index()));
        self.read_missing_pages(indexes).await?;
        let targets = tags.iter().map(|x| self.resolve_link(*x).get_page_index());
        self.read_missing_pages(BTreeSet::from_iter(targets)).await
    }

    /// Returns the record that has `tag`, or to which it links.
    pub async fn find_load(&self, tag: LoadTag) -> Result<Option<SavedLoad>, ClientError> {
        self.prefetch_loads(&[tag]).await?;
        let target = self.resolve_link(tag);
        let get_record = || {
            let page = self
                .cache
                .lock()
                .pages
                .get(&target.get_page_index())?
                .clone();
            page.records.get(&target).cloned()
        };
        // The record's page is older than the link.
        if target != tag && get_record().is_none() {
            self.read_pages(vec![target.get_page_index()]).await?;
        }
        (get_record().map(|record| self.decrypt_record(target, record))).transpose()
    }

    /// Returns all records, oldest first.
    pub async fn list_loads(&self) -> Result<Vec<SavedLoad>, ClientError> {
        self.read_missing_pages((0..LOAD_PAGE_COUNT).collect())
            .await?;
        let pages = self.cache.lock().pages.clone();
        let records = pages.values().flat_map(|page| page.records.clone());
        let loads = records.map(|(tag, record)| self.decrypt_record(tag, record));
        let mut loads: Vec<_> = loads.collect::<Result<_, _>>()?;
        loads.sort_by_key(|load| (load.started_at_ms, load.tag));
        Ok(loads)
    }

    /// It is known once any record has been looked up.
    pub fn get_unrecorded_loads(&self) -> Option<UnrecordedLoads> {
        self.cache.lock().unrecorded_loads.clone()
    }

    fn decrypt_record(&self, tag: LoadTag, record: LoadRecord) -> Result<SavedLoad, ClientError> {
        let bytes = self.cipher.decrypt_bytes(record.details);
        Ok(SavedLoad {
            tag,
            started_at_ms: record.started_at_ms,
            finished_at_ms: record.finished_at_ms,
            details: (bytes.and_then(|bytes| codec::decode(&bytes).ok()))
                .ok_or_else(|| ClientError::invalid("a load's record cannot be decoded"))?,
        })
    }

    /// Returns false if another load or an `ALTER TABLE` has come first. Nothing has changed then.
    pub async fn save_change(&self, change: RecordChange) -> Result<bool, ClientError> {
        let table = self.table;
        let update = LoadUpdate {
            table,
            tag: change.tag,
            details: self.cipher.encrypt_bytes(codec::encode(&change.details)),
            is_finished: change.is_finished,
            claims: change.claims,
            links: change.links,
        };
        let mut operations = vec![Operation::RecordLoad(update.into())];
        let require_version = |version| Operation::RequireSchemaVersion { table, version };
        operations.extend(change.schema_version.map(require_version));
        let commit = (self.client).commit_transaction(operations, Instant::now() + self.timeout);
        match commit.await? {
            (header, Ok(())) => (self.client.advance_write_height(header.height)).map(|()| true),
            (_, Err(Rejection::LoadConflict | Rejection::SchemaChanged)) => Ok(false),
            (_, Err(rejection)) => Err(rejection.into()),
        }
    }
}
