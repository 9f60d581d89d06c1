//! The options of row noise in `CREATE TABLE` and `ALTER TABLE`.

use std::collections::BTreeMap;

use sqlparser::{
    ast::{BinaryOperator, Expr},
    parser::Parser,
};
use tallyhouse_schema::{
    Column, ColumnChange, ColumnIndex, DataType, MeasureNoise, NoiseMode, NoiseRatio, Role,
    RowNoise, SchemaError, TableSchema,
};

use super::{
    normalize_identifier,
    options::{Options, resolve_columns},
    parser::parse_fully,
    quote_identifier,
};
use crate::{
    Datum, SqlError, SqlState, SqlType,
    error::{Result, bail},
    value::numeric,
};

const NOISE_OPTION: &str = "noise";
const RATIO_OPTION: &str = "noise_ratio";
const DIMENSION_OPTION: &str = "unlimited_dimension";
const IDENTIFIER_OPTION: &str = "unique_identifier";
const FLOOR_OPTION: &str = "noise_floor";
const THRESHOLDS_OPTION: &str = "noise_thresholds";
pub const TABLE_NOISE_OPTIONS: [&str; 4] = [
    NOISE_OPTION,
    RATIO_OPTION,
    DIMENSION_OPTION,
    IDENTIFIER_OPTION,
];
pub const MEASURE_NOISE_OPTIONS: [&str; 2] = [FLOOR_OPTION, THRESHOLDS_OPTION];

/// Returns the stored integer of the number `syntax`, if a column of `data_type` needs no rounding for it.
pub fn convert_number(syntax: &Expr, data_type: DataType) -> Option<i128> {
    let number = Datum::from(syntax.to_string()).into_cast(SqlType::Numeric);
    number.ok()?.to_scaled(numeric::get_scale(data_type))
}

/// Returns the `threshold` for which `column operator bound` is `column < threshold`, and whether it is
/// the negation of that instead.
pub fn convert_threshold(
    operator: &BinaryOperator,
    bound: &Expr,
    data_type: DataType,
) -> Option<(i128, bool)> {
    let (increment, is_negated) = match operator {
        BinaryOperator::Lt => (0, false),
        BinaryOperator::LtEq => (1, false),
        BinaryOperator::GtEq => (0, true),
        BinaryOperator::Gt => (1, true),
        _ => return None,
    };
    let threshold = convert_number(bound, data_type)?.checked_add(increment)?;
    Some((threshold, is_negated))
}

fn parse_list(options: &Options, option: &str) -> Result<Vec<Expr>> {
    let Some(text) = options.get_text(option) else {
        return Ok(Vec::new());
    };
    let parse_items = |parser: &mut Parser| Ok(parser.parse_comma_separated(Parser::parse_expr)?);
    parse_fully(text, parse_items).map_err(|error| {
        let message = format!("invalid value {text:?} for the option {option}: {error}");
        SqlState::InvalidParameter.with_message(message)
    })
}

/// Returns the measure that `operand` names in `option`.
fn find_measure(
    operand: &Expr,
    columns: &[Column],
    option: &str,
) -> Result<(ColumnIndex, DataType)> {
    let is_named = |column: &Column| matches!(operand, Expr::Identifier(name) if column.name == normalize_identifier(name));
    match (0..)
        .zip(columns)
        .find(|(_, column)| column.is_visible() && is_named(column))
    {
        Some((index, column)) if column.role == Role::Measure => Ok((index, column.data_type)),
        _ => bail!(
            InvalidParameter,
            "{operand} in the option {option} is not one of the measures"
        ),
    }
}

