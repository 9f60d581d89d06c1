//! The scheduler's targets, under seeded open-loop traffic in simulated time.

mod kernel;
mod network;
mod sixty_machines;
mod three_hundred_nodes;
mod topology;

use std::{ops::Range, sync::Arc, time::Duration};

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_rpc::ErrorKind;
use tokio::time::{Instant, sleep, sleep_until};

use self::{
    network::{Client, Fault, Network, Query},
    topology::Topology,
};

const LOCAL_ROUND_TRIP: Duration = Duration::from_millis(2);
const KEY_COUNT: u8 = 200;
const OVERLOADING_KEY: u8 = 0;
/// 2,000 queries a minute.
const MEAN_RATE: f64 = 100.0 / 3.0;

/// The shares of queries that read a few pages of each run, and that scan for 1 to 30 core-seconds.
/// The rest are repeated, and need only a final step.
#[derive(Clone, Copy)]
struct Mix(f64, f64);

const DASHBOARDS: Mix = Mix(0.27, 0.03);
const ANALYSTS: Mix = Mix(0.45, 0.3);
const SELECTIVE: Mix = Mix(1.0, 0.0);

struct Traffic {
    rng: StdRng,
    /// Each with its due time in seconds.
    queries: Vec<(f64, Query)>,
}

struct Outcome {
    query: Query,
    due_seconds: f64,
    latency_seconds: f64,
    is_answered: bool,
}

impl Traffic {
    fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            queries: Vec::new(),
        }
    }

    /// Adds `rate` queries a second, and returns them. Keys and windows are skewed.
    fn add_queries(&mut self, period: Range<f64>, rate: f64, mix: Mix) -> &mut [(f64, Query)] {
        let (first_index, rng) = (self.queries.len(), &mut self.rng);
        for _ in 0..((period.end - period.start) * rate) as usize {
            let (run_count, scan_seconds) = match rng.random::<f64>() {
                draw if draw < mix.0 => {
                    let run_count = 6f64.powf(rng.random()).floor();
                    (run_count, run_count * rng.random_range(0.02..0.06))
                }
                draw if draw < mix.0 + mix.1 => {
                    let scan_seconds = 30f64.powf(rng.random());
                    ((scan_seconds / 2.0).ceil().min(5.0), scan_seconds)
                }
                _ => (0.0, 0.0),
            };
            let query = Query {
                id: self.queries.len() as u32,
                key: f64::from(KEY_COUNT).powf(rng.random()) as u8,
                table: 0,
                plan: self.queries.len() as u32,
                runs: 0..run_count as u16,
                scan_seconds,
                estimate_ratio: 0.6 * 2f64.powf(rng.random_range(-0.5..0.5)),
                unit_seconds: None,
                can_be_overtaken: false,
                claims_continuation: false,
            };
            self.queries.push((rng.random_range(period.clone()), query));
        }
        &mut self.queries[first_index..]
    }

    async fn replay_queries(&self, network: &Arc<Network>) -> Vec<Outcome> {
        let clients = Vec::from_iter((0..KEY_COUNT).map(|_| Arc::new(Client::new(network))));
        let start = Instant::now();
        let tasks = self.queries.iter().cloned().map(|(due_seconds, query)| {
            let client = clients[usize::from(query.key)].clone();
            tokio::spawn(async move {
                sleep_until(start + Duration::from_secs_f64(due_seconds)).await;
                let errors = client.send_query(&query).await.err().unwrap_or_default();
                assert!(
                    errors.iter().all(|x| x.kind == ErrorKind::OverCapacity),
                    "{errors:?}"
                );
                Outcome {
                    query,
                    due_seconds,
                    latency_seconds: start.elapsed().as_secs_f64() - due_seconds,
                    is_answered: errors.is_empty(),
                }
            })
        });
        join_all(tasks)
            .await
            .into_iter()
            .map(Result::unwrap)
            .collect()
    }
}

fn compute_quantile(values: impl Iterator<Item = f64>, fraction: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * fraction) as usize]
}

/// Returns a quantile of the latencies of the selected queries. A refusal counts as infinite.
fn compute_latency(outcomes: &[Outcome], fraction: f64, select: impl Fn(&Query) -> bool) -> f64 {
    let selected = outcomes.iter().filter(|outcome| select(&outcome.query));
    let latencies = selected.map(|x| {
        if x.is_answered {
            x.latency_seconds
        } else {
            f64::INFINITY
        }
    });
    compute_quantile(latencies, fraction)
}

