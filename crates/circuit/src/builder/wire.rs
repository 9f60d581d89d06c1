//! Polynomials over a table's columns, with bounds and arithmetic operators.

use std::ops::{Add, Mul, Neg, Not, Sub};

use tallyhouse_field::ScalarExt;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;
use tallyhouse_proof::{Column, Expr, Table, VectorId, program::Node};

use super::TableRef;
use crate::interval::IntervalExt;

/// A value on every row of a table.
#[derive(Clone, Copy)]
pub struct Wire<'a> {
    pub table: TableRef<'a>,
    pub expression: Expr,
    /// Contains the honest value on every row where it matters. It sizes range checks and the
    /// prover's arithmetic.
    pub bounds: Interval,
    pub reads_lookup: bool,
}

/// The right operand of an operator on a [`Wire`].
pub trait IntoWire<'a> {
    fn into_wire(self, table: TableRef<'a>) -> Wire<'a>;
}

impl<'a> Wire<'a> {
    pub(super) fn new(table: TableRef<'a>, expression: Expr, bounds: Interval) -> Self {
        Self {
            table,
            expression,
            bounds,
            reads_lookup: false,
        }
    }

    /// Replaces the bounds with ones that the caller knows to hold.
    pub fn with_bounds(self, bounds: Interval) -> Self {
        Self { bounds, ..self }
    }

    pub fn get_degree(self) -> u32 {
        self.table.edit(|table| table.get_degree(self.expression))
    }

    /// Returns the same values as a column of degree 1, which a further layer of the row sumcheck
    /// proves. They should be small.
    pub fn derive_column(self) -> Self {
        match self.get_degree() {
            0 | 1 => self,
            _ => (self.table).read_column(Column::Derived(self.expression), self.bounds),
        }
    }

    /// Rewrites an affine value as a combination of columns plus one constant. The proof system
    /// evaluates such a combination once.
    pub fn flatten_sum(self) -> Self {
        if self.get_degree() != 1 {
            return self;
        }
        let expression = self.table.edit(|table| {
            let (constant, terms) = table.expand_affine(self.expression);
            let columns = Vec::from_iter(table.iterate_columns().map(|column| column.0));
            let mut sum = table.add_constant(0);
            for (column, coefficient) in terms {
                let term = table.scale(*columns.get(column)?, coefficient.to_i256());
                sum = table.add(sum, term);
            }
            let constant = table.add_constant(constant.to_i256());
            Some(table.add(sum, constant))
        });
        let expression = (self.table.builder.require_item(expression)).unwrap_or(self.expression);
        Self { expression, ..self }
    }

    /// Constrains the value to 0 on every row.
    pub fn assert_zero(self, label: &'static str) {
        (self.table).edit(|table| table.assert_zero(label, self.expression));
    }

    /// Constrains the value to differ from 0 on every row.
    pub fn assert_nonzero(self) {
        (self.table).edit(|table| table.assert_nonzero(self.expression));
    }

    pub fn assert_boolean(self) {
        (self * !self).assert_zero("boolean");
    }

    /// Constrains the value to `0..2^bits`, by a look-up in a shared range table.
    pub fn assert_limb(self, bits: u32) {
        let counts =
            (self.table.builder.get_solver()).map(|x| x.count_occurrences(self, 1 << bits));
        self.look_up_limb(bits, self.table.add_constant(1), counts);
    }

    /// As [`Self::assert_limb`], on the rows where the non-negative `weight` is positive.
    pub(crate) fn assert_limb_where(self, bits: u32, weight: Self) {
        let counts =
            (self.table.builder.get_solver()).map(|x| x.sum_weights(self, weight, 1 << bits));
        self.look_up_limb(bits, weight, counts);
    }

