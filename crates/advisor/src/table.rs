//! What the choice of views depends on besides the traffic, and how it follows from a table's signed state.

use tallyhouse_ledger_types::{
    Generation, MAX_AUTOMATIC_VIEWS, MAX_RUN_SEGMENTS, Replication, SegmentInterval, View,
};
use tallyhouse_plan::{QueryPlan, ViewKind};
use tallyhouse_primitives::{Geometry, Level};
use tallyhouse_schema::{ColumnDays, ColumnIndex, DayRange, TableSchema};
use tallyhouse_views::ViewLayout;

use crate::{RowSample, ViewChange};

/// The window of a query is estimated from up to this many evenly spaced segments.
pub const SAMPLED_SEGMENT_COUNT: usize = 512;

/// The days of the time column in one segment, and those of the other dates and timestamps.
pub type SegmentDays = (DayRange, ColumnDays);

pub struct TableProfile<'a> {
    pub geometry: Geometry,
    pub schema: &'a TableSchema,
    pub sample: &'a RowSample,
    /// The numbered segments. No other rows have automatic views.
    pub segment_count: u32,
    /// The newest segments, which keep their own indexes beside those of their runs.
    pub replicated_segment_count: u8,
    /// The mean number of segments in a run.
    pub run_length: f64,
    /// The days over which those segments have arrived, or 1.
    pub day_count: u32,
    /// The number of nodes that store each row, and that derive each view.
    pub signer_count: usize,
    pub max_view_count: usize,
    pub max_new_index_count: usize,
    /// The limit on the bytes of all views and indexes, in percent of the rows' bytes.
    pub budget_percent: u16,
    /// The values that the declared materialized views store for each row of the table.
    pub declared_values_per_row: f64,
    pub indexes: Vec<ExistingIndex>,
    pub views: Vec<ExistingView<'a>>,
}

pub struct ExistingIndex {
    pub key_columns: Vec<ColumnIndex>,
    /// Whether the selection may remove it.
    pub is_optional: bool,
}

/// An automatic view.
pub struct ExistingView<'a> {
    pub plan: &'a QueryPlan,
    /// That of its generations.
    pub cell_count: u64,
    /// Whether they cover most segments. A large view never gets the small partitions.
    pub is_derived: bool,
}

/// A view of any kind.
pub struct StoredView<'a> {
    pub view: &'a View,
    pub layout: &'a ViewLayout,
    pub generations: &'a [Generation],
    /// The pages that it has for one recent segment.
    pub segment_page_count: u32,
}

pub struct TableState<'a> {
    pub geometry: Geometry,
    pub schema: &'a TableSchema,
    pub max_faulty_count: usize,
    pub replication: Replication,
    pub segment_count: u32,
    pub runs: &'a [SegmentInterval],
    /// The oldest numbered segment, and the newest.
    pub outer_segments: [&'a SegmentDays; 2],
    /// In order of id.
    pub views: Vec<StoredView<'a>>,
}

impl StoredView<'_> {
    /// Returns the segments and the pages of those generations that no other one replaces.
    fn sum_generations(&self) -> (u64, u64) {
        let all = self.generations;
        let largest =
            (all.iter()).filter(|own| !all.iter().any(|x| x.id.replaces_generation(own.id)));
        largest.fold((0, 0), |(segment_count, page_count), x| {
            (
                segment_count + u64::from(x.id.segments.count_segments()),
                page_count + u64::from(x.page_count),
            )
        })
    }
}

