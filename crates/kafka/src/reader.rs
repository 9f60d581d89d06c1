//! Reads all partitions of a topic. Every call blocks.

use std::time::{Duration, Instant};

use rdkafka::{
    ClientConfig, Message, Offset, TopicPartitionList,
    consumer::{BaseConsumer, Consumer},
    error::{KafkaError, RDKafkaErrorCode},
};
use tallyhouse_client::{ClientError, FeedRecords};
use tallyhouse_loader::MessageParser;
use tokio::sync::{mpsc, oneshot};

use crate::{TopicOptions, report_interrupt};

/// The longest that a message waits for others before it is sent.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// The limits on the messages of one flush, over all partitions.
const MAX_FLUSH_MESSAGES: usize = 1 << 15;
const MAX_FLUSH_BYTES: usize = 16 << 20;
const METADATA_INTERVAL: Duration = Duration::from_secs(5);
/// With other values, messages could be omitted, or those of aborted transactions saved.
const FIXED_PROPERTIES: [(&str, &str); 4] = [
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.partition.eof", "true"),
    ("isolation.level", "read_committed"),
];

pub(crate) struct TopicReader {
    consumer: BaseConsumer,
    options: TopicOptions,
    timeout: Duration,
}

/// The messages of one partition on their way to its writer.
pub(crate) struct PartitionQueue {
    saved_offset: u64,
    messages: Vec<(u64, Vec<u8>)>,
    has_reached_end: bool,
    sender: mpsc::Sender<FeedRecords>,
}

pub(crate) enum ReadEnd {
    Finished,
    NewPartitions,
    /// The unsent messages must be read again, with a parser for the table's current columns.
    NewColumns,
}

/// Receives whether an `ALTER TABLE` that has completed by now changed the parser's columns.
pub(crate) type ColumnCheck = oneshot::Sender<Result<bool, ClientError>>;

fn has_new_columns(checks: &mpsc::Sender<ColumnCheck>) -> Result<bool, ClientError> {
    let (reply, answer) = oneshot::channel();
    _ = checks.blocking_send(reply);
    answer.blocking_recv().map_err(|_| report_interrupt())?
}

impl PartitionQueue {
    pub fn new(saved_offset: u64, sender: mpsc::Sender<FeedRecords>) -> Self {
        Self {
            saved_offset,
            messages: Vec::new(),
            has_reached_end: false,
            sender,
        }
    }
}

impl TopicReader {
    pub fn connect(options: TopicOptions, timeout: Duration) -> Result<Self, ClientError> {
        let mut config = ClientConfig::new();
        // The library needs a group's name even for assigned partitions.
        config
            .set("bootstrap.servers", &options.brokers)
            .set("group.id", "tallyhouse");
        // By default a full prefetch queue pauses the fetches for a second.
        config.set("fetch.queue.backoff.ms", "10");
        config.extend(options.properties.iter().cloned());
        for (name, value) in FIXED_PROPERTIES {
            if let Some(actual) = config.get(name).filter(|actual| *actual != value) {
                return Err(ClientError::invalid(format!(
                    "the Kafka property {name} is {actual:?}, expected {value:?}"
                )));
            }
            config.set(name, value);
        }
        let consumer = config.create().map_err(|error| match error {
            // The library's message has the value, which may be a password.
            KafkaError::ClientConfig(_, description, name, _) => ClientError::invalid(format!(
                "the Kafka property {name} is invalid: {description}"
            )),
            error => ClientError::invalid(error),
        })?;
        Ok(Self {
            consumer,
            options,
            timeout,
        })
    }

    fn convert_error(&self, error: KafkaError) -> ClientError {
        let TopicOptions { topic, brokers, .. } = &self.options;
        let message = format!("cannot read the topic {topic:?} from {brokers}: {error}");
        match error.rdkafka_error_code() {
            Some(RDKafkaErrorCode::UnknownTopicOrPartition | RDKafkaErrorCode::InvalidTopic) => {
                ClientError::invalid(message)
            }
            Some(RDKafkaErrorCode::TopicAuthorizationFailed) => ClientError::denied(message),
            _ => ClientError::unavailable(message),
        }
    }

    pub fn count_partitions(&self) -> Result<usize, ClientError> {
        let metadata = self
            .consumer
            .fetch_metadata(Some(&self.options.topic), self.timeout);
        let count = metadata.and_then(|metadata| match metadata.topics() {
            [topic] if let Some(code) = topic.error() => {
                Err(KafkaError::MetadataFetch(code.into()))
            }
            [topic] if !topic.partitions().is_empty() => Ok(topic.partitions().len()),
            _ => Err(KafkaError::MetadataFetch(
                RDKafkaErrorCode::UnknownTopicOrPartition,
            )),
        });
        count.map_err(|error| self.convert_error(error))
    }

