//! Multiples of one fixed point, without doublings.

use tallyhouse_curve::{CurveBackend, G1Affine, G1Projective, Group, normalize_points};
use tallyhouse_field::Scalar;

const WINDOW_COUNT: usize = 32;
const DIGIT_COUNT: usize = 255;

/// The points `digit * 256^window * base` for every non-zero byte `digit`.
#[derive(Debug, Clone, Copy)]
pub struct CombTable<'a>(&'a [G1Affine]);

impl<'a> CombTable<'a> {
    /// The number of points in a table.
    pub const POINT_COUNT: usize = WINDOW_COUNT * DIGIT_COUNT;

    /// Computes the points of the table of `base`.
    pub fn build_points(mut base: G1Projective) -> Vec<G1Affine> {
        let mut points = Vec::with_capacity(Self::POINT_COUNT);
        for _ in 0..WINDOW_COUNT {
            let mut multiple = base;
            for _ in 0..DIGIT_COUNT {
                points.push(multiple);
                multiple += base;
            }
            base = multiple;
        }
        normalize_points(&points)
    }

    /// Wraps the result of [`Self::build_points`].
    pub fn new(points: &'a [G1Affine]) -> Self {
        assert_eq!(points.len(), Self::POINT_COUNT, "comb table length");
        Self(points)
    }

    /// Returns `scalar * base` for each of `scalars`.
    pub fn compute_multiples(self, scalars: &[Scalar]) -> Vec<G1Projective> {
        self.compute_multiples_on(CurveBackend::default(), scalars)
    }

    pub(super) fn compute_multiples_on(
        self,
        backend: CurveBackend,
        scalars: &[Scalar],
    ) -> Vec<G1Projective> {
        if scalars.len() > 1 {
            let sums = backend.sum_points(self.0, scalars.iter().map(list_indexes));
            return sums.expect("the table has a point for every digit");
        }
        let compute_multiple = |scalar| {
            list_indexes(scalar).fold(G1Projective::identity(), |sum, index| sum + self.0[index])
        };
        scalars.iter().map(compute_multiple).collect()
    }
}

/// Lists the table indexes of the points that sum to `scalar * base`.
fn list_indexes(scalar: &Scalar) -> impl Iterator<Item = usize> {
    let digits = scalar.to_bytes_le().into_iter().enumerate();
    digits
        .filter(|(_, digit)| *digit != 0)
        .map(|(window, digit)| window * DIGIT_COUNT + usize::from(digit) - 1)
}
