//! Domain-separated BLAKE3 digests.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes the encoding of `value`. `namespace` is unique to one use and ends in a format version.
    pub fn hash_value<T: Serialize + ?Sized>(namespace: &str, value: &T) -> Self {
        // Most values are a few digests, for which a growing buffer would cost more than the hash.
        let mut bytes = Vec::with_capacity(256);
        bytes.extend((namespace.len() as u64).to_le_bytes());
        bytes.extend(namespace.as_bytes());
        Self(blake3::hash(&codec::append_encoding(bytes, value)).into())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_has_the_digest_of_its_encoding() {
        for value in [0, 1, 5_000].map(|length| vec![300u16; length]) {
            let expected = Digest::hash_bytes("test/v1", &codec::encode(&value));
            assert_eq!(Digest::hash_value("test/v1", &value), expected);
        }
    }
}
