//! Whether a view can answer a query.

use std::collections::BTreeMap;

use serde::Serialize;
use tallyhouse_circuit::QueryCircuit;
use tallyhouse_ledger_types::Access;
use tallyhouse_plan::{DaysByColumn, FilterOutcome, GrantNoise, LIVE_DAYS_KEY, RowFacts};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{ColumnIndex, Role};
use tallyhouse_views::ViewLayout;

use crate::CompiledQuery;

/// All that the check of a layout reads of a query, so that equal digests imply equal results.
#[derive(Serialize)]
pub struct LayoutChecker<'a> {
    circuit: &'a QueryCircuit,
    days: DaysByColumn,
    /// The outcomes of the conditions on dates and timestamps, in a unit whose days all pass.
    day_outcomes: BTreeMap<ColumnIndex, FilterOutcome>,
}

impl LayoutChecker<'_> {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/layout-checker/v4", self)
    }

    /// Returns `None` unless a trusted `layout` can answer the query. Otherwise returns the columns
    /// whose conditions a unit's days must decide: a view that is too coarse for a range of times
    /// still serves the units that lie wholly inside it.
    pub fn check_layout(&self, layout: &ViewLayout) -> Option<Vec<ColumnIndex>> {
        let mut facts = RowFacts {
            days: self.days.clone(),
            outcomes: BTreeMap::new(),
        };
        if !layout.can_answer(self.circuit, &facts) {
            facts.outcomes = self.day_outcomes.clone();
            if facts.outcomes.is_empty() || !layout.can_answer(self.circuit, &facts) {
                return None;
            }
            for (column, outcome) in &self.day_outcomes {
                facts.outcomes.remove(column);
                if facts.outcomes.is_empty() || !layout.can_answer(self.circuit, &facts) {
                    facts.outcomes.insert(*column, *outcome);
                }
            }
        }
        Some(facts.outcomes.into_keys().collect())
    }
}

impl CompiledQuery {
    pub fn build_layout_checker(&self) -> LayoutChecker<'_> {
        let head = &self.table().head;
        let mut days = self.list_column_days(head.days, &head.column_days);
        // A view without days still serves the units that have no expired rows.
        days.remove(&LIVE_DAYS_KEY);
        LayoutChecker {
            circuit: self.circuit(),
            days,
            day_outcomes: self.filter().assume_days_pass(),
        }
    }

    /// See [`LayoutChecker::check_layout`].
    pub fn check_layout(&self, layout: &ViewLayout) -> Option<Vec<ColumnIndex>> {
        self.build_layout_checker().check_layout(layout)
    }

    /// Returns whether `access` shows no true value of a measure. It then reads no view that
    /// [groups by one](Self::groups_by_measure).
    pub fn hides_true_values(&self, access: &Access) -> bool {
        let terms = access.aggregate.as_ref().filter(|_| !access.can_select);
        terms.is_some_and(|x| {
            x.policy.get_noise(&self.circuit().schema) == GrantNoise::Rows
                && x.policy.list_true_value_options().is_empty()
        })
    }

    /// Returns whether the groups of a view, whose number the shape of a proof shows, depend on the values of a
    /// measure. Any grant can count its NULLs.
    pub fn groups_by_measure(&self, layout: &ViewLayout) -> bool {
        let (Some(rollup), circuit) = (layout.get_rollup(), self.circuit()) else {
            return false;
        };
        let columns = circuit.schema.iter_columns().zip(circuit.layout.columns());
        (columns.filter(|((_, column), _)| column.role == Role::Measure)).any(
            |((index, _), own)| {
                let mut digits = own
                    .list_vectors()
                    .into_iter()
                    .filter(|x| Some(*x) != own.validity);
                digits.any(|vector| rollup.key_vectors.contains(&vector))
                    || (rollup.computed.buckets.iter()).any(|x| x.list_columns().contains(&index))
            },
        )
    }
}
