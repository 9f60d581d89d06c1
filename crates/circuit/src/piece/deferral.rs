//! Deferred functions: a scan evaluates only some factors of its filter, and groups the rows that
//! pass them by the inputs of all other functions. Those are then evaluated once for each *cell*.

use std::collections::BTreeMap;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;
use tallyhouse_schema::VectorIndex;

use super::{narrowing::narrow_comparisons, scan::RowTerms, scan_table::ScanTable};
use crate::{
    gadgets::{GroupLayout, Grouping, Rows},
    interval::IntervalExt,
    term::{Kind, Term},
};

/// A class has one bit for each of this many factors. The scan keeps all later ones.
const MAX_OPTIONAL_FACTORS: usize = 6;
/// Cells with more columns would cost more than any functions.
const MAX_COLUMN_COUNT: usize = 64;

/// Two groupings whose composition equals one.
pub struct Deferral {
    /// Over the scan's variables.
    pub inner: RowTerms,
    /// Over the keys of `inner` from vector 0 on, and its sums from [`MAX_COLUMN_COUNT`] on.
    pub outer: RowTerms,
}

/// Returns the factors of the filter that the prover may keep in the scan or defer.
pub fn list_optional_factors(terms: &RowTerms) -> Vec<Term> {
    let factors = terms.filter.list_factors().into_iter();
    (factors
        .filter(Term::has_function)
        .take(MAX_OPTIONAL_FACTORS))
    .collect()
}

/// Returns the rows of `terms` as functions of cells, or `None` if the prover declines.
///
/// # Soundness
///
/// The cells are right only up to cancellation. Each function has at most one provable value for
/// any input, within its bounds or not, so rows that cancel still do afterwards.
pub fn defer_functions<'a>(
    table: &mut ScanTable<'a>,
    terms: &RowTerms,
    digit_parts: &[(Term, usize)],
) -> Option<Rows<'a>> {
    if !terms.iter_terms().any(Term::has_function) {
        return None;
    }
    let builder = table.presence.table.builder;
    let class_count = 2 << list_optional_factors(terms).len();
    let class = builder.choose_option(class_count, |solver| {
        solver.choose_deferral(table, terms, class_count)
    })?;
    let Deferral { mut inner, outer } = Deferral::new(terms, class, table.row_count)?;

    // An unused cell then has the inputs of a padding row, which are within all bounds.
    let origins = Vec::from_iter(inner.keys.iter().map(|key| table.evaluate_padding(key)));
    let max_count = inner.compute_shape(table.row_count).max_group_count;
    for (key, origin) in inner.keys.iter_mut().zip(&origins) {
        *key = key.clone().subtract(Term::from_constant(*origin));
    }
    let shape = inner.compute_shape(table.row_count);
    let inner = narrow_comparisons(table, &inner, digit_parts);
    let sources = [table.emit_terms(&inner)];
    let grouping = Grouping::new(builder, &sources, &shape);
    let capacity = builder.choose_capacity(max_count, |solver| grouping.get_groups(solver).count);
    let cells = grouping
        .commit_groups(GroupLayout::Sparse { capacity })
        .rows;
    let keys = cells.keys.iter().zip(&origins).map(|(key, x)| *key + *x);
    let sums = (MAX_COLUMN_COUNT as VectorIndex..).zip(cells.sums);
    let cell_table = ScanTable::new(
        cells.row_count,
        cells.table.add_constant(1),
        (0..).zip(keys).chain(sums).collect(),
        (0..).zip(origins).collect(),
    );
    Some(Rows {
        has_unproved_sums: true,
        ..cell_table.emit_terms(&outer)
    })
}

