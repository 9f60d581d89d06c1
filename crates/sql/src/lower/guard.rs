//! Functions of one key that fail for some of its values, as `40 / teu` does.
//!
//! A look-up table covers all values of its key, but only a row that the query evaluates may raise
//! an error. With `SELECT` access, a plan groups by the key. Under an aggregate grant, the function
//! becomes NULL where it fails, and one more key separates the rows that would raise its error.

use super::Lowerer;
use crate::{
    SqlError, SqlType,
    logical::{ColumnId, Grouping, Node, Operator, Scalar},
};

struct Guard<'a> {
    lowerer: &'a Lowerer<'a>,
    /// Each error, and the condition under which a row raises it.
    failures: Vec<(SqlError, Scalar)>,
}

impl Lowerer<'_> {
    /// Guards the `conjuncts` of a source, and `grouping` above it. Returns the node that raises the
    /// errors, given the output of `grouping`.
    pub(super) fn guard_expressions(
        &self,
        conjuncts: &mut [Scalar],
        grouping: &mut Grouping,
        allocator: &mut ColumnId,
    ) -> Node {
        let mut guard = Guard {
            lowerer: self,
            failures: Vec::new(),
        };
        let filter = conjuncts.to_vec();
        for conjunct in conjuncts {
            let previous_count = guard.failures.len();
            guard.guard_scalar(conjunct, &filter, &[]);
            let tests = guard.failures[previous_count..]
                .iter()
                .map(|(_, test)| test.clone());
            *conjunct = Scalar::any(tests.chain([conjunct.clone()]));
        }
        for (_, key) in &mut grouping.keys {
            guard.guard_scalar(key, &filter, &[]);
        }
        for (_, call) in &mut grouping.calls {
            guard.guard_scalar(&mut call.filter, &filter, &[]);
            guard.guard_scalar(
                &mut call.argument,
                &filter,
                &call.filter.clone().into_conjuncts(),
            );
        }
        let add_check = |(error, test)| {
            let column = allocator.allocate();
            grouping.keys.push((column, test));
            grouping.sets.iter_mut().for_each(|set| set.push(false));
            let operands = [
                Scalar::from_column(column, SqlType::Boolean),
                Scalar::new(Operator::Failure(error), [], SqlType::Boolean),
                Scalar::from_boolean(true),
            ];
            Scalar::new(Operator::Case, operands, SqlType::Boolean)
        };
        Node::Filter(guard.failures.into_iter().map(add_check).collect())
    }
}

impl Guard<'_> {
    /// `scalar` is evaluated for the rows that pass the plan's `filter` and `conditions`.
    fn guard_scalar(&mut self, scalar: &mut Scalar, filter: &[Scalar], conditions: &[Scalar]) {
        let lowerer = self.lowerer;
        let find_error = |scalar: &Scalar| lowerer.tabulate(scalar)?.err();
        if let Some(domain) = lowerer.find_domain(&scalar.list_columns()) {
            if find_error(scalar).is_none() {
                return;
            }
            let is_on_key =
                |test: &&Scalar| domain.covers(&test.list_columns()) && find_error(test).is_none();
            let key_tests = filter.iter().chain(conditions).filter(is_on_key);
            *scalar = scalar.clone().only_if(Scalar::all(key_tests.cloned()));
            if let Some(error) = find_error(scalar) {
                let fails = scalar.clone().test(Operator::IsFailure);
                *scalar = scalar.clone().only_if(fails.clone().negate());
                self.failures.push((
                    error,
                    Scalar::all(conditions.iter().cloned().chain([fails])),
                ));
            }
        } else if scalar.operator == Operator::Case {
            let mut conditions = conditions.to_vec();
            for branch in scalar.operands.chunks_mut(2) {
                self.guard_scalar(&mut branch[0], filter, &conditions);
                if let [condition, result] = branch {
                    let chosen = [conditions.clone(), condition.clone().into_conjuncts()].concat();
                    self.guard_scalar(result, filter, &chosen);
                    conditions.push(condition.clone().test(Operator::IsTrue).negate());
                }
            }
        } else {
            for operand in &mut scalar.operands {
                self.guard_scalar(operand, filter, conditions);
            }
        }
    }
}
