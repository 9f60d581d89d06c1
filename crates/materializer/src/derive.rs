//! The derivation of a view from a unit. Every holder computes the same bytes.

use std::sync::LazyLock;

use rayon::prelude::*;
use tallyhouse_commit::ProverKey;
use tallyhouse_ledger::ViewAttestation;
use tallyhouse_primitives::{IntVector, Level};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{PackedVector, StorageError, UnitReader, concatenate_vectors};

use crate::{
    PreparedView, ViewCommitments, ViewData,
    parts::PartBuilder,
    rows::{compact_groups, group_rows, pad_groups},
    sorting::SortedRows,
};

/// A block of a segment, with its own data of one view if that is available.
pub type BlockView<'a> = (UnitReader<'a>, Option<ViewData>);

/// The inputs from which `view` of a full `unit` is derived, on the current Rayon pool.
pub struct Derivation<'a> {
    pub key: &'a ProverKey,
    pub unit: &'a UnitReader<'a>,
    pub view: &'a PreparedView,
    /// Those of any version of the table that has the unit.
    pub dictionaries: &'a Dictionaries,
}

impl Derivation<'_> {
    /// A view that would be larger than the unit has no parts.
    ///
    /// Another holder's untrusted `claims` lower the cost if they are right, and are an error if not.
    pub fn derive_view(&self, claims: Option<ViewCommitments>) -> Result<ViewData, StorageError> {
        let rollup = self.view.layout.get_rollup();
        let groups = rollup.map(|rollup| group_rows(self.unit, &self.view.table_layout, rollup));
        self.commit_rows(groups.transpose()?, claims)
    }

    /// Returns the same as [`Self::derive_view`] for a segment. For a materialized view, it reads only
    /// the rows of those `blocks` that come without their own data.
    pub fn merge_blocks(&self, blocks: &[BlockView<'_>]) -> Result<ViewData, StorageError> {
        let Some(rollup) = self.view.find_mergeable_rollup() else {
            return self.derive_view(None);
        };
        let read_groups = |(block, data): &BlockView<'_>| {
            let groups = (data.as_ref()).and_then(|data| data.read_groups(self.key.geometry()));
            groups.map_or_else(|| group_rows(block, &self.view.table_layout, rollup), Ok)
        };
        let parts: Vec<_> = (blocks.par_iter().map(read_groups)).collect::<Result<_, _>>()?;
        let join_vector = |index: usize| {
            concatenate_vectors(&Vec::from_iter(parts.iter().map(|x| x[index].as_slice())))
        };
        let vectors = Vec::from_iter((0..self.view.vectors.len()).map(join_vector));
        let max_count = self.key.geometry().row_capacity(Level::Segment);
        self.commit_rows(
            Some(compact_groups(&vectors, self.view, rollup, max_count)),
            None,
        )
    }

    /// `groups` has each vector of a materialized view. An index has the unit's rows instead.
    fn commit_rows(
        &self,
        groups: Option<Vec<IntVector>>,
        claims: Option<ViewCommitments>,
    ) -> Result<ViewData, StorageError> {
        let (geometry, view, unit) = (self.key.geometry(), self.view, self.unit);
        let (page_rows, unit_rows) = (geometry.row_capacity(Level::Page), unit.info().row_count);
        let row_count = (groups.as_ref()).map_or(unit_rows as usize, |groups| groups[0].len());
        if row_count.next_multiple_of(page_rows) * view.vectors.len()
            > unit_rows as usize * view.table_layout.vector_count()
        {
            return Ok(ViewData::default());
        }
        let read_source = |vector| match &groups {
            Some(groups) => Ok(groups[view.find_position(vector)].clone()),
            None => unit.read_dense_vector(vector),
        };
        let sorted = SortedRows::from_vectors(view, self.dictionaries, row_count, read_source)?;
        let (separators, mut order) = (sorted.list_separators(geometry), sorted.into_order());
        if groups.is_none() {
            // No query depends on the order within a page, and this one is the shortest to store.
            (order.par_chunks_mut(page_rows)).for_each(<[u32]>::sort_unstable);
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
        (self.create_builder()).build_view(separators, &read_vector, unit_rows, claims)
    }

    /// Returns the same as [`Self::derive_view`] from another node's untrusted `copy`, at the cost of
    /// hashing it. Fails unless it has the `attested` root.
    pub fn check_copy(
        &self,
        copy: ViewData,
        attested: ViewAttestation,
    ) -> Result<ViewData, StorageError> {
        let data = (self.create_builder()).build_tree(copy.tree.separators().to_vec(), copy.parts);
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
        }
    }
}
