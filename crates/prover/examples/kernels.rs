//! Times each kernel of the prover on generated columns.
//!
//! `cargo run --release -p tallyhouse-prover --example kernels -- ROW_BITS [THREADS] [NAME_PREFIX]`
//!
//! The column `unloaded` adds up the fastest run of each round, which estimates the time on a
//! machine that runs nothing else.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use rand::RngExt;
use tallyhouse_field::{
    Backend, Challenge, Field, Scalar,
    packed::{Kernel, LANE_COUNT, Packed},
};
use tallyhouse_primitives::IntSlice;
use tallyhouse_proof::{Column, Expr, Table, VectorId};
use tallyhouse_prover::{
    Values,
    columns::ColumnData,
    kernels::{
        FractionTree, Indexes, Leaves, LookupRows, LookupSumcheck, Polynomial, RowSumcheck,
        Segment, combine_vectors, compute_pushforward, evaluate_columns,
    },
};

const USAGE: &str = "usage: kernels ROW_BITS [THREADS] [NAME_PREFIX]";
const ROOFLINE_NAME: &str = "one field product";
const MIN_RUN_COUNT: usize = 7;
const MAX_RUN_COUNT: usize = 500;
const MIN_TOTAL_ROWS: usize = 1 << 24;
const PAGE_ROWS: usize = 4096;
/// Three keys, six digits of values, and five filter bits.
const COLUMN_BITS: [u32; 14] = [9, 3, 11, 11, 11, 11, 11, 11, 11, 1, 1, 1, 1, 1];

fn draw_scalar() -> Scalar {
    Scalar::random(&mut rand::rng())
}

fn draw_challenge() -> Challenge {
    Challenge::new(rand::random())
}

/// Multiplies this many elements within the first-level cache: the unit of the roofline.
struct Products(usize);

impl Kernel for Products {
    type Output = ();

    fn run<P: Packed>(self) {
        let mut values = [P::broadcast(draw_scalar()); 64];
        let factor = P::broadcast(draw_scalar());
        P::vectorize(
            #[inline(always)]
            || {
                for _ in 0..self.0.div_ceil(values.len() * LANE_COUNT) {
                    for value in black_box(&mut values) {
                        *value = value.mul(&factor);
                    }
                }
            },
        );
    }
}

type EndStep<'a> = &'a mut dyn FnMut();

