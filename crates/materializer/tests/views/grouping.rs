//! The cells of random cuboids, against a plain evaluation of each row.

use std::collections::BTreeMap;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use tallyhouse_circuit::{Rollup, gadgets::Direction, piece::ComputedVectors};
use tallyhouse_materializer::{CellLimit, Cells, Cuboid, Grouping};
use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, Layout};

use crate::fixture::*;

const NUMBERS: [ColumnIndex; 5] = [DWELL, ID, TIME, LEFT, PRICE];

/// The value of each vector and of each column.
struct Row {
    vectors: Vec<I256>,
    columns: Vec<Option<I256>>,
}

impl Row {
    fn evaluate_expression(&self, expression: &Expr) -> I256 {
        expression.evaluate(&|column| self.columns[usize::from(column)])
    }
}

fn read_rows(fixture: &Fixture, table: &Layout) -> Vec<Row> {
    let rows = (fixture.batches.iter()).flat_map(|x| (0..x.row_count).map(move |row| (x, row)));
    Vec::from_iter(rows.map(|(batch, row)| Row {
        vectors: Vec::from_iter(batch.vectors.iter().map(|x| x.as_slice().get_padded(row))),
        columns: Vec::from_iter(
            (table.columns().iter()).map(|x| x.read_row(|x| batch.get_vector(x), row)),
        ),
    }))
}

/// Returns a step function of a column, which changes at the values of random rows.
fn generate_steps(rng: &mut StdRng, rows: &[Row], mut get_value: impl FnMut(i128) -> i128) -> Expr {
    let column = *NUMBERS.choose(rng).unwrap();
    let step_count = *[1, 3, 12].choose(rng).unwrap();
    let mut starts = Vec::from_iter(
        (rows.sample(rng, step_count)).filter_map(|x| x.columns[usize::from(column)]),
    );
    starts.sort_unstable();
    let initial_value = get_value(0);
    let steps = starts.into_iter().zip((1..).map(get_value));
    Expr::Step(
        Expr::Value(column).into(),
        StepFunction::new(initial_value, steps),
    )
}

fn generate_summand(rng: &mut StdRng, rows: &[Row]) -> Expr {
    let number = Expr::Value(*NUMBERS.choose(rng).unwrap());
    let [first, second] = [(); 2].map(|()| generate_steps(rng, rows, |index| index % 2));
    // Each of these is at the limit of a limb, or of a narrow value.
    let constant =
        (1 << [30, 31, 32, 61, 62, 63, 64].choose(rng).unwrap()) - rng.random_range(0..2);
    let term = match rng.random_range(0..9) {
        0 => Expr::IsValid(rng.random_range(PORT..=PRICE)),
        1 => number * Expr::Value(DWELL),
        2 => number + Expr::Constant(constant),
        3 => Expr::Constant(constant),
        4 => number.floor_divide(Expr::Constant(7)),
        5 => Expr::Remainder(number.into(), constant),
        6 => generate_steps(rng, rows, |index| (index % 3 - 1) * constant),
        7 => Expr::RowKey(vec![number.into(), Expr::IsValid(PORT).into()]),
        _ => number,
    };
    match rng.random_range(0..4) {
        0 => Expr::And(vec![first.into(), Expr::Not(second.into()).into()]) * term,
        // The sign of a row that may be a retraction.
        1 => (Expr::TRUE - first * Expr::Constant(2)) * term,
        _ => term,
    }
}

fn generate_rollup(rng: &mut StdRng, rows: &[Row], table: &Layout) -> Rollup {
    let mut columns = Vec::from_iter(PORT..=PRICE);
    columns.shuffle(rng);
    columns.truncate(*[0, 1, 1, 2, 3, 5].choose(rng).unwrap());
    let key_vectors =
        (columns.iter()).flat_map(|x| table.columns()[usize::from(*x)].list_vectors());
    let (mut computed, mut extreme_columns) = (ComputedVectors::default(), Vec::new());
    if rng.random_ratio(1, 4) {
        let count = rng.random_range(1..3);
        extreme_columns.extend(NUMBERS.sample(rng, count));
    } else {
        for _ in 0..rng.random_range(0..3) {
            computed
                .buckets
                .push(generate_steps(rng, rows, |index| index));
        }
        for extreme in NUMBERS
            .into_iter()
            .flat_map(|x| [(Direction::Min, x), (Direction::Max, x)])
        {
            computed
                .extremes
                .extend(rng.random_ratio(1, 2).then_some(extreme));
        }
    }
    let summands = (0..rng.random_range(0..8)).map(|_| generate_summand(rng, rows));
    Rollup {
        summands: [Expr::TRUE].into_iter().chain(summands).collect(),
        key_vectors: key_vectors.collect(),
        computed,
        extreme_columns,
    }
}

/// Returns the sets of a group: its extreme rows, of which the first also gets all others.
fn separate_extremes<'a>(rollup: &Rollup, rows: &[&'a Row]) -> Vec<Vec<&'a Row>> {
    let mut samples = Vec::from_iter(
        rollup
            .extreme_columns
            .iter()
            .flat_map(|column| {
                let get_value = |row: &usize| rows[*row].evaluate_expression(&Expr::Value(*column));
                [
                    (0..rows.len()).min_by_key(get_value),
                    (0..rows.len()).max_by_key(get_value),
                ]
            })
            .flatten(),
    );
    samples.sort_unstable();
    samples.dedup();
    let mut sets = Vec::from_iter(samples.iter().map(|row| vec![rows[*row]]));
    sets.resize(sets.len().max(1), Vec::new());
    sets[0].extend(
        (0..rows.len())
            .filter(|row| !samples.contains(row))
            .map(|row| rows[row]),
    );
    sets
}

