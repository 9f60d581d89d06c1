//! The weighted sum of many pages of many vectors, read row by row.
//!
//! The weight of a claim is that of its vector times that of its page. A caller so combines the vectors
//! of a row once, where the row is stored, and adds one value to the row's position in its page.

use std::ops::Range;

use tallyhouse_field::{Scalar, ScalarExt};
use tallyhouse_primitives::{Geometry, I256, IntSlice, Level};

use super::{ClaimedPoint, CommitmentCheck};

/// The product of a limb and a weight has 112 bits, so 128 hold the sum of [`MAX_VECTOR_COUNT`].
const LIMB_BITS: u32 = 48;
const MAX_VECTOR_COUNT: usize = 1 << 14;

/// Fresh, secret weights. Checks that share them must all have their claims before the first verdict.
pub struct PageGrid {
    page_rows: usize,
    vector_weights: Vec<u64>,
    page_weights: Vec<u64>,
}

/// For each of some rows, the weighted sum of its vectors.
pub struct CombinedRows {
    row_count: usize,
    limbs: Vec<Vec<i128>>,
}

/// For each position in a page, the weighted sum of the rows that have been added there.
#[derive(Default)]
pub struct GridSum {
    limbs: Vec<Vec<I256>>,
}

impl CombinedRows {
    pub fn new(row_count: usize) -> Self {
        Self {
            row_count,
            limbs: Vec::new(),
        }
    }

    fn add_limb<T: Copy>(&mut self, limb: usize, values: &[T], multiply: impl Fn(T) -> i128) {
        let limb_count = self.limbs.len().max(limb + 1);
        (self.limbs).resize_with(limb_count, || vec![0; self.row_count]);
        for (sum, value) in self.limbs[limb].iter_mut().zip(values) {
            *sum = sum.wrapping_add(multiply(*value));
        }
    }

    /// The last limb has the sign.
    fn add_wide_values<T: Copy + Into<I256>>(&mut self, weight: i128, values: &[T]) {
        let magnitudes = values.iter().map(|x| (*x).into() ^ (*x).into() >> 255u32);
        let bit_count = I256::BITS - magnitudes.fold(I256::ZERO, |x, y| x | y).leading_zeros();
        let limb_count = bit_count.div_ceil(LIMB_BITS).max(1);
        for limb in 0..limb_count {
            let mask = match limb + 1 == limb_count {
                true => -1,
                false => (1 << LIMB_BITS) - 1,
            };
            self.add_limb(limb as usize, values, |value| {
                let limb = (value.into() >> (limb * LIMB_BITS)).as_i64() & mask;
                weight.wrapping_mul(limb.into())
            });
        }
    }
}

impl PageGrid {
    /// # Panics
    ///
    /// If `vector_count` exceeds 2^14.
    pub fn new(geometry: Geometry, vector_count: usize, page_count: usize) -> Self {
        assert!(vector_count <= MAX_VECTOR_COUNT);
        let draw_weights = |count| Vec::from_iter((0..count).map(|_| rand::random()));
        Self {
            page_rows: geometry.row_capacity(Level::Page),
            vector_weights: draw_weights(vector_count),
            page_weights: draw_weights(page_count),
        }
    }

    /// Adds the `values` that the vector at index `vector` has in `rows`.
    pub fn add_vector(&self, rows: &mut CombinedRows, vector: usize, values: IntSlice<'_>) {
        assert_eq!(values.len(), rows.row_count);
        let weight = i128::from(self.vector_weights[vector]);
        match values {
            IntSlice::U8(values) if values.iter().fold(0, |x, y| x | y) == 0 => {}
            IntSlice::U8(values) => rows.add_limb(0, values, |x| weight.wrapping_mul(x.into())),
            IntSlice::U16(values) => rows.add_limb(0, values, |x| weight.wrapping_mul(x.into())),
            IntSlice::I32(values) => rows.add_limb(0, values, |x| weight.wrapping_mul(x.into())),
            IntSlice::I64(values) => rows.add_wide_values(weight, values),
            IntSlice::Wide(values) => rows.add_wide_values(weight, values),
        }
    }

    /// Adds the `rows` from `first_row` on, which must have all their vectors, at the `positions` of each page.
    pub fn add_rows(
        &self,
        sum: &mut GridSum,
        rows: &CombinedRows,
        first_row: usize,
        positions: &[Range<usize>],
    ) {
        let limb_count = sum.limbs.len().max(rows.limbs.len());
        (sum.limbs).resize_with(limb_count, || vec![I256::ZERO; self.page_rows]);
        for (sums, values) in sum.limbs.iter_mut().zip(&rows.limbs) {
            let mut values = values[first_row..].iter();
            for (page, positions) in positions.iter().enumerate() {
                let weight = self.page_weights[page];
                for (sum, value) in sums[positions.clone()].iter_mut().zip(&mut values) {
                    let low = u128::from(*value as u64) * u128::from(weight);
                    let high = (value >> 64u32).wrapping_mul(weight.into());
                    *sum = (sum.wrapping_add(low.into())).wrapping_add(I256::from(high) << 64u32);
                }
            }
        }
    }
}

