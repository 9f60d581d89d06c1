//! The search trees over the pages of one view of one unit, as its holders build and prove them.

mod merging;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tallyhouse_commit::CompressedPoint;
use tallyhouse_primitives::{Digest, Geometry, Level};
use tallyhouse_views::{
    OpenedVectors, PartFilter, PartId, Separator, TreeDigests, TreeDisclosure, TreeProof,
    cover::{Node, extend_chain, hash_page},
};

/// A block takes one commitment in an answer where its pages take many, so it is read if a filter
/// selects this many eighths of its pages.
const MIN_BLOCK_EIGHTHS: usize = 5;
/// The same for a segment, whose other pages cost far more to prove.
const MIN_SEGMENT_EIGHTHS: usize = 7;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct PartTree(TreeDigests);

impl PartTree {
    /// `parts` has every page in order. `seed` is secret, and unique to the view and the unit.
    pub fn new(
        geometry: Geometry,
        seed: &[u8; 32],
        content_digest: Digest,
        key_count: usize,
        separators: Vec<Separator>,
        parts: impl IntoIterator<Item = (PartId, OpenedVectors)>,
    ) -> Self {
        Self::with_bounds(
            geometry,
            seed,
            content_digest,
            key_count,
            separators,
            Default::default(),
            parts,
        )
    }

    /// As [`Self::new`]. `bounds` let a verifier decide conditions on the keys of a segment part.
    pub fn with_bounds(
        geometry: Geometry,
        seed: &[u8; 32],
        content_digest: Digest,
        key_count: usize,
        separators: Vec<Separator>,
        bounds: [Separator; 2],
        parts: impl IntoIterator<Item = (PartId, OpenedVectors)>,
    ) -> Self {
        let mut tree = TreeDigests {
            block_page_count: geometry.fanout(),
            separators,
            ..TreeDigests::default()
        };
        for (id, vectors) in parts {
            let root = vectors.compute_root().unwrap_or_default();
            match id.level {
                Level::Page => tree.pages.push(hash_page(root)),
                Level::Block => _ = tree.blocks.insert(id.first_page, root),
                Level::Segment => tree.segment = Some((root, bounds.clone())),
            }
        }
        Self(tree).with_roots(seed, content_digest, key_count)
    }

    fn with_roots(mut self, seed: &[u8; 32], content_digest: Digest, key_count: usize) -> Self {
        self.0.content_digest =
            Digest::hash_value("tallyhouse/view-content/v2", &(seed, content_digest));
        for key_count in 0..=key_count {
            let salt = Digest::hash_value("tallyhouse/view-salt/v2", &(seed, key_count));
            let salt = salt.0.first_chunk().copied().unwrap_or_default();
            self.0.salts.push(salt);
            self.0.roots.push(self.0.hash_whole_tree(key_count, salt));
        }
        self
    }

    pub fn count_pages(&self) -> usize {
        self.0.pages.len()
    }

    pub fn separators(&self) -> &[Separator] {
        &self.0.separators
    }

    /// Returns the root that holders attest.
    pub fn compute_root(&self, layout_digest: Digest) -> Digest {
        self.0.compute_root(layout_digest)
    }

    /// Returns, in row order, the parts that `filter` selects by separators of `key_count` keys. It
    /// stops and returns `None` once they exceed `max_page_count` pages.
    pub fn select_parts(
        &self,
        filter: &PartFilter,
        key_count: usize,
        max_page_count: usize,
    ) -> Option<Vec<PartId>> {
        let (mut selected, mut pending) = (Vec::new(), vec![self.0.get_whole_tree(key_count)]);
        while let Some(subtree) = pending.pop() {
            if !filter.selects(&subtree.1) {
                continue;
            }
            match self.0.split_subtree(&subtree, key_count) {
                Some((_, [left, right])) => pending.extend([right, left]),
                None if selected.len() < max_page_count => selected.extend(subtree.0),
                None => return None,
            }
        }
        if self.0.segment.is_some()
            && 8 * selected.len() >= MIN_SEGMENT_EIGHTHS * self.0.pages.len()
        {
            return Some(vec![PartId::SEGMENT]);
        }
        let find_block = |page: &usize| page - page % self.0.block_page_count.max(1);
        let mut parts = Vec::new();
        for pages in selected.chunk_by(|left, right| find_block(left) == find_block(right)) {
            let is_dense = 8 * pages.len() >= MIN_BLOCK_EIGHTHS * self.0.block_page_count;
            match pages.first().map(find_block) {
                Some(first_page) if is_dense && self.0.blocks.contains_key(&first_page) => {
                    parts.push(PartId::from_block(first_page));
                }
                _ => parts.extend(pages.iter().copied().map(PartId::from_page)),
            }
        }
        Some(parts)
    }

