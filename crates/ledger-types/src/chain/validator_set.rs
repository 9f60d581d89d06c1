//! The validators of one consensus epoch.

use std::collections::BTreeSet;

use blst::min_sig;
use tallyhouse_primitives::{ClusterId, Identity};

use crate::{GenesisError, Membership, ValidatorPublicKey};

#[derive(Debug)]
pub struct ValidatorSet {
    /// Indexed by [`ClusterId`], as is the signer bitmap of a finalization.
    validators: Vec<ValidatorInfo>,
    max_faulty_clusters: usize,
}

#[derive(Debug)]
pub struct ValidatorInfo {
    pub cluster: ClusterId,
    /// The key of node 0, which authenticates the validator's connections.
    pub identity: Identity,
    pub validator_key: ValidatorPublicKey,
    pub consensus_address: String,
    pub(crate) decompressed_key: min_sig::PublicKey,
}

impl ValidatorSet {
    /// Returns node 0 of every cluster. It does not check the proofs of possession.
    pub(crate) fn new(membership: &Membership) -> Result<Self, GenesisError> {
        let (mut encoded_keys, mut validators) = (BTreeSet::new(), Vec::new());
        for (cluster, entry) in membership.list_clusters().zip(&membership.clusters) {
            let reject = |reason| GenesisError::InvalidValidatorKey { cluster, reason };
            if !encoded_keys.insert(entry.validator_key.key) {
                return Err(reject("equals that of another cluster"));
            }
            let key = min_sig::PublicKey::uncompress(&entry.validator_key.key);
            validators.push(ValidatorInfo {
                cluster,
                identity: entry.nodes.first().ok_or(reject("has no node"))?.identity,
                validator_key: entry.validator_key.clone(),
                consensus_address: entry.consensus_address.clone(),
                decompressed_key: key.map_err(|_| reject("is not a point of G2"))?,
            });
        }
        Ok(Self {
            validators,
            max_faulty_clusters: membership.max_faulty_clusters(),
        })
    }

    pub(crate) fn verify_possession(&self) -> Result<(), GenesisError> {
        let mut validators = self.validators.iter();
        match validators.find(|x| !x.validator_key.verify_possession(&x.decompressed_key)) {
            Some(validator) => Err(GenesisError::InvalidValidatorKey {
                cluster: validator.cluster,
                reason: "has an invalid proof of possession",
            }),
            None => Ok(()),
        }
    }

    /// `n`.
    pub fn cluster_count(&self) -> usize {
        self.validators.len()
    }

    /// `f`.
    pub fn max_faulty_clusters(&self) -> usize {
        self.max_faulty_clusters
    }

    /// The validators that a finalization needs: `n - (n - 1) / 3`, as in Simplex.
    pub fn quorum(&self) -> usize {
        self.cluster_count() - (self.cluster_count() - 1) / 3
    }

    pub fn list_clusters(&self) -> impl Iterator<Item = ClusterId> + use<> {
        (0..self.cluster_count() as u16).map(ClusterId)
    }

    /// Indexed by [`ClusterId`].
    pub fn as_slice(&self) -> &[ValidatorInfo] {
        &self.validators
    }
}
