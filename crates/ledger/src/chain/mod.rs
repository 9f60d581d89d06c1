//! Headers, blocks and the quorum's signatures on them.

mod block;
mod finalization;
mod validator_key;

pub use block::{Block, BlockContext, BlockError, Header, MAX_BLOCK_BYTES, MAX_BLOCK_RECORDS};
pub use finalization::{CertificateError, CertifiedHeader, Finalization, MAX_DESCENDANT_HEADERS};
#[cfg(feature = "testing")]
pub(crate) use validator_key::MESSAGE_CIPHERSUITE;
pub use validator_key::{ValidatorKey, ValidatorPublicKey};
