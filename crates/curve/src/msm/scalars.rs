//! The scalars of an MSM, as signs and magnitudes.

use std::ops::Range;

use tallyhouse_field::Scalar;
use tallyhouse_primitives::{I256, IntSlice};

/// The scalars of an MSM. Zeros cost nothing, and small magnitudes cost less than large ones.
#[derive(Debug, Clone, Copy)]
pub enum Scalars<'a> {
    Field(&'a [Scalar]),
    Integers(IntSlice<'a>),
}

impl<'a> From<&'a [Scalar]> for Scalars<'a> {
    fn from(values: &'a [Scalar]) -> Self {
        Self::Field(values)
    }
}

impl<'a> From<IntSlice<'a>> for Scalars<'a> {
    fn from(values: IntSlice<'a>) -> Self {
        Self::Integers(values)
    }
}

/// A non-zero scalar.
#[derive(Debug, Clone, Copy)]
pub(super) struct Term {
    pub index: u32,
    pub is_negative: bool,
    /// Little-endian limbs.
    pub magnitude: [u64; 4],
}

impl Scalars<'_> {
    pub fn len(self) -> usize {
        match self {
            Self::Field(values) => values.len(),
            Self::Integers(values) => values.len(),
        }
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Returns the scalars in `range`, clipped to the length.
    pub fn slice(self, range: Range<usize>) -> Self {
        match self {
            Self::Field(values) => {
                let end = range.end.min(values.len());
                Self::Field(&values[range.start.min(end)..end])
            }
            Self::Integers(values) => Self::Integers(values.slice(range)),
        }
    }

    /// Lists the non-zero scalars.
    pub(super) fn list_terms(self) -> Vec<Term> {
        let split_small = |value: i64| (value < 0, [value.unsigned_abs(), 0, 0, 0]);
        match self {
            Self::Field(values) => collect_terms(values, split_field_element),
            Self::Integers(IntSlice::U8(values)) => {
                collect_terms(values, |v| split_small(v.into()))
            }
            Self::Integers(IntSlice::U16(values)) => {
                collect_terms(values, |v| split_small(v.into()))
            }
            Self::Integers(IntSlice::I32(values)) => {
                collect_terms(values, |v| split_small(v.into()))
            }
            Self::Integers(IntSlice::I64(values)) => collect_terms(values, split_small),
            Self::Integers(IntSlice::Wide(values)) => collect_terms(values, |value: I256| {
                (value < 0, split_limbs(value.unsigned_abs().to_le_bytes()))
            }),
        }
    }
}

/// Returns the bit length of the largest magnitude in `terms`.
pub(super) fn count_bits(terms: &[Term]) -> usize {
    let union = terms.iter().fold([0; 4], |union: [u64; 4], term| {
        std::array::from_fn(|limb| union[limb] | term.magnitude[limb])
    });
    let top_limb = union.iter().rposition(|limb| *limb != 0);
    top_limb.map_or(0, |limb| {
        64 * (limb + 1) - union[limb].leading_zeros() as usize
    })
}

fn collect_terms<T: Copy>(values: &[T], split: impl Fn(T) -> (bool, [u64; 4])) -> Vec<Term> {
    let mut terms = Vec::with_capacity(values.len());
    for (index, value) in (0..).zip(values) {
        let (is_negative, magnitude) = split(*value);
        if magnitude != [0; 4] {
            terms.push(Term {
                index,
                is_negative,
                magnitude,
            });
        }
    }
    terms
}

/// Splits `value` into a sign and a magnitude below 2^254.
fn split_field_element(value: Scalar) -> (bool, [u64; 4]) {
    match split_limbs(value.to_bytes_le()) {
        [.., top] if top >> 62 != 0 => (true, split_limbs((-value).to_bytes_le())),
        limbs => (false, limbs),
    }
}

fn split_limbs(bytes: [u8; 32]) -> [u64; 4] {
    let limbs = bytes.as_chunks().0;
    std::array::from_fn(|limb| u64::from_le_bytes(limbs[limb]))
}
