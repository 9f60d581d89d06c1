use tallyhouse_ledger_types::TableId;
use tallyhouse_primitives::{Digest, Identity};

use super::{
    super::{Machine, TaskKind},
    *,
};

fn add_task(queue: &mut RunQueue, query_ms: u64, cpu_ms: u64, memory_bytes: u64) -> Arc<Gate> {
    let spec = TaskSpec {
        group: (query_ms, TaskKind::Piece),
        job_key: None,
        accounts: [Account::Key(Identity([1; 32])), Account::Table(TableId(1))],
        arrival: queue.charged_at,
        weight: Weight::default(),
        query_seconds: query_ms as f64 / 1e3,
        cpu_seconds: cpu_ms as f64 / 1e3,
        memory_bytes,
    };
    queue.add_task(spec, queue.charged_at)
}

#[test]
fn cheaper_queries_narrow_and_preempt_a_scan_until_they_end() {
    let now = Instant::now();
    let mut queue = RunQueue::new(4, 1_000, now);
    let scan = add_task(&mut queue, 20_000, 2_000, 0);
    let medium = add_task(&mut queue, 3_000, 3_000, 0);
    assert_eq!([&scan, &medium].map(|x| x.get_thread_count()), [1, 4]);
    let first = add_task(&mut queue, 50, 50, 0);
    assert_eq!(
        [&scan, &medium, &first].map(|x| x.get_thread_count()),
        [0, 4, 1]
    );
    let second = add_task(&mut queue, 60, 60, 0);
    assert_eq!([&medium, &second].map(|x| x.get_thread_count()), [3, 1]);
    queue.remove_task(&medium, None, now);
    assert_eq!(scan.get_thread_count(), 3);
}

#[test]
fn peers_get_one_thread_each() {
    let mut queue = RunQueue::new(4, 1_000, Instant::now());
    let tasks = [20_000, 21_000, 22_000, 23_000].map(|ms| add_task(&mut queue, ms, 2_000, 0));
    assert_eq!(tasks.map(|x| x.get_thread_count()), [1; 4]);
}

#[test]
fn a_scan_uses_the_memory_that_a_much_larger_one_has_left() {
    let mut queue = RunQueue::new(4, 1_000, Instant::now());
    add_task(&mut queue, 1_000_000, 4_000, 450);
    let tasks = [(); 2].map(|()| add_task(&mut queue, 60_000, 1_000, 260));
    assert_eq!(tasks.map(|x| x.get_thread_count() > 0), [true, false]);
}

#[test]
fn siblings_with_a_core_for_each_thread_report_only_their_own_load() {
    let now = Instant::now();
    let [mut queue, mut sibling] = [(); 2].map(|()| RunQueue::new(4, 1_000, now));
    add_task(&mut sibling, 1_000, 250, 0);
    for (core_count, expected_backlog_ms) in [(8, 0), (7, 250)] {
        let id = Digest::default();
        queue.siblings.machine = Some(Machine { id, core_count });
        queue.record_sibling(1, sibling.refresh_demand(now), now);
        let ranks = queue.report_load(now).ranks;
        assert_eq!(
            ranks.iter().map(|x| x.backlog_ms).sum::<u32>(),
            expected_backlog_ms
        );
    }
}

#[test]
fn a_large_scan_leaves_memory_for_a_smaller_one() {
    let mut queue = RunQueue::new(4, 1_000, Instant::now());
    let large = [(); 4].map(|()| add_task(&mut queue, 60_000, 300, 240));
    assert_eq!(
        large.map(|x| x.get_thread_count() > 0),
        [true, true, false, false]
    );
    assert!(add_task(&mut queue, 1_000, 300, 400).get_thread_count() > 0);
}

#[test]
fn scarce_memory_serializes_only_large_tasks() {
    let mut queue = RunQueue::new(4, 1_000, Instant::now());
    queue.is_memory_scarce = true;
    let tasks =
        [(300, 240), (300, 240), (50, 10)].map(|(ms, bytes)| add_task(&mut queue, ms, ms, bytes));
    assert_eq!(tasks.map(|x| x.get_thread_count() > 0), [true, false, true]);
}

#[test]
fn memory_bounds_large_tasks_without_blocking_cheap_ones() {
    let now = Instant::now();
    let mut queue = RunQueue::new(4, 1_000, now);
    let [first, second] = [(); 2].map(|()| add_task(&mut queue, 9_000, 300, 800));
    let cheap = add_task(&mut queue, 50, 50, 100);
    let thread_counts = [&first, &second, &cheap].map(|x| x.get_thread_count());
    assert_eq!(thread_counts, [4, 0, 1]);
    queue.remove_task(&first, None, now);
    queue.remove_task(&cheap, None, now);
    assert_eq!(second.get_thread_count(), 4);
    queue.remove_task(&second, None, now);
    assert_eq!((queue.free_bytes, queue.groups.len()), (1_000, 0));
}

#[test]
fn a_sibling_preempts_only_higher_ranks_and_only_until_it_stops() {
    let now = Instant::now();
    let [mut queue, mut sibling] = [(); 2].map(|()| RunQueue::new(4, 1_000, now));
    queue.siblings.machine = Some(Machine {
        id: Digest::default(),
        core_count: 4,
    });
    let scan = add_task(&mut queue, 20_000, 2_000, 0);
    for _ in 0..4 {
        add_task(&mut sibling, 1_000, 250, 0);
    }
    queue.record_sibling(1, sibling.refresh_demand(now), now);
    let cheap = add_task(&mut queue, 50, 50, 0);
    assert_eq!([&scan, &cheap].map(|x| x.get_thread_count()), [0, 1]);
    queue.refresh_demand(now + Duration::from_secs(1));
    assert_eq!(scan.get_thread_count(), 4);
}

#[test]
fn memory_pressure_cancels_only_the_largest_started_task() {
    let mut queue = RunQueue::new(4, 1_000, Instant::now());
    let tasks = [100, 300, 700].map(|bytes| add_task(&mut queue, 300, 300, bytes));
    queue.cancel_largest_task();
    queue.cancel_largest_task();
    assert_eq!(tasks.map(|x| x.is_cancelled()), [false, true, false]);
}

#[test]
fn a_task_that_waits_for_memory_lends_its_rank_and_blocks_no_small_task() {
    let now = Instant::now();
    let mut queue = RunQueue::new(4, 1_000, now);
    add_task(&mut queue, 60_000, 300, 600);
    let blocked = add_task(&mut queue, 500, 300, 600);
    let small = add_task(&mut queue, 1_000, 10, 1);
    assert_eq!([blocked, small].map(|x| x.get_thread_count()), [0, 1]);
    let ranks = Vec::from_iter(queue.refresh_demand(now).claims.iter().map(|x| x.rank));
    assert_eq!(ranks, [queue.tasks[0].rank; 2]);
}
