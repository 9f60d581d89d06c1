//! Independent affine additions that share one inversion.
//!
//! Coordinates stay in blst's Montgomery form, which [`PackedField`] reads as the true value times
//! 2^-32. With the slope scaled by 2^-16, its square has that same factor, so no conversion
//! multiplications are needed: an addition costs five multiplications and one squaring.

use std::{arch::x86_64::*, marker::PhantomData, ptr};

use blst::{blst_fp, blst_fp_inverse, blst_fp_mul};
use blstrs::G1Affine;

use super::field::{LANE_COUNT, PackedField, PointWords, Words};

/// In groups of eight additions.
const PREFETCH_DISTANCE: usize = 6;

/// An optional reference to a point, with the lowest address bit set if the point is negated.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct PointRef<'a>(*const G1Affine, PhantomData<&'a G1Affine>);

impl<'a> PointRef<'a> {
    pub const NONE: Self = Self(ptr::null(), PhantomData);

    #[inline]
    pub fn new(point: &'a G1Affine, is_negated: bool) -> Self {
        Self(
            ptr::from_ref(point).map_addr(|address| address | usize::from(is_negated)),
            PhantomData,
        )
    }

    /// # Safety
    ///
    /// `point` is initialized and stays unmodified for as long as the result is used.
    #[inline]
    pub unsafe fn from_pointer(point: *const G1Affine) -> Self {
        Self(point, PhantomData)
    }

    #[inline]
    pub fn is_some(self) -> bool {
        !self.0.is_null()
    }

    #[inline]
    pub fn as_pointer(self) -> *const G1Affine {
        self.0.map_addr(|address| address & !1)
    }

    #[inline]
    fn is_negated(self) -> bool {
        self.0.addr() & 1 == 1
    }

    /// Returns the signed point, or the identity for [`Self::NONE`].
    pub fn read_point(self) -> G1Affine {
        // SAFETY: a non-null pointer comes from a constructor that guarantees its validity.
        let point = unsafe { self.as_pointer().as_ref() }
            .copied()
            .unwrap_or_default();
        if self.is_negated() { -point } else { point }
    }
}

/// The operands of eight additions, none of them [`PointRef::NONE`].
type Operands<'a, 'b> = [&'b [PointRef<'a>; LANE_COUNT]; 2];

/// What the forward pass leaves for the later ones, per eight additions.
struct GroupState {
    /// Replaced by that of the sum.
    left_x: PackedField,
    /// With its sign applied limb by limb.
    left_y: PackedField,
    /// `right_x - left_x + p`, except in the lanes of `irregular_mask`.
    denominator: PackedField,
    /// The numerator times the denominators of all earlier groups, and later the slope.
    slope: PackedField,
    /// Doublings, and lanes with an identity as an operand or as the result.
    irregular_mask: u8,
}

/// A batch of additions between reading its operands and writing its sums.
#[derive(Default)]
pub(super) struct Adder {
    /// Overwritten in place, because moving a state copies 2 KB.
    states: Vec<GroupState>,
    group_count: usize,
    /// The sums that need no arithmetic, by index in the batch.
    trivial_sums: Vec<(usize, G1Affine)>,
}

