//! The maintenance of indexes and materialized views on the nodes that hold a table's rows.
//!
//! A node finds the units that lack views (`tracker`), and works through them (`queue`, `worker`).
//! Every holder of a full unit derives the same [`ViewData`] from it (`derive`, `grouping`, `sorting`,
//! `parts`), keeps it in a file (`store`), and signs its root. One of them submits the certificate
//! (`attestation`). One computes an index's commitments, and the others check them (`exchange`,
//! `commitments`). The views of many segments are merged into [`generations`]. All of it can be
//! recomputed, so no write or answer waits for it.

mod advice;
mod attestation;
mod audit;
mod catalog;
mod commitments;
mod cuboid_candidates;
mod data;
mod derive;
mod evaluation;
mod exchange;
pub mod generations;
mod grouping;
mod index_sums;
mod memory;
mod parts;
mod queue;
mod reading;
mod replacements;
mod row_list;
mod selection;
mod separators;
mod service;
mod slots;
#[cfg(test)]
mod slow_link;
mod sort_keys;
mod sorting;
mod store;
mod stream_rate;
mod task_memory;
mod tracker;
mod tree;
mod usage;
mod vectors;
mod worker;

pub use attestation::SignViews;
pub use catalog::{Demand, PreparedView};
pub use commitments::ViewCommitments;
pub use cuboid_candidates::RequiredColumns;
pub use data::{LoadedPart, ViewData};
pub use derive::{BlockView, Derivation};
pub use exchange::GetViewCommitments;
pub use grouping::{CellLimit, Cells, Cuboid, Grouping};
pub use reading::{Selection, ViewReader};
pub use selection::{UsableView, list_usable_views, list_usable_views_with};
pub use service::{Materializer, start_service};
pub use store::{ViewFile, ViewStore, compute_file_id};
pub use tree::PartTree;
