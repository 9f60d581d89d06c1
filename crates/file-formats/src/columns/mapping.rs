//! Matching of the input's column names to a table's.

use tallyhouse_schema::{Column, ColumnIndex, TableSchema};

use crate::{InputError, ReadOptions, error::quote_text, values::parser::ValueParser};

/// More words than any valid column name has.
const MAX_NAME_WORDS: usize = 256;

/// How two matching names differ, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum NameDifference {
    Identical,
    CaseOrSeparators,
    WordBoundaries,
}

/// Returns `name` in lower case, with underscores between its words.
pub(crate) fn normalize_name(name: &str) -> String {
    let words = name.split(|character: char| !character.is_alphanumeric());
    Vec::from_iter(words.filter(|word| !word.is_empty()).take(MAX_NAME_WORDS))
        .join("_")
        .to_lowercase()
}

/// Returns the letters and digits of `name`, in lower case.
pub fn build_name_key(name: &str) -> String {
    normalize_name(name).replace('_', "")
}

/// Returns the name of a new column for field `index`. An unnamed third field is `column_3`.
pub(crate) fn build_column_name(index: usize, name: &str) -> String {
    match normalize_name(name) {
        name if name.is_empty() => format!("column_{}", index + 1),
        name => name,
    }
}

/// Finds the column for field `index`, which is called `name` or is unnamed.
pub(crate) fn find_field_column(
    schema: &TableSchema,
    options: &ReadOptions,
    index: usize,
    name: &str,
) -> Option<usize> {
    find_column(schema, options, name).or_else(|| {
        let name = build_column_name(index, name);
        let earlier = || list_earlier_names(options).find(|(other, _)| *other == name);
        (schema.find_column(&name).map(usize::from)).or_else(|| Some(earlier()?.1))
    })
}

/// Finds the column that is called `name`. An input of an earlier schema may have the earlier name of a
/// column, or that of a dropped one.
pub fn find_column(schema: &TableSchema, options: &ReadOptions, name: &str) -> Option<usize> {
    find_current_column(schema, options, name)
        .or_else(|| Some(match_name(list_earlier_names(options), name)?.1))
        .or_else(|| Some(match_name(list_names(schema, true), name)?.1))
}

/// Finds the column that is called `name` now, unless the earlier name of another one is more similar.
fn find_current_column(schema: &TableSchema, options: &ReadOptions, name: &str) -> Option<usize> {
    let (difference, index) = match_name(list_names(schema, false), name)?;
    let earlier = match_name(list_earlier_names(options), name);
    let is_closer = |(other_difference, other)| other_difference < difference && other != index;
    (!earlier.is_some_and(is_closer)).then_some(index)
}

/// Returns 0 if `name` is the last name of its column, and more for each earlier one.
pub(crate) fn get_name_age(schema: &TableSchema, options: &ReadOptions, name: &str) -> usize {
    let names = (list_earlier_names(options).enumerate()).map(|(index, (name, _))| (name, index));
    match (
        find_current_column(schema, options, name),
        match_name(names, name),
    ) {
        (None, Some((_, index))) => options.earlier_names.len() - index,
        _ => 0,
    }
}

fn list_names(
    schema: &TableSchema,
    is_dropped: bool,
) -> impl Iterator<Item = (&str, usize)> + Clone {
    (schema.columns().iter().zip(0..))
        .filter(move |(column, _)| column.history.is_dropped == is_dropped)
        .map(|(column, index)| (column.name.as_str(), index))
}

fn list_earlier_names(options: &ReadOptions) -> impl Iterator<Item = (&str, usize)> + Clone {
    (options.earlier_names.iter()).map(|(name, index)| (name.as_str(), *index))
}

/// Returns the column index of the last of `columns` that is called `name`, or else of the only one that
/// differs from it in case, spacing and punctuation alone.
fn match_name<'a>(
    columns: impl Iterator<Item = (&'a str, usize)> + Clone,
    name: &str,
) -> Option<(NameDifference, usize)> {
    let find_only_column = |is_match: &dyn Fn(&str) -> bool| {
        let mut matches = columns.clone().filter(|(other, _)| is_match(other));
        let (_, index) = matches.next()?;
        matches.next().is_none().then_some(index)
    };
    let exact = columns.clone().filter(|(other, _)| *other == name).last();
    let normalized = || {
        let name = normalize_name(name);
        find_only_column(&|other| !name.is_empty() && normalize_name(other) == name)
            .map(|index| (NameDifference::CaseOrSeparators, index))
    };
    exact
        .map(|(_, index)| (NameDifference::Identical, index))
        .or_else(normalized)
        .or_else(|| {
            let key = build_name_key(name);
            find_only_column(&|other| !key.is_empty() && build_name_key(other) == key)
                .map(|index| (NameDifference::WordBoundaries, index))
        })
}

