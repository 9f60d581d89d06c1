//! A holder of only an aggregate grant calls every endpoint directly, and obtains no row.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use serde::{Deserialize, Serialize};
use tallyhouse_client::{HeaderChoice, TableSnapshot, retry_until};
use tallyhouse_deploy::NetworkOptions;
use tallyhouse_ledger_types::{LaneId, ManifestQuery, StateQuery};
use tallyhouse_plan::{Expr, QueryPlan};
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_query_service::messages::{
    GetWorkerLoad, PieceId, ProveMerge, ProvePiece, ReadTexts, SummarizeValues, TextsId,
};
use tallyhouse_rpc::{
    ErrorKind, Pool, Rpc, RpcError,
    messages::{
        ingest::{FetchObject, ProposeChunk},
        query::QueryRequest,
        state::{ReadDictionary, ReadManifest, ReadState},
        sync::{ForwardRecord, GetBlocks, GetCandidate, GetSnapshot},
    },
};
use tallyhouse_verifier::{Answer, CompiledQuery};
use tokio::time::Instant;

use crate::{
    fixture::*,
    sharing::build_allowed_plan,
    views::{create_views, wait_for_views},
};

/// The values of the only row of the port `YYY`.
const SECRET_ID: i64 = 7_777_777_777_123;
const SECRET_DWELL: i64 = 1_987_654_321;
const SECRET_NOTES: [&str; 2] = ["short secret", "longer than thirty bytes"];

const NODE_METHODS: [&str; 23] = [
    ProvePiece::METHOD,
    ReadTexts::METHOD,
    FetchObject::METHOD,
    ProposeChunk::METHOD,
    GetBlocks::METHOD,
    GetSnapshot::METHOD,
    GetCandidate::METHOD,
    ForwardRecord::METHOD,
    "/tallyhouse.v1.Views/Sign",
    "/tallyhouse.v1.Views/GetCommitments",
    ProveMerge::METHOD,
    "/tallyhouse.v1.Query/ProveRange",
    "/tallyhouse.v1.Query/OpenFingerprint",
    "/tallyhouse.v1.Views/WatchInventory",
    "/tallyhouse.v1.Views/OpenPages",
    "/tallyhouse.v1.Views/ReadMergeFile",
    "/tallyhouse.v1.Views/ListShardSignatures",
    "/tallyhouse.v1.Views/SignGenerationChange",
    "/tallyhouse.v1.Views/ReportTraffic",
    "/tallyhouse.v1.Views/SignViewSelection",
    SummarizeValues::METHOD,
    "/tallyhouse.v1.Views/GetCellsDigest",
    "/tallyhouse.v1.Views/ReadCells",
];

/// Returns the piece of one of the smallest units of `table`, which every stream candidate holds.
pub async fn find_tail_piece(fixture: &Fixture, table: &TableSnapshot) -> PieceId {
    let compiled = CompiledQuery::new(
        fixture.network.genesis(),
        &table.table,
        &build_allowed_plan(),
    );
    let query = compiled.unwrap().manifest_query().clone();
    let request = ReadManifest {
        query,
        height: table.header().height,
    };
    let (pool, node) = (
        fixture.owner.connection().pool(),
        fixture.list_coordinators(table)[0],
    );
    let read_manifest = || async { Ok(pool.call(node, &request, TIMEOUT).await?) };
    let proof = (retry_until(Instant::now() + TIMEOUT, read_manifest).await).unwrap();
    let units = proof.verify(table.header(), &request.query).unwrap().units;
    PieceId {
        windows: None,
        units: Vec::from_iter(units.iter().map(|unit| unit.id).min_by_key(|id| id.level)),
    }
}

/// A call without a body to `NODE_METHODS[INDEX]`.
#[derive(Serialize, Deserialize)]
struct EmptyCall<const INDEX: usize>;

impl<const INDEX: usize> Rpc for EmptyCall<INDEX> {
    const METHOD: &'static str = NODE_METHODS[INDEX];
    type Response = ();
}

/// Panics if `bytes` has a secret value as text, as a varint or as a little-endian integer.
fn assert_has_no_secret(source: &str, bytes: &[u8]) {
    let numbers = [SECRET_ID, SECRET_DWELL].into_iter().flat_map(|number| {
        let encodings = [codec::encode(&number), number.to_le_bytes().into()];
        encodings.into_iter().chain([number.to_string().into()])
    });
    for secret in numbers.chain(SECRET_NOTES.map(Vec::from)) {
        let is_found = bytes.windows(secret.len()).any(|window| window == secret);
        assert!(!is_found, "{source} contains {secret:?}");
    }
}

