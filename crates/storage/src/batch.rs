//! The encoding of a batch's rows between writers and replicas, and its validation.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io::Cursor,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{
    Geometry, I256, IntSlice, IntVector, Level,
    codec::{self, StreamDecoder},
};
use tallyhouse_schema::{
    Column, ColumnLayout, Dictionaries, Dictionary, EncodedRows, Encoding, Layout, MAX_BATCH_ROWS,
    TableSchema, Value, decode_short_text, encode_text,
};

use crate::{
    find_bounds,
    packing::{Packing, pack_vector},
};

/// The limit on the result of [`pack_rows`].
pub const MAX_BATCH_BYTES: usize = 24 << 20;
/// Bounds the memory that a batch unpacks to, however well it is packed.
const MAX_BATCH_VALUES: usize = 1 << 22;

#[derive(Serialize, Deserialize)]
enum PackedRows {
    V1 {
        vectors: Vec<(Packing, Bytes)>,
        long_texts: BTreeSet<String>,
    },
}

/// Returns the limit on the rows of a batch or chunk of a table with `layout`: a power of two.
pub fn get_max_batch_rows(geometry: Geometry, layout: &Layout) -> usize {
    compute_max_rows(geometry, layout.vector_count())
}

/// As [`get_max_batch_rows`], for the vectors that the packed `rows` have. A writer with an earlier
/// schema has fewer than the table.
pub fn get_max_packed_rows(geometry: Geometry, initial_vector_count: usize, rows: &[u8]) -> usize {
    compute_max_rows(
        geometry,
        count_packed_vectors(rows).max(initial_vector_count),
    )
}

pub(crate) fn count_packed_vectors(rows: &[u8]) -> usize {
    // They start with the variant of `PackedRows` and the length of its `vectors`.
    let prefix =
        StreamDecoder::new(Cursor::new(&rows[..rows.len().min(8)])).decode_value::<(u32, u16)>();
    prefix.map_or(0, |(_, count)| usize::from(count))
}

fn compute_max_rows(geometry: Geometry, vector_count: usize) -> usize {
    let row_count = MAX_BATCH_VALUES / vector_count.next_power_of_two();
    row_count
        .min(MAX_BATCH_ROWS)
        .min(geometry.row_capacity(Level::Segment))
}

/// Encodes `rows`. The result depends only on their values.
pub fn pack_rows(rows: &EncodedRows) -> Bytes {
    let vectors = rows
        .vectors
        .iter()
        .map(|vector| pack_vector(vector.as_slice()));
    codec::encode(&PackedRows::V1 {
        vectors: vectors
            .map(|(packing, bytes)| (packing, bytes.into()))
            .collect(),
        long_texts: rows.long_texts.clone(),
    })
    .into()
}

/// Decodes untrusted `bytes`, and checks that they are the encoding of `row_count` valid rows of
/// `schema`. Omitted vectors of added columns are 0. The error never contains a value.
///
/// # Soundness
///
/// Proofs assume every bound that is checked here: digit ranges, zero under NULL, and registered
/// dictionary codes. The caller limits `row_count` with [`get_max_packed_rows`], and calls
/// [`clear_dropped_columns`] before it stores the rows.
pub fn unpack_rows(
    bytes: &[u8],
    row_count: usize,
    schema: &TableSchema,
    dictionaries: &Dictionaries,
) -> Result<EncodedRows, String> {
    let PackedRows::V1 {
        vectors,
        long_texts,
    } = codec::decode(bytes).map_err(|error| error.to_string())?;
    let layout = Layout::new(schema);
    let (expected, actual) = (layout.vector_count(), vectors.len());
    if !(layout.initial_vector_count()..=expected).contains(&actual) {
        return Err(format!(
            "the batch has {actual} vectors, expected {expected}"
        ));
    }
    let unpack = |(index, (packing, bytes)): (usize, (Packing, Bytes))| {
        let vector = packing
            .unpack(bytes, row_count)
            .map(|vector| vector.into_vector());
        vector.ok_or_else(|| format!("vector {index} does not have {row_count} values"))
    };
    let mut rows = EncodedRows {
        row_count,
        vectors: vectors
            .into_iter()
            .enumerate()
            .map(unpack)
            .collect::<Result<_, _>>()?,
        long_texts,
    };
    (rows.vectors).resize_with(expected, || IntVector::U8(vec![0; row_count]));
    let long_texts =
        BTreeMap::from_iter(rows.long_texts.iter().map(|text| (encode_text(text), text)));
    for ((index, column), column_layout) in schema
        .iter_live_columns()
        .map(|x| (x, &layout.columns()[usize::from(x.0)]))
    {
        let max_code = dictionaries.get(&index).map_or(0, Dictionary::len);
        check_column(&rows, column, column_layout, max_code, &long_texts)
            .map_err(|reason| format!("column {:?}: {reason}", column.name))?;
    }
    Ok(rows)
}

/// Discards the values that a writer with an earlier schema has sent for dropped columns.
pub fn clear_dropped_columns(rows: &mut EncodedRows, schema: &TableSchema) {
    for (index, _) in schema.iter_columns().filter(|(_, x)| x.history.is_dropped) {
        for vector in Layout::new(schema).columns()[usize::from(index)].list_vectors() {
            rows.vectors[usize::from(vector)] = IntVector::U8(vec![0; rows.row_count]);
        }
    }
}

