//! The node process: configuration and service start-up.

mod backup;
mod config;
mod data_directory;
#[cfg(feature = "byzantine")]
mod faults;
mod key_copy;
mod metrics;
mod quotas;
mod services;
mod startup;

use tallyhouse_ledger_types::ValidatorKey;
use tallyhouse_primitives::{Digest, SigningKey};

pub use backup::{Backup, CopySummary, Manifest};
pub use config::NodeConfig;
#[cfg(feature = "byzantine")]
pub use faults::Faults;
pub use startup::{TestOptions, run_node};

/// Returns the BLS key with which the node `key` votes if it is a validator.
pub fn derive_validator_key(key: &SigningKey) -> ValidatorKey {
    ValidatorKey::from_seed(Digest::hash_bytes("tallyhouse/validator-seed/v1", &key.to_seed()).0)
}
