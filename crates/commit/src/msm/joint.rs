//! MSMs of several integer vectors over the same bases, which share their point additions.
//!
//! The bits of a row are concatenated over all vectors and cut into windows, so one addition serves
//! 10 to 13 bits, however narrow each vector is. `journal/msm.md` has the measurements.

use rayon::prelude::*;
use tallyhouse_curve::{Bases, CurveBackend, G1Affine, G1Projective, Window};
use tallyhouse_primitives::IntSlice;

use super::planes::Planes;

/// The rows times windows of one task, which is about 3 ms of work.
const TASK_TERM_COUNT: usize = 1 << 15;

/// Returns the sum of `vector[i] * bases[i]` for each of `vectors`, on the current Rayon pool. The
/// longer of the two is truncated. The vectors share point additions.
pub fn compute_joint_msms(bases: Bases<'_>, vectors: &[IntSlice<'_>]) -> Vec<G1Projective> {
    compute_joint_msms_on(CurveBackend::default(), bases.as_slice(), vectors)
}

pub(super) fn compute_joint_msms_on(
    backend: CurveBackend,
    bases: &[G1Affine],
    vectors: &[IntSlice<'_>],
) -> Vec<G1Projective> {
    let vectors = Vec::from_iter(vectors.iter().map(|vector| vector.slice(0..bases.len())));
    let row_count = vectors.iter().map(|vector| vector.len()).max();
    let points = &bases[..row_count.unwrap_or(0)];
    let planes = Planes::new(&vectors, points.len());
    let mut ranges = planes.list_windows();
    // The constants multiply the sum of all bases, which is one more bit of the first window.
    let has_constants = planes
        .layout
        .constants
        .iter()
        .any(|constant| *constant != 0);
    if has_constants && ranges.is_empty() {
        ranges.push(0..0);
    }
    let build_window = |range: &std::ops::Range<usize>| {
        let mut weights = planes.build_weights(range.clone());
        let has_ones = has_constants && range.start == 0;
        if has_ones {
            weights.iter_mut().for_each(|x| *x = *x << 1 | 1);
        }
        let bit_count = range.len() + usize::from(has_ones);
        Window { weights, bit_count }
    };
    let sum_windows = |ranges: &[_]| {
        let windows = Vec::from_iter(ranges.iter().map(build_window));
        (backend.sum_bit_planes(points, &windows)).expect("every weight fits its window")
    };
    let task_size = TASK_TERM_COUNT.div_ceil(points.len().max(1));
    let tasks = ranges.par_chunks(task_size);
    let sums: Vec<G1Affine> = tasks.flat_map_iter(sum_windows).collect();

    let (ones, plane_sums) = sums.split_at(has_constants.into());
    let base_sum = ones.first().copied().unwrap_or_default();
    planes.layout.combine_sums(backend, plane_sums, base_sum)
}
