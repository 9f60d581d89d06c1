//! Random queries against PostgreSQL. `DIFFERENTIAL_SEEDS=0..200` runs 20,000 of them.

use tallyhouse_testkit::{Postgres, ReferenceDatabase, run_differential_test};

const QUERIES_PER_SEED: usize = 100;

#[test]
fn random_queries_match_postgresql() -> anyhow::Result<()> {
    let range = std::env::var("DIFFERENTIAL_SEEDS").unwrap_or("0..12".into());
    let (first, end) = range
        .split_once("..")
        .expect("DIFFERENTIAL_SEEDS has the form FIRST..END");
    let seeds = first.parse()?..end.parse()?;
    let query_count = seeds.clone().count() * QUERIES_PER_SEED;
    let report = run_differential_test(
        &mut ReferenceDatabase::default(),
        &mut Postgres::start()?,
        seeds,
        QUERIES_PER_SEED,
    )?;
    println!(
        "matched {}, also under a grant {}, failed in PostgreSQL {}",
        report.matched_count, report.buyer_matched_count, report.oracle_error_count
    );
    assert!(
        report.mismatches.is_empty(),
        "{} mismatches:\n{}",
        report.mismatches.len(),
        report.mismatches.join("\n")
    );
    assert!(
        report.matched_count > query_count * 9 / 10
            && report.buyer_matched_count > query_count / 20
    );
    Ok(())
}
