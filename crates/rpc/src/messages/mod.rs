//! The calls, one file per service.

pub mod chain;
pub mod ingest;
pub mod query;
pub mod state;
pub mod sync;
