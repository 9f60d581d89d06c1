//! Reads of a unit's vectors, hints, long texts and writers.
//!
//! A page or block with `n` vectors has these sections:
//!
//! | Index | Content |
//! |---|---|
//! | `2v` | The packed values of vector `v` |
//! | `2v + 1` | Its [`VectorHints`] |
//! | `2n` | The [`WriterRun`]s |
//! | `2n + 1` | The long texts that are not in a child object |
//! | `2n + 2`, `2n + 3` | In a mutable table, the roots and the labels of its pages |
//!
//! A later vector belongs to a column that was added since. It is 0, as is its blinder.

pub(crate) mod gather;

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyhouse_commit::{UnblindedCommitment, UnitHint, derive_blinder};
use tallyhouse_primitives::{Digest, I256, Identity, IntSlice, IntVector, Level, codec};
use tallyhouse_schema::{UnitInfo, VectorIndex};

use crate::{
    Object, StorageError, Store, StoredVector, concatenate_vectors, object::Kind, packing::Packing,
};

/// Consecutive rows from one writer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterRun {
    pub writer: Identity,
    pub row_count: u32,
}

/// The unblinded commitments to one vector of a page or block.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct VectorHints {
    /// One for each page of the unit.
    pub pages: Vec<UnblindedCommitment>,
    /// For a block, its own commitment and its term of the segment's commitment.
    pub block: Option<[UnblindedCommitment; 2]>,
}

/// One vector of a unit. It stays valid if the unit is deleted.
#[derive(Debug, Clone)]
pub struct UnitVector {
    parts: Vec<(usize, StoredVector)>,
}

/// A unit that the store holds.
pub struct UnitReader<'a> {
    store: &'a Store,
    root: Arc<Object>,
    info: UnitInfo,
    /// The blocks of a segment, or else the root itself.
    parts: Vec<Arc<Object>>,
}

impl From<IntVector> for UnitVector {
    fn from(values: IntVector) -> Self {
        Self {
            parts: vec![(0, values.into())],
        }
    }
}

impl UnitVector {
    /// Returns `(first row within the unit, values)` in row order: one run for a page or block,
    /// and one per block for a segment. Runs that are all zero are omitted.
    pub fn iter_runs(&self) -> impl Iterator<Item = (usize, IntSlice<'_>)> {
        self.parts
            .iter()
            .map(|(row, values)| (*row, values.as_slice()))
    }
}

impl Store {
    /// Opens the unit whose `content` digest a finalized state names. Replaced units, such as
    /// earlier lengths of a partial page, remain readable for over a minute.
    pub fn open_unit(&self, content: Digest) -> Result<UnitReader<'_>, StorageError> {
        let root = self.get_object(content)?;
        let (info, parts) = match &root.metadata.kind {
            Kind::Rows { info, .. } => (*info, vec![root.clone()]),
            Kind::Segment { info } => {
                let blocks = root.metadata.children.iter();
                (
                    *info,
                    blocks
                        .map(|block| self.get_object(*block))
                        .collect::<Result<_, _>>()?,
                )
            }
            Kind::Texts => return Err(root.report_absent("rows")),
        };
        Ok(UnitReader {
            store: self,
            root,
            info,
            parts,
        })
    }

    /// Opens full `segments` as one sequence of rows, for [`UnitReader::gather_vector`]. Its seed is that
    /// of the first.
    ///
    /// # Panics
    ///
    /// If `segments` is empty.
    pub fn open_run(&self, segments: &[Digest]) -> Result<UnitReader<'_>, StorageError> {
        let mut run = self.open_unit(segments[0])?;
        for content in &segments[1..] {
            let segment = self.open_unit(*content)?;
            run.info.row_count += segment.info.row_count;
            run.info.days = run.info.days.union(segment.info.days);
            run.parts.extend(segment.parts);
        }
        Ok(run)
    }
}

