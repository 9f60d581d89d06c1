//! The compact byte encoding of one integer vector.

mod bits;

use std::{array::from_fn, iter::repeat_n};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_field::Backend;
use tallyhouse_primitives::{I256, IntSlice, IntVector, codec::wide_integer, match_int_slice};

pub use bits::PackedVector;

/// Describes packed bytes. It depends on the values only, never on their [`IntVector`] variant,
/// so that all replicas produce the same bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packing {
    #[serde(with = "wide_integer")]
    pub min: I256,
    #[serde(with = "wide_integer")]
    pub max: I256,
    format: Format,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Format {
    /// Every value is `min`. No bytes.
    Constant,
    /// One bit per value, set for `max` and clear for `min`.
    Bitmap,
    /// `value - min`, little-endian, in the fewest bytes that hold `max - min`.
    Offset,
    /// The little-endian array of the narrowest [`IntVector`] variant. Read without copying.
    Array,
}

/// The values of one stored vector.
#[derive(Debug, Clone)]
pub struct StoredVector(Representation);

#[derive(Debug, Clone)]
enum Representation {
    /// `bytes` is aligned to `width`, which is 1, 2, 4 or 8.
    Borrowed {
        bytes: Bytes,
        width: usize,
    },
    Owned(IntVector),
}

const WIDE_BYTES: usize = 32;

impl Packing {
    /// Describes a vector of zeros, which has no bytes.
    pub const ZERO: Self = Self {
        min: I256::ZERO,
        max: I256::ZERO,
        format: Format::Constant,
    };

    /// Returns the element size of the narrowest [`IntVector`] variant that holds the values.
    fn get_array_width(&self) -> usize {
        match IntVector::collect_in_range(std::iter::empty(), self.min, self.max) {
            IntVector::U8(_) => 1,
            IntVector::U16(_) => 2,
            IntVector::I32(_) => 4,
            IntVector::I64(_) => 8,
            IntVector::Wide(_) => WIDE_BYTES,
        }
    }

    fn get_offset_width(&self) -> usize {
        let span = self.max.wrapping_sub(self.min);
        (WIDE_BYTES - span.leading_zeros() as usize / 8).max(1)
    }

    pub(crate) fn compute_byte_count(&self, row_count: usize) -> usize {
        match self.format {
            Format::Constant => 0,
            Format::Bitmap => row_count.div_ceil(8),
            Format::Offset => row_count.saturating_mul(self.get_offset_width()),
            Format::Array => row_count.saturating_mul(self.get_array_width()),
        }
    }

    pub(crate) fn is_zero(&self) -> bool {
        self.format == Format::Constant && self.min == 0
    }

    /// Writes the values at `rows` of `bytes`, whose length the caller has checked, to `output`. `cast`
    /// must keep every value of `min..=max`.
    pub(crate) fn gather_values<T: Copy>(
        &self,
        bytes: &[u8],
        rows: &[u32],
        output: &mut [T],
        cast: impl Fn(I256) -> T,
    ) {
        fn fill<T>(output: &mut [T], rows: &[u32], read_row: impl Fn(usize) -> T) {
            for (value, row) in output.iter_mut().zip(rows) {
                *value = read_row(*row as usize);
            }
        }
        let (base, width) = match self.format {
            Format::Constant => return output.fill(cast(self.min)),
            Format::Bitmap => {
                let values = [self.min, self.max].map(cast);
                return fill(output, rows, |row| {
                    values[usize::from(bytes[row / 8] >> (row % 8) & 1)]
                });
            }
            Format::Offset => (self.min, self.get_offset_width()),
            Format::Array => (I256::ZERO, self.get_array_width()),
        };
        let mask = read_integer(&[u8::MAX; WIDE_BYTES][..width]);
        let read_wide = |row: usize| match bytes[width * row..].first_chunk() {
            Some(word) => I256::from_le_bytes(*word) & mask,
            None => read_integer(&bytes[width * row..][..width]),
        };
        let add_base = |value: I256| cast(base.wrapping_add(value));
        match (self.format, width) {
            (_, 1) => fill(output, rows, |row| add_base(bytes[row].into())),
            (_, 2) => {
                let (pairs, _) = bytes.as_chunks();
                fill(output, rows, |row| {
                    add_base(u16::from_le_bytes(pairs[row]).into())
                });
            }
            (Format::Array, 4) => fill(output, rows, |x| cast(read_wide(x).as_i32().into())),
            (Format::Array, 8) => fill(output, rows, |x| cast(read_wide(x).as_i64().into())),
            _ => fill(output, rows, |row| add_base(read_wide(row))),
        }
    }

