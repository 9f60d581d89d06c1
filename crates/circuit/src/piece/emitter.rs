//! The translation of terms to wires.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tallyhouse_primitives::I256;
use tallyhouse_schema::VectorIndex;

use crate::{
    builder::{FormatVersion, TableRef, Wire},
    gadgets::pack_wires,
    packing::Packing,
    term::{Kind, Term, Variable, VariableSet, count_domain_bits},
};

/// Operands of a product above this degree are committed to first.
const MAX_DEGREE: u32 = 7;
/// Every digit fits in one look-up, as does the narrowest range of upper digits.
pub(super) const MIN_INDEX_BITS: u32 = 12;
/// Bounds the verifier's work for a look-up over several variables.
pub const MAX_JOINT_INDEX_BITS: u32 = 15;
/// The same for one variable, whose alternative is the far slower general path.
const MAX_SINGLE_INDEX_BITS: u32 = 18;
/// The most pages of a scan whose filter has committed look-ups, and the most pages times indexes.
/// That costs up to a tenth more time than virtual ones, and saves the 14 KB of a second fraction
/// tree. See `journal/fixed-costs.md`.
const MAX_COMMITTED_FILTER_PAGES: usize = 64;
const MAX_COMMITTED_LOOKUP_PAGES: usize = 128;

/// Emits terms over the variables of one table.
pub(super) struct Emitter<'a> {
    table: TableRef<'a>,
    variables: BTreeMap<VectorIndex, Wire<'a>>,
    strategy: Strategy,
    /// Whether look-ups are committed whatever the size of the table.
    commits_lookups: bool,
    wire_by_term: HashMap<Term, Wire<'a>>,
}

enum Strategy {
    /// The row index packs these variables, so every term is a public column.
    Public(Vec<Variable>),
    /// Any function of the variables of one domain is one look-up.
    Lookups { domains: Vec<VariableSet> },
}

/// Returns the widest joint look-up index that pays off in a table of `2^row_bits` rows: an entry
/// costs as much as 30 to 40 leaves.
pub(super) fn choose_index_bits(row_bits: u32) -> u32 {
    (row_bits.saturating_sub(6)).clamp(MIN_INDEX_BITS, MAX_JOINT_INDEX_BITS)
}

/// Returns the domains of the look-ups for `terms` in a table of `2^row_bits` rows, and the functions
/// that are too wide for a look-up. With `has_zero_tests`, an equality needs no long table.
pub fn plan_lookups<'t>(
    row_bits: u32,
    has_zero_tests: bool,
    terms: impl IntoIterator<Item = &'t Term>,
) -> (Vec<VariableSet>, BTreeSet<&'t Term>) {
    let index_bits = choose_index_bits(row_bits);
    let single_bits = (row_bits - 1).clamp(index_bits, MAX_SINGLE_INDEX_BITS);
    let fits_index = |variables: &VariableSet| {
        let is_single = variables.len() == 1;
        count_domain_bits(variables) <= if is_single { single_bits } else { index_bits }
    };
    let (mut inputs, mut wide_functions) = (BTreeSet::new(), BTreeSet::new());
    let mut pending = Vec::from_iter(terms);
    while let Some(term) = pending.pop() {
        let is_zero_test = || {
            has_zero_tests && count_domain_bits(term.variables()) > index_bits && is_equality(term)
        };
        match term.kind() {
            Kind::Step(..) | Kind::Divide(..) | Kind::LowBits(..)
                if fits_index(term.variables()) && !is_zero_test() =>
            {
                inputs.insert((count_domain_bits(term.variables()), term.variables()));
            }
            Kind::Step(..) | Kind::Divide(..) | Kind::LowBits(..)
                if !wide_functions.insert(term) => {}
            kind => pending.extend(kind.list_operands()),
        }
    }
    // First fit, in decreasing order of width.
    let mut domains: Vec<VariableSet> = Vec::new();
    for (_, input) in inputs.into_iter().rev() {
        if !domains.iter().any(|domain| domain.is_superset(input)) {
            match domains.iter_mut().find(|x| fits_index(&(&**x | input))) {
                Some(domain) => domain.extend(input),
                None => domains.push(input.clone()),
            }
        }
    }
    (domains, wide_functions)
}

/// Returns whether `term` is a step function that only compares its input with one constant.
pub fn is_equality(term: &Term) -> bool {
    matches!(term.kind(), Kind::Step(input, x) if x.find_only_exception(input.bounds()).is_some())
}

