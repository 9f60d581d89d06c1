//! Tests of the ledger through its public API.

mod allowances;
mod chain;
mod column_bounds;
mod fixture;
<<<<<<< HEAD
mod format_1_texts;
mod grant_work;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
=======
mod generations;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
mod lanes;
mod liveness_work;
mod manifest_forgeries;
mod migration_work;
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
