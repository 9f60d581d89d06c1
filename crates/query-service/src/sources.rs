//! The choice, for each unit of a piece, between its own rows and the parts of a view.
//!
//! Only the nodes that store a unit know its separators, so the worker chooses. The coordinator
//! knows which views it may choose from, and names the piece by them in caches.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyhouse_circuit::PieceStatement;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Rejection, StateReader, Unit, ViewAttestation, ViewId};
use tallyhouse_materializer::{
    Demand, Selection, UsableView, ViewReader, ViewStore, list_usable_views_with,
};
use tallyhouse_plan::{CodeLimits, DaysByColumn, RowFacts};
use tallyhouse_primitives::{Digest, Geometry, Identity, Level};
use tallyhouse_query_prover::InputData;
use tallyhouse_rpc::RpcError;
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_verifier::{AnswerError, BoundView, CompiledQuery, Source};
use tallyhouse_views::Cover;

use crate::{
    admission::AdmittedQuery, service::QueryService, statements::list_unit_vectors,
    units::PieceUnits,
};

/// The share of its pages that a filter is assumed to select of a view that the node has for no unit.
const DEFAULT_SELECTIVITY: f64 = 1.0 / 16.0;
/// The blocks of a vector are unpacked, and then joined.
const INPUT_COPY_COUNT: u64 = 2;
/// The bytes of one row's inputs for which the estimate of a compact proof has room.
const COVERED_INPUT_ROW_BYTES: u64 = 32;

/// The views of a table that one requester's query may read.
pub struct UsableViews {
    query: CompiledQuery,
    files: Arc<ViewStore>,
    views: Vec<UsableView>,
    pub bound: BTreeMap<ViewId, BoundView>,
}

/// A worker's choice for one piece.
pub struct PieceSources {
    pub statement: PieceStatement,
    sources: Vec<Source>,
    /// One for each unit of the piece.
    views: Vec<Option<ChosenView>>,
}

pub struct ChosenView {
    selection: Selection,
    days: DaysByColumn,
}

impl PieceSources {
    /// The `sources` of the inputs of `statement` index `views`.
    pub fn new(
        statement: PieceStatement,
        sources: Vec<Source>,
        views: Vec<Option<ChosenView>>,
    ) -> Self {
        Self {
            statement,
            sources,
            views,
        }
    }

    /// Returns the vectors that are read from units without a view.
    pub fn list_unit_vectors(&self) -> BTreeSet<VectorIndex> {
        list_unit_vectors(&self.statement, &self.sources, |x| self.views[x].is_some())
    }
}

impl UsableViews {
    pub fn for_requester(
        service: &QueryService,
        state: &State,
        query: &CompiledQuery,
        requester: Identity,
    ) -> Self {
        let access = state.get_access(query.table().id, requester);
        let (materializer, check_layout) = (
            &service.materializer,
            service.layout_checks.bind_query(query),
        );
        let mut views = materializer.list_views(state, query.table());
        if query.get_part_id().is_none() {
            views.iter().for_each(|view| view.record_table_query());
        }
        views.extend(materializer.list_cuboid_candidates(state, query));
        let views = list_usable_views_with(views, query, access.as_ref(), check_layout);
        let mut bound = BTreeMap::new();
        for UsableView { view, .. } in &views {
            view.record_demand(Demand::Usable);
            bound.insert(view.id, query.bind_view(view.layout.clone()));
        }
        Self {
            query: query.clone(),
            files: materializer.files.clone(),
            views,
            bound,
        }
    }

    /// Records that the query will be proved, most likely from the first of the views that units have.
    pub fn record_best_view(&self) {
        if let Some(best) = self.views.iter().find(|x| !x.view.is_automatic()) {
            best.view.record_demand(Demand::Read);
        }
    }

    pub fn iter_views(&self) -> impl Iterator<Item = &UsableView> {
        self.views.iter()
    }

