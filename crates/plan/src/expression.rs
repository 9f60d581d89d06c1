//! Integer expressions over one row.

use std::{cell::Cell, collections::BTreeSet, ops::Deref};

use serde::{Deserialize, Deserializer, Serialize};
use tallyhouse_primitives::{I256, codec::Extension};
use tallyhouse_schema::ColumnIndex;

use crate::{StepFunction, noise::compute_row_key};

pub const MAX_EXPRESSION_DEPTH: usize = 64;

/// An integer function of one row. There are no NULLs: the SQL planner lowers three-valued logic
/// to pairs of expressions. A predicate is an expression whose value is 0 or 1.
///
/// The constructor functions and operators fold constants and merge step functions of one input.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Constant(i128),
    /// The column's integer, dictionary code or encoded text. It is 0 in a NULL row.
    Value(ColumnIndex),
    /// 1 if the column is not NULL.
    IsValid(ColumnIndex),
    Add(Operand, Operand),
    Subtract(Operand, Operand),
    Multiply(Operand, Operand),
    /// Division rounded toward negative infinity. The divisor's bounds must be positive.
    FloorDivide(Operand, Operand),
    Step(Operand, StepFunction),
    /// The conjunction of predicates.
    And(Vec<Operand>),
    /// The negation of a predicate.
    Not(Operand),
    /// True. As the whole filter of a plan without suppression, it lets the result cover only some of
    /// the table's rows, which are at least this many. That serves a `LIMIT` without an order. From
    /// format 3 on, only this many rows of the result are delivered.
    RowSample(u32),
    /// The non-negative remainder by a positive constant. Only the inputs of noise have one.
    Remainder(
        #[serde(serialize_with = "Extension::<4>::serialize_variant")] Operand,
        i128,
    ),
    /// A [hash](compute_row_key) of constants and columns. Only noise and views have one.
    RowKey(#[serde(serialize_with = "Extension::<5>::serialize_variant")] Vec<Operand>),
}

/// A boxed [`Expr`] whose decoder limits the nesting depth.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub struct Operand(Box<Expr>);

impl Expr {
    pub const TRUE: Self = Self::Constant(1);
    pub const FALSE: Self = Self::Constant(0);

    /// Returns `function(self)`.
    pub fn apply_step(self, function: StepFunction) -> Self {
        match self {
            _ if function.iter_steps().len() == 0 => Self::Constant(function.initial_value()),
            Self::Constant(value) => Self::Constant(function.evaluate(value.into())),
            Self::Step(input, inner) => input
                .into_expr()
                .apply_step(inner.map_values(|value| function.evaluate(value.into()))),
            input => Self::Step(input.into(), function),
        }
    }

    pub fn floor_divide(self, divisor: Self) -> Self {
        match (self, divisor) {
            (dividend, Self::Constant(1)) => dividend,
            (Self::Constant(dividend), Self::Constant(divisor @ 1..)) => {
                Self::Constant(dividend.div_euclid(divisor))
            }
            (dividend, divisor) => Self::FloorDivide(dividend.into(), divisor.into()),
        }
    }

    /// Returns one integer that tells NULL from every value. `self` is 0 unless `validity` holds.
    pub fn tag_validity(self, validity: Self) -> Self {
        self * Self::Constant(2) + validity
    }

    /// Returns the conjunction of `predicates`.
    pub fn all(predicates: impl IntoIterator<Item = Self>) -> Self {
        let mut conjuncts: Vec<Self> = Vec::new();
        for predicate in predicates.into_iter().flat_map(Self::into_conjuncts) {
            let merge = (conjuncts.iter_mut())
                .find_map(|other| Some((merge_conjuncts(other, &predicate)?, other)));
            match merge {
                Some((merged, other)) => *other = merged,
                None => conjuncts.push(predicate),
            }
        }
        conjuncts.retain(|conjunct| *conjunct != Self::TRUE);
        if conjuncts.contains(&Self::FALSE) {
            return Self::FALSE;
        }
        match conjuncts.len() {
            0 | 1 => conjuncts.pop().unwrap_or(Self::TRUE),
            _ => Self::And(conjuncts.into_iter().map(Operand::from).collect()),
        }
    }

    /// Returns the disjunction of `predicates`.
    pub fn any(predicates: impl IntoIterator<Item = Self>) -> Self {
        !Self::all(predicates.into_iter().map(|predicate| !predicate))
    }

    /// Splits a predicate into the predicates whose conjunction it is.
    pub fn into_conjuncts(self) -> Vec<Self> {
        match self {
            Self::And(operands) => operands
                .into_iter()
                .flat_map(|operand| operand.into_expr().into_conjuncts())
                .collect(),
            predicate => vec![predicate],
        }
    }

    pub fn list_operands(&self) -> Vec<&Self> {
        match self {
            Self::Constant(_) | Self::Value(_) | Self::IsValid(_) | Self::RowSample(_) => {
                Vec::new()
            }
            Self::Add(left, right)
            | Self::Subtract(left, right)
            | Self::Multiply(left, right)
            | Self::FloorDivide(left, right) => vec![left, right],
            Self::Step(operand, _) | Self::Not(operand) | Self::Remainder(operand, _) => {
                vec![operand]
            }
            Self::And(operands) | Self::RowKey(operands) => {
                operands.iter().map(Deref::deref).collect()
            }
        }
    }

