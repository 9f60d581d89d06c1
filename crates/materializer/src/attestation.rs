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
    Certificate, Record, State, StateReader, TableId, Unit, UnitId, ViewBackfill, ViewId,
};
use tallyhouse_primitives::{Digest, Level, NodeId, Signature};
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
/// A collector that lacks signatures asks again after half the time that it has already waited, up
/// to this. The slowest holder of a backfill can be minutes behind, and collects by itself.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_VIEWS_PER_ROUND: usize = 128;

/// Some views of one unit, in order of id.
type ViewKey = (TableId, UnitId, Vec<ViewId>);

/// Returns for each key the node's signature on a [`ViewBackfill`] of exactly those views, if the
/// node has derived them.
#[derive(Serialize, Deserialize)]
pub struct SignViews(pub Vec<ViewKey>);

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
    retry_delay: Duration,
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
        let sign_views = |key: &ViewKey| {
            let (message, _) = self.build_backfill(state, key)?;
            Some((self.context.key).sign_detached(state.genesis().network_id(), &message))
        };
        Ok(keys.iter().map(sign_views).collect())
    }

    /// Returns what this node derived for `key`, and when it finished.
    fn build_backfill(&self, state: &State, key: &ViewKey) -> Option<(ViewBackfill, Instant)> {
        let (table, unit) = (state.get_table(key.0)?, state.get_unit(key.0, key.1)?);
        let mut views = self.list_views(state, &table);
        views.retain(|view| key.2.contains(&view.id));
        let outcomes = views.iter().map(|view| self.find_attestation(unit, view));
        let (views, times): (_, Vec<_>) = outcomes.collect::<Option<_>>()?;
        let message = ViewBackfill {
            table: table.id,
            unit: unit.id,
            views,
        };
        Some((message, times.into_iter().max()?))
    }

    pub(crate) async fn attest_views(self: Arc<Self>, mut views: LocalViews) {
        let mut retry_times = HashMap::<ViewKey, Instant>::new();
        loop {
            let lacks_attestation =
                |views: &Arc<[LocalView]>| !views.iter().all(LocalView::is_attested);
            let Ok(candidates) = views.wait_for(lacks_attestation).await.map(|x| x.clone()) else {
                return;
            };
            retry_times.retain(|_, time| *time > Instant::now());
            let block = self.context.chain.get_latest();
            let drafts = list_batches(&block.state, &candidates)
                .filter(|key| !retry_times.contains_key(key))
                .filter_map(|key| self.begin_draft(&block.state, key))
                .take(MAX_VIEWS_PER_ROUND);
            let drafts = Vec::from_iter(drafts);
            for draft in &drafts {
                retry_times.insert(draft.key.clone(), Instant::now() + draft.retry_delay);
            }
            for key in self.submit_certificates(drafts).await {
                retry_times.insert(key, Instant::now() + RESUBMIT_DELAY);
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    /// Returns a draft if it is this node's turn to collect the signatures for `key`.
    fn begin_draft(&self, state: &State, key: ViewKey) -> Option<Draft> {
        let (message, derived_at) = self.build_backfill(state, &key)?;
        let segment = (message.unit).get_segment(state.genesis().geometry(), message.table);
        let mut signers = state.list_assigned_nodes(segment);
        // The other replicas may lack the rows, so they must not delay the holders' turns.
        signers[..state.get_holders(segment)?.nodes.len()].sort_by_cached_key(|node| {
            Digest::hash_value("tallyhouse/view-collector/v1", &(segment, node))
        });
        let rank = signers.iter().position(|node| *node == self.context.node)?;
        (derived_at.elapsed() >= RANK_DELAY * rank as u32).then(|| Draft {
            key,
            signers,
            retry_delay: MAX_RETRY_DELAY.min(derived_at.elapsed() / 2),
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
                    .extend([(index, draft.key.clone())]);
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
                    submitted.push(key.clone());
                }
            }
        }
        submitted
    }
}

fn lacks_view(unit: &Unit, view: ViewId) -> bool {
    unit.views
        .iter()
        .all(|attestation| attestation.view != view)
}

impl LocalView {
    pub fn is_attested(&self) -> bool {
        !lacks_view(&self.unit, self.view.id)
    }
}

/// Returns the records that `state` lacks. Validators check `f + 2` signatures for each, so a block
/// takes one for its materialized views and one for its indexes. A segment takes seconds to derive,
/// so each of its views is attested as soon as it is ready.
fn list_batches(state: &State, views: &[LocalView]) -> impl Iterator<Item = ViewKey> {
    let mut batches = BTreeMap::<_, Vec<ViewId>>::new();
    for local in views.iter().filter(|local| !local.is_attested()) {
        let (unit, view) = (local.unit.id, local.view.id);
        if state
            .get_unit(local.table, unit)
            .is_some_and(|x| lacks_view(x, view))
        {
            let is_index = local.view.layout.get_rollup().is_none();
            let own_batch = (unit.level == Level::Segment).then_some(view);
            batches
                .entry((local.table, unit, is_index, own_batch))
                .or_default()
                .push(view);
        }
    }
    (batches.into_iter()).map(|((table, unit, ..), views)| (table, unit, views))
}
