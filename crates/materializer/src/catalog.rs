//! The layouts of a table's views.

use std::{
    cell::LazyCell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use moka::sync::Cache;
use parking_lot::Mutex;
use tallyhouse_circuit::Rollup;
use tallyhouse_ledger::{IndexPolicy, State};
use tallyhouse_ledger_types::{StateReader, Table, TableId, Unit, ViewAttestation, ViewId};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{Encoding, Layout, TableSchema, VectorIndex};
use tallyhouse_views::{ViewLayout, is_comparable_number};

use crate::{PartTree, cuboid_candidates::RollupColumns};

const MIN_QUERIES_FOR_UNUSED_INDEX: u64 = 1_024;
const MAX_CACHED_VIEWS: u64 = 16_384;
const MAX_CACHED_TABLES: u64 = 4_096;
/// The list of an earlier state keeps its dropped views in memory for this long.
const TABLE_IDLE_TIME: Duration = Duration::from_secs(30);
/// A text that is not a dimension has 32 bytes, and a digit has 2.
const TEXT_WEIGHT: usize = 16;

/// The most that queries have asked of a view since the node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    #[default]
    None,
    /// It could have answered a query.
    Usable,
    /// It was the best source for a query.
    Read,
}

/// A view with what follows from its definition.
#[derive(Debug)]
pub struct PreparedView {
    pub id: ViewId,
    pub layout: ViewLayout,
    pub layout_digest: Digest,
    pub table_layout: Arc<Layout>,
    /// The vectors of each part, in the order of its commitments.
    pub(crate) vectors: Vec<VectorIndex>,
    /// The number of `vectors`, in which a text counts as [`TEXT_WEIGHT`].
    pub(crate) row_weight: usize,
    /// Whether the first key is a number, date or timestamp, of which queries select long ranges.
    pub(crate) has_range_key: bool,
    /// Whether its generations are derived from the rows of runs, and not from the views of segments.
    pub is_derived_by_run: bool,
    /// Whether the merge nodes hold its generations.
    pub is_merged: bool,
    /// Whether it has a date or timestamp as a key, or the table has none.
    pub(crate) serves_all_windows: bool,
    pub(crate) columns: RollupColumns,
    demand: Mutex<Demand>,
    table_query_count: AtomicU64,
    sample: Mutex<Option<Arc<Unit>>>,
}

impl PreparedView {
    pub fn new(id: ViewId, layout: ViewLayout, schema: &TableSchema) -> Self {
        Self::with_table_layout(id, layout, schema, Arc::new(Layout::new(schema)))
    }

    fn with_table_layout(
        id: ViewId,
        layout: ViewLayout,
        schema: &TableSchema,
        table_layout: Arc<Layout>,
    ) -> Self {
        let first_column = (layout.get_keys().first()).and_then(|x| schema.get_column(x.column));
        let vectors = layout.list_vectors(&table_layout);
        let texts = table_layout
            .columns()
            .iter()
            .filter(|x| matches!(x.encoding, Encoding::Text(vector) if vectors.contains(&vector)));
        let columns = (layout.get_rollup())
            .map_or_else(Default::default, |x| RollupColumns::new(&table_layout, x));
        let times = (schema.iter_columns()).filter(|(_, x)| x.data_type.ticks_per_day().is_some());
        let is_key = |column| layout.get_keys().iter().any(|key| key.column == column);
        Self {
            id,
            serves_all_windows: times.map(|(column, _)| is_key(column)).max() != Some(false),
            columns,
            layout_digest: layout.compute_digest(),
            row_weight: vectors.len() + (TEXT_WEIGHT - 1) * texts.count(),
            vectors,
            has_range_key: first_column
                .is_some_and(|x| is_comparable_number(x) || x.data_type.ticks_per_day().is_some()),
            layout,
            table_layout,
            is_derived_by_run: false,
            is_merged: false,
            demand: Mutex::default(),
            table_query_count: AtomicU64::new(0),
            sample: Mutex::default(),
        }
    }

    /// Such a view is a cuboid, which has only generations.
    pub fn is_automatic(&self) -> bool {
        self.is_merged && self.is_derived_by_run
    }

    /// Returns the rollup, if it stores extremes as vectors.
    pub(crate) fn find_rollup_with_extremes(&self) -> Option<&Rollup> {
        (self.layout.get_rollup()).filter(|rollup| !rollup.computed.extremes.is_empty())
    }

    pub fn build_attestation(&self, tree: &PartTree) -> ViewAttestation {
        ViewAttestation {
            view: self.id,
            root: tree.compute_root(self.layout_digest),
            page_count: tree.count_pages() as u32,
        }
    }

    /// Returns whether `unit` has this view of its own, or should get it.
    pub(crate) fn is_kept_for_unit(&self, policy: &IndexPolicy, unit: &Unit) -> bool {
        let is_attested = |id| unit.find_attestation(id).is_some();
        !self.is_derived_by_run
            || is_attested(self.id)
            || is_attested(self.id.to_inherited())
            || policy.needs_own_indexes(unit)
    }

