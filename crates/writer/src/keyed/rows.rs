//! The keys and values of stored rows, and what a write does with a row whose key exists.

use std::sync::Arc;

use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_ledger_types::RowId;
use tallyhouse_primitives::{Digest, I256};
use tallyhouse_row_noise::{RowSeed, read_seeds};
use tallyhouse_schema::{
    ColumnIndex, EncodedRows, Encoding, Layout, RowBatch, TableSchema, Value, decode_short_text,
    encode_text,
};
use tallyhouse_sql::{ConflictAction, Datum, SqlState};
use tallyhouse_storage::{RowProof, VerifiedRows};

use crate::retention::{count_expired_rows, get_first_day, get_row_day};

pub(super) const UNIQUE_VIOLATION_SQLSTATE: &str = "23505";

/// Only the keys of one writer are compared, so nobody gains by searching for a collision.
pub(super) type KeyHash = [u8; 16];

/// What a write does with a row if its writer has a live row with the same key.
#[derive(Clone)]
pub enum OnConflict {
    Fail,
    /// Skips it if all values are equal, or if it has expired. Otherwise fails. It also skips each row that
    /// a run of the load with this id has confirmed, even if it has since been deleted or updated, or has expired.
    SkipEqual(Digest),
    Replace,
    /// As `Replace`, but stores no second copy of an equal row.
    ReplaceChanged,
    /// The `ON CONFLICT` clause of a statement.
    Evaluate(Arc<ConflictAction>),
}

/// Converts verified rows to values.
pub(super) struct RowDecoder<'a> {
    table: &'a TableSnapshot,
    layout: Layout,
    key_columns: Vec<ColumnIndex>,
    rows: &'a EncodedRows,
    long_texts: foldhash::HashMap<I256, &'a String>,
}

/// The version of a key after the rows so far.
struct Version {
    /// The saved row that it is or replaces.
    id: Option<RowId>,
    values: Vec<Value>,
    is_new: bool,
}

/// The effect of some rows of a write.
pub(super) struct Resolution {
    /// The rows that it retracts.
    pub parts: Vec<RowProof>,
    /// Those of these rows, if the table stores seeds.
    pub seeds: Vec<RowSeed>,
    /// The new version of each row of `parts`, and then the rows with new keys.
    pub revisions: RowBatch,
    pub counts: RowCounts,
    /// Whether it skips a row because a saved one is equal.
    pub has_equal_rows: bool,
    /// The error of the write's next row.
    pub error: Option<ClientError>,
}

#[derive(Clone, Copy)]
pub(super) struct RowCounts {
    /// The rows of the write that a resolution covers.
    pub row_count: usize,
    /// Those of them that have no effect.
    pub skipped_count: usize,
    /// The rows that expire at once.
    pub expired_count: u64,
}

