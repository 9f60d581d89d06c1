//! Arithmetic on values that the verifier knows only through commitments.
//!
//! A hidden value is an affine function of linear forms on committed vectors. The tape records
//! how it was computed, and one backward pass turns all assertions into one linear relation.

use std::ops::{Add, Mul, Neg, Sub};

use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{CheckedSlice, InvariantError};

use crate::{entry_weights::Weights, multilinear::iterate_powers, relation::Claim};

/// `constant + coefficient * node`.
#[derive(Debug, Clone, Copy, Default)]
pub struct Value {
    pub constant: Scalar,
    pub term: Option<Term>,
}

#[derive(Debug, Clone, Copy)]
pub struct Term {
    pub coefficient: Scalar,
    pub node: usize,
}

/// A linear form on committed data.
#[derive(Debug)]
pub enum Form {
    /// An entry of the auxiliary vector: pads, pushforwards and products, in order of commitment.
    Slot(usize),
    /// The dot product of `weights` with the auxiliary vector from index `start` on.
    Auxiliary {
        start: usize,
        weights: Weights,
    },
    Vector(Claim),
}

#[derive(Debug)]
pub enum Node {
    Form(Form),
    Sum(Term, Term),
    /// An index into [`Tape::products`].
    Product(usize),
}

/// `left * right = result`, which the tape itself does not check.
#[derive(Debug, Clone, Copy)]
pub struct Product {
    pub left: Value,
    pub right: Value,
    pub result: Value,
}

#[derive(Debug, Default)]
pub struct Tape {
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
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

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
        mut add_form: impl FnMut(Scalar, &Form) -> Result<(), InvariantError>,
    ) -> Result<Scalar, InvariantError> {
        let mut coefficients = vec![Scalar::ZERO; self.nodes.len()];
        let mut constant = Scalar::ZERO;
        for (assertion, power) in self.assertions.iter().zip(iterate_powers(base)) {
            constant += assertion.constant * power;
            if let Some(term) = assertion.term {
                *coefficients.try_get_mut(term.node)? += term.coefficient * power;
            }
        }
        for (index, node) in self.nodes.iter().enumerate().rev() {
            let coefficient = *coefficients.try_get_mut(index)?;
            match node {
                Node::Form(form) => add_form(coefficient, form)?,
                Node::Sum(x, y) => {
                    *coefficients.try_get_mut(x.node)? += x.coefficient * coefficient;
                    *coefficients.try_get_mut(y.node)? += y.coefficient * coefficient;
                }
                Node::Product(_) => {}
            }
        }
        Ok(constant)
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