fn is_cheap(query: &Query) -> bool {
    query.scan_seconds < 1.0
}

#[tokio::test(start_paused = true)]
async fn a_lone_scan_uses_all_cores() {
    let mut traffic = Traffic::new(1);
    let (_, query) = &mut traffic.add_queries(0.0..1.0, 1.0, DASHBOARDS)[0];
    (query.runs, query.scan_seconds) = (0..5, 30.0);
    let outcomes = traffic
        .replay_queries(&Network::start(LOCAL_ROUND_TRIP))
        .await;
    let latency = compute_latency(&outcomes, 1.0, |_| true);
    println!("latency {latency:.2}");
    assert!(latency < 1.5 * 30.0 / Topology::TEN_MACHINES.count_cores());
}

#[tokio::test(start_paused = true)]
async fn a_burst_with_a_faulty_node_refuses_nothing_and_spares_cheap_queries() {
    for (fault, round_trip_ms, max_cheap_seconds) in [
        (None, 2, 1.0),
        (Some(Fault::Partitioned), 2, 1.5),
        (Some(Fault::Stalled), 2, 1.5),
        (Some(Fault::Partitioned), 200, 2.5),
    ] {
        let network = Network::start(Duration::from_millis(round_trip_ms));
        let mut traffic = Traffic::new(2);
        traffic.add_queries(0.0..120.0, 0.75 * MEAN_RATE, DASHBOARDS);
        traffic.add_queries(60.0..63.0, 265.0, Mix(DASHBOARDS.0, 0.0));
        let inject_fault = async {
            sleep(Duration::from_secs(61)).await;
            network.faults.lock().extend(fault.map(|fault| (1, fault)));
        };
        let (outcomes, ()) = tokio::join!(traffic.replay_queries(&network), inject_fault);
        let [p99, slowest] = [0.99, 1.0].map(|x| compute_latency(&outcomes, x, |_| true));
        let cheap_p99 = compute_latency(&outcomes, 0.99, is_cheap);
        let cpu_seconds = network.cpu_seconds.lock().clone();
        let mean_seconds = cpu_seconds.iter().sum::<f64>() / cpu_seconds.len() as f64;
        let imbalance = compute_quantile(cpu_seconds.into_iter(), 1.0) / mean_seconds;
        println!(
            "p99 {p99:.2}, cheap {cheap_p99:.2}, slowest {slowest:.2}, imbalance {imbalance:.2}"
        );
        assert!(slowest.is_finite() && cheap_p99 < max_cheap_seconds);
        assert!(p99 < max_cheap_seconds.max(2.0) && imbalance < 1.5);
    }
}

#[tokio::test(start_paused = true)]
async fn an_excess_of_scans_delays_only_the_largest() {
    let mut traffic = Traffic::new(3);
    traffic.add_queries(0.0..60.0, MEAN_RATE, ANALYSTS);
    let outcomes = traffic
        .replay_queries(&Network::start(LOCAL_ROUND_TRIP))
        .await;
    let timely = outcomes
        .iter()
        .filter(|x| x.is_answered && x.latency_seconds < 2.0);
    let timely_share = timely.count() as f64 / outcomes.len() as f64;
    let cheap_p99 = compute_latency(&outcomes, 0.99, is_cheap);
    let slowest = compute_quantile(outcomes.iter().map(|x| x.latency_seconds), 1.0);
    println!("timely {timely_share:.3}, cheap p99 {cheap_p99:.2}, slowest {slowest:.1}");
    assert!(timely_share > 0.8 && cheap_p99 < 0.5);
}

