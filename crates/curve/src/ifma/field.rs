//! Eight elements of the base field in AVX-512 IFMA registers.

use std::arch::x86_64::*;

use blst::blst_fp;

/// A 384-bit little-endian integer.
pub(super) type Words = [u64; 6];

/// The two coordinates of an affine point.
pub(super) type PointWords = [Words; 2];

pub(super) const LANE_COUNT: usize = 8;
pub(super) const MODULUS: Words = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];
const LIMB_MASK: u64 = (1 << 52) - 1;
const MODULUS_LIMBS: [u64; 8] = split_words(MODULUS);
/// `-1 / p` modulo 2^52.
const NEGATED_INVERSE: u64 = 0x89f3_fffc_fffc_fffd & LIMB_MASK;

#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
const fn split_words(words: Words) -> [u64; 8] {
    let mut limbs = [0; 8];
    let mut bit = 0;
    while bit < 384 {
        limbs[bit / 52] |= (words[bit / 64] >> (bit % 64) & 1) << (bit % 52);
        bit += 1;
    }
    limbs
}

/// Returns the limbs of `2^exponent` modulo `p`.
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
const fn compute_power_of_two(exponent: usize) -> [u64; 8] {
    let mut power = [1, 0, 0, 0, 0, 0, 0, 0];
    let mut step = 0;
    while step < exponent {
        let (mut reduced, mut carry, mut borrow, mut limb) = ([0; 8], 0, 0, 0);
        while limb < 8 {
            carry = 2 * power[limb] + (carry >> 52);
            power[limb] = carry & LIMB_MASK;
            borrow = power[limb] as i64 - MODULUS_LIMBS[limb] as i64 + (borrow >> 52);
            reduced[limb] = borrow as u64 & LIMB_MASK;
            limb += 1;
        }
        if borrow >= 0 {
            power = reduced;
        }
        step += 1;
    }
    power
}

/// Repeats `$body` with the constant `$index` from 0 to 7, so that limbs stay in registers.
macro_rules! unroll {
    ($index:ident => $body:expr) => { unroll!($index => $body; 0 1 2 3 4 5 6 7) };
    ($index:ident => $body:expr; $($value:literal)*) => { [$({ let $index: usize = $value; $body }),*] };
}

/// The limbs of a Montgomery product, before carries. Macros, because a function with target
/// features cannot be forced inline.
macro_rules! multiply_limbs {
    ($left:expr, $right:expr) => {{
        let mut sums = [_mm512_setzero_si512(); 16];
        unroll!(row => {
            unroll!(column => add_product(&mut sums, row + column, $left[column], $right[row]));
            eliminate_limb(&mut sums, row);
        });
        unroll!(limb => sums[8 + limb])
    }};
}

macro_rules! square_limbs {
    ($limbs:expr) => {{
        let mut sums = [_mm512_setzero_si512(); 16];
        unroll!(row => unroll!(column => if column > row {
            add_product(&mut sums, row + column, $limbs[column], $limbs[row]);
        }));
        unroll!(limb => {
            sums[2 * limb] = _mm512_slli_epi64::<1>(sums[2 * limb]);
            sums[2 * limb + 1] = _mm512_slli_epi64::<1>(sums[2 * limb + 1]);
            add_product(&mut sums, 2 * limb, $limbs[limb], $limbs[limb]);
        });
        unroll!(row => eliminate_limb(&mut sums, row));
        unroll!(limb => sums[8 + limb])
    }};
}

/// One non-negative integer per lane in eight 52-bit limbs, not necessarily below `p`.
///
/// Multiplication divides by 2^416, so a Montgomery residue here is blst's (R = 2^384) times 2^32.
/// The 35 spare bits let sums and differences skip modular reduction.
#[derive(Clone, Copy)]
pub(super) struct PackedField([__m512i; 8]);

impl PackedField {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self([_mm512_setzero_si512(); 8])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn modulus() -> Self {
        Self(unroll!(limb => broadcast(MODULUS_LIMBS[limb])))
    }

