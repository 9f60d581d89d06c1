//! Pippenger's algorithm with every addition in a shared affine batch.
//!
//! The usual running sum over buckets is sequential. Instead, a bucket of weight `w` is added to
//! the two buckets of the high and low half of `w`, and each of those to one bucket per set bit.
//! Horner's rule then combines the per-bit sums.
//!
//! A method returns `None` if the index of a point or a bucket is out of range.

use blstrs::{G1Affine, G1Projective};

use super::{
    Msm, PointRef, TABLE_WINDOW_BITS, Term,
    adder::list_set_bits,
    buckets::Buckets,
    point_ref::prefetch_base,
    split::{MAX_SPLIT_TERMS, MIN_SPLIT_BITS, SplitMsm},
};
use crate::CurveBackend;

/// MSMs share batches until they have this many buckets, which bounds the live sums.
const GROUP_BUCKET_COUNT: usize = 8192;
const MAX_WINDOW_BITS: usize = 14;

/// One weight of `bit_count` bits for each base.
pub struct Window {
    pub weights: Vec<u16>,
    pub bit_count: usize,
}

/// A list of `(bit, point)`, which stands for the sum of `2^bit * point`.
pub type BitTerms = Vec<(usize, G1Affine)>;

/// How one MSM's scalars are cut into signed digits.
#[derive(Clone, Copy)]
struct WindowPlan {
    window_bits: usize,
    window_count: usize,
    /// The largest magnitude of a digit.
    max_digit: usize,
    /// Set if the windows read precomputed multiples, and so share one set of buckets.
    table_stride: Option<usize>,
}

impl WindowPlan {
    fn choose(msm: &Msm<'_>) -> Option<Self> {
        let (term_count, bit_count) = msm.scalars.measure_terms();
        let create_plan = |window_bits: usize, table_stride| Self {
            window_bits,
            // One extra bit absorbs the carry of the signed digits.
            window_count: (bit_count + 1).div_ceil(window_bits),
            max_digit: 1 << (window_bits - 1).min(bit_count),
            table_stride,
        };
        let table_plan = msm
            .bases
            .table_stride
            .map(|stride| create_plan(TABLE_WINDOW_BITS, Some(stride)));
        let plans = (1..=MAX_WINDOW_BITS).map(|window_bits| create_plan(window_bits, None));
        plans
            .chain(table_plan)
            .min_by_key(|plan| plan.estimate_cost(term_count))
    }

    fn count_sets(self) -> usize {
        if self.table_stride.is_some() {
            1
        } else {
            self.window_count
        }
    }

    /// Returns the number of buckets per set. Bucket 0 stays empty.
    fn count_weights(self) -> usize {
        self.max_digit + 1
    }

    fn count_low_bits(self) -> usize {
        self.max_digit.ilog2().div_ceil(2) as usize
    }

    /// Returns the number of low-half and high-half buckets per set.
    fn count_halves(self) -> [usize; 2] {
        [
            1 << self.count_low_bits(),
            (self.max_digit >> self.count_low_bits()) + 1,
        ]
    }

    fn count_bits(self) -> usize {
        self.count_sets() * self.window_bits
    }

    /// Estimates the time in units of one batched addition.
    fn estimate_cost(self, term_count: usize) -> usize {
        let digit_count = term_count * self.window_count / self.count_sets();
        let occupied_count = digit_count.min(self.max_digit);
        let half_count = self
            .count_halves()
            .iter()
            .sum::<usize>()
            .min(2 * occupied_count);
        let set_cost =
            digit_count + occupied_count + self.max_digit / 16 + half_count * self.window_bits / 8;
        self.count_sets() * set_cost + 3 * self.count_bits()
    }
}

