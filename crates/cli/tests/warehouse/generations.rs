//! Merged generations on a running network: compaction, answers, and faulty holders.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tallyhouse_client::SavedAnswer;
use tallyhouse_deploy::NetworkOptions;
use tallyhouse_ledger_types::{LaneId, TableId, UnitId, ViewId};
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction, Suppression};
use tallyhouse_primitives::{I256, Level, NodeId, codec};
use tallyhouse_rpc::{ErrorKind, Rpc};
use tallyhouse_verifier::Answer;
use tokio::time::Instant;

use crate::fixture::{
    Fixture, TIMEOUT, format_rows, get_dwell, get_note, get_port, query_lines, run_sql,
};

pub const SEGMENT_ROWS: i64 = 1_024;

/// The call by which merge nodes read rows: a table, a view, a unit and a range of its pages.
#[derive(Serialize, Deserialize)]
struct OpenPages(TableId, ViewId, UnitId, Range<usize>);

impl Rpc for OpenPages {
    const METHOD: &'static str = "/tallyhouse.v1.Views/OpenPages";
    type Response = tallyhouse_materializer::generations::OpenedPages;
}

pub async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out: {description}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn build_rare_port_plan() -> QueryPlan {
    let at_port = Expr::Value(1).apply_step(StepFunction::from_points(0, [(I256::new(4), 1)]));
    QueryPlan {
        filter: at_port,
        aggregates: vec![Aggregate::from_column(AggregateFunction::CountDistinct, 3)],
        group_keys: Vec::new(),
        outer: None,
        suppression: None,
    }
}

impl Fixture {
    async fn start_with_merged_views(max_faulty_clusters: u16) -> Self {
        let options = NetworkOptions {
            cluster_count: (3 * max_faulty_clusters + 1).max(6),
            max_faulty_clusters: Some(max_faulty_clusters),
            nodes_per_cluster: 1,
            ..NetworkOptions::default()
        };
        let fixture = Self::start_network(options).await;
        fixture.create_merged_views().await;
        fixture
    }

    async fn create_merged_views(&self) {
        for statement in [
            "DROP INDEX calls_port_default_idx",
            "DROP INDEX calls_arrived_at_default_idx",
            "DROP INDEX calls_dwell_default_idx",
            "CREATE INDEX by_port ON calls (port) INCLUDE (dwell, note) WITH (merged = true)",
            "CREATE MATERIALIZED VIEW totals AS SELECT port, avg(dwell), min(dwell) FROM calls GROUP BY 1",
        ] {
            run_sql(&self.owner, statement).await.unwrap();
        }
    }

    /// Waits until each view has generations of these sizes, and `nodes` have all of their files.
    pub async fn wait_for_generations(&self, segment_counts: &[u32], nodes: &[NodeId]) {
        let table = self.read_table(&self.owner).await.table.id;
        wait_until(&format!("generations of {segment_counts:?}"), async || {
            let views = self
                .owner
                .read_view_progress(table, Instant::now() + TIMEOUT);
            views.await.unwrap().iter().all(|view| {
                let counts = view
                    .generations
                    .iter()
                    .map(|x| x.id.segments.count_segments());
                counts.eq(segment_counts.iter().copied())
            })
        })
        .await;
        let is_idle = |node: &NodeId| self.read_metrics(*node).contains("generations_backlog 0\n");
        wait_until("empty backlogs", async || nodes.iter().all(is_idle)).await;
    }

    /// Returns the answer to a query that only the index can narrow, with its size in bytes.
    pub async fn request_rare_port(&self) -> (Answer, usize) {
        let plan = build_rare_port_plan();
        let (.., reply) = self.send_plan(&self.owner, &plan).await.unwrap();
        (codec::decode(&reply.answer).unwrap(), reply.answer.len())
    }

