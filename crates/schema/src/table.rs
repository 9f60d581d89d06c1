//! Table schemas and their validation.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::{self, Extension};

use crate::{
    DataType, Derivation, MAX_DICTIONARY_TEXT_BYTES, MAX_MEASURE_THRESHOLDS, MAX_TABLE_THRESHOLDS,
    MAX_TEXT_BYTES, NoiseMode, RowNoise, Value,
};

/// The limit on the columns that are not hidden.
pub const MAX_COLUMNS: usize = 256;
const MAX_NAME_BYTES: usize = 63;
/// The limit on all of a table's [`Column::allowed_values`], which every query downloads.
const MAX_ALLOWED_VALUE_BYTES: usize = 32 << 10;

/// The index of a column in [`TableSchema::columns`].
pub type ColumnIndex = u16;

/// How a column is encoded, and what an aggregate grant may do with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Not annotated. Aggregate grants cannot use it.
    Plain,
    /// Grouped and filtered by. Its distinct values are public.
    Dimension,
    /// A number that is aggregated.
    Measure,
    /// The date or timestamp by which units are pruned. A table has at most one.
    Time,
    /// Committed as one vector: cheap to store, slow to compare. Aggregate grants cannot use it.
    Identifier,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub data_type: DataType,
    /// The range that the column had before `ALTER COLUMN ... TYPE` first widened it. It decides the radixes of
    /// the digits, so stored rows stay valid, and only the last digit gets wider.
    #[serde(with = "Extension::<6>")]
    pub initial_range: Option<Box<RangeInclusive<i128>>>,
    pub is_nullable: bool,
    /// Whether it is part of the primary key, which is unique among each writer's live rows.
    #[serde(with = "Extension::<4>")]
    pub is_key: bool,
    pub role: Role,
    /// The list of a constraint `CHECK (column IN (...))`. NULL passes it.
    #[serde(with = "Extension::<6>")]
    pub allowed_values: Option<Arc<BTreeSet<Value>>>,
    /// The bounds of a `CHECK` constraint on a numeric column. Narrow bounds need fewer digits.
    pub check_range: Option<RangeInclusive<i128>>,
    /// Set if the column is hidden.
    #[serde(with = "Extension::<6>")]
    pub derivation: Option<Derivation>,
    #[serde(with = "Extension::<4>")]
    pub history: ColumnHistory,
    /// Whether every row holds the identity of its writer here. Replicas enforce it.
    pub holds_writer: bool,
}

/// What `ALTER TABLE` has done to a column.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnHistory {
    /// Earlier units, and batches of writers with an earlier schema, lack its vectors.
    pub is_added: bool,
    /// It keeps its index and its vectors, which are 0 in later rows. SQL cannot name it.
    pub is_dropped: bool,
}

/// A validated list of columns.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "SchemaParts", into = "SchemaParts")]
pub struct TableSchema {
    noise_mode: NoiseMode,
    columns: Vec<Column>,
}

#[derive(Serialize, Deserialize)]
struct SchemaParts {
    #[serde(with = "Extension::<6>")]
    noise_mode: NoiseMode,
    columns: Vec<Column>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SchemaError {
    #[error("a table has 1 to {MAX_COLUMNS} columns, not {0}")]
    ColumnCount(usize),
    #[error("name {0:?} must have 1 to {MAX_NAME_BYTES} bytes and no control characters")]
    InvalidName(String),
    #[error("column {0:?} does not exist")]
    UnknownColumn(String),
    #[error("column {0:?} already exists")]
    ColumnExists(String),
    #[error(
        "a measure has at most {MAX_MEASURE_THRESHOLDS} noise_thresholds, and a table at most {MAX_TABLE_THRESHOLDS}"
    )]
    ThresholdCount,
    #[error("the table already has row noise, whose options never change")]
    NoiseExists,
    #[error("the table's CHECK lists have {0} bytes, expected at most {MAX_ALLOWED_VALUE_BYTES}")]
    AllowedValueBytes(usize),
    #[error(
        "column {name:?} cannot change from {old} to {new}: expected a longer VARCHAR, or a numeric type with the same scale and all earlier values; add a column of the new type instead"
    )]
    NotWider {
        name: String,
        old: DataType,
        new: DataType,
    },
    #[error("column {name:?} {reason}")]
    InvalidColumn { name: String, reason: &'static str },
}

