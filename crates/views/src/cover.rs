//! Proofs of the parts of a view that a query reads in place of a unit.
//!
//! The pages of a view are the leaves of a search tree, whose branches commit to separators. A
//! verifier that descends it knows the key range of every subtree, and so why one was left out.
//! There is one such tree for each number of keys, and the attested root commits to them all.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{
    CompressedPoint, GenerationId, ViewAttestation, ViewId, compute_inherited_root,
    extend_block_chain,
};
use tallyhouse_primitives::{Digest, Geometry, Level, codec::Extension};
use tallyhouse_schema::VectorIndex;

use crate::{KeyRange, OpenedVectors, PartFilter, Separator, format1, merkle::PrunedTree};

/// These bound the memory and the stack for a forged cover. A segment has at most 2^10 pages, and
/// a generation at most 2^15 shards.
const MAX_PART_COUNT: usize = 1 << 12;
const MAX_TREE_DEPTH: usize = 16;

/// A proof of the parts of one view that stand in for one unit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub view: ViewId,
    #[serde(with = "Extension::<2>")]
    body: Body,
    format1_tree: format1::Tree,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Body {
    #[default]
    Format1,
    Tree(TreeProof),
    Inherited(InheritedProof),
}

/// The views of a segment's leading blocks, and the rows of its other blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedProof {
    pub trees: Vec<TreeProof>,
    /// The hash chain over the commitments of the leading blocks.
    pub chain: Digest,
    /// The commitment to every vector of each other block.
    pub other_blocks: Vec<Vec<CompressedPoint>>,
}

/// The nodes that a query needs of one search tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeProof {
    /// The separators are truncated to this many keys.
    pub key_count: u8,
    /// Keeps a reader of another tree from testing guesses of this one's separators.
    pub salt: [u8; 16],
    /// The hash chain over the view's secret content and the roots of the trees with fewer keys.
    pub coarser_trees: Digest,
    /// The roots of the trees with more keys.
    pub finer_trees: Vec<Digest>,
    /// In pre-order.
    pub nodes: Vec<Node>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    Pruned(Digest),
    /// Its two children follow.
    Branch(Separator),
    Page(OpenedVectors),
    /// A block, with the digest of the subtree of its pages.
    Block(OpenedVectors, Digest),
    /// The root of the vectors of a block that is not read. The subtree of its pages follows.
    SkippedBlock(Digest),
    /// The tree of a generation has these leaves in place of pages.
    Shard(ShardRoot),
    /// As [`Self::Block`] and [`Self::SkippedBlock`], for all pages of a shard of a run.
    Segment(
        #[serde(serialize_with = "Extension::<4>::serialize_variant")] OpenedVectors,
        Digest,
    ),
    SkippedSegment(#[serde(serialize_with = "Extension::<4>::serialize_variant")] Digest),
    /// Prefixes of the keys of the first and the last row of the subtree that follows.
    Bounds(#[serde(serialize_with = "Extension::<4>::serialize_variant")] Box<[Separator; 2]>),
}

/// The root of one shard of a generation, which has the form of a view's root for one unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoot {
    pub index: u32,
    pub root: Digest,
}

/// A proof of the shards of a generation that a query reads.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationCover {
    pub id: GenerationId,
    tree: TreeProof,
}

