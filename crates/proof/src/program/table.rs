//! Tables and the polynomial expressions over their columns.

use std::{borrow::Cow, collections::HashMap};

use serde::Serialize;
use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_primitives::{I256, IntVector, codec::wide_integer};

use super::{Column, VectorId};

/// A polynomial in the columns of the [`Table`] that created it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize)]
pub struct Expr(u32);

impl Expr {
    /// Returns the index into [`Table::nodes`].
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A node of a table's expression graph. Operands precede their users.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub enum Node {
    /// An index into [`Table::columns`].
    Column(usize),
    Constant(#[serde(with = "wide_integer")] I256),
    Add(Expr, Expr),
    Sub(Expr, Expr),
    Mul(Expr, Expr),
}

/// A polynomial that is zero on every row of its table, padding included.
#[derive(Debug, Clone)]
pub struct Constraint {
    /// Appears in diagnostics only.
    pub label: Cow<'static, str>,
    pub expression: Expr,
}

/// Adds `weights` to the entry `key` of a bus, once for every row of its table.
///
/// A bus balances if, for every key and every weight position, the sum over all its interactions
/// and rows is zero in the field. Shorter key and weight tuples are extended with zeros.
#[derive(Debug, Clone, Serialize)]
pub struct Interaction {
    pub bus: u32,
    pub key: Vec<Expr>,
    pub weights: Vec<Expr>,
}

impl Interaction {
    /// The bus of [`Table::assert_nonzero`]. Instead of balancing, its keys must not be zero on any row.
    /// Its interactions have one key and no weights.
    pub const NONZERO_BUS: u32 = u32::MAX;
}

/// `2^row_bits` rows of columns, with constraints on each row.
///
/// The methods that create an [`Expr`] fold constants and share equal nodes. Results for an
/// expression of another table are meaningless, and [`Program::validate`](super::Program::validate)
/// rejects one that does not precede its user.
#[derive(Debug, Clone)]
pub struct Table {
    /// Appears in diagnostics only.
    pub label: Cow<'static, str>,
    /// At least [`MIN_ROW_BITS`](super::MIN_ROW_BITS).
    pub row_bits: u32,
    pub constraints: Vec<Constraint>,
    pub interactions: Vec<Interaction>,
    columns: Vec<Column>,
    nodes: Vec<Node>,
    degrees: Vec<u32>,
    expression_by_node: HashMap<Node, Expr>,
}

impl Table {
    pub fn new(label: impl Into<Cow<'static, str>>, row_bits: u32) -> Self {
        Self {
            label: label.into(),
            row_bits,
            constraints: Vec::new(),
            interactions: Vec::new(),
            columns: Vec::new(),
            nodes: Vec::new(),
            degrees: Vec::new(),
            expression_by_node: HashMap::new(),
        }
    }

    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    pub(super) fn renumber_vectors(&mut self, renumber: impl Fn(VectorId) -> VectorId) {
        for column in &mut self.columns {
            if let Column::Committed(vector) | Column::Next(vector) = column {
                *vector = renumber(*vector);
            }
        }
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns each column with the expression that reads it.
    pub fn iterate_columns(&self) -> impl Iterator<Item = (Expr, &Column)> {
        (0..)
            .zip(&self.nodes)
            .filter_map(|(index, node)| match node {
                Node::Column(column) => Some((Expr(index), self.columns.get(*column)?)),
                _ => None,
            })
    }

    pub fn row_count(&self) -> usize {
        1 << self.row_bits
    }

    /// Returns an upper bound on the total degree of `expression`.
    pub fn get_degree(&self, expression: Expr) -> u32 {
        (self.degrees.get(expression.index())).map_or(u32::MAX, |degree| *degree)
    }

    /// Returns the value of `expression` if it is a constant.
    pub fn get_constant(&self, expression: Expr) -> Option<I256> {
        match self.nodes.get(expression.index()) {
            Some(Node::Constant(value)) => Some(*value),
            _ => None,
        }
    }

    /// Returns an expression with the values of `column`, which is added unless the table has it.
    ///
    /// A look-up or a derived column is stored minus its value on rows where all columns are zero,
    /// and that constant is added back. The prover can then skip the table's padding rows.
    pub fn add_column(&mut self, column: Column) -> Expr {
        if let Column::Derived(definition) = column
            && let Some(offset) = self
                .evaluate_nodes(|_, _| Scalar::ZERO)
                .get(definition.index())
            && *offset != Scalar::ZERO
        {
            let offset = self.add_constant(offset.to_i256());
            let difference = self.subtract(offset, definition);
            let difference = self.add_column(Column::Derived(difference));
            return self.subtract(offset, difference);
        }
        if let Column::Lookup { index, values } = &column
            && let Some(offset) = self.find_padding_value(*index, values)
            && offset != 0
        {
            let widen_range = |(min, max): (I256, I256), value| (min.min(value), max.max(value));
            let (min, max) = values.as_slice().iter().fold((offset, offset), widen_range);
            // Non-negative entries have narrower storage types.
            let is_greatest = max == offset;
            let subtract = |value: I256| match is_greatest {
                true => offset.wrapping_sub(value),
                false => value.wrapping_sub(offset),
            };
            let [low, high] = match is_greatest {
                true => [I256::ZERO, offset.saturating_sub(min)],
                false => [min, max].map(|end| end.saturating_sub(offset)),
            };
            let differences = values.as_slice().iter().map(subtract);
            let difference = self.add_column(Column::Lookup {
                index: *index,
                values: IntVector::collect_in_range(differences, low, high).into(),
            });
            let offset = self.add_constant(offset);
            return match is_greatest {
                true => self.subtract(offset, difference),
                false => self.add(difference, offset),
            };
        }
        let existing = self.columns.iter().position(|other| *other == column);
        let index = existing.unwrap_or_else(|| {
            self.columns.push(column);
            self.columns.len() - 1
        });
        self.intern_node(Node::Column(index), 1)
    }

    /// Returns the entry of `values` at the constant term of `index`, if `index` is affine and that
    /// term is in range.
    pub fn find_padding_value(&self, index: Expr, values: &IntVector) -> Option<I256> {
        let (constant, _) = (self.get_degree(index) <= 1).then(|| self.expand_affine(index))?;
        let position = usize::try_from(constant.to_i256()).ok()?;
        (position < values.len()).then(|| values.as_slice().get_padded(position))
    }

    pub fn add_constant(&mut self, value: impl Into<I256>) -> Expr {
        self.intern_node(Node::Constant(value.into()), 0)
    }

    pub fn add(&mut self, left: Expr, right: Expr) -> Expr {
        match (self.get_constant(left), self.get_constant(right)) {
            (Some(x), Some(y)) => self.fold_constants(x, y, |x, y| x + y),
            (Some(I256::ZERO), _) => right,
            (_, Some(I256::ZERO)) => left,
            _ => {
                let degree = self.get_degree(left).max(self.get_degree(right));
                self.intern_node(Node::Add(left.min(right), left.max(right)), degree)
            }
        }
    }

    pub fn subtract(&mut self, left: Expr, right: Expr) -> Expr {
        match (self.get_constant(left), self.get_constant(right)) {
            (Some(x), Some(y)) => self.fold_constants(x, y, |x, y| x - y),
            (_, Some(I256::ZERO)) => left,
            _ if left == right => self.add_constant(0),
            _ => {
                let degree = self.get_degree(left).max(self.get_degree(right));
                self.intern_node(Node::Sub(left, right), degree)
            }
        }
    }

    pub fn multiply(&mut self, left: Expr, right: Expr) -> Expr {
        match (self.get_constant(left), self.get_constant(right)) {
            (Some(x), Some(y)) => self.fold_constants(x, y, |x, y| x * y),
            (Some(I256::ZERO), _) | (_, Some(I256::ONE)) => left,
            (_, Some(I256::ZERO)) | (Some(I256::ONE), _) => right,
            _ => {
                let degree = self.get_degree(left).saturating_add(self.get_degree(right));
                self.intern_node(Node::Mul(left.min(right), left.max(right)), degree)
            }
        }
    }

    pub fn negate(&mut self, expression: Expr) -> Expr {
        let zero = self.add_constant(0);
        self.subtract(zero, expression)
    }

    pub fn scale(&mut self, expression: Expr, factor: impl Into<I256>) -> Expr {
        let factor = self.add_constant(factor);
        self.multiply(expression, factor)
    }

    pub fn assert_zero(&mut self, label: impl Into<Cow<'static, str>>, expression: Expr) {
        if self.get_constant(expression) != Some(I256::ZERO) {
            let label = label.into();
            self.constraints.push(Constraint { label, expression });
        }
    }

    /// Requires that `expression` is zero on no row, padding included. It costs one leaf a row.
    pub fn assert_nonzero(&mut self, expression: Expr) {
        self.add_interaction(Interaction::NONZERO_BUS, vec![expression], Vec::new());
    }

    pub fn add_interaction(&mut self, bus: u32, key: Vec<Expr>, weights: Vec<Expr>) {
        self.interactions.push(Interaction { bus, key, weights });
    }

    /// Returns the constraints, and the keys and weights of the interactions.
    pub fn iterate_roots(&self) -> impl Iterator<Item = Expr> {
        let constraints = self.constraints.iter().map(|c| &c.expression);
        let tuples = (self.interactions.iter()).flat_map(|i| i.key.iter().chain(&i.weights));
        constraints.chain(tuples).copied()
    }

    /// Returns, for each node, whether the polynomial of one of `roots` contains it.
    pub fn mark_operands(&self, roots: impl IntoIterator<Item = Expr>) -> Vec<bool> {
        self.mark_nodes(roots, false)
    }

    /// As [`Self::mark_operands`], but also marks what look-ups and derived columns read.
    pub fn mark_dependencies(&self, roots: impl IntoIterator<Item = Expr>) -> Vec<bool> {
        self.mark_nodes(roots, true)
    }

    fn mark_nodes(
        &self,
        roots: impl IntoIterator<Item = Expr>,
        follows_columns: bool,
    ) -> Vec<bool> {
        let mut is_used = vec![false; self.nodes.len()];
        let mark_node = |is_used: &mut [bool], expression: Expr| {
            if let Some(flag) = is_used.get_mut(expression.index()) {
                *flag = true;
            }
        };
        for root in roots {
            mark_node(&mut is_used, root);
        }
        for (index, node) in self.nodes.iter().enumerate().rev() {
            match *node {
                _ if is_used.get(index) == Some(&false) => {}
                Node::Add(x, y) | Node::Sub(x, y) | Node::Mul(x, y) => {
                    mark_node(&mut is_used, x);
                    mark_node(&mut is_used, y);
                }
                Node::Column(column) if follows_columns => {
                    if let Some(operand) = self.columns.get(column).and_then(Column::get_operand) {
                        mark_node(&mut is_used, operand);
                    }
                }
                _ => {}
            }
        }
        is_used
    }

    /// Returns the value of every node on a row, given the value of each column from its index and
    /// the values of the earlier nodes.
    pub fn evaluate_nodes(
        &self,
        mut get_column: impl FnMut(usize, &[Scalar]) -> Scalar,
    ) -> Vec<Scalar> {
        let mut values: Vec<Scalar> = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            let get_value = |x: Expr| values.get(x.index()).copied().unwrap_or_default();
            values.push(match *node {
                Node::Column(index) => get_column(index, &values),
                Node::Constant(value) => Scalar::from_i256(value),
                Node::Add(x, y) => get_value(x) + get_value(y),
                Node::Sub(x, y) => get_value(x) - get_value(y),
                Node::Mul(x, y) => get_value(x) * get_value(y),
            });
        }
        values
    }

