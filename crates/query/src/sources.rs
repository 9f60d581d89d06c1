//! The choice, for each unit of a piece, between its own rows and the parts of a view.
//!
//! The bounds of parts are known only to a unit's holders, so the worker chooses. The coordinator
//! knows which views it may choose from, and names the piece by them in caches.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_circuit::{InputData, PieceStatement, prove_piece};
use tallyhouse_ledger::{State, Unit, ViewAttestation, ViewId};
use tallyhouse_materializer::{Materializer, PreparedView, ViewData};
use tallyhouse_primitives::{Digest, Geometry, Identity, Level};
use tallyhouse_rpc::RpcError;
use tallyhouse_schema::DayRange;
use tallyhouse_storage::StorageError;
use tallyhouse_verifier::{BoundView, CompiledQuery, Source};
use tallyhouse_views::{Cover, PartFilter};

use crate::{
    messages::ProvedPiece,
    partition::{PieceUnit, PieceUnits},
    service::QueryService,
    worker::PieceTask,
};

/// The least share of a view's pages that a coordinator expects a filter on its dimension to select.
const MIN_SELECTIVITY: f64 = 0.125;
/// Filters favor frequent values, so each code that passes counts as this many average ones.
const ASSUMED_SKEW: f64 = 3.0;

/// The views of a table that can answer a query.
#[derive(Default)]
pub struct UsableViews {
    /// Each with the days within which a unit must lie.
    prepared: Vec<(Arc<PreparedView>, DayRange)>,
    pub bound: BTreeMap<ViewId, BoundView>,
    /// The share of each view's pages that the query is expected to read.
    selectivities: BTreeMap<ViewId, f64>,
}

/// A worker's choice for one piece.
pub struct PieceSources {
    pub statement: PieceStatement,
    sources: Vec<Source>,
    /// One for each unit of the piece.
    views: Vec<Option<ChosenView>>,
}

struct ChosenView {
    view: Arc<PreparedView>,
    data: Arc<ViewData>,
    part_indexes: Vec<usize>,
}

impl UsableViews {
    /// Returns the views that can answer `query` for `_requester` in `state`.
    #[allow(dead_code, reason = "admission is about to call it")]
    pub fn for_requester(
        materializer: &Materializer,
        state: &State,
        query: &CompiledQuery,
        _requester: Identity,
    ) -> Self {
        Self::new(materializer, state, query)
    }

    pub fn new(materializer: &Materializer, state: &State, query: &CompiledQuery) -> Self {
        let mut usable = Self::default();
        for view in materializer.list_views(state, query.table()) {
            if let Some((bound, days)) = query.bind_useful_view(&view.layout) {
                let codes = view.layout.sort_column.zip(bound.filter().get_codes());
                let selectivity = codes.map_or(1.0, |(column, codes)| {
                    let code_count = query.table().head.get_dictionary(column).length.max(2);
                    let share = ASSUMED_SKEW * codes.len() as f64 / f64::from(code_count);
                    share.clamp(MIN_SELECTIVITY, 1.0)
                });
                usable.selectivities.insert(view.id, selectivity);
                usable.bound.insert(view.id, bound);
                usable.prepared.push((view, days));
            }
        }
        usable
    }

    fn list_candidates<'a>(
        &'a self,
        unit: &'a Unit,
    ) -> impl Iterator<Item = (&'a Arc<PreparedView>, &'a PartFilter, &'a ViewAttestation)> {
        let views = (self.prepared.iter()).filter(|(_, days)| days.contains_range(unit.days));
        views.filter_map(|(view, _)| {
            let attestation = unit.views.iter().find(|other| other.view == view.id)?;
            (attestation.page_count > 0).then(|| (view, self.bound[&view.id].filter(), attestation))
        })
    }

    /// Returns whether each cover is of a view that a worker may choose for its unit. Any other
    /// could be valid for this query, and invalid for the next one with the same cache key.
    pub fn are_candidates(&self, piece: &PieceUnits, covers: &[Option<Cover>]) -> bool {
        piece.units.iter().zip(covers).all(|(unit, cover)| {
            let mut candidates = self.list_candidates(&unit.unit);
            (cover.as_ref()).is_none_or(|cover| candidates.any(|(view, ..)| view.id == cover.view))
        })
    }

    /// Returns a digest of everything that the validity of a proved piece depends on, given the
    /// digest of its statement without views.
    pub fn compute_cache_key(&self, piece: &PieceUnits, statement_digest: Digest) -> Digest {
        let (mut candidates, mut codes) = (Vec::new(), BTreeMap::new());
        for (index, unit) in piece.units.iter().enumerate() {
            for (view, filter, attestation) in self.list_candidates(&unit.unit) {
                candidates.push((index, attestation, filter.restrict_days(unit.unit.days)));
                codes.insert(view.id, filter.get_codes());
            }
        }
        let unit_ids = Vec::from_iter(piece.units.iter().map(|unit| unit.unit.content));
        let content = (statement_digest, unit_ids, candidates, codes);
        Digest::hash_value("tallyhouse/piece-cache-key/v1", &content)
    }

    /// Estimates, from the state alone, the rows that a worker will prove for `units`.
    pub fn estimate_row_count(&self, geometry: Geometry, units: &[PieceUnit]) -> f64 {
        let estimate_rows = |unit: &Unit| {
            let row_counts = self.list_candidates(unit).map(|(view, _, attestation)| {
                let share = self.selectivities[&view.id];
                let page_count = (f64::from(attestation.page_count) * share).ceil();
                page_count * geometry.row_capacity(Level::Page) as f64
            });
            row_counts.fold(f64::from(unit.row_count), f64::min)
        };
        units.iter().map(|x| estimate_rows(&x.unit)).sum()
    }
}

