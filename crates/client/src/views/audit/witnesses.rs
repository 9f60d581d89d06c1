//! The commitments to the extremes that the provers of a generation name, which precede its challenge.
//!
//! Honest holders compute equal commitments, so any of them can prove the audit of a unit afterwards.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::UnitId;
use tallyhouse_primitives::{ClusterId, Digest, NodeId};
use tallyhouse_rpc::{RpcError, messages::audit::CommitAuditWitnesses};
use tallyhouse_verifier::UnitAudit;

use super::{AuditedState, Auditor, CallKind, convert_error};
use crate::ClientError;

#[derive(Default)]
pub(super) struct Witnesses {
    /// The indexes count the segments by number, and then the shards.
    pub commitments: BTreeMap<usize, Vec<Commitment>>,
    /// The number of further clusters that must return equal commitments.
    confirmation_count: usize,
}

impl Witnesses {
    /// False commitments make the audit of a right view fail. If they may all come from faulty clusters,
    /// discards them, requires one more cluster to agree on the next ones, and returns `true`.
    pub fn require_confirmation(&mut self, max_faulty_clusters: usize) -> bool {
        let is_unconfirmed =
            !self.commitments.is_empty() && self.confirmation_count < max_faulty_clusters;
        if is_unconfirmed {
            self.commitments.clear();
            self.confirmation_count += 1;
        }
        is_unconfirmed
    }

    /// Keeps the commitments among `results`, and returns the first error.
    pub fn add_results(
        &mut self,
        results: impl Iterator<Item = (usize, Result<Option<Vec<Commitment>>, ClientError>)>,
    ) -> Result<(), ClientError> {
        let mut first_error = None;
        for (index, result) in results {
            match result {
                Ok(commitments) => self.commitments.extend(commitments.map(|x| (index, x))),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        first_error.map_or(Ok(()), Err)
    }
}

impl Auditor<'_> {
    /// Returns the commitments of `unit` on which enough clusters agree, or `None` as
    /// [`Self::audit_unit`] does.
    pub(super) async fn read_witness_commitments(
        &self,
        state: &Arc<AuditedState<'_>>,
        unit: UnitId,
        witnesses: &Witnesses,
        build_audit: impl Fn(&AuditedState) -> Option<UnitAudit> + Sync,
    ) -> Result<Option<Vec<Commitment>>, ClientError> {
        let latest_state = tokio::sync::Mutex::new(state.clone());
        let sources = Mutex::new(BTreeMap::<Digest, BTreeSet<ClusterId>>::new());
        let attempt = async |node: NodeId| {
            let state = self.refresh_state(&latest_state).await?;
            let Some(audit) = build_audit(&state) else {
                return Ok(None);
            };
            let request = self.sign_request(&state, node, unit, Some(Digest::default()));
            let commitments = self.call_node(node, &CommitAuditWitnesses(request)).await?;
            let (count, limit) = (commitments.len(), audit.count_max_witness_commitments());
            if count > limit {
                return Err(ClientError::verification(format!(
                    "node {node} returned {count} commitments to extremes, expected at most {limit}"
                )));
            }
            let digest = Digest::hash_value("tallyhouse/audit-witnesses/v5", &commitments);
            let mut sources = sources.lock();
            let clusters = sources.entry(digest).or_default();
            clusters.insert(node.cluster);
            match clusters.len() > witnesses.confirmation_count {
                true => Ok(Some(commitments)),
                false => Err(convert_error(RpcError::not_found(format!(
                    "fewer than {} clusters have returned equal commitments to the extremes of {unit:?}",
                    witnesses.confirmation_count + 1
                )))),
            }
        };
        (self.call_any_node(CallKind::Witnesses, &BTreeSet::new(), attempt)).await
    }
}
