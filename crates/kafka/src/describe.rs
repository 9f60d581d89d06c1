//! librdkafka's `DescribeTopics`, which is the only call that returns a topic's id.

#![allow(unsafe_code, reason = "the rdkafka crate does not wrap this call")]

use std::{ffi::CString, ptr::null_mut, time::Duration};

use rdkafka::{
    bindings::*,
    consumer::{BaseConsumer, Consumer},
    error::{KafkaError, KafkaResult, RDKafkaErrorCode},
};

#[derive(Debug, Clone, Copy)]
pub(crate) struct TopicDescription {
    /// Brokers before Kafka 2.8 have none.
    pub id: Option<[u8; 16]>,
    pub partition_count: usize,
}

/// An object of the library, and its destructor.
struct NativeObject<T>(*mut T, unsafe extern "C" fn(*mut T));

impl<T> Drop for NativeObject<T> {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: this is the object's only owner.
            unsafe { self.1(self.0) }
        }
    }
}

fn check_code(code: rd_kafka_resp_err_t) -> KafkaResult<()> {
    match code.into() {
        RDKafkaErrorCode::NoError => Ok(()),
        code => Err(KafkaError::MetadataFetch(code)),
    }
}

/// Sends one metadata request to `broker_id`, and blocks for at most `timeout`.
pub(crate) fn describe_topic(
    consumer: &BaseConsumer,
    broker_id: i32,
    topic: &str,
    timeout: Duration,
) -> KafkaResult<TopicDescription> {
    let (client, name) = (consumer.client().native_ptr(), CString::new(topic)?);
    // The library accepts at most an hour.
    let timeout_ms = timeout.min(Duration::from_secs(3_600)).as_millis() as i32;
    let unknown_topic = KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownTopicOrPartition);
    // SAFETY: `consumer` outlives every object. The library copies `name`, `topics` and `options`, and
    // writes no error text to a buffer of length 0. The parts of the result belong to `event`, and
    // are read before it is destroyed.
    unsafe {
        let operation = rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS;
        let options = rd_kafka_AdminOptions_new(client, operation);
        let options = NativeObject(options, rd_kafka_AdminOptions_destroy);
        check_code(rd_kafka_AdminOptions_set_broker(
            options.0,
            broker_id,
            null_mut(),
            0,
        ))?;
        check_code(rd_kafka_AdminOptions_set_request_timeout(
            options.0,
            timeout_ms,
            null_mut(),
            0,
        ))?;
        let topics = rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
        let topics = NativeObject(topics, rd_kafka_TopicCollection_destroy);
        let queue = NativeObject(rd_kafka_queue_new(client), rd_kafka_queue_destroy);
        rd_kafka_DescribeTopics(client, topics.0, options.0, queue.0);
        // The library answers each request, at the latest with its timeout.
        let event = NativeObject(rd_kafka_queue_poll(queue.0, -1), rd_kafka_event_destroy);
        if event.0.is_null() {
            return Err(KafkaError::MetadataFetch(
                RDKafkaErrorCode::OperationTimedOut,
            ));
        }
        check_code(rd_kafka_event_error(event.0))?;
        let (result, mut topic_count) = (rd_kafka_event_DescribeTopics_result(event.0), 0);
        let descriptions = rd_kafka_DescribeTopics_result_topics(result, &mut topic_count);
        if topic_count == 0 {
            return Err(unknown_topic);
        }
        let (description, mut partition_count) = (*descriptions, 0);
        let error = rd_kafka_TopicDescription_error(description);
        if !error.is_null() {
            check_code(rd_kafka_error_code(error))?;
        }
        rd_kafka_TopicDescription_partitions(description, &mut partition_count);
        if partition_count == 0 {
            return Err(unknown_topic);
        }
        let id = rd_kafka_TopicDescription_topic_id(description);
        let id = u128::from(rd_kafka_Uuid_most_significant_bits(id) as u64) << 64
            | u128::from(rd_kafka_Uuid_least_significant_bits(id) as u64);
        Ok(TopicDescription {
            id: (id != 0).then(|| id.to_be_bytes()),
            partition_count,
        })
    }
}
