//! Writes a built-in workload as the files that `choose_views` reads.

use std::{fs, path::Path};

use rand::RngExt;
use tallyhouse_bench::{
    driver::{Grants, format_grant_terms},
    workload::{
        ColumnSpec, Dataset, Generator, NULL, Predicate, Query, QueryClass, Rows, WorkloadName,
        choose_query, derive_rng,
    },
};

const TODAY: u64 = 20_000;
const ROW_COUNT: u64 = 1 << 19;
const TRAINING_QUERY_COUNT: usize = 100_000;
const TEST_QUERY_COUNT: usize = 20_000;

fn format_csv(columns: &[ColumnSpec], batches: &[Rows]) -> String {
    let mut lines = vec![Vec::from_iter(columns.iter().map(|x| x.name)).join(",")];
    for rows in batches {
        lines.extend((0..rows.row_count()).map(|row| {
            let format_cell = |(column, values): (&ColumnSpec, &Vec<i64>)| match values[row] {
                NULL => String::new(),
                value => {
                    let literal = column.kind.format_literal(value);
                    literal.split('\'').nth(1).unwrap_or(&literal).to_owned()
                }
            };
            Vec::from_iter(columns.iter().zip(&rows.columns).map(format_cell)).join(",")
        }));
    }
    lines.join("\n")
}

pub fn export_workload(
    workload: WorkloadName,
    history_days: u16,
    threshold_spread_percent: u8,
    is_exact: bool,
    directory: &Path,
) -> anyhow::Result<()> {
    let generator = Generator::new(Dataset {
        workload,
        history_days,
        seed: 1,
        row_count: ROW_COUNT,
        end_time_ms: TODAY * 86_400_000 + 43_200_000,
    });
    let (table, lookup) = (generator.table(), &generator.table().lookup);
    let batches = 0..generator.dataset().count_bulk_batches();
    let batches = Vec::from_iter(batches.map(|index| generator.generate_bulk_batch(index)));
    let format_queries = |seed, count| {
        let [mut rng, mut spread_rng] = ["queries", "thresholds"].map(|x| derive_rng(x, &[seed]));
        let max_spread = f64::from(threshold_spread_percent) / 100.0;
        String::from_iter((0..count).map(|_| {
            let mut chosen = choose_query(generator.workload(), TODAY as i64, &mut rng);
            let Query {
                predicates,
                aggregates,
                ..
            } = &mut chosen.query;
            let filters = aggregates.iter_mut().filter_map(|x| x.filter.as_mut());
            for predicate in predicates.iter_mut().chain(filters) {
                if let Predicate::AtLeast(column, value) | Predicate::Below(column, value) =
                    predicate
                    && *column != table.time_column
                    && chosen.class == QueryClass::AdHoc
                {
                    let spread = spread_rng.random_range(-max_spread..=max_spread);
                    *value += (*value as f64 * spread) as i64;
                }
            }
            format!("{}\t{}\n", chosen.class, chosen.query.render_sql(table))
        }))
    };
    let schema = format!(
        "CREATE TABLE {0} {1}; GRANT AGGREGATE ON {0} TO PUBLIC {2}; CREATE TABLE {3} {4}; GRANT SELECT ON {3} TO PUBLIC; {5}",
        table.name,
        table.definition,
        format_grant_terms(
            table,
            0,
            if is_exact {
                Grants::Exact
            } else {
                Grants::Noise
            }
        ),
        lookup.name,
        lookup.definition,
        table.views,
    );
    for (name, text) in [
        ("schema.sql".into(), schema),
        (
            "training.tsv".into(),
            format_queries(1, TRAINING_QUERY_COUNT),
        ),
        ("test.tsv".into(), format_queries(2, TEST_QUERY_COUNT)),
        (
            format!("{}.csv", table.name),
            format_csv(&table.columns, &batches),
        ),
        (
            format!("{}.csv", lookup.name),
            format_csv(&lookup.columns, std::slice::from_ref(&lookup.rows)),
        ),
    ] {
        fs::write(directory.join(name), text)?;
    }
    Ok(())
}
