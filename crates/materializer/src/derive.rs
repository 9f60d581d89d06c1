//! The derivation of a view from a unit. Every holder computes the same bytes.

use std::{io::ErrorKind, sync::LazyLock};

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_commit::ProverKey;
use tallyhouse_ledger_types::ViewAttestation;
use tallyhouse_primitives::{IntVector, Level};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{PackedVector, StorageError, UnitReader, concatenate_vectors};

use crate::{
    CellLimit, Cells, Cuboid, Grouping, PreparedView, ViewCommitments, ViewData,
    grouping::compact_groups,
    index_sums::sum_index_pages,
    memory::MemoryLimit,
    parts::PartBuilder,
    sorting::{SortedRows, sort_pages},
    vectors::pad_groups,
};

/// The groups of a block are held packed, unpacked and concatenated, and may all remain after a merge.
const MERGE_COPY_COUNT: usize = 6;

/// A block of a segment, with its own data of one view if that is available.
pub type BlockView<'a> = (UnitReader<'a>, Option<ViewData>);

/// The inputs from which `view` of a full `unit` is derived, on the current Rayon pool.
pub struct Derivation<'a> {
    pub key: &'a ProverKey,
    pub unit: &'a UnitReader<'a>,
    pub view: &'a PreparedView,
    /// Those of any version of the table that has the unit.
    pub dictionaries: &'a Dictionaries,
    /// A view whose vectors need more memory fails with [`ErrorKind::OutOfMemory`].
    pub max_vector_bytes: usize,
}

impl Derivation<'_> {
    /// A view that would be larger than the unit has no parts.
    ///
    /// Another holder's untrusted `claims` lower the cost if they are right, and are an error if not.
    pub fn derive_view(&self, claims: Option<ViewCommitments>) -> Result<ViewData, StorageError> {
        let Some(rollup) = self.view.layout.get_rollup() else {
            return self.commit_rows(None, claims);
        };
        match self.group_rows(self.unit, rollup, self.count_max_rows())? {
            Err(CellLimit::Count(_)) => Ok(ViewData::default()),
            groups => self.commit_rows(Some(groups?), claims),
        }
    }

    fn group_rows(
        &self,
        unit: &UnitReader,
        rollup: &Rollup,
        max_cell_count: usize,
    ) -> Result<Cells, StorageError> {
        let grouping = Grouping {
            units: std::slice::from_ref(unit),
            table: &self.view.table_layout,
            max_cell_rows: self.key.geometry().row_capacity(Level::Segment),
            max_bytes: self.max_vector_bytes,
            spill_directory: None,
        };
        grouping.group_single(Cuboid {
            rollup,
            max_cell_count,
        })
    }

    /// Returns the most rows with which the view's pages have no more values than the unit.
    fn count_max_rows(&self) -> usize {
        let value_count = self.unit.info().row_count as usize * self.view.count_table_vectors();
        let page_rows = self.key.geometry().row_capacity(Level::Page);
        value_count / self.view.vectors.len() / page_rows * page_rows
    }

    /// Returns the same as [`Self::derive_view`] for a segment. For a materialized view, it reads only
    /// the rows of those `blocks` that come without their own data.
    pub fn merge_blocks(&self, blocks: &[BlockView<'_>]) -> Result<ViewData, StorageError> {
        let Some(rollup) = self.view.find_mergeable_rollup() else {
            return self.derive_view(None);
        };
        let memory = MemoryLimit::new(self.max_vector_bytes);
        let read_groups = |(block, data): &BlockView<'_>| {
            let groups = match data
                .as_ref()
                .and_then(|data| data.read_groups(self.key.geometry()))
            {
                None => self.group_rows(block, rollup, usize::MAX)??,
                Some(groups) => groups,
            };
            (groups.into_iter())
                .map(|vector| memory.add_vector(vector, MERGE_COPY_COUNT))
                .collect()
        };
        let parts: Vec<Vec<_>> = match blocks.par_iter().map(read_groups).collect() {
            // The segment may have far fewer groups than its blocks together.
            Err(StorageError::Io(error)) if error.kind() == ErrorKind::OutOfMemory => {
                return self.derive_view(None);
            }
            parts => parts?,
        };
        let join_vector = |index: usize| {
            concatenate_vectors(&Vec::from_iter(parts.iter().map(|x| x[index].as_slice())))
        };
        let vectors = Vec::from_iter((0..self.view.vectors.len()).map(join_vector));
        drop(parts);
        let max_count = self.key.geometry().row_capacity(Level::Segment);
        let groups = compact_groups(&vectors, self.view, rollup, max_count);
        drop(vectors);
        self.commit_rows(Some(groups), None)
    }

    /// `groups` has each vector of a materialized view. An index has the unit's rows instead.
    fn commit_rows(
        &self,
        groups: Option<Vec<IntVector>>,
        claims: Option<ViewCommitments>,
    ) -> Result<ViewData, StorageError> {
        let (geometry, view, unit) = (self.key.geometry(), self.view, self.unit);
        let unit_rows = unit.info().row_count;
        let row_count = (groups.as_ref()).map_or(unit_rows as usize, |groups| groups[0].len());
        if row_count > self.count_max_rows() {
            return Ok(ViewData::default());
        }
        let read_source = |vector| match &groups {
            Some(groups) => Ok(groups[view.find_position(vector)].clone()),
            None => unit.read_dense_vector(vector),
        };
        let sorted = SortedRows::from_vectors(view, self.dictionaries, row_count, read_source)?;
        let (separators, mut order) = (sorted.list_separators(geometry), sorted.into_order());
        if groups.is_none() {
            sort_pages(geometry, &mut order);
        }
        let selection = LazyLock::new(|| unit.select_rows(order.clone()));
        let read_vector = |vector: VectorIndex| match &groups {
            Some(groups) => Ok(pad_groups(
                geometry,
                view,
                vector,
                groups[view.find_position(vector)].as_slice(),
                &order,
            )),
            None => Ok(unit.gather_vector(vector, &[&selection])?.remove(0)),
        };
        let unit_rows = groups.is_none().then_some(&order[..]);
        let checked_rows = unit_rows.filter(|_| claims.is_some());
        let sum_pages = |rows| sum_index_pages(geometry, unit, &view.vectors, &[rows]);
        let page_sums = checked_rows.map(sum_pages).transpose()?;
        let builder = PartBuilder {
            page_sum: page_sums.as_ref().map(|(grid, sums)| (grid, &sums[0])),
            ..self.create_builder()
        };
        builder.build_view(separators, &read_vector, unit_rows, claims)
    }

    /// Returns the same as [`Self::derive_view`] from another node's untrusted `copy`, at the cost of
    /// hashing it. Fails unless it has the `attested` root.
    pub fn check_copy(
        &self,
        copy: ViewData,
        attested: ViewAttestation,
    ) -> Result<ViewData, StorageError> {
        let data = match attested.page_count {
            0 => ViewData::default(),
            _ => (self.create_builder()).build_tree(copy.tree.separators().to_vec(), copy.parts),
        };
        let is_attested = self.view.build_attestation(&data.tree) == attested;
        is_attested
            .then_some(data)
            .ok_or(StorageError::WrongCommitments)
    }

    fn create_builder(&self) -> PartBuilder<'_> {
        PartBuilder {
            key: self.key,
            view: self.view,
            seed: self.unit.derive_seed(self.view.layout_digest),
            pack_page: PackedVector::new,
            run_bounds: None,
            page_sum: None,
            max_batch_bytes: self.max_vector_bytes / 2,
        }
    }
}
