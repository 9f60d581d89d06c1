//! Indexes and materialized views: maintenance under faults, and answers from them.

use std::time::Duration;

use tallyhouse_client::{Client, ErrorKind};
use tallyhouse_plan::{Aggregate, Expr, QueryPlan, StepFunction};
use tallyhouse_primitives::{I256, codec};
use tallyhouse_rpc::messages::usage::{ListScanUsage, ScanUsageRequest};
use tallyhouse_verifier::Answer;
use tokio::time::Instant;

use crate::fixture::{Fixture, ROW_COUNT, TIMEOUT, format_rows, get_dwell, query_lines, run_sql};

const DAILY_QUERY: &str = "SELECT port, date_trunc('day', arrived_at) AS day, count(dwell) AS count, sum(dwell) AS total \
                           FROM calls GROUP BY 1, 2";
const QUERIES: [&str; 4] = [
    "SELECT port, avg(dwell), count(*) FROM calls WHERE arrived_at >= '2024-01-09' GROUP BY 1 ORDER BY 1",
    "SELECT date_trunc('month', arrived_at), sum(dwell) FROM calls WHERE port = 'BBB' GROUP BY 1 ORDER BY 1",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY dwell), max(dwell) FROM calls WHERE port = 'CCC'",
    "SELECT count(*), min(dwell) FROM calls WHERE port IN ('AAA', 'ZZZ') AND arrived_at < '2024-02-03 12:00'",
];

async fn run_queries(client: &Client) -> Vec<Vec<String>> {
    futures::future::join_all(QUERIES.map(|sql| query_lines(client, sql))).await
}

pub async fn create_views(fixture: &Fixture) {
    run_sql(&fixture.owner, "CREATE INDEX ON calls (port)")
        .await
        .unwrap();
    let statement = format!("CREATE MATERIALIZED VIEW daily AS {DAILY_QUERY}");
    run_sql(&fixture.owner, &statement).await.unwrap();
}

pub async fn wait_for_views(fixture: &Fixture) {
    wait_for_view_count(fixture, 5).await;
}

