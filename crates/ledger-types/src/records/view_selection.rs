//! The record by which a table's coordinators change its automatic views.

use serde::{Deserialize, Serialize};
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::Signable;

use crate::{TableId, ViewId};

pub const MAX_AUTOMATIC_VIEWS: usize = 1_024;
/// The limit in the blocks of formats 4 and 5.
pub const MAX_FORMAT_4_AUTOMATIC_VIEWS: usize = 48;
/// Automatic views do not count toward a table's metadata quota, so this bounds each one's encoded plan.
pub const MAX_AUTOMATIC_PLAN_BYTES: usize = 16 << 10;

/// Each signer has computed it from the signed reports of all coordinators but `f`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSelection {
    pub table: TableId,
    /// The last height at which a block can apply it.
    pub expires_at_height: u64,
    /// It applies only while the table has exactly these automatic views, in ascending order.
    pub expected_views: Vec<ViewId>,
    pub removed_views: Vec<ViewId>,
    pub added_plans: Vec<QueryPlan>,
}

impl Signable for ViewSelection {
    const NAMESPACE: &'static str = "tallyhouse/view-selection/v4";
}
