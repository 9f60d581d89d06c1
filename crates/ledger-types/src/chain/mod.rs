//! Headers, blocks and the quorum's signatures on them.

mod block;
mod finalization;
mod validator_key;
mod validator_set;

pub use block::{Block, BlockContext, BlockError, Header, MAX_BLOCK_BYTES, MAX_BLOCK_RECORDS};
pub use finalization::{CertificateError, CertifiedHeader, Finalization, MAX_DESCENDANT_HEADERS};
pub use validator_key::{MESSAGE_CIPHERSUITE, ValidatorKey, ValidatorPublicKey};
pub use validator_set::{ValidatorInfo, ValidatorSet};
