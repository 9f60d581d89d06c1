//! The variables of a scanned table, and the weighted rows that terms over them yield.

use std::{collections::BTreeMap, ops::Range};

use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;
use tallyhouse_schema::VectorIndex;

use super::{
    coarsening::FIRST_NEAR_CODE,
    emitter::{Emitter, choose_index_bits, multiply_all},
    scan::RowTerms,
};
use crate::{
    builder::{FormatVersion, Wire},
    gadgets::Rows,
    interval::IntervalExt,
    term::{Kind, Term},
};

/// Above this degree, two sumchecks over a large table cost less than one.
const MAX_LAYER_DEGREE: u32 = 3;
/// The indexes of the variables that [`ScanTable::bind_variable`] adds. No table has such vectors.
const BOUND_VECTORS: Range<VectorIndex> = 0xc000..0xc400;

/// The table of a scan under construction.
pub struct ScanTable<'a> {
    /// The end of the last unit's rows.
    pub row_count: usize,
    pub presence: Wire<'a>,
    pub variables: BTreeMap<VectorIndex, Wire<'a>>,
    /// The variables' values on padding rows, unless they are zero.
    pub padding: BTreeMap<VectorIndex, I256>,
    /// The variable that stands for each term of [`Self::bind_variable`].
    bound_variables: BTreeMap<Term, Term>,
}

impl<'a> ScanTable<'a> {
    pub fn new(
        row_count: usize,
        presence: Wire<'a>,
        variables: BTreeMap<VectorIndex, Wire<'a>>,
        padding: BTreeMap<VectorIndex, I256>,
    ) -> Self {
        Self {
            row_count,
            presence,
            variables,
            padding,
            bound_variables: BTreeMap::new(),
        }
    }

    /// Returns whether the strategies of format 2 apply. One page would not repay their tables.
    pub fn has_strategies(&self) -> bool {
        let table = self.presence.table;
        table.builder.has_version(FormatVersion::V2)
            && table.row_bits > table.builder.geometry.page_bits.into()
    }

    /// Returns the wire of `term`, which contains no function.
    pub fn emit_polynomial(&self, term: &Term) -> Wire<'a> {
        Emitter::for_committed(self.presence.table, self.variables.clone(), []).emit_term(term)
    }

    /// Returns one variable for the affine `term`, or `None` if there are too many such variables.
    ///
    /// # Soundness
    ///
    /// `term` must be within `bounds` on every row.
    pub fn bind_variable(&mut self, term: &Term, bounds: Interval) -> Option<Term> {
        if let Some(variable) = self.bound_variables.get(term) {
            return Some(variable.clone());
        }
        let vector = BOUND_VECTORS.clone().nth(self.bound_variables.len())?;
        self.variables.insert(vector, self.emit_polynomial(term));
        self.padding.insert(vector, self.evaluate_padding(term));
        let variable = Term::from_vector(vector, bounds);
        self.bound_variables.insert(term.clone(), variable.clone());
        Some(variable)
    }

    /// Returns a summand of `term` that is a variable with the least value 0, or else 0.
    pub fn read_low_digit(&self, term: &Term) -> Wire<'a> {
        let entries = match term.kind() {
            Kind::Linear(_, entries) if entries.len() > 1 => &entries[..],
            _ => &[],
        };
        let digit = entries
            .iter()
            .find_map(|(factor, entry)| match entry.kind() {
                Kind::Variable(x)
                    if *factor == 1
                        && entry.bounds().min == 0
                        && entry.bounds().max < I256::from(FIRST_NEAR_CODE) =>
                {
                    let digit = (self.presence.table).require_wire(self.variables.get(&x.vector));
                    Some(digit.with_bounds(entry.bounds()))
                }
                _ => None,
            });
        digit.unwrap_or_else(|| self.presence.table.add_constant(0))
    }

    pub fn evaluate_padding(&self, term: &Term) -> I256 {
        term.evaluate_point(|x| self.padding.get(&x.vector).copied().unwrap_or_default())
    }

    pub fn emit_terms(&self, terms: &RowTerms) -> Rows<'a> {
        let table = self.presence.table;
        // In a table of a few pages look-ups are committed, and cost more than a range check.
        let terms = terms.map_terms(|term| match table.is_large() {
            true => term.expand_steps(choose_index_bits(table.row_bits)),
            false => term.clone(),
        });
        let mut emitter = Emitter::for_committed(table, self.variables.clone(), terms.iter_terms());
        if !terms.keys.iter().chain(&terms.sums).any(Term::has_function) {
            emitter.prefer_committed_conditions(self.row_count);
        }
        let mut filter = emitter.emit_factors(&terms.filter);
        let mut sums = Vec::from_iter(terms.sums.iter().map(|sum| emitter.emit_factors(sum)));
        if table.is_large() {
            split_layers(&mut filter, &mut sums);
        }
        let filter = multiply_all(table, filter).with_bounds(terms.filter.bounds());
        let padding_filter = self.evaluate_padding(&terms.filter);
        let emit_weight = |(sum, factors): (&Term, _)| {
            // Subtracting the public weight of a padding row keeps an affine weight affine.
            let padding_weight = padding_filter.wrapping_mul(self.evaluate_padding(sum));
            let weight = filter * multiply_all(table, factors) - !self.presence * padding_weight;
            weight.with_bounds(sum.bounds().include_zero())
        };
        let sums = terms.sums.iter().zip(sums).map(emit_weight).collect();
        Rows {
            table,
            row_count: self.row_count,
            sums,
            keys: terms.keys.iter().map(|x| emitter.emit_term(x)).collect(),
            has_unproved_sums: false,
        }
    }
}

/// Derives the conditions among the factors of the filter and of each sum, and then the whole
/// filter, if the weights' degree would otherwise exceed [`MAX_LAYER_DEGREE`].
fn split_layers<'a>(filter: &mut Vec<Wire<'a>>, sums: &mut [Vec<Wire<'a>>]) {
    let add_degrees = |factors: &Vec<Wire>| factors.iter().map(|x| x.get_degree()).sum::<u32>();
    let sum_degree = sums.iter().map(add_degrees).max().unwrap_or(0);
    if add_degrees(filter) + sum_degree <= MAX_LAYER_DEGREE {
        return;
    }
    let derives_factors = add_degrees(filter) > MAX_LAYER_DEGREE;
    let factors = filter.iter_mut().filter(|_| derives_factors);
    for factor in factors
        .chain(sums.iter_mut().flatten())
        .filter(|x| x.bounds.is_boolean())
    {
        *factor = factor.derive_column();
    }
    if let Some(first) = filter.first() {
        *filter = vec![multiply_all(first.table, filter.clone()).derive_column()];
    }
}
