//! The selection of a table's units, and its proof.

use std::sync::Arc;

use tallyhouse_primitives::NodeId;
use tallyhouse_schema::DayRange;

use crate::{
    ManifestProof, ManifestQuery, Rejection, SegmentInterval, State, StateQuery, TableId, Unit,
    UnitId, ViewId,
    internal::{Cell, ColumnProof, ShapeNode},
    state::{
        content::ManifestLeaf,
        manifest::{ManifestSummary, get_view_column, list_column_views},
        trie::{Content, Node},
    },
};

/// A unit with the nodes that hold its rows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredUnit<'a> {
    pub unit: &'a Arc<Unit>,
    pub holders: &'a [NodeId],
}

enum Visit<'a> {
    Unit(&'a Arc<Unit>),
    Pruned,
    Branch,
}

fn selects_subtree(query: &ManifestQuery, node: &Node<ManifestLeaf>) -> bool {
    let summary = node.summarize();
    query.selects_bounds(&summary.bounds) && !query.is_merged(summary.numbers)
}

/// Visits in post-order the part of the tree that `query` selects.
fn visit_subtree<'a>(
    node: &'a Node<ManifestLeaf>,
    query: &ManifestQuery,
    visit: &mut impl FnMut(Visit<'a>, &'a ManifestSummary),
) {
    match &node.content {
        _ if !selects_subtree(query, node) => visit(Visit::Pruned, node.summarize()),
        Content::Leaf(leaf) => visit(Visit::Unit(&leaf.unit), node.summarize()),
        Content::Branch { children, .. } => {
            children
                .iter()
                .for_each(|child| visit_subtree(child, query, visit));
            visit(Visit::Branch, node.summarize());
        }
    }
}

impl State {
    /// Returns the units that overlap `days` in the time column, sorted by id.
    pub fn list_units(
        &self,
        table: TableId,
        days: Option<DayRange>,
    ) -> Result<Vec<StoredUnit<'_>>, Rejection> {
        let units = self.list_selected_units(&ManifestQuery {
            days,
            ..ManifestQuery::new(table)
        })?;
        let stored = units.into_iter().map(|unit| {
            let holders = self.get_holders(unit.id.get_segment(self.genesis.geometry(), table));
            StoredUnit {
                unit,
                holders: holders.map_or(&[], |holders| &holders.nodes),
            }
        });
        Ok(stored.collect())
    }

    /// Returns the units that a manifest proof for `query` contains, in the same order.
    pub fn list_selected_units(&self, query: &ManifestQuery) -> Result<Vec<&Arc<Unit>>, Rejection> {
        let mut units = Vec::new();
        if let Some(root) = self.get_content(query.table)?.manifest.root() {
            visit_subtree(root, query, &mut |visit, _| {
                if let Visit::Unit(unit) = visit {
                    units.push(unit);
                }
            });
        }
        units.sort_unstable_by_key(|unit| unit.id);
        Ok(units)
    }

    /// Returns those of `segments` that `query` selects, lazily and from the latest day.
    pub fn iter_selected_segments(
        &self,
        query: &ManifestQuery,
        segments: SegmentInterval,
    ) -> impl Iterator<Item = &Arc<Unit>> {
        let content = self.tables.get(&query.table);
        let mut pending = Vec::from_iter(content.and_then(|content| content.manifest.root()));
        std::iter::from_fn(move || {
            loop {
                let node = pending.pop()?;
                let overlaps = node.summarize().numbers.map(|x| x.overlaps(segments));
                match &node.content {
                    _ if overlaps == Some(false) || !selects_subtree(query, node) => {}
                    Content::Leaf(leaf) if overlaps.is_some() => return Some(&leaf.unit),
                    Content::Leaf(_) => {}
                    Content::Branch { children, .. } => {
                        pending.extend(children.iter().map(Arc::as_ref))
                    }
                }
            }
        })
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
        let head = self.prove(&[StateQuery::TableHead(query.table)])?;
        let (mut shape, mut columns) = (Vec::new(), Vec::new());
        let Some(root) = content.manifest.root() else {
            return Ok(ManifestProof::from_parts(head, shape, columns));
        };
        let mut visits = Vec::new();
        visit_subtree(root, query, &mut |visit, summary| {
            shape.push(match visit {
                Visit::Unit(unit) => ShapeNode::Unit(unit.as_ref().into()),
                Visit::Pruned => ShapeNode::from_pruned(summary),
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
            columns.push(match query.selects_column(vector_count, column) {
                true => ColumnProof::build(&shape, nodes),
                false => ColumnProof::from_digest(*root_digest),
            });
        }
        Ok(ManifestProof::from_parts(head, shape, columns))
    }
}
