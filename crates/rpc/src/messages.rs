//! The calls, one file per service.

pub mod audit;
pub mod chain;
pub mod credit;
pub mod health;
pub mod ingest;
pub mod membership;
pub mod mutation;
pub mod noise;
pub mod payment;
pub mod query;
pub mod state;
pub mod stream;
pub mod sync;
pub mod usage;
pub mod version;
