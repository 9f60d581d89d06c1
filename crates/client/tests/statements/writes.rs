//! The table writer and loads against a simulated network of real ingest nodes.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use futures::future::join_all;
use tallyhouse_client::{
    Client, ClientError, Connection, DimensionValues, ErrorKind, HeaderChoice, Load, LoadHistory,
    LoadOptions, LoadReport, StatementOptions, TableWriter, WriteError,
};
use tallyhouse_commit::ProverKey;
use tallyhouse_ingest::testing::TestNetwork;
use tallyhouse_ledger::testing::{build_genesis_config, derive_user_key, report_budgets};
use tallyhouse_ledger_types::{
    GenesisConfig, Grant, Grantee, LaneId, Operation, Privilege, Quota, QuotaKind, StateReader,
    TableId, TableName,
};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_rpc::Misbehavior;
use tallyhouse_schema::{Column, ColumnChange, DataType, Role, RowBatch, TableSchema, Value};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The day of the test genesis.
const TODAY: i128 = 19_675;

pub struct Fixture {
    pub network: TestNetwork,
    pub table: TableId,
    pub name: TableName,
    directory: TempDir,
}

/// Every tenth row is late.
pub fn build_rows(ids: Range<i128>) -> RowBatch {
    let build_column = |build_value: fn(i128) -> Value| ids.clone().map(build_value).collect();
    let columns = vec![
        build_column(Value::Integer),
        build_column(|id| Value::Integer(if id % 10 == 0 { TODAY - 30 } else { TODAY })),
        build_column(|id| Value::Text(format!("kind {}", id / 700))),
    ];
    RowBatch { columns }
}

