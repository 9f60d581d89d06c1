//! `CREATE TABLE`.

use std::collections::BTreeSet;

use sqlparser::{
    ast::{self, BinaryOperator, ColumnDef, ColumnOption, Expr, TableConstraint},
    keywords::Keyword,
    parser::Parser,
    tokenizer::Token,
};
use tallyhouse_schema::{Column, ColumnChange, ColumnIndex, DataType, Role, TableSchema, Value};

use super::{
    MutationStatement, ReplicationOptions,
    noise_options::{MEASURE_NOISE_OPTIONS, TABLE_NOISE_OPTIONS, build_addition, convert_number},
    normalize_identifier,
    options::{Options, resolve_columns},
    ownership::LifetimeOptions,
};
use crate::{
    Datum, SqlState, SqlType, TableInfo,
    bind::bind_type,
    error::{Result, bail},
};

pub const MUTABLE_OPTION: &str = "mutable";
const WRITER_OPTION: &str = "writer_column";
const ROLE_OPTIONS: [(&str, Role); 5] = [
    ("dimensions", Role::Dimension),
    ("measures", Role::Measure),
    ("identifiers", Role::Identifier),
    ("time_column", Role::Time),
    (WRITER_OPTION, Role::Dimension),
];

/// Parses `(columns) [WITH (options)]`.
pub fn parse_definition(parser: &mut Parser) -> Result<(TableSchema, Options)> {
    let start = parser.index();
    let (definitions, constraints) = parser.parse_columns()?;
    check_no_dropped_option(parser, start, 1)?;
    let role_names = ROLE_OPTIONS.map(|(name, _)| name);
    let options = Options::parse(
        parser,
        &[
            &role_names[..],
            &ReplicationOptions::NAMES,
            &LifetimeOptions::NAMES,
            &[MUTABLE_OPTION],
            &TABLE_NOISE_OPTIONS,
            &MEASURE_NOISE_OPTIONS,
        ]
        .concat(),
    )?;
    let schema = TableSchema::new(convert_columns(&definitions, &constraints, &options)?)
        .map_err(|error| SqlState::InvalidDefinition.with_message(error.to_string()))?;
    Ok((schema, options))
}

/// Returns the option `mutable`, if a table with `schema` can have it.
pub fn check_mutable(schema: &TableSchema, options: &Options) -> Result<bool> {
    let is_mutable = options.get_value(MUTABLE_OPTION)?.unwrap_or(false);
    if schema.has_primary_key() && !is_mutable {
        bail!(
            Unsupported,
            "a PRIMARY KEY needs {MUTABLE_OPTION} = true and a {WRITER_OPTION}, because each writer's keys are unique separately"
        );
    }
    if is_mutable {
        MutationStatement::describe_target(&TableInfo::new(schema.clone()))?;
    }
    Ok(is_mutable)
}

/// Parses `name type [constraints] [WITH (role = 'name')]`.
pub fn parse_added_column(parser: &mut Parser) -> Result<ColumnChange> {
    let start = parser.index();
    let definition = parser.parse_column_def()?;
    check_no_dropped_option(parser, start, 0)?;
    let role_names = ROLE_OPTIONS.map(|(name, _)| name);
    let options = Options::parse(parser, &[&role_names[..], &MEASURE_NOISE_OPTIONS].concat())?;
    build_addition(
        convert_columns(&[definition], &[], &options)?.remove(0),
        &options,
    )
}

