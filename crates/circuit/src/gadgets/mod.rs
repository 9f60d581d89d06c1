//! Reusable constraints. Each gadget adds its constraints and asks the solver for its witnesses.

mod arithmetic;
mod extremes;
mod functions;
mod groups;
mod order;

<<<<<<< HEAD
pub(crate) use aggregation::RowLocator;
pub(crate) use extremes::{Direction, ExtremeSource, prove_extreme};
pub(crate) use functions::pack_wires;
pub use groups::MIN_GROUP_LIMIT;
pub(crate) use groups::{GroupLayout, GroupShape, GroupTable, Grouping, Rows};
pub(crate) use order::NAMED_GAP_BITS;
pub(crate) use order::{RankSelector, assert_increasing};
pub(crate) use slots::{SlotMap, select_rows};
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
pub(crate) use aggregation::RowLocator;
pub(crate) use extremes::{Direction, ExtremeSource, prove_extreme};
pub(crate) use functions::pack_wires;
pub(crate) use groups::{GroupLayout, GroupShape, GroupTable, Grouping, Rows};
pub(crate) use order::{RankSelector, assert_increasing};
pub(crate) use slots::{SlotMap, select_rows};
=======
pub use extremes::{Direction, ExtremeSource, prove_extreme};
pub use functions::pack_wires;
pub use groups::{GroupLayout, GroupShape, GroupTable, Grouping, Rows};
pub use order::{RankSelector, assert_increasing};
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
