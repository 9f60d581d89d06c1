//! The cells of one cuboid and one class, while their rows are added.

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::IntVector;
use tallyhouse_storage::{StorageError, UnitReader, concatenate_vectors};

use super::{
    Cuboid, Grouping,
    accumulators::Accumulators,
    assignment::{CellTable, KeyScale},
    sets::RowSets,
    terms::{DecodedRows, Term, TermProgram},
};

/// A cuboid with the index of each of its keys and terms in a program.
pub(super) struct CompiledCuboid<'a> {
    pub rollup: &'a Rollup,
    pub max_cell_count: usize,
    /// Empty if the rollup has extreme columns.
    pub keys: Vec<(usize, KeyScale)>,
    pub terms: Vec<(usize, Term)>,
}

enum Assignment {
    Keyed {
        keys: Vec<(usize, KeyScale)>,
        table: CellTable,
    },
    /// For a rollup with extreme columns, the cell of a row depends on later rows. It has only one class.
    Listed {
        sets: RowSets,
        /// The rollup's vectors of the table, in each cell.
        copies: Vec<IntVector>,
        assigned_row_count: usize,
    },
}

pub(super) struct CellBuilder {
    assignment: Assignment,
    accumulators: Accumulators,
}

impl<'a> CompiledCuboid<'a> {
    /// Adds what `cuboid` reads from `units` to `program`.
    pub fn new(
        cuboid: Cuboid<'a>,
        units: &[UnitReader],
        program: &mut TermProgram<'a>,
    ) -> Result<Self, StorageError> {
        let keys = match cuboid.rollup.extreme_columns.is_empty() {
            true => program.add_keys(cuboid.rollup, units)?,
            false => Vec::new(),
        };
        let terms = program.add_terms(cuboid.rollup).into_iter();
        Ok(Self {
            rollup: cuboid.rollup,
            max_cell_count: cuboid.max_cell_count,
            keys: keys.into_iter().map(|x| (x, program.keys[x].1)).collect(),
            terms: terms.map(|x| (x, program.terms[x])).collect(),
        })
    }

    pub fn count_key_bits(&self) -> u32 {
        self.keys.iter().map(|(_, scale)| scale.bit_count).sum()
    }

    pub fn has_key(&self, key: usize) -> bool {
        self.keys.iter().any(|(other, _)| *other == key)
    }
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
        let mut sets = RowSets::new(&vectors[..rollup.key_vectors.len()], vectors[0].len());
        sets.separate_extremes(grouping.table, rollup, |vector| {
            vectors[(indexes.iter().position(|x| *x == vector)).expect("the rollup has the vector")]
        });
        sets.limit_counts(|_| 1, grouping.max_cell_rows);
        Ok(Self::Listed {
            copies: vectors.par_iter().map(|x| sets.copy_rows(*x)).collect(),
            sets,
            assigned_row_count: 0,
        })
    }
}

impl CellBuilder {
    pub fn new(grouping: &Grouping, cuboid: &CompiledCuboid) -> Self {
        let (keys, scales) = (cuboid.keys.clone(), cuboid.keys.iter().map(|x| x.1));
        let table = CellTable::new(scales, grouping.max_cell_rows);
        Self {
            assignment: Assignment::Keyed { keys, table },
            accumulators: Accumulators::new(cuboid.terms.clone()),
        }
    }

    pub fn for_first_class(
        grouping: &Grouping,
        cuboid: &CompiledCuboid,
    ) -> Result<Self, StorageError> {
        let mut builder = Self::new(grouping, cuboid);
        if !cuboid.rollup.extreme_columns.is_empty() {
            builder.assignment = Assignment::list_rows(grouping, cuboid.rollup)?;
        }
        Ok(builder)
    }

    pub fn count_cells(&self) -> usize {
        match &self.assignment {
            Assignment::Keyed { table, .. } => table.cell_count,
            Assignment::Listed { sets, .. } => sets.sample_rows.len(),
        }
    }

    pub fn count_assignment_bytes(&self) -> usize {
        match &self.assignment {
            Assignment::Keyed { table, .. } => table.count_bytes(),
            Assignment::Listed { sets, copies, .. } => {
                size_of::<u32>() * (sets.set_indexes.len() + copies.len() * sets.sample_rows.len())
            }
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

    /// Prepares the accumulators for `chunk`, whose rows have been assigned, and returns all bytes that they
    /// will then need.
    pub fn add_lanes(&mut self, chunk: &[DecodedRows]) -> usize {
        self.accumulators.add_lanes(chunk) * self.count_cells()
    }

    /// See [`Accumulators::add_rows`].
    pub fn add_rows(&mut self, chunk: &[(&DecodedRows, Vec<u32>)]) {
        self.accumulators.add_rows(chunk, self.count_cells());
    }

    /// Returns the vectors of the view. Cells with equal keys are in the order in which they were opened.
    pub fn into_vectors(self) -> Vec<IntVector> {
        let cell_count = self.count_cells();
        let mut vectors = match self.assignment {
            Assignment::Listed { copies, .. } => copies,
            Assignment::Keyed { keys, table } => {
                let mut codes = &table.cell_codes[..];
                Vec::from_iter(keys.iter().map(|(_, scale)| {
                    let own_codes;
                    (own_codes, codes) = codes.split_at(scale.iter_bit_counts().count());
                    scale.decode_values(own_codes, cell_count)
                }))
            }
        };
        vectors.extend(self.accumulators.build_vectors(cell_count));
        vectors
    }
}
