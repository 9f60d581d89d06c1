//! Seeded mutations of requests, plans, view definitions and saved answers. None may cause a panic,
//! stop a node or change an answer.

use std::{fs, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use tallyhouse_client::{HeaderChoice, SavedAnswer};
use tallyhouse_fuzz::list_mutations;
use tallyhouse_ledger_types::{
    BatchInfo, LaneId, ManifestQuery, Operation, Record, StateQuery, StateReader, Transaction,
    UnitId, Voucher,
};
use tallyhouse_materializer::SignViews;
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction};
use tallyhouse_primitives::{ClusterId, Digest, I256, Level, NodeId};
use tallyhouse_query_service::messages::{ProvePiece, ReadTexts, TextsId};
use tallyhouse_rpc::{
    Pool, Rpc,
    credentials::decode_verifier_key,
    messages::{chain::*, ingest::*, payment::PayVoucher, state::*, sync::*},
};
use tallyhouse_schema::DayRange;
use tallyhouse_verifier::{CompiledQuery, NoCache, verify_answer};
use tokio::time::Instant;

use crate::{
    endpoints::find_object,
    fixture::*,
    views::{create_views, wait_for_views},
};

const GROUP_QUERY: &str = "SELECT port, count(*), sum(dwell) FROM calls GROUP BY 1 ORDER BY 1";
/// Cancels the long polls that mutations ask for.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends every decodable mutation of `request`. Any response is acceptable.
async fn send_mutations<R: Rpc>(pool: &Pool, node: NodeId, request: R) {
    let mutations = list_mutations(&request, 400);
    assert!(!mutations.is_empty(), "{}", R::METHOD);
    let send = async |request| drop(pool.call(node, &request, CALL_TIMEOUT).await);
    stream::iter(mutations).for_each_concurrent(16, send).await;
}

async fn check_nodes(fixture: &Fixture, expected_lines: &[String]) {
    // The client has not cached this form of the query.
    let sql = GROUP_QUERY.replace("GROUP", "WHERE id >= 0 GROUP");
    assert_eq!(query_lines(&fixture.owner, &sql).await, expected_lines);
    for node in fixture.network.list_nodes() {
        let log = fs::read_to_string(fixture.network.get_log_path(node)).unwrap();
        let panic = log.find("panicked").map(|index| &log[index..]);
        assert_eq!(panic.map(|text| Vec::from_iter(text.lines().take(2))), None);
        assert!(fixture.network.get_pid(node).is_some(), "{log}");
    }
}

