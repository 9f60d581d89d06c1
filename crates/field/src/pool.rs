//! A bounded, process-wide pool of large buffers.
//!
//! The first touch of fresh memory can cost more than the proof that uses it, so buffers are backed
//! by huge pages and kept for reuse.

#![allow(
    unsafe_code,
    reason = "resizes mappings and views them as packed elements"
)]

use std::alloc::{Layout, handle_alloc_error};
use std::collections::VecDeque;
use std::io;

use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;
use parking_lot::Mutex;

use crate::packed::Packed;

/// The default of [`set_idle_limit`].
pub const DEFAULT_IDLE_LIMIT_BYTES: usize = 2 << 30;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Buffers up to this size come from the allocator, because each mapping takes a huge page.
const MAX_HEAP_BYTES: usize = 128 << 10;
/// A request takes only a mapping within this ratio of its size, and leaves the others to the
/// requests that they suit.
const MAX_SIZE_RATIO: usize = 8;

static POOL: Mutex<Pool> = Mutex::new(Pool::new(DEFAULT_IDLE_LIMIT_BYTES));

/// Sets how many bytes of unused buffers the process keeps, and frees any excess.
pub fn set_idle_limit(limit_bytes: usize) {
    let mut pool = POOL.lock();
    pool.limit_bytes = limit_bytes;
    pool.evict_excess();
}

struct Pool {
    /// The least recently used mapping is first.
    idle: VecDeque<MmapMut>,
    limit_bytes: usize,
}

impl Pool {
    const fn new(limit_bytes: usize) -> Self {
        Self {
            idle: VecDeque::new(),
            limit_bytes,
        }
    }

    /// Removes the smallest mapping that holds `size_bytes`, or else the largest smaller one,
    /// preferring the most recently used.
    fn take_mapping(&mut self, size_bytes: usize) -> Option<MmapMut> {
        let sizes = size_bytes / MAX_SIZE_RATIO..=size_bytes.saturating_mul(MAX_SIZE_RATIO);
        let candidates = self.idle.iter().map(|mapping| mapping.len()).enumerate();
        let suitable = candidates.rev().filter(|(_, size)| sizes.contains(size));
        let (index, _) =
            suitable.min_by_key(|(_, size)| (*size < size_bytes, size.abs_diff(size_bytes)))?;
        self.idle.remove(index)
    }

    /// Removes mappings until the limit holds, and returns them so that the caller can unmap them
    /// without the lock.
    fn evict_excess(&mut self) -> Vec<MmapMut> {
        let mut idle_bytes: usize = self.idle.iter().map(|mapping| mapping.len()).sum();
        let mut evicted = Vec::new();
        while idle_bytes > self.limit_bytes
            && let Some(mapping) = self.idle.pop_front()
        {
            idle_bytes -= mapping.len();
            evicted.push(mapping);
        }
        evicted
    }
}

/// Returns a mapping of at least `size_bytes`.
fn acquire_mapping(size_bytes: usize) -> io::Result<MmapMut> {
    let reused = POOL.lock().take_mapping(size_bytes);
    match reused {
        Some(mapping) if mapping.len() >= size_bytes => Ok(mapping),
        // Growing keeps the pages that were already touched.
        #[cfg(target_os = "linux")]
        Some(mut mapping) => {
            // SAFETY: the mapping is anonymous, so the added range is valid and zero.
            unsafe { mapping.remap(size_bytes, memmap2::RemapOptions::new().may_move(true))? };
            Ok(mapping)
        }
        _ => {
            let mapping = MmapMut::map_anon(size_bytes)?;
            // A kernel without transparent huge pages refuses the advice, which costs only time.
            #[cfg(target_os = "linux")]
            let _ = mapping.advise(memmap2::Advice::HugePage);
            Ok(mapping)
        }
    }
}

/// A slice of packed elements whose memory, unless small, returns to the pool when dropped.
pub struct Buffer<P: Packed>(Memory<P>);

enum Memory<P> {
    Heap(Vec<P>),
    /// A mapping and the number of elements in use.
    Mapped(MmapMut, usize),
}

impl<P: Packed> Buffer<P> {
    /// Returns `length` elements with arbitrary contents: write each before reading it.
    pub fn new(length: usize) -> Self {
        let layout = Layout::array::<P>(length).expect("length fits in the address space");
        if layout.size() <= MAX_HEAP_BYTES {
            return Self(Memory::Heap(vec![P::zero(); length]));
        }
        let mapping = acquire_mapping(layout.size().next_multiple_of(HUGE_PAGE_BYTES));
        Self(Memory::Mapped(
            mapping.unwrap_or_else(|_| handle_alloc_error(layout)),
            length,
        ))
    }
}

impl<P: Packed> Deref for Buffer<P> {
    type Target = [P];

    fn deref(&self) -> &[P] {
        match &self.0 {
            Memory::Heap(values) => values,
            // SAFETY: the mapping is page-aligned, initialized and holds `length` elements, and
            // `Packed` is sealed to types for which every bit pattern is valid.
            Memory::Mapped(mapping, length) => unsafe {
                std::slice::from_raw_parts(mapping.as_ptr().cast(), *length)
            },
        }
    }
}

impl<P: Packed> DerefMut for Buffer<P> {
    fn deref_mut(&mut self) -> &mut [P] {
        match &mut self.0 {
            Memory::Heap(values) => values,
            // SAFETY: as in `deref`, and the mapping is borrowed exclusively.
            Memory::Mapped(mapping, length) => unsafe {
                std::slice::from_raw_parts_mut(mapping.as_mut_ptr().cast(), *length)
            },
        }
    }
}

impl<P: Packed> Drop for Buffer<P> {
    fn drop(&mut self) {
        let Memory::Mapped(mapping, _) = std::mem::replace(&mut self.0, Memory::Heap(Vec::new()))
        else {
            return;
        };
        let mut pool = POOL.lock();
        if mapping.len() <= pool.limit_bytes {
            pool.idle.push_back(mapping);
        }
        let evicted = pool.evict_excess();
        drop(pool);
        drop(evicted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pool(limit_bytes: usize, sizes: &[usize]) -> Pool {
        let mut pool = Pool::new(limit_bytes);
        pool.idle
            .extend(sizes.iter().map(|size| MmapMut::map_anon(*size).unwrap()));
        pool
    }

    #[test]
    fn the_closest_sufficient_mapping_is_reused_first() {
        let mut pool = create_pool(usize::MAX, &[10, 100, 140, 300, 200, 1300]);
        let sizes = [(); 5].map(|()| pool.take_mapping(150).map(|mapping| mapping.len()));
        assert_eq!(sizes, [Some(200), Some(300), Some(140), Some(100), None]);
    }

    #[test]
    fn a_reused_mapping_grows_to_the_requested_size() {
        POOL.lock()
            .idle
            .push_back(MmapMut::map_anon(HUGE_PAGE_BYTES).unwrap());
        let mut mapping = acquire_mapping(3 * HUGE_PAGE_BYTES).unwrap();
        mapping.fill(1);
        assert_eq!(mapping.len(), 3 * HUGE_PAGE_BYTES);
        assert!(POOL.lock().idle.is_empty());
    }

    #[test]
    fn oldest_mappings_are_evicted_down_to_the_limit() {
        let mut pool = create_pool(500, &[100, 400, 200, 300]);
        assert_eq!(pool.evict_excess().len(), 2);
        let sizes: Vec<_> = pool.idle.iter().map(|mapping| mapping.len()).collect();
        assert_eq!(sizes, [200, 300]);
    }
}
