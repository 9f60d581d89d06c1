//! Expected failures that need a node's key or metrics. `journal/known-bugs.md` lists the open bugs.

use crate::{
    fixture::*,
    partial_results::{request_foreign_piece, start_without_copies},
    proof_trees::read_counter,
};

/// See `journal/bug-coordinator-reads-partial-results.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the coordinator received an unsuppressed piece")]
async fn a_coordinator_gets_no_partial_result_under_the_grant_of_a_second_key() {
    let fixture = start_without_copies().await;
    (request_foreign_piece(&fixture, &fixture.buyer).await)
        .expect_err("the coordinator received an unsuppressed piece");
}

/// See `journal/bug-changing-plan-starves-query.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repetitions proved the table again")]
async fn a_repeated_query_reuses_its_pieces_after_a_new_dimension_value() {
    let fixture = Fixture::start_with_rows().await;
    let sql = "SELECT sum(dwell * id) FROM calls WHERE port NOT LIKE '%1'";
    let repetition_count = 8;
    for index in 0..repetition_count {
        let insert = format!(
            "INSERT INTO calls (id, port) VALUES (0, '{index}-{}')",
            index % 2
        );
        run_sql(&fixture.owner, &insert).await.unwrap();
        query_lines(&fixture.owner, sql).await;
    }
    let row_count = read_counter(&fixture, "proved_rows");
    assert!(
        row_count < repetition_count / 2 * ROW_COUNT as u64,
        "the repetitions proved the table again: {row_count} rows"
    );
}