    /// Decodes `row_count` values, or returns `None` if `bytes` has another length.
    ///
    /// The caller bounds `row_count`. Untrusted bytes may decode to values outside `min..=max`.
    pub(crate) fn unpack(&self, bytes: Bytes, row_count: usize) -> Option<StoredVector> {
        if bytes.len() != self.compute_byte_count(row_count) {
            return None;
        }
        let (min, max) = (self.min, self.max);
        let vector = match self.format {
            Format::Constant => IntVector::collect_in_range(repeat_n(min, row_count), min, max),
            Format::Bitmap => match IntVector::from_values(&[min, max]) {
                IntVector::U8(pair) => IntVector::U8(expand_bits(&bytes, &pair, row_count)),
                IntVector::U16(pair) => IntVector::U16(expand_bits(&bytes, &pair, row_count)),
                IntVector::I32(pair) => IntVector::I32(expand_bits(&bytes, &pair, row_count)),
                IntVector::I64(pair) => IntVector::I64(expand_bits(&bytes, &pair, row_count)),
                IntVector::Wide(pair) => IntVector::Wide(expand_bits(&bytes, &pair, row_count)),
            },
            Format::Offset if self.get_offset_width() == 1 => {
                let values = bytes.iter().map(|byte| min.wrapping_add((*byte).into()));
                IntVector::collect_in_range(values, min, max)
            }
            Format::Offset => {
                let values = read_integers(&bytes, self.get_offset_width());
                IntVector::collect_in_range(values.map(|value| min.wrapping_add(value)), min, max)
            }
            Format::Array => {
                let width = self.get_array_width();
                let is_aligned = bytes.as_ptr().addr().is_multiple_of(width);
                if cfg!(target_endian = "little") && is_aligned && width < WIDE_BYTES {
                    return Some(StoredVector(Representation::Borrowed { bytes, width }));
                }
                // Truncation to the element type restores the sign.
                IntVector::collect_in_range(read_integers(&bytes, width), min, max)
            }
        };
        Some(StoredVector(Representation::Owned(vector)))
    }
}

/// Returns the element of `pair` that each of the first `row_count` bits of `bytes` indexes.
fn expand_bits<T: Copy>(bytes: &[u8], pair: &[T], row_count: usize) -> Vec<T> {
    let patterns: [[T; 4]; 16] = from_fn(|bits| from_fn(|index| pair[bits >> index & 1]));
    let expand_byte = |byte: &u8| [byte & 15, byte >> 4].map(|bits| patterns[usize::from(bits)]);
    let mut values = Vec::from_iter(bytes.iter().map(expand_byte))
        .into_flattened()
        .into_flattened();
    values.truncate(row_count);
    values
}

fn read_integer(bytes: &[u8]) -> I256 {
    let mut buffer = [0; WIDE_BYTES];
    buffer[..bytes.len()].copy_from_slice(bytes);
    I256::from_le_bytes(buffer)
}

fn read_integers(bytes: &[u8], width: usize) -> impl Iterator<Item = I256> {
    bytes.chunks_exact(width).map(read_integer)
}

fn write_integers(values: impl ExactSizeIterator<Item = I256>, width: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(values.len() * width);
    match width {
        1 => bytes.extend(values.map(I256::as_u8)),
        2 => bytes.extend(values.flat_map(|value| value.as_u16().to_le_bytes())),
        _ => values.for_each(|value| bytes.extend_from_slice(&value.to_le_bytes()[..width])),
    }
    bytes
}

/// Returns the smallest and the largest value, or zeros if there is none.
pub fn find_bounds(values: IntSlice<'_>) -> (I256, I256) {
    fn find<T: Copy + Ord + Default + Into<I256>>(values: &[T]) -> (I256, I256) {
        let first = values.first().copied().unwrap_or_default();
        let (min, max) = Backend::default().vectorize(
            #[inline(always)]
            || (values.iter()).fold((first, first), |(min, max), x| (min.min(*x), max.max(*x))),
        );
        (min.into(), max.into())
    }
    match_int_slice!(values, values => find(values))
}

/// Encodes `values` in the smallest format, preferring the one that is read without copying.
pub(crate) fn pack_vector(values: IntSlice<'_>) -> (Packing, Vec<u8>) {
    let (min, max) = find_bounds(values);
    match_int_slice!(values, values => pack_values(values, min, max))
}

