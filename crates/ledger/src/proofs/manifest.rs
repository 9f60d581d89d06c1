//! Proofs of exactly the units that overlap a day range, with the commitments of chosen vectors.

use std::{collections::BTreeSet, sync::Arc};

use crate::CompressedPoint;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_schema::{DayRange, UnitInfo, VectorIndex};

use crate::{
    Header, ProofError, Rejection, State, StateProof, StateQuery, StateReader, TableHead, TableId,
    Unit, UnitId, ViewAttestation,
    state::{
        manifest::{ManifestLeaf, ManifestSummary},
        trie::{Content, Node},
    },
};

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
    /// One for each of the query's vectors, in ascending order of vector index.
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
    nodes: Vec<ProofNode>,
    /// The root digests of the columns that the query does not select, in ascending order.
    other_columns: Vec<Digest>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum ProofNode {
    Unit(Box<ManifestUnit>),
    /// A subtree outside the day range, with the digests of the selected columns.
    Pruned(Box<ManifestSummary>),
    /// The parent of the two preceding subtrees.
    Branch,
}

enum Visit<'a> {
    Unit(&'a Arc<Unit>),
    Pruned(&'a ManifestSummary),
    Branch,
}

fn is_selected(query_days: Option<DayRange>, days: DayRange) -> bool {
    query_days.is_none_or(|query_days| query_days.overlaps(days))
}

/// Visits in post-order the part of the tree that overlaps `days`.
fn visit_subtree<'a>(
    node: &'a Node<ManifestLeaf>,
    days: Option<DayRange>,
    visit: &mut impl FnMut(Visit<'a>),
) {
    match &node.content {
        _ if !is_selected(days, node.summarize().days) => visit(Visit::Pruned(node.summarize())),
        Content::Leaf(leaf) => visit(Visit::Unit(&leaf.unit)),
        Content::Branch { children, .. } => {
            children
                .iter()
                .for_each(|child| visit_subtree(child, days, visit));
            visit(Visit::Branch);
        }
    }
}

impl ManifestQuery {
    /// Returns for each column of a table whether it is selected, or `None` if the query names a
    /// vector that the table does not have.
    fn build_column_mask(&self, vector_count: u16) -> Option<Vec<bool>> {
        let vectors = (0..vector_count).map(|vector| self.vectors.contains(&vector));
        let is_valid = self.vectors.last().is_none_or(|last| *last < vector_count);
        is_valid.then(|| vectors.chain([self.includes_views, false]).collect())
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
            visit_subtree(root, days, &mut |visit| {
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
        let content = self.get_content(query.table)?;
        let vector_count = content.vector_count;
        let mask = query.build_column_mask(vector_count).ok_or_else(|| {
            let last = query.vectors.last().unwrap_or(&0);
            Rejection::InvalidInput(format!(
                "the query names vector {last}, expected less than {vector_count}"
            ))
        })?;
        let filter_columns = |summary: &ManifestSummary, is_selected: bool| {
            let columns = summary.columns.iter().zip(&mask);
            columns
                .filter(|(_, flag)| **flag == is_selected)
                .map(|(digest, _)| *digest)
                .collect()
        };
        let mut proof = ManifestProof {
            head: self.prove(&[StateQuery::TableHead(query.table)])?,
            nodes: Vec::new(),
            other_columns: Vec::new(),
        };
        if let Some(root) = content.manifest.root() {
            proof.other_columns = filter_columns(root.summarize(), false);
            visit_subtree(root, query.days, &mut |visit| {
                proof.nodes.push(match visit {
                    Visit::Unit(unit) => ProofNode::Unit(Box::new(query.project_unit(unit))),
                    Visit::Pruned(summary) => ProofNode::Pruned(Box::new(ManifestSummary {
                        columns: filter_columns(summary, true),
                        ..*summary
                    })),
                    Visit::Branch => ProofNode::Branch,
                });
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
        let head = self
            .head
            .verify(header, |state| state.get_table_head(query.table).cloned())?;
        let head = head.ok_or(ProofError::UnknownTable(query.table))?;
        let mask = query.build_column_mask(head.vector_count);
        let mask = mask.ok_or(ProofError::Malformed(
            "the query names a vector that the table does not have",
        ))?;
        let column_count = query.vectors.len() + usize::from(query.includes_views);
        let malformed =
            || ProofError::Malformed("the manifest does not have the shape of the query");

        let mut units = Vec::new();
        let mut stack: Vec<ManifestSummary> = Vec::new();
        for node in &self.nodes {
            let summary = match node {
                ProofNode::Unit(unit) => {
                    let views = query.includes_views.then_some(unit.views.as_slice());
                    if !is_selected(query.days, unit.info.days)
                        || views.is_none() && !unit.views.is_empty()
                    {
                        return Err(malformed());
                    }
                    units.push(ManifestUnit::clone(unit));
                    ManifestSummary::from_unit(unit.id, unit.info, &unit.commitments, views)
                }
                ProofNode::Pruned(summary) if is_selected(query.days, summary.days) => {
                    return Err(ProofError::Incomplete);
                }
                ProofNode::Pruned(summary) => ManifestSummary::clone(summary),
                ProofNode::Branch => {
                    let (right, left) = stack.pop().zip(stack.pop()).ok_or_else(malformed)?;
                    ManifestSummary::join(&left, &right)
                }
            };
            if summary.columns.len() != column_count {
                return Err(malformed());
            }
            stack.push(summary);
        }

        let actual = match stack.as_slice() {
            [] if self.other_columns.is_empty() => Digest::default(),
            [root] if column_count + self.other_columns.len() == mask.len() => {
                let (mut selected, mut others) = (root.columns.iter(), self.other_columns.iter());
                let columns = mask.iter().filter_map(|flag| {
                    if *flag {
                        selected.next()
                    } else {
                        others.next()
                    }
                });
                ManifestSummary {
                    columns: columns.copied().collect(),
                    ..*root
                }
                .compute_root()
            }
            _ => return Err(malformed()),
        };
        if actual != head.manifest_root {
            return Err(ProofError::WrongRoot {
                expected: head.manifest_root,
                actual,
            });
        }
        units.sort_unstable_by_key(|unit| unit.id);
        Ok(Manifest { head, units })
    }
}
