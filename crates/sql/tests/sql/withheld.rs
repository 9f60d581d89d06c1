//! A buyer's results against the owner's. `DIFFERENTIAL_SEEDS=0..1000` runs 200,000 queries.

use tallyhouse_sql::{Datum, QueryOutput};
use tallyhouse_testkit::{ReferenceDatabase, SqlSystem, User, random::Workload, read_seeds};

const QUERIES_PER_SEED: usize = 200;

/// A bipartite matching of the buyer's rows with those of the owner that have the same shown cells.
struct RowMatching<'a> {
    buyer_rows: &'a [Vec<Datum>],
    owner_rows: &'a [Vec<Datum>],
    /// For each of `owner_rows`, the index of its match in `buyer_rows`.
    matches: Vec<Option<usize>>,
}

impl RowMatching<'_> {
    /// Matches one more row by an augmenting path, and returns whether there is one.
    fn match_row(&mut self, buyer_index: usize, is_visited: &mut [bool]) -> bool {
        (0..self.owner_rows.len()).any(|index| {
            let mut cells = self.buyer_rows[buyer_index]
                .iter()
                .zip(&self.owner_rows[index]);
            let is_matched = cells
                .all(|(actual, expected)| actual.is_withheld() || actual == expected)
                && !std::mem::replace(&mut is_visited[index], true)
                && self.matches[index].is_none_or(|other| self.match_row(other, is_visited));
            if is_matched {
                self.matches[index] = Some(buyer_index);
            }
            is_matched
        })
    }
}

/// Returns whether each cell of `actual` is exact or withheld, and it reports any missing rows
/// and withheld cells.
fn is_consistent(actual: &QueryOutput, expected: &QueryOutput) -> bool {
    let row_count = expected.rows.len();
    let mut matching = RowMatching {
        buyer_rows: &actual.rows,
        owner_rows: &expected.rows,
        matches: vec![None; row_count],
    };
    (actual.has_suppressed_groups || actual.rows.len() == row_count)
        && (actual.has_withheld_values || !actual.rows.iter().flatten().any(Datum::is_withheld))
        && (0..actual.rows.len())
            .all(|index| matching.match_row(index, &mut vec![false; row_count]))
}

#[test]
fn results_that_are_not_partial_match_those_of_the_owner() {
    compare_results(0..40, Workload::generate_query_over_groups);
}

#[test]
fn a_division_that_fails_for_some_rows_does_not_split_groups() {
    compare_results(0..10, Workload::generate_query_with_division);
}

fn compare_results(seeds: std::ops::Range<u64>, generate_query: fn(&mut Workload) -> String) {
    let (mut query_count, mut compared_count, mut mismatches) = (0, 0, Vec::new());
    for seed in read_seeds(seeds) {
        let (mut workload, mut database) = (Workload::new(seed), ReferenceDatabase::default());
        for sql in workload.generate_suppressed_table() {
            database.run_statement(User::Owner, &sql).expect(&sql);
        }
        for _ in 0..QUERIES_PER_SEED {
            query_count += 1;
            let sql = generate_query(&mut workload);
            // A row of a withheld group raises no error for the buyer.
            let total_sql = sql.replace("strpos(firm, 'x')", "nullif(strpos(firm, 'x'), 0)");
            let expected = database.run_statement(User::Owner, &total_sql).expect(&sql);
            let guard_count =
                sql.matches("'y' OR amount").count() + sql.matches("'y' AND amount").count();
            let can_fail = sql.matches("strpos").count() > guard_count;
            match database.run_statement(User::Buyer, &sql) {
                Err(failure) if can_fail && failure.sqlstate == "22012" => {}
                Err(failure) => assert_eq!(failure.sqlstate, "42501", "{sql}: {failure}"),
                Ok(actual) if actual.partial_operation.is_some() => {}
                Ok(actual) if is_consistent(&actual, &expected) => compared_count += 1,
                Ok(actual) => mismatches.push(format!(
                    "seed {seed}: {sql}\n  got {:?}\n  expected {:?}",
                    actual.rows, expected.rows
                )),
            }
        }
    }
    assert!(
        mismatches.is_empty(),
        "{} mismatches:\n{}",
        mismatches.len(),
        mismatches.join("\n")
    );
    assert!(
        compared_count > query_count / 2,
        "{compared_count} of {query_count} results were compared"
    );
}

