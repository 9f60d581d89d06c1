//! The Miller loop of the optimal ate pairing, with one pair per lane and precomputed lines.
//!
//! Lines are scaled by elements of proper subfields, and the result is not conjugated for the
//! negative curve parameter. After the final exponentiation it is the inverse of the pairing,
//! which makes no difference to a comparison with one.

use std::{array, sync::OnceLock};

use blst::blst_fp12;
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use super::{
    Ifma,
    field::{LANE_COUNT, PackedField},
    tower::{MAX_LINES_PER_SQUARING, PackedFp2, PackedFp12, PackedLine, invert_or_zero},
};

/// The magnitude of the curve parameter.
const LOOP_COUNT: u64 = 0xd201_0000_0001_0000;

/// At most eight G2 points, with their lines in the order of the loop.
pub(crate) struct PreparedGroup {
    points: Vec<G2Affine>,
    lines: OnceLock<Vec<PackedLine>>,
}

impl PreparedGroup {
    pub fn split_points(points: &[G2Affine]) -> Vec<Self> {
        let create_group = |points: &[G2Affine]| Self {
            points: points.to_vec(),
            lines: OnceLock::new(),
        };
        points.chunks(LANE_COUNT).map(create_group).collect()
    }

    /// Returns the lines, and the factors `1 / y` and `x / y` that evaluate them at `left`. Those are
    /// zero for a pair with an identity, whose lines are then one. Returns `None` if all pairs have one.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn bind_points(&self, left: &[G1Affine]) -> Option<(&[PackedLine], [PackedField; 2])> {
        let left: [_; LANE_COUNT] =
            array::from_fn(|lane| match left.get(lane).zip(self.points.get(lane)) {
                Some((p, q)) if !bool::from(q.is_identity()) => *p,
                _ => G1Affine::identity(),
            });
        left.iter().find(|p| !bool::from(p.is_identity()))?;
        let left = left.each_ref().map(G1Affine::as_ref);
        let inverse = invert_or_zero(PackedField::from_blst(left.map(|p| &p.y)));
        let ratio = PackedField::from_blst(left.map(|p| &p.x)).multiply(&inverse);
        let lines = (self.lines).get_or_init(|| RunningPoint::new(&self.points).list_lines());
        Some((lines, [inverse, ratio]))
    }
}

/// Yields, for each doubling of the loop, whether an addition follows it.
fn iterate_loop_bits() -> impl Iterator<Item = bool> {
    (0..LOOP_COUNT.ilog2())
        .rev()
        .map(|bit| LOOP_COUNT >> bit & 1 == 1)
}

/// Eight points `Q`, and a running multiple `(x, y, z)` of `Q` in Jacobian coordinates whose
/// parts are below `64p`.
struct RunningPoint {
    q_x: PackedFp2,
    q_y: PackedFp2,
    x: PackedFp2,
    y: PackedFp2,
    z: PackedFp2,
}

impl RunningPoint {
    /// The generator replaces missing points and identities.
    #[target_feature(enable = "avx512ifma")]
    fn new(points: &[G2Affine]) -> Self {
        let generator = G2Affine::generator();
        let q: [_; LANE_COUNT] = array::from_fn(|lane| {
            let point = points.get(lane).filter(|q| !bool::from(q.is_identity()));
            point.unwrap_or(&generator).as_ref()
        });
        let (q_x, q_y) = (
            PackedFp2::from_blst(q.map(|q| &q.x)),
            PackedFp2::from_blst(q.map(|q| &q.y)),
        );
        Self {
            q_x,
            q_y,
            x: q_x,
            y: q_y,
            z: PackedFp2::from_real(PackedField::power_of_two::<416>()),
        }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn list_lines(mut self) -> Vec<PackedLine> {
        let mut lines = Vec::with_capacity((LOOP_COUNT.ilog2() + LOOP_COUNT.count_ones()) as usize);
        for has_addition in iterate_loop_bits() {
            lines.push(self.double_point());
            lines.extend(has_addition.then(|| self.add_point()));
        }
        lines
    }

    /// Doubles the running point and returns its tangent.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_point(&mut self) -> PackedLine {
        let (y_squared, z_squared) = (self.y.square(), self.z.square());
        let slope = PackedFp2::combine(0, [(3, &self.x.square())]);
        let constant = PackedFp2::combine(8, [(1, &slope.multiply(&self.x)), (-2, &y_squared)]);
        let product = self.x.multiply(&y_squared);
        self.z = PackedFp2::combine(0, [(2, &self.y.multiply(&self.z))]);
        self.x = PackedFp2::combine(48, [(1, &slope.square()), (-8, &product)]);
        let run = PackedFp2::combine(64, [(4, &product), (-1, &self.x)]);
        self.y = PackedFp2::combine(32, [(1, &slope.multiply(&run)), (-8, &y_squared.square())]);
        normalize_line(
            constant,
            &slope.multiply(&z_squared),
            &self.z.multiply(&z_squared),
        )
    }

