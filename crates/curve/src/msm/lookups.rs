//! Independent additions of a table's entries to accumulators.

use std::ptr;

use blstrs::G1Affine;

use super::{
    PointRef,
    buckets::{BATCH_SIZE, fill_spare_lanes},
};
use crate::CurveBackend;

impl CurveBackend {
    /// Adds `table[index]` to the item of `sums` at the position of each of `indexes`. Index 0 stands for
    /// the identity, and costs no addition. Returns `None` if an index is out of range.
    pub fn add_entries(
        self,
        sums: &mut [G1Affine],
        table: &[G1Affine],
        indexes: &[u16],
    ) -> Option<()> {
        let mut operands = [[PointRef::NONE; BATCH_SIZE]; 2];
        let mut outputs = [ptr::null_mut(); BATCH_SIZE];
        let mut terms = sums.iter_mut().zip(indexes).filter(|x| *x.1 != 0);
        loop {
            let ([left, right], mut length) = (&mut operands, 0);
            while length < BATCH_SIZE
                && let Some((sum, index)) = terms.next()
            {
                let entry = table.get(usize::from(*index))?;
                if sum.as_ref().y.l.iter().all(|word| *word == 0) {
                    *sum = *entry;
                    continue;
                }
                let sum = ptr::from_mut(sum);
                // SAFETY: only the batch below writes the sum, after it has read all operands.
                *left.get_mut(length)? = unsafe { PointRef::from_pointer(sum) };
                *right.get_mut(length)? = PointRef::new(entry, false);
                *outputs.get_mut(length)? = sum;
                length += 1;
            }
            if length == 0 {
                return Some(());
            }
            let [left, right] = [left, right].map(|side| fill_spare_lanes(side, length));
            let (operands, outputs) = ([left?, right?], fill_spare_lanes(&mut outputs, length)?);
            // SAFETY: the slices were extended alike, every operand is present, and the other outputs
            // are distinct items of `sums`.
            unsafe { self.add_batch(operands, outputs) };
        }
    }
}
