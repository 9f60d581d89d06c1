//! Matching of the input's column names to a table's.

use tallyhouse_schema::TableSchema;

use crate::{InputError, ReadOptions, ReaderVersion, error::quote_text, text::ValueParser};

/// More words than any valid column name has.
const MAX_NAME_WORDS: usize = 256;

/// Returns `name` in lower case, with underscores between its words.
pub(crate) fn normalize_name(name: &str) -> String {
    let words = name.split(|character: char| !character.is_alphanumeric());
    Vec::from_iter(words.filter(|word| !word.is_empty()).take(MAX_NAME_WORDS))
        .join("_")
        .to_lowercase()
}

/// Returns the letters and digits of `name`, in lower case.
pub(crate) fn build_name_key(name: &str) -> String {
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
pub(crate) fn find_field_column(schema: &TableSchema, index: usize, name: &str) -> Option<usize> {
    find_column(schema, name).or_else(|| {
        schema
            .find_column(&build_column_name(index, name))
            .map(usize::from)
    })
}

/// Finds the column that is called `name`, or else the only one that differs from it in case,
/// spacing and punctuation alone. An input of an earlier schema may name a dropped column.
pub(crate) fn find_column(schema: &TableSchema, name: &str) -> Option<usize> {
    find_column_among(schema, name, false).or_else(|| find_column_among(schema, name, true))
}

fn find_column_among(schema: &TableSchema, name: &str, is_dropped: bool) -> Option<usize> {
    let columns =
        (schema.columns().iter().enumerate()).filter(|(_, x)| x.history.is_dropped == is_dropped);
    let find_only_column = |is_match: &dyn Fn(&str) -> bool| {
        let mut matches = columns.clone().filter(|(_, column)| is_match(&column.name));
        let (index, _) = matches.next()?;
        matches.next().is_none().then_some(index)
    };
    let exact = columns.clone().rfind(|(_, column)| column.name == name);
    let normalized = || {
        let name = normalize_name(name);
        find_only_column(&|other| !name.is_empty() && normalize_name(other) == name)
    };
    exact
        .map(|(index, _)| index)
        .or_else(normalized)
        .or_else(|| {
            let key = build_name_key(name);
            find_only_column(&|other| !key.is_empty() && build_name_key(other) == key)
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
    let mut targets = Vec::new();
    for (index, name) in names.into_iter().enumerate() {
        let target = match options.version {
            ReaderVersion::Release0_1Uncorrected => find_column(schema, name),
            _ => find_field_column(schema, index, name),
        };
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
