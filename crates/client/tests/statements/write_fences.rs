//! The outcome of a write that times out, or whose key is revoked.

use std::{pin::pin, time::Duration};

use futures::future::{join, try_join_all};
use tallyhouse_client::{StatementOptions, TableWriter};
use tallyhouse_ingest::testing::TestNetwork;
use tallyhouse_ledger_types::StateReader;
use tallyhouse_rpc::messages::ingest::Batch;
use tokio::time::{Instant, sleep, timeout};

use crate::{fixture::*, writes::TIMEOUT};

/// The nodes acknowledge and drop each batch that `filter` refuses.
fn filter_batches(network: &TestNetwork, filter: impl Fn(&Batch) -> bool + Copy + Send + 'static) {
    (network.nodes.keys()).for_each(|node| network.set_batch_filter(*node, filter));
}

fn count_saved_rows(network: &TestNetwork) -> u64 {
    network
        .ledger
        .state
        .get_table_head(TABLE)
        .unwrap()
        .row_count
}

fn set_disk_delay(network: &TestNetwork, delay: Duration) {
    (network.nodes.values()).for_each(|node| *node.disk_delay.lock() = delay);
}

/// A write times out while all disks are slow. Then another machine reads the table.
async fn check_read_after_timeout(is_chain_stopped: bool) {
    let mut fixture = Fixture::start().await;
    let [client, reader] = [(); 2].map(|()| fixture.open_client(0, 0));
    let (network, name) = (&mut fixture.network, get_table_name());
    let count_rows = async || {
        let connection = reader.connection();
        let header = (connection.choose_current_header(false, Instant::now() + TIMEOUT)).await;
        let snapshot = connection.read_table(&name, header).await.unwrap();
        snapshot.table.head.row_count
    };
    let open = TableWriter::open(client.connection(), &name, Duration::from_secs(5));
    let writer = network.run_until(open).await.unwrap();

    network.lock_faults().is_chain_stopped = is_chain_stopped;
    set_disk_delay(network, Duration::from_secs(10));
    let write = writer.write_rows(build_null_row());
    let error = network.run_until(write).await.unwrap_err();
    // A running chain gives the writer itself the outcome.
    assert_eq!(
        error.unconfirmed_rows.len(),
        usize::from(is_chain_stopped),
        "{error}"
    );
    // Validators that restart have an empty mempool.
    network.take_pending_records();
    network.lock_faults().is_chain_stopped = false;
    assert_eq!(network.run_until(count_rows()).await, 0);

    set_disk_delay(network, Duration::ZERO);
    network.run_until(sleep(TIMEOUT)).await;
    let row_count = network.run_until(count_rows()).await;
    assert_eq!(row_count, 0, "the row was saved after a read had missed it");
}

#[tokio::test(start_paused = true)]
async fn a_timed_out_write_does_not_follow_a_read_from_another_machine() {
    check_read_after_timeout(false).await;
    check_read_after_timeout(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_beyond_its_expiry_behind_others_is_saved_once() {
    let mut fixture = Fixture::start().await;
    let (client, name) = (fixture.open_client(0, 0), get_table_name());
    let open = TableWriter::open(client.connection(), &name, Duration::from_secs(6));
    let writer = fixture.network.run_until(open).await.unwrap();
    let start = Instant::now();
    filter_batches(&fixture.network, move |batch| {
        start.elapsed().as_secs() >= 3 * batch.info.sequence
    });
    let writes = try_join_all((0..6).map(|_| writer.write_rows(build_null_row())));
    fixture.network.run_until(writes).await.unwrap();
    fixture.advance_time(Duration::from_secs(10)).await;
    assert_eq!(count_saved_rows(&fixture.network), 6);
}

#[tokio::test(start_paused = true)]
async fn a_timed_out_statement_fails_no_later_one_of_its_session() {
    let mut fixture = Fixture::start().await;
    let client = fixture.open_client(0, 0);
    let options = StatementOptions {
        timeout: Duration::from_millis(5_900),
        ..StatementOptions::default()
    };
    filter_batches(&fixture.network, |batch| batch.info.row_count > 1);
    let insert_later = async {
        sleep(Duration::from_secs(4)).await;
        (client.execute("INSERT INTO calls VALUES (NULL), (NULL)", &options)).await
    };
    let insert_first = client.execute("INSERT INTO calls VALUES (NULL)", &options);
    let (first, second) = fixture
        .network
        .run_until(join(insert_first, insert_later))
        .await;
    assert!(first.is_err_and(|error| error.is_retryable() && !error.has_unconfirmed_rows));
    second.unwrap();
    filter_batches(&fixture.network, |_| true);
    fixture.advance_time(Duration::from_secs(10)).await;
    assert_eq!(count_saved_rows(&fixture.network), 2);
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_does_not_expire_a_batch_early() {
    let mut fixture = Fixture::start().await;
    let (client, name) = (fixture.open_client(0, 20_000), get_table_name());
    let write = async {
        let writer = TableWriter::open(client.connection(), &name, Duration::from_secs(10));
        writer.await?.write_rows(build_null_row()).await
    };
    fixture.network.run_until(write).await.unwrap();
}

/// A key's first write waits while all disks are slow, and the key is revoked long before the write's timeout.
async fn check_rejected_fence(is_granted_again: bool) {
    let mut fixture = Fixture::start().await;
    let (client, name) = (fixture.open_client(1, 0), get_table_name());
    let grant = format!("GRANT INSERT ON calls TO '{}'", get_identity(1));
    let revocation = format!("REVOKE INSERT ON calls FROM '{}'", get_identity(1));
    let open_writer = || TableWriter::open(client.connection(), &name, Duration::from_secs(30));
    let count_rows = |network: &TestNetwork| {
        let state = &network.ledger.state;
        state.get_contribution(TABLE, get_identity(1)).row_count
    };
    fixture.run_as_owner(&grant).await;
    let writer = fixture.network.run_until(open_writer()).await.unwrap();

    set_disk_delay(&fixture.network, Duration::from_secs(10));
    let mut write = pin!(writer.write_rows(build_null_row()));
    let start = timeout(Duration::from_secs(1), &mut write);
    assert!(fixture.network.run_until(start).await.is_err());
    fixture.run_as_owner(&revocation).await;
    let error = fixture.network.run_until(write).await.unwrap_err();
    assert_eq!(error.unconfirmed_rows.len(), 1, "{error}");
    fixture.advance_time(Duration::from_secs(1)).await;
    assert!(fixture.network.run_until(open_writer()).await.is_err());
    if is_granted_again {
        fixture.run_as_owner(&grant).await;
        fixture.network.run_until(open_writer()).await.unwrap();
    }
    assert_eq!(count_rows(&fixture.network), 0);

    set_disk_delay(&fixture.network, Duration::ZERO);
    fixture.network.run_until(sleep(TIMEOUT)).await;
    let row_count = count_rows(&fixture.network);
    assert_eq!(row_count, 0, "the row was saved after a later statement");
}

#[tokio::test(start_paused = true)]
async fn a_rejected_fence_is_sent_again_after_a_new_grant() {
    check_rejected_fence(true).await;
}

/// An open bug: journal/bugs/rejected-fence-removes-marker.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the row was saved after a later statement")]
async fn an_unconfirmed_first_write_does_not_follow_a_statement_of_its_revoked_key() {
    check_rejected_fence(false).await;
}
