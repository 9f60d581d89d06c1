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
        .run_statements(&["ALTER TABLE calls DROP dwell, ADD dwell BIGINT"])
        .await;

    let file = tempfile::NamedTempFile::new().unwrap();
    for (dwell, expected) in [(6, "1,NULL"), (5, "1,NULL 2,7")] {
        let text = format!("{{\"id\":1,\"dwell\":{dwell}}}\n{{\"id\":2,\"dwell\":7}}\n");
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

#[tokio::test(flavor = "multi_thread")]
async fn rows_views_and_noise_outlive_a_wider_type_and_a_new_name() {
    const LARGE: i64 = 1 << 60;
    let fixture = Fixture::start_network(NetworkOptions {
        nodes_per_cluster: 1,
        ..NetworkOptions::default()
    })
    .await;
    let (owner, buyer, mut name) = (&fixture.owner, &fixture.buyer, fixture.get_table_name());
    fixture.run_statements(&[
        "CREATE MATERIALIZED VIEW totals AS SELECT calls.port, sum(dwell) AS total FROM calls GROUP BY 1",
        "CREATE MATERIALIZED VIEW extremes AS SELECT port, max(dwell) AS most FROM calls GROUP BY 1",
        "CREATE INDEX by_dwell ON calls (dwell) WITH (merged = true)",
    ]).await;
    fixture.grant_aggregate("exact = false").await;
    let open_writer = async |name| TableWriter::open(owner.connection(), &name, TIMEOUT).await;
    let old_writer = open_writer(name.clone()).await.unwrap();
    old_writer.write_rows(build_rows(0..8_192)).await.unwrap();
    fixture.wait_for_merged_segments("totals", 8).await;
    let perturbed_sum = "SELECT sum(dwell) FROM calls";
    let expected = query_lines(buyer, perturbed_sum).await;
    (fixture.run_statements(&["ALTER TABLE calls ALTER dwell TYPE BIGINT"])).await;
    buyer
        .connection()
        .read_current_header(Instant::now() + TIMEOUT)
        .await
        .unwrap();
    assert_eq!(query_lines(buyer, perturbed_sum).await, expected);

    (fixture.run_statements(&[
        "ALTER TABLE calls RENAME TO moves",
        "CREATE TABLE calls (port TEXT, dwell INT)",
    ]))
    .await;
    // A new value makes the writer read its table again.
    let mut rows = build_rows(8_192..9_000);
    rows.columns[1][0] = Value::Text("NEW".into());
    old_writer.write_rows(rows).await.unwrap();
    let get_value = |id: i64| match id {
        ..9_000 => get_dwell(id),
        _ => get_dwell(id).map(|x| x * (LARGE >> 10) + id),
    };
    let mut rows = build_rows(9_000..16_384);
    let values =
        (9_000..16_384).map(|id| get_value(id).map_or(Value::Null, |x| Value::Integer(x.into())));
    (name.name, rows.columns[3]) = ("moves".into(), values.collect());
    (open_writer(name).await.unwrap().write_rows(rows).await).unwrap();
    (fixture.run_statements(&["DROP TABLE calls", "ALTER TABLE moves RENAME TO calls"])).await;
    for view in ["totals", "by_dwell"] {
        fixture.wait_for_merged_segments(view, 16).await;
    }
    fixture
        .run_statements(&[
            "ALTER TABLE calls RENAME TO moves",
            "CREATE TABLE calls (port TEXT, dwell INT)",
            "AUDIT VIEW totals",
            "AUDIT VIEW extremes",
            "AUDIT INDEX by_dwell",
        ])
        .await;

    let mut values = Vec::from_iter((0..16_384).filter_map(get_value).map(i128::from));
    values.sort_unstable();
    let count_values =
        |min: i128, max: i128| values.iter().filter(|x| (min..=max).contains(*x)).count() as i128;
    let (last, total) = (values[values.len() - 1], values.iter().sum());
    for (sql, expected) in [
        ("sum(total) FROM totals", total),
        ("max(most) FROM extremes", last),
        ("sum(dwell) FROM moves WHERE id >= 0", total),
        ("min(dwell) FROM moves WHERE id >= 0", values[0]),
        (
            "count(*) FROM moves WHERE dwell BETWEEN -7 AND 60",
            count_values(-7, 60),
        ),
        (
            "count(*) FROM moves WHERE dwell > 5000000000",
            count_values(5_000_000_001, last),
        ),
        (
            "count(*) FROM moves WHERE dwell % 7 = 0",
            values.iter().filter(|x| *x % 7 == 0).count() as i128,
        ),
        (
            "percentile_disc(0.9) WITHIN GROUP (ORDER BY dwell) FROM moves",
            values[(values.len() * 9).div_ceil(10) - 1],
        ),
    ] {
        let sql = format!("SELECT {sql}");
        assert_eq!(
            query_lines(owner, &sql).await,
            [expected.to_string()],
            "{sql}"
        );
    }
    assert_eq!(
        query_lines(buyer, "SELECT sum(dwell) FROM moves").await,
        query_lines(owner, "SELECT sum(perturbed(dwell)) FROM moves").await
    );

    // A row that is written again gets its first noise.
    let insert = |table| format!("INSERT INTO {table} (id, fee) VALUES (1, 100000), (2, 200000)");
    fixture
        .run_statements(&[
            "CREATE TABLE fees (id INT PRIMARY KEY, fee INT CHECK (fee >= 0), firm TEXT)
            WITH (measures = 'fee', writer_column = 'firm', mutable = true)",
            &insert("fees"),
        ])
        .await;
    let expected = query_lines(owner, "SELECT perturbed(fee) FROM fees ORDER BY id").await;
    fixture
        .run_statements(&[
            "ALTER TABLE fees RENAME TO charges",
            "ALTER TABLE charges ALTER id TYPE BIGINT, ALTER fee TYPE DECIMAL(20)",
            "DELETE FROM charges",
            &insert("charges"),
            "INSERT INTO charges (id, fee) VALUES (5000000000, 1e19)",
        ])
        .await;
    let sql = "SELECT perturbed(fee) FROM charges WHERE fee < 1e19 ORDER BY id";
    assert_eq!(query_lines(owner, sql).await, expected);
}