impl CurveBackend {
    pub(super) fn try_compute_msms(self, msms: &[Msm<'_>]) -> Option<Vec<G1Projective>> {
        let mut bit_sums = Vec::with_capacity(msms.len());
        let (mut group, mut bucket_count) = (Vec::new(), 0);
        for (index, msm) in msms.iter().enumerate() {
            let (mut plan, mut split) = (WindowPlan::choose(msm)?, None);
            if plan.count_bits() >= MIN_SPLIT_BITS && msm.scalars.len() <= MAX_SPLIT_TERMS {
                plan = WindowPlan::choose(&split.insert(SplitMsm::new(msm)).as_msm())?;
            }
            group.push((msm, split, plan));
            bucket_count += plan.count_sets() * plan.count_weights();
            if bucket_count >= GROUP_BUCKET_COUNT || index + 1 == msms.len() {
                let jobs = Vec::from_iter(group.iter().map(|(msm, split, plan)| {
                    (split.as_ref().map_or(**msm, SplitMsm::as_msm), *plan)
                }));
                bit_sums.extend(self.compute_bit_sums(&jobs, bucket_count)?);
                group.clear();
                bucket_count = 0;
            }
        }
        Some(self.evaluate_horner(&bit_sums))
    }

    /// Returns, per MSM, the points `S` such that its result is the sum of `2^bit * S[bit]`.
    fn compute_bit_sums(
        self,
        group: &[(Msm<'_>, WindowPlan)],
        bucket_count: usize,
    ) -> Option<Vec<Vec<G1Affine>>> {
        let mut digit_buckets = Buckets::new(self, bucket_count);
        let mut start = 0;
        for (msm, plan) in group {
            msm.scalars
                .visit_terms(|term| distribute_term(&mut digit_buckets, start, msm, *plan, term));
            start += plan.count_sets() * plan.count_weights();
        }
        let sets: Vec<_> = group
            .iter()
            .flat_map(|(_, plan)| std::iter::repeat_n(*plan, plan.count_sets()))
            .collect();
        let mut sums = self.reduce_buckets(&sets, digit_buckets)?.into_iter();
        let counts = group.iter().map(|(_, plan)| plan.count_bits());
        Some(counts.map(|x| sums.by_ref().take(x).collect()).collect())
    }

    /// Returns, for each bit of each window, the sum of the points whose weight has that bit.
    pub fn sum_bit_planes(self, points: &[G1Affine], windows: &[Window]) -> Option<Vec<G1Affine>> {
        let sets = Vec::from_iter(windows.iter().map(|window| WindowPlan {
            window_bits: window.bit_count,
            window_count: 1,
            max_digit: (1 << window.bit_count) - 1,
            table_stride: None,
        }));
        let mut buckets = Buckets::new(self, sets.iter().map(|set| set.count_weights()).sum());
        let mut start = 0;
        for (window, set) in windows.iter().zip(&sets) {
            for (point, weight) in points.iter().zip(&window.weights).filter(|x| *x.1 != 0) {
                prefetch_base(point);
                buckets.add_point(start + usize::from(*weight), PointRef::new(point, false));
            }
            start += set.count_weights();
        }
        self.reduce_buckets(&sets, buckets)
    }

    /// Returns the sum that each of `lists` stands for.
    pub fn sum_bit_terms(self, lists: &[BitTerms]) -> Option<Vec<G1Projective>> {
        let count_bits = |list: &BitTerms| list.iter().map(|(bit, _)| bit + 1).max().unwrap_or(0);
        let mut buckets = Buckets::new(self, lists.iter().map(count_bits).sum());
        let mut start = 0;
        for list in lists {
            for (bit, point) in list {
                buckets.add_point(start + bit, PointRef::new(point, false));
            }
            start += count_bits(list);
        }
        let mut sums = buckets.finish_sums()?.iter().map(|sum| sum.read_point());
        let take_sums = |list| sums.by_ref().take(count_bits(list)).collect();
        Some(self.evaluate_horner(&Vec::from_iter(lists.iter().map(take_sums))))
    }

    /// Returns, for each bit of each set, the sum of the buckets whose weight has that bit.
    fn reduce_buckets(
        self,
        sets: &[WindowPlan],
        mut buckets: Buckets<'_>,
    ) -> Option<Vec<G1Affine>> {
        let mut half_buckets = self.split_weights(sets, buckets.finish_sums()?)?;
        let mut bit_buckets = self.split_bits(sets, half_buckets.finish_sums()?)?;
        let sums = bit_buckets.finish_sums()?.iter();
        Some(sums.map(|sum| sum.read_point()).collect())
    }

    fn split_weights<'a>(
        self,
        sets: &[WindowPlan],
        mut sums: &[PointRef<'a>],
    ) -> Option<Buckets<'a>> {
        let mut buckets = Buckets::new(self, sets.iter().flat_map(|set| set.count_halves()).sum());
        let mut start = 0;
        for set in sets {
            let (low_bits, [low_count, high_count]) = (set.count_low_bits(), set.count_halves());
            for (weight, sum) in take_occupied(&mut sums, set.count_weights())? {
                let (low, high) = (weight & (low_count - 1), weight >> low_bits);
                if low != 0 {
                    buckets.add_point(start + low, sum);
                }
                if high != 0 {
                    buckets.add_point(start + low_count + high, sum);
                }
            }
            start += low_count + high_count;
        }
        Some(buckets)
    }

    fn split_bits<'a>(self, sets: &[WindowPlan], mut sums: &[PointRef<'a>]) -> Option<Buckets<'a>> {
        let mut buckets = Buckets::new(self, sets.iter().map(|set| set.window_bits).sum());
        let mut start = 0;
        for set in sets {
            for (count, shift) in set
                .count_halves()
                .into_iter()
                .zip([0, set.count_low_bits()])
            {
                for (weight, sum) in take_occupied(&mut sums, count)? {
                    list_set_bits(weight << shift)
                        .for_each(|bit| buckets.add_point(start + bit, sum));
                }
            }
            start += set.window_bits;
        }
        Some(buckets)
    }

    /// Returns, per list of indexes, the sum of those items of `points`.
    pub fn sum_points(
        self,
        points: &[G1Affine],
        lists: impl ExactSizeIterator<Item = impl Iterator<Item = usize>>,
    ) -> Option<Vec<G1Projective>> {
        let mut buckets = Buckets::new(self, lists.len());
        for (bucket, indexes) in lists.enumerate() {
            for index in indexes {
                buckets.add_point(bucket, PointRef::new(points.get(index)?, false));
            }
        }
        let sums = buckets.finish_sums()?.iter();
        Some(sums.map(|sum| sum.read_point().into()).collect())
    }
}

