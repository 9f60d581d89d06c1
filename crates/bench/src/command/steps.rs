//! The steps that need a network.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use futures::future::try_join_all;
use procfs::{CpuInfo, Current};
use tallyhouse_field::Backend;
use tallyhouse_ledger_types::Table;
use tokio::runtime::Handle;

use super::{Bench, Step};
use crate::{
    driver::{self, Driver, Grants, MIN_GROUP_SIZE, PaymentAudit, ScheduledQuery},
    history::{Event, FORMAT_VERSION, QueryEvent, RunInfo, Usage},
    local::{FaultInjector, supervise_nodes},
    oracle::Noise,
    profile::{PhaseName, read_cpu_seconds},
    workload::{
        ChosenQuery, Dataset, Generator, MAX_HISTORY_DAYS, build_audit_query, build_empty_query,
        build_scan_query,
    },
};

/// The time to create the clients and schedules of a run.
const START_DELAY_MS: u64 = 3_000;
/// Lets every node reach a release point after the last write.
pub(super) const SETTLE_DELAY: Duration = Duration::from_secs(3);
const IDLE_QUERY_TIMEOUT: Duration = Duration::from_secs(300);

impl Bench<'_> {
    pub(super) async fn read_table(&self, name: &str) -> anyhow::Result<Table> {
        // A node that is a few blocks behind may not have the table that was just created.
        for _ in 0..SETTLE_DELAY.as_secs() * 4 {
            match driver::find_table(&self.participants, name).await? {
                Some(table) => return Ok(table),
                None => tokio::time::sleep(Duration::from_millis(250)).await,
            }
        }
        anyhow::bail!("the table {name} does not exist; run the step `setup` first")
    }

    /// Refuses flags that differ from those with which the directory was first used.
    fn pin_dataset(&self) -> anyhow::Result<()> {
        let (path, options) = (self.directory.join("dataset.txt"), self.options);
        let history_flag = match options.history_days {
            MAX_HISTORY_DAYS => String::new(),
            day_count => format!(" --history-days {day_count}"),
        };
        let retention_flag = (options.setup.retention_days)
            .map_or(String::new(), |days| format!(" --retention-days {days}"));
        let flags = format!(
            "--workload {:?} --rows {} --seed {}{history_flag}{retention_flag}\n",
            options.workload, options.rows, options.seed
        )
        .to_lowercase();
        if !path.exists() {
            fs::write(&path, &flags)?;
        }
        let expected = fs::read_to_string(&path)?;
        ensure!(
            flags == expected,
            "the flags are {}, but {} was set up with {}",
            flags.trim(),
            self.directory.display(),
            expected.trim()
        );
        Ok(())
    }

    /// Runs the steps `setup`, `load` and `views`, if they are selected.
    pub(super) async fn prepare_table(&self) -> anyhow::Result<Arc<Generator>> {
        let options = self.options;
        self.pin_dataset()?;
        let workload = options.workload.build_workload(options.seed);
        if options.includes_step(Step::Setup) {
            driver::set_up_tables(
                &self.participants,
                workload.table(),
                options.load.buyers.into(),
                &options.setup,
            )
            .await?;
        }
        let table = self.read_table(workload.table().name).await?;
        let generator = Arc::new(Generator::new(Dataset {
            workload: options.workload,
            seed: options.seed,
            row_count: options.rows,
            end_time_ms: table.definition.created_at_ms,
            history_days: options.history_days,
        }));
        // Rows are streamed only into a complete table, so the row count shows whether it is one.
        if options.includes_step(Step::Load) && table.head.count_changes() < options.rows {
            let (started, start_ms) = (Instant::now(), self.sampler.start_phase());
            let row_count =
                driver::load_table(&self.participants, &generator, options.shard).await?;
            self.sampler.end_phase(PhaseName::Load, start_ms);
            let seconds = started.elapsed().as_secs_f64();
            eprintln!(
                "loaded {row_count} rows in {seconds:.1} s: {:.0} rows/s",
                row_count as f64 / seconds
            );
        }
        if options.includes_step(Step::Views) {
            self.prepare_views(&generator).await?;
        }
        Ok(generator)
    }

    fn choose_start_ms(&self) -> anyhow::Result<u64> {
        let now_ms = self.timeline.now_ms();
        let start_ms = self
            .options
            .start_at
            .map_or(now_ms + START_DELAY_MS, |seconds| seconds * 1_000);
        ensure!(
            start_ms > now_ms,
            "--start-at is {}, expected a time after {}",
            start_ms / 1_000,
            now_ms / 1_000
        );
        Ok(start_ms)
    }

    fn describe_run(&self) -> String {
        let (options, load, genesis) = (
            self.options,
            &self.options.load,
            &self.participants.profile().genesis,
        );
        let network = format!(
            "{} nodes in {} clusters",
            genesis.initial_membership().list_nodes().count(),
            genesis.initial_membership().cluster_count()
        );
        if options.is_replay() {
            return format!("replay on {network}");
        }
        let switches = [
            (!options.setup.exact, ", noise"),
            (options.setup.exact, ", exact grants"),
            (options.setup.strict, ", strict grants"),
            (options.setup.no_views, ", no views"),
            (load.published_only, ", published only"),
            (options.local.no_caches, ", no caches"),
        ];
        format!(
            "{:?}, {} rows in {} days, seed {}, {network}; {} s of {} queries/min (bursts x{}) and {} rows/s{}",
            options.workload,
            options.rows,
            options.history_days,
            options.seed,
            load.duration,
            load.query_rate,
            load.burst_factor,
            load.ingest_rate,
            String::from_iter(switches.map(|(is_set, text)| if is_set { text } else { "" })),
        )
    }

    fn create_driver(&self, buyer_names: BTreeSet<String>) -> anyhow::Result<Arc<Driver>> {
        let driver = Driver::new(
            self.participants.clone(),
            self.timeline.clone(),
            &self.options.load,
        );
        driver.open_buyers(&buyer_names)?;
        Ok(driver)
    }

    /// Creates the history file of a run, and returns its path.
    fn start_history(
        &self,
        driver: &Driver,
        history_directory: &Path,
        dataset: Option<Dataset>,
        noise: Option<Noise>,
        start_ms: u64,
    ) -> anyhow::Result<PathBuf> {
        let path = history_directory.join(format!("{start_ms}-{}.jsonl", self.options.shard));
        let run = RunInfo {
            retention_days: self.options.setup.retention_days,
            format_version: FORMAT_VERSION,
            start_ms,
            dataset,
            min_group_size: MIN_GROUP_SIZE,
            noise,
            has_ifma: matches!(Backend::get_selected()?, Backend::Ifma(_)),
            description: format!("{}; {}", self.describe_run(), describe_machine()?),
        };
        driver.recorder().create_file(&path, run)?;
        Ok(path)
    }

    /// Runs `load` from `start_ms`, while it applies `faults` and measures the processes.
    async fn measure_load(
        &mut self,
        driver: &Driver,
        start_ms: u64,
        faults: &mut FaultInjector,
        load: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) -> anyhow::Result<()> {
        let initial_cpu_seconds = read_cpu_seconds(std::process::id())?;
        let load = tokio::spawn(load);
        let supervision = tokio::task::block_in_place(|| {
            self.timeline.sleep_until(start_ms);
            self.sampler.start_phase();
            self.local.as_mut().map_or(Ok(()), |local| {
                let (network, timeline) = (&mut local.network, &self.timeline);
                supervise_nodes(
                    network,
                    faults,
                    timeline,
                    start_ms,
                    driver.recorder(),
                    || load.is_finished(),
                )
                .inspect_err(|_| timeline.stop_run())
            })
        });
        load.await??;
        self.sampler.end_phase(PhaseName::Queries, start_ms);
        let client_cpu_seconds = read_cpu_seconds(std::process::id())? - initial_cpu_seconds;
        driver.flush_payments().await;
        supervision?;
        driver
            .recorder()
            .record_event(&Event::Usage(Usage { client_cpu_seconds }));
        driver.recorder().check_errors()
    }

    /// Sends one query from a client without cached pieces, once the network is idle. Only the first
    /// shard does.
    async fn send_idle_query(
        &self,
        generator: &Generator,
        chosen: ChosenQuery,
    ) -> anyhow::Result<Option<QueryEvent>> {
        if self.options.shard.index > 0 || self.timeline.is_stopped() {
            return Ok(None);
        }
        let query = ScheduledQuery::from_chosen(generator, chosen, driver::AUDITOR_NAME.into(), 0);
        let client = self.participants.open_client(&query.buyer)?;
        let options = tallyhouse_client::StatementOptions {
            timeout: IDLE_QUERY_TIMEOUT,
            ..Default::default()
        };
        // This opens the buyer's account. If it fails, the recorded query reports the cause.
        _ = client
            .query(
                &build_empty_query(generator.table()).render_sql(generator.table()),
                &options,
            )
            .await;
        tokio::time::sleep(SETTLE_DELAY).await;
        let event = driver::execute_query(
            &client,
            query,
            &options,
            &self.timeline,
            self.timeline.now_ms(),
        )
        .await?;
        client.flush_payments().await;
        Ok(Some(event))
    }

    pub(super) async fn run_workload(
        &mut self,
        generator: &Arc<Generator>,
        history_directory: &Path,
    ) -> anyhow::Result<PathBuf> {
        let (options, table) = (self.options, generator.table());
        let mut faults = FaultInjector::default();
        if options.step == Some(Step::Run) {
            self.wait_for_views(table.name, self.sampler.start_phase())
                .await?;
        }
        let stored = self.read_table(table.name).await?;
        let (table_id, head, grants) = (stored.id, &stored.head, options.setup.get_grants());
        let noise = (grants != Grants::Exact).then(|| {
            let writer_count = table.writer_shares.value_count();
            (self.participants).describe_noise(&stored, writer_count, grants == Grants::Strict)
        });
        ensure!(
            noise.is_none() || stored.definition.schema.row_noise().is_some(),
            "{} has no perturbed columns; use --exact, or a new --dir",
            table.name
        );
        let (actual, expected) = (head.count_changes(), options.rows);
        ensure!(
            actual >= expected,
            "{} has {actual} rows, expected {expected}; run the step `load` first",
            table.name
        );
        if let Some(local) = &mut self.local {
            let seed = options.load.run_seed.unwrap_or(options.seed);
            let duration_ms = options.load.get_duration_ms();
            let steps = options
                .local
                .plan_faults(&local.network, seed, duration_ms)?;
            let (participants, runtime) = (self.participants.clone(), Handle::current());
            faults = FaultInjector::new(steps.clone(), move || {
                runtime.block_on(driver::rank_clusters(&participants, table_id))
            });
            for step in steps.iter().filter(|step| step.offset_ms.is_none()) {
                tokio::task::block_in_place(|| faults.apply_step(step, &mut local.network))?;
            }
        }
        let participants = self.participants.clone();
        let payments = PaymentAudit::start(&participants, table_id).await?;
        let buyers =
            (0..options.load.buyers).filter(|buyer| options.shard.owns_item((*buyer).into()));
        let driver = self.create_driver(
            buyers
                .map(|buyer| driver::format_buyer_name(buyer.into()))
                .collect(),
        )?;
        driver
            .open_accounts(&build_empty_query(table).render_sql(table))
            .await?;
        let scan = self
            .send_idle_query(generator, build_scan_query(table))
            .await?;

        let start_ms = self.choose_start_ms()?;
        let path = self.start_history(
            &driver,
            history_directory,
            Some(*generator.dataset()),
            noise,
            start_ms,
        )?;
        scan.into_iter()
            .for_each(|event| driver.recorder().record_event(&Event::Query(event)));
        let sample_size = options.get_sample_size(options.rows);
        let queries = driver::schedule_queries(
            generator,
            &options.load,
            grants,
            sample_size,
            start_ms,
            options.shard,
        );
        let batches = driver::schedule_writes(generator, &options.load, start_ms, options.shard)?;
        let writes = driver.prepare_writes(generator, batches).await?;
        let queries = driver.clone().send_queries(queries, start_ms);
        eprintln!("running: {}", self.describe_run());
        let load = async move {
            let (queries, writes) = tokio::join!(queries, writes);
            queries.and(writes)
        };
        let result = async {
            self.measure_load(&driver, start_ms, &mut faults, load)
                .await?;
            let audit = self
                .send_idle_query(generator, build_audit_query(table))
                .await?;
            audit
                .into_iter()
                .for_each(|event| driver.recorder().record_event(&Event::Query(event)));
            payments.record_payments(&driver).await?;
            driver.recorder().check_errors()
        };
        let result = result.await;
        self.local
            .as_mut()
            .map_or(Ok(()), |local| faults.end_faults(&mut local.network))?;
        result.map(|()| path)
    }

    pub(super) async fn replay_files(
        &mut self,
        history_directory: &Path,
    ) -> anyhow::Result<PathBuf> {
        let options = self.options;
        let queries = options
            .queries
            .as_deref()
            .map(driver::read_queries)
            .transpose()?
            .unwrap_or_default();
        let driver =
            self.create_driver(queries.iter().map(|query| query.buyer.clone()).collect())?;
        let start_ms = self.choose_start_ms()?;
        let path = self.start_history(&driver, history_directory, None, None, start_ms)?;
        let streams = options
            .streams
            .iter()
            .map(|source| driver::prepare_stream(&driver, source, &options.load, start_ms));
        let streams = try_join_all(streams).await?;
        let queries = driver.clone().send_queries(queries, start_ms);
        let load = async move {
            let (queries, streams) = tokio::join!(queries, futures::future::join_all(streams));
            streams.into_iter().chain([queries]).collect()
        };
        self.measure_load(&driver, start_ms, &mut FaultInjector::default(), load)
            .await?;
        Ok(path)
    }
}

/// Names the backend and the processor of this process, which a local network shares.
fn describe_machine() -> anyhow::Result<String> {
    let (backend, cpu_info) = (Backend::get_selected()?, CpuInfo::current()?);
    // Arm kernels report no model name.
    let processor = cpu_info.model_name(0).unwrap_or(std::env::consts::ARCH);
    Ok(format!("backend {backend} on {processor}"))
}
