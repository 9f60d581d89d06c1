//! Reads of indexes and materialized views from the verified state.

mod audit;
mod explain;
mod usage;
mod warm_up;

use std::sync::Arc;

use tallyhouse_answer::QueryResponse;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{CALL_TIMEOUT, READ_HEDGE_DELAY, retry_until};
use tallyhouse_ledger_types::{
    Generation, Header, ManifestQuery, ManifestUnit, PARTITION_FANOUT, ProvenState, SegmentSet,
    StateQuery, StateReader, TableId, View,
};
use tallyhouse_plan::ViewKind;
use tallyhouse_primitives::Geometry;
use tallyhouse_rpc::messages::state::{HeaderChoice, ReadManifest};
use tallyhouse_schema::{MICROSECONDS_PER_DAY, TableSchema};
use tallyhouse_views::{SortKey, ViewLayout, is_attestable};
use tokio::time::Instant;

pub use self::warm_up::{WarmUpOptions, WarmUpReport, is_warm_up_index};
use crate::{
    Client,
    definition::get_kind_name,
    listing::{Listing, to_integer, to_text},
};

/// How far the holders of a table have attested one index or materialized view.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ViewProgress {
    pub name: String,
    pub is_automatic: bool,
    /// The table's full blocks and segments. For an automatic view, only the segments in partitions.
    pub unit_count: usize,
    pub attested_unit_count: usize,
    /// Without those that a larger one replaces.
    pub generations: Vec<Generation>,
}

/// A view with its [`ViewProgress::generations`].
type MergedView = (Arc<View>, Vec<Generation>);

fn count_merged_segments<'a>(generations: impl IntoIterator<Item = &'a Generation>) -> u32 {
    generations
        .into_iter()
        .map(|x| x.id.segments.count_segments())
        .sum()
}

/// Returns those of `generations` that no other one replaces.
fn list_largest_generations(generations: &[Generation]) -> Vec<Generation> {
    let is_largest =
        |own: &&Generation| !(generations.iter()).any(|x| x.id.replaces_generation(own.id));
    generations.iter().filter(is_largest).cloned().collect()
}

/// Returns the segments whose own index of `view` one of `generations` replaces.
fn list_run_segments<'a>(
    view: &View,
    generations: impl IntoIterator<Item = &'a Generation>,
) -> SegmentSet {
    let runs = (generations.into_iter()).filter(|_| view.definition.is_derived_by_run());
    let mut intervals = Vec::from_iter(runs.map(|x| x.id.segments));
    intervals.sort_unstable();
    // A generation of format 4 or 5 can overlap a partition in part.
    intervals.dedup_by(|next, last| {
        let overlaps = last.overlaps(*next);
        if overlaps {
            *last = last.compute_hull(*next);
        }
        overlaps
    });
    SegmentSet::from_disjoint(intervals).expect("the intervals ascend and are disjoint")
}

/// Returns the page count of a view for each of `units` that has an attestation of it, or whose run has.
fn list_page_counts<'a>(
    geometry: Geometry,
    (view, generations): &MergedView,
    units: impl IntoIterator<Item = &'a ManifestUnit>,
) -> Vec<u32> {
    let run_segments = list_run_segments(view, generations);
    let count_pages = |unit: &ManifestUnit| match run_segments.contains_unit(unit.number) {
        // A segment has an equal part of its generation.
        true if view.definition.kind == ViewKind::Automatic => {
            let number = unit.number?;
            let Generation { id, page_count, .. } =
                generations.iter().find(|x| number < x.id.segments.end)?;
            Some(
                page_count.saturating_add(number - id.segments.start)
                    / id.segments.count_segments(),
            )
        }
        true => Some(unit.info.row_count >> geometry.page_bits),
        false => Some(unit.views.iter().find(|x| x.view == view.id)?.page_count),
    };
    units.into_iter().filter_map(count_pages).collect()
}

fn format_keys(schema: &TableSchema, keys: &[SortKey]) -> String {
    let format_key = |key: &SortKey| {
        let name = &schema.columns()[usize::from(key.column)].name;
        match key.divisor as i64 {
            1 => name.clone(),
            MICROSECONDS_PER_DAY => format!("{name}::date"),
            _ => format!("date_trunc('hour', {name})"),
        }
    };
    Vec::from_iter(keys.iter().map(format_key)).join(", ")
}

/// Lists the sort keys, and then the buckets.
fn format_view_keys(schema: &TableSchema, layout: &ViewLayout) -> String {
    let buckets = layout
        .get_rollup()
        .into_iter()
        .flat_map(|rollup| &rollup.computed.buckets);
    let buckets = buckets.map(|bucket| {
        let names = bucket
            .list_columns()
            .into_iter()
            .map(|x| schema.columns()[usize::from(x)].name.as_str());
        format!("bucket({})", Vec::from_iter(names).join(", "))
    });
    let keys = layout
        .get_keys()
        .chunks(1)
        .map(|key| format_keys(schema, key));
    Vec::from_iter(keys.chain(buckets)).join(", ")
}

