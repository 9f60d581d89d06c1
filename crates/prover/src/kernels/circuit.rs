//! Polynomials as sums of products of few inputs, for evaluation in field arithmetic.
//!
//! Coefficients move into the inputs, which integer arithmetic computes, and common factors are
//! multiplied once: `a * f + b * (f * v)` becomes `f * (a + b * v)`.

use std::collections::{BTreeMap, HashMap};

use tallyhouse_field::{
    Field, Scalar,
    packed::{MAX_PRODUCT_TERMS, Packed},
};
use tallyhouse_proof::program::Node;

use super::graph::{Combination, Graph};

/// The number of rows that a [`CircuitEvaluator`] holds.
pub const BATCH_LENGTH: usize = 8;
/// How often nested cofactors are factored again. Deeper ones share the gates of their nodes, which
/// keeps the circuit's size polynomial in the graph's.
const MAX_COFACTOR_DEPTH: usize = 2;

/// Which nodes, besides columns, an input may read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InputKind {
    /// Small integers of degree at most 1: such inputs can be bound by a sumcheck.
    Multilinear,
    /// Small integers of any degree.
    Integer,
}

/// `factor * cofactor`, which is also the sum of `terms`.
pub struct Product {
    factor: usize,
    cofactor: Combination,
    pub terms: Vec<(Scalar, usize)>,
}

/// Writes `combination` as one input plus products with distinct factors.
pub fn extract_products(
    graph: &Graph,
    kind: InputKind,
    combination: &Combination,
) -> (Combination, Vec<Product>) {
    let is_input = |node: usize| {
        let facts = &graph.facts[node];
        let is_allowed = kind == InputKind::Integer || facts.degree <= 1;
        graph.get_column(node).is_some() || (facts.bounds.is_some() && is_allowed)
    };
    let mut input = Combination {
        constant: combination.constant,
        terms: Vec::new(),
    };
    let mut pending = BTreeMap::<usize, Scalar>::new();
    for (coefficient, node) in &combination.terms {
        *pending.entry(*node).or_default() += coefficient;
    }
    // A node precedes its users, so all uses of a node as a factor are known when it is reached.
    let mut use_counts = HashMap::<usize, usize>::new();
    let mut atoms = Vec::new();
    while let Some((node, coefficient)) = pending.pop_last() {
        let mut defer =
            |node: usize, coefficient: Scalar| *pending.entry(node).or_default() += coefficient;
        if coefficient == Scalar::ZERO {
            continue;
        } else if let Some(value) = graph.get_constant(node) {
            input.constant += coefficient * value;
        } else if is_input(node) {
            input.terms.push((coefficient, node));
        } else if let Some(count) = use_counts
            .get_mut(&node)
            .filter(|_| graph.facts[node].degree > 1)
        {
            *count += 1;
            atoms.push((coefficient, node, node, None));
        } else if let Node::Add(x, y) | Node::Sub(x, y) = graph.nodes[node] {
            let is_sum = matches!(graph.nodes[node], Node::Add(..));
            defer(x.index(), coefficient);
            defer(y.index(), if is_sum { coefficient } else { -coefficient });
        } else if let Node::Mul(x, y) = graph.nodes[node] {
            let (x, y) = (x.index(), y.index());
            match (graph.get_constant(x), graph.get_constant(y)) {
                (Some(factor), _) => defer(y, coefficient * factor),
                (_, Some(factor)) => defer(x, coefficient * factor),
                _ => {
                    *use_counts.entry(x).or_default() += 1;
                    *use_counts.entry(y).or_default() += 1;
                    atoms.push((coefficient, node, x, Some(y)));
                }
            }
        }
    }

    let rank = |node: usize| (use_counts[&node], graph.facts[node].degree, node);
    let mut products = BTreeMap::new();
    for (coefficient, node, mut factor, mut other) in atoms {
        if let Some(other) = other.as_mut().filter(|other| rank(**other) > rank(factor)) {
            std::mem::swap(other, &mut factor);
        }
        let product = products.entry(factor).or_insert_with(|| Product {
            factor,
            cofactor: Combination::default(),
            terms: Vec::new(),
        });
        product.terms.push((coefficient, node));
        match other {
            Some(other) => product.cofactor.terms.push((coefficient, other)),
            None => product.cofactor.constant += coefficient,
        }
    }
    (input, products.into_values().collect())
}

