//! Machines on which five nodes compete for four cores.

use super::*;

const SCAN_SECONDS: f64 = 200.0;
const WIDE_AREA_ROUND_TRIP: Duration = Duration::from_millis(40);

fn start_network() -> Arc<Network> {
    Network::start_with_topology(Topology::SIXTY_MACHINES, LOCAL_ROUND_TRIP)
}

async fn measure_lone_scan(network: &Arc<Network>) -> f64 {
    let mut traffic = Traffic::new(9);
    let (_, query) = &mut traffic.add_queries(1.0..2.0, 1.0, DASHBOARDS)[0];
    (query.runs, query.scan_seconds) = (0..60, SCAN_SECONDS);
    let latency = compute_latency(&traffic.replay_queries(network).await, 1.0, |_| true);
    println!("lone scan {latency:.2}");
    latency
}

#[tokio::test(start_paused = true)]
async fn a_lone_scan_is_spread_over_the_machines_that_other_services_leave_free() {
    for busy_machine_count in [0, 3] {
        let mut topology = Topology::SIXTY_MACHINES;
        topology.busy_machine_count = busy_machine_count;
        let network = Network::start_with_topology(topology, LOCAL_ROUND_TRIP);
        assert!(measure_lone_scan(&network).await < 2.5 * SCAN_SECONDS / topology.count_cores());
    }
}

#[tokio::test(start_paused = true)]
async fn idle_cores_repeat_all_the_jobs_of_stalled_machines_after_one_delay() {
    let network = start_network();
    let faults = [30, 36, 42, 48, 54, 59].map(|index| (index, Fault::Stalled));
    network.faults.lock().extend(faults);
    assert!(measure_lone_scan(&network).await < 6.0);
}

/// Returns 30 s of queries with a burst. A tenth are scans, of `run_seconds` to 4 times that for each run.
fn generate_mixed_traffic(seed: u64, run_seconds: f64) -> Traffic {
    let (mut traffic, mut rng) = (Traffic::new(seed), StdRng::seed_from_u64(seed));
    for (period, factor) in [(1.0..31.0, 0.8), (11.0..21.0, 1.2)] {
        traffic.add_queries(period.clone(), 0.9 * factor * MEAN_RATE, Mix(0.4, 0.0));
        for (_, query) in traffic.add_queries(period, 0.1 * factor * MEAN_RATE, SELECTIVE) {
            let run_count = [1, 1, 1, 3, 3, 3, 8, 8, 30, 60][query.id as usize % 10];
            query.runs = 0..run_count;
            query.scan_seconds = f64::from(run_count) * run_seconds * 4f64.powf(rng.random());
        }
    }
    traffic
}

#[tokio::test(start_paused = true)]
async fn a_third_of_the_machines_at_a_third_of_the_speed_add_under_half_to_the_latency() {
    let traffic = generate_mixed_traffic(13, 0.4);
    let mut latencies = Vec::new();
    // Both have the same total speed.
    for time_factors in [[1.0; 3], [1.0, 1.0, 3.0].map(|x| x * 7.0 / 9.0)] {
        let mut topology = Topology::SIXTY_MACHINES;
        topology.time_factors = time_factors;
        let network = Network::start_with_topology(topology, WIDE_AREA_ROUND_TRIP);
        let outcomes = traffic.replay_queries(&network).await;
        latencies.push([
            compute_latency(&outcomes, 0.99, |_| true),
            compute_latency(&outcomes, 0.99, is_cheap),
        ]);
    }
    println!("p99 of all and of cheap queries, uniform and mixed: {latencies:.2?}");
    assert!((0..2).all(|index| latencies[1][index] <= 1.5 * latencies[0][index]));
}