/// Returns the duration of each step of `run`.
fn time_steps(run: &dyn Fn(EndStep)) -> Vec<Duration> {
    let mut instants = vec![Instant::now()];
    run(&mut || instants.push(Instant::now()));
    instants.push(Instant::now());
    instants.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

fn run_tree(segments: &[Segment], end_step: EndStep) {
    let mut tree = FractionTree::new(Backend::default(), segments);
    for layer in 0..tree.variable_count() {
        tree.begin_layer(draw_challenge());
        for _ in 0..layer {
            end_step();
            black_box(tree.compute_round());
            tree.bind(draw_challenge());
        }
        tree.end_layer(draw_scalar());
    }
}

fn run_lookups(rows: LookupRows, end_step: EndStep) {
    run_tree(&[Segment::Lookups(rows)], end_step);
    for (merged_bits, create) in [
        (2, LookupSumcheck::over_nodes as fn(_, _, &_, _) -> _),
        (1, LookupSumcheck::over_pairs),
    ] {
        let point = &rows.point[merged_bits..];
        end_step();
        let mut sumcheck = create(Backend::default(), rows, point, draw_scalar());
        for _ in point {
            end_step();
            black_box(sumcheck.compute_round());
            sumcheck.bind(draw_challenge());
        }
    }
}

fn run_row_sumcheck(polynomial: &Polynomial, point: &[Scalar], end_step: EndStep) {
    let mut sumcheck = RowSumcheck::new(Backend::default(), polynomial, point);
    for _ in point {
        end_step();
        black_box(sumcheck.compute_round());
        sumcheck.bind(draw_challenge());
    }
}

fn time_kernels(row_bits: u32, name_prefix: &str) {
    let row_count = 1 << row_bits;
    let report = |name: &str, run: &dyn Fn(EndStep)| {
        if !name.starts_with(name_prefix) && name != ROOFLINE_NAME {
            return;
        }
        let run_count = (MIN_TOTAL_ROWS / row_count).clamp(MIN_RUN_COUNT, MAX_RUN_COUNT);
        let runs: Vec<_> = (0..run_count).map(|_| time_steps(run)).collect();
        let per_row = |duration: Duration| duration.as_nanos() as f64 / row_count as f64;
        let find_fastest = |step| runs.iter().map(|steps| steps[step]).min();
        let unloaded = per_row((0..runs[0].len()).filter_map(find_fastest).sum());
        let mut totals: Vec<Duration> = runs.iter().map(|steps| steps.iter().sum()).collect();
        let first = per_row(totals[0]);
        totals.sort();
        let [best, median] = [0, run_count / 2].map(|index| per_row(totals[index]));
        println!("{name:<28}{unloaded:>10.2}{best:>10.2}{median:>10.2}{first:>10.2}");
    };
    println!("ns per row                    unloaded      best    median     first");

    let values = COLUMN_BITS.map(|bits| {
        let random = rand::rng().random_iter::<u16>().take(row_count);
        random.map(|value| value >> (16 - bits)).collect::<Vec<_>>()
    });
    let values = values
        .each_ref()
        .map(|values| Values::Int(IntSlice::U16(values)));
    let columns = values.map(ColumnData::from);
    let mut table = Table::new("rows", row_bits);
    let expressions: [Expr; 14] =
        std::array::from_fn(|index| table.add_column(Column::Committed(VectorId::Input(index))));
    let [key, key2, key3, digits @ .., a, b, c, d, e] = expressions;
    let [value, value2, value3] = [0, 2, 4].map(|index| {
        let high = table.scale(digits[index + 1], 1 << 11);
        table.add(digits[index], high)
    });
    let product = [b, c, d, e]
        .into_iter()
        .fold(a, |x, y| table.multiply(x, y));
    let [filtered_once, filtered] = [a, product].map(|filter| table.multiply(filter, value));
    let combine = |expressions: &[Expr]| Polynomial {
        table: &table,
        columns: &columns,
        constant: draw_scalar(),
        terms: expressions
            .iter()
            .map(|expression| (draw_scalar(), *expression))
            .collect(),
    };
    let point: Vec<_> = (0..row_bits).map(|_| draw_scalar()).collect();
    let create_segment = |weights: &[Expr], keys: &[Expr]| Segment::Fractions {
        row_bits,
        numerator: Leaves::Polynomial(combine(weights)),
        denominator: Leaves::Polynomial(combine(keys)),
    };

    let backend = Backend::default();
    report(ROOFLINE_NAME, &|_| backend.run(Products(row_count)));
    for (name, weights, keys) in [
        ("tree, count and sum", &[value][..], &[key][..]),
        ("tree, five filters", &[product, filtered], &[key]),
        (
            "tree, 4 weights and 3 keys",
            &[a, value, value2, value3],
            &[key, key2, key3],
        ),
    ] {
        report(name, &|end_step| {
            run_tree(&[create_segment(weights, keys)], end_step)
        });
    }
    if row_bits <= 13 {
        let create_check = |index: usize| create_segment(&[], &[digits[index % 6]]);
        let checks: Vec<_> = (0..32).map(create_check).collect();
        report("tree, 32 range checks", &|end_step| {
            run_tree(&checks, end_step)
        });
    }
    for (name, terms) in [
        ("row, one filter", [a, filtered_once, key]),
        ("row, five filters", [product, filtered, key]),
    ] {
        report(name, &|end_step| {
            run_row_sumcheck(&combine(&terms), &point, end_step)
        });
    }
    for bits in [3, 11, 15, 17] {
        let length = 1usize << bits;
        let differences = (0..row_count).map(|_| rand::random_range(0..length as i32));
        let indexes = &Indexes {
            offset: 0,
            differences: differences.collect(),
        };
        report(&format!("pushforward, {bits} bits"), &|_| {
            drop(compute_pushforward(backend, indexes, &point, length))
        });
        let rows = LookupRows {
            indexes,
            length,
            shift: draw_scalar(),
            point: &point,
        };
        report(&format!("look-up, {bits} bits"), &|end_step| {
            run_lookups(rows, end_step)
        });
    }
    report("evaluate one column", &|_| {
        drop(evaluate_columns(backend, &[&columns[0]], &point))
    });
    let starts = (0..row_count).step_by(PAGE_ROWS);
    let pages: Vec<_> = starts
        .map(|start| (draw_scalar(), values[0].slice(start..start + PAGE_ROWS)))
        .collect();
    report("fold one column", &|_| {
        drop(combine_vectors(backend, &pages, PAGE_ROWS))
    });
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let row_bits: u32 = arguments.next().ok_or(USAGE)?.parse()?;
    if !(5..=28).contains(&row_bits) {
        return Err(format!("ROW_BITS must be from 5 to 28, not {row_bits}").into());
    }
    let thread_count = arguments.next().map_or(Ok(1), |count| count.parse())?;
    let name_prefix = arguments.next().unwrap_or_default();
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .build()?;
    pool.install(|| time_kernels(row_bits, &name_prefix));
    Ok(())
}
