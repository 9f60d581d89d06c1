//! Answers whose pieces reach the client while the rest is being proved.

mod invented_inputs;

use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc, Mutex,
        atomic::{AtomicI64, Ordering},
    },
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_client::{Client, ClientError, Connection, TableSnapshot, retry_until};
use tallyhouse_plan::{Aggregate, AggregateFunction, Expr, QueryPlan, StepFunction};
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_rpc::{
    ErrorCause, Pool, Rpc, RpcError, Transport,
    credentials::decode_verifier_key,
    messages::{
        query::{FetchAnswer, QueryReply},
        stream::{AwaitStream, EncodedPiece, FetchFrame, decompress_answer},
    },
};
use tallyhouse_verifier::{
    Answer, AnswerError, CompiledQuery, EarlyVerdicts, KnownPieces, Piece, PieceCache,
    PieceDecoder, PieceInputs, VerifiedPiece,
};
use tokio::time::Instant;

use self::invented_inputs::{
    invent_blocks, invent_day_ranges, invent_row_count, invent_view_piece, repeat_first_unit,
};
use crate::fixture::*;

/// A hedge or a repetition has no stream, so a test may need several queries to observe one.
const MAX_ATTEMPTS: usize = 24;

/// Returns a number above all ids, which makes a plan that no cache has.
fn create_divisor() -> i64 {
    static NEXT_DIVISOR: AtomicI64 = AtomicI64::new(LOADED_ROW_COUNT);
    NEXT_DIVISOR.fetch_add(1, Ordering::Relaxed)
}

fn create_plan() -> QueryPlan {
    QueryPlan {
        filter: Expr::TRUE,
        group_keys: Vec::new(),
        aggregates: vec![Aggregate {
            argument: Expr::Value(3).floor_divide(Expr::Constant(create_divisor().into())),
            ..Aggregate::from_column(AggregateFunction::Sum, 3)
        }],
        outer: None,
        suppression: None,
    }
}

/// Runs a new scan of all rows, and checks its result. Returns the number of its streamed pieces.
async fn run_scan(client: &Client) -> usize {
    let divisor = create_divisor();
    let sql = format!("SELECT sum(dwell), sum((dwell + {divisor}) / {divisor}) FROM calls");
    let response = run_sql(client, &sql).await.unwrap();
    let values = (0..LOADED_ROW_COUNT).filter_map(get_dwell);
    let (sum, count) = (
        values.clone().sum::<i64>(),
        values.filter(|x| *x >= 0).count(),
    );
    assert_eq!(format_rows(&response), [format!("{sum},{count}")]);
    let saved_answer = response.saved_answer.unwrap();
    saved_answer
        .verify(client.connection().genesis())
        .await
        .unwrap();
    response.streamed_piece_count
}

pub async fn repeat_until(mut is_observed: impl AsyncFnMut() -> bool) {
    for _ in 0..MAX_ATTEMPTS {
        if is_observed().await {
            return;
        }
    }
    panic!("none of {MAX_ATTEMPTS} queries showed the expected behavior");
}

/// Sends `plan` unchecked and with a stream id, as if each dictionary had first had one value. It fetches
/// frames into `pieces` if set, and no ticket.
async fn try_stream(
    fixture: &Fixture,
    client: &Client,
    plan: &QueryPlan,
    pieces: Option<&RefCell<Vec<EncodedPiece>>>,
) -> Result<(Arc<TableSnapshot>, QueryReply), ClientError> {
    let (table, id) = (fixture.read_table(client).await, rand::random());
    let mut call = fixture.sign_request(client, &table, plan);
    let mut request = call.request.message;
    let lookup_columns = plan.list_lookup_columns(&table.table.definition.schema);
    request.first_dictionary_lengths = lookup_columns.into_iter().map(|x| (x, 1)).collect();
    (call.request, call.stream) = (client.connection().sign(request), Some(id));
    let (pool, node) = (client.connection().pool(), call.request.message.coordinator);
    let has_reply = Cell::new(false);
    let request = async {
        let reply = pool.call(node, &call, TIMEOUT).await;
        has_reply.set(true);
        reply
    };
    // It also asks for frames that were not offered.
    let fetch_frames = async {
        while let Some(pieces) = pieces.filter(|_| !has_reply.get()) {
            _ = pool.call(node, &AwaitStream(id), TIMEOUT).await;
            let frame = pool
                .call(
                    node,
                    &FetchFrame {
                        stream: id,
                        includes_root_hints: true,
                    },
                    TIMEOUT,
                )
                .await
                .unwrap();
            pieces.borrow_mut().extend(frame);
        }
    };
    Ok((table, tokio::join!(request, fetch_frames).0?))
}

