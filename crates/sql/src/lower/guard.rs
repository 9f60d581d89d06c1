//! Functions of one key that fail for a value that the query leaves out, as `40 / teu` does under
//! `WHERE teu <> 0`. A look-up table covers all values of its key, so the conditions are moved into
//! the function. With `SELECT` access, a plan groups by the key instead.

use super::Lowerer;
use crate::logical::{Node, Operator, Scalar};

impl Lowerer<'_> {
    /// Guards the `conjuncts` of a source, and the expressions of `node` above it.
    pub(super) fn guard_expressions(&self, conjuncts: &mut [Scalar], node: &mut Node) {
        let conditions = conjuncts.to_vec();
        for conjunct in conjuncts {
            self.guard_scalar(conjunct, &conditions);
        }
        let Node::Aggregate(grouping) = node else {
            return;
        };
        for (_, key) in &mut grouping.keys {
            self.guard_scalar(key, &conditions);
        }
        for (_, call) in &mut grouping.calls {
            self.guard_scalar(&mut call.filter, &conditions);
            self.guard_scalar(
                &mut call.argument,
                &add_condition(&conditions, call.filter.clone()),
            );
        }
    }

    /// Makes each failing function in `scalar` NULL for the keys that one of `conditions` rejects.
    fn guard_scalar(&self, scalar: &mut Scalar, conditions: &[Scalar]) {
        if let Some(domain) = self.find_domain(&scalar.list_columns()) {
            let fails = |scalar: &Scalar| matches!(self.tabulate(scalar), Some(Err(_)));
            if fails(scalar) {
                let guards = conditions.iter().filter(|condition| {
                    domain.covers(&condition.list_columns()) && !fails(condition)
                });
                *scalar = scalar.clone().only_if(Scalar::all(guards.cloned()));
            }
        } else if scalar.operator == Operator::Case {
            let mut conditions = conditions.to_vec();
            for branch in scalar.operands.chunks_mut(2) {
                self.guard_scalar(&mut branch[0], &conditions);
                if let [condition, result] = branch {
                    self.guard_scalar(result, &add_condition(&conditions, condition.clone()));
                    conditions.push(condition.clone().test(Operator::IsTrue).negate());
                }
            }
        } else {
            for operand in &mut scalar.operands {
                self.guard_scalar(operand, conditions);
            }
        }
    }
}

fn add_condition(conditions: &[Scalar], predicate: Scalar) -> Vec<Scalar> {
    [conditions, &predicate.into_conjuncts()].concat()
}
