//! Cuboids: the generations of automatic views, one for each view and partition.
//!
//! No node has the rows of a partition. The holders of each of its *sources*, usually a run, group their own
//! rows for all cuboids together (`grouping`). These partial `cells` are hashed, and not committed to. The
//! cuboid's team takes the outline that `f + 1` holders agree on, cuts the partition into shards (`plan`), and
//! adds up the cells of each (`assembly`). A `window` limits the cells that exist at once.
//! From there on, a cuboid is a generation like any other.
//!
//! See `journal/cuboids.md`.

mod assembly;
mod cells;
mod grouping;
mod pass;
mod plan;
mod window;

pub(super) use self::{
    assembly::CuboidInputs,
    grouping::{GetCellsDigest, GroupingJob, HeldCells, ReadCells},
    pass::CuboidCaches,
};
pub use self::{
    cells::{CellCodec, CellOutline},
    plan::{CellPlan, ShardCells},
};
