//! The Miller loop of the optimal ate pairing, with one pair per lane.
//!
//! Lines are scaled by elements of proper subfields, and the result is not conjugated for the
//! negative curve parameter. After the final exponentiation it is the inverse of the pairing,
//! which makes no difference to a comparison with one.

use std::array;

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};

use super::{
    Ifma,
    field::{LANE_COUNT, PackedField},
    tower::{PackedFp2, PackedFp12, PackedLine},
};

/// The magnitude of the curve parameter.
const LOOP_COUNT: u64 = 0xd201_0000_0001_0000;

/// Eight pairs `(P, Q)`, and a running multiple `(x, y, z)` of `Q` in Jacobian coordinates whose
/// parts are below `64p`.
struct PairGroup {
    p_x: PackedField,
    p_y: PackedField,
    q_x: PackedFp2,
    q_y: PackedFp2,
    x: PackedFp2,
    y: PackedFp2,
    z: PackedFp2,
}

impl PairGroup {
    /// Lanes past the end of the inputs get `P = (0, 0)`. Their lines lie in a proper subfield,
    /// so the final exponentiation removes them.
    #[target_feature(enable = "avx512ifma")]
    fn new(left: &[blst_p1_affine], right: &[blst_p2_affine]) -> Self {
        let origin = blst_p1_affine::default();
        let p: [_; LANE_COUNT] = array::from_fn(|lane| left.get(lane).unwrap_or(&origin));
        let q: [_; LANE_COUNT] = array::from_fn(|lane| &right[lane % right.len()]);
        let (q_x, q_y) = (
            PackedFp2::from_blst(q.map(|q| &q.x)),
            PackedFp2::from_blst(q.map(|q| &q.y)),
        );
        Self {
            p_x: PackedField::from_blst(p.map(|p| &p.x)),
            p_y: PackedField::from_blst(p.map(|p| &p.y)),
            q_x,
            q_y,
            x: q_x,
            y: q_y,
            z: PackedFp2::from_real(PackedField::power_of_two::<416>()),
        }
    }

    /// Doubles the running point and evaluates its tangent at `P`.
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
        self.evaluate_line(
            constant,
            &slope.multiply(&z_squared),
            &self.z.multiply(&z_squared),
        )
    }

    /// Adds `Q` to the running point and evaluates their chord at `P`.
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
        self.evaluate_line(constant, &rise, &self.z)
    }

    /// Evaluates, at the twist of `P`, the line `constant - rise * x + run * y`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn evaluate_line(&self, constant: PackedFp2, rise: &PackedFp2, run: &PackedFp2) -> PackedLine {
        [
            constant,
            PackedFp2::combine(2, [(-1, &rise.scale(&self.p_x))]),
            run.scale(&self.p_y),
        ]
    }
}

impl Ifma {
    /// Returns the product of the Miller loops of non-identity points of G1 and G2.
    pub(crate) fn compute_miller_loop(
        self,
        left: &[blst_p1_affine],
        right: &[blst_p2_affine],
    ) -> blst_fp12 {
        // SAFETY: `self` is proof of processor support.
        let lanes = unsafe { compute_lane_products(left, right) };
        lanes
            .into_iter()
            .fold(blst_fp12::default(), |product, lane| product * lane)
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn compute_lane_products(
    left: &[blst_p1_affine],
    right: &[blst_p2_affine],
) -> [blst_fp12; LANE_COUNT] {
    let chunks = left.chunks(LANE_COUNT).zip(right.chunks(LANE_COUNT));
    let mut groups: Vec<_> = chunks
        .map(|(left, right)| PairGroup::new(left, right))
        .collect();
    let mut product = PackedFp12::one();
    for bit in (0..LOOP_COUNT.ilog2()).rev() {
        product = product.square();
        for group in &mut groups {
            product = product.multiply_by_line(&group.double_point());
            if LOOP_COUNT >> bit & 1 == 1 {
                product = product.multiply_by_line(&group.add_point());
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
