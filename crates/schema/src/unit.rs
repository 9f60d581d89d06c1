//! The public description of a committed range of rows.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Level;

/// An inclusive range of days since 1970-01-01 (UTC). It is empty if `first > last`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DayRange {
    pub first: i32,
    pub last: i32,
}

/// What the signed state reveals about a unit, besides its commitments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnitInfo {
    pub level: Level,
    /// Below the level's capacity only for a page.
    pub row_count: u32,
    /// The bounds of the non-NULL values of the time column; empty if there are none.
    pub days: DayRange,
}

impl DayRange {
    pub const EMPTY: Self = Self {
        first: i32::MAX,
        last: i32::MIN,
    };

    pub fn from_day(day: i32) -> Self {
        Self {
            first: day,
            last: day,
        }
    }

    pub fn is_empty(self) -> bool {
        self.first > self.last
    }

    /// Returns the smallest range that contains both. An empty operand must be [`Self::EMPTY`].
    pub fn union(self, other: Self) -> Self {
        Self {
            first: self.first.min(other.first),
            last: self.last.max(other.last),
        }
    }

    /// An empty `other` must be [`Self::EMPTY`].
    pub fn contains_range(self, other: Self) -> bool {
        self.union(other) == self
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }
}
