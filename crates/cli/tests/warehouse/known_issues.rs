//! Expected failures that need a node's key or metrics. `journal/known-bugs.md` lists the open bugs.

use crate::partial_results::{request_foreign_piece, start_without_copies};

/// See `journal/bug-coordinator-reads-partial-results.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the coordinator received an unsuppressed piece")]
async fn a_coordinator_gets_no_partial_result_under_the_grant_of_a_second_key() {
    let fixture = start_without_copies().await;
    (request_foreign_piece(&fixture, &fixture.buyer).await)
        .expect_err("the coordinator received an unsuppressed piece");
}
