//! Proofs of exactly the units that overlap a day range, with the commitments of chosen vectors.

use std::{collections::BTreeSet, sync::Arc};

use crate::CompressedPoint;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_schema::{ColumnDays, DayRange, UnitInfo, VectorIndex};

use super::manifest_columns::{Cell, ColumnProof, Shape, ShapeNode};
use crate::{
    Header, ProofError, Rejection, State, StateProof, StateQuery, StateReader, TableHead, TableId,
    Unit, UnitId, ViewAttestation, ViewId,
    state::{
        manifest::{
            ManifestLeaf, ManifestSummary, VIEW_COLUMN_COUNT, get_view_column, list_column_views,
        },
        trie::{Content, Node},
    },
};

const WRONG_SHAPE: ProofError =
    ProofError::Malformed("the manifest does not have the shape of the query");

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ManifestQuery {
    pub table: TableId,
    /// Selects the units whose day bounds overlap it. `None` selects all, those without days too.
    pub days: Option<DayRange>,
    pub vectors: BTreeSet<VectorIndex>,
    pub includes_views: bool,
}

/// A unit restricted to the columns of a [`ManifestQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestUnit {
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

/// A unit with the nodes that hold its rows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredUnit<'a> {
    pub unit: &'a Arc<Unit>,
    pub holders: &'a [NodeId],
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestProof {
    head: StateProof,
    /// The tree of units in post-order.
    nodes: Vec<ShapeNode>,
    /// One for each column of the table, unless it has no units.
    columns: Vec<ColumnProof>,
}

enum Visit<'a> {
    Unit(&'a Arc<Unit>),
    Pruned,
    Branch,
}

fn is_selected(query_days: Option<DayRange>, days: DayRange) -> bool {
    query_days.is_none_or(|query_days| query_days.overlaps(days))
}

/// Visits in post-order the part of the tree that overlaps `days`.
fn visit_subtree<'a>(
    node: &'a Node<ManifestLeaf>,
    days: Option<DayRange>,
    visit: &mut impl FnMut(Visit<'a>, &'a ManifestSummary),
) {
    match &node.content {
        _ if !is_selected(days, node.summarize().bounds.days) => {
            visit(Visit::Pruned, node.summarize())
        }
        Content::Leaf(leaf) => visit(Visit::Unit(&leaf.unit), node.summarize()),
        Content::Branch { children, .. } => {
            children
                .iter()
                .for_each(|child| visit_subtree(child, days, visit));
            visit(Visit::Branch, node.summarize());
        }
    }
}

impl ManifestQuery {
    fn selects_column(&self, vector_count: VectorIndex, column: usize) -> bool {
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

impl State {
    /// Returns the units that a manifest proof for `days` contains, in the same order.
    pub fn list_units(
        &self,
        table: TableId,
        days: Option<DayRange>,
    ) -> Result<Vec<StoredUnit<'_>>, Rejection> {
        let mut units = Vec::new();
        if let Some(root) = self.get_content(table)?.manifest.root() {
            visit_subtree(root, days, &mut |visit, _| {
                if let Visit::Unit(unit) = visit {
                    let holders =
                        self.get_holders(unit.id.get_segment(self.genesis.geometry(), table));
                    units.push(StoredUnit {
                        unit,
                        holders: holders.map_or(&[], |holders| &holders.nodes),
                    });
                }
            });
        }
        units.sort_unstable_by_key(|stored| stored.unit.id);
        Ok(units)
    }

    pub fn prove_manifest(&self, query: &ManifestQuery) -> Result<ManifestProof, Rejection> {
        self.prove_cells(query, |_, _| true)
    }

    /// As [`Self::prove_manifest`], with only what an answer reads: the attestation of the view
    /// that `find_view` returns for a unit, or else the unit's commitments.
    pub fn prove_sparse_manifest(
        &self,
        query: &ManifestQuery,
        find_view: impl Fn(UnitId) -> Option<ViewId>,
    ) -> Result<ManifestProof, Rejection> {
        self.prove_cells(query, |unit, column| {
            find_view(unit).map(get_view_column) == column
        })
    }

    /// `is_opened` receives the index of a view column, or `None` for the commitments.
    fn prove_cells(
        &self,
        query: &ManifestQuery,
        is_opened: impl Fn(UnitId, Option<usize>) -> bool,
    ) -> Result<ManifestProof, Rejection> {
        let content = self.get_content(query.table)?;
        let vector_count = content.vector_count;
        if let Some(last) = query.vectors.last().filter(|last| **last >= vector_count) {
            return Err(Rejection::InvalidInput(format!(
                "the query names vector {last}, expected less than {vector_count}"
            )));
        }
        let mut proof = ManifestProof {
            head: self.prove(&[StateQuery::TableHead(query.table)])?,
            nodes: Vec::new(),
            columns: Vec::new(),
        };
        let Some(root) = content.manifest.root() else {
            return Ok(proof);
        };
        let mut visits = Vec::new();
        visit_subtree(root, query.days, &mut |visit, summary| {
            proof.nodes.push(match visit {
                Visit::Unit(unit) => ShapeNode::Unit(unit.as_ref().into()),
                Visit::Pruned => ShapeNode::Pruned(summary.bounds.clone(), summary.description),
                Visit::Branch => ShapeNode::Branch,
            });
            visits.push((visit, summary));
        });
        for (column, root_digest) in root.summarize().columns.iter().enumerate() {
            let view_column = column.checked_sub(vector_count.into());
            let open_cell = |unit: &Unit| match view_column {
                _ if !is_opened(unit.id, view_column) => None,
                None => unit.commitments.get(column).copied().map(Cell::Commitment),
                Some(index) => Some(Cell::Views(list_column_views(unit, index))),
            };
            let nodes = visits.iter().map(|(visit, summary)| {
                let cell = match visit {
                    Visit::Unit(unit) => open_cell(unit),
                    _ => None,
                };
                (
                    summary.columns.get(column).copied().unwrap_or_default(),
                    cell,
                )
            });
            proof
                .columns
                .push(match query.selects_column(vector_count, column) {
                    true => ColumnProof::build(&proof.nodes, nodes),
                    false => ColumnProof::from_digest(*root_digest),
                });
        }
        Ok(proof)
    }
}

impl ManifestProof {
    /// Moves the proof to another header at which the table has the same head. `head` must prove
    /// the table's head at that header.
    pub fn replace_head(&mut self, head: StateProof) {
        self.head = head;
    }

    /// Returns exactly the units that `query` selects in the state of `header`.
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
            match node {
                ShapeNode::Unit(unit) if !is_selected(query.days, unit.info.days) => {
                    return Err(WRONG_SHAPE);
                }
                ShapeNode::Pruned(bounds, _) if is_selected(query.days, bounds.days) => {
                    return Err(ProofError::Incomplete);
                }
                ShapeNode::Unit(unit) => units.push(ManifestUnit {
                    id: unit.id,
                    info: unit.info,
                    column_days: unit.column_days.clone(),
                    commitments: Vec::new(),
                    views: Vec::new(),
                }),
                ShapeNode::Pruned(..) | ShapeNode::Branch => {}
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
