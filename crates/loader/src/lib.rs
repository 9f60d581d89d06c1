//! Reads CSV, JSON Lines and Parquet as rows of a table, and loads them.

mod blocks;
mod column_changes;
mod columnar;
mod columns;
mod datetime;
mod decoder;
mod delimited;
mod directory;
mod earlier_loads;
mod earlier_schemas;
mod error;
mod feed;
mod file_set;
mod header;
mod header_evidence;
mod header_inference;
mod hybrid_calendar;
mod inference;
mod json_lines;
mod keyed;
mod later_headers;
mod load;
mod messages;
mod name_symbols;
mod null_numbers;
mod number;
mod options;
mod parquet_file;
mod parquet_footer;
mod parquet_hashes;
mod parquet_metadata;
mod parquet_pages;
mod parquet_types;
mod partitions;
mod pipeline;
mod records;
mod row_digest;
mod serial_dates;
mod shell_output;
mod source;
mod stream;
mod text;
mod titles;
mod totals;

pub use directory::{DirectoryListing, list_directory};
pub use error::{InputError, Location};
pub use feed::FeedInput;
pub use file_set::FileSet;
pub use inference::{SchemaProposal, propose_schema};
pub use load::{CheckedFile, Loader};
pub use messages::MessageParser;
pub use options::{
    DateOrder, EmptyRows, EpochUnit, Format, QuotedEmpty, ReadOptions, ReaderVersion, ShellLines,
};
pub use pipeline::{Batch, Batches, SkippedLine};
pub use source::{Source, read_file};