    /// Starts at the last saved message if the brokers still have it, so that the writer can compare it.
    fn choose_start(&self, partition: i32, saved_offset: i64) -> Result<Offset, ClientError> {
        let watermarks =
            self.consumer
                .fetch_watermarks(&self.options.topic, partition, self.timeout);
        let (first, end) = watermarks.map_err(|error| self.convert_error(error))?;
        if saved_offset > end {
            return Err(ClientError::invalid(format!(
                "partition {partition} ends at offset {end}, but this feed has reached {saved_offset}; if the topic was replaced, use another feed name"
            )));
        }
        if (1..first).contains(&saved_offset) && !self.options.allows_deleted_messages {
            return Err(ClientError::invalid(format!(
                "partition {partition} starts at offset {first}, but this feed has only reached {saved_offset}; use --allow-deleted-messages to continue without those between"
            )));
        }
        Ok(Offset::Offset(first.max(saved_offset - 1)))
    }

    /// Sends the records of each partition to its one of `queues`, until one is closed.
    pub fn read_messages(
        &self,
        parser: &MessageParser,
        mut queues: Vec<PartitionQueue>,
        checks: &mpsc::Sender<ColumnCheck>,
    ) -> Result<ReadEnd, ClientError> {
        let mut assignment = TopicPartitionList::new();
        for (queue, partition) in queues.iter().zip(0..) {
            let start = self.choose_start(partition, queue.saved_offset as i64)?;
            (assignment.add_partition_offset(&self.options.topic, partition, start))
                .map_err(|error| self.convert_error(error))?;
        }
        self.consumer
            .assign(&assignment)
            .map_err(|error| self.convert_error(error))?;
        let mut metadata_time = Instant::now();
        loop {
            self.poll_messages(&mut queues)?;
            if queues.iter().any(|queue| !queue.messages.is_empty()) && has_new_columns(checks)? {
                return Ok(ReadEnd::NewColumns);
            }
            for (queue, partition) in queues.iter_mut().zip(0..) {
                let (records, failure) =
                    parser.parse_messages(&std::mem::take(&mut queue.messages), queue.saved_offset);
                if !records.offsets.is_empty() {
                    _ = queue.sender.blocking_send(records);
                }
                if let Some((offset, error)) = failure {
                    return Err(ClientError::invalid(format!(
                        "partition {partition}, offset {offset}: {error}; to leave this message out, use --skip-messages {partition}:{offset}"
                    )));
                }
            }
            if queues.iter().any(|queue| queue.sender.is_closed())
                || self.options.stops_at_end && queues.iter().all(|queue| queue.has_reached_end)
            {
                return Ok(ReadEnd::Finished);
            }
            if metadata_time.elapsed() >= METADATA_INTERVAL {
                if self.count_partitions()? > queues.len() {
                    return Ok(ReadEnd::NewPartitions);
                }
                metadata_time = Instant::now();
            }
        }
    }

    /// Collects the messages of one flush. A tombstone has no row.
    fn poll_messages(&self, queues: &mut [PartitionQueue]) -> Result<(), ClientError> {
        use RDKafkaErrorCode::{
            AllBrokersDown, BrokerTransportFailure, OperationTimedOut, Resolve,
        };
        let (start_time, mut byte_count) = (Instant::now(), 0);
        for _ in 0..MAX_FLUSH_MESSAGES {
            let timeout = FLUSH_INTERVAL
                .checked_sub(start_time.elapsed())
                .filter(|_| byte_count < MAX_FLUSH_BYTES);
            match timeout.and_then(|timeout| self.consumer.poll(timeout)) {
                None => break,
                Some(Ok(message)) => {
                    let (partition, offset) = (message.partition(), message.offset() as u64);
                    if let Some(value) = message.payload()
                        && !self.options.skipped_messages.contains(&(partition, offset))
                    {
                        byte_count += value.len();
                        queues[partition as usize]
                            .messages
                            .push((offset, value.to_vec()));
                    }
                }
                Some(Err(KafkaError::PartitionEOF(partition))) => {
                    queues[partition as usize].has_reached_end = true
                }
                // The library reconnects. If that takes `timeout`, `count_partitions` fails.
                Some(Err(KafkaError::MessageConsumption(
                    AllBrokersDown | BrokerTransportFailure | OperationTimedOut | Resolve,
                ))) => {}
                Some(Err(error)) => return Err(self.convert_error(error)),
            }
        }
        Ok(())
    }
}
