//! Deterministic simulations of the ledger, ingest, storage and repair together.

mod candidates;
mod fixture;
mod growth;
mod random;
mod read_replicas;
mod scenarios;
mod verification;