/// Checks the name of a table, view or column.
pub fn validate_name(name: &str) -> Result<(), SchemaError> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.chars().any(char::is_control) {
        return Err(SchemaError::InvalidName(
            name.chars().take(2 * MAX_NAME_BYTES).collect(),
        ));
    }
    Ok(())
}

pub(crate) fn contains_range(outer: &RangeInclusive<i128>, inner: &RangeInclusive<i128>) -> bool {
    outer.contains(inner.start()) && outer.contains(inner.end())
}

impl Column {
    /// Returns a nullable column without a `CHECK` constraint.
    pub fn new(name: impl Into<String>, data_type: DataType, role: Role) -> Self {
        Self {
            name: name.into(),
            data_type,
            is_nullable: true,
            is_key: false,
            role,
            initial_range: None,
            allowed_values: None,
            check_range: None,
            derivation: None,
            history: ColumnHistory::default(),
            holds_writer: false,
        }
    }

    /// Returns the range of the column's integer values, or `None` for `Varchar`.
    pub fn integer_range(&self) -> Option<RangeInclusive<i128>> {
        self.check_range
            .clone()
            .or_else(|| self.data_type.integer_range())
    }

    /// Returns whether values are stored as dictionary codes. Booleans need no dictionary.
    pub fn has_dictionary(&self) -> bool {
        self.role == Role::Dimension && self.data_type != DataType::Boolean
    }

    /// Returns whether SQL can name the column.
    pub fn is_visible(&self) -> bool {
        !self.history.is_dropped && !self.is_hidden()
    }

    /// Returns whether the table has had a schema without this column, so that an input may lack it.
    pub fn is_optional_input(&self) -> bool {
        self.history != ColumnHistory::default()
    }

    /// Checks `value` against the type and constraints, and returns the reason if it does not fit.
    pub fn validate_value(&self, value: &Value) -> Result<(), String> {
        self.validate_type(value)?;
        match self.is_listed_value(value) {
            true => Ok(()),
            false => Err("the value violates the CHECK constraint: it is not in the list".into()),
        }
    }

    /// Returns whether `value` passes [`Self::allowed_values`].
    pub fn is_listed_value(&self, value: &Value) -> bool {
        *value == Value::Null || (self.allowed_values.as_ref()).is_none_or(|x| x.contains(value))
    }

    /// Returns the encoded size of [`Self::allowed_values`].
    pub fn count_list_bytes(&self) -> usize {
        (self.allowed_values.as_ref()).map_or(0, |values| codec::encode(values).len())
    }

    fn validate_type(&self, value: &Value) -> Result<(), String> {
        match (value, self.data_type, self.integer_range()) {
            (Value::Null, ..) if self.is_nullable || self.history.is_dropped => Ok(()),
            (Value::Null, ..) => Err("NULL violates the NOT NULL constraint".into()),
            (Value::Integer(integer), _, Some(range)) if range.contains(integer) => Ok(()),
            (Value::Integer(_), _, Some(_)) if self.check_range.is_some() => {
                Err("the value violates the CHECK constraint".into())
            }
            (Value::Integer(_), data_type, Some(_)) => {
                Err(format!("the value is out of range for {data_type}"))
            }
            (Value::Text(text), DataType::Varchar { max_length }, _) => {
                self.validate_text(text, max_length)
            }
            (_, data_type, _) => Err(format!("the value is not of type {data_type}")),
        }
    }

    fn validate_text(&self, text: &str, max_length: Option<u32>) -> Result<(), String> {
        let max_bytes = if self.has_dictionary() {
            MAX_DICTIONARY_TEXT_BYTES
        } else {
            MAX_TEXT_BYTES
        };
        if text.len() > max_bytes {
            return Err(format!(
                "the text has {} bytes; the limit is {max_bytes}",
                text.len()
            ));
        }
        if max_length.is_some_and(|length| text.chars().count() > length as usize) {
            return Err(format!("the text is too long for {}", self.data_type));
        }
        if text.contains('\0') {
            return Err("the text contains a NUL character".into());
        }
        Ok(())
    }

    pub(crate) fn report_error(&self, reason: &'static str) -> SchemaError {
        SchemaError::InvalidColumn {
            name: self.name.clone(),
            reason,
        }
    }

