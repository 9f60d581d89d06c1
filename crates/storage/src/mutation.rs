//! The encoding of a batch of a retraction lane, and the checks that need no history of the lane.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{
    BatchInfo, CertifiedHeader, DayCounts, LaneId, Retention, SegmentId, StateProof, StateReader,
    Table, UNDATED_DAY,
};
use tallyhouse_primitives::{Geometry, Identity, IntSlice, codec};
use tallyhouse_row_noise::read_seeds;
use tallyhouse_schema::{CohortId, Dictionaries, EncodedRows, Layout, TableSchema, Value};

use crate::{
    RowLabel, RowProof, clear_dropped_columns, concatenate_vectors, get_max_packed_rows,
    unpack_new_rows,
};

/// What a writer signs to delete, update or upsert rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Mutation {
    pub certified: CertifiedHeader,
    /// Proves the row roots of the segments of `parts` under `certified`.
    pub roots: StateProof,
    /// The rows to retract.
    pub parts: Vec<RowProof>,
    /// For an update or upsert: the packed new version of each row of `parts`, and then any new rows.
    pub revisions: Option<Bytes>,
}

/// It starts as packed rows do, for [`get_max_packed_rows`].
#[derive(Serialize, Deserialize)]
enum PackedMutation<M> {
    V1 { vector_count: u16, mutation: M },
}

/// The rows of a batch, as they are stored.
pub struct BatchRows {
    pub rows: EncodedRows,
    /// One for each row if the table is mutable, and otherwise none.
    pub labels: Vec<RowLabel>,
    pub revisions: Option<EncodedRows>,
    /// The earliest day of the retracted rows of each cohort.
    pub first_days: BTreeMap<CohortId, i32>,
    /// The segments under whose roots the retracted rows were proved.
    pub segments: BTreeSet<SegmentId>,
}

impl Mutation {
    pub fn pack(&self, schema: &TableSchema) -> Bytes {
        let vector_count = Layout::new(schema).vector_count() as u16;
        codec::encode(&PackedMutation::V1 {
            vector_count,
            mutation: self,
        })
        .into()
    }

    /// Decodes untrusted `bytes`, whose parts may not have more vectors than they declare.
    pub fn unpack(geometry: Geometry, bytes: &[u8]) -> Result<Self, String> {
        let PackedMutation::<Self>::V1 { mutation, .. } =
            codec::decode(bytes).map_err(|x| x.to_string())?;
        let get_max_rows = |bytes| get_max_packed_rows(geometry, 1, bytes);
        let is_valid = (mutation
            .parts
            .iter()
            .map(|x| &x.rows)
            .chain(&mutation.revisions))
        .all(|rows| get_max_rows(rows) >= get_max_rows(bytes));
        is_valid
            .then_some(mutation)
            .ok_or("its rows have more vectors than its vector_count".into())
    }

