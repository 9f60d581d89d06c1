//! Indexes and materialized views, as both nodes and verifiers see them. No I/O.
//!
//! For each full unit of a table, a view is a list of committed pages in the order of its
//! [`SortKey`]s, with a [`Separator`] between each two. Some aligned runs of pages are also
//! committed as blocks. Pages and blocks are *parts*. Holders attest the root of a tree over them.
//!
//! - A [`ViewLayout`] states what the parts' rows mean.
//! - A [`PartTree`] computes the root, and proves a [`Cover`]: the parts that a query must read.
//! - A [`RowFilter`] decides which parts those are, and which conditions all their rows pass.

#![cfg_attr(
    not(test),
    deny(
        clippy::indexing_slicing,
        clippy::unwrap_used,
        clippy::expect_used,
        clippy::panic
    )
)]

mod column_filter;
mod cover;
mod filter;
pub mod format1;
mod layout;
mod merkle;
mod sort_key;
#[cfg(test)]
mod tests;
mod tree;
mod vectors;

pub use cover::{Cover, CoverError, CoveredPart, InheritedProof, PartVectors, TreeProof};
pub use filter::{PartFilter, RowFilter};
pub use layout::{LayoutError, SortOrder, ViewLayout, ViewRows, is_attestable};
pub use sort_key::{KeyRange, NULL_KEY, Separator, SortKey};
pub use tree::{PartId, PartTree, disclosure::TreeDisclosure};
pub use vectors::OpenedVectors;
