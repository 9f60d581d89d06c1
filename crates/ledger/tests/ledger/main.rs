//! Tests of the ledger through its public API.

#![allow(clippy::disallowed_types, reason = "it needs `LedgerRules`")]

mod allowances;
mod automatic_views;
mod chain;
mod checkpoints;
mod column_bounds;
mod epochs;
mod finished_loads;
mod fixture;
mod format_1_texts;
mod generations;
mod grant_work;
mod lanes;
mod liveness_work;
mod load_records;
mod manifest_forgeries;
mod membership;
mod membership_changes;
mod migration_work;
mod noise;
mod ownership;
mod payments;
mod proofs;
mod random_history;
mod rebalancing;
mod record_pruning;
mod rejections;
mod retention;
mod rewrites;
mod run_indexes;
mod runs;
mod source_marks;
mod state_memory;
mod transactions;
mod upgrades;
mod value_reservations;
mod work;
mod write_fences;