impl UnitReader<'_> {
    pub fn info(&self) -> UnitInfo {
        self.info
    }

    /// Returns a reader of each block of a segment or run, or else one of the whole unit.
    pub fn list_blocks(&self) -> Result<Vec<Self>, StorageError> {
        let open_block = |block: &Arc<Object>| {
            Ok(Self {
                store: self.store,
                root: block.clone(),
                info: block.get_info()?,
                parts: vec![block.clone()],
            })
        };
        self.parts.iter().map(open_block).collect()
    }

    fn has_vector(&self, vector: VectorIndex) -> bool {
        let count_vectors = |part: &Arc<Object>| Some(part.get_rows().ok()?.1.len());
        (self.parts.first().and_then(count_vectors)).is_none_or(|count| usize::from(vector) < count)
    }

    /// Returns the values of `vector`, in place if they are stored as an array.
    pub fn read_vector(&self, vector: VectorIndex) -> Result<UnitVector, StorageError> {
        let mut parts = Vec::with_capacity(self.parts.len());
        let mut first_row = 0;
        for part in &self.parts {
            if self.has_vector(vector) && !part.get_packing(vector)?.is_zero() {
                parts.push((
                    first_row,
                    self.store.record_corruption(part.read_values(vector))?,
                ));
            }
            first_row += part.get_info()?.row_count as usize;
        }
        Ok(UnitVector { parts })
    }

    /// Returns the least and the greatest value of `vector`, without reading the values.
    pub fn get_bounds(&self, vector: VectorIndex) -> Result<(I256, I256), StorageError> {
        let (mut min, mut max) = (I256::MAX, I256::MIN);
        for part in &self.parts {
            let packing = match self.has_vector(vector) {
                true => part.get_packing(vector)?,
                false => &Packing::ZERO,
            };
            (min, max) = (min.min(packing.min), max.max(packing.max));
        }
        Ok((min, max))
    }

    /// Returns all values of `vector` as one array.
    pub fn read_dense_vector(&self, vector: VectorIndex) -> Result<IntVector, StorageError> {
        if !self.has_vector(vector) {
            return Ok(IntVector::U8(vec![0; self.info.row_count as usize]));
        }
        let parts = self.parts.iter().map(|part| part.read_values(vector));
        let parts: Vec<_> = self.store.record_corruption(parts.collect())?;
        let parts = Vec::from_iter(parts.iter().map(StoredVector::as_slice));
        let values = concatenate_vectors(&parts);
        self.check_readable().map(|()| values)
    }

    /// Fails if a read error has replaced values of the unit with zeros since it was opened.
    pub fn check_readable(&self) -> Result<(), StorageError> {
        let result = self.parts.iter().try_for_each(|part| part.check_readable());
        self.store.record_corruption(result)
    }

    /// Returns a secret seed that all holders of the unit share, and that is unique to `label`.
    pub fn derive_seed(&self, label: Digest) -> [u8; 32] {
        Digest::hash_value(
            "tallyhouse/derived-seed/v1",
            &(self.root.metadata.seed, label),
        )
        .0
    }

    /// Returns what opens the unit's commitment to `vector`.
    pub fn read_hint(&self, vector: VectorIndex) -> Result<UnitHint, StorageError> {
        if !self.has_vector(vector) {
            let page_count = self
                .store
                .record_corruption(self.parts[0].read_hints(0))?
                .pages
                .len();
            return Ok(UnitHint::for_identity(self.info.level, page_count));
        }
        let blinder = derive_blinder(&self.root.metadata.seed, &vector);
        if self.info.level == Level::Page {
            return Ok(UnitHint::for_page(blinder));
        }
        let (mut pages, mut blocks) = (Vec::new(), Vec::new());
        for part in &self.parts {
            let hints = self.store.record_corruption(part.read_hints(vector))?;
            pages.extend(hints.pages);
            blocks.extend(hints.block.map(|[block, _]| block));
        }
        Ok(match self.info.level {
            Level::Segment => UnitHint::for_segment(blinder, blocks, pages),
            _ => UnitHint::for_block(blinder, pages),
        })
    }

    /// Calls `visit` with every string that the unit's vectors hold only as a digest, possibly
    /// more than once. `tallyhouse_schema::encode_text` returns a string's digest.
    pub fn visit_long_texts(&self, mut visit: impl FnMut(String)) -> Result<(), StorageError> {
        for part in &self.parts {
            let texts = self.store.record_corruption(part.read_texts())?;
            texts.into_iter().for_each(&mut visit);
            for child in &part.metadata.children {
                let texts = self.store.get_object(*child)?.read_texts();
                self.store
                    .record_corruption(texts)?
                    .into_iter()
                    .for_each(&mut visit);
            }
        }
        Ok(())
    }

    /// Returns the writer of every row, in row order.
    pub fn read_writers(&self) -> Result<Vec<WriterRun>, StorageError> {
        let mut runs = Vec::new();
        for part in &self.parts {
            runs.extend(self.store.record_corruption(part.read_writers())?);
        }
        Ok(runs)
    }
}

impl Object {
    pub(crate) fn get_rows(&self) -> Result<(UnitInfo, &[Packing]), StorageError> {
        match &self.metadata.kind {
            Kind::Rows { info, packings } => Ok((*info, packings)),
            _ => Err(self.report_absent("rows")),
        }
    }

    pub(crate) fn get_info(&self) -> Result<UnitInfo, StorageError> {
        Ok(self.get_rows()?.0)
    }

    fn get_packing(&self, vector: VectorIndex) -> Result<&Packing, StorageError> {
        let packing = self.get_rows()?.1.get(usize::from(vector));
        packing.ok_or_else(|| self.report_absent(format!("vector {vector}")))
    }

    pub(crate) fn decode_section<T: DeserializeOwned>(
        &self,
        index: usize,
    ) -> Result<T, StorageError> {
        codec::decode(&self.read_section(index)?).map_err(|error| self.report_corrupt(error))
    }

    pub(crate) fn read_values(&self, vector: VectorIndex) -> Result<StoredVector, StorageError> {
        let packing = self.get_packing(vector)?;
        let bytes = self.read_section(2 * usize::from(vector))?;
        (packing.unpack(bytes, self.get_info()?.row_count as usize))
            .ok_or_else(|| self.report_corrupt(format!("vector {vector} has the wrong length")))
    }

    pub(crate) fn read_hints(&self, vector: VectorIndex) -> Result<VectorHints, StorageError> {
        self.get_packing(vector)?;
        self.decode_section(2 * usize::from(vector) + 1)
    }

    pub(crate) fn read_writers(&self) -> Result<Vec<WriterRun>, StorageError> {
        self.decode_section(2 * self.get_rows()?.1.len())
    }

    pub(crate) fn read_texts(&self) -> Result<BTreeSet<String>, StorageError> {
        match self.metadata.kind {
            Kind::Texts => self.decode_section(0),
            _ => self.decode_section(2 * self.get_rows()?.1.len() + 1),
        }
    }
}