/// Returns the settings of those of `columns` that the options mention.
fn convert_measures(
    columns: &[Column],
    options: &Options,
) -> Result<BTreeMap<ColumnIndex, MeasureNoise>> {
    let mut measures = BTreeMap::<_, MeasureNoise>::new();
    for item in parse_list(options, FLOOR_OPTION)? {
        let (targets, number) = match &item {
            Expr::BinaryOp {
                left,
                op: BinaryOperator::Eq,
                right,
            } => (vec![find_measure(left, columns, FLOOR_OPTION)?], &**right),
            number => {
                let all = (0..)
                    .zip(columns)
                    .filter(|(_, x)| x.is_visible() && x.role == Role::Measure);
                (all.map(|(index, x)| (index, x.data_type)).collect(), number)
            }
        };
        for (index, data_type) in targets {
            let Some(floor @ 1..) = convert_number(number, data_type) else {
                bail!(
                    InvalidParameter,
                    "invalid item {item} in the option {FLOOR_OPTION}: expected a positive number of the type {data_type}, or measure = number"
                );
            };
            let thresholds = Default::default();
            if (measures.insert(index, MeasureNoise { floor, thresholds })).is_some() {
                let name = &columns[usize::from(index)].name;
                bail!(
                    InvalidParameter,
                    "column {name:?} has two values in the option {FLOOR_OPTION}"
                );
            }
        }
    }
    for item in parse_list(options, THRESHOLDS_OPTION)? {
        let report_item = || {
            SqlState::InvalidParameter.with_message(format!(
                "invalid item {item} in the option {THRESHOLDS_OPTION}: expected a measure, then <, <=, > or >=, and a number of the measure's type"
            ))
        };
        let Expr::BinaryOp { left, op, right } = &item else {
            return Err(report_item());
        };
        let (threshold, index) = match **left {
            Expr::Identifier(_) => {
                let (index, data_type) = find_measure(left, columns, THRESHOLDS_OPTION)?;
                (convert_threshold(op, right, data_type), index)
            }
            _ => return Err(report_item()),
        };
        let thresholds = &mut measures.entry(index).or_default().thresholds;
        thresholds.insert(threshold.ok_or_else(report_item)?.0);
    }
    Ok(measures)
}

/// Returns the table's settings, or `None` for `noise = false`.
fn convert_table_options(schema: &TableSchema, options: &Options) -> Result<Option<RowNoise>> {
    let resolve = |option| {
        resolve_columns(options.get_text(option).unwrap_or(""), |x| {
            schema.find_column(x)
        })
    };
    let resolve_single = |option| match resolve(option)?[..] {
        [index] => Result::Ok(Some(index)),
        [] if options.get_text(option).is_none() => Ok(None),
        _ => bail!(
            InvalidParameter,
            "the option {option} needs exactly one column"
        ),
    };
    let mut other_options = TABLE_NOISE_OPTIONS[1..]
        .iter()
        .chain(&MEASURE_NOISE_OPTIONS);
    let other_option = other_options.find(|name| options.get_text(name).is_some());
    match (options.get_value(NOISE_OPTION)?, other_option) {
        (Some(false), Some(option)) => bail!(
            InvalidParameter,
            "the option {option} cannot be combined with {NOISE_OPTION} = false"
        ),
        (Some(false), None) => Ok(None),
        (Some(true) | None, _) => {
            let has_text = |x: &NoiseRatio, text| x.get_value().to_string() == text;
            let ratio = match options.get_text(RATIO_OPTION) {
                None => NoiseRatio::default(),
                Some(text)
                    if let Some(ratio) = NoiseRatio::ALL.iter().find(|x| has_text(x, text)) =>
                {
                    *ratio
                }
                Some(text) => bail!(
                    InvalidParameter,
                    "invalid value {text:?} for the option {RATIO_OPTION}: expected 2, 4 or 8"
                ),
            };
            let dimensions = (schema.iter_visible_columns())
                .filter(|(_, x)| x.role == Role::Dimension && !x.holds_writer);
            let mut dimensions = resolve("dimensions")?
                .into_iter()
                .chain(dimensions.map(|x| x.0));
            Ok(Some(RowNoise {
                ratio,
                unlimited_dimension: resolve_single(DIMENSION_OPTION)?.or(dimensions.next()),
                unique_identifier: resolve_single(IDENTIFIER_OPTION)?,
                migrated_column_count: 0,
            }))
        }
    }
}

fn convert_schema_error(error: SchemaError) -> SqlError {
    SqlState::InvalidDefinition.with_message(error.to_string())
}

/// Returns `schema`, that of a new table, with the hidden columns that `options` imply.
pub fn apply_noise_options(
    schema: &TableSchema,
    options: &Options,
    is_mutable: bool,
) -> Result<TableSchema> {
    let result = match convert_table_options(schema, options)? {
        None => schema.disable_noise(),
        Some(noise) => {
            let measures = convert_measures(schema.columns(), options)?;
            schema.add_row_noise(noise, &measures, is_mutable)
        }
    };
    result.map_err(convert_schema_error)
}

/// The options of `ALTER TABLE table SET (noise = true, ...)`.
#[derive(Debug, Clone, PartialEq)]
pub struct NoiseOptions(Options);

impl NoiseOptions {
    /// Returns `None` if `options` has none of row noise. `other_names` are those of the other possible ones.
    pub(super) fn from_options(options: &Options, other_names: &[&str]) -> Result<Option<Self>> {
        let is_set = |name: &&&str| options.get_text(name).is_some();
        let mut names = TABLE_NOISE_OPTIONS.iter().chain(&MEASURE_NOISE_OPTIONS);
        let Some(name) = names.find(is_set) else {
            return Ok(None);
        };
        if let Some(other_name) = other_names.iter().find(is_set) {
            bail!(
                InvalidParameter,
                "the options {name} and {other_name} need separate statements"
            );
        }
        if options.get_value(NOISE_OPTION)? != Some(true) {
            bail!(
                Unsupported,
                "ALTER TABLE can only give a table row noise, by {NOISE_OPTION} = true; its options never change afterwards, and a grant WITH (exact = true) reads true values"
            );
        }
        Ok(Some(Self(options.clone())))
    }

