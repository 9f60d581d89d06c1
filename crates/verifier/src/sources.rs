//! The statement of a piece in which views stand in for some units.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_circuit::{CircuitError, PieceStatement, Rollup};
use tallyhouse_ledger_types::{ManifestUnit, ViewId};
use tallyhouse_plan::{CodeLimits, DaysByColumn, LIVE_DAYS_KEY, RowSet};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{DayRange, UnitInfo, VectorIndex};
use tallyhouse_views::{Cover, CoverError, PartVectors, SortOrder, ViewLayout, format1};

use crate::{AnswerError, CompiledQuery};

/// A view's layout, which is not trusted, as one query reads it.
#[derive(Debug, Clone)]
pub struct BoundView {
    layout: ViewLayout,
    pub(crate) layout_digest: Digest,
    /// Set for a layout of format 1.
    format1_filter: Option<format1::PartFilter>,
}

/// Where one of a statement's units comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Source {
    /// An index into the piece's units.
    pub unit: usize,
    /// An index into the parts of the unit's cover, or 0 if it has none.
    pub part: usize,
}

/// A source, with its rollup and its commitments if it is a part of a view.
type Origin<'a> = (Source, Option<(Option<&'a Rollup>, PartVectors<'a>)>);

impl BoundView {
    pub fn layout(&self) -> &ViewLayout {
        &self.layout
    }
}

impl CompiledQuery {
    pub(crate) fn bind_views(
        &self,
        layouts: BTreeMap<ViewId, ViewLayout>,
    ) -> Result<BTreeMap<ViewId, BoundView>, AnswerError> {
        let (limit, actual) = (self.max_view_count, layouts.len());
        if actual > limit {
            return Err(AnswerError::TooManyViews { limit, actual });
        }
        Ok(layouts
            .into_iter()
            .map(|(id, x)| (id, self.bind_view(x)))
            .collect())
    }

    pub fn bind_view(&self, layout: ViewLayout) -> BoundView {
        let sort_column = match layout.order {
            SortOrder::Format1Unsorted => Some(None),
            SortOrder::Format1Codes(column) => Some(Some(column)),
            SortOrder::Keys(_) => None,
        };
        let plan = self.circuit().plan();
        BoundView {
            layout_digest: layout.compute_digest(),
            format1_filter: sort_column.map(|x| format1::PartFilter::new(self.table(), plan, x)),
            layout,
        }
    }

    /// Combines the `days` of the time column with those of the other columns, and with the live days
    /// if some rows with these bounds are expired.
    pub fn list_column_days(
        &self,
        days: DayRange,
        other_days: &tallyhouse_schema::ColumnDays,
    ) -> DaysByColumn {
        let time_column = self.table().definition.schema.find_time_column();
        let first_live_day = self.table().head.find_first_live_day(days, other_days);
        let live_days = first_live_day.map(|first| DayRange {
            first,
            last: i32::MAX,
        });
        (other_days.iter())
            .chain(time_column.map(|(index, _)| (index, days)))
            .chain(live_days.map(|days| (LIVE_DAYS_KEY, days)))
            .collect()
    }

    /// Returns the statement of the piece over `units`, which come from this query's manifest with
    /// `vectors`, and the source of each of its units. The parts of a cover replace its unit.
    ///
    /// # Soundness
    ///
    /// `views` were bound to this query. A layout is used only after a cover has authenticated it
    /// against `units`. Unless those come from the signed state, no layout may have a rollup.
    pub fn build_covered_statement(
        &self,
        units: &[&ManifestUnit],
        vectors: &BTreeSet<VectorIndex>,
        covers: &[Option<Cover>],
        code_limits: &CodeLimits,
        views: &BTreeMap<ViewId, BoundView>,
    ) -> Result<(PieceStatement, Vec<Source>), AnswerError> {
        if covers.len() != units.len() {
            return Err(AnswerError::CoverCount {
                expected: units.len(),
                actual: covers.len(),
            });
        }
        if !code_limits.is_empty() && !self.get_format_rules().has_code_limits {
            return Err(CircuitError::MalformedProof("code limits need format 3").into());
        }
        let is_format1 = !self.get_format_rules().has_search_trees;
        let (circuit, geometry) = (self.circuit(), self.circuit().geometry());
        // Format 1 describes each origin in `infos`, and later formats in `row_sets`.
        let (mut infos, mut row_sets, mut origins) = (Vec::new(), Vec::new(), Vec::<Origin>::new());
        for (index, (unit, cover)) in units.iter().zip(covers).enumerate() {
            let (days, first_origin) = (
                self.list_column_days(unit.info.days, &unit.column_days),
                origins.len(),
            );
            let mut add_origin = |view| {
                let (unit, part) = (index, origins.len() - first_origin);
                origins.push((Source { unit, part }, view));
            };
            let Some(cover) = cover else {
                if unit.id.is_shard() {
                    return Err(AnswerError::UncoveredShard);
                } else if is_format1 {
                    infos.push(unit.info);
                    add_origin(None);
                } else if self.filter().selects_unit(&days) {
                    row_sets.push(RowSet {
                        is_retraction: unit.id.lane.is_retraction(),
                        level: unit.info.level,
                        row_count: unit.info.row_count as usize,
                        facts: self.filter().describe_unit(&days),
                    });
                    add_origin(None);
                }
                continue;
            };
            let view = (views.get(&cover.view)).ok_or(AnswerError::UnknownView(cover.view.0))?;
            let rollup = view.layout.get_rollup();
            if is_format1 {
                let filter = view.format1_filter.as_ref().ok_or(CoverError::Malformed)?;
                for part in cover.verify_format1(&unit.views, view.layout_digest, filter)? {
                    infos.push(UnitInfo {
                        level: part.level,
                        row_count: geometry.row_capacity(part.level) as u32,
                        days: part.bounds.days,
                    });
                    add_origin(Some((rollup, PartVectors::View(&part.vectors))));
                }
                continue;
            }
            let filter = self.filter().for_view(view.layout.get_keys(), &days);
            for part in cover.verify(&unit.views, view.layout_digest, &filter)? {
                row_sets.push(RowSet {
                    is_retraction: unit.id.lane.is_retraction(),
                    level: part.level,
                    row_count: geometry.row_capacity(part.level),
                    facts: filter.describe_part(&part.range),
                });
                let is_view = matches!(part.vectors, PartVectors::View(_));
                add_origin(Some((rollup.filter(|_| is_view), part.vectors)));
            }
        }
        let vectors = Vec::from_iter(vectors.iter().copied());
        let get_rollup = |index: usize| origins.get(index)?.1?.0;
        let get_commitment = |index: usize, vector| match origins.get(index)? {
            (_, Some((_, opened))) => opened.find_commitment(vector),
            (source, None) => {
                let commitments = &units.get(source.unit)?.commitments;
                commitments
                    .get(vectors.binary_search(&vector).ok()?)
                    .copied()
            }
        };
        let statement = match is_format1 {
            true => circuit.build_rollup_statement(&infos, get_rollup, get_commitment),
            false => {
                circuit.build_limited_statement(&row_sets, code_limits, get_rollup, get_commitment)
            }
        };
        Ok((
            statement?,
            origins.iter().map(|(source, _)| *source).collect(),
        ))
    }
}
