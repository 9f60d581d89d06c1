//! Two-stage grouping: group a large table by small raw inputs, then apply filters and step
//! functions to the dense result, where they are public functions of the row index.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_plan::StepFunction;
use tallyhouse_primitives::{Geometry, I256};
use tallyhouse_schema::VectorIndex;

use super::scan::RowTerms;
use crate::{
    cost::{FACTOR_NS, LEAF_NS, PUBLIC_CELL_NS, SMALL_CELL_NS, estimate_lookup},
    interval::{IntervalExt, count_bits},
    term::{Term, Variable, VariableSet, count_domain_bits},
};

/// Bounds the verifier's work, which is linear in the size of the dense result.
const MAX_DENSE_BITS: u32 = 16;
/// Every subset of this many sets of variables is tried.
const MAX_CANDIDATES: usize = 7;

/// A grouping of `inner` on the large table, whose dense result is grouped again.
pub struct Stages {
    pub inner: RowTerms,
    /// One variable for each inner key. The outer terms read only these.
    pub domain: Vec<Variable>,
    pub outer_keys: Vec<Term>,
    /// For each sum, the index of an inner sum and its multiplier.
    pub outer_sums: Vec<(usize, Term)>,
}

/// What the inner key holds, besides the keys that are not functions of `variables`.
#[derive(Clone)]
struct Choice {
    variables: VariableSet,
    /// Whether it holds the number of remaining filter factors that a row passes. The weights then
    /// need no product, which often saves the whole row sumcheck.
    counts_passes: bool,
    /// Whether it holds the remaining conditions of the sums, such as FILTER clauses, to that end.
    holds_conditions: bool,
}

/// Returns the cheapest two-stage grouping, if it is cheaper than a direct one.
pub fn choose_stages(geometry: Geometry, terms: &RowTerms, row_count: usize) -> Option<Stages> {
    let model = CostModel::new(geometry, terms, row_count);
    let candidates = (model.factors.iter())
        .filter(|(_, (cost, _))| *cost > 0)
        .map(|(term, _)| term)
        .chain(&terms.keys)
        .map(|term| (count_domain_bits(term.variables()), term.variables()))
        .filter(|(bits, _)| (1..=MAX_DENSE_BITS).contains(bits));
    let mut candidates = Vec::from_iter(BTreeSet::from_iter(candidates));
    candidates.truncate(MAX_CANDIDATES);
    let choices = (0..4usize << candidates.len()).map(|mask| {
        let selected =
            (candidates.iter().enumerate()).filter(|(bit, _)| mask >> (bit + 2) & 1 == 1);
        Choice {
            variables: selected.flat_map(|(_, (_, x))| x.iter().copied()).collect(),
            counts_passes: mask & 1 == 1,
            holds_conditions: mask & 2 == 2,
        }
    });
    let (cost, choice) = choices
        .filter_map(|choice| Some((model.estimate_stages(&choice)?, choice)))
        .min_by_key(|(cost, _)| *cost)?;
    let direct = Choice {
        variables: VariableSet::new(),
        counts_passes: false,
        holds_conditions: false,
    };
    (cost < model.estimate_scan(&direct)).then(|| build_stages(terms, &choice))
}

struct CostModel<'a> {
    terms: &'a RowTerms,
    /// For each factor and key: its cost on the large table, and the part of that cost
    /// that counting passes saves.
    factors: BTreeMap<Term, (u64, u64)>,
    factor_cost: u64,
}

impl<'a> CostModel<'a> {
    fn new(geometry: Geometry, terms: &'a RowTerms, row_count: usize) -> Self {
        let factor_cost = FACTOR_NS * row_count as u64;
        let get_cost = |term: &Term, is_multiplied: bool| {
            let is_polynomial = !term.is_affine() && !term.has_function();
            let length = 1 << count_domain_bits(term.variables()).min(MAX_DENSE_BITS);
            let (virtual_cost, committed_cost) = estimate_lookup(geometry, row_count, length);
            virtual_cost.min(committed_cost) * u64::from(term.has_function())
                + factor_cost * (u64::from(is_multiplied) + u64::from(is_polynomial))
        };
        let mut factors = BTreeMap::new();
        for key in &terms.keys {
            factors.insert(key.clone(), (get_cost(key, false), 0));
        }
        for product in terms.sums.iter().map(Term::list_factors) {
            for factor in &product {
                factors.insert(factor.clone(), (get_cost(factor, product.len() > 1), 0));
            }
        }
        for factor in terms.filter.list_factors() {
            let cost = get_cost(&factor, true);
            factors.insert(factor, (cost, factor_cost));
        }
        Self {
            terms,
            factors,
            factor_cost,
        }
    }

    /// Returns the part of the large table's cost that depends on the choice.
    fn estimate_scan(&self, choice: &Choice) -> u64 {
        let remaining = self.factors.iter().filter(|x| !choice.covers(x.0));
        let costs =
            remaining.map(|(_, (cost, saving))| cost - saving * u64::from(choice.counts_passes));
        let is_multiplied = |condition: &&Term| {
            let mut products = self.terms.sums.iter().map(Term::list_factors);
            products.any(|factors| factors.len() > 1 && factors.contains(condition))
        };
        let conditions = choice.list_conditions(self.terms);
        let saving = conditions.iter().filter(is_multiplied).count() as u64 * self.factor_cost;
        costs.sum::<u64>().saturating_sub(saving)
    }