/// Removes the first `count` buckets from `sums`, and lists the occupied ones with their indexes.
fn take_occupied<'a>(
    sums: &mut &[PointRef<'a>],
    count: usize,
) -> Option<impl Iterator<Item = (usize, PointRef<'a>)>> {
    let taken = sums.split_off(..count)?.iter().copied();
    Some(taken.enumerate().filter(|(_, sum)| sum.is_some()))
}

/// Adds the base of `term` to the bucket of each non-zero digit. The MSM's buckets begin at `start`.
#[inline(always)]
fn distribute_term<'a>(
    buckets: &mut Buckets<'a>,
    start: usize,
    msm: &Msm<'a>,
    plan: WindowPlan,
    term: Term,
) {
    let (bucket_stride, point_stride) = match plan.table_stride {
        Some(stride) => (0, stride),
        None => (plan.count_weights(), 0),
    };
    // Commitments to zeros are common among hints. Reading a base early only pays for long scalars.
    let is_identity = |point: &G1Affine| point.as_ref().y.l == [0; 6];
    if plan.count_sets() > 1 && msm.bases.points.get(term.index).is_some_and(is_identity) {
        return;
    }
    let radix = 1 << plan.window_bits;
    let mut carry = false;
    for window in 0..plan.window_count {
        let digit = (term.get_bits_from(window * plan.window_bits) as usize & (radix - 1))
            + usize::from(carry);
        carry = digit > radix / 2;
        let weight = digit.min(radix - digit);
        if weight != 0 {
            let point = msm.bases.points.get(term.index + window * point_stride);
            if let Some(point) = point.filter(|_| point_stride > 0) {
                prefetch_base(point);
            }
            buckets.add_point(
                start + window * bucket_stride + weight,
                point.map_or(PointRef::NONE, |x| {
                    PointRef::new(x, carry ^ term.is_negative)
                }),
            );
        }
    }
}
