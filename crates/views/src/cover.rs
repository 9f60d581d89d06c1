//! The tree over the parts of one view of one unit, and proofs of the parts that a query reads.
//!
//! A leaf commits to a part's level, its bounds and an inner tree of its vectors' commitments. A
//! branch commits to the bounds of both children, so a pruned subtree shows why it was left out.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{CompressedPoint, ViewAttestation, ViewId};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_schema::{DayRange, VectorIndex};

use crate::{
    PartFilter,
    merkle::{PrunedTree, Summary, compute_root},
};

// Keyed hashing separates the domains within one BLAKE3 compression, where a namespace takes two.
const VECTOR_KEY: &[u8; 32] = b"tallyhouse/view-vector/v1\0\0\0\0\0\0\0";
const VECTOR_PAIR_KEY: &[u8; 32] = b"tallyhouse/view-vector-pair/v1\0\0";

/// Public bounds of the table rows that a part holds or stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartBounds {
    pub min_code: u32,
    pub max_code: u32,
    pub days: DayRange,
}

/// A full page or block of a view's rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub level: Level,
    pub bounds: PartBounds,
    pub commitments: Vec<(VectorIndex, CompressedPoint)>,
}

/// All parts of one view of one unit.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartTree {
    parts: Vec<Part>,
    leaves: Vec<PartSummary>,
}

/// A proof of the parts of one view that stand in for one unit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub view: ViewId,
    tree: PrunedTree<PartSummary, OpenedPart>,
}

/// A part with some of its commitments.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedPart {
    pub level: Level,
    pub bounds: PartBounds,
    vectors: PrunedTree<VectorDigest, (VectorIndex, CompressedPoint)>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CoverError {
    #[error("the unit has no attestation of view {}", .0.0)]
    NotAttested(ViewId),
    #[error("the nodes of a view's proof do not form a tree")]
    Malformed,
    #[error("the view's parts and layout have the root {actual}, expected {expected}")]
    WrongRoot { expected: Digest, actual: Digest },
    #[error("the proof omits parts within {0:?}, which can pass the filter")]
    Incomplete(PartBounds),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct VectorDigest(Digest);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct PartSummary {
    bounds: PartBounds,
    digest: Digest,
}

impl VectorDigest {
    fn new((vector, commitment): &(VectorIndex, CompressedPoint)) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(VECTOR_KEY);
        hasher.update(&vector.to_le_bytes()).update(&commitment.0);
        Self(Digest(hasher.finalize().into()))
    }
}

impl Summary for VectorDigest {
    fn join(&self, right: &Self) -> Self {
        let children = [self.0.0, right.0.0];
        Self(Digest(
            blake3::keyed_hash(VECTOR_PAIR_KEY, children.as_flattened()).into(),
        ))
    }
}

impl Summary for PartSummary {
    fn join(&self, right: &Self) -> Self {
        let bounds = PartBounds {
            min_code: self.bounds.min_code.min(right.bounds.min_code),
            max_code: self.bounds.max_code.max(right.bounds.max_code),
            days: self.bounds.days.union(right.bounds.days),
        };
        let digest = Digest::hash_value("tallyhouse/view-branch/v1", &(self, right));
        Self { bounds, digest }
    }
}

fn hash_root(layout_digest: Digest, root: Option<PartSummary>) -> Digest {
    Digest::hash_value("tallyhouse/view-root/v1", &(layout_digest, root))
}

impl Part {
    fn open(&self, is_read: impl Fn(VectorIndex) -> bool) -> OpenedPart {
        let leaves = Vec::from_iter(self.commitments.iter().map(VectorDigest::new));
        let open_leaf = |index| self.commitments.get(index).copied();
        OpenedPart {
            level: self.level,
            bounds: self.bounds,
            vectors: PrunedTree::build(
                &leaves,
                |_| true,
                |index| open_leaf(index).filter(|(vector, _): &(_, _)| is_read(*vector)),
            ),
        }
    }
}

impl OpenedPart {
    pub fn find_commitment(&self, vector: VectorIndex) -> Option<CompressedPoint> {
        let (_, commitment) = (self.vectors.iter_leaves()).find(|(index, _)| *index == vector)?;
        Some(*commitment)
    }

    fn summarize(&self) -> PartSummary {
        let vectors = self.vectors.compute_root(VectorDigest::new);
        PartSummary {
            bounds: self.bounds,
            digest: Digest::hash_value("tallyhouse/view-part/v1", &(self.level, vectors)),
        }
    }
}

impl PartTree {
    pub fn new(parts: Vec<Part>) -> Self {
        let leaves = parts.iter().map(|part| part.open(|_| false).summarize());
        Self {
            leaves: leaves.collect(),
            parts,
        }
    }

    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// Returns the root that holders attest.
    pub fn compute_root(&self, layout_digest: Digest) -> Digest {
        hash_root(layout_digest, compute_root(&self.leaves))
    }

    /// Returns the parts that `filter` selects, with their indexes.
    pub fn select_parts(&self, filter: &PartFilter) -> impl Iterator<Item = (usize, &Part)> {
        (self.parts.iter().enumerate()).filter(|(_, part)| filter.selects(part.bounds))
    }

    /// Proves the parts that `filter` selects. `is_read` receives the index of a part, and selects
    /// the vectors whose commitments the proof contains.
    pub fn prove_cover(
        &self,
        view: ViewId,
        filter: &PartFilter,
        is_read: impl Fn(usize, VectorIndex) -> bool,
    ) -> Cover {
        let open_part = |index| {
            let part: &Part = self.parts.get(index)?;
            (filter.selects(part.bounds)).then(|| part.open(|vector| is_read(index, vector)))
        };
        let can_prune = |summary: &PartSummary| !filter.selects(summary.bounds);
        Cover {
            view,
            tree: PrunedTree::build(&self.leaves, can_prune, open_part),
        }
    }
}

