//! `tallyhouse demo`: the whole product on a temporary local network.

use std::{
    env,
    fmt::{Display, Write as _},
    fs,
    io::{self, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_client::{
    Client, ClientError, ErrorKind, Profile, Response, SavedAnswer, StatementOptions, TableWriter,
    parse_table_name,
};
use tallyhouse_deploy::{LocalNetwork, NetworkOptions};
use tallyhouse_file_formats::{ReadOptions, Source, read_file};
use tallyhouse_loader::Loader;
use tallyhouse_plan::Cell;
use tallyhouse_primitives::codec;
use tallyhouse_verifier::Answer;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use super::client_arguments::listen_for_termination;
use crate::output::{OutputArguments, summarize_response};

const TIMEOUT: Duration = Duration::from_secs(120);
const LOADED_ROW_COUNT: u32 = 100_000;
const STREAMED_ROWS_PER_BATCH: u32 = 250;
const STREAM_INTERVAL: Duration = Duration::from_millis(100);
const MIN_STREAMED_BATCHES: u32 = 4;
const PORTS: [&str; 6] = ["CNSHA", "SGSIN", "NLRTM", "USLAX", "DEHAM", "KEMBA"];
/// It has too few rows for the grant to show it.
const RARE_PORT: &str = "ISREY";
const CREATE_TABLE: &str = "CREATE TABLE shipments (id BIGINT NOT NULL, port VARCHAR, arrived_at TIMESTAMP, dwell_minutes INTEGER)\n    WITH (dimensions = 'port', measures = 'dwell_minutes', time_column = 'arrived_at')";
const REPORT_QUERY: &str = "SELECT port, count(*) AS shipments, round(avg(dwell_minutes), 1) AS average_dwell\n    FROM shipments GROUP BY port ORDER BY shipments DESC";

struct Party {
    name: &'static str,
    client: Client,
}

fn print_line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// Writes made-up shipments with the identifiers `ids`, all from one day if `is_recent`.
fn write_shipments(path: &Path, ids: std::ops::Range<u32>, is_recent: bool) -> anyhow::Result<()> {
    let mut generator = StdRng::seed_from_u64(ids.start.into());
    let mut text = "id,port,arrived_at,dwell_minutes\n".to_owned();
    for id in ids {
        let index = generator
            .random_range(0..PORTS.len())
            .min(generator.random_range(0..PORTS.len()));
        let port = if id < 3 { RARE_PORT } else { PORTS[index] };
        let day = if is_recent {
            31
        } else {
            1 + id * 30 / LOADED_ROW_COUNT
        };
        let dwell_minutes = generator.random_range(30..600 + 200 * index);
        writeln!(
            text,
            "{id},{port},2026-01-{day:02} {:02}:00:00,{dwell_minutes}",
            id % 24
        )?;
    }
    Ok(fs::write(path, text)?)
}

impl Party {
    fn open(network: &LocalNetwork, name: &'static str) -> anyhow::Result<Self> {
        let client = Client::from_profile(&Profile::load(&network.get_profile_path(name))?)?;
        Ok(Self { name, client })
    }

    /// Prints `sql` and its verified result, and returns the answer of a query.
    async fn run_statement(&self, sql: &str) -> anyhow::Result<Option<SavedAnswer>> {
        print_line(format!("{}> {sql};", self.name))?;
        let options = StatementOptions {
            timeout: TIMEOUT,
            ..StatementOptions::default()
        };
        let Response::Rows(response) = self.client.execute(sql, &options).await? else {
            return Ok(None);
        };
        OutputArguments::default().print_response(&response)?;
        print_line(summarize_response(
            &response,
            self.client.connection().clock().now_ms(),
        ))?;
        Ok(response.saved_answer)
    }

    async fn load_shipments(&self, path: &Path) -> anyhow::Result<TableWriter> {
        let start = Instant::now();
        let table = self
            .client
            .find_table(&parse_table_name("shipments")?, start + TIMEOUT)
            .await?
            .to_input_table();
        let (connection, definition) = (self.client.connection(), &table.definition);
        write_shipments(path, 0..LOADED_ROW_COUNT, false)?;
        let loader = Loader {
            flags: Default::default(),
            reject_row: None,
            is_upsert: false,
            connection: connection.clone(),
            table: definition.name.clone(),
            timeout: TIMEOUT,
            allows_duplicates: false,
            interrupt: CancellationToken::new(),
        };
        let report = loader
            .load_source(Source::from_path(path)?, &ReadOptions::default())
            .await
            .map_err(ClientError::from)?;
        print_line(format!(
            "{} rows saved and signed by a quorum in {:.1} s",
            report.row_count,
            start.elapsed().as_secs_f64()
        ))?;
        Ok(TableWriter::open(connection, &definition.name, TIMEOUT).await?)
    }
}

/// Writes small batches until `stop` is cancelled, and returns the number of saved rows.
async fn stream_shipments(
    writer: &TableWriter,
    path: &Path,
    stop: &CancellationToken,
) -> anyhow::Result<u32> {
    let mut row_count = 0;
    while !stop.is_cancelled() || row_count < MIN_STREAMED_BATCHES * STREAMED_ROWS_PER_BATCH {
        let first_id = LOADED_ROW_COUNT + row_count;
        write_shipments(path, first_id..first_id + STREAMED_ROWS_PER_BATCH, true)?;
        let mut batches = read_file(
            path,
            &writer.table().definition.schema,
            &ReadOptions::default(),
        )?;
        while let Some(batch) = batches.read_batch().await? {
            writer
                .write_rows(batch.content)
                .await
                .map_err(ClientError::from)?;
        }
        row_count += STREAMED_ROWS_PER_BATCH;
        tokio::time::sleep(STREAM_INTERVAL).await;
    }
    Ok(row_count)
}

/// Adds 1 to the first proved value, and keeps the proof, as a dishonest node could.
fn forge_answer(answer: &SavedAnswer) -> anyhow::Result<SavedAnswer> {
    let mut forged = answer.clone();
    let encoded = forged
        .iter_encoded_answers_mut()
        .next()
        .context("the answer has no proof")?;
    let mut decoded: Answer = codec::decode(encoded)?;
    let Some(Cell::Value(value)) = decoded
        .result
        .rows
        .iter_mut()
        .flat_map(|row| &mut row.cells)
        .next()
    else {
        bail!("the answer has no value");
    };
    print_line(format!(
        "Changing the proved value {value} to {}, and keeping the proof",
        *value + 1
    ))?;
    *value += 1;
    *encoded = codec::encode(&decoded).into();
    Ok(forged)
}

async fn run_steps(network: &mut LocalNetwork, directory: &Path) -> anyhow::Result<()> {
    network.start_and_wait(TIMEOUT).await?;
    print_line(format!(
        "{} node processes in {} clusters are ready",
        network.list_nodes().len(),
        network.genesis().initial_membership().cluster_count()
    ))?;
    let (owner, writer, buyer) = (
        Party::open(network, "owner")?,
        Party::open(network, "writer")?,
        Party::open(network, "buyer")?,
    );

    print_line("\n2. The owner creates a table, lets a firm write to it, and sells aggregates")?;
    owner.run_statement(CREATE_TABLE).await?;
    owner
        .run_statement(&format!(
            "GRANT INSERT ON shipments TO '{}'",
            writer.client.connection().identity()
        ))
        .await?;
    let terms = "WITH (min_group_size = 10, price = 5, exact = true)";
    owner
        .run_statement(&format!(
            "GRANT AGGREGATE ON shipments TO '{}'\n    {terms}",
            buyer.client.connection().identity()
        ))
        .await?;

    print_line("\n3. The firm loads a CSV file of made-up shipments")?;
    let path = directory.join("shipments.csv");
    let table_writer = writer.load_shipments(&path).await?;

    print_line("\n4. The buyer queries while the firm streams more rows")?;
    let stop = CancellationToken::new();
    let query = async {
        let _stop_guard = stop.clone().drop_guard();
        buyer
            .run_statement(REPORT_QUERY)
            .await?
            .context("the query has no answer")
    };
    let (answer, streamed_row_count) =
        tokio::try_join!(query, stream_shipments(&table_writer, &path, &stop))?;
    print_line(format!(
        "\nThe firm has streamed {streamed_row_count} rows. The owner sees all of them, and the withheld port:"
    ))?;
    owner.run_statement(REPORT_QUERY).await?;

    print_line("\n5. The buyer asks for raw rows")?;
    match buyer
        .run_statement("SELECT * FROM shipments LIMIT 3")
        .await
        .map_err(anyhow::Error::downcast::<ClientError>)
    {
        Err(Ok(error)) if error.kind == ErrorKind::Denied => {
            print_line(format!("Denied: {error}"))?
        }
        Err(error) => return Err(error.map_or_else(|error| error, Into::into)),
        Ok(_) => bail!("an aggregate grant returned raw rows"),
    }

    print_line("\n6. The buyer's answer is checked offline, and then forged")?;
    let verified = answer.verify(network.genesis()).await?;
    print_line(format!(
        "The genuine answer verifies: {} rows",
        verified.output.rows.len()
    ))?;
    let Err(error) = forge_answer(&answer)?.verify(network.genesis()).await else {
        bail!("the forged answer was accepted");
    };
    ensure!(error.kind == ErrorKind::Verification, error);
    Ok(print_line(format!(
        "The forged answer is rejected: {error}"
    ))?)
}

pub async fn run_demo() -> anyhow::Result<()> {
    let (start, termination) = (Instant::now(), listen_for_termination()?);
    // The nodes outlive a terminal that is closed.
    let mut hangup = signal(SignalKind::hangup())?;
    let directory = tempfile::Builder::new()
        .prefix("tallyhouse-demo-")
        .tempdir()?;
    print_line(format!(
        "1. Starting a local network in {}",
        directory.path().display()
    ))?;
    let mut network = LocalNetwork::create(
        &directory.path().join("network"),
        &env::current_exe()?,
        &NetworkOptions::default(),
    )?;
    let result = tokio::select! {
        biased;
        () = termination => Err(ClientError::unavailable("the demo was interrupted").into()),
        _ = hangup.recv() => Ok(()),
        result = run_steps(&mut network, directory.path()) => result,
    };
    network.stop_nodes()?;
    drop(network);
    directory.close()?;
    result?;
    let elapsed_seconds = start.elapsed().as_secs_f64();
    Ok(print_line(format!(
        "\nStopped the network and removed its files, after {elapsed_seconds:.0} s. For one that stays: tallyhouse localnet up --dir DIR"
    ))?)
}
