//! The write path. [`TableWriter`] streams rows with low latency, [`Feed`] also saves their source's
//! position, and [`Load`] adds a large or resumable input. All report rows as saved only after
//! verifying a finalized header that includes them, and none duplicates rows when it retries.
//!
//! Each takes rows without hidden columns, and describes its table by `Table::to_input_table`.

mod checkpoint;
mod cipher;
mod dimensions;
mod draft;
mod dropped_values;
mod encoder;
mod feed;
mod feed_cursor;
mod feed_sessions;
mod fence;
mod fingerprints;
mod holders;
mod keyed;
mod lateness;
mod lease;
mod load;
mod load_records;
mod mutation;
mod noise;
mod outcome;
mod placement;
mod receipt;
mod registration;
mod retention;
mod sender;
mod source_marks;
mod stream;
mod stream_lanes;
#[cfg(test)]
mod test_network;
mod uploads;
mod window;
mod writer_column;

pub use checkpoint::hash_record;
pub use dimensions::DimensionValues;
pub use dropped_values::wait_for_drop_checks;
pub use feed::{Feed, FeedWriter};
pub use feed_cursor::FeedRecords;
pub use fence::fence_abandoned_writes;
pub use holders::{
    MAX_CONCURRENT_SEGMENTS, RowFilter, RowIds, Segment, build_segment_queries, count_rows,
    list_segments,
};
pub use keyed::{KeyCheck, KeyedWriter, OnConflict};
pub use lease::{LeaseHolder, LeaseScope};
pub use load::{Load, LoadOptions, LoadReport};
pub use load_records::{FileBytes, FileDetails, LoadDetails, LoadRecords, RecordChange, SavedLoad};
pub use mutation::{SelectedRows, save_mutation};
pub use noise::derive_noise_secret;
pub use outcome::{BatchReceipt, WriteError, insert_range};
pub use placement::LoadHistory;
pub use receipt::{ProvenSession, SessionMark, fetch_receipt};
pub use retention::{check_row_day, count_expired_rows, describe_expired_rows, get_row_day};
pub use source_marks::{SourceMark, SourceMarks};
pub use stream::{PendingWrite, TableWriter, WritePart, WriterCache};
pub use writer_column::find_invalid_writer;
