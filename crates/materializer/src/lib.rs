//! The maintenance of indexes and materialized views on the nodes that hold a table's rows.
//!
//! Every holder of a full unit derives the same [`ViewData`] from it (`derive`, `rows`), keeps it
//! in a file (`store`), and signs its root. One of them submits the certificate (`attestation`).
//! One holder of a segment computes an index's commitments, and the others check them
//! (`exchange`, `commitments`). All of it can be recomputed, so no write or answer waits for it.

mod attestation;
mod catalog;
mod commitments;
mod data;
mod derive;
mod exchange;
mod rows;
mod service;
mod store;

pub use attestation::SignViews;
pub use catalog::PreparedView;
pub use commitments::ViewCommitments;
pub use data::ViewData;
pub use derive::BlockView;
pub use exchange::GetViewCommitments;
pub use service::{Materializer, start_service};
