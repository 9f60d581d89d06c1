//! The generations of automatic views on a running network: partitions, faults, audits, and who may read them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tallyhouse_client::{Client, TableWriter, ViewProgress, retry_until};
use tallyhouse_deploy::NetworkOptions;
use tallyhouse_ledger_types::{
    Generation, GenerationId, MILLISECONDS_PER_DAY, ManifestQuery, ManifestUnit, Operation,
    SegmentInterval, TableId, ViewId,
};
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction};
use tallyhouse_primitives::{Digest, I256, NodeId, Signed, codec};
use tallyhouse_rpc::{
    Clock, ErrorKind, Rpc,
    messages::{audit::ViewAuditRequest, state::ReadManifest},
};
use tallyhouse_schema::{MICROSECONDS_PER_DAY, Value};
use tallyhouse_verifier::Answer;
use tokio::time::Instant;

use crate::{
    fixture::{Fixture, TIMEOUT, build_rows, get_dwell, get_port, query_lines, run_sql},
    generations::{SEGMENT_ROWS, wait_until},
    retention::FIRST_DAY,
};

const PORT: Expr = Expr::Value(1);
const DWELL: u16 = 3;

/// The call by which merge nodes read partial cells: their table, generation and source, and a range.
#[derive(Serialize, Deserialize)]
struct ReadCells(TableId, GenerationId, SegmentInterval, Option<Range<usize>>);

impl Rpc for ReadCells {
    const METHOD: &'static str = "/tallyhouse.v1.Views/ReadCells";
    type Response = Vec<u8>;
}

/// The call that reads a generation's directory, if its last two fields are 0.
#[derive(Serialize, Deserialize)]
struct ReadMergeFile(
    TableId,
    #[serde(with = "codec::Extension::<6>")] Option<Signed<ViewAuditRequest>>,
    ViewId,
    Digest,
    u32,
    usize,
);

impl Rpc for ReadMergeFile {
    const METHOD: &'static str = "/tallyhouse.v1.Views/ReadMergeFile";
    type Response = Vec<u8>;
}

fn build_plan(group_keys: Vec<Expr>, functions: &[AggregateFunction]) -> QueryPlan {
    QueryPlan {
        filter: Expr::TRUE,
        group_keys,
        aggregates: (functions.iter().map(|x| Aggregate::from_column(*x, DWELL))).collect(),
        outer: None,
        suppression: None,
    }
}

/// The first has many shards in a large partition. The last has too many cells for one of four segments.
fn list_cuboid_plans() -> Vec<QueryPlan> {
    use AggregateFunction::{Max, Sum};
    let day = Expr::Value(2).floor_divide(Expr::Constant(MICROSECONDS_PER_DAY.into()));
    let steps = (1..200).map(|index| (I256::from(5 * index - 100), index));
    let bucket = Expr::Value(DWELL).apply_step(StepFunction::new(0, steps));
    vec![
        build_plan(vec![PORT, day], &[Sum, Max]),
        build_plan(vec![PORT], &[Sum]),
        build_plan(vec![PORT, bucket], &[Sum]),
    ]
}

fn list_sizes(generations: &[Generation]) -> Vec<u32> {
    Vec::from_iter(generations.iter().map(|x| x.id.segments.count_segments()))
}

impl Fixture {
    async fn start_without_indexes(max_faulty_clusters: u16, options: &str) -> Self {
        let mut network = NetworkOptions {
            cluster_count: 7,
            max_faulty_clusters: Some(max_faulty_clusters),
            nodes_per_cluster: 1,
            ..NetworkOptions::default()
        };
        network.parameters.run_length = 4;
        let fixture = Self::start_network(network).await;
        let statement = format!(
            "CREATE TABLE calls (id BIGINT NOT NULL, port VARCHAR, arrived_at TIMESTAMP NOT NULL, dwell INTEGER, note VARCHAR, written_by VARCHAR) \
             WITH (identifiers = 'id', dimensions = 'port', measures = 'dwell', time_column = 'arrived_at', \
             writer_column = 'written_by', automatic_views_percent = 100{options})"
        );
        let drops =
            ["port", "arrived_at", "dwell"].map(|x| format!("DROP INDEX calls_{x}_default_idx"));
        for statement in ["DROP TABLE calls".into(), statement].iter().chain(&drops) {
            run_sql(&fixture.owner, statement).await.unwrap();
        }
        fixture
    }

