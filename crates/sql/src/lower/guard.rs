//! Functions of one key that fail for some of its values, as `40 / teu` does.
//!
//! A look-up table covers all values of its key, but only a row that the query evaluates may raise
//! an error. With `SELECT` access, a plan groups by the key. Under an aggregate grant, the function
//! becomes NULL where it fails, and one more aggregate counts the rows that raise no error. In a
//! group without a failing row, that count excludes no row, so it is shown and equals `count(*)`.
//! A group key cannot do this: suppression would remove a part of the query's group.
//!
//! Two perturbed counts can be equal by chance, so two sums of a measure are compared in the same way.

use tallyhouse_plan::noise::COUNT_MARGIN;
use tallyhouse_schema::Role;

use super::{Lowerer, domain::Domain, source::Source};
use crate::{
    Datum, SqlError, SqlType,
    logical::{
        AggregateCall, AggregateKind, ColumnId, Comparison, Function, Grouping, Node, Operator,
        Scalar,
    },
};

/// An error, and the condition under which a row raises it.
type Failure = (SqlError, Scalar);

struct Guard<'a> {
    lowerer: &'a Lowerer<'a>,
    failures: Vec<Failure>,
}

impl Lowerer<'_> {
    /// Returns the domain of the one dimension, join key or time bucket that `scalar` depends on.
    pub(super) fn find_any_domain(&self, scalar: &Scalar) -> Option<Domain> {
        (self.find_domain(&scalar.list_columns())).or_else(|| self.find_time_domain(scalar))
    }

    /// Returns the error of `scalar` for some value in [`Self::find_any_domain`], if there is one.
    pub(super) fn find_data_error(&self, scalar: &Scalar) -> Option<SqlError> {
        let table = self.tabulate(scalar).or_else(|| self.tabulate_time(scalar));
        table?.err().filter(SqlError::is_data_error)
    }

    /// Guards the table's operands in the join conditions of `source`, before its sides are attached.
    pub(super) fn guard_join_keys(&self, source: &mut Source) -> Vec<Failure> {
        let mut guard = Guard {
            lowerer: self,
            failures: Vec::new(),
        };
        let filter = source.conjuncts.clone();
        let left_conditions =
            (source.sides.iter_mut()).flat_map(|side| side.left_condition.iter_mut().flatten());
        for conjunct in left_conditions.chain(&mut source.conjuncts) {
            if conjunct.operator == Operator::Call(Function::Compare(Comparison::EQUAL))
                && self.reads_side(conjunct)
            {
                for key in conjunct.operands.iter_mut().filter(|x| !self.reads_side(x)) {
                    guard.guard_scalar(key, &filter, &[]);
                }
            }
        }
        guard.failures
    }

    fn reads_side(&self, scalar: &Scalar) -> bool {
        (scalar.list_columns().iter()).any(|column| !self.columns.contains(column))
    }

    /// Returns whether the counts prove that a row passes `test`, which `success_count` excludes.
    /// `row_count` is not withheld.
    fn build_failure_test(
        &self,
        test: &Scalar,
        row_count: Scalar,
        success_count: Scalar,
    ) -> Scalar {
        let is_withheld = success_count.clone().test(Operator::IsWithheld);
        let has_row_keys = self.table.get_rules().has_row_keys;
        if let Some(rule) = self.get_policy().map(|policy| policy.suppression)
            && rule.is_perturbed
            && has_row_keys
            && self.may_read_added_column(test)
        {
            // A filter on an added column changes the row keys, so the two counts have independent noise.
            let to_scalar =
                |count| Scalar::from_datum(Datum::Integer(count as i64), SqlType::BigInt);
            let max_withheld_count = to_scalar(rule.get_min_perturbed_count() - 1);
            let operands = [is_withheld, max_withheld_count, success_count];
            let success_count = Scalar::new(Operator::Case, operands, SqlType::BigInt);
            return (row_count.combine(Function::Subtract, success_count))
                .compare(Comparison::GREATER, to_scalar(2 * COUNT_MARGIN));
        }
        // Equal rows get equal noise, and one row less can give a greater count. Saved answers of format 4
        // can have such a count, and must still verify.
        let comparison = match has_row_keys {
            true => Comparison::NOT_EQUAL,
            false => Comparison::GREATER,
        };
        Scalar::any([is_withheld, row_count.compare(comparison, success_count)])
    }

    /// Returns the sums that have equal values for equal rows, and rarely for any others.
    fn list_compared_sums(&self) -> Vec<AggregateCall> {
        let columns = self.table.schema.iter_visible_columns();
        let measures = columns
            .filter(|(_, x)| x.role == Role::Measure)
            .filter_map(|(index, x)| {
                let width = x.integer_range().map(|x| x.end().abs_diff(*x.start()))?;
                let value =
                    Scalar::from_column(self.columns[usize::from(index)], x.data_type.into());
                Some(((x.is_nullable, width), value.cast(SqlType::Numeric)))
            });
        let build_sums = |(_, measure): (_, Scalar)| {
            [AggregateKind::Sum, AggregateKind::SumSquares]
                .map(|x| AggregateCall::new(x, measure.clone()))
        };
        Vec::from_iter(
            measures
                .min_by_key(|x| x.0)
                .into_iter()
                .flat_map(build_sums),
        )
    }

    /// A column of a side stands for the join key, which can be any column of the table.
    fn may_read_added_column(&self, scalar: &Scalar) -> bool {
        let (ids, reads_side) = (scalar.list_columns(), self.reads_side(scalar));
        (self.columns.iter().zip(self.table.schema.columns()))
            .any(|(id, column)| column.history.is_added && (reads_side || ids.contains(id)))
    }

    /// Guards the `conjuncts` of a source, and `grouping` above it. Returns the node that raises the
    /// errors, `join_failures` included, given the output of `grouping`.
    pub(super) fn guard_expressions(
        &self,
        join_failures: Vec<Failure>,
        conjuncts: &mut [Scalar],
        grouping: &mut Grouping,
        compares_sums: bool,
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
                .chain(join_failures.iter().filter(|_| self.reads_side(conjunct)))
                .map(|(_, test)| test.clone());
            *conjunct = Scalar::any(tests.chain([conjunct.clone()]));
        }
        for (_, key) in &mut grouping.keys {
            let conditions = take_key_conditions(key);
            guard.guard_scalar(key, &filter, &conditions);
        }
        for (_, call) in &mut grouping.calls {
            guard.guard_scalar(&mut call.filter, &filter, &[]);
            guard.guard_scalar(
                &mut call.argument,
                &filter,
                &call.filter.clone().into_conjuncts(),
            );
        }
        let mut add_call = |call: AggregateCall| {
            let output = Scalar::from_column(*allocator, call.get_type());
            grouping.calls.push((allocator.allocate(), call));
            output
        };
        let add_check = |(error, test): (SqlError, Scalar)| {
            let mut add_pair = |call: AggregateCall| {
                let filter = test.clone().test(Operator::IsTrue).negate();
                [call.clone(), AggregateCall { filter, ..call }].map(&mut add_call)
            };
            let [row_count, success_count] = add_pair(AggregateCall::new(
                AggregateKind::Count,
                Scalar::from_boolean(true),
            ));
            let mut differences =
                vec![self.build_failure_test(&test, row_count.clone(), success_count)];
            if compares_sums && !self.may_read_added_column(&test) {
                let sums = self.list_compared_sums().into_iter();
                differences.extend(sums.map(add_pair).map(build_difference_test));
            }
            let operands = [
                row_count.test(Operator::IsWithheld),
                Scalar::from_boolean(true),
                Scalar::any(differences),
                Scalar::new(Operator::Failure(error), [], SqlType::Boolean),
                Scalar::from_boolean(true),
            ];
            Scalar::new(Operator::Case, operands, SqlType::Boolean)
        };
        Node::Filter(
            guard
                .failures
                .into_iter()
                .chain(join_failures)
                .map(add_check)
                .collect(),
        )
    }
}

