//! The specialization of a query to a set of units.

use std::{cmp::Reverse, collections::BTreeMap};

use tallyhouse_commit::Commitment;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{Digest, Geometry, I256};
use tallyhouse_proof::UnitShape;
use tallyhouse_schema::{DayRange, UnitInfo, VectorIndex};

use super::{
    outputs::build_outputs,
    rollup::Rollup,
    scan::{RowTerms, Scan},
};
use crate::{
    CircuitError, Cost, QueryCircuit, cost::estimate_cost, query::Partials, term::Lowering,
};

/// One vector of one unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct InputId {
    /// An index into the units that were passed to [`QueryCircuit::build_statement`].
    pub unit: usize,
    pub vector: VectorIndex,
}

/// What a piece proves: that its committed outputs are a query's partial results over some units.
#[derive(Debug, Clone)]
pub struct PieceStatement {
    pub(crate) geometry: Geometry,
    pub(crate) partials: Partials,
    pub(crate) has_fixed_classes: bool,
    /// Empty if no row can pass the filter.
    pub(crate) scans: Vec<Scan>,
    /// One for each part of each scan, as are the next two lists.
    inputs: Vec<InputId>,
    pub(crate) row_counts: Vec<usize>,
    pub(crate) commitments: Vec<Commitment>,
    digest: Digest,
}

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
        let (mut scans, mut inputs) = (Vec::new(), Vec::new());
        let classes = self.classify_units(units).into_iter();
        for (rollup, mut class) in classes.flat_map(|class| group_by_rollup(class, &get_rollup)) {
            class.sort_by_key(|unit| Reverse(units[*unit].level));
            let infos = Vec::from_iter(class.iter().map(|x| units[*x]));
            if let Some(scan) = self.build_scan(&infos, rollup)? {
                for &vector in &scan.vectors {
                    inputs.extend(class.iter().map(|&unit| InputId { unit, vector }));
                }
                scans.push(scan);
            }
        }
        let find_commitment = |&InputId { unit, vector }| {
            get_commitment(unit, vector).ok_or(CircuitError::MissingCommitment { unit, vector })
        };
        let commitments = (inputs.iter().map(find_commitment)).collect::<Result<Vec<_>, _>>()?;
        let content = (
            self.geometry,
            &self.partials,
            self.has_fixed_classes,
            &scans,
            &commitments,
        );
        Ok(PieceStatement {
            geometry: self.geometry,
            partials: self.partials.clone(),
            has_fixed_classes: self.has_fixed_classes,
            digest: Digest::hash_value("tallyhouse/circuit/piece/v1", &content),
            scans,
            row_counts: (inputs.iter().map(|x| units[x.unit].row_count as usize)).collect(),
            inputs,
            commitments,
        })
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
            let term = self.lower_for_days(days).lower_expression(&condition);
            let is_undecided = term.variables().iter().any(|x| Some(x.vector) != validity);
            (term.get_constant() != Some(I256::ZERO)).then_some(is_undecided)
        };
        let mut indexes = Vec::from_iter((0..units.len()).filter(|x| units[*x].row_count > 0));
        let get_days = |index: &usize| units[*index].days;
        indexes.sort_by_key(|x| (get_days(x).is_empty(), get_days(x).first, get_days(x).last));
        // Lowering is slow, and what holds for a range of days holds for all units within it.
        let mut pending = Vec::from_iter(
            indexes.chunk_by(|left, right| get_days(left).is_empty() == get_days(right).is_empty()),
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
                Some(is_undecided) => classes.entry(is_undecided).or_default().extend(group),
                None => {}
            }
        }
        classes.values_mut().for_each(|class| class.sort_unstable());
        classes.into_values().collect()
    }

    /// Returns `None` if no row can pass the filter.
    fn build_scan(
        &self,
        units: &[UnitInfo],
        rollup: Option<&Rollup>,
    ) -> Result<Option<Scan>, CircuitError> {
        let day_ranges = units.iter().map(|x| x.days).filter(|x| !x.is_empty());
        let lowering = self.lower_for_days(day_ranges.fold(DayRange::EMPTY, DayRange::union));
        let Some(mut terms) = self.lower_terms(&lowering) else {
            return Ok(None);
        };
        if let Some(rollup) = rollup {
            terms = (self.rewrite_terms(&terms, rollup, &lowering))
                .ok_or(CircuitError::InsufficientRollup)?;
        }
        let to_shape = |unit: &UnitInfo| UnitShape {
            level: unit.level,
            row_count: unit.row_count as usize,
        };
        let shapes = units.iter().map(to_shape).collect();
        Ok(Some(Scan::new(terms, shapes, &lowering)))
    }

    /// Returns `None` if no row can pass the filter.
    pub(super) fn lower_terms(&self, lowering: &Lowering) -> Option<RowTerms> {
        let filter = lowering.lower_expression(&self.plan.filter);
        if filter.get_constant() == Some(I256::ZERO) {
            return None;
        }
        let filtered = lowering.assume_filter(&self.plan.filter);
        let lower_all = |list: &[Expr]| list.iter().map(|x| filtered.lower_expression(x)).collect();
        Some(RowTerms {
            filter,
            keys: lower_all(&self.keys),
            sums: lower_all(&self.sums),
        })
    }

    pub(super) fn lower_for_days(&self, days: DayRange) -> Lowering<'_> {
        Lowering::new(&self.schema, &self.layout, &self.bounds, days)
    }
}

/// Splits `units` into the sets that share a rollup, in order of first occurrence.
fn group_by_rollup<'a>(
    units: Vec<usize>,
    get_rollup: impl Fn(usize) -> Option<&'a Rollup>,
) -> Vec<(Option<&'a Rollup>, Vec<usize>)> {
    let mut groups: Vec<(_, Vec<_>)> = Vec::new();
    for unit in units {
        let rollup = get_rollup(unit);
        match groups.iter_mut().find(|(other, _)| *other == rollup) {
            Some((_, group)) => group.push(unit),
            None => groups.push((rollup, vec![unit])),
        }
    }
    groups
}

impl PieceStatement {
    /// Identifies the statement. A proof, secret or verdict for one statement serves every
    /// statement with the same digest, whichever query it came from.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Returns what the prover reads, in the order that [`prove_piece`](crate::prove_piece) expects.
    pub fn list_inputs(&self) -> &[InputId] {
        &self.inputs
    }

    /// Returns the number of rows that the prover reads.
    pub fn count_rows(&self) -> usize {
        self.scans.iter().map(Scan::count_rows).sum()
    }

    pub fn estimate_cost(&self) -> Result<Cost, CircuitError> {
        estimate_cost(self.geometry, |builder| {
            build_outputs(builder, self);
            Ok(())
        })
    }
}