    async fn write_rows(&self, ids: Range<i64>) {
        let mut rows = build_rows(ids);
        rows.columns.push(vec![Value::Null; rows.columns[0].len()]);
        let name = self.get_table_name();
        let writer = TableWriter::open(self.owner.connection(), &name, TIMEOUT).await;
        writer.unwrap().write_rows(rows).await.unwrap();
    }

    async fn set_cuboids(&self, added_plans: Vec<QueryPlan>) {
        let operation = Operation::SetAutomaticViews {
            table: self.read_table(&self.owner).await.table.id,
            kept_views: Vec::new(),
            added_plans,
        };
        let connection = self.owner.connection();
        (connection
            .execute_transaction(vec![operation], Instant::now() + TIMEOUT)
            .await)
            .unwrap();
    }

    /// Returns the table's views that have generations, in the order of their creation.
    async fn read_cuboids(&self) -> Vec<ViewProgress> {
        let table = self.read_table(&self.owner).await.table.id;
        let views = self
            .owner
            .read_view_progress(table, Instant::now() + TIMEOUT);
        let mut views = views.await.unwrap();
        views.retain(|view| !view.generations.is_empty());
        views.sort_by_key(|view| view.generations[0].id.view);
        views
    }

    async fn read_units(&self) -> Vec<ManifestUnit> {
        let attempt = async || {
            let table = self.read_table(&self.owner).await;
            let request = ReadManifest {
                query: ManifestQuery::new(table.table.id),
                height: table.header().height,
            };
            let (pool, node) = (
                self.owner.connection().pool(),
                self.list_coordinators(&table)[0],
            );
            let proof = pool.call(node, &request, TIMEOUT).await?;
            Ok(proof.verify(table.header(), &request.query)?.units)
        };
        retry_until(Instant::now() + TIMEOUT, attempt)
            .await
            .unwrap()
    }

    /// Waits until the first cuboid covers each aligned four of the segments that remain. Returns those segments' count.
    async fn wait_for_remaining_partitions(&self) -> u32 {
        let count_segments = async || {
            let numbers =
                BTreeSet::from_iter(self.read_units().await.iter().filter_map(|x| x.number));
            let is_whole = |x: &&u32| numbers.range(*x / 4 * 4..*x / 4 * 4 + 4).count() == 4;
            numbers.iter().filter(is_whole).count() as u32
        };
        wait_until("partitions of the remaining segments", async || {
            let (expected, views) = (count_segments().await, self.read_cuboids().await);
            views
                .first()
                .is_some_and(|x| list_sizes(&x.generations).iter().sum::<u32>() == expected)
        })
        .await;
        count_segments().await
    }

    /// Waits until the first cuboids have generations of these sizes, and `nodes` have no further work.
    async fn wait_for_partitions(&self, expected: &[&[u32]], nodes: &[NodeId]) {
        wait_until(&format!("partitions of {expected:?}"), async || {
            let views = self.read_cuboids().await;
            let sizes = views.iter().map(|view| list_sizes(&view.generations));
            sizes.take(expected.len()).eq(expected.iter().copied())
        })
        .await;
        let is_idle = |node: &NodeId| self.read_metrics(*node).contains("generations_backlog 0\n");
        wait_until("empty backlogs", async || nodes.iter().all(is_idle)).await;
    }

    /// Waits until the sums by port read `segment_count` segments from cuboids.
    async fn wait_for_cuboid_answer(&self, segment_count: u32) {
        let plan = build_plan(vec![PORT], &[AggregateFunction::Sum]);
        wait_until("an answer from cuboids", async || {
            let (.., reply) = self.send_plan(&self.owner, &plan).await.unwrap();
            let generations = codec::decode::<Answer>(&reply.answer).unwrap().generations;
            let covers = generations.iter().flat_map(|x| &x.covers);
            covers.map(|x| x.id.segments.count_segments()).sum::<u32>() == segment_count
        })
        .await;
    }

