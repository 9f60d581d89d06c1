//! Charges for answers.

use std::time::Duration;

use futures::future::join_all;
use tallyhouse_client::{Client, ErrorKind, Profile};
use tallyhouse_ledger::{Account, StateQuery, StateReader};
use tokio::time::{Instant, sleep, timeout};

use crate::{fixture::*, sharing::build_allowed_plan};

const COUNT_ROWS: &str = "SELECT count(*) FROM calls";

async fn read_account(client: &Client) -> Account {
    let (session, key) = (client.session(), client.session().identity());
    let read = || {
        session.read_state(
            session.choose_recent_header(false, 0),
            vec![StateQuery::Account(key)],
            |state| state.get_account(key),
        )
    };
    tallyhouse_client::retry_until(Instant::now() + TIMEOUT, read)
        .await
        .unwrap()
        .value
}

async fn wait_until_spent(client: &Client, expected: u64) -> Account {
    let poll = async {
        loop {
            match read_account(client).await {
                account if account.spent >= expected => return account,
                _ => sleep(Duration::from_millis(200)).await,
            }
        }
    };
    timeout(TIMEOUT, poll).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_delivered_answer_is_charged_once() {
    let mut fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("price = 5").await;
    let initial_balance = read_account(&fixture.buyer).await.balance;
    // More than the credit window, and from two clients with one key.
    let second_client = fixture.open_client("buyer");
    for _ in 0..5 {
        let queries = [&fixture.buyer, &second_client]
            .repeat(5)
            .into_iter()
            .map(|client| run_sql(client, COUNT_ROWS));
        assert!(
            join_all(queries)
                .await
                .into_iter()
                .all(|response| response.unwrap().price == 5)
        );
    }
    assert_eq!(
        run_sql(&fixture.buyer, "SELECT max(dwell) FROM calls")
            .await
            .unwrap_err()
            .kind,
        ErrorKind::Denied
    );

    // Most vouchers are not settled yet.
    let nodes = fixture.network.list_nodes();
    fixture.network.kill_nodes(&nodes).unwrap();
    fixture.network.start_and_wait(TIMEOUT).await.unwrap();
    run_sql(&fixture.buyer, COUNT_ROWS).await.unwrap();
    fixture.buyer.flush_payments().await;
    let account = wait_until_spent(&fixture.buyer, 51 * 5).await;
    assert_eq!(
        (account.spent, account.balance + account.escrowed),
        (51 * 5, initial_balance - 51 * 5)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_buyer_that_does_not_pay_is_cut_off_at_the_credit_window() {
    let fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("price = 5").await;
    assert_eq!(
        fixture
            .send_plan(&fixture.buyer, &build_allowed_plan())
            .await
            .unwrap_err()
            .kind,
        ErrorKind::Denied,
        "no escrow"
    );
    run_sql(&fixture.buyer, COUNT_ROWS).await.unwrap();
    fixture.buyer.flush_payments().await;
    let window = fixture.network.genesis().parameters().credit_window_answers;
    let mut unpaid_count = 0;
    let refusal = loop {
        let table = fixture.read_table(&fixture.buyer).await;
        let calls = Vec::from_iter(
            (0..8).map(|_| fixture.sign_request(&fixture.buyer, &table, &build_allowed_plan())),
        );
        let replies = join_all(calls.iter().map(|call| fixture.send_request(call))).await;
        unpaid_count += replies.iter().flatten().count() as u64;
        assert!(unpaid_count <= window);
        if let Some(error) = replies
            .into_iter()
            .filter_map(Result::err)
            .find(|error| !error.is_retryable())
        {
            break error;
        }
    };
    assert!(
        unpaid_count > window / 2,
        "{unpaid_count} answers, then: {refusal}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_budget_a_low_balance_and_a_price_limit_deny_answers() {
    let fixture = Fixture::start_with_rows().await;
    let balance = read_account(&fixture.buyer).await.balance;
    fixture
        .grant_aggregate(&format!("price = {}", balance + 1))
        .await;
    let error = run_sql(&fixture.buyer, COUNT_ROWS).await.unwrap_err();
    assert!(
        error.kind == ErrorKind::Denied && error.message.contains("balance"),
        "{error}"
    );

    fixture.grant_aggregate("price = 6").await;
    let profile = Profile {
        max_price: Some(5),
        ..fixture.load_profile("buyer")
    };
    let error = run_sql(&Client::from_profile(&profile).unwrap(), COUNT_ROWS)
        .await
        .unwrap_err();
    assert!(
        error.kind == ErrorKind::Denied && error.message.contains("max_price"),
        "{error}"
    );
    assert_eq!(read_account(&fixture.buyer).await.balance, balance);

    fixture.grant_aggregate("query_budget = 1").await;
    let coordinator_count = fixture.network.genesis().candidate_count();
    let mut answer_count = 0;
    while run_sql(&fixture.buyer, COUNT_ROWS).await.is_ok() {
        answer_count += 1;
        assert!(answer_count <= coordinator_count);
    }
    assert!(answer_count >= 1);
}

#[cfg(feature = "byzantine")]
#[tokio::test(flavor = "multi_thread")]
async fn lying_coordinators_are_never_paid() {
    use tallyhouse_client::StatementOptions;
    use tallyhouse_rpc::Misbehavior;

    let fixture = Fixture::start_with_rows().await;
    fixture.grant_aggregate("price = 5").await;
    let table = fixture.read_table(&fixture.buyer).await;
    let coordinators = fixture.list_coordinators(&table);
    let mut answer_count = 0;
    for mode in [Misbehavior::OmitSegment, Misbehavior::WrongResult] {
        fixture.set_misbehavior(&coordinators[1..], mode);
        // Each plan has its own order of coordinators, and a new client has penalized none.
        for day in 2..6 {
            let client = fixture.open_client("buyer");
            let sql = format!("{COUNT_ROWS} WHERE arrived_at >= '2024-01-0{day}'");
            let response = run_sql(&client, &sql).await.unwrap();
            let expected = (ROW_COUNT - 100 * (day - 1)).to_string();
            assert_eq!(
                (format_rows(&response), response.price),
                (vec![expected], 5)
            );
            client.flush_payments().await;
            answer_count += 1;
        }
    }
    fixture.set_misbehavior(&coordinators, Misbehavior::WrongResult);
    let options = StatementOptions {
        timeout: TIMEOUT / 24,
        ..StatementOptions::default()
    };
    fixture.buyer.query(COUNT_ROWS, &options).await.unwrap_err();
    fixture.buyer.flush_payments().await;

    let account = wait_until_spent(&fixture.buyer, answer_count * 5).await;
    assert_eq!(account.spent, answer_count * 5);
    let session = fixture.buyer.session();
    let (table, buyer) = (table.table.id, session.identity());
    let read_escrows = || {
        session.read_state(
            session.choose_recent_header(false, 0),
            vec![StateQuery::Escrows { table, buyer }],
            |state| state.list_escrows(table, buyer),
        )
    };
    let escrows = tallyhouse_client::retry_until(Instant::now() + TIMEOUT, read_escrows).await;
    for (cluster, escrow) in escrows.unwrap().value {
        assert!(
            cluster == coordinators[0].cluster || escrow.settled_amount == 0,
            "cluster {cluster} was paid: {escrow:?}"
        );
    }
}