impl Deferral {
    /// The lowest bit of `class` defers all products too, which pays off if few rows pass. Each
    /// higher bit keeps one of the [optional factors](list_optional_factors) in the scan.
    pub fn new(terms: &RowTerms, class: usize, row_count: usize) -> Option<Self> {
        let (defers_products, kept_mask) = (class & 1 == 1, class >> 1);
        let optional_factors = list_optional_factors(terms);
        let is_kept = |factor: &Term| {
            let index = optional_factors.iter().position(|other| other == factor);
            index.is_none_or(|index| kept_mask >> index & 1 == 1)
        };
        let (kept, deferred): (Vec<_>, Vec<_>) =
            terms.filter.list_factors().into_iter().partition(is_kept);
        let (mut inputs, mut inner_sums) = (Inputs::default(), Vec::new());
        inputs.defers_products = defers_products;
        let outer_filter = Term::from_product(deferred.iter().map(|x| inputs.replace_inputs(x)));
        let outer_keys = Vec::from_iter(terms.keys.iter().map(|x| inputs.replace_inputs(x)));
        let split_sum = |sum: &Term| {
            let factors = match sum.kind() {
                Kind::Linear(I256::ZERO, entries) if let [(scale, product)] = &entries[..] => {
                    [vec![Term::from_constant(*scale)], product.list_factors()].concat()
                }
                _ => sum.list_factors(),
            };
            let (functions, others): (Vec<_>, Vec<_>) = factors
                .into_iter()
                .partition(|x| defers_products || x.has_function());
            let row_counts = Interval::new(0, row_count as u64);
            let inner_sum = Term::from_product(others);
            let bounds = inner_sum.bounds().multiply(row_counts);
            let vector = MAX_COLUMN_COUNT + insert_distinct(&mut inner_sums, inner_sum);
            let factors = functions.iter().map(|factor| inputs.replace_inputs(factor));
            Term::from_product(factors.chain([Term::from_vector(vector as VectorIndex, bounds)]))
                .narrow_bounds(sum.bounds().multiply(row_counts))
        };
        let outer = RowTerms {
            filter: outer_filter,
            keys: outer_keys,
            sums: terms.sums.iter().map(split_sum).collect(),
        };
        let inner = RowTerms {
            filter: Term::from_product(kept),
            keys: inputs.keys,
            sums: inner_sums,
        };
        let is_valid = !inputs.has_variable_divisor
            && inner.keys.len() + inner.sums.len() <= MAX_COLUMN_COUNT
            && (terms.filter.list_factors().iter()).all(|factor| factor.bounds().is_boolean());
        is_valid.then_some(Self { inner, outer })
    }
}

/// The largest subterms that contain nothing to defer.
#[derive(Default)]
struct Inputs {
    defers_products: bool,
    keys: Vec<Term>,
    replacements: BTreeMap<Term, Term>,
    /// A quotient is not unique if its divisor is outside its bounds.
    has_variable_divisor: bool,
}

impl Inputs {
    /// Returns `term` over one variable for each of its inputs.
    fn replace_inputs(&mut self, term: &Term) -> Term {
        if let Some(replacement) = self.replacements.get(term) {
            return replacement.clone();
        }
        if let Kind::Divide(_, divisor) = term.kind() {
            self.has_variable_divisor |= divisor.get_constant().is_none();
        }
        let is_deferred = term.has_function() || (self.defers_products && !term.is_affine());
        let replacement = if is_deferred || term.get_constant().is_some() {
            term.map_operands(|operand| self.replace_inputs(operand))
        } else {
            let vector = insert_distinct(&mut self.keys, term.clone());
            Term::from_vector(vector as VectorIndex, term.bounds())
        };
        self.replacements.insert(term.clone(), replacement.clone());
        replacement
    }
}

/// Returns the index of `term` in `terms`, after appending it if it is new.
fn insert_distinct(terms: &mut Vec<Term>, term: Term) -> usize {
    terms.iter().position(|x| *x == term).unwrap_or_else(|| {
        terms.push(term);
        terms.len() - 1
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deferral_needs_a_boolean_filter_and_few_columns() {
        let is_valid = |key_count: usize, max_filter: i32| {
            let read_vector = |vector, max| Term::from_vector(vector, Interval::new(0, max));
            let terms = RowTerms {
                filter: read_vector(0, max_filter),
                keys: (1..=key_count as VectorIndex)
                    .map(|x| read_vector(x, 9))
                    .collect(),
                sums: vec![Term::from_constant(1)],
            };
            Deferral::new(&terms, 0, 100).is_some()
        };
        assert!(is_valid(MAX_COLUMN_COUNT - 1, 1));
        assert!(!is_valid(MAX_COLUMN_COUNT, 1) && !is_valid(1, 2));
    }
}