fn convert_columns(
    definitions: &[ColumnDef],
    constraints: &[TableConstraint],
    options: &Options,
) -> Result<Vec<Column>> {
    let mut checks = Vec::new();
    let mut columns = definitions
        .iter()
        .map(|definition| convert_column(definition, &mut checks))
        .collect::<Result<Vec<_>>>()?;
    let mut key_count = columns.iter().filter(|column| column.is_key).count();
    for constraint in constraints {
        match constraint {
            TableConstraint::PrimaryKey(key) if key.characteristics.is_none() => {
                key_count += 1;
                for part in &key.columns {
                    let Some(column) = find_operand(&part.column.expr, &mut columns) else {
                        bail!(UndefinedColumn, "{part} of the PRIMARY KEY is not a column");
                    };
                    (column.is_key, column.is_nullable) = (true, false);
                }
            }
            TableConstraint::Check(check) if check.enforced != Some(false) => {
                checks.push(&check.expr)
            }
            _ => bail!(
                Unsupported,
                "the constraint {constraint} is not supported; only PRIMARY KEY, NOT NULL and CHECK ranges and lists are"
            ),
        }
    }
    if key_count > 1 {
        bail!(
            InvalidDefinition,
            "the table has {key_count} primary keys, expected at most one; write PRIMARY KEY (a, b) for several columns"
        );
    }
    for check in checks {
        apply_check(check, &mut columns)?;
    }
    for (option, role) in ROLE_OPTIONS {
        let find_column = |name: &str| {
            ColumnIndex::try_from(columns.iter().position(|column| column.name == name)?).ok()
        };
        for index in resolve_columns(options.get_text(option).unwrap_or(""), find_column)? {
            let column = &mut columns[usize::from(index)];
            column.holds_writer = option == WRITER_OPTION;
            if std::mem::replace(&mut column.role, role) != Role::Plain {
                bail!(
                    InvalidDefinition,
                    "column {:?} is given more than one role",
                    column.name
                );
            }
        }
    }
    Ok(columns)
}

/// `sqlparser` consumes these options of other dialects at the end of a column, and returns nothing.
/// The columns that begin at the token `start` are inside `column_depth` parentheses.
fn check_no_dropped_option(parser: &Parser, start: usize, column_depth: i32) -> Result<()> {
    use Keyword::{AS, ASC, AUTO_INCREMENT, AUTOINCREMENT, DESC, IDENTITY, SRID, UPDATE};
    let (mut depth, mut previous) = (0, &Token::EOF);
    let tokens = (start..parser.index()).map(|index| &parser.token_at(index).token);
    for token in tokens.chain([&Token::Comma]) {
        if let (Token::Word(word), Token::Comma | Token::RParen) = (previous, token)
            && depth == column_depth
            && let AS | ASC | AUTO_INCREMENT | AUTOINCREMENT | DESC | IDENTITY | SRID | UPDATE =
                word.keyword
        {
            bail!(
                Unsupported,
                "{word} is not supported in a column; only PRIMARY KEY, NOT NULL and CHECK ranges and lists are"
            );
        }
        match token {
            Token::Whitespace(_) => continue,
            Token::LParen => depth += 1,
            Token::RParen => depth -= 1,
            _ => {}
        }
        previous = token;
    }
    Ok(())
}

fn convert_column<'a>(definition: &'a ColumnDef, checks: &mut Vec<&'a Expr>) -> Result<Column> {
    let name = normalize_identifier(&definition.name);
    let mut column = Column::new(
        &name,
        convert_type(&name, &definition.data_type)?,
        Role::Plain,
    );
    for option in &definition.options {
        match &option.option {
            ColumnOption::Null => {}
            ColumnOption::NotNull => column.is_nullable = false,
            ColumnOption::PrimaryKey(key) if key.characteristics.is_none() => {
                (column.is_key, column.is_nullable) = (true, false)
            }
            ColumnOption::Check(check) if check.enforced != Some(false) => checks.push(&check.expr),
            other => bail!(
                Unsupported,
                "column {name:?}: {other} is not supported; only PRIMARY KEY, NOT NULL and CHECK ranges and lists are"
            ),
        }
    }
    Ok(column)
}

pub(super) fn convert_type(name: &str, syntax: &ast::DataType) -> Result<DataType> {
    let target = bind_type(syntax)?;
    Ok(match target.sql_type {
        SqlType::Boolean => DataType::Boolean,
        SqlType::SmallInt => DataType::SmallInt,
        SqlType::Integer => DataType::Integer,
        SqlType::BigInt => DataType::BigInt,
        SqlType::Date => DataType::Date,
        SqlType::Timestamp => DataType::Timestamp,
        SqlType::TimestampTz => DataType::TimestampTz,
        SqlType::Text => DataType::Varchar {
            max_length: target.length,
        },
        SqlType::Numeric if let Some(precision) = target.length => DataType::Decimal {
            precision: precision.try_into().unwrap_or(u8::MAX),
            scale: target.scale.try_into().unwrap_or(u8::MAX),
        },
        SqlType::Numeric => bail!(
            Unsupported,
            "column {name:?} needs a precision and a scale, such as DECIMAL(18,6)"
        ),
        SqlType::Double => bail!(
            Unsupported,
            "column {name:?}: {syntax} is not supported because proved sums are exact; use a DECIMAL type, such as DECIMAL(18,6)"
        ),
        _ => bail!(
            Unsupported,
            "column {name:?}: the type {syntax} cannot be stored"
        ),
    })
}

