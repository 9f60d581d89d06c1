//! Query coordination and piece proving.
//!
//! A client sends a signed plan to a coordinator. The coordinator checks the grant (`admission`),
//! cuts the table's units into pieces (`partition`, `planning`), has each proved by a node that holds its rows
//! (`dispatch`, `worker`) from the cheapest views (`sources`), and proves their merge (`coordinator`). All proving is queued by `scheduler`.

mod admission;
mod billing;
mod cache;
mod coordinator;
mod credit_account;
mod dispatch;
mod forwarding;
mod memory;
pub mod messages;
mod metrics;
mod misbehavior;
mod partition;
mod planning;
mod scheduler;
mod service;
mod sources;
mod texts;
mod worker;

pub use service::start_service;
