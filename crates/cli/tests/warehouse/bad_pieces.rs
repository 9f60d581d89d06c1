//! A coordinator's handling of a piece whose proof is invalid.

use std::fs;

use tallyhouse_deploy::Faults;
use tallyhouse_plan::{Aggregate, AggregateFunction, Cell, Expr, QueryPlan};
use tallyhouse_primitives::{I256, NodeId, codec};
use tallyhouse_rpc::{Misbehavior, credentials::decode_verifier_key};
use tallyhouse_verifier::{Answer, CompiledQuery, NoCache, verify_answer};

use crate::fixture::*;

/// The faulty node must be a piece's first worker, and answer before a hedge does.
const MAX_ATTEMPTS: usize = 48;

fn read_counters(fixture: &Fixture, node: NodeId) -> [usize; 3] {
    let metrics = fixture.read_metrics(node);
    ["answer_requests", "piece_requests", "rejected_pieces"].map(|name| {
        let prefix = format!("tallyhouse_query_{name}_total ");
        let mut values = metrics
            .lines()
            .filter_map(|line| line.strip_prefix(&prefix));
        values.next().expect(&metrics).parse().unwrap()
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_piece_with_an_invalid_proof_is_proved_again() {
    let fixture = Fixture::start_with_runs().await;
    let owner = &fixture.owner;
    let coordinator = fixture.list_coordinators(&*fixture.read_table(owner).await)[0];
    let mut workers = fixture.network.list_nodes();
    workers.retain(|node| node.cluster != coordinator.cluster);
    let genesis = fixture.network.genesis();
    let key = decode_verifier_key(genesis).unwrap();

    for (attempt, faulty) in workers.into_iter().cycle().take(MAX_ATTEMPTS).enumerate() {
        fixture.set_misbehavior(&[faulty], Misbehavior::WrongResult);
        // No cache has this plan. All rows fall into one group.
        let divisor = Expr::Constant(LOADED_ROW_COUNT as i128 + attempt as i128);
        let plan = QueryPlan {
            filter: Expr::all([]),
            group_keys: vec![Expr::Value(0).floor_divide(divisor)],
            aggregates: vec![Aggregate::from_column(AggregateFunction::Sum, 3)],
            outer: None,
            suppression: None,
        };
        let before = read_counters(&fixture, coordinator);
        let (table, _, reply) = fixture.send_plan(owner, &plan).await.unwrap();
        let after = read_counters(&fixture, coordinator);
        let query = CompiledQuery::new(genesis, &table.table, &plan).unwrap();
        verify_answer(&key, table.header(), &query, &reply.answer, &NoCache).unwrap();
        let answer: Answer = codec::decode(&reply.answer).unwrap();
        let sum: i64 = (0..LOADED_ROW_COUNT).filter_map(get_dwell).sum();
        assert_eq!(answer.result.rows[0].cells, [Cell::Value(I256::from(sum))]);

        let [query_count, piece_count, rejected_count] = [0, 1, 2].map(|i| after[i] - before[i]);
        if query_count == 1 && (1..answer.pieces.len()).contains(&rejected_count) {
            assert_eq!(piece_count, answer.pieces.len());
            let log = fs::read_to_string(fixture.network.get_log_path(coordinator)).unwrap();
            let line = log.lines().rfind(|line| line.contains("rejected a piece"));
            let line = line.unwrap();
            assert!(line.contains("the proof is invalid"), "{line}");
            return;
        }
        fixture
            .network
            .set_faults(&[faulty], &Faults::default())
            .unwrap();
    }
    panic!("no piece was rejected in {MAX_ATTEMPTS} queries");
}