#[derive(Debug, Clone, Copy)]
enum Wire {
    Input(usize),
    Constant(usize),
    Gate(usize),
}

/// `addend + sum(left * right)`.
struct Gate<W> {
    products: Vec<[W; 2]>,
    addend: Option<W>,
}

pub struct Circuit {
    pub inputs: Vec<Combination>,
    constants: Vec<Scalar>,
    /// Wires are numbered: the inputs, then the constants, then the gates. The last is the output.
    gates: Vec<Gate<usize>>,
}

impl Circuit {
    /// The result has at least one input.
    pub fn new(graph: &Graph, kind: InputKind, combination: &Combination) -> Self {
        let mut builder = CircuitBuilder {
            graph,
            kind,
            inputs: Vec::new(),
            constants: Vec::new(),
            gates: Vec::new(),
            wire_by_node: HashMap::new(),
        };
        if let Wire::Constant(index) = builder.add_combination(combination, 0) {
            let (constant, terms) = (builder.constants[index], Vec::new());
            return Self::from_input(Combination { constant, terms });
        }
        if builder.inputs.is_empty() {
            builder.inputs.push(Combination::default());
        }
        let (input_count, constant_count) = (builder.inputs.len(), builder.constants.len());
        let number = |wire| match wire {
            Wire::Input(index) => index,
            Wire::Constant(index) => input_count + index,
            Wire::Gate(index) => input_count + constant_count + index,
        };
        let gates = builder.gates.iter().map(|gate| Gate {
            products: gate.products.iter().map(|pair| pair.map(number)).collect(),
            addend: gate.addend.map(number),
        });
        Self {
            gates: gates.collect(),
            inputs: builder.inputs,
            constants: builder.constants,
        }
    }

    pub fn from_input(input: Combination) -> Self {
        Self {
            inputs: vec![input],
            constants: Vec::new(),
            gates: Vec::new(),
        }
    }

    /// Returns whether the output is the only input.
    pub fn is_identity(&self) -> bool {
        self.gates.is_empty()
    }

    /// Estimates the CPU cycles that the gates take on one vector.
    pub fn estimate_cycles(&self) -> usize {
        self.gates
            .iter()
            .map(|gate| 45 + 25 * gate.products.len())
            .sum()
    }

    pub fn create_evaluator<P: Packed>(&self) -> CircuitEvaluator<'_, P> {
        let mut wires = vec![[P::zero(); BATCH_LENGTH]; self.inputs.len()];
        wires.extend(
            self.constants
                .iter()
                .map(|value| [P::broadcast(*value); BATCH_LENGTH]),
        );
        wires.resize(wires.len() + self.gates.len(), [P::zero(); BATCH_LENGTH]);
        let gates = &self.gates;
        CircuitEvaluator { gates, wires }
    }
}

struct CircuitBuilder<'b, 'a> {
    graph: &'b Graph<'a>,
    kind: InputKind,
    inputs: Vec<Combination>,
    constants: Vec<Scalar>,
    gates: Vec<Gate<Wire>>,
    wire_by_node: HashMap<usize, Wire>,
}

impl CircuitBuilder<'_, '_> {
    fn add_input(&mut self, input: Combination) -> Wire {
        if input.terms.is_empty() {
            self.constants.push(input.constant);
            return Wire::Constant(self.constants.len() - 1);
        }
        let existing = self.inputs.iter().position(|other| *other == input);
        Wire::Input(existing.unwrap_or_else(|| {
            self.inputs.push(input);
            self.inputs.len() - 1
        }))
    }

    fn add_node(&mut self, node: usize) -> Wire {
        if let Some(wire) = self.wire_by_node.get(&node) {
            return *wire;
        }
        let (constant, terms) = (Scalar::ZERO, vec![(Scalar::ONE, node)]);
        let wire = self.add_combination(&Combination { constant, terms }, 0);
        self.wire_by_node.insert(node, wire);
        wire
    }

