//! The aggregates of the cells of one cuboid.
//!
//! Each limb of a term has a *lane* of 64 bits in each cell. One loop over the rows updates a few lanes.

use rayon::prelude::*;
use tallyhouse_circuit::gadgets::Direction;
use tallyhouse_primitives::{I256, IntVector};

use super::{
    Extreme,
    terms::{DecodedRows, LIMB_BITS, Term, decode_extreme},
};
use crate::vectors::{collect_vector, narrow_vector};

const LANES_PER_LOOP: usize = 4;

/// Never straddles two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct CellLanes([u64; LANES_PER_LOOP]);

/// Lanes that are all updated by one function, for which the limb 0 changes no result.
#[derive(Default)]
struct Lanes {
    /// The indexes of the term and of the limb of each lane.
    sources: Vec<(usize, usize)>,
    /// For each loop, its lanes in each cell.
    loops: Vec<Vec<CellLanes>>,
}

pub(super) struct Accumulators {
    /// Each aggregate's term, with its index in the program.
    terms: Vec<(usize, Term)>,
    /// No sum of fewer than 2^32 limbs overflows.
    sums: Lanes,
    /// The greatest limb in the upper half, and the number of rows with it in the lower.
    extremes: Lanes,
    /// For each aggregate, the extreme of its wide values in each cell. Empty if it has none.
    wide_extremes: Vec<Vec<Extreme>>,
}

fn add_limb(sum: u64, limb: i32) -> u64 {
    sum.wrapping_add_signed(limb.into())
}

fn keep_greatest(extreme: u64, limb: i32) -> u64 {
    let candidate = u64::from(limb.cast_unsigned()) << 32;
    let greatest = extreme.max(candidate);
    greatest.wrapping_add(u64::from(greatest.wrapping_sub(candidate) < 1 << 32))
}

#[inline(never)]
fn update_cells(
    cells: &mut [CellLanes],
    row_cells: &[u32],
    limbs: [&[i32]; LANES_PER_LOOP],
    update: impl Fn(u64, i32) -> u64,
) {
    let [first, second, third, fourth] = limbs.map(|limb| &limb[..row_cells.len()]);
    for (row, cell) in row_cells.iter().enumerate() {
        let CellLanes(lanes) = &mut cells[*cell as usize];
        let limbs = [first[row], second[row], third[row], fourth[row]];
        (lanes.iter_mut().zip(limbs)).for_each(|(lane, limb)| *lane = update(*lane, limb));
    }
}

impl Lanes {
    fn add_rows(
        &mut self,
        chunk: &[(&DecodedRows, Vec<u32>)],
        cell_count: usize,
        update: impl Fn(u64, i32) -> u64 + Sync + Copy,
    ) {
        (self.loops).resize(self.sources.len().div_ceil(LANES_PER_LOOP), Vec::new());
        let zeros = vec![0; chunk.iter().map(|x| x.0.row_count).max().unwrap_or(0)];
        let loops = (self.loops.par_iter_mut()).zip(self.sources.par_chunks(LANES_PER_LOOP));
        loops.for_each(|(cells, sources)| {
            cells.resize(cell_count, CellLanes::default());
            for (rows, row_cells) in chunk {
                let limbs: [_; LANES_PER_LOOP] = std::array::from_fn(|lane| {
                    let (term, limb) = sources.get(lane)?;
                    (rows.terms[*term].limbs.get(*limb)).filter(|limb| !limb.is_empty())
                });
                if limbs.iter().any(Option::is_some) {
                    let limbs = limbs.map(|limb| &limb.unwrap_or(&zeros)[..]);
                    update_cells(cells, row_cells, limbs, update);
                }
            }
        });
    }

    /// Returns the index of each limb of `term` that has a lane, with a function from a cell to that lane.
    fn list_lanes(&self, term: usize) -> Vec<(usize, impl Fn(usize) -> u64)> {
        let lanes = (self.sources.iter().enumerate()).filter(|(_, source)| source.0 == term);
        Vec::from_iter(lanes.map(|(lane, (_, limb))| {
            let cells = &self.loops[lane / LANES_PER_LOOP];
            (*limb, move |cell: usize| {
                cells[cell].0[lane % LANES_PER_LOOP]
            })
        }))
    }
}

impl Accumulators {
    pub fn new(terms: Vec<(usize, Term)>) -> Self {
        Self {
            wide_extremes: vec![Vec::new(); terms.len()],
            terms,
            sums: Lanes::default(),
            extremes: Lanes::default(),
        }
    }