#[test]
fn a_limit_is_exact_if_it_exceeds_the_number_of_time_buckets() {
    let mut database = ReferenceDatabase::default();
    let rows = "('2026-01-01 10:00'), ".repeat(100);
    for sql in [
        "CREATE TABLE calls (arrived_at TIMESTAMP) WITH (time_column = 'arrived_at')",
        &format!("INSERT INTO calls VALUES {rows} ('2026-01-02'), ('2026-01-03'), (NULL)"),
        "GRANT AGGREGATE ON calls TO PUBLIC WITH (all_options = true)",
    ] {
        database.run_statement(User::Owner, sql).expect(sql);
    }
    for (limit, is_partial) in [(3, true), (20, false)] {
        let sql = format!(
            "SELECT date_trunc('day', arrived_at), count(*) FROM calls GROUP BY 1 ORDER BY 1 DESC LIMIT {limit}"
        );
        let output = database.run_statement(User::Buyer, &sql).unwrap();
        assert_eq!(output.partial_operation.is_some(), is_partial, "{sql}");
    }
}

/// `east` has the most orders, but too few customers to be shown.
#[test]
fn the_count_of_a_join_does_not_tell_whether_a_group_is_withheld() {
    [4, 5].into_iter().for_each(check_join_counts);
}

fn check_join_counts(format_version: u16) {
    let regions = [("north", 12, 24), ("south", 10, 20), ("east", 5, 70)];
    let (mut customers, mut orders) = (Vec::new(), Vec::new());
    for (region, customer_count, order_count) in regions {
        let first_id = customers.len();
        orders.extend((0..order_count).map(|x| format!("({})", first_id + x % customer_count)));
        customers.extend((0..customer_count).map(|x| format!("({}, '{region}')", first_id + x)));
    }
    let mut database = ReferenceDatabase::default();
    database.format_version = Some(format_version);
    for sql in [
        "CREATE TABLE customers (id INTEGER NOT NULL, region VARCHAR NOT NULL) WITH (identifiers = 'id', dimensions = 'region')",
        "CREATE TABLE orders (id INTEGER NOT NULL) WITH (identifiers = 'id')",
        &format!("INSERT INTO customers VALUES {}", customers.join(", ")),
        &format!("INSERT INTO orders VALUES {}", orders.join(", ")),
        "GRANT AGGREGATE ON customers TO PUBLIC WITH (exact = true, join_columns = 'id')",
        "GRANT AGGREGATE ON orders TO PUBLIC WITH (exact = true, join_columns = 'id')",
    ] {
        database.run_statement(User::Owner, sql).expect(sql);
    }
    let join = "SELECT region, count(*) AS n FROM customers JOIN orders USING (id) GROUP BY region";
    for sql in [
        format!("{join} ORDER BY n DESC LIMIT 1"),
        format!("SELECT max(n) FROM ({join} HAVING count(*) >= 10) t"),
        format!("SELECT rank() OVER (ORDER BY n DESC) FROM ({join} HAVING count(*) >= 10) t"),
        format!("SELECT 'east' IN (SELECT region FROM ({join} HAVING count(*) >= 10) t)"),
    ] {
        let output = database.run_statement(User::Buyer, &sql).expect(&sql);
        let is_flagged = output.partial_operation.is_some() || output.rows[0][0].is_withheld();
        assert!(is_flagged, "{sql}: {:?}", output.rows);
        // Saved answers of format 4 keep their cells.
        assert!(format_version > 4 || !output.has_withheld_values, "{sql}");
    }
}
