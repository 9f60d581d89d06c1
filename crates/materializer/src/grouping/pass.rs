//! One pass over the rows, for cuboids that share some keys.

use std::io;

use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_storage::{StorageError, UnitReader};

use super::{
    CellLimit, Cells, Grouping,
    cells::{CellBuilder, CompiledCuboid},
    classes::{ClassReader, MAX_CLASS_COUNT},
    output::{CellOutput, SpillFile},
    terms::{DecodedRows, TermProgram},
};
use crate::evaluation::BATCH_ROW_COUNT;

/// A segment is divided into this many classes.
pub(super) const SEGMENT_CLASS_BITS: u32 = 6;
/// The rows that are decoded at a time. Each chunk loads the cells of each cuboid into the cache again.
const MAX_CHUNK_ROWS: usize = 1 << 16;
/// Each read visits most cache lines of the units, so it takes many rows.
const MAX_READ_ROWS: usize = 1 << 21;
/// The rows that have been read may have this fraction of the memory. Those that have been decoded may have
/// half as much, and the cells the rest.
const READ_MEMORY_DIVISOR: usize = 4;

/// A cuboid in a pass.
enum Progress<'a> {
    Active(Box<ActiveCuboid<'a>>),
    /// It has left the memory to the other cuboids of the pass.
    Deferred,
    Failed(CellLimit),
}

struct ActiveCuboid<'a> {
    cuboid: &'a CompiledCuboid<'a>,
    /// The cells of the current class.
    builder: CellBuilder,
    /// The cells of the earlier classes. `None` if they are only counted.
    output: Option<CellOutput>,
    earlier_cell_count: usize,
    reserved_bytes: usize,
}

pub(super) struct Pass<'a> {
    grouping: &'a Grouping<'a>,
    program: &'a TermProgram<'a>,
    spill_file: Option<SpillFile<'a>>,
    max_cell_bytes: usize,
    /// Those of all cuboids of the pass.
    reserved_bytes: Mutex<usize>,
}

impl<'a> Progress<'a> {
    fn get_active(&self) -> Option<&ActiveCuboid<'a>> {
        match self {
            Self::Active(active) => Some(active),
            Self::Deferred | Self::Failed(_) => None,
        }
    }
}

impl<'a> Pass<'a> {
    pub fn new(grouping: &'a Grouping<'a>, program: &'a TermProgram<'a>) -> io::Result<Self> {
        Ok(Self {
            grouping,
            program,
            spill_file: (grouping.spill_directory.map(SpillFile::create)).transpose()?,
            max_cell_bytes: grouping.max_bytes - grouping.max_bytes / READ_MEMORY_DIVISOR / 2 * 3,
            reserved_bytes: Mutex::default(),
        })
    }

    /// Returns `finish` of the index and the cells of each of `cuboids` that is not deferred, of which there is
    /// at least one. All have the `shared_keys`.
    pub fn group_rows<T: Send>(
        &self,
        cuboids: &[(usize, &'a CompiledCuboid<'a>)],
        shared_keys: &[usize],
        finish: &(impl Fn(usize, Cells) -> T + Sync),
    ) -> Result<Vec<(usize, T)>, StorageError> {
        let mut states = Vec::new();
        for (_, cuboid) in cuboids {
            states.push(Progress::Active(Box::new(ActiveCuboid {
                cuboid,
                builder: CellBuilder::for_first_class(self.grouping, cuboid)?,
                output: Some(CellOutput::default()),
                earlier_cell_count: 0,
                reserved_bytes: 0,
            })));
        }
        self.add_rows(&mut states, shared_keys)?;
        (self.grouping.units.iter()).try_for_each(UnitReader::check_readable)?;
        let outputs = states
            .iter()
            .filter_map(|x| x.get_active()?.output.as_ref());
        // `finish` is likely to copy the vectors.
        let task_bytes = 2 * outputs.map(|x| x.byte_count).fold(1, usize::max);
        let min_task_length = states
            .len()
            .div_ceil((self.grouping.max_bytes / task_bytes).max(1));
        let finish_cuboid = |(state, (index, cuboid)): (_, &(usize, &CompiledCuboid))| {
            let cells = match state {
                Progress::Active(active) => match active.output {
                    Some(x) => Ok(x.into_vectors(cuboid.rollup, self.spill_file.as_ref())?),
                    None => Err(CellLimit::Memory(self.grouping.max_bytes)),
                },
                Progress::Deferred => return Ok(None),
                Progress::Failed(limit) => Err(limit),
            };
            Ok(Some((*index, finish(*index, cells))))
        };
        let states = states
            .into_par_iter()
            .zip(cuboids)
            .with_min_len(min_task_length);
        let results: io::Result<Vec<_>> = states.map(finish_cuboid).collect();
        Ok(results?.into_iter().flatten().collect())
    }