/// Repeats [`try_stream`] as the buyer. Returns whether any attempt received a piece, and the reply.
async fn request_stream(
    fixture: &Fixture,
    plan: &QueryPlan,
    fetches_frames: bool,
) -> (bool, QueryReply) {
    let pieces = RefCell::default();
    let attempt = || {
        try_stream(
            fixture,
            &fixture.buyer,
            plan,
            fetches_frames.then_some(&pieces),
        )
    };
    let (_, reply) = retry_until(Instant::now() + TIMEOUT, attempt)
        .await
        .unwrap();
    (!pieces.take().is_empty(), reply)
}

/// Makes a piece fail only its curve equations. It keeps the set of points, whose size determines the
/// expected number of root hints.
fn falsify_opening(piece: &mut Piece) {
    let step = &mut piece.proof.0.proof.as_mut().unwrap().opening.steps[0];
    std::mem::swap(&mut step.correction, &mut step.parts[0]);
}

fn edit_value<T: serde::Serialize + serde::de::DeserializeOwned>(
    encoded: &mut Bytes,
    edit: fn(&mut T),
) {
    let mut value = codec::decode(encoded).unwrap();
    edit(&mut value);
    *encoded = codec::encode(&value).into();
}

type FrameEdit = fn(&mut Vec<EncodedPiece>);

/// Edits each frame that has pieces, and records its sender.
struct EditedFrames {
    pool: Pool,
    /// `None` loses the frame.
    edit: Option<FrameEdit>,
    sender: Mutex<Option<NodeId>>,
}

