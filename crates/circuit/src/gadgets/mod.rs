//! Reusable constraints. Each gadget adds its constraints and asks the solver for its witnesses.

mod arithmetic;
mod extremes;
mod functions;
mod groups;
mod order;

pub use extremes::{Direction, ExtremeSource, prove_extreme};
pub use functions::pack_wires;
pub use groups::{GroupLayout, GroupShape, GroupTable, Grouping, Rows};
pub use order::{RankSelector, assert_increasing};
