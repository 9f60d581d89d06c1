//! Evaluates the multilinear extensions of columns, and expressions on them, at a point.

use std::rc::Rc;

use tallyhouse_field::{Field, Scalar, ScalarExt, evaluate_integers};
use tallyhouse_primitives::{CheckedSlice, InvariantError, require_item};

use crate::{
    entry_weights::Weights,
    fractions::Combination,
    layout::Layout,
    multilinear::sum_eq_below,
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
    pub fn evaluate_combination(
        &self,
        tape: &mut Tape,
        combination: &Combination,
    ) -> Result<Value, InvariantError> {
        let table = self.layout.program.tables.try_get(self.table)?;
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
                Node::Column(index) => {
                    self.evaluate_column(tape, table.columns().try_get(index)?)?
                }
                Node::Constant(value) => Scalar::from_i256(value).into(),
                Node::Add(x, y) => {
                    tape.add(*values.try_get(x.index())?, *values.try_get(y.index())?)
                }
                Node::Sub(x, y) => {
                    tape.add(*values.try_get(x.index())?, -*values.try_get(y.index())?)
                }
                Node::Mul(x, y) => {
                    tape.multiply(*values.try_get(x.index())?, *values.try_get(y.index())?)
                }
            });
        }
        (combination.terms.iter()).try_fold(
            combination.constant.into(),
            |sum, (coefficient, term)| {
                Ok(tape.add(sum, *values.try_get(term.index())? * *coefficient))
            },
        )
    }

    fn evaluate_column(&self, tape: &mut Tape, column: &Column) -> Result<Value, InvariantError> {
        let point = &self.point;
        let mut read_vector = |vector, kind| {
            tape.read_form(Form::Vector(Claim {
                vector,
                kind,
                point: point.clone(),
            }))
        };
        Ok(match column {
            Column::Committed(vector) => read_vector(*vector, ClaimKind::Evaluation),
            Column::Next(vector) => read_vector(*vector, ClaimKind::Next),
            Column::Indicator(ranges) => (ranges.iter())
                .map(|range| sum_eq_below(point, range.end) - sum_eq_below(point, range.start))
                .sum::<Scalar>()
                .into(),
            Column::IndexBits { shift, width } => {
                let bits = point.try_get(*shift as usize..(shift + width) as usize)?;
                (bits
                    .iter()
                    .rfold(Scalar::ZERO, |sum, bit| sum.double() + bit))
                .into()
            }
            Column::Explicit(values) => evaluate_integers(values.as_slice(), point).into(),
            // A layer's inputs include its derived columns.
            Column::Derived(_) => require_item(None)?,
            Column::Lookup { index, values } => {
                let group = (self.layout).find_lookup_group(self.table, *index, values.len())?;
                let form = Form::Auxiliary {
                    start: self.pushforward_start + group.entries.start,
                    weights: Weights::Int(values.clone()),
                };
                tape.read_form(form)
            }
        })
    }
}
