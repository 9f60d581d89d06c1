//! Aggregates over hidden inner groups give PostgreSQL's result, or are refused or withheld.

use tallyhouse_sql::Datum;
use tallyhouse_testkit::{Postgres, ReferenceDatabase, SqlSystem, User, compare_outputs};

use crate::freight;

/// Unsupported, denied, and too wide for a proof.
const REFUSALS: [&str; 3] = ["0A000", "42501", "22003"];

const INNER_QUERIES: [&str; 8] = [
    "SELECT port AS p, commodity AS k, sum(dwell_minutes) AS a, count(*) AS b FROM shipments GROUP BY 1, 2",
    "SELECT port AS p, customs_hold AS k, avg(freight_usd) AS a, count(dwell_minutes) AS b FROM shipments GROUP BY 1, 2 HAVING min(weight_kg) > 500",
    "SELECT nullif(origin_port, 'P1') AS p, arrived_at::date AS k, max(dwell_minutes) FILTER (WHERE firm = 'F1') AS a, count(DISTINCT commodity) AS b FROM shipments GROUP BY 1, 2",
    "SELECT port AS p, container_id AS k, sum(dwell_minutes) AS a, min(delay_minutes) AS b FROM shipments GROUP BY 1, 2 ORDER BY 3",
    "SELECT origin_port AS p, firm AS k, sum(CASE WHEN customs_hold THEN weight_kg ELSE 0 END) AS a, count(*) FILTER (WHERE dwell_minutes > 8900) AS b FROM shipments GROUP BY ROLLUP (1, 2)",
    "SELECT DISTINCT origin_port AS p, 1 AS k, count(*) AS a, count(*) AS b FROM shipments GROUP BY origin_port, firm",
    "SELECT port AS p, extract(month FROM arrived_at) AS k, sum(freight_usd * 2 + 1) AS a, percentile_disc(0.5) WITHIN GROUP (ORDER BY delay_minutes) AS b FROM shipments GROUP BY 1, 2",
    "SELECT port AS p, firm AS k, sum(weight_kg) AS a, count(*) AS b FROM shipments WHERE firm = 'none' GROUP BY 1, 2",
];

const OUTER_QUERIES: [&str; 25] = [
    "SELECT count(*), count(a), count(k), count(p), min(a), max(b) FROM t",
    "SELECT count(DISTINCT k), count(DISTINCT p), count(DISTINCT a), count(DISTINCT b), max(a) FROM t",
    "SELECT p, round(avg(a), 6), round(stddev(a), 4), max(a) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT b, count(*), max(a) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT a IS NULL, k IS NULL, count(*), max(b) FROM t GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT p, b > 1, count(*), max(a) FROM t GROUP BY ROLLUP (1, 2) ORDER BY 1, 2, 3, 4",
    "SELECT count(*), max(b) FROM t WHERE NOT (a > 4000 AND b > 1) OR p = 'P0'",
    "SELECT count(*), max(b) FROM t WHERE coalesce(a, -1) < 100",
    "SELECT max(a) FILTER (WHERE p = 'P0'), count(*) FILTER (WHERE a IS NULL OR k IS NULL) FROM t",
    "SELECT max(coalesce(a, 0)), min(-a) FROM t",
    "SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY a), percentile_cont(0.5) WITHIN GROUP (ORDER BY b) FROM t",
    "SELECT min(p), max(p), max(a) FROM t",
    "SELECT count(DISTINCT left(p, 2)), count(nullif(p, 'P0')), max(a) FROM t",
    "SELECT 1, max(a) FROM t GROUP BY 1",
    "SELECT p, max(a) FROM t GROUP BY 1 HAVING count(*) > 2 ORDER BY 1",
    "SELECT CASE WHEN a > 5000 THEN 'high' WHEN a > 50 THEN p END, count(*), max(b) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT region, count(*), max(a) FROM t JOIN ports ON code = p GROUP BY 1 ORDER BY 1",
    "SELECT region, count(*), count(name), max(a) FROM t LEFT JOIN ports ON code = p AND region <> 'R0' GROUP BY 1 ORDER BY 1",
    "SELECT region, count(*), max(a) FROM ports LEFT JOIN t ON code = p GROUP BY 1 ORDER BY 1",
    "SELECT count(*), max(a) FROM t JOIN (VALUES ('P0'), ('P0'), ('P2')) v (code) ON code = p",
    "SELECT n, count(*), max(a) FROM t, (VALUES (1), (1), (2)) v (n) WHERE b >= n GROUP BY 1 ORDER BY 1",
    "SELECT count(*), max(a) FROM t JOIN (VALUES ('P0', 2), ('P2', 1)) v (code, n) ON code = p AND b >= n",
    "SELECT count(*), max(a) FROM t WHERE p NOT IN (SELECT code FROM ports WHERE region = 'R0')",
    "SELECT count(*), max(a) FROM t WHERE EXISTS (SELECT 1 FROM ports WHERE code = p AND length(code) > b)",
    "SELECT count(*), sum(b), round(avg(a), 6), count(a), count(k) FROM t",
];

#[test]
fn nested_aggregations_match_postgresql_under_an_aggregate_grant() {
    let (mut database, mut oracle) = (ReferenceDatabase::default(), Postgres::start().unwrap());
    freight::create_freight_tables(&mut database, 900, 1);
    freight::create_freight_tables(&mut oracle, 900, 1);
    let grant = "GRANT AGGREGATE ON shipments TO PUBLIC WITH (min_group_size = 1, all_options = true, \
                 dimension_sets = 'firm, origin_port, port, container_type, commodity, customs_hold')";
    database.run_statement(User::Owner, grant).unwrap();
    let mut complete_count = 0;
    for inner in INNER_QUERIES {
        for sql in OUTER_QUERIES.map(|outer| format!("WITH t AS ({inner}) {outer}")) {
            let mut actual = match database.run_statement(User::Buyer, &sql) {
                Err(error) if REFUSALS.contains(&&*error.sqlstate) => continue,
                outcome => outcome.unwrap(),
            };
            let expected = oracle.run_statement(User::Owner, &sql).unwrap();
            let cells = (actual.rows.iter_mut().flatten()).zip(expected.rows.iter().flatten());
            let withheld =
                Vec::from_iter(cells.filter(|(cell, _)| matches!(cell, Datum::Withheld)));
            complete_count += usize::from(withheld.iter().all(|(_, expected)| expected.is_null()));
            withheld
                .into_iter()
                .for_each(|(cell, expected)| cell.clone_from(expected));
            assert_eq!(compare_outputs(&actual, &expected), Ok(()), "{sql}");
        }
    }
    assert!(complete_count >= 125, "{complete_count} complete results");
}