    fn look_up_limb(self, bits: u32, weight: Self, new_counts: Option<Vec<i64>>) {
        let builder = self.table.builder;
        let new_bus = builder.add_bus();
        let bus = {
            let mut state = builder.state.borrow_mut();
            let (bus, counts) = (state.range_tables.entry(bits)).or_insert((new_bus, Vec::new()));
            if let Some(new_counts) = new_counts {
                counts.resize(1 << bits, 0);
                (counts.iter_mut().zip(new_counts)).for_each(|(count, added)| *count += added);
            }
            *bus
        };
        (self.table).add_interaction(bus, &[self], &[weight]);
    }

    /// Returns the value on the next row, which is 0 for the last. `self` must be a witness.
    pub fn read_next_row(self) -> Self {
        let Some(index) = self.get_witness_index() else {
            return self;
        };
        let column = Column::Next(VectorId::Witness(index));
        self.table.read_column(column, self.bounds.include_zero())
    }

    /// Makes this witness an output of the program.
    pub fn mark_output(self) {
        let index = self.get_witness_index();
        let circuit = &mut self.table.builder.state.borrow_mut().circuit;
        if let Some(shape) = index.and_then(|index| circuit.program.witnesses.get_mut(index)) {
            shape.is_output = true;
        }
    }

    /// Returns the committed bit that `derive` builds from `self`, building it once per `label`.
    pub fn derive_bit_once(self, label: &'static str, derive: impl FnOnce() -> Self) -> Self {
        let state = &self.table.builder.state;
        let key = (self.table.index, label, self.expression);
        let existing = state.borrow().derived_bits.get(&key).copied();
        let expression = existing.unwrap_or_else(|| derive().expression);
        state.borrow_mut().derived_bits.insert(key, expression);
        Self::new(self.table, expression, Interval::BOOLEAN)
    }

    fn get_witness_index(self) -> Option<usize> {
        let index = self
            .table
            .edit(|table| match table.nodes().get(self.expression.index())? {
                Node::Column(column) => match table.columns().get(*column)? {
                    Column::Committed(VectorId::Witness(index)) => Some(*index),
                    _ => None,
                },
                _ => None,
            });
        self.table.builder.require_item(index)
    }

    fn combine(
        self,
        other: impl IntoWire<'a>,
        add_node: fn(&mut Table, Expr, Expr) -> Expr,
        combine_bounds: fn(Interval, Interval) -> Interval,
    ) -> Self {
        let other = other.into_wire(self.table);
        let other =
            (self.table).require_wire(Some(&other).filter(|x| x.table.index == self.table.index));
        self.table.edit(|table| {
            let expression = add_node(table, self.expression, other.expression);
            let constant = table.get_constant(expression).map(Interval::from_point);
            Self {
                table: self.table,
                expression,
                bounds: constant.unwrap_or_else(|| combine_bounds(self.bounds, other.bounds)),
                reads_lookup: self.reads_lookup || other.reads_lookup,
            }
        })
    }
}

impl<'a> IntoWire<'a> for Wire<'a> {
    fn into_wire(self, _: TableRef<'a>) -> Self {
        self
    }
}

impl<'a, T: Into<I256>> IntoWire<'a> for T {
    fn into_wire(self, table: TableRef<'a>) -> Wire<'a> {
        table.add_constant(self)
    }
}

impl<'a, T: IntoWire<'a>> Add<T> for Wire<'a> {
    type Output = Self;

    fn add(self, other: T) -> Self {
        self.combine(other, Table::add, IntervalExt::add)
    }
}

impl<'a, T: IntoWire<'a>> Sub<T> for Wire<'a> {
    type Output = Self;

    fn sub(self, other: T) -> Self {
        self.combine(other, Table::subtract, Interval::subtract)
    }
}

impl<'a, T: IntoWire<'a>> Mul<T> for Wire<'a> {
    type Output = Self;

    fn mul(self, other: T) -> Self {
        self.combine(other, Table::multiply, Interval::multiply)
    }
}

impl Neg for Wire<'_> {
    type Output = Self;

    fn neg(self) -> Self {
        self.table.add_constant(0) - self
    }
}

/// `1 - self`.
impl Not for Wire<'_> {
    type Output = Self;

    fn not(self) -> Self {
        self.table.add_constant(1) - self
    }
}