    /// Returns the number of the table's vectors that precede the view's sums. All signers of a
    /// materialized view get the same, whichever added columns they have seen.
    pub(crate) fn count_table_vectors(&self) -> usize {
        let table = &self.table_layout;
        (self.layout.get_rollup()).map_or(table.vector_count(), |x| {
            x.find_first_sum_vector(table).into()
        })
    }

    /// Returns the index of `vector` among the view's vectors.
    ///
    /// # Panics
    ///
    /// If the view lacks it.
    pub(crate) fn find_position(&self, vector: VectorIndex) -> usize {
        (self.vectors.iter().position(|other| *other == vector)).expect("the view has the vector")
    }

    /// Returns the rollup, if that of a segment follows from those of its blocks.
    pub(crate) fn find_mergeable_rollup(&self) -> Option<&Rollup> {
        (self.layout.get_rollup()).filter(|rollup| rollup.extreme_columns.is_empty())
    }

    /// Views in demand are derived first.
    pub fn record_demand(&self, demand: Demand) {
        let mut own = self.demand.lock();
        *own = demand.max(*own);
    }

    pub fn get_demand(&self) -> Demand {
        match self.is_automatic() {
            true => Demand::Read,
            false => *self.demand.lock(),
        }
    }

    /// Counts a query of the table, whether or not it can use this view.
    pub fn record_table_query(&self) {
        self.table_query_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns whether it is a default index that none of many queries could use.
    pub(crate) fn is_unused_default(&self) -> bool {
        self.id.is_default_index()
            && self.get_demand() == Demand::None
            && self.table_query_count.load(Ordering::Relaxed) >= MIN_QUERIES_FOR_UNUSED_INDEX
    }

    /// Returns one of the largest units of which this node has recently had the view.
    pub fn get_sample(&self) -> Option<Arc<Unit>> {
        self.sample.lock().clone()
    }

    pub(crate) fn offer_sample(&self, unit: &Arc<Unit>) {
        let mut sample = self.sample.lock();
        if (sample.as_ref()).is_none_or(|other| other.id.level <= unit.id.level) {
            *sample = Some(unit.clone());
        }
    }
}

pub(crate) struct Catalog {
    /// View ids are never reused, so entries stay valid. `None` is a definition without a layout.
    views: Cache<(TableId, ViewId), Option<Arc<PreparedView>>>,
    /// By [`State::hash_views`].
    tables: Cache<Digest, TableViews>,
}

/// Both lists are in order of id.
#[derive(Clone)]
pub(crate) struct TableViews {
    pub declared: Arc<[Arc<PreparedView>]>,
    pub cuboids: Arc<[Arc<PreparedView>]>,
}

impl Catalog {
    pub fn new() -> Self {
        Self {
            views: Cache::new(MAX_CACHED_VIEWS),
            tables: (Cache::builder().max_capacity(MAX_CACHED_TABLES))
                .time_to_idle(TABLE_IDLE_TIME)
                .build(),
        }
    }

    pub fn remove_view(&self, table: TableId, view: ViewId) {
        self.views.invalidate(&(table, view));
    }

    /// Returns the views of `table` that are not automatic, in order of id.
    pub fn list_views(&self, state: &State, table: &Table) -> Vec<Arc<PreparedView>> {
        self.get_table_views(state, table).declared.to_vec()
    }

    pub fn get_table_views(&self, state: &State, table: &Table) -> TableViews {
        (self.tables).get_with(state.hash_views(table.id), || {
            self.prepare_views(state, table)
        })
    }

    fn prepare_views(&self, state: &State, table: &Table) -> TableViews {
        let (geometry, schema) = (state.genesis().geometry(), &table.definition.schema);
        let table_layout = LazyCell::new(|| Arc::new(Layout::new(schema)));
        let mut views = Vec::from_iter(state.list_views(table.id).iter().filter_map(|view| {
            self.views.get_with((table.id, view.id), || {
                let layout = ViewLayout::new(geometry, schema, &view.definition)
                    .inspect_err(|error| tracing::warn!(view.name, %error, "ignoring a view"));
                Some(Arc::new(PreparedView {
                    is_derived_by_run: view.definition.is_derived_by_run(),
                    is_merged: view.definition.is_merged,
                    ..PreparedView::with_table_layout(
                        view.id,
                        layout.ok()?,
                        schema,
                        table_layout.clone(),
                    )
                }))
            })
        }));
        views.sort_by_key(|view| view.id);
        let (cuboids, declared): (Vec<_>, Vec<_>) =
            views.into_iter().partition(|x| x.is_automatic());
        TableViews {
            declared: declared.into(),
            cuboids: cuboids.into(),
        }
    }
}
