//! The sumcheck for a sum of dot products of short vectors.

use tallyhouse_field::{
    Scalar,
    packed::{LANE_COUNT, MAX_PRODUCT_TERMS, Packed},
};
use tallyhouse_proof::variables::iterate_binding_order;

use super::{
    SendRound,
    packed_slices::{bind_rows, pack_lanes, sum_lanes},
};

pub fn prove_dot_products<P: Packed>(
    pairs: &[[&[Scalar]; 2]],
    variable_count: usize,
    send_round: SendRound,
) -> Vec<Scalar> {
    let pack = |values: &[Scalar]| -> Vec<P> {
        let chunks = values.chunks(LANE_COUNT);
        chunks.map(|x| pack_lanes(x.iter().copied())).collect()
    };
    let mut pairs: Vec<[Vec<P>; 2]> = pairs.iter().map(|pair| pair.map(pack)).collect();
    let mut point = vec![Scalar::default(); variable_count];
    for coordinate in iterate_binding_order(variable_count) {
        for vector in pairs.iter_mut().flatten() {
            if let (true, [value]) = (1 << coordinate < LANE_COUNT, &vector[..]) {
                let lanes = value.to_scalars();
                let select = |start| pack_lanes(lanes.into_iter().skip(start).step_by(2));
                *vector = vec![select(0), select(1)];
            }
            vector.resize(vector.len().next_multiple_of(2), P::zero());
        }
        let challenge = send_round(compute_round(&pairs));
        for vector in pairs.iter_mut().flatten() {
            let length = vector.len() / 2;
            bind_rows(vector, 1, 0..length, &challenge);
            vector.truncate(length);
        }
        point[coordinate] = challenge.value();
    }
    point
}

/// Returns the coefficients `[c0, c2]`, for vectors of even length.
fn compute_round<P: Packed>(pairs: &[[Vec<P>; 2]]) -> [Scalar; 2] {
    let mut totals = [P::zero(); 2];
    for pair in pairs {
        let [left, right] = (pair.each_ref()).map(|x| x.as_chunks().0.chunks(MAX_PRODUCT_TERMS));
        for (left, right) in left.zip(right) {
            P::vectorize(
                #[inline(always)]
                || {
                    let mut sums = [P::new_product_sum(); 2];
                    for ([x0, x1], [y0, y1]) in left.iter().zip(right) {
                        P::add_product(&mut sums[0], x0, y0);
                        P::add_product(&mut sums[1], &x1.sub(x0), &y1.sub(y0));
                    }
                    for (total, sum) in totals.iter_mut().zip(&sums) {
                        *total = total.add(&P::reduce_product_sum(sum));
                    }
                },
            );
        }
    }
    totals.each_ref().map(sum_lanes)
}