#[tokio::test(start_paused = true)]
async fn each_of_a_hundred_simultaneous_scans_is_refused_at_once_or_answered_in_time() {
    let (mut traffic, mut rng) = (Traffic::new(14), StdRng::seed_from_u64(14));
    for (_, query) in traffic.add_queries(0.0..0.1, 1_000.0, SELECTIVE) {
        (query.runs, query.scan_seconds) = (0..5, 8.0 * 4f64.powf(rng.random()));
    }
    let network = Network::start_with_topology(Topology::TEN_SHARED_MACHINES, WIDE_AREA_ROUND_TRIP);
    // Siblings find each other meanwhile.
    sleep(Duration::from_secs(1)).await;
    let outcomes = traffic.replay_queries(&network).await;
    let (answers, refusals): (Vec<_>, Vec<_>) = outcomes.iter().partition(|x| x.is_answered);
    let [last_answer, last_refusal] = [&answers, &refusals]
        .map(|list| list.iter().map(|x| x.latency_seconds).fold(0.0, f64::max));
    println!(
        "{} answers by {last_answer:.1}, refusals by {last_refusal:.1}",
        answers.len()
    );
    assert!(answers.len() >= 10 && last_answer < 25.0 && last_refusal < 2.0);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_sends_no_further_jobs_to_holders_that_lack_the_rows() {
    let (network, mut traffic) = (start_network(), Traffic::new(15));
    let lagging_count = 20;
    network.lagging_machines.lock().0 = Vec::from_iter(0..lagging_count);
    let client = Client::new(&network);
    for (_, query) in traffic.add_queries(0.0..1.0, 20.0, SELECTIVE) {
        (query.runs, query.scan_seconds) = (0..1, 0.1);
        client.send_to_coordinator(0, query).await.unwrap();
    }
    let refusal_count = network.lagging_machines.lock().1;
    println!("{refusal_count} jobs lacked their rows");
    assert!(refusal_count <= lagging_count.into());
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_reports_those_that_it_has_found_faulty_until_they_recover() {
    let (network, mut traffic) = (start_network(), Traffic::new(17));
    (network.faults.lock()).extend([(3, Fault::Partitioned), (5, Fault::Forging)]);
    let (_, query) = &mut traffic.add_queries(0.0..1.0, 1.0, SELECTIVE)[0];
    (query.runs, query.scan_seconds) = (0..60, SCAN_SECONDS);
    (Client::new(&network).send_to_coordinator(0, query).await).unwrap();
    let scheduler = network.schedulers.lock()[0].clone();
    let list_clusters = || {
        let nodes = scheduler.list_slow_coordinators(Topology::SIXTY_MACHINES.list_coordinators());
        Vec::from_iter(nodes.iter().map(|node| node.cluster.0))
    };
    network.faults.lock().clear();
    assert_eq!(list_clusters(), [3, 5]);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(list_clusters(), [5]);
}

#[tokio::test(start_paused = true)]
async fn the_scans_of_one_node_do_not_delay_the_cheaper_queries_of_its_siblings() {
    let network = start_network();
    let outcomes = generate_mixed_traffic(10, 1.0)
        .replay_queries(&network)
        .await;
    let [cheap, medium, large] = [0.0..1.0, 1.0..30.0, 30.0..1e3]
        .map(|costs| compute_latency(&outcomes, 0.99, |x| costs.contains(&x.scan_seconds)));
    let cpu_seconds: f64 = network.cpu_seconds.lock().iter().sum();
    println!(
        "p99: cheap {cheap:.2}, medium {medium:.2}, large {large:.2}; CPU time {cpu_seconds:.0}"
    );
    assert!(cheap < 0.3 && medium < 4.0 && large < 11.0);
}

#[tokio::test(start_paused = true)]
async fn spare_cores_repeat_the_jobs_of_machines_that_slow_down_without_warning() {
    let mut traffic = Traffic::new(16);
    for (_, query) in traffic.add_queries(1.0..31.0, 2.0, SELECTIVE) {
        (query.plan, query.runs, query.scan_seconds) = (query.id, 4..19, 6.0);
    }
    let mut topology = Topology::SIXTY_MACHINES;
    topology.has_jitter = true;
    let network = Network::start_with_topology(topology, WIDE_AREA_ROUND_TRIP);
    let outcomes = traffic.replay_queries(&network).await;
    let latencies = [0.5, 0.9, 1.0].map(|share| compute_latency(&outcomes, share, |_| true));
    let cpu_seconds: f64 = network.cpu_seconds.lock().iter().sum();
    println!("p50, p90, maximum {latencies:.2?}; CPU time {cpu_seconds:.0}");
    assert!(latencies[1] < 1.55 && cpu_seconds < 700.0);
}
