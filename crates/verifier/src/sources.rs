//! The statement of a piece in which views stand in for some units.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_circuit::PieceStatement;
use tallyhouse_ledger::{ManifestUnit, ViewId};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{DayRange, UnitInfo, VectorIndex};
use tallyhouse_views::{Cover, PartFilter, ViewLayout};

use crate::{AnswerError, CompiledQuery};

/// A view's layout, which is not trusted, with the parts of it that one query must read.
#[derive(Debug, Clone)]
pub struct BoundView {
    layout: ViewLayout,
    layout_digest: Digest,
    filter: PartFilter,
}

/// Where one of a statement's units comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Source {
    /// An index into the piece's units.
    pub unit: usize,
    /// An index into the parts of the unit's cover, or 0 if it has none.
    pub part: usize,
}

impl BoundView {
    pub fn layout(&self) -> &ViewLayout {
        &self.layout
    }

    pub fn filter(&self) -> &PartFilter {
        &self.filter
    }
}

impl CompiledQuery {
    pub fn bind_view(&self, layout: ViewLayout) -> BoundView {
        BoundView {
            layout_digest: layout.compute_digest(),
            filter: PartFilter::new(self.table(), self.circuit().plan(), layout.sort_column),
            layout,
        }
    }

    /// Binds a trusted `layout`, if reading it can save work. Also returns the days within which a
    /// unit must lie: a view that is too coarse for a filter on time still serves the units that
    /// pass it entirely.
    pub fn bind_useful_view(&self, layout: &ViewLayout) -> Option<(BoundView, DayRange)> {
        let all_days = self.table().head.days;
        let days = self.manifest_query().days.unwrap_or(all_days);
        let shrink_days = |margin: i32| DayRange {
            first: all_days.first.max(days.first.saturating_add(margin)),
            last: all_days.last.min(days.last.saturating_sub(margin)),
        };
        let mut ranges = vec![all_days];
        ranges.extend(
            [shrink_days(0), shrink_days(1)]
                .into_iter()
                .filter(|x| !x.is_empty()),
        );
        ranges.dedup();
        let days = (ranges.into_iter()).find(|days| layout.can_answer(self.circuit(), *days))?;
        let view = self.bind_view(layout.clone());
        (layout.get_rollup().is_some() || view.filter.get_codes().is_some()).then_some((view, days))
    }

    /// Returns the statement of the piece over `units`, which come from this query's manifest with
    /// `vectors`, and the source of each of its units. The parts of a cover replace its unit.
    ///
    /// # Soundness
    ///
    /// `views` were bound to this query. A layout is used only after a cover has authenticated it.
    pub fn build_covered_statement(
        &self,
        units: &[&ManifestUnit],
        vectors: &BTreeSet<VectorIndex>,
        covers: &[Option<Cover>],
        views: &BTreeMap<ViewId, BoundView>,
    ) -> Result<(PieceStatement, Vec<Source>), AnswerError> {
        if covers.len() != units.len() {
            return Err(AnswerError::CoverCount {
                expected: units.len(),
                actual: covers.len(),
            });
        }
        let (mut infos, mut sources, mut origins) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (unit, cover)) in units.iter().zip(covers).enumerate() {
            let Some(cover) = cover else {
                infos.push(unit.info);
                sources.push(Source {
                    unit: index,
                    part: 0,
                });
                origins.push((unit, None));
                continue;
            };
            let view = (views.get(&cover.view)).ok_or(AnswerError::UnknownView(cover.view.0))?;
            let parts = cover.verify(&unit.views, view.layout_digest, &view.filter)?;
            for (part_index, part) in parts.into_iter().enumerate() {
                infos.push(UnitInfo {
                    level: part.level,
                    row_count: self.circuit().geometry().row_capacity(part.level) as u32,
                    days: part.bounds.days,
                });
                sources.push(Source {
                    unit: index,
                    part: part_index,
                });
                origins.push((unit, Some((view, part))));
            }
        }
        let vectors = Vec::from_iter(vectors.iter().copied());
        let statement = self.circuit().build_rollup_statement(
            &infos,
            |index| origins.get(index)?.1?.0.layout.get_rollup(),
            |index, vector| match origins.get(index)? {
                (_, Some((_, part))) => part.find_commitment(vector),
                (unit, None) => {
                    (unit.commitments.get(vectors.binary_search(&vector).ok()?)).copied()
                }
            },
        )?;
        Ok((statement, sources))
    }
}
