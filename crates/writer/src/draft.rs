//! Packed rows whose dimension values may not be registered yet.
//!
//! Dictionaries are append-only, so a value is registered only when its rows are about to be sent.
//! Until then it has a provisional code, which never leaves the client. Neither does a value of
//! a column that the client knows to be dropped.

use std::{borrow::Cow, ops::Range, sync::Arc};

use parking_lot::Mutex;
use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::{
    BatchError, ColumnIndex, Dictionaries, Dictionary, EncodedRows, Encoding, Layout, RowBatch,
    TableSchema, Value,
};
use tallyhouse_storage::{
    clear_dropped_columns, pack_table_rows, remove_unused_texts, unpack_rows,
};

use crate::{DimensionValues, encoder::PackedBatch};

/// Cloning copies no rows.
#[derive(Clone)]
pub(crate) struct DraftBatch {
    packed: PackedBatch,
    /// That of the rows, in which the columns that `packed` omits are dropped.
    schema: Arc<TableSchema>,
    /// Those whose codes `packed` has.
    dictionaries: Dictionaries,
    provisional_columns: Vec<ColumnIndex>,
}

fn list_distinct_codes(codes: &IntVector) -> foldhash::HashSet<u32> {
    codes.as_slice().iter().map(|code| code.as_u32()).collect()
}

fn remove_dropped_values<'a>(rows: &'a RowBatch, schema: &TableSchema) -> Cow<'a, RowBatch> {
    let mut result = Cow::Borrowed(rows);
    for (index, (column, values)) in schema.columns().iter().zip(&rows.columns).enumerate() {
        if column.history.is_dropped && values.iter().any(|value| *value != Value::Null) {
            result.to_mut().columns[index].fill(Value::Null);
        }
    }
    result
}

impl DraftBatch {
    /// A column with a value that `snapshot` lacks gets the codes of `provisional`, which grows.
    pub fn encode(
        rows: &RowBatch,
        schema: &TableSchema,
        snapshot: &TableSnapshot,
        provisional: &Mutex<Dictionaries>,
    ) -> Result<Self, BatchError> {
        let draft_schema = Arc::new(schema.apply_drops(&snapshot.table.definition.schema));
        let (schema, rows) = (&*draft_schema, &*remove_dropped_values(rows, &draft_schema));
        let mut dictionaries = Dictionaries::clone(&snapshot.dictionaries);
        let mut provisional_columns = Vec::new();
        let encoded = rows.encode(schema, &dictionaries).or_else(|_| {
            rows.validate(schema)?;
            for (column, values) in DimensionValues::from_rows(schema, rows).0 {
                let dictionary = dictionaries.entry(column).or_default();
                if values.iter().any(|x| dictionary.get_code(x).is_none()) {
                    let mut provisional = provisional.lock();
                    let shared = provisional.entry(column).or_default();
                    values.into_iter().for_each(|x| _ = shared.insert(x));
                    dictionary.clone_from(shared);
                    provisional_columns.push(column);
                }
            }
            rows.encode(schema, &dictionaries)
        })?;
        let packed = PackedBatch {
            row_count: encoded.row_count as u32,
            rows: pack_table_rows(encoded, schema),
            min_height: snapshot.header().height,
            ..PackedBatch::default()
        };
        Ok(Self {
            packed,
            schema: draft_schema,
            dictionaries,
            provisional_columns,
        })
    }

    /// `packed` has rows of `schema`, whose values `snapshot` has registered.
    pub fn from_packed(
        packed: PackedBatch,
        schema: Arc<TableSchema>,
        snapshot: &TableSnapshot,
    ) -> Self {
        Self {
            packed,
            schema,
            dictionaries: Dictionaries::clone(&snapshot.dictionaries),
            provisional_columns: Vec::new(),
        }
    }

    pub fn row_count(&self) -> usize {
        self.packed.row_count as usize
    }

    pub fn byte_count(&self) -> usize {
        self.packed.rows.len()
    }

    /// Returns the number of rows that [`Self::finalize`] packs again.
    pub fn count_provisional_rows(&self) -> usize {
        self.row_count() * usize::from(!self.provisional_columns.is_empty())
    }

    fn unpack_rows(&self) -> Result<EncodedRows, ClientError> {
        unpack_rows(
            &self.packed.rows,
            self.row_count(),
            &self.schema,
            &self.dictionaries,
        )
        .map_err(ClientError::invalid)
    }

    /// Returns each of `columns` with the index of its vector and its dictionary.
    fn list_dictionary_columns(
        &self,
        columns: &[ColumnIndex],
    ) -> Vec<(ColumnIndex, usize, &Dictionary)> {
        Vec::from_iter(columns.iter().filter_map(|column| {
            match Layout::new(&self.schema).get_column(*column)?.encoding {
                Encoding::Code(vector) => {
                    Some((*column, vector.into(), &self.dictionaries[column]))
                }
                _ => None,
            }
        }))
    }

