//! The grouping of rows into the *cells* of materialized and automatic views, which are *cuboids* here.
//!
//! Cuboids that share keys take one `pass` over the rows, which it reads in the order of a hash of those keys
//! (`classes`). It decodes each chunk of rows once, into the keys and terms that any cuboid reads (`terms`). Each
//! cuboid then assigns those rows to its `cells` (`assignment`), and adds them to its `accumulators`.
//! `journal/cuboid-derivation.md` has the measurements.

mod accumulators;
mod assignment;
mod cells;
mod classes;
mod extreme;
mod output;
mod pass;
mod sets;
mod terms;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
};

use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::IntVector;
use tallyhouse_schema::Layout;
use tallyhouse_storage::{StorageError, UnitReader};

use self::{
    cells::CompiledCuboid,
    pass::{Pass, SEGMENT_CLASS_BITS},
    terms::TermProgram,
};
use crate::memory::describe_memory_limit;
pub(crate) use extreme::{Extreme, KeyedRows};
pub(crate) use sets::compact_groups;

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
    /// For all cuboids together, besides a byte for each row. Those that do not fit take further passes over the rows.
    pub max_bytes: usize,
    /// If it is set, complete cells wait in a temporary file there, so that a pass can have many more cuboids.
    pub spill_directory: Option<&'a Path>,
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
        let mut program = TermProgram::new(self.table);
        let compiled = cuboids
            .iter()
            .map(|x| CompiledCuboid::new(*x, self.units, &mut program));
        let cuboids = compiled.collect::<Result<Vec<_>, _>>()?;
        let mut results = Vec::from_iter(cuboids.iter().map(|_| None));
        while results.iter().any(Option::is_none) {
            let unfinished = cuboids
                .iter()
                .enumerate()
                .filter(|x| results[x.0].is_none());
            let (members, shared_keys) = self.choose_pass(unfinished.collect());
            let pass = Pass::new(self, &program)?;
            for (index, result) in pass.group_rows(&members, &shared_keys, &finish)? {
                results[index] = Some(result);
            }
        }
        Ok(results.into_iter().flatten().collect())
    }

    pub fn group_single(&self, cuboid: Cuboid) -> Result<Cells, StorageError> {
        Ok(self.group_rows(&[cuboid], |_, cells| cells)?.remove(0))
    }

    /// Returns some of `cuboids`, and the keys by which their rows are divided into classes.
    ///
    /// Cuboids whose cells fit the cache anyway need no such keys. For the others, it picks the keys that most
    /// of them have, until those have enough bits.
    fn choose_pass<'c>(
        &self,
        cuboids: Vec<(usize, &'c CompiledCuboid<'c>)>,
    ) -> (Vec<(usize, &'c CompiledCuboid<'c>)>, Vec<usize>) {
        let max_small_bits = self
            .max_cell_rows
            .ilog2()
            .saturating_sub(SEGMENT_CLASS_BITS);
        let (small, mut large): (Vec<_>, Vec<_>) =
            (cuboids.into_iter()).partition(|(_, x)| x.count_key_bits() <= max_small_bits);
        if !small.is_empty() {
            return (small, Vec::new());
        }
        let (mut chosen_keys, mut missing_bits) = (Vec::new(), SEGMENT_CLASS_BITS);
        while missing_bits > 0 {
            let keys = large.iter().flat_map(|(_, cuboid)| &cuboid.keys);
            let keys =
                keys.filter(|(key, scale)| scale.bit_count > 0 && !chosen_keys.contains(key));
            let mut scores = BTreeMap::<_, u32>::new();
            for (key, scale) in keys {
                *scores.entry((*key, scale.bit_count)).or_default() +=
                    scale.bit_count.min(missing_bits);
            }
            let Some(((key, bit_count), _)) = scores.into_iter().max_by_key(|x| x.1) else {
                break;
            };
            large.retain(|(_, cuboid)| cuboid.has_key(key));
            chosen_keys.push(key);
            missing_bits = missing_bits.saturating_sub(bit_count);
        }
        let keys = large[0].1.keys.iter().map(|(key, _)| *key);
        let shared_keys =
            BTreeSet::from_iter(keys.filter(|key| large.iter().all(|x| x.1.has_key(*key))));
        (large, shared_keys.into_iter().collect())
    }
}
