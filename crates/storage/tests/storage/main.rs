//! Stored units.

mod block_prefixes;
mod runs;
mod units;
mod wide_blocks;
