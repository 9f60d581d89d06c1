//! Tests of the ledger through its public API.

mod allowances;
mod chain;
mod column_bounds;
mod finished_loads;
mod fixture;
mod format_1_texts;
mod generations;
mod grant_work;
mod lanes;
mod liveness_work;
mod manifest_forgeries;
mod membership;
mod migration_work;
mod noise;
mod payments;
mod proofs;
mod random_history;
mod rejections;
mod retention;
mod run_indexes;
mod runs;
mod state_memory;
mod transactions;
mod upgrades;
mod value_reservations;
mod work;
