//! One table over committed units, whose rows contribute to the groups of a piece.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;
use tallyhouse_proof::{Column, UnitShape};
use tallyhouse_schema::VectorIndex;

use super::{
    emitter::{Emitter, choose_index_bits},
    staging::choose_stages,
};
use crate::{
    builder::{Builder, Wire},
    gadgets::{GroupLayout, GroupShape, Grouping, Rows},
    interval::IntervalExt,
    term::{Term, Variable, VariableSet, VectorFill},
};

/// log2 of the most pages for which comparisons of wide integers use the general path.
const MAX_SMALL_TABLE_PAGE_BITS: u32 = 4;

/// Each row adds `filter * sums` to the group `keys`.
///
/// Nothing assumes that a row stands for one table row: a source of pre-aggregated rows uses its
/// count vector as the first sum, and its stored sums as the others.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct RowTerms {
    pub filter: Term,
    pub keys: Vec<Term>,
    pub sums: Vec<Term>,
}

/// Units that share one set of terms.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct Scan {
    terms: RowTerms,
    /// In non-increasing order of level.
    units: Vec<UnitShape>,
    fills: Vec<VectorFill>,
    /// The vectors that are read, in increasing order.
    pub vectors: Vec<VectorIndex>,
}

impl RowTerms {
    fn iter_terms(&self) -> impl Iterator<Item = &Term> {
        (self.keys.iter().chain(&self.sums)).chain([&self.filter])
    }

    fn list_variables(&self) -> VariableSet {
        self.iter_terms()
            .flat_map(Term::variables)
            .copied()
            .collect()
    }

    fn compute_shape(&self, row_count: usize) -> GroupShape {
        let row_counts = Interval::new(0, row_count as u64);
        let value_counts = self.keys.iter().map(Term::count_values);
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
    /// `fills` must give every variable a value within its bounds on padding rows.
    pub fn new(terms: RowTerms, units: Vec<UnitShape>, mut fills: Vec<VectorFill>) -> Self {
        let mut vectors = BTreeSet::from_iter(terms.list_variables().iter().map(|x| x.vector));
        fills.retain(|fill| vectors.contains(&fill.vector));
        vectors.extend(fills.iter().filter_map(|fill| fill.validity));
        Self {
            terms,
            units,
            fills,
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
    pub fn select_shape(&self, keys: &[usize], sums: &[usize]) -> GroupShape {
        let select =
            |terms: &[Term], indexes: &[usize]| indexes.iter().map(|x| terms[*x].clone()).collect();
        let terms = RowTerms {
            filter: self.terms.filter.clone(),
            keys: select(&self.terms.keys, keys),
            sums: select(&self.terms.sums, sums),
        };
        terms.compute_shape(self.count_rows())
    }

    /// Adds the scan, whose parts start at index `first_part`.
    pub fn build_rows<'a>(&self, builder: &'a Builder<'a>, first_part: usize) -> Rows<'a> {
        if self.vectors.is_empty() {
            return self.emit_constant_row(builder);
        }
        let Some(stages) = choose_stages(builder.geometry, &self.terms, self.count_rows()) else {
            return self.emit_terms(builder, first_part, &self.terms);
        };
        let inner_rows = [self.emit_terms(builder, first_part, &stages.inner)];
        let shape = stages.inner.compute_shape(self.count_rows());
        let grouping = Grouping::new(builder, &inner_rows, &shape);
        let cells = grouping.commit_groups(GroupLayout::Dense).rows;
        let mut emitter = Emitter::for_dense_keys(cells.table, stages.domain, &cells.keys);
        Rows {
            keys: (stages.outer_keys.iter().map(|key| emitter.emit_term(key))).collect(),
            sums: (stages.outer_sums.iter())
                .map(|(index, multiplier)| cells.sums[*index] * emitter.emit_term(multiplier))
                .collect(),
            ..cells
        }
    }

    /// All rows are equal, so one row stands for them.
    fn emit_constant_row<'a>(&self, builder: &'a Builder<'a>) -> Rows<'a> {
        let table = builder.add_table("constant scan", 1);
        let read_constant = |term: &Term| table.add_constant(self.evaluate_padding(term));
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

    fn emit_terms<'a>(
        &self,
        builder: &'a Builder<'a>,
        first_part: usize,
        terms: &RowTerms,
    ) -> Rows<'a> {
        let (row_count, presence, variables) = self.read_variables(builder, first_part);
        let table = presence.table;
        // In a table of a few pages look-ups are committed, and cost more than a range check.
        let is_large =
            table.row_bits > u32::from(builder.geometry.page_bits) + MAX_SMALL_TABLE_PAGE_BITS;
        let expand = |term: &Term| match is_large {
            true => term.expand_steps(choose_index_bits(table.row_bits)),
            false => term.clone(),
        };
        let terms = RowTerms {
            filter: expand(&terms.filter),
            keys: terms.keys.iter().map(expand).collect(),
            sums: terms.sums.iter().map(expand).collect(),
        };
        let mut emitter = Emitter::for_committed(table, variables, terms.iter_terms());
        let filter = emitter.emit_term(&terms.filter);
        let padding_filter = self.evaluate_padding(&terms.filter);
        let mut emit_weight = |sum: &Term| {
            // Subtracting the public weight of a padding row keeps an affine weight affine.
            let padding_weight = padding_filter.wrapping_mul(self.evaluate_padding(sum));
            let weight = filter * emitter.emit_term(sum) - !presence * padding_weight;
            weight.with_bounds(sum.bounds().include_zero())
        };
        let sums = terms.sums.iter().map(&mut emit_weight).collect();
        Rows {
            table,
            row_count,
            sums,
            keys: terms.keys.iter().map(|x| emitter.emit_term(x)).collect(),
            has_unproved_sums: false,
        }
    }

    /// Adds the table. Returns the end of its rows, its presence column and its variables.
    fn read_variables<'a>(
        &self,
        builder: &'a Builder<'a>,
        first_part: usize,
    ) -> (usize, Wire<'a>, BTreeMap<VectorIndex, Wire<'a>>) {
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
        for fill in &self.fills {
            let is_stored = fill.validity.map_or(presence, |vector| committed[&vector]);
            variables.insert(
                fill.vector,
                committed[&fill.vector] + !is_stored * fill.value,
            );
        }
        (row_count, presence, variables)
    }

    fn evaluate_padding(&self, term: &Term) -> I256 {
        term.evaluate_point(|variable: &Variable| {
            let fill = self.fills.iter().find(|x| x.vector == variable.vector);
            fill.map_or(I256::ZERO, |fill| fill.value.into())
        })
    }
}
