//! The trees over the shards of a generation, and the checks of the trees that a merge reads.

use tallyhouse_primitives::Digest;
use tallyhouse_views::{
    OpenedVectors, PartFilter, Separator, ShardRoot, TreeDigests, TreeProof,
    cover::{Node, hash_page, hash_shard},
};

use super::PartTree;

impl PartTree {
    /// As [`Self::new`], with `shards` in place of pages.
    pub fn for_shards(
        seed: &[u8; 32],
        content_digest: Digest,
        key_count: usize,
        separators: Vec<Separator>,
        shards: &[ShardRoot],
    ) -> Self {
        let tree = TreeDigests {
            pages: shards.iter().map(hash_shard).collect(),
            separators,
            ..TreeDigests::default()
        };
        Self(tree).with_roots(seed, content_digest, key_count)
    }

    /// Returns a tree that selects pages, and proves nothing.
    pub fn from_separators(separators: Vec<Separator>) -> Self {
        Self(TreeDigests {
            pages: vec![Digest::default(); separators.len() + 1],
            separators,
            ..TreeDigests::default()
        })
    }

    /// Proves the leaves that [`Self::select_parts`] returns. `shards` are those of [`Self::for_shards`].
    pub fn prove_shards(
        &self,
        filter: &PartFilter,
        key_count: usize,
        shards: &[ShardRoot],
    ) -> TreeProof {
        self.prove_leaves(filter, key_count, |id, _| {
            shards.get(id.first_page).copied().map(Node::Shard)
        })
    }

    /// Returns whether the root of a decoded tree commits to its pages, separators and salts.
    ///
    /// # Soundness
    ///
    /// The caller checks the number of pages, since a branch could otherwise pass for a page.
    pub fn is_consistent(&self, key_count: usize) -> bool {
        let roots =
            (self.0.salts.iter().enumerate()).map(|(count, x)| self.0.hash_whole_tree(count, *x));
        self.0.pages.len() == self.0.separators.len() + 1
            && self.0.salts.len() == key_count + 1
            && self
                .0
                .separators
                .iter()
                .all(|x| x.values.len() <= key_count)
            && roots.eq(self.0.roots.iter().copied())
    }

    pub fn has_page(&self, index: usize, vectors: &OpenedVectors) -> bool {
        (vectors.compute_root())
            .is_some_and(|root| self.0.pages.get(index) == Some(&hash_page(root)))
    }

    /// Returns a secret that only covers with all keys reveal.
    pub fn get_finest_salt(&self) -> [u8; 16] {
        self.0.salts.last().copied().unwrap_or_default()
    }
}
