//! Expected failures that need a node's key. `journal/known-bugs.md` lists the open bugs.

use tallyhouse_client::{Client, Profile, retry_until};
use tallyhouse_query::messages::ProvePiece;
use tallyhouse_rpc::credentials::read_key_file;
use tokio::time::Instant;

use crate::{endpoints::find_tail_piece, fixture::*, sharing::build_allowed_plan};

/// See `journal/bug-coordinator-reads-partial-results.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the signer of the request received an unsuppressed piece")]
async fn a_coordinator_gets_no_partial_result_under_its_own_aggregate_grant() {
    let fixture = Fixture::start().await;
    fixture.append_rows(0..100).await;
    let grant = "GRANT AGGREGATE ON calls TO PUBLIC WITH (min_group_size = 10, price = 5)";
    run_sql(&fixture.owner, grant).await.unwrap();
    let nodes = fixture.list_coordinators(&*fixture.read_table(&fixture.owner).await);
    let profile = Profile {
        key: read_key_file(&fixture.network.load_node_config(nodes[0]).unwrap().key).unwrap(),
        ..fixture.load_profile("buyer")
    };
    let operator = Client::from_profile(&profile).unwrap();
    let pool = fixture.open_node_pool(nodes[0]);
    let request_piece = async |worker| {
        let table = fixture.read_table(&operator).await;
        let call = fixture.sign_request(&operator, &table, &build_allowed_plan());
        let call = ProvePiece::new(&call.request, find_tail_piece(&fixture, &table).await);
        Ok(pool.call(worker, &call, TIMEOUT).await.map(drop)?)
    };
    // A candidate that did not sign the last chunk lacks the tail.
    let mut workers = nodes[1..].iter().cycle();
    let attempt = || request_piece(*workers.next().unwrap());
    let error = (retry_until(Instant::now() + TIMEOUT, attempt).await)
        .expect_err("the signer of the request received an unsuppressed piece");
    assert_eq!(error.kind, tallyhouse_client::ErrorKind::Denied);
}
