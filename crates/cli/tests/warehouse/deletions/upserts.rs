//! Tables with a primary key.

use futures::future::join_all;
use tallyhouse_client::{KeyedWriter, OnConflict, TableSnapshot, retry_until};
use tallyhouse_ledger_types::{LaneId, SessionId, UpsertInfo, build_session_id};
use tallyhouse_rpc::{
    Misbehavior,
    messages::ingest::{Batch, SubmitBatches},
};
use tallyhouse_storage::Mutation;
use tokio::time::Instant;

use super::{forgeries::change_value, *};

fn format_insert(id: i64, dwell: i64, clause: &str) -> String {
    format!(
        "INSERT INTO calls VALUES ({id}, '{}', timestamp '2024-01-01' + {id} * interval '864 seconds', {dwell}, '{}') {clause}",
        get_port(id),
        get_note(id)
    )
}

impl MutableFixture {
    /// Every node of the network is a candidate of every lane.
    pub(super) async fn start_with_key(options: &str) -> Self {
        let network = NetworkOptions {
            nodes_per_cluster: 1,
            ..NetworkOptions::default()
        };
        let this = Self::start(network, "").await;
        let definition = define_table("calls", &format!(", mutable = true{options}"));
        this.run_statements(&[
            "DROP TABLE calls",
            &definition.replacen("NOT NULL", "PRIMARY KEY", 1),
            &format!(
                "GRANT INSERT, UPDATE, DELETE ON calls TO '{}'",
                this.writer.connection().identity()
            ),
        ])
        .await;
        this
    }

    fn sign_again(&self, table: &TableSnapshot, mut batch: Batch) -> Batch {
        let session = self.writer.connection();
        batch.signature = Batch::sign_info(
            session.key(),
            session.genesis().network_id(),
            table.table.id,
            &batch.info,
        );
        batch
    }

    /// Returns the writer's batch of one row.
    fn sign_upsert(
        &self,
        table: &TableSnapshot,
        mutation: &Mutation,
        key_version: u64,
        replaced_count: u32,
    ) -> Batch {
        let mut batch = self.sign_mutation(table, WRITER, mutation, true);
        let info = &mut batch.info;
        info.session = SessionId::for_upserts(
            LaneId::Retraction(0),
            info.session.expires_at_ms,
            info.session.nonce,
        );
        (info.row_count, info.upsert) = (
            1,
            Some(UpsertInfo {
                progress: None,
                key_version,
                replaced_count,
            }),
        );
        self.sign_again(table, batch)
    }

    pub(super) fn replace_expected_rows(&mut self, rows: impl IntoIterator<Item = Row>) {
        for row in rows {
            self.rows
                .retain(|x| (x.id, x.writer) != (row.id, row.writer));
            self.rows.push(row);
        }
    }

