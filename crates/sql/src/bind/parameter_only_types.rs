//! `real` and `char(n)`, which an expression can get only from a parameter.
//!
//! The binder resolves operators and casts for them as PostgreSQL does, and makes each rounding and
//! each removal of padding explicit. It then erases them, so no later stage has these types.

use super::{Binder, Table};
use crate::{
    SqlState,
    SqlType::{self, Character, Double, Numeric, Real, Text, Unknown},
    error::Result,
    logical::{Comparison, Function, Node, Operator, Scalar},
    value::real::{NUMERIC_DIGITS, TEXT_DIGITS},
};

pub(super) const CHARACTER_ADVICE: &str = "declare the parameter as varchar, or cast it to text";

pub(super) fn has_parameter_only_type(value: &Scalar) -> bool {
    value.sql_type != value.sql_type.get_datum_type()
}

/// As [`Scalar::cast`], also from and to `real` and `char(n)`.
pub(super) fn cast_value(value: Scalar, target: SqlType) -> Scalar {
    match (value.sql_type, target) {
        (source, _) if source == target => value,
        (_, Real) => round_to_real(value, Real),
        (Real, _) => cast_real(value, target),
        (Character, _) => remove_padding(value).cast(target),
        _ => value.cast(target),
    }
}

/// Returns `value::real`, as a `real` or as the `double precision` that is equal to it.
pub(super) fn round_to_real(value: Scalar, result_type: SqlType) -> Scalar {
    let operand = match value.sql_type {
        Real | Double => value,
        _ => cast_value(value, Numeric),
    };
    Scalar::call(Function::RoundToReal, [operand], result_type)
}

/// Casts a result of [`round_to_real`].
pub(super) fn cast_real(value: Scalar, target: SqlType) -> Scalar {
    let max_digits = match target {
        Numeric => NUMERIC_DIGITS,
        Text => TEXT_DIGITS,
        _ => return value.cast(target),
    };
    Scalar::call(Function::FormatReal { max_digits }, [value], Text).cast(target)
}

fn remove_padding(value: Scalar) -> Scalar {
    let function = Function::Trim {
        is_leading: false,
        is_trailing: true,
    };
    Scalar::call(function, [value], Text)
}

/// Converts a `char(n)` to `text` for a function that reads its padding.
pub(super) fn keep_padding(value: Scalar) -> Scalar {
    match value.sql_type {
        Character => value.cast(Text),
        _ => value,
    }
}

/// Makes `value` fail if it ends in a space. PostgreSQL compares a `char(n)` with the trailing spaces
/// of a `text` but not with those of a `varchar`, and both are one type here.
fn reject_padding(value: Scalar) -> Scalar {
    let error = SqlState::InvalidParameter.with_message(format!(
        "a text that ends in a space cannot be compared with a char(n); {CHARACTER_ADVICE}"
    ));
    let is_padded = remove_padding(value.clone()).compare(Comparison::NOT_EQUAL, value.clone());
    let failure = Scalar::new(Operator::Failure(error), [], Text);
    Scalar::new(Operator::Case, [is_padded, failure, value], Text)
}

/// Gives `scalar` and everything below it the types of their datums.
pub(super) fn erase_types(scalar: &mut Scalar) -> Result<()> {
    if let Some((Function::Cast, [operand])) = scalar.as_call()
        && has_parameter_only_type(operand)
        && operand.sql_type.get_datum_type() == scalar.sql_type
    {
        *scalar = scalar.operands.remove(0);
    }
    scalar.sql_type = scalar.sql_type.get_datum_type();
    if let Operator::Subquery(_, relation) = &mut scalar.operator {
        relation.visit_scalars(&mut erase_types)?;
    }
    scalar.operands.iter_mut().try_for_each(erase_types)
}

impl Binder<'_> {
    /// Casts the operands of a comparison to the types of its operator.
    pub(super) fn unify_compared(&mut self, left: Scalar, right: Scalar) -> Result<Vec<Scalar>> {
        let types = [left.sql_type, right.sql_type];
        let values = [left, right].into_iter();
        if types.contains(&Character) {
            let convert = |value: Scalar| match value.sql_type {
                Character | Unknown => self.coerce(value, Character).map(remove_padding),
                _ => self.coerce(value, Text).map(reject_padding),
            };
            return values.map(convert).collect();
        }
        let is_real = types.iter().all(|x| matches!(x, Real | Unknown));
        let widen = |value: Scalar| match value.sql_type {
            Real if !is_real => value.cast(Double),
            _ => value,
        };
        Ok(self.unify(values.map(widen).collect())?.0)
    }

    /// Erases the types in the whole statement `table`.
    pub(super) fn erase_statement_types(&mut self, mut table: Table) -> Result<Table> {
        if (table.columns.iter()).any(|column| has_parameter_only_type(&column.value)) {
            let mut outputs = Vec::new();
            for column in &mut table.columns {
                let id = self.allocator.allocate();
                let output = Scalar::from_column(id, column.value.sql_type.get_datum_type());
                let value = std::mem::replace(&mut column.value, output);
                outputs.push(match value.sql_type {
                    Real => (id, cast_real(value, Text).cast(Double)),
                    _ => (id, value),
                });
            }
            table.relation = table.relation.apply(Node::Project(outputs));
        }
        table.relation.visit_scalars(&mut erase_types)?;
        Ok(table)
    }
}
