//! The encoding of derived vectors, which need no random access and so are packed by the bit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{I256, IntSlice, IntVector, codec::Extension, match_int_slice};

use super::{Format, Packing, StoredVector, find_bounds, pack_vector};

/// A value of this many bits lies within one word, at any bit offset.
const MAX_BIT_WIDTH: u32 = 56;
/// The values of a *group* have one width. Sums are skewed, so a page's greatest is far above most others.
const GROUP_LENGTH: usize = 16;

/// A vector in the most compact format, for derived data.
///
/// If it has widths, `bytes` hold each `value - min` in its width, whatever the format of `packing`. They are
/// padded so that a word can be read at each value.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PackedVector {
    packing: Packing,
    /// Empty, or the width of each group.
    #[serde(with = "Extension::<6>")]
    group_widths: Bytes,
    /// 0, or the width of all groups.
    #[serde(with = "Extension::<4>")]
    bit_width: u8,
    bytes: Bytes,
}

impl PackedVector {
    pub fn new(values: IntSlice<'_>) -> Self {
        let (packing, bytes) = pack_vector(values);
        Self {
            packing,
            group_widths: Bytes::new(),
            bit_width: 0,
            bytes: bytes.into(),
        }
    }

    /// As [`Self::new`], without rounding values up to whole bytes. That saves about half of the bytes of
    /// codes, digits and sums, which can then only be read all at once.
    pub fn with_least_bits(values: IntSlice<'_>) -> Self {
        fn list_offsets<T: Copy + Into<I256>>(values: &[T], min: u64) -> Vec<u64> {
            (values
                .iter()
                .map(|x| (*x).into().as_u64().wrapping_sub(min)))
            .collect()
        }
        let (min, max) = find_bounds(values);
        let bit_width = I256::BITS - max.wrapping_sub(min).leading_zeros();
        if !(1..=MAX_BIT_WIDTH).contains(&bit_width) {
            return Self::new(values);
        }
        let offsets = match_int_slice!(values, values => list_offsets(values, min.as_u64()));
        let find_width =
            |group: &[u64]| (u64::BITS - group.iter().fold(0, |x, y| x | y).leading_zeros()) as u8;
        let mut widths = Vec::from_iter(offsets.chunks(GROUP_LENGTH).map(find_width));
        let is_uniform = count_bytes(&widths, offsets.len()) + widths.len()
            >= offsets.len() * bit_width as usize / 8 + size_of::<u64>();
        if is_uniform {
            widths.fill(bit_width as u8);
        }
        Self {
            packing: Packing {
                min,
                max,
                format: Format::Offset,
            },
            bytes: write_bits(&offsets, &widths).into(),
            bit_width: if is_uniform { bit_width as u8 } else { 0 },
            group_widths: if is_uniform {
                Bytes::new()
            } else {
                widths.into()
            },
        }
    }

    /// Returns `None` unless the vector has `row_count` values, which the caller bounds.
    pub fn unpack(&self, row_count: usize) -> Option<StoredVector> {
        let group_count = row_count.div_ceil(GROUP_LENGTH);
        let widths = match (self.bit_width, self.group_widths.len()) {
            (0, 0) => return self.packing.unpack(self.bytes.clone(), row_count),
            (width, 0) => vec![width; group_count].into(),
            (0, count) if count == group_count => self.group_widths.clone(),
            _ => return None,
        };
        if widths.iter().any(|width| u32::from(*width) > MAX_BIT_WIDTH)
            || self.bytes.len() != count_bytes(&widths, row_count)
        {
            return None;
        }
        let (Packing { min, max, .. }, offsets) =
            (self.packing, read_bits(&self.bytes, &widths, row_count));
        let values = offsets.into_iter().map(|x| min.wrapping_add(x.into()));
        Some(IntVector::collect_in_range(values, min, max).into())
    }
}

/// Returns the padded size of `row_count` values whose groups have these `widths`.
fn count_bytes(widths: &[u8], row_count: usize) -> usize {
    let groups = widths.iter().zip((0..row_count).step_by(GROUP_LENGTH));
    let bit_counts =
        groups.map(|(width, start)| usize::from(*width) * GROUP_LENGTH.min(row_count - start));
    bit_counts.sum::<usize>() / 8 + size_of::<u64>()
}

fn write_bits(offsets: &[u64], widths: &[u8]) -> Vec<u8> {
    let mut bytes = vec![0; count_bytes(widths, offsets.len())];
    let (mut bit, mut word) = (0usize, 0u64);
    for (group, width) in offsets.chunks(GROUP_LENGTH).zip(widths) {
        for offset in group {
            word |= offset << (bit % 8);
            bytes[bit / 8..][..size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
            word >>= (bit % 8 + usize::from(*width)) / 8 * 8;
            bit += usize::from(*width);
        }
    }
    bytes
}

/// The length of `bytes` is [`count_bytes`].
fn read_bits(bytes: &[u8], widths: &[u8], row_count: usize) -> Vec<u64> {
    let (mut offsets, mut bit) = (vec![0; row_count], 0usize);
    for (group, width) in offsets.chunks_mut(GROUP_LENGTH).zip(widths) {
        let mask = (1 << width) - 1;
        for offset in group {
            let word = bytes[bit / 8..].first_chunk().copied().unwrap_or_default();
            *offset = u64::from_le_bytes(word) >> (bit % 8) & mask;
            bit += usize::from(*width);
        }
    }
    offsets
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tallyhouse_primitives::codec;

    use super::*;

    fn unpack_bytes(bytes: &[u8], row_count: usize) -> Option<Vec<I256>> {
        let vector = codec::decode::<PackedVector>(bytes)
            .ok()?
            .unpack(row_count)?;
        Some(vector.as_slice().iter().collect())
    }

    #[test]
    fn skewed_values_round_trip_and_a_changed_encoding_never_panics() {
        let (rng, mut grouped_count) = (&mut StdRng::seed_from_u64(1), 0);
        for _ in 0..1_000 {
            let (base, max_bits) = (
                rng.random::<i64>() >> rng.random_range(2..64),
                rng.random_range(0..60),
            );
            let values = Vec::from_iter((0..rng.random_range(0..200)).map(|_| {
                let bit_count = if rng.random_ratio(1, 40) {
                    max_bits
                } else {
                    max_bits / 8
                };
                base + rng.random_range(0..1 << bit_count)
            }));
            let packed = PackedVector::with_least_bits(IntSlice::I64(&values));
            grouped_count += usize::from(!packed.group_widths.is_empty());
            let (mut bytes, values) = (
                codec::encode(&packed),
                Vec::from_iter(values.into_iter().map(I256::from)),
            );
            assert_eq!(
                codec::encode(&PackedVector::with_least_bits(IntSlice::Wide(&values))),
                bytes
            );
            assert_eq!(unpack_bytes(&bytes, values.len()).as_ref(), Some(&values));
            let index = rng.random_range(0..bytes.len());
            bytes[index] = rng.random();
            assert!(unpack_bytes(&bytes, values.len()).is_none_or(|x| x.len() == values.len()));
        }
        assert!(grouped_count > 500);
    }

    #[test]
    fn one_large_value_widens_only_its_group() {
        let mut values = [3, 0, 1, 2].repeat(1_024);
        values[77] = 1 << 40;
        let packed = PackedVector::with_least_bits(IntSlice::I64(&values));
        assert_eq!(
            packed.group_widths.len() + packed.bytes.len(),
            256 + 255 * 4 + 82 + 8
        );
    }
}
