//! Proves any queries over any table as one piece and a final step, without a network, and prints
//! their thread CPU time, bytes and estimated memory.
//!
//! `cargo run --release -p tallyhouse-bench --example time_sql -- --help`

mod database;
#[path = "../time_scans/stages.rs"]
mod stages;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    num::NonZeroUsize,
    path::PathBuf,
};

use anyhow::{Context, ensure};
use clap::Parser;
use database::Database;
use rayon::prelude::*;
use stages::{STAGES, StageLayer, take_times};
use tallyhouse_circuit::{
    InputData, InputId, QueryCircuit, prove_final, prove_piece, verify_final, verify_piece,
};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey, UnitHint};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_plan::{RowFacts, RowSet, reference::execute_plan};
use tallyhouse_primitives::{Geometry, Level, codec};
use tallyhouse_schema::{EncodedRows, Layout, RowBatch, VectorIndex};
use tracing_subscriber::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXTRA_COLUMNS: [&str; 6] = ["final", "verify", "KB", "finalKB", "est.ms", "est.MB"];

#[derive(Parser)]
struct Options {
    /// A script whose CREATE TABLE and GRANT statements are run. `:buyer` stands for PUBLIC.
    #[arg(long)]
    schema: PathBuf,
    /// A table and its file. The first is proved, and the others can be joined.
    #[arg(long, required = true, value_name = "NAME=FILE", value_parser = parse_table)]
    table: Vec<(String, PathBuf)>,
    /// A file with a label, a tab and a query on each line.
    #[arg(long)]
    queries: PathBuf,
    /// Proves one row in this many. Dictionaries and day bounds are those of all rows.
    #[arg(long, default_value = "1")]
    stride: NonZeroUsize,
    /// Commits to pages, as an index serves them, in place of the largest units that fit.
    #[arg(long)]
    pages: bool,
    /// The number of single-threaded provers that run at once.
    #[arg(long, default_value = "1")]
    provers: NonZeroUsize,
    /// Proofs of each query. Each column shows its least value.
    #[arg(long, default_value = "1")]
    runs: NonZeroUsize,
    /// Also compares each answer with the reference executor's.
    #[arg(long)]
    check: bool,
}

/// The proved rows, as units of one level.
struct Table {
    layout: Layout,
    units: Vec<RowSet>,
    rows: Vec<EncodedRows>,
    commitments: BTreeMap<(usize, VectorIndex), (Commitment, UnitHint)>,
}

