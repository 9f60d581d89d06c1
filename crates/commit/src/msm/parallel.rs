//! MSMs of field elements on several threads.

use rayon::prelude::*;
use tallyhouse_curve::{G1Projective, Group, Msm, compute_msms};

/// The fixed cost of an MSM, in terms. It pays for the reduction of the buckets.
const OVERHEAD_TERM_COUNT: usize = 48;
/// A smaller task would spend over half of its additions on that reduction.
const MIN_TASK_TERM_COUNT: usize = 256;

/// As [`compute_msms`], on the current Rayon pool. Four threads take about a fifth more CPU time.
pub fn compute_parallel_msms(msms: &[Msm<'_>]) -> Vec<G1Projective> {
    let estimate_cost = |msm: &Msm| msm.count_terms() + OVERHEAD_TERM_COUNT;
    let total_cost: usize = msms.iter().map(estimate_cost).sum();
    let max_cost = (total_cost.div_ceil(rayon::current_num_threads())).max(MIN_TASK_TERM_COUNT);
    if total_cost <= max_cost {
        return compute_msms(msms);
    }
    let (mut parts, mut msm_indexes) = (Vec::new(), Vec::new());
    for (index, msm) in msms.iter().enumerate() {
        let term_count = msm.count_terms();
        let part_count = term_count.div_ceil(max_cost);
        for part in 0..part_count {
            let [start, end] = [part, part + 1].map(|x| x * term_count / part_count);
            parts.push(msm.slice_terms(start..end));
            msm_indexes.push(index);
        }
    }
    // Short MSMs share a task, and so their batches of additions.
    let mut task_cost = 0;
    let tasks = Vec::from_iter(parts.split_inclusive(|part| {
        task_cost += estimate_cost(part);
        let is_full = 2 * task_cost >= max_cost;
        task_cost *= usize::from(!is_full);
        is_full
    }));
    let tasks = tasks.into_par_iter().with_max_len(1);
    let part_sums: Vec<_> = tasks.flat_map_iter(compute_msms).collect();
    let mut sums = vec![G1Projective::identity(); msms.len()];
    for (index, part_sum) in msm_indexes.into_iter().zip(part_sums) {
        sums[index] += part_sum;
    }
    sums
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyhouse_curve::normalize_points;
    use tallyhouse_field::{Field, Scalar};

    use super::{super::WindowTable, *};

    #[test]
    fn every_thread_count_gives_the_sums_of_one_thread() {
        let rng = &mut StdRng::seed_from_u64(0);
        let points = Vec::from_iter((0..701).map(|_| G1Projective::random(&mut *rng)));
        let scalars = Vec::from_iter((0..701).map(|_| Scalar::random(&mut *rng)));
        let points = normalize_points(&points);
        let multiples = WindowTable::build_points(&points);
        let ranges = [0..701, 5..5, 3..600, 9..10, 0..40];
        let msms = Vec::from_iter(ranges.into_iter().flat_map(|range| {
            let bases = WindowTable::new(&multiples).get_bases(range.clone());
            [bases, points[range].into()].map(|bases| Msm::new(bases, &scalars[..]))
        }));
        let expected = compute_msms(&msms);
        for thread_count in [1, 2, 4, 16] {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
            let sums = (pool.build().unwrap()).install(|| compute_parallel_msms(&msms));
            assert_eq!(sums, expected, "{thread_count} threads");
        }
    }
}
