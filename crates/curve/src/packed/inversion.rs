//! Many inverses for the cost of one inversion and three multiplications each.

use blst::blst_fp;

use super::{Lanes, PackedField, portable::Portable, vectorize};

/// Inverts the lanes of `F`, none of which is zero.
#[expect(clippy::indexing_slicing, reason = "indexes below the lane count")]
pub(super) fn invert_lanes<F: PackedField>(lanes: Lanes<blst_fp>) -> Lanes<blst_fp> {
    let lanes = lanes.map(Portable);
    let mut results = lanes;
    for lane in 1..F::LANE_COUNT {
        results[lane] = results[lane - 1].multiply(&lanes[lane]);
    }
    let mut inverse = results[F::LANE_COUNT - 1].invert();
    for lane in (1..F::LANE_COUNT).rev() {
        results[lane] = inverse.multiply(&results[lane - 1]);
        inverse = inverse.multiply(&lanes[lane]);
    }
    results[0] = inverse;
    results.map(|result| result.0)
}

/// Inverts `values`, which are below `2^30 p` and have no zero lane. The results are below `2p`.
pub(crate) fn invert_batch<F: PackedField>(values: &[F]) -> Vec<F> {
    vectorize!(F, {
        let (mut results, mut product) = (Vec::with_capacity(values.len()), F::one());
        for value in values {
            results.push(product);
            product = product.multiply(value);
        }
        let mut inverse = F::from_blst(invert_lanes::<F>(product.to_blst()).each_ref());
        for (result, value) in results.iter_mut().zip(values).rev() {
            *result = result.multiply(&inverse);
            inverse = inverse.multiply(value);
        }
        results
    })
}
