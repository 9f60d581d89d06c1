//! Loads columns of any width into registers.

use std::ops::Range;
use std::sync::LazyLock;

use tallyhouse_field::packed::{LANE_COUNT, Packed};
use tallyhouse_field::{Backend, Field, Scalar, ScalarExt, prefetch};
use tallyhouse_primitives::{I256, IntSlice, match_int_slice};

use super::{Block, Bounds, REGISTER_BITS};
use crate::columns::Values;
use crate::kernels::parallel::map_ranges;

const LIMB_MASK: i64 = (1 << REGISTER_BITS) - 1;
/// Scanning for bounds handles about this many values per nanosecond.
const SCANNED_VALUES_PER_NS: usize = 8;
/// Longer chunks are scanned in parts, which can run in parallel.
const MAX_SCAN_LENGTH: usize = 1 << 18;
/// How far ahead of the reads to prefetch, at least.
const PREFETCH_BYTES: usize = 1024;
/// The most wide values to prefetch for the next run.
const PREFETCHED_VALUES: usize = 128;

/// Identifies a column, and how it is loaded, among those of one program.
pub(super) type SourceKey = (usize, usize, Encoding);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Encoding {
    /// One register.
    Small(Bounds),
    /// This many digits of `REGISTER_BITS` bits, of which the last is signed.
    Limbs(usize),
    /// Five digits of the Montgomery form.
    Montgomery,
}

/// The chunks of a column, with the registers that its values need.
#[derive(Debug, Clone, Copy)]
pub struct ColumnSource<'a> {
    chunks: &'a [(usize, Values<'a>)],
    encoding: Encoding,
}

