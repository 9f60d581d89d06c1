//! Times the stages of one piece for each of a sample of ad hoc queries, in thread CPU time.
//!
//! `cargo run --release -p tallyhouse-bench --example time_scans -- --help`

mod stages;
mod table;

use std::time::Instant;

use anyhow::ensure;
use clap::Parser;
use rayon::prelude::*;
use stages::{STAGES, StageLayer, StageTimes, take_times};
use table::Table;
use tallyhouse_bench::workload::{
    Dataset, Generator, Predicate, QueryClass, WorkloadName, choose_query, derive_rng,
};
use tallyhouse_circuit::{
    InputData, InputId, QueryCircuit, prove_final, prove_piece, verify_final, verify_piece,
};
use tallyhouse_commit::{BatchVerifier, ProverKey};
use tallyhouse_plan::{QueryPlan, reference::execute_plan};
use tallyhouse_primitives::{Geometry, Level, codec};
use tallyhouse_schema::Layout;
use tracing_subscriber::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TODAY: u64 = 20_000;

#[derive(Parser)]
struct Options {
    #[arg(long, value_enum, default_value = "freight")]
    workload: WorkloadName,
    /// Selects the rows and the queries.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The rows of the piece. They are rounded down to whole units of the highest level that fits.
    #[arg(long, default_value_t = 1 << 22, value_parser = clap::value_parser!(u32).range(1 << 12..=1 << 25))]
    rows: u32,
    #[arg(long, default_value_t = 24)]
    query_count: usize,
    /// Draws queries that restrict a dimension, which an index can serve, in place of the others.
    #[arg(long)]
    indexed: bool,
    /// Times only the queries with these indexes.
    #[arg(long, value_delimiter = ',')]
    only: Vec<usize>,
    /// The number of provers that run at once.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    provers: u32,
    /// The threads of each prover. Times are those of its first thread, so with several they show
    /// the critical path.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    threads: u32,
    /// Proofs of each query. The fastest is reported.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Also compares each answer with the reference executor's.
    #[arg(long)]
    check: bool,
}

/// The nanoseconds a row of the piece and of each stage, then the figures of `EXTRA_COLUMNS`.
type Figures = Vec<f64>;
const EXTRA_COLUMNS: [&str; 5] = ["estimate", "bytes", "KB", "final ms", "verify ms"];

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    tracing_subscriber::registry().with(StageLayer).init();
    let start = Instant::now();
    let generator = Generator::new(Dataset {
        workload: options.workload,
        seed: options.seed,
        row_count: 50_000_000,
        end_time_ms: TODAY * 86_400_000,
    });
    let key = ProverKey::generate(Geometry::DEFAULT)?;
    let count_units = |level| options.rows as usize / key.geometry().row_capacity(level);
    let levels = [Level::Segment, Level::Block].into_iter();
    let level = (levels.into_iter().find(|x| count_units(*x) > 0)).unwrap_or(Level::Page);
    let mut table = Table::generate(&key, &generator, level, count_units(level))?;
    let mut queries = Vec::new();
    for (index, sql) in draw_queries(&generator, &options).enumerate() {
        if options.only.is_empty() || options.only.contains(&index) {
            queries.push((index, table.plan_query(&sql)?, sql));
        }
    }
    for (_, plan, _) in &queries {
        let query = compile_query(&key, &table, plan)?;
        (query.list_vectors().par_iter()).for_each(|vector| {
            let units = (0..table.units.len()).into_par_iter();
            units.for_each(|unit| _ = table.commit_vector(&key, unit, *vector));
        });
    }
    eprintln!("set up in {:.1?}", start.elapsed());

    let columns = [&["total"][..], &STAGES, &EXTRA_COLUMNS].concat();
    let header = String::from_iter(columns.iter().map(|name| format!(" {name:>7.7}")));
    println!("query{header}");
    let print_figures = |label: &str, figures: &[f64], sql: &str| {
        let cells = String::from_iter(figures.iter().map(|x| format!(" {x:7.1}")));
        println!("{label:>5}{cells} {sql}");
    };
    let next_query = parking_lot::Mutex::new(queries.iter());
    let run_prover = || {
        let mut results = Vec::new();
        let pool = rayon::ThreadPoolBuilder::new()
            .thread_name(|_| "prover".into())
            .num_threads(options.threads as usize)
            .build()?;
        while let Some((index, plan, sql)) = { next_query.lock().next() } {
            let figures = pool.install(|| time_query(&key, &table, plan, &options))?;
            print_figures(&index.to_string(), &figures, sql);
            results.push(figures);
        }
        anyhow::Ok(results)
    };
    let results = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..options.provers).map(|_| scope.spawn(run_prover)));
        let results = threads.into_iter().map(|x| x.join().expect("no panic"));
        results.collect::<anyhow::Result<Vec<_>>>()
    })?
    .concat();
    let read_column = |column: usize| results.iter().map(move |figures| figures[column]);
    let means = (0..columns.len()).map(|x| read_column(x).sum::<f64>() / results.len() as f64);
    print_figures("mean", &Vec::from_iter(means), "");
    let maxima = (0..columns.len()).map(|x| read_column(x).fold(0.0, f64::max));
    print_figures("max", &Vec::from_iter(maxima), "");
    Ok(())
}

