//! Streams that exceed the capacity of a lane, on simulated processors.
//!
//! A block has 512 rows, so one row stands for 128 rows of the default geometry.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tallyhouse_client::{Connection, TableWriter};
use tallyhouse_ingest::testing::TestNetwork;
use tallyhouse_ledger::testing::{build_genesis_config, derive_user_key};
use tallyhouse_ledger_types::{Lane, LaneId, TableId, TableName};
use tallyhouse_rpc::Misbehavior;
use tallyhouse_schema::{Column, DataType, Role, RowBatch, TableSchema, Value};
use tempfile::TempDir;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

/// A full chunk takes 4.1 s, so a lane saves at most 125 rows/s.
const SLOW_ROW_TIME: Duration = Duration::from_millis(8);
const FAST_ROW_TIME: Duration = Duration::from_micros(500);
const TEXT_COLUMN_COUNT: usize = 3;
/// A row has an id, and each text costs 16 digits. It is committed in its page and in its block.
const DIGITS_PER_ROW: u32 = 2 * (1 + 16 * TEXT_COLUMN_COUNT as u32);
const WRITER_COUNT: usize = 12;

struct Fixture {
    network: TestNetwork,
    connection: Arc<Connection>,
    table: TableId,
    writers: Vec<Arc<TableWriter>>,
    /// The submitted rows, whose ids count from 0.
    row_count: usize,
    _state_directory: TempDir,
}

struct SavedWrite {
    lane: LaneId,
    latency: Duration,
}

fn list_used_lanes(writes: &[SavedWrite]) -> BTreeSet<LaneId> {
    writes.iter().map(|write| write.lane).collect()
}

fn find_max_latency(writes: &[SavedWrite]) -> Duration {
    writes.iter().map(|write| write.latency).max().unwrap()
}

impl Fixture {
    async fn start(cluster_count: u16, max_faulty_clusters: u16, lane_count: u8) -> Self {
        let mut config = build_genesis_config(cluster_count, 1);
        config.max_faulty_clusters = max_faulty_clusters;
        config.parameters.stream_lane_count = lane_count;
        let (mut network, owner) = (TestNetwork::start(config, 0), derive_user_key(0));
        let build_column = |index| {
            let (data_type, role) = match index {
                0 => (DataType::Integer, Role::Identifier),
                _ => (DataType::Varchar { max_length: None }, Role::Plain),
            };
            Column {
                is_nullable: false,
                ..Column::new(format!("c{index}"), data_type, role)
            }
        };
        let schema = TableSchema::new((0..=TEXT_COLUMN_COUNT).map(build_column).collect()).unwrap();
        let table = network.ledger.create_table(&owner, "rows", schema);
        network.advance_block().await;
        let (directory, pool) = (TempDir::new().unwrap(), network.create_pool(None));
        let connection = Connection::new(network.genesis(), pool, owner, directory.path());
        let mut fixture = Self {
            connection: Arc::new(connection.with_clock(network.clock.clone())),
            network,
            table,
            writers: Vec::new(),
            row_count: 0,
            _state_directory: directory,
        };
        fixture.open_writers(WRITER_COUNT).await;
        fixture
    }

    async fn open_writers(&mut self, writer_count: usize) {
        let name = TableName {
            namespace: self.connection.identity(),
            name: "rows".into(),
        };
        for _ in 0..writer_count {
            let writer = TableWriter::open(&self.connection, &name, Duration::from_secs(600));
            let writer = self.network.run_until(writer).await.unwrap();
            let seed = self.writers.len() as u64;
            self.writers.push(Arc::new(writer.with_lane_seed(seed)));
        }
    }

    /// The sequencer of the first lane takes `sequencer_slowdown` times `row_time` for each row.
    fn set_row_time(&self, row_time: Duration, sequencer_slowdown: u32) {
        let sequencer = self.get_lane(LaneId::Stream(0)).get_sequencer();
        for (id, node) in &self.network.nodes {
            let slowdown = if *id == sequencer {
                sequencer_slowdown
            } else {
                1
            };
            (node.processor).set_digit_time(row_time * slowdown / DIGITS_PER_ROW);
        }
    }

    fn get_lane(&self, lane: LaneId) -> Lane {
        let state = &self.network.ledger.state;
        state.get_lane(self.table, lane).unwrap()
    }

    /// Starts an open-loop stream of batches of `batch_rows` rows, from each writer in turn.
    fn start_stream(
        &mut self,
        rows_per_second: usize,
        batch_rows: usize,
        seconds: usize,
    ) -> JoinHandle<Vec<SavedWrite>> {
        let interval = Duration::from_secs(batch_rows as u64) / rows_per_second as u32;
        let writes = (0..rows_per_second * seconds / batch_rows).map(|index| {
            let writer = self.writers[index % self.writers.len()].clone();
            let ids = self.row_count..self.row_count + batch_rows;
            self.row_count = ids.end;
            let mut columns = vec![ids.map(|id| Value::Integer(id as i128)).collect()];
            columns.resize(
                1 + TEXT_COLUMN_COUNT,
                vec![Value::Text(String::new()); batch_rows],
            );
            async move {
                sleep(interval * index as u32).await;
                let start = Instant::now();
                let receipts = writer.write_rows(RowBatch { columns }).await.unwrap();
                SavedWrite {
                    lane: receipts[0].lane,
                    latency: start.elapsed(),
                }
            }
        });
        tokio::spawn(join_all(writes))
    }

