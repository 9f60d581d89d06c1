//! MSMs of several integer vectors over the same bases, for every processor.

use std::sync::OnceLock;

use rayon::prelude::*;
use tallyhouse_curve::{G1Affine, G1Projective, Msm, portable::compute_msm};
use tallyhouse_field::{Scalar, ScalarExt};
use tallyhouse_primitives::{IntSlice, IntVector};

/// The smallest number of values that is worth a task on another thread.
const MIN_TASK_VALUES: usize = 1 << 12;
/// In fewer rows, multiplying the sum of the points costs more than it saves.
const MIN_DOMINANT_ROWS: usize = 256;

/// Only the vectors that have one value in most rows share work: the sum of `points`. Windows over
/// all vectors, as with IFMA, are slower here, because blst does not export its cheapest addition.
pub(crate) fn compute_joint_msms(points: &[G1Affine], vectors: &[IntSlice]) -> Vec<G1Projective> {
    let sum_values = |values: IntSlice| compute_msm(&Msm::new(points, values));
    let (row_count, ones) = (points.len(), OnceLock::new());
    let sum_vector = |values: &IntSlice| {
        let common = values.get_padded(row_count / 2);
        let common_count = values.iter().filter(|value| *value == common).count();
        if common == 0 || common_count <= MIN_DOMINANT_ROWS.max(row_count / 2) {
            return sum_values(*values);
        }
        let ones = ones.get_or_init(|| sum_values(IntSlice::U8(&vec![1; row_count])));
        let differences = Vec::from_iter((0..row_count).map(|x| values.get_padded(x) - common));
        sum_values(IntVector::from_values(&differences).as_slice())
            + ones * Scalar::from_i256(common)
    };
    let task_size = MIN_TASK_VALUES.div_ceil(row_count.max(1));
    vectors
        .par_iter()
        .with_min_len(task_size)
        .map(sum_vector)
        .collect()
}