impl ChosenView {
    fn prove_cover(&self, views: &UsableViews, is_read: impl Fn(usize, u16) -> bool) -> Cover {
        let filter = views.bound[&self.view.id].filter();
        self.data.tree.prove_cover(self.view.id, filter, is_read)
    }
}

impl QueryService {
    /// Returns the view with the fewest rows to read, if they are fewer than the unit's. Each part
    /// also counts as half a page, for its commitments in the answer.
    fn choose_view(&self, views: &UsableViews, unit: &Unit) -> Option<ChosenView> {
        let geometry = self.prover_key.geometry();
        let choices = views.list_candidates(unit).filter_map(|(view, filter, _)| {
            let data = self.materializer.read_view(unit, view)?;
            let (mut cost, mut part_indexes) = (0, Vec::new());
            for (index, part) in data.tree.select_parts(filter) {
                cost += geometry.row_capacity(part.level) + geometry.row_capacity(Level::Page) / 2;
                part_indexes.push(index);
            }
            let view = view.clone();
            Some((
                cost,
                ChosenView {
                    view,
                    data,
                    part_indexes,
                },
            ))
        });
        let (cost, choice) = choices.min_by_key(|(cost, _)| *cost)?;
        (cost < unit.row_count as usize).then_some(choice)
    }

    /// Chooses the cheapest source of each unit. Blocks on the disk.
    pub(crate) fn choose_sources(&self, task: &PieceTask) -> Result<PieceSources, RpcError> {
        let usable = &task.query.views;
        let build_sources = |views: Vec<Option<ChosenView>>| {
            let prove_cover =
                |view: &Option<ChosenView>| Some(view.as_ref()?.prove_cover(usable, |_, _| true));
            let covers = Vec::from_iter(views.iter().map(prove_cover));
            let (statement, sources) = task.build_covered_statement(&covers)?;
            Ok(PieceSources {
                statement,
                sources,
                views,
            })
        };
        let units = task.piece.units.iter();
        build_sources(
            units
                .clone()
                .map(|x| self.choose_view(usable, &x.unit))
                .collect(),
        )
        .or_else(|error: tallyhouse_verifier::AnswerError| {
            tracing::warn!(%error, "proving a piece without its views");
            build_sources(units.map(|_| None).collect())
        })
        .map_err(RpcError::invalid)
    }

    /// Reads the inputs of a piece and proves it, on the current Rayon pool.
    pub(crate) fn prove_sources(
        &self,
        task: &PieceTask,
        chosen: &PieceSources,
    ) -> Result<ProvedPiece, RpcError> {
        // For each unit, the `(part index, vector)` of its inputs, in the statement's order.
        let mut reads = vec![Vec::new(); chosen.views.len()];
        let mut positions = Vec::new();
        for input in chosen.statement.list_inputs() {
            let Source { unit, part } = chosen.sources[input.unit];
            let part_index = chosen.views[unit]
                .as_ref()
                .map_or(0, |x| x.part_indexes[part]);
            positions.push((unit, reads[unit].len()));
            reads[unit].push((part_index, input.vector));
        }
        let read_unit = |index: usize| {
            let unit = self.store.open_unit(task.piece.units[index].unit.content)?;
            let Some(ChosenView { view, data, .. }) = &chosen.views[index] else {
                let read_input = |(_, vector): &(_, _)| {
                    Ok((unit.read_vector(*vector)?, unit.read_hint(*vector)?))
                };
                return reads[index].iter().map(read_input).collect();
            };
            let inputs =
                data.read_inputs(self.prover_key.geometry(), &unit, view, &reads[index])?;
            Ok(Vec::from_iter(
                inputs
                    .into_iter()
                    .map(|(values, hint)| (values.into(), hint)),
            ))
        };
        let stored = (0..reads.len())
            .map(read_unit)
            .collect::<Result<Vec<_>, StorageError>>();
        let stored = stored.map_err(RpcError::unavailable)?;
        let inputs = Vec::from_iter(positions.into_iter().map(|(unit, index)| {
            let (vector, hint) = &stored[unit][index];
            InputData {
                runs: vector.iter_runs().collect(),
                hint: hint.clone(),
            }
        }));
        let (proof, secret) =
            prove_piece(&self.prover_key, &chosen.statement, &inputs).map_err(RpcError::invalid)?;
        let prove_cover = |(view, reads): (&Option<ChosenView>, &Vec<_>)| {
            let is_read = |part, vector| reads.contains(&(part, vector));
            Some(view.as_ref()?.prove_cover(&task.query.views, is_read))
        };
        let covers = chosen.views.iter().zip(&reads).map(prove_cover).collect();
        Ok(ProvedPiece {
            covers,
            proof,
            secret,
        })
    }
}
