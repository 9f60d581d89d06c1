//! The start of checkpoints, and the record of who has backed them up.

use tallyhouse_ledger_types::{CHECKPOINT_INTERVAL_MS, Checkpoint, Rejection, StateReader};
use tallyhouse_primitives::{Identity, NodeId};

use super::Executor;
use crate::state::entry::Checkpoints;

/// Three days of backups every two hours.
const MAX_CHECKPOINT_COUNT: usize = 36;

impl Executor {
    fn find_signing_node(&self, signer: Identity) -> Result<NodeId, Rejection> {
        (self.state.membership().find_node(&signer)).ok_or_else(|| {
            Rejection::InvalidInput(format!("the key {signer} is not that of a node"))
        })
    }

    /// A recent checkpoint is replaced only once `n - f` clusters have attested it, so faulty nodes cannot
    /// make the honest ones back up different states.
    pub(super) fn start_checkpoint(&mut self, signer: Identity) -> Result<(), Rejection> {
        self.find_signing_node(signer)?;
        let membership = self.state.membership();
        let mut checkpoints = self.state.list_checkpoints().to_vec();
        if let Some(latest) = checkpoints.last()
            && latest.is_recent(&self.genesis, self.timestamp_ms)
        {
            let actual = latest.count_attesting_clusters(membership.list_nodes().map(|x| x.0));
            let expected = (membership.list_voting_clusters().count())
                .saturating_sub(membership.max_faulty_clusters());
            if actual < expected {
                let remaining_ms = latest.timestamp_ms + CHECKPOINT_INTERVAL_MS - self.timestamp_ms;
                return Err(Rejection::InvalidInput(format!(
                    "{actual} clusters have backed up the checkpoint at height {}; the next can start once \
                     {expected} have, or in {} minutes",
                    latest.height,
                    remaining_ms.div_ceil(60_000),
                )));
            }
        }
        checkpoints.push(Checkpoint {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            attesting_nodes: Default::default(),
        });
        checkpoints.drain(..checkpoints.len().saturating_sub(MAX_CHECKPOINT_COUNT));
        self.state.put::<Checkpoints>((), (), checkpoints);
        Ok(())
    }

    pub(super) fn attest_checkpoint(
        &mut self,
        signer: Identity,
        height: u64,
    ) -> Result<(), Rejection> {
        let node = self.find_signing_node(signer)?;
        let mut checkpoints = self.state.list_checkpoints().to_vec();
        // The state of this block is not final yet.
        let checkpoint = (checkpoints.iter_mut())
            .find(|x| x.height == height && height < self.height)
            .ok_or_else(|| {
                Rejection::InvalidInput(format!("the state has no checkpoint at height {height}"))
            })?;
        checkpoint.attesting_nodes.insert(node);
        self.state.put::<Checkpoints>((), (), checkpoints);
        Ok(())
    }
}
