//! Evaluates the multilinear extensions of columns, and expressions on them, at a point.

use std::rc::Rc;

use tallyhouse_field::{Backend, Field, Scalar, ScalarExt};
use tallyhouse_primitives::IntVector;

use crate::{
    ValueVector, Values,
    fractions::Combination,
    kernels::evaluate_columns,
    layout::Layout,
    multilinear::{evaluate_eq_at_index, sum_eq_below},
    program::{Column, Expr, Node},
    relation::{Claim, ClaimKind},
    tape::{Form, Tape, Value},
};

/// One table at one point.
pub(super) struct RowEvaluator<'a> {
    pub layout: &'a Layout<'a>,
    pub table: usize,
    /// A look-up column has a value only at the point of its pushforward.
    pub point: Rc<[Scalar]>,
    /// The index of the first pushforward in the auxiliary vector.
    pub pushforward_start: usize,
    /// The evaluations that the prover sent for some columns, sorted by column. They include every
    /// derived column that is read.
    pub inputs: &'a [(Expr, Value)],
}

impl RowEvaluator<'_> {
    pub fn evaluate_combination(&self, tape: &mut Tape, combination: &Combination) -> Value {
        let table = &self.layout.program.tables[self.table];
        let is_used = table.mark_operands(combination.terms.iter().map(|(_, term)| *term));
        let mut values: Vec<Value> = Vec::with_capacity(is_used.len());
        let mut inputs = self.inputs.iter().peekable();
        for (index, (node, is_used)) in table.nodes().iter().zip(is_used).enumerate() {
            if let Some((_, value)) = inputs.next_if(|(column, _)| column.index() == index) {
                values.push(*value);
                continue;
            }
            values.push(match *node {
                _ if !is_used => Value::default(),
                Node::Column(index) => self.evaluate_column(tape, &table.columns()[index]),
                Node::Constant(value) => Scalar::from_i256(value).into(),
                Node::Add(x, y) => tape.add(values[x.index()], values[y.index()]),
                Node::Sub(x, y) => tape.add(values[x.index()], -values[y.index()]),
                Node::Mul(x, y) => tape.multiply(values[x.index()], values[y.index()]),
            });
        }
        (combination.terms.iter()).fold(combination.constant.into(), |sum, (coefficient, term)| {
            tape.add(sum, values[term.index()] * *coefficient)
        })
    }

    fn evaluate_column(&self, tape: &mut Tape, column: &Column) -> Value {
        let point = &self.point;
        let mut read_vector = |vector, kind| {
            tape.read_form(Form::Vector(Claim {
                vector,
                kind,
                point: point.clone(),
            }))
        };
        match column {
            Column::Committed(vector) => read_vector(*vector, ClaimKind::Evaluation),
            Column::Next(vector) => read_vector(*vector, ClaimKind::Next),
            Column::Indicator(ranges) => (ranges.iter())
                .map(|range| sum_eq_below(point, range.end) - sum_eq_below(point, range.start))
                .sum::<Scalar>()
                .into(),
            Column::IndexBits { shift, width } => {
                let bits = point[*shift as usize..][..*width as usize].iter().rev();
                (bits.fold(Scalar::ZERO, |sum, bit| sum.double() + bit)).into()
            }
            Column::Explicit(values) => evaluate_explicit(values, point).into(),
            Column::Derived(_) => unreachable!("a layer's inputs include its derived columns"),
            Column::Lookup { index, values } => {
                let group = (self.layout).find_lookup_group(self.table, *index, values.len());
                let form = Form::Auxiliary {
                    start: self.pushforward_start + group.entries.start,
                    weights: ValueVector::Int(IntVector::clone(values)),
                };
                tape.read_form(form)
            }
        }
    }
}

/// Evaluates `values` at `point` in time linear in their length, however long `point` is.
fn evaluate_explicit(values: &IntVector, point: &[Scalar]) -> Scalar {
    let (inner, outer) = point.split_at(values.len().next_power_of_two().ilog2() as usize);
    let column = Values::Int(values.as_slice()).into();
    evaluate_columns(Backend::default(), &[&column], inner)[0] * evaluate_eq_at_index(outer, 0)
}
