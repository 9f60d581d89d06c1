//! Setup K: 300 nodes with four slow cores each, 40 ms apart. See `journal/short-pieces.md`.

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(40);
const RUN_COUNT: u16 = 60;
/// The mean CPU time of a scan of one segment or shard.
const UNIT_SECONDS: f64 = 0.78;

/// The core-seconds of the queries' scans at some quantiles.
type Costs = [(f64, f64); 6];

/// With indexes and declared views alone, as measured.
const INDEX_COSTS: Costs = [
    (0.0, 0.02),
    (0.5, 0.15),
    (0.7, 3.0),
    (0.9, 45.0),
    (0.99, 330.0),
    (1.0, 1_480.0),
];
/// With automatic views, as estimated.
const VIEW_COSTS: Costs = [
    (0.0, 0.02),
    (0.5, 0.05),
    (0.9, 1.8),
    (0.99, 75.0),
    (0.999, 400.0),
    (1.0, 1_480.0),
];

#[derive(Debug)]
struct Report {
    refused_share: f64,
    /// The median, the 90th and the 99th percentile, in seconds.
    latencies: [f64; 3],
    /// Further attempts for each job of an answer.
    repeated_share: f64,
    /// Means over the slowest 1% of the answers: their jobs, and the time and CPU time of the slowest.
    slowest_jobs: [f64; 3],
    job_count_p99: f64,
    busy_cores: f64,
}

fn interpolate_cost(costs: &Costs, quantile: f64) -> f64 {
    let index = costs.partition_point(|x| x.0 <= quantile);
    let [(start, low), (end, high)] = [costs[index - 1], costs[index]];
    low * (high / low).powf((quantile - start) / (end - start))
}

/// Returns a minute of 2,000 queries, with a burst at twice that rate.
fn generate_traffic(seed: u64, costs: &Costs) -> Traffic {
    let (mut traffic, mut rng) = (Traffic::new(seed), StdRng::seed_from_u64(seed));
    traffic.add_queries(1.0..61.0, 0.8 * MEAN_RATE, SELECTIVE);
    traffic.add_queries(31.0..41.0, 1.2 * MEAN_RATE, SELECTIVE);
    let query_count = traffic.queries.len() as f64;
    // Due times are random, so evenly spaced quantiles give every seed the same costs.
    for (_, query) in &mut traffic.queries {
        query.scan_seconds = interpolate_cost(
            costs,
            (f64::from(query.id) * 0.618_034 + 0.5 / query_count).fract(),
        );
        let run_count = (query.scan_seconds / 0.1).ceil() as u16;
        let first_run = rng.random_range(0..=RUN_COUNT.saturating_sub(run_count));
        query.runs = first_run..RUN_COUNT.min(first_run + run_count);
        query.unit_seconds = Some(UNIT_SECONDS * 2f64.powf(rng.random_range(-1.0..1.0)));
        query.estimate_ratio /= 0.6;
    }
    traffic
}

/// After 15 s, two clusters are cut off and four forge their pieces.
async fn run_benchmark(seed: u64, costs: &Costs) -> Report {
    let network = Network::start_with_topology(Topology::THREE_HUNDRED_NODES, ROUND_TRIP);
    let traffic = generate_traffic(seed, costs);
    let inject_faults = async {
        sleep(Duration::from_secs(15)).await;
        let mut faults = network.faults.lock();
        faults.extend([3, 41].map(|cluster| (cluster, Fault::Partitioned)));
        faults.extend([30, 36, 48, 55].map(|cluster| (cluster, Fault::Forging)));
    };
    let (mut outcomes, ()) = tokio::join!(traffic.replay_queries(&network), inject_faults);
    let latencies = [0.5, 0.9, 0.99].map(|x| compute_latency(&outcomes, x, |_| true));
    let query_count = outcomes.len();
    outcomes.retain(|x| x.is_answered);
    outcomes.sort_by(|x, y| y.latency_seconds.total_cmp(&x.latency_seconds));
    let jobs = network.job_seconds.lock();
    let slowest = &outcomes[..query_count / 100];
    let mut slowest_jobs = [0.0; 3];
    for times in slowest.iter().map(|x| &jobs[&x.query.id]) {
        let job = times.iter().max_by(|x, y| x[0].total_cmp(&y[0])).unwrap();
        for (sum, value) in slowest_jobs
            .iter_mut()
            .zip([times.len() as f64, job[0], job[1]])
        {
            *sum += value / slowest.len() as f64;
        }
    }
    let schedulers = network.schedulers.lock();
    let retry_count: u64 = schedulers.iter().map(|x| x.metrics.job_retries.get()).sum();
    let report = Report {
        refused_share: 1.0 - outcomes.len() as f64 / query_count as f64,
        latencies,
        repeated_share: retry_count as f64 / jobs.values().map(Vec::len).sum::<usize>() as f64,
        slowest_jobs,
        job_count_p99: compute_quantile(jobs.values().map(|x| x.len() as f64), 0.99),
        busy_cores: network.cpu_seconds.lock().iter().sum::<f64>() / 60.0,
    };
    println!("{report:.3?}");
    report
}

#[tokio::test(start_paused = true)]
async fn the_slowest_percent_of_queries_with_views_repeat_few_jobs_and_none_is_refused() {
    let report = run_benchmark(1, &VIEW_COSTS).await;
    let [_, job_seconds, cpu_seconds] = report.slowest_jobs;
    assert!(report.refused_share == 0.0 && report.latencies[2] < 2.8);
    assert!(report.repeated_share < 0.1 && job_seconds < 2.0 * cpu_seconds);
    assert!(report.job_count_p99 <= f64::from(RUN_COUNT) && report.busy_cores < 270.0);
}

#[tokio::test(start_paused = true)]
#[ignore = "takes a minute"]
async fn without_views_only_the_largest_scans_are_refused() {
    let report = run_benchmark(1, &INDEX_COSTS).await;
    assert!(report.refused_share < 0.04 && report.latencies[0] < 0.5);
}