    /// Rebuilds this node, through the constructor functions, over `map` of each operand.
    pub fn map_operands(&self, mut map: impl FnMut(&Self) -> Self) -> Self {
        match self {
            Self::Constant(_) | Self::Value(_) | Self::IsValid(_) | Self::RowSample(_) => {
                self.clone()
            }
            Self::Add(left, right) => map(left) + map(right),
            Self::Subtract(left, right) => map(left) - map(right),
            Self::Multiply(left, right) => map(left) * map(right),
            Self::FloorDivide(left, right) => map(left).floor_divide(map(right)),
            Self::Step(input, function) => map(input).apply_step(function.clone()),
            Self::And(operands) => Self::all(operands.iter().map(|operand| map(operand))),
            Self::Not(operand) => !map(operand),
            Self::Remainder(operand, divisor) => Self::Remainder(map(operand).into(), *divisor),
            Self::RowKey(operands) => {
                Self::RowKey(operands.iter().map(|x| map(x).into()).collect())
            }
        }
    }

    /// Calls `visit` on this node and on every node below it.
    pub fn visit_nodes<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        for operand in self.list_operands() {
            operand.visit_nodes(visit);
        }
    }

    /// Returns the columns whose value or validity this expression reads.
    pub fn list_columns(&self) -> BTreeSet<ColumnIndex> {
        let mut columns = BTreeSet::new();
        self.visit_nodes(&mut |node| {
            if let Self::Value(column) | Self::IsValid(column) = node {
                columns.insert(*column);
            }
        });
        columns
    }

    /// Evaluates a validated expression. `read_column` returns `None` for NULL.
    pub fn evaluate(&self, read_column: &impl Fn(ColumnIndex) -> Option<I256>) -> I256 {
        let evaluate = |operand: &Operand| operand.evaluate(read_column);
        match self {
            Self::Constant(value) => I256::from(*value),
            Self::Value(column) => read_column(*column).unwrap_or_default(),
            Self::RowSample(_) => I256::ONE,
            Self::IsValid(column) => read_column(*column).is_some().into(),
            Self::Add(left, right) => evaluate(left) + evaluate(right),
            Self::Subtract(left, right) => evaluate(left) - evaluate(right),
            Self::Multiply(left, right) => evaluate(left) * evaluate(right),
            Self::FloorDivide(left, right) => evaluate(left).div_euclid(evaluate(right)),
            Self::Step(input, function) => function.evaluate(evaluate(input)).into(),
            Self::And(operands) => operands.iter().all(|operand| evaluate(operand) == 1).into(),
            Self::Not(operand) => 1 - evaluate(operand),
            Self::Remainder(operand, divisor) => evaluate(operand).rem_euclid((*divisor).into()),
            Self::RowKey(operands) => compute_row_key(operands.iter().map(evaluate)),
        }
    }
}

/// Returns one predicate that equals `left AND right`, if a simple one exists.
fn merge_conjuncts(left: &Expr, right: &Expr) -> Option<Expr> {
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (Expr::Step(input, first), Expr::Step(other_input, second)) if input == other_input => {
            Some(Expr::clone(input).apply_step(first.zip_values(second, i128::min)))
        }
        _ => None,
    }
}

impl std::ops::Add for Expr {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        match (self, other) {
            (Self::Constant(0), operand) | (operand, Self::Constant(0)) => operand,
            (Self::Constant(left), Self::Constant(right))
                if let Some(sum) = left.checked_add(right) =>
            {
                Self::Constant(sum)
            }
            (left, right) => Self::Add(left.into(), right.into()),
        }
    }
}

impl std::ops::Sub for Expr {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        match (self, other) {
            (operand, Self::Constant(0)) => operand,
            (Self::Constant(left), Self::Constant(right))
                if let Some(difference) = left.checked_sub(right) =>
            {
                Self::Constant(difference)
            }
            (left, right) => Self::Subtract(left.into(), right.into()),
        }
    }
}

impl std::ops::Mul for Expr {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        match (self, other) {
            (Self::Constant(0), _) | (_, Self::Constant(0)) => Self::Constant(0),
            (Self::Constant(1), operand) | (operand, Self::Constant(1)) => operand,
            (Self::Constant(left), Self::Constant(right))
                if let Some(product) = left.checked_mul(right) =>
            {
                Self::Constant(product)
            }
            (left, right) => Self::Multiply(left.into(), right.into()),
        }
    }
}

impl std::ops::Not for Expr {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Constant(value) => Self::Constant((value == 0).into()),
            Self::Not(operand) => operand.into_expr(),
            Self::Step(input, function) => {
                Self::Step(input, function.map_values(|value| (value == 0).into()))
            }
            predicate => Self::Not(predicate.into()),
        }
    }
}

impl Operand {
    pub fn into_expr(self) -> Expr {
        *self.0
    }
}

impl From<Expr> for Operand {
    fn from(expression: Expr) -> Self {
        Self(Box::new(expression))
    }
}

impl Deref for Operand {
    type Target = Expr;

    fn deref(&self) -> &Expr {
        &self.0
    }
}

impl<'de> Deserialize<'de> for Operand {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
        let depth = DEPTH.get();
        if depth >= MAX_EXPRESSION_DEPTH {
            let message = format!("expression depth exceeds {MAX_EXPRESSION_DEPTH}");
            return Err(serde::de::Error::custom(message));
        }
        DEPTH.set(depth + 1);
        let result = Expr::deserialize(deserializer);
        DEPTH.set(depth);
        result.map(Self::from)
    }
}
