//! Tests of the ledger through its public API.

mod allowances;
mod chain;
mod fixture;
mod lanes;
mod payments;
mod proofs;
mod random_history;
mod transactions;
