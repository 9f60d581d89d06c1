//! Pseudorandom bytes: the lowest four of `1 / (key + seed)` in the scalar field.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tallyhouse_curve::CompressedPoint;
use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_primitives::{Digest, I256};

/// The most totals of one seed: two counts, two sums and the fourth powers of its limbs.
pub(super) const MAX_SEED_TOTALS: usize = 12;

/// The public part of a table's noise key. The key is the committed secret plus [`Self::get_offset`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoiseKey {
    /// A hiding commitment to a page whose first row is the secret.
    pub commitment: CompressedPoint,
    /// The owner draws it after the commitment is fixed, so that no node chooses the key.
    pub nonce: [u8; 32],
}

/// A table's noise key.
#[derive(Clone, Copy)]
pub struct NoiseGenerator(Scalar);

/// The randomness of one count or sum.
#[derive(Debug, Clone, Copy)]
pub struct Draw<T> {
    /// The sum of bytes 0 to 2.
    pub byte_sum: T,
    /// Byte 3.
    pub jitter: T,
}

/// Returns 248 bits of `digest`, so that a few such numbers add up without overflow.
fn convert_digest(digest: Digest) -> I256 {
    I256::from_le_bytes(digest.0) >> 8
}

/// Returns the constant term of the seed with `label`, and the coefficient of each of its totals.
pub fn list_seed_coefficients(label: Digest) -> (I256, &'static [I256]) {
    static COEFFICIENTS: LazyLock<[I256; MAX_SEED_TOTALS]> = LazyLock::new(|| {
        std::array::from_fn(|index| {
            convert_digest(Digest::hash_value("tallyhouse/noise-seed/v4", &index))
        })
    });
    (convert_digest(label), COEFFICIENTS.as_slice())
}

impl NoiseKey {
    pub fn get_offset(&self) -> I256 {
        convert_digest(Digest(self.nonce))
    }
}

impl NoiseGenerator {
    pub fn new(key: &NoiseKey, secret: I256) -> Self {
        Self::from_key(secret.wrapping_add(key.get_offset()))
    }

    pub fn from_key(key: I256) -> Self {
        Self(Scalar::from_i256(key))
    }

    pub(super) fn draw_bytes(&self, label: Digest, totals: &[I256]) -> Draw<i128> {
        let (constant, coefficients) = list_seed_coefficients(label);
        let terms = (totals.iter().zip(coefficients))
            .map(|(total, factor)| Scalar::from_i256(*total) * Scalar::from_i256(*factor));
        let input = self.0 + Scalar::from_i256(constant) + terms.sum::<Scalar>();
        let inverse = input.invert().unwrap_or(Scalar::ZERO);
        let [first, second, third, jitter, ..] = inverse.to_bytes_le().map(i128::from);
        Draw {
            byte_sum: first + second + third,
            jitter,
        }
    }
}
