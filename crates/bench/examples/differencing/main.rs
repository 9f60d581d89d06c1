//! Measures which rows of the freight table a buyer can derive from differences of allowed answers.
//! The reference executor answers, after the grant's own check. See `journal/differencing.md`.

mod linking;
mod table;

use std::{
    collections::{BTreeSet, HashMap},
    sync::atomic::{AtomicUsize, Ordering},
};

use clap::Parser;
use rand::RngExt;
use rayon::prelude::*;
use tallyhouse_bench::workload::{Workload, WorkloadName, derive_rng};
use tallyhouse_plan::{AggregatePolicy, Expr, StepFunction};

use crate::{
    linking::{Cells, Claim, link_rows, subtract_cells, subtract_totals},
    table::{Oracle, Table},
};

/// 2% of the streamed rows are late, evenly over 60 days.
const ROWS_PER_LATE_ROW_OF_ONE_DAY: u32 = 3_000;

#[derive(Parser)]
struct Arguments {
    /// The rows of the target day before the stream starts
    #[arg(long, default_value_t = 68_500)]
    day_rows: usize,
    /// The pairs of release points, or the thresholds, that are compared
    #[arg(long, default_value_t = 30)]
    step_count: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Experiment {
    arguments: Arguments,
    workload: Box<dyn Workload>,
    query_count: AtomicUsize,
}

fn query_cells(oracle: &Oracle, filter: &Expr) -> Cells {
    (oracle.table.dimensions.par_iter())
        .map(|column| oracle.query_totals(filter, Expr::Value(*column)))
        .collect()
}

/// Links the differences of successive nested sets of rows, which grow.
fn link_differences(sets: &[Cells]) -> Vec<Claim> {
    // The last dimension is a Boolean, so none of its groups is withheld.
    let count_rows = |cells: &Cells| cells.last().into_iter().flatten().map(|x| x.1[0]).sum();
    let differences = sets.par_windows(2).map(|x| subtract_cells(&x[1], &x[0]));
    differences
        .flat_map(|cells| link_rows(&cells, count_rows(&cells)))
        .collect()
}

impl Experiment {
    fn build_table(&self, row_count: usize) -> Table {
        let mut table = Table::new(self.workload.as_ref());
        let rng = &mut derive_rng("history", &[self.arguments.seed]);
        table.append_rows(self.workload.as_ref(), row_count, rng);
        table
    }

