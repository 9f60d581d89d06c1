//! The maintenance of indexes and materialized views on the nodes that hold a table's rows.
//!
//! Every holder of a full unit derives the same [`ViewData`] from it (`derive`, `rows`), keeps it
//! in a file (`store`), and signs its root. One of them submits the certificate (`attestation`).
//! All of it can be recomputed, so nothing waits for it and nothing is transferred.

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
pub use service::{Materializer, start_service};
