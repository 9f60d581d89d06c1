//! The execution of a plan in parts, if the columns for the rounding of intervals make it too large.

use std::sync::Arc;

use futures::future::try_join_all;
use tallyhouse_plan::ResultRow;

use crate::{Catalog, PlanOutput, error::bail, lower::Request};

impl Request {
    pub(super) fn can_execute(&self, catalog: &impl Catalog) -> bool {
        let can_execute = |plan| catalog.can_execute_plan(&self.table, plan);
        self.is_plan_valid && can_execute(&self.plan)
            || !self.parts.is_empty() && self.parts.iter().all(can_execute)
    }

    /// Returns the output of the whole plan. Each part costs an answer, so they are the last resort.
    pub(super) async fn execute_plan<C: Catalog>(
        &self,
        catalog: &C,
    ) -> Result<Arc<PlanOutput>, C::Error> {
        if self.parts.is_empty() {
            return catalog.execute_plan(&self.table, &self.plan).await;
        }
        if self.is_plan_valid && catalog.can_execute_plan(&self.table, &self.plan) {
            match catalog.execute_plan(&self.table, &self.plan).await {
                Err(error) if catalog.is_size_denial(&error) => {}
                result => return result,
            }
        }
        let futures =
            Vec::from_iter((self.parts.iter()).map(|part| catalog.execute_plan(&self.table, part)));
        let outputs = try_join_all(futures).await?;
        let mut merged = PlanOutput::clone(&outputs[0]);
        for output in &outputs[1..] {
            let get_keys = |row: &ResultRow| row.keys.clone();
            let (rows, part_rows) = (&mut merged.result.rows, &output.result.rows);
            if !rows.iter().map(get_keys).eq(part_rows.iter().map(get_keys)) {
                bail!(Internal, "the parts of a plan have different groups");
            }
            for (row, part_row) in rows.iter_mut().zip(part_rows) {
                row.cells.extend(&part_row.cells);
            }
        }
        Ok(Arc::new(merged))
    }
}