    async fn assert_exact_totals(&self, live_ids: impl Iterator<Item = i64> + Clone) {
        for (first_day, min_dwell) in [(0, None), (100, None), (0, Some(505))] {
            let mut groups = BTreeMap::<_, Vec<i64>>::new();
            for id in (live_ids.clone())
                .filter(|id| *id >= 100 * first_day && get_dwell(*id) >= min_dwell)
            {
                groups
                    .entry(get_port(id))
                    .or_default()
                    .extend(get_dwell(id));
            }
            let threshold = min_dwell.map_or(String::new(), |x| format!("AND dwell >= {x}"));
            for is_max in [false, true] {
                let sql = format!(
                    "SELECT port, {}(dwell) FROM calls WHERE arrived_at >= DATE '2024-01-01' + {first_day} {threshold} GROUP BY 1 ORDER BY 1",
                    if is_max { "max" } else { "sum" }
                );
                let expected = groups.iter().map(|(port, dwells)| match is_max {
                    true => format!("{port},{}", dwells.iter().max().unwrap()),
                    false => format!("{port},{}", dwells.iter().sum::<i64>()),
                });
                assert_eq!(
                    query_lines(&self.owner, &sql).await,
                    Vec::from_iter(expected),
                    "{sql}"
                );
            }
        }
    }

