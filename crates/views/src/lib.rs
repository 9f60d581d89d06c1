//! Indexes and materialized views, as both nodes and verifiers see them. No I/O.
//!
//! For each full unit of a table, a view is a list of committed *parts* (pages and blocks) that is
//! sorted by the view's leading dimension. Holders attest the root of a tree over the parts.
//!
//! - A [`ViewLayout`] states what the parts' rows mean.
//! - A [`PartTree`] computes the root, and proves a [`Cover`]: the parts that a query must read.
//! - A [`PartFilter`] decides which parts those are, and verifies a cover.

#![cfg_attr(
    not(test),
    deny(
        clippy::indexing_slicing,
        clippy::unwrap_used,
        clippy::expect_used,
        clippy::panic
    )
)]

mod cover;
mod filter;
mod layout;
mod merkle;

pub use cover::{Cover, CoverError, OpenedPart, Part, PartBounds, PartTree};
pub use filter::PartFilter;
pub use layout::{LayoutError, ViewLayout, ViewRows, is_attestable};
