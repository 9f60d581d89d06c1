//! Query coordination and piece proving.
//!
//! A client sends a signed plan to a coordinator. The coordinator checks the grant (`admission`),
//! and plans a tree of proofs over the table's units (`coordinator`). Nodes that hold the rows prove
//! its pieces and merges (`worker`) from the cheapest views (`sources`). The `scheduler` decides where
//! and when.

mod admission;
mod audit;
mod billing;
mod cache;
mod coordinator;
mod credit_account;
mod forwarding;
mod layout_checks;
mod memory;
pub mod messages;
mod metrics;
mod misbehavior;
mod noise;
mod precomputation;
mod result;
mod scheduler;
mod service;
mod sources;
mod statements;
mod units;
mod worker;

pub use noise::NoiseSecrets;
pub use scheduler::JointProving;
pub use service::start_service;

/// The name of the noise secrets in a node's data directory.
pub const NOISE_DIRECTORY: &str = "noise";
