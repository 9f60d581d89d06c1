//! Random queries through real proofs, against PostgreSQL. `DIFFERENTIAL_SEEDS=0..20` runs more.

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tallyhouse_client::sql::QueryOutput;
use tallyhouse_testkit::{
    Failure, JoinWorkload, Postgres, ReferenceDatabase, SqlSystem, User, list_conformance_cases,
    read_seeds, run_conformance_cases, run_differential_test,
};
use tokio::runtime::Runtime;

use crate::fixture::{Fixture, run_sql};

const QUERIES_PER_SEED: usize = 25;
const CONFORMANCE_CASE_COUNT: usize = 40;
const JOINED_ROW_COUNT: usize = 600;
const JOINS_PER_SEED: usize = 8;

struct Network {
    fixture: Fixture,
    runtime: Runtime,
}

impl SqlSystem for Network {
    fn run_statement(&mut self, user: User, sql: &str) -> Result<QueryOutput, Failure> {
        let client = match user {
            User::Owner => &self.fixture.owner,
            User::Buyer => &self.fixture.buyer,
        };
        match self.runtime.block_on(run_sql(client, sql)) {
            Ok(response) => Ok(response.output),
            Err(error) => Err(Failure {
                sqlstate: error.sqlstate.into(),
                message: error.to_string(),
            }),
        }
    }
}

#[test]
fn proved_answers_match_postgresql() {
    let runtime = Runtime::new().unwrap();
    let mut network = Network {
        fixture: runtime.block_on(Fixture::start()),
        runtime,
    };
    let (mut oracle, seeds) = (Postgres::start().unwrap(), read_seeds(2..3));
    let report =
        run_differential_test(&mut network, &mut oracle, seeds.clone(), QUERIES_PER_SEED).unwrap();
    report.assert_no_mismatch();

    let mut cases = list_conformance_cases();
    cases.retain(|case| case.sql.contains("FROM samples"));
    cases.shuffle(&mut StdRng::seed_from_u64(seeds.start));
    cases.truncate(CONFORMANCE_CASE_COUNT * seeds.count());
    run_conformance_cases(&mut network, &mut oracle, &cases);
}

/// PostgreSQL has no suppression, so under a minimum group size the oracle is the reference executor.
#[test]
fn proved_joins_match_postgresql_and_the_reference_executor() {
    let runtime = Runtime::new().unwrap();
    let mut network = Network {
        fixture: runtime.block_on(Fixture::start()),
        runtime,
    };
    let (mut postgres, mut reference) = (Postgres::start().unwrap(), ReferenceDatabase::default());
    let mut mismatches = Vec::new();
    for seed in read_seeds(6..14) {
        let (oracle, user, min_group_size): (&mut dyn SqlSystem, _, _) = match seed / 10 % 2 {
            0 => (&mut postgres, User::Owner, 1),
            _ => (&mut reference, User::Buyer, 12),
        };
        let mut workload = JoinWorkload::new(seed);
        let setup = workload.generate_setup(JOINED_ROW_COUNT).into_iter();
        for sql in setup.chain(workload.generate_grants(min_group_size)) {
            network.run_statement(User::Owner, &sql).expect(&sql);
            oracle.run_statement(User::Owner, &sql).expect(&sql);
        }
        mismatches.extend(workload.compare_systems(&mut network, (oracle, user), JOINS_PER_SEED));
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}