fn parse_table(text: &str) -> anyhow::Result<(String, PathBuf)> {
    let (name, path) = text.split_once('=').context("expected NAME=FILE")?;
    Ok((name.into(), path.into()))
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    tracing_subscriber::registry().with(StageLayer).init();
    let script = fs::read_to_string(&options.schema)?;
    let (database, batch) = Database::load(&script, &options.table, options.stride.get())?;
    let (info, geometry) = (database.get_info()?, Geometry::DEFAULT);
    let get_max_code = |column| info.dictionaries.get(&column).map_or(0, |x| x.len());
    let mut queries = Vec::new();
    for line in fs::read_to_string(&options.queries)?.lines() {
        let (label, sql) = line.split_once('\t').context("a query has no label")?;
        for plan in database.plan_query(sql).with_context(|| sql.to_owned())? {
            let days = Some(info.days);
            let query = QueryCircuit::new(geometry, &plan, &info.schema, get_max_code, days)?;
            queries.push((label.to_owned(), query));
        }
    }
    drop(database);

    let mut levels = [Level::Segment, Level::Block].into_iter();
    let level = levels.find(|level| geometry.row_capacity(*level) <= batch.row_count());
    let level = level.filter(|_| !options.pages).unwrap_or(Level::Page);
    let capacity = geometry.row_capacity(level);
    let encode_unit = |start: usize| {
        let rows = start..batch.row_count().min(start + capacity);
        let columns = Vec::from_iter(batch.columns.iter().map(|x| x[rows.clone()].to_vec()));
        RowBatch { columns }.encode(&info.schema, &info.dictionaries)
    };
    let starts = (0..batch.row_count()).into_par_iter().step_by(capacity);
    let rows = starts.map(encode_unit).collect::<Result<Vec<_>, _>>()?;
    drop(batch);
    let mut facts = RowFacts {
        days: info.other_days.clone(),
        ..RowFacts::default()
    };
    (facts.days).extend(info.schema.find_time_column().map(|x| (x.0, info.days)));
    let key = ProverKey::generate(geometry)?;
    let vectors = BTreeSet::from_iter(queries.iter().flat_map(|x| x.1.list_vectors()));
    let inputs = (0..rows.len()).flat_map(|unit| vectors.iter().map(move |x| (unit, *x)));
    let commit_input = |(unit, vector): (usize, VectorIndex)| {
        let values = rows[unit].get_vector(vector);
        ((unit, vector), key.commit_unit(level, values, Scalar::ONE))
    };
    let table = Table {
        layout: Layout::new(&info.schema),
        units: Vec::from_iter(rows.iter().map(|rows| RowSet {
            level,
            row_count: rows.row_count,
            facts: facts.clone(),
        })),
        commitments: (Vec::from_iter(inputs).into_par_iter().map(commit_input)).collect(),
        rows,
    };

    let columns = [&["piece"][..], &STAGES, &EXTRA_COLUMNS].concat();
    let header = String::from_iter(columns.iter().map(|name| format!(" {name:>7.7}")));
    println!("{:24}{header}", "times in ms");
    let next_query = parking_lot::Mutex::new(queries.iter());
    let run_prover = || {
        let pool = rayon::ThreadPoolBuilder::new()
            .thread_name(|_| "prover".into())
            .num_threads(1)
            .build()?;
        while let Some((label, query)) = { next_query.lock().next() } {
            let run_query = || pool.install(|| time_query(&key, &table, query, options.check));
            let mut figures = run_query().context(label.clone())?;
            for _ in 1..options.runs.get() {
                (figures.iter_mut().zip(run_query()?)).for_each(|(x, y)| *x = x.min(y));
            }
            let cells = String::from_iter(figures.iter().map(|x| format!(" {x:7.1}")));
            println!("{label:24}{cells}");
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..options.provers.get()).map(|_| scope.spawn(run_prover)));
        (threads.into_iter()).try_for_each(|thread| thread.join().expect("no panic"))
    })
}

/// Returns the milliseconds of the piece and of each stage, then the figures of `EXTRA_COLUMNS`.
fn time_query(
    key: &ProverKey,
    table: &Table,
    query: &QueryCircuit,
    checks_result: bool,
) -> anyhow::Result<Vec<f64>> {
    let take_milliseconds = || take_times().iter().sum::<f64>() / 1e6;
    let get_commitment = |unit, vector| Some(table.commitments[&(unit, vector)].0);
    let statement = query.build_bounded_statement(&table.units, |_| None, get_commitment)?;
    let read_input = |&InputId { unit, vector }| InputData {
        runs: vec![(0, table.rows[unit].get_vector(vector))],
        hint: table.commitments[&(unit, vector)].1.clone(),
    };
    let inputs = Vec::from_iter(statement.list_inputs().iter().map(read_input));
    take_times();
    let (proof, secret) = prove_piece(key, &statement, &inputs)?;
    let stage_times = take_times().map(|nanoseconds| nanoseconds / 1e6);

    let mut batch = BatchVerifier::new(key.verifier_key());
    let piece = verify_piece(&statement, &proof, &mut batch)?;
    let mut verification_time = take_milliseconds();
    let (result, final_proof) = prove_final(key, query, &[], &[(&piece, &secret)])?;
    let final_time = take_milliseconds();
    verify_final(query, &[], &[&piece], &result, &final_proof, &mut batch)?;
    batch.verify()?;
    verification_time += take_milliseconds();
    ensure!(
        !checks_result || result == execute_plan(query.plan(), &table.layout, &table.rows),
        "the proved result differs from the reference executor's"
    );
    let cost = statement.estimate_cost()?;
    let extra_figures = [
        final_time,
        verification_time,
        codec::encode(&proof).len() as f64 / 1e3,
        codec::encode(&final_proof).len() as f64 / 1e3,
        cost.cpu_nanoseconds as f64 / 1e6,
        cost.memory_bytes as f64 / 1e6,
    ];
    Ok([
        &[stage_times.iter().sum()][..],
        &stage_times,
        &extra_figures,
    ]
    .concat())
}
