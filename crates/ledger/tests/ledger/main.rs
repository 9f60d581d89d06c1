//! Tests of the ledger through its public API.

mod allowances;
mod chain;
mod column_bounds;
mod fixture;
mod format_1_texts;
mod lanes;
mod manifest_forgeries;
mod payments;
mod proofs;
mod random_history;
mod rejections;
mod runs;
mod state_memory;
mod transactions;
mod upgrades;
mod value_reservations;
mod work;
