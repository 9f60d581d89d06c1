//! One table over committed units, whose rows contribute to the groups of a piece.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{CheckedSlice, I256, InvariantError};
use tallyhouse_proof::{Column, UnitShape};
use tallyhouse_schema::VectorIndex;

use super::{
    comparisons::merge_low_digits, deferral::defer_functions, emitter::Emitter,
    narrowing::narrow_comparisons, scan_table::ScanTable, staging::choose_stages,
};
use crate::{
    builder::{Builder, Wire},
    gadgets::{GroupLayout, GroupShape, Grouping, Rows},
    interval::IntervalExt,
    term::{DigitColumn, Kind, Lowering, Term, Variable, VariableSet, VectorFill},
};

/// Each row adds `filter * sums` to the group `keys`.
///
/// Nothing assumes that a row stands for one table row: a source of pre-aggregated rows uses its
/// count vector as the first sum, and its stored sums as the others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RowTerms {
    pub filter: Term,
    pub keys: Vec<Term>,
    pub sums: Vec<Term>,
}

/// Units that share one set of terms.
#[derive(Debug, Clone, Serialize)]
pub struct Scan {
    terms: RowTerms,
    /// In non-increasing order of level.
    pub(super) units: Vec<UnitShape>,
    fills: Vec<VectorFill>,
    /// See [`DigitColumn::parts`].
    digit_parts: Vec<(Term, usize)>,
    /// The vectors that are read, in increasing order.
    pub vectors: Vec<VectorIndex>,
}

/// What a scan contributes.
pub struct ScanRows<'a> {
    pub rows: Rows<'a>,
    /// For each key, its lowest digit or else 0.
    /// Unlike a prover's witness, a digit is known to be within its bounds.
    pub low_digits: Vec<Wire<'a>>,
    /// Set if `rows` are these terms on the scanned table itself.
    pub direct_terms: Option<(ScanTable<'a>, RowTerms)>,
    /// Whether invented rows that cancel can differ in the keys of their [intervals](super::intervals).
    /// They then cancel only in a grouping that omits those keys.
    pub has_free_keys: bool,
}

impl RowTerms {
    pub fn map_terms(&self, mut map: impl FnMut(&Term) -> Term) -> Self {
        Self {
            filter: map(&self.filter),
            keys: self.keys.iter().map(&mut map).collect(),
            sums: self.sums.iter().map(&mut map).collect(),
        }
    }

    pub fn iter_terms(&self) -> impl Iterator<Item = &Term> {
        (self.keys.iter().chain(&self.sums)).chain([&self.filter])
    }

    pub fn list_variables(&self) -> VariableSet {
        self.iter_terms()
            .flat_map(Term::variables)
            .copied()
            .collect()
    }

    pub fn compute_shape(&self, row_count: usize) -> GroupShape {
        let row_counts = Interval::new(0, row_count as u64);
        let factors = self.filter.list_factors();
        let count_values = |key: &Term| {
            let restrictions = factors.iter().filter(|x| x.variables() == key.variables());
            (restrictions.filter_map(count_passing_values)).fold(key.count_values(), usize::min)
        };
        let value_counts = self.keys.iter().map(count_values);
        GroupShape {
            key_bounds: self.keys.iter().map(Term::bounds).collect(),
            sum_bounds: (self.sums.iter())
                .map(|sum| sum.bounds().multiply(row_counts))
                .collect(),
            max_group_count: value_counts.fold(1, usize::saturating_mul).min(row_count),
        }
    }
}

impl Scan {
    /// The vectors of `units` from `first_sum_vector` on are a view's own. Columns that were added to the
    /// table later have the same indexes, and say nothing about them.
    pub(crate) fn new(
        terms: RowTerms,
        units: Vec<UnitShape>,
        lowering: &Lowering,
        first_sum_vector: Option<VectorIndex>,
    ) -> Self {
        let is_table_vector =
            |vector: &VectorIndex| first_sum_vector.is_none_or(|first| *vector < first);
        let mut fills = lowering.list_fills();
        fills.retain(|fill| is_table_vector(&fill.vector));
        let mut columns = lowering.list_digit_columns(&terms.list_variables());
        columns.retain(|x| x.digits.iter().chain(&x.validity).all(is_table_vector));
        let terms = terms.map_terms(|term| absorb_validity(term, &columns, &fills));
        let variables = terms.list_variables();
        let digit_parts = (columns.into_iter().flat_map(|column| column.parts))
            .filter(|(part, _)| variables.is_superset(part.variables()))
            .collect();
        let mut vectors = BTreeSet::from_iter(variables.iter().map(|x| x.vector));
        fills.retain(|fill| vectors.contains(&fill.vector));
        vectors.extend(fills.iter().filter_map(|fill| fill.validity));
        Self {
            terms,
            units,
            fills,
            digit_parts,
            vectors: vectors.into_iter().collect(),
        }
    }