#[tokio::test(start_paused = true)]
async fn an_overload_keeps_the_throughput_and_refuses_at_once() {
    let (mut answer_rates, capacity) = (Vec::new(), 100.0);
    for factor in [1.0, 3.0, 10.0] {
        let mut traffic = Traffic::new(4);
        traffic.add_queries(0.0..30.0, factor * capacity, SELECTIVE);
        let outcomes = traffic
            .replay_queries(&Network::start(LOCAL_ROUND_TRIP))
            .await;
        let (answers, refusals): (Vec<_>, Vec<_>) = outcomes.iter().partition(|x| x.is_answered);
        let is_counted =
            |x: &&&Outcome| (20.0..30.0).contains(&(x.due_seconds + x.latency_seconds));
        let counted = answers.iter().filter(is_counted);
        answer_rates.push(counted.clone().count() as f64 / 10.0);
        let timely_rate = counted.filter(|x| x.latency_seconds < 2.0).count() / 10;
        let refusal_times = refusals.iter().map(|x| x.latency_seconds).chain([0.0]);
        let refusal_p99 = compute_quantile(refusal_times, 0.99);
        let p99 = compute_quantile(answers.iter().map(|x| x.latency_seconds), 0.99);
        println!(
            "{answer_rates:?}/s, {timely_rate} timely, p99 {p99:.2}; {} refusals, p99 {refusal_p99:.3}",
            refusals.len()
        );
        assert!(refusals.is_empty() == (factor == 1.0) && refusal_p99 < 0.2);
    }
    assert!(answer_rates.iter().all(|rate| *rate > 0.9 * capacity));
}

#[tokio::test(start_paused = true)]
async fn an_overloading_key_or_table_at_most_doubles_the_latency_of_others() {
    let mut p99s = Vec::new();
    for (rate, mix, has_many_keys) in [
        (0.0, DASHBOARDS, false),
        (500.0, DASHBOARDS, false),
        (500.0, SELECTIVE, false),
        (500.0, SELECTIVE, true),
    ] {
        let mut traffic = Traffic::new(5);
        let baseline_count = traffic.add_queries(10.0..40.0, 15.0, DASHBOARDS).len();
        for (_, query) in traffic.add_queries(0.0..40.0, rate, mix) {
            match has_many_keys {
                true => (query.table, query.key) = (1, 100 + (query.id % 100) as u8),
                false => query.key = OVERLOADING_KEY,
            }
        }
        for (_, query) in &mut traffic.queries[..baseline_count] {
            query.key = 1 + query.key / 4;
        }
        let outcomes = traffic
            .replay_queries(&Network::start(LOCAL_ROUND_TRIP))
            .await;
        p99s.push(compute_latency(&outcomes[..baseline_count], 0.99, |_| true));
    }
    println!("{p99s:.2?}");
    assert!(p99s.iter().all(|p99| *p99 <= 2.0 * p99s[0]));
}

