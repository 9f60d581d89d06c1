//! Reusable constraints. Each gadget adds its constraints and computes its witnesses.

mod aggregation;
mod arithmetic;
mod extremes;
mod functions;
mod groups;
mod order;
mod slots;
#[cfg(test)]
mod tests;

pub(crate) use aggregation::RowLocator;
pub(crate) use extremes::{Direction, ExtremeSource, prove_extreme};
pub(crate) use functions::pack_wires;
pub use groups::MIN_GROUP_LIMIT;
pub(crate) use groups::{GroupLayout, GroupShape, GroupTable, Grouping, Rows};
pub(crate) use order::NAMED_GAP_BITS;
pub(crate) use order::{RankSelector, assert_increasing};
pub(crate) use slots::{SlotMap, select_rows};
