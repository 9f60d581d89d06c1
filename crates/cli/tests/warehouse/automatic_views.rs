//! Views that a running network chooses from its traffic: consent, answers, audits and faulty nodes.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicI64, Ordering},
};

use tallyhouse_client::{
    Client, ErrorKind, Profile, ViewProgress, WarmUpOptions, parse_table_name,
};
use tallyhouse_deploy::NetworkOptions;
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction};
use tallyhouse_primitives::{I256, SigningKey, codec};
use tallyhouse_verifier::Answer;
use tokio::time::Instant;

use crate::{
    fixture::{Fixture, PORTS, TIMEOUT, get_dwell, get_port, query_lines, run_sql},
    generations::{SEGMENT_ROWS, wait_until},
};

/// Eight runs, of which the first two are old enough to be merged.
const SEGMENT_COUNT: i64 = 32;
const ROW_COUNT: i64 = SEGMENT_COUNT * SEGMENT_ROWS + 9;
/// Every buyer compares with these, which the fixed grids have.
const SHARED_THRESHOLDS: [i64; 2] = [-20, 500];
/// No grid has this.
const PRIVATE_THRESHOLD: i64 = 333;

/// A query whose plan differs with `first_day`, which counts from the table's first day.
fn format_query([low, high]: [i64; 2], first_day: i64) -> String {
    format!(
        "SELECT port, count(*), sum(dwell * dwell), sum(dwell::numeric * dwell * dwell * dwell), max(dwell) FILTER (WHERE dwell < {high}) FROM calls \
         WHERE dwell >= {low} AND arrived_at >= DATE '2024-01-01' + {first_day} GROUP BY 1 ORDER BY 1"
    )
}

fn compute_expected_lines([low, high]: [i64; 2], first_day: i64, row_count: i64) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<i64>>::new();
    for id in (100 * first_day).max(0)..row_count {
        if let Some(dwell) = get_dwell(id).filter(|dwell| *dwell >= low) {
            groups.entry(get_port(id)).or_default().push(dwell);
        }
    }
    Vec::from_iter(groups.into_iter().map(|(port, dwells)| {
        let squares: i64 = dwells.iter().map(|dwell| dwell * dwell).sum();
        let powers: i64 = dwells.iter().map(|dwell| dwell.pow(4)).sum();
        let max = dwells.iter().filter(|dwell| **dwell < high).max();
        format!(
            "{port},{},{squares},{powers},{}",
            dwells.len(),
            max.map_or("NULL".into(), i64::to_string)
        )
    }))
}

impl Fixture {
    pub async fn start_with_buyers(max_faulty_clusters: u16) -> (Self, Vec<Client>) {
        let mut options = NetworkOptions {
            cluster_count: 3 * max_faulty_clusters + 1,
            max_faulty_clusters: Some(max_faulty_clusters),
            nodes_per_cluster: 1,
            ..NetworkOptions::default()
        };
        options.parameters.run_length = 4;
        options.parameters.release_interval_ms = 100;
        let fixture = Self::start_network(options).await;
        for column in ["port", "arrived_at", "dwell"] {
            run_sql(
                &fixture.owner,
                &format!("DROP INDEX calls_{column}_default_idx"),
            )
            .await
            .unwrap();
        }
        let mut buyers = Vec::new();
        for seed in 1..=3 {
            let (key, profile) = (
                SigningKey::from_seed([seed; 32]),
                fixture.load_profile("buyer"),
            );
            let grant = format!("GRANT SELECT ON calls TO '{}'", key.identity());
            run_sql(&fixture.owner, &grant).await.unwrap();
            let state_dir = profile.state_dir.join(seed.to_string());
            buyers.push(
                Client::from_profile(&Profile {
                    key,
                    state_dir,
                    ..profile
                })
                .unwrap(),
            );
        }
        (fixture, buyers)
    }

    pub async fn set_view_budget(&self, percent: u16) {
        let statement = format!("ALTER TABLE calls SET (automatic_views_percent = {percent})");
        run_sql(&self.owner, &statement).await.unwrap();
    }

    async fn read_views(&self) -> Vec<ViewProgress> {
        let table = self.read_table(&self.owner).await.table.id;
        (self
            .owner
            .read_view_progress(table, Instant::now() + TIMEOUT)
            .await)
            .unwrap()
    }

