//! The search trees over the pages of one view of one unit, as its holders keep them.

pub(crate) mod disclosure;

use std::{collections::BTreeMap, ops::Range, sync::OnceLock};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Geometry, Level};

use crate::{
    KeyRange, OpenedVectors, PartFilter, Separator, TreeProof,
    cover::{Node, extend_chain, hash_block, hash_branch, hash_page, hash_root, hash_tree},
    sort_key::MAX_SORT_KEYS,
};

/// A block takes one commitment in an answer where its pages take many, so it is read if a filter
/// selects this many eighths of its pages.
const MIN_BLOCK_EIGHTHS: usize = 5;

/// A page of a view's rows, or an aligned block of such pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    pub level: Level,
    pub first_page: usize,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct PartTree {
    /// The digest of each page.
    pages: Vec<Digest>,
    /// The root of the vectors of each block, by its first page.
    blocks: BTreeMap<usize, Digest>,
    block_page_count: usize,
    /// Entry `i` lies between the pages `i` and `i + 1`.
    separators: Vec<Separator>,
    /// Starts the hash chain over the roots. It lets a node check a copy of the view's secret content.
    content_digest: Digest,
    /// This and the following lists have one entry for each number of keys, from 0.
    salts: Vec<[u8; 16]>,
    pub(crate) roots: Vec<Digest>,
    /// The digest of the branch at each separator.
    #[serde(skip)]
    branches: [OnceLock<Vec<Digest>>; MAX_SORT_KEYS + 1],
}

/// The pages below a node, with the range of their keys.
type Subtree = (Range<usize>, KeyRange);

impl PartId {
    pub fn from_page(first_page: usize) -> Self {
        let level = Level::Page;
        Self { level, first_page }
    }

    pub fn from_block(first_page: usize) -> Self {
        let level = Level::Block;
        Self { level, first_page }
    }

    pub fn list_pages(self, geometry: Geometry) -> Range<usize> {
        let page_count = geometry.row_capacity(self.level) >> geometry.page_bits;
        self.first_page..self.first_page + page_count
    }
}

