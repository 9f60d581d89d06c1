//! Memory by consumer, and CPU time by thread pool.

use std::{
    collections::{BTreeMap, HashMap},
    ffi::OsString,
    fmt, fs,
};

use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use crate::{Consumer, MemoryPool, get_resident_bytes};

/// The seconds that a thread has run, and has waited for a core.
type ThreadTimes = [f64; 2];

struct RuntimeCollector {
    memory: MemoryPool,
    threads: Mutex<ThreadTotals>,
}

/// A thread that exits keeps the time that it had at the last scrape.
#[derive(Default)]
struct ThreadTotals {
    by_thread: HashMap<OsString, ThreadTimes>,
    by_pool: BTreeMap<String, ThreadTimes>,
}

pub fn register_metrics(registry: &mut Registry, memory: &MemoryPool) {
    let help = "Times that the resident size made the node release memory";
    let call_counts = memory.reclaimers().call_counts.clone();
    registry.register("memory_reclaims", help, call_counts);
    registry.register_collector(Box::new(RuntimeCollector {
        memory: memory.clone(),
        threads: Mutex::default(),
    }));
}

/// Returns the name of a thread without its index, and its times.
fn read_thread(task: &fs::DirEntry) -> Option<(String, ThreadTimes)> {
    let name = fs::read_to_string(task.path().join("comm")).ok()?;
    let pool = name.trim_end_matches(|x: char| !x.is_ascii_alphabetic());
    let text = fs::read_to_string(task.path().join("schedstat")).ok()?;
    let mut seconds = (text.split(' ')).filter_map(|x| Some(x.parse::<f64>().ok()? / 1e9));
    Some((pool.to_owned(), [seconds.next()?, seconds.next()?]))
}

impl ThreadTotals {
    fn update_totals(&mut self) {
        let previous = std::mem::take(&mut self.by_thread);
        for task in fs::read_dir("/proc/self/task")
            .into_iter()
            .flatten()
            .flatten()
        {
            let Some((pool, times)) = read_thread(&task) else {
                continue;
            };
            let before = previous.get(&task.file_name()).copied().unwrap_or_default();
            for (index, total) in self.by_pool.entry(pool).or_default().iter_mut().enumerate() {
                *total += (times[index] - before[index]).max(0.0);
            }
            self.by_thread.insert(task.file_name(), times);
        }
    }
}

impl fmt::Debug for RuntimeCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RuntimeCollector")
    }
}

impl Collector for RuntimeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "Reserved or cached bytes";
        let mut family =
            encoder.encode_descriptor("memory_bytes", help, None, MetricType::Gauge)?;
        for consumer in Consumer::ALL {
            let labels = [("consumer", format!("{consumer:?}"))];
            let gauge = ConstGauge::new(self.memory.get_used_bytes(consumer) as f64);
            gauge.encode(family.encode_family(&labels)?)?;
        }
        let (name, help) = (
            "memory_resident_bytes",
            "Resident size without mapped files",
        );
        ConstGauge::new(get_resident_bytes().unwrap_or(0) as f64)
            .encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)?;
        let mut threads = self.threads.lock();
        threads.update_totals();
        for (index, name, help) in [
            (0, "thread_cpu_seconds", "CPU time of threads"),
            (
                1,
                "thread_wait_seconds",
                "Time that threads waited for a core",
            ),
        ] {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (pool, times) in &threads.by_pool {
                let labels = [("pool", pool.as_str())];
                ConstCounter::new(times[index]).encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
