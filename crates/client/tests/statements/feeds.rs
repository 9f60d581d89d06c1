//! Feeds whose processes are killed, run concurrently, or replay another source.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_client::{ClientError, Connection, Feed, FeedRecords, FeedWriter, LoadReport};
use tallyhouse_ledger::testing::build_genesis_config;
use tallyhouse_ledger_types::{GenesisConfig, LaneId, StateReader, TableName};
use tallyhouse_rpc::Misbehavior;
use tallyhouse_schema::Value;
use tokio::time::{sleep, timeout};

use crate::writes::{Fixture, TIMEOUT, build_rows};

fn build_records(offsets: Range<u64>) -> FeedRecords {
    FeedRecords {
        rows: build_rows(i128::from(offsets.start) + 1..i128::from(offsets.end) + 1),
        offsets: offsets.collect(),
        ..FeedRecords::default()
    }
}

async fn open_writer(
    connection: &Arc<Connection>,
    table: &TableName,
) -> Result<FeedWriter, ClientError> {
    Feed::open(connection, table, "events", TIMEOUT)
        .await?
        .open_writer(None)
        .await
}

/// Sends the first `end` records in parts of random sizes and times, from the start or from the position.
async fn run_process(
    connection: Arc<Connection>,
    table: &TableName,
    end: u64,
    seed: u64,
) -> Result<LoadReport, ClientError> {
    let (mut rng, mut writer) = (
        StdRng::seed_from_u64(seed),
        open_writer(&connection, table).await?,
    );
    let (mut offset, mut parts) = (writer.get_position() * rng.random_range(0..2), Vec::new());
    writer.seek_to_offset(offset)?;
    while offset < end {
        let part = offset..end.min(offset + rng.random_range(1..25));
        offset = part.end;
        parts.push((part, Duration::from_millis(rng.random_range(0..100))));
    }
    let input = stream::iter(parts).then(|(offsets, delay)| async move {
        sleep(delay).await;
        Ok(build_records(offsets))
    });
    writer.save_records(input, |_| {}).await
}

impl Fixture {
    async fn save_records(
        &mut self,
        records: FeedRecords,
        timeout: Duration,
    ) -> Result<LoadReport, ClientError> {
        let connection = self.open_connection(0);
        let save = async {
            let writer = Feed::open(&connection, &self.name, "events", timeout)
                .await?
                .open_writer(None)
                .await?;
            writer
                .save_records(stream::iter([Ok(records)]), |_| {})
                .await
        };
        self.network.run_until(save).await
    }
}

#[tokio::test(start_paused = true)]
async fn killed_and_concurrent_processes_save_each_row_once_and_in_order() {
    const ROW_COUNT: u64 = 900;
    for (seed, cluster_count, max_faulty_clusters) in [(0, 4, 1), (1, 4, 1), (2, 4, 1), (3, 7, 2)] {
        let config = GenesisConfig {
            max_faulty_clusters,
            ..build_genesis_config(cluster_count, 1)
        };
        let (mut fixture, mut rng) = (
            Fixture::start_network(config).await,
            StdRng::seed_from_u64(seed),
        );
        let table = fixture.name.clone();
        // The batches that a cancelled process has signed are still saved afterwards.
        for max_lifetime_ms in [1_000, 2_000, 2_000, 3_000, 1_000_000] {
            let processes = Vec::from_iter((0..3).map(|_| {
                let lifetime =
                    Duration::from_millis(rng.random_range(max_lifetime_ms / 2..max_lifetime_ms));
                timeout(
                    lifetime,
                    run_process(fixture.open_connection(0), &table, ROW_COUNT, rng.random()),
                )
            }));
            for result in fixture
                .network
                .run_until(join_all(processes))
                .await
                .into_iter()
                .flatten()
            {
                result.unwrap();
            }
        }
        let (late, current) = (1..=i128::from(ROW_COUNT)).partition(|id| id % 10 == 0);
        assert_eq!(
            fixture.read_lanes(),
            [(LaneId::Stream(0), current), (LaneId::Late, late)].into()
        );
        let (state, writer) = (&fixture.network.ledger.state, fixture.name.namespace);
        assert_eq!(
            state.get_contribution(fixture.table, writer).session_count,
            2
        );
    }
}

