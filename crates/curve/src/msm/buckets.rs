//! Sums a stream of points into buckets with batched affine additions.
//!
//! A bucket holds at most one point. A second point takes it out, and the pair joins the current
//! batch, whose sums re-enter the stream. So additions in a batch never depend on each other, no
//! sorting is needed, and skewed scalars cost no more than uniform ones.

use std::{hint::select_unpredictable, mem::MaybeUninit, ptr};

use blstrs::G1Affine;

use super::PointRef;
use crate::{CurveBackend, packed::MAX_LANE_COUNT};

/// Additions per inversion. The scratch space of a batch takes up to 264 bytes per addition.
pub(super) const BATCH_SIZE: usize = 1024;

pub(super) struct Buckets<'a> {
    backend: CurveBackend,
    contents: Vec<PointRef<'a>>,
    batch: Box<Batch<'a>>,
    batch_length: usize,
    arena: Arena,
    /// Set if a point could not be added.
    has_failed: bool,
}

/// The first `batch_length` items of each array describe the queued additions.
struct Batch<'a> {
    operands: [[PointRef<'a>; BATCH_SIZE]; 2],
    buckets: [usize; BATCH_SIZE],
    outputs: [*mut G1Affine; BATCH_SIZE],
}

impl<'a> Buckets<'a> {
    pub fn new(backend: CurveBackend, bucket_count: usize) -> Self {
        Self {
            backend,
            contents: vec![PointRef::NONE; bucket_count],
            batch: Box::new(Batch {
                operands: [[PointRef::NONE; BATCH_SIZE]; 2],
                buckets: [0; BATCH_SIZE],
                outputs: [ptr::null_mut(); BATCH_SIZE],
            }),
            batch_length: 0,
            has_failed: false,
            // Live sums are in a bucket, or are one of the two operands of an addition.
            arena: Arena::new(bucket_count + 2 * BATCH_SIZE),
        }
    }

    /// Adds `point`, which must not be [`PointRef::NONE`], to bucket `index`.
    #[inline]
    pub fn add_point(&mut self, index: usize, point: PointRef<'a>) {
        if !point.is_some() {
            return self.record_failure();
        }
        self.insert_point(index, point);
        while self.batch_length == BATCH_SIZE {
            self.execute_batch();
        }
    }

    /// Returns the sum of each bucket, or [`PointRef::NONE`] if it received no point. Returns
    /// `None` if any point was absent, or had no bucket.
    pub fn finish_sums(&mut self) -> Option<&[PointRef<'_>]> {
        while self.batch_length > 0 {
            self.execute_batch();
        }
        (!self.has_failed).then_some(&self.contents)
    }

    #[cold]
    fn record_failure(&mut self) {
        self.has_failed = true;
    }

    /// Branch-free, because whether a bucket is occupied is unpredictable.
    #[inline]
    #[expect(clippy::indexing_slicing, reason = "modulo the array length")]
    fn insert_point(&mut self, index: usize, point: PointRef<'a>) {
        let Some(bucket) = self.contents.get_mut(index) else {
            return self.record_failure();
        };
        let previous = *bucket;
        let position = self.batch_length % BATCH_SIZE;
        self.batch.operands[0][position] = previous;
        self.batch.operands[1][position] = point;
        self.batch.buckets[position] = index;
        self.batch_length += usize::from(previous.is_some());
        *bucket = select_unpredictable(previous.is_some(), PointRef::NONE, point);
    }

    #[inline(never)]
    fn execute_batch(&mut self) {
        self.has_failed |= self.try_execute_batch().is_none();
    }

    fn try_execute_batch(&mut self) -> Option<()> {
        let length = std::mem::take(&mut self.batch_length);
        let Batch {
            operands, outputs, ..
        } = &mut *self.batch;
        for side in &*operands {
            self.arena.release_points(side.get(..length)?);
        }
        self.arena.allocate_outputs(outputs.get_mut(..length)?)?;
        // Spare lanes repeat an addition, which writes the same result again.
        let [left, right] = (operands.each_mut()).map(|side| fill_spare_lanes(side, length));
        let (operands, outputs) = ([left?, right?], fill_spare_lanes(outputs, length)?);
        // SAFETY: the slices were extended alike, and queued operands are present. Only operands,
        // which are read first, refer to the arena slots of the outputs.
        unsafe { self.backend.add_batch(operands, outputs) };
        // Reinsertion writes only at or before the position that it has just read.
        for position in 0..length {
            // SAFETY: the slot was just written, and is only reused after it has been an operand.
            let sum = unsafe { PointRef::from_pointer(*self.batch.outputs.get(position)?) };
            self.insert_point(*self.batch.buckets.get(position)?, sum);
        }
        Some(())
    }
}

/// Returns the first `length` of `items`, extended to whole groups with copies of the first.
pub(super) fn fill_spare_lanes<T: Copy>(items: &mut [T], length: usize) -> Option<&[T]> {
    let first = *items.first()?;
    let items = items.get_mut(..length.next_multiple_of(MAX_LANE_COUNT))?;
    items.get_mut(length..)?.fill(first);
    Some(items)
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

    fn allocate_outputs(&mut self, outputs: &mut [*mut G1Affine]) -> Option<()> {
        let kept_count = self.free_slots.len().saturating_sub(outputs.len());
        let (reused, fresh) = outputs.split_at_mut_checked(self.free_slots.len() - kept_count)?;
        for (output, slot) in reused.iter_mut().zip(self.free_slots.get(kept_count..)?) {
            *output = *slot;
        }
        self.free_slots.truncate(kept_count);
        let first_slot = self.slots.as_mut_ptr().wrapping_add(self.used_count);
        if self.used_count + fresh.len() > self.slots.capacity() {
            return None;
        }
        self.used_count += fresh.len();
        for (index, output) in fresh.iter_mut().enumerate() {
            *output = first_slot.wrapping_add(index).cast();
        }
        Some(())
    }

    /// Frees those of `points` that are slots of this arena.
    fn release_points(&mut self, points: &[PointRef<'_>]) {
        let (start, size) = (self.slots.as_ptr().addr(), size_of::<G1Affine>());
        let (used_bytes, mut length) = (self.used_count * size, self.free_slots.len());
        (self.free_slots).resize(length + points.len(), ptr::null_mut());
        let free_slots = &mut self.free_slots[..];
        for point in points {
            let pointer = point.as_pointer();
            if let Some(slot) = free_slots.get_mut(length) {
                *slot = pointer.cast_mut();
            }
            length += usize::from(pointer.addr().wrapping_sub(start) < used_bytes);
        }
        self.free_slots.truncate(length);
    }
}
