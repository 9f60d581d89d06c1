//! The tree over the commitments to the vectors of one part.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::CompressedPoint;
use tallyhouse_primitives::Digest;
use tallyhouse_schema::VectorIndex;

use crate::merkle::{PrunedTree, Summary};

// Keyed hashing separates the domains within one BLAKE3 compression, where a namespace takes two.
const VECTOR_KEY: &[u8; 32] = b"tallyhouse/view-vector/v1\0\0\0\0\0\0\0";
const VECTOR_PAIR_KEY: &[u8; 32] = b"tallyhouse/view-vector-pair/v1\0\0";

/// Some of a part's commitments, with the digests of the others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedVectors(PrunedTree<VectorDigest, (VectorIndex, CompressedPoint)>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct VectorDigest(Digest);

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

impl OpenedVectors {
    /// Opens the `vectors` that `is_read` selects. `commitments` has one entry for each vector.
    pub fn new(
        vectors: &[VectorIndex],
        commitments: &[CompressedPoint],
        is_read: impl Fn(VectorIndex) -> bool,
    ) -> Self {
        let pairs = Vec::from_iter(vectors.iter().copied().zip(commitments.iter().copied()));
        let leaves = Vec::from_iter(pairs.iter().map(VectorDigest::new));
        let open_leaf = |index: usize| pairs.get(index).copied().filter(|pair| is_read(pair.0));
        Self(PrunedTree::build(&leaves, open_leaf))
    }

    pub fn find_commitment(&self, vector: VectorIndex) -> Option<CompressedPoint> {
        let (_, commitment) = self.0.iter_leaves().find(|(index, _)| *index == vector)?;
        Some(*commitment)
    }

    /// Returns `None` if the nodes do not form one tree.
    pub fn compute_root(&self) -> Option<Digest> {
        Some(self.0.compute_root(VectorDigest::new)?.0)
    }
}
