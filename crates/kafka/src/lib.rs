//! Saves each message of a Kafka topic exactly once. Each partition is a partition of a feed, so the
//! signed state has its offset, and no consumer group is used.

mod brokers;
mod describe;
mod dispatcher;
mod metadata;
mod reader;
mod start;

use std::{collections::BTreeSet, sync::Arc};

use futures::{
    FutureExt,
    future::{try_join, try_join_all},
    stream,
};
use tallyhouse_client::{ClientError, Feed, FeedRecords, FeedWriter, LoadReport, SourceMarks};
use tallyhouse_loader::{Loader, MessageParser, ReadOptions};
use tokio::sync::mpsc;

use crate::{
    brokers::Brokers,
    dispatcher::{Dispatcher, PartitionQueue, ReadEnd},
    metadata::MetadataClient,
    start::find_unread_offsets,
};

const MAX_QUEUED_FLUSHES: usize = 2;
/// So many starts in a row may lose an offset without saving a row.
const MAX_LOST_OFFSETS: usize = 10;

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
    let client = MetadataClient::connect(Brokers::new(options.clone(), loader.timeout)?)?;
    let (mut total, mut previous_marks, mut lost_count) = (LoadReport::default(), None, 0);
    loop {
        let open = async {
            let feed = loader.open_feed(&options.feed).await?;
            let topic = client.describe_topic(previous_marks.is_some()).await?;
            let names = Vec::from_iter(
                (0..topic.partition_count)
                    .map(|partition| format!("{}/{partition}", options.topic)),
            );
            let mut writers =
                try_join_all(names.iter().map(|name| open_writer(&feed, name))).await?;
            let marks = SourceMarks::open(&feed, &names, previous_marks.take()).await?;
            let parser = MessageParser::new(&feed.table().definition, read_options)?;
            let unread = find_unread_offsets(&client, topic, &writers, &marks, &parser).await?;
            for (writer, offsets) in writers.iter_mut().zip(&unread) {
                writer.skip_deleted_records(offsets.start)?;
            }
            Ok::<_, ClientError>((feed, topic, writers, marks, parser, unread))
        };
        let opened = loader.interrupt.run_until_cancelled(open).await;
        let (feed, topic, writers, mut marks, parser, unread) =
            opened.ok_or_else(report_interrupt)??;
        let (queues, saves): (Vec<_>, Vec<_>) = (writers.into_iter().zip(unread).enumerate())
            .map(|(partition, (writer, offsets))| {
                let (sender, receiver) = mpsc::channel(MAX_QUEUED_FLUSHES);
                (
                    PartitionQueue::new(offsets, sender),
                    save_partition(loader, partition, writer, receiver),
                )
            })
            .unzip();
        let dispatcher = Dispatcher {
            client: &client,
            topic,
            feed: &feed,
            parser: Arc::new(parser),
            marks: &mut marks,
            queues,
        };
        // When the dispatcher ends, also with an error, the writers save the rows that they have.
        let dispatch = loader
            .interrupt
            .run_until_cancelled(dispatcher.dispatch_messages());
        let (reports, end) = try_join(try_join_all(saves), dispatch.map(Ok)).await?;
        if reports.iter().any(|report| report.row_count > 0) {
            lost_count = 0;
        }
        for report in reports {
            total.row_count += report.row_count - report.skipped_row_count;
            total.expired_row_count += report.expired_row_count;
            total.state = total
                .state
                .into_iter()
                .chain(report.state)
                .max_by_key(|(height, _)| *height);
        }
        // At an interrupt, the writers omit the rows in their queues.
        let end = end.filter(|_| !loader.interrupt.is_cancelled());
        match end.ok_or_else(report_interrupt)?? {
            ReadEnd::Finished => return Ok(total),
            ReadEnd::Changed => {}
            ReadEnd::LostOffset(error) if lost_count == MAX_LOST_OFFSETS => return Err(error),
            ReadEnd::LostOffset(_) => lost_count += 1,
        }
        previous_marks = Some(marks);
    }
}

async fn open_writer(feed: &Feed, partition: &str) -> Result<FeedWriter, ClientError> {
    let mut writer = feed.open_writer(Some(partition)).await?;
    writer.seek_to_offset(writer.get_position())?;
    // Another process may have read later messages. The start checks the partition's length.
    writer.allows_short_input = true;
    Ok(writer)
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
