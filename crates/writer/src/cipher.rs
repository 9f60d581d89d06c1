//! Encryption of what a writer stores about its sources in the public state.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use tallyhouse_primitives::Digest;

/// Equal plaintexts have equal ciphertexts. The algorithm tolerates its constant nonce.
pub(crate) struct DeterministicCipher(LessSafeKey);

impl DeterministicCipher {
    pub fn new(key: Digest) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &key.0).expect("the key has 32 bytes");
        Self(LessSafeKey::new(key))
    }

    /// Returns the ciphertext, followed by its tag.
    pub fn encrypt_bytes(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        (self
            .0
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes))
        .expect("the input is short");
        bytes
    }

    pub fn decrypt_bytes(&self, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let plaintext = self.0.open_in_place(nonce, Aad::empty(), &mut bytes);
        Some(plaintext.ok()?.to_vec())
    }
}
