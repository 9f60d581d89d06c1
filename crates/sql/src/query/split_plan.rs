//! The execution of a plan in parts, if it is too large: for the columns that round intervals, or for the
//! memory of its perturbed sums.

use std::sync::Arc;

use futures::future::try_join_all;
use tallyhouse_plan::{AggregateFunction, QueryPlan, ResultRow};

use crate::{Catalog, PlanOutput, SqlError, error::bail, lower::Request};

/// Consecutive aggregates of a plan.
#[derive(Clone)]
enum Part {
    Pending(QueryPlan),
    Answered(Arc<PlanOutput>),
}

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

    /// Returns `plan`, or its parts if `catalog` can execute only those: an earlier attempt was refused for
    /// memory, or a saved answer has them.
    fn list_executable_parts(&self, catalog: &impl Catalog, plan: QueryPlan) -> Vec<QueryPlan> {
        let needs_halves = self.may_split_sums
            && !catalog.can_execute_plan(&self.table, &plan)
            && self.can_execute_halves(catalog, &plan);
        match split_perturbed_sums(&plan).filter(|_| needs_halves) {
            Some(halves) => halves
                .map(|x| self.list_executable_parts(catalog, x))
                .concat(),
            None => vec![plan],
        }
    }

    /// Executes the plan, and halves its perturbed sums until they fit the memory of a node. The parts run
    /// concurrently, since they share one header.
    async fn execute_halves<C: Catalog>(&self, catalog: &C) -> Result<Arc<PlanOutput>, C::Error> {
        let mut parts = vec![Part::Pending(self.plan.clone())];
        loop {
            let expand_part = |part| match part {
                Part::Pending(plan) => Vec::from_iter(
                    (self.list_executable_parts(catalog, plan).into_iter()).map(Part::Pending),
                ),
                answered => vec![answered],
            };
            let expanded = Vec::from_iter(parts.into_iter().flat_map(expand_part));
            let futures =
                Vec::from_iter(expanded.into_iter().map(|x| self.execute_part(catalog, x)));
            parts = try_join_all(futures).await?.concat();
            let outputs = parts.iter().map(|part| match part {
                Part::Answered(output) => Some(output.clone()),
                Part::Pending(_) => None,
            });
            match outputs.collect::<Option<Vec<_>>>().as_deref() {
                Some([output]) => return Ok(output.clone()),
                Some(outputs) => return Ok(merge_outputs(outputs)?),
                None => {}
            }
        }
    }

    /// Returns the answered `part`, or its halves if it is refused for memory.
    async fn execute_part<C: Catalog>(
        &self,
        catalog: &C,
        part: Part,
    ) -> Result<Vec<Part>, C::Error> {
        let Part::Pending(plan) = &part else {
            return Ok(vec![part]);
        };
        match catalog.execute_plan(&self.table, plan).await {
            Ok(output) => Ok(vec![Part::Answered(output)]),
            Err(error) if self.may_split_sums && catalog.is_memory_refusal(&error) => {
                Ok(split_perturbed_sums(plan)
                    .ok_or(error)?
                    .map(Part::Pending)
                    .into())
            }
            Err(error) => Err(error),
        }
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
