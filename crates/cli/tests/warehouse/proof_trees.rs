//! The tree of proofs of an answer: what a repeated query proves again, and how large ones are bounded.

use std::{collections::BTreeMap, sync::Mutex};

use tallyhouse_client::{ErrorKind, Load, LoadOptions, TableWriter};
use tallyhouse_deploy::NetworkOptions;
use tallyhouse_ledger::Header;
use tallyhouse_plan::{
    Aggregate, AggregateFunction, Cell, Expr, QueryPlan, ResultRow, StepFunction,
};
use tallyhouse_primitives::{Digest, I256, codec};
use tallyhouse_rpc::credentials::decode_verifier_key;
use tallyhouse_schema::Value;
use tallyhouse_verifier::{
    Answer, AnswerError, CompiledQuery, FinalStep, KnownPieces, PieceCache, RangeStep,
    VerifiedPiece, encode_answer, verify_answer,
};

use crate::fixture::*;

const LOADED_ROW_COUNT: i64 = 40 << 10;
/// A job may then use about 50 MiB.
const SMALL_BUDGET_MIB: u64 = 128;

struct ReceivedAnswer<'a> {
    fixture: &'a Fixture,
    header: Header,
    query: CompiledQuery,
    answer: Answer,
    /// Has the pieces and merges of `answer`.
    cache: VerdictCache,
}

#[derive(Default)]
struct VerdictCache(Mutex<BTreeMap<Digest, VerifiedPiece>>);

impl PieceCache for VerdictCache {
    fn get_piece(&self, key: &Digest) -> Option<VerifiedPiece> {
        self.0.lock().unwrap().get(key).cloned()
    }

    fn insert_piece(&self, key: Digest, piece: VerifiedPiece) {
        self.0.lock().unwrap().insert(key, piece);
    }
}

impl<'a> ReceivedAnswer<'a> {
    async fn request_verified(fixture: &'a Fixture, plan: &QueryPlan) -> Self {
        let (table, _, reply) = fixture.send_plan(&fixture.owner, plan).await.unwrap();
        let query = CompiledQuery::new(fixture.network.genesis(), &table.table, plan).unwrap();
        let received = Self {
            fixture,
            header: *table.header(),
            answer: Answer::decode(&query, &reply.answer).unwrap(),
            query,
            cache: VerdictCache::default(),
        };
        received.verify_changed(|_| {}).unwrap();
        received
    }

    fn verify_changed(&self, change: impl FnOnce(&mut Answer)) -> Result<(), AnswerError> {
        let mut answer = self.answer.clone();
        change(&mut answer);
        let key = decode_verifier_key(self.fixture.network.genesis()).unwrap();
        verify_answer(
            &key,
            &self.header,
            &self.query,
            &codec::encode(&answer),
            &self.cache,
        )
        .map(drop)
    }

    fn sum_cells(&self) -> I256 {
        let cells = self.answer.result.rows.iter().map(|row| row.cells[0]);
        (cells.map(|cell| {
            if let Cell::Value(x) = cell {
                x
            } else {
                I256::ZERO
            }
        }))
        .sum()
    }
}

/// Replaces the last point of `proof`, which only the batch of openings reads.
fn break_opening<T: serde::Serialize + serde::de::DeserializeOwned>(proof: &mut T) {
    let mut bytes = codec::encode(proof);
    *bytes.last_chunk_mut().unwrap() = tallyhouse_commit::CompressedPoint::IDENTITY.0;
    *proof = codec::decode(&bytes).unwrap();
}

async fn start_loaded(options: NetworkOptions, port_count: Option<usize>) -> Fixture {
    let fixture = Fixture::start_network(options).await;
    let mut rows = build_rows(0..LOADED_ROW_COUNT);
    for (row, port) in rows.columns[1].iter_mut().enumerate() {
        port_count.inspect(|count| *port = Value::Text((row % count).to_string()));
    }
    let name = fixture.get_table_name();
    let load = Load::start(fixture.owner.session(), &name, LoadOptions::default());
    let mut load = load.await.unwrap();
    load.write_rows(rows).await.unwrap();
    load.finish().await.unwrap();
    fixture
}

