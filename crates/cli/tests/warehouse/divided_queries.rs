//! Queries whose parts read their own views: results, forged divisions, grants and faulty workers.

use std::{sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tallyhouse_circuit::{
    CircuitError,
    split::{Branch, PartId, Thresholds},
};
use tallyhouse_client::{Client, TableSnapshot};
use tallyhouse_ledger_types::{LaneId, SegmentInterval, UnitId};
use tallyhouse_plan::{
    Aggregate, AggregateFunction::*, Expr, QueryPlan, StepFunction, reference::execute_plan,
};
use tallyhouse_primitives::{I256, Level, codec};
use tallyhouse_query_service::messages::{PieceId, ProvePiece};
use tallyhouse_rpc::{ErrorKind, credentials::decode_verifier_key};
use tallyhouse_schema::{ColumnIndex, Layout, MICROSECONDS_PER_DAY};
use tallyhouse_verifier::{Answer, AnswerError, CompiledQuery, Division, NoCache, verify_answer};

use crate::{
    fixture::{Fixture, TIMEOUT, build_rows, query_lines, run_sql},
    generations::{SEGMENT_ROWS, wait_until},
};

const PORT: ColumnIndex = 1;
const ARRIVED_AT: ColumnIndex = 2;
const DWELL: ColumnIndex = 3;
const SEGMENT_COUNT: i64 = 64;
/// A block and a partial page follow the segments.
const ROW_COUNT: i64 = SEGMENT_COUNT * SEGMENT_ROWS + 600;

fn test_range(column: ColumnIndex, start: i64, end: i64) -> Expr {
    let steps = [(I256::from(start), 1), (I256::from(end), 0)];
    let is_inside = Expr::Value(column).apply_step(StepFunction::new(0, steps));
    Expr::all([Expr::IsValid(column), is_inside])
}

fn build_plan(filter: Expr, aggregates: Vec<Aggregate>) -> QueryPlan {
    QueryPlan {
        filter,
        group_keys: vec![Expr::Value(PORT)],
        aggregates,
        outer: None,
        suppression: None,
    }
}

/// Returns the sum of all dwells, and that of the 3% from `start` on.
fn build_filter_plan(start: i64) -> QueryPlan {
    let sum = Aggregate::from_column(Sum, DWELL);
    let filter = test_range(DWELL, start, start + 30);
    build_plan(Expr::TRUE, vec![sum.clone(), Aggregate { filter, ..sum }])
}

/// The view `totals` has the keys and the unfiltered aggregates.
fn generate_plan(rng: &mut StdRng) -> QueryPlan {
    let mut plan = build_plan(Expr::TRUE, Vec::new());
    plan.group_keys.truncate(rng.random_range(0..2));
    let unfiltered = [Sum, Count, Min, Max].map(|x| Aggregate::from_column(x, DWELL));
    let count = rng.random_range(0..3);
    plan.aggregates
        .extend(unfiltered.sample(rng, count).cloned());
    for _ in 0..rng.random_range(1..3) {
        let (start, day) = (
            rng.random_range(-120..900),
            19_723 + rng.random_range(0..660),
        );
        let filter = match rng.random_ratio(3, 4) {
            true => test_range(DWELL, start, start + rng.random_range(1..30)),
            false => test_range(
                ARRIVED_AT,
                day * MICROSECONDS_PER_DAY,
                (day + 9) * MICROSECONDS_PER_DAY,
            ),
        };
        let count = rng.random_range(1..3);
        for function in [Sum, Count, Min, Max, CountDistinct].sample(rng, count) {
            plan.aggregates.push(Aggregate {
                filter: filter.clone(),
                ..Aggregate::from_column(*function, DWELL)
            });
        }
    }
    plan
}

/// An answer that verifies and has the reference result.
struct CheckedAnswer {
    table: Arc<TableSnapshot>,
    query: CompiledQuery,
    answer: Answer,
}

impl Fixture {
    async fn start_with_totals() -> Self {
        let fixture = Self::start().await;
        let view = "CREATE MATERIALIZED VIEW totals AS SELECT port, sum(dwell), min(dwell), max(dwell) FROM calls GROUP BY 1";
        run_sql(&fixture.owner, view).await.unwrap();
        fixture.append_rows(0..ROW_COUNT).await;
        fixture.wait_for_parts(&build_filter_plan(0), 2).await;
        fixture
    }

    async fn wait_for_parts(&self, plan: &QueryPlan, part_count: usize) {
        wait_until("an answer whose parts read most segments", async || {
            let division = self.check_plan(&self.owner, plan).await.answer.division;
            division.is_some_and(|x| {
                let segment_count: u32 = x.segments.iter().map(|x| x.count_segments()).sum();
                x.manifests.len() == part_count && segment_count >= 56
            })
        })
        .await;
    }

    async fn check_plan(&self, client: &Client, plan: &QueryPlan) -> CheckedAnswer {
        let (table, _, reply) = self.send_plan(client, plan).await.unwrap();
        let query = CompiledQuery::new(self.network.genesis(), &table.table, plan).unwrap();
        let checked = CheckedAnswer {
            answer: codec::decode(&reply.answer).unwrap(),
            table,
            query,
        };
        self.verify_changed(&checked, |_| {}).unwrap();
        let table = &checked.table;
        let schema = &table.table.definition.schema.to_input_schema();
        let rows = build_rows(0..table.table.head.row_count as i64);
        let rows = rows.encode(schema, &table.dictionaries).unwrap();
        let expected = execute_plan(plan, &Layout::new(schema), &[rows]);
        assert_eq!(checked.answer.result, expected, "{plan:?}");
        checked
    }

    fn verify_changed(
        &self,
        checked: &CheckedAnswer,
        change: impl FnOnce(&mut Answer),
    ) -> Result<(), AnswerError> {
        let key = decode_verifier_key(self.network.genesis()).unwrap();
        let mut answer = checked.answer.clone();
        change(&mut answer);
        let (header, encoded) = (checked.table.header(), codec::encode(&answer));
        verify_answer(&key, header, &checked.query, &encoded, &NoCache).map(drop)
    }

    fn sum_counters(&self, name: &str) -> u64 {
        let prefix = format!("tallyhouse_query_{name}_total ");
        let read_counter = |node| {
            let metrics = self.read_metrics(node);
            let mut values = metrics.lines().filter_map(|x| x.strip_prefix(&prefix));
            values.next().expect(&metrics).parse::<u64>().unwrap()
        };
        self.network
            .list_nodes()
            .into_iter()
            .map(read_counter)
            .sum()
    }

    /// Returns the log lines of the queries that were proved again without parts: those with a late piece,
    /// which a slow machine causes, and the others.
    fn list_failed_divisions(&self) -> (Vec<String>, Vec<String>) {
        let nodes = self.network.list_nodes().into_iter();
        let logs = nodes.map(|x| std::fs::read_to_string(self.network.get_log_path(x)).unwrap());
        (String::from_iter(logs).lines())
            .filter(|line| line.contains("proving a query without parts"))
            .map(String::from)
            .partition(|line| line.contains("finished a piece within"))
    }

    fn assert_only_late_pieces_fail_divisions(&self) {
        let (late, others) = self.list_failed_divisions();
        let failure_count = self.sum_counters("failed_divisions");
        assert_eq!(failure_count, late.len() as u64, "{others:#?}");
    }

    /// Returns the output of `run_query`, whose answer must have parts. It is repeated only after a late
    /// piece, since coordinators then avoid its holders for a while.
    async fn run_divided_query<T>(&self, run_query: impl AsyncFn() -> T) -> T {
        let start = Instant::now();
        loop {
            let answer_count = self.sum_counters("divided_answers");
            let output = run_query().await;
            if self.sum_counters("divided_answers") > answer_count {
                return output;
            }
            let (late, others) = self.list_failed_divisions();
            let may_repeat = !late.is_empty() && others.is_empty() && start.elapsed() < TIMEOUT;
            assert!(may_repeat, "the answer has no parts: {late:#?} {others:#?}");
        }
    }

    async fn check_divided_plan(&self, client: &Client, plan: &QueryPlan) -> CheckedAnswer {
        self.run_divided_query(async || self.check_plan(client, plan).await)
            .await
    }

    /// Checks that no part of the answer to `plan` can be omitted, repeated, swapped or moved.
    async fn check_forged_divisions(&self, plan: &QueryPlan) {
        use AnswerError::*;
        let checked = self.check_divided_plan(&self.owner, plan).await;
        let division = checked.answer.division.clone().unwrap();
        let reject = |change: &dyn Fn(&mut Answer, &mut Division)| {
            let outcome = self.verify_changed(&checked, |answer| {
                let mut changed = division.clone();
                change(answer, &mut changed);
                answer.division = Some(changed);
            });
            outcome.unwrap_err()
        };
        for (index, part) in division.piece_parts.iter().enumerate() {
            let error = reject(&|answer, division| {
                answer.pieces.remove(index);
                division.piece_parts.remove(index);
            });
            assert!(matches!(error, OmittedUnit(_)), "{error}");
            let error = reject(&|answer, division| {
                answer.pieces.push(answer.pieces[index].clone());
                division.piece_parts.push(*part);
            });
            assert!(matches!(error, RepeatedUnit(_)), "{error}");
            // A further piece that no part counts would still be an input of the final step.
            let error = reject(&|answer, division| {
                answer.pieces.push(answer.pieces[index].clone());
                division.piece_parts.push(Some(u8::MAX));
            });
            assert!(matches!(error, UnknownPart), "{error}");
            for other in [None, Some(0), Some(1)].into_iter().filter(|x| x != part) {
                reject(&|_, division| division.piece_parts[index] = other);
            }
        }
        let error = reject(&|_, division| division.manifests.truncate(1));
        assert!(matches!(error, PartCount { .. }), "{error}");
        let error = reject(&|_, division| division.manifests.push(division.manifests[0].clone()));
        assert!(matches!(error, PartCount { .. }), "{error}");
        let error = reject(&|_, division| division.piece_parts.push(None));
        assert!(matches!(error, UnknownPart), "{error}");
        let error = reject(&|_, division| division.split = Default::default());
        assert!(
            matches!(error, Circuit(CircuitError::InvalidSplit(_))),
            "{error}"
        );
        // Each part takes the place of the other, with its manifest and all its pieces.
        reject(&|_, division| {
            division.manifests.swap(0, 1);
            let parts = division.piece_parts.iter_mut().flatten();
            parts.filter(|x| **x < 2).for_each(|part| *part ^= 1);
        });
        let SegmentInterval { start, end } = division.segments[0];
        for segments in [
            &[(start + 1, end)][..],
            &[(end, start)],
            &[(start, end); 2],
            &[],
        ] {
            let segments = segments
                .iter()
                .map(|&(start, end)| SegmentInterval { start, end });
            let error = reject(&|_, division| division.segments = segments.clone().collect());
            assert!(
                matches!(error, WrongDividedSegments | Manifest(_)),
                "{error}"
            );
        }
        let error = self.verify_changed(&checked, |answer| answer.division = None);
        assert!(matches!(error, Err(Manifest(_))), "{error:?}");
    }

    /// Asks a worker, as the coordinator of the buyer's `plan`, for a piece of the part `id`.
    async fn request_part(&self, plan: &QueryPlan, id: &PartId) -> Result<(), ErrorKind> {
        let table = self.read_table(&self.buyer).await;
        let request = self.sign_request(&self.buyer, &table, plan).request;
        let unit = UnitId {
            lane: LaneId::Stream(0),
            first_row: u64::MAX,
            level: Level::Page,
        };
        let piece = PieceId {
            windows: None,
            units: vec![unit],
        };
        let call = ProvePiece {
            // The marker of an extension of format 6 precedes the part.
            request: codec::encode(&([0x86u8, 0], Some(id), &request)).into(),
            ..ProvePiece::new(&request, piece)
        };
        let nodes = self.list_coordinators(&table);
        let outcome = self
            .open_node_pool(nodes[0])
            .call(nodes[1], &call, TIMEOUT)
            .await;
        match outcome.map(drop).unwrap_err() {
            // The worker looks for the unit only after it has admitted the part.
            error if error.to_string().contains("the table has no unit") => Ok(()),
            error => Err(error.kind),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_filter_reads_its_own_view_and_a_missing_view_changes_no_result() {
    let fixture = Fixture::start_with_totals().await;
    let (owner, rng) = (&fixture.owner, &mut StdRng::seed_from_u64(1));
    let mut divided_count = 0;
    for _ in 0..24 {
        let checked = fixture.check_plan(owner, &generate_plan(rng)).await;
        divided_count += usize::from(checked.answer.division.is_some());
    }
    assert!(divided_count >= 16, "{divided_count} answers have parts");
    fixture
        .check_forged_divisions(&build_filter_plan(100))
        .await;

    // A repetition reuses the pieces of its parts.
    let plan = build_filter_plan(200);
    let [first, _] = [
        fixture.check_divided_plan(owner, &plan).await,
        fixture.check_divided_plan(owner, &plan).await,
    ];
    fixture.append_rows(ROW_COUNT..ROW_COUNT + 1).await;
    let later = fixture.check_divided_plan(owner, &plan).await;
    assert_ne!(later.answer.result, first.answer.result);
    let has_proof = |proof: &tallyhouse_circuit::PieceProof| {
        later.answer.pieces.iter().any(|x| x.proof == *proof)
    };
    assert!(first.answer.pieces.iter().any(|x| has_proof(&x.proof)));

    let sql = "SELECT port, max(dwell), count(*) FILTER (WHERE dwell >= 899) FROM calls GROUP BY 1 ORDER BY 1";
    let explanation = query_lines(owner, &format!("EXPLAIN {sql}"))
        .await
        .join("\n");
    for expected in [
        "Or part 1 of 2: the row counts and the other aggregates\n    Can use materialized view totals",
        "Or part 2 of 2: the aggregates with a FILTER on dwell\n    Can use index calls_dwell_default_idx",
    ] {
        assert!(explanation.contains(expected), "{explanation}");
    }
    let lines = fixture
        .run_divided_query(async || query_lines(owner, sql).await)
        .await;

    // Only the sums of all parts are compared with the minimum group size.
    fixture.grant_aggregate("measure_thresholds = true").await;
    let terms = fixture
        .read_table(&fixture.buyer)
        .await
        .get_aggregate_terms()
        .cloned();
    let mut plan = build_filter_plan(300);
    plan.aggregates[1].filter = Expr::all([
        Expr::IsValid(DWELL),
        Expr::Value(DWELL).apply_step(StepFunction::at_least(I256::new(890))),
    ]);
    plan.suppression = Some(terms.unwrap().policy.suppression);
    // A query claims the dimension.
    query_lines(
        &fixture.buyer,
        "SELECT port, count(*) FROM calls GROUP BY 1",
    )
    .await;
    let answer = fixture
        .check_divided_plan(&fixture.buyer, &plan)
        .await
        .answer;
    assert!(answer.result.has_suppressed_groups);

    let ids = answer.division.unwrap().split.list_parts().unwrap();
    assert_eq!(fixture.request_part(&plan, &ids[1]).await, Ok(()));
    let band = PartId {
        thresholds: Thresholds::from([(1, StepFunction::at_least(I256::new(891)))]),
        boundary: Some(1),
        ..ids[1].clone()
    };
    assert!(matches!(band.branch, Branch::Filtered(_)));
    assert_eq!(
        fixture.request_part(&plan, &band).await,
        Err(ErrorKind::Denied)
    );
    // The new grant allows the plan of the unfiltered part, but not the whole plan.
    fixture.grant_aggregate("measure_thresholds = false").await;
    assert_eq!(
        fixture.request_part(&plan, &ids[0]).await,
        Err(ErrorKind::Denied)
    );

    // Row noise is stored, so the parts add up to the same perturbed sums.
    fixture
        .grant_aggregate("exact = false, measure_thresholds = true")
        .await;
    let noisy_sql = "SELECT port, sum(dwell), avg(dwell) FILTER (WHERE dwell >= 885) FROM calls GROUP BY 1 ORDER BY 1";
    let noisy_lines = fixture
        .run_divided_query(async || query_lines(&fixture.buyer, noisy_sql).await)
        .await;
    assert_ne!(query_lines(owner, noisy_sql).await, noisy_lines);

    fixture.assert_only_late_pieces_fail_divisions();
    run_sql(owner, "DROP MATERIALIZED VIEW totals")
        .await
        .unwrap();
    let checked = fixture.check_plan(owner, &build_filter_plan(200)).await;
    assert!(checked.answer.division.is_none());
    assert_eq!(query_lines(owner, sql).await, lines);
    assert_eq!(query_lines(&fixture.buyer, noisy_sql).await, noisy_lines);
}

#[tokio::test(flavor = "multi_thread")]
async fn any_threshold_reads_the_buckets_of_a_view_and_its_boundary_from_an_index() {
    let (fixture, _) = Fixture::start_with_buyers(1).await;
    fixture.append_rows(0..ROW_COUNT).await;
    fixture.add_view_with_thresholds([-20, 600]).await;
    run_sql(&fixture.owner, "CREATE INDEX dwells ON calls (dwell)")
        .await
        .unwrap();
    // The buckets end at -20 and at 600.
    let build_range_plan = |start, end| {
        let aggregates = vec![Aggregate::COUNT_ROWS, Aggregate::from_column(Max, DWELL)];
        build_plan(test_range(DWELL, start, end), aggregates)
    };
    for (start, end) in [(-21, 600), (-20, 601), (-23, 600)] {
        fixture
            .wait_for_parts(&build_range_plan(start, end), 2)
            .await;
    }
    // Nearly all rows of this range are in a bucket that it does not pass as a whole.
    let checked = fixture
        .check_plan(&fixture.owner, &build_range_plan(-19, 599))
        .await;
    assert!(checked.answer.division.is_none());

    let plan = build_range_plan(-23, 600);
    fixture.check_forged_divisions(&plan).await;
    let checked = fixture.check_divided_plan(&fixture.owner, &plan).await;
    let outcome = fixture.verify_changed(&checked, |answer| {
        let thresholds = &mut answer.division.as_mut().unwrap().split.thresholds;
        let steps = [-21, 600].map(I256::new).into_iter().zip(1..);
        *thresholds.values_mut().next().unwrap() = StepFunction::new(0, steps);
    });
    assert!(outcome.is_err());

    // A grant that allows any threshold allows the bounds of the buckets.
    fixture
        .grant_aggregate("measure_thresholds = true, min_max = true")
        .await;
    let claim = "SELECT port, count(*) FROM calls GROUP BY 1";
    query_lines(&fixture.buyer, claim).await;
    let table = fixture.read_table(&fixture.buyer).await;
    let plan = QueryPlan {
        suppression: table.get_aggregate_terms().map(|x| x.policy.suppression),
        ..plan
    };
    for id in checked.answer.division.unwrap().split.list_parts().unwrap() {
        assert_eq!(fixture.request_part(&plan, &id).await, Ok(()));
    }

    let sql = "EXPLAIN SELECT port, count(*) FROM calls WHERE dwell > -30 GROUP BY 1";
    let explanation = query_lines(&fixture.owner, sql).await.join("\n");
    let expected = "all aggregates, in the other buckets of dwell\n    Can use index dwells";
    assert!(explanation.contains(expected), "{explanation}");
    fixture.assert_only_late_pieces_fail_divisions();
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_piece_of_a_part_is_blamed_and_proved_again() {
    use tallyhouse_rpc::Misbehavior;
    let fixture = Fixture::start_with_totals().await;
    let table = fixture.read_table(&fixture.owner).await;
    let mut workers = fixture.network.list_nodes();
    workers.retain(|node| node.cluster != fixture.list_coordinators(&table)[0].cluster);
    let mut starts = 1..800;
    // The second passes every check that the coordinator makes before it starts the final step.
    for mode in [Misbehavior::WrongResult, Misbehavior::FalseOpening] {
        let rejected_count = fixture.sum_counters("rejected_pieces");
        for (start, faulty) in starts.by_ref().take(64).zip(workers.iter().cycle()) {
            fixture.set_misbehavior(&[*faulty], mode);
            let counts = ["rejected_pieces", "divided_answers"];
            let before = counts.map(|name| fixture.sum_counters(name));
            fixture
                .check_plan(&fixture.owner, &build_filter_plan(start))
                .await;
            fixture
                .network
                .set_faults(&[*faulty], &Default::default())
                .unwrap();
            if (counts.iter().zip(before)).all(|(name, count)| fixture.sum_counters(name) > count) {
                break;
            }
        }
        assert!(
            fixture.sum_counters("rejected_pieces") > rejected_count,
            "{mode:?}"
        );
    }
}