/// Repeats a call while the node is unavailable, and returns its first other outcome.
async fn call_node<R: Rpc>(pool: &Pool, node: NodeId, call: &R) -> Result<R::Response, RpcError> {
    let attempt = || async {
        match pool.call(node, call, TIMEOUT).await {
            Err(error) if error.is_retryable() => Err(error.into()),
            outcome => Ok(outcome),
        }
    };
    let outcome = retry_until(Instant::now() + TIMEOUT, attempt).await;
    outcome.unwrap()
}

async fn assert_denied<R: Rpc>(pool: &Pool, node: NodeId, call: &R) {
    let error = call_node(pool, node, call).await.err().expect(R::METHOD);
    assert_eq!(error.kind, ErrorKind::Denied, "{}: {error}", R::METHOD);
    assert_has_no_secret(R::METHOD, error.to_string().as_bytes());
}

/// Returns the digest of a stored object of `node`, if it has one.
pub fn find_object(fixture: &Fixture, node: NodeId) -> Option<Digest> {
    let directory = fixture.network.get_data_directory(node).join("units");
    let mut names = (fs::read_dir(directory).unwrap()).map(|entry| entry.unwrap().file_name());
    // An identity and a digest have the same text form.
    let identity = names.find_map(|name| name.to_str()?.parse().ok());
    identity.map(|tallyhouse_primitives::Identity(bytes)| Digest(bytes))
}