/// The client's hedge doubles the work, since the simulated workers have no caches.
#[tokio::test(start_paused = true)]
async fn a_coordinator_with_slow_checks_does_not_repeat_its_jobs() {
    let (network, mut traffic) = (Network::start(LOCAL_ROUND_TRIP), Traffic::new(6));
    *network.check_delay.lock() = Duration::from_secs(20);
    let (_, query) = &mut traffic.add_queries(0.0..1.0, 1.0, DASHBOARDS)[0];
    (query.runs, query.scan_seconds) = (0..5, 5.0);
    assert!(traffic.replay_queries(&network).await[0].is_answered);
    let cpu_seconds: f64 = network.cpu_seconds.lock().iter().sum();
    println!("CPU time {cpu_seconds:.1}");
    assert!(cpu_seconds < 3.0 * 5.0);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_is_admitted_just_before_an_overload_finishes_during_it() {
    let mut traffic = Traffic::new(7);
    let (_, query) = &mut traffic.add_queries(0.0..0.1, 10.0, DASHBOARDS)[0];
    (query.runs, query.scan_seconds) = (0..5, 30.0);
    traffic.add_queries(0.2..45.0, 400.0, SELECTIVE);
    let outcomes = traffic
        .replay_queries(&Network::start(LOCAL_ROUND_TRIP))
        .await;
    let slowest = compute_quantile(outcomes.iter().map(|x| x.latency_seconds), 1.0);
    println!(
        "scan {:.1}, slowest {slowest:.1}",
        outcomes[0].latency_seconds
    );
    assert!(outcomes[0].is_answered && slowest < 26.0);
}

#[tokio::test(start_paused = true)]
async fn admission_corrects_a_low_estimate_of_the_final_step() {
    let (network, mut traffic) = (Network::start(LOCAL_ROUND_TRIP), Traffic::new(8));
    *network.omitted_final_share.lock() = 0.8;
    traffic.add_queries(0.0..1.0, 1.0, Mix(0.0, 0.0));
    let (client, query) = (Client::new(&network), &traffic.queries[0].1);
    // Twice the capacity of one node.
    let send_query = async |index: u32| {
        sleep(Duration::from_millis(6) * index).await;
        let (start, key) = (Instant::now(), (index % u32::from(KEY_COUNT)) as u8);
        _ = client
            .send_to_coordinator(
                0,
                &Query {
                    key,
                    plan: index,
                    ..query.clone()
                },
            )
            .await;
        start.elapsed().as_secs_f64()
    };
    let slowest = compute_quantile(join_all((0..4_000).map(send_query)).await.into_iter(), 1.0);
    println!("slowest {slowest:.1}");
    assert!(slowest < 8.0);
}

/// Other processes take most of each core, which a node learns only from its first tasks.
#[tokio::test(start_paused = true)]
async fn queries_that_were_admitted_by_a_wrong_forecast_are_refused_before_their_header_expires() {
    let mut topology = Topology::TEN_MACHINES;
    topology.speed = 0.2;
    let (network, mut traffic) = (
        Network::start_with_topology(topology, LOCAL_ROUND_TRIP),
        Traffic::new(8),
    );
    traffic.add_queries(0.0..20.0, 200.0, Mix(0.0, 0.0));
    let client = Client::new(&network);
    let send_query = async |(due_seconds, query): &(f64, Query)| {
        sleep(Duration::from_secs_f64(*due_seconds)).await;
        let start = Instant::now();
        let result = client.send_to_coordinator(0, query).await;
        (start.elapsed().as_secs_f64(), result.is_ok())
    };
    let outcomes = join_all(traffic.queries.iter().map(send_query)).await;
    let slowest = compute_quantile(outcomes.iter().map(|x| x.0), 1.0);
    let answer_count = outcomes.iter().filter(|x| x.1).count();
    println!("slowest {slowest:.1}, {answer_count} answers");
    assert!(slowest < 9.0 && answer_count > 100);
}

/// An open bug: journal/bugs/admitted-query-starves.md. A query with pieces is never refused late.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a query outlasted its timeout")]
async fn scans_that_were_admitted_by_a_wrong_forecast_are_answered_or_refused_in_time() {
    const TIMEOUT_SECONDS: f64 = 25.0;
    let mut topology = Topology::TEN_MACHINES;
    topology.speed = 0.05;
    let network = Network::start_with_topology(topology, LOCAL_ROUND_TRIP);
    let mut traffic = Traffic::new(8);
    traffic.add_queries(0.0..10.0, 200.0, SELECTIVE);
    let outcomes = traffic.replay_queries(&network).await;
    assert!(
        outcomes.iter().any(|x| x.is_answered),
        "no query was answered"
    );
    let slowest = compute_quantile(outcomes.iter().map(|x| x.latency_seconds), 1.0);
    assert!(
        slowest < TIMEOUT_SECONDS,
        "a query outlasted its timeout: {slowest:.1} s"
    );
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_hedges_have_expired_fails_and_then_avoids_its_stalled_worker() {
    let (network, mut traffic) = (Network::start(LOCAL_ROUND_TRIP), Traffic::new(9));
    let (_, query) = &mut traffic.add_queries(0.0..1.0, 1.0, DASHBOARDS)[0];
    (query.runs, query.scan_seconds) = (0..1, 120.0);
    network.faults.lock().insert(1, Fault::Stalled);
    let (client, start) = (Client::new(&network), Instant::now());
    for is_answered in [false, true] {
        *network.job_expiry.lock() = Some(Instant::now() + Duration::from_secs(9));
        assert_eq!(
            client.send_to_coordinator(9, query).await.is_ok(),
            is_answered
        );
    }
    assert!(start.elapsed() < Duration::from_secs(300));
}

#[tokio::test(start_paused = true)]
async fn the_onset_of_an_overload_neither_starves_nor_refuses_an_admitted_statement() {
    for rate in [300.0, 1_000.0] {
        let mut traffic = Traffic::new(7);
        for (_, query) in traffic.add_queries(0.0..20.0, rate, SELECTIVE) {
            (query.key, query.can_be_overtaken) = (query.key % 32, true);
        }
        let outcomes = (traffic.replay_queries(&Network::start(LOCAL_ROUND_TRIP))).await;
        let list_latencies = |is_answered| {
            let selected = outcomes
                .iter()
                .filter(move |x| x.is_answered == is_answered);
            selected.map(|x| x.latency_seconds)
        };
        let [p99, slowest] = [0.99, 1.0].map(|x| compute_quantile(list_latencies(true), x));
        let late_refusal_count = list_latencies(false).filter(|x| *x > 1.0).count();
        let timely_rate = list_latencies(true).filter(|x| *x < 2.0).count() / 20;
        println!(
            "onset: {timely_rate} timely/s, p99 {p99:.1}, slowest {slowest:.1}, {late_refusal_count} late refusals"
        );
        assert!(compute_quantile(list_latencies(false), 0.99) < 0.2);
        assert!(late_refusal_count == 0 && slowest < 17.0);
    }
}

#[tokio::test(start_paused = true)]
async fn false_continuations_at_most_double_the_latency_of_others() {
    let mut p99s = Vec::new();
    for rate in [0.0, 500.0] {
        let mut traffic = Traffic::new(5);
        let baseline_count = traffic.add_queries(10.0..40.0, 15.0, DASHBOARDS).len();
        for (_, query) in traffic.add_queries(0.0..40.0, rate, SELECTIVE) {
            (query.key, query.claims_continuation) = (OVERLOADING_KEY, true);
        }
        let outcomes = (traffic.replay_queries(&Network::start(LOCAL_ROUND_TRIP))).await;
        p99s.push(compute_latency(&outcomes[..baseline_count], 0.99, |_| true));
    }
    println!("beside false continuations: {p99s:.2?}");
    assert!(p99s[1] <= 2.0 * p99s[0]);
}

#[tokio::test(start_paused = true)]
async fn a_scan_with_many_waiters_precedes_cheaper_queries_with_one() {
    let mut traffic = Traffic::new(8);
    for (_, query) in traffic.add_queries(0.5..1.0, 100.0, SELECTIVE) {
        (query.plan, query.runs, query.scan_seconds) = (0, 0..2, 1.0);
    }
    traffic.add_queries(0.0..4.0, 200.0, SELECTIVE);
    let outcomes = (traffic.replay_queries(&Network::start(LOCAL_ROUND_TRIP))).await;
    let slowest = compute_latency(&outcomes, 1.0, |query| query.plan == 0);
    println!("slowest waiter {slowest:.2}");
    assert!(slowest < 1.0);
}

#[tokio::test(start_paused = true)]
async fn a_late_job_is_abandoned_even_without_a_spare_core_and_its_holders_are_penalized() {
    let (network, mut traffic) = (Network::start(LOCAL_ROUND_TRIP), Traffic::new(12));
    traffic.add_queries(0.0..45.0, 300.0, SELECTIVE);
    let abandon_job = async {
        let (nodes, ticket) = (
            Topology::TEN_MACHINES.list_nodes(),
            traffic.queries[0].1.build_ticket(),
        );
        let scheduler = network.schedulers.lock()[0].clone();
        // The delay is derived while the network is idle, and ends once it is saturated.
        (scheduler.abandon_late_job(&ticket, &nodes[8..], Duration::from_secs(2))).await;
        assert!(
            nodes[8..]
                .iter()
                .all(|node| scheduler.failover.is_penalized(*node))
        );
    };
    tokio::select! {
        biased;
        () = abandon_job => {}
        _ = traffic.replay_queries(&network) => panic!("the job outlasted the overload"),
    }
}

/// No node takes half of its machine, but its siblings do.
#[tokio::test(start_paused = true)]
async fn an_overload_of_shared_machines_does_not_starve_an_admitted_scan() {
    let mut traffic = Traffic::new(7);
    let (_, query) = &mut traffic.add_queries(0.0..0.1, 10.0, DASHBOARDS)[0];
    (query.runs, query.scan_seconds) = (0..5, 30.0);
    for (_, query) in traffic.add_queries(0.2..35.0, 400.0, SELECTIVE) {
        let first_run = (query.id % 5) as u16;
        query.runs = first_run..first_run + query.runs.end;
    }
    let network = Network::start_with_topology(Topology::TEN_SHARED_MACHINES, LOCAL_ROUND_TRIP);
    let scan = &traffic.replay_queries(&network).await[0];
    println!("scan {:.1}", scan.latency_seconds);
    assert!(scan.is_answered && scan.latency_seconds < 26.0);
}