    /// Adds `Q` to the running point and returns their chord.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_point(&mut self) -> PackedLine {
        let z_squared = self.z.square();
        let run = PackedFp2::combine(64, [(1, &self.q_x.multiply(&z_squared)), (-1, &self.x)]);
        let q_y = self.q_y.multiply(&self.z).multiply(&z_squared);
        let rise = PackedFp2::combine(64, [(1, &q_y), (-1, &self.y)]);
        let run_squared = run.square();
        let (run_cubed, scaled_x) = (run_squared.multiply(&run), run_squared.multiply(&self.x));
        self.x = PackedFp2::combine(18, [(1, &rise.square()), (-1, &run_cubed), (-2, &scaled_x)]);
        let product = rise.multiply(&PackedFp2::combine(64, [(1, &scaled_x), (-1, &self.x)]));
        self.y = PackedFp2::combine(6, [(1, &product), (-1, &self.y.multiply(&run_cubed))]);
        self.z = self.z.multiply(&run);
        let constant = PackedFp2::combine(
            6,
            [
                (1, &rise.multiply(&self.q_x)),
                (-1, &self.z.multiply(&self.q_y)),
            ],
        );
        normalize_line(constant, &rise, &self.z)
    }
}

/// Multiplies the line `constant - rise x w^2 + run y w^3` by `w^3 / (run (1 + u))`, and omits `x` and
/// `y`. No line of a point of G2 is vertical, so `run` is not zero.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn normalize_line(constant: PackedFp2, rise: &PackedFp2, run: &PackedFp2) -> PackedLine {
    let factor = run.multiply_by_nonresidue(6).invert();
    [constant, PackedFp2::combine(128, [(-1, rise)])].map(|value| value.multiply(&factor))
}

impl Ifma {
    /// Returns the product of the Miller loops of points of G1 and G2.
    pub(crate) fn compute_miller_loop(
        self,
        left: &[G1Affine],
        right: &[PreparedGroup],
    ) -> blst_fp12 {
        let group_count = MAX_LINES_PER_SQUARING / 2;
        (left
            .chunks(group_count * LANE_COUNT)
            .zip(right.chunks(group_count)))
        // SAFETY: `self` is proof of processor support.
        .flat_map(|(left, right)| unsafe { compute_lane_products(left, right) })
        .fold(blst_fp12::default(), |product, lane| product * lane)
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
#[expect(clippy::indexing_slicing, reason = "6 degrees, 8 lanes")]
fn compute_lane_products(left: &[G1Affine], right: &[PreparedGroup]) -> [blst_fp12; LANE_COUNT] {
    let groups = left.chunks(LANE_COUNT).zip(right);
    let groups = Vec::from_iter(groups.filter_map(|(left, group)| group.bind_points(left)));
    let (mut product, mut line_range) = (PackedFp12::one(), 0..0);
    for has_addition in iterate_loop_bits() {
        product = product.square();
        line_range = line_range.end..line_range.end + 1 + usize::from(has_addition);
        for (lines, [inverse, ratio]) in &groups {
            for [a, b] in lines.iter().take(line_range.end).skip(line_range.start) {
                product = product.multiply_by_line(&[a.scale(inverse), b.scale(ratio)]);
            }
        }
    }
    let coefficients = product.0.map(|coefficient| coefficient.to_blst());
    array::from_fn(|lane| {
        let mut value = blst_fp12::default();
        for (degree, lanes) in coefficients.iter().enumerate() {
            // blst's tower has v = w^2.
            value.fp6[degree % 2].fp2[degree / 2] = lanes[lane];
        }
        value
    })
}