impl CommitmentCheck<'_> {
    /// Claims that `pages` are the commitments to the vector at index `vector` of `grid`.
    ///
    /// # Soundness
    ///
    /// The check must also get the claims of all other vectors, and [`Self::add_grid_sum`].
    pub fn add_grid_pages(&mut self, grid: &PageGrid, vector: usize, pages: &[ClaimedPoint]) {
        assert_eq!(pages.len(), grid.page_weights.len());
        let vector_weight = u128::from(grid.vector_weights[vector]);
        for (page, page_weight) in pages.iter().zip(&grid.page_weights) {
            let weight = Scalar::from_i256((vector_weight * u128::from(*page_weight)).into());
            self.get_claims().add_point(*page, weight);
        }
    }

    /// Adds the values of the pages that [`Self::add_grid_pages`] claims.
    pub fn add_grid_sum(&mut self, sum: &GridSum) {
        let radix = Scalar::from(1 << LIMB_BITS);
        let factors = std::iter::successors(Some(Scalar::from(1)), |x| Some(x * radix));
        for (limbs, factor) in sum.limbs.iter().zip(factors) {
            self.add_values(limbs.iter().map(|limb| Scalar::from_i256(*limb) * factor));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tallyhouse_curve::{CurveAffine, G1Affine, G1Projective};
    use tallyhouse_primitives::IntVector;

    use super::*;
    use crate::{ProverKey, RowRun};

    #[test]
    fn right_claims_pass_and_changed_or_exchanged_ones_fail() {
        let key = ProverKey::generate(Geometry::SMALLEST).unwrap();
        let (geometry, rng) = (key.geometry(), &mut StdRng::seed_from_u64(1));
        let page_rows = geometry.row_capacity(Level::Page);
        let vectors = [0, 8, 16, 31, 47, 48, 49, 63, 96, 97, 249].map(|bits: u32| {
            let draw_value = |row| {
                let value = match row {
                    0 => I256::MIN,
                    1 => I256::MAX,
                    _ => I256::from_words(rng.random(), rng.random()),
                } >> (255 - bits);
                if bits > 16 { value } else { value.abs() / 2 }
            };
            IntVector::from_values(&Vec::from_iter((0..2 * page_rows).map(draw_value)))
        });
        let runs = vectors.iter().flat_map(|values| {
            [0, page_rows].map(|start| RowRun {
                level: Level::Page,
                offset: 0,
                values: values.as_slice().slice(start..start + page_rows),
            })
        });
        let points = key.commit_runs(&Vec::from_iter(runs));
        let claims = Vec::from_iter(points.into_iter().map(ClaimedPoint::from));
        let verify_claims = |claims: &[ClaimedPoint]| {
            let grid = PageGrid::new(geometry, vectors.len(), 2);
            let (mut rows, mut sum) = (CombinedRows::new(2 * page_rows), GridSum::default());
            let [mut check, mut other] = [(); 2].map(|()| CommitmentCheck::new(&key));
            for (vector, (values, pages)) in vectors.iter().zip(claims.chunks(2)).enumerate() {
                grid.add_vector(&mut rows, vector, values.as_slice());
                check.add_grid_pages(&grid, vector, pages);
            }
            grid.add_rows(&mut sum, &rows, 5, &[5..page_rows, 0..page_rows]);
            grid.add_rows(&mut sum, &rows, 0, &[0..5, 0..0]);
            other.add_grid_sum(&sum);
            check.merge(other).verify()
        };
        assert!(verify_claims(&claims));
        let shift = |claim: &mut ClaimedPoint, error: G1Affine| {
            claim.point = (G1Projective::from(claim.point) + error).into();
        };
        let error = G1Affine::generator();
        for index in 0..claims.len() - 3 {
            let [mut single, mut rectangle, mut exchanged] = [(); 3].map(|()| claims.clone());
            shift(&mut single[index + 3], error);
            // At an even index, these errors cancel in the sum of each page and of each vector.
            for (claim, error) in
                (rectangle[index..].iter_mut()).zip([error, -error, -error, error])
            {
                shift(claim, error);
            }
            exchanged.swap(index + 1, index + 2);
            for changed in [single, rectangle, exchanged] {
                assert!(!verify_claims(&changed), "claims from {index}");
            }
        }
    }
}
