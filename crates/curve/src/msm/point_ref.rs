//! References to signed points, and their prefetching.

use std::{marker::PhantomData, ptr};

use blstrs::G1Affine;

/// An optional reference to a point, with the lowest address bit set if the point is negated.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct PointRef<'a>(*const G1Affine, PhantomData<&'a G1Affine>);

impl<'a> PointRef<'a> {
    pub const NONE: Self = Self(ptr::null(), PhantomData);

    #[inline]
    pub fn new(point: &'a G1Affine, is_negated: bool) -> Self {
        Self(
            ptr::from_ref(point).map_addr(|address| address | usize::from(is_negated)),
            PhantomData,
        )
    }

    /// # Safety
    ///
    /// `point` is initialized and stays unmodified for as long as the result is used.
    #[inline]
    pub unsafe fn from_pointer(point: *const G1Affine) -> Self {
        Self(point, PhantomData)
    }

    #[inline]
    pub fn is_some(self) -> bool {
        !self.0.is_null()
    }

    #[inline]
    pub fn as_pointer(self) -> *const G1Affine {
        self.0.map_addr(|address| address & !1)
    }

    #[inline]
    pub fn is_negated(self) -> bool {
        self.0.addr() & 1 == 1
    }

    /// Returns the signed point, or the identity for [`Self::NONE`].
    pub fn read_point(self) -> G1Affine {
        // SAFETY: a non-null pointer comes from a constructor that guarantees its validity.
        let point = unsafe { self.as_pointer().as_ref() }
            .copied()
            .unwrap_or_default();
        if self.is_negated() { -point } else { point }
    }

    /// Starts to load the point into the first-level cache.
    #[inline(always)]
    pub fn prefetch_point(self) {
        // The sign bit does not change the cache line of either end.
        prefetch_line::<1>(self.0, 0);
        prefetch_line::<1>(self.0, size_of::<G1Affine>() - 2);
    }
}

/// Starts to load a base into the second-level cache. Bases enter their buckets in order, which the
/// memory system serves faster than the random order in which they are added.
#[inline(always)]
pub(super) fn prefetch_base(point: &G1Affine) {
    prefetch_line::<2>(point, size_of::<G1Affine>() - 64);
    prefetch_line::<2>(point, size_of::<G1Affine>() - 1);
}

/// Starts to load the byte at `offset` from `point` into the cache of `LEVEL`, which is 1 or 2.
#[inline(always)]
fn prefetch_line<const LEVEL: u8>(point: *const G1Affine, offset: usize) {
    let address = point.cast::<i8>().wrapping_add(offset);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, which does not fault on any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        match LEVEL {
            1 => _mm_prefetch::<_MM_HINT_T0>(address),
            _ => _mm_prefetch::<_MM_HINT_T1>(address),
        }
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: every AArch64 processor has the instruction, which does not fault on any address.
    unsafe {
        std::arch::asm!(
            "prfm pldl{level}keep, [{address}]",
            level = const LEVEL,
            address = in(reg) address,
            options(readonly, nostack, preserves_flags),
        );
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
