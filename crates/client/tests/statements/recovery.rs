//! The time that faults add to loads and streams, on a simulated network of real ingest nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use tallyhouse_client::{Connection, Load, LoadOptions, TableWriter};
use tallyhouse_ingest::testing::TestNetwork;
use tallyhouse_ledger::testing::{build_genesis_config, derive_user_key};
use tallyhouse_ledger_types::{Lane, LaneId, StateReader, TableId, TableName};
use tallyhouse_primitives::{NodeId, codec};
use tallyhouse_rpc::{
    Misbehavior, Pool, Rpc, RpcError, Transport,
    messages::{
        ingest::{GetReceipt, SubmitBatches},
        state::ReadState,
    },
};
use tallyhouse_schema::{Column, DataType, Role, RowBatch, TableSchema, Value};
use tempfile::TempDir;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

const SEGMENT_ROWS: u64 = 1_024;

struct Fixture {
    network: TestNetwork,
    session: Arc<Connection>,
    table: TableId,
    name: TableName,
    _state_directory: TempDir,
}

/// The function returns the node that gets a request, and its delay.
struct DelayedTransport<F>(Pool, F);

impl<F: Fn(NodeId, &str) -> (NodeId, Duration) + Send + Sync + 'static> Transport
    for DelayedTransport<F>
{
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            let (node, delay) = self.1(node, method);
            sleep(delay).await;
            self.0
                .transport()
                .send_request(node, method, body, max_response_bytes)
                .await
        })
    }
}

/// Acknowledges and drops the batches for one node.
struct DroppingTransport(Pool, NodeId);

impl Transport for DroppingTransport {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        match (node, method) == (self.1, SubmitBatches::METHOD) {
            true => Box::pin(async { Ok(codec::encode(&Ok::<(), RpcError>(())).into()) }),
            false => (self.0.transport()).send_request(node, method, body, max_response_bytes),
        }
    }
}

fn build_rows(row_count: u64) -> RowBatch {
    let columns = vec![vec![Value::Integer(0); row_count as usize]];
    RowBatch { columns }
}

impl Fixture {
    async fn start(cluster_count: u16, max_faulty_clusters: u16) -> Self {
        let mut config = build_genesis_config(cluster_count, 1);
        config.max_faulty_clusters = max_faulty_clusters;
        let (mut network, owner) = (TestNetwork::start(config, 0), derive_user_key(0));
        let schema = TableSchema::new(vec![Column::new("id", DataType::Integer, Role::Identifier)]);
        let table = network.ledger.create_table(&owner, "rows", schema.unwrap());
        network.advance_block().await;
        let name = TableName {
            namespace: owner.identity(),
            name: "rows".into(),
        };
        let directory = TempDir::new().unwrap();
        let session = Connection::new(
            network.genesis(),
            network.create_pool(None),
            owner,
            directory.path(),
        );
        Self {
            session: Arc::new(session.with_clock(network.clock.clone())),
            network,
            table,
            name,
            _state_directory: directory,
        }
    }

    /// Delays each of the client's requests by the result of `get_delay` for its node and method.
    fn delay_requests(
        &mut self,
        get_delay: impl Fn(NodeId, &str) -> Duration + Send + Sync + 'static,
    ) {
        let route = move |node, method: &str| (node, get_delay(node, method));
        self.set_transport(DelayedTransport(self.network.create_pool(None), route));
    }

    fn set_transport(&mut self, transport: impl Transport) {
        let session = Connection::new(
            self.network.genesis(),
            Pool::from_transport(Arc::new(transport)),
            derive_user_key(0),
            self._state_directory.path(),
        );
        self.session = Arc::new(session.with_clock(self.network.clock.clone()));
    }

    async fn create_text_table(&mut self) {
        let column = Column::new("note", DataType::Varchar { max_length: None }, Role::Plain);
        let schema = TableSchema::new(vec![column]).unwrap();
        self.name.name = "notes".into();
        self.table = (self.network.ledger).create_table(&derive_user_key(0), "notes", schema);
        self.network.advance_block().await;
    }

