//! Proofs of exactly the units that overlap some day ranges, with the commitments of chosen vectors.

use std::collections::BTreeSet;

use crate::CompressedPoint;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;
use tallyhouse_primitives::codec::Extension;
use tallyhouse_schema::{ColumnDays, DayRange, UnitInfo, VectorIndex};

use super::manifest_columns::{Cell, ColumnProof, Shape, ShapeNode};
use crate::{
    Header, ProofError, SegmentInterval, SegmentSet, StateProof, StateReader, TableHead, TableId,
    Unit, UnitId, ViewAttestation,
    state::manifest::{DayBounds, VIEW_COLUMN_COUNT},
};

const WRONG_SHAPE: ProofError =
    ProofError::Malformed("the manifest does not have the shape of the query");

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ManifestQuery {
    pub table: TableId,
    /// Selects the units whose day bounds overlap it. `None` selects all, those without days too.
    pub days: Option<DayRange>,
    /// Deselects each unit whose bounds on one of these columns are known and lie outside its range.
    pub column_days: ColumnDays,
    pub vectors: BTreeSet<VectorIndex>,
    pub includes_views: bool,
    /// Deselects the segments that generations stand in for. Prover and verifier each derive it.
    #[serde(skip)]
    pub merged_segments: SegmentSet,
}

/// A unit restricted to the columns of a [`ManifestQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestUnit {
    /// As [`Unit::number`].
    #[serde(with = "Extension::<4>")]
    pub number: Option<u32>,
    pub id: UnitId,
    pub info: UnitInfo,
    /// As [`Unit::column_days`].
    pub column_days: ColumnDays,
    /// One for each of the query's vectors, in ascending order of vector index. A sparse proof may
    /// leave it empty.
    pub commitments: Vec<CompressedPoint>,
    /// Empty unless the query includes views. May name views that were dropped since.
    pub views: Vec<ViewAttestation>,
}

/// The verified result of a [`ManifestQuery`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Manifest {
    pub head: TableHead,
    /// Sorted by id: by lane, then by row.
    pub units: Vec<ManifestUnit>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestProof {
    head: StateProof,
    /// The tree of units in post-order.
    nodes: Vec<ShapeNode>,
    /// One for each column of the table, unless it has no units.
    columns: Vec<ColumnProof>,
}

impl ManifestQuery {
    /// Selects every unit of `table`, without commitments or attestations.
    pub fn new(table: TableId) -> Self {
        Self {
            table,
            days: None,
            column_days: ColumnDays::default(),
            vectors: BTreeSet::new(),
            includes_views: false,
            merged_segments: SegmentSet::default(),
        }
    }

    fn selects_days(&self, days: DayRange) -> bool {
        self.days.is_none_or(|own_days| own_days.overlaps(days))
    }

    pub fn selects_bounds(&self, bounds: &DayBounds) -> bool {
        self.selects_days(bounds.days) && bounds.column_days.overlaps(&self.column_days)
    }

    /// Returns whether generations stand in for all units of a subtree with these `numbers`.
    pub fn is_merged(&self, numbers: Option<SegmentInterval>) -> bool {
        numbers.is_some_and(|numbers| self.merged_segments.contains(numbers))
    }

    pub fn selects_column(&self, vector_count: VectorIndex, column: usize) -> bool {
        match column.checked_sub(vector_count.into()) {
            None => self.vectors.contains(&(column as VectorIndex)),
            Some(view_column) => self.includes_views && view_column < VIEW_COLUMN_COUNT,
        }
    }

    /// Returns `unit` as the verifier of this query's proof sees it.
    pub fn project_unit(&self, unit: &Unit) -> ManifestUnit {
        let commitments = self
            .vectors
            .iter()
            .filter_map(|vector| unit.commitments.get(usize::from(*vector)));
        ManifestUnit {
            id: unit.id,
            number: unit.number,
            info: unit.info(),
            column_days: unit.column_days.clone(),
            commitments: commitments.copied().collect(),
            views: if self.includes_views {
                unit.views.clone()
            } else {
                Vec::new()
            },
        }
    }
}

