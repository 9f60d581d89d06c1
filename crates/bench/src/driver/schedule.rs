//! The due times of queries and writes. They are fixed before a run, which makes it open-loop.

use anyhow::ensure;
use rand::RngExt;
use rand_distr::Exp1;

use super::{Grants, Shard, clients::format_buyer_name};
use crate::workload::{
    ChosenQuery, Generator, Query, QueryClass, StreamBatch, choose_query, derive_rng,
    distribution::{Discrete, WorkloadRng},
};

const MINUTE_MS: u64 = 60_000;
const DAY_MS: u64 = 86_400_000;
const BURST_START_MS: u64 = 25_000;
const BURST_LENGTH_MS: u64 = 10_000;
const MAX_SCHEDULED_COUNT: f64 = 2e7;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// The length of the timed load, in seconds
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub duration: u64,
    /// The mean number of queries a minute
    #[arg(long, default_value_t = 2_000)]
    pub query_rate: u32,
    /// The query rate of each minute's 10-second burst, over the mean: 1 to 6
    #[arg(long, default_value_t = 2.0)]
    pub burst_factor: f64,
    /// Send only the published queries, at the whole --query-rate
    #[arg(long)]
    pub published_only: bool,
    /// The streamed rows a second
    #[arg(long, default_value_t = 5_000)]
    pub ingest_rate: u32,
    /// The time between two batches of one writer
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(10..=60_000))]
    pub batch_interval_ms: u64,
    /// The number of buyers
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..=5_000))]
    pub buyers: u16,
    /// Seconds after which a query is a miss
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    pub timeout: u64,
    /// What window aggregates cover: `all` rows, or the `shown` data, which the oracles expect
    #[arg(long, value_name = "SCOPE", default_value = "shown")]
    pub window_scope: tallyhouse_client::sql::WindowScope,
    /// Restart a buyer's client, with empty caches, after this many of its queries
    #[arg(long, value_name = "COUNT")]
    pub restart_clients_after: Option<std::num::NonZeroU32>,
    /// The seed of the queries and random faults [default: --seed]
    #[arg(long)]
    pub run_seed: Option<u64>,
}

#[derive(Debug, Clone)]
pub struct ScheduledQuery {
    pub offset_ms: u64,
    pub buyer: String,
    pub class: QueryClass,
    pub template: &'static str,
    pub sql: String,
    pub query: Option<Query>,
    /// Whether the history gets the answer's rows.
    pub is_sampled: bool,
}

impl LoadOptions {
    pub fn get_duration_ms(&self) -> u64 {
        self.duration * 1_000
    }

    pub fn validate(&self, writer_count: usize) -> anyhow::Result<()> {
        let factor = self.burst_factor;
        ensure!(
            (1.0..=6.0).contains(&factor),
            "--burst-factor is {factor}, expected 1 to 6"
        );
        let duration_ms = self.get_duration_ms() as f64;
        let count = duration_ms
            * (f64::from(self.query_rate) / MINUTE_MS as f64
                + writer_count as f64 / self.batch_interval_ms as f64);
        ensure!(
            count <= MAX_SCHEDULED_COUNT,
            "the run has {count:.0} queries and writes, expected at most {MAX_SCHEDULED_COUNT}"
        );
        Ok(())
    }
}

/// Returns the start of the burst that is nearest to the middle of a run, or the middle of a run
/// that has no whole burst.
pub fn find_peak_ms(duration_ms: u64) -> u64 {
    let start_ms = duration_ms / 2 / MINUTE_MS * MINUTE_MS + BURST_START_MS;
    if start_ms + BURST_LENGTH_MS <= duration_ms {
        start_ms
    } else {
        duration_ms / 2
    }
}

fn choose_allowed_query(
    generator: &Generator,
    options: &LoadOptions,
    grants: Grants,
    today: i64,
    rng: &mut WorkloadRng,
) -> ChosenQuery {
    loop {
        let chosen = choose_query(generator.workload(), today, rng);
        let is_published = chosen.class == QueryClass::Published;
        let chosen = match grants {
            Grants::Strict => chosen
                .restrict_to_default_grant(generator.table())
                .filter(|_| is_published),
            Grants::Noise | Grants::Exact => {
                Some(chosen).filter(|_| is_published || !options.published_only)
            }
        };
        if let Some(chosen) = chosen {
            return chosen;
        }
    }
}

