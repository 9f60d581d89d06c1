//! Whole search trees with all their commitments, as an audit shows them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::CompressedPoint;
use tallyhouse_primitives::{Digest, Geometry, codec::Extension};
use tallyhouse_schema::VectorIndex;

use super::TreeDigests;
use crate::{CoverError, KeyRange, OpenedVectors, Separator, ViewLayout, cover::hash_page};

/// The trees of one view of one unit, up to some number of keys. Covers with that many keys can show
/// all of it but commitments, which are hiding.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TreeDisclosure {
    /// Set if all pages are also committed as one segment.
    #[serde(with = "Extension::<4>")]
    pub segment_bounds: Option<[Separator; 2]>,
    /// The first page of each block, in increasing order.
    pub blocks: Vec<usize>,
    /// Those of each vector, for each page, then for each block, and then for the segment.
    pub commitments: Vec<Vec<CompressedPoint>>,
    pub separators: Vec<Separator>,
    pub content_digest: Digest,
    pub salts: Vec<[u8; 16]>,
    pub finer_roots: Vec<Digest>,
}

impl TreeDisclosure {
    /// Checks that each tree with at most `key_count` keys under the `expected` root has exactly these
    /// parts. Returns for each page the intersection of its key ranges in those trees.
    pub fn verify_trees(
        &self,
        geometry: Geometry,
        layout: &ViewLayout,
        vectors: &[VectorIndex],
        key_count: usize,
        expected: Digest,
    ) -> Result<Vec<KeyRange>, CoverError> {
        let page_count = self.separators.len() + 1;
        if self.salts.len() != key_count + 1
            || key_count + self.finer_roots.len() != layout.get_keys().len()
            || self.commitments.len()
                != page_count + self.blocks.len() + usize::from(self.segment_bounds.is_some())
            || self.commitments.iter().any(|x| x.len() != vectors.len())
            || !self.blocks.is_sorted_by(|left, right| left < right)
        {
            return Err(CoverError::Malformed);
        }
        let mut roots = (self.commitments.iter()).map(|x| {
            OpenedVectors::new(vectors, x, |_| false)
                .compute_root()
                .unwrap_or_default()
        });
        let pages = roots.by_ref().take(page_count).map(hash_page).collect();
        let mut tree = TreeDigests {
            segment: self
                .segment_bounds
                .clone()
                .and_then(|bounds| Some((roots.next_back()?, bounds))),
            pages,
            blocks: BTreeMap::from_iter(self.blocks.iter().copied().zip(roots)),
            block_page_count: geometry.fanout(),
            separators: self.separators.clone(),
            content_digest: self.content_digest,
            ..TreeDigests::default()
        };
        let mut ranges = vec![KeyRange::FULL; page_count];
        for (key_count, salt) in self.salts.iter().enumerate() {
            tree.roots.push(tree.hash_whole_tree(key_count, *salt));
            let mut pending = vec![tree.get_whole_tree(key_count)];
            while let Some(subtree) = pending.pop() {
                if let Some((_, children)) = tree.split_subtree(&subtree, key_count) {
                    pending.extend(children);
                } else if let Some(KeyRange { low, high }) = ranges.get_mut(subtree.0.start) {
                    (*low, *high) = (subtree.1.low.max(*low), subtree.1.high.min(*high));
                }
            }
        }
        tree.roots.extend(&self.finer_roots);
        match tree.compute_root(layout.compute_digest()) {
            actual if actual == expected => Ok(ranges),
            actual => Err(CoverError::WrongRoot { expected, actual }),
        }
    }
}
