//! The grouping of rows into the *cells* of materialized and automatic views, which are *cuboids* here.
//!
//! A chunk of rows is decoded once into the keys and terms that any cuboid reads (`terms`). Each cuboid
//! then assigns those rows to its cells (`assignment`), and adds them to its aggregates (`accumulators`).
//! `journal/cuboid-derivation.md` has the measurements.

mod accumulators;
mod assignment;
mod cells;
mod extreme;
mod sets;
mod terms;

use std::io;

use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::IntVector;
use tallyhouse_schema::Layout;
use tallyhouse_storage::{StorageError, UnitReader};

use self::{
    cells::CellBuilder,
    terms::{DecodedRows, TermProgram},
};
pub(crate) use self::{
    extreme::{Extreme, KeyedRows},
    sets::compact_groups,
};
use crate::{evaluation::BATCH_ROW_COUNT, memory::describe_memory_limit};

/// Each chunk loads the cells of each cuboid into the processor's cache again.
const MAX_CHUNK_ROWS: usize = 1 << 20;
/// The decoded rows may have this fraction of the memory, and the cells the rest.
const CHUNK_MEMORY_DIVISOR: usize = 4;

/// The rows that are grouped, on the current Rayon pool.
///
/// The cells of a cuboid depend only on those rows, its rollup and `max_cell_rows`. So signers get the
/// same cells whatever their other cuboids, their threads and their memory.
pub struct Grouping<'a> {
    /// Together they have at least one row, and fewer than 2^32.
    pub units: &'a [UnitReader<'a>],
    pub table: &'a Layout,
    /// A cell with this many rows is closed, and the next row with its keys opens another.
    ///
    /// # Soundness
    ///
    /// Circuits bound a stored sum as that of one segment, so this is at most its rows.
    pub max_cell_rows: usize,
    /// For all cuboids together. Those that do not fit take further passes over the rows.
    pub max_bytes: usize,
}

#[derive(Clone, Copy)]
pub struct Cuboid<'a> {
    pub rollup: &'a Rollup,
    pub max_cell_count: usize,
}

/// The limit that a cuboid exceeds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CellLimit {
    /// [`Cuboid::max_cell_count`].
    Count(usize),
    /// [`Grouping::max_bytes`], even without other cuboids.
    Memory(usize),
}

/// The vectors of a view, in the order of its key vectors and then of its buckets.
pub type Cells = Result<Vec<IntVector>, CellLimit>;

/// The state of a cuboid in one pass over the rows.
enum Progress {
    /// With the bytes that it has reserved.
    Active(Box<CellBuilder>, usize),
    /// It has left the memory to the other cuboids of the pass.
    Deferred,
    Failed(CellLimit),
}

impl From<CellLimit> for StorageError {
    fn from(limit: CellLimit) -> Self {
        match limit {
            CellLimit::Count(count) => {
                let message = format!("the view has more than {count} groups");
                io::Error::new(io::ErrorKind::FileTooLarge, message).into()
            }
            CellLimit::Memory(max_bytes) => describe_memory_limit(max_bytes),
        }
    }
}