/// A full page or block that a cover opens.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CoveredPart<'a> {
    pub level: Level,
    /// Contains the keys of all its rows.
    pub range: KeyRange,
    pub vectors: PartVectors<'a>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PartVectors<'a> {
    View(&'a OpenedVectors),
    /// A block of the table's own rows, with every vector.
    Table(&'a [CompressedPoint]),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CoverError {
    #[error("the unit has no attestation of view {}", .0.0)]
    NotAttested(ViewId),
    #[error("the nodes of a view's proof do not form a tree of its layout's format")]
    Malformed,
    #[error("the view's parts and layout have the root {actual}, expected {expected}")]
    WrongRoot { expected: Digest, actual: Digest },
    #[error("the proof omits parts that can pass the filter")]
    Incomplete,
}

pub fn hash_page(vectors: Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-page/v2", &vectors)
}

pub fn hash_shard(shard: &ShardRoot) -> Digest {
    Digest::hash_value("tallyhouse/view-shard/v2", shard)
}

pub(crate) fn hash_block(vectors: Digest, pages: Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-block/v2", &(vectors, pages))
}

pub(crate) fn hash_segment(vectors: Digest, blocks: Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-segment/v4", &(vectors, blocks))
}

pub(crate) fn hash_bounds(bounds: &[Separator; 2], child: Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-bounds/v4", &(bounds, child))
}

pub(crate) fn hash_branch(separator: &Separator, children: [Digest; 2]) -> Digest {
    Digest::hash_value("tallyhouse/view-branch/v2", &(separator, children))
}

pub(crate) fn hash_tree(key_count: u8, salt: [u8; 16], top: Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-tree/v2", &(key_count, salt, top))
}

pub fn extend_chain(chain: Digest, tree: &Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-trees/v2", &(chain, tree))
}

pub fn hash_root(layout_digest: Digest, trees: Digest) -> Digest {
    Digest::hash_value("tallyhouse/view-root/v2", &(layout_digest, trees))
}

impl PartVectors<'_> {
    pub fn find_commitment(self, vector: VectorIndex) -> Option<CompressedPoint> {
        match self {
            Self::View(vectors) => vectors.find_commitment(vector),
            Self::Table(commitments) => commitments.get(usize::from(vector)).copied(),
        }
    }
}

impl Cover {
    pub fn new(view: ViewId, proof: TreeProof) -> Self {
        Self::from_body(view, Body::Tree(proof))
    }

    pub fn from_blocks(view: ViewId, proof: InheritedProof) -> Self {
        Self::from_body(view, Body::Inherited(proof))
    }

    fn from_body(view: ViewId, body: Body) -> Self {
        Self {
            view,
            body,
            format1_tree: PrunedTree(Vec::new()),
        }
    }

    /// Returns the id of the attestation that the cover opens.
    pub fn get_attested_view(&self) -> ViewId {
        match self.body {
            Body::Inherited(_) => self.view.to_inherited(),
            _ => self.view,
        }
    }

    /// Returns the number of sort keys whose separators the cover may show.
    pub fn count_keys(&self) -> usize {
        match &self.body {
            Body::Format1 => usize::MAX,
            Body::Inherited(proof) => {
                (proof.trees.iter()).fold(0, |max, x| max.max(x.key_count.into()))
            }
            Body::Tree(proof) => proof.key_count.into(),
        }
    }

    /// Returns the view's rows in the parts that the cover opens, and verifies nothing.
    pub fn count_view_rows(&self, geometry: Geometry) -> usize {
        let trees = match &self.body {
            Body::Format1 => &[],
            Body::Inherited(proof) => &proof.trees[..],
            Body::Tree(proof) => std::slice::from_ref(proof),
        };
        let count_rows = |node: &Node| match node {
            Node::Page(_) => geometry.row_capacity(Level::Page),
            Node::Block(..) => geometry.row_capacity(Level::Block),
            Node::Segment(..) => geometry.row_capacity(Level::Segment),
            Node::Pruned(_)
            | Node::Branch(_)
            | Node::SkippedBlock(_)
            | Node::Shard(_)
            | Node::SkippedSegment(_)
            | Node::Bounds(_) => 0,
        };
        trees.iter().flat_map(|x| &x.nodes).map(count_rows).sum()
    }

    /// Returns an upper bound on the number of parts, and verifies nothing.
    pub fn count_max_parts(&self) -> usize {
        let is_part = |x: &&Node| matches!(x, Node::Page(_) | Node::Block(..) | Node::Segment(..));
        let count_parts = |tree: &TreeProof| tree.nodes.iter().filter(is_part).count();
        match &self.body {
            Body::Format1 => self.format1_tree.0.len(),
            Body::Inherited(proof) => {
                proof.other_blocks.len() + proof.trees.iter().map(count_parts).sum::<usize>()
            }
            Body::Tree(proof) => count_parts(proof),
        }
    }

    /// Returns parts that hold, exactly once, every row of the unit that can pass `filter`.
    ///
    /// # Soundness
    ///
    /// `attestations` are the unit's in a verified state, and `filter` was built for its days and
    /// for the keys of the layout whose digest is `layout_digest`. Success also authenticates that
    /// layout.
    pub fn verify(
        &self,
        attestations: &[ViewAttestation],
        layout_digest: Digest,
        filter: &PartFilter,
    ) -> Result<Vec<CoveredPart<'_>>, CoverError> {
        let mut walker = Walker::new(layout_digest, filter);
        let actual = match &self.body {
            _ if !self.format1_tree.0.is_empty() => None,
            Body::Format1 => None,
            Body::Tree(proof) => walker.walk_tree(proof),
            Body::Inherited(proof) => walker.walk_blocks(proof),
        };
        let expected = find_root(attestations, self.get_attested_view())?;
        walker.check_root(expected, actual.filter(|_| walker.shards.is_empty()))?;
        Ok(walker.parts)
    }

    /// As [`Self::verify`], for a layout of format 1.
    pub fn verify_format1(
        &self,
        attestations: &[ViewAttestation],
        layout_digest: Digest,
        filter: &format1::PartFilter,
    ) -> Result<Vec<&format1::OpenedPart>, CoverError> {
        if self.body != Body::Format1 {
            return Err(CoverError::Malformed);
        }
        let expected = find_root(attestations, self.view)?;
        format1::verify_tree(&self.format1_tree, expected, layout_digest, filter)
    }
}