/// The speed of the first lane's sequencer varies, so the feed leaves that lane and returns to it.
#[tokio::test(start_paused = true)]
async fn feeds_that_change_lanes_amid_killed_and_concurrent_processes_save_each_row_once() {
    const ROW_COUNT: u64 = 2_500;
    let mut used_lanes = BTreeSet::new();
    for seed in 0..3 {
        let mut config = build_genesis_config(7, 1);
        (
            config.max_faulty_clusters,
            config.parameters.stream_lane_count,
        ) = (2, 16);
        let mut fixture = Fixture::start_network(config).await;
        let (table, mut rng) = (fixture.name.clone(), StdRng::seed_from_u64(seed));
        let sequencer = (fixture.network.ledger.state).get_lane(fixture.table, LaneId::Stream(0));
        let processor = fixture.network.nodes[&sequencer.unwrap().get_sequencer()]
            .processor
            .clone();
        for (round, max_lifetime_ms) in [2_000; 8].into_iter().chain([1_000_000]).enumerate() {
            // Concurrent processes of one feed count as several streams.
            processor.set_digit_time(Duration::from_micros(100) * (round as u32 % 3));
            let processes = Vec::from_iter((0..4).map(|_| {
                let lifetime = rng.random_range(max_lifetime_ms / 2..max_lifetime_ms);
                let connection = fixture.open_connection(0);
                let process = run_process(connection, &table, ROW_COUNT, rng.random());
                timeout(Duration::from_millis(lifetime), process)
            }));
            let results = fixture.network.run_until(join_all(processes)).await;
            results.into_iter().flatten().for_each(|x| _ = x.unwrap());
        }
        let lanes = fixture.read_lanes();
        assert!(lanes.values().all(|ids| ids.is_sorted()));
        assert_eq!(fixture.read_ids(), Vec::from_iter(1..=ROW_COUNT.into()));
        used_lanes.extend(lanes.into_keys());
    }
    assert!(used_lanes.len() > 2, "{used_lanes:?}");
}

#[tokio::test(start_paused = true)]
async fn the_partitions_of_a_feed_use_several_lanes_only_while_it_is_fast() {
    let mut config = build_genesis_config(7, 1);
    (
        config.max_faulty_clusters,
        config.parameters.stream_lane_count,
    ) = (2, 16);
    let mut fixture = Fixture::start_network(config).await;
    for node in fixture.network.nodes.values() {
        node.processor.set_digit_time(Duration::from_micros(100));
    }
    let connection = fixture.open_connection(0);
    let feed = Feed::open(&connection, &fixture.name, "events", TIMEOUT);
    let feed = &fixture.network.run_until(feed).await.unwrap();
    // Each partition has 200 rows/s for 3 s, and then 10 for 20 s. A lane is assumed to save 312.
    let partitions = (0..4).map(|partition| async move {
        let writer = feed.open_writer(Some(&partition.to_string())).await?;
        let fast_parts = (0..600).step_by(40).map(|start| start..start + 40);
        let parts = fast_parts.chain((600..800).step_by(2).map(|start| start..start + 2));
        let input = stream::iter(parts).then(|offsets| async move {
            sleep(Duration::from_millis(200)).await;
            let first_id = 800 * partition + i128::from(offsets.start) + 1;
            let rows = build_rows(first_id..first_id + offsets.clone().count() as i128);
            Ok(FeedRecords {
                rows,
                ..build_records(offsets)
            })
        });
        writer.save_records(input, |_| {}).await
    });
    let results = fixture.network.run_until(join_all(partitions)).await;
    results.into_iter().for_each(|x| _ = x.unwrap());
    assert_eq!(fixture.read_ids(), Vec::from_iter(1..=3_200));
    let lanes = fixture.read_lanes();
    assert_eq!(lanes.len(), 5, "{:?}", lanes.keys());
    let last_ids = [799, 1_599, 2_399, 3_199];
    assert!((last_ids.iter()).all(|id| lanes[&LaneId::Stream(0)].contains(id)));
}

