//! Three-valued logic as pairs of two-valued predicates.

use std::collections::BTreeSet;

use tallyhouse_plan::{Expr, Interval, StepFunction};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{Value, encode_text};

use super::{
    Lowerer,
    algebra::{Affine, build_disjunction, compare_values, select_predicate},
};
use crate::{
    Datum, SqlType,
    error::Result,
    logical::{Comparison, Function, Operator, Scalar},
    value::numeric,
};

/// The largest exponent for which the power of a 38-digit number is a finite double.
const MAX_TOTAL_EXPONENT: i64 = 8;

impl Lowerer<'_> {
    /// Returns the predicate `scalar IS TRUE` or `scalar IS FALSE`.
    pub(super) fn lower_predicate(&self, scalar: &Scalar, expected: bool) -> Result<Expr> {
        let predicate = match (scalar.as_literal(), self.lower_code_test(scalar, expected)) {
            (Some(datum), _) => Expr::Constant((*datum == Datum::Boolean(expected)).into()),
            (_, Some(predicate)) => predicate,
            _ => {
                let lower = |lowerer: &Self, scalar: &Scalar| lowerer.lower_logic(scalar, expected);
                self.lower_or_tabulate(scalar, lower, |table| {
                    Ok(table.to_predicate(|datum| *datum == Datum::Boolean(expected)))
                })
                .or_else(|error| self.lower_zoned_bound(scalar, expected).ok_or(error))?
            }
        };
        self.count_steps(&predicate)?;
        Ok(predicate)
    }

    /// Returns the predicate `scalar IS NOT NULL`.
    pub(super) fn lower_validity(&self, scalar: &Scalar) -> Result<Expr> {
        if let Some((index, _)) = self.match_column(scalar) {
            return Ok(self.get_validity(index));
        }
        let validity = match scalar.as_literal() {
            Some(datum) => Expr::Constant((!datum.is_null()).into()),
            None => self.lower_or_tabulate(scalar, Self::derive_validity, |table| {
                Ok(table.to_predicate(|datum| !datum.is_null()))
            })?,
        };
        self.count_steps(&validity)?;
        Ok(validity)
    }

    fn derive_validity(&self, scalar: &Scalar) -> Result<Expr> {
        if let Some(validity) = self.test_truth_code(scalar, |truth| truth.is_some()) {
            return validity;
        }
        let lower_operands = || {
            scalar
                .operands
                .iter()
                .map(|operand| self.lower_validity(operand))
                .collect::<Result<Vec<_>>>()
        };
        match &scalar.operator {
            Operator::Column(id) if let Some(number) = self.group_columns.get(id) => {
                Ok(number.validity.clone())
            }
            Operator::IsNull | Operator::IsTrue => Ok(Expr::TRUE),
            // The divisor must be evaluated, because a zero is an error.
            Operator::Call(Function::Divide | Function::Modulo)
                if !is_nonzero_literal(&scalar.operands[1]) =>
            {
                Err(self.refuse(scalar))
            }
            Operator::Call(Function::Cast) if scalar.operands[0].sql_type == SqlType::Text => {
                Err(self.refuse(scalar))
            }
            Operator::Call(Function::ParseTime) => Err(self.refuse(scalar)),
            Operator::Call(Function::FitNumeric { .. })
                if self.table.get_rules().has_checked_casts =>
            {
                Ok(self.lower_number(scalar)?.validity)
            }
            // An empty template gives NULL, which is no error.
            Operator::Call(function)
                if (self.table.get_rules().has_exact_errors
                    || *function == Function::FormatTime)
                    && !self.is_total_call(scalar) =>
            {
                Err(self.refuse(scalar))
            }
            Operator::Call(_) => Ok(Expr::all(lower_operands()?)),
            Operator::Coalesce | Operator::Extreme(_) | Operator::AddParts => {
                Ok(build_disjunction(lower_operands()?))
            }
            Operator::Case => {
                self.lower_branches(&scalar.operands, |result| self.lower_validity(result))
            }
            Operator::InSet(set) if !set.is_empty() && !set.contains(&Datum::Null) => {
                Ok(Expr::all(lower_operands()?))
            }
            Operator::And | Operator::Or
                if lower_operands()?
                    .iter()
                    .all(|validity| *validity == Expr::TRUE) =>
            {
                Ok(Expr::TRUE)
            }
            Operator::And | Operator::Or | Operator::InSet(_) => Ok(build_disjunction([
                self.lower_predicate(scalar, true)?,
                self.lower_predicate(scalar, false)?,
            ])),
            _ => Err(self.refuse(scalar)),
        }
    }

    /// Returns whether `call` has a value for all operands that are not NULL, overflow aside.
    fn is_total_call(&self, call: &Scalar) -> bool {
        use Function::*;
        // The other operands are lengths, patterns, units or zones, which can be invalid.
        let value_index = match call.operator {
            Operator::Call(Power) if let Some(exponent) = call.operands[1].as_literal() => {
                let sql_type = call.operands[1].sql_type;
                return (0..=MAX_TOTAL_EXPONENT).any(|integer| {
                    Datum::Integer(integer).cast(sql_type).as_ref() == Ok(exponent)
                });
            }
            Operator::Call(
                SquareRoot | Power | Exponential | NaturalLogarithm | DecimalLogarithm,
            ) => return false,
            Operator::Call(Substring) if call.operands.len() == 3 => 0,
            Operator::Call(
                SplitPart
                | ReplaceRegex
                | Like { .. }
                | MatchRegex { .. }
                | FormatTime
                | Extract(_)
                | Truncate(_),
            ) => 0,
            Operator::Call(
                AtTimeZone | TruncateInZone | DateBin | ExtractByName | TruncateByName,
            ) => 1,
            _ => return true,
        };
        let (mut sample, sql_type) = (call.clone(), call.operands[value_index].sql_type);
        Datum::from_scaled(I256::ZERO, 0, sql_type).is_ok_and(|value| {
            sample.operands[value_index] = Scalar::from_datum(value, sql_type);
            if call.operator == Operator::Call(AtTimeZone)
                && let Some(table) = self.tabulate(&sample)
            {
                return table.is_ok();
            }
            sample.list_columns().is_empty() && self.evaluator.evaluate_constant(&sample).is_ok()
        })
    }

    /// Lowers a `CASE` whose results become predicates.
    fn lower_branches(
        &self,
        operands: &[Scalar],
        lower_result: impl Fn(&Scalar) -> Result<Expr>,
    ) -> Result<Expr> {
        let (branches, default) = operands.as_chunks::<2>();
        branches
            .iter()
            .try_rfold(lower_result(&default[0])?, |rest, [condition, result]| {
                Ok(select_predicate(
                    self.lower_predicate(condition, true)?,
                    lower_result(result)?,
                    rest,
                ))
            })
    }

    /// Tests a dimension against constants by their codes, without reading the whole dictionary.
    fn lower_code_test(&self, scalar: &Scalar, expected: bool) -> Option<Expr> {
        let (operand, constants) = match (&scalar.operator, scalar.operands.as_slice()) {
            (Operator::Call(Function::Compare(Comparison::EQUAL)), [operand, constant]) => {
                (operand, vec![constant.as_literal()?])
            }
            (Operator::InSet(set), [operand]) => (operand, Vec::from_iter(set.iter())),
            _ => return None,
        };
        let (index, column) = self
            .match_column(operand)
            .filter(|_| expected && self.uses_table_state)?;
        let dictionary = self
            .table
            .read_dictionary(index)
            .filter(|_| column.has_dictionary())?;
        let to_value = |datum: &Datum| match datum {
            Datum::Text(text) => Some(Value::Text(text.to_string())),
            _ => datum
                .to_scaled(numeric::get_scale(column.data_type))
                .map(Value::Integer),
        };
        let codes = constants
            .into_iter()
            .filter_map(|datum| dictionary.get_code(&to_value(datum)?));
        let mut function = StepFunction::from_points(0, codes.map(|code| (code.into(), 1)));
        if operand.sql_type != SqlType::Text {
            // Saved answers of format 1 have the function that evaluation over all codes gives.
            function = function.restrict_domain(Interval::new(
                u32::from(!column.is_nullable),
                dictionary.len(),
            ));
        }
        Some(Expr::Value(index).apply_step(function))
    }

    fn lower_logic(&self, scalar: &Scalar, expected: bool) -> Result<Expr> {
        if let Some(predicate) = self.test_truth_code(scalar, |truth| truth == Some(expected)) {
            return predicate;
        }
        let match_expected = |is_true: Expr| if expected { is_true } else { !is_true };
        Ok(match (&scalar.operator, scalar.operands.as_slice()) {
            (Operator::Column(id), _) if let Some(number) = self.group_columns.get(id) => {
                Expr::all([
                    number.validity.clone(),
                    match_expected(number.value.clone()),
                ])
            }
            (Operator::Column(_), _) => match self.match_column(scalar) {
                Some((index, _)) if expected => Expr::Value(index),
                Some((index, _)) => Expr::all([self.get_validity(index), !Expr::Value(index)]),
                None => return Err(self.refuse(scalar)),
            },
            (Operator::And | Operator::Or, operands) => {
                let predicates = operands
                    .iter()
                    .map(|operand| self.lower_predicate(operand, expected))
                    .collect::<Result<Vec<_>>>()?;
                if (scalar.operator == Operator::And) == expected {
                    Expr::all(predicates)
                } else {
                    build_disjunction(predicates)
                }
            }
            (Operator::Call(Function::Not), [operand]) => {
                self.lower_predicate(operand, !expected)?
            }
            (Operator::IsTrue, [operand]) => match_expected(self.lower_predicate(operand, true)?),
            (Operator::IsNull, [operand]) => match_expected(!self.lower_validity(operand)?),
            (Operator::Case, operands) => {
                self.lower_branches(operands, |result| self.lower_predicate(result, expected))?
            }
            (Operator::Coalesce, operands) => {
                operands
                    .iter()
                    .try_rfold(Expr::FALSE, |rest, operand| -> Result<Expr> {
                        Ok(build_disjunction([
                            self.lower_predicate(operand, expected)?,
                            Expr::all([!self.lower_validity(operand)?, rest]),
                        ]))
                    })?
            }
            (Operator::Call(Function::Cast), [operand]) if operand.sql_type.is_integer() => {
                let zero = Scalar::from_integer(0);
                self.lower_predicate(
                    &operand.clone().compare(Comparison::NOT_EQUAL, zero),
                    expected,
                )?
            }
            (Operator::InSet(set), [operand]) => self.lower_membership(operand, set, expected)?,
            (Operator::Call(Function::Compare(comparison)), [left, right]) => {
                let comparison = if expected {
                    *comparison
                } else {
                    comparison.negate()
                };
                if left.sql_type == SqlType::Text {
                    return self
                        .compare_texts(left, comparison, right)
                        .ok_or_else(|| self.refuse(scalar));
                }
                let (left, right) = self.lower_comparands(left, right)?;
                let outcome = compare_values(left.value, comparison, right.value);
                self.bounds.bound_expression(&outcome)?;
                Expr::all([left.validity, right.validity, outcome])
            }
            _ => return Err(self.refuse(scalar)),
        })
    }

    fn lower_membership(
        &self,
        operand: &Scalar,
        set: &BTreeSet<Datum>,
        expected: bool,
    ) -> Result<Expr> {
        if set.is_empty() || !expected && set.contains(&Datum::Null) {
            return Ok(Expr::Constant((set.is_empty() && !expected).into()));
        }
        let matcher = self.create_matcher(operand)?;
        let points = set
            .iter()
            .filter_map(|datum| Some((matcher.encode(datum)?, expected.into())));
        let function = StepFunction::from_points((!expected).into(), points);
        Ok(Expr::all([
            matcher.validity,
            matcher.input.apply_step(function),
        ]))
    }

    fn compare_texts(&self, left: &Scalar, comparison: Comparison, right: &Scalar) -> Option<Expr> {
        let is_equality = comparison == Comparison::EQUAL;
        if is_equality || comparison == Comparison::NOT_EQUAL {
            for (operand, other) in [(left, right), (right, left)] {
                if let Some(constant) = other.as_literal() {
                    return self
                        .lower_membership(operand, &BTreeSet::from([constant.clone()]), is_equality)
                        .ok();
                }
            }
        }
        // Two look-up tables are compared by the ranks of their values among those of both.
        let (left, right) = (self.tabulate(left)?.ok()?, self.tabulate(right)?.ok()?);
        let labels = Vec::from_iter(BTreeSet::from_iter(left.values.iter().chain(&right.values)));
        let [left_rank, right_rank] = [&left, &right].map(|table| {
            table.to_expression(|datum| labels.partition_point(|label| *label < datum) as i128)
        });
        let [left_validity, right_validity] =
            [&left, &right].map(|table| table.to_predicate(|datum| !datum.is_null()));
        Some(Expr::all([
            left_validity,
            right_validity,
            compare_values(left_rank, comparison, right_rank),
        ]))
    }

    /// Prepares equality tests of `operand` against many constants.
    pub(super) fn create_matcher(&self, operand: &Scalar) -> Result<Matcher> {
        match self.match_column(operand) {
            Some((index, column))
                if operand.sql_type == SqlType::Text && !column.has_dictionary() =>
            {
                Ok(Matcher {
                    input: Expr::Value(index),
                    validity: self.get_validity(index),
                    scale: 0,
                    factor: 1,
                    offset: 0,
                })
            }
            _ => {
                let number = self.lower_number(operand)?;
                // `encode` takes a constant that exceeds 128 bits to equal no value.
                if !self
                    .bounds
                    .bound_expression(&number.value)?
                    .fits_bits(i128::BITS - 1)
                {
                    return Err(self.refuse(operand));
                }
                let Affine {
                    base,
                    factor,
                    offset,
                } = Affine::split(&number.value);
                Ok(Matcher {
                    input: base,
                    validity: number.validity,
                    scale: number.scale,
                    factor,
                    offset,
                })
            }
        }
    }
}

/// An expression whose scaled value is `input * factor + offset`, or a text that `input` encodes.
pub struct Matcher {
    pub input: Expr,
    pub validity: Expr,
    scale: u32,
    factor: i128,
    offset: i128,
}

impl Matcher {
    /// Returns the value of `input` for which the expression equals `datum`, if there is one.
    pub fn encode(&self, datum: &Datum) -> Option<I256> {
        if let Datum::Text(text) = datum {
            return Some(encode_text(text));
        }
        let difference = I256::from(datum.to_scaled(self.scale)?) - self.offset;
        (difference % self.factor == 0).then(|| difference / self.factor)
    }
}

pub fn is_nonzero_literal(scalar: &Scalar) -> bool {
    scalar.as_literal().is_some_and(|datum| {
        datum
            .cast(SqlType::Double)
            .is_ok_and(|number| !number.is_null() && number != Datum::Double(0.0))
    })
}