    /// Returns the cost of both stages, or `None` if the dense result is too large.
    fn estimate_stages(&self, choice: &Choice) -> Option<u64> {
        let remaining_keys = self.terms.keys.iter().filter(|key| !choice.covers(key));
        let mut bits = count_domain_bits(&choice.variables);
        bits += remaining_keys.map(|x| x.bounds().count_bits()).sum::<u32>();
        bits += choice.list_conditions(self.terms).len() as u32;
        if choice.counts_passes {
            let (_, remaining) = choice.split_factors(&self.terms.filter);
            if !remaining.iter().all(|factor| factor.bounds().is_boolean()) {
                return None;
            }
            bits += count_bits(I256::from(remaining.len() as u64));
        }
        let covered = self.factors.keys().filter(|term| choice.covers(term));
        let public_column_count = 1 + covered.filter(|term| !term.is_affine()).count() as u64;
        let cell_cost = 2 * LEAF_NS
            + (SMALL_CELL_NS + FACTOR_NS) * self.terms.sums.len() as u64
            + PUBLIC_CELL_NS * public_column_count;
        (bits <= MAX_DENSE_BITS).then(|| self.estimate_scan(choice) + (cell_cost << bits))
    }
}

impl Choice {
    fn covers(&self, term: &Term) -> bool {
        self.variables.is_superset(term.variables())
    }

    /// Returns the factors of the sums that become inner keys although they are not covered.
    fn list_conditions(&self, terms: &RowTerms) -> BTreeSet<Term> {
        let sums = terms.sums.iter().filter(|_| self.holds_conditions);
        let factors = sums.flat_map(|sum| self.split_factors(sum).1);
        factors
            .filter(|x| x.bounds().is_boolean() && x.has_function())
            .collect()
    }

    /// Returns the factors of `term` that are covered, and the others.
    fn split_factors(&self, term: &Term) -> (Vec<Term>, Vec<Term>) {
        (term.list_factors().into_iter()).partition(|factor| self.covers(factor))
    }
}

fn build_stages(terms: &RowTerms, choice: &Choice) -> Stages {
    let mut inner_keys = Vec::from_iter(choice.variables.iter().copied().map(Term::from));
    let remaining_keys = terms.keys.iter().filter(|key| !choice.covers(key));
    let conditions = choice.list_conditions(terms);
    inner_keys.extend(BTreeSet::from_iter(
        remaining_keys.chain(&conditions).cloned(),
    ));
    let (mut outer_filter, mut inner_filter) = choice.split_factors(&terms.filter);
    let mut pass_condition = None;
    if choice.counts_passes && !inner_filter.is_empty() {
        let all_pass = StepFunction::at_least(I256::from(inner_filter.len() as u64));
        let count = Term::from_sum(
            0,
            std::mem::take(&mut inner_filter)
                .into_iter()
                .map(|factor| (I256::ONE, factor)),
        );
        let variable = Term::from_vector(inner_keys.len() as VectorIndex, count.bounds());
        pass_condition = Some(variable.apply_step(&all_pass));
        inner_keys.push(count);
    }

    let to_variable = |(index, key): (VectorIndex, &Term)| Term::from_vector(index, key.bounds());
    let outer_variables = Vec::from_iter((0..).zip(&inner_keys).map(to_variable));
    let replacements = BTreeMap::from_iter(inner_keys.iter().zip(&outer_variables));
    for factor in &mut outer_filter {
        *factor = replace_terms(factor, &replacements);
    }
    outer_filter.extend(pass_condition);

    let mut inner_sums = Vec::new();
    let mut split_sum = |sum: &Term| {
        let is_outer = |factor: &Term| choice.covers(factor) || conditions.contains(factor);
        let (outer_factors, inner_factors): (Vec<_>, _) =
            sum.list_factors().into_iter().partition(is_outer);
        let inner_sum = Term::from_product(inner_factors);
        let existing = inner_sums.iter().position(|other| *other == inner_sum);
        if existing.is_none() {
            inner_sums.push(inner_sum);
        }
        let outer_factors = outer_factors
            .iter()
            .map(|x| replace_terms(x, &replacements));
        let multiplier = Term::from_product(outer_factors.chain(outer_filter.iter().cloned()));
        (existing.unwrap_or(inner_sums.len() - 1), multiplier)
    };
    let outer_sums = terms.sums.iter().map(&mut split_sum).collect();
    let outer_keys = terms.keys.iter().map(|x| replace_terms(x, &replacements));
    Stages {
        outer_keys: outer_keys.collect(),
        outer_sums,
        domain: (0..)
            .zip(&inner_keys)
            .map(|(x, key)| Variable::new(x, key.bounds()))
            .collect(),
        inner: RowTerms {
            filter: Term::from_product(inner_filter),
            keys: inner_keys,
            sums: inner_sums,
        },
    }
}

fn replace_terms(term: &Term, replacements: &BTreeMap<&Term, &Term>) -> Term {
    match replacements.get(term) {
        Some(replacement) => Term::clone(replacement),
        None => term.map_operands(|operand| replace_terms(operand, replacements)),
    }
}
