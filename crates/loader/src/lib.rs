//! Reads CSV, JSON Lines and Parquet as rows of a table, and loads them.

mod blocks;
mod columnar;
mod columns;
mod datetime;
mod decoder;
mod delimited;
mod error;
mod header;
mod header_evidence;
mod header_inference;
mod inference;
mod json_lines;
mod load;
mod null_numbers;
mod number;
mod options;
mod parquet_file;
mod parquet_footer;
mod parquet_pages;
mod parquet_types;
mod pipeline;
mod records;
mod serial_dates;
mod source;
mod stream;
mod text;
mod titles;
mod totals;

pub use error::{InputError, Location};
pub use inference::{SchemaProposal, propose_schema};
pub use load::{CheckedFile, Loader};
pub use options::{DateOrder, EmptyRows, Format, QuotedEmpty, ReadOptions, ReaderVersion};
pub use pipeline::{Batch, Batches};
pub use source::{Source, read_file};