impl GenerationCover {
    pub fn new(id: GenerationId, tree: TreeProof) -> Self {
        Self { id, tree }
    }

    /// Returns whether the cover shows all of the tree that has `key_count` keys.
    pub fn is_whole_tree(&self, key_count: usize) -> bool {
        usize::from(self.tree.key_count) == key_count
            && !(self.tree.nodes.iter()).any(|node| matches!(node, Node::Pruned(_)))
    }

    /// Returns shards that hold, exactly once, every row of the generation that can pass `filter`,
    /// each with the range of its keys.
    ///
    /// # Soundness
    ///
    /// As for [`Cover::verify`], with the `expected` root and the days of the generation.
    pub fn verify_shards(
        &self,
        expected: Digest,
        layout_digest: Digest,
        filter: &PartFilter,
    ) -> Result<Vec<(ShardRoot, KeyRange)>, CoverError> {
        let mut walker = Walker::new(layout_digest, filter);
        let actual = walker.walk_tree(&self.tree);
        walker.check_root(expected, actual.filter(|_| walker.parts.is_empty()))?;
        Ok(walker.shards)
    }
}

fn find_root(attestations: &[ViewAttestation], view: ViewId) -> Result<Digest, CoverError> {
    let attestation = attestations.iter().find(|x| x.view == view);
    Ok(attestation.ok_or(CoverError::NotAttested(view))?.root)
}

/// Hashes untrusted trees, and collects their parts. A method returns `None` for malformed nodes.
struct Walker<'a, 'f> {
    layout_digest: Digest,
    filter: &'f PartFilter<'f>,
    parts: Vec<CoveredPart<'a>>,
    shards: Vec<(ShardRoot, KeyRange)>,
    is_complete: bool,
    has_misplaced_tree: bool,
}

impl<'a, 'f> Walker<'a, 'f> {
    fn new(layout_digest: Digest, filter: &'f PartFilter<'f>) -> Self {
        Self {
            layout_digest,
            filter,
            parts: Vec::new(),
            shards: Vec::new(),
            is_complete: true,
            has_misplaced_tree: false,
        }
    }

