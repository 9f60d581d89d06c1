//! Chooses automatic views from one file of queries, and prints the rows that the queries of another
//! file would read, by the advisor's own cost model. It needs no network.
//!
//! `cargo run --release -p tallyhouse-bench --example choose_views -- --help`

#[path = "../time_sql/database.rs"]
mod database;
mod export;
mod observer;

use std::{collections::BTreeMap, fs, path::PathBuf, time::Instant};

use anyhow::Context;
use clap::Parser;
use observer::Observer;
use tallyhouse_advisor::{
    ExistingIndex, ObservedQuery, TableProfile, Traffic, TrafficReport, estimate_scanned_rows,
    select_views,
};
use tallyhouse_bench::workload::WorkloadName;
use tallyhouse_primitives::{Geometry, Level, codec};

const MAX_NEW_INDEX_COUNT: usize = 10;
const MAX_FAULTY_COUNT: usize = 6;
const COORDINATOR_COUNT: usize = 6 * (MAX_FAULTY_COUNT + 1);

#[derive(Parser)]
enum Command {
    /// Writes the schema, the rows and two files of queries of a built-in workload.
    Export {
        workload: WorkloadName,
        history_days: u16,
        directory: PathBuf,
        /// Moves each threshold of an ad hoc query by up to this share of its value.
        #[arg(long, default_value_t = 0)]
        threshold_spread_percent: u8,
        /// Exact grants, in place of ones with noise.
        #[arg(long)]
        exact: bool,
    },
    Evaluate(Options),
}

#[derive(clap::Args)]
struct Options {
    /// The owner's statements. `:buyer` stands for PUBLIC.
    #[arg(long)]
    schema: PathBuf,
    /// A table and its file. The first is a sample in order of arrival, and the others can be joined.
    #[arg(long, required = true, value_name = "NAME=FILE", value_parser = parse_table)]
    table: Vec<(String, PathBuf)>,
    /// A file with a label, a tab and a query on each line, as is `--test`.
    #[arg(long)]
    training: PathBuf,
    #[arg(long)]
    test: PathBuf,
    /// The rows of the table that the sample stands for.
    #[arg(long, value_delimiter = ',', default_value = "2000000000")]
    rows: Vec<u64>,
    #[arg(long, default_value_t = 32.0)]
    run_length: f64,
    /// The table's `automatic_views_percent`.
    #[arg(long, value_delimiter = ',', default_value = "100")]
    percent: Vec<u16>,
    #[arg(long, value_delimiter = ',', default_value = "1024")]
    max_views: Vec<usize>,
    /// Choose as coordinators do from their reports, and not as an owner does from a log.
    #[arg(long)]
    from_reports: bool,
    /// Add and drop no index.
    #[arg(long)]
    keep_indexes: bool,
    /// Saves the plans of the last choice in this file, for `time_views`.
    #[arg(long)]
    output: Option<PathBuf>,
}

fn parse_table(text: &str) -> anyhow::Result<(String, PathBuf)> {
    let (name, path) = text.split_once('=').context("expected NAME=FILE")?;
    Ok((name.into(), path.into()))
}

fn main() -> anyhow::Result<()> {
    let options = match Command::parse() {
        Command::Export {
            workload,
            history_days,
            directory,
            threshold_spread_percent,
            exact,
        } => {
            return export::export_workload(
                workload,
                history_days,
                threshold_spread_percent,
                exact,
                &directory,
            );
        }
        Command::Evaluate(options) => options,
    };
    let observer = Observer::load(&fs::read_to_string(&options.schema)?, &options.table)?;
    let start = Instant::now();
    let ((training, _), (test, labels)) = (
        observer.observe_file(&options.training)?,
        observer.observe_file(&options.test)?,
    );
    println!(
        "observed {} and {} plans in {:.1?}",
        training.len(),
        test.len(),
        start.elapsed()
    );
    let may_change_indexes = !options.keep_indexes && !options.from_reports;
    let reports = build_reports(&training);
    let traffic = match options.from_reports {
        true => Traffic::from_reports(&Vec::from_iter(&reports), MAX_FAULTY_COUNT, |_| true),
        false => Traffic::from_log(&training),
    };
    let limits =
        (options.percent.iter()).flat_map(|x| options.max_views.iter().map(move |y| (*x, *y)));
    for (row_count, (budget_percent, max_view_count)) in options
        .rows
        .iter()
        .flat_map(|x| limits.clone().map(move |y| (x, y)))
    {
        let indexes = observer
            .indexes
            .iter()
            .map(|(layout, is_default)| ExistingIndex {
                key_columns: layout.get_keys().iter().map(|key| key.column).collect(),
                is_optional: *is_default && may_change_indexes,
            });
        let mut table = TableProfile {
            geometry: Geometry::DEFAULT,
            schema: &observer.info.schema,
            sample: &observer.sample,
            segment_count: (row_count >> Geometry::DEFAULT.row_bits(Level::Segment)) as u32,
            replicated_segment_count: 32,
            run_length: options.run_length,
            day_count: observer.info.days.last.abs_diff(observer.info.days.first) + 1,
            signer_count: MAX_FAULTY_COUNT + 2,
            max_view_count,
            max_new_index_count: MAX_NEW_INDEX_COUNT * usize::from(may_change_indexes),
            budget_percent,
            declared_values_per_row: 0.0,
            indexes: indexes.collect(),
            views: Vec::new(),
        };
        println!(
            "{row_count} rows, {budget_percent}%; million rows a query, as mean / p90 / p99 / p99.9:"
        );
        print_costs(&table, &test, &labels);
        let start = Instant::now();
        let change = select_views(&table, &traffic);
        println!(
            " {} views and {} indexes in place of {} indexes, in {:.1?}; {:.0}% stored",
            change.added.len(),
            change.added_indexes.len(),
            change.removed_indexes.len(),
            start.elapsed(),
            change.stored_percent,
        );
        table.apply_change(&change);
        print_costs(&table, &test, &labels);
        if let Some(path) = &options.output {
            fs::write(path, codec::encode(&change.added))?;
        }
    }
    Ok(())
}

fn build_reports(queries: &[ObservedQuery]) -> Vec<TrafficReport> {
    Vec::from_iter((0..COORDINATOR_COUNT).map(|index| {
        let own = queries.iter().skip(index).step_by(COORDINATOR_COUNT);
        TrafficReport {
            duration_s: 600,
            queries: own.take(TrafficReport::MAX_QUERY_COUNT).cloned().collect(),
        }
    }))
}

/// Prints the costs of all queries, and of those with each label.
fn print_costs(table: &TableProfile, plans: &[ObservedQuery], labels: &[(String, usize)]) {
    let mut plan_costs = estimate_scanned_rows(table, &Traffic::from_log(plans)).into_iter();
    let mut costs = BTreeMap::<&str, Vec<f64>>::new();
    for (label, plan_count) in labels {
        let cost = plan_costs.by_ref().take(*plan_count).sum::<f64>() / 1e6;
        for name in ["all", label] {
            costs.entry(name).or_default().push(cost);
        }
    }
    let figures = costs.into_iter().map(|(label, mut costs)| {
        costs.sort_by(f64::total_cmp);
        let [p90, p99, p999] = [900, 990, 999].map(|rank| costs[costs.len() * rank / 1_000].abs());
        let mean = costs.iter().sum::<f64>() / costs.len() as f64;
        format!("{label} {mean:.2} / {p90:.1} / {p99:.1} / {p999:.0}")
    });
    println!("  {}", Vec::from_iter(figures).join("; "));
}