impl<'a> ColumnSource<'a> {
    /// Finds the range of the values. Rows from `row_count` on may be loaded with any value.
    pub fn scan<P: Packed>(chunks: &'a [(usize, Values<'a>)], row_count: usize) -> Self {
        let clipped = chunks
            .iter()
            .map(|(start, values)| values.slice(0..row_count.saturating_sub(*start)));
        let slices = clipped
            .filter(|values| !values.is_empty())
            .map(|values| match values {
                Values::Int(values) => Some(values),
                Values::Field(_) => None,
            });
        let encoding = match slices.collect::<Option<Vec<_>>>() {
            Some(slices) => choose_encoding::<P>(&slices, row_count),
            None => Encoding::Montgomery,
        };
        Self { chunks, encoding }
    }

    pub(super) fn get_key(&self) -> SourceKey {
        (
            self.chunks.as_ptr().addr(),
            self.chunks.len(),
            self.encoding,
        )
    }

    /// Returns the row from which all values are zero.
    pub fn get_end(&self) -> usize {
        (self.chunks.last()).map_or(0, |(start, values)| start + values.len())
    }

    /// Returns the bounds of the values, if they fit one register.
    pub fn get_bounds(&self) -> Option<Bounds> {
        match self.encoding {
            Encoding::Small(bounds) => Some(bounds),
            _ => None,
        }
    }

    pub(super) fn limb_count(&self) -> usize {
        match self.encoding {
            Encoding::Small(_) => 1,
            Encoding::Limbs(count) => count,
            Encoding::Montgomery => 5,
        }
    }

    pub(super) fn get_limb_bounds(&self, limb: usize) -> Bounds {
        let (min, max) = (-LIMB_MASK, LIMB_MASK);
        match self.encoding {
            Encoding::Small(bounds) => bounds,
            Encoding::Limbs(count) if limb + 1 == count => Bounds { min, max },
            _ => Bounds { min: 0, max },
        }
    }

    /// Returns the field element that one unit of `limb` stands for.
    pub(super) fn get_limb_weight(&self, limb: usize) -> Scalar {
        static WEIGHTS: LazyLock<[[Scalar; 6]; 2]> = LazyLock::new(|| {
            [Scalar::ONE, Scalar::ONE.shr(256)].map(|unit| {
                let radix = Scalar::from(1 << REGISTER_BITS);
                std::array::from_fn(|limb| unit * radix.pow_vartime([limb as u64]))
            })
        });
        WEIGHTS[usize::from(matches!(self.encoding, Encoding::Montgomery))][limb]
    }

    /// Loads `rows`, which start a group, to `blocks[limb << slot_bits | slot]`.
    #[inline(always)]
    pub(super) fn load_rows(&self, rows: Range<usize>, slot_bits: usize, blocks: &mut [Block]) {
        let first = self
            .chunks
            .partition_point(|(start, _)| *start <= rows.start);
        let chunks = &self.chunks[first.saturating_sub(1)..];
        if let (Encoding::Small(_), Some((start, Values::Int(values)))) =
            (self.encoding, chunks.first())
            && *start <= rows.start
            && rows.end <= start + values.len()
        {
            let range = rows.start - start..rows.end - start;
            match values {
                IntSlice::U8(values) => return widen(&values[range], slot_bits, blocks),
                IntSlice::U16(values) => return widen(&values[range], slot_bits, blocks),
                IntSlice::I32(values) => return widen(&values[range], slot_bits, blocks),
                IntSlice::I64(values) => return widen(&values[range], slot_bits, blocks),
                IntSlice::Wide(_) => {}
            }
        }
        blocks.fill(Block::splat(0));
        for (start, values) in chunks.iter().take_while(|(start, _)| *start < rows.end) {
            let values = values.slice(rows.start.saturating_sub(*start)..rows.end - start);
            self.load_values(values, start.saturating_sub(rows.start), slot_bits, blocks);
        }
    }

    /// Loads `values` of any type, from row `first_row` of the blocks.
    fn load_values(
        &self,
        values: Values,
        first_row: usize,
        slot_bits: usize,
        blocks: &mut [Block],
    ) {
        let limb_count = self.limb_count();
        let target = Target {
            blocks,
            slot_bits,
            first_row,
            limb_count,
        };
        match (self.encoding, values) {
            (_, Values::Field(values)) => {
                target.store_values(values, false, |x| x.to_montgomery_words())
            }
            (Encoding::Montgomery, Values::Int(values)) => match_int_slice!(values, values => {
                let to_words = |value| Scalar::from_i256(widen_integer(value)).to_montgomery_words();
                target.store_values(values, false, to_words)
            }),
            (_, Values::Int(values)) => match_int_slice!(values, values => {
                target.store_values(values, true, |value| {
                    let (high, low) = widen_integer(value).into_words();
                    [low, low >> 64, high, high >> 64].map(|word| word as u64)
                })
            }),
        }
    }
}

/// The blocks of one column, from row `first_row` on.
struct Target<'b> {
    blocks: &'b mut [Block],
    slot_bits: usize,
    first_row: usize,
    limb_count: usize,
}

impl Target<'_> {
    /// `to_words` returns a little-endian integer.
    #[inline(always)]
    fn store_values<T: Copy>(
        mut self,
        values: &[T],
        is_signed: bool,
        to_words: impl Fn(T) -> [u64; 4],
    ) {
        let (mut row, mut remaining) = (self.first_row, values);
        prefetch(values, values.len(), values.len().min(PREFETCHED_VALUES));
        Backend::default().vectorize(
            #[inline(always)]
            || {
                while !remaining.is_empty() {
                    let (vector, first_lane) = (row / LANE_COUNT, row % LANE_COUNT);
                    let values;
                    (values, remaining) =
                        remaining.split_at(remaining.len().min(LANE_COUNT - first_lane));
                    row += values.len();
                    let mut lanes = [[0; 4]; LANE_COUNT];
                    for (lane, value) in lanes[first_lane..].iter_mut().zip(values) {
                        *lane = to_words(*value);
                    }
                    self.add_vector(vector, &lanes, is_signed);
                }
            },
        );
    }

    /// Splits the words of `lanes` into the limbs of `vector`. Zero lanes keep their limbs.
    #[inline(always)]
    fn add_vector(&mut self, vector: usize, lanes: &[[u64; 4]; LANE_COUNT], is_signed: bool) {
        let mut words = [[0; LANE_COUNT]; 5];
        for (lane, &[a, b, c, d]) in lanes.iter().enumerate() {
            let sign = (d as i64 >> 63 & -i64::from(is_signed)) as u64;
            (words.iter_mut().zip([a, b, c, d, sign])).for_each(|(words, x)| words[lane] = x);
        }
        let slot = vector & ((1 << self.slot_bits) - 1);
        for limb in 0..self.limb_count {
            let bit = limb * REGISTER_BITS as usize;
            let (low, high, shift) = (words[bit / 64], words[bit / 64 + 1], bit % 64);
            let mask = LIMB_MASK | -i64::from(limb + 1 == self.limb_count);
            let target =
                &mut self.blocks[limb << self.slot_bits | slot].0[vector >> self.slot_bits];
            for ((target, low), high) in target.iter_mut().zip(low).zip(high) {
                *target |= (low >> shift | high << 1 << (63 - shift)) as i64 & mask;
            }
        }
    }
}

