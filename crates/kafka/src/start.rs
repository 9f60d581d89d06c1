//! Checks a topic against all that its feed has saved, before any partition writes.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tallyhouse_client::{ClientError, FeedWriter, SourceMark, SourceMarks};
use tallyhouse_loader::MessageParser;
use tokio::time::Instant;

use crate::{describe::TopicDescription, metadata::MetadataClient, reader::TopicReader};

const REPLACEMENT_ADVICE: &str =
    "to save all messages of a new topic, use another name with --feed";

/// Fails if both ids are known and differ.
pub(crate) fn check_topic_id(
    expected: Option<[u8; 16]>,
    topic: TopicDescription,
) -> Result<(), ClientError> {
    match expected.zip(topic.id) {
        Some((expected, actual)) if expected != actual => Err(ClientError::invalid(format!(
            "the topic was replaced: its id differs from the one that this feed has read; {REPLACEMENT_ADVICE}"
        ))),
        _ => Ok(()),
    }
}

/// Returns the offsets that each partition has yet to read.
pub(crate) async fn find_unread_offsets(
    client: &Arc<MetadataClient>,
    topic: TopicDescription,
    writers: &[FeedWriter],
    marks: &SourceMarks,
    parser: &MessageParser,
) -> Result<Vec<Range<u64>>, ClientError> {
    let list_marks = || (0..writers.len()).filter_map(|partition| marks.get_mark(partition));
    let has_rows = writers.iter().any(|writer| writer.get_position() > 0);
    let (mut unread, mut last_offsets, mut deletion) = (Vec::new(), BTreeMap::new(), None);
    for (partition, writer) in writers.iter().enumerate() {
        let (position, mark) = (writer.get_position(), marks.get_mark(partition));
        let next_offset = mark.map_or(position, |mark| mark.find_next_offset(position));
        let Range { start: first, end } = client.fetch_offsets(partition).await?;
        if next_offset > end {
            return Err(ClientError::invalid(format!(
                "partition {partition} ends at offset {end}, but this feed has reached {next_offset}; {REPLACEMENT_ADVICE}"
            )));
        }
        // Only a feed's first run may start at the earliest message. A partition that the topic
        // gained later starts at 0.
        let is_added = |mark: &SourceMark| mark.partition_count as usize <= partition;
        // If no position is complete yet, the writer compares the messages that remain to its end.
        let lacks_saved_rows = (1..=first).contains(&writer.get_end_offset());
        if first > next_offset
            && (has_rows || lacks_saved_rows || mark.is_some() || list_marks().any(is_added))
        {
            deletion.get_or_insert(ClientError::invalid(format!(
                "partition {partition} starts at offset {first}, but this feed has only reached {next_offset}; use --allow-deleted-messages to continue without those between"
            )));
        }
        if position > first {
            last_offsets.insert(partition, position - 1);
        }
        unread.push(first.max(next_offset)..end);
    }
    list_marks().try_for_each(|mark| check_topic_id(mark.source_id, topic))?;
    let allows_deletions = client.brokers.options.allows_deleted_messages;
    let mut absent = None;
    for (partition, (offset, value)) in fetch_messages(client, last_offsets).await? {
        let is_same = |value: Vec<u8>| {
            let (records, _) = parser.parse_messages(&[(offset, value)], offset + 1);
            writers[partition].has_last_record(&records)
        };
        let has_same_id = marks
            .get_mark(partition)
            .and_then(|x| x.source_id)
            .and(topic.id)
            .is_some();
        match value {
            None if has_same_id => {}
            None => absent = Some((partition, offset)),
            Some(value) => {
                if !value.is_some_and(is_same) {
                    return Err(ClientError::invalid(format!(
                        "partition {partition}, offset {offset}: the message differs from the one that this feed has saved; {REPLACEMENT_ADVICE}"
                    )));
                }
            }
        }
    }
    // Only compaction removes a message and keeps earlier ones. In another topic, the offset may be
    // that of a transaction's marker.
    if let Some((partition, offset)) = absent
        && !allows_deletions
        && !client.is_compacted().await?
    {
        return Err(ClientError::invalid(format!(
            "partition {partition}, offset {offset}: the topic lacks the message that this feed has saved; {REPLACEMENT_ADVICE}. If compaction has removed it, use --allow-deleted-messages"
        )));
    }
    deletion
        .filter(|_| !allows_deletions)
        .map_or(Ok(unread), Err)
}

/// The value of a message, `Some(None)` for a tombstone, and `None` if its offset has no message.
type FoundValue = Option<Option<Vec<u8>>>;

/// Returns what each partition has at its one of `offsets`.
async fn fetch_messages(
    client: &MetadataClient,
    mut offsets: BTreeMap<usize, u64>,
) -> Result<BTreeMap<usize, (u64, FoundValue)>, ClientError> {
    let (brokers, mut found) = (&client.brokers, BTreeMap::new());
    if offsets.is_empty() {
        return Ok(found);
    }
    let reader = TopicReader::connect(brokers, offsets.clone())?;
    let mut deadline = Instant::now() + brokers.timeout;
    while let Some(partition) = offsets.keys().next() {
        if Instant::now() >= deadline {
            return Err(ClientError::unavailable(format!(
                "partition {partition}: no broker has sent the last saved message for {:?}",
                brokers.timeout
            )));
        }
        let flush = reader.read_flush().await?;
        for (partition, read) in flush.map_err(|error| brokers.convert_error(error))? {
            let first = read.messages.into_iter().next();
            if (first.is_some() || read.has_reached_end)
                && let Some(offset) = offsets.remove(&partition)
            {
                let value = first.filter(|(x, _)| *x == offset).map(|(_, value)| value);
                found.insert(partition, (offset, value));
                (reader.pause_partition(&brokers.options.topic, partition))
                    .map_err(|error| brokers.convert_error(error))?;
                deadline = Instant::now() + brokers.timeout;
            }
        }
    }
    Ok(found)
}
