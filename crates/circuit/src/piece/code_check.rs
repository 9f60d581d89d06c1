//! The proof that no row of a piece has a dictionary code above a limit.
//!
//! # Soundness
//!
//! The statement's step functions of that dimension equal the plan's only up to the limit. So every
//! row is checked, whether or not it passes the filter, and also if the statement has no scan.

use serde::Serialize;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;
use tallyhouse_proof::{Column, UnitShape};

use crate::builder::Builder;

/// The claim that one code vector of some units is at most `limit`.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct CodeCheck {
    /// In non-increasing order of level.
    pub units: Vec<UnitShape>,
    /// The index of the first unit's part. Those of the other units follow it.
    pub first_part: usize,
    pub limit: u32,
}

impl CodeCheck {
    pub fn assert_limit<'a>(&self, builder: &'a Builder<'a>) {
        let ranges = UnitShape::list_row_ranges(builder.geometry, &self.units);
        let table = builder.add_table("codes", ranges.last().map_or(0, |range| range.end));
        let input = builder.add_input(self.units.iter().copied().zip(self.first_part..));
        let codes = table.read_column(Column::Committed(input), Interval::new(0, u32::MAX));
        (-codes + self.limit).assert_small(I256::from(self.limit));
    }
}
