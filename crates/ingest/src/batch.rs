//! The checks of a writer's batch that need no lane history.

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{
    BatchInfo, CompressedPoint, LaneId, MAX_BLOCK_BYTES, MAX_CHUNK_BATCHES, Privilege, Rejection,
    Retention, SessionId, StateReader, Table, TableId, list_changed_units,
};
use tallyhouse_primitives::{Geometry, I256, Identity};
use tallyhouse_rpc::{
    Chain, RpcError,
    messages::ingest::{Batch, build_session_id},
};
use tallyhouse_schema::{
    Dictionaries, EncodedRows, Encoding, Layout, MAX_BATCH_ROWS, TableSchema, Value,
};
use tallyhouse_storage::{
    BatchRows, MAX_BATCH_BYTES, Mutation, RowLabel, clear_dropped_columns, get_max_packed_rows,
    unpack_new_rows,
};

/// The memory that a buffered batch takes besides its rows.
const BATCH_OVERHEAD_BYTES: usize = 1 << 10;
/// Upper bounds on parts of an encoded certificate.
const CERTIFICATE_BYTES: usize = 32 << 10;
const BATCH_INFO_BYTES: usize = 336;
const DAY_COUNT_BYTES: usize = 6;

pub(crate) fn count_buffered_bytes(batch: &Batch) -> usize {
    batch.rows.len() + BATCH_OVERHEAD_BYTES
}

/// Refuses a new session of a file load that has reserved no lane, in a table with a retention. Such a
/// table forgets its loads in the end, so the batch may be a replay.
/// The sessions of a feed are never deleted.
fn check_reservation(
    state: &State,
    table: TableId,
    lane: LaneId,
    info: &BatchInfo,
) -> Result<(), RpcError> {
    let needs_reservation = state.get_retention(table).is_some()
        && info.session.expires_at_ms == SessionId::NEVER_EXPIRES
        && info.feed.is_none()
        && state
            .get_session(table, info.writer, info.session)
            .is_none();
    let has_session =
        |id: SessionId| build_session_id(lane, id.expires_at_ms, id.nonce) == info.session;
    if needs_reservation
        && !state
            .list_reservation_ids(table, info.writer, lane)
            .any(has_session)
    {
        // The reservation may be in a block that this node has yet to receive.
        return Err(RpcError::unavailable(format!(
            "the load has no reservation of lane {lane}"
        )));
    }
    Ok(())
}

/// The room that is left in one chunk or request.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ChunkCapacity {
    batch_count: usize,
    /// In rows of `MAX_BATCH_ROWS`. A row counts more if its batch may have fewer.
    row_weight: usize,
    geometry: Geometry,
    initial_vector_count: usize,
    byte_count: usize,
    /// Set if the batches form one chunk.
    header: Option<HeaderSize>,
}

/// An upper bound on the encoded header of a chunk, which one block must hold. Its units have the table's
/// current vectors, however few the batches have.
#[derive(Debug, Clone, Copy)]
struct HeaderSize {
    lane: LaneId,
    first_row: u64,
    row_count: u64,
    unit_bytes: usize,
    /// Those of the signatures and the batches.
    other_bytes: usize,
}

impl HeaderSize {
    /// Returns `None` if the header would exceed a block.
    fn add_batch(mut self, geometry: Geometry, batch: &BatchInfo) -> Option<Self> {
        self.row_count += u64::from(batch.row_count);
        self.other_bytes += BATCH_INFO_BYTES + batch.row_count as usize * DAY_COUNT_BYTES;
        let end_row = self.first_row.saturating_add(self.row_count);
        let unit_count = list_changed_units(geometry, self.lane, self.first_row, end_row).count();
        // The revisions have as many units again.
        let unit_count = unit_count << u32::from(self.lane.is_retraction());
        (self.other_bytes + unit_count * self.unit_bytes <= MAX_BLOCK_BYTES).then_some(self)
    }
}

/// What [`verify_batch`] reads of a table, besides what [`State::check_batch`] does and what never
/// invalidates a batch: the owner, and whether there is a retention.
pub(crate) type BatchRules = Option<(Identity, bool)>;

pub(crate) fn get_batch_rules(state: &State, table: TableId) -> BatchRules {
    let table = state.get_table(table)?;
    Some((table.definition.get_owner(), table.head.retention.is_some()))
}

impl ChunkCapacity {
    pub fn new(state: &State, table: TableId) -> Result<Self, Rejection> {
        let definition = state
            .get_table(table)
            .ok_or(Rejection::UnknownTable(table))?
            .definition;
        Ok(Self {
            batch_count: MAX_CHUNK_BATCHES,
            row_weight: MAX_BATCH_ROWS,
            geometry: state.genesis().geometry(),
            initial_vector_count: Layout::new(&definition.schema).initial_vector_count(),
            byte_count: MAX_BATCH_BYTES,
            header: None,
        })
    }

