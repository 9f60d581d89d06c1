//! Statements from the days of the time column alone, which is how format 1 built them.

use std::collections::BTreeMap;

use tallyhouse_opening::Commitment;
use tallyhouse_plan::{CodeLimits, Expr, RowFacts, RowSet};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{DayRange, UnitInfo, VectorIndex};

use super::{PieceStatement, group_by_rollup};
use crate::{CircuitError, QueryCircuit, Rollup};

impl QueryCircuit {
    /// Returns the statement of the piece over `units`. `get_commitment` receives an index into
    /// `units` and one of [`Self::list_vectors`].
    ///
    /// # Soundness
    ///
    /// The units and commitments must come from the signed state of the table whose schema,
    /// dictionaries and days were passed to [`Self::new`].
    pub fn build_statement(
        &self,
        units: &[UnitInfo],
        get_commitment: impl Fn(usize, VectorIndex) -> Option<Commitment>,
    ) -> Result<PieceStatement, CircuitError> {
        self.build_rollup_statement(units, |_| None, get_commitment)
    }

    /// As [`Self::build_statement`], where the units for which `get_rollup` returns a rollup hold
    /// pre-aggregated rows.
    ///
    /// # Soundness
    ///
    /// Such a unit's rows must have the meaning that its rollup states, and its days must bound
    /// the rows that they stand for. The rollup's summands must be valid for the table.
    pub fn build_rollup_statement<'a>(
        &self,
        units: &[UnitInfo],
        get_rollup: impl Fn(usize) -> Option<&'a Rollup>,
        get_commitment: impl Fn(usize, VectorIndex) -> Option<Commitment>,
    ) -> Result<PieceStatement, CircuitError> {
        let to_row_set = |unit: &UnitInfo| RowSet {
            is_retraction: false,
            level: unit.level,
            row_count: unit.row_count as usize,
            facts: self.describe_days(unit.days),
        };
        let classes = self.classify_units(units).into_iter();
        self.assemble_statement(
            &Vec::from_iter(units.iter().map(to_row_set)),
            classes.flat_map(|class| group_by_rollup(class, &get_rollup)),
            &CodeLimits::new(),
            |_, rollup, lowering| self.lower_plain_terms(rollup, lowering),
            get_commitment,
        )
    }

    pub(crate) fn describe_days(&self, days: DayRange) -> RowFacts {
        let time_column = self.schema.find_time_column();
        RowFacts {
            days: BTreeMap::from_iter(time_column.map(|(index, _)| (index, days))),
            ..RowFacts::default()
        }
    }

    /// Drops the units whose days fail the filter, and separates those whose days decide its
    /// conditions on time from those that must evaluate them.
    fn classify_units(&self, units: &[UnitInfo]) -> Vec<Vec<usize>> {
        let time_column = self.schema.find_time_column().map(|(index, _)| index);
        let mut conjuncts = self.plan.filter.clone().into_conjuncts();
        conjuncts.retain(|conjunct| {
            let mut reads_time = false;
            conjunct.visit_nodes(&mut |node| {
                reads_time |= matches!(node, Expr::Value(x) if Some(*x) == time_column);
            });
            reads_time
        });
        let condition = Expr::all(conjuncts);
        let validity = self
            .layout
            .find_day_vectors()
            .and_then(|(_, vector)| vector);
        // `None` if no row passes, or else whether the rows must evaluate the condition.
        let classify_days = |days| {
            let term = self
                .lower_for_days(&self.describe_days(days).days)
                .lower_expression(&condition);
            let is_undecided = term.variables().iter().any(|x| Some(x.vector) != validity);
            (term.get_constant() != Some(I256::ZERO)).then_some(is_undecided)
        };
        let mut units = Vec::from_iter(units.iter().enumerate().filter(|x| x.1.row_count > 0));
        let get_days = |(_, unit): &(usize, &UnitInfo)| unit.days;
        units.sort_by_key(|x| (get_days(x).is_empty(), get_days(x).first, get_days(x).last));
        // Lowering is slow, and what holds for a range of days holds for all units within it.
        let mut pending = Vec::from_iter(
            units.chunk_by(|left, right| get_days(left).is_empty() == get_days(right).is_empty()),
        );
        let mut classes = BTreeMap::<bool, Vec<usize>>::new();
        while let Some(group) = pending.pop() {
            let days = group
                .iter()
                .map(get_days)
                .fold(DayRange::EMPTY, DayRange::union);
            match classify_days(days) {
                Some(true) if group.len() > 1 && group.iter().any(|x| get_days(x) != days) => {
                    pending.extend(group.chunks(group.len().div_ceil(2)));
                }
                Some(is_undecided) => classes
                    .entry(is_undecided)
                    .or_default()
                    .extend(group.iter().map(|(index, _)| index)),
                None => {}
            }
        }
        classes.values_mut().for_each(|class| class.sort_unstable());
        classes.into_values().collect()
    }
}
