//! The units and dictionaries of a table.

use std::sync::Arc;

use tallyhouse_primitives::{Digest, FormatRules, Level};
use tallyhouse_schema::{DayRange, Dictionaries, Layout, TableSchema};

use super::{
    manifest::{
        ManifestSummary, VIEW_COLUMN_COUNT, hash_commitment, hash_views, list_column_views,
    },
    trie::{Item, Trie},
};
use crate::{DictionaryHead, LaneId, TableHead, TableId, Unit, UnitId};

/// The parts of a table that are too large for an entry. Its [`TableHead`] commits to them.
#[derive(Clone, Default)]
pub(crate) struct TableContent {
    pub vector_count: u16,
    pub dictionaries: Arc<Dictionaries>,
    pub units: imbl::OrdMap<UnitId, Arc<Unit>>,
    /// The same units, ordered by day.
    pub manifest: Trie<ManifestLeaf>,
    pub row_count: u64,
    /// The full segments, by their [`Unit::number`].
    pub numbered_segments: imbl::OrdMap<u32, UnitId>,
    /// The other full segments. Those of bulk lanes are last.
    pub unnumbered_segments: imbl::OrdSet<UnitId>,
}

pub(crate) struct ManifestLeaf {
    path: [u8; 15],
    pub unit: Arc<Unit>,
}

impl TableContent {
    pub fn new(schema: &TableSchema) -> Self {
        Self {
            vector_count: Layout::new(schema).vector_count() as u16,
            ..Self::default()
        }
    }

    /// Returns the units that start in the `row_count` rows from the start of `first`.
    pub fn list_units_from(
        &self,
        first: UnitId,
        row_count: u64,
    ) -> impl Iterator<Item = &Arc<Unit>> {
        let start = UnitId {
            level: Level::Page,
            ..first
        };
        let end = UnitId {
            first_row: first.first_row.saturating_add(row_count),
            ..start
        };
        self.units.range(start..end).map(|(_, unit)| unit)
    }

    /// Inserts `unit` in place of all units that start within its rows.
    pub fn insert_unit(&mut self, unit: Arc<Unit>) {
        for replaced in Vec::from_iter(
            self.list_units_from(unit.id, unit.row_count.into())
                .cloned(),
        ) {
            self.row_count -= u64::from(replaced.row_count);
            self.units.remove(&replaced.id);
            self.manifest.remove(&ManifestLeaf::compute_path(&replaced));
        }
        self.row_count += u64::from(unit.row_count);
        self.units.insert(unit.id, unit.clone());
        if let Some(number) = unit.number {
            self.numbered_segments.insert(number, unit.id);
            self.unnumbered_segments.remove(&unit.id);
        } else if unit.id.level == Level::Segment {
            self.unnumbered_segments.insert(unit.id);
        }
        self.manifest.insert(ManifestLeaf::new(unit));
    }

    pub fn build_head(
        &self,
        table: TableId,
        format_version: u16,
        version: u64,
        previous: Digest,
    ) -> TableHead {
        let summary = self.manifest.root().map(|root| root.summarize());
        let dictionaries = self.dictionaries.iter();
        TableHead {
            table,
            format_version: FormatRules::new(format_version)
                .has_version_reports
                .then_some(format_version),
            version,
            previous,
            isolated_row_count: 0,
            row_count: self.row_count,
            column_days: summary
                .map(|x| x.bounds.column_days.clone())
                .unwrap_or_default(),
            days: summary.map_or(DayRange::EMPTY, |summary| summary.bounds.days),
            dictionaries: dictionaries
                .map(|(column, values)| (*column, DictionaryHead::new(values)))
                .collect(),
            vector_count: self.vector_count,
            manifest_root: summary.map_or_else(Digest::default, |summary| summary.compute_root()),
        }
    }
}

impl ManifestLeaf {
    pub fn new(unit: Arc<Unit>) -> Self {
        Self {
            path: Self::compute_path(&unit),
            unit,
        }
    }

    pub fn compute_path(unit: &Unit) -> [u8; 15] {
        let (lane_kind, lane_index) = match unit.id.lane {
            LaneId::Stream(index) => (0, index.into()),
            LaneId::Late => (1, 0),
            LaneId::Bulk(index) => (2, index),
            LaneId::Generation(_) => (3, 0),
        };
        // Without a time column, the first other date orders the units.
        let other_days = unit
            .column_days
            .iter()
            .next()
            .filter(|_| unit.days.is_empty());
        let days = other_days.map_or(unit.days, |(_, days)| days);
        let mut path = [0; 15];
        path[..4].copy_from_slice(&days.last.abs_diff(i32::MIN).to_be_bytes());
        path[4] = lane_kind;
        path[5..7].copy_from_slice(&u16::to_be_bytes(lane_index));
        path[7..].copy_from_slice(&unit.id.first_row.to_be_bytes());
        path
    }
}

impl Item for ManifestLeaf {
    type Summary = ManifestSummary;

    fn path(&self) -> &[u8] {
        &self.path
    }

    fn summarize_leaf(&self) -> ManifestSummary {
        let unit = &self.unit;
        let commitments = unit.commitments.iter().map(hash_commitment);
        let views = (0..VIEW_COLUMN_COUNT).map(|x| hash_views(&list_column_views(unit, x)));
        ManifestSummary {
            columns: commitments.chain(views).chain([unit.content]).collect(),
            ..ManifestSummary::from_unit(&unit.as_ref().into())
        }
    }

    fn summarize_branch(_bit: u16, [left, right]: [&ManifestSummary; 2]) -> ManifestSummary {
        ManifestSummary::join(left, right)
    }
}
