//! `SHOW LOADS` and `SHOW FEEDS`. Only the key that wrote a record can read it.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_answer::QueryResponse;
use tallyhouse_client_types::ClientError;
use tallyhouse_ledger_types::Table;
use tallyhouse_sql::{Datum, TableName};
use tallyhouse_writer::{Feed, LoadDetails, LoadRecords, SavedLoad};
use tokio::time::Instant;

use super::{Listing, to_integer, to_text, to_timestamp};
use crate::Client;

const MAX_CONCURRENT_READS: usize = 16;

impl Client {
    async fn list_loads(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<(Table, LoadRecords, Vec<SavedLoad>), ClientError> {
        let (header, table) = self.find_table_with_header(name, deadline).await?;
        let timeout = deadline.saturating_duration_since(Instant::now());
        let records = LoadRecords::new(self.connection(), table.id, header.height, timeout);
        let loads = records.list_loads().await?;
        Ok((table, records, loads))
    }

    pub(crate) async fn show_loads(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let (table, records, loads) = self.list_loads(name, deadline).await?;
        let describe_load = |load: SavedLoad| {
            let LoadDetails::File(file) = load.details else {
                return None;
            };
            let load_id = (table.definition.is_mutable).then(|| records.format_load_id(file.id));
            Some(vec![
                to_text(file.name),
                to_text(load.finished_at_ms.map_or("started", |_| "finished")),
                to_integer(file.first_row + 1),
                to_integer(file.row_count - file.first_row),
                to_integer(file.bytes.byte_count),
                load_id.map_or(Datum::Null, to_text),
                to_timestamp(load.started_at_ms),
                load.finished_at_ms.map_or(Datum::Null, to_timestamp),
            ])
        };
        Ok(Listing::Loads.build_response(loads.into_iter().filter_map(describe_load)))
    }

    pub(crate) async fn show_feeds(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let (table, _, loads) = self.list_loads(name, deadline).await?;
        let mut feeds = BTreeMap::<_, BTreeMap<_, _>>::new();
        for load in loads {
            if let LoadDetails::Feed { name, partition } = load.details {
                (feeds.entry(name).or_default()).insert(partition, load.started_at_ms);
            }
        }
        let table = &table.definition.name;
        let describe_feed = async |(name, partitions): (String, BTreeMap<Option<String>, u64>)| {
            let timeout = deadline.saturating_duration_since(Instant::now());
            let feed = Feed::open(self.connection(), table, &name, timeout).await?;
            let mut rows = Vec::new();
            for (partition, started_at_ms) in partitions {
                let writer = feed.open_writer(partition.as_deref()).await?;
                rows.push(vec![
                    to_text(&name),
                    partition.map_or(Datum::Null, to_text),
                    to_integer(writer.get_position()),
                    to_timestamp(started_at_ms),
                ]);
            }
            Ok::<_, ClientError>(rows)
        };
        let reads = stream::iter(Vec::from_iter(feeds.into_iter().map(describe_feed)));
        let rows = reads.buffered(MAX_CONCURRENT_READS).try_concat().await?;
        Ok(Listing::Feeds.build_response(rows))
    }
}
