//! The scalars of an MSM, as signs and magnitudes.

use std::ops::Range;

use tallyhouse_field::{Field, Scalar};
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
pub(crate) struct Term {
    pub index: usize,
    pub is_negative: bool,
    /// Little-endian limbs.
    pub magnitude: [u64; 4],
}

impl Term {
    /// Returns the low 64 bits of `magnitude >> offset`.
    #[inline]
    pub fn get_bits_from(&self, offset: usize) -> u64 {
        let get_limb = |limb| u128::from(self.magnitude.get(limb).copied().unwrap_or(0));
        ((get_limb(offset / 64 + 1) << 64 | get_limb(offset / 64)) >> (offset % 64)) as u64
    }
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
                Self::Field(values.get(range.start..end).unwrap_or_default())
            }
            Self::Integers(values) => Self::Integers(values.slice(range)),
        }
    }

    /// Calls `visit` for each non-zero scalar.
    #[inline]
    pub(crate) fn visit_terms(self, visit: impl FnMut(Term)) {
        match self {
            Self::Field(values) => visit_values(values, split_field_element, visit),
            Self::Integers(IntSlice::U8(values)) => visit_values(values, split_integer, visit),
            Self::Integers(IntSlice::U16(values)) => visit_values(values, split_integer, visit),
            Self::Integers(IntSlice::I32(values)) => visit_values(values, split_integer, visit),
            Self::Integers(IntSlice::I64(values)) => visit_values(values, split_integer, visit),
            Self::Integers(IntSlice::Wide(values)) => {
                visit_values(values, split_wide_integer, visit)
            }
        }
    }

    /// Returns the number of non-zero scalars and the bit length of the largest magnitude.
    pub(crate) fn measure_terms(self) -> (usize, usize) {
        // Splitting a field element takes a multiplication, and most vectors are uniform.
        let is_full_width = |value: &Scalar| split_field_element(*value).1[3] >> 61 != 0;
        if let Self::Field(values) = self
            && values.iter().any(is_full_width)
        {
            let terms = values.iter().filter(|value| !value.is_zero_vartime());
            return (terms.count(), 254);
        }
        let (mut term_count, mut union) = (0, [0u64; 4]);
        self.visit_terms(|term| {
            term_count += 1;
            (union.iter_mut().zip(term.magnitude)).for_each(|(bits, limb)| *bits |= limb);
        });
        let top_limb = union.into_iter().enumerate().rfind(|(_, limb)| *limb != 0);
        (
            term_count,
            top_limb.map_or(0, |(index, limb)| {
                64 * (index + 1) - limb.leading_zeros() as usize
            }),
        )
    }
}

#[inline]
fn visit_values<T: Copy>(
    values: &[T],
    split: impl Fn(T) -> (bool, [u64; 4]),
    mut visit: impl FnMut(Term),
) {
    for (index, value) in values.iter().enumerate() {
        let (is_negative, magnitude) = split(*value);
        if magnitude.into_iter().any(|limb| limb != 0) {
            visit(Term {
                index,
                is_negative,
                magnitude,
            });
        }
    }
}

#[inline]
fn split_integer(value: impl Into<i64>) -> (bool, [u64; 4]) {
    let value: i64 = value.into();
    (value < 0, [value.unsigned_abs(), 0, 0, 0])
}

fn split_wide_integer(value: I256) -> (bool, [u64; 4]) {
    (value < 0, split_limbs(value.unsigned_abs().to_le_bytes()))
}

/// Splits `value` into a sign and a magnitude below 2^254.
fn split_field_element(value: Scalar) -> (bool, [u64; 4]) {
    match split_limbs(value.to_bytes_le()) {
        [.., top] if top >> 62 != 0 => (true, split_limbs((-value).to_bytes_le())),
        limbs => (false, limbs),
    }
}

fn split_limbs(bytes: [u8; 32]) -> [u64; 4] {
    let mut limbs = bytes.as_chunks().0.iter().copied();
    std::array::from_fn(|_| limbs.next().map_or(0, u64::from_le_bytes))
}
