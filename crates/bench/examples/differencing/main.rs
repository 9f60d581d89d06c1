//! Measures which rows of the freight table a buyer can derive from differences of allowed answers.
//! The reference executor answers, after the grant's own checks. See `journal/differencing.md`.

mod buyer;
mod linking;
mod table;
mod withholding;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::atomic::Ordering,
};

use clap::Parser;
use rand::RngExt;
use rayon::prelude::*;
use tallyhouse_bench::workload::{Workload, WorkloadName, derive_rng};
use tallyhouse_plan::{AggregatePolicy, Expr, StepFunction};

use crate::{
    buyer::{Buyer, RowSet},
    linking::{
        Cells, Claim, MAX_EXHAUSTIVE_ROWS, assign_codes, link_rows, subtract_cells, subtract_totals,
    },
    table::Table,
};

/// 2% of the streamed rows are late, evenly over 60 days.
const ROWS_PER_LATE_ROW_OF_ONE_DAY: u32 = 3_000;
/// The day of the rows that the table has at the start, and a day without rows.
const HISTORY_DAY: i64 = 20_000;
const NEW_DAY: i64 = HISTORY_DAY + 1;
/// The first rows of a new table, which the buyer is assumed to know.
const KNOWN_ROW_COUNT: usize = 12;

#[derive(Parser)]
struct Arguments {
    /// The rows of the table at the start, all of one day
    #[arg(long, default_value_t = 68_500)]
    history_rows: usize,
    /// The pairs of release points, or the thresholds, that are compared
    #[arg(long, default_value_t = 30)]
    step_count: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Measure the withholding of small differences, in place of the attacks
    #[arg(long)]
    withholding: bool,
}