    /// Recurses at most twice per degree of `combination`.
    fn add_combination(&mut self, combination: &Combination, depth: usize) -> Wire {
        let mut products = Vec::new();
        let mut expanded = combination.clone();
        if depth > MAX_COFACTOR_DEPTH {
            let facts = &self.graph.facts;
            for (constant, node) in expanded
                .terms
                .extract_if(.., |(_, node)| facts[*node].degree > 1)
            {
                let terms = Vec::new();
                products.push([
                    self.add_node(node),
                    self.add_input(Combination { constant, terms }),
                ]);
            }
        }
        let (input, factored) = extract_products(self.graph, self.kind, &expanded);
        for Product {
            factor, cofactor, ..
        } in factored
        {
            let cofactor = match cofactor.terms[..] {
                [(coefficient, node)]
                    if coefficient == Scalar::ONE && cofactor.constant == Scalar::ZERO =>
                {
                    self.add_node(node)
                }
                _ => self.add_combination(&cofactor, depth + 1),
            };
            products.push([self.add_node(factor), cofactor]);
        }
        if products.is_empty() {
            return self.add_input(input);
        }
        let mut addend = (input != Combination::default()).then(|| self.add_input(input));
        for products in products.chunks(MAX_PRODUCT_TERMS) {
            let products = products.to_vec();
            self.gates.push(Gate { products, addend });
            addend = Some(Wire::Gate(self.gates.len() - 1));
        }
        Wire::Gate(self.gates.len() - 1)
    }
}

/// One thread's values of all wires of a [`Circuit`], for a batch of rows.
pub struct CircuitEvaluator<'b, P> {
    gates: &'b [Gate<usize>],
    /// The caller sets the first entries: one per input.
    pub wires: Vec<[P; BATCH_LENGTH]>,
}

impl<P: Packed> CircuitEvaluator<'_, P> {
    /// Returns the output on the first `row_count` rows.
    pub fn evaluate(&mut self, row_count: usize) -> &[P] {
        P::vectorize(
            #[inline(always)]
            || {
                let first_gate = self.wires.len() - self.gates.len();
                for (index, gate) in self.gates.iter().enumerate() {
                    let (wires, outputs) = self.wires.split_at_mut(first_gate + index);
                    evaluate_gate(
                        gate,
                        wires,
                        &mut outputs[0][..row_count.next_multiple_of(2)],
                    );
                }
            },
        );
        &self.wires[self.wires.len() - 1][..row_count]
    }
}

#[inline(always)]
fn evaluate_gate<P: Packed>(gate: &Gate<usize>, wires: &[[P; BATCH_LENGTH]], outputs: &mut [P]) {
    // Rows are processed in pairs. A surplus row holds stale values, and its result is not read.
    let pairs = (0..BATCH_LENGTH).step_by(2).zip(outputs.as_chunks_mut().0);
    let get_pair = |wire: usize, row: usize| [&wires[wire][row], &wires[wire][row + 1]];
    match gate.products[..] {
        [[a, b]] => {
            for (row, outputs) in pairs {
                *outputs = P::mul_each(get_pair(a, row), get_pair(b, row));
            }
        }
        [[a, b], [c, d]] => {
            for (row, outputs) in pairs {
                let factors = [
                    get_pair(a, row),
                    get_pair(b, row),
                    get_pair(c, row),
                    get_pair(d, row),
                ];
                *outputs = P::sum_two_products_each(factors);
            }
        }
        _ => {
            for (row, output) in (0..BATCH_LENGTH).zip(outputs.iter_mut()) {
                let mut sum = P::new_product_sum();
                for [a, b] in &gate.products {
                    P::add_product(&mut sum, &wires[*a][row], &wires[*b][row]);
                }
                *output = P::reduce_product_sum(&sum);
            }
        }
    }
    if let Some(addend) = gate.addend {
        for (output, value) in outputs.iter_mut().zip(&wires[addend]) {
            *output = output.add(value);
        }
    }
}
