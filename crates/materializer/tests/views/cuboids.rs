//! The shards of a cuboid, from the partial cells of its sources, against the cells of all rows.

use std::{ops::Range, sync::Arc};

use tallyhouse_ledger_types::ViewId;
use tallyhouse_materializer::{
    Cuboid, Grouping, PreparedView,
    generations::cuboids::{CellCodec, CellOutline, CellPlan, ShardCells},
};
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, StepFunction, ViewDefinition};
use tallyhouse_primitives::{Digest, I256, IntVector, Level};
use tallyhouse_views::ViewLayout;

use crate::fixture::*;

const SOURCES: [Range<usize>; 3] = [0..2, 2..3, 3..6];

fn transpose_vectors(vectors: &[IntVector]) -> Vec<Vec<I256>> {
    let get_cell = |cell| Vec::from_iter(vectors.iter().map(|x| x.as_slice().get_padded(cell)));
    Vec::from_iter((0..vectors[0].len()).map(get_cell))
}

impl Fixture {
    fn with_sources() -> Self {
        let mut fixture = Self::create_table(true);
        (0..6).for_each(|index| fixture.append_rows(1_500 * index..1_500 * index + 4_096));
        fixture
    }

    fn prepare_cuboid(&self, keys: Vec<Expr>) -> PreparedView {
        let aggregates = [
            AggregateFunction::Sum,
            AggregateFunction::Min,
            AggregateFunction::Max,
        ]
        .map(|function| [DWELL, PRICE].map(|x| Aggregate::from_column(function, x)));
        let definition =
            ViewDefinition::for_automatic_view(build_plan(Expr::TRUE, keys, aggregates.concat()));
        let schema = &self.table.definition.schema;
        let layout = ViewLayout::new(KEY.geometry(), schema, &definition).unwrap();
        PreparedView::new(ViewId(0), layout, schema)
    }

    fn group_segments(&self, view: &PreparedView, segments: Range<usize>) -> Vec<IntVector> {
        let units = self.units[segments].iter();
        let grouping = Grouping {
            units: &Vec::from_iter(units.map(|x| self.store.open_unit(x.content).unwrap())),
            table: &view.table_layout,
            max_cell_rows: KEY.geometry().row_capacity(Level::Segment),
            max_bytes: usize::MAX,
            spill_directory: None,
        };
        let cuboid = Cuboid {
            rollup: view.layout.get_rollup().unwrap(),
            max_cell_count: usize::MAX,
        };
        grouping.group_single(cuboid).unwrap().unwrap()
    }

    fn create_codec<'a>(&self, view: &'a PreparedView) -> CellCodec<'a> {
        let dictionaries = self.chain.state.get_dictionaries(self.table.id).unwrap();
        CellCodec::new(KEY.geometry(), view, dictionaries)
    }

    fn encode_source(
        &self,
        view: &PreparedView,
        segments: Range<usize>,
    ) -> (Arc<CellOutline>, Vec<u8>) {
        let cells = self.group_segments(view, segments);
        let (outline, file) = self
            .create_codec(view)
            .encode_cells(Digest::default(), cells)
            .unwrap();
        (outline.into(), file)
    }

    /// Returns the cells of each shard.
    fn assemble_shards(&self, view: &PreparedView) -> Vec<Vec<Vec<I256>>> {
        let (outlines, files): (Vec<_>, Vec<_>) = SOURCES
            .map(|x| self.encode_source(view, x))
            .into_iter()
            .unzip();
        let plan = CellPlan::new(KEY.geometry(), view, outlines).unwrap();
        let read_pages = |(source, pages): (usize, Range<usize>)| {
            let bytes = &files[source][plan.outlines[source].locate_pages(&pages)];
            assert!(plan.outlines[source].check_pages(&pages, bytes));
            ((source, pages), bytes)
        };
        Vec::from_iter((0..plan.count_shards() as u32).map(|index| {
            let mut cells = ShardCells::new(index);
            for batch in plan.list_batches(KEY.geometry(), view, index) {
                let batch = batch.into_iter().map(read_pages).collect();
                cells
                    .add_batch(&self.create_codec(view), &plan, batch)
                    .unwrap();
            }
            transpose_vectors(&cells.vectors)
        }))
    }
}

#[test]
fn the_shards_have_each_cell_of_all_rows_once_and_follow_the_sort_keys() {
    let fixture = Fixture::with_sources();
    let bucket_values = |column, step: i128| {
        let steps = (1..100).map(|index| (I256::from(index * step), index));
        Expr::Step(Expr::Value(column).into(), StepFunction::new(0, steps))
    };
    let [port, firm, due] = [PORT, FIRM, DUE].map(Expr::Value);
    for (keys, min_shard_count) in [
        (vec![port.clone(), firm.clone()], 1),
        (vec![port.clone(), firm.clone(), get_day()], 2),
        // Only the buckets can divide this one.
        (vec![bucket_values(DWELL, 1), bucket_values(ID, 100)], 4),
        // The codes of its first key are not in the order of their values.
        (vec![due.clone(), port, firm, bucket_values(DWELL, 20)], 4),
    ] {
        let view = fixture.prepare_cuboid(keys.clone());
        let shards = fixture.assemble_shards(&view);
        let [mut actual, mut expected] = [
            shards.concat(),
            transpose_vectors(&fixture.group_segments(&view, 0..6)),
        ];
        actual.sort_unstable();
        expected.sort_unstable();
        assert!(actual == expected, "{keys:?}");
        let sizes = Vec::from_iter(shards.iter().map(Vec::len));
        let max_size = KEY.geometry().row_capacity(Level::Segment);
        assert!(
            sizes.len() >= min_shard_count && sizes.iter().all(|x| *x <= max_size),
            "{sizes:?}"
        );
        if keys[0] == due {
            let list_days = |shard: &Vec<Vec<I256>>| {
                let codes = shard.iter().map(|cell| cell[0].as_i64());
                let mut days = Vec::from_iter(codes.map(|x| (x > 0).then(|| decode_due_day(x))));
                days.sort_unstable();
                days
            };
            assert!(shards.iter().flat_map(list_days).is_sorted());
        }
    }
}

#[test]
fn wrong_pages_and_unsorted_cells_are_rejected_and_an_oversized_source_has_no_plan() {
    let fixture = Fixture::with_sources();
    let view = fixture.prepare_cuboid(vec![Expr::Value(PORT), Expr::Value(FIRM), get_day()]);
    let (outline, file) = fixture.encode_source(&view, 0..6);
    let [first, second, both] = [0..1, 1..2, 0..2].map(|x| &file[outline.locate_pages(&x)]);
    let mut changed = both.to_vec();
    changed[first.len() + 1] ^= 1;
    assert!(outline.check_pages(&(0..2), both));
    for bytes in [&changed, &[second, first].concat(), first, &file] {
        assert!(!outline.check_pages(&(0..2), bytes));
    }
    // No sort key reads the bucket, so only the grouping can order the cells by it.
    let bucket = Expr::Value(DWELL).apply_step(StepFunction::at_least(I256::new(40)));
    let by_bucket = fixture.prepare_cuboid(vec![bucket]);
    let cells = fixture.group_segments(&by_bucket, 0..1).into_iter();
    let swapped = cells
        .map(|x| tallyhouse_storage::gather_rows(x, &[1, 0]))
        .collect();
    let error = fixture
        .create_codec(&by_bucket)
        .encode_cells(Digest::default(), swapped)
        .err();
    assert!(error.unwrap().to_string().contains("not sorted"));
    assert!(CellPlan::new(KEY.geometry(), &view, vec![outline, Arc::default()]).is_none());
}
