//! The changes that `ALTER TABLE` makes to a schema. None moves a column or a vector.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::Extension;

use crate::{
    Column, ColumnHistory, ColumnIndex, MeasureNoise, NoiseMode, Role, RowNoise, SchemaError,
    TableSchema,
    row_noise::{append_perturbed_columns, update_perturbed_columns},
    validate_name,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnChange {
    /// In a table with row noise, a measure gets the default [`MeasureNoise`].
    Add(Column),
    Rename {
        name: String,
        new_name: String,
    },
    Drop {
        name: String,
    },
    AddMeasure {
        column: Column,
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        noise: MeasureNoise,
    },
    /// Appends the hidden columns, and makes the schema [`NoiseMode::Pending`].
    AddRowNoise {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        noise: RowNoise,
        measures: BTreeMap<ColumnIndex, MeasureNoise>,
        /// Whether the table is mutable.
        has_seed: bool,
    },
}

/// How the schema before one `ALTER TABLE` differed from the one after it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaDelta {
    /// The earlier one, if it has another variant.
    #[serde(with = "Extension::<6>")]
    noise_mode: Option<NoiseMode>,
    column_count: u16,
    /// The columns that the statement renamed or dropped, with their earlier names.
    names: Vec<(ColumnIndex, String)>,
}

impl SchemaDelta {
    pub fn new(earlier: &TableSchema, later: &TableSchema) -> Self {
        let changed = (earlier.iter_columns())
            .filter(|(index, x)| !x.is_hidden() && later.get_column(*index) != Some(x));
        let get_variant = |x: &TableSchema| std::mem::discriminant(&x.noise_mode());
        Self {
            noise_mode: (get_variant(earlier) != get_variant(later)).then(|| earlier.noise_mode()),
            column_count: earlier.columns().len() as u16,
            names: changed.map(|(index, x)| (index, x.name.clone())).collect(),
        }
    }

    /// A statement counts once, or once for each column that it renames or drops.
    pub fn count_entries(&self) -> usize {
        self.names.len().max(1)
    }

    /// Returns the difference of the two [input schemas](TableSchema::to_input_schema). `later` is any later
    /// schema of the table.
    pub fn to_input_delta(&self, later: &TableSchema) -> Self {
        let input_columns = later.list_input_columns();
        let convert_index = |index: u16| input_columns.partition_point(|x| *x < index) as u16;
        let names = self.names.iter().cloned();
        Self {
            noise_mode: None,
            column_count: convert_index(self.column_count),
            names: Vec::from_iter(names.map(|(index, name)| (convert_index(index), name))),
        }
    }

    pub fn restore_schema(&self, later: &TableSchema) -> Result<TableSchema, SchemaError> {
        let mut columns = later.columns().to_vec();
        columns.truncate(self.column_count.into());
        for (index, name) in &self.names {
            if let Some(column) = columns.get_mut(usize::from(*index)) {
                column.name.clone_from(name);
                column.history.is_dropped = false;
            }
        }
        update_perturbed_columns(&mut columns);
        match self.noise_mode {
            Some(noise_mode) => TableSchema::from_parts(columns, noise_mode),
            None => later.replace_columns(columns),
        }
    }
}

impl TableSchema {
    /// Returns this schema with the columns dropped that the `later` one has dropped.
    pub fn apply_drops(&self, later: &Self) -> Self {
        let mut columns = self.columns().to_vec();
        for (column, later) in columns.iter_mut().zip(later.columns()) {
            column.history.is_dropped |= later.history.is_dropped;
        }
        self.replace_columns(columns)
            .unwrap_or_else(|_| later.clone())
    }

    /// Returns the actions of an `ALTER TABLE` that turns this schema into the `later` one.
    pub fn describe_changes(&self, later: &Self) -> String {
        let describe_column = |(index, new): (ColumnIndex, &Column)| match self.get_column(index) {
            _ if new.is_hidden() => None,
            None if new.history.is_dropped => None,
            None => Some(format!("ADD COLUMN {:?}", new.name)),
            Some(old) if old == new => None,
            Some(old) if new.history.is_dropped => Some(format!("DROP COLUMN {:?}", old.name)),
            Some(old) => Some(format!("RENAME COLUMN {:?} TO {:?}", old.name, new.name)),
        };
        Vec::from_iter(later.iter_columns().filter_map(describe_column)).join(", ")
    }

    pub fn apply_change(&self, change: &ColumnChange) -> Result<Self, SchemaError> {
        let find_index = |name: &String| {
            validate_name(name)?;
            (self.find_column(name).map(usize::from))
                .ok_or_else(|| SchemaError::UnknownColumn(name.clone()))
        };
        let check_new_name = |name: &String| match self.find_column(name) {
            Some(_) => Err(SchemaError::ColumnExists(name.clone())),
            None => Ok(()),
        };
        let mut columns = self.columns().to_vec();
        match change {
            ColumnChange::Add(column) | ColumnChange::AddMeasure { column, .. } => {
                check_new_name(&column.name)?;
                if column.is_hidden() {
                    return Err(column.report_error("cannot be added because it is hidden"));
                }
                let index = columns.len() as ColumnIndex;
                let history = ColumnHistory {
                    is_added: true,
                    is_dropped: false,
                };
                columns.push(Column {
                    history,
                    ..column.clone()
                });
                match (change, self.stored_noise()) {
                    (ColumnChange::AddMeasure { noise, .. }, Some(table)) => {
                        append_perturbed_columns(&mut columns, index, table.ratio, noise)?
                    }
                    (ColumnChange::AddMeasure { .. }, None) => {
                        let reason = "cannot have noise options in a table without row noise";
                        return Err(column.report_error(reason));
                    }
                    (_, Some(table)) if column.role == Role::Measure => {
                        let noise = MeasureNoise::default();
                        append_perturbed_columns(&mut columns, index, table.ratio, &noise)?
                    }
                    _ => {}
                }
            }
            ColumnChange::Rename { name, new_name } => {
                if let Some(column) = columns.get_mut(find_index(name)?) {
                    check_new_name(new_name)?;
                    column.name.clone_from(new_name);
                }
            }
            ColumnChange::Drop { name } => {
                if let Some(column) = columns.get_mut(find_index(name)?) {
                    column.history.is_dropped = true;
                }
                if !columns.iter().any(Column::is_visible) {
                    return Err(SchemaError::ColumnCount(0));
                }
            }
            ColumnChange::AddRowNoise {
                noise,
                measures,
                has_seed,
            } => return self.start_noise_migration(*noise, measures, *has_seed),
        }
        update_perturbed_columns(&mut columns);
        self.replace_columns(columns)
    }
}
