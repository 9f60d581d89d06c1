//! The write path. [`TableWriter`] streams rows with low latency, and [`Load`] adds a large or
//! resumable input. Both report rows as saved only after verifying a finalized header that
//! includes them, and neither duplicates rows when it retries.

mod dimensions;
mod draft;
mod encoder;
mod fingerprints;
mod lane_choice;
mod lane_sample;
mod load;
mod outcome;
mod placement;
pub(crate) mod receipt;
mod registration;
mod retention;
mod sender;
mod stream;
mod uploads;
mod window;
mod writer_column;

pub use dimensions::DimensionValues;
pub use load::{Load, LoadOptions, LoadReport};
pub use outcome::{BatchReceipt, WriteError, insert_range};
pub use placement::{LoadHistory, LoadOrigin};
pub use retention::describe_expired_rows;
pub(crate) use stream::WriterCache;
pub use stream::{PendingWrite, TableWriter, WritePart};
pub use writer_column::find_invalid_writer;
