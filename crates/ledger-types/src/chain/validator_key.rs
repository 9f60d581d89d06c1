//! Validators' BLS12-381 keys: public keys in G2 and signatures in G1.

use blst::{BLST_ERROR, min_sig};
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec;

/// The ciphersuites of the IETF proof-of-possession scheme, which commonware's `MinSig` uses.
pub const MESSAGE_CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_CIPHERSUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_NAMESPACE: &[u8] = b"tallyhouse/validator-key/v1";

/// A validator's secret key.
#[derive(Clone)]
pub struct ValidatorKey(min_sig::SecretKey);

/// A compressed public key with its proof of possession.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorPublicKey {
    #[serde(with = "serde_bytes")]
    pub key: [u8; 96],
    #[serde(with = "serde_bytes")]
    pub proof_of_possession: [u8; 48],
}

/// Returns the bytes that commonware hashes to the curve: the namespace with its length as a
/// LEB128 integer (postcard's encoding of a byte string), then the message.
pub(crate) fn prefix_namespace(namespace: &[u8], message: &[u8]) -> Vec<u8> {
    [codec::encode(namespace).as_slice(), message].concat()
}

impl ValidatorKey {
    /// Derives a key from 32 uniformly random bytes.
    #[expect(
        clippy::disallowed_methods,
        reason = "it fails only for a shorter seed"
    )]
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(min_sig::SecretKey::key_gen(&seed, &[]).expect("key_gen accepts 32 bytes"))
    }

    /// Returns the big-endian scalar, which is also the encoding of commonware's `Private`.
    pub fn to_scalar_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn compute_public_key(&self) -> ValidatorPublicKey {
        let key = self.0.sk_to_pk().compress();
        let message = prefix_namespace(POSSESSION_NAMESPACE, &key);
        let proof = self.0.sign(&message, POSSESSION_CIPHERSUITE, &[]);
        ValidatorPublicKey {
            key,
            proof_of_possession: proof.compress(),
        }
    }
}

impl ValidatorPublicKey {
    pub(crate) fn decompress_key(&self) -> Option<min_sig::PublicKey> {
        min_sig::PublicKey::uncompress(&self.key).ok()
    }

    /// Checks the proof, and that the key is a non-zero group element.
    pub(crate) fn verify_possession(&self) -> bool {
        let message = prefix_namespace(POSSESSION_NAMESPACE, &self.key);
        let proof = min_sig::Signature::uncompress(&self.proof_of_possession).ok();
        (proof.zip(self.decompress_key())).is_some_and(|(proof, key)| {
            proof.verify(true, &message, POSSESSION_CIPHERSUITE, &[], &key, true)
                == BLST_ERROR::BLST_SUCCESS
        })
    }
}
