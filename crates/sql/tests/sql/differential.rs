//! Random queries against PostgreSQL. `DIFFERENTIAL_SEEDS=0..200` runs 20,000 of them.

use tallyhouse_testkit::{
    JoinWorkload, Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs, list_buyer_cases,
    list_conformance_cases, random::Workload, read_seeds, run_conformance_cases,
    run_differential_test,
};

const QUERIES_PER_SEED: usize = 100;

#[test]
fn random_queries_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let report = run_differential_test(
        &mut database,
        &mut oracle,
        read_seeds(0..12),
        QUERIES_PER_SEED,
    )
    .unwrap();
    report.assert_no_mismatch();
    assert!(report.buyer_matched_count > report.matched_count / 20);
}

#[test]
fn conformance_cases_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    run_conformance_cases(&mut database, &mut oracle, &list_conformance_cases());
}

#[test]
fn buyer_cases_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    run_conformance_cases(&mut database, &mut oracle, &list_buyer_cases());
}

#[test]
fn random_replacements_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let mut mismatches = Vec::new();
    for seed in read_seeds(0..12) {
        let mut workload = Workload::new(seed);
        for _ in 0..QUERIES_PER_SEED {
            let sql = workload.generate_replacement_query();
            let actual = database.run_statement(User::Owner, &sql).expect(&sql);
            let expected = oracle.run_statement(User::Owner, &sql).expect(&sql);
            if let Err(difference) = compare_outputs(&actual, &expected) {
                mismatches.push(format!("seed {seed}: {sql:?}\n  {difference:?}"));
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

/// Each of these seeds nests comparisons of booleans too deeply for pairs of predicates.
#[test]
fn deeply_nested_logic_matches_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    for seed in [178, 308] {
        let report =
            run_differential_test(&mut database, &mut oracle, seed..seed + 1, QUERIES_PER_SEED);
        report.unwrap().assert_no_mismatch();
    }
}

#[test]
fn random_joins_of_a_buyer_match_postgresql() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    let mut mismatches = Vec::new();
    for seed in read_seeds(0..10) {
        let mut workload = JoinWorkload::new(seed);
        for sql in workload
            .generate_setup(60)
            .into_iter()
            .chain(workload.generate_grants(1))
        {
            database.run_statement(User::Owner, &sql).expect(&sql);
            oracle.run_statement(User::Owner, &sql).expect(&sql);
        }
        let oracle = (&mut oracle as _, User::Owner);
        mismatches.extend(workload.compare_systems(&mut database, oracle, QUERIES_PER_SEED));
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}