    /// Returns the change that gives a table with `schema` row noise, or `None` if it has that noise already.
    pub fn resolve_change(
        &self,
        schema: &TableSchema,
        is_mutable: bool,
    ) -> Result<Option<ColumnChange>> {
        let input_schema = schema.to_input_schema();
        let change = ColumnChange::AddRowNoise {
            noise: convert_table_options(&input_schema, &self.0)?.unwrap_or_default(),
            measures: convert_measures(input_schema.columns(), &self.0)?,
            has_seed: is_mutable,
        };
        let changed = input_schema
            .apply_change(&change)
            .map_err(convert_schema_error)?;
        let Some(current) = schema.stored_noise().and(format_noise_options(schema)) else {
            return Ok(Some(change));
        };
        let mut names = TABLE_NOISE_OPTIONS[1..]
            .iter()
            .chain(&MEASURE_NOISE_OPTIONS);
        if names.any(|name| self.0.get_text(name).is_some())
            && format_noise_options(&changed).as_ref() != Some(&current)
        {
            bail!(InvalidDefinition, "{}: {current}", SchemaError::NoiseExists);
        }
        Ok(None)
    }
}

/// Returns the advice for the owner of the table `name`, which has answer noise.
pub fn advise_row_noise(name: &str) -> String {
    format!(
        "table {name:?} has answer noise, which is slow and which many queries can average away; ALTER TABLE {} SET ({NOISE_OPTION} = true) gives it row noise, under which counts are exact",
        quote_identifier(name)
    )
}

/// Returns the change that adds `column` with `options`.
pub fn build_addition(column: Column, options: &Options) -> Result<ColumnChange> {
    let measures = convert_measures(std::slice::from_ref(&column), options)?;
    Ok(match measures.into_values().next() {
        Some(noise) => ColumnChange::AddMeasure { column, noise },
        None if options.get_text(FLOOR_OPTION).is_some() => bail!(
            InvalidParameter,
            "column {:?} has a {FLOOR_OPTION}, but is not a measure",
            column.name
        ),
        None => ColumnChange::Add(column),
    })
}

/// Returns the options that give a new table the noise of `schema`, unless that has noise for each answer.
pub fn format_noise_options(schema: &TableSchema) -> Option<String> {
    let noise = match schema.noise_mode() {
        NoiseMode::Answers => return None,
        NoiseMode::Disabled => return Some(format!("{NOISE_OPTION} = false")),
        NoiseMode::Rows(noise) | NoiseMode::Pending(noise) => noise,
    };
    let get_column = |index: ColumnIndex| &schema.columns()[usize::from(index)];
    let format_name = |index| {
        let name = &get_column(index).name;
        let is_plain = name.starts_with(char::is_lowercase)
            && name
                .chars()
                .all(|x| x.is_lowercase() || x.is_ascii_digit() || x == '_');
        if is_plain {
            name.clone()
        } else {
            quote_identifier(name)
        }
    };
    let (mut floors, mut thresholds) = (Vec::new(), Vec::new());
    for (_, perturbation) in schema.iter_perturbations() {
        let (name, data_type) = (
            format_name(perturbation.source),
            get_column(perturbation.source).data_type,
        );
        match perturbation.threshold {
            None => floors.push(format!(
                "{name} = {}",
                data_type.format_number(perturbation.floor)
            )),
            Some(threshold) => {
                thresholds.push(format!("{name} < {}", data_type.format_number(threshold)))
            }
        }
    }
    let list_name = |index: Option<_>| {
        Vec::from_iter(
            index
                .filter(|x| get_column(*x).is_visible())
                .map(format_name),
        )
    };
    let lists = [
        (FLOOR_OPTION, floors),
        (THRESHOLDS_OPTION, thresholds),
        (DIMENSION_OPTION, list_name(noise.unlimited_dimension)),
        (IDENTIFIER_OPTION, list_name(noise.unique_identifier)),
    ];
    let mut text = format!("{RATIO_OPTION} = {}", noise.ratio.get_value());
    for (option, items) in lists.iter().filter(|(_, items)| !items.is_empty()) {
        text += &format!(", {option} = '{}'", items.join(", ").replace('\'', "''"));
    }
    Some(text)
}
