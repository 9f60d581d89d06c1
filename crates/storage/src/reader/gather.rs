//! Reads of scattered rows of a unit, such as those of the parts of an index.

use std::{hint::black_box, ops::Range};

use bytes::Bytes;
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::VectorIndex;

use super::UnitReader;
use crate::{StorageError, packing::Packing};

const CACHE_LINE_BYTES: usize = 64;

/// A list of rows of one unit, arranged by the stored block that holds each.
pub struct RowSelection {
    /// The index of each row within its block.
    offsets: Vec<u32>,
    /// For each block, the ranges of `offsets` that lie in it.
    runs: Vec<Vec<Range<usize>>>,
}

impl UnitReader<'_> {
    /// Prepares reads of `rows`, which should consist of long increasing sequences.
    ///
    /// # Panics
    ///
    /// If a row is not within the unit, here or in [`Self::gather_vector`].
    pub fn select_rows(&self, mut rows: Vec<u32>) -> RowSelection {
        let bits = self.count_part_rows().next_power_of_two().ilog2();
        let (mut runs, mut end) = (vec![Vec::new(); self.parts.len()], 0);
        for run in rows.chunk_by(|left, right| (left ^ right) >> bits == 0) {
            runs[(run[0] >> bits) as usize].push(end..end + run.len());
            end += run.len();
        }
        rows.iter_mut().for_each(|row| *row &= (1 << bits) - 1);
        RowSelection {
            offsets: rows,
            runs,
        }
    }

    /// Returns the values of `vector` at each of `selections`. It visits each block once, so one call
    /// for many selections is several times faster than one call for each. It does not hash the vector
    /// again, so the caller must check its result against the commitments.
    pub fn gather_vector(
        &self,
        vector: VectorIndex,
        selections: &[&RowSelection],
    ) -> Result<Vec<IntVector>, StorageError> {
        let (mut min, mut max) = (I256::ZERO, I256::ZERO);
        let mut sections = Vec::with_capacity(self.parts.len());
        for part in &self.parts {
            // A run can have segments from before and after the `ADD COLUMN` of `vector`.
            if usize::from(vector) >= part.get_rows()?.1.len() {
                sections.push((&Packing::ZERO, Bytes::new()));
                continue;
            }
            let packing = part.get_packing(vector)?;
            let section = part.read_cached_section(2 * usize::from(vector));
            let bytes = self.store.record_corruption(section)?;
            if bytes.len() != packing.compute_byte_count(self.count_part_rows()) {
                return Err(part.report_corrupt(format!("vector {vector} has the wrong length")));
            }
            (min, max) = (min.min(packing.min), max.max(packing.max));
            sections.push((packing, bytes));
        }
        let gather = Gather {
            sections,
            selections,
        };
        let vectors = match IntVector::collect_in_range(std::iter::empty(), min, max) {
            IntVector::U8(_) => gather.read_values(I256::as_u8, IntVector::U8),
            IntVector::U16(_) => gather.read_values(I256::as_u16, IntVector::U16),
            IntVector::I32(_) => gather.read_values(I256::as_i32, IntVector::I32),
            IntVector::I64(_) => gather.read_values(I256::as_i64, IntVector::I64),
            IntVector::Wide(_) => gather.read_values(|value| value, IntVector::Wide),
        };
        self.check_readable().map(|()| vectors)
    }

    fn count_part_rows(&self) -> usize {
        self.info.row_count as usize / self.parts.len()
    }
}

struct Gather<'a> {
    /// The packed values of each block.
    sections: Vec<(&'a Packing, Bytes)>,
    selections: &'a [&'a RowSelection],
}

impl Gather<'_> {
    fn read_values<T: Copy + Default>(
        &self,
        cast: impl Fn(I256) -> T,
        to_vector: fn(Vec<T>) -> IntVector,
    ) -> Vec<IntVector> {
        let lengths = self.selections.iter().map(|x| x.offsets.len());
        let mut outputs = Vec::from_iter(lengths.clone().map(|length| vec![T::default(); length]));
        let block_row_count = lengths.sum::<usize>() / self.sections.len();
        for (block, (packing, bytes)) in self.sections.iter().enumerate() {
            if packing.is_zero() {
                continue;
            }
            // The processor prefetches a sequential pass, after which the scattered reads hit its cache.
            if 2 * block_row_count * CACHE_LINE_BYTES >= bytes.len() {
                black_box(bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |x, y| x | y));
            }
            for (selection, output) in self.selections.iter().zip(&mut outputs) {
                for run in &selection.runs[block] {
                    let (rows, output) =
                        (&selection.offsets[run.clone()], &mut output[run.clone()]);
                    packing.gather_values(bytes, rows, output, &cast);
                }
            }
        }
        outputs.into_iter().map(to_vector).collect()
    }
}

/// Returns the values of `vector` at `rows`.
pub fn gather_rows(vector: IntVector, rows: &[u32]) -> IntVector {
    fn select<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
        rows.iter().map(|row| values[*row as usize]).collect()
    }
    match vector {
        IntVector::U8(values) => IntVector::U8(select(&values, rows)),
        IntVector::U16(values) => IntVector::U16(select(&values, rows)),
        IntVector::I32(values) => IntVector::I32(select(&values, rows)),
        IntVector::I64(values) => IntVector::I64(select(&values, rows)),
        IntVector::Wide(values) => IntVector::Wide(select(&values, rows)),
    }
}