    /// Proves the parts that [`Self::select_parts`] returned. `open_part` returns `None` for others.
    pub fn prove_parts(
        &self,
        filter: &PartFilter,
        key_count: usize,
        mut open_part: impl FnMut(PartId) -> Option<OpenedVectors>,
    ) -> TreeProof {
        self.prove_leaves(filter, key_count, |id, pages_digest| {
            Some(match id.level {
                Level::Page => Node::Page(open_part(id)?),
                Level::Block => Node::Block(open_part(id)?, pages_digest),
                Level::Segment => Node::Segment(open_part(id)?, pages_digest),
            })
        })
    }

    /// `open_leaf` also receives the digest of the part's pages.
    fn prove_leaves(
        &self,
        filter: &PartFilter,
        key_count: usize,
        mut open_leaf: impl FnMut(PartId, Digest) -> Option<Node>,
    ) -> TreeProof {
        let branches = self.0.get_branches(key_count);
        let (mut nodes, mut pending) = (Vec::new(), vec![self.0.get_whole_tree(key_count)]);
        if let Some((root, bounds)) = self.0.get_segment(key_count) {
            nodes.push(Node::Bounds(bounds.into()));
            let blocks_digest = self.0.hash_subtree(&(0..self.0.pages.len()), branches);
            let segment = open_leaf(PartId::SEGMENT, blocks_digest).inspect(|_| pending.clear());
            nodes.push(segment.unwrap_or(Node::SkippedSegment(root)));
        }
        while let Some(subtree) = pending.pop() {
            let (pages, range) = &subtree;
            if !filter.selects(range) {
                nodes.push(Node::Pruned(self.0.hash_subtree(pages, branches)));
                continue;
            }
            let pages_digest = self.0.get_pages_digest(pages, branches);
            if let Some(root) = self.0.find_block_root(pages) {
                if let Some(block) = open_leaf(PartId::from_block(pages.start), pages_digest) {
                    nodes.push(block);
                    continue;
                }
                nodes.push(Node::SkippedBlock(root));
            }
            match self.0.split_subtree(&subtree, key_count) {
                Some((separator, [left, right])) => {
                    nodes.push(Node::Branch(separator.truncate(key_count)));
                    pending.extend([right, left]);
                }
                None => nodes.extend(open_leaf(PartId::from_page(pages.start), pages_digest)),
            }
        }
        let coarser_trees = self.0.roots.iter().take(key_count);
        TreeProof {
            key_count: key_count as u8,
            salt: self.0.salts.get(key_count).copied().unwrap_or_default(),
            coarser_trees: coarser_trees.fold(self.0.content_digest, extend_chain),
            finer_trees: self.0.roots.iter().skip(key_count + 1).copied().collect(),
            nodes,
        }
    }

    /// Returns every page, then every block, and then the segment.
    pub fn list_parts(&self) -> Vec<PartId> {
        let blocks = self.0.blocks.keys().copied().map(PartId::from_block);
        (0..self.0.pages.len())
            .map(PartId::from_page)
            .chain(blocks)
            .chain(self.0.segment.as_ref().map(|_| PartId::SEGMENT))
            .collect()
    }

    /// `commitments` follows [`Self::list_parts`].
    pub fn disclose_trees(
        &self,
        key_count: usize,
        commitments: Vec<Vec<CompressedPoint>>,
    ) -> TreeDisclosure {
        TreeDisclosure {
            segment_bounds: self.0.get_segment(key_count).map(|(_, bounds)| bounds),
            blocks: self.0.blocks.keys().copied().collect(),
            commitments,
            separators: Vec::from_iter(self.0.separators.iter().map(|x| x.truncate(key_count))),
            content_digest: self.0.content_digest,
            salts: self.0.salts.iter().take(key_count + 1).copied().collect(),
            finer_roots: self.0.roots.iter().skip(key_count + 1).copied().collect(),
        }
    }
}