    /// Checks that the parts are saved rows that the lane with `lane_index` retracts, that each revision is
    /// a valid row with the same writer and seed as the row that it replaces, and that both are as many as `info` says.
    ///
    /// # Soundness
    ///
    /// The caller verifies `certified`, and checks that the signer may retract the rows, and that none is
    /// expired, retracted twice or in a removed segment, and the writer of new rows.
    /// It limits `info.row_count` with [`get_max_packed_rows`].
    pub fn verify_rows(
        self,
        geometry: Geometry,
        (table, dictionaries): (&Table, &Dictionaries),
        lane_index: u16,
        (info, salt): (&BatchInfo, [u8; 32]),
    ) -> Result<BatchRows, String> {
        let row_count = info.count_lane_rows() as usize;
        let schema = &table.definition.schema;
        let actual: usize = self.parts.iter().map(|x| x.offsets.len()).sum();
        if actual != row_count {
            return Err(format!("it retracts {actual} rows, expected {row_count}"));
        }
        let roots = self.roots.verify(&self.certified.header, |state| {
            Vec::from_iter(self.parts.iter().map(|x| state.get_row_root(x.segment)))
        });
        let (mut parts, mut first_days, layout) =
            (Vec::new(), BTreeMap::new(), Layout::new(schema));
        for (part, root) in self
            .parts
            .into_iter()
            .zip(roots.map_err(|x| x.to_string())?)
        {
            let segment = part.segment;
            let root = (root.filter(|x| {
                Retention::get_lane_index(table.head.retention.as_ref(), x.cohort.into())
                    == lane_index
                    && segment.table == table.id
                    && !segment.lane.is_retraction()
            }))
            .ok_or_else(|| {
                format!(
                    "segment {segment} has no rows that lane {} can retract",
                    LaneId::Retraction(lane_index)
                )
            })?;
            let part = part.verify_rows(geometry, &root, schema, dictionaries)?;
            let days = part.rows.compute_day_range(&layout, 0..part.rows.row_count);
            let first_day = first_days.entry(root.cohort.into()).or_insert(days.first);
            *first_day = days.first.min(*first_day);
            parts.push(part);
        }
        let join_parts = |vector: usize| {
            concatenate_vectors(&Vec::from_iter(
                parts.iter().map(|x| x.rows.vectors[vector].as_slice()),
            ))
        };
        let labels =
            (parts.iter().flat_map(|x| x.labels.iter().zip(&x.ids))).map(|(label, id)| RowLabel {
                source: Some(*id),
                id: None,
                ..*label
            });
        let mut batch = BatchRows {
            first_days,
            segments: parts.iter().map(|x| x.proof.segment).collect(),
            labels: labels.collect(),
            revisions: None,
            rows: EncodedRows {
                row_count,
                vectors: (0..layout.vector_count()).map(join_parts).collect(),
                long_texts: parts.into_iter().flat_map(|x| x.rows.long_texts).collect(),
            },
        };
        let seeds = read_seeds(schema, &batch.rows).unwrap_or_default();
        batch.revisions = (self.revisions)
            .map(|x| unpack_new_rows(&x, (info, salt), (schema, dictionaries), &seeds))
            .transpose()?;
        let writers = get_writer_codes(&batch.rows, schema);
        if (batch.revisions.as_ref()).is_some_and(|x| {
            get_writer_codes(x, schema)
                .iter()
                .take(row_count)
                .ne(writers.iter())
        }) {
            return Err("an update changes the writer_column".into());
        }
        for rows in batch.revisions.iter_mut().chain([&mut batch.rows]) {
            clear_dropped_columns(rows, schema);
        }
        Ok(batch)
    }
}

pub fn list_writer_codes(rows: &EncodedRows, schema: &TableSchema) -> BTreeSet<u32> {
    BTreeSet::from_iter(
        get_writer_codes(rows, schema)
            .iter()
            .map(|code| code.as_u32()),
    )
}

/// Returns the writer column of `rows`, which is empty if `schema` has none.
fn get_writer_codes<'a>(rows: &'a EncodedRows, schema: &TableSchema) -> IntSlice<'a> {
    let find_vector = |(index, _)| Layout::new(schema).get_column(index)?.list_vectors().pop();
    let vector = schema.find_writer_column().and_then(find_vector);
    vector.map_or(IntSlice::U8(&[]), |x| rows.get_vector(x))
}

/// Counts valid rows of a mutable `table` by their writer, and by their day if it has a retention.
pub fn count_rows_by_writer<'a>(
    table: &Table,
    dictionaries: &Dictionaries,
    batches: impl IntoIterator<Item = &'a EncodedRows>,
) -> Result<BTreeMap<Identity, DayCounts>, String> {
    let schema = &table.definition.schema;
    let day_vectors = (table.head.retention.as_ref()).and(Layout::new(schema).find_day_vectors());
    let mut counts = BTreeMap::<u32, DayCounts>::new();
    for rows in batches {
        for (row, code) in get_writer_codes(rows, schema).iter().enumerate() {
            let day = day_vectors.map_or(UNDATED_DAY, |(x, _)| {
                rows.get_vector(x).get_padded(row).as_i32()
            });
            *counts
                .entry(code.as_u32())
                .or_default()
                .entry(day)
                .or_default() += 1;
        }
    }
    let decode_writer = |(code, days)| match dictionaries
        .get(&schema.find_writer_column()?.0)?
        .get_value(code)?
    {
        Value::Text(text) => Some((text.parse().ok()?, days)),
        _ => None,
    };
    let counts: Option<_> = counts.into_iter().map(decode_writer).collect();
    counts.ok_or("a value of the writer_column is no identity".into())
}
