//! Verification of Simplex finalizations without the consensus library.

use blst::{BLST_ERROR, min_sig};
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Digest, codec};

use super::validator_key::{MESSAGE_CIPHERSUITE, prefix_namespace};
use crate::{FORMAT_VERSION, Genesis, Header};

/// The limit on [`CertifiedHeader::descendants`].
pub const MAX_DESCENDANT_HEADERS: usize = 1_024;

/// The validator set is fixed, so consensus has one epoch.
const CONSENSUS_EPOCH: u64 = 0;

/// A quorum's aggregate signature on `Finalize(epoch 0, view, parent_view, header digest)`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    pub view: u64,
    pub parent_view: u64,
    /// Bit `c % 8` of byte `c / 8` is set if the validator of cluster `c` signed.
    #[serde(with = "serde_bytes")]
    pub signers: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub signature: [u8; 48],
}

/// A header with the evidence that it is final.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedHeader {
    pub header: Header,
    /// Empty if `header` has its own finalization. Otherwise the headers that follow it, in
    /// ascending height, up to the one that `finalization` signs.
    pub descendants: Vec<Header>,
    pub finalization: Finalization,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error(
        "the network runs format version {0}, expected at most {FORMAT_VERSION}; install a newer release"
    )]
    UnsupportedVersion(u16),
    #[error("the finalization has {actual} signers, expected at least {expected}")]
    BelowQuorum { expected: usize, actual: usize },
    #[error("the finalization's signer bitmap does not match the {0} clusters of the network")]
    InvalidSigners(usize),
    #[error("the finalization's signature on header {0} is invalid")]
    InvalidSignature(Digest),
    #[error(
        "the certificate has {0} descendant headers, expected at most {MAX_DESCENDANT_HEADERS}"
    )]
    TooManyDescendants(usize),
    #[error("a descendant header names parent {actual}, expected {expected}")]
    WrongParent { expected: Digest, actual: Digest },
}

impl Finalization {
    /// Builds a finalization from its parts. Signers that `genesis` does not list are omitted.
    pub fn new(
        genesis: &Genesis,
        view: u64,
        parent_view: u64,
        signing_clusters: impl IntoIterator<Item = ClusterId>,
        signature: [u8; 48],
    ) -> Self {
        let mut signers = vec![0; genesis.validators().cluster_count().div_ceil(8)];
        for ClusterId(cluster) in signing_clusters {
            if let Some(byte) = signers.get_mut(usize::from(cluster / 8)) {
                *byte |= 1 << (cluster % 8);
            }
        }
        Self {
            view,
            parent_view,
            signers,
            signature,
        }
    }

    /// Returns the signing clusters in ascending order.
    pub fn list_signers(&self) -> impl Iterator<Item = ClusterId> {
        let bits = self
            .signers
            .iter()
            .flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1));
        (0..=u16::MAX)
            .zip(bits)
            .filter(|(_, bit)| *bit == 1)
            .map(|(index, _)| ClusterId(index))
    }

    /// Returns the bytes that each validator signs. commonware encodes the three integers as
    /// LEB128, as postcard does.
    pub fn build_message(&self, genesis: &Genesis, header_digest: &Digest) -> Vec<u8> {
        let namespace = [genesis.get_consensus_namespace().as_slice(), b"_FINALIZE"].concat();
        let proposal = (CONSENSUS_EPOCH, self.view, self.parent_view, header_digest);
        prefix_namespace(&namespace, &codec::encode(&proposal))
    }

    /// Checks that a quorum of the validators of `genesis` finalized `header_digest`.
    pub fn verify(
        &self,
        genesis: &Genesis,
        header_digest: &Digest,
    ) -> Result<(), CertificateError> {
        let validators = genesis.validators();
        let invalid_signers = CertificateError::InvalidSigners(validators.cluster_count());
        if self.signers.len() != validators.cluster_count().div_ceil(8) {
            return Err(invalid_signers);
        }
        let keys = self
            .list_signers()
            .map(|cluster| validators.as_slice().get(usize::from(cluster.0)))
            .map(|validator| Some(&validator?.decompressed_key))
            .collect::<Option<Vec<_>>>()
            .ok_or(invalid_signers)?;
        if keys.len() < validators.quorum() {
            return Err(CertificateError::BelowQuorum {
                expected: validators.quorum(),
                actual: keys.len(),
            });
        }
        let message = self.build_message(genesis, header_digest);
        match min_sig::Signature::uncompress(&self.signature).map(|signature| {
            signature.fast_aggregate_verify(true, &message, MESSAGE_CIPHERSUITE, &keys)
        }) {
            Ok(BLST_ERROR::BLST_SUCCESS) => Ok(()),
            _ => Err(CertificateError::InvalidSignature(*header_digest)),
        }
    }
}

impl CertifiedHeader {
    /// Checks that the header is final on the network of `genesis`, and returns it.
    ///
    /// # Soundness
    ///
    /// The caller checks the header's age, and that it is not older than one seen before.
    pub fn verify(&self, genesis: &Genesis) -> Result<&Header, CertificateError> {
        if self.descendants.len() > MAX_DESCENDANT_HEADERS {
            return Err(CertificateError::TooManyDescendants(self.descendants.len()));
        }
        let mut digest = self.header.compute_digest();
        for descendant in &self.descendants {
            if descendant.parent != digest {
                return Err(CertificateError::WrongParent {
                    expected: digest,
                    actual: descendant.parent,
                });
            }
            digest = descendant.compute_digest();
        }
        self.finalization.verify(genesis, &digest)?;
        if self.header.version > genesis.supported_version() {
            return Err(CertificateError::UnsupportedVersion(self.header.version));
        }
        Ok(&self.header)
    }
}
