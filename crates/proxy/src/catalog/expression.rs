//! The expressions of catalog queries.

use std::{cell::Cell, cmp::Ordering};

use regex::RegexBuilder;
use sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName,
    UnaryOperator,
};
use tallyhouse_client::{
    ClientError,
    sql::{Datum, SqlType},
};

use super::{
    CatalogState, Source,
    relations::{DATABASE_NAME, Record, SCHEMA_NAME, Subject, format_type},
    report_unsupported,
};
use crate::settings::SERVER_VERSION;

/// A query without `FROM` that names one of these is a catalog query.
pub(super) const SESSION_FUNCTIONS: [&str; 7] = [
    "current_catalog",
    "current_database",
    "current_schema",
    "current_setting",
    "current_user",
    "session_user",
    "version",
];
const MAX_DEPTH: usize = 64;
const MAX_PATTERN_BYTES: usize = 1 << 20;

/// One row of the joined sources.
pub(super) struct Row<'a> {
    /// Each source's alias, and its columns unless it is an empty relation.
    records: Vec<(&'a str, Option<Record>)>,
    subject: Subject<'a>,
    state: &'a CatalogState<'a>,
    depth: Cell<usize>,
}

pub(super) fn get_last_name(name: &ObjectName) -> String {
    let last = name.0.last().and_then(|part| part.as_ident());
    last.map(|name| name.value.to_ascii_lowercase())
        .unwrap_or_default()
}

/// Literals and parameters are text until they meet a value of another type.
fn compare_values(left: &Datum, right: &Datum) -> Option<Ordering> {
    let convert = |value: &Datum, other: &Datum| match other {
        Datum::Integer(_) => value.cast(SqlType::BigInt).ok(),
        Datum::Boolean(_) => value.cast(SqlType::Boolean).ok(),
        Datum::TimestampTz(_) => value.cast(SqlType::TimestampTz).ok(),
        _ => Some(value.clone()),
    };
    let (left, right) = (convert(left, right)?, convert(right, left)?);
    (!left.is_null() && !right.is_null()).then(|| left.cmp(&right))
}

fn to_datum(truth: Option<bool>) -> Datum {
    truth.map_or(Datum::Null, Datum::Boolean)
}

fn match_pattern(text: &Datum, pattern: &str, is_negated: bool) -> Result<Datum, ClientError> {
    let regex = RegexBuilder::new(pattern)
        .size_limit(MAX_PATTERN_BYTES)
        .build()
        .map_err(ClientError::invalid)?;
    Ok(to_datum(
        (!text.is_null()).then(|| regex.is_match(&text.to_string()) != is_negated),
    ))
}

fn apply_operator(
    left: &Datum,
    operator: &BinaryOperator,
    right: &Datum,
) -> Result<Datum, ClientError> {
    use BinaryOperator::*;
    let compare = |test: fn(Ordering) -> bool| to_datum(compare_values(left, right).map(test));
    Ok(match operator {
        And | Or if [left, right].contains(&&Datum::Boolean(*operator == Or)) => {
            Datum::Boolean(*operator == Or)
        }
        _ if left.is_null() || right.is_null() => Datum::Null,
        And | Or => left.clone(),
        Eq => compare(Ordering::is_eq),
        NotEq => compare(Ordering::is_ne),
        Lt => compare(Ordering::is_lt),
        LtEq => compare(Ordering::is_le),
        Gt => compare(Ordering::is_gt),
        GtEq => compare(Ordering::is_ge),
        StringConcat => format!("{left}{right}").into(),
        PGRegexMatch | PGRegexNotMatch => {
            match_pattern(left, &right.to_string(), *operator == PGRegexNotMatch)?
        }
        PGCustomBinaryOperator(names) if names.last().is_some_and(|name| name == "~") => {
            match_pattern(left, &right.to_string(), false)?
        }
        _ => return Err(report_unsupported(operator)),
    })
}

