//! File mappings that survive read errors. See `journal/storage-growth.md`.
//!
//! The kernel reports an unreadable sector or a truncated file under a mapping as `SIGBUS`. The
//! handler here replaces that mapping with zeros and marks it as faulted, which the store treats as
//! corruption. A result that was computed from those zeros fails the commitments, like any other
//! that is computed from damaged rows.

#![allow(unsafe_code, reason = "queries read rows in place from the page cache")]

use std::{
    fs::{self, File},
    io, ptr,
    sync::{
        LazyLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use memmap2::Mmap;
use parking_lot::Mutex;

const DEFAULT_MAX_MAP_COUNT: usize = 65_530;
const MAX_SLOT_COUNT: usize = 1 << 18;

/// The address range of one mapping. `start` is 0 while the slot is free.
struct Slot {
    start: AtomicUsize,
    length: AtomicUsize,
    has_faulted: AtomicBool,
}

/// Static and atomic, because a signal handler can neither lock nor allocate.
static SLOTS: [Slot; MAX_SLOT_COUNT] = [const {
    Slot {
        start: AtomicUsize::new(0),
        length: AtomicUsize::new(0),
        has_faulted: AtomicBool::new(false),
    }
}; MAX_SLOT_COUNT];

/// Half of the process's limit, since threads and the allocator need mappings too.
pub(crate) static MAX_MAPPING_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let text = fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
    (text.trim().parse().unwrap_or(DEFAULT_MAX_MAP_COUNT) / 2).min(MAX_SLOT_COUNT)
});

static FREE_SLOTS: LazyLock<Mutex<Vec<&Slot>>> = LazyLock::new(|| {
    install_signal_handler();
    Mutex::new(SLOTS[..*MAX_MAPPING_COUNT].iter().rev().collect())
});

pub(crate) struct Mapping {
    memory: Mmap,
    slot: &'static Slot,
}

impl Mapping {
    /// Fails if [`MAX_MAPPING_COUNT`] mappings exist, or if the kernel refuses another.
    pub fn new(file: &File) -> io::Result<Self> {
        // SAFETY: the store maps only complete files, and afterwards only replaces or unlinks them,
        // which leaves the mapped inode intact. The bytes change only through a fault of the disk.
        let memory = unsafe { Mmap::map(file) }?;
        let slot = FREE_SLOTS.lock().pop().ok_or(io::ErrorKind::OutOfMemory)?;
        slot.has_faulted.store(false, SeqCst);
        slot.length.store(memory.len(), SeqCst);
        slot.start.store(memory.as_ptr().addr(), SeqCst);
        Ok(Self { memory, slot })
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.memory
    }

    pub fn has_faulted(&self) -> bool {
        self.slot.has_faulted.load(SeqCst)
    }
}

impl Drop for Mapping {
    /// Runs before `memory` is unmapped, so no slot names a range that has another owner.
    fn drop(&mut self) {
        self.slot.start.store(0, SeqCst);
        FREE_SLOTS.lock().push(self.slot);
    }
}

fn install_signal_handler() {
    // SAFETY: all-zero bytes are a valid `sigaction`, and the handler has the signature that
    // `SA_SIGINFO` requires.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut())
    };
    assert_eq!(result, 0, "SIGBUS accepts a handler");
}

extern "C" fn handle_bus_error(signal: i32, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `info`.
    let address = unsafe { (*info).si_addr() }.addr();
    for slot in &SLOTS {
        let (start, length) = (slot.start.load(SeqCst), slot.length.load(SeqCst));
        // The second load rejects a slot that was reused between the first two.
        if start == 0 || address.wrapping_sub(start) >= length || slot.start.load(SeqCst) != start {
            continue;
        }
        slot.has_faulted.store(true, SeqCst);
        let start = ptr::without_provenance_mut(start);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
        // SAFETY: the range is exactly one `Mapping`, which the interrupted thread has borrowed.
        if unsafe { libc::mmap(start, length, libc::PROT_READ, flags, -1, 0) } == start {
            return;
        }
    }
    // SAFETY: both calls are async-signal-safe. They end the process as if there were no handler.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
