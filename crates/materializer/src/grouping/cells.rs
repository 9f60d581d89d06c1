//! The cells of one cuboid while its rows are added.

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::IntVector;
use tallyhouse_storage::{StorageError, UnitReader, concatenate_vectors};

use super::{
    Grouping,
    accumulators::Accumulators,
    assignment::{CellTable, KeyScale},
    sets::RowSets,
    terms::{DecodedRows, TermProgram},
};
use crate::vectors::{select_rows, sort_by_keys};

/// The aggregates of a cell are held in lanes, and then in vectors that are sorted and packed.
const CELL_COPY_COUNT: usize = 2;

enum Assignment {
    Keyed {
        /// Each key's index in the program.
        keys: Vec<(usize, KeyScale)>,
        table: CellTable,
    },
    /// For a rollup with extreme columns, the cell of a row depends on later rows.
    Listed {
        sets: RowSets,
        /// The rollup's vectors of the table, in each cell.
        copies: Vec<IntVector>,
        assigned_row_count: usize,
    },
}

pub(super) struct CellBuilder {
    assignment: Assignment,
    /// `None` if the cells are only counted.
    pub accumulators: Option<Accumulators>,
}

impl Assignment {
    fn list_rows(grouping: &Grouping, rollup: &Rollup) -> Result<Self, StorageError> {
        let indexes = rollup.list_table_vectors(grouping.table);
        let read_vector = |vector: &_| {
            let parts = grouping.units.iter().map(|x| x.read_dense_vector(*vector));
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            Ok(concatenate_vectors(&Vec::from_iter(
                parts.iter().map(IntVector::as_slice),
            )))
        };
        let vectors: Vec<_> =
            (indexes.par_iter().map(read_vector)).collect::<Result<_, StorageError>>()?;
        let vectors = Vec::from_iter(vectors.iter().map(IntVector::as_slice));
        let keys = &vectors[..rollup.key_vectors.len()];
        let mut sets = RowSets::new(keys, vectors[0].len());
        sets.separate_extremes(grouping.table, rollup, |vector| {
            vectors[(indexes.iter().position(|x| *x == vector)).expect("the rollup has the vector")]
        });
        sets.limit_counts(|_| 1, grouping.max_cell_rows);
        sets.sort_sets(keys);
        Ok(Self::Listed {
            copies: vectors.par_iter().map(|x| sets.copy_rows(*x)).collect(),
            sets,
            assigned_row_count: 0,
        })
    }
}

impl CellBuilder {
    /// Adds what `rollup` reads to `program`. `blocks` are those of `grouping`.
    pub fn new<'a>(
        grouping: &Grouping,
        blocks: &[UnitReader],
        rollup: &'a Rollup,
        program: &mut TermProgram<'a>,
    ) -> Result<Self, StorageError> {
        let assignment = match rollup.extreme_columns.is_empty() {
            true => {
                let keys = program.add_keys(rollup, blocks)?.into_iter();
                let keys = Vec::from_iter(keys.map(|index| (index, program.keys[index].1)));
                let table = CellTable::new(keys.iter().map(|x| x.1), grouping.max_cell_rows);
                Assignment::Keyed { keys, table }
            }
            false => Assignment::list_rows(grouping, rollup)?,
        };
        let terms = program.add_terms(rollup).into_iter();
        let terms = Vec::from_iter(terms.map(|index| (index, program.terms[index])));
        Ok(Self {
            assignment,
            accumulators: Some(Accumulators::new(terms)),
        })
    }

    pub fn count_cells(&self) -> usize {
        match &self.assignment {
            Assignment::Keyed { table, .. } => table.cell_count,
            Assignment::Listed { sets, .. } => sets.sample_rows.len(),
        }
    }

    /// Returns the cell of each of the next `rows`.
    pub fn assign_rows(&mut self, rows: &DecodedRows) -> Vec<u32> {
        match &mut self.assignment {
            Assignment::Keyed { keys, table } => {
                let codes = keys.iter().flat_map(|(index, _)| &rows.keys[*index]);
                table.assign_rows(&Vec::from_iter(codes.map(Vec::as_slice)), rows.row_count)
            }
            Assignment::Listed {
                sets,
                assigned_row_count,
                ..
            } => {
                let cells = sets.set_indexes[*assigned_row_count..][..rows.row_count].to_vec();
                *assigned_row_count += rows.row_count;
                cells
            }
        }
    }

    /// Prepares the accumulators for `chunk`, whose rows have been assigned, and returns all bytes that the
    /// cells will then need.
    pub fn prepare_chunk(&mut self, chunk: &[DecodedRows]) -> usize {
        let cell_bytes = (self.accumulators.as_mut()).map_or(0, |x| x.add_lanes(chunk));
        let assignment_bytes = match &self.assignment {
            Assignment::Keyed { table, .. } => table.count_bytes(),
            Assignment::Listed { sets, copies, .. } => {
                size_of::<u32>() * (sets.set_indexes.len() + copies.len() * sets.sample_rows.len())
            }
        };
        assignment_bytes + CELL_COPY_COUNT * cell_bytes * self.count_cells()
    }

    /// Returns the vectors of the view, unless the cells were only counted.
    pub fn into_vectors(self) -> Option<Vec<IntVector>> {
        let (cell_count, accumulators) = (self.count_cells(), self.accumulators?);
        let (mut vectors, order) = match self.assignment {
            Assignment::Listed { copies, .. } => (copies, Vec::from_iter(0..cell_count as u32)),
            Assignment::Keyed { keys, table } => {
                let mut codes = &table.cell_codes[..];
                let keys = Vec::from_iter(keys.iter().map(|(_, scale)| {
                    let own_codes;
                    (own_codes, codes) = codes.split_at(scale.iter_bit_counts().count());
                    scale.decode_values(own_codes, cell_count)
                }));
                let keys = Vec::from_iter(keys.iter().map(IntVector::as_slice));
                let order = sort_by_keys(&keys, cell_count);
                let sorted = keys.iter().map(|key| select_rows(*key, &order, cell_count));
                (sorted.collect(), order)
            }
        };
        vectors.extend(accumulators.build_vectors(&order));
        Some(vectors)
    }
}