    fn set_expected_dwell(&mut self, id: i64, dwell: i64) {
        self.replace_expected_rows([Row {
            dwell: Some(dwell),
            ..create_rows(id..id + 1, WRITER).remove(0)
        }]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_have_the_last_version_of_each_key_although_a_holder_hides_rows() {
    let mut this = MutableFixture::start_with_key("").await;
    this.run_statements(&[
        "CREATE MATERIALIZED VIEW totals AS SELECT port, count(*), count(dwell), sum(dwell), max(dwell) FROM calls GROUP BY 1",
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', arrived_at), count(*) FROM calls GROUP BY 1",
    ]).await;
    this.insert_rows(0..8_500, WRITER).await;
    this.insert_rows(8_000..8_700, OWNER).await;
    this.fixture.wait_for_generation_at(0).await;
    let table = this.fixture.read_table(&this.writer).await;
    assert_eq!(table.table.head.retraction_count, 0);

    let name = this.fixture.get_table_name();
    let writer = KeyedWriter::open(this.writer.connection(), &name, TIMEOUT)
        .await
        .unwrap();
    for (index, node) in (0..).zip(this.fixture.network.list_nodes()) {
        this.fixture.set_misbehavior(&[node], Misbehavior::HideRows);
        let mut rows = create_rows(7_900..8_600 + 100 * index, WRITER);
        rows.extend(rows.clone().into_iter().step_by(3).map(|x| Row {
            dwell: Some(index),
            port: "NEW",
            ..x
        }));
        writer
            .save_rows(build_batch(&rows), OnConflict::ReplaceChanged)
            .await
            .unwrap();
        this.replace_expected_rows(rows);
        // A new client has no key index, so the holders search for its key.
        let sql = format_insert(
            index,
            7,
            "ON CONFLICT (id) DO UPDATE SET dwell = excluded.dwell",
        );
        assert_eq!(
            run_mutation(&this.fixture.open_client("writer"), &sql).await,
            Ok(1)
        );
        this.set_expected_dwell(index, 7);
        this.fixture
            .network
            .set_faults(&[node], &Default::default())
            .unwrap();
    }

    // The open writer's index follows the statements of others.
    this.delete_rows(OWNER, "WHERE id BETWEEN 100 AND 199", |x| {
        (100..200).contains(&x.id)
    })
    .await;
    this.mutate_rows(
        OWNER,
        "UPDATE calls SET dwell = 5000 WHERE id BETWEEN 200 AND 249",
        |x| {
            (200..250).contains(&x.id).then_some(Some(Row {
                dwell: Some(5_000),
                ..x
            }))
        },
    )
    .await;
    let rows = create_rows(150..300, WRITER);
    let error = writer
        .save_rows(
            build_batch(&rows),
            OnConflict::SkipEqual(Default::default()),
        )
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("(id)=(200) already exists")
            && error.to_string().ends_with("no rows were saved"),
        "{error}"
    );
    let report = writer
        .save_rows(build_batch(&rows), OnConflict::ReplaceChanged)
        .await
        .unwrap();
    assert_eq!((report.row_count, report.skipped_row_count), (150, 50));
    this.replace_expected_rows(rows);
    this.compare_with_twin().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_processes_of_one_writer_lose_no_update_and_repeat_no_key() {
    let mut this = MutableFixture::start_with_key("").await;
    let clients = [(); 4].map(|()| this.fixture.open_client("writer"));
    let sql = format_insert(1, 1, "");
    let mut results = Vec::from_iter(
        join_all(clients.iter().map(|x| run_mutation(x, &sql)))
            .await
            .into_iter()
            .map(|x| x.map_err(|x| (x.sqlstate, x.has_unconfirmed_rows))),
    );
    results.sort();
    let violation = Err(("23505", false));
    assert_eq!(results, [Ok(1), violation, violation, violation]);

    let sql = format_insert(
        2,
        1,
        "ON CONFLICT (id) DO UPDATE SET dwell = calls.dwell + excluded.dwell",
    );
    join_all(clients.iter().map(async |client| {
        for _ in 0..3 {
            assert_eq!(run_mutation(client, &sql).await, Ok(1));
        }
    }))
    .await;
    this.set_expected_dwell(1, 1);
    this.set_expected_dwell(2, 12);
    this.insert_rows(1..2, OWNER).await;
    this.check_row_counts().await;
    let rows = query_lines(
        &this.fixture.owner,
        "SELECT id, dwell FROM calls ORDER BY 1, 2",
    )
    .await;
    assert_eq!(rows, ["1,-63", "1,1", "2,12"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn candidates_sign_one_upsert_for_each_key_version() {
    let mut this = MutableFixture::start_with_key("").await;
    this.insert_rows(0..10, OWNER).await;
    this.insert_rows(0..10, WRITER).await;
    let table = this.fixture.read_table(&this.writer).await;
    let found = this
        .find_rows(&this.writer, LaneId::Revision(0), 5)
        .await
        .unwrap();
    let update = Mutation {
        revisions: Some(found.parts[0].rows.clone()),
        ..found
    };
    let insertion = Mutation {
        parts: Vec::new(),
        ..update.clone()
    };
    // The owner has the first code of the writer column.
    let foreign = Mutation {
        revisions: Some(change_value(&table, &update, 5, 1)),
        ..insertion.clone()
    };
    let session = this.writer.connection();
    let sign_upsert = |mutation, key_version, replaced_count| {
        this.sign_upsert(&table, mutation, key_version, replaced_count)
    };
    for (batch, message) in [
        (sign_upsert(&insertion, 0, 0), "key version 0"),
        (sign_upsert(&insertion, 2, 0), "key version 2"),
        (sign_upsert(&insertion, 1, 1), "retracts 0 rows"),
        (sign_upsert(&update, 1, 0), "retracts 1 rows"),
        (sign_upsert(&update, 1, 2), "replaced_count"),
        (sign_upsert(&foreign, 1, 0), "another value than its writer"),
    ] {
        this.assert_batch_refused(&table, batch, message).await;
    }
    let batches = [(); 2].map(|()| sign_upsert(&insertion, 1, 0));
    this.assert_chunk_refused(batches.into(), "key version 1")
        .await;

    let mut batch = sign_upsert(&insertion, 1, 0);
    batch.info.session = build_session_id(LaneId::Late, batch.info.session.expires_at_ms, [0; 16]);
    for upsert in [batch.info.upsert, None] {
        batch.info.upsert = upsert;
        let request = SubmitBatches {
            table: table.table.id,
            lane: LaneId::Late,
            min_height: table.header().height,
            batches: vec![this.sign_again(&table, batch.clone())],
        };
        let node = this.fixture.network.list_nodes()[0];
        let submit = || async { Ok(session.pool().call(node, &request, TIMEOUT).await?) };
        let error = retry_until(Instant::now() + TIMEOUT, submit)
            .await
            .unwrap_err();
        assert!(error.message.contains("an upsert"), "{error}");
    }

    this.run_statements(&[&format!(
        "REVOKE UPDATE, DELETE ON calls FROM '{}'",
        session.identity()
    )])
    .await;
    this.assert_chunk_refused(vec![sign_upsert(&update, 1, 1)], "no UPDATE grant")
        .await;
    for (id, expected) in [(5, 0), (10, 1)] {
        let sql = format_insert(id, 1, "ON CONFLICT DO NOTHING");
        assert_eq!(run_mutation(&this.writer, &sql).await, Ok(expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shorter_retention_needs_consent_and_frees_expired_keys() {
    let base_day = Clock::default().now_ms() / MILLISECONDS_PER_DAY + 1;
    let format_option =
        |expired_days| format!("retention_days = {}", base_day - FIRST_DAY - expired_days);
    let mut this = MutableFixture::start_with_key(&format!(", {}", format_option(0))).await;
    this.set_day(base_day);
    this.insert_rows(0..600, WRITER).await;
    let shorten = format!("ALTER TABLE calls SET ({})", format_option(2));
    let error = run_sql(&this.fixture.owner, &shorten).await.unwrap_err();
    assert!(error.message.contains("must first CONSENT"), "{error}");
    run_sql(
        &this.writer,
        &format!("ALTER TABLE calls CONSENT TO ({})", format_option(2)),
    )
    .await
    .unwrap();
    this.check_row_counts().await;
    this.run_statements(&[&shorten]).await;
    let sql = "INSERT INTO calls (id, arrived_at) VALUES (199, '2024-02-01'), (200, '2024-02-01') ON CONFLICT DO NOTHING";
    assert_eq!(run_mutation(&this.writer, sql).await, Ok(1));
    this.rows.retain(|x| x.id >= 199);
    this.check_row_counts().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upsert_that_changes_nothing_voids_an_unconfirmed_one() {
    let mut this = MutableFixture::start_with_key("").await;
    this.insert_rows(0..10, WRITER).await;
    let table = this.fixture.read_table(&this.writer).await;
    let found = this.find_rows(&this.writer, LaneId::Revision(0), 5).await;
    let mut update = found.unwrap();
    update.revisions = Some(change_value(&table, &update, 3, 9));
    let name = this.fixture.get_table_name();
    let writer = KeyedWriter::open(this.writer.connection(), &name, TIMEOUT);
    let writer = writer.await.unwrap();

    let write = writer.save_rows(build_batch(&this.rows), OnConflict::ReplaceChanged);
    assert_eq!(write.await.unwrap().skipped_row_count, 10);
    this.fixture.read_table(&this.writer).await;
    let late_batch = this.sign_upsert(&table, &update, 1, 1);
    this.assert_chunk_refused(vec![late_batch], "key version 1")
        .await;

    let sql = format_insert(7, 1, "ON CONFLICT (id) DO UPDATE SET dwell = 1 WHERE false");
    assert_eq!(run_mutation(&this.writer, &sql).await, Ok(0));
    let late_batch = this.sign_upsert(&table, &update, 2, 1);
    this.assert_chunk_refused(vec![late_batch], "key version 2")
        .await;
    this.compare_with_twin().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consent_ends_with_a_new_key_or_a_longer_retention() {
    let this = MutableFixture::start_with_key(", retention_days = 30000").await;
    let (owner, writer) = (&this.fixture.owner, &this.writer);
    let consent = "ALTER TABLE calls CONSENT TO (retention_days = 20000)";
    let shorten = "ALTER TABLE calls SET (retention_days = 20000)";
    run_sql(writer, &format_insert(1, 1, "")).await.unwrap();
    for (client, statement) in [
        (writer, format_insert(2, 1, "").as_str()),
        (owner, "ALTER TABLE calls SET (retention_days = 30001)"),
    ] {
        run_sql(writer, consent).await.unwrap();
        run_sql(client, statement).await.unwrap();
        let error = run_sql(owner, shorten).await.unwrap_err();
        assert!(error.message.contains("must first CONSENT"), "{error}");
    }
    let upsert = format_insert(2, 1, "ON CONFLICT (id) DO UPDATE SET dwell = 5");
    for statement in [consent, &upsert] {
        run_sql(writer, statement).await.unwrap();
    }
    run_sql(owner, shorten).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_retention_keeps_older_new_rows_and_revives_none() {
    let base_day = Clock::default().now_ms() / MILLISECONDS_PER_DAY + 1;
    let format_option =
        |expired_days| format!("retention_days = {}", base_day - FIRST_DAY - expired_days);
    let format_change = |days| format!("ALTER TABLE calls SET ({})", format_option(days));
    let mut this = MutableFixture::start_with_key(&format!(", {}", format_option(6))).await;
    this.set_day(base_day);
    let name = this.fixture.get_table_name();
    let writer = KeyedWriter::open(this.writer.connection(), &name, TIMEOUT);
    let writer = writer.await.unwrap();
    let save_rows = async |ids: Range<i64>, on_conflict| {
        let write = writer.save_rows(build_batch(&create_rows(ids, WRITER)), on_conflict);
        write.await.unwrap().expired_row_count
    };
    // A day has 100 rows.
    assert_eq!(save_rows(0..1_000, OnConflict::Fail).await, 600);
    this.run_statements(&[&format_change(4)]).await;
    this.fixture.read_table(&this.writer).await;
    assert_eq!(save_rows(350..550, OnConflict::Fail).await, 50);
    this.run_statements(&[&format_change(3), &format_change(1)])
        .await;
    this.fixture.read_table(&this.writer).await;
    assert_eq!(save_rows(100..200, OnConflict::Fail).await, 0);
    assert_eq!(save_rows(520..650, OnConflict::Replace).await, 0);
    this.rows = [100..200, 400..1_000]
        .map(|ids| create_rows(ids, WRITER))
        .concat();

    // One batch retracts rows of three cohorts.
    let sql = "UPDATE calls SET dwell = 7 WHERE id % 10 = 0";
    let set_dwell = |x: Row| {
        let dwell = Some(7);
        (x.id % 10 == 0).then_some(Some(Row { dwell, ..x }))
    };
    this.mutate_rows(OWNER, sql, set_dwell).await;
    this.delete_rows(WRITER, "WHERE id % 7 = 0", |x| x.id % 7 == 0)
        .await;
    this.compare_with_twin().await;

    this.set_day(base_day + 6);
    this.rows.retain(|x| x.id >= 700);
    this.delete_rows(WRITER, "WHERE id % 9 = 0", |x| x.id % 9 == 0)
        .await;
    this.compare_with_twin().await;
    assert_eq!(save_rows(690..701, OnConflict::Fail).await, 10);

    // The notice counts the computed rows, and not those of `VALUES`.
    for (time, assignment, expected) in [
        ("2000-01-01", "dwell = 1", None),
        ("2024-02-01", "arrived_at = '2000-01-01'", Some("1 of")),
    ] {
        let sql = format!(
            "INSERT INTO calls (id, arrived_at) VALUES (802, '{time}') ON CONFLICT (id) DO UPDATE SET {assignment}"
        );
        let options = StatementOptions {
            timeout: TIMEOUT,
            ..StatementOptions::default()
        };
        let Ok(Response::Command { notice, .. }) = this.writer.execute(&sql, &options).await else {
            panic!("{sql} failed");
        };
        assert_eq!(notice.as_ref().map(|x| &x[..4]), expected, "{sql}");
    }
}
