//! Saved rows on real node processes that are killed during writes, or lose their disks.

use std::{path::Path, time::Duration};

use tallyhouse_client::{Client, Profile, Response, StatementOptions};
use tallyhouse_deploy::{LocalNetwork, NetworkOptions};
use tallyhouse_primitives::{ClusterId, Geometry};
use tempfile::TempDir;

/// Bounds a hang. The test does not depend on it being short.
const TIMEOUT: Duration = Duration::from_secs(180);
const ROWS_PER_INSERT: u64 = 300;

async fn execute_sql(client: &Client, sql: &str) -> Response {
    let options = StatementOptions {
        timeout: TIMEOUT,
        ..StatementOptions::default()
    };
    client.execute(sql, &options).await.unwrap()
}

async fn insert_rows(client: &Client, index: u64) {
    let ids = index * ROWS_PER_INSERT..(index + 1) * ROWS_PER_INSERT;
    let values = Vec::from_iter(ids.map(|id| format!("({id})"))).join(", ");
    execute_sql(client, &format!("INSERT INTO numbers VALUES {values}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_every_node_loses_and_duplicates_no_row() {
    let directory = TempDir::new().unwrap();
    let options = NetworkOptions {
        geometry: Geometry::SMALLEST,
        nodes_per_cluster: 1,
        threads_per_node: 1.try_into().ok(),
        ..NetworkOptions::default()
    };
    let executable = Path::new(env!("CARGO_BIN_EXE_tallyhouse"));
    let mut network = LocalNetwork::create(directory.path(), executable, &options).unwrap();
    network.start_and_wait(TIMEOUT).await.unwrap();
    let client =
        Client::from_profile(&Profile::load(&network.get_profile_path("owner")).unwrap()).unwrap();
    execute_sql(&client, "CREATE TABLE numbers (id INTEGER)").await;

    // Each round kills the nodes at a later stage of its second write, which must still succeed.
    let kill_delays_ms = [150, 250, 400];
    for (round, delay_ms) in (0..).zip(kill_delays_ms) {
        insert_rows(&client, 2 * round).await;
        let restart = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            network.kill_nodes(&network.list_nodes()).unwrap();
            if round == 1 {
                network
                    .wipe_nodes(&network.list_cluster_nodes(ClusterId(1)))
                    .unwrap();
            }
            network.start_and_wait(TIMEOUT).await.unwrap();
        };
        tokio::join!(insert_rows(&client, 2 * round + 1), restart);
    }

    let row_count = 2 * kill_delays_ms.len() as u64 * ROWS_PER_INSERT;
    let expected_sum = row_count * (row_count - 1) / 2;
    let sql = format!(
        "SELECT count(*) FROM numbers HAVING sum(id) = {expected_sum} AND count(*) = {row_count}"
    );
    let Response::Rows(response) = execute_sql(&client, &sql).await else {
        panic!("expected rows");
    };
    assert_eq!(
        (
            response.commitments[0].row_count,
            response.output.rows.len()
        ),
        (row_count, 1)
    );
}
