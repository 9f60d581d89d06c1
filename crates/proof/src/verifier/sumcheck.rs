//! Sumcheck rounds and fraction trees, with masked messages.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::require_item;

use super::{Receiver, VerifyError};
use crate::{multilinear::iterate_powers, tape::Value, variables::LANE_BITS};

/// What remains to be checked of a fraction tree: its leaves' extensions at `point`.
pub struct LeafClaim {
    pub point: Vec<Scalar>,
    pub numerator: Value,
    pub denominator: Value,
}

/// Reduces `claim = (1 - coordinate) h(0) + coordinate h(1)` to a claim on `h(challenge)`, for a
/// polynomial `h` of `degree`. Returns the challenge.
pub(super) fn check_round(
    receiver: &mut Receiver,
    claim: &mut Value,
    coordinate: Scalar,
    degree: usize,
) -> Result<Scalar, VerifyError> {
    let coefficients: Vec<Value> = (0..degree)
        .map(|_| receiver.receive_masked())
        .collect::<Result<_, _>>()?;
    let challenge = receiver.transcript.draw_challenge().value();
    // The claim determines the constant coefficient: c0 = claim - coordinate * (c1 + .. + cd).
    for (coefficient, power) in (coefficients.into_iter()).zip(iterate_powers(challenge).skip(1)) {
        *claim = (receiver.tape).add(*claim, coefficient * (power - coordinate));
    }
    Ok(challenge)
}

/// Checks that `2^depth` fractions have non-zero denominators and sum to zero. A `depth` of 0
/// stands for the empty sum, and takes no messages.
pub fn check_fraction_tree(
    receiver: &mut Receiver,
    depth: usize,
) -> Result<LeafClaim, VerifyError> {
    let mut claim = LeafClaim {
        point: Vec::new(),
        numerator: Scalar::ZERO.into(),
        denominator: Scalar::ONE.into(),
    };
    if depth == 0 {
        return Ok(claim);
    }
    // The root's denominator is the product of all denominators.
    claim.denominator = receiver.receive_masked()?;
    let inverse = receiver.receive_masked()?;
    let one = receiver.tape.multiply(claim.denominator, inverse);
    receiver.tape.assert_equal(one, Scalar::ONE.into());
    for _ in 0..depth {
        claim = check_layer(receiver, &claim)?;
    }
    let (upper, lanes) = require_item(claim.point.split_last_chunk::<LANE_BITS>())?;
    claim.point = [lanes, upper].concat();
    Ok(claim)
}

/// Reduces a claim on one layer to a claim on its children. Points are in binding order.
fn check_layer(receiver: &mut Receiver, parent: &LeafClaim) -> Result<LeafClaim, VerifyError> {
    let lambda = receiver.transcript.draw_challenge().value();
    let mut sum = (receiver.tape).add(parent.numerator, parent.denominator * lambda);
    let mut point = Vec::with_capacity(parent.point.len() + 1);
    for coordinate in &parent.point {
        point.push(check_round(receiver, &mut sum, *coordinate, 2)?);
    }
    let [p0, p1] = [receiver.receive_masked()?, receiver.receive_masked()?];
    let [q0, q1] = [receiver.receive_masked()?, receiver.receive_masked()?];
    let tape = &mut receiver.tape;
    let factor = tape.add(p1, q1 * lambda);
    let (left, right) = (tape.multiply(p0, q1), tape.multiply(q0, factor));
    let expected = tape.add(left, right);
    tape.assert_equal(sum, expected);
    let mu = receiver.transcript.draw_scalar();
    Ok(LeafClaim {
        point: [&[mu], &point[..]].concat(),
        numerator: tape.interpolate(p0, p1, mu),
        denominator: tape.interpolate(q0, q1, mu),
    })
}
