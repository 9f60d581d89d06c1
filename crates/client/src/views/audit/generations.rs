//! The audit of one generation against the views of its segments.

use std::collections::BTreeMap;

use tallyhouse_commit::Commitment;
use tallyhouse_ledger::Generation;
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_rpc::messages::audit::{CompareFingerprints, DiscloseShards, FingerprintComparison};
use tallyhouse_verifier::{UnitAudit, verify_fingerprints, verify_shard_trees};
use tallyhouse_views::{KeyRange, ShardRoot};

use super::{AuditedState, HEDGE_DELAY, ProvedUnits};
use crate::{Client, ClientError};

pub struct GenerationAudit {
    pub generation: Generation,
    pub is_proved: bool,
    challenge: Digest,
    shards: Option<Vec<(ShardRoot, KeyRange)>>,
    /// With their provers. The indexes count the segments by number, and then the shards.
    fingerprints: BTreeMap<usize, (NodeId, Commitment)>,
}

impl GenerationAudit {
    pub fn new(generation: Generation) -> Self {
        Self {
            generation,
            is_proved: false,
            challenge: Digest(rand::random()),
            shards: None,
            fingerprints: BTreeMap::new(),
        }
    }
}

impl Client {
    /// Makes the next call of `audit`. A segment's proof is also the audit of its own view.
    pub(super) async fn advance_generation_audit(
        &self,
        state: &AuditedState<'_>,
        audit: &mut GenerationAudit,
        proved_units: &mut ProvedUnits,
    ) -> Result<(), ClientError> {
        let (session, id, challenge) = (self.session(), audit.generation.id, Some(audit.challenge));
        let geometry = session.genesis().geometry();
        let first_shard = id.get_shard_id(geometry, 0);
        let sign_request = |node| self.sign_audit_request(state, node, first_shard, challenge);
        let nodes = self.list_audit_nodes(state, first_shard);
        let Some(shards) = &audit.shards else {
            let attempt = async |node| {
                let trees = self
                    .call_auditor(state, node, &DiscloseShards(sign_request(node)))
                    .await?;
                verify_shard_trees(
                    &state.snapshot.table,
                    &state.layout,
                    &audit.generation,
                    state.key_count,
                    &trees,
                )
                .map_err(ClientError::verification)
            };
            audit.shards = Some(session.call_any(nodes, HEDGE_DELAY, attempt).await?);
            return Ok(());
        };

        let segment_count = id.segments.count_segments() as usize;
        if let Some(index) =
            (0..segment_count + shards.len()).find(|x| !audit.fingerprints.contains_key(x))
        {
            let (unit, unit_audit) = match index.checked_sub(segment_count).map(|x| shards[x]) {
                Some((shard, range)) => {
                    let shard_audit = UnitAudit {
                        shard_range: Some(range),
                        ..state.build_audit(geometry, Level::Segment, shard.root)
                    };
                    (id.get_shard_id(geometry, shard.index), shard_audit)
                }
                None => {
                    let number = id.segments.start + index as u32;
                    let unit = state.units.iter().find(|x| x.number == Some(number));
                    (unit.and_then(|unit| state.build_unit_audit(geometry, unit))).ok_or_else(
                        || ClientError::verification("one of its segments lacks the view"),
                    )?
                }
            };
            let root = unit_audit.attested_root;
            let (prover, fingerprint) = self
                .audit_unit(
                    state,
                    unit,
                    UnitAudit {
                        challenge,
                        ..unit_audit
                    },
                )
                .await?;
            audit
                .fingerprints
                .extend(fingerprint.map(|commitment| (index, (prover, commitment))));
            proved_units.insert((unit, root));
            return Ok(());
        }

        let (fingerprints, unopened) = (
            Vec::from_iter(audit.fingerprints.values().copied()),
            parking_lot::Mutex::new(Vec::new()),
        );
        let commitments = Vec::from_iter(fingerprints.iter().map(|(_, commitment)| *commitment));
        let attempt = async |node| {
            let request = CompareFingerprints {
                request: sign_request(node),
                fingerprints: fingerprints.clone(),
            };
            match self.call_auditor(state, node, &request).await? {
                FingerprintComparison::Blinder(blinder) => {
                    let (segments, shards) = commitments.split_at(segment_count);
                    verify_fingerprints(&self.caches.verifier_key, segments, shards, &blinder)
                        .map_err(ClientError::verification)
                }
                FingerprintComparison::Unopened(indexes) => {
                    let message = format!("node {node} cannot open {} fingerprints", indexes.len());
                    unopened.lock().extend(indexes);
                    Err(super::convert_error(tallyhouse_rpc::RpcError::not_found(
                        message,
                    )))
                }
            }
        };
        let result = session.call_any(nodes, HEDGE_DELAY, attempt).await;
        audit.is_proved = result.is_ok();
        // Other holders may prove them next time.
        for index in unopened.into_inner() {
            audit.fingerprints.remove(&index);
        }
        result
    }
}