    /// Waits for `stream`, and checks that the nodes store each submitted row exactly once.
    async fn finish_stream(&mut self, stream: JoinHandle<Vec<SavedWrite>>) -> Vec<SavedWrite> {
        let start = Instant::now();
        let writes = self.network.run_until(stream).await.unwrap();
        let (state, mut ids) = (&self.network.ledger.state, Vec::new());
        let segments = state.list_segments(self.table);
        for unit in segments.flat_map(|(segment, _)| state.list_segment_units(segment)) {
            let mut nodes = self.network.nodes.values();
            let reader = nodes.find_map(|node| node.store.open_unit(unit.content).ok());
            for (_, run) in reader.unwrap().read_vector(0).unwrap().iter_runs() {
                ids.extend(run.iter().map(|id| id.as_i64() as usize));
            }
        }
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(0..self.row_count));
        let lanes = list_used_lanes(&writes).into_iter();
        println!(
            "duration {:?}, max latency {:?}, in the last quarter {:?}, epochs {:?}",
            start.elapsed(),
            find_max_latency(&writes),
            find_max_latency(&writes[writes.len() * 3 / 4..]),
            Vec::from_iter(lanes.map(|lane| (lane, self.get_lane(lane).epoch))),
        );
        writes
    }
}

/// Offers a table's only lane twelve times its capacity for 4 s.
async fn check_peak_throughput(
    max_faulty_clusters: u16,
    batch_rows: usize,
    sequencer_slowdown: u32,
) {
    let mut fixture = Fixture::start(3 * max_faulty_clusters + 1, max_faulty_clusters, 1).await;
    fixture.set_row_time(SLOW_ROW_TIME, sequencer_slowdown);
    let stream = fixture.start_stream(1_536, batch_rows, 4);
    let max_latency = find_max_latency(&fixture.finish_stream(stream).await);
    assert_eq!(fixture.get_lane(LaneId::Stream(0)).epoch, 0);
    let compute_time = SLOW_ROW_TIME * sequencer_slowdown * fixture.row_count as u32;
    assert!(max_latency < compute_time * 11 / 10, "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_lane_keeps_its_sequencer() {
    for max_faulty_clusters in [1, 3] {
        check_peak_throughput(max_faulty_clusters, 32, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_lane_keeps_a_sequencer_of_half_the_speed() {
    check_peak_throughput(2, 32, 2).await;
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_lane_keeps_its_sequencer_if_each_batch_fills_a_chunk() {
    let mut fixture = Fixture::start(7, 2, 1).await;
    fixture.open_writers(24).await;
    fixture.set_row_time(FAST_ROW_TIME, 2);
    let stream = fixture.start_stream(36 * 512, 512, 1);
    fixture.finish_stream(stream).await;
    assert_eq!(fixture.get_lane(LaneId::Stream(0)).epoch, 0);
}

#[tokio::test(start_paused = true)]
async fn a_network_far_beyond_its_capacity_keeps_all_sequencers() {
    let mut fixture = Fixture::start(10, 3, 16).await;
    fixture.set_row_time(2 * SLOW_ROW_TIME, 1);
    let stream = fixture.start_stream(600, 32, 30);
    let lanes = list_used_lanes(&fixture.finish_stream(stream).await);
    let is_kept = lanes.iter().all(|lane| fixture.get_lane(*lane).epoch == 0);
    assert!(is_kept, "an honest sequencer was replaced");
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_that_reports_a_pending_chunk_for_too_long_is_replaced() {
    let mut fixture = Fixture::start(7, 2, 1).await;
    fixture.set_row_time(FAST_ROW_TIME, 100);
    let stream = fixture.start_stream(512, 512, 1);
    let latency = find_max_latency(&fixture.finish_stream(stream).await);
    assert_eq!(fixture.get_lane(LaneId::Stream(0)).epoch, 1);
    assert!(latency < Duration::from_secs(6), "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_sequencer_that_censors_one_writer_is_replaced() {
    let mut fixture = Fixture::start(7, 2, 1).await;
    fixture.set_row_time(4 * FAST_ROW_TIME, 1);
    let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
    (fixture.network).set_batch_filter(sequencer, |batch| batch.info.row_count > 1);
    let censored_stream = fixture.start_stream(1, 1, 1);
    fixture.writers = fixture.writers[1..4].to_vec();
    let stream = fixture.start_stream(640, 128, 30);
    let writes = fixture.network.run_until(censored_stream).await.unwrap();
    let latency = find_max_latency(&writes);
    println!("censored for {latency:?}");
    assert!(!stream.is_finished());
    assert_eq!(fixture.get_lane(LaneId::Stream(0)).epoch, 1);
    assert!(latency < Duration::from_secs(30), "{latency:?}");
}

/// In the default geometry these are 50,000 and 500,000 rows/s, and a lane saves 80,000.
#[tokio::test(start_paused = true)]
async fn a_stream_starts_at_its_full_rate_in_as_few_lanes_as_it_needs() {
    let mut fixture = Fixture::start(48, 2, 16).await;
    fixture.set_row_time(SLOW_ROW_TIME / 5, 1);
    fixture.network.lock_faults().jitter_ms = 40;
    for (rate, lane_counts) in [(390, 1..2), (3_900, 12..17)] {
        let stream = fixture.start_stream(rate, rate / 80, 3);
        let writes = fixture.finish_stream(stream).await;
        let (lanes, latency) = (list_used_lanes(&writes), find_max_latency(&writes));
        assert!(lane_counts.contains(&lanes.len()), "{lanes:?}");
        assert!(lanes.iter().all(|lane| fixture.get_lane(*lane).epoch == 0));
        assert!(latency < Duration::from_secs(3), "{latency:?}");
    }
}

/// The first lane's sequencer expects a capacity that its replicas do not have.
#[tokio::test(start_paused = true)]
async fn batches_beyond_the_window_wait_for_further_lanes() {
    let mut fixture = Fixture::start(24, 1, 16).await;
    fixture.set_row_time(SLOW_ROW_TIME / 2, 1);
    let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
    let processor = &fixture.network.nodes[&sequencer].processor;
    processor.set_digit_time(SLOW_ROW_TIME / 10 / DIGITS_PER_ROW);
    let stream = fixture.start_stream(750, 25, 30);
    let writes = fixture.finish_stream(stream).await;
    let latency = find_max_latency(&writes);
    assert!(latency < Duration::from_secs(20), "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn writers_spread_over_slow_lanes_and_return_when_the_rate_falls() {
    let mut fixture = Fixture::start(24, 1, 16).await;
    fixture.set_row_time(SLOW_ROW_TIME, 1);
    let stream = fixture.start_stream(300, 12, 60);
    let writes = fixture.finish_stream(stream).await;
    let latency = find_max_latency(&writes[writes.len() * 3 / 4..]);
    assert!(latency < Duration::from_secs(20), "{latency:?}");

    let stream = fixture.start_stream(6, 1, 150);
    let writes = fixture.finish_stream(stream).await;
    let lanes = list_used_lanes(&writes[writes.len() - WRITER_COUNT..]);
    assert_eq!(lanes, [LaneId::Stream(0)].into());
}

#[tokio::test(start_paused = true)]
async fn one_writer_above_the_capacity_of_a_lane_uses_several_and_returns() {
    let mut fixture = Fixture::start(16, 1, 8).await;
    fixture.writers.truncate(1);
    fixture.set_row_time(SLOW_ROW_TIME / 4, 1);
    let stream = fixture.start_stream(1_000, 50, 30);
    let writes = fixture.finish_stream(stream).await;
    let latency = find_max_latency(&writes[writes.len() * 3 / 4..]);
    assert!(latency < Duration::from_secs(5), "{latency:?}");

    let stream = fixture.start_stream(2, 1, 90);
    let writes = fixture.finish_stream(stream).await;
    let lanes = list_used_lanes(&writes[writes.len() - 10..]);
    assert_eq!(lanes, [LaneId::Stream(0)].into());
}

#[tokio::test(start_paused = true)]
async fn faults_in_a_fast_network_move_no_writer() {
    let mut fixture = Fixture::start(7, 2, 16).await;
    fixture.set_row_time(FAST_ROW_TIME, 1);
    let stream = fixture.start_stream(390, 16, 30);
    for _ in 0..2 {
        let sequencer = fixture.get_lane(LaneId::Stream(0)).get_sequencer();
        let network = &mut fixture.network;
        network.run_until(sleep(Duration::from_secs(3))).await;
        network.lock_faults().is_chain_stopped = true;
        network.run_until(sleep(Duration::from_secs(3))).await;
        network.lock_faults().is_chain_stopped = false;
        (network.nodes[&sequencer].misbehavior).set_mode(Some(Misbehavior::WithholdCertificate));
        network.run_until(sleep(Duration::from_secs(8))).await;
    }
    let writes = fixture.finish_stream(stream).await;
    assert_eq!(fixture.get_lane(LaneId::Stream(0)).epoch, 2);
    assert_eq!(list_used_lanes(&writes), [LaneId::Stream(0)].into());
}

#[tokio::test(start_paused = true)]
async fn a_sequencer_that_saves_one_batch_within_each_timeout_loses_the_writer() {
    let mut fixture = Fixture::start(7, 2, 16).await;
    fixture.writers.truncate(1);
    let (sequencer, start) = (
        fixture.get_lane(LaneId::Stream(0)).get_sequencer(),
        Instant::now(),
    );
    fixture.network.set_batch_filter(sequencer, move |batch| {
        start.elapsed() >= batch.info.sequence as u32 * Duration::from_millis(800)
    });
    let stream = fixture.start_stream(4, 1, 60);
    let writes = fixture.finish_stream(stream).await;
    let latency = find_max_latency(&writes[writes.len() * 3 / 4..]);
    assert!(latency < Duration::from_secs(1), "{latency:?}");
}