    /// Returns the integer `2^EXPONENT mod p` in every lane. Multiplying by it scales by
    /// `2^(EXPONENT - 416)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn power_of_two<const EXPONENT: usize>() -> Self {
        let limbs = const { compute_power_of_two(EXPONENT) };
        Self(unroll!(limb => broadcast(limbs[limb])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn load(lanes: [&Words; LANE_COUNT]) -> Self {
        let rows = unroll!(lane => {
            // SAFETY: the mask selects the six words behind the reference.
            unsafe { _mm512_maskz_loadu_epi64(0x3f, lanes[lane].as_ptr().cast()) }
        });
        let [words @ .., _, _] = transpose(rows);
        Self::from_packed_words(words)
    }

    /// Loads both coordinates. Two masked loads would also wait for the cache line after the point.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant lane indexes")]
    pub fn load_points(lanes: [&PointWords; LANE_COUNT]) -> [Self; 2] {
        let starts = unroll!(lane => lanes[lane].as_ptr().cast::<__m512i>());
        // SAFETY: a point has 96 bytes, of which `heads` has the first 64 and `tails` the last 32.
        let (heads, tails) = unsafe {
            let tails = unroll!(lane => _mm512_inserti64x4::<1>(
                _mm512_castsi256_si512(_mm256_loadu_si256(starts[lane].add(1).cast())),
                _mm256_loadu_si256(starts[lane | 4].add(1).cast()),
            ); 0 1 2 3);
            (unroll!(lane => _mm512_loadu_si512(starts[lane])), tails)
        };
        let ([x @ .., y0, y1], [y2, y3, y4, y5]) = (transpose(heads), transpose_halves(tails));
        let y = Self::from_packed_words([y0, y1, y2, y3, y4, y5]);
        [Self::from_packed_words(x), y]
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    fn from_packed_words(words: [__m512i; 6]) -> Self {
        Self(unroll!(limb => {
            let (word, shift) = (52 * limb / 64, (52 * limb % 64) as u64);
            let low = _mm512_srlv_epi64(words[word], broadcast(shift));
            let next_word = words.get(word + 1).copied().unwrap_or(_mm512_setzero_si512());
            let high = _mm512_sllv_epi64(next_word, broadcast(64 - shift));
            mask_limb(_mm512_or_si512(low, high))
        }))
    }

    /// Writes points whose coordinates are below 2^384.
    ///
    /// # Safety
    ///
    /// Every pointer is valid for a write.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant lane indexes")]
    pub unsafe fn store_points([x, y]: [&Self; 2], lanes: [*mut PointWords; LANE_COUNT]) {
        let ([x0, x1, x2, x3, x4, x5], [y0, y1, tails @ ..]) =
            (x.to_packed_words(), y.to_packed_words());
        let heads = transpose([x0, x1, x2, x3, x4, x5, y0, y1]);
        let tails = transpose_halves(tails);
        unroll!(lane => {
            let start = lanes[lane].cast::<__m512i>();
            let tail = match lane & 4 {
                0 => _mm512_castsi512_si256(tails[lane & 3]),
                _ => _mm512_extracti64x4_epi64::<1>(tails[lane & 3]),
            };
            // SAFETY: these are the 96 bytes that the caller guarantees to be writable.
            unsafe {
                _mm512_storeu_si512(start, heads[lane]);
                _mm256_storeu_si256(start.add(1).cast(), tail);
            }
        });
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn to_packed_words(self) -> [__m512i; 6] {
        unroll!(word => {
            let (first, shift) = (64 * word / 52, (64 * word % 52) as u64);
            let get_limb = |limb: usize| self.0.get(limb).copied().unwrap_or(_mm512_setzero_si512());
            let low = _mm512_srlv_epi64(get_limb(first), broadcast(shift));
            let middle = _mm512_sllv_epi64(get_limb(first + 1), broadcast(52 - shift));
            let high = _mm512_sllv_epi64(get_limb(first + 2), broadcast(104 - shift));
            _mm512_or_si512(_mm512_or_si512(low, middle), high)
        }; 0 1 2 3 4 5)
    }

    /// Converts from blst's Montgomery form. The lanes of the result are below `2p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(lanes: [&blst_fp; LANE_COUNT]) -> Self {
        Self::load(lanes.map(|lane| &lane.l)).multiply(&Self::power_of_two::<448>())
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_blst(self) -> [blst_fp; LANE_COUNT] {
        self.multiply(&Self::power_of_two::<384>())
            .to_words()
            .map(|words| blst_fp { l: words })
    }

    /// Returns the canonical residues of lanes that are below `2p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_words(self) -> [Words; LANE_COUNT] {
        let words = self.reduce_once().to_packed_words();
        // SAFETY: both types are 48 words, of which every value is valid.
        let words: [[u64; LANE_COUNT]; 6] = unsafe { std::mem::transmute(words) };
        std::array::from_fn(|lane| words.map(|word| word.get(lane).copied().unwrap_or(0)))
    }

    /// Returns `self * other / 2^416`, which is below `2p` if `self * other < 2^35 p^2`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn multiply(&self, other: &Self) -> Self {
        Self::normalize(multiply_limbs!(self.0, other.0))
    }

    /// Equals `self.multiply(self)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn square(&self) -> Self {
        Self::normalize(square_limbs!(self.0))
    }

    /// As [`Self::multiply`], with limbs below 2^58 that only [`Self::combine_canonical`] accepts.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn multiply_lazily(&self, other: &Self) -> Self {
        Self(multiply_limbs!(self.0, other.0))
    }

