//! Reads CSV, JSON Lines and Parquet as rows of a table, and loads them.

mod blocks;
mod columnar;
mod columns;
mod datetime;
mod delimited;
mod error;
mod inference;
mod json_lines;
mod load;
mod number;
mod options;
mod pipeline;
mod source;
mod stream;
mod text;

pub use error::{InputError, Location};
pub use inference::{SchemaProposal, propose_schema};
pub use load::{CheckedFile, Loader};
pub use options::{DateOrder, Format, ReadOptions};
pub use pipeline::{Batch, Batches};
pub use source::{Source, read_file};
