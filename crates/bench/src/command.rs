//! `tallyhouse bench`: its flags, and the order of its steps.

mod steps;
mod views;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use tallyhouse_client::{ClientError, Profile};
use tallyhouse_deploy::NetworkOptions;

use crate::{
    checker::check_history,
    driver::{LoadOptions, Participants, SetupOptions, Shard, StreamSource},
    history::History,
    local::{LocalOptions, ManagedNetwork},
    profile::{Sampler, Samples},
    report::Report,
    timeline::Timeline,
    workload::{MAX_HISTORY_DAYS, WorkloadName},
};

/// Above this many rows, only a sample of the answers is compared with the oracle by default.
const MAX_FULLY_CHECKED_ROWS: u64 = 100_000_000;
const DEFAULT_SAMPLE_SIZE: usize = 1_000;
const SAMPLE_DIRECTORY: &str = "samples";

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Step {
    /// Create the tables, views and grants, and fund the clients
    Setup,
    /// Save the history rows that are not saved yet
    Load,
    /// Choose automatic views from a log of queries, and wait until all views are complete
    Views,
    /// Record this machine and its nodes of --deployment in DIR/samples, until SIGINT or SIGTERM
    Sample,
    /// Send queries and rows, and record them in DIR/history
    Run,
    /// Check the latest run in DIR/history, and print its report. Needs no network
    Check,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

#[derive(Debug, Clone, clap::Args)]
pub struct BenchOptions {
    /// Run one step [default: all of them]
    #[arg(requires = "dir")]
    step: Option<Step>,
    /// Keeps the local network, the histories and report.json, so that later runs reuse the loaded
    /// table [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Use the network and key of this profile, and start no local network
    #[arg(long, value_name = "FILE")]
    profile: Option<PathBuf>,
    /// Sample this machine's nodes of the network that `tallyhouse deploy` wrote to DIR
    #[arg(long, value_name = "DIR", required_if_eq("step", "sample"))]
    deployment: Option<PathBuf>,
    /// Do this process's part of the step `load` or `run`
    #[arg(
        long,
        value_name = "INDEX/COUNT",
        default_value = "0/1",
        requires = "step"
    )]
    shard: Shard,
    /// Start the timed load at this Unix time in seconds. All shards of a run need the same
    #[arg(long, value_name = "TIME", value_parser = clap::value_parser!(u64).range(..1 << 40))]
    start_at: Option<u64>,
    /// Also write the run's history to FILE
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Record about this many answers, and compare them with the oracle [default: all up to 100 million rows, else 1000]
    #[arg(long, value_name = "COUNT")]
    sample: Option<usize>,
    /// The format of the report
    #[arg(long, default_value = "text")]
    format: Format,
    #[arg(long, default_value = "freight", help_heading = "Data")]
    workload: WorkloadName,
    /// The rows that are loaded before the run
    #[arg(long, default_value_t = 50_000_000, help_heading = "Data", value_parser = clap::value_parser!(u64).range(..1 << 40))]
    rows: u64,
    /// The days before the table's creation over which those rows are spread. With 7, every query's
    /// window includes nearly all of them
    #[arg(long, value_name = "DAYS", default_value_t = MAX_HISTORY_DAYS, help_heading = "Data", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_HISTORY_DAYS)))]
    history_days: u16,
    /// The seed of the rows
    #[arg(long, default_value_t = 1, help_heading = "Data")]
    seed: u64,
    /// Replay FILE, JSON Lines with offset_ms, buyer and sql, in place of the generated workload
    #[arg(
        long,
        value_name = "FILE",
        requires = "profile",
        conflicts_with = "step",
        help_heading = "Replay"
    )]
    queries: Option<PathBuf>,
    /// Write the Parquet files of DIRECTORY, in name order, to TABLE at --ingest-rate
    #[arg(
        long = "stream",
        value_name = "TABLE=DIRECTORY",
        requires = "profile",
        conflicts_with = "step",
        help_heading = "Replay"
    )]
    streams: Vec<StreamSource>,
    #[command(flatten)]
    setup: SetupOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    local: LocalOptions,
}

/// One invocation with its network.
struct Bench<'a> {
    options: &'a BenchOptions,
    directory: &'a Path,
    participants: Arc<Participants>,
    timeline: Timeline,
    sampler: &'a Sampler,
    local: Option<&'a mut ManagedNetwork>,
}

impl BenchOptions {
    pub fn uses_existing_network(&self) -> bool {
        self.profile.is_some()
    }

    fn is_replay(&self) -> bool {
        self.queries.is_some() || !self.streams.is_empty()
    }

    fn get_sample_size(&self, row_count: u64) -> usize {
        let is_large = row_count > MAX_FULLY_CHECKED_ROWS;
        self.sample.unwrap_or(if is_large {
            DEFAULT_SAMPLE_SIZE
        } else {
            usize::MAX
        })
    }

    fn includes_step(&self, step: Step) -> bool {
        self.step.is_none_or(|selected| selected == step)
    }
}