/// Returns ad hoc queries without their windows, as they apply to the units inside the window.
fn draw_queries(generator: &Generator, options: &Options) -> impl Iterator<Item = String> {
    let (mut rng, table) = (derive_rng("scans", &[options.seed]), generator.table());
    std::iter::repeat_with(move || choose_query(generator.workload(), TODAY as i64, &mut rng))
        .filter(|chosen| {
            let mut predicates = chosen.query.predicates.iter();
            chosen.class == QueryClass::AdHoc
                && predicates.any(|x| matches!(x, Predicate::In(..))) == options.indexed
        })
        .map(|mut chosen| {
            (chosen.query.predicates).retain(|x| x.get_column() != table.time_column);
            chosen.query.render_sql(table)
        })
        .take(options.query_count)
}

fn compile_query(key: &ProverKey, table: &Table, plan: &QueryPlan) -> anyhow::Result<QueryCircuit> {
    let (schema, dictionaries) = (&table.info.schema, &table.info.dictionaries);
    let get_max_code = |column| dictionaries.get(&column).map_or(0, |x| x.len());
    let days = (table.units.iter().map(|unit| unit.days)).reduce(|x, y| x.union(y));
    Ok(QueryCircuit::new(
        key.geometry(),
        plan,
        schema,
        get_max_code,
        days,
    )?)
}

fn time_query(
    key: &ProverKey,
    table: &Table,
    plan: &QueryPlan,
    options: &Options,
) -> anyhow::Result<Figures> {
    let sum = |times: &StageTimes| times.iter().sum::<f64>();
    let query = compile_query(key, table, plan)?;
    let get_commitment = |unit, vector| Some(table.commit_vector(key, unit, vector).0);
    let statement = query.build_statement(&table.units, get_commitment)?;
    let read_input = |&InputId { unit, vector }| InputData {
        runs: vec![(0, table.rows[unit].get_vector(vector))],
        hint: table.commit_vector(key, unit, vector).1.clone(),
    };
    let inputs = Vec::from_iter(statement.list_inputs().iter().map(read_input));
    let mut runs = Vec::new();
    for _ in 0..options.runs {
        take_times();
        runs.push((prove_piece(key, &statement, &inputs)?, take_times()));
    }
    runs.sort_by(|x, y| sum(&x.1).total_cmp(&sum(&y.1)));
    let ((proof, secret), times) = runs.swap_remove(0);

    let mut batch = BatchVerifier::new(key.verifier_key());
    take_times();
    let piece = verify_piece(&statement, &proof, &mut batch)?;
    let mut verification_ns = sum(&take_times());
    let (result, final_proof) = prove_final(key, &query, &[], &[(&piece, &secret)])?;
    let final_ns = sum(&take_times());
    verify_final(&query, &[], &[&piece], &result, &final_proof, &mut batch)?;
    batch.verify()?;
    verification_ns += sum(&take_times());
    ensure!(
        !options.check
            || result == execute_plan(plan, &Layout::new(&table.info.schema), &table.rows),
        "the proved result differs from the reference executor's"
    );
    let cost = statement.estimate_cost()?;
    let estimates = [cost.cpu_nanoseconds, cost.memory_bytes].map(|x| x as f64);
    let times = [&[sum(&times)][..], &times, &estimates].concat();
    let mut figures = Vec::from_iter(times.iter().map(|x| x / statement.count_rows() as f64));
    let kilobytes = codec::encode(&proof).len() as f64 / 1e3;
    figures.extend([kilobytes, final_ns / 1e6, verification_ns / 1e6]);
    Ok(figures)
}