    /// Equal for the requesters of one plan that may see the same covers.
    pub fn compute_digest(&self) -> Digest {
        let views = Vec::from_iter(
            self.views
                .iter()
                .map(|x| (x.view.id, x.key_count, x.separator_rule)),
        );
        Digest::hash_value("tallyhouse/usable-views/v2", &views)
    }

    fn describe_unit(&self, unit: &Unit) -> RowFacts {
        (self.query.filter())
            .describe_unit(&self.query.list_column_days(unit.days, &unit.column_days))
    }

    fn list_candidates<'a>(
        &'a self,
        unit: &'a Unit,
        facts: &'a RowFacts,
    ) -> impl Iterator<Item = (&'a UsableView, ViewAttestation)> {
        let views = self.views.iter().filter(|view| view.serves_unit(facts));
        views.filter_map(|usable| Some((usable, usable.find_attestation(unit)?)))
    }

    /// Returns whether this node has the views of `unit` that queries choose. Otherwise it may prove
    /// far more rows than another node would.
    pub fn has_local_views(&self, unit: &Unit) -> bool {
        (self.list_candidates(unit, &self.describe_unit(unit))).all(|(usable, attestation)| {
            // Only nodes that had the blocks of a segment have its rows this early.
            attestation.view != usable.view.id
                || usable.view.get_demand() != Demand::Read && !unit.id.is_shard()
                || self.files.has_view(unit.content, &usable.view)
        })
    }

    /// Returns whether each cover is one that a worker may choose for its unit. Any other could show
    /// separators that the grant does not cover.
    pub fn are_candidates(&self, piece: &PieceUnits, covers: &[Option<Cover>]) -> bool {
        let is_candidate = |unit: &Unit, cover: &Cover| {
            (self.list_candidates(unit, &self.describe_unit(unit)))
                .any(|(view, _)| view.allows_cover(unit, cover))
        };
        (piece.units.iter().zip(covers))
            .all(|(unit, cover)| cover.as_ref().is_none_or(|x| is_candidate(unit, x)))
    }

    /// Returns [`PieceTask::cache_key`](crate::worker::PieceTask), given the digest of the statement
    /// without views. A plan that changes with the dictionaries is named by its `stable_plan_id`.
    pub fn compute_cache_key(
        &self,
        piece: &PieceUnits,
        statement_digest: Digest,
        stable_plan_id: Option<Digest>,
    ) -> Digest {
        let facts = Vec::from_iter(piece.units.iter().map(|x| self.describe_unit(x)));
        let mut candidates = Vec::new();
        for (index, (unit, facts)) in piece.units.iter().zip(&facts).enumerate() {
            let views = self.list_candidates(unit, facts);
            candidates.extend(
                views.map(|(view, root)| (index, root, view.key_count, view.separator_rule)),
            );
        }
        // Parts of any of the units can share a scan, which then spans the days between them.
        let expressions = (!candidates.is_empty()).then(|| {
            if let Some(id) = stable_plan_id {
                return (id, id);
            }
            let union = RowFacts::unite(&facts);
            let terms = self.query.circuit().compute_terms_digest(&union);
            (terms, self.query.filter().compute_digest(&union.days))
        });
        let unit_ids = Vec::from_iter(piece.units.iter().map(|unit| unit.content));
        let content = (statement_digest, unit_ids, candidates, expressions);
        Digest::hash_value("tallyhouse/piece-cache-key/v2", &content)
    }

    /// Estimates the rows that a worker will prove for `units`. It depends on the views that this
    /// node has, and may block on the disk.
    pub fn estimate_row_count(&self, geometry: Geometry, units: &[Arc<Unit>]) -> f64 {
        let page_rows = geometry.row_capacity(Level::Page) as f64;
        let estimate_rows = |unit: &Unit| {
            let facts = self.describe_unit(unit);
            if !self.query.filter().selects_unit(&facts.days) {
                return 0.0;
            }
            let mut least_count = f64::from(unit.row_count) / page_rows;
            for (usable, attestation) in self.list_candidates(unit, &facts) {
                let page_count = f64::from(attestation.page_count);
                let share = self.estimate_share(usable, unit, &facts, least_count / page_count);
                // An inherited view has a partial page in each block, and a block of raw rows.
                let extra_count =
                    2 * geometry.fanout() * usize::from(attestation.view != usable.view.id);
                let page_count =
                    usable.estimate_equivalent_pages(&facts, (share * page_count).ceil());
                least_count = least_count.min(page_count + extra_count as f64);
            }
            least_count * page_rows
        };
        units.iter().map(|x| estimate_rows(x)).sum()
    }

    /// Returns the share of a view's pages that the filter selects in `unit`, or else in a sample.
    /// Above `max_share` it may return 1.
    fn estimate_share(
        &self,
        usable: &UsableView,
        unit: &Unit,
        facts: &RowFacts,
        max_share: f64,
    ) -> f64 {
        let (view, geometry) = (&usable.view, self.query.circuit().geometry());
        let mut filter = (self.query.filter()).for_view(view.layout.get_keys(), &facts.days);
        let mut file = self.files.open_view(unit.content, view);
        if let (None, Some(sample)) = (&file, view.get_sample()) {
            filter = filter.for_sample(&self.describe_unit(&sample).days);
            file = self.files.open_view(sample.content, view);
        }
        let Some(file) = file.filter(|file| file.tree.count_pages() > 0) else {
            let first_key = usable.get_keys().first();
            return match first_key.is_some_and(|x| self.query.filter().restricts_column(x.column)) {
                true => DEFAULT_SELECTIVITY,
                false => 1.0,
            };
        };
        let page_count = file.tree.count_pages() as f64;
        let max_page_count = (max_share * page_count) as usize;
        let parts = (file.tree).select_parts(&filter, usable.key_count, max_page_count);
        parts.map_or(1.0, |parts| {
            parts.iter().flat_map(|x| x.list_pages(geometry)).count() as f64 / page_count
        })
    }

    fn choose_view(
        &self,
        reader: ViewReader,
        unit: &Unit,
        dictionaries: &Dictionaries,
    ) -> Option<ChosenView> {
        let facts = self.describe_unit(unit);
        let candidates = self.list_candidates(unit, &facts).map(|(view, _)| view);
        let selection =
            reader.choose_parts(unit, &facts, self.query.filter(), dictionaries, candidates)?;
        selection.usable.view.record_demand(Demand::Read);
        let days = facts.days;
        Some(ChosenView { selection, days })
    }

    /// Returns covers that open every vector that the query's statement may read.
    pub fn list_planning_covers(&self, views: &[Option<ChosenView>]) -> Vec<Option<Cover>> {
        let first_sum = self.query.circuit().layout.initial_vector_count() as VectorIndex;
        let is_read = |_, x| x >= first_sum || self.query.manifest_query().vectors.contains(&x);
        (views
            .iter()
            .map(|x| Some(self.prove_cover(x.as_ref()?, is_read))))
        .collect()
    }

    /// `is_read` receives an index into the parts of `chosen`, and selects the vectors to open.
    fn prove_cover(
        &self,
        ChosenView { selection, days }: &ChosenView,
        is_read: impl Fn(usize, VectorIndex) -> bool,
    ) -> Cover {
        let keys = selection.usable.view.layout.get_keys();
        selection.prove_cover(&self.query.filter().for_view(keys, days), is_read)
    }
}

