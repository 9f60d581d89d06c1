//! The steps of an audit that concern a whole generation: its trees, and the sum of its fingerprints.
//!
//! One fingerprint could test a guess about the rows. So a prover opens it only to a possible signer
//! of the generation, which may read those rows, and which reveals only the blinder of the difference over all of them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::Commitment;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{
    GenerationId, LaneId, SegmentInterval, Table, TableId, UnitId, ViewId,
};
use tallyhouse_materializer::{PreparedView, generations::Directory};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_query_prover::FingerprintOpening;
use tallyhouse_rpc::{
    Router, Rpc, RpcError,
    messages::audit::{
        CompareFingerprints, DiscloseShards, FingerprintComparison, ViewAuditRequest,
    },
};
use tallyhouse_runtime::build_lru_cache;
use tallyhouse_verifier::verify_shard_trees;
use tallyhouse_views::{KeyRange, RowFilter};

use crate::service::QueryService;

const MAX_STORED_FINGERPRINTS: u64 = 8_192;
const MAX_CONCURRENT_CALLS: usize = 64;
/// The time that a prover has to open a fingerprint, before any comparison has failed.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_DOUBLINGS: u32 = 5;

/// The openings of the fingerprints that this node has proved.
pub type Fingerprints = Cache<FingerprintId, FingerprintOpening>;

/// As a call, it asks the prover for the opening. Only the possible signers of the unit's generation may.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FingerprintId {
    pub table: TableId,
    pub view: ViewId,
    pub unit: UnitId,
    pub challenge: Option<Digest>,
    pub commitment: Commitment,
}

impl Rpc for FingerprintId {
    const METHOD: &'static str = "/tallyhouse.v1.Query/OpenFingerprint";
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<FingerprintOpening>;
}

pub fn create_fingerprint_cache() -> Fingerprints {
    build_lru_cache(MAX_STORED_FINGERPRINTS)
}

/// Returns the encoded covers of the whole trees with at most `key_count` keys.
fn disclose_trees(
    table: &Table,
    view: &PreparedView,
    directory: &Directory,
    key_count: u8,
) -> Vec<u8> {
    let (filter, days) = (
        RowFilter::new(table, &Default::default(), &Expr::TRUE),
        Default::default(),
    );
    let filter = filter.for_view(view.layout.get_keys(), &days);
    codec::encode(&Vec::from_iter(
        (0..=key_count).map(|count| directory.prove_cover(&filter, count.into())),
    ))
}

/// Returns the generations of `view` that contain `unit`, a segment or a shard.
fn list_unit_generations(
    state: &State,
    table: TableId,
    view: ViewId,
    unit: UnitId,
) -> Vec<GenerationId> {
    let number = state.get_unit(table, unit).and_then(|unit| unit.number);
    let has_unit = |generation: &GenerationId| {
        unit.lane == LaneId::Generation(*generation)
            || number.is_some_and(|x| {
                generation
                    .segments
                    .contains(SegmentInterval::from_number(x))
            })
    };
    let generations = state.list_generations(table, view).iter().map(|x| x.id);
    generations.filter(has_unit).collect()
}

/// The nodes whose fingerprints a comparison over one generation accepts. A false opening lets its
/// prover test a guess about the unit, so it must be allowed to know those rows.
struct FingerprintProvers<'a> {
    state: &'a State,
    table: TableId,
    generation_readers: Vec<NodeId>,
}

impl<'a> FingerprintProvers<'a> {
    fn new(state: &'a State, table: TableId, generation: GenerationId) -> Result<Self, RpcError> {
        let mut generation_readers = state.list_generation_nodes(table, generation);
        if !state.is_run_generation(table, generation) {
            generation_readers.extend(state.list_coordinators(table)?);
        }
        Ok(Self {
            state,
            table,
            generation_readers,
        })
    }

    fn contains(&self, unit: UnitId, node: NodeId) -> bool {
        let segment = unit.get_segment(self.state.genesis().geometry(), self.table);
        self.generation_readers.contains(&node)
            || self.state.list_assigned_nodes(segment).contains(&node)
    }
}

