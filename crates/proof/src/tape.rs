//! Arithmetic on values that the verifier knows only through commitments.
//!
//! A hidden value is an affine function of linear forms on committed vectors. The tape records
//! how it was computed, and one backward pass turns all assertions into one linear relation.

use std::ops::{Add, Mul, Neg, Sub};

use tallyhouse_field::{Field, Scalar};

use crate::{ValueVector, multilinear::iterate_powers, relation::Claim};

/// `constant + coefficient * node`.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Value {
    constant: Scalar,
    term: Option<Term>,
}

#[derive(Debug, Clone, Copy)]
struct Term {
    coefficient: Scalar,
    node: usize,
}

/// A linear form on committed data.
#[derive(Debug)]
pub(crate) enum Form {
    /// An entry of the auxiliary vector: pads, pushforwards and products, in order of commitment.
    Slot(usize),
    /// The dot product of `weights` with the auxiliary vector from index `start` on.
    Auxiliary {
        start: usize,
        weights: ValueVector,
    },
    Vector(Claim),
}

#[derive(Debug)]
enum Node {
    Form(Form),
    Sum(Term, Term),
    /// An index into [`Tape::products`].
    Product(usize),
}

/// `left * right = result`, which the tape itself does not check.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Product {
    pub left: Value,
    pub right: Value,
    pub result: Value,
}

#[derive(Debug, Default)]
pub(crate) struct Tape {
    nodes: Vec<Node>,
    products: Vec<Product>,
    assertions: Vec<Value>,
}

impl From<Scalar> for Value {
    fn from(constant: Scalar) -> Self {
        Self {
            constant,
            term: None,
        }
    }
}

impl Add<Scalar> for Value {
    type Output = Self;

    fn add(mut self, addend: Scalar) -> Self {
        self.constant += addend;
        self
    }
}

impl Sub<Scalar> for Value {
    type Output = Self;

    fn sub(self, subtrahend: Scalar) -> Self {
        self + -subtrahend
    }
}

impl Mul<Scalar> for Value {
    type Output = Self;

    fn mul(mut self, factor: Scalar) -> Self {
        self.constant *= factor;
        if let Some(term) = &mut self.term {
            term.coefficient *= factor;
        }
        self
    }
}

impl Neg for Value {
    type Output = Self;

    fn neg(mut self) -> Self {
        self.constant = -self.constant;
        if let Some(term) = &mut self.term {
            term.coefficient = -term.coefficient;
        }
        self
    }
}

impl Tape {
    pub fn products(&self) -> &[Product] {
        &self.products
    }

    pub fn read_form(&mut self, form: Form) -> Value {
        self.push_node(Node::Form(form))
    }

    pub fn add(&mut self, left: Value, right: Value) -> Value {
        match (left.term, right.term) {
            (None, _) => right + left.constant,
            (_, None) => left + right.constant,
            (Some(x), Some(y)) => self.push_node(Node::Sum(x, y)) + left.constant + right.constant,
        }
    }

    pub fn multiply(&mut self, left: Value, right: Value) -> Value {
        match (left.term, right.term) {
            (None, _) => right * left.constant,
            (_, None) => left * right.constant,
            _ => {
                let result = self.push_node(Node::Product(self.products.len()));
                self.products.push(Product {
                    left,
                    right,
                    result,
                });
                result
            }
        }
    }

    /// Returns `low + position * (high - low)`.
    pub fn interpolate(&mut self, low: Value, high: Value, position: Scalar) -> Value {
        self.add(low * (Scalar::ONE - position), high * position)
    }

    pub fn assert_equal(&mut self, left: Value, right: Value) {
        let difference = self.add(left, -right);
        self.assertions.push(difference);
    }

    /// Defines the result of product `i` as slot `start + i`.
    pub fn assign_product_slots(&mut self, start: usize) {
        for node in &mut self.nodes {
            if let Node::Product(index) = node {
                *node = Node::Form(Form::Slot(start + *index));
            }
        }
    }

    /// Expands the sum of `base^i * assertion i`. Calls `add_form` with the coefficient of each
    /// form, and returns the constant term.
    ///
    /// # Soundness
    ///
    /// The caller has assigned the product slots and asserted that the products are right.
    pub fn expand_assertions(
        &self,
        base: Scalar,
        mut add_form: impl FnMut(Scalar, &Form),
    ) -> Scalar {
        let mut coefficients = vec![Scalar::ZERO; self.nodes.len()];
        let mut constant = Scalar::ZERO;
        for (assertion, power) in self.assertions.iter().zip(iterate_powers(base)) {
            constant += assertion.constant * power;
            if let Some(term) = assertion.term {
                coefficients[term.node] += term.coefficient * power;
            }
        }
        for (index, node) in self.nodes.iter().enumerate().rev() {
            let coefficient = coefficients[index];
            match node {
                Node::Form(form) => add_form(coefficient, form),
                Node::Sum(x, y) => {
                    coefficients[x.node] += x.coefficient * coefficient;
                    coefficients[y.node] += y.coefficient * coefficient;
                }
                Node::Product(_) => {}
            }
        }
        constant
    }

    /// Returns the two factors of every product. Calls `evaluate_form` only for the forms that a
    /// factor depends on.
    pub fn evaluate_factors(
        &self,
        mut evaluate_form: impl FnMut(&Form) -> Scalar,
    ) -> Vec<[Scalar; 2]> {
        let mut is_used = vec![false; self.nodes.len()];
        let factors = || self.products.iter().map(|p| [p.left, p.right]);
        for term in factors().flatten().filter_map(|factor| factor.term) {
            is_used[term.node] = true;
        }
        for (index, node) in self.nodes.iter().enumerate().rev() {
            if let (true, Node::Sum(x, y)) = (is_used[index], node) {
                is_used[x.node] = true;
                is_used[y.node] = true;
            }
        }
        let mut values: Vec<Scalar> = Vec::with_capacity(self.nodes.len());
        let evaluate_term = |values: &[Scalar], term: Term| values[term.node] * term.coefficient;
        let evaluate_value = |values: &[Scalar], value: Value| {
            value.constant + (value.term).map_or(Scalar::ZERO, |term| evaluate_term(values, term))
        };
        for (node, is_used) in self.nodes.iter().zip(is_used) {
            values.push(match node {
                _ if !is_used => Scalar::ZERO,
                Node::Form(form) => evaluate_form(form),
                Node::Sum(x, y) => evaluate_term(&values, *x) + evaluate_term(&values, *y),
                Node::Product(index) => {
                    let Product { left, right, .. } = self.products[*index];
                    evaluate_value(&values, left) * evaluate_value(&values, right)
                }
            });
        }
        (factors().map(|pair| pair.map(|factor| evaluate_value(&values, factor)))).collect()
    }

    fn push_node(&mut self, node: Node) -> Value {
        self.nodes.push(node);
        Value {
            constant: Scalar::ZERO,
            term: Some(Term {
                coefficient: Scalar::ONE,
                node: self.nodes.len() - 1,
            }),
        }
    }
}