    fn add_rows(&self, states: &mut [Progress], shared_keys: &[usize]) -> Result<(), StorageError> {
        let (units, read_bytes) = (
            self.grouping.units,
            self.grouping.max_bytes / READ_MEMORY_DIVISOR,
        );
        let row_count: usize = units.iter().map(|x| x.info().row_count as usize).sum();
        let class_count = ((row_count << SEGMENT_CLASS_BITS) / self.grouping.max_cell_rows)
            .clamp(1, MAX_CLASS_COUNT);
        let mut reader = ClassReader::new(units, self.program, shared_keys, class_count)?;
        let select_outputs = |states: &[Progress]| {
            let active = states.iter().filter_map(|x| Some(x.get_active()?.cuboid));
            self.program.select_outputs(
                active.clone().flat_map(|x| &x.keys).map(|key| key.0),
                active.flat_map(|x| &x.terms).map(|term| term.0),
            )
        };
        while reader.has_unread_rows() && states.iter().any(|x| x.get_active().is_some()) {
            let selection = select_outputs(states);
            let max_read_rows = (read_bytes / selection.estimate_stored_bytes())
                .clamp(BATCH_ROW_COUNT, MAX_READ_ROWS);
            let max_chunk_rows = (read_bytes / 2 / selection.estimate_decoded_bytes())
                .clamp(BATCH_ROW_COUNT, MAX_CHUNK_ROWS);
            let max_group_rows =
                (max_chunk_rows / rayon::current_num_threads().max(4)).max(BATCH_ROW_COUNT);
            let (groups, mut chunk_rows) = (
                reader.read_rows(&selection, max_read_rows, max_group_rows)?,
                0,
            );
            for groups in groups.split_inclusive(|group| {
                chunk_rows += group.row_count;
                let is_last = chunk_rows >= max_chunk_rows || group.ends_class;
                chunk_rows *= usize::from(!is_last);
                is_last
            }) {
                let chunk = Vec::from_par_iter((groups.par_iter()).map(|x| {
                    self.program
                        .decode_rows(&selection, &x.vectors, x.row_count)
                }));
                let ends_class = groups[groups.len() - 1].ends_class;
                (states.par_iter_mut()).try_for_each(|x| self.add_chunk(x, &chunk, ends_class))?;
            }
        }
        Ok(())
    }

    fn add_chunk(
        &self,
        state: &mut Progress,
        chunk: &[DecodedRows],
        ends_class: bool,
    ) -> io::Result<()> {
        let Progress::Active(active) = state else {
            return Ok(());
        };
        let (builder, cuboid) = (&mut active.builder, active.cuboid);
        let assigned = Vec::from_iter(chunk.iter().map(|rows| (rows, builder.assign_rows(rows))));
        let (table_bytes, lane_bytes) =
            (builder.count_assignment_bytes(), builder.add_lanes(chunk));
        // Every signer must find that there are too many cells, however little memory it has.
        (active.output).take_if(|x| table_bytes + lane_bytes + x.byte_count > self.max_cell_bytes);
        let byte_count =
            table_bytes + (active.output.as_ref()).map_or(0, |x| lane_bytes + x.resident_bytes);
        let cell_count = active.earlier_cell_count + builder.count_cells();
        let mut reserved_bytes = self.reserved_bytes.lock();
        *reserved_bytes -= active.reserved_bytes;
        if cell_count > cuboid.max_cell_count {
            *state = Progress::Failed(CellLimit::Count(cuboid.max_cell_count));
        } else if byte_count > self.max_cell_bytes {
            *state = Progress::Failed(CellLimit::Memory(self.grouping.max_bytes));
        } else if byte_count > self.max_cell_bytes - *reserved_bytes {
            *state = Progress::Deferred;
        } else {
            (active.reserved_bytes, *reserved_bytes) = (byte_count, *reserved_bytes + byte_count);
            drop(reserved_bytes);
            if active.output.is_some() {
                builder.add_rows(&assigned);
            }
            if ends_class {
                self.complete_class(active)?;
            }
        }
        Ok(())
    }

    fn complete_class(&self, active: &mut ActiveCuboid) -> io::Result<()> {
        let next_builder = CellBuilder::new(self.grouping, active.cuboid);
        let builder = std::mem::replace(&mut active.builder, next_builder);
        active.earlier_cell_count += builder.count_cells();
        let mut byte_count = 0;
        if let Some(output) = &mut active.output {
            output.add_class(builder.into_vectors(), self.spill_file.as_ref())?;
            byte_count = output.resident_bytes.min(active.reserved_bytes);
        }
        *self.reserved_bytes.lock() -=
            std::mem::replace(&mut active.reserved_bytes, byte_count) - byte_count;
        Ok(())
    }
}