impl QueryService {
    pub(crate) fn get_view_reader(&self) -> ViewReader<'_> {
        ViewReader {
            key: &self.prover_key,
            units: &self.store,
            files: &self.materializer.files,
        }
    }

    /// Chooses the cheapest source of each unit. Blocks on the disk.
    pub(crate) fn choose_views(
        &self,
        query: &AdmittedQuery,
        piece: &PieceUnits,
    ) -> Result<Vec<Option<ChosenView>>, RpcError> {
        let table = query.compiled.table().id;
        let dictionaries = query.block.state.get_dictionaries(table);
        let dictionaries = dictionaries.ok_or(Rejection::UnknownTable(table))?;
        let choose_view = |unit: &Arc<Unit>| {
            query
                .views
                .choose_view(self.get_view_reader(), unit, dictionaries)
        };
        Ok(piece.units.iter().map(choose_view).collect())
    }

    /// As [`Self::choose_views`], and builds the statement.
    pub(crate) fn choose_sources(
        &self,
        query: &AdmittedQuery,
        piece: &PieceUnits,
        code_limits: &CodeLimits,
    ) -> Result<PieceSources, RpcError> {
        let manifest_units = piece.project_units(query);
        let build_sources = |views: Vec<Option<ChosenView>>| {
            let covers = query.views.list_planning_covers(&views);
            let (statement, sources) =
                query.build_statement(&manifest_units, &covers, code_limits)?;
            Ok(PieceSources::new(statement, sources, views))
        };
        build_sources(self.choose_views(query, piece)?)
            .or_else(|error: AnswerError| {
                let statement = query.ticket.log_id;
                tracing::warn!(statement, %error, "proving a piece without its views");
                build_sources(piece.units.iter().map(|_| None).collect())
            })
            .map_err(|error| match error {
                AnswerError::UncoveredShard => {
                    RpcError::not_found(format!("node {} lacks a shard of the piece", self.node))
                }
                error => RpcError::invalid(error),
            })
    }

    /// Returns the memory of the units' own vectors that [`Self::with_inputs`] reads, beyond what the estimate
    /// of any proof has room for.
    pub(crate) fn estimate_input_bytes(
        &self,
        piece: &PieceUnits,
        chosen: &PieceSources,
    ) -> Result<u64, RpcError> {
        let (reader, mut byte_count) = (self.get_view_reader(), 0);
        for (index, (unit, view)) in piece.units.iter().zip(&chosen.views).enumerate() {
            let ids = chosen.statement.list_inputs().iter();
            let ids = ids.filter(|id| chosen.sources[id.unit].unit == index);
            let vectors = Vec::from_iter(ids.map(|id| id.vector));
            if view.is_none() && !vectors.is_empty() {
                let value_bytes = reader.count_value_bytes(unit.content, vectors);
                byte_count += (INPUT_COPY_COUNT * value_bytes.map_err(RpcError::unavailable)?)
                    .saturating_sub(COVERED_INPUT_ROW_BYTES * u64::from(unit.row_count));
            }
        }
        Ok(byte_count)
    }

    /// Calls `prove` with the inputs of the chosen statement. Also returns the cover of each unit.
    pub(crate) fn with_inputs<T>(
        &self,
        query: &AdmittedQuery,
        piece: &PieceUnits,
        chosen: &PieceSources,
        prove: impl FnOnce(&[InputData]) -> Result<T, RpcError>,
    ) -> Result<(T, Vec<Option<Cover>>), RpcError> {
        let row_count = chosen.statement.count_rows() as u64;
        self.materializer.record_scan(&query.compiled, row_count);
        let ids = chosen.statement.list_inputs().iter();
        let requests = Vec::from_iter(ids.map(|id| (chosen.sources[id.unit], id.vector)));
        let selections = chosen
            .views
            .iter()
            .map(|view| Some(&view.as_ref()?.selection));
        let units = Vec::from_iter(piece.units.iter().map(Arc::as_ref).zip(selections));
        let stored = self
            .get_view_reader()
            .read_inputs(&units, &requests)
            .map_err(RpcError::unavailable)?;
        let inputs = Vec::from_iter(stored.iter().map(|(vector, hint)| InputData {
            runs: vector.iter_runs().collect(),
            hint: hint.clone(),
        }));
        let reads =
            BTreeSet::from_iter(requests.iter().map(|(x, vector)| (x.unit, x.part, *vector)));
        let prove_cover = |(unit, view): (usize, &Option<ChosenView>)| {
            let is_read = |part, vector| reads.contains(&(unit, part, vector));
            Some(query.views.prove_cover(view.as_ref()?, is_read))
        };
        let covers = chosen.views.iter().enumerate().map(prove_cover).collect();
        Ok((prove(&inputs)?, covers))
    }
}
