//! Writes that have read their rows before a rewrite.

use std::{path::Path, time::Duration};

use tallyhouse_ingest::testing::TestNetwork;
use tallyhouse_ledger::testing::derive_user_key;
use tallyhouse_ledger_types::{Operation, TableName};
use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::messages::state::HeaderChoice;
use tallyhouse_schema::{Column, DataType, Role, TableSchema};

use super::*;
use crate::{
    KeyedWriter, OnConflict, RowFilter, build_segment_queries, list_segments,
    test_network::start_network,
};

const TIMEOUT: Duration = Duration::from_secs(60);

struct KeyedTable {
    connection: Arc<Connection>,
    name: TableName,
}

impl KeyedTable {
    fn build_row(&self, key: i128) -> Vec<Value> {
        let writer = self.connection.identity().to_string();
        vec![Value::Integer(key), Value::Text(writer)]
    }

    async fn read_table(&self) -> Arc<TableSnapshot> {
        let header = (self.connection).choose_current_header(false, Instant::now() + TIMEOUT);
        let table = self.connection.read_table(&self.name, header.await);
        table.await.unwrap().into()
    }

    /// Selects the only stored row with `key`, to delete it or to save it again.
    async fn select_row(&self, key: i128) -> SelectedRows {
        let (connection, table) = (&self.connection, self.read_table().await);
        let header = HeaderChoice::AtHeight(table.header().height);
        let queries = build_segment_queries(&table.table, connection.identity());
        let read = connection.read_state(header, queries, |x| list_segments(x, &table.table));
        let read = read.await.unwrap();
        let points = StepFunction::from_points(0, [(key.into(), 1)]);
        let filter = RowFilter::new(table.clone(), Expr::Value(0).apply_step(points));
        let mut parts = Vec::new();
        for segment in &read.value {
            parts.extend(filter.fetch_segment(connection, segment, 1).await.unwrap());
        }
        SelectedRows {
            values: [(parts[0].ids[0], self.build_row(key))].into(),
            table,
            evidence: read.evidence,
            parts,
        }
    }

    async fn save_rows(&self, rows: SelectedRows, is_update: bool) -> Result<(), ClientError> {
        let (deadline, saved_ids) = (Instant::now() + TIMEOUT, &mut RowIds::default());
        save_mutation(&self.connection, rows, is_update, deadline, saved_ids).await
    }

    async fn run_vacuum(&self) {
        let table = self.read_table().await.table.id;
        let operations = vec![Operation::Vacuum { table }];
        let request = (self.connection).execute_transaction(operations, Instant::now() + TIMEOUT);
        request.await.unwrap();
        while self.read_table().await.table.head.retraction_count > 0 {}
    }
}

