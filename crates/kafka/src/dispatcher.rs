//! Passes the messages of a checked topic to the partitions' writers, and saves their marks.

use std::{ops::Range, sync::Arc, time::Duration};

use tallyhouse_client::{ClientError, Feed, FeedRecords, SourceMark, SourceMarks};
use tallyhouse_loader::MessageParser;
use tokio::{sync::mpsc, time::Instant};

use crate::{
    brokers::run_blocking,
    describe::TopicDescription,
    metadata::MetadataClient,
    reader::{PartitionMessages, TopicReader, is_offset_lost},
    start::check_topic_id,
};

/// The interval between the checks of an idle topic, and between the marks of idle partitions.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct PartitionQueue {
    /// The offsets that were unread at the start.
    initial_offsets: Range<u64>,
    /// From after the last row that was passed to the writer, to the next unread offset.
    empty_offsets: Range<u64>,
    /// Whether the partition has had no row since the last periodic check.
    is_idle: bool,
    has_reached_end: bool,
    sender: mpsc::Sender<FeedRecords>,
}

pub(crate) enum ReadEnd {
    Finished,
    /// The topic has gained partitions, or the table's columns have changed. The unsent messages must
    /// be read again.
    Changed,
    /// The brokers no longer have the next offset of a partition. The checks of a start find the cause.
    LostOffset(ClientError),
}

pub(crate) struct Dispatcher<'a> {
    pub client: &'a Arc<MetadataClient>,
    pub topic: TopicDescription,
    pub feed: &'a Feed,
    pub parser: Arc<MessageParser>,
    pub marks: &'a mut SourceMarks,
    pub queues: Vec<PartitionQueue>,
}

impl PartitionQueue {
    pub fn new(unread_offsets: Range<u64>, sender: mpsc::Sender<FeedRecords>) -> Self {
        Self {
            empty_offsets: unread_offsets.start..unread_offsets.start,
            initial_offsets: unread_offsets,
            is_idle: true,
            has_reached_end: false,
            sender,
        }
    }
}

impl Dispatcher<'_> {
    pub async fn dispatch_messages(mut self) -> Result<ReadEnd, ClientError> {
        self.save_marks(|_| true).await?;
        let end = self.read_until_end().await?;
        self.save_marks(|_| true).await?;
        Ok(end)
    }

    async fn read_until_end(&mut self) -> Result<ReadEnd, ClientError> {
        let brokers = &self.client.brokers;
        let starts = self.queues.iter().map(|queue| queue.initial_offsets.start);
        let reader = TopicReader::connect(brokers, starts.enumerate())?;
        let mut check_time = Instant::now();
        loop {
            let flush = match reader.read_flush().await? {
                Ok(flush) => flush,
                Err(error) if is_offset_lost(&error) => {
                    return Ok(ReadEnd::LostOffset(brokers.convert_error(error)));
                }
                Err(error) => return Err(brokers.convert_error(error)),
            };
            let is_check_due = check_time.elapsed() >= CHECK_INTERVAL;
            let has_progress = flush.iter().any(|(partition, read)| {
                !read.messages.is_empty()
                    || read.next_offset > self.queues[*partition].empty_offsets.end
            });
            // The library keeps its offsets in a topic that has replaced this one, so the id is
            // compared after the messages were fetched and before they are used.
            if has_progress || is_check_due {
                let topic = self.client.describe_topic(true).await?;
                check_topic_id(self.topic.id, topic)?;
                if topic.partition_count > self.queues.len() {
                    return Ok(ReadEnd::Changed);
                }
            }
            if flush.values().any(|read| !read.messages.is_empty())
                && self.feed.read_current_definition().await?.schema
                    != self.feed.table().definition.schema
            {
                return Ok(ReadEnd::Changed);
            }
            for (partition, read) in flush {
                self.send_rows(partition, read).await?;
            }
            if brokers.options.stops_at_end && self.queues.iter().all(|x| x.has_reached_end) {
                return Ok(ReadEnd::Finished);
            }
            if is_check_due {
                // The position of the next row covers the empty offsets of a busy partition.
                self.save_marks(|queue| queue.is_idle).await?;
                self.queues.iter_mut().for_each(|x| x.is_idle = true);
                check_time = Instant::now();
            }
        }
    }

    /// Fails at an invalid message, after sending the rows before it.
    async fn send_rows(
        &mut self,
        partition: usize,
        read: PartitionMessages,
    ) -> Result<(), ClientError> {
        let (queue, options) = (&mut self.queues[partition], &self.client.brokers.options);
        let is_skipped = |offset| {
            options
                .skipped_messages
                .contains(&(partition as i32, offset))
        };
        let messages =
            Vec::from_iter((read.messages.into_iter()).filter_map(|(offset, value)| {
                Some((offset, value.filter(|_| !is_skipped(offset))?))
            }));
        if !messages.is_empty() {
            let parser = self.parser.clone();
            let (records, failure) =
                run_blocking(move || parser.parse_messages(&messages, 0)).await?;
            if let Some(offset) = records.offsets.last() {
                (queue.empty_offsets, queue.is_idle) = (offset + 1..offset + 1, false);
                // A writer that has ended reports its own error.
                _ = queue.sender.send(records).await;
            }
            if let Some((offset, error)) = failure {
                return Err(ClientError::invalid(format!(
                    "partition {partition}, offset {offset}: {error}; to leave this message out, use --skip-messages {partition}:{offset}"
                )));
            }
        }
        queue.empty_offsets.end = queue.empty_offsets.end.max(read.next_offset);
        queue.has_reached_end |=
            read.has_reached_end || queue.empty_offsets.end >= queue.initial_offsets.end;
        Ok(())
    }

    /// Saves the marks that have changed, among those of the partitions that `is_selected` accepts.
    async fn save_marks(
        &mut self,
        is_selected: impl Fn(&PartitionQueue) -> bool,
    ) -> Result<(), ClientError> {
        let update_mark = |partition: usize, saved: Option<&SourceMark>| {
            let queue = &self.queues[partition];
            check_topic_id(saved.and_then(|x| x.source_id), self.topic)?;
            let mark = SourceMark {
                source_id: self.topic.id,
                partition_count: self.queues.len() as u32,
                start_offset: queue.initial_offsets.start,
                empty_offsets: queue.empty_offsets.clone(),
            };
            Ok(is_selected(queue).then(|| saved.unwrap_or(&mark).merge_mark(&mark)))
        };
        self.marks.update_marks(update_mark).await
    }
}
