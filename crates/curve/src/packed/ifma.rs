//! Eight elements of the base field in AVX-512 IFMA registers.

#![expect(clippy::indexing_slicing, reason = "constant limb and lane indexes")]

use std::arch::x86_64::*;

use blst::blst_fp;
use blstrs::G1Affine;

use super::{
    Lanes, PackedCoordinates, PackedField,
    inversion::invert_lanes,
    vectorize,
    words::{MODULUS, NEGATED_INVERSE, Words, compute_power_of_two, split_words},
};
use crate::msm::PointRef;

const LANE_COUNT: usize = 8;
const LIMB_MASK: u64 = (1 << 52) - 1;
const MODULUS_LIMBS: [u64; 8] = split_words(MODULUS, 52);

/// One non-negative integer per lane in eight 52-bit limbs, not necessarily below `p`.
///
/// Multiplication divides by 2^416, so a Montgomery residue here is blst's (R = 2^384) times 2^32.
/// The 35 spare bits let sums and differences skip modular reduction.
#[derive(Clone, Copy)]
pub(crate) struct Ifma([__m512i; 8]);

impl Ifma {
    /// Returns the integer `2^EXPONENT mod p` in every lane. Multiplying by it scales by
    /// `2^(EXPONENT - 416)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn power_of_two<const EXPONENT: i32>() -> Self {
        let limbs = const { split_words(compute_power_of_two(EXPONENT), 52) };
        Self(unroll!(limb => broadcast(limbs[limb])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn load(lanes: [&Words; LANE_COUNT]) -> Self {
        let rows = unroll!(lane => {
            // SAFETY: the mask selects the six words behind the reference.
            unsafe { _mm512_maskz_loadu_epi64(0x3f, lanes[lane].as_ptr().cast()) }
        });
        let [words @ .., _, _] = transpose(rows);
        Self::from_packed_words(words)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn from_packed_words(words: [__m512i; 6]) -> Self {
        Self(unroll!(limb => {
            let (word, shift) = (52 * limb / 64, (52 * limb % 64) as u64);
            let low = _mm512_srlv_epi64(words[word], broadcast(shift));
            let next_word = words.get(word + 1).copied().unwrap_or(_mm512_setzero_si512());
            let high = _mm512_sllv_epi64(next_word, broadcast(64 - shift));
            mask_limb(_mm512_or_si512(low, high))
        }))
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

    /// Returns the canonical residues of lanes that are below `2p`.
    #[target_feature(enable = "avx512ifma")]
    fn to_words(self) -> [Words; LANE_COUNT] {
        let words = self.reduce_once().to_packed_words();
        // SAFETY: both types are 48 words, of which every value is valid.
        let words: [[u64; LANE_COUNT]; 6] = unsafe { std::mem::transmute(words) };
        std::array::from_fn(|lane| words.map(|word| word.get(lane).copied().unwrap_or(0)))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn sum_limbs<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> [__m512i; 8] {
        let mut limbs = unroll!(limb => broadcast(MODULUS_LIMBS[limb] * offset));
        for (coefficient, value) in terms {
            // Constant coefficients compile to additions, subtractions and shifts.
            let factor = _mm512_set1_epi64(coefficient);
            limbs = unroll!(limb => _mm512_add_epi64(limbs[limb], _mm512_mullo_epi64(value.0[limb], factor)));
        }
        limbs
    }

    /// Subtracts `p` from the lanes that are at least that large.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce_once(&self) -> Self {
        let difference = Self::normalize(
            unroll!(limb => _mm512_sub_epi64(self.0[limb], broadcast(MODULUS_LIMBS[limb]))),
        );
        difference.blend(
            _mm512_cmplt_epi64_mask(difference.0[7], _mm512_setzero_si512()),
            self,
        )
    }

    /// Propagates signed carries. The top limb keeps the sign.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn normalize(mut limbs: [__m512i; 8]) -> Self {
        for limb in 0..7 {
            limbs[limb + 1] =
                _mm512_add_epi64(limbs[limb + 1], _mm512_srai_epi64::<52>(limbs[limb]));
            limbs[limb] = mask_limb(limbs[limb]);
        }
        Self(limbs)
    }

    /// Returns `self * other / 2^416`. Unless `IS_NORMALIZED`, the limbs are below 2^58.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn compute_product<const IS_NORMALIZED: bool>(&self, other: &Self) -> Self {
        let mut sums = [_mm512_setzero_si512(); 16];
        unroll!(row => {
            unroll!(column => add_product(&mut sums, row + column, self.0[column], other.0[row]));
            eliminate_limb(&mut sums, row);
        });
        let limbs = unroll!(limb => sums[8 + limb]);
        if IS_NORMALIZED {
            Self::normalize(limbs)
        } else {
            Self(limbs)
        }
    }

    /// Equals `self.compute_product(self)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn compute_square<const IS_NORMALIZED: bool>(&self) -> Self {
        let mut sums = [_mm512_setzero_si512(); 16];
        unroll!(row => unroll!(column => if column > row {
            add_product(&mut sums, row + column, self.0[column], self.0[row]);
        }));
        unroll!(limb => {
            sums[2 * limb] = _mm512_slli_epi64::<1>(sums[2 * limb]);
            sums[2 * limb + 1] = _mm512_slli_epi64::<1>(sums[2 * limb + 1]);
            add_product(&mut sums, 2 * limb, self.0[limb], self.0[limb]);
        });
        unroll!(row => eliminate_limb(&mut sums, row));
        let limbs = unroll!(limb => sums[8 + limb]);
        if IS_NORMALIZED {
            Self::normalize(limbs)
        } else {
            Self(limbs)
        }
    }
}

impl PackedField for Ifma {
    const LANE_COUNT: usize = LANE_COUNT;