async fn start_keyed_table(state_directory: &Path) -> (TestNetwork, KeyedTable) {
    let (mut network, connection, mut name) = start_network(state_directory).await;
    name.name = "keys".into();
    let columns = vec![
        Column {
            is_key: true,
            is_nullable: false,
            ..Column::new("key", DataType::Integer, Role::Identifier)
        },
        Column {
            holds_writer: true,
            ..Column::new(
                "firm",
                DataType::Varchar { max_length: None },
                Role::Dimension,
            )
        },
    ];
    let operation = Operation::CreateMutableTable {
        name: name.name.clone(),
        replication: Default::default(),
        schema: TableSchema::new(columns).unwrap(),
    };
    (network
        .ledger
        .execute_operation(&derive_user_key(0), operation))
    .unwrap();
    (network, KeyedTable { connection, name })
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_voids_an_update_and_renews_the_key_index() {
    let directory = tempfile::tempdir().unwrap();
    let (mut network, table) = start_keyed_table(directory.path()).await;
    let run_writes = async {
        let writer = KeyedWriter::open(&table.connection, &table.name, TIMEOUT);
        let writer = writer.await.unwrap();
        let insert_keys = async |keys: &[i128]| {
            let rows = RowBatch::from_rows(2, keys.iter().map(|key| table.build_row(*key)));
            writer.save_rows(rows, OnConflict::Fail).await
        };
        // The second batch reads the first into the index.
        insert_keys(&[1, 2]).await.unwrap();
        insert_keys(&[3]).await.unwrap();
        let (conflicting, outdated) = (table.select_row(1).await, table.select_row(2).await);
        table
            .save_rows(table.select_row(1).await, false)
            .await
            .unwrap();
        let error = table.save_rows(conflicting, true).await.unwrap_err();
        assert!(error.cause == Some(ErrorCause::RowRetracted) && error.has_unconfirmed_rows);

        table.run_vacuum().await;
        let error = table.save_rows(outdated, true).await.unwrap_err();
        assert!(error.cause == Some(ErrorCause::RowRetracted) && !error.has_unconfirmed_rows);
        insert_keys(&[1]).await.unwrap();
        assert_eq!(insert_keys(&[2]).await.unwrap_err().cause.sqlstate, "23505");
        table
            .save_rows(table.select_row(2).await, true)
            .await
            .unwrap();
        assert_eq!(table.read_table().await.table.head.row_count, 3);
    };
    network.run_until(run_writes).await;
}

#[tokio::test(start_paused = true)]
async fn a_resumed_load_restores_no_compacted_row() {
    let directory = tempfile::tempdir().unwrap();
    let (mut network, table) = start_keyed_table(directory.path()).await;
    let run_writes = async {
        let (id, rows) = (Digest([1; 32]), [1, 2].map(|key| table.build_row(key)));
        let open_load =
            || KeyedWriter::open_load(&table.connection, &table.name, TIMEOUT, Some(id));
        let (rows, first_run) = (RowBatch::from_rows(2, rows), open_load().await.unwrap());
        let first_rows =
            first_run.save_input_rows(rows.copy_rows(0..1), 0, OnConflict::SkipEqual(id));
        first_rows.await.unwrap();
        table
            .save_rows(table.select_row(1).await, false)
            .await
            .unwrap();
        table.run_vacuum().await;
        let second_run = open_load().await.unwrap();
        let report = second_run.save_input_rows(rows, 0, OnConflict::SkipEqual(id));
        assert_eq!(report.await.unwrap().skipped_row_count, 1);
        assert_eq!(table.read_table().await.table.head.row_count, 1);
    };
    network.run_until(run_writes).await;
}

#[tokio::test(start_paused = true)]
async fn the_key_index_follows_deletions_before_during_and_after_rewrites() {
    let directory = tempfile::tempdir().unwrap();
    let (mut network, table) = start_keyed_table(directory.path()).await;
    let table_id = network.ledger.state.find_table(&table.name).unwrap().id;
    let writer = KeyedWriter::open(&table.connection, &table.name, TIMEOUT);
    let writer = network.run_until(writer).await.unwrap();
    let insert_keys = async |keys: &[i128]| {
        let rows = RowBatch::from_rows(2, keys.iter().map(|key| table.build_row(*key)));
        writer.save_rows(rows, OnConflict::Fail).await
    };
    let delete_key = async |key| {
        let rows = table.select_row(key).await;
        table.save_rows(rows, false).await.unwrap();
    };
    let write_before = async {
        insert_keys(&[1, 2, 3, 4]).await.unwrap();
        delete_key(1).await;
        insert_keys(&[5]).await.unwrap();
    };
    network.run_until(write_before).await;
    let operation = Operation::Vacuum { table: table_id };
    (network
        .ledger
        .execute_operation(&derive_user_key(0), operation))
    .unwrap();
    network.is_deferring_rewrites = true;
    // This retraction follows the pass's start, so the pass moves a row that the index knows as deleted.
    let write_during = async {
        delete_key(2).await;
        insert_keys(&[6]).await.unwrap();
    };
    network.run_until(write_during).await;
    network.is_deferring_rewrites = false;
    let write_after = async {
        while table.read_table().await.table.head.retraction_count > 1 {}
        insert_keys(&[1, 2]).await.unwrap();
        // The index never reads this retraction, and reads the last insertion only once it has moved.
        delete_key(3).await;
        table.run_vacuum().await;
        insert_keys(&[3]).await.unwrap();
        for key in 1..=6 {
            let error = insert_keys(&[key]).await.unwrap_err();
            assert_eq!(error.cause.sqlstate, "23505", "{key}");
        }
    };
    network.run_until(write_after).await;
}

#[tokio::test(start_paused = true)]
async fn a_lease_keeps_rows_from_moving() {
    let directory = tempfile::tempdir().unwrap();
    let (mut network, table) = start_keyed_table(directory.path()).await;
    let (connection, attempt_time) = (&table.connection, Duration::from_secs(5));
    let delete_row = async {
        let writer = KeyedWriter::open(connection, &table.name, TIMEOUT)
            .await
            .unwrap();
        let rows = RowBatch::from_rows(2, [1, 2].map(|key| table.build_row(key)));
        writer.save_rows(rows, OnConflict::Fail).await.unwrap();
        table
            .save_rows(table.select_row(1).await, false)
            .await
            .unwrap();
        table.read_table().await.table.id
    };
    let id = network.run_until(delete_row).await;
    network.is_deferring_rewrites = true;
    (network
        .ledger
        .execute_operation(&derive_user_key(0), Operation::Vacuum { table: id }))
    .unwrap();
    let mut lease = crate::LeaseHolder::new(id, crate::LeaseScope::OwnKey);
    let acquisition = lease.acquire(connection, attempt_time, Instant::now() + TIMEOUT);
    network.run_until(acquisition).await.unwrap();
    network.is_deferring_rewrites = false;
    for is_moved in [false, true] {
        network
            .run_until(tokio::time::sleep(2 * attempt_time))
            .await;
        let head = network.ledger.state.get_table_head(id).unwrap();
        assert_eq!(head.rewrites.rewrite_count > 0, is_moved);
    }
}
