//! The order-preserving packing of bounded integers into bit fields.

use std::ops::Range;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;

use crate::interval::IntervalExt;

/// Words stay below 2^200 unless one field alone is wider, so that sums of them cannot wrap.
pub const MAX_WORD_BITS: u32 = 200;

/// One bit field, which holds `value - bounds.min`.
#[derive(Debug, Clone, Copy)]
pub struct BitField {
    pub bounds: Interval,
    pub shift: u32,
    pub width: u32,
}

/// The fields of one word. The first field is the most significant.
#[derive(Debug, Clone)]
pub struct Packing {
    pub fields: Vec<BitField>,
}

impl Packing {
    pub fn new(bounds: impl IntoIterator<Item = Interval>) -> Self {
        let to_field = |bounds: Interval| BitField {
            bounds,
            shift: 0,
            width: bounds.count_bits(),
        };
        let mut fields = Vec::from_iter(bounds.into_iter().map(to_field));
        let mut shift = 0;
        for field in fields.iter_mut().rev() {
            field.shift = shift;
            shift += field.width;
        }
        Self { fields }
    }

    /// Distributes `bounds` over one or more words, and returns each with its range of `bounds`.
    pub fn split_words(bounds: &[Interval]) -> Vec<(Range<usize>, Self)> {
        Self::split_narrow_words(bounds, MAX_WORD_BITS)
    }

    /// As [`Self::split_words`], for words of at most `max_bits` bits.
    pub fn split_narrow_words(bounds: &[Interval], max_bits: u32) -> Vec<(Range<usize>, Self)> {
        let mut ranges = Vec::new();
        let (mut start, mut bit_count) = (0, 0);
        for (index, field) in bounds.iter().enumerate() {
            if bit_count > 0 && bit_count + field.count_bits() > max_bits {
                ranges.push(start..index);
                (start, bit_count) = (index, 0);
            }
            bit_count += field.count_bits();
        }
        ranges.push(start..bounds.len());
        let mut fields = bounds.iter().copied();
        let pack_range =
            |range: Range<usize>| (range.clone(), Self::new(fields.by_ref().take(range.len())));
        ranges.into_iter().map(pack_range).collect()
    }

    pub fn count_bits(&self) -> u32 {
        self.fields.iter().map(|field| field.width).sum()
    }

    /// Packs one value for each field. The fields must fit in a word.
    pub fn pack_values(&self, values: impl IntoIterator<Item = I256>) -> I256 {
        let place_value = |(field, value): (&BitField, I256)| {
            value
                .wrapping_sub(field.bounds.min)
                .wrapping_shl(field.shift)
        };
        (self.fields.iter().zip(values))
            .map(place_value)
            .fold(I256::ZERO, I256::wrapping_add)
    }

    /// Returns the largest word.
    pub fn compute_max_word(&self) -> I256 {
        self.pack_values(self.fields.iter().map(|field| field.bounds.max))
    }
}

impl BitField {
    /// Returns this field's value in `word`, clamped to the field's bounds.
    pub fn extract_value(&self, word: I256) -> I256 {
        let offset = (word >> self.shift) & ((I256::ONE << self.width) - 1);
        (self.bounds.min + offset).min(self.bounds.max)
    }
}
