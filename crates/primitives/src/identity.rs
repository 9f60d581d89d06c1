//! Ed25519 identities of users and nodes, and signed messages.

use std::{fmt, str::FromStr};

use ed25519_dalek::Signer;
use serde::{Deserialize, Serialize};

use crate::Digest;

/// An Ed25519 public key. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity(pub [u8; 32]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 64]);

#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {namespace} signature by {signer}")]
pub struct SignatureError {
    pub namespace: &'static str,
    pub signer: Identity,
}

/// A message type that can be signed.
pub trait Signable: Serialize {
    /// Unique to the type, and ends in its format version, as in `tallyhouse/batch/v1`.
    const NAMESPACE: &'static str;

    /// Returns the digest that a signature covers. `network` is the digest of the genesis file.
    fn compute_signing_digest(&self, network: &Digest) -> Digest {
        Digest::hash_value(Self::NAMESPACE, &(network, self))
    }
}

/// A message with a signature that has not necessarily been verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub message: T,
    pub signer: Identity,
    pub signature: Signature,
}

impl SigningKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed))
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn identity(&self) -> Identity {
        Identity(self.0.verifying_key().to_bytes())
    }

    pub fn sign_detached<T: Signable>(&self, network: &Digest, message: &T) -> Signature {
        Signature(
            self.0
                .sign(&message.compute_signing_digest(network).0)
                .to_bytes(),
        )
    }

    pub fn sign<T: Signable>(&self, network: &Digest, message: T) -> Signed<T> {
        let signature = self.sign_detached(network, &message);
        Signed {
            message,
            signer: self.identity(),
            signature,
        }
    }
}

impl Identity {
    pub fn verify_signature<T: Signable>(
        &self,
        network: &Digest,
        message: &T,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let digest = message.compute_signing_digest(network);
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        ed25519_dalek::VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(&digest.0, &signature))
            .map_err(|_| SignatureError {
                namespace: T::NAMESPACE,
                signer: *self,
            })
    }
}

impl<T: Signable> Signed<T> {
    pub fn verify_signature(&self, network: &Digest) -> Result<(), SignatureError> {
        self.signer
            .verify_signature(network, &self.message, &self.signature)
    }
}

impl FromStr for Identity {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({:?})", self.identity())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize)]
    struct Amount(u32);

    impl Signable for Amount {
        const NAMESPACE: &'static str = "tallyhouse/test-amount/v1";
    }

    #[test]
    fn signature_binds_network_and_message() {
        let network = Digest([1; 32]);
        let mut signed = SigningKey::from_seed([7; 32]).sign(&network, Amount(5));
        assert_eq!(signed.verify_signature(&network), Ok(()));
        assert!(signed.verify_signature(&Digest([2; 32])).is_err());
        signed.message = Amount(6);
        assert!(signed.verify_signature(&network).is_err());
    }

    /// The neutral point, as key and as nonce, satisfies the equation for every message.
    #[test]
    fn a_key_of_small_order_signs_nothing() {
        let (mut key, mut signature) = (Identity([0; 32]), Signature([0; 64]));
        (key.0[0], signature.0[0]) = (1, 1);
        let verdict = key.verify_signature(&Digest([1; 32]), &Amount(5), &signature);
        assert!(verdict.is_err());
    }
}