impl<'a> Emitter<'a> {
    /// Prepares to emit `terms`, over variables that are committed.
    pub fn for_committed<'t>(
        table: TableRef<'a>,
        variables: BTreeMap<VectorIndex, Wire<'a>>,
        terms: impl IntoIterator<Item = &'t Term>,
    ) -> Self {
        let (domains, _) = plan_lookups(table.row_bits, table.builder.has_zero_tests(), terms);
        Self {
            table,
            variables,
            strategy: Strategy::Lookups { domains },
            commits_lookups: false,
            wire_by_term: HashMap::new(),
        }
    }

    /// Prepares to emit terms over the `keys` of a dense table, which `domain` names.
    pub fn for_dense_keys(table: TableRef<'a>, domain: Vec<Variable>, keys: &[Wire<'a>]) -> Self {
        let vectors = domain.iter().map(|variable| variable.vector);
        Self {
            table,
            variables: vectors.zip(keys.iter().copied()).collect(),
            strategy: Strategy::Public(domain),
            commits_lookups: false,
            wire_by_term: HashMap::new(),
        }
    }

    /// Avoids a program's first virtual look-up if that costs little. The caller must have checked
    /// that only a filter has functions, so that the results are bits, which are cheap to commit.
    /// The table is padding from `row_count` on.
    pub fn prefer_committed_conditions(&mut self, row_count: usize) {
        let builder = self.table.builder;
        let page_count = row_count.div_ceil(1 << builder.geometry.page_bits);
        self.commits_lookups = builder.has_version(FormatVersion::V4)
            && page_count <= MAX_COMMITTED_FILTER_PAGES
            && !builder.has_virtual_lookups()
            && matches!(&self.strategy, Strategy::Lookups { domains }
                if domains.len() * page_count <= MAX_COMMITTED_LOOKUP_PAGES);
    }

    pub fn emit_term(&mut self, term: &Term) -> Wire<'a> {
        if let Some(wire) = self.wire_by_term.get(term) {
            return *wire;
        }
        let wire = self.build_wire(term).with_bounds(term.bounds());
        self.wire_by_term.insert(term.clone(), wire);
        wire
    }

    /// Returns wires whose product is `term`.
    pub fn emit_factors(&mut self, term: &Term) -> Vec<Wire<'a>> {
        if self.find_domain(term).is_some() {
            return vec![self.emit_term(term)];
        }
        let (buckets, rest) = self.partition_by_domain(&term.list_factors(), |factor| factor);
        let products = buckets.into_iter().map(Term::from_product);
        (products.chain(rest).map(|factor| self.emit_term(&factor))).collect()
    }

    fn build_wire(&mut self, term: &Term) -> Wire<'a> {
        if let Some(wire) = self.tabulate_term(term) {
            return wire;
        }
        match term.kind() {
            Kind::Variable(variable) => self
                .table
                .require_wire(self.variables.get(&variable.vector)),
            Kind::Linear(constant, entries) => {
                let (buckets, rest) = self.partition_by_domain(entries, |(_, term)| term);
                let sums = buckets
                    .into_iter()
                    .map(|x| (I256::ONE, Term::from_sum(0, x)));
                let sum = (sums.chain(rest))
                    .fold(self.table.add_constant(*constant), |sum, (factor, term)| {
                        sum + self.emit_term(&term) * factor
                    });
                match self.table.builder.has_version(FormatVersion::V2) && term.is_affine() {
                    true => sum.flatten_sum(),
                    false => sum,
                }
            }
            Kind::Product(_) => multiply_all(self.table, self.emit_factors(term)),
            Kind::Divide(dividend, divisor) => {
                let (quotient, _) = self.emit_term(dividend).divide(self.emit_term(divisor));
                quotient
            }
            Kind::LowBits(input, bit_count) => self.emit_term(input).take_low_bits(*bit_count),
            Kind::Step(input, function) => {
                let index_bits = choose_index_bits(self.table.row_bits);
                // A buyer who could shift or scale the input would locate its extremes by the class.
                let is_plain = matches!(input.kind(), Kind::Linear(I256::ZERO, entries)
                    if input.is_affine() && entries.iter().any(|(factor, _)| *factor == 1));
                self.emit_term(input)
                    .apply_step(function, index_bits, is_plain)
            }
        }
    }

    /// Returns `term` as one public column or one look-up, if that is possible and useful.
    fn tabulate_term(&mut self, term: &Term) -> Option<Wire<'a>> {
        if let Strategy::Public(domain) = &self.strategy {
            let tabulate = || {
                self.table
                    .read_public(term.tabulate_values(domain), term.bounds())
            };
            return (!term.is_affine()).then(tabulate);
        }
        let domain = Vec::from_iter(self.find_domain(term)?.1.iter().copied());
        let packing = Packing::new(domain.iter().map(Variable::get_bounds));
        let wires = Vec::from_iter(
            domain
                .iter()
                .map(|x| self.table.require_wire(self.variables.get(&x.vector))),
        );
        let index = pack_wires(self.table, &packing, &wires);
        let values = term.tabulate_values(&domain);
        let [wire] = match self.commits_lookups {
            true => index.commit_lookup([(values.into(), term.bounds())]),
            false => index.look_up([values]),
        };
        Some(wire)
    }

    /// Returns the first domain, and its index, over which `term` is a look-up.
    fn find_domain(&self, term: &Term) -> Option<(usize, &VariableSet)> {
        let Strategy::Lookups { domains } = &self.strategy else {
            return None;
        };
        let mut domains = domains.iter().enumerate().filter(|_| term.has_function());
        domains.find(|(_, domain)| domain.is_superset(term.variables()))
    }

    /// Returns the operands that can share a look-up, by domain, and the other operands.
    fn partition_by_domain<T: Clone>(
        &self,
        operands: &[T],
        get_term: impl Fn(&T) -> &Term,
    ) -> (Vec<Vec<T>>, Vec<T>) {
        let (mut buckets, mut rest) = (BTreeMap::<usize, Vec<T>>::new(), Vec::new());
        for operand in operands {
            match self.find_domain(get_term(operand)) {
                Some((index, _)) => buckets.entry(index).or_default().push(operand.clone()),
                None => rest.push(operand.clone()),
            }
        }
        (buckets.into_values().collect(), rest)
    }
}

pub(super) fn multiply_all<'a>(table: TableRef<'a>, factors: Vec<Wire<'a>>) -> Wire<'a> {
    (factors.into_iter()).fold(table.add_constant(1), multiply_wires)
}

fn multiply_wires<'a>(mut left: Wire<'a>, mut right: Wire<'a>) -> Wire<'a> {
    while left.get_degree() + right.get_degree() > MAX_DEGREE {
        let operand = if left.get_degree() >= right.get_degree() {
            &mut left
        } else {
            &mut right
        };
        *operand = operand.commit_value();
    }
    left * right
}