impl Cover {
    /// Returns parts that hold, exactly once, every row of the unit that can pass `filter`.
    ///
    /// # Soundness
    ///
    /// `attestations` are the unit's in a verified state, and `filter` was built for the sort
    /// column of the layout whose digest is `layout_digest`. Success also authenticates that layout.
    pub fn verify(
        &self,
        attestations: &[ViewAttestation],
        layout_digest: Digest,
        filter: &PartFilter,
    ) -> Result<Vec<&OpenedPart>, CoverError> {
        let attestation = attestations.iter().find(|x| x.view == self.view);
        let expected = attestation.ok_or(CoverError::NotAttested(self.view))?.root;
        let root = self.tree.compute_root(OpenedPart::summarize);
        let actual = hash_root(layout_digest, Some(root.ok_or(CoverError::Malformed)?));
        if actual != expected {
            return Err(CoverError::WrongRoot { expected, actual });
        }
        match self.tree.iter_pruned().find(|x| filter.selects(x.bounds)) {
            Some(omitted) => Err(CoverError::Incomplete(omitted.bounds)),
            None => Ok(self.tree.iter_leaves().collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::Node;

    const LAYOUT: Digest = Digest([9; 32]);

    /// Part `i` has the codes `10 i ..= 10 i + 10`.
    fn build_tree(part_count: u32) -> PartTree {
        let build_part = |index: u32| Part {
            level: Level::Page,
            bounds: PartBounds {
                min_code: 10 * index,
                max_code: 10 * index + 10,
                days: DayRange::from_day(1),
            },
            commitments: (0..5)
                .map(|x| (x, CompressedPoint([index as u8 + x as u8; 48])))
                .collect(),
        };
        PartTree::new((0..part_count).map(build_part).collect())
    }

    fn verify_cover(
        tree: &PartTree,
        cover: &Cover,
        filter: &PartFilter,
    ) -> Result<Vec<u32>, CoverError> {
        let attestation = ViewAttestation {
            view: ViewId(0),
            root: tree.compute_root(LAYOUT),
            page_count: 0,
        };
        let parts = cover.verify(&[attestation], LAYOUT, filter)?;
        Ok(parts.iter().map(|part| part.bounds.min_code / 10).collect())
    }

    #[test]
    fn covers_hold_exactly_the_matching_parts_and_the_read_vectors() {
        for (part_count, codes, expected) in [
            (1, vec![3], vec![0]),
            (13, vec![5, 30, 125], vec![0, 2, 3, 12]),
            (13, vec![131], vec![]),
        ] {
            let (tree, filter) = (
                build_tree(part_count),
                PartFilter {
                    codes: Some(codes),
                    days: None,
                },
            );
            let cover = tree.prove_cover(ViewId(0), &filter, |_, vector| vector == 3);
            assert_eq!(verify_cover(&tree, &cover, &filter), Ok(expected));
            for part in cover.tree.iter_leaves() {
                assert!(part.find_commitment(3).is_some() && part.find_commitment(2).is_none());
            }
        }
    }

    #[test]
    fn a_view_without_parts_covers_nothing() {
        let (tree, filter) = (
            PartTree::default(),
            PartFilter {
                codes: None,
                days: None,
            },
        );
        let cover = tree.prove_cover(ViewId(0), &filter, |_, _| true);
        assert_eq!(
            verify_cover(&tree, &cover, &filter),
            Err(CoverError::Malformed)
        );
    }

    #[test]
    fn every_change_to_a_cover_is_rejected() {
        let (tree, filter) = (
            build_tree(13),
            PartFilter {
                codes: Some(vec![30, 125]),
                days: None,
            },
        );
        let honest = tree.prove_cover(ViewId(0), &filter, |_, vector| vector == 3);
        for (index, node) in honest.tree.0.iter().enumerate() {
            let mut replacements = vec![vec![], vec![node.clone(), node.clone(), Node::Branch]];
            match node.clone() {
                Node::Leaf(mut part) => {
                    let mut summary = part.summarize();
                    replacements.push(vec![Node::Pruned(summary)]);
                    summary.bounds.max_code = 0;
                    replacements.push(vec![Node::Pruned(summary)]);
                    for (vector, byte) in [(2, 0), (3, 1)] {
                        let mut commitment = part.find_commitment(3).unwrap();
                        commitment.0[0] ^= byte;
                        let mut forged = part.clone();
                        for node in &mut forged.vectors.0 {
                            if let Node::Leaf(leaf) = node {
                                *leaf = (vector, commitment);
                            }
                        }
                        replacements.push(vec![Node::Leaf(forged)]);
                    }
                    // A part before the tree, which would be counted twice.
                    let mut cover = honest.clone();
                    cover.tree.0.insert(0, node.clone());
                    let verdict = verify_cover(&tree, &cover, &filter);
                    assert_eq!(verdict, Err(CoverError::Malformed));
                    part.level = Level::Block;
                    replacements.push(vec![Node::Leaf(part)]);
                }
                Node::Pruned(mut summary) => {
                    summary.bounds.min_code += 1;
                    replacements.push(vec![Node::Pruned(summary)]);
                }
                Node::Branch => {}
            }
            for replacement in replacements {
                let mut cover = honest.clone();
                cover.tree.0.splice(index..=index, replacement);
                assert!(verify_cover(&tree, &cover, &filter).is_err(), "{cover:?}");
            }
        }
    }
}