impl ManifestProof {
    pub fn from_parts(head: StateProof, nodes: Vec<ShapeNode>, columns: Vec<ColumnProof>) -> Self {
        Self {
            head,
            nodes,
            columns,
        }
    }

    /// Moves the proof to another header at which the table has the same head. `head` must prove
    /// the table's head at that header.
    pub fn replace_head(&mut self, head: StateProof) {
        self.head = head;
    }

    /// Returns the units that `query` selects in the state of `header`. The prover may add units
    /// that only [`ManifestQuery::column_days`] deselects.
    ///
    /// # Soundness
    ///
    /// The caller has verified `header`, and derives `query` itself.
    pub fn verify(&self, header: &Header, query: &ManifestQuery) -> Result<Manifest, ProofError> {
        let (manifest, cell_count) = self.verify_cells(header, query)?;
        let view_column_count = usize::from(query.includes_views) * VIEW_COLUMN_COUNT;
        match cell_count == manifest.units.len() * (query.vectors.len() + view_column_count) {
            true => Ok(manifest),
            false => Err(WRONG_SHAPE),
        }
    }

    /// As [`Self::verify`], but a unit may lack all of its commitments and any of its attestations.
    pub fn verify_sparse(
        &self,
        header: &Header,
        query: &ManifestQuery,
    ) -> Result<Manifest, ProofError> {
        Ok(self.verify_cells(header, query)?.0)
    }

    /// Also returns the number of opened cells.
    fn verify_cells(
        &self,
        header: &Header,
        query: &ManifestQuery,
    ) -> Result<(Manifest, usize), ProofError> {
        let head = self
            .head
            .verify(header, |state| state.get_table_head(query.table).cloned())?;
        let head = head.ok_or(ProofError::UnknownTable(query.table))?;
        if query
            .vectors
            .last()
            .is_some_and(|x| *x >= head.vector_count)
        {
            return Err(ProofError::Malformed(
                "the query names a vector that the table does not have",
            ));
        }
        let mut units = Vec::new();
        for node in &self.nodes {
            let is_merged = query.is_merged(node.get_numbers());
            match node {
                ShapeNode::Unit(unit) if is_merged || !query.selects_days(unit.info.days) => {
                    return Err(WRONG_SHAPE);
                }
                ShapeNode::Pruned(bounds, _) | ShapeNode::Numbered(bounds, ..)
                    if !is_merged && query.selects_bounds(bounds) =>
                {
                    return Err(ProofError::Incomplete);
                }
                ShapeNode::Unit(unit) => units.push(ManifestUnit {
                    id: unit.id,
                    number: unit.number,
                    info: unit.info,
                    column_days: unit.column_days.clone(),
                    commitments: Vec::new(),
                    views: Vec::new(),
                }),
                ShapeNode::Pruned(..) | ShapeNode::Numbered(..) | ShapeNode::Branch => {}
            }
        }

        let (mut actual, mut cell_count) = (Digest::default(), 0);
        if !self.nodes.is_empty() || !self.columns.is_empty() {
            let (shape, mut root) = Shape::parse(&self.nodes).ok_or(WRONG_SHAPE)?;
            for (column, proof) in self.columns.iter().enumerate() {
                let is_selected = query.selects_column(head.vector_count, column);
                let accept_cell = |unit_index: usize, cell: &Cell| {
                    let unit = units.get_mut(unit_index).filter(|_| is_selected)?;
                    match cell {
                        Cell::Commitment(point) => unit.commitments.push(*point),
                        Cell::Views(views) => unit.views.extend(views),
                    }
                    cell_count += 1;
                    Some(())
                };
                let digest = proof.compute_root(&shape, accept_cell);
                root.columns.push(digest.ok_or(WRONG_SHAPE)?);
            }
            actual = root.compute_root();
        }
        if actual != head.manifest_root {
            return Err(ProofError::WrongRoot {
                expected: head.manifest_root,
                actual,
            });
        }
        for unit in &mut units {
            if ![0, query.vectors.len()].contains(&unit.commitments.len()) {
                return Err(WRONG_SHAPE);
            }
            unit.views.sort_unstable_by_key(|x| x.view);
        }
        units.sort_unstable_by_key(|unit| unit.id);
        Ok((Manifest { head, units }, cell_count))
    }
}
