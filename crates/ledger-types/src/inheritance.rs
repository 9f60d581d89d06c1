//! The attestations that a segment inherits from its blocks, until its own views are attested.
//!
//! The chunk that fills a segment carries a hash chain over the commitments of all its blocks. For
//! each view, the ledger combines that with the roots of the leading blocks that have the view. A
//! query can then read those blocks' views, and only the rows of the other blocks.

use tallyhouse_primitives::Digest;

use crate::{CompressedPoint, ViewAttestation, ViewId, state::manifest::VIEW_COLUMN_COUNT};

/// The limit on a table's default indexes, which do not count towards `max_views_per_table`.
pub const MAX_DEFAULT_INDEXES: usize = 24;

impl ViewId {
    /// The views that an owner creates have smaller ids.
    pub const FIRST_DEFAULT: Self = Self(1 << 27);
    const INHERITED_BIT: u32 = 1 << 31;
    /// Names the hash chain in a chunk's segment. The state does not keep it.
    pub const BLOCK_CHAIN: Self = Self(u32::MAX);

    /// Returns the first of the consecutive ids of `count` default indexes. They share their columns of
    /// the manifest with the fewest declared views.
    pub fn get_first_default(count: usize) -> Self {
        let offset = count.next_multiple_of(VIEW_COLUMN_COUNT) - count;
        Self(Self::FIRST_DEFAULT.0 + offset as u32)
    }

    /// Returns the id of the default index with this id once its layout has changed.
    pub fn get_next_default(self) -> Self {
        let stride = MAX_DEFAULT_INDEXES.next_multiple_of(VIEW_COLUMN_COUNT);
        Self(self.0.saturating_add(stride as u32))
    }

    pub fn is_default_index(self) -> bool {
        self >= Self::FIRST_DEFAULT
    }

    /// Returns the id under which a segment has its inherited attestation of this view.
    pub fn to_inherited(self) -> Self {
        Self(self.0 | Self::INHERITED_BIT)
    }
}

impl ViewAttestation {
    /// Returns the entry by which a chunk lets a segment inherit. `chain` is over all its blocks.
    pub fn from_block_chain(chain: Digest) -> Self {
        Self {
            view: ViewId::BLOCK_CHAIN,
            root: chain,
            page_count: 0,
        }
    }
}

/// Appends the commitments of each of `blocks` to `chain`, which starts as the default digest.
pub fn extend_block_chain<'a>(
    chain: Digest,
    blocks: impl IntoIterator<Item = &'a Vec<CompressedPoint>>,
) -> Digest {
    let append = |chain, block| Digest::hash_value("tallyhouse/block-chain/v2", &(chain, block));
    blocks.into_iter().fold(chain, append)
}

/// `view_roots` are those of the first blocks of a segment of `block_count` blocks.
pub fn compute_inherited_root(chain: Digest, block_count: usize, view_roots: &[Digest]) -> Digest {
    let content = (chain, block_count, view_roots);
    Digest::hash_value("tallyhouse/inherited-view/v2", &content)
}