impl<'a> TableState<'a> {
    /// Returns the views of `kind`. The indexes of a [`ViewChange`](crate::ViewChange) refer to these.
    pub fn list_views(&self, kind: ViewKind) -> Vec<&StoredView<'a>> {
        Vec::from_iter((self.views.iter()).filter(|x| x.view.definition.kind == kind))
    }

    /// Returns the days over which the rows have arrived, by the date that follows their order best.
    fn count_days(&self) -> Option<u32> {
        let [first, last] = self.outer_segments.map(|(days, others)| {
            Vec::from_iter(std::iter::once(*days).chain(others.iter().map(|x| x.1)))
        });
        let pairs = first.into_iter().zip(last);
        let (first, last) = (pairs.filter(|(x, y)| !x.is_empty() && !y.is_empty()))
            .min_by_key(|(x, _)| x.last.abs_diff(x.first))?;
        Some(last.last.abs_diff(first.first) + 1)
    }

    /// Its indexes stay as they are.
    pub fn build_profile(&self, sample: &'a RowSample) -> TableProfile<'a> {
        let (segment_count, runs) = (self.segment_count, self.runs.iter());
        let run_segment_count: u32 = runs.map(|run| run.count_segments()).sum();
        let (geometry, table_layout) = (self.geometry, tallyhouse_schema::Layout::new(self.schema));
        let count_declared_values = |own: &StoredView| {
            let merged_pages = own.sum_generations().1 as f64 / f64::from(segment_count.max(1));
            let page_rows =
                geometry.row_capacity(Level::Page) * own.layout.list_vectors(&table_layout).len();
            (f64::from(own.segment_page_count) + merged_pages) * page_rows as f64
                / geometry.row_capacity(Level::Segment) as f64
        };
        let describe_index = |own: &StoredView| ExistingIndex {
            key_columns: own.layout.get_keys().iter().map(|x| x.column).collect(),
            is_optional: false,
        };
        let describe_view = |own: &StoredView<'a>| {
            let (covered_count, page_count) = own.sum_generations();
            ExistingView {
                plan: &own.view.definition.plan,
                cell_count: page_count << geometry.page_bits,
                is_derived: 2 * covered_count > u64::from(segment_count),
            }
        };
        let [declared, indexes, views] =
            [ViewKind::Materialized, ViewKind::Index, ViewKind::Automatic]
                .map(|kind| self.list_views(kind).into_iter());
        TableProfile {
            geometry,
            schema: self.schema,
            sample,
            segment_count,
            run_length: match self.runs.len() {
                0 => segment_count.clamp(1, MAX_RUN_SEGMENTS).into(),
                run_count => f64::from(run_segment_count) / run_count as f64,
            },
            day_count: self.count_days().unwrap_or(1),
            signer_count: self.max_faulty_count + 2,
            max_view_count: MAX_AUTOMATIC_VIEWS,
            max_new_index_count: 0,
            budget_percent: self.replication.automatic_views_percent,
            replicated_segment_count: self.replication.replicated_segments,
            declared_values_per_row: declared.map(count_declared_values).sum(),
            indexes: indexes.map(describe_index).collect(),
            views: views.map(describe_view).collect(),
        }
    }
}

impl<'a> TableProfile<'a> {
    /// The new views are not derived yet.
    pub fn apply_change(&mut self, change: &'a ViewChange) {
        (change.removed.iter().rev()).for_each(|index| _ = self.views.remove(*index));
        (change.removed_indexes.iter().rev()).for_each(|index| _ = self.indexes.remove(*index));
        self.views
            .extend(change.added.iter().map(|plan| ExistingView {
                plan,
                cell_count: 0,
                is_derived: false,
            }));
        self.indexes
            .extend(change.added_indexes.iter().map(|x| ExistingIndex {
                key_columns: x.clone(),
                is_optional: true,
            }));
    }

    pub(crate) fn is_time(&self, column: ColumnIndex) -> bool {
        (self.schema.get_column(column)).is_some_and(|x| x.data_type.ticks_per_day().is_some())
    }

    pub(crate) fn count_segment_rows(&self) -> f64 {
        self.geometry.row_capacity(Level::Segment) as f64
    }

    pub(crate) fn count_page_rows(&self) -> f64 {
        self.geometry.row_capacity(Level::Page) as f64
    }

    pub(crate) fn count_rows(&self) -> f64 {
        f64::from(self.segment_count.max(1)) * self.count_segment_rows()
    }

    pub(crate) fn count_run_rows(&self) -> f64 {
        self.run_length * self.count_segment_rows()
    }

    pub(crate) fn count_day_rows(&self) -> f64 {
        self.count_rows() / f64::from(self.day_count.max(1))
    }
}