impl Grouping<'_> {
    /// Returns `finish` of the index and the cells of each of `cuboids`. Those calls run in parallel, and
    /// before any further pass.
    pub fn group_rows<T: Send>(
        &self,
        cuboids: &[Cuboid],
        finish: impl Fn(usize, Cells) -> T + Sync,
    ) -> Result<Vec<T>, StorageError> {
        let mut results = Vec::from_iter(cuboids.iter().map(|_| None));
        while results.iter().any(Option::is_none) {
            let indexes = Vec::from_iter((0..cuboids.len()).filter(|x| results[*x].is_none()));
            let states = self.run_pass(&Vec::from_iter(indexes.iter().map(|x| cuboids[*x])))?;
            let finish_cuboid = |(index, state)| {
                let cells = match state {
                    Progress::Active(builder, _) => {
                        (builder.into_vectors()).ok_or(CellLimit::Memory(self.max_bytes))
                    }
                    Progress::Deferred => return None,
                    Progress::Failed(limit) => Err(limit),
                };
                Some((index, finish(index, cells)))
            };
            let states = indexes.into_par_iter().zip(states).with_max_len(1);
            for (index, result) in Vec::from_par_iter(states.filter_map(finish_cuboid)) {
                results[index] = Some(result);
            }
        }
        Ok(results.into_iter().flatten().collect())
    }

    pub fn group_single(&self, cuboid: Cuboid) -> Result<Cells, StorageError> {
        Ok(self.group_rows(&[cuboid], |_, cells| cells)?.remove(0))
    }

    /// At least one of `cuboids` is not deferred.
    fn run_pass(&self, cuboids: &[Cuboid]) -> Result<Vec<Progress>, StorageError> {
        let (mut blocks, mut program, mut states) =
            (Vec::new(), TermProgram::new(self.table), Vec::new());
        for unit in self.units {
            blocks.extend(unit.list_blocks()?);
        }
        for cuboid in cuboids {
            let builder = CellBuilder::new(self, &blocks, cuboid.rollup, &mut program)?;
            states.push(Progress::Active(builder.into(), 0));
        }
        let (max_chunk_bytes, thread_count) = (
            self.max_bytes / CHUNK_MEMORY_DIVISOR,
            rayon::current_num_threads(),
        );
        let task_rows = (max_chunk_bytes / thread_count / program.estimate_row_bytes())
            .clamp(BATCH_ROW_COUNT, MAX_CHUNK_ROWS);
        let tasks = Vec::from_iter(blocks.iter().flat_map(|block| {
            let end = block.info().row_count as usize;
            (0..end)
                .step_by(task_rows)
                .map(move |start| (block, start..end.min(start + task_rows)))
        }));
        let (mut chunk, mut batches) = (Vec::new(), tasks.chunks(thread_count).peekable());
        let reserved_bytes = Mutex::new(0);
        while let Some(tasks) = batches.next()
            && states.iter().any(|x| matches!(x, Progress::Active(..)))
        {
            let decoded = tasks
                .par_iter()
                .map(|(block, rows)| program.decode_rows(block, rows.clone()));
            chunk.extend(decoded.collect::<Result<Vec<_>, _>>()?);
            let row_count: usize = chunk.iter().map(|rows| rows.row_count).sum();
            let byte_count: usize = chunk.iter().map(DecodedRows::count_bytes).sum();
            if row_count >= MAX_CHUNK_ROWS
                || 2 * byte_count > max_chunk_bytes
                || batches.peek().is_none()
            {
                let states = states.par_iter_mut().zip(cuboids).with_max_len(1);
                states.for_each(|(state, cuboid)| {
                    self.add_chunk(state, cuboid, &chunk, &reserved_bytes)
                });
                chunk.clear();
            }
        }
        self.units.iter().try_for_each(UnitReader::check_readable)?;
        Ok(states)
    }

    /// `reserved_bytes` are those of all cuboids of the pass.
    fn add_chunk(
        &self,
        state: &mut Progress,
        cuboid: &Cuboid,
        chunk: &[DecodedRows],
        reserved_bytes: &Mutex<usize>,
    ) {
        let Progress::Active(builder, own_bytes) = state else {
            return;
        };
        let assigned = Vec::from_iter(chunk.iter().map(|rows| (rows, builder.assign_rows(rows))));
        let (cell_count, max_cell_bytes) = (
            builder.count_cells(),
            self.max_bytes - self.max_bytes / CHUNK_MEMORY_DIVISOR,
        );
        let mut byte_count = builder.prepare_chunk(chunk);
        // Every signer must find that there are too many cells, however little memory it has.
        if byte_count > max_cell_bytes {
            builder.accumulators = None;
            byte_count = builder.prepare_chunk(chunk);
        }
        let mut reserved_bytes = reserved_bytes.lock();
        *reserved_bytes -= *own_bytes;
        if cell_count > cuboid.max_cell_count {
            *state = Progress::Failed(CellLimit::Count(cuboid.max_cell_count));
        } else if byte_count > max_cell_bytes {
            *state = Progress::Failed(CellLimit::Memory(self.max_bytes));
        } else if byte_count > max_cell_bytes - *reserved_bytes {
            *state = Progress::Deferred;
        } else {
            (*own_bytes, *reserved_bytes) = (byte_count, *reserved_bytes + byte_count);
            drop(reserved_bytes);
            if let Some(accumulators) = &mut builder.accumulators {
                accumulators.add_rows(&assigned, cell_count);
            }
        }
    }
}