async fn load_rows(
    connection: &Arc<Connection>,
    name: &TableName,
    id: u8,
    parts: Vec<RowBatch>,
) -> Result<LoadReport, WriteError> {
    let options = LoadOptions {
        id: Some(Digest([id; 32])),
        timeout: TIMEOUT,
        ..LoadOptions::default()
    };
    let mut load = Load::start(connection, name, options).await?;
    for rows in parts {
        load.write_rows(rows).await?;
    }
    load.finish().await
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_network(build_genesis_config(4, 1)).await
    }

    pub async fn start_network(config: GenesisConfig) -> Self {
        let mut network = TestNetwork::start(config, 0);
        let columns = vec![
            Column::new("id", DataType::Integer, Role::Identifier),
            Column::new("day", DataType::Date, Role::Time),
            Column::new(
                "kind",
                DataType::Varchar { max_length: None },
                Role::Dimension,
            ),
        ];
        let owner = derive_user_key(0);
        let table = network
            .ledger
            .create_table(&owner, "rows", TableSchema::new(columns).unwrap());
        network.advance_block().await;
        let name = TableName {
            namespace: owner.identity(),
            name: "rows".into(),
        };
        Self {
            network,
            table,
            name,
            directory: TempDir::new().unwrap(),
        }
    }

    pub fn open_connection(&self, user: u32) -> Arc<Connection> {
        let pool = self.network.create_pool(None);
        let connection = Connection::new(
            self.network.genesis(),
            pool,
            derive_user_key(user),
            self.directory.path(),
        );
        Arc::new(connection.with_clock(self.network.clock.clone()))
    }

    async fn open_writer(&mut self, user: u32) -> Result<TableWriter, ClientError> {
        let connection = self.open_connection(user);
        self.network
            .run_until(TableWriter::open(&connection, &self.name, TIMEOUT))
            .await
    }

    async fn load_rows(&mut self, id: u8, parts: Vec<RowBatch>) -> Result<LoadReport, WriteError> {
        let connection = self.open_connection(0);
        self.network
            .run_until(load_rows(&connection, &self.name, id, parts))
            .await
    }

    /// Returns the saved ids of each lane, in row order.
    pub fn read_lanes(&self) -> BTreeMap<LaneId, Vec<i128>> {
        let state = &self.network.ledger.state;
        let segments = BTreeMap::from_iter(state.list_segments(self.table));
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for unit in segments
            .into_keys()
            .flat_map(|segment| state.list_segment_units(segment))
        {
            let mut stores = self.network.nodes.values().map(|node| &node.store);
            let reader = stores
                .find_map(|store| store.open_unit(unit.content).ok())
                .unwrap();
            for (_, run) in reader.read_vector(0).unwrap().iter_runs() {
                lanes
                    .entry(unit.id.lane)
                    .or_default()
                    .extend(run.iter().map(|id| id.as_i128()));
            }
        }
        lanes
    }

    /// Returns the row count of each lane, in ascending order.
    fn count_lane_rows(&self) -> Vec<usize> {
        let mut row_counts = Vec::from_iter(self.read_lanes().values().map(Vec::len));
        row_counts.sort_unstable();
        row_counts
    }

    pub fn read_ids(&self) -> Vec<i128> {
        let mut ids = Vec::from_iter(self.read_lanes().into_values().flatten());
        ids.sort_unstable();
        ids
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_name_the_first_version_with_the_rows_under_every_fault() {
    use Misbehavior::*;
    for mode in [
        EarlyAck,
        DropData,
        Slow,
        FalseCommitment,
        WithholdCertificate,
        Censor,
    ] {
        let mut fixture = Fixture::start().await;
        let sequencer = fixture
            .network
            .ledger
            .state
            .get_lane(fixture.table, LaneId::Late)
            .unwrap()
            .get_sequencer();
        fixture.network.nodes[&sequencer]
            .misbehavior
            .set_mode(Some(mode));
        let writer = fixture.open_writer(0).await.unwrap();
        fixture.network.lock_faults().jitter_ms = 50;
        fixture.network.lock_faults().loss_percent = 3;
        let writer = &writer;
        let writes = (0..20).map(|index| async move {
            tokio::time::sleep(Duration::from_millis(150 * index as u64)).await;
            writer
                .write_rows(build_rows(1 + 100 * index..101 + 100 * index))
                .await
                .unwrap()
        });
        let receipts = fixture.network.run_until(join_all(writes)).await.concat();
        assert_eq!(fixture.read_ids(), Vec::from_iter(1..2_001), "{mode:?}");
        assert_eq!(fixture.read_lanes()[&LaneId::Late].len(), 200);
        for receipt in &receipts {
            let earlier = receipts
                .iter()
                .filter(|other| other.head.version <= receipt.head.version);
            let row_count: u64 = earlier.map(|other| u64::from(other.row_count)).sum();
            let are_exact = receipts.iter().all(|receipt| receipt.is_first_version);
            assert!(
                row_count == receipt.head.row_count
                    || !are_exact && row_count < receipt.head.row_count
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_invalid_row_saves_nothing_and_is_named() {
    let mut fixture = Fixture::start().await;
    let writer = fixture.open_writer(0).await.unwrap();
    let mut rows = build_rows(1..901);
    rows.columns[0][800] = Value::Integer(1 << 40);
    let stream_error = fixture
        .network
        .run_until(writer.write_rows(rows.clone()))
        .await
        .unwrap_err();
    let load_error = fixture.load_rows(0, vec![rows]).await.unwrap_err();
    for error in [stream_error, load_error] {
        let expected =
            "row 801, column \"id\": the value is out of range for INTEGER; no rows were saved";
        assert_eq!(error.to_string(), expected);
    }
    let error = fixture
        .network
        .run_until(writer.write_atomically(build_rows(1..2_000)))
        .await
        .unwrap_err();
    assert_eq!(
        (error.cause.kind, fixture.read_ids()),
        (ErrorKind::Invalid, Vec::new())
    );
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_revoked_grant_is_a_denial() {
    let mut fixture = Fixture::start().await;
    assert_eq!(
        fixture.open_writer(1).await.err().unwrap().kind,
        ErrorKind::Denied
    );
    let (owner, table, grantee) = (
        derive_user_key(0),
        fixture.table,
        Grantee::Key(derive_user_key(1).identity()),
    );
    fixture
        .network
        .ledger
        .execute_operation(
            &owner,
            Operation::Grant {
                table,
                grantee,
                grant: Grant::Insert,
            },
        )
        .unwrap();
    fixture.network.advance_block().await;
    let writer = fixture.open_writer(1).await.unwrap();
    fixture
        .network
        .run_until(writer.write_atomically(build_rows(1..5)))
        .await
        .unwrap();
    let revocation = Operation::Revoke {
        table,
        grantee,
        privilege: Privilege::Insert,
    };
    fixture
        .network
        .ledger
        .execute_operation(&owner, revocation)
        .unwrap();
    fixture.network.advance_block().await;
    let error = fixture
        .network
        .run_until(writer.write_atomically(build_rows(5..9)))
        .await
        .unwrap_err();
    assert_eq!(error.cause.kind, ErrorKind::Denied);
    // A node that has the signed batch can save it after the next grant, whatever it has replied.
    let expected = "4 rows (1-4) may or may not be saved";
    assert!(error.to_string().ends_with(expected), "{error}");
    assert_eq!(fixture.read_ids(), [1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_confirmed_without_a_quorum_or_disk_space_and_writes_resume() {
    let mut fixture = Fixture::start().await;
    let writer = fixture.open_writer(0).await.unwrap();
    fixture
        .network
        .run_until(writer.write_rows(build_rows(1..3)))
        .await
        .unwrap();
    fixture
        .network
        .nodes
        .values()
        .for_each(|node| node.disk.set_full(true));
    let error = fixture
        .network
        .run_until(writer.write_rows(build_rows(3..5)))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("the disk is full"), "{error}");
    assert_eq!(fixture.read_ids(), [1, 2]);

    fixture
        .network
        .nodes
        .values()
        .for_each(|node| node.disk.set_full(false));
    fixture.network.lock_faults().is_chain_stopped = true;
    let error = fixture
        .network
        .run_until(writer.write_rows(build_rows(5..7)))
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .ends_with("2 rows (1-2) may or may not be saved"),
        "{error}"
    );

    fixture.network.lock_faults().is_chain_stopped = false;
    fixture
        .network
        .run_until(writer.write_rows(build_rows(7..9)))
        .await
        .unwrap();
    let ids = fixture.read_ids();
    assert!(
        ids.is_sorted_by(|left, right| left < right)
            && ids.starts_with(&[1, 2])
            && ids.ends_with(&[7, 8])
    );
}

#[tokio::test(start_paused = true)]
async fn a_load_fills_whole_segments_in_input_order() {
    let mut fixture = Fixture::start().await;
    let report = fixture
        .load_rows(0, vec![build_rows(1..700), build_rows(700..3_501)])
        .await
        .unwrap();
    assert_eq!(
        (report.row_count, report.state.unwrap().1.row_count),
        (3_500, 3_500)
    );
    let mut lanes = Vec::from_iter(fixture.read_lanes().into_values());
    lanes.sort();
    assert_eq!(
        lanes,
        Vec::from_iter(Vec::from_iter(1..3_501).chunks(1_024))
    );
    for id in [1, 2] {
        fixture
            .load_rows(id, vec![build_rows(1..11)])
            .await
            .unwrap();
    }
    assert_eq!(fixture.count_lane_rows(), [448, 1_024, 1_024, 1_024]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_loads_of_any_length_leave_one_open_segment() {
    let mut fixture = Fixture::start().await;
    let (connection, name) = (fixture.open_connection(0), fixture.name.clone());
    let cuts = [1, 196, 391, 900, 2_400, 2_401, 3_425, 4_400, 5_201];
    for expected_skipped_count in [0, 5_200] {
        let loads = (0..).zip(cuts.windows(2)).map(|(id, ends)| {
            load_rows(&connection, &name, id, vec![build_rows(ends[0]..ends[1])])
        });
        let reports = fixture.network.run_until(join_all(loads)).await;
        let skipped_counts = reports.into_iter().map(|x| x.unwrap().skipped_row_count);
        assert_eq!(skipped_counts.sum::<u64>(), expected_skipped_count);
        assert_eq!(fixture.read_ids(), Vec::from_iter(1..5_201));
        assert_eq!(
            fixture.count_lane_rows(),
            [80, 1_024, 1_024, 1_024, 1_024, 1_024]
        );
    }
    let state = &fixture.network.ledger.state;
    let candidates = state
        .get_lane(fixture.table, LaneId::Bulk(0))
        .unwrap()
        .candidates;
    for (segment, _) in state.list_segments(fixture.table) {
        assert_eq!(state.list_replica_set(segment).unwrap(), candidates);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_mostly_late_rows_fills_one_stream_lane() {
    let mut fixture = Fixture::start().await;
    let writer = fixture.open_writer(0).await.unwrap();
    let mut rows = build_rows(0..600);
    rows.columns[1] = (0..600).map(|id| Value::Integer(TODAY - id % 5)).collect();
    fixture
        .network
        .run_until(writer.write_rows(rows))
        .await
        .unwrap();
    assert_eq!(
        fixture.read_lanes(),
        [(LaneId::Stream(1), Vec::from_iter(0..600))].into()
    );
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_load_resumes_without_duplicates() {
    let mut fixture = Fixture::start().await;
    let mut rows = build_rows(1..5_001);
    rows.columns[0][2_500] = Value::Text("not a number".into());
    let error = fixture.load_rows(0, vec![rows]).await.unwrap_err();
    assert!(
        error.to_string().ends_with("2048 rows (1-2048) were saved"),
        "{error}"
    );
    assert_eq!(fixture.read_ids(), Vec::from_iter(1..2_049));

    let report = fixture
        .load_rows(0, vec![build_rows(1..34), build_rows(34..5_001)])
        .await
        .unwrap();
    assert_eq!((report.row_count, report.skipped_row_count), (5_000, 2_048));
    assert_eq!(
        fixture
            .load_rows(0, vec![build_rows(1..5_001)])
            .await
            .unwrap()
            .skipped_row_count,
        5_000
    );
    let error = fixture
        .load_rows(0, vec![build_rows(2..5_002)])
        .await
        .unwrap_err();
    assert!(error.to_string().starts_with("the rows differ"), "{error}");
    assert_eq!(fixture.read_ids(), Vec::from_iter(1..5_001));
}

#[tokio::test(start_paused = true)]
async fn concurrent_loads_with_one_id_save_each_row_once() {
    let mut fixture = Fixture::start().await;
    let (connections, name) = (
        [0, 0].map(|user| fixture.open_connection(user)),
        fixture.name.clone(),
    );
    let loads = connections
        .iter()
        .map(|connection| load_rows(connection, &name, 0, vec![build_rows(1..3_001)]));
    for report in fixture.network.run_until(join_all(loads)).await {
        assert_eq!(report.unwrap().row_count, 3_000);
    }
    assert_eq!(fixture.read_ids(), Vec::from_iter(1..3_001));
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_the_registrations_ahead_of_it_while_they_are_saved() {
    let mut fixture = Fixture::start().await;
    let connection = fixture.open_connection(0);
    let open_writer = TableWriter::open(&connection, &fixture.name, Duration::from_secs(3));
    let writer = fixture.network.run_until(open_writer).await.unwrap();
    // Each row has a new dimension value, and each registration takes at least one block.
    let ids = Vec::from_iter((0..40).map(|index| 700 * index + 1));
    let writes = (ids.iter()).map(|id| writer.write_rows(build_rows(*id..id + 1)));
    for result in fixture.network.run_until(join_all(writes)).await {
        result.unwrap();
    }
    assert_eq!(fixture.read_ids(), ids);
}

/// Saves 3.3 MB over an uplink on which 16 KiB take `packet_ms`. Returns the time taken, and that of one upload.
async fn write_over_slow_uplink(packet_ms: u64, is_load: bool) -> (Duration, Duration) {
    let mut fixture = Fixture::start().await;
    let data_type = DataType::Varchar { max_length: None };
    let columns = vec![
        Column::new("id", DataType::Integer, Role::Identifier),
        Column::new("note", data_type, Role::Identifier),
    ];
    let schema = TableSchema::new(columns).unwrap();
    fixture.table = (fixture.network.ledger).create_table(&derive_user_key(0), "notes", schema);
    fixture.name.name = "notes".into();
    fixture.network.advance_block().await;
    let packet_time = Duration::from_millis(packet_ms);
    fixture.network.lock_faults().client_packet_time = packet_time;
    let ids = 0..200;
    let build_note = |id| Value::Text(format!("{id:16384}"));
    let columns = vec![
        ids.clone().map(Value::Integer).collect(),
        ids.clone().map(build_note).collect(),
    ];
    let (rows, start) = (RowBatch { columns }, tokio::time::Instant::now());
    if is_load {
        fixture.load_rows(0, vec![rows]).await.unwrap();
    } else {
        let writer = fixture.open_writer(0).await.unwrap();
        let write = writer.write_rows(rows);
        fixture.network.run_until(write).await.unwrap();
    }
    let elapsed = start.elapsed();
    assert_eq!(fixture.read_ids(), Vec::from_iter(ids));
    (elapsed, 200 * packet_time)
}

#[tokio::test(start_paused = true)]
async fn resends_do_not_saturate_a_slow_uplink() {
    // A packet of 16 KiB takes this long at 20, 10 and 2 Mbit/s.
    for (packet_ms, is_load) in [(7, false), (13, false), (64, false), (64, true)] {
        let (elapsed, upload_time) = write_over_slow_uplink(packet_ms, is_load).await;
        assert!(elapsed < 2 * upload_time, "{elapsed:?} for {upload_time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_is_saved_over_an_uplink_below_2_mbit_per_second() {
    // 1.5 and 1.25 Mbit/s.
    for (packet_ms, is_load) in [(87, false), (105, false), (105, true)] {
        let (elapsed, upload_time) = write_over_slow_uplink(packet_ms, is_load).await;
        assert!(elapsed < 2 * upload_time, "{elapsed:?} for {upload_time:?}");
    }
}

/// An open bug: journal/bugs/shared-uplink-saves-no-batch.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no batch was saved within 60s")]
async fn a_batch_whose_upload_needs_over_half_of_the_timeout_is_saved() {
    // The upload takes 44 s.
    write_over_slow_uplink(220, false).await;
}

#[tokio::test(start_paused = true)]
async fn the_timeout_of_an_insert_covers_all_its_steps() {
    let mut config = build_genesis_config(4, 1);
    let prover_key = ProverKey::generate(config.geometry).unwrap();
    config.verifier_key = codec::encode(prover_key.verifier_key());
    let mut fixture = Fixture::start_network(config).await;
    let client = Client::new(fixture.open_connection(0), fixture.name.namespace).unwrap();
    let network = &mut fixture.network;
    (network.nodes.values()).for_each(|node| node.disk.set_full(true));
    network.lock_faults().isolated_nodes = network.nodes.keys().copied().collect();
    let (start, options) = (tokio::time::Instant::now(), StatementOptions::default());
    let timeout = options.timeout;
    let sql = "INSERT INTO rows VALUES (1, '2023-11-14', 'a new value')";
    let insert = tokio::spawn(async move { client.query(sql, &options).await.map(drop) });
    network.run_until(tokio::time::sleep(timeout / 2)).await;
    network.lock_faults().isolated_nodes.clear();
    let error = network.run_until(insert).await.unwrap().unwrap_err();
    // The batch expires 500 ms later, and the next block shows that.
    assert!(start.elapsed() < timeout + Duration::from_millis(1_600));
    assert!(error.message.contains("the disk is full"), "{error}");
    assert!(error.message.ends_with("no rows were saved"), "{error}");
}

/// Starts a load in which each row has a new dimension value, and cancels it after `duration`.
async fn interrupt_load(fixture: &mut Fixture, duration: Duration) -> Load {
    let connection = fixture.open_connection(0);
    let write_rows = async {
        let load = Load::start(&connection, &fixture.name, LoadOptions::default());
        let mut load = load.await.unwrap();
        let write_forever = async {
            for ids in (0..).step_by(1_000).map(|id| id..id + 1_000) {
                let mut rows = build_rows(ids.clone());
                rows.columns[2] = ids.map(|id| Value::Text(id.to_string())).collect();
                load.write_rows(rows).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        (tokio::time::timeout(duration, write_forever).await).unwrap_err();
        load
    };
    fixture.network.run_until(write_rows).await
}

/// Returns the entries of the dictionary that [`interrupt_load`] fills, in ascending order.
fn list_registered_ids(fixture: &Fixture) -> Vec<i128> {
    let state = &fixture.network.ledger.state;
    let values = state.list_dictionary_values(fixture.table, 2, 0);
    let mut ids = Vec::from_iter(values.map(|value| match value {
        Value::Text(text) => text.parse().unwrap(),
        _ => panic!("{value:?} is not a text"),
    }));
    ids.sort_unstable();
    ids
}

#[tokio::test(start_paused = true)]
async fn an_aborted_load_registers_only_the_values_of_its_saved_rows() {
    for duration_ms in [50, 450, 1_050, 1_650] {
        let mut fixture = Fixture::start().await;
        let mut load = interrupt_load(&mut fixture, Duration::from_millis(duration_ms)).await;
        let abort = async {
            load.abort(ClientError::unavailable("interrupted")).await;
            tokio::time::sleep(Duration::from_secs(5)).await;
        };
        fixture.network.run_until(abort).await;
        let (registered_ids, saved_ids) = (list_registered_ids(&fixture), fixture.read_ids());
        assert_eq!(registered_ids.len(), saved_ids.len(), "{duration_ms} ms");
        assert_eq!(registered_ids, saved_ids);
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_whose_rows_are_not_saved_stops_registering_values() {
    let mut fixture = Fixture::start().await;
    for node in fixture.network.nodes.values() {
        node.misbehavior.set_mode(Some(Misbehavior::Censor));
    }
    drop(interrupt_load(&mut fixture, Duration::from_secs(6)).await);
    assert_eq!(fixture.read_ids().len(), 0);
    assert_eq!(list_registered_ids(&fixture).len(), 4_096);
}

/// A known issue: a batch's values are registered before its rows are sent, and are never freed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "registered values have no row")]
async fn a_killed_load_leaves_no_value_without_a_row() {
    let mut fixture = Fixture::start().await;
    let (connection, name) = (fixture.open_connection(0), fixture.name.clone());
    let parts = vec![build_distinct_rows(0..1_000)];
    let task = tokio::spawn(async move { load_rows(&connection, &name, 0, parts).await });
    while list_registered_ids(&fixture).is_empty() {
        assert!(!task.is_finished(), "{:?}", task.await);
        fixture.network.advance_block().await;
    }
    task.abort();
    fixture
        .network
        .run_until(tokio::time::sleep(3 * TIMEOUT))
        .await;
    let unused_count = list_registered_ids(&fixture).len() - fixture.read_ids().len();
    assert!(
        unused_count == 0,
        "{unused_count} registered values have no row"
    );
}

/// Returns rows that each have their own dimension value.
fn build_distinct_rows(ids: Range<i128>) -> RowBatch {
    let mut rows = build_rows(ids.clone());
    rows.columns[2] = ids.map(|id| Value::Text(id.to_string())).collect();
    rows
}

/// Returns a writer that may register 5,242 values.
async fn start_with_limited_writer() -> (Fixture, Arc<Connection>) {
    let mut config = build_genesis_config(4, 1);
    config.parameters.dictionary_quota_percent = 2;
    let mut fixture = Fixture::start_network(config).await;
    let connection = fixture.open_connection(1);
    let grant = Operation::Grant {
        table: fixture.table,
        grantee: Grantee::Key(connection.identity()),
        grant: Grant::Insert,
    };
    (fixture.network.ledger)
        .execute_operation(&derive_user_key(0), grant)
        .unwrap();
    (fixture, connection)
}

async fn start_checked_load(
    connection: &Arc<Connection>,
    name: &TableName,
    id: u8,
    rows: &RowBatch,
) -> Load {
    let options = LoadOptions {
        id: Some(Digest([id; 32])),
        timeout: TIMEOUT,
        ..LoadOptions::default()
    };
    let mut load = Load::start(connection, name, options).await.unwrap();
    let values = DimensionValues::from_rows(&load.table().definition.schema, rows);
    load.check_dimensions(values).await.unwrap();
    load
}

#[tokio::test(start_paused = true)]
async fn of_concurrent_loads_above_a_dictionary_limit_the_refused_one_adds_no_value() {
    for (second_ids, expected_counts) in [(4_000..8_000, (1, 4_000)), (1_000..5_000, (2, 5_000))] {
        let (mut fixture, connection) = start_with_limited_writer().await;
        let load_ids = async |(id, ids)| {
            let rows = build_distinct_rows(ids);
            let mut load = start_checked_load(&connection, &fixture.name, id, &rows).await;
            load.write_rows(rows).await?;
            load.finish().await
        };
        let loads = join_all([(0, 0..4_000), (1, second_ids)].map(load_ids));
        let results = fixture.network.run_until(loads).await;
        let success_count = results.iter().flatten().count();
        assert_eq!(
            (success_count, list_registered_ids(&fixture).len()),
            expected_counts
        );
        for error in results.into_iter().filter_map(Result::err) {
            assert!(error.cause.message.contains("at most 5242"), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_keeps_its_dictionary_capacity_until_it_is_aborted_or_expires() {
    for is_aborted in [false, true] {
        let (mut fixture, connection) = start_with_limited_writer().await;
        let writer = fixture.open_writer(1).await.unwrap();
        let write_rows = async {
            let rows = build_distinct_rows(0..5_000);
            let mut load = start_checked_load(&connection, &fixture.name, 0, &rows).await;
            load.write_rows(build_distinct_rows(0..1_024))
                .await
                .unwrap();
            load.flush_batches().await.unwrap();
            let write_others = || writer.write_rows(build_distinct_rows(6_000..7_000));
            let error = write_others().await.unwrap_err();
            assert!(error.cause.message.contains("have reserved"), "{error}");
            match is_aborted {
                true => _ = load.abort(ClientError::unavailable("interrupted")).await,
                false => tokio::time::sleep(TIMEOUT).await,
            }
            let start = tokio::time::Instant::now();
            write_others().await.unwrap();
            assert!(start.elapsed() < TIMEOUT / 4);
        };
        fixture.network.run_until(write_rows).await;
        assert_eq!(list_registered_ids(&fixture).len(), 2_024);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_register_their_values_together() {
    let mut fixture = Fixture::start().await;
    let writer = fixture.open_writer(0).await.unwrap();
    let start_height = fixture.network.ledger.state.header().height;
    let writes = (0..100).map(|id| writer.write_atomically(build_distinct_rows(id..id + 1)));
    let results = fixture.network.run_until(join_all(writes)).await;
    assert!(results.iter().all(Result::is_ok));
    assert!(fixture.network.ledger.state.header().height < start_height + 20);
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_above_one_transaction_still_share_transactions() {
    let mut fixture = Fixture::start().await;
    let writer = fixture.open_writer(0).await.unwrap();
    let writes = (0..100).map(|x| writer.submit_rows(build_distinct_rows(250 * x..250 * (x + 1))));
    let results = fixture.network.run_until(join_all(writes)).await;
    assert!(results.iter().all(Result::is_ok));
    let totals = tallyhouse_ledger_types::StateReader::get_totals(&fixture.network.ledger.state);
    assert!(totals.outcome_count < 10, "{totals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_paused_load_does_not_block_a_write_of_the_same_values() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let writer = fixture.open_writer(1).await.unwrap();
    let write_rows = async {
        let rows = build_distinct_rows(0..5_000);
        let mut load = start_checked_load(&connection, &fixture.name, 0, &rows).await;
        load.write_rows(build_distinct_rows(0..1_024)).await?;
        load.flush_batches().await?;
        writer.write_rows(build_distinct_rows(4_000..5_000)).await
    };
    fixture.network.run_until(write_rows).await.unwrap();
}

/// Starts a load of `ids`, and sends the first 1,024 of them.
async fn start_paused_load(
    connection: &Arc<Connection>,
    name: &TableName,
    id: u8,
    ids: Range<i128>,
) -> Result<Load, WriteError> {
    let mut load =
        start_checked_load(connection, name, id, &build_distinct_rows(ids.clone())).await;
    load.write_rows(build_distinct_rows(ids.start..ids.start + 1_024))
        .await?;
    load.flush_batches().await?;
    Ok(load)
}

#[tokio::test(start_paused = true)]
async fn paused_loads_share_the_capacity_for_their_common_values() {
    for is_reversed in [false, true] {
        let (mut fixture, connection) = start_with_limited_writer().await;
        let run_loads = async {
            let mut loads = Vec::new();
            for (id, ids) in [(0, 0..4_800), (1, 1_500..5_242)] {
                let load = start_paused_load(&connection, &fixture.name, id, ids.clone()).await?;
                loads.push((load, ids.start + 1_024..ids.end));
            }
            loads.rotate_left(is_reversed.into());
            for (mut load, ids) in loads {
                load.write_rows(build_distinct_rows(ids)).await?;
                load.finish().await?;
            }
            Ok::<_, WriteError>(())
        };
        fixture.network.run_until(run_loads).await.unwrap();
        assert_eq!(list_registered_ids(&fixture), Vec::from_iter(0..5_242));
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_that_shares_too_few_values_with_a_paused_load_adds_none() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let run_loads = async {
        let _load = start_paused_load(&connection, &fixture.name, 0, 0..4_800).await;
        start_paused_load(&connection, &fixture.name, 1, 1_500..5_243).await
    };
    assert!(fixture.network.run_until(run_loads).await.is_err());
    assert_eq!(list_registered_ids(&fixture).len(), 1_024);
}

#[tokio::test(start_paused = true)]
async fn a_load_without_capacity_publishes_no_fingerprints() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let run_loads = async {
        let _load = start_paused_load(&connection, &fixture.name, 0, 0..5_000).await;
        let blocked_load = start_paused_load(&connection, &fixture.name, 1, 6_000..9_000);
        assert!(
            tokio::time::timeout(TIMEOUT / 4, blocked_load)
                .await
                .is_err()
        );
    };
    fixture.network.run_until(run_loads).await;
    let state = &fixture.network.ledger.state;
    assert_eq!(
        tallyhouse_ledger_types::StateReader::list_value_fingerprints(state, fixture.table).len(),
        1
    );
}

/// A known issue: a load of under a quarter of the free capacity publishes no fingerprints.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "have reserved the dictionary capacity")]
async fn a_small_paused_load_does_not_block_a_large_write_of_its_values() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let writer = fixture.open_writer(1).await.unwrap();
    let write_rows = async {
        let _load = start_paused_load(&connection, &fixture.name, 0, 0..1_300).await?;
        writer.write_rows(build_distinct_rows(0..5_242)).await
    };
    fixture.network.run_until(write_rows).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_missing_dictionary_of_a_dropped_table_is_not_a_forgery() {
    let mut fixture = Fixture::start().await;
    fixture.load_rows(0, vec![build_rows(0..10)]).await.unwrap();
    let header = HeaderChoice::AtHeight(fixture.network.ledger.state.header().height);
    let (connection, table) = (fixture.open_connection(0), fixture.table);
    let read_table = async {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        connection
            .execute_transaction(vec![Operation::DropTable { table }], deadline)
            .await
            .unwrap();
        connection.read_table(&fixture.name, header).await
    };
    let error = fixture.network.run_until(read_table).await.err().unwrap();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.contains("dictionary"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_load_keeps_shared_capacity_after_the_other_load_is_aborted() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let writer = fixture.open_writer(1).await.unwrap();
    let run_loads = async {
        let mut first = start_paused_load(&connection, &fixture.name, 0, 0..5_000).await?;
        let mut second = start_paused_load(&connection, &fixture.name, 1, 1_024..5_000).await?;
        first.abort(ClientError::unavailable("interrupted")).await;
        let result = writer.write_rows(build_distinct_rows(6_000..7_000)).await;
        assert!(result.unwrap_err().cause.message.contains("have reserved"));
        second.write_rows(build_distinct_rows(2_048..5_000)).await?;
        second.finish().await
    };
    fixture.network.run_until(run_loads).await.unwrap();
}

async fn send_rows(load: &mut Load, ids: Range<i128>) -> Result<(), WriteError> {
    load.write_rows(build_distinct_rows(ids)).await?;
    Ok(load.flush_batches().await?)
}

/// Returns a network whose state has room for the values `0..value_count` once, but not twice.
async fn start_with_limited_state(value_count: i128) -> Fixture {
    let mut fixture = Fixture::start().await;
    // Tables may take 30% of the budget. A value takes 70 bytes, and the first 16,384 take 128 more.
    let byte_count = 70 * value_count as u64 + 128 * value_count.min(16_384) as u64;
    let ledger = &mut fixture.network.ledger;
    report_budgets(ledger, [(byte_count * 10 / 3).div_ceil(1 << 20) + 1; 4]);
    fixture.network.advance_block().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn a_killed_load_near_the_state_limit_blocks_no_load_of_the_same_values() {
    let mut fixture = start_with_limited_state(5_000).await;
    let connection = fixture.open_connection(0);
    let run_loads = async {
        drop(start_paused_load(&connection, &fixture.name, 0, 0..5_000).await?);
        let mut load = start_paused_load(&connection, &fixture.name, 1, 0..5_000).await?;
        // A load that registers all of its values at once needs no reservation.
        send_rows(&mut load, 1_024..2_048).await?;
        load.write_rows(build_distinct_rows(2_048..5_000)).await?;
        load.finish().await
    };
    fixture.network.run_until(run_loads).await.unwrap();
    // A load that waits outlasts the limit, because the nodes' next heartbeats have a larger budget.
    let quotas = fixture.network.ledger.state.list_fullest_quotas();
    let is_half_full =
        |x: &Quota| x.kind == QuotaKind::TableMemoryBytes && x.compute_used_ratio() > 0.5;
    assert!(quotas.iter().any(is_half_full), "{quotas:?}");
}

#[tokio::test(start_paused = true)]
async fn a_load_near_the_state_limit_recounts_the_values_that_another_has_registered() {
    let mut fixture = start_with_limited_state(36_000).await;
    let connection = fixture.open_connection(0);
    let run_loads = async {
        let mut load = start_paused_load(&connection, &fixture.name, 0, 0..36_000).await?;
        let rows = build_distinct_rows(0..36_000);
        let mut other = start_checked_load(&connection, &fixture.name, 1, &rows).await;
        send_rows(&mut other, 2_048..36_000).await?;
        send_rows(&mut load, 1_024..2_048).await
    };
    fixture.network.run_until(run_loads).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn loads_with_stale_counts_finish_after_the_load_that_they_overlap() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let run_loads = async {
        let mut first = start_paused_load(&connection, &fixture.name, 0, 0..5_000).await?;
        // Sends a segment whose only new value is `own_id`.
        let send_own_value = async |load: &mut Load, own_id| {
            load.write_rows(build_distinct_rows(0..1_023)).await?;
            send_rows(load, own_id..own_id + 1).await
        };
        let mut others = Vec::new();
        for (id, own_id) in [(1, 6_000), (2, 7_000)] {
            let mut rows = build_distinct_rows(0..5_000);
            rows.columns[2][..3]
                .clone_from_slice(&build_distinct_rows(own_id..own_id + 3).columns[2]);
            let mut load = start_checked_load(&connection, &fixture.name, id, &rows).await;
            send_own_value(&mut load, own_id).await?;
            others.push((load, own_id));
        }
        send_rows(&mut first, 1_024..4_096).await?;
        for (load, own_id) in &mut others {
            send_own_value(load, *own_id + 1).await?;
        }
        send_rows(&mut first, 4_096..5_000).await?;
        first.finish().await?;
        for (load, own_id) in &mut others {
            send_own_value(load, *own_id + 2).await?;
        }
        Ok::<_, WriteError>(())
    };
    fixture.network.run_until(run_loads).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn loads_finish_their_last_batch_after_the_load_that_they_overlap_is_aborted() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let run_loads = async {
        let mut loads = Vec::new();
        for id in 0..4 {
            let ids = 1_024 * i128::from(id)..5_242;
            loads.push(start_paused_load(&connection, &fixture.name, id, ids).await?);
        }
        send_rows(&mut loads[0], 4_096..5_120).await?;
        loads
            .remove(0)
            .abort(ClientError::unavailable("interrupted"))
            .await;
        for mut load in loads {
            send_rows(&mut load, 5_120..5_130).await?;
        }
        Ok::<_, WriteError>(())
    };
    fixture.network.run_until(run_loads).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_paused_load_with_an_overlap_shares_its_other_values() {
    let (mut fixture, connection) = start_with_limited_writer().await;
    let writer = fixture.open_writer(1).await.unwrap();
    let write_rows = async {
        let _first = start_paused_load(&connection, &fixture.name, 0, 0..3_000).await?;
        let _second = start_paused_load(&connection, &fixture.name, 1, 1_024..5_242).await?;
        writer.write_rows(build_distinct_rows(3_000..3_100)).await?;
        start_paused_load(&connection, &fixture.name, 2, 3_100..5_242)
            .await
            .map(drop)
    };
    fixture.network.run_until(write_rows).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_repeated_write_takes_over_the_reservation_of_an_interrupted_one() {
    let mut config = build_genesis_config(4, 1);
    // Room for the values, but not for those of the second transaction twice.
    config.parameters.metadata_bytes_per_deposit_credit = 250_000 / config.parameters.table_deposit;
    let (mut fixture, rows) = (
        Fixture::start_network(config).await,
        build_distinct_rows(0..32_000),
    );
    let (writer, first_rows) = (fixture.open_writer(0).await.unwrap(), rows.clone());
    let task = tokio::spawn(async move { writer.write_rows(first_rows).await });
    while list_registered_ids(&fixture).is_empty() {
        assert!(!task.is_finished(), "{:?}", task.await);
        fixture.network.advance_block().await;
    }
    task.abort();
    let writer = fixture.open_writer(0).await.unwrap();
    drop(
        fixture
            .network
            .run_until(writer.submit_rows(rows))
            .await
            .unwrap(),
    );
}

#[tokio::test(start_paused = true)]
async fn writes_with_the_same_last_value_keep_separate_reservations() {
    let mut config = build_genesis_config(4, 1);
    // The capacity fits one write and the first transaction of the other.
    config.parameters.metadata_bytes_per_deposit_credit = 400_000 / config.parameters.table_deposit;
    let mut fixture = Fixture::start_network(config).await;
    let mut writes = Vec::new();
    for ids in [10_000..42_000, 50_000..82_000] {
        let (writer, mut rows) = (
            fixture.open_writer(0).await.unwrap(),
            build_distinct_rows(ids),
        );
        rows.columns[2][0] = Value::Text("99999".into());
        writes.push(async move { writer.submit_rows(rows).await.is_ok() });
    }
    let results = fixture.network.run_until(join_all(writes)).await;
    assert_eq!(list_registered_ids(&fixture).len(), 32_000);
    assert_ne!(results[0], results[1]);
}

#[tokio::test(start_paused = true)]
async fn a_wide_load_resumes_in_the_schema_that_it_started_with() {
    let mut fixture = Fixture::start().await;
    let (connection, name) = (fixture.open_connection(0), fixture.name.clone());
    fixture
        .load_rows(1, vec![build_rows(0..1_024)])
        .await
        .unwrap();
    let build_column = |index| Column::new(format!("c{index}"), DataType::BigInt, Role::Measure);
    let operations = vec![Operation::ChangeColumns {
        table: fixture.table,
        changes: (0..12).map(build_column).map(ColumnChange::Add).collect(),
    }];
    let run = async {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        connection
            .execute_transaction(operations, deadline)
            .await
            .unwrap();
        let history = LoadHistory::open(&connection, &name, TIMEOUT)
            .await
            .unwrap();
        let load_in_first_schema = async |id| {
            let id = Some(Digest([id; 32]));
            let mut load = history.start_load(
                0,
                LoadOptions {
                    id,
                    ..LoadOptions::default()
                },
            )?;
            load.write_rows(build_rows(0..1_100)).await?;
            load.finish().await
        };
        assert_eq!(
            load_in_first_schema(1).await.unwrap().skipped_row_count,
            1_024
        );
    };
    fixture.network.run_until(run).await;
    let head = fixture.network.ledger.state.get_table_head(fixture.table);
    assert_eq!(head.unwrap().row_count, 1_100);
}
