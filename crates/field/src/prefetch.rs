//! Software prefetching.

const CACHE_LINE_BYTES: usize = 64;

/// Hints that the `count` values from `values[index]` are needed soon. They may lie past the end.
///
/// On some processors, even a sequential scan takes several times longer without such hints.
#[inline(always)]
pub fn prefetch<T>(values: &[T], index: usize, count: usize) {
    let start = values.as_ptr().wrapping_add(index).cast::<i8>();
    for line in 0..(count * size_of::<T>()).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[allow(unsafe_code, reason = "CPU intrinsic")]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 CPU has the instruction, which does not fault on any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
