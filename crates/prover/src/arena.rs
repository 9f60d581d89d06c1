//! A process-wide arena of large buffers.
//!
//! The first touch of fresh memory can cost more than the proof that uses it: up to 3 s per GiB in a
//! virtual machine whose host takes free pages back. So buffers come from the lowest free addresses
//! of one mapping, which has huge pages and stays resident. See `journal/query-path.md`.

#![allow(unsafe_code, reason = "views ranges of a mapping as packed elements")]

use std::{
    alloc::{Layout, handle_alloc_error},
    collections::BTreeMap,
    ops::{Deref, DerefMut, Range},
    sync::OnceLock,
};

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use tallyhouse_field::packed::Packed;

const DEFAULT_CAPACITY_BYTES: usize = 4 << 30;
/// Buffers up to this size come from the allocator.
const MAX_HEAP_BYTES: usize = 128 << 10;
/// Every range of the arena starts at a multiple of this, which is at most the size of a page.
const ALIGNMENT_BYTES: usize = 4 << 10;
/// The size of a huge page, and a multiple of that of any other.
const HUGE_PAGE_BYTES: usize = 2 << 20;

static ARENA: OnceLock<Arena> = OnceLock::new();

/// Sets how many bytes of buffers the process keeps for reuse. It has no effect after the first call
/// or the first large buffer. Buffers beyond the capacity are mapped and unmapped one by one.
pub fn set_capacity(capacity_bytes: usize) {
    ARENA.get_or_init(|| Arena::new(capacity_bytes));
}

/// Touches the first `size_bytes` of the arena, so that later buffers cause no page faults. It
/// changes no contents, and does nothing on kernels other than Linux 5.14 or later.
pub fn prefault_arena(size_bytes: usize) {
    #[cfg(target_os = "linux")]
    {
        // The kernel holds the process's mapping lock for each call.
        let mapping = &get_arena().mapping;
        for step in 0..size_bytes.min(mapping.len()) / HUGE_PAGE_BYTES {
            let advice = memmap2::Advice::PopulateWrite;
            let _ = mapping.advise_range(advice, step * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
        }
    }
}

/// Returns the memory of the arena that no buffer uses to the system.
pub fn release_free_memory() {
    get_arena().release_free_ranges();
}

fn get_arena() -> &'static Arena {
    ARENA.get_or_init(|| Arena::new(DEFAULT_CAPACITY_BYTES))
}

fn map_memory(size_bytes: usize) -> MmapRaw {
    let mapping = MmapOptions::new()
        .len(size_bytes)
        .no_reserve_swap()
        .map_anon();
    let layout = Layout::array::<u8>(size_bytes).expect("size_bytes fits in the address space");
    let mapping = mapping.unwrap_or_else(|_| handle_alloc_error(layout));
    // A kernel without transparent huge pages refuses the advice, which costs only time.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    mapping.into()
}

struct Arena {
    mapping: MmapRaw,
    free_ranges: Mutex<FreeRanges>,
}

impl Arena {
    fn new(capacity_bytes: usize) -> Self {
        Self {
            mapping: map_memory(capacity_bytes),
            free_ranges: Mutex::new(FreeRanges(BTreeMap::from([(0, capacity_bytes)]))),
        }
    }

    fn release_free_ranges(&self) {
        for (start, end) in &self.free_ranges.lock().0 {
            let start = start.next_multiple_of(HUGE_PAGE_BYTES);
            let end = end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            if start < end {
                let advice = memmap2::UncheckedAdvice::DontNeed;
                // SAFETY: the range is page-aligned, and no buffer refers to it while the lock is held.
                let _ =
                    unsafe { (self.mapping).unchecked_advise_range(advice, start, end - start) };
            }
        }
    }
}

/// The end of each free range, by its start. No two are adjacent.
struct FreeRanges(BTreeMap<usize, usize>);

impl FreeRanges {
    /// Removes the lowest range of `size_bytes`.
    fn take_range(&mut self, size_bytes: usize) -> Option<Range<usize>> {
        let (&start, &end) = (self.0.iter()).find(|(start, end)| *end - *start >= size_bytes)?;
        self.0.remove(&start);
        if start + size_bytes < end {
            self.0.insert(start + size_bytes, end);
        }
        Some(start..start + size_bytes)
    }

