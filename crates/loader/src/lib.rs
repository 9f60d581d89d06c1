//! Reads CSV, JSON Lines, Parquet and Arrow data as rows of a table, and loads them.

mod blocks;
mod columnar;
mod columns;
mod datetime;
mod delimited;
mod error;
mod json_lines;
mod number;
mod options;
mod pipeline;
mod source;
mod text;

pub use columnar::convert_record_batch;
pub use error::{InputError, Location};
pub use options::{DateOrder, Format, ReadOptions};
pub use pipeline::{Batch, Batches};
pub use source::{Source, read_file};
