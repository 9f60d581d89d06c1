//! Indexes and materialized views, as both nodes and verifiers see them. No I/O.
//!
//! For each full unit of a table, a view is a list of committed pages in the order of its
//! [`SortKey`]s, with a [`Separator`] between each two. Some aligned runs of pages are also
//! committed as blocks. Pages and blocks are *parts*. Holders attest the root of a tree over them.
//!
//! - A [`ViewLayout`] states what the parts' rows mean.
//! - [`TreeDigests`] computes the root, and a [`Cover`] proves the parts that a query must read.
//! - A [`RowFilter`] decides which parts those are, and which conditions all their rows pass.

// No panics: `clippy.toml` lists the functions and macros that can panic.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_macros,
        clippy::disallowed_methods,
        clippy::indexing_slicing,
        clippy::string_slice
    )
)]

mod column_filter;
pub mod cover;
mod filter;
pub mod format1;
mod layout;
mod merkle;
mod sort_key;
mod tree;
mod vectors;

pub use cover::{
    Cover, CoverError, CoveredPart, GenerationCover, InheritedProof, PartVectors, ShardRoot,
    TreeProof,
};
pub use filter::{PartFilter, RowFilter};
pub use layout::{LayoutError, SortOrder, ViewLayout, ViewRows, is_attestable};
pub use sort_key::{
    KeyRange, NULL_KEY, Separator, SortKey, build_count_plan, is_comparable_number,
};
pub use tree::{PartId, TreeDigests, disclosure::TreeDisclosure};
pub use vectors::OpenedVectors;
