//! Sums a stream of points into buckets with batched affine additions.
//!
//! A bucket holds at most one point. A second point takes it out, and the pair joins the current
//! batch, whose sums re-enter the stream. So additions in a batch never depend on each other, no
//! sorting is needed, and skewed scalars cost no more than uniform ones.

use std::{hint::select_unpredictable, mem::MaybeUninit, ptr};

use blstrs::G1Affine;

use super::{
    Ifma,
    affine::{Addition, GroupState, PointRef, add_points},
};

/// Additions per inversion. The scratch space of a batch takes 256 bytes per addition.
const BATCH_SIZE: usize = 512;

pub(super) struct Buckets<'a> {
    contents: Vec<PointRef<'a>>,
    /// The first `batch_length` items are queued, each with its bucket index.
    batch: Vec<Addition<'a>>,
    batch_buckets: Vec<usize>,
    batch_length: usize,
    arena: Arena,
    states: Vec<GroupState>,
}

impl<'a> Buckets<'a> {
    pub fn new(_: Ifma, bucket_count: usize) -> Self {
        let empty = Addition {
            operands: [PointRef::NONE; 2],
            output: ptr::null_mut(),
        };
        Self {
            contents: vec![PointRef::NONE; bucket_count],
            batch: vec![empty; BATCH_SIZE],
            batch_buckets: vec![0; BATCH_SIZE],
            batch_length: 0,
            // Live sums are in a bucket, or are one of the two operands or the output of an addition.
            arena: Arena::new(bucket_count + 3 * BATCH_SIZE),
            states: Vec::new(),
        }
    }

    /// Adds `point`, which must not be [`PointRef::NONE`], to bucket `index`.
    #[inline]
    pub fn add_point(&mut self, index: usize, point: PointRef<'a>) {
        assert!(point.is_some(), "bucket {index} received no point");
        self.insert_point(index, point);
        while self.batch_length == BATCH_SIZE {
            self.execute_batch();
        }
    }

    /// Returns the sum of each bucket, or [`PointRef::NONE`] if it received no point.
    pub fn finish_sums(&mut self) -> &[PointRef<'_>] {
        while self.batch_length > 0 {
            self.execute_batch();
        }
        &self.contents
    }

    /// Branch-free, because whether a bucket is occupied is unpredictable.
    #[inline]
    fn insert_point(&mut self, index: usize, point: PointRef<'a>) {
        let previous = self.contents[index];
        self.batch[self.batch_length].operands = [previous, point];
        self.batch_buckets[self.batch_length] = index;
        self.batch_length += usize::from(previous.is_some());
        self.contents[index] = select_unpredictable(previous.is_some(), PointRef::NONE, point);
    }

    #[inline(never)]
    fn execute_batch(&mut self) {
        let length = std::mem::take(&mut self.batch_length);
        self.arena.allocate_outputs(&mut self.batch[..length]);
        // SAFETY: `new` took proof of processor support. Queued operands are present, and each
        // output is an arena slot that no live `PointRef` refers to.
        unsafe { add_points(&self.batch[..length], &mut self.states) };
        self.arena.release_operands(&self.batch[..length]);
        // Reinsertion writes only at or before the position that it has just read.
        for position in 0..length {
            // SAFETY: the slot was just written, and is only reused after it has been an operand.
            let sum = unsafe { PointRef::from_pointer(self.batch[position].output) };
            self.insert_point(self.batch_buckets[position], sum);
        }
    }
}

/// Slots for intermediate sums. Released slots are reused first, while they are still cached.
struct Arena {
    /// Never reallocated, and only accessed through raw pointers.
    slots: Vec<MaybeUninit<G1Affine>>,
    used_count: usize,
    free_slots: Vec<*mut G1Affine>,
}

impl Arena {
    fn new(capacity: usize) -> Self {
        Self {
            slots: Vec::with_capacity(capacity),
            used_count: 0,
            free_slots: Vec::new(),
        }
    }

    fn allocate_outputs(&mut self, additions: &mut [Addition<'_>]) {
        for addition in additions {
            addition.output = self.free_slots.pop().unwrap_or_else(|| {
                assert!(
                    self.used_count < self.slots.capacity(),
                    "the arena is exhausted"
                );
                self.used_count += 1;
                self.slots
                    .as_mut_ptr()
                    .wrapping_add(self.used_count - 1)
                    .cast()
            });
        }
    }

    /// Frees the operands that are slots of this arena.
    fn release_operands(&mut self, additions: &[Addition<'_>]) {
        let start = self.slots.as_ptr().addr();
        let mut length = self.free_slots.len();
        self.free_slots
            .resize(length + 2 * additions.len(), ptr::null_mut());
        for operand in additions.iter().flat_map(|addition| addition.operands) {
            let pointer = operand.as_pointer();
            self.free_slots[length] = pointer.cast_mut();
            length += usize::from(
                pointer.addr().wrapping_sub(start) < self.used_count * size_of::<G1Affine>(),
            );
        }
        self.free_slots.truncate(length);
    }
}
