//! The changes that `ALTER TABLE` makes to a schema. None moves a column or a vector.

use serde::{Deserialize, Serialize};

use crate::{Column, ColumnHistory, SchemaError, TableSchema, validate_name};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnChange {
    Add(Column),
    Rename { name: String, new_name: String },
    Drop { name: String },
}

impl TableSchema {
    /// Returns whether adding and dropping columns of `earlier` can give this schema.
    pub fn is_successor_of(&self, earlier: &Self) -> bool {
        earlier.iter_columns().all(|(index, column)| {
            (self.get_column(index)).is_some_and(|own| {
                *own == Column {
                    history: own.history,
                    ..column.clone()
                }
            })
        })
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
            ColumnChange::Add(column) => {
                check_new_name(&column.name)?;
                let history = ColumnHistory {
                    is_added: true,
                    is_dropped: false,
                };
                columns.push(Column {
                    history,
                    ..column.clone()
                });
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
                if columns.iter().all(|column| column.history.is_dropped) {
                    return Err(SchemaError::ColumnCount(0));
                }
            }
        }
        Self::new(columns)
    }
}
