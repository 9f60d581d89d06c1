//! The claim of the closing sumcheck, whose messages a second, short pad masks.

use tallyhouse_field::{Field, Scalar};

/// `constant + <weights, masks>`.
///
/// Round `i` sends the coefficients `c0` and `c2` of its polynomial plus masks `2i` and `2i + 1`.
/// One more mask hides the opened value.
pub struct ClosingClaim {
    pub constant: Scalar,
    pub weights: Vec<Scalar>,
}

/// Returns the length of the second pad for a sumcheck of `round_count` rounds.
pub fn count_masks(round_count: usize) -> usize {
    2 * round_count + 1
}

impl ClosingClaim {
    pub fn new(constant: Scalar) -> Self {
        Self {
            constant,
            weights: Vec::new(),
        }
    }

    /// Replaces the claim `g(0) + g(1)` by `g(challenge)`.
    pub fn apply_round(&mut self, masked: [Scalar; 2], challenge: Scalar) {
        // With c1 = claim - 2 c0 - c2, g(s) = s claim + (1 - 2s) c0 + (s^2 - s) c2.
        self.constant *= challenge;
        (self.weights.iter_mut()).for_each(|weight| *weight *= challenge);
        let factors = [
            Scalar::ONE - challenge.double(),
            challenge.square() - challenge,
        ];
        for (factor, masked) in factors.into_iter().zip(masked) {
            self.constant += factor * masked;
            self.weights.push(-factor);
        }
    }

    /// Adds the extension of the second pad at the point whose eq table is `page_table`. The claim
    /// is then the opened value.
    pub fn add_masks(&mut self, page_table: &[Scalar]) {
        self.weights.push(Scalar::ZERO);
        (self.weights.iter_mut().zip(page_table)).for_each(|(weight, x)| *weight += x);
    }
}