fn build_plan() -> QueryPlan {
    let is_second_port = StepFunction::from_points(0, [(I256::ONE, 1)]);
    let functions = [AggregateFunction::Sum, AggregateFunction::Max];
    QueryPlan {
        filter: Expr::all([Expr::Value(1).apply_step(is_second_port), Expr::IsValid(3)]),
        group_keys: vec![Expr::Value(3).floor_divide(Expr::Constant(100))],
        aggregates: (functions.map(|function| Aggregate::from_column(function, 3))).into(),
        outer: None,
        suppression: None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn mutated_requests_leave_the_nodes_intact() {
    let fixture = Fixture::start_with_rows().await;
    let expected_lines = query_lines(&fixture.owner, GROUP_QUERY).await;
    let (session, snapshot) = (
        fixture.owner.connection(),
        fixture.read_table(&fixture.owner).await,
    );
    let (table, lane, writer) = (snapshot.table.id, LaneId::Stream(0), session.identity());
    let (node, height) = (
        fixture.list_coordinators(&snapshot)[0],
        snapshot.header().height,
    );
    let pool = &fixture.open_node_pool(node);
    let id = build_session_id(lane, session.clock().now_ms() + 600_000, [0; 16]);

    let request = fixture.sign_request(&fixture.owner, &snapshot, &build_plan());
    let piece = crate::endpoints::find_tail_piece(&fixture, &snapshot).await;
    let (signed, digests) = (&request.request, [[1; 32]].into());
    send_mutations(pool, node, ProvePiece::new(signed, piece.clone())).await;
    send_mutations(
        pool,
        node,
        ReadTexts::new(signed, TextsId { piece, digests }),
    )
    .await;
    send_mutations(pool, node, request).await;

    let query = ManifestQuery {
        table,
        days: Some(DayRange {
            first: 19_723,
            last: 19_730,
        }),
        column_days: Default::default(),
        merged_segments: Default::default(),
        vectors: [0, 1].into(),
        includes_views: true,
    };
    send_mutations(pool, node, ReadManifest { query, height }).await;
    let queries = vec![
        StateQuery::Audit(table),
        StateQuery::Lane { table, lane },
        StateQuery::Table(snapshot.table.definition.name.clone()),
    ];
    let header = HeaderChoice::from_min_height(height);
    send_mutations(
        pool,
        node,
        ReadState {
            header,
            wait_ms: 0,
            queries,
        },
    )
    .await;
    let request = ReadDictionary {
        table,
        column: 1,
        prefix_length: 1,
        min_height: height,
    };
    send_mutations(pool, node, request).await;
    send_mutations(pool, node, GetHeader::default()).await;
    send_mutations(
        pool,
        node,
        GetBlocks {
            after_height: height,
            wait_ms: 0,
        },
    )
    .await;

    let digest = Digest::default();
    let validator = NodeId { index: 0, ..node };
    send_mutations(pool, validator, GetCandidate { digest, view: 1 }).await;
    let record = Record::Transaction(session.sign(Transaction {
        nonce: [0; 16],
        order: None,
        expires_at_ms: session.clock().now_ms() + 60_000,
        operations: vec![Operation::ClaimRevenue { table }],
    }));
    send_mutations(pool, node, SubmitRecord(record.clone())).await;
    send_mutations(pool, validator, ForwardRecord(record)).await;
    let voucher = Voucher {
        table,
        cluster: ClusterId(0),
        answer_count: 1,
        amount: 0,
    };
    for voucher in list_mutations(&voucher, usize::MAX) {
        let signed = session.sign(voucher);
        let payment = PayVoucher {
            voucher: signed.clone(),
            lock: None,
        };
        _ = (pool.call(node, &payment, CALL_TIMEOUT)).await;
        _ = (pool.call(
            node,
            &SubmitRecord(Record::Settlement(signed)),
            CALL_TIMEOUT,
        ))
        .await;
    }

    let digest = find_object(&fixture, node).unwrap_or_default();
    send_mutations(
        pool,
        node,
        FetchObject {
            digest,
            offset: 1,
            length: 1,
        },
    )
    .await;
    let request = GetReceipt {
        table,
        lane,
        writer,
        session: id,
        saved_count: 0,
        epoch: 0,
        fence_count: 0,
        min_height: height,
        wait_ms: 0,
    };
    send_mutations(pool, node, request).await;
    let (salt, rows) = ([0; 32], vec![0; 8]);
    let content_digest = Batch::compute_content_digest(&salt, &rows);
    let info = BatchInfo {
        feed: None,
        upsert: None,
        writer,
        session: id,
        sequence: 0,
        preconditions: Default::default(),
        fence_count: 0,
        content_digest,
        row_count: 1,
    };
    let sign_batch = |info| Batch {
        signature: Batch::sign_info(session.key(), session.genesis().network_id(), table, &info),
        info,
        salt,
        rows: rows.clone().into(),
    };
    let build_submission = |info| SubmitBatches {
        table,
        lane,
        min_height: height,
        batches: vec![sign_batch(info)],
    };
    for info in list_mutations(&info, usize::MAX) {
        _ = pool.call(node, &build_submission(info), CALL_TIMEOUT).await;
    }
    send_mutations(pool, node, build_submission(info)).await;
    let header = HeaderChoice::from_min_height(height);
    let state = session.read_lane(table, lane, header).await.unwrap();
    let proposal = ProposeChunk {
        table,
        lane,
        epoch: state.epoch,
        parent: state.head,
        inserted_count: 0,
        first_row: state.row_count,
        height,
        seed: [0; 32],
        batches: vec![sign_batch(info)],
        block_hints: Default::default(),
    };
    send_mutations(
        &fixture.open_node_pool(state.get_sequencer()),
        node,
        proposal,
    )
    .await;
    check_nodes(&fixture, &expected_lines).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mutated_plans_are_refused_or_proved() {
    let fixture = Fixture::start().await;
    fixture.append_rows(0..1_500).await;
    let expected_lines = query_lines(&fixture.owner, GROUP_QUERY).await;
    let genesis = fixture.network.genesis();
    let key = decode_verifier_key(genesis).unwrap();
    let send_plan = async |plan: QueryPlan| {
        let result = fixture.send_plan(&fixture.owner, &plan).await;
        let (table, _, reply) = result.ok()?;
        let query = CompiledQuery::new(genesis, &table.table, &plan).unwrap();
        let result = verify_answer(&key, table.header(), &query, &reply.answer, &NoCache);
        Some(result.unwrap_or_else(|error| panic!("{plan:?}: {error}")))
    };
    let plans = stream::iter(list_mutations(&build_plan(), usize::MAX));
    let answers: Vec<_> = plans.map(send_plan).buffer_unordered(4).collect().await;
    assert!(answers.iter().any(Option::is_some) && answers.iter().any(Option::is_none));
    check_nodes(&fixture, &expected_lines).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mutated_views_and_saved_answers_change_no_rows() {
    let fixture = Fixture::start_with_rows().await;
    let (session, genesis) = (fixture.owner.connection(), fixture.network.genesis());
    let expected_lines = query_lines(&fixture.owner, GROUP_QUERY).await;
    create_views(&fixture).await;
    wait_for_views(&fixture).await;

    let sql = GROUP_QUERY.replace("count(*)", "count(*) + 0 * count(dwell)");
    let response = run_sql(&fixture.owner, &sql).await.unwrap();
    for mutated in list_mutations(&response.saved_answer.unwrap(), 200) {
        let saved = SavedAnswer::from_bytes(&mutated.to_bytes()).unwrap();
        if let Ok(response) = saved.verify(genesis).await {
            assert!(saved.sql != sql || format_rows(&response) == expected_lines);
        }
    }

    let snapshot = fixture.read_table(&fixture.owner).await;
    let (table, header) = (
        snapshot.table.id,
        HeaderChoice::from_min_height(snapshot.header().height),
    );
    let read = session.read_state(header, vec![StateQuery::Views(table)], |state| {
        state.list_views(table)
    });
    let views = read.await.unwrap().value;
    let unit = UnitId {
        lane: LaneId::Stream(0),
        level: Level::Segment,
        first_row: 0,
    };
    let keys = vec![(table, unit, views.iter().map(|view| view.id).collect())];
    let node = fixture.list_coordinators(&snapshot)[0];
    send_mutations(&fixture.open_node_pool(node), node, SignViews(keys)).await;

    let mut operations = Vec::new();
    for view in views {
        for plan in list_mutations(&view.definition.plan, 24) {
            let (name, mut definition) = (
                format!("view_{}", operations.len()),
                view.definition.clone(),
            );
            definition.plan = plan;
            operations.push((
                Operation::CreateView {
                    table,
                    name: name.clone(),
                    definition,
                },
                Operation::DropView { table, name },
            ));
        }
    }
    let execute = |operation: &Operation| {
        session.execute_transaction(vec![operation.clone()], Instant::now() + TIMEOUT)
    };
    let mut created_count = 0;
    for (index, chunk) in operations.chunks(14).enumerate() {
        let results = join_all(chunk.iter().map(|(create, _)| execute(create))).await;
        created_count += results.iter().flatten().count();
        // Waiting for a release point gives the holders time to derive the views.
        fixture.read_table(&fixture.owner).await;
        let sql = GROUP_QUERY.replace(
            "GROUP",
            &format!("WHERE arrived_at > '{}-01-01' GROUP", 1900 + index),
        );
        assert_eq!(query_lines(&fixture.owner, &sql).await, expected_lines);
        join_all(chunk.iter().map(|(_, drop)| execute(drop))).await;
    }
    assert!(created_count > 0);
    check_nodes(&fixture, &expected_lines).await;
}