/// Returns the first page of the right child of the node above two or more `pages`.
fn find_middle(pages: &Range<usize>) -> usize {
    pages.start + pages.len().next_power_of_two() / 2
}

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
        let mut tree = Self {
            block_page_count: geometry.fanout(),
            separators,
            content_digest: Digest::hash_value(
                "tallyhouse/view-content/v2",
                &(seed, content_digest),
            ),
            ..Self::default()
        };
        for (id, vectors) in parts {
            let root = vectors.compute_root().unwrap_or_default();
            match id.level {
                Level::Page => tree.pages.push(hash_page(root)),
                _ => _ = tree.blocks.insert(id.first_page, root),
            }
        }
        for key_count in 0..=key_count {
            let salt = Digest::hash_value("tallyhouse/view-salt/v2", &(seed, key_count));
            let salt = salt.0.first_chunk().copied().unwrap_or_default();
            let top = tree.hash_subtree(&(0..tree.pages.len()), tree.get_branches(key_count));
            tree.salts.push(salt);
            tree.roots.push(hash_tree(key_count as u8, salt, top));
        }
        tree
    }

    pub fn count_pages(&self) -> usize {
        self.pages.len()
    }

    pub fn separators(&self) -> &[Separator] {
        &self.separators
    }

    /// Returns the root that holders attest.
    pub fn compute_root(&self, layout_digest: Digest) -> Digest {
        let chain = self.roots.iter().fold(self.content_digest, extend_chain);
        hash_root(layout_digest, chain)
    }

    /// Returns, in row order, the parts that `filter` selects by separators of `key_count` keys. It
    /// stops and returns `None` once they exceed `max_page_count` pages.
    pub fn select_parts(
        &self,
        filter: &PartFilter,
        key_count: usize,
        max_page_count: usize,
    ) -> Option<Vec<PartId>> {
        let (mut selected, mut pending) = (Vec::new(), vec![(0..self.pages.len(), KeyRange::FULL)]);
        while let Some(subtree) = pending.pop() {
            if !filter.selects(&subtree.1) {
                continue;
            }
            match self.split_subtree(&subtree, key_count) {
                Some((_, [left, right])) => pending.extend([right, left]),
                None if selected.len() < max_page_count => selected.extend(subtree.0),
                None => return None,
            }
        }
        let find_block = |page: &usize| page - page % self.block_page_count.max(1);
        let mut parts = Vec::new();
        for pages in selected.chunk_by(|left, right| find_block(left) == find_block(right)) {
            let is_dense = 8 * pages.len() >= MIN_BLOCK_EIGHTHS * self.block_page_count;
            match pages.first().map(find_block) {
                Some(first_page) if is_dense && self.blocks.contains_key(&first_page) => {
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
        let branches = self.get_branches(key_count);
        let (mut nodes, mut pending) = (Vec::new(), vec![(0..self.pages.len(), KeyRange::FULL)]);
        while let Some(subtree) = pending.pop() {
            let (pages, range) = &subtree;
            if !filter.selects(range) {
                nodes.push(Node::Pruned(self.hash_subtree(pages, branches)));
                continue;
            }
            if let Some(root) = self.find_block_root(pages) {
                if let Some(vectors) = open_part(PartId::from_block(pages.start)) {
                    nodes.push(Node::Block(vectors, self.get_pages_digest(pages, branches)));
                    continue;
                }
                nodes.push(Node::SkippedBlock(root));
            }
            match self.split_subtree(&subtree, key_count) {
                Some((separator, [left, right])) => {
                    nodes.push(Node::Branch(separator.truncate(key_count)));
                    pending.extend([right, left]);
                }
                None => nodes.extend(open_part(PartId::from_page(pages.start)).map(Node::Page)),
            }
        }
        let coarser_trees = self.roots.iter().take(key_count);
        TreeProof {
            key_count: key_count as u8,
            salt: self.salts.get(key_count).copied().unwrap_or_default(),
            coarser_trees: coarser_trees.fold(self.content_digest, extend_chain),
            finer_trees: self.roots.iter().skip(key_count + 1).copied().collect(),
            nodes,
        }
    }

    /// Returns the separator and the children of a branch, or `None` for a page.
    fn split_subtree(
        &self,
        (pages, range): &Subtree,
        key_count: usize,
    ) -> Option<(&Separator, [Subtree; 2])> {
        let middle = (pages.len() > 1).then(|| find_middle(pages))?;
        let separator = self.separators.get(middle - 1)?;
        let [left, right] = range.split_at(&separator.to_prefix_range(key_count));
        let children = [(pages.start..middle, left), (middle..pages.end, right)];
        Some((separator, children))
    }

    fn find_block_root(&self, pages: &Range<usize>) -> Option<Digest> {
        let root = self.blocks.get(&pages.start).copied();
        root.filter(|_| pages.len() == self.block_page_count)
    }

    /// Returns the digest of the node above `pages`, without the block that they may form.
    fn get_pages_digest(&self, pages: &Range<usize>, branches: &[Digest]) -> Digest {
        let digest = match pages.len() {
            0 | 1 => self.pages.get(pages.start),
            _ => branches.get(find_middle(pages) - 1),
        };
        digest.copied().unwrap_or_default()
    }

    fn hash_subtree(&self, pages: &Range<usize>, branches: &[Digest]) -> Digest {
        let digest = self.get_pages_digest(pages, branches);
        (self.find_block_root(pages)).map_or(digest, |root| hash_block(root, digest))
    }

    fn get_branches(&self, key_count: usize) -> &[Digest] {
        let hash_branches = || {
            let mut branches = vec![Digest::default(); self.separators.len()];
            // The lowest set bit of a branch's middle is the number of pages of its left child.
            let mut order = Vec::from_iter((1usize..).zip(&self.separators));
            order.sort_by_key(|(middle, _)| middle.trailing_zeros());
            for (middle, separator) in order {
                let half = 1 << middle.trailing_zeros();
                let children = [
                    middle - half..middle,
                    middle..self.pages.len().min(middle + half),
                ];
                let children = children.map(|pages| self.hash_subtree(&pages, &branches));
                if let Some(digest) = branches.get_mut(middle - 1) {
                    *digest = hash_branch(&separator.truncate(key_count), children);
                }
            }
            branches
        };
        (self.branches.get(key_count)).map_or(&[], |cell| cell.get_or_init(hash_branches))
    }
}