/// Narrows the values of `columns` by a conjunction of lists and of comparisons with numbers.
pub(super) fn apply_check(check: &Expr, columns: &mut [Column]) -> Result<()> {
    match check {
        Expr::Nested(inner) => apply_check(inner, columns),
        Expr::BinaryOp {
            left,
            op: BinaryOperator::And,
            right,
        } => {
            apply_check(left, columns)?;
            apply_check(right, columns)
        }
        Expr::Between {
            expr,
            negated: false,
            low,
            high,
        } => {
            apply_bound(expr, &BinaryOperator::GtEq, low, columns)?;
            apply_bound(expr, &BinaryOperator::LtEq, high, columns)
        }
        Expr::BinaryOp { left, op, right } => apply_bound(left, op, right, columns),
        Expr::InList {
            expr,
            list,
            negated: false,
        } => apply_list(find_check_operand(expr, columns)?, list),
        _ => bail!(
            Unsupported,
            "CHECK ({check}) is not supported; expected CHECK (column BETWEEN low AND high) or CHECK (column IN (value, ...))"
        ),
    }
}

/// Returns the column that `operand` names.
fn find_operand<'a>(operand: &Expr, columns: &'a mut [Column]) -> Option<&'a mut Column> {
    let Expr::Identifier(name) = operand else {
        return None;
    };
    columns
        .iter_mut()
        .find(|column| column.is_visible() && column.name == normalize_identifier(name))
}

fn find_check_operand<'a>(operand: &Expr, columns: &'a mut [Column]) -> Result<&'a mut Column> {
    find_operand(operand, columns).ok_or_else(|| {
        let message = format!("the operand {operand} of a CHECK constraint is not a column");
        SqlState::UndefinedColumn.with_message(message)
    })
}

fn apply_list(column: &mut Column, list: &[Expr]) -> Result<()> {
    let data_type = column.data_type;
    let convert_item = |item: &Expr| {
        let text = match item {
            Expr::Value(literal) => literal.value.clone().into_string(),
            Expr::TypedString(typed) => typed.value.clone().into_string(),
            _ => None,
        };
        let value = match (data_type, text) {
            (DataType::Varchar { .. }, text) => text.map(Value::Text),
            (_, Some(text)) if !data_type.is_numeric() => {
                Datum::from(text).to_value(data_type).ok()
            }
            (DataType::Boolean, None) => Datum::from(item.to_string()).to_value(data_type).ok(),
            _ => (convert_number(item, data_type).filter(|_| data_type.is_numeric()))
                .map(Value::Integer),
        };
        value.ok_or_else(|| {
            SqlState::Unsupported.with_message(format!(
                "{item} in the CHECK list of column {:?} is not a constant of the type {data_type}",
                column.name
            ))
        })
    };
    let mut values = list
        .iter()
        .map(convert_item)
        .collect::<Result<BTreeSet<_>>>()?;
    values.retain(|value| column.is_listed_value(value));
    column.allowed_values = Some(values.into());
    Ok(())
}

fn apply_bound(
    operand: &Expr,
    operator: &BinaryOperator,
    bound: &Expr,
    columns: &mut [Column],
) -> Result<()> {
    let column = find_check_operand(operand, columns)?;
    let (Some(scaled), Some(range)) = (
        convert_number(bound, column.data_type),
        column
            .integer_range()
            .filter(|_| column.data_type.is_numeric()),
    ) else {
        bail!(
            Unsupported,
            "a CHECK constraint needs a numeric column and a number of its type, not {operand} and {bound}"
        );
    };
    let (min, max) = range.into_inner();
    column.check_range = Some(match operator {
        BinaryOperator::GtEq => min.max(scaled)..=max,
        BinaryOperator::Gt => min.max(scaled.saturating_add(1))..=max,
        BinaryOperator::LtEq => min..=max.min(scaled),
        BinaryOperator::Lt => min..=max.min(scaled.saturating_sub(1)),
        _ => bail!(
            Unsupported,
            "a CHECK constraint supports BETWEEN, <, <=, > and >=, not {operator}"
        ),
    });
    Ok(())
}
