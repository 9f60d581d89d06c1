//! A table's noise key, which its first grant with noise needs.

use tallyhouse_plan::noise::NoiseKey;
use tallyhouse_primitives::Identity;

use super::Executor;
use crate::{Certificate, NoiseCommitment, Rejection, StateReader};

impl Executor {
    /// A table keeps its first key: under a second one, equal rows would get new draws.
    pub(super) fn set_noise_key(
        &mut self,
        signer: Identity,
        certificate: &Certificate<NoiseCommitment>,
        nonce: [u8; 32],
    ) -> Result<(), Rejection> {
        let NoiseCommitment { table, commitment } = certificate.message;
        let schema = &self.check_owner(signer, table)?.schema;
        if self.state.get_content(table)?.noise_key.is_some() {
            return Ok(());
        }
        certificate.verify(&self.genesis, self.state.membership())?;
        self.edit_content(table)?.noise_key = Some(NoiseKey { commitment, nonce });
        // A view with further sums has another layout, so it needs a new id.
        for view in self.state.list_views(table) {
            if let Some(definition) = view.definition.add_noise_inputs(schema) {
                self.drop_view(signer, table, &view.name)?;
                self.insert_view(signer, table, &view.name, &definition)?;
            }
        }
        Ok(())
    }
}
