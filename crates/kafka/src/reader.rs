//! Fetches the messages of a topic's partitions.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use rdkafka::{
    Message, Offset, TopicPartitionList,
    consumer::{BaseConsumer, Consumer},
    error::{KafkaError, KafkaResult, RDKafkaErrorCode},
};
use tallyhouse_client::ClientError;

use crate::brokers::{Brokers, run_blocking};

/// The longest that a message waits for others before it is sent.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// The limits on the messages of one flush, over all partitions.
const MAX_FLUSH_MESSAGES: usize = 1 << 15;
const MAX_FLUSH_BYTES: usize = 16 << 20;

pub(crate) struct TopicReader {
    consumer: Arc<BaseConsumer>,
}

/// What one flush has of a partition.
#[derive(Default)]
pub(crate) struct PartitionMessages {
    /// The offset and value of each. A tombstone has no value.
    pub messages: Vec<(u64, Option<Vec<u8>>)>,
    /// All earlier offsets have been read, including the markers of transactions.
    pub next_offset: u64,
    pub has_reached_end: bool,
}

/// By partition.
pub(crate) type Flush = BTreeMap<usize, PartitionMessages>;

/// Returns whether a fetch has failed because the brokers no longer have its offset.
pub(crate) fn is_offset_lost(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{AutoOffsetReset, LogTruncation, OffsetOutOfRange};
    matches!(
        error.rdkafka_error_code(),
        Some(AutoOffsetReset | LogTruncation | OffsetOutOfRange)
    )
}

impl TopicReader {
    /// Starts to fetch each partition of `starts` from its offset.
    pub fn connect(
        brokers: &Brokers,
        starts: impl IntoIterator<Item = (usize, u64)>,
    ) -> Result<Self, ClientError> {
        let consumer: BaseConsumer = brokers.create_client(true)?;
        let assign_partitions = || {
            let mut assignment = TopicPartitionList::new();
            for (partition, offset) in starts {
                let offset = Offset::Offset(offset as i64);
                assignment.add_partition_offset(
                    &brokers.options.topic,
                    partition as i32,
                    offset,
                )?;
            }
            consumer.assign(&assignment)
        };
        assign_partitions().map_err(|error| brokers.convert_error(error))?;
        Ok(Self {
            consumer: consumer.into(),
        })
    }

    pub async fn read_flush(&self) -> Result<KafkaResult<Flush>, ClientError> {
        let consumer = self.consumer.clone();
        run_blocking(move || poll_messages(&consumer)).await
    }

    pub fn pause_partition(&self, topic: &str, partition: usize) -> KafkaResult<()> {
        let mut partitions = TopicPartitionList::new();
        partitions.add_partition(topic, partition as i32);
        self.consumer.pause(&partitions)
    }
}

fn poll_messages(consumer: &BaseConsumer) -> KafkaResult<Flush> {
    use RDKafkaErrorCode::{
        AllBrokersDown, BrokerTransportFailure, GroupAuthorizationFailed, OperationTimedOut,
        Resolve,
    };
    let (mut flush, start_time, mut byte_count) = (Flush::new(), Instant::now(), 0);
    for _ in 0..MAX_FLUSH_MESSAGES {
        let timeout = FLUSH_INTERVAL
            .checked_sub(start_time.elapsed())
            .filter(|_| byte_count < MAX_FLUSH_BYTES);
        match timeout.and_then(|timeout| consumer.poll(timeout)) {
            None => break,
            Some(Ok(message)) => {
                byte_count += message.payload_len();
                let partition = flush.entry(message.partition() as usize).or_default();
                let value = message.payload().map(<[u8]>::to_vec);
                partition.messages.push((message.offset() as u64, value));
            }
            Some(Err(KafkaError::PartitionEOF(partition))) => {
                flush.entry(partition as usize).or_default().has_reached_end = true
            }
            // The library reconnects. If that takes too long, the check of the topic fails.
            Some(Err(KafkaError::MessageConsumption(
                AllBrokersDown | BrokerTransportFailure | OperationTimedOut | Resolve,
            ))) => {}
            // The library looks up the group's coordinator, which no fetch needs.
            Some(Err(KafkaError::MessageConsumption(GroupAuthorizationFailed))) => {}
            Some(Err(error)) => return Err(error),
        }
    }
    for position in consumer.position()?.elements() {
        if let Offset::Offset(offset) = position.offset() {
            let partition = flush.entry(position.partition() as usize).or_default();
            partition.next_offset = offset as u64;
        }
    }
    Ok(flush)
}
