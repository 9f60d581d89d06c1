//! The start of a network from a checkpoint of another. See `journal/checkpoints.md`.
//!
//! The checkpoint's state gets a header that ends epoch 0. The genesis file certifies that header in place of
//! a finalization, and the checkpoint's validators sign epoch 1 under the new network id.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{
    Block, CertifiedHeader, EpochChange, Finalization, Header, ValidatorInfo, ValidatorSet,
    ValidatorUpdate,
};

/// What the genesis file of a restored network adds to the original one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// The network that signed `header`.
    pub previous_network_id: Digest,
    pub header: Header,
    /// Those of the state of `header`.
    pub validators: Vec<ValidatorInfo>,
    /// Gives each restoration of one checkpoint its own network id.
    pub nonce: [u8; 16],
}

impl Restoration {
    /// `initial` are the validators of the original genesis file.
    pub(crate) fn build_epoch_change(&self, initial: &ValidatorSet) -> EpochChange {
        let update = ValidatorUpdate::compute(initial.as_slice(), &self.validators);
        let update = update.unwrap_or_default();
        let header = Header {
            parent: *initial.network_id(),
            epoch: 0,
            validator_update: Some(update.compute_digest()),
            records_digest: Block::compute_records_digest(&[]),
            ..self.header
        };
        let boundary = CertifiedHeader {
            header,
            descendants: Vec::new(),
            finalization: Finalization::new(initial, header.view, header.parent_view, [], [0; 48]),
        };
        EpochChange { boundary, update }
    }
}
