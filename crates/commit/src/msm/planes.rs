//! The decomposition of integer vectors into bit planes, and of the planes into windows.

use std::ops::Range;

use tallyhouse_curve::{BitTerms, CurveBackend, G1Affine, G1Projective};
use tallyhouse_primitives::{I256, IntSlice, match_int_slice};

/// The weights of a window are `u16`, and its buckets should stay in the L2 cache.
const MAX_WINDOW_BITS: usize = 14;
const LIMB_BITS: usize = 16;
/// The rows from which the density of a plane is estimated.
const SAMPLE_ROW_COUNT: usize = 128;

/// One bit of one vector that is not the same in all rows.
#[derive(Clone, Copy)]
pub(super) struct Plane {
    vector: usize,
    bit: usize,
    /// Set if the plane stores the complement, because most rows have the bit.
    is_flipped: bool,
    /// An index into [`Planes::limbs`].
    limb: usize,
    /// The estimated share of the rows in which the stored bit is set.
    pub density: f32,
}

/// Row `i` of vector `v` is `constants[v]` plus `2^bit` for each of its planes that is set in row
/// `i`, with a negative sign if the plane is flipped.
pub(super) struct PlaneLayout {
    pub constants: Vec<I256>,
    /// Dense limbs first, so that the sparse ones share windows that are zero in most rows.
    pub planes: Vec<Plane>,
}

pub(super) struct Planes {
    pub layout: PlaneLayout,
    limbs: Vec<Vec<u16>>,
    row_count: usize,
}

impl PlaneLayout {
    /// Returns the MSM of each vector, given the sum of the bases that each plane selects, and of all.
    pub fn combine_sums(
        &self,
        backend: CurveBackend,
        plane_sums: &[G1Affine],
        base_sum: G1Affine,
    ) -> Vec<G1Projective> {
        let apply_sign = |point: G1Affine, is_negative| if is_negative { -point } else { point };
        let mut terms = Vec::from_iter(self.constants.iter().map(|constant| {
            let magnitude = constant.unsigned_abs();
            let bits = (0..256 - magnitude.leading_zeros()).filter(|bit| magnitude >> bit & 1 == 1);
            BitTerms::from_iter(bits.map(|bit| (bit as usize, apply_sign(base_sum, *constant < 0))))
        }));
        for (plane, sum) in self.planes.iter().zip(plane_sums) {
            terms[plane.vector].push((plane.bit, apply_sign(*sum, plane.is_flipped)));
        }
        (backend.sum_bit_terms(&terms)).expect("every bit has a bucket")
    }
}

