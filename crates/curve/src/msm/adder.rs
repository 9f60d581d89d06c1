//! Independent affine additions that share one inversion.
//!
//! Points stay in blst's representation (see [`PackedCoordinates`]), so an addition costs five
//! multiplications and one squaring, without conversions.

use std::{any::Any, cell::Cell};

use blstrs::G1Affine;

use super::PointRef;
use crate::{
    CurveBackend,
    backend::dispatch,
    packed::{PackedCoordinates, vectorize},
};

/// In groups, which have one addition per lane.
const PREFETCH_DISTANCE: usize = 6;

thread_local! {
    /// The last [`Adder`]. It outlives an MSM, because clearing its memory would take as long as
    /// 100 additions.
    static ADDER: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) };
}

/// The left and the right operands of some additions, none of them [`PointRef::NONE`].
type Operands<'a, 'b> = [&'b [PointRef<'a>]; 2];

impl CurveBackend {
    /// Writes the sum of each pair of operands to its output, after all operands have been read.
    ///
    /// # Safety
    ///
    /// The three slices have one length, which is a multiple of `MAX_LANE_COUNT`. No operand is
    /// [`PointRef::NONE`]. Every output is valid for a write. Equal outputs belong to equal additions.
    pub(super) unsafe fn add_batch(self, operands: Operands<'_, '_>, outputs: &[*mut G1Affine]) {
        dispatch!(self, F => {
            let last_adder = ADDER.take().and_then(|adder| adder.downcast().ok());
            let mut adder: Box<Adder<F>> = last_adder.unwrap_or_default();
            // SAFETY: guaranteed by the caller.
            unsafe {
                adder.read_operands(operands);
                adder.write_sums(outputs);
            }
            ADDER.set(Some(adder));
        })
    }
}

/// What the forward pass leaves for the later ones, per group.
struct GroupState<F> {
    /// Replaced by that of the sum.
    left_x: F,
    /// With its sign applied.
    left_y: F,
    /// `right_x - left_x + p`, except in the lanes of `irregular_mask`.
    denominator: F,
    /// The numerator times the denominators of all earlier groups, and later the slope.
    slope: F,
    /// Doublings, and lanes with an identity as an operand or as the result.
    irregular_mask: u8,
}

/// A batch of additions between reading its operands and writing its sums.
struct Adder<F> {
    /// Overwritten in place, because moving a state copies up to 2 KB.
    states: Vec<GroupState<F>>,
    /// The sums that need no arithmetic, by index in the batch.
    trivial_sums: Vec<(usize, G1Affine)>,
}

impl<F> Default for Adder<F> {
    fn default() -> Self {
        Self {
            states: Vec::new(),
            trivial_sums: Vec::new(),
        }
    }
}

impl<F: PackedCoordinates> Adder<F> {
    /// Reads the operands, which may be overwritten afterwards, and computes the slopes.
    ///
    /// # Safety
    ///
    /// No operand is [`PointRef::NONE`].
    unsafe fn read_operands(&mut self, [left, right]: Operands<'_, '_>) {
        vectorize!(F, {
            let group_count = left.len() / F::LANE_COUNT;
            self.trivial_sums.clear();
            let create_state = || GroupState {
                left_x: F::zero(),
                left_y: F::zero(),
                denominator: F::zero(),
                slope: F::zero(),
                irregular_mask: 0,
            };
            (self.states).resize_with(self.states.len().max(group_count), create_state);
            let mut product = F::one();
            let groups = (left.chunks_exact(F::LANE_COUNT)).zip(right.chunks_exact(F::LANE_COUNT));
            for (index, (group, state)) in groups.zip(&mut self.states).enumerate() {
                let (operands, start) = (
                    Operands::from(group),
                    (index + PREFETCH_DISTANCE) * F::LANE_COUNT,
                );
                for side in [left, right] {
                    if let Some(points) = side.get(start..start + F::LANE_COUNT) {
                        points.iter().for_each(|point| point.prefetch_point());
                    }
                }
                // SAFETY: the caller guarantees that the operands are present.
                let trivial_mask = unsafe { prepare_group(operands, state) };
                for lane in list_set_bits(trivial_mask.into()) {
                    #[expect(clippy::indexing_slicing, reason = "a mask of the group's lanes")]
                    let sum = add_trivially(operands.map(|side| side[lane].read_point()));
                    self.trivial_sums.push((F::LANE_COUNT * index + lane, sum));
                }
                state.slope = state.slope.multiply(&product);
                product = product.multiply(&state.denominator);
            }
            let mut inverse = product.invert_with_scale();
            for state in self.states.iter_mut().take(group_count).rev() {
                let next_inverse = inverse.multiply(&state.denominator);
                state.slope = state.slope.multiply(&inverse);
                inverse = next_inverse;
            }
        })
    }