impl QueryService {
    /// Refuses a fingerprint that no comparison would accept, so that the client asks another node. A
    /// node keeps its copy of a segment for some time after the segment has moved.
    pub(super) fn check_fingerprint_prover(
        &self,
        state: &State,
        message: &ViewAuditRequest,
    ) -> Result<(), RpcError> {
        let ViewAuditRequest {
            table, view, unit, ..
        } = *message;
        for generation in list_unit_generations(state, table, view, unit) {
            if !FingerprintProvers::new(state, table, generation)?.contains(unit, self.node) {
                return Err(RpcError::not_found(format!(
                    "{unit:?} is not assigned to node {}",
                    self.node
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn register_generation_audits(self: &Arc<Self>, router: &Router) {
        router.register_method(self, Self::disclose_shards);
        router.register_method(self, Self::commit_audit_witnesses);
        router.register_method(self, Self::open_fingerprint);
        router.register_method(self, Self::compare_fingerprints);
    }

    pub(super) fn find_audited_generation(
        &self,
        state: &State,
        table: &Table,
        message: &ViewAuditRequest,
    ) -> Result<(Arc<PreparedView>, Arc<Directory>), RpcError> {
        let view = self.materializer.find_view(state, table, message.view);
        let shard = self.materializer.find_shard(state, table.id, message.unit);
        let directory = shard
            .map(|x| x.0)
            .filter(|x| x.generation.id.view == message.view);
        view.zip(directory).ok_or_else(|| {
            RpcError::not_found(format!(
                "node {} lacks the generation of {:?}",
                self.node, message.unit
            ))
        })
    }

    /// Returns the key range that the requester derives for the shard of `message`.
    pub(super) fn find_shard_range(
        &self,
        state: &State,
        table: &Table,
        message: &ViewAuditRequest,
    ) -> Result<KeyRange, RpcError> {
        let (view, directory) = self.find_audited_generation(state, table, message)?;
        let (generation, trees) = (
            &directory.generation,
            disclose_trees(table, &view, &directory, message.key_count),
        );
        let shards = verify_shard_trees(
            table,
            &view.layout,
            generation,
            message.key_count.into(),
            &trees,
        );
        let mut ranges =
            (shards.map_err(RpcError::internal)?.into_iter()).zip(directory.list_units());
        (ranges.find_map(|((_, range), unit)| (unit.id == message.unit).then_some(range)))
            .ok_or_else(|| {
                RpcError::invalid(format!("the generation has no shard {:?}", message.unit))
            })
    }

    async fn disclose_shards(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        DiscloseShards(request): DiscloseShards,
    ) -> Result<Bytes, RpcError> {
        let (state, table) = self.admit_audit(&request).await?;
        let (view, directory) = self.find_audited_generation(&state, &table, &request.message)?;
        let disclose =
            move || disclose_trees(&table, &view, &directory, request.message.key_count).into();
        (tokio::task::spawn_blocking(disclose).await).map_err(RpcError::internal)
    }

    async fn open_fingerprint(
        self: Arc<Self>,
        peer: Option<NodeId>,
        id: FingerprintId,
    ) -> Result<Option<FingerprintOpening>, RpcError> {
        let state = &self.chain.get_fresh()?.state;
        let mut readers = list_unit_generations(state, id.table, id.view, id.unit)
            .into_iter()
            .flat_map(|x| state.list_generation_nodes(id.table, x));
        match readers.any(|node| Some(node) == peer) {
            true => Ok(self.fingerprints.get(&id)),
            false => Err(RpcError::denied(format!(
                "the caller may sign no generation of {:?}",
                id.unit
            ))),
        }
    }

    async fn compare_fingerprints(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        CompareFingerprints {
            request,
            fingerprints,
            failure_count,
        }: CompareFingerprints,
    ) -> Result<FingerprintComparison, RpcError> {
        let ((state, table), message) = (self.admit_audit(&request).await?, request.message);
        let (_, directory) = self.find_audited_generation(&state, &table, &message)?;
        let signers = state.list_generation_nodes(table.id, directory.generation.id);
        if !signers.contains(&self.node) {
            return Err(RpcError::not_found(format!(
                "node {} may not sign generation {}",
                self.node, directory.generation.id
            )));
        }
        let interval = directory.generation.id.segments;
        let segments =
            (interval.start..interval.end).filter_map(|x| state.get_numbered_segment(table.id, x));
        let units = Vec::from_iter(segments.chain(directory.list_units()).map(|unit| unit.id));
        if fingerprints.len() != units.len() {
            return Err(RpcError::invalid(format!(
                "the request has {} fingerprints, expected {}",
                fingerprints.len(),
                units.len()
            )));
        }
        let provers = FingerprintProvers::new(&state, table.id, directory.generation.id)?;
        let timeout = FIRST_TIMEOUT * (1 << failure_count.min(MAX_TIMEOUT_DOUBLINGS));
        let request_opening = |(unit, (prover, commitment)): (UnitId, _)| {
            let is_reader = provers.contains(unit, prover);
            let id = FingerprintId {
                table: table.id,
                view: message.view,
                unit,
                challenge: message.challenge,
                commitment,
            };
            let service = self.clone();
            async move {
                let opening = service
                    .pool
                    .call(is_reader.then_some(prover)?, &id, timeout)
                    .await
                    .ok()??;
                (opening.compute_commitment(&service.prover_key) == commitment).then_some(opening)
            }
        };
        let calls = Vec::from_iter(units.into_iter().zip(fingerprints).map(request_opening));
        let replies: Vec<_> = stream::iter(calls)
            .buffered(MAX_CONCURRENT_CALLS)
            .collect()
            .await;
        let Some(openings) = Option::<Vec<_>>::from_iter(replies.iter().copied()) else {
            let indexes = (0..replies.len()).filter(|index| replies[*index].is_none());
            return Ok(FingerprintComparison::Unopened(indexes.collect()));
        };
        let (segments, shards) = openings.split_at(interval.count_segments() as usize);
        let blinder = FingerprintOpening::subtract_totals(segments, shards).disclose_blinder();
        Ok(FingerprintComparison::Blinder(
            codec::encode(&blinder).into(),
        ))
    }
}