/// Removes the long texts that no row refers to.
pub fn remove_unused_texts(rows: &mut EncodedRows, schema: &TableSchema) {
    if rows.long_texts.is_empty() {
        return;
    }
    let mut used = HashSet::new();
    for column in Layout::new(schema).columns() {
        if let Encoding::Text(vector) = column.encoding {
            used.extend(rows.vectors[usize::from(vector)].as_slice().iter());
        }
    }
    (rows.long_texts).retain(|text| used.contains(&encode_text(text)));
}

/// As [`pack_rows`], without the trailing vectors of added columns that are 0.
pub fn pack_table_rows(mut rows: EncodedRows, schema: &TableSchema) -> Bytes {
    let mut min_count = Layout::new(schema).initial_vector_count();
    // Replicas would draw the noise again. In a mutable table, the seed keeps these vectors of a perturbed row.
    if schema.find_seed_column().is_none() {
        min_count = min_count.max(schema.count_migrated_vectors());
    }
    let is_zero =
        |vector: &mut IntVector| find_bounds(vector.as_slice()) == (I256::ZERO, I256::ZERO);
    while rows.vectors.len() > min_count && rows.vectors.pop_if(is_zero).is_some() {}
    pack_rows(&rows)
}

fn check_bounds(name: &str, values: IntSlice<'_>, min: i128, max: i128) -> Result<(), String> {
    let (low, high) = find_bounds(values);
    match values.is_empty() || low >= min && high <= max {
        true => Ok(()),
        false => Err(format!("a {name} is outside {min}..={max}")),
    }
}

fn check_column(
    rows: &EncodedRows,
    column: &Column,
    layout: &ColumnLayout,
    max_code: u32,
    long_texts: &BTreeMap<I256, &String>,
) -> Result<(), String> {
    let mut is_null = vec![false; rows.row_count];
    if let Some(validity) = layout.validity.map(|vector| rows.get_vector(vector)) {
        check_bounds("validity bit", validity, 0, 1)?;
        is_null = validity.iter().map(|bit| bit == 0).collect();
        let vectors = Vec::from_iter(
            layout
                .list_vectors()
                .into_iter()
                .map(|v| rows.get_vector(v)),
        );
        let mut null_rows = (0..rows.row_count).filter(|row| is_null[*row]);
        if null_rows.any(|row| vectors.iter().any(|values| values.get_padded(row) != 0)) {
            return Err("a NULL row has a non-zero value".into());
        }
    }
    let mut present_rows = (0..rows.row_count).filter(|row| !is_null[*row]);
    match &layout.encoding {
        Encoding::Code(vector) => {
            let min_code = i128::from(!column.is_nullable);
            check_bounds(
                "dictionary code",
                rows.get_vector(*vector),
                min_code,
                max_code.into(),
            )
        }
        Encoding::Digits(digits) => {
            let (mut lowest, mut highest) = (I256::ZERO, I256::ZERO);
            for digit in digits {
                let values = rows.get_vector(digit.vector);
                check_bounds("digit", values, digit.min, digit.max)?;
                let (low, high) = find_bounds(values);
                (lowest, highest) = (lowest + low * digit.weight, highest + high * digit.weight);
            }
            if column.allowed_values.is_some() {
                let integers = rows.read_integers(layout);
                let is_listed = |row: usize| column.is_listed_value(&Value::Integer(integers[row]));
                if !present_rows.clone().all(is_listed) {
                    return Err("a value is not in the list of the CHECK constraint".into());
                }
            }
            let range = column.integer_range().unwrap_or(0..=0);
            let is_in_range = |value: I256| value >= *range.start() && value <= *range.end();
            // The digits' bounds usually settle the range without a pass over the rows.
            let mut check_rows = || {
                let integers = rows.read_integers(layout);
                present_rows.all(|row| range.contains(&integers[row]))
            };
            match is_in_range(lowest) && is_in_range(highest) || check_rows() {
                true => Ok(()),
                false => Err("a value violates the type's range or the CHECK constraint".into()),
            }
        }
        Encoding::Text(vector) => present_rows.try_for_each(|row| {
            let encoded = rows.get_vector(*vector).get_padded(row);
            let text = decode_short_text(encoded)
                .or_else(|| long_texts.get(&encoded).map(|text| String::clone(text)))
                .ok_or("a value is neither a short text nor the digest of an attached text")?;
            column.validate_value(&Value::Text(text))
        }),
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_schema::{DataType, Role, RowBatch};

    use super::*;

    #[test]
    fn a_value_outside_a_check_list_is_refused() {
        let text = DataType::Varchar { max_length: None };
        for (data_type, values) in [
            (DataType::Integer, [1, 2].map(Value::Integer)),
            (text, ["a", "b"].map(|x| Value::Text(x.into()))),
        ] {
            let mut column = Column::new("x", data_type, Role::Plain);
            let (unchecked, dictionaries) = (
                TableSchema::new(vec![column.clone()]).unwrap(),
                Dictionaries::new(),
            );
            column.allowed_values = Some(BTreeSet::from([values[0].clone()]).into());
            let schema = TableSchema::new(vec![column]).unwrap();
            let is_accepted = |value| {
                let rows = RowBatch::from_rows(1, [vec![Value::Null], vec![value]]);
                let bytes = pack_rows(&rows.encode(&unchecked, &dictionaries).unwrap());
                unpack_rows(&bytes, 2, &schema, &dictionaries).is_ok()
            };
            assert_eq!(values.map(is_accepted), [true, false]);
        }
    }

    #[test]
    fn encodings_match_their_pins() {
        tallyhouse_fuzz::EncodingPins::default()
            .add_type::<PackedRows>("PackedRows")
            .check_suite("batches");
    }
}
