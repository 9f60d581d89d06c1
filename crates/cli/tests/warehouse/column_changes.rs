//! `ALTER TABLE` under a writer with the first schema, with views, generations and audits.

use futures::stream;
use tallyhouse_client::{FeedRecords, TableWriter};
use tallyhouse_deploy::NetworkOptions;
use tallyhouse_file_formats::{ReadOptions, Source};
use tallyhouse_loader::{FeedInput, Loader};
use tallyhouse_schema::{RowBatch, Value};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{fixture::*, generations::wait_until};

impl Fixture {
    async fn run_statements(&self, statements: &[&str]) {
        for statement in statements {
            run_sql(&self.owner, statement).await.expect(statement);
        }
    }

    async fn wait_for_merged_segments(&self, view: &str, segment_count: u32) {
        let table = self.read_table(&self.owner).await.table.id;
        wait_until(view, async || {
            let views = (self.owner).read_view_progress(table, Instant::now() + TIMEOUT);
            (views.await.unwrap().iter().filter(|x| x.name == view))
                .flat_map(|x| &x.generations)
                .any(|x| x.id.segments.count_segments() == segment_count)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn views_audits_and_earlier_writers_outlive_column_changes() {
    let fixture = Fixture::start_network(NetworkOptions {
        nodes_per_cluster: 1,
        ..NetworkOptions::default()
    })
    .await;
    let (owner, name) = (&fixture.owner, fixture.get_table_name());
    let totals = "SELECT port, count(*), sum(dwell) FROM calls GROUP BY 1";
    fixture
        .run_statements(&[&format!("CREATE MATERIALIZED VIEW totals AS {totals}")])
        .await;
    fixture.grant_aggregate("min_group_size = 10").await;
    let old_writer = TableWriter::open(owner.connection(), &name, TIMEOUT)
        .await
        .unwrap();
    old_writer.write_rows(build_rows(0..8_500)).await.unwrap();
    fixture.wait_for_merged_segments("totals", 8).await;
    let earlier = run_sql(&fixture.buyer, totals).await.unwrap();

    let pending = old_writer
        .submit_rows(build_rows(8_500..9_000))
        .await
        .unwrap();
    fixture.run_statements(&[
        "ALTER TABLE calls ADD teu INTEGER WITH (measures = 'teu'), ADD COLUMN line VARCHAR WITH (dimensions = 'line')",
        "CREATE MATERIALIZED VIEW lines AS SELECT line, sum(teu), count(teu) FROM calls GROUP BY 1",
        "CREATE INDEX by_line ON calls (line) WITH (merged = true)",
    ]).await;
    pending.wait_for_receipts().await.unwrap();
    let mut rows = build_rows(9_000..13_000);
    rows.columns.push(vec![Value::Integer(2); 4_000]);
    rows.columns.push(vec![Value::Text("north".into()); 4_000]);
    let new_writer = TableWriter::open(owner.connection(), &name, TIMEOUT)
        .await
        .unwrap();
    new_writer.write_rows(rows).await.unwrap();
    fixture
        .run_statements(&[
            "ALTER TABLE calls DROP COLUMN id, ADD COLUMN id DATE",
            "ALTER TABLE calls RENAME note TO remark",
        ])
        .await;
    old_writer
        .write_rows(build_rows(13_000..18_500))
        .await
        .unwrap();
    for view in ["totals", "lines", "by_line"] {
        fixture.wait_for_merged_segments(view, 16).await;
    }
    fixture
        .run_statements(&[
            "AUDIT VIEW totals",
            "AUDIT VIEW lines",
            "AUDIT INDEX by_line",
        ])
        .await;

    let expected = PORTS.map(|port| {
        let ids = (0..18_500).filter(|id| get_port(*id) == port);
        format!(
            "{port},{},{}",
            ids.clone().count(),
            ids.filter_map(get_dwell).sum::<i64>()
        )
    });
    assert_eq!(
        query_lines(&fixture.buyer, &format!("{totals} ORDER BY 1")).await,
        expected
    );
    for (sql, expected) in [
        (
            "line, sum(teu), count(*) FROM calls GROUP BY 1 ORDER BY 1",
            "north,8000,4000 NULL,NULL,14500",
        ),
        // The sums of `totals` have the same vector indexes as `teu`.
        (
            "port, sum(teu) FROM calls GROUP BY 1 ORDER BY 1",
            "AAA,2668 BBB,2666 CCC,2666 ZZZ,NULL",
        ),
        (
            "count(*), max(teu) FROM calls WHERE line = 'north' AND port = 'AAA'",
            "1334,2",
        ),
        (
            "count(id), count(DISTINCT remark) FROM calls WHERE line IS NULL",
            "0,5",
        ),
        (
            "* FROM calls WHERE port = 'ZZZ'",
            &format!(
                "ZZZ,2024-01-01 04:04:48,529,{},NULL,NULL,NULL",
                get_note(17)
            ),
        ),
    ] {
        assert_eq!(
            query_lines(owner, &format!("SELECT {sql}")).await.join(" "),
            expected
        );
    }
    let saved = earlier.saved_answer.clone().unwrap();
    assert_eq!(
        format_rows(&saved.verify(fixture.network.genesis()).await.unwrap()),
        format_rows(&earlier)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_without_texts_continues_after_a_column_is_replaced() {
    let fixture = Fixture::start_network(NetworkOptions {
        nodes_per_cluster: 1,
        ..NetworkOptions::default()
    })
    .await;
    let loader = Loader {
        flags: Default::default(),
        reject_row: None,
        connection: fixture.owner.connection().clone(),
        table: fixture.get_table_name(),
        timeout: TIMEOUT,
        allows_duplicates: false,
        is_upsert: false,
        interrupt: CancellationToken::new(),
    };
    // Release 0.4 saved the rows of Parquet files without hashes of their texts.
    let values = [Some(1), None, None, Some(5), None];
    let columns = values.map(|x| vec![x.map_or(Value::Null, Value::Integer)]);
    let records = FeedRecords {
        rows: RowBatch {
            columns: columns.into(),
        },
        offsets: vec![0],
        ..FeedRecords::default()
    };
    let feed = loader.open_feed("log").await.unwrap();
    let writer = feed.open_writer(None).await.unwrap();
    let save = writer.save_records(stream::iter([Ok(records)]), |_| {});
    save.await.unwrap();
    fixture
        .run_statements(&["ALTER TABLE calls DROP dwell, ADD dwell DECIMAL(9, 2)"])
        .await;

    let file = tempfile::NamedTempFile::new().unwrap();
    for (dwell, expected) in [(6, "1,NULL"), (5, "1,NULL 2,7.50")] {
        let text = format!("{{\"id\":1,\"dwell\":{dwell}}}\n{{\"id\":2,\"dwell\":7.5}}\n");
        std::fs::write(&file, text).unwrap();
        let input = FeedInput {
            name: "log",
            source: &Source::from_path(file.path()).unwrap(),
            options: &ReadOptions::default(),
            first_row: None,
            skipped_rows: &[],
        };
        let result = loader.load_feed(input, |_| {}, |_| {}).await;
        assert_eq!(result.is_ok(), dwell == 5, "{result:?}");
        let rows = query_lines(&fixture.owner, "SELECT id, dwell FROM calls ORDER BY 1").await;
        assert_eq!(rows.join(" "), expected);
    }
}