    fn find_definition_error(&self, earlier_columns: &[Column]) -> Option<&'static str> {
        if earlier_columns
            .iter()
            .any(|column| column.name == self.name && column.is_visible() && self.is_visible())
        {
            return Some("is defined twice");
        }
        if let DataType::Decimal { precision, scale } = self.data_type
            && (!(1..=38).contains(&precision) || scale > precision)
        {
            return Some("needs a precision of 1 to 38 and a scale of at most the precision");
        }
        if let Some(range) = &self.check_range {
            let limits = self
                .data_type
                .integer_range()
                .filter(|_| self.data_type.is_numeric());
            if range.is_empty() || !limits.is_some_and(|x| contains_range(&x, range)) {
                return Some("needs a numeric type and a non-empty CHECK range within that type");
            }
        }
        if let Some(initial) = &self.initial_range
            && (initial.is_empty()
                || !self.data_type.is_numeric()
                || !(self.integer_range()).is_some_and(|x| contains_range(&x, initial)))
        {
            return Some("needs a numeric type whose range has that of its earlier type");
        }
        let is_invalid =
            |value: &Value| *value == Value::Null || self.validate_type(value).is_err();
        if (self.allowed_values.as_ref()).is_some_and(|x| x.is_empty() || x.iter().any(is_invalid))
        {
            return Some(
                "needs a CHECK list of at least one value, all of which it can store and none of which is NULL",
            );
        }
        if self.is_key && (self.is_nullable || self.is_optional_input()) {
            return Some("is part of the primary key, so it cannot be NULL, added or dropped");
        }
        if self.is_key && self.holds_writer {
            return Some(
                "cannot be in the primary key, which is already unique for each value of the writer_column",
            );
        }
        let is_permanent = self.holds_writer || self.role == Role::Time;
        if self.history.is_added && (is_permanent || !self.is_nullable) {
            return Some(
                "cannot be added as NOT NULL, the time_column or the writer_column, because it is NULL in earlier rows",
            );
        }
        if self.history.is_dropped && is_permanent {
            return Some("cannot be dropped because it is the time_column or the writer_column");
        }
        let is_unbounded_text = self.data_type == DataType::Varchar { max_length: None };
        match self.role {
            role if self.holds_writer && !(role == Role::Dimension && is_unbounded_text) => Some(
                "cannot be the writer column because it is not a VARCHAR dimension without a length",
            ),
            _ if self.holds_writer && earlier_columns.iter().any(|column| column.holds_writer) => {
                Some("is a second writer column")
            }
            Role::Measure if !self.data_type.is_numeric() => {
                Some("cannot be a measure because it is not numeric")
            }
            Role::Time if self.data_type.ticks_per_day().is_none() => {
                Some("cannot be the time column because it is not a date or timestamp")
            }
            Role::Time
                if earlier_columns
                    .iter()
                    .any(|column| column.role == Role::Time) =>
            {
                Some("is a second time column")
            }
            _ => None,
        }
    }
}

impl TableSchema {
    /// Returns a schema without row noise. Only that of an intermediate result may have hidden columns:
    /// they are not checked, and the schema cannot be decoded.
    pub fn new(columns: Vec<Column>) -> Result<Self, SchemaError> {
        Self::from_parts(columns, NoiseMode::default())
    }

    pub(crate) fn from_parts(
        columns: Vec<Column>,
        noise_mode: NoiseMode,
    ) -> Result<Self, SchemaError> {
        let declared_count = columns.iter().filter(|x| !x.is_hidden()).count();
        if !(1..=MAX_COLUMNS).contains(&declared_count) {
            return Err(SchemaError::ColumnCount(declared_count));
        }
        for (index, column) in columns.iter().enumerate().filter(|(_, x)| !x.is_hidden()) {
            validate_name(&column.name)?;
            let earlier_columns = columns.get(..index).unwrap_or_default();
            if let Some(reason) = column.find_definition_error(earlier_columns) {
                return Err(column.report_error(reason));
            }
        }
        let list_bytes = columns.iter().map(Column::count_list_bytes).sum();
        if list_bytes > MAX_ALLOWED_VALUE_BYTES {
            return Err(SchemaError::AllowedValueBytes(list_bytes));
        }
        if let NoiseMode::Rows(noise) | NoiseMode::Pending(noise) = noise_mode {
            noise.validate_columns(&columns)?;
        }
        Ok(Self {
            noise_mode,
            columns,
        })
    }

