//! Stored units.

mod block_prefixes;
mod units;
mod wide_blocks;