pub(super) fn hash_values<V: std::borrow::Borrow<Value>>(
    values: impl IntoIterator<Item = V>,
) -> KeyHash {
    let mut bytes = Vec::with_capacity(64);
    (values.into_iter()).for_each(|value| value.borrow().append_digest_input(&mut bytes));
    let hash = blake3::hash(&bytes);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

pub(super) fn hash_keys(schema: &TableSchema, rows: &RowBatch) -> Vec<KeyHash> {
    let columns = schema.list_key_columns();
    let hash_key =
        |row: usize| hash_values(columns.iter().map(|x| &rows.columns[usize::from(*x)][row]));
    (0..rows.row_count()).map(hash_key).collect()
}

impl<'a> RowDecoder<'a> {
    pub fn new(table: &'a TableSnapshot, rows: &'a EncodedRows) -> Self {
        let schema = &table.table.definition.schema;
        Self {
            table,
            layout: Layout::new(schema),
            key_columns: schema.list_key_columns(),
            rows,
            long_texts: rows
                .long_texts
                .iter()
                .map(|x| (encode_text(x), x))
                .collect(),
        }
    }

    fn read_value(&self, index: ColumnIndex, row: usize) -> Result<Value, ClientError> {
        let column = &self.table.table.definition.schema.columns()[usize::from(index)];
        let layout = &self.layout.columns()[usize::from(index)];
        let stored = layout.read_row(|x| self.rows.get_vector(x), row);
        let Some(stored) = stored.filter(|_| !column.history.is_dropped) else {
            return Ok(Value::Null);
        };
        let value = match layout.encoding {
            Encoding::Code(_) => (self.table.dictionaries.get(&index))
                .and_then(|x| x.get_value(stored.as_u32()).cloned()),
            Encoding::Digits(_) => Some(Value::Integer(stored.as_i128())),
            Encoding::Text(_) => decode_short_text(stored)
                .or_else(|| self.long_texts.get(&stored).copied().cloned())
                .map(Value::Text),
        };
        value.ok_or_else(|| {
            ClientError::verification(format!(
                "a saved value of column {:?} cannot be decoded",
                column.name
            ))
        })
    }

    pub fn hash_key(&self, row: usize) -> Result<KeyHash, ClientError> {
        let values = self.key_columns.iter().map(|x| self.read_value(*x, row));
        Ok(hash_values(values.collect::<Result<Vec<_>, _>>()?))
    }

    /// Returns 0 for a row without a time.
    pub fn read_day(&self, row: usize) -> i32 {
        (self.layout.find_day_vectors())
            .map_or(0, |(x, _)| self.rows.get_vector(x).get_padded(row).as_i32())
    }
}

/// Formats the key of `row` as PostgreSQL does.
pub(super) fn format_key(schema: &TableSchema, row: &[Value]) -> String {
    let keys = schema.columns().iter().zip(row).filter(|(x, _)| x.is_key);
    let (names, values): (Vec<_>, Vec<_>) = keys
        .map(|(column, value)| {
            let datum = Datum::from_value(value, column.data_type).unwrap_or(Datum::Null);
            (column.name.as_str(), format!("{:.100}", datum.to_string()))
        })
        .unzip();
    format!(
        "({})=({})",
        names.join(", "),
        values.join(", ").escape_debug()
    )
}

impl OnConflict {
    pub(super) fn can_replace(&self) -> bool {
        match self {
            Self::Fail | Self::SkipEqual(_) => false,
            Self::Replace | Self::ReplaceChanged => true,
            Self::Evaluate(action) => matches!(**action, ConflictAction::Update(_)),
        }
    }

    pub(super) fn get_input_id(&self) -> Option<Digest> {
        match self {
            Self::SkipEqual(id) => Some(*id),
            Self::Fail | Self::Replace | Self::ReplaceChanged | Self::Evaluate(_) => None,
        }
    }

    /// Returns the values that replace `existing`, if any do.
    fn resolve_row(
        &self,
        schema: &TableSchema,
        existing: &Version,
        row: Vec<Value>,
    ) -> Result<Option<Vec<Value>>, ClientError> {
        let is_equal = || {
            (schema.iter_visible_columns())
                .all(|(x, _)| existing.values[usize::from(x)] == row[usize::from(x)])
        };
        match self {
            Self::SkipEqual(_) | Self::ReplaceChanged if is_equal() => Ok(None),
            Self::Replace | Self::ReplaceChanged => Ok(Some(row)),
            Self::Fail | Self::SkipEqual(_) => Err(ClientError::invalid(format!(
                "duplicate key: {} already exists; ON CONFLICT or load --upsert replaces its row",
                format_key(schema, &row)
            ))
            .with_sqlstate(UNIQUE_VIOLATION_SQLSTATE)),
            Self::Evaluate(action) => match action.as_ref() {
                ConflictAction::Nothing => Ok(None),
                ConflictAction::Update(_) if existing.is_new => Err(ClientError::invalid(format!(
                    "ON CONFLICT DO UPDATE cannot affect the row with {} a second time",
                    format_key(schema, &row)
                ))
                .with_sqlstate(SqlState::CardinalityViolation.to_code())),
                ConflictAction::Update(update) => Ok(update.update_row(&existing.values, &row)?),
            },
        }
    }

    /// Applies `rows`, which have `keys` and the columns of `schema`, in order and up to the first error.
    /// `parts` are the live rows of `table` with those keys. `can_update` says that the writer has `UPDATE`.
    /// The first `confirmed_count` rows are skipped.
    pub(super) fn resolve_rows(
        &self,
        (table, parts, confirmed_count): (&TableSnapshot, Vec<VerifiedRows>, usize),
        (schema, rows): (&TableSchema, &RowBatch),
        keys: &[KeyHash],
        can_update: bool,
        now_ms: u64,
    ) -> Result<Resolution, ClientError> {
        let (mut versions, mut indexes) = (Vec::new(), foldhash::HashMap::default());
        let stored_schema = &table.table.definition.schema;
        let stored_indexes = &stored_schema.list_input_columns()[..schema.columns().len()];
        for part in &parts {
            let decoder = RowDecoder::new(table, &part.rows);
            for (row, id) in part.ids.iter().enumerate() {
                indexes.insert(decoder.hash_key(row)?, versions.len());
                let values = stored_indexes.iter().map(|x| decoder.read_value(*x, row));
                versions.push(Version {
                    id: Some(*id),
                    values: values.collect::<Result<_, _>>()?,
                    is_new: false,
                });
            }
        }
        let (mut row_count, mut skipped_count) = (confirmed_count, confirmed_count);
        let mut skipped_expired_count = 0;
        let (first_day, mut has_equal_rows) = (get_first_day(&table.table.head), false);
        let result = keys[confirmed_count..].iter().try_for_each(|key| {
            let values = Vec::from_iter(rows.columns.iter().map(|x| x[row_count].clone()));
            let is_expired = matches!(self, Self::SkipEqual(_))
                && get_row_day(schema, rows, row_count).is_some_and(|day| day < first_day);
            match indexes.get(key).map(|x| &mut versions[*x]) {
                None => {
                    indexes.insert(*key, versions.len());
                    versions.push(Version {
                        id: None,
                        values,
                        is_new: true,
                    });
                }
                Some(_) if is_expired => {
                    skipped_count += 1;
                    skipped_expired_count += 1;
                }
                Some(version) => match self.resolve_row(schema, version, values)? {
                    Some(values) => (version.values, version.is_new) = (values, true),
                    None => {
                        skipped_count += 1;
                        has_equal_rows |= !version.is_new && !matches!(self, Self::Evaluate(_));
                    }
                },
            }
            row_count += 1;
            Ok(())
        });
        // Otherwise a batch of the writer that has timed out could still replace the skipped rows.
        if can_update
            && self.can_replace()
            && !versions.iter().any(|version| version.is_new)
            && let Some(version) = versions.first_mut()
        {
            version.is_new = true;
        }
        versions.retain(|version| version.is_new);
        let replaced = foldhash::HashSet::from_iter(versions.iter().filter_map(|x| x.id));
        let select_replaced =
            |part: VerifiedRows| part.select_rows(|id| replaced.contains(&id), stored_schema);
        let parts = Vec::from_iter(parts.into_iter().filter_map(select_replaced));
        let seeds = parts
            .iter()
            .filter_map(|x| read_seeds(stored_schema, &x.rows));
        let revisions =
            RowBatch::from_rows(rows.columns.len(), versions.into_iter().map(|x| x.values));
        // `DO UPDATE` computes the times of its revisions.
        let expired_count = count_expired_rows(&table.table, schema, &revisions, now_ms);
        Ok(Resolution {
            seeds: seeds.flatten().collect(),
            parts: parts.into_iter().map(|part| part.proof).collect(),
            revisions,
            counts: RowCounts {
                row_count,
                skipped_count,
                expired_count: expired_count.map_err(ClientError::invalid)? + skipped_expired_count,
            },
            has_equal_rows,
            error: result.err(),
        })
    }
}
