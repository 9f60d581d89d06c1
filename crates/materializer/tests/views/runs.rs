//! The shards of the indexes and automatic views of a run.

use std::collections::BTreeMap;

use tallyhouse_circuit::gadgets::Direction;
use tallyhouse_materializer::{PreparedView, RunGrouping, generations::RunDerivation};
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, StepFunction, ViewDefinition, ViewKind};
use tallyhouse_primitives::{Digest, I256};
use tallyhouse_schema::{ColumnIndex, Encoding, Layout};
use tallyhouse_views::{Separator, ViewLayout};

use crate::fixture::*;

const SEGMENT_COUNT: u32 = 5;

impl Fixture {
    fn with_run() -> Self {
        let mut fixture = Self::create_table(true);
        for first_row in (0..SEGMENT_COUNT).map(|index| 1_500 * i64::from(index)) {
            fixture.append_rows(first_row..first_row + 4_096);
        }
        fixture
    }

    fn with_run_derivation(&self, view: &PreparedView, derive: impl FnOnce(RunDerivation)) {
        derive(RunDerivation {
            key: &KEY,
            units: &self.store,
            view,
            dictionaries: self.chain.state.get_dictionaries(self.table.id).unwrap(),
            merge_id: Digest::default(),
            segments: &Vec::from_iter(self.units.iter().map(|unit| unit.content)),
        });
    }
}

#[test]
fn a_batch_yields_the_computed_shards_and_refuses_exactly_the_wrong_claims() {
    let fixture = Fixture::with_run();
    for view in (fixture.views.iter()).filter(|view| view.layout.get_rollup().is_none()) {
        fixture.with_run_derivation(view, |run| {
            let [buckets, other_buckets] = [(); 2].map(|()| run.partition_rows().unwrap());
            let indexes = [3, 0, 4, 1, 2];
            let shards = indexes.map(|index| run.compute_shard(index, &buckets).unwrap());
            let commitments = shards.iter().map(|shard| shard.commitments.clone());
            let mut claims = Vec::from_iter(indexes.into_iter().zip(commitments));
            claims[1].1.points.swap(0, 1);
            // The negated point.
            claims[3].1.points.last_mut().unwrap().0[0] ^= 0x20;
            let checked = run.check_shards(claims, &other_buckets).unwrap();
            let verdicts = (checked.iter().zip(&shards))
                .map(|(actual, expected)| Some(actual.as_ref()?.file == expected.file));
            assert_eq!(
                Vec::from_iter(verdicts),
                [Some(true), None, Some(true), None, Some(true)]
            );
        });
    }
}

/// The length of a prefix of the least or the greatest key would disclose how far that one row lies
/// from the others.
#[test]
fn only_the_two_ends_of_a_run_have_no_bound() {
    let fixture = Fixture::with_run();
    fixture.with_run_derivation(&fixture.views[DWELL_INDEX], |run| {
        let buckets = run.partition_rows().unwrap();
        for index in 0..SEGMENT_COUNT {
            let (id, bytes) = run.compute_shard(index, &buckets).unwrap().file.unwrap();
            fixture.files.write_bytes(id, &bytes).unwrap();
            let trees = fixture.files.read_view(id).unwrap().disclose_trees(2);
            let is_bounded = trees
                .segment_bounds
                .unwrap()
                .map(|x| x != Separator::default());
            assert_eq!(
                is_bounded,
                [index > 0, index + 1 < SEGMENT_COUNT],
                "shard {index}"
            );
        }
    });
}

#[test]
fn the_groups_of_a_run_equal_those_of_a_plain_evaluation() {
    let fixture = Fixture::with_run();
    let schema = &fixture.table.definition.schema;
    let build_bucket = |column, step: i128| {
        let steps = [-10, 50].map(|x| I256::from(x * step)).into_iter().zip(1..);
        Expr::Value(column).apply_step(StepFunction::new(0, steps))
    };
    let keys = vec![
        Expr::Value(FIRM),
        build_bucket(DWELL, 1),
        build_bucket(PRICE, PRICE_STEP),
    ];
    let functions = [
        AggregateFunction::Sum,
        AggregateFunction::Min,
        AggregateFunction::Max,
    ];
    let aggregates =
        [DWELL, PRICE].map(|column| functions.map(|x| Aggregate::from_column(x, column)));
    let definition = ViewDefinition {
        kind: ViewKind::Automatic,
        plan: build_plan(Expr::TRUE, keys, aggregates.concat()),
        ..define_index(&[])
    };
    let layout = ViewLayout::new(KEY.geometry(), schema, &definition).unwrap();
    let (mut rollup, table) = (layout.get_rollup().unwrap().clone(), &Layout::new(schema));
    // Each of these products fits 62 bits, and the sum of six exceeds 63.
    let product = Expr::Multiply(Expr::Value(TIME).into(), Expr::Constant(-1_000).into());
    rollup.summands.push(product);
    assert_eq!(rollup.computed.extremes.len(), 4);

    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (batch, row) in
        (fixture.batches.iter()).flat_map(|x| (0..x.row_count).map(move |row| (x, row)))
    {
        let read_vector = move |vector: u16| {
            batch.vectors[usize::from(vector)]
                .as_slice()
                .get_padded(row)
        };
        let read_column = move |column: ColumnIndex| {
            let layout = &table.columns()[usize::from(column)];
            let Encoding::Digits(digits) = &layout.encoding else {
                unreachable!("the view evaluates only numbers");
            };
            let value: I256 = digits
                .iter()
                .map(|x| read_vector(x.vector) * x.weight)
                .sum();
            (layout.validity.is_none_or(|x| read_vector(x) == 1)).then_some(value)
        };
        let buckets = rollup
            .computed
            .buckets
            .iter()
            .map(|x| x.evaluate(&read_column));
        let keys = rollup
            .key_vectors
            .iter()
            .copied()
            .map(read_vector)
            .chain(buckets);
        groups
            .entry(Vec::from_iter(keys))
            .or_default()
            .push(read_column);
    }
    let expected = groups.into_iter().map(|(keys, rows)| {
        let find_extreme = |(direction, column): &(_, _)| {
            let values = rows.iter().filter_map(|read_column| read_column(*column));
            let extreme = match direction {
                Direction::Min => values.clone().min(),
                Direction::Max => values.clone().max(),
            };
            let tie_count = values.filter(|x| Some(*x) == extreme).skip(1).count();
            (extreme.unwrap_or_default(), I256::from(tie_count as u64))
        };
        let (extremes, tie_counts) = rollup.computed.extremes.iter().map(find_extreme).unzip();
        let sum_rows = |summand: &Expr| rows.iter().map(|row| summand.evaluate(row)).sum::<I256>();
        [
            keys,
            extremes,
            tie_counts,
            rollup.summands.iter().map(sum_rows).collect(),
        ]
        .concat()
    });

    let segments = fixture
        .units
        .iter()
        .map(|x| fixture.store.open_unit(x.content).unwrap());
    let grouping = RunGrouping {
        segments: &Vec::from_iter(segments),
        table,
        rollup: &rollup,
        max_group_count: usize::MAX,
    };
    let vectors = grouping.group_rows().unwrap();
    let read_group = |group| Vec::from_iter(vectors.iter().map(|x| x.as_slice().get_padded(group)));
    let mut actual = Vec::from_iter((0..vectors[0].len()).map(read_group));
    actual.sort();
    assert_eq!(actual, Vec::from_iter(expected));
}
