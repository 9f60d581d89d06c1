//! A table of unique row ids on a simulated network, and the checks of its stored rows.

use std::{ops::Range, sync::Arc, time::Duration};

use tallyhouse_ingest::testing::TestNetwork;
use tallyhouse_ledger::{
    State,
    testing::{build_genesis_config, derive_user_key},
};
use tallyhouse_ledger_types::{
    BatchInfo, BatchPreconditions, GenesisConfig, Lane, LaneId, SegmentId, SessionId, StateReader,
    TableId, Unit,
};
use tallyhouse_primitives::{IntVector, NodeId, SigningKey};
use tallyhouse_rpc::{
    RpcError,
    messages::{
        health::{GetStorageHealth, StorageHealth},
        ingest::{Batch, SubmitBatches, build_session_id},
    },
};
use tallyhouse_schema::{Column, DataType, EncodedRows, Role, TableSchema};
use tallyhouse_storage::pack_rows;

pub const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Fixture {
    pub network: TestNetwork,
    pub table: TableId,
}

/// One writer's session.
pub struct Writer {
    pub key: SigningKey,
    pub lane: LaneId,
    pub session: SessionId,
}

/// Runs `test` on a runtime with simulated time.
pub fn run_simulated<T>(test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(test)
}

impl Writer {
    pub fn new(user: u32, lane: LaneId, nonce: u8) -> Self {
        let session = build_session_id(lane, SessionId::NEVER_EXPIRES, [nonce; 16]);
        Self {
            key: derive_user_key(user),
            lane,
            session,
        }
    }
}

impl Fixture {
    /// User 0 owns the table. Runs have two segments, so full segments soon migrate.
    pub async fn start(
        cluster_count: u16,
        nodes_per_cluster: u16,
        max_faulty: u16,
        seed: u64,
    ) -> Self {
        let mut config = build_genesis_config(cluster_count, nodes_per_cluster);
        config.max_faulty_clusters = max_faulty;
        config.parameters.run_length = 2;
        Self::from_config(config, seed).await
    }

    pub async fn from_config(config: GenesisConfig, seed: u64) -> Self {
        let mut network = TestNetwork::start(config, seed);
        network.is_certifying = false;
        let column = Column {
            is_nullable: false,
            ..Column::new("id", DataType::Integer, Role::Identifier)
        };
        let schema = TableSchema::new(vec![column]).unwrap();
        let table = network
            .ledger
            .create_table(&derive_user_key(0), "rows", schema);
        network.advance_block().await;
        Self { network, table }
    }

    pub fn get_state(&self) -> &State {
        &self.network.ledger.state
    }

    pub fn get_lane(&self, lane: LaneId) -> Lane {
        self.get_state().get_lane(self.table, lane).unwrap()
    }

    pub fn count_saved_batches(&self, writer: &Writer) -> usize {
        let mark = self
            .get_state()
            .get_session(self.table, writer.key.identity(), writer.session);
        mark.map_or(0, |mark| mark.next_sequence as usize)
    }

    pub fn sign_batch(&self, writer: &Writer, sequence: usize, ids: Range<i64>) -> Batch {
        self.sign_rows(writer, sequence, ids.collect())
    }

    pub fn sign_rows(&self, writer: &Writer, sequence: usize, ids: Vec<i64>) -> Batch {
        let (row_count, vectors) = (ids.len(), vec![IntVector::I64(ids)]);
        let rows = EncodedRows {
            row_count,
            vectors,
            long_texts: Default::default(),
        };
        self.sign_encoded_rows(writer, sequence, &rows)
    }

    pub fn sign_encoded_rows(&self, writer: &Writer, sequence: usize, rows: &EncodedRows) -> Batch {
        self.sign_packed_rows(writer, sequence, pack_rows(rows), rows.row_count)
    }

    pub fn sign_packed_rows(
        &self,
        writer: &Writer,
        sequence: usize,
        rows: bytes::Bytes,
        row_count: usize,
    ) -> Batch {
        let table = self.get_state().get_table(self.table);
        let info = BatchInfo {
            feed: None,
            upsert: None,
            writer: writer.key.identity(),
            session: writer.session,
            sequence: sequence as u64,
            preconditions: BatchPreconditions {
                schema_version: table.map_or(0, |table| table.definition.get_schema_version()),
                expires_at_ms: None,
            },
            fence_count: 0,
            content_digest: Batch::compute_content_digest(&[0; 32], &rows),
            row_count: row_count as u32,
        };
        let signature = Batch::sign_info(
            &writer.key,
            self.network.genesis().network_id(),
            self.table,
            &info,
        );
        Batch {
            info,
            salt: [0; 32],
            rows,
            signature,
        }
    }