    /// Returns the segments of each generation that a comparison with `threshold` reads.
    async fn list_read_generations(&self, threshold: i64) -> Vec<u32> {
        let is_long = Expr::Value(3).apply_step(StepFunction::at_least(I256::from(threshold)));
        let plan = QueryPlan {
            filter: Expr::all([Expr::IsValid(3), is_long]),
            aggregates: vec![Aggregate::from_column(AggregateFunction::Max, 3)],
            group_keys: Vec::new(),
            outer: None,
            suppression: None,
        };
        let (.., reply) = self.send_plan(&self.owner, &plan).await.unwrap();
        let generations = codec::decode::<Answer>(&reply.answer).unwrap().generations;
        Vec::from_iter(
            generations
                .iter()
                .flat_map(|x| &x.covers)
                .map(|x| x.id.segments.count_segments()),
        )
    }

    pub async fn wait_for_coverage(&self, segment_count: i64) {
        wait_until("generations of all runs", async || {
            let generations = self.read_views().await.remove(0).generations;
            let counts = generations
                .iter()
                .map(|x| i64::from(x.id.segments.count_segments()));
            counts.clone().sum::<i64>() == segment_count && counts.max() > Some(4)
        })
        .await;
        wait_until("an answer from a merged generation", async || {
            self.list_read_generations(SHARED_THRESHOLDS[1])
                .await
                .iter()
                .any(|count| *count > 4)
        })
        .await;
    }

    pub async fn query_until_views_exist(&self, buyers: &[Client]) {
        let first_day = AtomicI64::new(0);
        wait_until("an automatic view", async || {
            let private = (&buyers[0], [PRIVATE_THRESHOLD, SHARED_THRESHOLDS[1]]);
            let queries = buyers
                .iter()
                .map(|buyer| (buyer, SHARED_THRESHOLDS))
                .chain([private]);
            futures::future::join_all(queries.map(async |(buyer, thresholds)| {
                run_sql(
                    buyer,
                    &format_query(thresholds, first_day.fetch_sub(1, Ordering::Relaxed)),
                )
                .await
                .unwrap()
            }))
            .await;
            !self.read_views().await.is_empty()
        })
        .await;
    }

    pub async fn add_view_with_thresholds(&self, thresholds: [i64; 2]) {
        let log = Vec::from_iter((0..20).map(|index| format_query(thresholds, -index)));
        let (name, options) = (parse_table_name("calls").unwrap(), WarmUpOptions::default());
        let report = self.owner.warm_up_views(&name, &log, &options).await;
        let report = report.unwrap().unwrap();
        assert_eq!(report.added_count, 1, "{report:?}");
    }