    pub async fn assert_exact_answers(&self, row_count: i64) {
        for port in ["AAA", "BBB", "CCC", "ZZZ"] {
            let ids = (0..row_count).filter(|id| get_port(*id) == port);
            let dwells = Vec::from_iter(ids.clone().filter_map(get_dwell));
            let (sum, min) = (dwells.iter().sum::<i64>(), dwells.iter().min().unwrap());
            let (count, distinct_count) = (ids.count(), BTreeSet::from_iter(&dwells).len());
            for (aggregates, expected) in [
                ("sum(dwell), min(dwell)", format!("{count},{sum},{min}")),
                (
                    "sum(dwell), count(DISTINCT dwell)",
                    format!("{count},{sum},{distinct_count}"),
                ),
            ] {
                let sql = format!("SELECT count(*), {aggregates} FROM calls WHERE port = '{port}'");
                assert_eq!(query_lines(&self.owner, &sql).await, [expected], "{sql}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_do_not_grow_with_the_segments_that_are_merged() {
    let fixture = Fixture::start_with_merged_views(1).await;
    let (owner, nodes, mut byte_counts) =
        (&fixture.owner, fixture.network.list_nodes(), Vec::new());
    for (rows, segment_count) in [
        (0..8 * SEGMENT_ROWS + 9, 8),
        (8 * SEGMENT_ROWS + 9..32 * SEGMENT_ROWS + 9, 32),
    ] {
        fixture.append_rows(rows.clone()).await;
        fixture.assert_exact_answers(rows.end).await;
        fixture.wait_for_generations(&[segment_count], &nodes).await;
        let (answer, byte_count) = fixture.request_rare_port().await;
        assert_eq!(answer.generations.unwrap().covers.len(), 1);
        byte_counts.push(
            byte_count
                - codec::encode(&Vec::from_iter(answer.pieces.iter().map(|x| &x.proof))).len()
                - codec::encode(&answer.final_step).len(),
        );
        assert!(answer.pieces.iter().flat_map(|x| &x.covers).count() <= 2);
        fixture.assert_exact_answers(rows.end).await;
    }
    assert!(byte_counts[1] < byte_counts[0] + 1_000, "{byte_counts:?}");

    let sql = "SELECT note FROM calls WHERE port = 'ZZZ'";
    let saved = run_sql(owner, sql).await.unwrap().saved_answer.unwrap();
    let verified = saved.verify(fixture.network.genesis()).await.unwrap();
    assert_eq!(format_rows(&verified), [get_note(17)]);
    let explanation = query_lines(owner, &format!("EXPLAIN {sql}"))
        .await
        .join("\n");
    assert!(
        explanation.contains("1 generations of 32 segments: 32768 rows"),
        "{explanation}"
    );
    let listing = query_lines(owner, "SHOW VIEWS ON calls").await;
    assert!(
        listing.iter().all(|line| line.ends_with(",1,32")),
        "{listing:?}"
    );

    // The separators of a shard are shared by 256 rows, and not checked against a stricter rule.
    for (min_group_size, expected) in [(256, true), (257, false)] {
        fixture
            .grant_aggregate(&format!("min_group_size = {min_group_size}"))
            .await;
        let plan = QueryPlan {
            aggregates: vec![Aggregate::COUNT_ROWS],
            suppression: Some(Suppression {
                min_group_size,
                is_perturbed: false,
                contributors: None,
            }),
            ..build_rare_port_plan()
        };
        // It also claims the dimension.
        query_lines(
            &fixture.buyer,
            "SELECT count(*) FROM calls WHERE port = 'AAA'",
        )
        .await;
        let (.., reply) = fixture.send_plan(&fixture.buyer, &plan).await.unwrap();
        let answer: Answer = codec::decode(&reply.answer).unwrap();
        assert!(answer.result.rows.is_empty());
        assert_eq!(answer.generations.is_some(), expected);
    }

    let table = fixture.read_table(owner).await;
    let candidates = fixture.list_coordinators(&table);
    let replica = nodes.iter().find(|node| !candidates.contains(node));
    let pool = fixture.open_node_pool(*replica.unwrap());
    let unit = UnitId {
        lane: LaneId::Stream(0),
        first_row: 0,
        level: Level::Segment,
    };
    let request = OpenPages(table.table.id, ViewId(0), unit, 0..1);
    let is_denied = async || {
        let reply = pool.call(candidates[0], &request, TIMEOUT).await;
        reply.is_err_and(|error| error.kind == ErrorKind::Denied)
    };
    assert!(!is_denied().await);
    run_sql(owner, "ALTER TABLE calls SET (max_read_replicas = 0)")
        .await
        .unwrap();
    wait_until("the denial of a former merge node", is_denied).await;
    run_sql(owner, "ALTER TABLE calls SET (replicated_segments = 0)")
        .await
        .unwrap();
    assert!(fixture.request_rare_port().await.0.generations.is_none());
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn generations_are_exact_while_a_node_forges_pages_shards_and_proofs() {
    assert_exact_generations_with_forgers(1).await;
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn generations_are_exact_while_two_clusters_send_the_same_forgeries() {
    assert_exact_generations_with_forgers(2).await;
}

#[cfg(feature = "byzantine")]
async fn assert_exact_generations_with_forgers(forger_count: u16) {
    let fixture = Fixture::start_with_merged_views(forger_count).await;
    let coordinators = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await);
    let faulty = &coordinators[1..=forger_count.into()];
    let mut others = fixture.network.list_nodes();
    others.retain(|node| !faulty.contains(node));
    fixture.set_misbehavior(faulty, tallyhouse_rpc::Misbehavior::WrongResult);
    fixture.append_rows(0..16 * SEGMENT_ROWS + 9).await;
    fixture.wait_for_generations(&[16], &others).await;
    assert!(fixture.request_rare_port().await.0.generations.is_some());
    fixture.assert_exact_answers(16 * SEGMENT_ROWS + 9).await;
    fixture.grant_aggregate("min_group_size = 10").await;
    for (view, not_proved) in [
        ("by_port", ""),
        ("totals", "the MIN and MAX of its generations"),
    ] {
        let report = query_lines(&fixture.buyer, &format!("AUDIT VIEW {view}"))
            .await
            .concat();
        assert!(
            report.ends_with(&format!(",16,16384,{not_proved}")),
            "{report}"
        );
    }
}

/// An answer can read any generation of the state.
#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn an_audit_covers_the_generations_that_a_larger_one_replaces() {
    let options = NetworkOptions {
        nodes_per_cluster: 1,
        ..NetworkOptions::default()
    };
    let fixture = Fixture::start_network(options).await;
    fixture.create_merged_views().await;
    let nodes = fixture.network.list_nodes();
    // These two prevent the removal.
    fixture.set_misbehavior(
        &nodes[..2],
        tallyhouse_rpc::Misbehavior::KeepReplacedGenerations,
    );
    for segment_count in [8, 16] {
        let end = i64::from(segment_count) * SEGMENT_ROWS;
        fixture.append_rows(end - 8 * SEGMENT_ROWS..end).await;
        fixture.wait_for_generations(&[segment_count], &nodes).await;
    }
    // The other nodes prove what one forges.
    fixture.set_misbehavior(
        &nodes[..1],
        tallyhouse_rpc::Misbehavior::ForgeReplacedGenerations,
    );
    let report = query_lines(&fixture.owner, "AUDIT VIEW by_port").await;
    assert!(report[0].ends_with(",16,16384,"), "{report:?}");
    fixture.set_misbehavior(
        &nodes,
        tallyhouse_rpc::Misbehavior::ForgeReplacedGenerations,
    );
    for statement in ["AUDIT VIEW by_port", "AUDIT VIEW totals"] {
        let error = run_sql(&fixture.owner, statement).await.unwrap_err();
        assert_eq!(error.kind.to_exit_code(), 5, "{error}");
        assert!(error.message.contains("for generation"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_shards_cost_no_answer_and_are_derived_again() {
    let mut fixture = Fixture::start_with_merged_views(1).await;
    let (mut nodes, row_count) = (fixture.network.list_nodes(), 8 * SEGMENT_ROWS + 9);
    fixture.append_rows(0..row_count).await;
    fixture.wait_for_generations(&[8], &nodes).await;
    let killed = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await)[1];
    fixture.network.kill_nodes(&[killed]).unwrap();
    nodes.retain(|node| *node != killed);
    // The nodes still report these files, until they try to read them.
    for node in &nodes {
        for entry in
            std::fs::read_dir(fixture.network.get_data_directory(*node).join("views")).unwrap()
        {
            _ = std::fs::remove_file(entry.unwrap().path());
        }
    }
    assert!(fixture.request_rare_port().await.0.generations.is_none());
    fixture.assert_exact_answers(row_count).await;
    wait_until("a new generation", async || {
        fixture.request_rare_port().await.0.generations.is_some()
    })
    .await;
    fixture.assert_exact_answers(row_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_of_the_coordinating_clusters_derives_shards() {
    let options = NetworkOptions {
        cluster_count: 4,
        nodes_per_cluster: 2,
        ..NetworkOptions::default()
    };
    let fixture = Fixture::start_network(options).await;
    fixture.create_merged_views().await;
    let (nodes, row_count) = (fixture.network.list_nodes(), 16 * SEGMENT_ROWS + 9);
    fixture.append_rows(0..row_count).await;
    fixture.wait_for_generations(&[16], &nodes).await;
    for node in nodes {
        assert!(
            !fixture
                .read_metrics(node)
                .contains("generations_derived_shards_total 0\n"),
            "node {node}"
        );
    }
    assert!(fixture.request_rare_port().await.0.generations.is_some());
    fixture.assert_exact_answers(row_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_precedes_a_grant_with_noise_serves_its_queries_from_a_generation() {
    let fixture = Fixture::start_with_merged_views(1).await;
    // With its minimum, `totals` groups by a measure, which a grant with noise must not see.
    for statement in [
        "DROP INDEX by_port",
        "DROP MATERIALIZED VIEW totals",
        "CREATE MATERIALIZED VIEW totals AS SELECT port, avg(dwell) FROM calls GROUP BY 1",
    ] {
        run_sql(&fixture.owner, statement).await.unwrap();
    }
    fixture.append_rows(0..8 * SEGMENT_ROWS + 9).await;
    run_sql(&fixture.owner, "GRANT AGGREGATE ON calls TO PUBLIC")
        .await
        .unwrap();
    let sql = "SELECT port, count(*), avg(dwell) FROM calls GROUP BY 1 ORDER BY 1";
    let expected = query_lines(&fixture.buyer, sql).await;
    assert_ne!(
        expected,
        query_lines(&fixture.owner, sql).await[..expected.len()]
    );
    fixture
        .wait_for_generations(&[8], &fixture.network.list_nodes())
        .await;
    assert_eq!(query_lines(&fixture.buyer, sql).await, expected);
    let table = fixture.read_table(&fixture.owner).await;
    let sum = Aggregate::from_column(AggregateFunction::Sum, 3);
    let plan = QueryPlan {
        filter: Expr::TRUE,
        aggregates: sum.list_perturbed_inputs(&table.table.definition.schema),
        suppression: Some(Suppression {
            min_group_size: 10,
            is_perturbed: false,
            contributors: None,
        }),
        ..build_rare_port_plan()
    };
    wait_until("an answer from the generation", async || {
        let (.., reply) = fixture.send_plan(&fixture.buyer, &plan).await.unwrap();
        codec::decode::<Answer>(&reply.answer)
            .unwrap()
            .generations
            .is_some()
    })
    .await;
    assert_eq!(query_lines(&fixture.buyer, sql).await, expected);
}

/// Returns an answer that the owner has taken from its cache at a later header.
async fn save_reused_answer(fixture: &Fixture) -> SavedAnswer {
    let sql = "SELECT count(*), count(DISTINCT dwell) FROM calls WHERE port = 'ZZZ'";
    loop {
        let first = run_sql(&fixture.owner, sql).await.unwrap();
        // The owner's next query includes this statement, which leaves the table's head unchanged.
        fixture.revoke_aggregate().await;
        let second = run_sql(&fixture.owner, sql).await.unwrap();
        let saved = SavedAnswer::from_bytes(&second.saved_answer.unwrap().to_bytes()).unwrap();
        let verified = saved.verify(fixture.network.genesis()).await.unwrap();
        assert_eq!(verified.output, first.output);
        assert_eq!(verified.commitments, second.commitments);
        // The attestation of a view changes the head.
        if second.commitments[0].digest == first.commitments[0].digest {
            assert!(second.commitments[0].height > first.commitments[0].height);
            assert_eq!(second.proof_bytes, 0);
            return saved;
        }
    }
}

/// Splits the encoding of `saved` at the first plan id, before the headers of its answers.
fn split_saved_answer(mut saved: SavedAnswer) -> [Vec<u8>; 2] {
    let bytes = codec::encode(&saved);
    let answer_sizes = saved
        .iter_encoded_answers_mut()
        .map(|x| 32 + codec::encode(x).len());
    let answers = &bytes[bytes.len() - answer_sizes.sum::<usize>()..];
    let index = bytes.windows(32).position(|x| *x == answers[..32]).unwrap();
    assert!(index + answers.len() < bytes.len());
    [bytes[..index].to_vec(), bytes[index..].to_vec()]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reused_answer_that_reads_a_generation_verifies_only_for_its_version() {
    let fixture = Fixture::start().await;
    fixture.create_merged_views().await;
    fixture.append_rows(0..8 * SEGMENT_ROWS + 9).await;
    fixture
        .wait_for_generations(&[8], &fixture.network.list_nodes())
        .await;
    wait_until("an answer that reads a generation", async || {
        fixture.request_rare_port().await.0.generations.is_some()
    })
    .await;
    let [_, old_answers] = split_saved_answer(save_reused_answer(&fixture).await);
    fixture.append_rows(0..1).await;
    let [new_state, _] = split_saved_answer(save_reused_answer(&fixture).await);
    let mixed: SavedAnswer = codec::decode(&[new_state, old_answers].concat()).unwrap();
    let error = mixed.verify(fixture.network.genesis()).await.unwrap_err();
    assert!(error.message.contains("commitment"), "{error}");
}
