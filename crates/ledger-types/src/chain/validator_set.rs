//! The validators of one consensus epoch.

use std::collections::BTreeSet;

use blst::min_sig;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Digest, Identity};

use crate::{GenesisError, Header, Membership, ValidatorPublicKey};

#[derive(Debug)]
pub struct ValidatorSet {
    network_id: Digest,
    /// The last header of the previous epoch.
    boundary: Option<Header>,
    /// In ascending order of cluster, as are the bits of a finalization's signers.
    validators: Vec<ValidatorInfo>,
    /// In the order of `validators`.
    decompressed_keys: Vec<min_sig::PublicKey>,
    max_faulty_clusters: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorInfo {
    pub cluster: ClusterId,
    /// The key of node 0, which authenticates the validator's connections.
    pub identity: Identity,
    pub validator_key: ValidatorPublicKey,
}

/// The difference between the validators of consecutive epochs. A new key is in both lists.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorUpdate {
    pub removed: Vec<ClusterId>,
    pub added: Vec<ValidatorInfo>,
}

/// Returns `n - (n - 1) / 3`, as in Simplex.
pub fn compute_quorum(validator_count: usize) -> usize {
    validator_count - validator_count.saturating_sub(1) / 3
}

impl ValidatorUpdate {
    /// Returns `None` if the lists have the same validators.
    pub fn compute(previous: &[ValidatorInfo], next: &[ValidatorInfo]) -> Option<Self> {
        let removed = previous.iter().filter(|x| !next.contains(x));
        let added = next.iter().filter(|x| !previous.contains(x));
        let update = Self {
            removed: removed.map(|x| x.cluster).collect(),
            added: added.cloned().collect(),
        };
        (update != Self::default()).then_some(update)
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/validator-update/v1", self)
    }
}

impl ValidatorSet {
    /// Returns the validators of epoch 0. It does not check the proofs of possession.
    pub(crate) fn new(network_id: Digest, membership: &Membership) -> Result<Self, GenesisError> {
        let (mut encoded_keys, validators) = (BTreeSet::new(), membership.list_validators());
        let decompress_key = |validator: &ValidatorInfo| {
            let cluster = validator.cluster;
            let reject = |reason| GenesisError::InvalidValidatorKey { cluster, reason };
            if !encoded_keys.insert(validator.validator_key.key) {
                return Err(reject("equals that of another cluster"));
            }
            (validator.validator_key.decompress_key()).ok_or(reject("is not a point of G2"))
        };
        Ok(Self {
            network_id,
            boundary: None,
            decompressed_keys: (validators.iter().map(decompress_key)).collect::<Result<_, _>>()?,
            validators,
            max_faulty_clusters: membership.max_faulty_clusters(),
        })
    }

    /// Returns the validators of the epoch after `boundary`, or `None` if a key is not a point.
    pub(crate) fn apply_update(&self, boundary: Header, update: &ValidatorUpdate) -> Option<Self> {
        let current = (self.validators.iter().cloned()).zip(self.decompressed_keys.iter().copied());
        let mut pairs = Vec::from_iter(current.filter(|x| !update.removed.contains(&x.0.cluster)));
        for validator in &update.added {
            pairs.push((validator.clone(), validator.validator_key.decompress_key()?));
        }
        pairs.sort_by_key(|(validator, _)| validator.cluster);
        let (validators, decompressed_keys) = pairs.into_iter().unzip();
        Some(Self {
            boundary: Some(boundary),
            validators,
            decompressed_keys,
            ..*self
        })
    }

    pub(crate) fn verify_possession(&self) -> Result<(), GenesisError> {
        match (self.validators.iter()).find(|x| !x.validator_key.verify_possession()) {
            Some(validator) => Err(GenesisError::InvalidValidatorKey {
                cluster: validator.cluster,
                reason: "has an invalid proof of possession",
            }),
            None => Ok(()),
        }
    }

    pub fn network_id(&self) -> &Digest {
        &self.network_id
    }

    /// Returns the namespace to construct the Simplex signing scheme with.
    pub fn get_consensus_namespace(&self) -> Vec<u8> {
        [b"tallyhouse/consensus/v1/".as_slice(), &self.network_id.0].concat()
    }

    /// The last header of the previous epoch, or `None` in epoch 0.
    pub fn boundary(&self) -> Option<&Header> {
        self.boundary.as_ref()
    }

    pub fn epoch(&self) -> u64 {
        self.boundary().map_or(0, Header::get_next_epoch)
    }

    /// Simplex counts the views of each epoch from 0. [`Header::view`] adds this number to them.
    pub fn view_offset(&self) -> u64 {
        self.boundary().map_or(0, |header| header.view)
    }

    /// `n`.
    pub fn cluster_count(&self) -> usize {
        self.validators.len()
    }

    /// `f`.
    pub fn max_faulty_clusters(&self) -> usize {
        self.max_faulty_clusters
    }

    /// The validators that a finalization needs.
    pub fn quorum(&self) -> usize {
        compute_quorum(self.cluster_count())
    }

    /// In ascending order.
    pub fn list_clusters(&self) -> impl Iterator<Item = ClusterId> {
        self.validators.iter().map(|validator| validator.cluster)
    }

    /// In ascending order of cluster.
    pub fn as_slice(&self) -> &[ValidatorInfo] {
        &self.validators
    }

    pub(crate) fn get_decompressed_key(&self, index: usize) -> Option<&min_sig::PublicKey> {
        self.decompressed_keys.get(index)
    }
}
