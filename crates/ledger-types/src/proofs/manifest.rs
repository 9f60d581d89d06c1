//! Proofs of exactly the units that overlap some day ranges, with the commitments of chosen vectors.

use std::collections::BTreeSet;

use crate::CompressedPoint;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;
use tallyhouse_primitives::codec::Extension;
use tallyhouse_schema::{ColumnDays, DayRange, UnitInfo, VectorIndex};

use super::manifest_columns::{Cell, ColumnProof, Opening, Shape, ShapeNode};
use crate::{
    Header, ProofError, SegmentInterval, SegmentSet, StateProof, StateReader, TableHead, TableId,
    Unit, UnitId, ViewAttestation,
    state::manifest::{DayBounds, ManifestColumn, VIEW_COLUMN_COUNT, group_columns},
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
    /// Deselects the segments that generations stand in for, or that a sample does not need. Prover
    /// and verifier each derive it.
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
    /// [`Unit::get_commitment`] for each of the query's vectors, in ascending order. A sparse proof
    /// may leave it empty.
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
    /// One for each tree of [`group_columns`], unless the table has no units.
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

    pub fn selects_column(&self, column: ManifestColumn) -> bool {
        match column {
            ManifestColumn::Vector(vector) => self.vectors.contains(&vector),
            ManifestColumn::Views(_) => self.includes_views,
            ManifestColumn::Content => false,
        }
    }

    /// Returns `unit` as the verifier of this query's proof sees it.
    pub fn project_unit(&self, unit: &Unit) -> ManifestUnit {
        let commitments = self.vectors.iter().map(|x| unit.get_commitment(*x));
        ManifestUnit {
            id: unit.id,
            number: unit.number,
            info: unit.info(),
            column_days: unit.column_days.clone(),
            commitments: commitments.collect(),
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

        let (actual, openings) = self.compute_root(&head).ok_or(WRONG_SHAPE)?;
        if actual != head.manifest_root {
            return Err(ProofError::WrongRoot {
                expected: head.manifest_root,
                actual,
            });
        }
        let cell_count = fill_units(&mut units, query, openings).ok_or(WRONG_SHAPE)?;
        units.sort_unstable_by_key(|unit| unit.id);
        Ok((Manifest { head, units }, cell_count))
    }

    /// Also returns what the proof opens, in ascending order of columns.
    fn compute_root(&self, head: &TableHead) -> Option<(Digest, Vec<Opening<'_>>)> {
        let (mut roots, mut openings) = (Vec::new(), Vec::new());
        if self.nodes.is_empty() && self.columns.is_empty() {
            return Some((Digest::default(), openings));
        }
        let (shape, summary) = Shape::parse(&self.nodes)?;
        let columns = Vec::from_iter(ManifestColumn::iter_columns(head.vector_count));
        let trees = group_columns(&columns, head.get_rules());
        if trees.len() != self.columns.len() {
            return None;
        }
        for (proof, columns) in self.columns.iter().zip(trees) {
            let (root, tree_openings) = proof.compute_root(&shape, columns)?;
            roots.push(root);
            openings.extend(tree_openings);
        }
        Some((summary.compute_root(&roots), openings))
    }
}

/// Adds the verified `openings` to `units`, and returns the number of cells. Fails if `query` does not
/// select one, or if a unit has a commitment but not all that `query` selects.
fn fill_units(
    units: &mut [ManifestUnit],
    query: &ManifestQuery,
    openings: Vec<Opening>,
) -> Option<usize> {
    let mut cell_count = 0;
    for opening in openings {
        match (query.selects_column(opening.column), opening.cell) {
            (true, _) => cell_count += opening.unit_indexes.len(),
            (false, None) => continue,
            (false, Some(_)) => return None,
        }
        for unit in units.get_mut(opening.unit_indexes)? {
            match opening.cell {
                Some(Cell::Commitment(point)) => unit.commitments.push(*point),
                Some(Cell::Views(views)) => unit.views.extend(views),
                None => unit.commitments.push(CompressedPoint::IDENTITY),
            }
        }
    }
    for unit in units {
        if unit.commitments.len() != query.vectors.len() {
            // A unit that is not opened still shows which vectors it lacks.
            unit.commitments.retain(|x| *x != CompressedPoint::IDENTITY);
            unit.commitments.is_empty().then_some(())?;
        }
        unit.views.sort_unstable_by_key(|x| x.view);
    }
    Some(cell_count)
}