async fn wait_for_view_count(fixture: &Fixture, view_count: usize) {
    let (table, deadline) = (
        fixture.read_table(&fixture.owner).await,
        Instant::now() + TIMEOUT,
    );
    loop {
        let views = fixture
            .owner
            .read_view_progress(table.table.id, deadline)
            .await
            .unwrap();
        assert!(
            views.len() == view_count && views[0].unit_count > 0,
            "{views:?}"
        );
        if views
            .iter()
            .all(|view| view.attested_unit_count == view.unit_count)
        {
            // Queries may name the latest release point.
            fixture.read_table(&fixture.owner).await;
            return;
        }
        assert!(Instant::now() < deadline, "{views:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_analyze_pays_for_the_query_and_lists_the_rows_that_it_read() {
    let fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("price = 5").await;
    let analyze_query = async |prefix| {
        let sql = format!("{prefix} SELECT port, count(*) FROM calls GROUP BY 1");
        let response = run_sql(&fixture.buyer, &sql).await.unwrap();
        let text = format_rows(&response).join("\n");
        let id = response.statement_id.unwrap();
        assert!(text.contains(&format!("Statement {id}: ")), "{text}");
        assert!(
            text.contains("Proof #1 on calls") && text.contains(" final "),
            "{text}"
        );
        assert_eq!((response.price, response.commitments.len()), (5, 1));
        text
    };
    let whole_scan = format!("Read {ROW_COUNT} rows of table calls");
    let text = analyze_query("EXPLAIN ANALYZE").await;
    assert!(text.ends_with(&whole_scan), "{text}");

    create_views(&fixture).await;
    wait_for_views(&fixture).await;
    fixture.read_table(&fixture.buyer).await;
    let text = analyze_query("EXPLAIN (ANALYZE)").await;
    assert!(text.contains(" rows of materialized view daily"), "{text}");
    assert!(!text.contains(&whole_scan), "{text}");
    let nodes = fixture.network.list_nodes().into_iter();
    let metrics = String::from_iter(nodes.map(|node| fixture.read_metrics(node)));
    assert!(metrics.contains("query_latency_seconds_bucket{le=\"30.0\",outcome=\"answered\"}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn views_are_backfilled_and_read_without_changing_answers() {
    let fixture = Fixture::start_with_rows().await;
    let owner = &fixture.owner;
    fixture.grant_aggregate("min_group_size = 10").await;
    let expected = run_queries(owner).await;
    let expected_suppressed = query_lines(&fixture.buyer, QUERIES[0]).await;
    create_views(&fixture).await;
    wait_for_views(&fixture).await;
    assert_eq!(run_queries(owner).await, expected);
    assert_eq!(
        query_lines(&fixture.buyer, QUERIES[0]).await,
        expected_suppressed
    );

    // The view has no maximum, so the second plan can read only the index.
    let at_port = Expr::Value(1).apply_step(StepFunction::from_points(0, [(I256::ONE, 1)]));
    let maximum = Aggregate::from_column(tallyhouse_plan::AggregateFunction::Max, 3);
    for (filter, aggregate, view) in [
        (Expr::TRUE, Aggregate::COUNT_ROWS, 1),
        (at_port, maximum, 0),
    ] {
        let plan = QueryPlan {
            filter,
            group_keys: Vec::new(),
            aggregates: vec![aggregate],
            outer: None,
            suppression: None,
        };
        let (.., reply) = fixture.send_plan(owner, &plan).await.unwrap();
        let answer: Answer = codec::decode(&reply.answer).unwrap();
        assert_eq!(Vec::from_iter(answer.views.keys().map(|id| id.0)), [view]);
    }
    let explanation = query_lines(owner, &format!("EXPLAIN {}", QUERIES[1]))
        .await
        .join("\n");
    for line in [
        "Can use index calls_port_idx for",
        "Can use materialized view daily for",
    ] {
        assert!(explanation.contains(line), "{explanation}");
    }

    let statements = [
        "CREATE INDEX ON calls (date_trunc('hour', arrived_at), port)",
        "CREATE MATERIALIZED VIEW extremes AS SELECT port, min(dwell), max(arrived_at) FROM calls GROUP BY 1",
        "CREATE MATERIALIZED VIEW medians AS SELECT count(DISTINCT port), percentile_disc(0.5) WITHIN GROUP (ORDER BY dwell) FROM calls",
    ];
    for statement in statements {
        run_sql(owner, statement).await.unwrap();
    }
    let listing = query_lines(owner, "SHOW VIEWS ON calls").await;
    let expected_starts = [
        "calls_port_idx,index,port, arrived_at::date,5,5,4608",
        "daily,materialized view,port, arrived_at::date,5,5,",
        "calls_arrived_at_port_idx,index,date_trunc('hour', arrived_at), port,",
        "extremes,materialized view,port,",
        "medians,materialized view,port,",
        "calls_arrived_at_default_idx,index,arrived_at::date,5,5,4608",
        "calls_port_default_idx,index,port, arrived_at::date,5,5,4608",
        "calls_dwell_default_idx,index,dwell, arrived_at::date,5,5,4608",
    ];
    assert_eq!(listing.len(), expected_starts.len());
    for (line, start) in listing.iter().zip(expected_starts) {
        assert!(line.starts_with(start), "{line}");
    }
    let explanation = query_lines(
        owner,
        "EXPLAIN SELECT max(dwell), min(arrived_at) FROM calls",
    )
    .await;
    assert!(
        explanation.join("\n").contains("view extremes for"),
        "{explanation:?}"
    );

    let select_from = |source: &str| {
        format!("SELECT daily.day, total FROM {source} WHERE port = 'AAA' ORDER BY 1")
    };
    let by_name = run_sql(owner, &select_from("daily")).await.unwrap();
    let expected_rows = query_lines(owner, &select_from(&format!("({DAILY_QUERY}) daily"))).await;
    assert_eq!(
        (format_rows(&by_name), expected_rows.len()),
        (expected_rows.clone(), 49)
    );
    let saved = by_name
        .saved_answer
        .unwrap()
        .verify(fixture.network.genesis())
        .await;
    assert_eq!(format_rows(&saved.unwrap()), expected_rows);

    for statement in [
        "CREATE INDEX ON calls (dwell, dwell)",
        "CREATE INDEX ON calls (port, id)",
        "CREATE INDEX ON calls (port)",
        "CREATE INDEX ON calls (port, port)",
        "CREATE INDEX ON calls (id)",
    ] {
        assert_eq!(
            run_sql(owner, statement).await.unwrap_err().kind,
            ErrorKind::Invalid,
            "{statement}"
        );
    }
    for statement in [
        "DROP INDEX calls_port_idx",
        "DROP MATERIALIZED VIEW daily",
        "DROP INDEX IF EXISTS calls_port_idx",
    ] {
        run_sql(owner, statement).await.unwrap();
    }
    assert_eq!(run_queries(owner).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_owner_sees_which_index_its_traffic_lacks() {
    let fixture = Fixture::start_with_rows().await;
    let (owner, buyer) = (&fixture.owner, fixture.buyer.connection());
    fixture.grant_aggregate("min_group_size = 10").await;
    run_sql(owner, "DROP INDEX calls_port_default_idx")
        .await
        .unwrap();
    query_lines(owner, QUERIES[2]).await;
    let usage = query_lines(owner, "SHOW USAGE ON calls").await.concat();
    assert!(
        usage.starts_with("port,,") && usage.ends_with(",port"),
        "{usage}"
    );
    run_sql(owner, "CREATE INDEX ON calls (port)")
        .await
        .unwrap();
    let usage = query_lines(owner, "SHOW USAGE ON calls").await.concat();
    assert!(
        usage.starts_with("port,,") && !usage.ends_with(",port"),
        "{usage}"
    );

    let error = run_sql(&fixture.buyer, "SHOW USAGE ON calls").await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::Denied);
    let snapshot = fixture.read_table(owner).await;
    let (table, nodes) = (snapshot.table.id, fixture.list_coordinators(&snapshot));
    for (signer, node) in [(buyer, nodes[0]), (owner.connection(), nodes[1])] {
        let request = ListScanUsage(signer.sign(ScanUsageRequest { table, node }));
        let error = buyer.pool().call(nodes[0], &request, TIMEOUT).await;
        assert_eq!(error.unwrap_err().kind, tallyhouse_rpc::ErrorKind::Denied);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn views_follow_the_stream_while_a_holder_is_down_or_wiped() {
    let mut fixture = Fixture::start().await;
    create_views(&fixture).await;
    fixture.append_rows(0..1_500).await;
    let table = fixture.read_table(&fixture.owner).await;
    let holder = fixture.list_coordinators(&table)[1];
    fixture.network.kill_nodes(&[holder]).unwrap();
    fixture.append_rows(1_500..ROW_COUNT).await;
    wait_for_views(&fixture).await;
    let with_views = run_queries(&fixture.owner).await;

    fixture.network.wipe_nodes(&[holder]).unwrap();
    fixture.network.start_and_wait(TIMEOUT).await.unwrap();
    assert_eq!(run_queries(&fixture.owner).await, with_views);
    for statement in [
        "DROP INDEX calls_port_idx",
        "DROP MATERIALIZED VIEW daily",
        "DROP INDEX calls_port_default_idx",
        "DROP INDEX calls_arrived_at_default_idx",
        "DROP INDEX calls_dwell_default_idx",
    ] {
        run_sql(&fixture.owner, statement).await.unwrap();
    }
    assert_eq!(run_queries(&fixture.owner).await, with_views);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_by_day_answers_inclusive_ranges() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owner;
    let times = [
        "00:00:00",
        "00:00:00.000001",
        "12:00",
        "23:59:59",
        "23:59:59.000001",
    ];
    let format_row = |row: usize| {
        let time = format!("'2024-01-0{} {}'", 1 + row % 4, times[row % 5]);
        let other_time = if row.is_multiple_of(7) { "NULL" } else { &time };
        let dwell = get_dwell(row as i64).map_or("NULL".into(), |x| x.to_string());
        format!("({time}, {other_time}, {dwell})")
    };
    for statement in [
        "DROP TABLE calls",
        "CREATE TABLE calls (arrived_at TIMESTAMP, left_at TIMESTAMP, dwell INTEGER) WITH (time_column = 'arrived_at')",
    ] {
        run_sql(owner, statement).await.unwrap();
    }
    for rows in Vec::from_iter((0..2_048).map(format_row)).chunks(1_024) {
        let statement = format!("INSERT INTO calls VALUES {}", rows.join(", "));
        run_sql(owner, &statement).await.unwrap();
    }
    let (columns, mut cases) = (["arrived_at", "left_at"], Vec::new());
    for column in columns {
        for range in [
            "BETWEEN '2024-01-02' AND '2024-01-03'",
            "BETWEEN '2024-01-02' AND '2024-01-03 23:59:59'",
            "> '2024-01-03'",
            "<= '2024-01-02'",
        ] {
            let sql = format!(
                "SELECT {column}::date, count(*), avg(dwell) FROM calls WHERE {column} {range} GROUP BY 1 ORDER BY 1"
            );
            cases.push((query_lines(owner, &sql).await, sql, column));
        }
    }
    for column in columns {
        let statement = format!(
            "CREATE MATERIALIZED VIEW by_{column} WITH (inclusive_ranges = true) AS \
             SELECT date_trunc('day', {column}), avg(dwell) FROM calls GROUP BY 1"
        );
        run_sql(owner, &statement).await.unwrap();
    }
    wait_for_view_count(&fixture, 4).await;
    for (expected, sql, column) in cases {
        assert_eq!(query_lines(owner, &sql).await, expected, "{sql}");
        let explanation = query_lines(owner, &format!("EXPLAIN {sql}"))
            .await
            .join("\n");
        let line = format!("Can use materialized view by_{column} for 2 units");
        assert!(explanation.contains(&line), "{explanation}");
    }
}