    fn get_lane(&self, lane: LaneId) -> Lane {
        self.network
            .ledger
            .state
            .get_lane(self.table, lane)
            .unwrap()
    }

    fn count_rows(&self) -> u64 {
        self.network
            .ledger
            .state
            .get_table_head(self.table)
            .unwrap()
            .row_count
    }

    /// Returns the duration of a load of 24 segments.
    async fn time_load(&mut self) -> Duration {
        let (start, row_count) = (Instant::now(), 24 * SEGMENT_ROWS);
        let load_rows = async {
            let mut load = Load::start(&self.session, &self.name, LoadOptions::default()).await?;
            load.write_rows(build_rows(row_count)).await?;
            load.finish().await
        };
        self.network.run_until(load_rows).await.unwrap();
        assert_eq!(self.count_rows(), row_count);
        start.elapsed()
    }

    /// Starts one write of 10 rows every 100 ms. The task returns the highest latency.
    async fn start_stream(&mut self, write_count: u32) -> JoinHandle<Duration> {
        let writer = TableWriter::open(&self.session, &self.name, Duration::from_secs(600));
        let writer = self.network.run_until(writer).await.unwrap();
        tokio::spawn(async move {
            let writer = &writer;
            let writes = (0..write_count).map(|index| async move {
                sleep(index * Duration::from_millis(100)).await;
                let start = Instant::now();
                writer.write_rows(build_rows(10)).await.unwrap();
                start.elapsed()
            });
            join_all(writes).await.into_iter().max().unwrap()
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_partitioned_cluster_delays_a_load_by_seconds() {
    for index in 0..3 {
        let mut fixture = Fixture::start(4, 1).await;
        let node = fixture.get_lane(LaneId::Bulk(0)).candidates[index];
        fixture.network.lock_faults().isolated_nodes.insert(node);
        let elapsed = fixture.time_load().await;
        println!("node {node}: {elapsed:?}");
        assert!(
            elapsed < Duration::from_secs(12),
            "node {node}: {elapsed:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_keeps_its_sequencers_if_their_probes_queue_for_over_a_second() {
    let mut fixture = Fixture::start(7, 2).await;
    fixture.network.lock_faults().node_queue_time = Duration::from_millis(1_200);
    fixture.network.set_max_job_delay(Duration::from_secs(1));
    println!("{:?}", fixture.time_load().await);
    let lanes = fixture.network.ledger.state.list_lanes(fixture.table);
    let epochs = Vec::from_iter(lanes.iter().map(|lane| lane.epoch));
    assert_eq!(epochs, [0; 24]);
}

#[tokio::test(start_paused = true)]
async fn two_consecutive_faulty_sequencers_delay_a_load_by_seconds() {
    for mode in [Misbehavior::WithholdCertificate, Misbehavior::Censor] {
        let mut fixture = Fixture::start(7, 2).await;
        for node in fixture.network.nodes.values().take(2) {
            node.misbehavior.set_mode(Some(mode));
        }
        let elapsed = fixture.time_load().await;
        println!("{mode:?}: {elapsed:?}");
        assert!(elapsed < Duration::from_secs(20), "{mode:?}: {elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_sequencer_accepts_before_it_is_killed_takes_about_a_second() {
    let mut fixture = Fixture::start(4, 1).await;
    let stream = fixture.start_stream(1).await;
    let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
    while fixture.network.read_metric(sequencer, "signed_rows_total") == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    fixture.network.crash_node(sequencer);
    let latency = fixture.network.run_until(stream).await.unwrap();
    println!("{latency:?}");
    assert_eq!(fixture.get_lane(LaneId::Stream(0)).epoch, 1);
    assert!(latency < Duration::from_millis(1_100), "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_replaces_each_silent_sequencer_in_about_a_second() {
    for (silent_count, limit_ms) in [(1, 1_500), (2, 2_300)] {
        for pause_at_ms in (2_000..2_400).step_by(50) {
            let mut fixture = Fixture::start(7, 2).await;
            let stream = fixture.start_stream(60).await;
            let candidates = fixture.get_lane(LaneId::Stream(0)).candidates;
            let network = &mut fixture.network;
            (network.run_until(sleep(Duration::from_millis(pause_at_ms)))).await;
            (network.lock_faults().isolated_nodes).extend(&candidates[1..=silent_count]);
            let max_latency = network.run_until(stream).await.unwrap();
            let epoch = fixture.get_lane(LaneId::Stream(0)).epoch;
            assert_eq!((fixture.count_rows(), epoch), (600, silent_count as u64));
            assert!(max_latency.as_millis() < limit_ms, "{max_latency:?}");
        }
    }
}

/// The round trips average 40 ms. The client reads from a running node, since each silent one that it
/// chose at random would add the delay of a hedge.
#[tokio::test(start_paused = true)]
async fn six_failed_sequencers_in_a_row_delay_a_write_by_at_most_one_and_a_half_seconds() {
    for (is_killed, is_idle, failed_count) in [
        (false, false, 1),
        (false, false, 6),
        (false, true, 6),
        (true, false, 6),
    ] {
        let mut fixture = Fixture::start(19, 6).await;
        fixture.network.lock_faults().jitter_ms = 40;
        let lane = fixture.get_lane(LaneId::Stream(0));
        let running_node = lane.get_later_sequencer(failed_count);
        let route = move |node, method: &str| match method {
            GetReceipt::METHOD | ReadState::METHOD => (running_node, Duration::ZERO),
            _ => (node, Duration::ZERO),
        };
        fixture.set_transport(DelayedTransport(fixture.network.create_pool(None), route));
        let stream = fixture.start_stream(if is_idle { 1 } else { 40 }).await;
        if !is_idle {
            (fixture.network.run_until(sleep(Duration::from_secs(2)))).await;
        }
        for node in (0..failed_count).map(|distance| lane.get_later_sequencer(distance)) {
            match is_killed {
                true => fixture.network.crash_node(node),
                false => _ = fixture.network.lock_faults().isolated_nodes.insert(node),
            }
        }
        let max_latency = fixture.network.run_until(stream).await.unwrap();
        println!("killed {is_killed}, idle {is_idle}, {failed_count}: {max_latency:?}");
        assert_eq!(fixture.count_rows(), if is_idle { 10 } else { 400 });
        assert!(max_latency.as_millis() < 1_500, "{max_latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_machines_keep_their_sequencer() {
    let mut fixture = Fixture::start(4, 1).await;
    fixture.network.set_max_job_delay(Duration::from_secs(3));
    let stream = fixture.start_stream(600).await;
    let max_latency = fixture.network.run_until(stream).await.unwrap();
    let epoch = fixture.get_lane(LaneId::Stream(0)).epoch;
    println!("{epoch} rotations, {max_latency:?}");
    assert_eq!((fixture.count_rows(), epoch), (6_000, 0));
    assert!(max_latency < Duration::from_secs(25), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_keeps_its_rate_if_the_sequencer_gets_only_forwarded_batches() {
    for method_prefix in ["/", SubmitBatches::METHOD] {
        let mut fixture = Fixture::start(4, 1).await;
        let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
        fixture.delay_requests(move |node, method| {
            Duration::MAX * u32::from(node == sequencer && method.starts_with(method_prefix))
        });
        let stream = fixture.start_stream(100).await;
        let max_latency = fixture.network.run_until(stream).await.unwrap();
        assert_eq!(fixture.count_rows(), 1_000);
        assert!(max_latency < Duration::from_secs(5), "{max_latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_keep_up_with_the_chain_over_a_long_round_trip() {
    let mut fixture = Fixture::start(4, 1).await;
    fixture.delay_requests(|_, method| {
        Duration::from_millis(400) * u32::from(method == GetReceipt::METHOD)
    });
    let stream = fixture.start_stream(200).await;
    let max_latency = fixture.network.run_until(stream).await.unwrap();
    assert!(max_latency < Duration::from_secs(5), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn late_receipts_name_the_first_version_of_each_batch() {
    let mut fixture = Fixture::start(4, 1).await;
    fixture.delay_requests(|_, method| {
        Duration::from_millis(400) * u32::from(method == GetReceipt::METHOD)
    });
    let writer = TableWriter::open(&fixture.session, &fixture.name, Duration::from_secs(600));
    let writer = &fixture.network.run_until(writer).await.unwrap();
    let writes = (0..100).map(|index| async move {
        sleep(Duration::from_millis(100 * index)).await;
        writer.write_rows(build_rows(10)).await.unwrap()
    });
    let receipts = fixture.network.run_until(join_all(writes)).await.concat();
    let exact_receipts = receipts.iter().filter(|receipt| receipt.is_first_version);
    assert_eq!(exact_receipts.count(), 100);
}

#[tokio::test(start_paused = true)]
async fn the_size_of_a_batch_does_not_prolong_the_wait_for_a_silent_sequencer() {
    let mut fixture = Fixture::start(4, 1).await;
    fixture.create_text_table().await;
    let writer = TableWriter::open(&fixture.session, &fixture.name, Duration::from_secs(600));
    let writer = fixture.network.run_until(writer).await.unwrap();
    let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
    (fixture.network.lock_faults().isolated_nodes).insert(sequencer);
    let notes = (0..200).map(|row| Value::Text(format!("{row:16384}")));
    let (start, columns) = (Instant::now(), vec![notes.collect()]);
    let write = writer.write_rows(RowBatch { columns });
    fixture.network.run_until(write).await.unwrap();
    assert!(
        start.elapsed() < Duration::from_secs(9),
        "{:?}",
        start.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn a_stream_keeps_its_rate_if_the_sequencer_drops_the_batches_that_it_acknowledges() {
    let mut fixture = Fixture::start(4, 1).await;
    fixture.create_text_table().await;
    let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
    fixture.set_transport(DroppingTransport(
        fixture.network.create_pool(None),
        sequencer,
    ));
    let writer = TableWriter::open(&fixture.session, &fixture.name, Duration::from_secs(600));
    let writer = fixture.network.run_until(writer).await.unwrap();
    let notes = (0..20 * SEGMENT_ROWS).map(|row| Value::Text(format!("{row:24}")));
    let (start, columns) = (Instant::now(), vec![notes.collect()]);
    let write = writer.write_rows(RowBatch { columns });
    fixture.network.run_until(write).await.unwrap();
    let elapsed = start.elapsed();
    assert!(elapsed < Duration::from_secs(10), "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_load_with_many_new_values_ends_after_a_repeated_load_overtakes_it() {
    let mut fixture = Fixture::start(4, 1).await;
    // The long texts divide one segment into two batches, with 5,120 new values together.
    let build_column = |index: usize| {
        let (role, width) = if index == 0 {
            (Role::Plain, 24_000)
        } else {
            (Role::Dimension, 1)
        };
        let values = (0..1_024).map(|row| Value::Text(format!("{row:width$}")));
        let data_type = DataType::Varchar { max_length: None };
        (
            Column::new(format!("c{index}"), data_type, role),
            Vec::from_iter(values),
        )
    };
    let (schema, columns) = (0..6).map(build_column).unzip();
    let (schema, rows) = (TableSchema::new(schema).unwrap(), RowBatch { columns });
    fixture.name.name = "notes".into();
    (fixture.network.ledger).create_table(&derive_user_key(0), "notes", schema);
    let (other_session, heal_time) = (
        fixture.session.clone(),
        Instant::now() + Duration::from_secs(20),
    );
    fixture.delay_requests(move |_, method| {
        Duration::MAX * u32::from(method == GetReceipt::METHOD && Instant::now() < heal_time)
    });
    let load_rows = async |(session, delay_seconds)| {
        sleep(Duration::from_secs(delay_seconds)).await;
        let options = LoadOptions {
            id: Some(Default::default()),
            ..LoadOptions::default()
        };
        let mut load = Load::start(session, &fixture.name, options).await?;
        load.write_rows(rows.clone()).await?;
        load.finish().await
    };
    let loads = join_all([(&fixture.session, 0), (&other_session, 5)].map(load_rows));
    let loads = tokio::time::timeout(Duration::from_secs(60), loads);
    for report in fixture.network.run_until(loads).await.unwrap() {
        assert_eq!(report.unwrap().row_count, 1_024);
    }
}
