//! The digests of the search trees over the pages of one view of one unit.

pub(crate) mod disclosure;

use std::{collections::BTreeMap, ops::Range, sync::OnceLock};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Geometry, Level, codec::Extension};

use crate::{
    KeyRange, Separator,
    cover::{
        extend_chain, hash_block, hash_bounds, hash_branch, hash_root, hash_segment, hash_tree,
    },
    sort_key::MAX_SORT_KEYS,
};

/// A page of a view's rows, an aligned block of such pages, or all pages of a full shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    pub level: Level,
    pub first_page: usize,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TreeDigests {
    /// The root of the vectors of all pages, if they are also committed as one segment, and
    /// prefixes of the keys of its first and its last row.
    #[serde(with = "Extension::<4>")]
    pub segment: Option<(Digest, [Separator; 2])>,
    /// The digest of each page.
    pub pages: Vec<Digest>,
    /// The root of the vectors of each block, by its first page.
    pub blocks: BTreeMap<usize, Digest>,
    pub block_page_count: usize,
    /// Entry `i` lies between the pages `i` and `i + 1`.
    pub separators: Vec<Separator>,
    /// Starts the hash chain over the roots. It lets a node check a copy of the view's secret content.
    pub content_digest: Digest,
    /// This and the following lists have one entry for each number of keys, from 0.
    pub salts: Vec<[u8; 16]>,
    pub roots: Vec<Digest>,
    /// The digest of the branch at each separator.
    #[serde(skip)]
    pub branches: [OnceLock<Vec<Digest>>; MAX_SORT_KEYS + 1],
}

/// The pages below a node, with the range of their keys.
pub type Subtree = (Range<usize>, KeyRange);

impl PartId {
    pub const SEGMENT: Self = Self {
        level: Level::Segment,
        first_page: 0,
    };

    pub fn from_page(first_page: usize) -> Self {
        let level = Level::Page;
        Self { level, first_page }
    }

    pub fn from_block(first_page: usize) -> Self {
        let level = Level::Block;
        Self { level, first_page }
    }

    /// Returns the parts of `level` within this one.
    pub fn iter_parts(self, geometry: Geometry, level: Level) -> impl Iterator<Item = Self> {
        let page_count = geometry.row_capacity(level) >> geometry.page_bits;
        let first_pages = self
            .list_pages(geometry)
            .filter(move |x| x.is_multiple_of(page_count));
        first_pages.map(move |first_page| Self { level, first_page })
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

impl TreeDigests {
    pub fn hash_whole_tree(&self, key_count: usize, salt: [u8; 16]) -> Digest {
        let top = self.hash_subtree(&(0..self.pages.len()), self.get_branches(key_count));
        let top = self.get_segment(key_count).map_or(top, |(root, bounds)| {
            hash_bounds(&bounds, hash_segment(root, top))
        });
        hash_tree(key_count as u8, salt, top)
    }

    /// Returns `segment`, with its bounds truncated to `key_count` keys.
    pub fn get_segment(&self, key_count: usize) -> Option<(Digest, [Separator; 2])> {
        let (root, bounds) = self.segment.as_ref()?;
        Some((*root, bounds.each_ref().map(|x| x.truncate(key_count))))
    }

    pub fn get_whole_tree(&self, key_count: usize) -> Subtree {
        let range = self
            .get_segment(key_count)
            .map(|(_, bounds)| KeyRange::from_bounds(&bounds));
        (0..self.pages.len(), range.unwrap_or(KeyRange::FULL))
    }

    /// Returns the root that holders attest.
    pub fn compute_root(&self, layout_digest: Digest) -> Digest {
        let chain = self.roots.iter().fold(self.content_digest, extend_chain);
        hash_root(layout_digest, chain)
    }

    /// Returns the separator and the children of a branch, or `None` for a page.
    pub fn split_subtree(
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

    pub fn find_block_root(&self, pages: &Range<usize>) -> Option<Digest> {
        let root = self.blocks.get(&pages.start).copied();
        root.filter(|_| pages.len() == self.block_page_count)
    }

    /// Returns the digest of the node above `pages`, without the block that they may form.
    pub fn get_pages_digest(&self, pages: &Range<usize>, branches: &[Digest]) -> Digest {
        let digest = match pages.len() {
            0 | 1 => self.pages.get(pages.start),
            _ => branches.get(find_middle(pages) - 1),
        };
        digest.copied().unwrap_or_default()
    }

    pub fn hash_subtree(&self, pages: &Range<usize>, branches: &[Digest]) -> Digest {
        let digest = self.get_pages_digest(pages, branches);
        (self.find_block_root(pages)).map_or(digest, |root| hash_block(root, digest))
    }

    pub fn get_branches(&self, key_count: usize) -> &[Digest] {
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