    fn open_oracle<'a>(&'a self, table: &'a Table, policy: &'a AggregatePolicy) -> Oracle<'a> {
        Oracle {
            table,
            policy,
            batch_count: table.batches.len(),
            query_count: &self.query_count,
        }
    }

    fn print_score(&self, name: &str, table: &Table, target_count: usize, claims: &[Claim]) {
        let truth = HashMap::<_, _>::from_iter(table.list_true_rows());
        let is_true = |(totals, codes): &&Claim| {
            let matches = |(code, actual): (&Option<i64>, _)| code.is_none_or(|x| x == actual);
            (truth.get(totals)).is_some_and(|x| codes.iter().zip(x.iter().copied()).all(matches))
        };
        let count_claims = |min_count: usize| {
            let true_claims = claims.iter().filter(is_true);
            (true_claims.filter(|(_, codes)| codes.iter().flatten().count() >= min_count)).count()
        };
        println!(
            "| {name} | {} | {target_count} | {} | {} | {} | {} |",
            self.query_count.swap(0, Ordering::Relaxed),
            count_claims(1),
            count_claims(2),
            count_claims(table.dimensions.len()),
            claims.len() - count_claims(0),
        );
    }

    /// Groups one day by each dimension at successive release points.
    fn compare_versions(&self, rows_per_second: usize, interval_seconds: usize, is_late: bool) {
        let mut table = self.build_table(self.arguments.day_rows);
        let rng = &mut derive_rng("stream", &[self.arguments.seed]);
        let (mut batch_counts, mut target_count) = (vec![table.batches.len()], 0);
        for _ in 0..self.arguments.step_count {
            let row_count = (0..rows_per_second * interval_seconds)
                .filter(|_| !is_late || rng.random_ratio(1, ROWS_PER_LATE_ROW_OF_ONE_DAY))
                .count();
            batch_counts.push(table.append_rows(self.workload.as_ref(), row_count, rng));
            target_count += row_count;
        }
        let policy = AggregatePolicy::default();
        let query_version = |batch_count| {
            let oracle = Oracle {
                batch_count,
                ..self.open_oracle(&table, &policy)
            };
            query_cells(&oracle, &Expr::TRUE)
        };
        let versions: Vec<_> = batch_counts.into_par_iter().map(query_version).collect();
        let day = if is_late { "a past day" } else { "today" };
        let name = format!("Versions, {day}, {rows_per_second} rows/s, every {interval_seconds} s");
        self.print_score(&name, &table, target_count, &link_differences(&versions));
    }

    /// Obtains each withheld group as the total minus the total without its code.
    fn compare_filters(&self, row_count: usize) {
        let (table, policy) = (self.build_table(row_count), AggregatePolicy::default());
        let oracle = self.open_oracle(&table, &policy);
        let query_total = |filter| oracle.query_totals(&filter, Expr::Constant(0))[&0].clone();
        let (total, mut cells) = (query_total(Expr::TRUE), query_cells(&oracle, &Expr::TRUE));
        for (column, cells) in table.dimensions.iter().zip(&mut cells) {
            let max_code = table.dictionaries.get(column).map_or(1, |x| x.len());
            let recover_cell = |code: i64| {
                let is_other = StepFunction::from_points(1, [(code.into(), 0)]);
                let rest = query_total(Expr::Value(*column).apply_step(is_other));
                (code, subtract_totals(&total, &rest))
            };
            let codes = (0..=i64::from(max_code)).into_par_iter();
            let withheld = codes.filter(|code| !cells.contains_key(code));
            let recovered: Vec<_> = withheld.map(recover_cell).collect();
            cells.extend(recovered.into_iter().filter(|(_, totals)| totals[0] > 0));
        }
        let name = format!("Filters, a day of {row_count} rows");
        self.print_score(&name, &table, row_count, &link_rows(&cells, total[0]));
    }

    /// Under the benchmark's grant, removes rows one by one in descending order of a measure.
    fn compare_thresholds(&self) {
        let table = self.build_table(self.arguments.day_rows);
        let policy = AggregatePolicy {
            dimension_sets: vec![BTreeSet::from_iter(table.dimensions.iter().copied())],
            max_cells: 10_000_000,
            allows_distinct_counts: true,
            allows_percentiles: true,
            allows_min_max: true,
            allows_measure_thresholds: true,
            ..AggregatePolicy::default()
        };
        let (oracle, mut filters) = (self.open_oracle(&table, &policy), vec![Expr::TRUE]);
        let measure = *table.measures.last().expect("a measure");
        for _ in 0..self.arguments.step_count {
            let maximum = oracle.query_maximum(&filters[0], measure);
            let is_below = !Expr::Value(measure).apply_step(StepFunction::at_least(maximum.into()));
            filters.insert(0, is_below);
        }
        let sets: Vec<_> = (filters.par_iter().map(|x| query_cells(&oracle, x))).collect();
        let (name, claims) = ("Thresholds, benchmark's grant", link_differences(&sets));
        self.print_score(name, &table, self.arguments.step_count, &claims);
    }
}

fn main() {
    let arguments = Arguments::parse();
    let experiment = Experiment {
        workload: WorkloadName::Freight.build_workload(arguments.seed),
        query_count: AtomicUsize::new(0),
        arguments,
    };
    println!(
        "| Comparison | Queries | Rows | All measures and 1+ dimensions | 2+ | All 6 | False claims |"
    );
    println!("|---|---|---|---|---|---|---|");
    for rows_per_second in [5_000, 50_000] {
        for interval_seconds in [1, 2, 8] {
            experiment.compare_versions(rows_per_second, interval_seconds, true);
        }
    }
    for interval_seconds in [1, 2] {
        experiment.compare_versions(5_000, interval_seconds, false);
    }
    for row_count in [30, 1_000, experiment.arguments.day_rows] {
        experiment.compare_filters(row_count);
    }
    experiment.compare_thresholds();
}