impl Transport for EditedFrames {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        let exchange = (self.pool.transport()).send_request(node, method, body, max_response_bytes);
        if method != FetchFrame::METHOD {
            return exchange;
        }
        Box::pin(async move {
            let mut frame: Vec<_> =
                codec::decode::<Result<_, RpcError>>(&exchange.await?).unwrap()?;
            if !frame.is_empty() {
                *self.sender.lock().unwrap() = Some(node);
                self.edit
                    .ok_or(RpcError::unavailable("the frame is lost"))?(&mut frame);
            }
            Ok(codec::encode(&Ok::<_, RpcError>(frame)).into())
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn streamed_answers_are_exact_and_changed_frames_are_rejected() {
    let fixture = Fixture::start_with_runs().await;
    fixture
        .grant_aggregate("all_options = true, price = 5")
        .await;
    for client in [&fixture.owner, &fixture.buyer] {
        repeat_until(async || run_scan(client).await >= 4).await;
    }

    let owner = fixture.owner.connection();
    let edits: [FrameEdit; 6] = [
        |frame| frame[0] = invent_view_piece(&frame[0], 30_000),
        |frame| frame.clear(),
        |frame| frame.extend_from_within(..1),
        |frame| frame[0].piece.truncate(100),
        |frame| edit_value(&mut frame[0].piece, falsify_opening),
        |frame| {
            edit_value(&mut frame[0].inputs, |x: &mut PieceInputs| {
                x.units.reverse()
            })
        },
    ];
    for edit in edits.map(Some).into_iter().chain([None]) {
        let transport = Arc::new(EditedFrames {
            pool: owner.pool().clone(),
            edit,
            sender: Mutex::default(),
        });
        let connection = Arc::new(Connection::new(
            owner.genesis().clone(),
            Pool::from_transport(transport.clone()),
            owner.key().clone(),
            &fixture.load_profile("owner").state_dir,
        ));
        let client = Client::new(connection.clone(), fixture.owner.namespace()).unwrap();
        repeat_until(async || {
            run_scan(&client).await;
            let sender = transport.sender.lock().unwrap().take();
            sender.is_some_and(|node| connection.failover().is_forger(node) == edit.is_some())
        })
        .await;
    }
}

/// Counts its insertions, and finds nothing.
#[derive(Default)]
struct CountingCache(Cell<usize>);

impl PieceCache for CountingCache {
    fn get_piece(&self, _key: &Digest) -> Option<VerifiedPiece> {
        None
    }

    fn insert_piece(&self, _key: Digest, _piece: VerifiedPiece) {
        self.0.update(|count| count + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn early_verdicts_count_only_in_an_answer_that_covers_the_table() {
    let fixture = Fixture::start_with_runs().await;
    let (genesis, mut stream) = (fixture.network.genesis(), None);
    repeat_until(async || {
        let (plan, pieces) = (create_plan(), RefCell::default());
        let outcome = try_stream(&fixture, &fixture.owner, &plan, Some(&pieces)).await;
        stream = outcome.ok().map(|outcome| (outcome, pieces.take(), plan));
        stream
            .as_ref()
            .is_some_and(|(_, pieces, _)| pieces.len() >= 4)
    })
    .await;
    let ((table, reply), mut encoded, plan) = stream.unwrap();
    let key = decode_verifier_key(genesis).unwrap();
    let query = CompiledQuery::new(genesis, &table.table, &plan).unwrap();
    let decode_piece = |x: &EncodedPiece| {
        PieceDecoder::default()
            .decode_piece(&x.inputs, &x.piece, &x.root_hints)
            .unwrap()
    };
    encoded.sort_by_cached_key(|x| decode_piece(x).digest);
    let decode_pieces = || Vec::from_iter(encoded.iter().map(decode_piece));
    let mut known = KnownPieces::default();
    decode_pieces()
        .into_iter()
        .for_each(|x| known.add_piece(x.digest, x.piece));
    let inputs = Vec::from_iter(encoded.iter().map(|x| x.inputs.clone())).concat();
    let delta = decompress_answer(&reply.answer, &inputs).unwrap();
    let honest = known.restore_answer(&query, &delta).unwrap();

    let cache = CountingCache::default();
    // The proofs of these are false, which only building their statements would show.
    for invented in [
        invent_view_piece(&encoded[0], 4),
        repeat_first_unit(&encoded[0], 20_000),
        invent_day_ranges(&encoded[0], 16_384),
        invent_blocks(&encoded[0], 4_096),
        invent_row_count(&encoded[0], u32::MAX),
    ] {
        let outcome =
            EarlyVerdicts::reduce_pieces(&key, &query, vec![decode_piece(&invented)], &cache);
        outcome.map(drop).unwrap();
    }
    let mut forged_pieces = decode_pieces();
    forged_pieces
        .iter_mut()
        .for_each(|x| falsify_opening(Arc::make_mut(&mut x.piece)));
    forged_pieces.extend(decode_pieces());
    let pending = EarlyVerdicts::reduce_pieces(&key, &query, forged_pieces, &cache).unwrap();
    // Pending equations count exactly if the answer uses their piece.
    let mut forged = honest.clone();
    let is_streamed = |x: &&mut Piece| decode_pieces().iter().any(|y| y.piece.proof == x.proof);
    falsify_opening(forged.pieces.iter_mut().find(is_streamed).unwrap());
    for (answer, is_valid) in [(&honest, true), (&forged, false)] {
        let equations = pending
            .reduce_answer(&key, table.header(), &query, answer, &cache)
            .unwrap();
        assert_eq!(equations.early_piece_count, encoded.len());
        assert_eq!(
            equations.verify(&CountingCache::default()).is_ok(),
            is_valid
        );
    }
    let outcome = pending.verify_equations(&key);
    assert!(matches!(outcome, Err(AnswerError::Opening(_))));
    // A wrong hint changes no verdict.
    let mut pieces = decode_pieces();
    pieces[0].root_hints.swap(0, 1);
    let verdicts = EarlyVerdicts::reduce_pieces(&key, &query, pieces, &cache).unwrap();
    let verdicts = verdicts.verify_equations(&key).unwrap();
    let reduce =
        |answer: &Answer| verdicts.reduce_answer(&key, table.header(), &query, answer, &cache);
    let changes: [fn(&mut Answer); 5] = [
        |answer| drop(answer.pieces.pop()),
        |answer| answer.pieces.extend_from_within(..1),
        |answer| {
            let pieces = answer.pieces.iter_mut();
            let largest = pieces.max_by_key(|x| x.unit_indexes.len()).unwrap();
            largest.unit_indexes.reverse();
        },
        |answer| falsify_opening(&mut answer.pieces[0]),
        |answer| answer.result.rows.clear(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut answer = honest.clone();
        change(&mut answer);
        assert!(
            reduce(&answer).and_then(|x| x.verify(&cache)).is_err(),
            "change {index}"
        );
    }
    let equations = reduce(&honest).unwrap();
    assert_eq!(
        (equations.early_piece_count, cache.0.get()),
        (encoded.len(), 0)
    );
    equations.verify(&cache).unwrap();
    assert_eq!(cache.0.get(), honest.pieces.len() + honest.merges.len());
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_fails_its_deferred_check_is_replaced_and_not_cached() {
    use tallyhouse_rpc::Misbehavior;
    use tallyhouse_verifier::{NoCache, verify_answer};

    let fixture = Fixture::start_with_runs().await;
    let (genesis, nodes) = (fixture.network.genesis(), fixture.network.list_nodes());
    let key = decode_verifier_key(genesis).unwrap();
    let coordinator = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await)[0];
    let list_rejections = |node| {
        let log = std::fs::read_to_string(fixture.network.get_log_path(node)).unwrap();
        Vec::from_iter(
            log.lines()
                .filter(|x| x.contains("rejected a piece"))
                .map(String::from),
        )
    };
    let modes = [
        (Misbehavior::FalseOpening, "equation is false"),
        (Misbehavior::FalseSecret, "does not open the commitments"),
    ];
    // After one forgery, a coordinator sends no piece to that cluster.
    let liars = Vec::from_iter(
        nodes
            .iter()
            .copied()
            .filter(|x| x.index == 0 && x.cluster != coordinator.cluster)
            .take(modes.len()),
    );
    for (&liar, (mode, reason)) in liars.iter().zip(modes) {
        fixture.set_misbehavior(&[liar], mode);
        let has_rejected = |node| list_rejections(node).iter().any(|x| x.contains(reason));
        repeat_until(async || {
            let plan = create_plan();
            // The repetition comes from the coordinator's caches.
            for _ in 0..2 {
                let (table, _, reply) = fixture.send_plan(&fixture.owner, &plan).await.unwrap();
                let query = CompiledQuery::new(genesis, &table.table, &plan).unwrap();
                verify_answer(&key, table.header(), &query, &reply.answer, &NoCache).unwrap();
            }
            has_rejected(coordinator)
        })
        .await;
        // Another coordinator does not know the liar yet, and streams its piece.
        repeat_until(async || {
            run_scan(&fixture.owner).await;
            nodes.iter().any(|x| *x != coordinator && has_rejected(*x))
        })
        .await;
        fixture
            .network
            .set_faults(&[liar], &Default::default())
            .unwrap();
    }
    for honest in nodes.iter().filter(|node| !liars.contains(node)) {
        assert!(!fixture.owner.connection().failover().is_forger(*honest));
        let mut rejections = nodes.iter().flat_map(|node| list_rejections(*node));
        assert_eq!(
            rejections.find(|x| x.contains(&format!("worker={honest} "))),
            None
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_and_early_answers_take_slots_of_the_credit_window_and_none_of_a_budget() {
    let fixture = Fixture::start_with_runs().await;
    let buyer = &fixture.buyer;
    let options = "all_options = true, min_group_size = 1, price = 5";
    fixture
        .grant_aggregate(&format!("{options}, query_budget = 1000"))
        .await;
    // This also funds the escrows.
    assert_eq!(run_scan(buyer).await, 0);
    let table = fixture.read_table(buyer).await;
    buyer
        .settle_payments(table.table.id, Instant::now() + TIMEOUT)
        .await
        .unwrap();
    let create_plan = || QueryPlan {
        suppression: Some(table.get_aggregate_terms().unwrap().policy.suppression),
        ..create_plan()
    };
    let (is_streamed, reply) = request_stream(&fixture, &create_plan(), true).await;
    assert!(!is_streamed && reply.answer.is_empty());

    fixture.revoke_aggregate().await;
    fixture.grant_aggregate(options).await;
    // Answers come with their tickets only while under an eighth of the window is unpaid.
    let plan = QueryPlan {
        filter: Expr::FALSE,
        ..create_plan()
    };
    let is_early = async || {
        !request_stream(&fixture, &plan, false)
            .await
            .1
            .answer
            .is_empty()
    };
    for _ in 0..4 {
        repeat_until(is_early).await;
    }
    assert!(!is_early().await);
    let mut tickets = Vec::new();
    repeat_until(async || {
        let (is_streamed, reply) = request_stream(&fixture, &create_plan(), true).await;
        assert!(reply.answer.is_empty());
        tickets.extend(reply.ticket.filter(|_| is_streamed));
        tickets.len() == 4
    })
    .await;
    let (is_streamed, _) = request_stream(&fixture, &create_plan(), true).await;
    assert!(!is_streamed, "streams hold over an eighth of the window");

    let (pool, coordinator) = (
        buyer.connection().pool(),
        fixture.list_coordinators(&table)[0],
    );
    let fetch_answer = async |ticket| pool.call(coordinator, &FetchAnswer(ticket), TIMEOUT).await;
    // This delivery takes over the slot of its stream.
    fetch_answer(tickets[3]).await.unwrap();
    let replies = futures::future::join_all((0..25).map(|_| fixture.send_plan(buyer, &plan))).await;
    let mut errors = Vec::new();
    for (_, _, reply) in replies.into_iter().map(Result::unwrap) {
        errors.extend(
            fetch_answer(reply.ticket.unwrap())
                .await
                .err()
                .map(|x| x.cause),
        );
    }
    assert_eq!(errors, [Some(ErrorCause::CreditWindowFull)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_answer_for_another_dictionary_value_does_not_free_the_slot_of_a_stream() {
    let fixture = Fixture::start_with_runs().await;
    let buyer = &fixture.buyer;
    fixture
        .grant_aggregate("all_options = true, min_group_size = 1, price = 5")
        .await;
    // This funds the escrows.
    run_sql(buyer, "SELECT count(*) FROM calls").await.unwrap();
    let table = fixture.read_table(buyer).await;
    let suppression = Some(table.get_aggregate_terms().unwrap().policy.suppression);
    let exclude_port = |plan: &QueryPlan, code: i128| QueryPlan {
        filter: Expr::Value(1).apply_step(StepFunction::from_points(1, [(code.into(), 0)])),
        suppression,
        ..plan.clone()
    };
    let mut streamed_plans = Vec::new();
    let mut open_stream = async || {
        let plan = exclude_port(&create_plan(), 2);
        let (is_streamed, reply) = request_stream(&fixture, &plan, true).await;
        // An early delivery frees the slot at once.
        streamed_plans.extend((is_streamed && reply.answer.is_empty()).then_some(plan));
        streamed_plans.clone()
    };
    let mut plans = Vec::new();
    // An eighth of the credit window.
    repeat_until(async || {
        plans = open_stream().await;
        plans.len() == 4
    })
    .await;
    let (pool, coordinator) = (
        buyer.connection().pool(),
        fixture.list_coordinators(&table)[0],
    );
    let fetch_answer = async |plan: &QueryPlan| {
        let call = FetchAnswer(
            request_stream(&fixture, plan, false)
                .await
                .1
                .ticket
                .unwrap(),
        );
        pool.call(coordinator, &call, TIMEOUT).await.unwrap();
    };
    fetch_answer(&exclude_port(&plans[0], 3)).await;
    for _ in 0..2 {
        assert_eq!(open_stream().await.len(), 4, "a fifth plan was streamed");
    }
    // No row has this code, as if the dictionary had grown since the stream.
    let mut plan = plans[0].clone();
    plan.filter = Expr::Value(1).apply_step(StepFunction::from_points(
        1,
        [2, 1 << 20].map(|x: i128| (x.into(), 0)),
    ));
    fetch_answer(&plan).await;
    repeat_until(async || open_stream().await.len() == 5).await;
}