    /// Adds the lanes that `chunk` needs, and returns the bytes that a cell will then have.
    pub fn add_lanes(&mut self, chunk: &[DecodedRows]) -> usize {
        let mut wide_count = 0;
        for ((index, term), wide_extremes) in self.terms.iter().zip(&self.wide_extremes) {
            let Lanes { sources, .. } = match term {
                Term::Sum(_) => &mut self.sums,
                Term::Extreme { .. } => &mut self.extremes,
            };
            let mut values = chunk.iter().map(|rows| &rows.terms[*index]);
            for limb in 0..values.clone().map(|x| x.limbs.len()).max().unwrap_or(0) {
                sources.extend((!sources.contains(&(*index, limb))).then_some((*index, limb)));
            }
            let is_wide = !wide_extremes.is_empty() || values.any(|x| !x.wide_values.is_empty());
            wide_count += usize::from(is_wide);
        }
        let loop_counts =
            [&self.sums, &self.extremes].map(|x| x.sources.len().div_ceil(LANES_PER_LOOP));
        size_of::<CellLanes>() * (loop_counts[0] + loop_counts[1])
            + size_of::<Extreme>() * wide_count
    }

    /// `chunk` has rows that [`Self::add_lanes`] has seen, each with its cell below `cell_count`.
    pub fn add_rows(&mut self, chunk: &[(&DecodedRows, Vec<u32>)], cell_count: usize) {
        rayon::join(
            || self.sums.add_rows(chunk, cell_count, add_limb),
            || self.extremes.add_rows(chunk, cell_count, keep_greatest),
        );
        for ((index, term), cells) in self.terms.iter().zip(&mut self.wide_extremes) {
            let Term::Extreme { direction, .. } = *term else {
                continue;
            };
            for (rows, row_cells) in chunk {
                let values = &rows.terms[*index].wide_values;
                if !values.is_empty() {
                    cells.resize(cell_count, Extreme::default());
                }
                for &(row, value) in values {
                    let cell = &mut cells[row_cells[row as usize] as usize];
                    cell.merge_with(direction, Extreme { value, count: 1 });
                }
            }
        }
    }

    /// Returns the extremes, their tie counts and the sums of all `cell_count` cells.
    pub fn build_vectors(&self, cell_count: usize) -> Vec<IntVector> {
        let build_aggregate = |((index, term), wide): (&(usize, Term), &Vec<Extreme>)| match *term {
            Term::Sum(_) => (None, self.build_sums(*index, cell_count)),
            Term::Extreme { direction, .. } => {
                let (values, tie_counts) = self.build_extremes(*index, direction, wide, cell_count);
                (Some(values), tie_counts)
            }
        };
        let aggregates = self.terms.par_iter().zip(&self.wide_extremes);
        let (extremes, others): (Vec<_>, Vec<_>) = aggregates.map(build_aggregate).unzip();
        extremes.into_iter().flatten().chain(others).collect()
    }

    fn build_sums(&self, term: usize, cell_count: usize) -> IntVector {
        let (lanes, cells) = (self.sums.list_lanes(term), 0..cell_count);
        if let [(0, get_lane)] = &lanes[..] {
            return narrow_vector(cells.map(|cell| get_lane(cell).cast_signed()).collect());
        }
        collect_vector(cells.map(|cell| {
            let limbs = lanes.iter().map(|(limb, get_lane)| {
                I256::from(get_lane(cell).cast_signed()) << (LIMB_BITS * *limb as u32)
            });
            limbs.fold(I256::ZERO, I256::wrapping_add)
        }))
    }

    fn build_extremes(
        &self,
        term: usize,
        direction: Direction,
        wide_extremes: &[Extreme],
        cell_count: usize,
    ) -> (IntVector, IntVector) {
        let lanes = self.extremes.list_lanes(term);
        let extremes = Vec::from_iter((0..cell_count).map(|cell| {
            let mut extreme = (wide_extremes.get(cell).copied()).unwrap_or_default();
            let lane = lanes.first().map_or(0, |(_, get_lane)| get_lane(cell));
            if lane >> 32 != 0 {
                let value = decode_extreme(direction, (lane >> 32) as i32).into();
                let count = (lane as u32).into();
                extreme.merge_with(direction, Extreme { value, count });
            }
            extreme
        }));
        Extreme::build_vectors(&extremes)
    }
}
