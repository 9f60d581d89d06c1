//! MSMs of thousands of integer vectors over the same bases.
//!
//! The bases are cut into groups of up to 13. A table has the sum of every subset of one group, and each
//! bit plane of each vector adds one entry. No buckets remain to be reduced, which is a third of a
//! joint MSM over a page. `journal/derivation-roofline.md` has the measurements.

use rayon::prelude::*;
use tallyhouse_curve::{CurveBackend, G1Affine, G1Projective};
use tallyhouse_primitives::IntSlice;

use super::planes::{PlaneLayout, Planes};

/// A table of this many bases takes 786 KB, and stays in the L2 cache.
const MAX_GROUP_SIZE: usize = 13;
/// Each task has its own sum of every plane.
const MAX_TASK_COUNT: usize = 8;
/// The planes of this many vectors are decomposed and recombined together.
const VECTORS_PER_CHUNK: usize = 64;
const WORD_BITS: usize = u16::BITS as usize;

struct Chunk {
    layout: PlaneLayout,
    /// See [`Planes::transpose_bits`].
    words: Vec<Vec<u16>>,
}

impl Chunk {
    /// Appends, for each plane, its `row_count` bits from `first_row` on.
    fn append_subsets(&self, first_row: usize, row_count: usize, subsets: &mut Vec<u16>) {
        let [low, high] =
            [first_row, first_row + row_count - 1].map(|x| &self.words[x / WORD_BITS]);
        let (shift, mask) = (first_row % WORD_BITS, (1 << row_count) - 1);
        let pairs = low.iter().zip(high);
        let bits = pairs.map(|(low, high)| u32::from(*low) | u32::from(*high) << WORD_BITS);
        subsets.extend(bits.map(move |bits| (bits >> shift) as u16 & mask));
    }
}

/// Returns the sum of `vector[i] * bases[i]` for each of `vectors`, on the current Rayon pool. The longer
/// of the two is truncated.
pub(crate) fn compute_tabled_msms(
    backend: CurveBackend,
    bases: &[G1Affine],
    vectors: &[IntSlice<'_>],
) -> Vec<G1Projective> {
    let chunks = Vec::from_par_iter(vectors.par_chunks(VECTORS_PER_CHUNK).map(|vectors| {
        let vectors = Vec::from_iter(vectors.iter().map(|vector| vector.slice(0..bases.len())));
        let planes = Planes::new(&vectors, bases.len());
        Chunk {
            words: planes.transpose_bits(),
            layout: planes.layout,
        }
    }));
    let planes = chunks.iter().flat_map(|chunk| &chunk.layout.planes);
    let plane_count = planes.clone().count();
    let lookup_count: f32 = (planes.map(|x| 1f32.min(x.density * MAX_GROUP_SIZE as f32))).sum();
    let estimate_cost = |size: &usize| (lookup_count as usize + (1 << size)) * bases.len() / size;
    let group_size = (1..=MAX_GROUP_SIZE).min_by_key(estimate_cost).unwrap_or(1);
    let task_count = rayon::current_num_threads().min(MAX_TASK_COUNT);
    let task_rows = (bases.len().div_ceil(task_count).max(1)).next_multiple_of(group_size);
    let add_entries = |sums: &mut [G1Affine], table: &[G1Affine], subsets: &[u16]| {
        (backend.add_entries(sums, table, subsets)).expect("the table has every subset");
    };
    let all_subsets = Vec::from_iter(0..1 << group_size);
    let sum_rows = |(task, bases): (usize, &[G1Affine])| {
        let mut sums = vec![G1Affine::default(); plane_count];
        let (mut table, mut subsets) = (vec![G1Affine::default(); 1 << group_size], Vec::new());
        let first_rows = (task * task_rows..).step_by(group_size);
        for (first_row, group) in first_rows.zip(bases.chunks(group_size)) {
            for (bit, base) in group.iter().enumerate() {
                let (without_base, with_base) = table[..2 << bit].split_at_mut(1 << bit);
                with_base.fill(*base);
                add_entries(with_base, without_base, &all_subsets);
            }
            subsets.clear();
            (chunks.iter()).for_each(|x| x.append_subsets(first_row, group.len(), &mut subsets));
            add_entries(&mut sums, &table, &subsets);
        }
        sums
    };
    let add_sums = |mut left: Vec<G1Affine>, right: Vec<G1Affine>| {
        let length = all_subsets.len() - 1;
        for (left, right) in left.chunks_mut(length).zip(right.chunks(length)) {
            let table = [&[G1Affine::default()], right].concat();
            add_entries(left, &table, &all_subsets[1..]);
        }
        left
    };
    let tasks = bases.par_chunks(task_rows).enumerate().with_max_len(1);
    let sums = (tasks.map(sum_rows).reduce_with(add_sums)).unwrap_or_default();
    let base_sum = backend.sum_points(bases, std::iter::once(0..bases.len()));
    let base_sum = base_sum.expect("every index is that of a base")[0].into();
    let mut later_sums = &sums[..];
    let outputs = Vec::from_iter(chunks.into_iter().map(|Chunk { layout, .. }| {
        let own_sums = later_sums.split_off(..layout.planes.len());
        (layout, own_sums.expect("every plane has a sum"))
    }));
    (outputs.into_par_iter())
        .flat_map_iter(|(layout, sums)| layout.combine_sums(backend, sums, base_sum))
        .collect()
}
