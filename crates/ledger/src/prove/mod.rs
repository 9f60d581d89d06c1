//! The construction of proofs about a state.

mod manifest;
mod state;

pub use manifest::StoredUnit;
