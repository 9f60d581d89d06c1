//! Deterministic simulations of the ledger, ingest, storage and repair together.

mod fixture;
mod random;
mod scenarios;