    /// Returns the number of parts that the scan reads: every unit of every vector, by vector.
    pub fn count_parts(&self) -> usize {
        self.vectors.len() * self.units.len()
    }

    pub fn count_rows(&self) -> usize {
        self.units.iter().map(|unit| unit.row_count).sum()
    }

    pub fn compute_shape(&self) -> GroupShape {
        self.terms.compute_shape(self.count_rows())
    }

    /// Returns the shape of the groups by some of the keys, with some of the sums.
    pub fn select_shape(
        &self,
        keys: &[usize],
        sums: &[usize],
    ) -> Result<GroupShape, InvariantError> {
        let terms = RowTerms {
            filter: self.terms.filter.clone(),
            keys: self.terms.keys.try_select(keys)?,
            sums: self.terms.sums.try_select(sums)?,
        };
        Ok(terms.compute_shape(self.count_rows()))
    }

    /// Adds the scan, whose parts start at index `first_part`.
    pub(super) fn build_rows<'a>(
        &self,
        builder: &'a Builder<'a>,
        first_part: usize,
    ) -> ScanRows<'a> {
        if self.vectors.is_empty() {
            return ScanRows::from(self.emit_constant_row(builder));
        }
        let mut table = self.read_variables(builder, first_part);
        let mut terms = self.terms.clone();
        if table.has_strategies() {
            terms.sums = (terms
                .sums
                .iter()
                .map(|sum| drop_implied_factors(sum, &terms.filter)))
            .collect();
            terms = merge_low_digits(&mut table, &terms);
            if let Some(rows) = defer_functions(&mut table, &terms, &self.digit_parts) {
                return ScanRows::from(rows);
            }
        }
        let terms = narrow_comparisons(&mut table, &terms, &self.digit_parts);
        let Some(stages) = choose_stages(builder.geometry, &terms, self.count_rows()) else {
            return ScanRows {
                rows: table.emit_terms(&terms),
                low_digits: terms.keys.iter().map(|x| table.read_low_digit(x)).collect(),
                direct_terms: Some((table, terms)),
                has_free_keys: false,
            };
        };
        let inner_rows = [table.emit_terms(&stages.inner)];
        let shape = stages.inner.compute_shape(self.count_rows());
        let grouping = Grouping::new(builder, &inner_rows, &shape);
        let cells = grouping.commit_groups(GroupLayout::Dense).rows;
        let mut emitter = Emitter::for_dense_keys(cells.table, stages.domain, &cells.keys);
        ScanRows::from(Rows {
            keys: (stages.outer_keys.iter().map(|key| emitter.emit_term(key))).collect(),
            sums: (stages.outer_sums.iter())
                .map(|(index, multiplier)| cells.get_sum(*index) * emitter.emit_term(multiplier))
                .collect(),
            ..cells
        })
    }

    /// All rows are equal, so one row stands for them.
    fn emit_constant_row<'a>(&self, builder: &'a Builder<'a>) -> Rows<'a> {
        let table = builder.add_table("constant scan", 1);
        let read_constant = |term: &Term| table.add_constant(evaluate_fills(term, &self.fills));
        let weight = table.read_prefix_indicator(1)
            * self.count_rows() as u64
            * read_constant(&self.terms.filter);
        Rows {
            table,
            row_count: 1,
            keys: self.terms.keys.iter().map(read_constant).collect(),
            sums: (self
                .terms
                .sums
                .iter()
                .map(|sum| weight * read_constant(sum)))
            .collect(),
            has_unproved_sums: false,
        }
    }

    /// Adds the table.
    fn read_variables<'a>(&self, builder: &'a Builder<'a>, first_part: usize) -> ScanTable<'a> {
        let ranges = UnitShape::list_row_ranges(builder.geometry, &self.units);
        let row_count = ranges.last().map_or(0, |range| range.end);
        let table = builder.add_table("scan", row_count);
        let presence = table.read_indicator(ranges);
        let read_vector = |(index, vector): (usize, &VectorIndex)| {
            let parts = first_part + index * self.units.len()..;
            let input = builder.add_input(self.units.iter().copied().zip(parts));
            let unbounded = Interval::new(I256::MIN, I256::MAX);
            (
                *vector,
                table.read_column(Column::Committed(input), unbounded),
            )
        };
        let committed = BTreeMap::from_iter(self.vectors.iter().enumerate().map(read_vector));
        let mut variables = committed.clone();
        let get_committed = |vector| table.require_wire(committed.get(&vector));
        for fill in &self.fills {
            let is_stored = fill.validity.map_or(presence, get_committed);
            variables.insert(
                fill.vector,
                get_committed(fill.vector) + !is_stored * fill.value,
            );
        }
        let padding = self.fills.iter().map(|x| (x.vector, x.value.into()));
        ScanTable::new(row_count, presence, variables, padding.collect())
    }
}

