//! Reads of scattered rows of a unit, such as those of the parts of an index.

use std::ops::Range;

use bytes::Bytes;
use tallyhouse_field::prefetch;
use tallyhouse_primitives::{I256, IntVector, match_int_slice};
use tallyhouse_schema::VectorIndex;

use super::UnitReader;
use crate::{StorageError, packing::Packing};

/// log2 of the blocks in a *tile*, whose unpacked digits fit the second-level cache. A page of the index
/// of a run has only 8 rows in each block, which would not repay the start of a loop.
const TILE_BLOCK_BITS: u32 = 3;
/// A tile is unpacked if a value is read for every this many of its bytes.
const MAX_BYTES_PER_READ: usize = 96;
/// How many ranges ahead to prefetch. Consecutive ranges of a tile lie a page apart.
const PREFETCH_DISTANCE: usize = 2;
/// The processor's own prefetcher follows longer ranges.
const MAX_PREFETCHED_ROWS: usize = 192;

/// A list of rows of one unit, arranged by the tile that holds each.
pub struct RowSelection {
    rows: Vec<u32>,
    /// For each tile, the ranges of `rows` that lie in it.
    ranges: Vec<Vec<Range<usize>>>,
}

impl UnitReader<'_> {
    /// Prepares reads of `rows`, which should consist of long increasing sequences.
    ///
    /// # Panics
    ///
    /// If a row is not within the unit, here or in [`Self::gather_vector`].
    pub fn select_rows(&self, rows: Vec<u32>) -> RowSelection {
        let bits = self.count_part_rows().next_power_of_two().ilog2() + TILE_BLOCK_BITS;
        let mut ranges = vec![Vec::new(); self.parts.len().div_ceil(1 << TILE_BLOCK_BITS)];
        let mut start = 0;
        while let Some(first) = rows.get(start) {
            let is_in_tile =
                |rows: &[u32]| rows.iter().fold(0, |x, row| x | (row ^ first)) >> bits == 0;
            let groups = rows[start..].as_chunks::<16>().0.iter();
            let mut end = start + 16 * groups.take_while(|x| is_in_tile(*x)).count();
            end += rows[end..].chunks(1).take_while(|x| is_in_tile(x)).count();
            ranges[(first >> bits) as usize].push(start..end);
            start = end;
        }
        RowSelection { rows, ranges }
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
            block_row_count: self.count_part_rows(),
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
    block_row_count: usize,
    selections: &'a [&'a RowSelection],
}

impl Gather<'_> {
    fn read_values<T: Copy + Default>(
        &self,
        cast: impl Fn(I256) -> T,
        to_vector: fn(Vec<T>) -> IntVector,
    ) -> Vec<IntVector> {
        let lengths = self.selections.iter().map(|x| x.rows.len());
        let mut outputs = Vec::from_iter(lengths.map(|length| vec![T::default(); length]));
        let mut values = Vec::new();
        let block_bits = self.block_row_count.next_power_of_two().ilog2();
        for (tile, sections) in self.sections.chunks(1 << TILE_BLOCK_BITS).enumerate() {
            if sections.iter().all(|(packing, _)| packing.is_zero()) {
                continue;
            }
            let ranges = self.selections.iter().flat_map(|x| &x.ranges[tile]);
            let read_count: usize = ranges.map(Range::len).sum();
            let byte_count = sections.len() * self.block_row_count * size_of::<T>();
            if read_count * MAX_BYTES_PER_READ < byte_count || size_of::<T>() > size_of::<u64>() {
                let mut offsets = Vec::new();
                self.visit_ranges(tile, &mut outputs, |rows, mut output| {
                    for rows in rows.chunk_by(|left, right| (left ^ right) >> block_bits == 0) {
                        offsets.clear();
                        offsets.extend(rows.iter().map(|row| row & ((1 << block_bits) - 1)));
                        let (packing, bytes) = &self.sections[(rows[0] >> block_bits) as usize];
                        let output = output.split_off_mut(..rows.len()).unwrap_or_default();
                        packing.gather_values(bytes, &offsets, output, &cast);
                    }
                });
                continue;
            }
            values.clear();
            for (packing, bytes) in sections {
                let block = packing.unpack(bytes.clone(), self.block_row_count);
                let block = block.expect("the length of each section was checked");
                match_int_slice!(block.as_slice(), block => append_values(&mut values, block, &cast));
            }
            let first_row = (tile as u32) << (block_bits + TILE_BLOCK_BITS);
            self.visit_ranges(tile, &mut outputs, |rows, output| {
                copy_values(&values, first_row, rows, output)
            });
        }
        outputs.into_iter().map(to_vector).collect()
    }

    /// Calls `read_rows` with the rows and the output of each range in `tile`.
    fn visit_ranges<T>(
        &self,
        tile: usize,
        outputs: &mut [Vec<T>],
        mut read_rows: impl FnMut(&[u32], &mut [T]),
    ) {
        for (selection, output) in self.selections.iter().zip(outputs) {
            let ranges = &selection.ranges[tile];
            for (index, range) in ranges.iter().enumerate() {
                if let Some(later) = ranges.get(index + PREFETCH_DISTANCE) {
                    let row_count = later.len().min(MAX_PREFETCHED_ROWS);
                    prefetch(&selection.rows, later.start, row_count);
                    prefetch(output, later.start, row_count);
                }
                read_rows(&selection.rows[range.clone()], &mut output[range.clone()]);
            }
        }
    }
}

fn append_values<S: Copy + Into<I256>, T>(
    values: &mut Vec<T>,
    block: &[S],
    cast: impl Fn(I256) -> T,
) {
    values.extend(block.iter().map(|value| cast((*value).into())));
}

/// `values` start at `first_row`.
fn copy_values<T: Copy>(values: &[T], first_row: u32, rows: &[u32], output: &mut [T]) {
    for (value, row) in output.iter_mut().zip(rows) {
        *value = values[row.wrapping_sub(first_row) as usize];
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