    /// Returns the capacity of a chunk that starts at `first_row` of `lane`.
    pub fn for_chunk(
        state: &State,
        table: TableId,
        lane: LaneId,
        first_row: u64,
    ) -> Result<Self, Rejection> {
        let definition = state
            .get_table(table)
            .ok_or(Rejection::UnknownTable(table))?
            .definition;
        let header = HeaderSize {
            lane,
            first_row,
            row_count: 0,
            unit_bytes: Layout::new(&definition.schema).vector_count()
                * size_of::<CompressedPoint>(),
            other_bytes: CERTIFICATE_BYTES,
        };
        Ok(Self {
            header: Some(header),
            ..Self::new(state, table)?
        })
    }

    /// Fails if the header of a chunk with only `batch` would exceed a block.
    pub fn check_header_size(self, batch: &BatchInfo) -> Result<(), RpcError> {
        match self
            .header
            .is_none_or(|x| x.add_batch(self.geometry, batch).is_some())
        {
            true => Ok(()),
            false => Err(RpcError::invalid(format!(
                "the batch's {} rows exceed a block with the columns that were added after its writer started; write fewer rows at once",
                batch.row_count
            ))),
        }
    }

    fn get_max_rows(&self, batch: &Batch) -> usize {
        get_max_packed_rows(self.geometry, self.initial_vector_count, &batch.rows)
    }

    /// Subtracts `batch` and returns true if it fits.
    pub fn try_add(&mut self, batch: &Batch) -> bool {
        let weight = batch.info.row_count as usize * (MAX_BATCH_ROWS / self.get_max_rows(batch));
        let subtract = || {
            Some(Self {
                batch_count: self.batch_count.checked_sub(1)?,
                row_weight: self.row_weight.checked_sub(weight)?,
                byte_count: self.byte_count.checked_sub(batch.rows.len())?,
                header: match self.header {
                    Some(header) => Some(header.add_batch(self.geometry, &batch.info)?),
                    None => None,
                },
                ..*self
            })
        };
        subtract().map(|remaining| *self = remaining).is_some()
    }

    /// Fails unless `batches` fit in one chunk.
    pub fn check_batches(self, batches: &[Batch]) -> Result<(), RpcError> {
        let mut remaining = self;
        if !batches.is_empty() && batches.iter().all(|batch| remaining.try_add(batch)) {
            return Ok(());
        }
        Err(RpcError::invalid(format!(
            "the request has {} batches, expected 1 to {} with at most {} rows and {} bytes in total",
            batches.len(),
            self.batch_count,
            batches
                .iter()
                .map(|x| self.get_max_rows(x))
                .min()
                .unwrap_or(0),
            self.byte_count
        )))
    }
}

/// Checks the grant, quotas, signature and every value of `batch`, and returns its rows.
/// The caller has applied [`ChunkCapacity::check_batches`].
pub(crate) fn verify_batch(
    chain: &Chain,
    state: &State,
    table: TableId,
    lane: LaneId,
    batch: &Batch,
) -> Result<BatchRows, RpcError> {
    let info = &batch.info;
    if info.session != build_session_id(lane, info.session.expires_at_ms, info.session.nonce) {
        return Err(RpcError::invalid(format!(
            "the batch's session does not belong to lane {lane}"
        )));
    }
    if info.row_count == 0 {
        return Err(RpcError::invalid(
            "the batch has 0 rows, expected at least 1",
        ));
    }
    state.check_batch(table, info)?;
    batch
        .verify_signature(state.genesis().network_id(), table)
        .map_err(RpcError::invalid)?;
    check_reservation(state, table, lane, info)?;
    let found = state.get_table(table).zip(state.get_dictionaries(table));
    let (table, dictionaries) = found.ok_or(Rejection::UnknownTable(table))?;
    let rows = match lane {
        LaneId::Stream(_) | LaneId::Late | LaneId::Bulk(_) => {
            verify_new_rows(&table, dictionaries, batch)
        }
        LaneId::Retraction(index) => {
            verify_mutation(chain, state, (&table, dictionaries), index, batch)
        }
        LaneId::Generation(_)
        | LaneId::Revision(_)
        | LaneId::Rewritten
        | LaneId::RewrittenRetractions => {
            return Err(Rejection::UnknownLane(lane).into());
        }
    };
    let check_days = |batch: BatchRows| {
        if table.head.retention.is_some() {
            let rows = batch.revisions.as_ref().unwrap_or(&batch.rows);
            let days =
                rows.compute_day_range(&Layout::new(&table.definition.schema), 0..rows.row_count);
            Retention::check_new_day(days.last, state.header().timestamp_ms)?;
        }
        Ok(batch)
    };
    let batch = (rows.and_then(check_days)).map_err(|reason| {
        RpcError::invalid(format!("batch {} is invalid: {reason}", info.sequence))
    })?;
    // The writer of a saved batch may still resend it, and no replica signs it again.
    let is_saved = || {
        let session = state.get_session(table.id, info.writer, info.session);
        session.is_some_and(|x| x.next_sequence > info.sequence)
    };
    if !(state.can_retract_days(table.id, &batch.first_days)
        && (state.can_retract_segments(&batch.segments) || is_saved()))
    {
        return Err(Rejection::RowRetracted.into());
    }
    Ok(batch)
}

