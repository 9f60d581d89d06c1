//! Following the validator sets from the genesis file.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    CertificateError, CertifiedHeader, Genesis, Header, Membership, ValidatorSet, ValidatorUpdate,
};

/// The evidence that the validators of one epoch have chosen those of the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochChange {
    /// The last header of the epoch that ends.
    pub boundary: CertifiedHeader,
    pub update: ValidatorUpdate,
}

/// The verified validator sets of consecutive epochs, from epoch 0.
#[derive(Debug, Clone)]
pub struct EpochHistory {
    supported_version: u16,
    /// Indexed by epoch.
    ended_epochs: Vec<(Arc<ValidatorSet>, Arc<EpochChange>)>,
    latest: Arc<ValidatorSet>,
    /// Whether the genesis file has the only header of epoch 0.
    is_restored: bool,
}

impl EpochHistory {
    pub fn new(genesis: &Genesis) -> Self {
        let (initial, start) = (genesis.validators(), genesis.restored_start());
        Self {
            supported_version: genesis.supported_version(),
            ended_epochs: Vec::from_iter(start.map(|x| (initial.clone(), x.change.clone()))),
            latest: start.map_or(initial, |x| &x.validators).clone(),
            is_restored: start.is_some(),
        }
    }

    fn verify_certificate(&self, certified: &CertifiedHeader) -> Result<(), CertificateError> {
        let epoch = certified.header.epoch;
        match self.get_ended_epoch(epoch) {
            Some((_, change)) if self.is_restored && epoch == 0 => {
                let last_height = change.boundary.header.height;
                (*certified == change.boundary)
                    .then_some(())
                    .ok_or(CertificateError::EndedEpoch { epoch, last_height })
            }
            _ => certified.verify_signature(self.get_validators(epoch)?),
        }
    }

    /// The validators of the newest known epoch.
    pub fn latest(&self) -> &Arc<ValidatorSet> {
        &self.latest
    }

    fn get_ended_epoch(&self, epoch: u64) -> Option<&(Arc<ValidatorSet>, Arc<EpochChange>)> {
        self.ended_epochs.get(usize::try_from(epoch).ok()?)
    }

    pub fn get_validators(&self, epoch: u64) -> Result<&Arc<ValidatorSet>, CertificateError> {
        let known_epoch = self.latest.epoch();
        match self.get_ended_epoch(epoch) {
            Some((validators, _)) => Ok(validators),
            None if epoch == known_epoch => Ok(&self.latest),
            None => Err(CertificateError::UnknownEpoch { epoch, known_epoch }),
        }
    }

    /// Returns the changes that end epochs 0, 1, and so on.
    pub fn list_changes(&self) -> impl Iterator<Item = &EpochChange> {
        self.ended_epochs.iter().map(|(_, change)| &**change)
    }

    /// Returns the change that `boundary` makes. `membership` is that of its state.
    pub fn derive_change(
        &self,
        boundary: CertifiedHeader,
        membership: &Membership,
    ) -> Result<EpochChange, CertificateError> {
        let previous = self.get_validators(boundary.header.epoch)?.as_slice();
        let update = ValidatorUpdate::compute(previous, &membership.list_validators());
        Ok(EpochChange {
            boundary,
            update: update.unwrap_or_default(),
        })
    }

    /// Verifies and appends `change`, unless it is known.
    pub fn add_change(&mut self, change: &EpochChange) -> Result<(), CertificateError> {
        let epoch = change.boundary.header.epoch;
        if self
            .get_ended_epoch(epoch)
            .is_some_and(|(_, known)| **known == *change)
        {
            return Ok(());
        }
        self.verify_certificate(&change.boundary)?;
        self.add_trusted_change(change)
    }

    /// As [`Self::add_change`].
    ///
    /// # Soundness
    ///
    /// The finalization of `change` has been verified before, on the same network.
    pub fn add_trusted_change(&mut self, change: &EpochChange) -> Result<(), CertificateError> {
        let header = change.boundary.header;
        let validators = self.get_validators(header.epoch)?;
        let invalid_update = CertificateError::InvalidValidatorUpdate(header.epoch);
        if header.validator_update != Some(change.update.compute_digest()) {
            return Err(invalid_update);
        }
        if header.epoch < self.latest.epoch() {
            return self.check_epoch_end(&header);
        }
        let next = (validators.apply_update(header, &change.update)).ok_or(invalid_update)?;
        let previous = std::mem::replace(&mut self.latest, Arc::new(next));
        self.ended_epochs.push((previous, Arc::new(change.clone())));
        Ok(())
    }

    /// Rejects a header that contradicts the known last header of its epoch.
    pub fn check_epoch_end(&self, header: &Header) -> Result<(), CertificateError> {
        let Some((_, change)) = self.get_ended_epoch(header.epoch) else {
            return Ok(());
        };
        let (epoch, last) = (header.epoch, &change.boundary.header);
        if header == last {
            Ok(())
        } else if header.is_epoch_boundary() {
            Err(CertificateError::ConflictingEpochs(epoch))
        } else if header.height >= last.height || header.timestamp_ms >= last.timestamp_ms {
            let last_height = last.height;
            Err(CertificateError::EndedEpoch { epoch, last_height })
        } else {
            Ok(())
        }
    }

    /// Checks that the validators of its epoch have finalized the header, and returns it.
    ///
    /// # Soundness
    ///
    /// The caller checks the header's age, and that it is not older than one seen before.
    pub fn verify_header<'a>(
        &self,
        certified: &'a CertifiedHeader,
    ) -> Result<&'a Header, CertificateError> {
        let header = &certified.header;
        self.verify_certificate(certified)?;
        self.check_epoch_end(header)?;
        if header.version > self.supported_version {
            return Err(CertificateError::UnsupportedVersion(header.version));
        }
        Ok(header)
    }
}