/// Returns how many of `units` get `view`.
fn count_units(view: &View, units: &[ManifestUnit]) -> usize {
    match view.definition.kind {
        ViewKind::Automatic => {
            let numbers = units.iter().filter_map(|unit| unit.number);
            let end = numbers.clone().max().map_or(0, |number| number + 1);
            numbers
                .filter(|x| *x < end - end % PARTITION_FANOUT)
                .count()
        }
        ViewKind::Materialized | ViewKind::Index => {
            units.iter().filter(|x| is_attestable(x.id.level)).count()
        }
    }
}

impl Client {
    /// Returns the views of a table, and the units that `selection` selects with their attestations.
    async fn read_views(
        &self,
        selection: ManifestQuery,
        header: HeaderChoice,
    ) -> Result<(Vec<MergedView>, Vec<ManifestUnit>), ClientError> {
        let table = selection.table;
        let (connection, queries) = (self.connection(), vec![StateQuery::Views(table)]);
        let read = connection
            .read_state(header, queries, |state| state.list_views(table))
            .await?;
        let request = ReadManifest {
            query: ManifestQuery {
                vectors: [].into(),
                includes_views: true,
                merged_segments: Default::default(),
                ..selection
            },
            height: read.header().height,
        };
        let attempt = async |node| {
            let proof = connection.pool().call(node, &request, CALL_TIMEOUT).await?;
            Ok(proof.verify(read.header(), &request.query)?.units)
        };
        let units = connection.call_any_node(READ_HEDGE_DELAY, attempt).await?;
        Ok((
            self.read_generations(table, &read.value, read.header())
                .await?,
            units,
        ))
    }

    async fn read_generations(
        &self,
        table: TableId,
        views: &[Arc<View>],
        header: &Header,
    ) -> Result<Vec<MergedView>, ClientError> {
        let has_generations =
            |view: &View| view.definition.is_merged || view.definition.is_derived_by_run();
        let merged_views = views.iter().filter(|view| has_generations(view));
        let queries =
            Vec::from_iter(merged_views.map(|x| StateQuery::Generations { table, view: x.id }));
        if queries.is_empty() {
            return Ok(views.iter().map(|x| (x.clone(), Vec::new())).collect());
        }
        let list_largest = |state: &ProvenState<'_>, view: &View| match has_generations(view) {
            true => list_largest_generations(&state.read_generations(table, view.id)),
            false => Vec::new(),
        };
        let read =
            self.connection()
                .read_state(HeaderChoice::AtHeight(header.height), queries, |state| {
                    Vec::from_iter(views.iter().map(|x| (x.clone(), list_largest(state, x))))
                });
        Ok(read.await?.value)
    }

    /// Returns the progress of each view of `table`, in a state that is newer than this call.
    pub async fn read_view_progress(
        &self,
        table: TableId,
        deadline: Instant,
    ) -> Result<Vec<ViewProgress>, ClientError> {
        let header = self
            .connection()
            .choose_current_header(false, deadline)
            .await;
        let (views, units) = retry_until(deadline, || {
            self.read_views(ManifestQuery::new(table), header)
        })
        .await?;
        let geometry = self.connection().genesis().geometry();
        let to_progress = |merged @ (view, generations): &MergedView| ViewProgress {
            generations: generations.clone(),
            name: view.name.clone(),
            is_automatic: view.definition.kind == ViewKind::Automatic,
            unit_count: count_units(view, &units),
            attested_unit_count: list_page_counts(geometry, merged, &units).len(),
        };
        Ok(views.iter().map(to_progress).collect())
    }

    pub(crate) async fn show_views(
        &self,
        table: &tallyhouse_sql::TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let (table, header) = (
            self.find_table(table, deadline).await?,
            self.connection()
                .choose_current_header(false, deadline)
                .await,
        );
        let (mut views, units) = retry_until(deadline, || {
            self.read_views(ManifestQuery::new(table.id), header)
        })
        .await?;
        views.sort_by_key(|(view, _)| view.id);
        let (geometry, schema) = (
            self.connection().genesis().geometry(),
            &table.definition.schema,
        );
        let describe_view = |merged @ (view, generations): &MergedView| {
            let layout = ViewLayout::new(geometry, schema, &view.definition);
            let page_counts = list_page_counts(geometry, merged, &units);
            let page_count: u64 = page_counts.iter().copied().map(u64::from).sum();
            vec![
                to_text(&view.name),
                to_text(get_kind_name(view.definition.kind)),
                to_text(layout.map_or(String::new(), |x| format_view_keys(schema, &x))),
                to_integer(page_counts.len() as u64),
                to_integer(count_units(view, &units) as u64),
                to_integer(page_count << geometry.page_bits),
                to_integer(generations.len() as u64),
                to_integer(u64::from(count_merged_segments(generations))),
            ]
        };
        Ok(Listing::Views.build_response(views.iter().map(describe_view)))
    }
}
