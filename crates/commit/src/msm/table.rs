//! Precomputed multiples of fixed bases, which let all windows of an MSM share one set of buckets.

use std::ops::Range;

use rayon::prelude::*;
use tallyhouse_curve::{Bases, G1Affine, G1Projective, Group, TABLE_WINDOW_BITS, normalize_points};

const WINDOW_COUNT: usize = 20;

/// The points `2^(13 * window) * base`, ordered by window and then by base.
#[derive(Debug, Clone, Copy)]
pub struct WindowTable<'a>(&'a [G1Affine]);

impl<'a> WindowTable<'a> {
    /// Returns the number of points in the table of `base_count` bases.
    pub fn count_points(base_count: usize) -> usize {
        WINDOW_COUNT * base_count
    }

    /// Computes the points of the table of `bases`.
    pub fn build_points(bases: &[G1Affine]) -> Vec<G1Affine> {
        let shift_point = |point: &G1Affine| {
            (0..TABLE_WINDOW_BITS).fold(G1Projective::from(point), |point, _| point.double())
        };
        let mut points = bases.to_vec();
        for window in 1..WINDOW_COUNT {
            let previous = &points[(window - 1) * bases.len()..];
            let shifted: Vec<_> = previous.par_iter().map(shift_point).collect();
            points.extend(normalize_points(&shifted));
        }
        points
    }

    /// Wraps the result of [`Self::build_points`].
    pub fn new(points: &'a [G1Affine]) -> Self {
        assert_eq!(points.len() % WINDOW_COUNT, 0, "window table length");
        Self(points)
    }

    /// Returns the bases in `range`, which must lie within the table.
    pub fn get_bases(self, range: Range<usize>) -> Bases<'a> {
        let base_count = self.0.len() / WINDOW_COUNT;
        assert!(
            range.end <= base_count,
            "{range:?} exceeds {base_count} bases"
        );
        Bases::from_table(&self.0[range.start..], range.len(), base_count)
    }
}