    /// Expands `expression`, of degree at most 1, to a constant and a coefficient for each column
    /// index that it reads.
    pub fn expand_affine(&self, expression: Expr) -> (Scalar, Vec<(usize, Scalar)>) {
        let mut weights = vec![Scalar::ZERO; expression.index()];
        weights.push(Scalar::ONE);
        let (mut constant, mut terms) = (Scalar::ZERO, Vec::new());
        while let Some(weight) = weights.pop()
            && let Some(node) = self.nodes.get(weights.len())
        {
            let mut add_weight = |operand: Expr, addend: Scalar| {
                if let Some(sum) = weights.get_mut(operand.index()) {
                    *sum += addend;
                }
            };
            match *node {
                _ if weight == Scalar::ZERO => {}
                Node::Column(index) => terms.push((index, weight)),
                Node::Constant(value) => constant += weight * Scalar::from_i256(value),
                Node::Add(x, y) => {
                    add_weight(x, weight);
                    add_weight(y, weight);
                }
                Node::Sub(x, y) => {
                    add_weight(x, weight);
                    add_weight(y, -weight);
                }
                Node::Mul(x, y) => {
                    // Constants are folded, so an operand of degree 0 is a constant node.
                    for (factor, operand) in [(x, y), (y, x)] {
                        if let Some(factor) = self.get_constant(factor) {
                            add_weight(operand, weight * Scalar::from_i256(factor));
                        }
                    }
                }
            }
        }
        (constant, terms)
    }

    /// Makes `expression` read the column with index `column`, whose values the caller supplies.
    /// The result is fit only for the kernels.
    pub fn redirect_node(&mut self, expression: Expr, column: usize) {
        if let Some(node) = self.nodes.get_mut(expression.index()) {
            *node = Node::Column(column);
        }
    }

    fn fold_constants(&mut self, x: I256, y: I256, apply: fn(Scalar, Scalar) -> Scalar) -> Expr {
        self.add_constant(apply(Scalar::from_i256(x), Scalar::from_i256(y)).to_i256())
    }

    fn intern_node(&mut self, node: Node, degree: u32) -> Expr {
        *self.expression_by_node.entry(node).or_insert_with(|| {
            self.nodes.push(node);
            self.degrees.push(degree);
            Expr(self.nodes.len() as u32 - 1)
        })
    }
}
