//! The resources that all services of a node share: its memory and its threads.

mod cache;
mod memory;
mod metrics;
mod pressure;
mod resident;
mod threads;

pub use cache::build_lru_cache;
pub use memory::{Consumer, MemoryError, MemoryPool, Reservation};
pub use metrics::register_metrics;
pub use pressure::Reclaimable;
pub use resident::get_resident_bytes;
pub use threads::{ThreadPriority, build_io_runtime, configure_thread_pool, get_thread_cpu_time};