async fn start_with_secret_row() -> Fixture {
    let fixture = Fixture::start().await;
    let statement = format!(
        "INSERT INTO calls VALUES ({SECRET_ID}, 'YYY', '2024-01-01', {SECRET_DWELL}, '{}')",
        SECRET_NOTES[0]
    );
    run_sql(&fixture.owner, &statement).await.unwrap();
    fixture.append_rows(0..ROW_COUNT).await;
    fixture.grant_aggregate("min_group_size = 10").await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_and_repair_calls_are_denied_to_all_but_the_assigned_nodes() {
    let fixture = start_with_secret_row().await;
    let (user, plan) = (fixture.buyer.connection().pool(), build_allowed_plan());
    let holders = fixture.list_coordinators(&*fixture.read_table(&fixture.buyer).await);
    let nodes = fixture.network.list_nodes();
    let outsider = *nodes.iter().find(|node| !holders.contains(node)).unwrap();
    let [coordinator, other_holder, outsider] =
        [holders[0], holders[1], outsider].map(|node| fixture.open_node_pool(node));
    for node in nodes {
        assert_denied(user, node, &EmptyCall::<0>).await;
        assert_denied(user, node, &EmptyCall::<1>).await;
        assert_denied(user, node, &EmptyCall::<2>).await;
        assert_denied(user, node, &EmptyCall::<3>).await;
        assert_denied(user, node, &EmptyCall::<4>).await;
        assert_denied(user, node, &EmptyCall::<5>).await;
        assert_denied(user, node, &EmptyCall::<8>).await;
        assert_denied(user, node, &EmptyCall::<9>).await;
        assert_denied(user, node, &EmptyCall::<10>).await;
        assert_denied(user, node, &EmptyCall::<11>).await;
        assert_denied(user, node, &EmptyCall::<12>).await;
        assert_denied(user, node, &EmptyCall::<13>).await;
        assert_denied(user, node, &EmptyCall::<14>).await;
        assert_denied(user, node, &EmptyCall::<15>).await;
        assert_denied(user, node, &EmptyCall::<16>).await;
        assert_denied(user, node, &EmptyCall::<17>).await;
        assert_denied(user, node, &EmptyCall::<18>).await;
        assert_denied(user, node, &EmptyCall::<19>).await;
        assert_denied(user, node, &EmptyCall::<20>).await;
        assert_denied(user, node, &EmptyCall::<21>).await;
        assert_denied(user, node, &EmptyCall::<22>).await;
        assert_denied(user, node, &GetWorkerLoad(Vec::new())).await;
        if node.index == 0 {
            assert_denied(user, node, &EmptyCall::<6>).await;
            assert_denied(user, node, &EmptyCall::<7>).await;
        }
    }

    let find_holder = |node: &NodeId| Some((*node, find_object(&fixture, *node)?));
    let (worker, digest) = holders[1..].iter().find_map(find_holder).unwrap();
    let fetch = FetchObject {
        digest,
        offset: 0,
        length: 1 << 20,
    };
    assert_denied(&outsider, worker, &fetch).await;
    call_node(&coordinator, worker, &fetch).await.unwrap();

    // A request expires with its header, so each call is repeated with a new one.
    let forward_once = async |pool: &Pool, worker, plan: &QueryPlan, reads_texts: bool| {
        let table = fixture.read_table(&fixture.buyer).await;
        let request = Arc::new(fixture.sign_request(&fixture.buyer, &table, plan).request);
        let (piece, digests) = (find_tail_piece(&fixture, &table).await, Arc::default());
        let outcome = if reads_texts {
            let call = ReadTexts::new(&request, TextsId { piece, digests });
            pool.call(worker, &call, TIMEOUT).await.map(drop)
        } else {
            let call = ProvePiece::new(&request, piece);
            pool.call(worker, &call, TIMEOUT).await.map(drop)
        };
        Ok(outcome?)
    };
    // A candidate that did not sign the last chunk lacks the tail. The call fills the worker's cache.
    let attempt_count = AtomicUsize::new(0);
    let find_worker = || async {
        let index = attempt_count.fetch_add(1, Ordering::Relaxed) % (holders.len() - 1);
        let worker = holders[1 + index];
        let outcome = forward_once(&coordinator, worker, &plan, false).await;
        outcome.map(|()| worker)
    };
    let worker = (retry_until(Instant::now() + TIMEOUT, find_worker).await).unwrap();
    let forward_plan = async |pool: &Pool, plan: &QueryPlan, reads_texts: bool| {
        let attempt = || forward_once(pool, worker, plan, reads_texts);
        let outcome = retry_until(Instant::now() + TIMEOUT, attempt).await;
        outcome.map_err(|error| error.kind)
    };
    let denied = Err(tallyhouse_client::ErrorKind::Denied);
    let by_id = QueryPlan {
        group_keys: vec![Expr::Value(0)],
        ..plan.clone()
    };
    assert_eq!(forward_plan(&coordinator, &plan, false).await, Ok(()));
    assert_eq!(forward_plan(&other_holder, &plan, false).await, denied);
    assert_eq!(forward_plan(&outsider, &plan, false).await, denied);
    assert_eq!(forward_plan(&coordinator, &by_id, false).await, denied);
    assert_eq!(forward_plan(&coordinator, &plan, true).await, denied);
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_state_views_errors_logs_and_metrics_contain_no_row() {
    let fixture = start_with_secret_row().await;
    create_views(&fixture).await;
    wait_for_views(&fixture).await;
    // The owner's answers fill the caches with the row, and with its group in the view.
    let owner_row = "SELECT id, dwell, note FROM calls WHERE port = 'YYY'";
    assert_eq!(
        query_lines(&fixture.owner, owner_row).await,
        [format!("{SECRET_ID},{SECRET_DWELL},{}", SECRET_NOTES[0])]
    );
    let view_row = "SELECT total FROM daily WHERE port = 'YYY'";
    let total = query_lines(&fixture.owner, view_row).await;
    assert_eq!(total, [SECRET_DWELL.to_string()]);
    assert!(query_lines(&fixture.buyer, view_row).await.is_empty());
    let error = run_sql(&fixture.buyer, owner_row).await.unwrap_err();
    assert_has_no_secret("the denial", error.message.as_bytes());

    let plan = build_allowed_plan();
    let unsuppressed = QueryPlan {
        suppression: None,
        ..plan.clone()
    };
    (fixture.send_plan(&fixture.owner, &unsuppressed).await).unwrap();
    let (table, _, reply) = fixture.send_plan(&fixture.buyer, &plan).await.unwrap();
    let answer: Answer = codec::decode(&reply.answer).unwrap();
    assert!(answer.result.has_suppressed_groups && !answer.views.is_empty());
    assert_has_no_secret("the answer", &reply.answer);

    let (pool, id) = (fixture.buyer.connection().pool(), table.table.id);
    let state = ReadState {
        header: HeaderChoice::from_min_height(table.header().height),
        wait_ms: 1_000,
        queries: vec![
            StateQuery::TableById(id),
            StateQuery::Views(id),
            StateQuery::Grants(id),
            StateQuery::Audit(id),
            StateQuery::Lane {
                table: id,
                lane: LaneId::Stream(0),
            },
        ],
    };
    for node in fixture.network.list_nodes() {
        let evidence = call_node(pool, node, &state).await.unwrap();
        let manifest = ReadManifest {
            query: ManifestQuery {
                table: id,
                days: None,
                column_days: Default::default(),
                merged_segments: Default::default(),
                vectors: (0..table.table.head.vector_count).collect(),
                includes_views: true,
            },
            height: evidence.certified.header.height,
        };
        let manifest = call_node(pool, node, &manifest).await.unwrap();
        assert_has_no_secret("the state", &codec::encode(&(evidence, manifest)));
        for column in 0..5 {
            let dictionary = ReadDictionary {
                table: id,
                column,
                prefix_length: 0,
                min_height: 0,
            };
            let values = call_node(pool, node, &dictionary).await.unwrap();
            assert_eq!(values.is_empty(), column != 1);
        }

        let log = fs::read(fixture.network.get_log_path(node)).unwrap();
        assert_has_no_secret("a log", &log);
        let metrics = fixture.read_metrics(node);
        assert!(metrics.contains("query_answer_requests"), "{metrics}");
        assert_has_no_secret("the metrics", metrics.as_bytes());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_gets_partial_results_only_once_it_is_a_read_replica() {
    let mut options = NetworkOptions {
        cluster_count: 12,
        nodes_per_cluster: 1,
        ..NetworkOptions::default()
    };
    options.parameters.run_length = 1;
    let fixture = Fixture::start_network(options).await;
    fixture.append_rows(0..100).await;
    fixture.grant_aggregate("min_group_size = 10").await;
    let (buyer, plan) = (&fixture.buyer, build_allowed_plan());
    let table = fixture.read_table(buyer).await;
    let candidates = fixture.list_coordinators(&table);
    let genesis = fixture.network.genesis();
    let placement = genesis.initial_placement().place_table(table.table.id);
    let replicas = placement.list_read_replicas(
        genesis.geometry(),
        u64::MAX,
        &candidates,
        Default::default(),
    );
    let worker = candidates[0];
    let sign_call = async |coordinator: NodeId, plan: &QueryPlan| {
        let table = fixture.read_table(buyer).await;
        let mut call = fixture.sign_request(buyer, &table, plan);
        call.request = buyer.connection().sign(QueryRequest {
            coordinator,
            ..call.request.message
        });
        call
    };
    let forward_plan = async |coordinator: NodeId, plan: &QueryPlan| {
        let piece = find_tail_piece(&fixture, &*fixture.read_table(buyer).await).await;
        let call = ProvePiece::new(&sign_call(coordinator, plan).await.request, piece);
        let pool = fixture.open_node_pool(coordinator);
        pool.call(worker, &call, TIMEOUT).await.map(drop)
    };
    let expect_refusal = || async {
        match forward_plan(replicas[0], &plan).await.expect_err("a piece") {
            error if error.message.contains("is not a coordinator") => Ok(()),
            error => Err(error.into()),
        }
    };
    (retry_until(Instant::now() + TIMEOUT, expect_refusal).await).unwrap();

    // Each full segment adds a read replica.
    fixture.append_rows(100..2 * ROW_COUNT).await;
    let request_answer = |coordinator: NodeId| {
        let (sign_call, fixture, plan) = (&sign_call, &fixture, &plan);
        async move {
            let call = sign_call(coordinator, plan).await;
            Ok((coordinator, fixture.send_request(&call).await?))
        }
    };
    let mut nodes = replicas.iter().cycle();
    let attempt = || request_answer(*nodes.next().unwrap());
    let (coordinator, reply) = (retry_until(Instant::now() + TIMEOUT, attempt).await).unwrap();
    let result = codec::decode::<Answer>(&reply.answer).unwrap().result;
    assert!(result.has_suppressed_groups && result.rows.len() == PORTS.len());
    let unsuppressed = QueryPlan {
        suppression: None,
        ..plan.clone()
    };
    let attempt = || async { Ok(forward_plan(coordinator, &unsuppressed).await?) };
    let error = (retry_until(Instant::now() + TIMEOUT, attempt).await).unwrap_err();
    assert_eq!(error.kind, tallyhouse_client::ErrorKind::Denied);

    // The client tries the read replicas first.
    fixture.grant_aggregate("price = 5").await;
    let sql = "SELECT port, count(*) FROM calls GROUP BY port ORDER BY port";
    let lines = query_lines(buyer, sql).await;
    assert_eq!(lines, ["AAA,3267", "BBB,3267", "CCC,3265"]);

    let statement = "ALTER TABLE calls SET (max_read_replicas = 0)";
    let error = run_sql(buyer, statement).await.unwrap_err();
    assert_eq!(error.kind, tallyhouse_client::ErrorKind::Denied);
    run_sql(&fixture.owner, statement).await.unwrap();
    (retry_until(Instant::now() + TIMEOUT, expect_refusal).await).unwrap();
    assert_eq!(query_lines(buyer, sql).await, lines);
}
