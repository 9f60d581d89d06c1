//! Sums a stream of points into buckets with batched affine additions.
//!
//! A bucket holds at most one point. A second point takes it out, and the pair joins the current
//! batch, whose sums re-enter the stream. So additions in a batch never depend on each other, no
//! sorting is needed, and skewed scalars cost no more than uniform ones.

use std::{cell::RefCell, hint::select_unpredictable, mem::MaybeUninit, ptr};

use blstrs::G1Affine;

use super::{
    Ifma,
    affine::{Adder, PointRef},
    field::LANE_COUNT,
};

/// Additions per inversion. The scratch space of a batch takes 264 bytes per addition.
const BATCH_SIZE: usize = 1024;

thread_local! {
    /// Outlives an MSM, because clearing its memory would take as long as 100 additions.
    static ADDER: RefCell<Adder> = RefCell::default();
}

pub(super) struct Buckets<'a> {
    contents: Vec<PointRef<'a>>,
    batch: Box<Batch<'a>>,
    batch_length: usize,
    arena: Arena,
}

/// The first `batch_length` items of each array describe the queued additions.
struct Batch<'a> {
    operands: [[PointRef<'a>; BATCH_SIZE]; 2],
    buckets: [usize; BATCH_SIZE],
    outputs: [*mut G1Affine; BATCH_SIZE],
}

impl<'a> Buckets<'a> {
    pub fn new(_: Ifma, bucket_count: usize) -> Self {
        Self {
            contents: vec![PointRef::NONE; bucket_count],
            batch: Box::new(Batch {
                operands: [[PointRef::NONE; BATCH_SIZE]; 2],
                buckets: [0; BATCH_SIZE],
                outputs: [ptr::null_mut(); BATCH_SIZE],
            }),
            batch_length: 0,
            // Live sums are in a bucket, or are one of the two operands of an addition.
            arena: Arena::new(bucket_count + 2 * BATCH_SIZE),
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
        let position = self.batch_length % BATCH_SIZE;
        self.batch.operands[0][position] = previous;
        self.batch.operands[1][position] = point;
        self.batch.buckets[position] = index;
        self.batch_length += usize::from(previous.is_some());
        self.contents[index] = select_unpredictable(previous.is_some(), PointRef::NONE, point);
    }

    #[inline(never)]
    fn execute_batch(&mut self) {
        let length = std::mem::take(&mut self.batch_length);
        let Batch {
            operands, outputs, ..
        } = &mut *self.batch;
        for side in &*operands {
            self.arena.release_points(&side[..length]);
        }
        self.arena.allocate_outputs(&mut outputs[..length]);
        // Spare lanes repeat an addition, which writes the same result again.
        let end = length.next_multiple_of(LANE_COUNT);
        for position in length..end {
            operands
                .iter_mut()
                .for_each(|side| side[position] = side[0]);
            outputs[position] = outputs[0];
        }
        // SAFETY: `new` took proof of processor support, and queued operands are present. Only
        // operands, which have been read by then, refer to the arena slots of the outputs.
        ADDER.with_borrow_mut(|adder| unsafe {
            adder.read_operands(operands.each_ref().map(|side| side[..end].as_chunks().0));
            adder.write_sums(outputs[..end].as_chunks().0);
        });
        // Reinsertion writes only at or before the position that it has just read.
        for position in 0..length {
            // SAFETY: the slot was just written, and is only reused after it has been an operand.
            let sum = unsafe { PointRef::from_pointer(self.batch.outputs[position]) };
            self.insert_point(self.batch.buckets[position], sum);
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

    fn allocate_outputs(&mut self, outputs: &mut [*mut G1Affine]) {
        let kept_count = self.free_slots.len().saturating_sub(outputs.len());
        let (reused, fresh) = outputs.split_at_mut(self.free_slots.len() - kept_count);
        reused.copy_from_slice(&self.free_slots[kept_count..]);
        self.free_slots.truncate(kept_count);
        let first_slot = self.slots.as_mut_ptr().wrapping_add(self.used_count);
        self.used_count += fresh.len();
        assert!(
            self.used_count <= self.slots.capacity(),
            "the arena is exhausted"
        );
        for (index, output) in fresh.iter_mut().enumerate() {
            *output = first_slot.wrapping_add(index).cast();
        }
    }

    /// Frees those of `points` that are slots of this arena.
    fn release_points(&mut self, points: &[PointRef<'_>]) {
        let (start, size) = (self.slots.as_ptr().addr(), size_of::<G1Affine>());
        let (used_bytes, mut length) = (self.used_count * size, self.free_slots.len());
        (self.free_slots).resize(length + points.len(), ptr::null_mut());
        let free_slots = &mut self.free_slots[..];
        for point in points {
            let pointer = point.as_pointer();
            free_slots[length] = pointer.cast_mut();
            length += usize::from(pointer.addr().wrapping_sub(start) < used_bytes);
        }
        self.free_slots.truncate(length);
    }
}
