//! The changes that `ALTER TABLE` makes to a schema. None moves a column or a vector.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::Extension;

use crate::{
    Column, ColumnHistory, ColumnIndex, DataType, MeasureNoise, NoiseMode, Role, RowNoise,
    SchemaError, TableSchema, Value,
    row_noise::{append_perturbed_columns, update_perturbed_columns},
    table::contains_range,
    validate_name,
};

/// An earlier CHECK list counts as one entry of a table's history for this many bytes.
const LIST_BYTES_PER_ENTRY: usize = 256;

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
    /// Gives a column a type that has all values of its current one, with the same stored integers.
    Widen {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        name: String,
        data_type: DataType,
    },
    /// Replaces [`Column::allowed_values`]. Only a column with a dictionary, which shows what its rows have, can
    /// get a list.
    SetAllowedValues {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        name: String,
        values: Option<Arc<BTreeSet<Value>>>,
    },
}

/// How the schema before one `ALTER TABLE` differed from the one after it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaDelta {
    /// The earlier one, if it has another variant.
    #[serde(with = "Extension::<6>")]
    noise_mode: Option<NoiseMode>,
    column_count: u16,
    /// The columns whose type or constraints the statement changed, as they were.
    #[serde(with = "Extension::<6>")]
    columns: Vec<(ColumnIndex, Column)>,
    /// The columns that the statement renamed or dropped, with their earlier names.
    names: Vec<(ColumnIndex, String)>,
}

impl Column {
    /// Returns whether only the name and the history of `other` can differ.
    pub fn has_type_of(&self, other: &Self) -> bool {
        (self.data_type, &self.allowed_values) == (other.data_type, &other.allowed_values)
    }

    fn widen_type(&mut self, new: DataType) -> Result<(), SchemaError> {
        let (old, old_range) = (self.data_type, self.integer_range());
        let limits = old.integer_range().zip(new.integer_range());
        let is_wider = match (old, new) {
            (DataType::Varchar { max_length: old }, DataType::Varchar { max_length: new }) => {
                new.is_none_or(|new| old.is_some_and(|old| old <= new))
            }
            _ if old.is_numeric() && new.is_numeric() && old.get_scale() == new.get_scale() => {
                (limits.as_ref()).is_some_and(|(old, new)| contains_range(new, old))
            }
            _ => old == new,
        };
        if !is_wider {
            let name = self.name.clone();
            return Err(SchemaError::NotWider { name, old, new });
        }
        self.data_type = new;
        // A `CHECK` with one bound has the limit of its type as the other.
        if let Some((range, (old, new))) = self.check_range.as_mut().zip(limits) {
            let extend = |bound: &i128, old, new: &i128| if bound == old { *new } else { *bound };
            *range = extend(range.start(), old.start(), new.start())
                ..=extend(range.end(), old.end(), new.end());
        }
        if self.initial_range.is_none() && self.integer_range() != old_range {
            self.initial_range = old_range.map(Box::new);
        }
        Ok(())
    }
}

impl SchemaDelta {
    pub fn new(earlier: &TableSchema, later: &TableSchema) -> Self {
        let changed = ((0..).zip(earlier.columns()))
            .filter(|(index, x)| !x.is_hidden() && later.get_column(*index) != Some(x));
        let get_variant = |x: &TableSchema| std::mem::discriminant(&x.noise_mode());
        Self {
            noise_mode: (get_variant(earlier) != get_variant(later)).then(|| earlier.noise_mode()),
            column_count: earlier.columns().len() as u16,
            columns: (changed.clone())
                .filter(|(index, x)| later.get_column(*index).is_some_and(|y| !x.has_type_of(y)))
                .map(|(index, x)| (index, x.clone()))
                .collect(),
            names: changed.map(|(index, x)| (index, x.name.clone())).collect(),
        }
    }

    /// A statement counts once, or once for each column that it changes.
    pub fn count_entries(&self) -> usize {
        let list_bytes: usize = self.columns.iter().map(|(_, x)| x.count_list_bytes()).sum();
        self.names.len().max(1) + self.columns.len() + list_bytes / LIST_BYTES_PER_ENTRY
    }

    /// Returns the difference of the two [input schemas](TableSchema::to_input_schema). `later` is any later
    /// schema of the table.
    pub fn to_input_delta(&self, later: &TableSchema) -> Self {
        let input_columns = later.list_input_columns();
        let convert_index = |index: u16| input_columns.partition_point(|x| *x < index) as u16;
        let (names, columns) = (self.names.iter().cloned(), self.columns.iter().cloned());
        Self {
            noise_mode: None,
            column_count: convert_index(self.column_count),
            columns: Vec::from_iter(columns.map(|(index, x)| (convert_index(index), x))),
            names: Vec::from_iter(names.map(|(index, name)| (convert_index(index), name))),
        }
    }

    pub fn restore_schema(&self, later: &TableSchema) -> Result<TableSchema, SchemaError> {
        let mut columns = later.columns().to_vec();
        columns.truncate(self.column_count.into());
        for (index, earlier) in &self.columns {
            if let Some(column) = columns.get_mut(usize::from(*index)) {
                column.clone_from(earlier);
            }
        }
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

    /// Returns this schema with the types and constraints that its columns have in the `later` one.
    pub fn apply_types(&self, later: &Self) -> Result<Self, SchemaError> {
        let columns = self.columns().iter().zip(later.columns());
        let mut columns = Vec::from_iter(columns.map(|(column, later)| Column {
            name: column.name.clone(),
            history: column.history,
            ..later.clone()
        }));
        update_perturbed_columns(&mut columns);
        self.replace_columns(columns)
    }

    /// Returns the actions of an `ALTER TABLE` that turns this schema into the `later` one.
    pub fn describe_changes(&self, later: &Self) -> String {
        let describe_column = |(index, new): (ColumnIndex, &Column)| match self.get_column(index) {
            _ if new.is_hidden() => None,
            None if new.history.is_dropped => None,
            None => Some(format!("ADD COLUMN {:?}", new.name)),
            Some(old) if old == new => None,
            Some(old) if new.history.is_dropped => Some(format!("DROP COLUMN {:?}", old.name)),
            Some(old) if old.name == new.name => Some(format!("ALTER COLUMN {:?}", old.name)),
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
            ColumnChange::Widen { name, data_type } => {
                if let Some(column) = columns.get_mut(find_index(name)?) {
                    column.widen_type(*data_type)?;
                }
            }
            ColumnChange::SetAllowedValues { name, values } => {
                if let Some(column) = columns.get_mut(find_index(name)?) {
                    if values.is_some() && !column.has_dictionary() {
                        let reason = "cannot get a CHECK list after its creation, because it is no dimension whose dictionary shows its stored values";
                        return Err(column.report_error(reason));
                    }
                    column.allowed_values.clone_from(values);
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