fn verify_new_rows(
    table: &Table,
    dictionaries: &Dictionaries,
    batch: &Batch,
) -> Result<BatchRows, String> {
    let (schema, info) = (&table.definition.schema, &batch.info);
    let rows = unpack_new_rows(&batch.rows, (info, batch.salt), (schema, dictionaries), &[])?;
    let mut rows = check_writer(rows, info.writer, schema, dictionaries)?;
    clear_dropped_columns(&mut rows, schema);
    let label = RowLabel {
        load_id: info.session.get_load_id(),
        source: None,
        id: None,
    };
    Ok(BatchRows {
        labels: vec![label; rows.row_count * usize::from(table.definition.is_mutable)],
        rows,
        revisions: None,
        first_days: Default::default(),
        segments: Default::default(),
    })
}

/// Checks everything but that no row is retracted twice.
fn verify_mutation(
    chain: &Chain,
    state: &State,
    (table, dictionaries): (&Table, &Dictionaries),
    lane_index: u16,
    batch: &Batch,
) -> Result<BatchRows, String> {
    let (info, geometry) = (&batch.info, state.genesis().geometry());
    let mutation = Mutation::unpack(geometry, &batch.rows)?;
    let privilege = info.session.get_privilege();
    if info.upsert.is_some() != (privilege == Privilege::Insert) {
        return Err("it must be an upsert exactly if its session is for INSERT".into());
    }
    if mutation.revisions.is_some() == (privilege == Privilege::Delete) {
        return Err("it must have revisions exactly if its session is for UPDATE or INSERT".into());
    }
    chain
        .verify_header(&mutation.certified)
        .map_err(|x| x.to_string())?;
    let mut batch = mutation.verify_rows(
        geometry,
        (table, dictionaries),
        lane_index,
        (info, batch.salt),
    )?;
    if let Some(rows) = batch.revisions.take_if(|_| info.upsert.is_some()) {
        batch.revisions = Some(check_writer(
            rows,
            info.writer,
            &table.definition.schema,
            dictionaries,
        )?);
    }
    if info.writer != table.definition.get_owner() {
        batch.rows = check_writer(
            batch.rows,
            info.writer,
            &table.definition.schema,
            dictionaries,
        )?;
    }
    Ok(batch)
}

/// Returns `rows` if the table has no writer column, or all of them name `writer` in it.
fn check_writer(
    rows: EncodedRows,
    writer: Identity,
    schema: &TableSchema,
    dictionaries: &Dictionaries,
) -> Result<EncodedRows, String> {
    let Some((index, column)) = schema.find_writer_column() else {
        return Ok(rows);
    };
    let value = Value::Text(writer.to_string());
    let code = dictionaries.get(&index).and_then(|x| x.get_code(&value));
    let layout = Layout::new(schema);
    match (
        &layout.columns()[usize::from(index)].encoding,
        code.map(I256::from),
    ) {
        (Encoding::Code(vector), Some(code))
            if rows.get_vector(*vector).iter().all(|x| x == code) =>
        {
            Ok(rows)
        }
        _ => Err(format!(
            "column {:?} has another value than its writer {writer}",
            column.name
        )),
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::IntVector;
    use tallyhouse_schema::{Column, DataType, Role};

    use super::*;

    #[test]
    fn rows_that_name_another_writer_or_none_are_refused() {
        let column = Column {
            holds_writer: true,
            ..Column::new(
                "firm",
                DataType::Varchar { max_length: None },
                Role::Dimension,
            )
        };
        let schema = TableSchema::new(vec![column]).unwrap();
        let [first, second, unregistered] = [1, 2, 3].map(|byte| Identity([byte; 32]));
        let values = [first, second].map(|identity| Value::Text(identity.to_string()));
        let dictionaries = Dictionaries::from_iter([(0, Vec::from(values).into())]);
        for (writer, codes, is_valid) in [
            (first, [1, 1], true),
            (second, [2, 2], true),
            (first, [1, 2], false),
            (first, [0, 1], false),
            (unregistered, [0, 0], false),
        ] {
            let rows = EncodedRows {
                row_count: 2,
                vectors: vec![IntVector::U8(codes.into())],
                long_texts: Default::default(),
            };
            let result = check_writer(rows, writer, &schema, &dictionaries);
            assert_eq!(result.is_ok(), is_valid, "{codes:?}");
        }
    }
}
