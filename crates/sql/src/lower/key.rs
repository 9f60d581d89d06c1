//! Expressions of any type as group keys.

use std::collections::BTreeSet;

use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;

use super::{Lowerer, algebra::Affine, decode::Coding, domain::LookupTable, number::Number};
use crate::{
    Datum, SqlType,
    error::{Result, bail},
    logical::{Operator, Scalar},
};

/// How a key treats values that are equal but not identical, such as `1 month` and `30 days`.
#[derive(Clone, Copy, PartialEq)]
pub enum EqualValues {
    Merge,
    Separate,
    /// They must be one group, but that must show a value from one of its own rows.
    Refuse,
}

/// Two rows have the same SQL value exactly if they agree on `value` and `validity`.
pub struct Key {
    pub value: Expr,
    pub validity: Expr,
    pub coding: Coding,
}

impl Key {
    pub(super) fn from_labels(value: Expr, labels: Vec<Datum>) -> Self {
        Self {
            validity: value.clone().apply_step(StepFunction::at_least(I256::ONE)),
            value,
            coding: Coding::Labels(labels),
        }
    }

    fn from_table(table: LookupTable, equal_values: EqualValues) -> Result<Self> {
        let (value, labels) = table.to_labels(match equal_values {
            EqualValues::Merge => Datum::cmp,
            _ => Datum::compare_representations,
        });
        if equal_values == EqualValues::Refuse
            && let Some([first, second]) = labels.windows(2).find(|pair| pair[0] == pair[1])
        {
            bail!(
                Unsupported,
                "a key with the equal values '{first}' and '{second}' cannot be proved"
            );
        }
        Ok(Self {
            validity: table.to_predicate(|datum| !datum.is_null()),
            value,
            coding: Coding::Labels(labels),
        })
    }

    fn from_number(number: Number) -> Self {
        let Affine {
            base,
            factor,
            offset,
        } = Affine::split(&number.value);
        Self {
            value: zero_if_null(base, &number.validity),
            validity: number.validity,
            coding: Coding::Number {
                scale: number.scale,
                factor,
                offset,
            },
        }
    }
}

impl Lowerer<'_> {
    pub(super) fn lower_key(&self, scalar: &Scalar, equal_values: EqualValues) -> Result<Key> {
        let coding = match self.match_column(scalar) {
            Some((index, column)) if column.has_dictionary() => Some((
                index,
                Coding::Dictionary(
                    self.table
                        .read_dictionary(index)
                        .cloned()
                        .unwrap_or_default(),
                    column.data_type,
                ),
            )),
            Some((index, _)) if scalar.sql_type == SqlType::Text => Some((index, Coding::Text)),
            _ => None,
        };
        match coding {
            Some((index, coding)) => Ok(Key {
                value: Expr::Value(index),
                validity: self.get_validity(index),
                coding,
            }),
            None => self.lower_ordered_key(scalar, equal_values),
        }
    }

    /// Returns a key whose non-NULL values are ordered like the SQL values.
    pub(super) fn lower_ordered_key(
        &self,
        scalar: &Scalar,
        equal_values: EqualValues,
    ) -> Result<Key> {
        let lower = |lowerer: &Self, scalar: &Scalar| match lowerer.lower_constant_results(scalar) {
            Some(key) => key,
            None if scalar.sql_type == SqlType::Text && lowerer.get_policy().is_some() => lowerer
                .lower_text_choice(scalar)
                .ok_or_else(|| lowerer.refuse(scalar)),
            None if scalar.sql_type == SqlType::Boolean => {
                lowerer.lower_number(scalar).map(Key::from_number)
            }
            None => {
                lowerer.check_joined_intervals(scalar)?;
                lowerer.lower_arithmetic(scalar).map(Key::from_number)
            }
        };
        self.lower_or_tabulate(scalar, lower, |table| Key::from_table(table, equal_values))
    }

    /// Fails if `scalar` can select a joined interval whose fields do not follow from its length.
    pub(super) fn check_joined_intervals(&self, scalar: &Scalar) -> Result<()> {
        if scalar.sql_type != SqlType::Interval
            || !self.applies_correction(|x| x.has_exact_intervals)
        {
            return Ok(());
        }
        match self
            .tabulate(scalar)
            .or_else(|| self.tabulate_time(scalar))
            .transpose()?
        {
            Some(table) if table.values.iter().all(Datum::has_normalized_fields) => Ok(()),
            Some(_) => Err(self.refuse(scalar)),
            None => (scalar.operands.iter())
                .try_for_each(|operand| self.check_joined_intervals(operand)),
        }
    }

    /// Lowers a constant, or a `CASE` whose results are constants, to the index of the result.
    fn lower_constant_results(&self, scalar: &Scalar) -> Option<Result<Key>> {
        let mut indexed = scalar.clone();
        let mut results = Vec::new();
        collect_results(&mut indexed, &mut results);
        let constants = results
            .iter()
            .map(|result| result.as_literal().cloned())
            .collect::<Option<BTreeSet<_>>>()?;
        let labels = Vec::from_iter(constants.into_iter().filter(|constant| !constant.is_null()));
        for result in results {
            let index = labels
                .binary_search(result.as_literal()?)
                .map_or(0, |index| index + 1);
            *result = Scalar::from_integer(index as i64);
        }
        Some(
            self.lower_number(&indexed)
                .map(|index| Key::from_labels(index.value, labels)),
        )
    }
}

/// Collects the results of nested `CASE`s, and changes the type of each `CASE` to integer.
fn collect_results<'a>(scalar: &'a mut Scalar, results: &mut Vec<&'a mut Scalar>) {
    if scalar.operator != Operator::Case {
        return results.push(scalar);
    }
    scalar.sql_type = SqlType::Integer;
    for result in scalar
        .operands
        .chunks_mut(2)
        .filter_map(<[Scalar]>::last_mut)
    {
        collect_results(result, results);
    }
}

/// Returns an expression that is `value` where `validity` holds, and 0 elsewhere.
pub fn zero_if_null(value: Expr, validity: &Expr) -> Expr {
    let reads_only_tested_column = value
        .list_columns()
        .into_iter()
        .all(|column| *validity == Expr::IsValid(column));
    if reads_only_tested_column && value.evaluate(&|_| None) == 0 {
        value
    } else {
        validity.clone() * value
    }
}
