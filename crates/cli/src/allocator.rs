//! The allocator, and how long it keeps freed memory.

use std::ffi::c_long;

use mimalloc::{MiMalloc, option_set, sys};

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// How long freed memory is kept. A proof that has to fault its memory in again is much slower.
const PURGE_DELAY_MS: c_long = 900_000;
/// Only larger blocks are returned to the system as soon as they are freed.
const IMMEDIATE_PURGE_KIB: c_long = 1 << 20;
/// By default a purge returns only huge pages that are entirely free, and so little of a fragmented
/// heap.
const MIN_PURGE_KIB: c_long = 64;
/// Partly used huge pages add about 100 MiB to a node.
pub const MIN_HUGE_PAGE_BUDGET_BYTES: u64 = 512 << 20;

pub fn configure_allocator() {
    option_set(sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // The default multiplies the delay by 4.
    option_set(sys::mi_option_arena_purge_mult, 1);
    option_set(
        sys::mi_option_arena_purge_immediate_size,
        IMMEDIATE_PURGE_KIB,
    );
    option_set(sys::mi_option_arena_purge_min_size, MIN_PURGE_KIB);
    // A vector that grows stays in memory that has been touched.
    option_set(sys::mi_option_remap_threshold, 0);
}

/// A client touches little of each huge page, and clearing one can take milliseconds in a virtual
/// machine. Child processes inherit the setting. See `journal/client-cpu.md`.
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Returns all freed memory to the system.
pub fn purge_heap() {
    mimalloc::collect(true);
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        hint::black_box,
        thread,
        time::{Duration, Instant},
    };

    use tallyhouse_runtime::{MemoryPool, Reclaimable, get_resident_bytes};

    use super::*;

    #[test]
    fn freed_memory_is_kept_only_within_the_budget() {
        configure_allocator();
        let budget_bytes = 200 << 20;
        drop(black_box([(); 16].map(|()| vec![1u8; 16 << 20])));
        // Every huge page keeps a block.
        let blocks = Vec::from_iter((0..2_400).map(|_| vec![1u8; 120 << 10]));
        let _kept_blocks = black_box(Vec::from_iter(black_box(blocks).into_iter().step_by(8)));
        assert!(get_resident_bytes().unwrap() > budget_bytes);
        let memory = MemoryPool::new(budget_bytes);
        memory.add_reclaimer(Reclaimable::FreeHeap, purge_heap);
        memory.enforce_budget().unwrap();
        let start = Instant::now();
        while get_resident_bytes().unwrap() > budget_bytes {
            assert!(start.elapsed() < Duration::from_secs(60));
            thread::sleep(Duration::from_millis(100));
        }
    }
}