struct Experiment {
    arguments: Arguments,
    workload: Box<dyn Workload>,
    policies: [(&'static str, AggregatePolicy); 2],
}

fn select_rows(batch_count: usize, filter: &Expr) -> RowSet {
    RowSet {
        batch_count,
        filter: filter.clone(),
    }
}

/// Links the differences of successive sets of rows, each of which contains the one before.
fn link_differences(sets: &[Cells]) -> Vec<Claim> {
    (sets
        .par_windows(2)
        .flat_map(|x| link_rows(&subtract_cells(&x[1], &x[0]))))
    .collect()
}

fn query_sets(buyer: &Buyer, sets: &[RowSet]) -> Vec<Cells> {
    let query_set = |rows| buyer.query_cells(rows, &buyer.table.dimensions);
    sets.par_iter().map(query_set).collect()
}

/// Takes one breakdown of `rows` by each dimension, and searches it for the rows of `claims`.
fn apply_breakdowns(buyer: &Buyer, rows: &RowSet, claims: &mut Vec<Claim>) {
    let mut cells = buyer.query_cells(rows, &buyer.table.dimensions);
    for (column, groups) in &mut cells.by_dimension {
        // The total minus the shown groups is the group of a code that is withheld alone.
        let schema_column = buyer.table.schema.get_column(*column).expect("a column");
        let first_code = i64::from(schema_column.has_dictionary() && !schema_column.is_nullable);
        let codes = first_code..=i64::from(buyer.table.get_max_code(*column));
        let withheld = Vec::from_iter(codes.filter(|code| !groups.contains_key(code)));
        if let ([code], Some(total)) = (&withheld[..], &cells.total) {
            let remainder = groups
                .values()
                .fold(total.clone(), |x, y| subtract_totals(&x, y));
            groups.insert(*code, remainder);
        }
    }
    let known = BTreeSet::from_iter(claims.iter().map(|claim| claim.measures.clone()));
    claims.extend(
        link_rows(&cells)
            .into_iter()
            .filter(|x| !known.contains(&x.measures)),
    );
    assign_codes(claims, &cells);
}

/// Adds what the public state shows about rows that are saved one by one: each firm is its own
/// writer, and a dictionary grows when a value is first used.
fn apply_public_state(table: &Table, first_row: usize, claims: &mut [Claim]) {
    let firm = table.schema.find_column("firm").expect("a column");
    let mut used_codes = BTreeSet::new();
    for (index, row) in table.list_true_rows().into_iter().enumerate() {
        let is_public = |(column, code): &(_, i64)| {
            let has_dictionary = table.schema.columns()[usize::from(*column)].has_dictionary();
            (used_codes.insert((*column, *code)) && has_dictionary && *code != 0) || *column == firm
        };
        let codes = BTreeMap::from_iter(row.codes.into_iter().filter(is_public));
        if index >= first_row
            && let Some(claim) = claims.iter_mut().find(|x| x.measures == row.measures)
        {
            claim.codes.extend(codes);
        }
    }
}

impl Experiment {
    /// Builds the history and then appends `row_counts` to `day`. Returns the table, and its batch
    /// count at each of these versions.
    fn build_table(
        &self,
        history_rows: usize,
        day: i64,
        row_counts: &[usize],
    ) -> (Table, Vec<usize>) {
        let (workload, rng) = (
            self.workload.as_ref(),
            &mut derive_rng("rows", &[self.arguments.seed]),
        );
        let mut table = Table::new(workload);
        let mut versions = vec![table.append_rows(workload, history_rows, HISTORY_DAY, rng)];
        versions
            .extend((row_counts.iter()).map(|count| table.append_rows(workload, *count, day, rng)));
        (table, versions)
    }

    /// Runs `attack` under each grant, lets it use the breakdowns that it has left, and prints how
    /// many of the table's rows from `first_row` on it recovered.
    fn score_attack(
        &self,
        name: &str,
        table: &Table,
        first_row: usize,
        attack: impl Fn(&Buyer) -> Vec<Claim>,
    ) {
        let rows = table.list_true_rows().into_iter().enumerate();
        let truth =
            HashMap::<_, _>::from_iter(rows.map(|(index, x)| (x.measures, (index, x.codes))));
        for (grant_name, policy) in &self.policies {
            let buyer = Buyer::new(table, policy);
            let mut claims = attack(&buyer);
            apply_breakdowns(
                &buyer,
                &select_rows(table.batches.len(), &Expr::TRUE),
                &mut claims,
            );
            let (mut counts, mut false_count) = (vec![0; table.dimensions.len() + 1], 0);
            for Claim { measures, codes } in &claims {
                match truth.get(measures) {
                    Some((index, actual)) if codes.iter().all(|(x, code)| actual[x] == *code) => {
                        counts[codes.len()] += usize::from(*index >= first_row)
                    }
                    _ => false_count += 1,
                }
            }
            let counts = [0, 1, 2, 3, table.dimensions.len()]
                .map(|x| counts[x..].iter().sum::<usize>().to_string());
            println!(
                "| {name} | {grant_name} | {} | {} | {} | {false_count} |",
                buyer.answer_count.load(Ordering::Relaxed),
                table.batches.iter().map(|x| x.row_count).sum::<usize>() - first_row,
                counts.join(" | "),
            );
        }
    }

    /// Returns the rows that one day gains at successive release points, a second apart.
    fn sample_row_counts(&self, rows_per_second: usize, is_late: bool) -> Vec<usize> {
        let rng = &mut derive_rng("stream", &[self.arguments.seed]);
        Vec::from_iter((0..self.arguments.step_count).map(|_| {
            let rows = 0..rows_per_second;
            rows.filter(|_| !is_late || rng.random_ratio(1, ROWS_PER_LATE_ROW_OF_ONE_DAY))
                .count()
        }))
    }

    /// Groups one day by each dimension at successive release points.
    fn compare_versions(&self, rows_per_second: usize, is_late: bool) {
        let history_rows = self.arguments.history_rows;
        let row_counts = self.sample_row_counts(rows_per_second, is_late);
        let (table, versions) = self.build_table(history_rows, HISTORY_DAY, &row_counts);
        let filter = table.match_days(&[HISTORY_DAY]);
        let sets = Vec::from_iter(versions.iter().map(|x| select_rows(*x, &filter)));
        let day = if is_late { "a past day" } else { "today" };
        let name = format!("Versions of {day}, {rows_per_second} rows/s");
        self.score_attack(&name, &table, history_rows, |buyer| {
            link_differences(&query_sets(buyer, &sets))
        });
    }

    /// Subtracts a time range from one that has one more day.
    fn compare_time_ranges(&self, row_count: usize) {
        let history_rows = self.arguments.history_rows;
        let (table, versions) = self.build_table(history_rows, NEW_DAY, &[row_count]);
        let ranges: [&[_]; 2] = [&[HISTORY_DAY], &[HISTORY_DAY, NEW_DAY]];
        let sets = ranges.map(|days| select_rows(versions[1], &table.match_days(days)));
        let name = format!("Time ranges, a day of {row_count} rows");
        self.score_attack(&name, &table, history_rows, |buyer| {
            link_differences(&query_sets(buyer, &sets))
        });
    }

    /// Obtains each withheld group of a whole table from two overlapping dimension filters.
    fn compare_dimension_filters(&self, row_count: usize) {
        let (table, versions) = self.build_table(row_count, NEW_DAY, &[]);
        let rows = select_rows(versions[0], &Expr::TRUE);
        let name = format!("Dimension filters, a table of {row_count} rows");
        self.score_attack(&name, &table, 0, |buyer| {
            let mut cells = buyer.query_cells(&rows, &table.dimensions);
            buyer.recover_withheld_cells(&rows, &mut cells);
            link_rows(&cells)
        });
    }

    /// Observes every row of a stream of one row per release point along `port` alone, and then
    /// solves one breakdown by each other dimension: of that day if the grant allows it.
    fn solve_slow_stream(&self, history_rows: usize, reads_public_state: bool) {
        let is_new_table = history_rows == KNOWN_ROW_COUNT;
        let row_count = MAX_EXHAUSTIVE_ROWS - if is_new_table { history_rows } else { 0 };
        let (table, versions) = self.build_table(history_rows, NEW_DAY, &vec![1; row_count]);
        let source = if reads_public_state {
            " and public state"
        } else {
            ""
        };
        let name = format!("Slow stream{source}, after {history_rows} rows");
        self.score_attack(&name, &table, history_rows, |buyer| {
            let query_version = |batch_count: &usize| {
                let rows = select_rows(*batch_count, &Expr::TRUE);
                let mut cells = buyer.query_cells(&rows, &[table.get_port_column()]);
                if is_new_table {
                    buyer.recover_withheld_cells(&rows, &mut cells);
                }
                cells
            };
            let sets: Vec<_> = versions.par_iter().map(query_version).collect();
            let mut claims = link_differences(&sets);
            let new_day = select_rows(table.batches.len(), &table.match_days(&[NEW_DAY]));
            apply_breakdowns(buyer, &new_day, &mut claims);
            if is_new_table {
                claims.extend(table.list_true_rows().into_iter().take(history_rows));
            }
            if reads_public_state {
                apply_public_state(&table, history_rows, &mut claims);
            }
            claims
        });
    }

    /// Removes rows one by one in descending order of a measure.
    fn compare_thresholds(&self) {
        let (table, versions) = self.build_table(self.arguments.history_rows, NEW_DAY, &[]);
        let measure = *table.measures.last().expect("a measure");
        self.score_attack("Thresholds below the maximum", &table, 0, |buyer| {
            let mut sets = vec![select_rows(versions[0], &Expr::TRUE)];
            while sets.len() <= self.arguments.step_count
                && let Some(maximum) = buyer.query_maximum(&sets[0], measure)
            {
                let is_below =
                    !Expr::Value(measure).apply_step(StepFunction::at_least(maximum.into()));
                sets.insert(0, select_rows(versions[0], &is_below));
            }
            link_differences(&query_sets(buyer, &sets))
        });
    }
}

fn main() {
    let arguments = Arguments::parse();
    let workload = WorkloadName::Freight.build_workload(arguments.seed);
    let benchmark_policy = AggregatePolicy {
        dimension_sets: vec![BTreeSet::from_iter(
            Table::new(workload.as_ref()).dimensions,
        )],
        max_cells: 10_000_000,
        allows_distinct_counts: true,
        allows_percentiles: true,
        allows_min_max: true,
        allows_measure_thresholds: true,
        ..AggregatePolicy::default()
    };
    let experiment = Experiment {
        policies: [
            ("Default", AggregatePolicy::default()),
            ("Benchmark's", benchmark_policy),
        ],
        workload,
        arguments,
    };
    let streams = [(5_000, true), (50_000, true), (5_000, false)];
    if experiment.arguments.withholding {
        for (rows_per_second, is_late) in streams {
            experiment.measure_withheld_share(rows_per_second, is_late);
        }
        return experiment.subtract_two_groups(1_000);
    }
    println!(
        "| Attack | Grant | Answers | Rows | All measures | And 1+ dimensions | 2+ | 3+ | All 6 | False claims |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|");
    for (rows_per_second, is_late) in streams {
        experiment.compare_versions(rows_per_second, is_late);
    }
    for row_count in [5, 30, 1_000] {
        experiment.compare_time_ranges(row_count);
    }
    for row_count in [30, 1_000] {
        experiment.compare_dimension_filters(row_count);
    }
    for history_rows in [experiment.arguments.history_rows, KNOWN_ROW_COUNT] {
        experiment.solve_slow_stream(history_rows, false);
        experiment.solve_slow_stream(history_rows, true);
    }
    experiment.compare_thresholds();
}