    /// Returns the same table with other `columns`.
    pub(crate) fn replace_columns(&self, columns: Vec<Column>) -> Result<Self, SchemaError> {
        let noise_mode = match self.noise_mode {
            NoiseMode::Rows(noise) => NoiseMode::Rows(noise.adapt_to_columns(&columns)),
            NoiseMode::Pending(noise) => NoiseMode::Pending(noise.adapt_to_columns(&columns)),
            mode @ (NoiseMode::Answers | NoiseMode::Disabled) => mode,
        };
        Self::from_parts(columns, noise_mode)
    }

    /// Returns `None` unless every row has its perturbed values, so that plans may read them.
    pub fn row_noise(&self) -> Option<&RowNoise> {
        self.stored_noise().filter(|_| !self.is_noise_pending())
    }

    /// Returns `None` if the table has no perturbed columns, and gets none for later measures.
    pub fn stored_noise(&self) -> Option<&RowNoise> {
        match &self.noise_mode {
            NoiseMode::Rows(noise) | NoiseMode::Pending(noise) => Some(noise),
            NoiseMode::Answers | NoiseMode::Disabled => None,
        }
    }

    pub fn noise_mode(&self) -> NoiseMode {
        self.noise_mode
    }

    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    pub fn get_column(&self, index: ColumnIndex) -> Option<&Column> {
        self.columns.get(usize::from(index))
    }

    pub fn iter_columns(&self) -> impl Iterator<Item = (ColumnIndex, &Column)> {
        (0..).zip(&self.columns)
    }

    /// As [`Self::iter_columns`], without the dropped ones.
    pub fn iter_live_columns(&self) -> impl Iterator<Item = (ColumnIndex, &Column)> {
        self.iter_columns().filter(|(_, x)| !x.history.is_dropped)
    }

    /// As [`Self::iter_columns`], without the dropped and the hidden ones.
    pub fn iter_visible_columns(&self) -> impl Iterator<Item = (ColumnIndex, &Column)> {
        self.iter_columns().filter(|(_, x)| x.is_visible())
    }

    /// Returns the number of columns that count toward [`MAX_COLUMNS`].
    pub fn count_declared_columns(&self) -> usize {
        self.columns.iter().filter(|x| !x.is_hidden()).count()
    }

    /// Returns the columns that the table was created with, and the added ones up to `last_used`.
    /// No later `ADD COLUMN` changes that prefix. It omits the table's settings.
    pub fn select_stable_prefix(&self, last_used: ColumnIndex) -> Self {
        let columns = (self.iter_columns())
            .take_while(|(index, x)| *index <= last_used || !x.history.is_added);
        Self {
            noise_mode: NoiseMode::default(),
            columns: columns.map(|(_, column)| column.clone()).collect(),
        }
    }

    pub fn find_column(&self, name: &str) -> Option<ColumnIndex> {
        self.iter_visible_columns()
            .find(|(_, column)| column.name == name)
            .map(|(index, _)| index)
    }

    /// Returns the columns of the primary key.
    pub fn list_key_columns(&self) -> Vec<ColumnIndex> {
        let keys = self.iter_columns().filter(|(_, column)| column.is_key);
        keys.map(|(index, _)| index).collect()
    }

    pub fn has_primary_key(&self) -> bool {
        self.columns.iter().any(|column| column.is_key)
    }

    pub fn find_writer_column(&self) -> Option<(ColumnIndex, &Column)> {
        self.iter_columns().find(|(_, column)| column.holds_writer)
    }

    pub fn find_time_column(&self) -> Option<(ColumnIndex, &Column)> {
        self.iter_columns()
            .find(|(_, column)| column.role == Role::Time)
    }
}

impl TryFrom<SchemaParts> for TableSchema {
    type Error = SchemaError;

    fn try_from(
        SchemaParts {
            noise_mode,
            columns,
        }: SchemaParts,
    ) -> Result<Self, SchemaError> {
        let has_noise = matches!(noise_mode, NoiseMode::Rows(_) | NoiseMode::Pending(_));
        match columns.iter().find(|x| x.is_hidden() && !has_noise) {
            Some(column) => Err(column.report_error("is hidden in a table without row noise")),
            None => Self::from_parts(columns, noise_mode),
        }
    }
}

impl From<TableSchema> for SchemaParts {
    fn from(
        TableSchema {
            noise_mode,
            columns,
        }: TableSchema,
    ) -> Self {
        Self {
            noise_mode,
            columns,
        }
    }
}

impl From<TableSchema> for Vec<Column> {
    fn from(schema: TableSchema) -> Self {
        schema.columns
    }
}
