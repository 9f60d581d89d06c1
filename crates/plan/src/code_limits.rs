//! The part of a plan that stays the same while dictionaries grow.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_primitives::Digest;
use tallyhouse_schema::{ColumnIndex, TableSchema};

use crate::{Aggregate, Expr, Interval, QueryPlan, StepFunction};

/// The greatest dictionary code of some dimensions.
pub type CodeLimits = BTreeMap<ColumnIndex, u32>;

impl Expr {
    /// If this is a step function of a column in `limits`, returns the function with the fewest steps
    /// that equals it on the codes up to that limit.
    pub fn restrict_lookup(&self, limits: &CodeLimits) -> Option<StepFunction> {
        let (column, function) = self.get_lookup()?;
        // The value at code 0 is not validated for a `NOT NULL` column, so it must not be extended.
        let limit = (*limits.get(&column)?).max(1);
        Some(function.restrict_domain(Interval::new(0, limit)))
    }

    fn get_lookup(&self) -> Option<(ColumnIndex, &StepFunction)> {
        match self {
            Self::Step(input, function) if let Self::Value(column) = **input => {
                Some((column, function))
            }
            _ => None,
        }
    }

    fn restrict_lookups(&self, limits: &CodeLimits) -> Self {
        match (self, self.restrict_lookup(limits)) {
            (Self::Step(input, _), Some(function)) => Self::Step(input.clone(), function),
            _ => self.map_operands(|operand| operand.restrict_lookups(limits)),
        }
    }
}

impl QueryPlan {
    /// Returns the dimensions whose dictionary codes are the input of a step function.
    pub fn list_lookup_columns(&self, schema: &TableSchema) -> BTreeSet<ColumnIndex> {
        let mut columns = BTreeSet::new();
        for expression in self.iter_expressions() {
            expression.visit_nodes(&mut |node| columns.extend(node.get_lookup().map(|x| x.0)));
        }
        columns.retain(|column| (schema.get_column(*column)).is_some_and(|x| x.has_dictionary()));
        columns
    }

    /// Returns a digest that is equal for plans that differ only on codes above `limits`. It serves
    /// routing and cache keys, and no proof depends on it.
    pub fn compute_restricted_digest(&self, limits: &CodeLimits) -> Digest {
        let restrict = |expression: &Expr| expression.restrict_lookups(limits);
        let restrict_aggregate = |aggregate: &Aggregate| Aggregate {
            function: aggregate.function,
            argument: restrict(&aggregate.argument),
            is_valid: restrict(&aggregate.is_valid),
            filter: restrict(&aggregate.filter),
        };
        let plan = Self {
            filter: restrict(&self.filter),
            group_keys: self.group_keys.iter().map(restrict).collect(),
            aggregates: self.aggregates.iter().map(restrict_aggregate).collect(),
            outer: self.outer.clone(),
            suppression: self.suppression,
        };
        Digest::hash_value("tallyhouse/restricted-plan/v3", &(plan, limits))
    }
}