#[inline(always)]
fn widen_integer(value: impl Into<I256>) -> I256 {
    value.into()
}

#[inline(always)]
fn widen<T: Copy + Into<i64>>(values: &[T], slot_bits: usize, blocks: &mut [Block]) {
    let (vectors, _) = values.as_chunks::<LANE_COUNT>();
    let distance = values.len().max(PREFETCH_BYTES / size_of::<T>());
    let line_rows = 64 / size_of::<T>();
    // Each slot fetches a share of the values that a later run reads.
    let share = (values.len() >> slot_bits).next_multiple_of(line_rows);
    for (slot, block) in blocks.iter_mut().enumerate() {
        prefetch(values, distance + slot * share, share);
        for (target, group) in block.0.iter_mut().zip(vectors.chunks_exact(1 << slot_bits)) {
            let mut lanes = [0; LANE_COUNT];
            for (lane, value) in lanes.iter_mut().zip(&group[slot]) {
                *lane = (*value).into();
            }
            *target = lanes;
        }
    }
}

/// Returns the least and the greatest of `values`, which must not be empty.
fn find_range<P: Packed, T: Copy + Ord + Into<I256>>(values: &[T]) -> [I256; 2] {
    P::vectorize(
        #[inline(always)]
        || {
            let (mut min, mut max) = (values[0], values[0]);
            for values in values.chunks(PREFETCH_BYTES / size_of::<T>()) {
                prefetch(values, 2 * values.len(), values.len());
                for value in values {
                    (min, max) = (min.min(*value), max.max(*value));
                }
            }
            [min.into(), max.into()]
        },
    )
}

fn choose_encoding<P: Packed>(slices: &[IntSlice], row_count: usize) -> Encoding {
    let slices: Vec<_> = (slices.iter())
        .flat_map(|values| {
            let starts = (0..values.len()).step_by(MAX_SCAN_LENGTH);
            starts.map(|start| values.slice(start..start + MAX_SCAN_LENGTH))
        })
        .collect();
    let value_count: usize = slices.iter().map(|values| values.len()).sum();
    let cost_ns = value_count / slices.len().max(1) / SCANNED_VALUES_PER_NS;
    let mut extremes = map_ranges(slices.len(), cost_ns, |range| {
        let find =
            |values: &IntSlice| match_int_slice!(*values, values => find_range::<P, _>(values));
        slices[range].iter().flat_map(find).collect::<Vec<_>>()
    })
    .concat();
    if value_count < row_count {
        extremes.push(I256::ZERO);
    }
    let magnitudes = extremes.iter().map(|value| value.unsigned_abs());
    let bits = I256::BITS - magnitudes.max().unwrap_or_default().leading_zeros();
    if bits <= REGISTER_BITS {
        let values = extremes.iter().map(|value| value.as_i64());
        let (min, max) = (values.clone().min().unwrap_or(0), values.max().unwrap_or(0));
        return Encoding::Small(Bounds { min, max });
    }
    // One spare bit keeps the rounded-down last limb of a negative value within its bounds.
    Encoding::Limbs((bits + 1).div_ceil(REGISTER_BITS) as usize)
}