impl Planes {
    /// Decomposes `vectors`, zero-extended to `row_count` rows.
    pub fn new(vectors: &[IntSlice<'_>], row_count: usize) -> Self {
        let (mut constants, mut limbs, mut groups) = (Vec::new(), Vec::new(), Vec::new());
        for (vector, values) in vectors.iter().enumerate() {
            let (mut constant, own_limbs) = split_limbs(*values, row_count);
            for (position, limb) in own_limbs.into_iter().enumerate() {
                let (majority, densities) = measure_bits(&limb);
                constant += I256::from(majority) << (LIMB_BITS * position) as u32;
                let planes = densities.into_iter().map(|(bit, density)| Plane {
                    vector,
                    bit: LIMB_BITS * position + bit,
                    is_flipped: majority >> bit & 1 == 1,
                    limb: limbs.len(),
                    density,
                });
                groups.push(Vec::from_iter(planes));
                limbs.push(limb);
            }
            constants.push(constant);
        }
        let get_density = |group: &[Plane]| group.iter().map(|x| x.density).fold(0.0, f32::max);
        groups.sort_by(|left, right| get_density(right).total_cmp(&get_density(left)));
        Self {
            layout: PlaneLayout {
                constants,
                planes: groups.concat(),
            },
            limbs,
            row_count,
        }
    }

    /// Cuts the planes into the windows with the fewest estimated point additions.
    pub fn list_windows(&self) -> Vec<Range<usize>> {
        // For each end, the cost of the planes before it and the start of their last window.
        let mut best = vec![(0.0, 0)];
        for end in 1..=self.layout.planes.len() {
            let (mut zero_share, mut support) = (1.0, 1.0);
            let starts = (end.saturating_sub(MAX_WINDOW_BITS)..end).rev();
            let choices = starts.map(|start| {
                let density = self.layout.planes[start].density;
                zero_share *= 1.0 - density;
                support *= 1.0 + 2.0 * (density * (1.0 - density)).sqrt();
                let term_count = self.row_count as f32 * (1.0 - zero_share);
                let occupied_count = support * (1.0 - (-term_count / support).exp());
                let bucket_count = (1 << (end - start)) as f32;
                let half_cost =
                    bucket_count.sqrt().min(occupied_count) * (end - start) as f32 / 2.0;
                let cost = term_count + occupied_count + half_cost + bucket_count / 32.0;
                (best[start].0 + cost + self.row_count as f32 / 32.0, start)
            });
            let choice = choices.min_by(|left, right| left.0.total_cmp(&right.0));
            best.extend(choice);
        }
        let ends = std::iter::successors(Some(self.layout.planes.len()), |end| Some(best[*end].1));
        let windows = ends.take_while(|end| *end > 0).map(|end| best[end].1..end);
        let mut windows = Vec::from_iter(windows);
        windows.reverse();
        windows
    }

    /// Returns, for each 16 rows and then each plane, a word with the stored bits of those rows.
    pub fn transpose_bits(&self) -> Vec<Vec<u16>> {
        let planes = &self.layout.planes;
        let mut words = vec![vec![0; planes.len()]; self.row_count.div_ceil(LIMB_BITS)];
        let mut first_plane = 0;
        for group in planes.chunk_by(|left, right| left.limb == right.limb) {
            let (squares, rest) = self.limbs[group[0].limb].as_chunks();
            let last = std::array::from_fn(|row| rest.get(row).copied().unwrap_or(0));
            for (words, rows) in words.iter_mut().zip(squares.iter().chain([&last])) {
                let bits = transpose_square(rows);
                for (word, plane) in words[first_plane..].iter_mut().zip(group) {
                    *word =
                        bits[plane.bit % LIMB_BITS] ^ u16::from(plane.is_flipped).wrapping_neg();
                }
            }
            first_plane += group.len();
        }
        words
    }

    /// Returns, for each row, the integer whose bit `j` is that of plane `window.start + j`.
    pub fn build_weights(&self, window: Range<usize>) -> Vec<u16> {
        let mut weights = vec![0; self.row_count];
        let mut position = 0;
        // One pass copies a run of adjacent bits.
        let are_adjacent =
            |low: &Plane, high: &Plane| low.limb == high.limb && low.bit + 1 == high.bit;
        for run in self.layout.planes[window].chunk_by(are_adjacent) {
            let (shift, mask) = (run[0].bit % LIMB_BITS, u16::MAX >> (LIMB_BITS - run.len()));
            let flips = run
                .iter()
                .rfold(0, |flips, plane| flips << 1 | u16::from(plane.is_flipped));
            for (weight, limb) in weights.iter_mut().zip(&self.limbs[run[0].limb]) {
                *weight |= (limb >> shift & mask ^ flips) << position;
            }
            position += run.len();
        }
        weights
    }
}

/// Exchanges bit `j` of row `i` with bit `i` of row `j`.
fn transpose_square(rows: &[u16; LIMB_BITS]) -> [u16; LIMB_BITS] {
    fn exchange_blocks<const SIZE: usize>(rows: [u16; LIMB_BITS], mask: u16) -> [u16; LIMB_BITS] {
        std::array::from_fn(|row| match row & SIZE {
            0 => rows[row] & mask | rows[row ^ SIZE] << SIZE & !mask,
            _ => rows[row] & !mask | rows[row ^ SIZE] >> SIZE & mask,
        })
    }
    let rows = exchange_blocks::<4>(exchange_blocks::<8>(*rows, 0x00ff), 0x0f0f);
    exchange_blocks::<1>(exchange_blocks::<2>(rows, 0x3333), 0x5555)
}

/// Returns a minimum that is at most 0, and the limbs of each row's distance from it.
#[allow(
    clippy::useless_conversion,
    reason = "the macro expands one body for every width"
)]
fn split_limbs(values: IntSlice<'_>, row_count: usize) -> (I256, Vec<Vec<u16>>) {
    let (min, max) = match_int_slice!(values, values => {
        let (min, max) = (values.iter().copied().min(), values.iter().copied().max());
        (min.map_or(I256::ZERO, I256::from), max.map_or(I256::ZERO, I256::from))
    });
    let (min, max) = (min.min(I256::ZERO), max.max(I256::ZERO));
    let bit_count = I256::BITS - (max - min).leading_zeros();
    let build_limb = |shift: u32| {
        let get_wide_limb = |value: I256| ((value - min) >> shift).as_u16();
        let get_limb = |value: i64| (value.wrapping_sub(min.as_i64()) as u64 >> shift) as u16;
        let mut limb: Vec<u16> = match values {
            IntSlice::U8(values) => values.iter().map(|x| u16::from(*x)).collect(),
            IntSlice::U16(values) => values.to_vec(),
            IntSlice::I32(values) => values.iter().map(|x| get_limb((*x).into())).collect(),
            IntSlice::I64(values) => values.iter().map(|x| get_limb(*x)).collect(),
            IntSlice::Wide(values) => values.iter().map(|x| get_wide_limb(*x)).collect(),
        };
        limb.resize(row_count, get_wide_limb(I256::ZERO));
        limb
    };
    let shifts = (0..bit_count).step_by(LIMB_BITS);
    (min, shifts.map(build_limb).collect())
}

/// Returns the bits that most rows have, and for each bit that varies the estimated share of the
/// other rows. `limb` is not empty.
fn measure_bits(limb: &[u16]) -> (u16, Vec<(usize, f32)>) {
    let varying = limb.iter().fold(0, |union, value| union | value ^ limb[0]);
    // An odd stride does not lock onto the low bits of a counter.
    let sample = Vec::from_iter(limb.iter().step_by((limb.len() / SAMPLE_ROW_COUNT) | 1));
    let (mut majority, mut densities) = (limb[0] & !varying, Vec::new());
    for bit in (0..LIMB_BITS).filter(|bit| varying >> bit & 1 == 1) {
        let set_count: usize = sample.iter().map(|x| usize::from(*x >> bit & 1)).sum();
        majority |= u16::from(2 * set_count > sample.len()) << bit;
        let minority_count = set_count.min(sample.len() - set_count) as f32;
        densities.push((bit, minority_count.max(0.25) / sample.len() as f32));
    }
    (majority, densities)
}
