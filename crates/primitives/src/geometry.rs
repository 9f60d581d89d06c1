//! The sizes of the row ranges that are committed to.

use serde::{Deserialize, Serialize};

/// The size class of a unit: an aligned range of rows with one commitment per vector.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Level {
    Page,
    Block,
    Segment,
}

/// The unit sizes of a network, fixed by its reference string.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Geometry {
    /// log2 of the rows in a page.
    pub page_bits: u8,
    /// log2 of the pages in a block, and of the blocks in a segment.
    pub fanout_bits: u8,
}

impl Geometry {
    /// Pages of 2^12 rows, blocks of 2^16 and segments of 2^20.
    pub const DEFAULT: Self = Self {
        page_bits: 12,
        fanout_bits: 4,
    };
    /// The smallest supported sizes: pages of 2^8 rows, blocks of 2^9 and segments of 2^10.
    pub const SMALLEST: Self = Self {
        page_bits: 8,
        fanout_bits: 1,
    };

    pub fn is_supported(self) -> bool {
        (Self::SMALLEST.page_bits..=14).contains(&self.page_bits)
            && (Self::SMALLEST.fanout_bits..=5).contains(&self.fanout_bits)
    }

    /// Returns log2 of the rows in a full unit of `level`.
    pub fn row_bits(self, level: Level) -> u32 {
        u32::from(self.page_bits) + level as u32 * u32::from(self.fanout_bits)
    }

    /// Returns the rows in a full unit of `level`.
    pub fn row_capacity(self, level: Level) -> usize {
        1 << self.row_bits(level)
    }

    /// Returns the pages in a block, which is also the blocks in a segment.
    pub fn fanout(self) -> usize {
        1 << self.fanout_bits
    }
}