    /// Equals `self.multiply_lazily(self)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn square_lazily(&self) -> Self {
        Self(square_limbs!(self.0))
    }

    /// Returns `offset * p` plus the sum of `coefficient * value`, which must not be negative.
    /// The magnitudes of `offset` and the coefficients must sum to less than 2^11.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn combine<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        Self::normalize(Self::sum_limbs(offset, terms))
    }

    /// Returns the canonical residue of [`Self::combine`]'s result, which must be below `4p`. The
    /// magnitudes of the coefficients must sum to at most 4.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn combine_canonical<const COUNT: usize>(
        offset: u64,
        terms: [(i64, &Self); COUNT],
    ) -> Self {
        let mut limbs = Self::sum_limbs(offset, terms);
        // Pending carries lower the top limb by at most 8, so these subtractions never overshoot.
        for multiple in [2, 1] {
            let threshold = broadcast(multiple * (MODULUS_LIMBS[7] + 1) + 8);
            let mask = _mm512_cmpge_epi64_mask(limbs[7], threshold);
            limbs = unroll!(limb => _mm512_mask_sub_epi64(limbs[limb], mask, limbs[limb], broadcast(multiple * MODULUS_LIMBS[limb])));
        }
        // The result is below 2p, and reaches p in about one lane of 2^12.
        let result = Self::normalize(limbs);
        match _mm512_cmpge_epi64_mask(result.0[7], broadcast(MODULUS_LIMBS[7])) {
            0 => result,
            _ => result.reduce_once(),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    fn sum_limbs<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> [__m512i; 8] {
        let mut limbs = unroll!(limb => broadcast(MODULUS_LIMBS[limb] * offset));
        for (coefficient, value) in terms {
            // Constant coefficients compile to additions, subtractions and shifts.
            let factor = _mm512_set1_epi64(coefficient);
            limbs = unroll!(limb => _mm512_add_epi64(limbs[limb], _mm512_mullo_epi64(value.0[limb], factor)));
        }
        limbs
    }

    /// Negates the lanes in `mask` limb by limb. The result is only valid in [`Self::combine`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn negate_lanes(&self, mask: u8) -> Self {
        Self(
            unroll!(limb => _mm512_mask_sub_epi64(self.0[limb], mask, _mm512_setzero_si512(), self.0[limb])),
        )
    }

    /// Multiplies lanes below 2^400 by 2^16.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn shift_left_16(&self) -> Self {
        Self(unroll!(limb => {
            let lower = limb.checked_sub(1).map_or(_mm512_setzero_si512(), |lower| self.0[lower]);
            mask_limb(_mm512_or_si512(_mm512_slli_epi64::<16>(self.0[limb]), _mm512_srli_epi64::<36>(lower)))
        }))
    }

    /// Subtracts `p` from the lanes that are at least that large.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    fn reduce_once(&self) -> Self {
        let difference = Self::normalize(
            unroll!(limb => _mm512_sub_epi64(self.0[limb], broadcast(MODULUS_LIMBS[limb]))),
        );
        difference.blend(
            _mm512_cmplt_epi64_mask(difference.0[7], _mm512_setzero_si512()),
            self,
        )
    }

    /// Takes the lanes in `mask` from `other`, and the rest from `self`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn blend(&self, mask: u8, other: &Self) -> Self {
        Self(unroll!(limb => _mm512_mask_blend_epi64(mask, self.0[limb], other.0[limb])))
    }

    /// Returns the mask of the lanes that hold equal integers.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    pub fn compare_equal(&self, other: &Self) -> u8 {
        let mut difference = _mm512_setzero_si512();
        unroll!(limb => difference = _mm512_or_si512(difference, _mm512_xor_si512(self.0[limb], other.0[limb])));
        _mm512_testn_epi64_mask(difference, difference)
    }

    /// Returns a mask that contains that of [`Self::compare_equal`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn compare_lowest_limbs(&self, other: &Self) -> u8 {
        _mm512_cmpeq_epi64_mask(self.0[0], other.0[0])
    }

    /// Propagates signed carries. The top limb keeps the sign.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
    fn normalize(mut limbs: [__m512i; 8]) -> Self {
        for limb in 0..7 {
            limbs[limb + 1] =
                _mm512_add_epi64(limbs[limb + 1], _mm512_srai_epi64::<52>(limbs[limb]));
            limbs[limb] = mask_limb(limbs[limb]);
        }
        Self(limbs)
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn broadcast(value: u64) -> __m512i {
    _mm512_set1_epi64(value as i64)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn mask_limb(value: __m512i) -> __m512i {
    _mm512_and_si512(value, broadcast(LIMB_MASK))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
fn add_product(sums: &mut [__m512i; 16], index: usize, left: __m512i, right: __m512i) {
    sums[index] = _mm512_madd52lo_epu64(sums[index], left, right);
    sums[index + 1] = _mm512_madd52hi_epu64(sums[index + 1], left, right);
}

/// Adds the multiple of `p` that clears limb `index`, and carries into the next limb.
#[inline]
#[target_feature(enable = "avx512ifma")]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
fn eliminate_limb(sums: &mut [__m512i; 16], index: usize) {
    let factor = _mm512_madd52lo_epu64(
        _mm512_setzero_si512(),
        sums[index],
        broadcast(NEGATED_INVERSE),
    );
    unroll!(limb => add_product(sums, index + limb, factor, broadcast(MODULUS_LIMBS[limb])));
    sums[index + 1] = _mm512_add_epi64(sums[index + 1], _mm512_srli_epi64::<52>(sums[index]));
}

/// Transposes an 8 by 8 matrix of words.
#[inline]
#[target_feature(enable = "avx512ifma")]
#[expect(clippy::indexing_slicing, reason = "constant row indexes")]
fn transpose(rows: [__m512i; 8]) -> [__m512i; 8] {
    let pairs = unroll!(index => match index & 1 {
        0 => _mm512_unpacklo_epi64(rows[index], rows[index | 1]),
        _ => _mm512_unpackhi_epi64(rows[index & !1], rows[index]),
    });
    let quads = unroll!(index => match index & 2 {
        0 => _mm512_shuffle_i64x2::<0x88>(pairs[index], pairs[index | 2]),
        _ => _mm512_shuffle_i64x2::<0xdd>(pairs[index & !2], pairs[index]),
    });
    unroll!(index => match index & 4 {
        0 => _mm512_shuffle_i64x2::<0x88>(quads[index], quads[index | 4]),
        _ => _mm512_shuffle_i64x2::<0xdd>(quads[index & !4], quads[index]),
    })
}

/// Transposes two 4 by 4 matrices of words: that of the rows' lower halves, and that of the upper.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose_halves([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let even = [_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)];
    let odd = [_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)];
    let low_pairs = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
    let high_pairs = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
    [
        _mm512_permutex2var_epi64(even[0], low_pairs, even[1]),
        _mm512_permutex2var_epi64(odd[0], low_pairs, odd[1]),
        _mm512_permutex2var_epi64(even[0], high_pairs, even[1]),
        _mm512_permutex2var_epi64(odd[0], high_pairs, odd[1]),
    ]
}