impl<'a> Row<'a> {
    pub fn new(sources: &'a [Source], subject: Subject<'a>, state: &'a CatalogState<'a>) -> Self {
        let build_record = |source: &'a Source| {
            (
                source.alias.as_str(),
                source
                    .relation
                    .as_ref()
                    .map(|relation| subject.build_record(relation)),
            )
        };
        Self {
            records: sources.iter().map(build_record).collect(),
            subject,
            state,
            depth: Cell::new(0),
        }
    }

    pub fn evaluate(&self, expression: &Expr) -> Result<Datum, ClientError> {
        let depth = self.depth.replace(self.depth.get() + 1);
        let result = if depth < MAX_DEPTH {
            self.evaluate_node(expression)
        } else {
            Err(report_unsupported("expressions that are nested so deeply"))
        };
        self.depth.set(depth);
        result
    }

    fn evaluate_node(&self, expression: &Expr) -> Result<Datum, ClientError> {
        Ok(match expression {
            Expr::Identifier(name) => self.read_column(None, name)?,
            Expr::CompoundIdentifier(names) if let [.., alias, name] = &names[..] => {
                self.read_column(Some(alias), name)?
            }
            Expr::Value(value) => self.read_literal(&value.value)?,
            Expr::Nested(expr) | Expr::Cast { expr, .. } | Expr::Collate { expr, .. } => {
                self.evaluate(expr)?
            }
            // Clients use subqueries for defaults, collations, comments and sequences.
            Expr::Subquery(query) if query.to_string().contains("pg_") => Datum::Null,
            Expr::IsNull(operand) => Datum::Boolean(self.evaluate(operand)?.is_null()),
            Expr::IsNotNull(operand) => Datum::Boolean(!self.evaluate(operand)?.is_null()),
            Expr::UnaryOp { op, expr } => match (op, self.evaluate(expr)?) {
                (UnaryOperator::Not, Datum::Boolean(truth)) => Datum::Boolean(!truth),
                (UnaryOperator::Minus, Datum::Integer(integer)) => {
                    Datum::Integer(integer.wrapping_neg())
                }
                _ => Datum::Null,
            },
            Expr::BinaryOp { left, op, right } => {
                apply_operator(&self.evaluate(left)?, op, &self.evaluate(right)?)?
            }
            Expr::InList {
                expr,
                list,
                negated,
            } => self.test_membership(expr, list, *negated)?,
            Expr::AnyOp {
                left,
                compare_op: BinaryOperator::Eq,
                right,
                ..
            } if let Expr::Array(array) = right.as_ref() => {
                self.test_membership(left, &array.elem, false)?
            }
            Expr::Like {
                negated,
                expr,
                pattern,
                ..
            } => {
                let pattern = regex::escape(&self.evaluate(pattern)?.to_string())
                    .replace('%', ".*")
                    .replace('_', ".")
                    .replace(r"\\.", "_");
                match_pattern(&self.evaluate(expr)?, &format!("^{pattern}$"), *negated)?
            }
            Expr::Case {
                operand,
                conditions,
                else_result,
                ..
            } => {
                let expected = operand
                    .as_ref()
                    .map_or(Ok(Datum::Boolean(true)), |operand| self.evaluate(operand))?;
                for branch in conditions {
                    if compare_values(&expected, &self.evaluate(&branch.condition)?)
                        == Some(Ordering::Equal)
                    {
                        return self.evaluate(&branch.result);
                    }
                }
                else_result
                    .as_ref()
                    .map_or(Ok(Datum::Null), |result| self.evaluate(result))?
            }
            Expr::Function(function) => {
                self.call_function(&get_last_name(&function.name), &function.args)?
            }
            _ => return Err(report_unsupported(expression)),
        })
    }

    fn test_membership(
        &self,
        operand: &Expr,
        list: &[Expr],
        is_negated: bool,
    ) -> Result<Datum, ClientError> {
        let (value, mut is_member) = (self.evaluate(operand)?, false);
        for item in list {
            is_member |= compare_values(&value, &self.evaluate(item)?) == Some(Ordering::Equal);
        }
        Ok(to_datum(
            (!value.is_null()).then_some(is_member != is_negated),
        ))
    }

    fn read_literal(&self, literal: &ast::Value) -> Result<Datum, ClientError> {
        Ok(match literal {
            ast::Value::Null => Datum::Null,
            ast::Value::Boolean(boolean) => Datum::Boolean(*boolean),
            ast::Value::Number(text, _) => Datum::from(text.as_str()).cast(SqlType::BigInt)?,
            ast::Value::Placeholder(name) => {
                let index = name
                    .get(1..)
                    .and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
                index
                    .and_then(|index| self.state.parameters.get(index))
                    .cloned()
                    .unwrap_or(Datum::Null)
            }
            _ => literal
                .clone()
                .into_string()
                .ok_or_else(|| report_unsupported(literal))?
                .into(),
        })
    }

    fn read_column(&self, alias: Option<&Ident>, name: &Ident) -> Result<Datum, ClientError> {
        let name = name.value.to_ascii_lowercase();
        let records = self.records.iter().filter(|(candidate, _)| {
            alias.is_none_or(|alias| alias.value.eq_ignore_ascii_case(candidate))
        });
        let mut columns = records
            .clone()
            .filter_map(|(_, record)| record.as_ref())
            .flatten();
        match columns.find(|(candidate, _)| *candidate == name) {
            Some((_, value)) => Ok(value.clone()),
            None if name.starts_with("current_") => {
                self.call_function(&name, &FunctionArguments::None)
            }
            None if records.clone().any(|(_, record)| record.is_none()) => Ok(Datum::Null),
            None => Err(
                ClientError::invalid(format!("column {name:?} does not exist"))
                    .with_sqlstate("42703"),
            ),
        }
    }

    fn call_function(
        &self,
        name: &str,
        arguments: &FunctionArguments,
    ) -> Result<Datum, ClientError> {
        let get_first_argument = || match arguments {
            FunctionArguments::List(list)
                if let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first))) =
                    list.args.first() =>
            {
                self.evaluate(first)
            }
            _ => Err(report_unsupported(format!("{name}{arguments}"))),
        };
        Ok(match name {
            "version" => format!(
                "PostgreSQL {SERVER_VERSION} (Tallyhouse {})",
                env!("CARGO_PKG_VERSION")
            )
            .into(),
            "current_schema" => SCHEMA_NAME.into(),
            "current_catalog" | "current_database" | "current_user" | "session_user"
            | "pg_get_userbyid" => DATABASE_NAME.into(),
            "current_setting" => self
                .state
                .settings
                .get_value(&get_first_argument()?.to_string())?
                .into(),
            "pg_table_is_visible" => Datum::Boolean(true),
            "format_type" => format_type(self.subject.data_type()).into(),
            "array_to_string" | "col_description" | "obj_description" | "pg_size_pretty" => {
                Datum::Null
            }
            _ if name.starts_with("pg_get_") => Datum::Null,
            _ => return Err(report_unsupported(format!("the function {name}"))),
        })
    }
}
