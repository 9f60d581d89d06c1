//! Domain-separated BLAKE3 digests.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes the encoding of `value`. `namespace` is unique to one use and ends in a format version.
    pub fn hash_value<T: Serialize + ?Sized>(namespace: &str, value: &T) -> Self {
        Self::hash_bytes(namespace, &codec::encode(value))
    }

    /// Hashes `bytes`. `namespace` is unique to one use and ends in a format version.
    pub fn hash_bytes(namespace: &str, bytes: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&(namespace.len() as u64).to_le_bytes());
        hasher.update(namespace.as_bytes());
        hasher.update(bytes);
        Self(hasher.finalize().into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}
