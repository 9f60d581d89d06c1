//! Reads CSV, JSON Lines and Parquet as rows of a table, without a network.

mod columns;
mod csv;
mod dataset;
mod error;
mod inference;
mod json_lines;
mod options;
mod parquet;
mod pipeline;
mod record_hash;
mod rejects;
mod source;
mod text;
mod totals;
mod values;

pub use columns::changes::{
    check_field_columns, describe_position_changes, list_earlier_names, list_shifted_columns,
};
pub use columns::mapping::{build_name_key, find_column};
pub use columns::name_symbols::{InputNames, list_symbols};
pub use dataset::directory::{DirectoryListing, list_directory};
pub use dataset::partitions::{PartitionKey, list_partition_keys};
pub use dataset::table_logs::check_table_logs;
pub use error::{InputError, Location, quote_text};
pub use inference::{SchemaProposal, propose_schema};
pub use json_lines::JsonParser;
pub use options::{
    DateOrder, EmptyRows, EpochUnit, Format, NullPartitions, QuotedEmpty, Quoting, ReadOptions,
    ShellLines,
};
pub use pipeline::{Batch, Batches, ParsedRows, RowNotes, SkippedLine};
pub use rejects::RejectedRow;
pub use source::{Pass, Source, read_file};
pub use totals::ColumnTotals;
pub use values::parser::ValueParser;
