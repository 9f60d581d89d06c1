//! Headers, blocks and the quorum's signatures on them.

mod block;
mod epochs;
mod finalization;
mod restoration;
mod validator_key;
mod validator_set;

pub use block::{Block, BlockContext, BlockError, Header, MAX_BLOCK_BYTES, MAX_BLOCK_RECORDS};
pub use epochs::{EpochChange, EpochHistory};
pub use finalization::{CertificateError, CertifiedHeader, Finalization, MAX_DESCENDANT_HEADERS};
pub use restoration::Restoration;
pub use validator_key::{MESSAGE_CIPHERSUITE, ValidatorKey, ValidatorPublicKey};
pub use validator_set::{ValidatorInfo, ValidatorSet, ValidatorUpdate, compute_quorum};