fn compute_expected_cells(
    rollup: &Rollup,
    rows: &[Row],
    table: &Layout,
    max_cell_rows: usize,
) -> Vec<Vec<I256>> {
    let read_keys = |row: &Row, vectors: &[u16]| {
        let buckets = rollup
            .computed
            .buckets
            .iter()
            .map(|x| row.evaluate_expression(x));
        Vec::from_iter(
            vectors
                .iter()
                .map(|x| row.vectors[usize::from(*x)])
                .chain(buckets),
        )
    };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        groups
            .entry(read_keys(row, &rollup.key_vectors))
            .or_default()
            .push(row);
    }
    let copied_vectors = rollup.list_table_vectors(table);
    let aggregate_rows = |rows: &[&Row]| {
        let find_extreme = |(direction, column): &(_, ColumnIndex)| {
            let values = rows
                .iter()
                .filter_map(|row| row.columns[usize::from(*column)]);
            let extreme = match direction {
                Direction::Min => values.clone().min(),
                Direction::Max => values.clone().max(),
            };
            let tie_count = values.filter(|x| Some(*x) == extreme).skip(1).count();
            (extreme.unwrap_or_default(), I256::from(tie_count as u64))
        };
        let (extremes, tie_counts) = rollup.computed.extremes.iter().map(find_extreme).unzip();
        let sum_rows = |summand| {
            rows.iter()
                .map(|row| row.evaluate_expression(summand))
                .sum::<I256>()
        };
        let sums = rollup.summands.iter().map(sum_rows).collect();
        [
            read_keys(rows[0], &copied_vectors),
            extremes,
            tie_counts,
            sums,
        ]
        .concat()
    };
    let mut cells = Vec::new();
    for rows in groups.values() {
        let sets = separate_extremes(rollup, rows);
        cells.extend(
            sets.iter()
                .map(|set| aggregate_rows(&set[..set.len().min(max_cell_rows)])),
        );
        cells.extend(sets[0].chunks(max_cell_rows).skip(1).map(aggregate_rows));
    }
    cells
}

fn transpose_cells(_: usize, cells: Cells) -> Result<Vec<Vec<I256>>, CellLimit> {
    let vectors = cells?;
    let read_cell = |cell| Vec::from_iter(vectors.iter().map(|x| x.as_slice().get_padded(cell)));
    Ok((0..vectors[0].len()).map(read_cell).collect())
}

#[test]
fn cells_equal_a_plain_evaluation_whatever_the_threads_the_memory_and_the_other_cuboids() {
    let mut fixture = Fixture::create_table(true);
    fixture.append_rows(0..4_096 + 1_024 + 300);
    let table = &Layout::new(&fixture.table.definition.schema);
    let rows = read_rows(&fixture, table);
    let units =
        Vec::from_iter((fixture.units.iter()).map(|x| fixture.store.open_unit(x.content).unwrap()));
    let (directory, mut limits) = (tempfile::tempdir().unwrap(), Vec::new());
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rollups = Vec::from_iter((0..10).map(|_| generate_rollup(rng, &rows, table)));
        let max_cell_rows = [4_096, 100, 3][seed as usize % 3];
        let expected = Vec::from_iter(
            (rollups.iter()).map(|x| compute_expected_cells(x, &rows, table, max_cell_rows)),
        );
        // Some limits are exactly sufficient, and the others are one too low.
        let cuboids = Vec::from_iter(rollups.iter().zip(&expected).map(|(rollup, cells)| Cuboid {
            rollup,
            max_cell_count: cells.len() - usize::from(rng.random_ratio(1, 8)),
        }));
        for (thread_count, max_bytes) in [(1, usize::MAX), (3, 256 << 10)] {
            let grouping = Grouping {
                units: &units,
                table,
                max_cell_rows,
                max_bytes,
                spill_directory: (seed % 2 == 0).then_some(directory.path()),
            };
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
            let actual = (pool.build().unwrap())
                .install(|| grouping.group_rows(&cuboids, transpose_cells).unwrap());
            for (index, cuboid) in cuboids.iter().enumerate() {
                let (actual, expected) = (&actual[index], &expected[index]);
                let is_right = match actual {
                    _ if cuboid.max_cell_count < expected.len() => {
                        *actual == Err(CellLimit::Count(cuboid.max_cell_count))
                    }
                    Ok(cells) => cells == expected,
                    Err(limit) => {
                        grouping.group_single(*cuboid).unwrap() == Err(*limit)
                            && *limit == CellLimit::Memory(256 << 10)
                    }
                };
                assert!(
                    is_right,
                    "seed {seed}, {thread_count} threads: {:?}",
                    cuboid.rollup
                );
                limits.extend(actual.as_ref().err().copied());
            }
        }
    }
    assert!(limits.iter().any(|x| matches!(x, CellLimit::Count(_))));
    assert!(limits.iter().any(|x| matches!(x, CellLimit::Memory(_))));
}
