//! Independent affine additions that share one inversion.
//!
//! Coordinates stay in blst's Montgomery form, which [`PackedField`] reads as the true value times
//! 2^-32. With the slope scaled by 2^-16, its square has that same factor, so no conversion
//! multiplications are needed: an addition costs five multiplications and one squaring.

use std::{array, marker::PhantomData, ptr};

use blst::{blst_fp, blst_fp_inverse, blst_fp_mul};
use blstrs::G1Affine;

use super::field::{LANE_COUNT, PackedField, Words};

/// In groups of eight additions.
const PREFETCH_DISTANCE: usize = 6;

/// An optional reference to a point, with the lowest address bit set if the point is negated.
#[derive(Clone, Copy)]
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

/// Two operands, neither of them [`PointRef::NONE`], and the destination of their sum.
#[derive(Clone, Copy)]
pub(super) struct Addition<'a> {
    pub operands: [PointRef<'a>; 2],
    pub output: *mut G1Affine,
}

/// What the forward pass leaves for the backward pass, per eight additions.
pub(super) struct GroupState {
    left_x: PackedField,
    right_x: PackedField,
    denominator: PackedField,
    /// The product of the denominators of all earlier groups.
    prefix: PackedField,
    doubling_mask: u8,
    /// Lanes with an identity as an operand or as the result.
    trivial_mask: u8,
}

impl GroupState {
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        let zero = PackedField::zero();
        Self {
            left_x: zero,
            right_x: zero,
            denominator: zero,
            prefix: zero,
            doubling_mask: 0,
            trivial_mask: 0,
        }
    }
}

