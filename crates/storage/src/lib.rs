//! Durable storage of rows and their commitments.
//!
//! A [`Store`] holds immutable objects by digest. The signed state names each unit's object in
//! `Unit::content`, so a stored or downloaded copy is checked by hashing alone.
//!
//! - [`build_units`] turns appended rows into objects and commitments.
//! - [`Rewriter`] does so for the rows that a rewrite keeps.
//! - [`Store::open_unit`] reads a unit's vectors and opening hints for a prover.
//! - [`pack_rows`] and [`unpack_rows`] give writers' batches the same compact encoding.

mod append;
mod batch;
mod block_prefix;
mod claims;
mod disk;
mod error;
mod free_space;
mod index;
mod mapping;
#[cfg(feature = "testing")]
mod memory_disk;
mod mutation;
mod new_rows;
mod object;
mod packing;
mod reader;
mod rewrite;
mod row_tree;
mod spool;
mod store;
#[cfg(test)]
mod tests;

pub use append::{Append, BuiltUnits, build_units, compute_block_commitments, extend_open_units};
pub use batch::{
    MAX_BATCH_BYTES, clear_dropped_columns, get_max_batch_rows, get_max_packed_rows, pack_rows,
    pack_table_rows, remove_unused_texts, unpack_rows,
};
pub use block_prefix::BlockPrefix;
pub use disk::{Disk, Durability, FileContent, LocalDisk};
pub use error::{StorageError, is_resource_error};
pub use free_space::check_free_space;
pub use index::ObjectSummary;
#[cfg(feature = "testing")]
pub use memory_disk::MemoryDisk;
pub use mutation::{BatchRows, Mutation, count_rows_by_writer, list_writer_codes};
pub use new_rows::unpack_new_rows;
pub use object::{Object, ObjectMap, Origin};
pub use packing::{PackedVector, StoredVector, concatenate_vectors, find_bounds};
pub use reader::{
    UnitReader, UnitVector, WriterRun,
    gather::{RowSelection, gather_rows},
};
pub use rewrite::{RewriteInputs, Rewriter};
pub use row_tree::{RowLabel, RowProof, RowSearch, VerifiedRows};
pub use spool::Spool;
pub use store::Store;