/// Returns whether two values differ, or only one of them is withheld.
fn build_difference_test([left, right]: [Scalar; 2]) -> Scalar {
    let flags = [&left, &right].map(|x| x.clone().test(Operator::IsWithheld));
    let operands = [
        Scalar::any(flags.clone()),
        Scalar::all(flags).negate(),
        left.compare(Comparison::NOT_EQUAL, right),
    ];
    Scalar::new(Operator::Case, operands, SqlType::Boolean)
}

/// Removes [`Operator::UsedIf`] from `key`, and returns the conjuncts of its condition.
pub(super) fn take_key_conditions(key: &mut Scalar) -> Vec<Scalar> {
    if key.operator != Operator::UsedIf {
        return Vec::new();
    }
    let condition = key.operands.remove(1);
    *key = key.operands.remove(0);
    condition.into_conjuncts()
}

impl Guard<'_> {
    /// `scalar` is evaluated for the rows that pass the plan's `filter` and `conditions`.
    fn guard_scalar(&mut self, scalar: &mut Scalar, filter: &[Scalar], conditions: &[Scalar]) {
        let lowerer = self.lowerer;
        let find_error = |scalar: &Scalar| lowerer.find_data_error(scalar);
        if scalar.list_columns().is_empty() {
            let outcome = lowerer.evaluator.evaluate_constant(scalar);
            if let Some(error) = outcome.err().filter(SqlError::is_data_error) {
                *scalar = Scalar::from_datum(Datum::Null, scalar.sql_type);
                self.failures
                    .push((error, Scalar::all(conditions.iter().cloned())));
            }
        } else if let Some(domain) = lowerer.find_any_domain(scalar) {
            if find_error(scalar).is_none() {
                return;
            }
            let is_on_key = |test: &&Scalar| {
                domain.covers(&test.list_columns())
                    && lowerer.find_any_domain(test).is_some()
                    && find_error(test).is_none()
            };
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
            let mut conditions = conditions.to_vec();
            for operand in &mut scalar.operands {
                self.guard_scalar(operand, filter, &conditions);
                // The condition under which the next operand is evaluated.
                conditions.push(match scalar.operator {
                    Operator::And => operand.clone().negate().test(Operator::IsTrue).negate(),
                    Operator::Or => operand.clone().test(Operator::IsTrue).negate(),
                    Operator::Coalesce => operand.clone().test(Operator::IsNull),
                    _ => continue,
                });
            }
        }
    }
}