/// Runs the benchmark. `network` describes the local network, if one has to be created. The nodes
/// run the current executable, which must be `tallyhouse`.
///
/// A missed target is not an error. A violation of a promise is a verification error.
pub async fn run_benchmark(options: &BenchOptions, network: &NetworkOptions) -> anyhow::Result<()> {
    options.load.validate(
        options
            .workload
            .build_workload(options.seed)
            .table()
            .writer_shares
            .value_count(),
    )?;
    let is_sharded_run = options.step == Some(Step::Run) && options.shard.count > 1;
    ensure!(
        !is_sharded_run || options.start_at.is_some() && options.profile.is_some(),
        "a sharded run needs --start-at and --profile"
    );
    let temporary = options
        .dir
        .is_none()
        .then(|| {
            tempfile::Builder::new()
                .prefix("tallyhouse-bench-")
                .tempdir()
        })
        .transpose()?;
    let directory = options
        .dir
        .as_deref()
        .or(temporary.as_ref().map(|directory| directory.path()))
        .context("no directory")?;
    let history_directory = directory.join(if options.is_replay() {
        "replays"
    } else {
        "history"
    });
    let sample_directory = directory.join(SAMPLE_DIRECTORY);
    for path in [&history_directory, &sample_directory] {
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    if let Some(path) = &options.deployment {
        ensure!(
            options.profile.is_some() || options.step == Some(Step::Sample),
            "--deployment needs --profile, except in the step `sample`"
        );
        ensure!(
            path.join("nodes").is_dir(),
            "--deployment is {}, expected a directory that `tallyhouse deploy` wrote",
            path.display()
        );
    }
    if options.step == Some(Step::Sample) {
        let timeline = Timeline::default();
        let interruption = stop_on_signal(timeline.clone())?;
        let sampler = Sampler::start(&sample_directory, options.deployment.clone(), timeline)?;
        interruption.await;
        return sampler.finish();
    }
    let mut history_path = None;
    if options.step != Some(Step::Check) {
        history_path = run_network_steps(options, network, directory, &history_directory).await?;
    }
    if let (Some(source), Some(destination)) = (&history_path, &options.history) {
        fs::copy(source, destination)
            .with_context(|| format!("cannot write {}", destination.display()))?;
    }
    if !options.includes_step(Step::Check) {
        return Ok(());
    }
    let paths = match options.is_replay() {
        true => Vec::from_iter(history_path),
        false => list_files(&history_directory)?,
    };
    tokio::task::block_in_place(|| report_history(options, &paths, directory))
}

fn list_files(directory: &Path) -> std::io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect()
}

/// Returns the path of the history, if the steps include a run.
async fn run_network_steps(
    options: &BenchOptions,
    network: &NetworkOptions,
    directory: &Path,
    history_directory: &Path,
) -> anyhow::Result<Option<PathBuf>> {
    let timeline = Timeline::default();
    let interruption = stop_on_signal(timeline.clone())?;
    tokio::pin!(interruption);
    let network_directory = directory.join("network");
    let mut local = match options.profile {
        Some(_) => None,
        None => Some(tokio::select! {
            network = ManagedNetwork::start(&network_directory, network, !options.local.no_caches) => network?,
            () = &mut interruption => bail!("interrupted"),
        }),
    };
    let profile_path = options.profile.clone().or(local
        .as_ref()
        .map(|local| local.network.get_profile_path("owner")));
    let sampled_directory =
        (local.as_ref().map(|_| network_directory.clone())).or(options.deployment.clone());
    let sampler = Sampler::start(
        &directory.join(SAMPLE_DIRECTORY),
        sampled_directory,
        timeline.clone(),
    )?;
    let steps = async {
        let profile = Profile::load(&profile_path.context("no profile")?)?;
        let participants = Arc::new(Participants::new(
            profile,
            &directory.join("clients"),
            !options.is_replay(),
        ));
        let mut bench = Bench {
            options,
            directory,
            participants,
            timeline: timeline.clone(),
            sampler: &sampler,
            local: local.as_mut(),
        };
        if options.is_replay() {
            return bench.replay_files(history_directory).await.map(Some);
        }
        let generator = tokio::select! {
            generator = bench.prepare_table() => generator?,
            () = &mut interruption => bail!("interrupted"),
        };
        match options.includes_step(Step::Run) {
            true => bench
                .run_workload(&generator, history_directory)
                .await
                .map(Some),
            false => Ok(None),
        }
    };
    let result = steps.await;
    tokio::task::block_in_place(|| sampler.finish())?;
    local.map_or(Ok(()), ManagedNetwork::release_network)?;
    result
}

/// Makes SIGINT and SIGTERM stop `timeline`, so that a run still records the outcome of every write
/// and stops its nodes. The future completes at the signal.
fn stop_on_signal(timeline: Timeline) -> anyhow::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let task = tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        eprintln!("stopping after the requests in flight");
        timeline.stop_run();
    });
    Ok(async move { drop(task.await) })
}

fn report_history(
    options: &BenchOptions,
    paths: &[PathBuf],
    directory: &Path,
) -> anyhow::Result<()> {
    let started = std::time::Instant::now();
    let history = History::load(paths)?;
    let sample_size = options.get_sample_size(history.run.dataset.map_or(0, |x| x.row_count));
    let samples = Samples::load(&list_files(&directory.join(SAMPLE_DIRECTORY))?)?;
    let report = Report::new(&history, &samples, check_history(&history, sample_size));
    eprintln!(
        "checked the history in {:.1} s",
        started.elapsed().as_secs_f64()
    );
    let json = serde_json::to_string(&report)? + "\n";
    fs::write(directory.join("report.json"), &json)?;
    let text = if options.format == Format::Json {
        json
    } else {
        report.to_string()
    };
    std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes())?;
    match report.verdict.violations.len() {
        0 => Ok(()),
        count => Err(ClientError::verification(format!(
            "the history has {count} violations, expected 0"
        ))
        .into()),
    }
}