    fn check_root(&self, expected: Digest, actual: Option<Digest>) -> Result<(), CoverError> {
        match actual.ok_or(CoverError::Malformed)? {
            actual if actual != expected => Err(CoverError::WrongRoot { expected, actual }),
            _ if self.has_misplaced_tree => Err(CoverError::Malformed),
            _ if self.is_complete => Ok(()),
            _ => Err(CoverError::Incomplete),
        }
    }

    fn walk_blocks(&mut self, proof: &'a InheritedProof) -> Option<Digest> {
        let block_count = proof.trees.len() + proof.other_blocks.len();
        let roots = proof.trees.iter().map(|tree| self.walk_tree(tree));
        let roots: Vec<_> = roots
            .collect::<Option<_>>()
            .filter(|_| block_count <= MAX_PART_COUNT)?;
        self.parts
            .extend(proof.other_blocks.iter().map(|commitments| CoveredPart {
                level: Level::Block,
                range: KeyRange::FULL,
                vectors: PartVectors::Table(commitments),
            }));
        let chain = extend_block_chain(proof.chain, &proof.other_blocks);
        Some(compute_inherited_root(chain, block_count, &roots))
    }

    fn walk_tree(&mut self, proof: &'a TreeProof) -> Option<Digest> {
        let mut nodes = proof.nodes.iter();
        let top = self.walk_subtree(&mut nodes, KeyRange::FULL, MAX_TREE_DEPTH)?;
        let tree = hash_tree(proof.key_count, proof.salt, top);
        let trees = [&tree].into_iter().chain(&proof.finer_trees);
        let chain = trees.fold(proof.coarser_trees, extend_chain);
        // The chain starts at a secret digest, behind which no audit would see a further tree.
        let key_count = usize::from(proof.key_count).saturating_add(proof.finer_trees.len());
        self.has_misplaced_tree |= key_count != self.filter.count_keys();
        (nodes.len() == 0).then(|| hash_root(self.layout_digest, chain))
    }

    fn walk_subtree(
        &mut self,
        nodes: &mut std::slice::Iter<'a, Node>,
        range: KeyRange,
        max_depth: usize,
    ) -> Option<Digest> {
        let max_depth = max_depth.checked_sub(1)?;
        Some(match nodes.next()? {
            Node::Pruned(digest) => {
                self.is_complete &= !self.filter.selects(&range);
                *digest
            }
            Node::Branch(separator) => {
                let [left, right] = range.split_at(&separator.to_range());
                let mut walk_child = |range| self.walk_subtree(nodes, range, max_depth);
                hash_branch(separator, [walk_child(left)?, walk_child(right)?])
            }
            Node::Page(vectors) => hash_page(self.add_part(Level::Page, range, vectors)?),
            Node::Block(vectors, pages) => {
                hash_block(self.add_part(Level::Block, range, vectors)?, *pages)
            }
            Node::Segment(vectors, blocks) => {
                hash_segment(self.add_part(Level::Segment, range, vectors)?, *blocks)
            }
            Node::SkippedSegment(vectors) => {
                hash_segment(*vectors, self.walk_subtree(nodes, range, max_depth)?)
            }
            Node::Bounds(bounds) => {
                let range = range.intersect(&KeyRange::from_bounds(bounds));
                hash_bounds(bounds, self.walk_subtree(nodes, range, max_depth)?)
            }
            Node::Shard(shard) => {
                self.shards.push((*shard, range));
                hash_shard(shard)
            }
            Node::SkippedBlock(vectors) => {
                hash_block(*vectors, self.walk_subtree(nodes, range, max_depth)?)
            }
        })
    }

    fn add_part(
        &mut self,
        level: Level,
        range: KeyRange,
        vectors: &'a OpenedVectors,
    ) -> Option<Digest> {
        let root = vectors.compute_root()?;
        self.parts.push(CoveredPart {
            level,
            range,
            vectors: PartVectors::View(vectors),
        });
        (self.parts.len() <= MAX_PART_COUNT).then_some(root)
    }
}