    async fn assert_exact_windows(&self, row_count: i64) {
        for (thresholds, first_day) in [
            (SHARED_THRESHOLDS, 0),
            (SHARED_THRESHOLDS, 100),
            ([PRIVATE_THRESHOLD, 500], 300),
        ] {
            let (sql, expected) = (
                format_query(thresholds, first_day),
                compute_expected_lines(thresholds, first_day, row_count),
            );
            assert_eq!(query_lines(&self.owner, &sql).await, expected, "{sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn views_follow_the_shared_traffic_while_the_owner_consents() {
    let (fixture, buyers) = Fixture::start_with_buyers(1).await;
    fixture.append_rows(0..ROW_COUNT).await;
    fixture.set_view_budget(200).await;
    fixture.query_until_views_exist(&buyers).await;
    fixture.wait_for_coverage(SEGMENT_COUNT).await;
    fixture.assert_exact_windows(ROW_COUNT).await;
    assert!(
        fixture
            .list_read_generations(PRIVATE_THRESHOLD)
            .await
            .is_empty()
    );

    // Suppression applies to the totals, and so withholds only the port with one row.
    fixture.grant_aggregate("measure_thresholds = true").await;
    let low = SHARED_THRESHOLDS[0];
    let count_rows = |port| {
        (0..ROW_COUNT)
            .filter(|id| get_port(*id) == port && get_dwell(*id) >= Some(low))
            .count()
    };
    assert_eq!(count_rows("ZZZ"), 1);
    let sql =
        format!("SELECT port, count(*) FROM calls WHERE dwell >= {low} GROUP BY 1 ORDER BY 1");
    assert_eq!(
        query_lines(&fixture.buyer, &sql).await,
        PORTS.map(|port| format!("{port},{}", count_rows(port)))
    );

    let name = fixture.read_views().await.remove(0).name;
    let report = query_lines(&fixture.buyer, &format!("AUDIT VIEW {name}"))
        .await
        .concat();
    assert!(report.ends_with(",32,32768,"), "{report}");

    let row_count = ROW_COUNT + 4 * SEGMENT_ROWS;
    fixture.append_rows(ROW_COUNT..row_count).await;
    fixture.wait_for_coverage(SEGMENT_COUNT + 4).await;
    fixture.assert_exact_windows(row_count).await;

    fixture.set_view_budget(0).await;
    assert_eq!(fixture.read_views().await, []);
    assert!(
        fixture
            .list_read_generations(SHARED_THRESHOLDS[1])
            .await
            .is_empty()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_chooses_views_from_a_log_of_queries() {
    let (fixture, buyers) = Fixture::start_with_buyers(1).await;
    let (name, options) = (parse_table_name("calls").unwrap(), WarmUpOptions::default());
    let queries = (0..40).map(|index| {
        let low = [PRIVATE_THRESHOLD, SHARED_THRESHOLDS[0]][index as usize % 2];
        format_query([low, SHARED_THRESHOLDS[1]], -index)
    });
    let log = Vec::from_iter(queries.chain(["SELECT missing FROM calls".into()]));
    let warm_up = async |client: &Client| client.warm_up_views(&name, &log, &options).await;
    assert!(warm_up(&fixture.owner).await.unwrap().is_none());
    fixture.append_rows(0..ROW_COUNT).await;
    assert_eq!(
        warm_up(&buyers[0]).await.unwrap_err().kind,
        ErrorKind::Denied
    );

    let report = warm_up(&fixture.owner).await.unwrap().unwrap();
    assert_eq!((report.planned_count, report.skipped_count), (40, 1));
    assert!(
        report.added_count > 0 && report.mean_rows[1] < report.mean_rows[0],
        "{report}"
    );
    fixture.wait_for_coverage(SEGMENT_COUNT).await;
    assert!(
        !fixture
            .list_read_generations(PRIVATE_THRESHOLD)
            .await
            .is_empty()
    );
    fixture.assert_exact_windows(ROW_COUNT).await;
    let repeated = warm_up(&fixture.owner).await.unwrap().unwrap();
    assert_eq!(
        (repeated.added_count, repeated.kept_count),
        (0, report.added_count)
    );

    // The view has buckets of a measure, so nodes do not read it under the default grant.
    fixture.grant_aggregate("exact = false").await;
    for (client, expected) in [(&fixture.owner, true), (&fixture.buyer, false)] {
        let lines = query_lines(
            client,
            "EXPLAIN SELECT port, count(*) FROM calls GROUP BY 1",
        )
        .await;
        assert_eq!(
            lines.concat().contains("automatic view"),
            expected,
            "{lines:?}"
        );
    }

    fixture.set_view_budget(0).await;
    let error = warm_up(&fixture.owner).await.unwrap_err();
    assert!(error.message.contains("automatic_views_percent"), "{error}");
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn views_are_chosen_and_derived_while_one_cluster_is_down_and_one_forges() {
    let (mut fixture, buyers) = Fixture::start_with_buyers(2).await;
    fixture.set_view_budget(200).await;
    fixture.append_rows(0..ROW_COUNT).await;
    let nodes = fixture.network.list_nodes();
    fixture.set_misbehavior(&nodes[2..3], tallyhouse_rpc::Misbehavior::WrongResult);
    fixture.network.kill_nodes(&nodes[4..5]).unwrap();
    fixture.query_until_views_exist(&buyers).await;
    fixture.wait_for_coverage(SEGMENT_COUNT).await;
    fixture.assert_exact_windows(ROW_COUNT).await;
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn false_commitments_to_extremes_do_not_fail_the_audit_of_a_right_view() {
    let (fixture, buyers) = Fixture::start_with_buyers(1).await;
    fixture.set_view_budget(200).await;
    fixture.append_rows(0..ROW_COUNT).await;
    fixture.query_until_views_exist(&buyers).await;
    fixture.wait_for_coverage(SEGMENT_COUNT).await;
    let nodes = fixture.network.list_nodes();
    fixture.set_misbehavior(&nodes[2..3], tallyhouse_rpc::Misbehavior::WrongResult);
    let name = fixture.read_views().await.remove(0).name;
    let report = query_lines(&fixture.owner, &format!("AUDIT VIEW {name}"))
        .await
        .concat();
    assert!(report.ends_with(",32,32768,"), "{report}");
}
