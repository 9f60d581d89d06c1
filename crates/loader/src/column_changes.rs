//! What `ALTER TABLE` does to the fields of an input. See `journal/field-binding.md`.
//!
//! A field belongs to the column that has its name, or else to the one that had it last. A field without
//! a name has that of the column at its position when the command starts. If a change gives that name to
//! another column, the rows that were read before are never saved as they are: they are read again, or the
//! write stops.

use tallyhouse_ledger::TableDefinition;
use tallyhouse_schema::TableSchema;

use crate::{InputError, ReadOptions, columns::find_column, error::quote_text};

/// Returns the names that renamed columns had in `schemas`, and that no column has taken since.
pub(crate) fn list_earlier_names(schemas: &[TableSchema]) -> Vec<(String, usize)> {
    let mut names = Vec::new();
    for (earlier, later) in schemas.iter().zip(schemas.iter().skip(1)) {
        let columns = earlier.columns().iter().zip(later.columns()).enumerate();
        let renamed = columns.filter(|(_, (old, new))| old.name != new.name);
        names.extend(renamed.map(|(index, (old, _))| (old.name.clone(), index)));
        names.retain(|(name, _)| later.find_column(name).is_none());
    }
    names
}

impl ReadOptions {
    /// Returns these options for the current schema of `table`, whose columns keep their earlier names.
    pub fn apply_renames(&self, table: &TableDefinition) -> Result<Self, InputError> {
        Ok(Self {
            earlier_names: list_earlier_names(&table.list_schemas().map_err(InputError::new)?),
            ..self.clone()
        })
    }
}

/// Returns the changes to the columns of `table` from its first `DROP COLUMN` on, if it had one.
pub(crate) fn describe_position_changes(
    table: &TableDefinition,
) -> Result<Option<String>, InputError> {
    let schemas = table.list_schemas().map_err(InputError::new)?;
    let before_drop =
        (schemas.iter().zip(&schemas[1..])).find(|(x, next)| x.apply_drops(next) != **x);
    Ok(before_drop.map(|(schema, _)| schema.describe_changes(&table.schema)))
}

/// Fails if one of the fields `names`, which were read with `schema` and `options`, belongs to another
/// existing column in the `current` definition.
pub(crate) fn check_field_columns<'a>(
    names: impl IntoIterator<Item = &'a String>,
    (schema, options): (&TableSchema, &ReadOptions),
    current: &TableDefinition,
) -> Result<(), InputError> {
    if *schema == current.schema {
        return Ok(());
    }
    let current_options = options.apply_renames(current)?;
    let has_other_column = |name: &&String| {
        find_column(&current.schema, &current_options, name).is_some_and(|index| {
            !current.schema.columns()[index].history.is_dropped
                && find_column(schema, options, name) != Some(index)
        })
    };
    match names.into_iter().find(has_other_column) {
        None => Ok(()),
        Some(name) => Err(InputError::new(format!(
            "ALTER TABLE ({}) gave the field {} another column during the load; a new load uses the current columns{}",
            schema.describe_changes(&current.schema),
            quote_text(name),
            match options.is_headerless {
                true => ", so give the input a header",
                false => "",
            }
        ))),
    }
}