/// Performs `additions`. `states` is scratch space.
///
/// # Safety
///
/// No operand is [`PointRef::NONE`]. Every output is valid for a write and overlaps no operand.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) unsafe fn add_points(additions: &[Addition<'_>], states: &mut Vec<GroupState>) {
    let (groups, remainder) = additions.as_chunks::<LANE_COUNT>();
    // Spare lanes repeat an addition, which writes the same result again.
    let padded = remainder
        .first()
        .map(|first| array::from_fn(|lane| *remainder.get(lane).unwrap_or(first)));
    let get_group = |index: usize| groups.iter().chain(&padded).nth(index);
    let group_count = additions.len().div_ceil(LANE_COUNT);
    // States are overwritten in place, because moving one copies 2 KB.
    states.resize_with(states.len().max(group_count), || GroupState::new());
    let states = &mut states[..group_count];
    let mut product = PackedField::power_of_two::<416>();
    for (index, state) in states.iter_mut().enumerate() {
        let group = get_group(index).expect("every state has a group");
        if let Some(upcoming) = get_group(index + PREFETCH_DISTANCE) {
            prefetch_operands(upcoming);
        }
        // SAFETY: the caller guarantees that the operands are present.
        unsafe { prepare_group(group, &product, state) };
        product = product.multiply(&state.denominator);
    }
    // blst's inverse of the integer t is 2^768 / t. The scaled slope needs 2^(832 - 16) / t.
    let inverses = invert_lanes(product.to_words());
    let mut inverse =
        PackedField::load(inverses.each_ref()).multiply(&PackedField::power_of_two::<464>());
    for (index, state) in states.iter().enumerate().rev() {
        let group = get_group(index).expect("every state has a group");
        let group_inverse = inverse.multiply(&state.prefix);
        inverse = inverse.multiply(&state.denominator);
        // SAFETY: the caller guarantees valid operands and outputs.
        unsafe { finish_group(group, state, &group_inverse) };
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn prefetch_operands(group: &[Addition<'_>; LANE_COUNT]) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    for operand in group.iter().flat_map(|addition| addition.operands) {
        let point = operand.as_pointer().cast::<i8>();
        _mm_prefetch::<_MM_HINT_T0>(point);
        _mm_prefetch::<_MM_HINT_T0>(point.wrapping_add(size_of::<G1Affine>() - 1));
    }
}

/// Loads coordinate `axis` (0 for x, 1 for y) of operand `side`, ignoring its sign.
///
/// # Safety
///
/// No operand is [`PointRef::NONE`].
#[inline]
#[target_feature(enable = "avx512ifma")]
unsafe fn load_coordinate(
    group: &[Addition<'_>; LANE_COUNT],
    side: usize,
    axis: usize,
) -> PackedField {
    let mut lanes = [&[0; 6]; LANE_COUNT];
    for (lane, addition) in lanes.iter_mut().zip(group) {
        // SAFETY: the operand is present, and a point is laid out as two `Words`.
        *lane = &unsafe { &*addition.operands[side].as_pointer().cast::<[Words; 2]>() }[axis];
    }
    PackedField::load(lanes)
}

#[inline]
fn collect_sign_mask(group: &[Addition<'_>; LANE_COUNT], side: usize) -> u8 {
    let signs = group
        .iter()
        .rev()
        .map(|addition| addition.operands[side].is_negated());
    signs.fold(0, |mask, is_negated| mask << 1 | u8::from(is_negated))
}

/// # Safety
///
/// No operand is [`PointRef::NONE`].
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
unsafe fn prepare_group(
    group: &[Addition<'_>; LANE_COUNT],
    prefix: &PackedField,
    state: &mut GroupState,
) {
    // SAFETY: guaranteed by the caller.
    let load = |side, axis| unsafe { load_coordinate(group, side, axis) };
    let (left_x, right_x, zero) = (load(0, 0), load(1, 0), PackedField::zero());
    let mut denominator = PackedField::combine(1, [(1, &right_x), (-1, &left_x)]);
    let equal_mask = left_x.compare_equal(&right_x);
    let (mut doubling_mask, mut trivial_mask) = (0, 0);
    if equal_mask | left_x.compare_equal(&zero) | right_x.compare_equal(&zero) != 0 {
        // The curve's order is odd, so only the identity has y = 0.
        let (left_y, right_y) = (load(0, 1), load(1, 1));
        let identity_mask = left_y.compare_equal(&zero) | right_y.compare_equal(&zero);
        let left_signs = collect_sign_mask(group, 0);
        let same_y_mask = left_y.compare_equal(&right_y) ^ left_signs ^ collect_sign_mask(group, 1);
        doubling_mask = equal_mask & same_y_mask & !identity_mask;
        trivial_mask = identity_mask | (equal_mask & !same_y_mask);
        denominator = denominator
            .blend(
                doubling_mask,
                &PackedField::combine(2, [(2, &left_y.negate_lanes(left_signs))]),
            )
            .blend(trivial_mask, &PackedField::power_of_two::<0>());
    }
    state.left_x = left_x;
    state.right_x = right_x;
    state.denominator = denominator;
    state.prefix = *prefix;
    (state.doubling_mask, state.trivial_mask) = (doubling_mask, trivial_mask);
}

/// # Safety
///
/// As for [`add_points`].
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
unsafe fn finish_group(
    group: &[Addition<'_>; LANE_COUNT],
    state: &GroupState,
    inverse: &PackedField,
) {
    let load_y = |side| {
        // SAFETY: guaranteed by the caller.
        unsafe { load_coordinate(group, side, 1) }.negate_lanes(collect_sign_mask(group, side))
    };
    let (left_y, right_y) = (load_y(0), load_y(1));
    let mut numerator = PackedField::combine(2, [(1, &right_y), (-1, &left_y)]);
    if state.doubling_mask != 0 {
        let square = state
            .left_x
            .square()
            .multiply(&PackedField::power_of_two::<448>());
        numerator = numerator.blend(
            state.doubling_mask,
            &PackedField::combine(0, [(3, &square)]),
        );
    }
    let slope = numerator.multiply(inverse);
    let x = PackedField::combine_canonical(
        2,
        [
            (1, &slope.square()),
            (-1, &state.left_x),
            (-1, &state.right_x),
        ],
    );
    let run = PackedField::combine(1, [(1, &state.left_x), (-1, &x)]).shift_left_16();
    let product = slope.multiply(&run);
    let list_outputs = |axis| {
        group
            .each_ref()
            .map(|addition| addition.output.cast::<Words>().wrapping_add(axis))
    };
    // SAFETY: the outputs are writable points, each laid out as two `Words`.
    unsafe {
        x.store(list_outputs(0));
        PackedField::combine_canonical(1, [(1, &product), (-1, &left_y)]).store(list_outputs(1));
    }
    for lane in list_set_bits(state.trivial_mask.into()) {
        let [left, right] = group[lane].operands.map(PointRef::read_point);
        let identity = G1Affine::default();
        let sum = if left == identity {
            right
        } else if right == identity {
            left
        } else {
            identity
        };
        // SAFETY: the caller guarantees that the output is writable.
        unsafe { group[lane].output.write(sum) };
    }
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
fn invert_lanes(lanes: [Words; LANE_COUNT]) -> [Words; LANE_COUNT] {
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