/// Returns the SQL of `count` queries at `now_ms`. No run has their seed.
pub fn list_warm_up_queries(
    generator: &Generator,
    options: &LoadOptions,
    grants: Grants,
    count: u32,
    now_ms: u64,
) -> Vec<String> {
    let mut rng = derive_rng("warm-up", &[generator.dataset().seed]);
    let today = (now_ms / DAY_MS) as i64;
    let queries =
        (0..count).map(|_| choose_allowed_query(generator, options, grants, today, &mut rng));
    Vec::from_iter(queries.map(|chosen| chosen.query.render_sql(generator.table())))
}

/// Returns the queries of the buyers of `shard`, by due time. Arrivals are a Poisson process.
/// About `sample_size` of the queries of all shards are sampled.
pub fn schedule_queries(
    generator: &Generator,
    options: &LoadOptions,
    grants: Grants,
    sample_size: usize,
    start_ms: u64,
    shard: Shard,
) -> Vec<ScheduledQuery> {
    let mut rng = derive_rng(
        "queries",
        &[options.run_seed.unwrap_or(generator.dataset().seed)],
    );
    let buyers = Discrete::from_zipf(options.buyers.into(), 1.0);
    let burst_share = BURST_LENGTH_MS as f64 / MINUTE_MS as f64;
    let base_factor = (1.0 - options.burst_factor * burst_share) / (1.0 - burst_share);
    let burst_gap_ms = MINUTE_MS as f64 / (f64::from(options.query_rate) * options.burst_factor);
    let expected_count = (options.duration * u64::from(options.query_rate)) as f64 / 60.0;
    let mut sample_rng = derive_rng("recorded", &[start_ms, shard.index]);
    let (mut queries, mut time_ms) = (Vec::new(), 0.0);
    loop {
        time_ms += burst_gap_ms * rng.sample::<f64, _>(Exp1);
        let offset_ms = time_ms as u64;
        if offset_ms >= options.get_duration_ms() {
            return queries;
        }
        // Arrivals are drawn at the burst's rate, and thinned outside the burst.
        let is_burst =
            (BURST_START_MS..BURST_START_MS + BURST_LENGTH_MS).contains(&(offset_ms % MINUTE_MS));
        if !is_burst && rng.random::<f64>() * options.burst_factor >= base_factor {
            continue;
        }
        let buyer = buyers.sample_index(&mut rng);
        let today = ((start_ms + offset_ms) / DAY_MS) as i64;
        let chosen = choose_allowed_query(generator, options, grants, today, &mut rng);
        if shard.owns_item(buyer as u64) {
            queries.push(ScheduledQuery {
                is_sampled: sample_rng.random::<f64>() * expected_count < sample_size as f64,
                ..ScheduledQuery::from_chosen(
                    generator,
                    chosen,
                    format_buyer_name(buyer),
                    offset_ms,
                )
            });
        }
    }
}

impl ScheduledQuery {
    pub fn from_chosen(
        generator: &Generator,
        chosen: ChosenQuery,
        buyer: String,
        offset_ms: u64,
    ) -> Self {
        let sql = chosen.query.render_sql(generator.table());
        Self {
            offset_ms,
            buyer,
            class: chosen.class,
            template: chosen.template,
            sql,
            query: Some(chosen.query),
            is_sampled: true,
        }
    }
}

/// Returns the batches of the writers of `shard`, by due time. Each writer sends its share of the
/// rate at a fixed interval, and the writers' phases are spread over that interval.
pub fn schedule_writes(
    generator: &Generator,
    options: &LoadOptions,
    start_ms: u64,
    shard: Shard,
) -> anyhow::Result<Vec<StreamBatch>> {
    let (shares, interval_ms) = (&generator.table().writer_shares, options.batch_interval_ms);
    let writer_count = shares.value_count() as u64;
    let mut batches = Vec::new();
    for round in 0..options.get_duration_ms() / interval_ms {
        for writer in (0..writer_count).filter(|writer| shard.owns_item(*writer)) {
            let mean = shares.get_probability(writer as usize)
                * f64::from(options.ingest_rate)
                * interval_ms as f64
                / 1e3;
            let row_count = (mean * (round + 1) as f64) as u64 - (mean * round as f64) as u64;
            ensure!(
                row_count <= u64::from(u16::MAX),
                "a batch has {row_count} rows, expected at most {}; lower --batch-interval-ms",
                u16::MAX
            );
            let time_ms = start_ms + round * interval_ms + writer * interval_ms / writer_count;
            batches.extend((row_count > 0).then_some(StreamBatch {
                writer: writer as u8,
                time_ms,
                row_count: row_count as u16,
            }));
        }
    }
    Ok(batches)
}
