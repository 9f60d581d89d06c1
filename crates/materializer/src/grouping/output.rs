//! The cells of complete classes, until their pass ends.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::{IntVector, codec};
use tallyhouse_storage::{PackedVector, StoredVector, check_free_space, concatenate_vectors};

use crate::{
    memory::count_vector_bytes,
    vectors::{select_rows, sort_by_keys},
};

/// A file without a name, so it disappears with the process. It is as secret as the rows.
pub(super) struct SpillFile<'a> {
    directory: &'a Path,
    file: File,
    byte_count: Mutex<u64>,
}

enum ClassCells {
    Resident(Vec<StoredVector>),
    Spilled {
        bytes: Range<u64>,
        cell_count: usize,
    },
}

/// The cells of one cuboid.
#[derive(Default)]
pub(super) struct CellOutput {
    classes: Vec<ClassCells>,
    /// The size of their vectors, and of those that are in memory.
    pub byte_count: usize,
    pub resident_bytes: usize,
}

impl<'a> SpillFile<'a> {
    pub fn create(directory: &'a Path) -> io::Result<Self> {
        Ok(Self {
            directory,
            file: tempfile::tempfile_in(directory)?,
            byte_count: Mutex::new(0),
        })
    }

    fn write_vectors(&self, vectors: &[IntVector]) -> io::Result<Range<u64>> {
        let packed = vectors
            .iter()
            .map(|x| PackedVector::with_least_bits(x.as_slice()));
        let bytes = codec::encode(&Vec::from_iter(packed));
        check_free_space(self.directory, bytes.len())?;
        let mut byte_count = self.byte_count.lock();
        (&self.file).write_all(&bytes)?;
        *byte_count += bytes.len() as u64;
        Ok(*byte_count - bytes.len() as u64..*byte_count)
    }

    fn read_vectors(&self, range: Range<u64>, row_count: usize) -> io::Result<Vec<StoredVector>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start)?;
        let packed: Vec<PackedVector> = codec::decode(&bytes).map_err(io::Error::other)?;
        let vectors: Option<_> = packed.iter().map(|x| x.unpack(row_count)).collect();
        vectors.ok_or_else(|| io::Error::other("a temporary file of cells is damaged"))
    }
}

impl CellOutput {
    pub fn add_class(
        &mut self,
        vectors: Vec<IntVector>,
        file: Option<&SpillFile>,
    ) -> io::Result<()> {
        let byte_count: usize = vectors.iter().map(count_vector_bytes).sum();
        self.byte_count += byte_count;
        self.classes.push(match file {
            Some(file) => ClassCells::Spilled {
                bytes: file.write_vectors(&vectors)?,
                cell_count: vectors[0].len(),
            },
            None => {
                self.resident_bytes += byte_count;
                ClassCells::Resident(vectors.into_iter().map(Into::into).collect())
            }
        });
        Ok(())
    }

    /// Returns the vectors of all classes in the order of the keys of `rollup`. `file` is that of
    /// [`Self::add_class`].
    pub fn into_vectors(
        self,
        rollup: &Rollup,
        file: Option<&SpillFile>,
    ) -> io::Result<Vec<IntVector>> {
        let mut vector_parts = Vec::<Vec<_>>::new();
        for class in self.classes {
            let parts = match class {
                ClassCells::Resident(vectors) => vectors,
                ClassCells::Spilled { bytes, cell_count } => {
                    (file.expect("the cells are in the file")).read_vectors(bytes, cell_count)?
                }
            };
            vector_parts.resize(parts.len(), Vec::new());
            (vector_parts.iter_mut().zip(parts)).for_each(|(all, part)| all.push(part));
        }
        let join_parts = |parts: Vec<StoredVector>| {
            concatenate_vectors(&Vec::from_iter(parts.iter().map(StoredVector::as_slice)))
        };
        let vectors = Vec::from_par_iter(vector_parts.into_par_iter().map(join_parts));
        let keys = &vectors[..rollup.key_vectors.len() + rollup.computed.buckets.len()];
        let keys = Vec::from_iter(keys.iter().map(IntVector::as_slice));
        let order = sort_by_keys(&keys, vectors[0].len());
        let sort_vector = |values: IntVector| select_rows(values.as_slice(), &order, order.len());
        Ok(vectors.into_par_iter().map(sort_vector).collect())
    }
}
