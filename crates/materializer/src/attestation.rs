//! The collection of holders' signatures on view roots.
//!
//! The holders of a unit take turns by rank. Whichever is due asks the others for their signatures
//! on what they derived themselves, and submits a certificate once `f + 2` agree. No node keeps
//! state for another, so restarts and faulty holders only delay the certificate.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{
    Certificate, Record, State, StateReader, TableId, UnitId, ViewBackfill, ViewId,
};
use tallyhouse_primitives::{Digest, NodeId, Signature};
use tallyhouse_rpc::{Rpc, RpcError};

use crate::{
    Materializer,
    service::{LocalView, LocalViews},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// Each holder waits this much longer than the one ranked before it.
const RANK_DELAY: Duration = Duration::from_millis(700);
const RESUBMIT_DELAY: Duration = Duration::from_secs(3);
const MAX_VIEWS_PER_ROUND: usize = 128;

type ViewKey = (TableId, UnitId, ViewId);

/// Returns for each key the node's signature on a [`ViewBackfill`] of that view alone, if the node
/// has derived it.
#[derive(Serialize, Deserialize)]
pub(crate) struct SignViews(Vec<ViewKey>);

impl Rpc for SignViews {
    const METHOD: &'static str = "/tallyhouse.v1.Views/Sign";
    const MAX_CONCURRENT_REQUESTS: usize = 64;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Vec<Option<Signature>>;
}

/// A certificate whose signatures are being collected.
struct Draft {
    key: ViewKey,
    signers: Vec<NodeId>,
    certificate: Certificate<ViewBackfill>,
}

impl Materializer {
    pub(crate) async fn sign_views(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        SignViews(keys): SignViews,
    ) -> Result<Vec<Option<Signature>>, RpcError> {
        if keys.len() > MAX_VIEWS_PER_ROUND {
            return Err(RpcError::invalid(format!(
                "the request names {} views, expected at most {MAX_VIEWS_PER_ROUND}",
                keys.len()
            )));
        }
        let state = &self.context.chain.get_latest().state;
        let sign_view = |(table, unit, view): ViewKey| {
            let views = self.list_views(state, &state.get_table(table)?);
            let view = views.iter().find(|other| other.id == view)?;
            let (attestation, _) = self.find_attestation(state.get_unit(table, unit)?, view)?;
            let message = ViewBackfill {
                table,
                unit,
                views: vec![attestation],
            };
            Some((self.context.key).sign_detached(state.genesis().network_id(), &message))
        };
        Ok(keys.into_iter().map(sign_view).collect())
    }

    pub(crate) async fn attest_views(self: Arc<Self>, mut views: LocalViews) {
        let mut submission_times = HashMap::<ViewKey, Instant>::new();
        loop {
            let lacks_attestation = |views: &Arc<[LocalView]>| views.iter().any(is_unattested);
            let Ok(candidates) = views.wait_for(lacks_attestation).await.map(|x| x.clone()) else {
                return;
            };
            submission_times.retain(|_, time| time.elapsed() < RESUBMIT_DELAY);
            let block = self.context.chain.get_latest();
            let drafts = (candidates.iter().filter(|local| is_unattested(local)))
                .filter_map(|local| self.begin_draft(&block.state, local))
                .filter(|draft| !submission_times.contains_key(&draft.key))
                .take(MAX_VIEWS_PER_ROUND);
            for key in self.submit_certificates(drafts.collect()).await {
                submission_times.insert(key, Instant::now());
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    /// Returns a draft if `state` lacks the attestation and it is this node's turn to collect it.
    fn begin_draft(&self, state: &State, local: &LocalView) -> Option<Draft> {
        let (attestation, derived_at) = self.find_attestation(&local.unit, &local.view)?;
        let unit = state.get_unit(local.table, local.unit.id)?;
        if unit.views.iter().any(|other| other.view == local.view.id) {
            return None;
        }
        let segment = unit.id.get_segment(state.genesis().geometry(), local.table);
        let mut signers = state.list_replica_set(segment).ok()?;
        signers.extend(&state.get_holders(segment)?.nodes);
        signers.sort_by_cached_key(|node| {
            Digest::hash_value("tallyhouse/view-collector/v1", &(segment, node))
        });
        signers.dedup();
        let rank = signers.iter().position(|node| *node == self.context.node)?;
        let message = ViewBackfill {
            table: local.table,
            unit: unit.id,
            views: vec![attestation],
        };
        (derived_at.elapsed() >= RANK_DELAY * rank as u32).then(|| Draft {
            key: (local.table, unit.id, local.view.id),
            signers,
            certificate: Certificate {
                message,
                signatures: Vec::new(),
            },
        })
    }

    /// Asks every signer once, and returns the keys of the certificates that it submitted.
    async fn submit_certificates(self: &Arc<Self>, mut drafts: Vec<Draft>) -> Vec<ViewKey> {
        let mut requests = BTreeMap::<NodeId, (Vec<usize>, Vec<ViewKey>)>::new();
        for (index, draft) in drafts.iter().enumerate() {
            for signer in &draft.signers {
                requests
                    .entry(*signer)
                    .or_default()
                    .extend([(index, draft.key)]);
            }
        }
        let mut responses = FuturesUnordered::from_iter(requests.into_iter().map(
            |(node, (indexes, keys))| async move {
                let request = SignViews(keys);
                let response = match node == self.context.node {
                    true => self.clone().sign_views(None, request).await,
                    false => self.context.pool.call(node, &request, CALL_TIMEOUT).await,
                };
                (node, indexes, response.unwrap_or_default())
            },
        ));
        let (genesis, mut submitted) = (&self.context.genesis, Vec::new());
        while submitted.len() < drafts.len()
            && let Some((node, indexes, signatures)) = responses.next().await
        {
            for (index, signature) in indexes.into_iter().zip(signatures) {
                let Draft {
                    key, certificate, ..
                } = &mut drafts[index];
                let Certificate {
                    message,
                    signatures,
                } = certificate;
                let is_useful = |signature: &Signature| {
                    signatures.len() < genesis.append_quorum()
                        && signatures
                            .iter()
                            .all(|(other, _)| other.cluster != node.cluster)
                        && genesis
                            .verify_node_signature(node, message, signature)
                            .is_ok()
                };
                let Some(signature) = signature.filter(is_useful) else {
                    continue;
                };
                signatures.push((node, signature));
                if signatures.len() == genesis.append_quorum() {
                    let (chain, record) = (
                        self.context.chain.clone(),
                        Record::ViewBackfill(certificate.clone()),
                    );
                    // A submission that fails is repeated like one that is lost.
                    tokio::spawn(async move { chain.submit_record(record).await });
                    submitted.push(*key);
                }
            }
        }
        submitted
    }
}

fn is_unattested(local: &LocalView) -> bool {
    (local.unit.views.iter()).all(|attestation| attestation.view != local.view.id)
}
