//! Saves each message of a Kafka topic exactly once. Each partition is a partition of a feed, so the
//! signed state has its offset, and no consumer group is used.

mod reader;

use std::{collections::BTreeSet, sync::Arc};

use futures::{
    FutureExt,
    future::{try_join, try_join_all},
    stream,
};
use tallyhouse_client::{ClientError, Feed, FeedRecords, FeedWriter, LoadReport};
use tallyhouse_loader::{Loader, MessageParser, ReadOptions};
use tokio::{sync::mpsc, task::spawn_blocking};

use crate::reader::{ColumnCheck, PartitionQueue, ReadEnd, TopicReader};

const MAX_QUEUED_FLUSHES: usize = 2;

#[derive(Clone)]
pub struct TopicOptions {
    /// `host:port`, separated by commas.
    pub brokers: String,
    pub topic: String,
    /// Further properties of librdkafka.
    pub properties: Vec<(String, String)>,
    pub feed: String,
    /// Stops at the end of every partition, instead of waiting for messages.
    pub stops_at_end: bool,
    /// Continues if the brokers have deleted offsets that were not read, instead of failing.
    pub allows_deleted_messages: bool,
    /// The partition and offset of each message that is never saved.
    pub skipped_messages: BTreeSet<(i32, u64)>,
}

fn report_interrupt() -> ClientError {
    ClientError::unavailable("the feed was interrupted")
}

/// Saves the messages that the feed lacks, and counts only those in the report.
pub async fn consume_topic(
    loader: &Loader,
    options: &TopicOptions,
    read_options: &ReadOptions,
) -> Result<LoadReport, ClientError> {
    let mut total = LoadReport::default();
    loop {
        let reader = Arc::new(TopicReader::connect(options.clone(), loader.timeout)?);
        let open =
            loader
                .interrupt
                .run_until_cancelled(open_writers(loader, options, reader.clone()));
        let (feed, writers) = open.await.ok_or_else(report_interrupt)??;
        let (queues, saves): (Vec<_>, Vec<_>) = (writers.into_iter().enumerate())
            .map(|(partition, writer)| {
                let (sender, receiver) = mpsc::channel(MAX_QUEUED_FLUSHES);
                (
                    PartitionQueue::new(writer.get_position(), sender),
                    save_partition(loader, partition, writer, receiver),
                )
            })
            .unzip();
        let parser = MessageParser::new(&feed.table().definition, read_options)?;
        let (checks, requests) = mpsc::channel(1);
        let read = spawn_blocking(move || reader.read_messages(&parser, queues, &checks));
        let answers = answer_column_checks(loader, &feed, requests).map(Ok);
        for report in try_join(try_join_all(saves), answers).await?.0 {
            total.row_count += report.row_count - report.skipped_row_count;
            total.expired_row_count += report.expired_row_count;
            total.state = total
                .state
                .into_iter()
                .chain(report.state)
                .max_by_key(|(height, _)| *height);
        }
        let end = loader
            .interrupt
            .run_until_cancelled(read)
            .await
            .ok_or_else(report_interrupt)?;
        match end.map_err(ClientError::unavailable)?? {
            ReadEnd::Finished => return Ok(total),
            ReadEnd::NewPartitions | ReadEnd::NewColumns => {}
        }
    }
}

/// Returns when the reader has ended, or at an interrupt.
async fn answer_column_checks(
    loader: &Loader,
    feed: &Feed,
    mut requests: mpsc::Receiver<ColumnCheck>,
) {
    let answer_requests = async {
        while let Some(reply) = requests.recv().await {
            let current = feed.read_current_definition().await;
            _ = reply.send(current.map(|x| x.schema != feed.table().definition.schema));
        }
    };
    loader.interrupt.run_until_cancelled(answer_requests).await;
}

async fn open_writers(
    loader: &Loader,
    options: &TopicOptions,
    reader: Arc<TopicReader>,
) -> Result<(Feed, Vec<FeedWriter>), ClientError> {
    let feed = loader.open_feed(&options.feed).await?;
    let count = spawn_blocking(move || reader.count_partitions()).await;
    let open_writer = async |partition| {
        let mut writer = feed
            .open_writer(Some(&format!("{}/{partition}", options.topic)))
            .await?;
        writer.seek_to_offset(writer.get_position())?;
        // Another process may have read later messages. The reader checks the partition's length.
        writer.allows_short_input = true;
        Ok::<_, ClientError>(writer)
    };
    let writers =
        try_join_all((0..count.map_err(ClientError::unavailable)??).map(open_writer)).await?;
    Ok((feed, writers))
}

async fn save_partition(
    loader: &Loader,
    partition: usize,
    writer: FeedWriter,
    receiver: mpsc::Receiver<FeedRecords>,
) -> Result<LoadReport, ClientError> {
    let records = stream::unfold(receiver, |mut receiver| async {
        let records = loader
            .interrupt
            .run_until_cancelled(receiver.recv())
            .await??;
        Some((Ok(records), receiver))
    });
    writer
        .save_records(records, |_| {})
        .await
        .map_err(|error| ClientError {
            message: format!("partition {partition}: {error}"),
            ..error
        })
}