impl Adder {
    /// Reads the operands, which may be overwritten afterwards, and computes the slopes.
    ///
    /// # Safety
    ///
    /// No operand is [`PointRef::NONE`].
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub unsafe fn read_operands(&mut self, [left, right]: [&[[PointRef<'_>; LANE_COUNT]]; 2]) {
        let zero = PackedField::zero();
        self.group_count = left.len();
        self.trivial_sums.clear();
        let create_state = || GroupState {
            left_x: zero,
            left_y: zero,
            denominator: zero,
            slope: zero,
            irregular_mask: 0,
        };
        (self.states).resize_with(self.states.len().max(left.len()), create_state);
        let mut product = PackedField::power_of_two::<416>();
        let groups = left.iter().zip(right).map(Operands::from);
        for (index, (operands, state)) in groups.zip(&mut self.states).enumerate() {
            for (side, current) in [left, right].into_iter().zip(operands) {
                prefetch_points(side.get(index + PREFETCH_DISTANCE).unwrap_or(current));
            }
            // SAFETY: the caller guarantees that the operands are present.
            let trivial_mask = unsafe { prepare_group(operands, state) };
            for lane in list_set_bits(trivial_mask.into()) {
                #[expect(clippy::indexing_slicing, reason = "a mask of eight lanes")]
                let sum = add_trivially(operands.map(|side| side[lane].read_point()));
                self.trivial_sums.push((LANE_COUNT * index + lane, sum));
            }
            state.slope = state.slope.multiply(&product);
            product = product.multiply(&state.denominator);
        }
        // blst's inverse of the integer t is 2^768 / t. The scaled slope needs 2^(832 - 16) / t.
        let inverses = invert_lanes(product.to_words());
        let mut inverse =
            PackedField::load(inverses.each_ref()).multiply(&PackedField::power_of_two::<464>());
        for state in self.states.iter_mut().take(left.len()).rev() {
            let next_inverse = inverse.multiply(&state.denominator);
            state.slope = state.slope.multiply(&inverse);
            inverse = next_inverse;
        }
    }

    /// Writes the sums of the operands that were read last.
    ///
    /// # Safety
    ///
    /// Every output is valid for a write. Equal outputs belong to equal additions.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub unsafe fn write_sums(&mut self, outputs: &[[*mut G1Affine; LANE_COUNT]]) {
        let states = self.states.get_mut(..self.group_count).unwrap_or_default();
        // Separate loops keep consecutive multiplications independent, so that they overlap.
        for state in &mut *states {
            // The denominator of a doubling is not the distance of its operands.
            let distance = (state.denominator).blend(state.irregular_mask, &PackedField::modulus());
            let square = state.slope.square_lazily();
            let x = PackedField::combine_canonical(
                3,
                [(1, &square), (-2, &state.left_x), (-1, &distance)],
            );
            state.denominator =
                PackedField::combine(1, [(1, &state.left_x), (-1, &x)]).shift_left_16();
            state.left_x = x;
        }
        for (state, outputs) in states.iter().zip(outputs) {
            let product = state.slope.multiply_lazily(&state.denominator);
            let y = PackedField::combine_canonical(1, [(1, &product), (-1, &state.left_y)]);
            // SAFETY: the outputs are writable points, each laid out as `PointWords`.
            unsafe { PackedField::store_points([&state.left_x, &y], outputs.map(<*mut _>::cast)) };
        }
        for (index, sum) in &self.trivial_sums {
            if let Some(output) = outputs.as_flattened().get(*index) {
                // SAFETY: the caller guarantees that the output is writable.
                unsafe { output.write(*sum) };
            }
        }
    }
}

/// Adds points of which one is the identity, or that are opposite.
fn add_trivially([left, right]: [G1Affine; 2]) -> G1Affine {
    let identity = G1Affine::default();
    match (left == identity, right == identity) {
        (true, _) => right,
        (_, true) => left,
        _ => identity,
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn prefetch_points(points: &[PointRef<'_>; LANE_COUNT]) {
    for point in points {
        // The sign bit does not change the cache line of either end.
        let start = point.0.cast::<i8>();
        _mm_prefetch::<_MM_HINT_T0>(start);
        _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(size_of::<G1Affine>() - 2));
    }
}

/// Starts to load a base into the second-level cache. Bases enter their buckets in order, which the
/// memory system serves faster than the random order in which they are added.
#[inline(always)]
pub(super) fn prefetch_base(point: &G1Affine) {
    for offset in [size_of::<G1Affine>() - 64, size_of::<G1Affine>() - 1] {
        let address = ptr::from_ref(point).cast::<i8>().wrapping_add(offset);
        // SAFETY: every x86-64 CPU has the instruction, which does not fault on any address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address) };
    }
}

/// Loads the coordinates of `points`, ignoring their signs.
///
/// # Safety
///
/// No point is [`PointRef::NONE`].
#[inline]
#[target_feature(enable = "avx512ifma")]
unsafe fn load_points(points: &[PointRef<'_>; LANE_COUNT]) -> [PackedField; 2] {
    let mut lanes = [&[[0; 6]; 2]; LANE_COUNT];
    for (lane, point) in lanes.iter_mut().zip(points) {
        // SAFETY: the point is present, and is laid out as `PointWords`.
        *lane = unsafe { &*point.as_pointer().cast::<PointWords>() };
    }
    PackedField::load_points(lanes)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn collect_sign_mask(points: &[PointRef<'_>; LANE_COUNT]) -> u8 {
    // SAFETY: a `PointRef` is one address, so the array has 64 bytes.
    let addresses = unsafe { _mm512_loadu_si512(points.as_ptr().cast()) };
    _mm512_test_epi64_mask(addresses, _mm512_set1_epi64(1))
}

/// Fills `state`, with the numerator in place of the slope. Returns the lanes for [`add_trivially`].
///
/// # Safety
///
/// No operand is [`PointRef::NONE`].
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
unsafe fn prepare_group([left, right]: Operands<'_, '_>, state: &mut GroupState) -> u8 {
    // SAFETY: guaranteed by the caller.
    let [left_x, left_y] = unsafe { load_points(left) };
    state.left_x = left_x;
    state.left_y = left_y.negate_lanes(collect_sign_mask(left));
    // SAFETY: guaranteed by the caller.
    let [right_x, right_y] = unsafe { load_points(right) };
    let zero = PackedField::zero();
    let suspect_mask = left_x.compare_lowest_limbs(&right_x)
        | left_x.compare_lowest_limbs(&zero)
        | right_x.compare_lowest_limbs(&zero);
    state.denominator = PackedField::combine(1, [(1, &right_x), (-1, &left_x)]);
    let right_y = right_y.negate_lanes(collect_sign_mask(right));
    state.slope = PackedField::combine(2, [(1, &right_y), (-1, &state.left_y)]);
    state.irregular_mask = 0;
    match suspect_mask {
        0 => 0,
        // SAFETY: guaranteed by the caller.
        _ => unsafe { prepare_irregular_lanes([left, right], state) },
    }
}

/// Completes [`prepare_group`] if an x coordinate may be zero or equal to the other.
///
/// # Safety
///
/// No operand is [`PointRef::NONE`].
#[cold]
#[target_feature(enable = "avx512ifma,avx512dq")]
unsafe fn prepare_irregular_lanes([left, right]: Operands<'_, '_>, state: &mut GroupState) -> u8 {
    // SAFETY: guaranteed by the caller.
    let ([_, left_y], [right_x, right_y]) = unsafe { (load_points(left), load_points(right)) };
    let (equal_mask, zero) = (state.left_x.compare_equal(&right_x), PackedField::zero());
    // The curve's order is odd, so only the identity has y = 0.
    let identity_mask = left_y.compare_equal(&zero) | right_y.compare_equal(&zero);
    let same_y_mask =
        left_y.compare_equal(&right_y) ^ collect_sign_mask(left) ^ collect_sign_mask(right);
    let doubling_mask = equal_mask & same_y_mask & !identity_mask;
    let trivial_mask = identity_mask | (equal_mask & !same_y_mask);
    if doubling_mask != 0 {
        let square = (state.left_x.square()).multiply(&PackedField::power_of_two::<448>());
        state.slope = (state.slope).blend(doubling_mask, &PackedField::combine(0, [(3, &square)]));
    }
    state.denominator = (state.denominator)
        .blend(
            doubling_mask,
            &PackedField::combine(2, [(2, &state.left_y)]),
        )
        .blend(trivial_mask, &PackedField::power_of_two::<0>());
    state.irregular_mask = doubling_mask | trivial_mask;
    trivial_mask
}

/// Lists the indexes of the set bits of `mask`.
#[inline]
pub(super) fn list_set_bits(mut mask: usize) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

/// Inverts non-zero residues in blst's Montgomery form with one inversion.
#[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
pub(super) fn invert_lanes(lanes: [Words; LANE_COUNT]) -> [Words; LANE_COUNT] {
    let multiply = |left: Words, right: Words| {
        let mut product = blst_fp::default();
        // SAFETY: all pointers come from references.
        unsafe { blst_fp_mul(&mut product, &blst_fp { l: left }, &blst_fp { l: right }) };
        product.l
    };
    let mut results = lanes;
    for lane in 1..LANE_COUNT {
        results[lane] = multiply(results[lane - 1], lanes[lane]);
    }
    let mut inverse = blst_fp::default();
    // SAFETY: all pointers come from references.
    unsafe {
        blst_fp_inverse(
            &mut inverse,
            &blst_fp {
                l: results[LANE_COUNT - 1],
            },
        )
    };
    for lane in (1..LANE_COUNT).rev() {
        results[lane] = multiply(inverse.l, results[lane - 1]);
        inverse.l = multiply(inverse.l, lanes[lane]);
    }
    results[0] = inverse.l;
    results
}
