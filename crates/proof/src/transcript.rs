//! The Fiat-Shamir transcript.

use serde::Serialize;
use tallyhouse_field::{Challenge, Scalar, ScalarExt};
use tallyhouse_primitives::codec;

/// Separates the three kinds of entries, so that the hashed bytes parse in one way only.
#[repr(u8)]
enum Tag {
    Value,
    Scalar,
    Challenge,
}

/// A BLAKE3 hash of the statement and of all messages and challenges so far.
#[derive(Clone)]
pub struct Transcript {
    hasher: blake3::Hasher,
    /// Runs before each challenge is drawn. A prover sets it so that a scheduler can pause it.
    pub challenge_hook: fn(),
}

impl Transcript {
    pub fn new(statement: &impl Serialize) -> Self {
        let mut transcript = Self {
            hasher: blake3::Hasher::new_derive_key("tallyhouse.proof.v1"),
            challenge_hook: || {},
        };
        transcript.absorb_value(statement);
        transcript
    }

    pub fn absorb_value(&mut self, value: &impl Serialize) {
        let bytes = codec::encode(value);
        self.hasher.update(&[Tag::Value as u8]);
        self.hasher.update(&(bytes.len() as u64).to_le_bytes());
        self.hasher.update(&bytes);
    }

    pub fn absorb_scalar(&mut self, scalar: &Scalar) {
        self.hasher.update(&[Tag::Scalar as u8]);
        self.hasher.update(&scalar.to_bytes_le());
    }

    /// Draws a uniform field element.
    pub fn draw_scalar(&mut self) -> Scalar {
        Scalar::from_uniform_bytes(&self.draw_bytes())
    }

    pub fn draw_point(&mut self, length: usize) -> Vec<Scalar> {
        (0..length).map(|_| self.draw_scalar()).collect()
    }

    /// Draws one of 2^128 field elements.
    pub fn draw_challenge(&mut self) -> Challenge {
        Challenge::new(u128::from_le_bytes(self.draw_bytes()))
    }

    fn draw_bytes<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        (self.challenge_hook)();
        let mut bytes = [0; LENGTH];
        self.hasher.update(&[Tag::Challenge as u8]);
        self.hasher.finalize_xof().fill(&mut bytes);
        bytes
    }
}