    fn insert_range(&mut self, range: Range<usize>) {
        let end = self.0.remove(&range.end).unwrap_or(range.end);
        match self.0.range_mut(..range.start).next_back() {
            Some((_, previous_end)) if *previous_end == range.start => *previous_end = end,
            _ => drop(self.0.insert(range.start, end)),
        }
    }
}

/// Initialized, aligned bytes that nothing else refers to.
enum Region {
    Arena(Range<usize>),
    Mapping(MmapRaw),
}

impl Region {
    fn new(size_bytes: usize) -> Self {
        let size_bytes = size_bytes.next_multiple_of(ALIGNMENT_BYTES);
        let range = get_arena().free_ranges.lock().take_range(size_bytes);
        range.map_or_else(|| Self::Mapping(map_memory(size_bytes)), Self::Arena)
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        if let Self::Arena(range) = self {
            get_arena().free_ranges.lock().insert_range(range.clone());
        }
    }
}

/// A slice of packed elements whose memory, unless small, returns to the arena when dropped.
pub struct Buffer<P: Packed>(Memory<P>);

enum Memory<P> {
    Heap(Vec<P>),
    /// A region and the number of elements in use.
    Mapped(Region, usize),
}

impl<P: Packed> Buffer<P> {
    /// Returns `length` elements with arbitrary contents: write each before reading it.
    pub fn new(length: usize) -> Self {
        let layout = Layout::array::<P>(length).expect("length fits in the address space");
        Self(match layout.size() {
            0..=MAX_HEAP_BYTES => Memory::Heap(vec![P::zero(); length]),
            size_bytes => Memory::Mapped(Region::new(size_bytes), length),
        })
    }

    fn get_pointer(region: &Region) -> *mut P {
        match region {
            Region::Arena(range) => get_arena().mapping.as_mut_ptr().wrapping_add(range.start),
            Region::Mapping(mapping) => mapping.as_mut_ptr(),
        }
        .cast()
    }
}

impl<P: Packed> Deref for Buffer<P> {
    type Target = [P];

    fn deref(&self) -> &[P] {
        match &self.0 {
            Memory::Heap(values) => values,
            // SAFETY: the region is aligned, initialized and holds `length` elements, and `Packed`
            // is sealed to types for which every bit pattern is valid.
            Memory::Mapped(region, length) => unsafe {
                std::slice::from_raw_parts(Self::get_pointer(region), *length)
            },
        }
    }
}

impl<P: Packed> DerefMut for Buffer<P> {
    fn deref_mut(&mut self) -> &mut [P] {
        match &mut self.0 {
            Memory::Heap(values) => values,
            // SAFETY: as in `deref`. The region is borrowed exclusively, and overlaps no other.
            Memory::Mapped(region, length) => unsafe {
                std::slice::from_raw_parts_mut(Self::get_pointer(region), *length)
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn releasing_memory_clears_only_free_ranges() {
        let size_bytes = 2 * HUGE_PAGE_BYTES + ALIGNMENT_BYTES;
        let arena = Arena::new(3 * size_bytes);
        // SAFETY: the mapping has that size, and nothing refers to it.
        unsafe { arena.mapping.as_mut_ptr().write_bytes(1, 3 * size_bytes) };
        arena.free_ranges.lock().take_range(3 * size_bytes);
        (arena.free_ranges.lock()).insert_range(size_bytes..2 * size_bytes);
        arena.release_free_ranges();
        // SAFETY: nothing changes the mapping any more.
        let bytes = unsafe { std::slice::from_raw_parts(arena.mapping.as_ptr(), 3 * size_bytes) };
        let is_cleared = bytes.chunks(size_bytes).map(|range| range.contains(&0));
        assert_eq!(Vec::from_iter(is_cleared), [false, true, false]);
    }

    #[test]
    fn ranges_are_lowest_first_disjoint_and_merged() {
        let mut free_ranges = FreeRanges(BTreeMap::from([(0, 100)]));
        let ranges = [10, 20, 30, 50, 40].map(|size| free_ranges.take_range(size));
        assert_eq!(
            ranges,
            [Some(0..10), Some(10..30), Some(30..60), None, Some(60..100)]
        );
        free_ranges.insert_range(0..10);
        free_ranges.insert_range(30..60);
        assert_eq!(free_ranges.take_range(15), Some(30..45));
        for range in [60..100, 10..30, 30..45] {
            free_ranges.insert_range(range);
        }
        assert_eq!(free_ranges.0, BTreeMap::from([(0, 100)]));
    }
}
