//! The allocator, and how long it keeps freed memory.

use std::{ffi::c_long, io, thread, time::Duration};

use mimalloc::{MiMalloc, option_set, sys};
use tallyhouse_runtime::get_resident_bytes;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// How long freed memory is kept. A proof that has to fault its memory in again is much slower.
const PURGE_DELAY_MS: c_long = 900_000;
/// Only larger blocks are returned to the system as soon as they are freed.
const IMMEDIATE_PURGE_KIB: c_long = 1 << 20;
/// Above this share of its budget, a node returns all freed memory.
const MAX_RESIDENT_PERCENT: u64 = 80;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub fn configure_allocator() {
    option_set(sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // The default multiplies the delay by 4.
    option_set(sys::mi_option_arena_purge_mult, 1);
    option_set(
        sys::mi_option_arena_purge_immediate_size,
        IMMEDIATE_PURGE_KIB,
    );
    // A vector that grows stays in memory that has been touched.
    option_set(sys::mi_option_remap_threshold, 0);
}

/// A client touches little of each huge page, and clearing one can take milliseconds in a virtual
/// machine. Child processes inherit the setting. See `journal/client-cpu.md`.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Keeps freed memory from taking the process past `budget_bytes`. The memory pool bounds only the
/// memory in use.
pub fn limit_retained_memory(budget_bytes: u64) -> io::Result<()> {
    let follow_size = move || {
        while let Some(resident_bytes) = get_resident_bytes() {
            if resident_bytes > budget_bytes / 100 * MAX_RESIDENT_PERCENT {
                mimalloc::collect(true);
            }
            thread::sleep(POLL_INTERVAL);
        }
    };
    thread::Builder::new()
        .name("purge".into())
        .spawn(follow_size)
        .map(drop)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{hint::black_box, time::Instant};

    use super::*;

    #[test]
    fn freed_memory_is_kept_only_within_the_budget() {
        configure_allocator();
        let budget_bytes = 200 << 20;
        drop(black_box([(); 16].map(|()| vec![1u8; 16 << 20])));
        assert!(get_resident_bytes().unwrap() > budget_bytes);
        limit_retained_memory(budget_bytes).unwrap();
        let start = Instant::now();
        while get_resident_bytes().unwrap() > budget_bytes {
            assert!(start.elapsed() < Duration::from_secs(60));
            thread::sleep(POLL_INTERVAL);
        }
    }
}