impl<'a> From<Rows<'a>> for ScanRows<'a> {
    fn from(rows: Rows<'a>) -> Self {
        let low_digits = vec![rows.table.add_constant(0); rows.keys.len()];
        Self {
            rows,
            low_digits,
            direct_terms: None,
            has_free_keys: false,
        }
    }
}

/// If `factor` is a step function of one variable, returns at how many values it is not zero.
fn count_passing_values(factor: &Term) -> Option<usize> {
    let Kind::Step(input, function) = factor.kind() else {
        return None;
    };
    let Kind::Variable(_) = input.kind() else {
        return None;
    };
    let bounds = input.bounds();
    let (mut start, mut value, mut count) = (bounds.min, function.initial_value(), I256::ZERO);
    for (end, next_value) in function.iter_steps().chain([(bounds.max + 1, 0)]) {
        count += (end - start) * I256::from(value != 0);
        (start, value) = (end, next_value);
    }
    usize::try_from(count).ok()
}

/// Removes from the entries of the factors of `sum` the conditions that `filter * sum` has as factors
/// anyway. A difference of nullable timestamps then becomes affine.
fn drop_implied_factors(sum: &Term, filter: &Term) -> Term {
    let mut conditions = [sum.list_factors(), filter.list_factors()].concat();
    conditions.retain(|factor| factor.bounds().is_boolean());
    let simplify_entry = |(coefficient, entry): &(I256, Term)| {
        let factors = entry.list_factors().into_iter();
        (
            *coefficient,
            Term::from_product(factors.filter(|x| !conditions.contains(x))),
        )
    };
    let factors = sum
        .list_factors()
        .into_iter()
        .map(|factor| match factor.kind() {
            Kind::Linear(constant, entries) if !factor.is_affine() && !factor.has_function() => {
                Term::from_sum(*constant, entries.iter().map(simplify_entry))
            }
            _ => factor,
        });
    Term::from_product(factors)
}

/// Returns the value of `term` on a row whose committed vectors are all zero.
fn evaluate_fills(term: &Term, fills: &[VectorFill]) -> I256 {
    term.evaluate_point(|variable: &Variable| {
        let fill = fills.iter().find(|x| x.vector == variable.vector);
        fill.map_or(I256::ZERO, |fill| fill.value.into())
    })
}

/// Lowers the degree of a product of a column's validity and a function `f` of its digits. They are
/// constant under NULL, so `validity * f = f - (1 - validity) * f(NULL)`.
fn absorb_validity(product: &Term, columns: &[DigitColumn], fills: &[VectorFill]) -> Term {
    let mut factors = product.list_factors();
    for column in columns {
        let is_validity = |factor: &Term| matches!(factor.kind(), Kind::Variable(x) if Some(x.vector) == column.validity);
        let is_function = |factor: &Term| {
            let mut vectors = factor.variables().iter().map(|x| &x.vector);
            factor.has_function() && vectors.all(|x| column.digits.contains(x))
        };
        if let Some(validity) = factors.iter().find(|x| is_validity(x)).cloned()
            && let Some(function) = factors.iter_mut().find(|x| is_function(x))
        {
            let (bounds, if_null) = (function.bounds(), evaluate_fills(function, fills));
            let summands = [(I256::ONE, function.clone()), (if_null, validity.clone())];
            *function = Term::from_sum(-if_null, summands).narrow_bounds(bounds.include_zero());
            factors.extract_if(.., |factor| *factor == validity).next();
        }
    }
    match factors.len() < product.list_factors().len() {
        true => Term::from_product(factors).narrow_bounds(product.bounds()),
        false => product.clone(),
    }
}