    pub fn submit_batches(
        &self,
        node: NodeId,
        lane: LaneId,
        batches: &[Batch],
    ) -> impl Future<Output = Result<(), RpcError>> + use<> {
        let min_height = self.get_state().header().height;
        let request = SubmitBatches {
            table: self.table,
            lane,
            min_height,
            batches: batches.to_vec(),
        };
        let pool = self.network.create_pool(None);
        async move { pool.call(node, &request, CALL_TIMEOUT).await }
    }

    /// Finalizes blocks until `is_done`, and returns the time that it took.
    pub async fn wait_until(
        &mut self,
        timeout: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Duration {
        let start = tokio::time::Instant::now();
        while !is_done(self) {
            assert!(
                start.elapsed() < timeout,
                "the condition is false after {timeout:?}"
            );
            self.network.advance_block().await;
        }
        start.elapsed()
    }

    /// Sends one batch to every candidate, and returns the time until it is saved.
    pub async fn save_batch(&mut self, writer: &Writer, ids: Range<i64>) -> Duration {
        let sequence = self.count_saved_batches(writer);
        let batch = [self.sign_batch(writer, sequence, ids)];
        for candidate in self.get_lane(writer.lane).candidates {
            tokio::spawn(self.submit_batches(candidate, writer.lane, &batch));
        }
        self.wait_until(Duration::from_secs(60), |fixture| {
            fixture.count_saved_batches(writer) > sequence
        })
        .await
    }

    pub async fn wait_for_seconds(&mut self, seconds: u64) {
        self.network
            .run_until(tokio::time::sleep(Duration::from_secs(seconds)))
            .await;
    }

    pub async fn get_health(&self, node: NodeId) -> StorageHealth {
        let pool = self.network.create_pool(None);
        pool.call(node, &GetStorageHealth, CALL_TIMEOUT)
            .await
            .unwrap()
    }

    pub fn list_units(&self) -> Vec<(SegmentId, Arc<Unit>)> {
        let segments = self.get_state().list_segments(self.table);
        let list = |(segment, _)| {
            self.get_state()
                .list_segment_units(segment)
                .into_iter()
                .map(move |unit| (segment, unit))
        };
        segments.flat_map(list).collect()
    }

    /// Returns the listed holders of `segment` that store `unit`.
    pub fn list_copies(&self, segment: SegmentId, unit: &Unit) -> Vec<NodeId> {
        let holders = self
            .get_state()
            .get_holders(segment)
            .unwrap()
            .nodes
            .iter()
            .copied();
        holders
            .filter(|holder| {
                self.network.nodes[holder]
                    .store
                    .has_synced_unit(unit.content)
            })
            .collect()
    }

    /// Returns whether every segment has `f + 2` holders with complete copies in its replica set.
    pub fn is_repaired(&self) -> bool {
        self.list_units().iter().all(|(segment, unit)| {
            let replica_set = self.get_state().list_replica_set(*segment).unwrap();
            let is_intact = |node: &NodeId| {
                replica_set.contains(node)
                    && self.network.nodes[node]
                        .store
                        .audit_unit(unit.content)
                        .is_ok()
            };
            let copies = self.list_copies(*segment, unit);
            copies.len() >= self.get_state().membership().append_quorum()
                && copies.into_iter().filter(is_intact).count()
                    >= self.get_state().membership().append_quorum()
        })
    }

    /// Reads the ids of all saved rows from their holders, in ascending order.
    pub fn read_ids(&self) -> Vec<i64> {
        let mut ids = Vec::new();
        for (segment, unit) in self.list_units() {
            let stores = self
                .list_copies(segment, &unit)
                .into_iter()
                .map(|node| &self.network.nodes[&node].store);
            let values = stores
                .filter_map(|store| store.open_unit(unit.content).ok()?.read_vector(0).ok())
                .next();
            for (_, run) in values.expect("a holder has the unit").iter_runs() {
                ids.extend(run.iter().map(|id| id.as_i64()));
            }
        }
        ids.sort_unstable();
        ids
    }
}
