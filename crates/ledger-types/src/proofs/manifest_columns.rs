//! The columns of a manifest proof. Each is pruned on its own, within the proof's tree of units.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{
    CompressedPoint, SegmentInterval, ViewAttestation,
    state::manifest::{
        ABSENT_VECTOR_DIGEST, DayBounds, ManifestColumn, ManifestSummary, UnitDescription,
        hash_column_pair, hash_commitment, hash_views, split_columns,
    },
};

/// A unit's path has 128 bits. The limit bounds the recursion over an untrusted tree.
const MAX_TREE_HEIGHT: usize = 128;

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

/// A binary tree of columns, in post-order. Each column's subtree is the top of the tree of units.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnProof(pub Vec<ColumnNode>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnNode {
    Cell(Cell),
    Pruned(Digest),
    Branch,
}

/// What a column's proof shows of the units below one node.
pub struct Opening<'a> {
    pub column: ManifestColumn,
    pub unit_indexes: Range<usize>,
    /// `None` if the column is a vector that the units lack.
    pub cell: Option<&'a Cell>,
}

/// The tree of units, with the root last. Each node has the indexes of the proof's units below it.
pub struct Shape(Vec<(Link, Range<usize>)>);

enum Link {
    Unit,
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
    /// Also returns the root's summary. Fails unless `nodes` form one tree.
    pub fn parse(nodes: &[ShapeNode]) -> Option<(Self, ManifestSummary)> {
        // The index, height and summary of each subtree that has no parent yet.
        let mut stack: Vec<(usize, usize, ManifestSummary)> = Vec::new();
        let (mut links, mut unit_count) = (Vec::<(Link, Range<usize>)>::new(), 0);
        for (index, node) in nodes.iter().enumerate() {
            let mut first_unit = unit_count;
            let (link, height, summary) = match node {
                ShapeNode::Unit(unit) => {
                    unit_count += 1;
                    (Link::Unit, 0, ManifestSummary::from_unit(unit))
                }
                ShapeNode::Pruned(bounds, description)
                | ShapeNode::Numbered(bounds, description, _) => {
                    let summary = ManifestSummary {
                        bounds: bounds.clone(),
                        numbers: node.get_numbers(),
                        description: *description,
                    };
                    (Link::Pruned, 0, summary)
                }
                ShapeNode::Branch => {
                    let (right, left) = (stack.pop()?, stack.pop()?);
                    let summary = ManifestSummary::join(&left.2, &right.2);
                    first_unit = links.get(left.0)?.1.start;
                    (Link::Branch(left.0), 1 + left.1.max(right.1), summary)
                }
            };
            if height.max(stack.len()) > MAX_TREE_HEIGHT {
                return None;
            }
            links.push((link, first_unit..unit_count));
            stack.push((index, height, summary));
        }
        let (.., root) = stack.pop().filter(|_| stack.is_empty())?;
        Some((Self(links), root))
    }
}

impl ColumnProof {
    /// Returns the root of the tree over `columns`, and the openings in ascending order of columns.
    /// Fails if a column does not fit `shape`.
    pub fn compute_root(
        &self,
        shape: &Shape,
        columns: &[ManifestColumn],
    ) -> Option<(Digest, Vec<Opening<'_>>)> {
        let mut reader = ColumnReader {
            nodes: &self.0,
            shape,
            openings: Vec::new(),
        };
        let root = (reader.hash_columns(columns)).filter(|_| reader.nodes.is_empty())?;
        reader.openings.reverse();
        Some((root, reader.openings))
    }
}

/// Each method removes one subtree from the end of `nodes`, and returns its digest.
struct ColumnReader<'a, 's> {
    nodes: &'a [ColumnNode],
    shape: &'s Shape,
    openings: Vec<Opening<'a>>,
}

impl ColumnReader<'_, '_> {
    /// Reads `columns` from the last to the first.
    fn hash_columns(&mut self, columns: &[ManifestColumn]) -> Option<Digest> {
        let Some((left, right)) = split_columns(columns) else {
            return self.hash_units(*columns.first()?, self.shape.0.len().checked_sub(1)?);
        };
        match self.nodes.split_off_last()? {
            ColumnNode::Pruned(digest) => Some(*digest),
            ColumnNode::Branch => {
                let right = self.hash_columns(right)?;
                Some(hash_column_pair(&self.hash_columns(left)?, &right))
            }
            ColumnNode::Cell(_) => None,
        }
    }

    /// Reads `column` below the node at `index` in the shape.
    fn hash_units(&mut self, column: ManifestColumn, index: usize) -> Option<Digest> {
        let (link, unit_indexes) = self.shape.0.get(index)?;
        let build_opening = |cell| Opening {
            column,
            unit_indexes: unit_indexes.clone(),
            cell,
        };
        match (self.nodes.split_off_last()?, link) {
            (ColumnNode::Pruned(digest), _) => {
                if let (ManifestColumn::Vector(_), ABSENT_VECTOR_DIGEST) = (column, *digest) {
                    self.openings.push(build_opening(None));
                }
                Some(*digest)
            }
            (ColumnNode::Cell(cell), Link::Unit) => {
                self.openings.push(build_opening(Some(cell)));
                Some(match cell {
                    Cell::Commitment(point) => hash_commitment(point),
                    Cell::Views(views) => hash_views(views),
                })
            }
            (ColumnNode::Branch, Link::Branch(left_index)) => {
                let right = self.hash_units(column, index.checked_sub(1)?)?;
                Some(column.join_digests(&self.hash_units(column, *left_index)?, &right))
            }
            _ => None,
        }
    }
}