    #[inline(always)]
    fn vectorize<T>(body: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512ifma,avx512dq")]
        fn call_with_ifma<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
        with_features!(call_with_ifma(body))
    }

    #[inline(always)]
    fn zero() -> Self {
        with_features!(Self([_mm512_setzero_si512(); 8]))
    }

    #[inline(always)]
    fn one() -> Self {
        with_features!(Self::power_of_two::<416>())
    }

    fn from_blst(lanes: Lanes<&blst_fp>) -> Self {
        let lanes = lanes.map(|lane| &lane.l);
        vectorize!(
            Self,
            with_features!(Self::load(lanes).multiply(&Self::power_of_two::<448>()))
        )
    }

    fn to_blst(&self) -> Lanes<blst_fp> {
        let lanes = vectorize!(
            Self,
            with_features!(self.multiply(&Self::power_of_two::<384>()).to_words())
        );
        lanes.map(|words| blst_fp { l: words })
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        with_features!(self.compute_product::<true>(other))
    }

    #[inline(always)]
    fn square(&self) -> Self {
        with_features!(self.compute_square::<true>())
    }

    #[inline(always)]
    fn combine<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        with_features!(Self::normalize(Self::sum_limbs(offset, terms)))
    }

    #[inline(always)]
    fn reduce(&self) -> Self {
        self.multiply(&Self::one())
    }

    #[inline(always)]
    fn blend(&self, mask: u8, other: &Self) -> Self {
        with_features!(Self(
            unroll!(limb => _mm512_mask_blend_epi64(mask, self.0[limb], other.0[limb]))
        ))
    }
}

