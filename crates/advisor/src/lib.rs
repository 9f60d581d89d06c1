//! Chooses a table's automatic views. No I/O, and equal inputs give equal results on every machine.
//!
//! Each query is reduced to the [`Feature`]s that a view needs to answer it (`features`, `observation`). The
//! queries of an owner's log or of the coordinators' reports (`traffic`) determine the keys and aggregates that
//! views may have (`key`, `space`). [`select_views`] searches their combinations (`search`, `selection`) by a
//! cost model (`model`), whose statistics come from a [`RowSample`] (`sample`, `distribution`, `table`).
//!
//! See `journal/cuboid-selection.md`.

mod distribution;
mod features;
mod grants;
mod key;
mod model;
mod observation;
mod sample;
mod search;
mod selection;
mod space;
mod table;
mod traffic;

pub use features::{Bound, Feature, build_view_plan, list_query_features, list_view_features};
pub use grants::list_initial_plans;
pub use observation::{
    ObservedBranch, ObservedQuery, Observer, QueryDetails, Restriction, ViewSupport, Window,
};
pub use sample::RowSample;
pub use selection::{ViewChange, estimate_scanned_rows, select_views};
pub use table::{
    ExistingIndex, ExistingView, SAMPLED_SEGMENT_COUNT, SegmentDays, StoredView, TableProfile,
    TableState,
};
pub use traffic::{Traffic, TrafficReport};