    /// Writes the sums of the operands that were read last.
    ///
    /// # Safety
    ///
    /// Every output is valid for a write. Equal outputs belong to equal additions.
    unsafe fn write_sums(&mut self, outputs: &[*mut G1Affine]) {
        vectorize!(F, {
            let groups = outputs.chunks_exact(F::LANE_COUNT);
            let zero_distance = F::zero().subtract_lazily(1, &F::zero());
            // Separate loops keep consecutive multiplications independent, so that they overlap.
            for state in self.states.iter_mut().take(groups.len()) {
                // The denominator of a doubling is not the distance of its operands.
                if state.irregular_mask != 0 {
                    state.denominator =
                        (state.denominator).blend(state.irregular_mask, &zero_distance);
                }
                let square = state.slope.square_lazily();
                let x = F::combine_canonical(
                    3,
                    [(1, &square), (-2, &state.left_x), (-1, &state.denominator)],
                );
                state.denominator = state.left_x.subtract_lazily(1, &x).divide_by_scale();
                state.left_x = x;
            }
            for (state, outputs) in self.states.iter().zip(groups) {
                let product = state.slope.multiply_lazily(&state.denominator);
                let y = F::combine_canonical(1, [(1, &product), (-1, &state.left_y)]);
                // SAFETY: the caller guarantees that the outputs are writable.
                unsafe { F::store_points([&state.left_x, &y], outputs) };
            }
        });
        for (index, sum) in &self.trivial_sums {
            if let Some(output) = outputs.get(*index) {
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

/// Fills `state`, with the numerator in place of the slope. Returns the lanes for [`add_trivially`].
///
/// # Safety
///
/// Each side has one operand per lane, and none is [`PointRef::NONE`].
#[inline(always)]
unsafe fn prepare_group<F: PackedCoordinates>(
    [left, right]: Operands<'_, '_>,
    state: &mut GroupState<F>,
) -> u8 {
    // SAFETY: guaranteed by the caller.
    let [left_x, left_y] = unsafe { F::load_points(left) };
    state.left_x = left_x;
    state.left_y = left_y.apply_signs(left);
    // SAFETY: guaranteed by the caller.
    let [right_x, right_y] = unsafe { F::load_points(right) };
    let suspect_mask = left_x.compare_lowest_limbs(&right_x)
        | left_x.compare_lowest_limbs(&F::zero())
        | right_x.compare_lowest_limbs(&F::zero());
    state.denominator = right_x.subtract_lazily(1, &left_x);
    state.slope = right_y.apply_signs(right).subtract_lazily(2, &state.left_y);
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
/// As for [`prepare_group`].
#[cold]
#[inline(never)]
unsafe fn prepare_irregular_lanes<F: PackedCoordinates>(
    [left, right]: Operands<'_, '_>,
    state: &mut GroupState<F>,
) -> u8 {
    let lanes = left.iter().zip(right).rev();
    let sign_mask = lanes.fold(0, |mask, (left, right)| {
        mask << 1 | u8::from(left.is_negated() != right.is_negated())
    });
    vectorize!(F, {
        // SAFETY: guaranteed by the caller.
        let [[_, left_y], [right_x, right_y]] =
            unsafe { [F::load_points(left), F::load_points(right)] };
        let (equal_mask, zero) = (state.left_x.compare_equal(&right_x), F::zero());
        // The curve's order is odd, so only the identity has y = 0.
        let identity_mask = left_y.compare_equal(&zero) | right_y.compare_equal(&zero);
        let same_y_mask = left_y.compare_equal(&right_y) ^ sign_mask;
        let doubling_mask = equal_mask & same_y_mask & !identity_mask;
        let trivial_mask = identity_mask | (equal_mask & !same_y_mask);
        if doubling_mask != 0 {
            let square = F::combine(0, [(1, &state.left_x)])
                .divide_by_scale()
                .square();
            state.slope = (state.slope).blend(doubling_mask, &F::combine(0, [(3, &square)]));
            state.denominator =
                (state.denominator).blend(doubling_mask, &F::combine(2, [(2, &state.left_y)]));
        }
        state.denominator = state.denominator.blend(trivial_mask, &F::one());
        state.irregular_mask = doubling_mask | trivial_mask;
        trivial_mask
    })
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

#[cfg(test)]
mod tests {
    use blstrs::G1Projective;
    use rand::{SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{endomorphism::apply_endomorphism, tests::generate_extreme_point};

    /// The pairs include doublings, inverses, identities, equal y, x = 0, and points outside G1.
    #[test]
    fn sums_of_all_signed_pairs_match_blst() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut points = Vec::from_iter((0..60).map(|_| generate_extreme_point(&mut rng)));
        assert!(points.iter().any(|point| point.as_ref().x.l == [0; 6]));
        points.extend([
            G1Affine::default(),
            points[0],
            -points[1],
            apply_endomorphism(&points[2]),
        ]);
        let signed = Vec::from_iter(
            points
                .iter()
                .flat_map(|point| [false, true].map(|sign| PointRef::new(point, sign))),
        );
        let mut pairs = Vec::from_iter(signed.iter().flat_map(|x| signed.iter().map(|y| (*x, *y))));
        pairs.shuffle(&mut rng);
        let (left, right): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
        for backend in CurveBackend::list_supported() {
            let mut sums = vec![points[0]; pairs.len()];
            let outputs = Vec::from_iter(sums.iter_mut().map(std::ptr::from_mut));
            // SAFETY: there are 128^2 pairs of present points, each with its own output.
            unsafe { backend.add_batch([&left, &right], &outputs) };
            for ((left, right), sum) in pairs.iter().zip(sums) {
                let expected =
                    G1Affine::from(G1Projective::from(left.read_point()) + right.read_point());
                assert_eq!(sum.as_ref().x, expected.as_ref().x, "{backend:?}");
                assert_eq!(sum.as_ref().y, expected.as_ref().y, "{backend:?}");
            }
        }
    }
}