/// Returns the total of a counter of the query service over all nodes.
pub fn read_counter(fixture: &Fixture, name: &str) -> u64 {
    let prefix = format!("tallyhouse_query_{name}_total ");
    let read_node = |node| {
        let metrics = fixture.read_metrics(node);
        let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
        value.unwrap().parse::<u64>().unwrap()
    };
    fixture
        .network
        .list_nodes()
        .into_iter()
        .map(read_node)
        .sum()
}

/// Sums the dwell in groups of `group_size` consecutive ids.
fn build_plan(group_size: i128) -> QueryPlan {
    QueryPlan {
        filter: Expr::TRUE,
        group_keys: vec![Expr::Value(0).floor_divide(Expr::Constant(group_size))],
        aggregates: vec![Aggregate::from_column(AggregateFunction::Sum, 3)],
        suppression: None,
    }
}

fn sum_dwells(row_count: i64) -> I256 {
    (0..row_count).filter_map(get_dwell).sum::<i64>().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_query_proves_only_recent_rows_over_a_merged_history() {
    let fixture = start_loaded(NetworkOptions::default(), None).await;
    let (mut plan, mut row_count) = (build_plan(4), LOADED_ROW_COUNT);
    // The histogram makes the pieces large enough for a merge to pay off.
    (plan.aggregates).push(Aggregate::from_column(AggregateFunction::CountDistinct, 3));
    let first = ReceivedAnswer::request_verified(&fixture, &plan).await;
    assert!(first.answer.merges.is_empty());
    let initial_row_count = read_counter(&fixture, "proved_rows");
    let mut answers = Vec::new();
    for _ in 0..12 {
        // Each batch also extends the table's day bounds.
        fixture.append_rows(row_count..row_count + 150).await;
        row_count += 150;
        let received = ReceivedAnswer::request_verified(&fixture, &plan).await;
        assert_eq!(received.sum_cells(), sum_dwells(row_count));
        answers.push(received);
    }
    let added_row_count = read_counter(&fixture, "proved_rows") - initial_row_count;
    assert!(added_row_count < 12 * 3_000, "{added_row_count} rows");
    let [.., previous, last] = &answers[..] else {
        unreachable!("there are 12 answers");
    };
    assert!(last.answer.pieces.len() <= first.answer.pieces.len() + 3);
    assert!((1..=2).contains(&last.answer.merges.len()));

    let Answer { pieces, merges, .. } = previous.answer.clone();
    let known = KnownPieces::new(pieces, merges);
    let (whole, delta) = (
        codec::encode(&last.answer),
        encode_answer(last.answer.clone(), known.digests()),
    );
    let history_bytes =
        codec::encode(&(&first.answer.pieces[0].proof, &last.answer.merges[0].proof)).len();
    assert!(delta.len() + history_bytes < whole.len());
    assert!(codec::encode(&known.restore_answer(&last.query, &delta).unwrap()) == whole);

    let reject = |change: fn(&mut Answer)| last.verify_changed(change).unwrap_err();
    let changes: [fn(&mut Answer); 3] = [
        |answer| answer.merges[0].children.extend_from_within(..1),
        |answer| answer.merges.extend_from_within(..1),
        |answer| answer.merges[0].children[0] = answer.pieces.len() as u32,
    ];
    assert!(
        changes
            .map(reject)
            .iter()
            .all(|x| matches!(x, AnswerError::WrongChild(_)))
    );
    let error = reject(|answer| answer.merges[0].children.truncate(1));
    assert!(matches!(error, AnswerError::TrivialMerge));
    reject(|answer| _ = answer.merges[0].children.pop());
    reject(|answer| answer.merges[0].children.swap(0, 1));
    reject(|answer| break_opening(&mut answer.merges[0].proof));
    let error = reject(|answer| answer.merges.clear());
    assert!(matches!(
        error,
        AnswerError::Circuit(_) | AnswerError::Opening(_)
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_final_step_is_divided_or_refused_before_it_is_proved() {
    let options = NetworkOptions {
        memory_budget_mib: SMALL_BUDGET_MIB.try_into().ok(),
        ..NetworkOptions::default()
    };
    let fixture = start_loaded(options, Some(5_000)).await;
    let mut plan = build_plan(1);
    let functions = [AggregateFunction::Min, AggregateFunction::CountDistinct];
    (plan.aggregates).extend(functions.map(|function| Aggregate::from_column(function, 3)));
    let received = ReceivedAnswer::request_verified(&fixture, &plan).await;
    assert_eq!(received.answer.result.rows.len() as i64, LOADED_ROW_COUNT);
    assert_eq!(received.sum_cells(), sum_dwells(LOADED_ROW_COUNT));

    let reject = |change: fn(&mut Vec<RangeStep>, &mut Vec<ResultRow>)| {
        let outcome = received.verify_changed(|answer| match &mut answer.final_step {
            FinalStep::Ranges(steps) => change(steps, &mut answer.result.rows),
            FinalStep::Whole(_) => panic!("the final step has no key ranges"),
        });
        outcome.unwrap_err()
    };
    let skip_first = reject(|steps, rows| drop(rows.drain(..steps.remove(0).row_count as usize)));
    let skip_last =
        reject(|steps, rows| rows.truncate(rows.len() - steps.pop().unwrap().row_count as usize));
    assert!(matches!(
        [skip_first, skip_last],
        [AnswerError::Circuit(_), AnswerError::Circuit(_)]
    ));
    let outcome = received.verify_changed(|x| x.result.has_suppressed_groups = true);
    assert!(matches!(outcome, Err(AnswerError::WrongRanges)));
    let repeat_key = reject(|steps, rows| {
        let index = steps[0].row_count as usize;
        rows[index] = rows[index - 1].clone();
    });
    let add_row = reject(|_, rows| {
        rows.extend_from_within(..1);
        rows.last_mut().unwrap().keys[0] = I256::from(LOADED_ROW_COUNT);
    });
    assert!(matches!(
        [repeat_key, add_row],
        [AnswerError::WrongRanges, AnswerError::WrongRanges]
    ));

    // The second level has key ranges over the first one's pieces, and the third cannot have any.
    fixture
        .grant_aggregate("min_group_size = 1, percentiles = true")
        .await;
    let sql = "SELECT port, date_trunc('year', arrived_at), percentile_disc(0.5) WITHIN GROUP (ORDER BY dwell) FROM calls GROUP BY GROUPING SETS ((1, 2), (1), (2)) ORDER BY 1, 2";
    let lines = query_lines(&fixture.buyer, sql).await;
    assert!(lines == query_lines(&fixture.owner, sql).await);
    assert_eq!(read_counter(&fixture, "rejected_pieces"), 0);

    // The default grant fixes each capacity at the number of rows, and allows no key ranges.
    fixture
        .grant_aggregate("min_group_size = 1, max_cells = 1000")
        .await;
    let count_proofs = || ["piece_proofs", "final_proofs"].map(|x| read_counter(&fixture, x));
    let initial_counts = count_proofs();
    let sql = "SELECT port, date_trunc('day', arrived_at), stddev(dwell) FROM calls GROUP BY 1, 2";
    let error = run_sql(&fixture.buyer, sql).await.unwrap_err();
    assert!(error.message.contains("memory_budget_mib"), "{error}");
    assert_eq!(count_proofs(), initial_counts);
    let error = run_sql(
        &fixture.buyer,
        "SELECT port, count(*) FROM calls GROUP BY 1",
    )
    .await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::Denied);
    assert_eq!(count_proofs()[1], initial_counts[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_decoder_allows_the_memory_of_a_result_that_the_table_can_have() {
    let fixture = Fixture::start().await;
    let plan = QueryPlan {
        group_keys: vec![Expr::Value(0); 12],
        ..build_plan(1)
    };
    let mut received = ReceivedAnswer::request_verified(&fixture, &plan).await;
    let row = ResultRow {
        keys: vec![I256::ZERO; 12],
        cells: vec![Cell::Null],
    };
    let row_count = 1 << 20;
    received.answer.result.rows = vec![row; row_count];
    let encoded = codec::encode(&{ received.answer });
    assert!(matches!(
        Answer::decode(&received.query, &encoded),
        Err(AnswerError::Decode(_))
    ));
    let mut table = received.query.table().clone();
    table.head.row_count = row_count as u64;
    let query = CompiledQuery::new(fixture.network.genesis(), &table, &plan).unwrap();
    assert_eq!(
        Answer::decode(&query, &encoded).unwrap().result.rows.len(),
        row_count
    );
    // Twelve boolean keys allow 4,096 groups, however many rows the table has.
    let plan = QueryPlan {
        group_keys: vec![Expr::IsValid(3); 12],
        ..plan
    };
    let query = CompiledQuery::new(fixture.network.genesis(), &table, &plan).unwrap();
    assert!(matches!(
        Answer::decode(&query, &encoded),
        Err(AnswerError::Decode(_))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_levels_of_a_rollup_share_their_pieces() {
    let fixture = start_loaded(NetworkOptions::default(), None).await;
    fixture.grant_aggregate("min_group_size = 1").await;
    let sql = "SELECT port, date_trunc('year', arrived_at), count(*), sum(dwell) FROM calls GROUP BY ROLLUP (1, 2) ORDER BY 1, 2";
    let lines = query_lines(&fixture.buyer, sql).await;
    // A hedge may prove some pieces twice.
    let row_count = read_counter(&fixture, "proved_rows");
    assert!(
        row_count < 5 * LOADED_ROW_COUNT as u64 / 2,
        "{row_count} rows"
    );
    assert_eq!(lines, query_lines(&fixture.owner, sql).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_pieces_follow_attestations_and_dictionaries() {
    let fixture = Fixture::start_with_rows().await;
    let is_first_port = StepFunction::from_points(0, [(I256::ONE, 1)]);
    let plan = QueryPlan {
        filter: Expr::Value(1).apply_step(is_first_port),
        ..build_plan(1 << 20)
    };
    // Each batch fills a block and registers a port.
    for first_id in (ROW_COUNT..).step_by(600).take(10) {
        let mut rows = build_rows(first_id..first_id + 600);
        rows.columns[1][0] = Value::Text(first_id.to_string());
        let name = fixture.get_table_name();
        let writer = TableWriter::open(fixture.owner.session(), &name, TIMEOUT).await;
        writer.unwrap().write_rows(rows).await.unwrap();
        let first = ReceivedAnswer::request_verified(&fixture, &plan).await;
        let second = ReceivedAnswer::request_verified(&fixture, &plan).await;
        assert_eq!(first.answer.result, second.answer.result);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_reads_a_sample_of_a_table_without_a_time_column() {
    let fixture = Fixture::start().await;
    let (owner, row_count) = (&fixture.owner, 20_000);
    let values = Vec::from_iter((0..row_count).map(|id| format!("({id}, {})", 3 * id)));
    let create = "CREATE TABLE pairs (id BIGINT, triple BIGINT) WITH (identifiers = 'id, triple')";
    run_sql(owner, create).await.unwrap();
    for rows in values.chunks(1_000) {
        let insert = format!("INSERT INTO pairs VALUES {}", rows.join(", "));
        run_sql(owner, &insert).await.unwrap();
    }
    let lines = query_lines(owner, "SELECT * FROM pairs LIMIT 10").await;
    assert!(read_counter(&fixture, "proved_rows") < row_count * 3 / 4);
    let is_row = |line: &String| values.contains(&format!("({})", line.replace(',', ", ")));
    assert!(lines.len() == 10 && lines.iter().all(is_row), "{lines:?}");
    let second_half = query_lines(owner, "SELECT * FROM pairs LIMIT 5 OFFSET 5").await;
    assert_eq!(second_half, lines[5..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retained_answer_counts_against_the_memory_budget() {
    let fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("query_budget = 10").await;
    let has_reservation = |node| {
        let metrics = fixture.read_metrics(node);
        let prefix = "tallyhouse_memory_bytes{consumer=\"PartialResults\"} ";
        metrics
            .lines()
            .find_map(|x| x.strip_prefix(prefix))
            .unwrap()
            .parse::<f64>()
            .unwrap()
            > 0.0
    };
    // The coordinator keeps an answer only until it is paid, which can precede the check.
    for _ in 0..10 {
        query_lines(&fixture.buyer, "SELECT count(*) FROM calls").await;
        if fixture
            .network
            .list_nodes()
            .into_iter()
            .any(has_reservation)
        {
            return;
        }
    }
    panic!("no node reserved memory for any of 10 answers");
}