fn pack_values<T: Copy + Into<I256>>(values: &[T], min: I256, max: I256) -> (Packing, Vec<u8>) {
    let mut packing = Packing {
        min,
        max,
        format: Format::Constant,
    };
    let mut integers = values.iter().map(|value| (*value).into());
    let (format, bytes) = if min == max {
        (Format::Constant, Vec::new())
    } else if integers.clone().all(|value| value == min || value == max) {
        let pack_byte = |values: &[T]| {
            let bits = values.iter().map(|value| u8::from((*value).into() == max));
            bits.rfold(0, |byte, bit| byte << 1 | bit)
        };
        (Format::Bitmap, values.chunks(8).map(pack_byte).collect())
    } else if packing.get_offset_width() < packing.get_array_width() {
        let offsets = integers.by_ref().map(|value| value - min);
        (
            Format::Offset,
            write_integers(offsets, packing.get_offset_width()),
        )
    } else {
        (
            Format::Array,
            write_integers(integers, packing.get_array_width()),
        )
    };
    packing.format = format;
    (packing, bytes)
}

/// Concatenates `parts` into the narrowest variant that holds them all.
pub fn concatenate_vectors(parts: &[IntSlice<'_>]) -> IntVector {
    fn extend<S: Copy + Into<I256>, T>(
        output: &mut Vec<T>,
        values: &[S],
        cast: impl Fn(I256) -> T,
    ) {
        output.extend(values.iter().map(|value| cast((*value).into())));
    }
    let bounds = parts.iter().map(|part| find_bounds(*part));
    let (min, max) = bounds.fold((I256::ZERO, I256::ZERO), |(min, max), (low, high)| {
        (min.min(low), max.max(high))
    });
    let mut vector = IntVector::collect_in_range(std::iter::empty(), min, max);
    for part in parts {
        match_int_slice!(*part, values => match &mut vector {
            IntVector::U8(output) => extend(output, values, I256::as_u8),
            IntVector::U16(output) => extend(output, values, I256::as_u16),
            IntVector::I32(output) => extend(output, values, I256::as_i32),
            IntVector::I64(output) => extend(output, values, I256::as_i64),
            IntVector::Wide(output) => extend(output, values, std::convert::identity),
        });
    }
    vector
}

impl From<IntVector> for StoredVector {
    fn from(values: IntVector) -> Self {
        Self(Representation::Owned(values))
    }
}

impl StoredVector {
    pub fn as_slice(&self) -> IntSlice<'_> {
        match &self.0 {
            Representation::Owned(vector) => vector.as_slice(),
            Representation::Borrowed { bytes, width } => match width {
                1 => IntSlice::U8(bytes),
                2 => IntSlice::U16(bytemuck::cast_slice(bytes)),
                4 => IntSlice::I32(bytemuck::cast_slice(bytes)),
                _ => IntSlice::I64(bytemuck::cast_slice(bytes)),
            },
        }
    }

    pub fn into_vector(self) -> IntVector {
        match self.0 {
            Representation::Owned(vector) => vector,
            Representation::Borrowed { .. } => self.as_slice().to_vector(),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn packing_round_trips_at_every_alignment_and_ignores_the_variant() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..2_000 {
            let base = I256::from(rng.random::<i128>()) << 100 >> rng.random_range(0..256u32);
            let span_bits = rng.random_range(0..70);
            let values: Vec<I256> = (0..rng.random_range(0..40))
                .map(|_| base + I256::from(rng.random::<u128>() % (1 << span_bits)))
                .collect();
            let (packing, bytes) = pack_vector(IntVector::from_values(&values).as_slice());
            assert_eq!(
                pack_vector(IntSlice::Wide(&values)),
                (packing, bytes.clone())
            );
            let packed = PackedVector::with_least_bits(IntSlice::Wide(&values));
            assert!(
                (packed.unpack(values.len()).unwrap().as_slice().iter()).eq(values.iter().copied())
            );
            let offset = rng.random_range(0..2);
            let shifted = Bytes::from([&vec![0; offset], &bytes[..]].concat()).slice(offset..);
            let unpacked = packing.unpack(shifted, values.len()).unwrap();
            assert_eq!(Vec::from_iter(unpacked.as_slice().iter()), values);
            let rows = Vec::from_iter((0..values.len() as u32).rev());
            let mut gathered = vec![I256::ZERO; rows.len()];
            packing.gather_values(&bytes, &rows, &mut gathered, |value| value);
            assert!(gathered.iter().rev().eq(&values));
        }
    }

    #[test]
    fn packed_size_follows_the_value_range() {
        let count_bytes = |values: &[i64]| pack_vector(IntSlice::I64(values)).1.len();
        assert_eq!(count_bytes(&[7; 16]), 0);
        assert_eq!(count_bytes(&[0, -1].repeat(8)), 2);
        assert_eq!(count_bytes(&[1 << 40, (1 << 40) + 1, (1 << 40) + 300]), 6);
    }
}
