//! Random queries through real proofs, against PostgreSQL. `DIFFERENTIAL_SEEDS=0..20` runs more.

use std::ops::Range;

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

/// Gives each table the same live rows as [`Network`], but as revisions, and after deleted rows with other
/// values and a column change.
struct MutableNetwork {
    network: Network,
    key_column: Option<&'static str>,
    has_empty_table: bool,
}

impl Network {
    fn start() -> Self {
        let runtime = Runtime::new().unwrap();
        Self {
            fixture: runtime.block_on(Fixture::start()),
            runtime,
        }
    }

    fn into_mutable(self, key_column: Option<&'static str>) -> MutableNetwork {
        MutableNetwork {
            network: self,
            key_column,
            has_empty_table: false,
        }
    }
}

impl MutableNetwork {
    /// Returns assignments that change every column of `table` that an `UPDATE` may change.
    fn format_assignments(&mut self, table: &str) -> Result<String, Failure> {
        let columns = self
            .network
            .run_statement(User::Owner, &format!("DESCRIBE {table}"))?
            .rows;
        let assignments = columns.iter().filter_map(|column| {
            let (name, data_type) = (column[0].to_string(), column[1].to_string().to_uppercase());
            let value = match &data_type[..4] {
                _ if name == "written_by" || self.key_column == Some(&name) => return None,
                "BOOL" => format!("NOT {name}"),
                "VARC" => "'#'".into(),
                "DATE" | "TIME" => "'2031-05-06'".into(),
                _ => format!("-({name} / 2)"),
            };
            Some(format!("{name} = {value}"))
        });
        Ok(Vec::from_iter(assignments).join(", "))
    }
}

impl SqlSystem for MutableNetwork {
    fn run_statement(&mut self, user: User, sql: &str) -> Result<QueryOutput, Failure> {
        if sql.starts_with("CREATE TABLE")
            && let Some((columns, options)) = sql.split_once(") WITH (")
        {
            self.has_empty_table = true;
            let key = self
                .key_column
                .map_or(String::new(), |x| format!(", PRIMARY KEY ({x})"));
            let sql = format!(
                "{columns}, written_by VARCHAR{key}) WITH (writer_column = 'written_by', mutable = true, {options}"
            );
            return self.network.run_statement(user, &sql);
        }
        let insert = sql
            .strip_prefix("INSERT INTO ")
            .and_then(|x| x.split_once(' '));
        let Some((table, _)) = insert.filter(|_| std::mem::take(&mut self.has_empty_table)) else {
            return self.network.run_statement(user, sql);
        };
        for statement in [
            sql,
            &format!("UPDATE {table} SET {}", self.format_assignments(table)?),
            &format!("ALTER TABLE {table} ADD COLUMN revision INTEGER"),
            &format!("DELETE FROM {table}"),
            sql,
        ] {
            self.network.run_statement(user, statement)?;
        }
        self.network
            .run_statement(user, &format!("UPDATE {table} SET revision = 1"))
    }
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

fn compare_answers(mut network: impl SqlSystem) {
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
fn compare_joins(mut network: impl SqlSystem, seeds: Range<u64>) {
    let (mut postgres, mut reference) = (Postgres::start().unwrap(), ReferenceDatabase::default());
    let mut mismatches = Vec::new();
    for seed in read_seeds(seeds) {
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

#[test]
fn proved_answers_match_postgresql() {
    compare_answers(Network::start());
}

#[test]
fn proved_answers_of_changed_tables_match_postgresql() {
    compare_answers(Network::start().into_mutable(None));
}

#[test]
fn proved_joins_match_postgresql_and_the_reference_executor() {
    compare_joins(Network::start(), 6..14);
}

#[test]
fn proved_joins_of_changed_tables_match_postgresql_and_the_reference_executor() {
    compare_joins(Network::start().into_mutable(Some("id")), 7..12);
}
