//! The execution of a plan in parts, if it is too large: for the columns that round intervals, or for the
//! memory of its perturbed sums.

use std::sync::Arc;

use futures::future::try_join_all;
use tallyhouse_plan::{AggregateFunction, QueryPlan, ResultRow};

use crate::{Catalog, PlanOutput, SqlError, error::bail, lower::Request};

/// Returns two plans with half of the perturbed sums of `plan` each. No draw depends on another aggregate.
fn split_perturbed_sums(plan: &QueryPlan) -> Option<[QueryPlan; 2]> {
    let mut indexes = Vec::from_iter(0..plan.aggregates.len());
    indexes.retain(|index| plan.aggregates[*index].function == AggregateFunction::Sum);
    if indexes.len() < 2 {
        return None;
    }
    let mut halves = [plan.clone(), plan.clone()];
    halves[1].aggregates = halves[0].aggregates.split_off(indexes[indexes.len() / 2]);
    Some(halves)
}

/// Returns the rows of `outputs`, each with the cells of all.
fn merge_outputs(outputs: &[Arc<PlanOutput>]) -> Result<Arc<PlanOutput>, SqlError> {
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

impl Request {
    pub(super) fn can_execute(&self, catalog: &impl Catalog) -> bool {
        let can_execute = |plan| catalog.can_execute_plan(&self.table, plan);
        match self.parts.is_empty() {
            true if self.may_split_sums => self.can_execute_halves(catalog, &self.plan),
            true => can_execute(&self.plan),
            false => {
                self.is_plan_valid && can_execute(&self.plan) || self.parts.iter().all(can_execute)
            }
        }
    }

    /// Returns whether `catalog` can execute `plan`, whole or in halves.
    fn can_execute_halves(&self, catalog: &impl Catalog, plan: &QueryPlan) -> bool {
        catalog.can_execute_plan(&self.table, plan)
            || split_perturbed_sums(plan)
                .is_some_and(|halves| halves.iter().all(|x| self.can_execute_halves(catalog, x)))
    }

    /// Executes the plan, and halves its perturbed sums until they fit the memory of a node. The parts run
    /// in sequence, because busy nodes would refuse each for the work of the others.
    async fn execute_halves<C: Catalog>(&self, catalog: &C) -> Result<Arc<PlanOutput>, C::Error> {
        let (mut pending, mut outputs) = (vec![self.plan.clone()], Vec::new());
        while let Some(part) = pending.pop() {
            let halves = split_perturbed_sums(&part).filter(|_| self.may_split_sums);
            // An earlier attempt was refused, or a saved answer has only the halves.
            let needs_halves = halves.is_some()
                && !catalog.can_execute_plan(&self.table, &part)
                && self.can_execute_halves(catalog, &part);
            if !needs_halves {
                match catalog.execute_plan(&self.table, &part).await {
                    Err(error) if halves.is_some() && catalog.is_memory_refusal(&error) => {}
                    result => {
                        outputs.push(result?);
                        continue;
                    }
                }
            }
            pending.extend(halves.into_iter().flatten().rev());
        }
        Ok(match outputs.len() {
            1 => outputs.remove(0),
            _ => merge_outputs(&outputs)?,
        })
    }

    /// Returns the output of the whole plan. Each part costs an answer, so they are the last resort.
    pub(super) async fn execute_plan<C: Catalog>(
        &self,
        catalog: &C,
    ) -> Result<Arc<PlanOutput>, C::Error> {
        if self.parts.is_empty() {
            return self.execute_halves(catalog).await;
        }
        if self.is_plan_valid && catalog.can_execute_plan(&self.table, &self.plan) {
            match catalog.execute_plan(&self.table, &self.plan).await {
                Err(error) if catalog.is_size_denial(&error) => {}
                result => return result,
            }
        }
        let futures =
            Vec::from_iter((self.parts.iter()).map(|part| catalog.execute_plan(&self.table, part)));
        Ok(merge_outputs(&try_join_all(futures).await?)?)
    }
}