#[tokio::test(start_paused = true)]
async fn a_replay_adds_the_rows_of_a_lane_that_fell_behind_only_if_it_has_the_saved_ones() {
    for (saved_lane, saved_count) in [(LaneId::Stream(0), 86), (LaneId::Late, 9)] {
        let mut fixture = Fixture::start().await;
        let sequencer = fixture
            .network
            .ledger
            .state
            .get_lane(fixture.table, saved_lane)
            .unwrap()
            .get_sequencer();
        // The other lane's sequencer drops its batch, and the process fails before it sends that again.
        for (id, node) in &fixture.network.nodes {
            node.misbehavior
                .set_mode((*id != sequencer).then_some(Misbehavior::Censor));
        }
        fixture
            .save_records(build_records(0..95), Duration::from_millis(950))
            .await
            .unwrap_err();
        fixture
            .network
            .nodes
            .values()
            .for_each(|node| node.misbehavior.set_mode(None));
        let mut changed = build_records(0..200);
        changed.rows.columns[0][80] = Value::Integer(0);
        for (records, message) in [
            (build_records(0..50), "ends after 50 rows"),
            (changed, "differs"),
        ] {
            let error = fixture.save_records(records, TIMEOUT).await.unwrap_err();
            assert!(error.message.contains(message), "{error}");
        }
        fixture
            .network
            .run_until(sleep(Duration::from_secs(5)))
            .await;
        assert_eq!(fixture.read_ids().len(), saved_count);
        let report = fixture
            .save_records(build_records(0..200), TIMEOUT)
            .await
            .unwrap();
        assert_eq!(report.skipped_row_count, saved_count as u64);
        assert_eq!(fixture.read_ids(), Vec::from_iter(1..=200));
    }
}

/// Saves the remaining `offsets` of a backlog, in which each day has ten records and a late one.
async fn consume_backlog(
    connection: Arc<Connection>,
    table: &TableName,
    offsets: Range<u64>,
    timeout: Duration,
) -> Result<LoadReport, ClientError> {
    let feed = Feed::open(&connection, table, "events", timeout).await?;
    let mut writer = feed.open_writer(None).await?;
    writer.allow_deletions()?;
    let mut records = build_records(offsets.start.max(writer.get_position())..offsets.end);
    for (day, offset) in records.rows.columns[1].iter_mut().zip(&records.offsets) {
        if let Value::Integer(day) = day {
            *day += i128::from(offset / 10) - 100;
        }
    }
    (writer.save_records(stream::iter([Ok(records)]), |_| {})).await
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_many_days_continues_after_one_lane_failed_and_records_were_deleted() {
    let mut fixture = Fixture::start().await;
    let (table, state) = (fixture.name.clone(), &fixture.network.ledger.state);
    let lane = state.get_lane(fixture.table, LaneId::Stream(0)).unwrap();
    // The late lane's sequencer drops its batches, and the process fails before it sends them again.
    for (id, node) in &fixture.network.nodes {
        (node.misbehavior).set_mode((*id != lane.get_sequencer()).then_some(Misbehavior::Censor));
    }
    let short_timeout = Duration::from_millis(950);
    let consume = consume_backlog(fixture.open_connection(0), &table, 0..300, short_timeout);
    fixture.network.run_until(consume).await.unwrap_err();
    (fixture.network.nodes.values()).for_each(|node| node.misbehavior.set_mode(None));
    (fixture.network.run_until(sleep(Duration::from_secs(5)))).await;
    assert!(fixture.read_ids().starts_with(&[1, 2, 3]));
    let consume = consume_backlog(fixture.open_connection(0), &table, 3..300, TIMEOUT);
    fixture.network.run_until(consume).await.unwrap();
    assert_eq!(fixture.read_ids(), Vec::from_iter(1..=300));
}

#[tokio::test(start_paused = true)]
async fn a_position_outlasts_the_lifetime_of_other_sessions() {
    let mut fixture = Fixture::start().await;
    fixture
        .save_records(build_records(0..30), TIMEOUT)
        .await
        .unwrap();
    let ledger = &mut fixture.network.ledger;
    ledger.next_timestamp_ms += 2 * tallyhouse_ledger_types::MAX_SESSION_LIFETIME_MS;
    ledger.commit_records(&[]);
    let contribution = ledger
        .state
        .get_contribution(fixture.table, fixture.name.namespace);
    assert_eq!(contribution.session_count, 2);
}