    /// Checks that a node outside the coordinating clusters reads no cells of `generation`, except for an audit of
    /// one of its own segments by a key with `SELECT`.
    async fn check_other_nodes_are_denied(&self, generation: &Generation) {
        let table = self.read_table(&self.owner).await;
        let (coordinators, id) = (self.list_coordinators(&table), generation.id);
        let mut others = self.network.list_nodes().into_iter();
        let node = others.find(|node| !coordinators.contains(node)).unwrap();
        let pool = self.open_node_pool(node);
        let request = ReadCells(
            table.table.id,
            id,
            SegmentInterval { start: 0, end: 4 },
            None,
        );
        let error = pool
            .call(coordinators[0], &request, TIMEOUT)
            .await
            .unwrap_err();
        assert_eq!(error.kind, ErrorKind::Denied, "{error}");
        let read_directory = async |signer: Option<&Client>, prover, unit| {
            let audit = ViewAuditRequest {
                node: prover,
                nonce: rand::random(),
                height: table.header().height,
                table: table.table.id,
                generation: Some(id.segments),
                view: id.view,
                challenge: None,
                unit,
                key_count: 0,
            };
            let audit = signer.map(|client| client.connection().sign(audit));
            let request = ReadMergeFile(table.table.id, audit, id.view, generation.merge_id, 0, 0);
            let response = pool.call(coordinators[0], &request, TIMEOUT).await;
            response
                .inspect_err(|x| assert_eq!(x.kind, ErrorKind::Denied, "{x}"))
                .is_ok()
        };
        let mut units = self.read_units().await;
        units.retain(|unit| {
            unit.number
                .is_some_and(|x| x < id.segments.end && x % 4 == 0)
        });
        let mut allowed_count = 0;
        for unit in &units {
            allowed_count += usize::from(read_directory(Some(&self.owner), node, unit.id).await);
            for (signer, prover) in [
                (None, node),
                (Some(&self.buyer), node),
                (Some(&self.owner), coordinators[1]),
            ] {
                assert!(!read_directory(signer, prover, unit.id).await);
            }
        }
        assert!(
            (1..units.len()).contains(&allowed_count),
            "{allowed_count} of {units:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_follow_a_deletion_an_expiry_and_a_killed_node() {
    let base_day = Clock::default().now_ms() / MILLISECONDS_PER_DAY + 1;
    let options = format!(
        ", max_read_replicas = 0, mutable = true, retention_days = {}",
        base_day - FIRST_DAY
    );
    let mut fixture = Fixture::start_without_indexes(1, &options).await;
    fixture.set_day(base_day, None);
    let (nodes, row_count) = (fixture.network.list_nodes(), 68 * SEGMENT_ROWS + 9);
    fixture.write_rows(0..row_count).await;
    fixture.set_cuboids(list_cuboid_plans()).await;
    (fixture.wait_for_partitions(&[&[64, 4], &[16, 16, 16, 16, 4], &[16; 4]], &nodes)).await;
    fixture.wait_for_cuboid_answer(68).await;
    fixture.assert_exact_totals(0..row_count).await;
    fixture.grant_aggregate("min_max = true").await;
    let daily = fixture.read_cuboids().await.remove(0);
    fixture
        .check_other_nodes_are_denied(&daily.generations[0])
        .await;

    // The greatest dwell of its port, in the second run.
    let deleted_id = (4 * SEGMENT_ROWS..)
        .find(|id| get_dwell(*id) == Some(899))
        .unwrap();
    let statement = format!("DELETE FROM calls WHERE id = {deleted_id}");
    run_sql(&fixture.owner, &statement).await.unwrap();
    let list_live_ids = |first_id| (first_id..row_count).filter(move |id| *id != deleted_id);
    fixture.wait_for_cuboid_answer(68).await;
    fixture.assert_exact_totals(list_live_ids(0)).await;
    run_sql(&fixture.owner, "VACUUM calls").await.unwrap();
    // Small partitions now precede larger ones.
    let segment_count = fixture.wait_for_remaining_partitions().await;
    let report = query_lines(&fixture.owner, &format!("AUDIT VIEW {}", daily.name)).await;
    let expected = format!(
        ",{segment_count},{},",
        i64::from(segment_count) * SEGMENT_ROWS
    );
    assert!(report[0].ends_with(&expected), "{report:?}");
    let killed = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await)[1];
    fixture.network.kill_nodes(&[killed]).unwrap();
    fixture.assert_exact_totals(list_live_ids(0)).await;
    assert!((48..68).contains(&segment_count), "{segment_count}");
    fixture.wait_for_cuboid_answer(segment_count).await;

    // About 20 segments expire.
    fixture.set_day(base_day + 210, None);
    wait_until("the removal of expired segments", async || {
        fixture
            .read_units()
            .await
            .iter()
            .filter(|x| x.number.is_some())
            .count()
            <= 50
    })
    .await;
    let segment_count = fixture.wait_for_remaining_partitions().await;
    assert!((24..=48).contains(&segment_count), "{segment_count}");
    fixture.wait_for_cuboid_answer(segment_count).await;
    fixture.assert_exact_totals(list_live_ids(21_000)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_finds_the_one_cuboid_with_its_threshold_among_many() {
    let fixture = Fixture::start_without_indexes(1, "").await;
    fixture.write_rows(0..16 * SEGMENT_ROWS).await;
    let build_threshold_plan = |threshold: i64| {
        let bucket = Expr::Value(DWELL).apply_step(StepFunction::at_least(threshold.into()));
        build_plan(vec![PORT, bucket], &[AggregateFunction::Sum])
    };
    fixture
        .set_cuboids((0..40).map(build_threshold_plan).collect())
        .await;
    (fixture.wait_for_partitions(&[&[16][..]; 40], &fixture.network.list_nodes())).await;
    let sql = "EXPLAIN ANALYZE SELECT port, sum(dwell) FROM calls WHERE dwell >= 39 GROUP BY 1";
    let expected = format!(
        "rows of automatic view {}",
        fixture.read_cuboids().await[39].name
    );
    let lines = query_lines(&fixture.owner, sql).await;
    assert!(
        lines.iter().any(|line| line.ends_with(&expected)),
        "{lines:#?}"
    );
    let lines = query_lines(&fixture.owner, "EXPLAIN SELECT sum(dwell) FROM calls").await;
    assert_eq!(
        lines
            .iter()
            .filter(|line| line.contains("automatic view"))
            .count(),
        3
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lying_clusters_change_no_cuboid_and_an_audit_detects_a_lying_quorum() {
    use tallyhouse_rpc::Misbehavior;

    let fixture = Fixture::start_without_indexes(2, "").await;
    let (nodes, row_count) = (fixture.network.list_nodes(), 16 * SEGMENT_ROWS);
    fixture.write_rows(0..row_count).await;
    fixture.set_misbehavior(&nodes[..2], Misbehavior::WrongResult);
    fixture.set_cuboids(list_cuboid_plans()).await;
    fixture
        .wait_for_partitions(&[&[16], &[16], &[16]], &nodes[2..])
        .await;
    fixture.wait_for_cuboid_answer(16).await;
    fixture.assert_exact_totals(0..row_count).await;

    fixture.set_misbehavior(&nodes, Misbehavior::ForgeCells);
    fixture.set_cuboids(list_cuboid_plans()).await;
    fixture
        .wait_for_partitions(&[&[16], &[16], &[16]], &nodes)
        .await;
    for view in &fixture.read_cuboids().await[..2] {
        let error = run_sql(&fixture.owner, &format!("AUDIT VIEW {}", view.name))
            .await
            .unwrap_err();
        assert_eq!(error.kind.to_exit_code(), 5, "{error}");
    }
}