    /// Returns the first `row_count` rows, and the rest.
    pub fn split_rows(&self, row_count: usize) -> Result<[Self; 2], ClientError> {
        let all_rows = self.unpack_rows()?;
        let select_rows = |range: Range<usize>| {
            let slice_vector = |x: &IntVector| x.as_slice().slice(range.clone()).to_vector();
            let mut part = self.clone();
            part.packed.row_count = range.len() as u32;
            let rows = EncodedRows {
                row_count: range.len(),
                vectors: all_rows.vectors.iter().map(slice_vector).collect(),
                long_texts: all_rows.long_texts.clone(),
            };
            part.packed.rows = pack_table_rows(rows, &self.schema);
            part
        };
        Ok([0..row_count, row_count..self.row_count()].map(select_rows))
    }

    /// Returns the values that the rows have in their provisional columns.
    pub fn list_provisional_values(&self) -> Result<DimensionValues, ClientError> {
        self.list_values(&self.provisional_columns)
    }

    /// Returns the values other than NULL that the rows have in any dimension.
    pub fn list_all_values(&self) -> Result<DimensionValues, ClientError> {
        let mut values = self.list_values(&Vec::from_iter(self.dictionaries.keys().copied()))?;
        // A column of NULLs may have no dictionary yet.
        values.remove_registered(&Dictionaries::new());
        Ok(values)
    }

    fn list_values(&self, columns: &[ColumnIndex]) -> Result<DimensionValues, ClientError> {
        let mut values = DimensionValues::default();
        if !columns.is_empty() {
            let rows = self.unpack_rows()?;
            for (column, vector, dictionary) in self.list_dictionary_columns(columns) {
                let codes = list_distinct_codes(&rows.vectors[vector]).into_iter();
                let used = codes.filter_map(|code| dictionary.get_value(code).cloned());
                values.0.insert(column, used.collect());
            }
        }
        Ok(values)
    }

    /// Replaces the provisional codes with those of `snapshot`, and clears the columns that it has dropped.
    pub fn finalize(self, snapshot: &TableSnapshot) -> Result<PackedBatch, ClientError> {
        let schema = &self.schema.apply_drops(&snapshot.table.definition.schema);
        let has_new_drops = *schema != *self.schema;
        let schema_version = snapshot.table.definition.get_schema_version();
        if self.provisional_columns.is_empty() && !has_new_drops {
            return Ok(PackedBatch {
                schema: Some(self.schema),
                schema_version,
                ..self.packed
            });
        }
        let (mut rows, mut columns) = (self.unpack_rows()?, self.provisional_columns.clone());
        if has_new_drops {
            clear_dropped_columns(&mut rows, schema);
            remove_unused_texts(&mut rows, schema);
            columns.retain(|index| !schema.columns()[usize::from(*index)].history.is_dropped);
        }
        for (column, vector, provisional) in self.list_dictionary_columns(&columns) {
            let registered = snapshot
                .dictionaries
                .get(&column)
                .cloned()
                .unwrap_or_default();
            let translate = |code| Some((code, registered.get_code(provisional.get_value(code)?)?));
            let codes = &mut rows.vectors[vector];
            let translations: Option<foldhash::HashMap<u32, u32>> = list_distinct_codes(codes)
                .into_iter()
                .map(translate)
                .collect();
            let translations = translations.ok_or_else(|| {
                ClientError::invalid(format!("column index {column} has an unregistered value"))
            })?;
            let final_codes =
                (codes.as_slice().iter()).map(|x| I256::from(translations[&x.as_u32()]));
            *codes = IntVector::collect_in_range(final_codes, I256::ZERO, registered.len().into());
        }
        Ok(PackedBatch {
            schema: Some(schema.clone().into()),
            schema_version,
            rows: pack_table_rows(rows, schema),
            row_count: self.packed.row_count,
            min_height: snapshot.header().height,
            position: None,
            upsert: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_connection::DEFAULT_TIMEOUT;
    use tallyhouse_schema::{Column, ColumnChange, DataType, Role};

    use super::*;
    use crate::{encoder::TableEncoder, test_network::start_network};

    #[tokio::test(start_paused = true)]
    async fn a_batch_has_no_value_of_a_column_that_was_dropped_before_it_is_final() {
        let directory = tempfile::tempdir().unwrap();
        let (mut network, connection, name) = start_network(directory.path()).await;
        let encoder = network
            .run_until(TableEncoder::open(&connection, &name, DEFAULT_TIMEOUT))
            .await;
        let snapshot = TableSnapshot::clone(&encoder.unwrap().get_snapshot());
        let select_schema = |schema: &TableSchema| {
            let mut snapshot = snapshot.clone();
            Arc::make_mut(&mut snapshot.table.definition).schema = schema.clone();
            snapshot
        };
        let build_column =
            |name| Column::new(name, DataType::Varchar { max_length: None }, Role::Plain);
        let earlier = TableSchema::new(["kept", "email"].map(build_column).into()).unwrap();
        let name = "email".into();
        let later = earlier.apply_change(&ColumnChange::Drop { name }).unwrap();
        let pack_row = |email, draft_schema| {
            let rows = RowBatch::from_rows(2, [vec![Value::Text("k".repeat(100)), email]]);
            let snapshot = select_schema(draft_schema);
            let draft = DraftBatch::encode(&rows, &earlier, &snapshot, &Mutex::default());
            draft
                .unwrap()
                .finalize(&select_schema(&later))
                .unwrap()
                .rows
        };
        for draft_schema in [&earlier, &later] {
            let email = Value::Text("e".repeat(100));
            assert_eq!(pack_row(email, draft_schema), pack_row(Value::Null, &later));
        }
    }
}