pub(crate) fn list_column_names(schema: &TableSchema) -> String {
    Vec::from_iter(
        schema
            .iter_visible_columns()
            .map(|(_, column)| column.name.as_str()),
    )
    .join(", ")
}

pub(crate) fn report_extra_column(schema: &TableSchema, name: &str) -> InputError {
    let expected = list_column_names(schema);
    let cause = format!(
        "the table has no such column, expected one of {expected}; use --ignore-extra-columns to skip it"
    );
    InputError::new(cause).in_column(name)
}

/// Returns the table's column for each of `names`. An empty name may have none.
pub(crate) fn map_columns<'a>(
    names: impl IntoIterator<Item = &'a str>,
    schema: &TableSchema,
    parsers: &[ValueParser],
    options: &ReadOptions,
) -> Result<Vec<Option<usize>>, InputError> {
    let find_target = |(index, name): (usize, &'a str)| {
        let target = find_field_column(schema, options, index, name);
        let age = match normalize_name(name).is_empty() {
            true => get_name_age(schema, options, &build_column_name(index, name)),
            false => get_name_age(schema, options, name),
        };
        (name, target, age)
    };
    let fields = Vec::from_iter(names.into_iter().enumerate().map(find_target));
    let mut targets = Vec::new();
    for &(name, target, age) in &fields {
        // A column's earlier name is an extra field beside a later one.
        let has_later_name = age > 0 && fields.iter().any(|x| x.1 == target && x.2 < age);
        let target = target.filter(|_| !has_later_name);
        if target.is_none() && !name.trim().is_empty() && !options.ignores_extra_columns {
            return Err(report_extra_column(schema, name));
        }
        if target.is_some() && targets.contains(&target) {
            return Err(InputError::new("the input has this column twice").in_column(name));
        }
        targets.push(target);
    }
    for (index, column) in schema.columns().iter().enumerate() {
        let is_optional = parsers[index].partition.is_some()
            || column.is_optional_input()
            || column.is_nullable && (options.allows_missing_columns || column.holds_writer);
        if !is_optional && !targets.contains(&Some(index)) {
            let fix = if column.is_nullable {
                "; use --allow-missing-columns to fill it with NULL"
            } else {
                ", which is NOT NULL"
            };
            return Err(InputError::new(format!(
                "the input lacks the column {}{fix}",
                quote_text(&column.name)
            )));
        }
    }
    Ok(targets)
}

/// Returns the table's column for each field of an input without a header, whose first row has
/// `field_count` fields. `has_partition_value` says whether a field has a column's partition value.
pub(crate) fn map_positions(
    field_count: usize,
    has_partition_value: impl Fn(usize, &ValueParser) -> bool,
    schema: &TableSchema,
    parsers: &[ValueParser],
    options: &ReadOptions,
) -> Result<Vec<usize>, InputError> {
    let fields = options.field_schema.as_ref().unwrap_or(schema);
    let remove_added_columns = |mut columns: Vec<usize>| {
        // An input of an earlier schema lacks the last columns. After a drop, that is ambiguous.
        if fields.iter_visible_columns().count() == fields.columns().len() {
            let is_added = |x: &mut usize| parsers[*x].column.history.is_added;
            while columns.len() > field_count && columns.pop_if(is_added).is_some() {}
        }
        columns
    };
    let all = list_positional_columns(schema, options);
    let mut unpartitioned = all.clone();
    unpartitioned.retain(|x| parsers[*x].partition.is_none());
    if field_count >= all.len() || unpartitioned.is_empty() {
        return Ok(remove_added_columns(all));
    }
    let (all, unpartitioned) = (
        remove_added_columns(all),
        remove_added_columns(unpartitioned),
    );
    let fits_all = all.len() == field_count
        && (all.iter().enumerate()).all(|(field, column)| {
            parsers[*column].partition.is_none() || has_partition_value(field, &parsers[*column])
        });
    match (fits_all, unpartitioned.len() == field_count) {
        (true, true) if all != unpartitioned => Err(InputError::new(format!(
            "the {field_count} fields may be the columns from before ADD COLUMN, with those of the partition, or later ones without them; use --no-partitions for the former, or add a header"
        ))),
        (true, _) => Ok(all),
        (false, _) => Ok(unpartitioned),
    }
}

/// Returns the columns of `schema` in the order of an input without a header.
pub(crate) fn list_positional_columns(schema: &TableSchema, options: &ReadOptions) -> Vec<usize> {
    let fields = options.field_schema.as_ref().unwrap_or(schema);
    let find_target = |(index, field): (ColumnIndex, &Column)| {
        let is_dropped = schema
            .get_column(index)
            .is_some_and(|x| x.history.is_dropped);
        let replacement = (schema.find_column(&field.name))
            .filter(|x| is_dropped && fields.get_column(*x).is_none());
        usize::from(replacement.unwrap_or(index))
    };
    fields.iter_visible_columns().map(find_target).collect()
}
