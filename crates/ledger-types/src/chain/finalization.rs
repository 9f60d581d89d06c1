//! Verification of Simplex finalizations without the consensus library.

use blst::{BLST_ERROR, min_sig};
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Digest, codec};

use super::validator_key::{MESSAGE_CIPHERSUITE, prefix_namespace};
use crate::{EpochHistory, FORMAT_VERSION, Genesis, Header, ValidatorSet};

/// The limit on [`CertifiedHeader::descendants`].
pub const MAX_DESCENDANT_HEADERS: usize = 1_024;

/// A quorum's aggregate signature on `Finalize(epoch, view, parent_view, header digest)`. The views
/// are those of Simplex, without [`ValidatorSet::view_offset`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    pub view: u64,
    pub parent_view: u64,
    /// Bit `i % 8` of byte `i / 8` is set if the validator at index `i` of its set signed.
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
    #[error(
        "the header has epoch {epoch}, but the validators are known only up to epoch {known_epoch}"
    )]
    UnknownEpoch { epoch: u64, known_epoch: u64 },
    #[error(
        "the header is signed by the retired validators of epoch {epoch}, which ended at height {last_height}"
    )]
    EndedEpoch { epoch: u64, last_height: u64 },
    #[error(
        "the validators of epoch {0} have signed two different last headers; a quorum of their keys is compromised"
    )]
    ConflictingEpochs(u64),
    #[error("the validator update is not the one that the last header of epoch {0} names")]
    InvalidValidatorUpdate(u64),
}

impl Finalization {
    /// Builds a finalization from its parts. Signers that are not among `validators` are omitted.
    pub fn new(
        validators: &ValidatorSet,
        view: u64,
        parent_view: u64,
        signing_clusters: impl IntoIterator<Item = ClusterId>,
        signature: [u8; 48],
    ) -> Self {
        let mut signers = vec![0; validators.cluster_count().div_ceil(8)];
        for cluster in signing_clusters {
            if let Ok(index) = (validators.as_slice()).binary_search_by_key(&cluster, |x| x.cluster)
                && let Some(byte) = signers.get_mut(index / 8)
            {
                *byte |= 1 << (index % 8);
            }
        }
        Self {
            view,
            parent_view,
            signers,
            signature,
        }
    }

    /// Returns the indexes of the signers in their validator set, in ascending order.
    pub fn list_signer_indexes(&self) -> impl Iterator<Item = usize> {
        let bits = self
            .signers
            .iter()
            .flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1));
        (bits.enumerate()).filter_map(|(index, bit)| (bit == 1).then_some(index))
    }

    /// Returns the bytes that each validator signs. commonware encodes the three integers as
    /// LEB128, as postcard does.
    pub fn build_message(&self, validators: &ValidatorSet, header_digest: &Digest) -> Vec<u8> {
        let namespace = [
            validators.get_consensus_namespace().as_slice(),
            b"_FINALIZE",
        ]
        .concat();
        let proposal = (
            validators.epoch(),
            self.view,
            self.parent_view,
            header_digest,
        );
        prefix_namespace(&namespace, &codec::encode(&proposal))
    }

    /// Checks that a quorum of `validators` finalized `header_digest`.
    pub fn verify(
        &self,
        validators: &ValidatorSet,
        header_digest: &Digest,
    ) -> Result<(), CertificateError> {
        let invalid_signers = CertificateError::InvalidSigners(validators.cluster_count());
        if self.signers.len() != validators.cluster_count().div_ceil(8) {
            return Err(invalid_signers);
        }
        let keys = self
            .list_signer_indexes()
            .map(|index| validators.get_decompressed_key(index))
            .collect::<Option<Vec<_>>>()
            .ok_or(invalid_signers)?;
        if keys.len() < validators.quorum() {
            return Err(CertificateError::BelowQuorum {
                expected: validators.quorum(),
                actual: keys.len(),
            });
        }
        let message = self.build_message(validators, header_digest);
        match min_sig::Signature::uncompress(&self.signature).map(|signature| {
            signature.fast_aggregate_verify(true, &message, MESSAGE_CIPHERSUITE, &keys)
        }) {
            Ok(BLST_ERROR::BLST_SUCCESS) => Ok(()),
            _ => Err(CertificateError::InvalidSignature(*header_digest)),
        }
    }
}

impl CertifiedHeader {
    /// Runs [`EpochHistory::verify_header`] for a network whose validators have never changed.
    pub fn verify(&self, genesis: &Genesis) -> Result<&Header, CertificateError> {
        EpochHistory::new(genesis).verify_header(self)
    }

    pub(crate) fn verify_signature(
        &self,
        validators: &ValidatorSet,
    ) -> Result<(), CertificateError> {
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
        self.finalization.verify(validators, &digest)
    }
}
