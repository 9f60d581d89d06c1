//! The rows of one page of an index.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::Extension;

/// The scale of a list that has none. It takes at most 10 bits a row for a page of a segment.
const UNIT_SCALE: Scale = Scale {
    first_row: 0,
    low_bit_count: 8,
};

/// Increasing row indexes in the Elias-Fano encoding.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RowList {
    #[serde(with = "Extension::<4>")]
    scale: Option<Scale>,
    low_bits: Bytes,
    /// Entry `i` sets the bit `i + (offset >> low_bit_count)`.
    high_bits: Bytes,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Scale {
    /// The entries are offsets from this row.
    first_row: u32,
    low_bit_count: u8,
}

impl RowList {
    pub fn for_unit(rows: &[u32]) -> Self {
        Self::with_scale(rows, None)
    }

    /// Takes about 2 bits a row more than the logarithm of the mean distance between `rows`.
    pub fn for_run(rows: &[u32]) -> Self {
        let (first_row, last_row) = (rows[0], rows[rows.len() - 1]);
        let low_bit_count = ((last_row - first_row + 1) / rows.len() as u32).ilog2() as u8;
        Self::with_scale(
            rows,
            Some(Scale {
                first_row,
                low_bit_count,
            }),
        )
    }

    fn with_scale(rows: &[u32], scale: Option<Scale>) -> Self {
        let Scale {
            first_row,
            low_bit_count,
        } = scale.unwrap_or(UNIT_SCALE);
        let get_high = |row: &u32| (row - first_row) as usize >> low_bit_count;
        let bit_count = rows.len() + rows.last().map_or(0, get_high);
        let mut high_bits = vec![0u8; bit_count.div_ceil(64) * 8];
        let mut low_bits =
            Vec::with_capacity((rows.len() * usize::from(low_bit_count)).div_ceil(8));
        let (mut buffer, mut buffered_count) = (0u64, 0);
        for (index, row) in rows.iter().enumerate() {
            let bit = index + get_high(row);
            high_bits[bit / 8] |= 1 << (bit % 8);
            buffer |= (u64::from(row - first_row) & ((1 << low_bit_count) - 1)) << buffered_count;
            buffered_count += low_bit_count;
            while buffered_count >= 8 {
                low_bits.push(buffer as u8);
                (buffer, buffered_count) = (buffer >> 8, buffered_count - 8);
            }
        }
        low_bits.extend((buffered_count > 0).then_some(buffer as u8));
        Self {
            scale,
            low_bits: low_bits.into(),
            high_bits: high_bits.into(),
        }
    }

    pub fn count_rows(&self) -> usize {
        self.high_bits.iter().map(|x| x.count_ones() as usize).sum()
    }

    pub fn append_to(&self, rows: &mut Vec<u32>) {
        let Scale {
            first_row,
            low_bit_count,
        } = self.scale.unwrap_or(UNIT_SCALE);
        let (low_bits, mut index) = ([&self.low_bits[..], &[0; 8]].concat(), 0);
        for (first_bit, word) in (0..).step_by(64).zip(self.high_bits.as_chunks().0) {
            let mut word = u64::from_le_bytes(*word);
            while word != 0 {
                let high = first_bit + word.trailing_zeros() - index;
                let bit = index as usize * usize::from(low_bit_count);
                let bytes = low_bits[bit / 8..]
                    .first_chunk()
                    .expect("the bits are padded");
                let low =
                    (u64::from_le_bytes(*bytes) >> (bit % 8)) as u32 & ((1 << low_bit_count) - 1);
                rows.push(first_row + (high << low_bit_count | low));
                (word, index) = (word & (word - 1), index + 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::codec;

    use super::*;

    #[test]
    fn rows_round_trip_in_about_the_logarithm_of_their_distance() {
        for distance in [1, 2, 3, 100, 256, 8_191, 16_384u32] {
            let rows = Vec::from_iter((0..4_096).map(|x| 77 + x * distance + x * x % distance));
            for list in [RowList::for_unit(&rows), RowList::for_run(&rows)] {
                let (list, mut decoded) = (codec::encode(&list), Vec::new());
                codec::decode::<RowList>(&list)
                    .unwrap()
                    .append_to(&mut decoded);
                assert_eq!(decoded, rows);
            }
            let byte_count = codec::encode(&RowList::for_run(&rows)).len() as u32;
            assert!(byte_count <= 512 * (distance.ilog2() + 3) + 24);
        }
    }
}
