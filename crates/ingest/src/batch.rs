//! The checks of a writer's batch that need no lane history.

use tallyhouse_ledger::{LaneId, MAX_CHUNK_BATCHES, Rejection, State, StateReader, TableId};
use tallyhouse_rpc::{
    RpcError,
    messages::ingest::{Batch, build_session_id},
};
use tallyhouse_schema::{EncodedRows, Layout};
use tallyhouse_storage::{MAX_BATCH_BYTES, get_max_batch_rows, unpack_rows};

/// The memory that a buffered batch takes besides its rows.
const BATCH_OVERHEAD_BYTES: usize = 1 << 10;

pub(crate) fn count_buffered_bytes(batch: &Batch) -> usize {
    batch.rows.len() + BATCH_OVERHEAD_BYTES
}

/// The room that is left in one chunk or request.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ChunkCapacity {
    batch_count: usize,
    row_count: usize,
    byte_count: usize,
}

impl ChunkCapacity {
    pub fn new(state: &State, table: TableId) -> Result<Self, Rejection> {
        let definition = state
            .get_table(table)
            .ok_or(Rejection::UnknownTable(table))?
            .definition;
        Ok(Self {
            batch_count: MAX_CHUNK_BATCHES,
            row_count: get_max_batch_rows(
                state.genesis().geometry(),
                &Layout::new(&definition.schema),
            ),
            byte_count: MAX_BATCH_BYTES,
        })
    }

    /// Subtracts `batch` and returns true if it fits.
    pub fn try_add(&mut self, batch: &Batch) -> bool {
        let subtract = || {
            Some(Self {
                batch_count: self.batch_count.checked_sub(1)?,
                row_count: self.row_count.checked_sub(batch.info.row_count as usize)?,
                byte_count: self.byte_count.checked_sub(batch.rows.len())?,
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
            self.row_count,
            self.byte_count
        )))
    }
}

/// Checks the grant, quotas, signature and every value of `batch`, and returns its rows.
/// The caller has applied [`ChunkCapacity::check_batches`].
pub(crate) fn verify_batch(
    state: &State,
    table: TableId,
    lane: LaneId,
    batch: &Batch,
) -> Result<EncodedRows, RpcError> {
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
    let found = state.get_table(table).zip(state.get_dictionaries(table));
    let (table, dictionaries) = found.ok_or(Rejection::UnknownTable(table))?;
    unpack_rows(
        &batch.rows,
        info.row_count as usize,
        &table.definition.schema,
        dictionaries,
    )
    .map_err(|reason| RpcError::invalid(format!("batch {} is invalid: {reason}", info.sequence)))
}
