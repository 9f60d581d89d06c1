//! The columns of a manifest proof. Each is pruned on its own, within the proof's tree of units.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{
    CompressedPoint, SegmentInterval, ViewAttestation,
    state::manifest::{
        DayBounds, ManifestSummary, UnitDescription, hash_column_pair, hash_commitment, hash_views,
    },
};

/// A unit's path has 120 bits. The limit bounds the recursion over an untrusted tree.
const MAX_TREE_HEIGHT: usize = 120;

/// A node of the tree of units.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShapeNode {
    Unit(UnitDescription),
    /// The day bounds and the description of a subtree outside the day range.
    Pruned(DayBounds, Digest),
    /// The parent of the two preceding subtrees.
    Branch,
    /// As `Pruned`, for a subtree whose units all have numbers. It may instead lie within the
    /// generations that an answer reads.
    Numbered(DayBounds, Digest, SegmentInterval),
}

/// The value of one column for one unit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    Commitment(CompressedPoint),
    Views(Vec<ViewAttestation>),
}

/// The nodes of one column in post-order. Its tree is the top of the tree of units.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnProof(Vec<ColumnNode>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum ColumnNode {
    Cell(Cell),
    Pruned(Digest),
    Branch,
}

/// The tree of units, with the root last.
pub struct Shape(Vec<Link>);

enum Link {
    /// The index among the proof's units.
    Unit(usize),
    Pruned,
    /// The index of the left child. The right one precedes its parent.
    Branch(usize),
}

impl ShapeNode {
    pub fn from_pruned(summary: &ManifestSummary) -> Self {
        let (bounds, description) = (summary.bounds.clone(), summary.description);
        match summary.numbers {
            Some(numbers) => Self::Numbered(bounds, description, numbers),
            None => Self::Pruned(bounds, description),
        }
    }

    pub(super) fn get_numbers(&self) -> Option<SegmentInterval> {
        match self {
            Self::Unit(unit) => unit.number.map(SegmentInterval::from_number),
            Self::Numbered(.., numbers) => Some(*numbers),
            Self::Pruned(..) | Self::Branch => None,
        }
    }
}

impl Shape {
    /// Also returns the root's summary, without columns. Fails unless `nodes` form one tree.
    pub fn parse(nodes: &[ShapeNode]) -> Option<(Self, ManifestSummary)> {
        // The index, height and summary of each subtree that has no parent yet.
        let mut stack: Vec<(usize, usize, ManifestSummary)> = Vec::new();
        let (mut links, mut unit_indexes) = (Vec::new(), 0..);
        for (index, node) in nodes.iter().enumerate() {
            let (link, height, summary) = match node {
                ShapeNode::Unit(unit) => {
                    let link = Link::Unit(unit_indexes.next()?);
                    (link, 0, ManifestSummary::from_unit(unit))
                }
                ShapeNode::Pruned(bounds, description)
                | ShapeNode::Numbered(bounds, description, _) => {
                    let summary = ManifestSummary {
                        bounds: bounds.clone(),
                        numbers: node.get_numbers(),
                        description: *description,
                        columns: Vec::new(),
                    };
                    (Link::Pruned, 0, summary)
                }
                ShapeNode::Branch => {
                    let (right, left) = (stack.pop()?, stack.pop()?);
                    let summary = ManifestSummary::join(&left.2, &right.2);
                    (Link::Branch(left.0), 1 + left.1.max(right.1), summary)
                }
            };
            if height.max(stack.len()) > MAX_TREE_HEIGHT {
                return None;
            }
            links.push(link);
            stack.push((index, height, summary));
        }
        let (.., root) = stack.pop().filter(|_| stack.is_empty())?;
        Some((Self(links), root))
    }
}

impl ColumnProof {
    pub fn from_digest(root: Digest) -> Self {
        Self(vec![ColumnNode::Pruned(root)])
    }

    /// `items` has, for each of `shape`, the column's digest and the cell to open, if any.
    pub fn build(shape: &[ShapeNode], items: impl Iterator<Item = (Digest, Option<Cell>)>) -> Self {
        let mut nodes = Vec::new();
        for (shape_node, (digest, cell)) in shape.iter().zip(items) {
            let node = match (shape_node, &nodes[..]) {
                (ShapeNode::Branch, [.., ColumnNode::Pruned(_), ColumnNode::Pruned(_)]) => {
                    nodes.truncate(nodes.len() - 2);
                    ColumnNode::Pruned(digest)
                }
                (ShapeNode::Branch, _) => ColumnNode::Branch,
                _ => cell.map_or(ColumnNode::Pruned(digest), ColumnNode::Cell),
            };
            nodes.push(node);
        }
        Self(nodes)
    }

    /// Passes each cell to `accept_cell` with the index of its unit. Fails if that does, or if the
    /// column does not fit `shape`.
    pub fn compute_root(
        &self,
        shape: &Shape,
        mut accept_cell: impl FnMut(usize, &Cell) -> Option<()>,
    ) -> Option<Digest> {
        let (mut nodes, root) = (&self.0[..], shape.0.len().checked_sub(1)?);
        hash_subtree(&mut nodes, shape, root, &mut accept_cell).filter(|_| nodes.is_empty())
    }
}

/// Removes from the end of `nodes` the subtree at `index` in `shape`, and returns its digest.
fn hash_subtree(
    nodes: &mut &[ColumnNode],
    shape: &Shape,
    index: usize,
    accept_cell: &mut impl FnMut(usize, &Cell) -> Option<()>,
) -> Option<Digest> {
    match (nodes.split_off_last()?, shape.0.get(index)?) {
        (ColumnNode::Pruned(digest), _) => Some(*digest),
        (ColumnNode::Cell(cell), Link::Unit(unit_index)) => {
            accept_cell(*unit_index, cell)?;
            Some(match cell {
                Cell::Commitment(point) => hash_commitment(point),
                Cell::Views(views) => hash_views(views),
            })
        }
        (ColumnNode::Branch, Link::Branch(left_index)) => {
            let right = hash_subtree(nodes, shape, index.checked_sub(1)?, accept_cell)?;
            let left = hash_subtree(nodes, shape, *left_index, accept_cell)?;
            Some(hash_column_pair(&left, &right))
        }
        _ => None,
    }
}