impl PackedCoordinates for Ifma {
    /// Two masked loads would also wait for the cache line after the point.
    #[inline(always)]
    unsafe fn load_points(points: &[PointRef<'_>]) -> [Self; 2] {
        let starts = unroll!(lane => points[lane].as_pointer().cast::<__m512i>());
        // SAFETY: a point has 96 bytes, of which `heads` has the first 64 and `tails` the last 32.
        let (heads, tails) = unsafe {
            let tails = unroll!(lane => _mm512_inserti64x4::<1>(
                _mm512_castsi256_si512(_mm256_loadu_si256(starts[lane].add(1).cast())),
                _mm256_loadu_si256(starts[lane | 4].add(1).cast()),
            ); 0 1 2 3);
            (unroll!(lane => _mm512_loadu_si512(starts[lane])), tails)
        };
        with_features!({
            let ([x @ .., y0, y1], [y2, y3, y4, y5]) = (transpose(heads), transpose_halves(tails));
            let y = Self::from_packed_words([y0, y1, y2, y3, y4, y5]);
            [Self::from_packed_words(x), y]
        })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    unsafe fn store_points([x, y]: [&Self; 2], outputs: &[*mut G1Affine]) {
        let ([x0, x1, x2, x3, x4, x5], [y0, y1, tails @ ..]) =
            (x.to_packed_words(), y.to_packed_words());
        let heads = transpose([x0, x1, x2, x3, x4, x5, y0, y1]);
        let tails = transpose_halves(tails);
        unroll!(lane => {
            let start = outputs[lane].cast::<__m512i>();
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

    #[inline(always)]
    fn apply_signs(&self, points: &[PointRef<'_>]) -> Self {
        // SAFETY: a `PointRef` is one address, so eight of them have 64 bytes.
        let addresses = unsafe { _mm512_loadu_si512(points[..LANE_COUNT].as_ptr().cast()) };
        with_features!({
            let (mask, zero) = (
                _mm512_test_epi64_mask(addresses, broadcast(1)),
                broadcast(0),
            );
            Self(unroll!(limb => _mm512_mask_sub_epi64(self.0[limb], mask, zero, self.0[limb])))
        })
    }

    #[inline(always)]
    fn compare_equal(&self, other: &Self) -> u8 {
        with_features!({
            let mut difference = _mm512_setzero_si512();
            unroll!(limb => difference = _mm512_or_si512(difference, _mm512_xor_si512(self.0[limb], other.0[limb])));
            _mm512_testn_epi64_mask(difference, difference)
        })
    }

    #[inline(always)]
    fn compare_lowest_limbs(&self, other: &Self) -> u8 {
        with_features!(_mm512_cmpeq_epi64_mask(self.0[0], other.0[0]))
    }

    #[inline(always)]
    fn invert_with_scale(&self) -> Self {
        with_features!({
            // blst's inverse of the integer t is 2^768 / t. The result is 2^(832 - 16) / t.
            let inverses = invert_lanes::<Self>(self.to_words().map(|words| blst_fp { l: words }));
            Self::load(inverses.each_ref().map(|lane| &lane.l))
                .multiply(&Self::power_of_two::<464>())
        })
    }

    #[inline(always)]
    fn divide_by_scale(&self) -> Self {
        with_features!(Self(unroll!(limb => {
            let lower = limb.checked_sub(1).map_or(_mm512_setzero_si512(), |lower| self.0[lower]);
            mask_limb(_mm512_or_si512(_mm512_slli_epi64::<16>(self.0[limb]), _mm512_srli_epi64::<36>(lower)))
        })))
    }

    #[inline(always)]
    fn multiply_lazily(&self, other: &Self) -> Self {
        with_features!(self.compute_product::<false>(other))
    }

    #[inline(always)]
    fn square_lazily(&self) -> Self {
        with_features!(self.compute_square::<false>())
    }

    #[inline(always)]
    fn combine_canonical<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        with_features!({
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
        })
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
fn add_product(sums: &mut [__m512i; 16], index: usize, left: __m512i, right: __m512i) {
    sums[index] = _mm512_madd52lo_epu64(sums[index], left, right);
    sums[index + 1] = _mm512_madd52hi_epu64(sums[index + 1], left, right);
}

/// Adds the multiple of `p` that clears limb `index`, and carries into the next limb.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn eliminate_limb(sums: &mut [__m512i; 16], index: usize) {
    let factor = _mm512_madd52lo_epu64(
        _mm512_setzero_si512(),
        sums[index],
        broadcast(NEGATED_INVERSE & LIMB_MASK),
    );
    unroll!(limb => add_product(sums, index + limb, factor, broadcast(MODULUS_LIMBS[limb])));
    sums[index + 1] = _mm512_add_epi64(sums[index + 1], _mm512_srli_epi64::<52>(sums[index]));
}

/// Transposes an 8 by 8 matrix of words.
#[inline]
#[target_feature(enable = "avx512ifma")]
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
