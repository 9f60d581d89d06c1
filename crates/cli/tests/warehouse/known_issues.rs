//! Expected failures that need a node's key or metrics. `journal/known-bugs.md` lists the open bugs.

use crate::{
    changing_plans::assert_pieces_are_reused,
    partial_results::{request_foreign_piece, start_without_copies},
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
async fn a_repeated_query_reuses_its_pieces_after_a_new_group_label() {
    let sql = "SELECT lower(port), sum(dwell * id) FROM calls GROUP BY 1";
    assert_pieces_are_reused(sql).await;
}

/// See `journal/bug-changing-plan-starves-query.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repetitions proved the table again")]
async fn a_repeated_query_reuses_its_pieces_after_a_new_subquery_result() {
    let sql = "SELECT sum(dwell * id) FROM calls WHERE id < (SELECT count(*) FROM calls WHERE port LIKE '%-%') + 4000";
    assert_pieces_are_reused(sql).await;
}
