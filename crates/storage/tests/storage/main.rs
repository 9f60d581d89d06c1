//! Stored units.

mod units;
mod wide_blocks;
