//! The lanes and sessions to which a load sends each segment of its input.

use std::{sync::Arc, time::Duration};

use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{
    LaneId, MAX_TRANSACTION_LIFETIME_MS, Operation, ProvenState, ReservationRequest, SessionId,
    StateQuery, StateReader, Table, TableHead, TableName,
};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_rpc::messages::ingest::build_session_id;
use tallyhouse_schema::{DayRange, RowBatch, TableSchema, Value};
use tokio::time::Instant;

use crate::{Load, LoadOptions, LoadRecords, LoadReport, encoder::TableEncoder};

const SESSION_LIFETIME_MS: u64 = 86_400_000;
const DAY_SAMPLE_STRIDE: usize = 61;

/// Consecutive rows of one segment of the input, which go to one lane.
pub(crate) struct LoadPart {
    pub lane: LaneId,
    pub session: SessionId,
    /// The last part of a segment takes all of its remaining rows instead.
    pub row_count: u32,
}

pub(crate) enum SegmentPlacement {
    Parts(Vec<LoadPart>),
    /// An earlier load has saved `row_count` rows, and the ledger no longer has its sessions. `state` is a
    /// height and a head that have those rows.
    Finished {
        row_count: u32,
        state: Box<(u64, TableHead)>,
    },
}

#[derive(Clone)]
pub(crate) struct LoadPlacer {
    pub encoder: Arc<TableEncoder>,
    pub id: Digest,
    /// Set if the table is mutable.
    load_id: Option<u64>,
    is_resumable: bool,
}

/// The days of some rows of one segment, in the time column or else the first other date.
#[derive(Default)]
pub(crate) struct DaySample(Vec<i32>);

/// Returns the [id](SessionId::get_load_id) that a mutable table stores with the rows of this key's load `id`.
pub(crate) fn derive_load_id(connection: &Connection, id: Digest) -> u64 {
    let digest = Digest::hash_value("tallyhouse/load-id/v4", &(connection.key().to_seed(), id));
    u64::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
}

/// Formats a load's id as `DELETE` and `UPDATE` take it.
pub(crate) fn format_load_id(load_id: u64) -> String {
    format!("{load_id:016x}")
}

impl DaySample {
    pub fn add_rows(&mut self, schema: &TableSchema, rows: &RowBatch) {
        let mut columns =
            (schema.find_time_column().into_iter()).chain(schema.iter_bounded_columns());
        let Some((index, column)) = columns.next() else {
            return;
        };
        for value in rows.columns[usize::from(index)]
            .iter()
            .step_by(DAY_SAMPLE_STRIDE)
        {
            if let Value::Integer(ticks) = value {
                self.0.extend(column.data_type.convert_to_day(*ticks));
            }
        }
    }

    /// Returns the range of evenly spread days that have the sample's quartiles, so that late rows
    /// do not widen it.
    pub fn estimate_range(mut self) -> DayRange {
        self.0.sort_unstable();
        let quartiles = [1, 3].map(|quarter| self.0.get(quarter * self.0.len() / 4));
        let [Some(&lower), Some(&upper)] = quartiles else {
            return DayRange::EMPTY;
        };
        let margin = upper.abs_diff(lower) / 2;
        DayRange {
            first: lower.saturating_sub_unsigned(margin),
            last: upper.saturating_add_unsigned(margin),
        }
    }
}

impl LoadPlacer {
    pub fn new(encoder: Arc<TableEncoder>, id: Option<Digest>) -> Self {
        let (is_resumable, id) = (id.is_some(), id.unwrap_or_else(|| Digest(rand::random())));
        Self {
            load_id: (encoder.table.definition.is_mutable)
                .then(|| derive_load_id(&encoder.client, id)),
            encoder,
            id,
            is_resumable,
        }
    }

    /// Returns the parts of the input's segment with the index `segment`: those of an earlier load
    /// with the same id, or else newly reserved ones. `days` becomes public.
    pub async fn place_segment(
        self,
        segment: u64,
        row_count: u32,
        days: DayRange,
    ) -> Result<SegmentPlacement, ClientError> {
        let (client, deadline) = (&self.encoder.client, Instant::now() + self.encoder.timeout);
        let id = SessionId {
            expires_at_ms: self.compute_expiry_ms(MAX_TRANSACTION_LIFETIME_MS),
            nonce: self.derive_nonce(segment),
        };
        let height = self.encoder.get_snapshot().header().height;
        if self.is_resumable
            && let Some(parts) =
                retry_until(deadline, || self.read_parts(segment, id, height)).await?
        {
            return match parts {
                SegmentPlacement::Finished {
                    row_count: saved_count,
                    ..
                } if saved_count != row_count => Err(ClientError::invalid(format!(
                    "segment {segment} of the load has {row_count} rows, but an earlier load with the same id saved {saved_count}"
                ))),
                _ => Ok(parts),
            };
        }
        let request = ReservationRequest {
            table: self.encoder.table.id,
            id,
            row_count,
            days,
        };
        let operations = vec![Operation::ReserveRows(request)];
        let height = client
            .execute_transaction(operations, deadline)
            .await?
            .height;
        let parts = retry_until(deadline, || self.read_parts(segment, id, height)).await?;
        parts.ok_or_else(|| ClientError::invalid("the table was dropped during the load"))
    }

    async fn read_parts(
        &self,
        segment: u64,
        id: SessionId,
        min_height: u64,
    ) -> Result<Option<SegmentPlacement>, ClientError> {
        let client = &self.encoder.client;
        let (table, writer) = (self.encoder.table.id, client.identity());
        let build_session =
            |lane| build_session_id(lane, self.compute_expiry_ms(SESSION_LIFETIME_MS), id.nonce);
        let old_lanes = self.list_format_1_lanes(segment);
        let mut queries = vec![
            StateQuery::Reservation { table, writer, id },
            StateQuery::TableHead(table),
        ];
        queries.extend(old_lanes.iter().map(|lane| StateQuery::Session {
            table,
            writer,
            session: build_session(*lane),
        }));
        let find_finished = |state: &ProvenState<'_>| {
            let finished = state.find_finished_load(table, writer, id)?;
            Some((finished.row_count, state.get_table_head(table)?.clone()))
        };
        let find_parts = |state: &ProvenState<'_>| {
            let reserved = state.get_reservation(table, writer, id).map(|x| x.parts);
            let is_used = |lane: &&LaneId| {
                state
                    .get_session(table, writer, build_session(**lane))
                    .is_some()
            };
            reserved.or_else(|| Some(vec![(*old_lanes.iter().find(is_used)?, 0)]))
        };
        let header = client.choose_recent_header(false, min_height);
        let read = client
            .read_state(header, queries, |x| (find_finished(x), find_parts(x)))
            .await?;
        let (height, (finished, parts)) = (read.header().height, read.value);
        if let Some((row_count, head)) = finished {
            return Ok(Some(SegmentPlacement::Finished {
                row_count,
                state: (height, head).into(),
            }));
        }
        Ok(parts.map(|mut parts| {
            parts.dedup_by_key(|(lane, _)| *lane);
            SegmentPlacement::Parts(Vec::from_iter(parts.into_iter().map(
                |(lane, row_count)| LoadPart {
                    lane,
                    session: build_session(lane),
                    row_count,
                },
            )))
        }))
    }

    fn compute_expiry_ms(&self, lifetime_ms: u64) -> u64 {
        match self.is_resumable {
            true => SessionId::NEVER_EXPIRES,
            false => self.encoder.client.clock().now_ms() + lifetime_ms,
        }
    }

    /// The key hides the id, which would let others test a guess about the input.
    pub fn derive_nonce(&self, segment: u64) -> [u8; 16] {
        let seed = self.encoder.client.key().to_seed();
        let digest = Digest::hash_value("tallyhouse/load-session/v1", &(seed, self.id, segment));
        let mut nonce: [u8; 16] = std::array::from_fn(|index| digest.0[index]);
        if let Some(id) = self.load_id {
            nonce[8..].copy_from_slice(&id.to_be_bytes());
        }
        nonce
    }

    /// Returns the [id](SessionId::get_load_id) of all sessions of the load, if the table is mutable.
    pub fn get_load_id(&self) -> Option<u64> {
        self.load_id
    }

    /// Returns the lanes in which a load of format 1, which had no reservations, may have saved
    /// rows of `segment`.
    fn list_format_1_lanes(&self, segment: u64) -> Vec<LaneId> {
        let (genesis, seed) = (
            self.encoder.client.genesis(),
            self.encoder.client.key().to_seed(),
        );
        if !genesis.may_have_unreserved_loads() || !self.is_resumable {
            return Vec::new();
        }
        let group_size = u64::from(genesis.parameters().run_length);
        let group_count = u64::from(genesis.parameters().bulk_lane_count) / group_size;
        let Digest([low, high, ..]) =
            Digest::hash_value("tallyhouse/load-lane/v1", &(seed, self.id));
        let position = (segment / group_size).wrapping_add(u16::from_le_bytes([low, high]).into());
        let group = position.checked_rem(group_count.saturating_sub(1));
        let index = group.map_or(0, |group| (group + 1) * group_size + segment % group_size);
        let short_input_index = (segment == 0).then_some(0);
        let lanes = [index]
            .into_iter()
            .chain(short_input_index)
            .map(|x| LaneId::Bulk(x as u16));
        Vec::from_iter(lanes.map(|lane| {
            if genesis.has_lane(lane) {
                lane
            } else {
                LaneId::Late
            }
        }))
    }
}

/// The loads that this key has started into one table.
pub struct LoadHistory(Arc<TableEncoder>);

impl LoadHistory {
    pub async fn open(
        connection: &Arc<Connection>,
        table: &TableName,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        TableEncoder::open(connection, table, timeout)
            .await
            .map(Self)
    }

    pub fn connection(&self) -> &Connection {
        &self.0.client
    }

    /// The table as it was when the history was opened.
    pub fn table(&self) -> &Table {
        &self.0.table
    }

    /// Returns the key's records, which include those of every load that had returned before.
    pub fn open_records(&self) -> LoadRecords {
        self.0.open_load_records()
    }

    /// Returns the report of the load `id`, of which earlier runs have saved all `row_count` rows.
    pub fn report_skipped_load(&self, id: Digest, row_count: u64) -> LoadReport {
        let (snapshot, placer) = (
            self.0.get_snapshot(),
            LoadPlacer::new(self.0.clone(), Some(id)),
        );
        LoadReport {
            row_count,
            skipped_row_count: row_count,
            load_id: placer.get_load_id().map(format_load_id),
            state: Some((snapshot.header().height, snapshot.table.head.clone())),
            ..LoadReport::default()
        }
    }

    async fn read_placement(
        &self,
        id: Digest,
        segment: u64,
    ) -> Result<Option<SegmentPlacement>, ClientError> {
        let placer = LoadPlacer::new(self.0.clone(), Some(id));
        let id = SessionId {
            expires_at_ms: SessionId::NEVER_EXPIRES,
            nonce: placer.derive_nonce(segment),
        };
        let (height, deadline) = (
            self.0.get_snapshot().header().height,
            Instant::now() + self.0.timeout,
        );
        retry_until(deadline, || placer.read_parts(segment, id, height)).await
    }

    /// Returns whether the load with `id` may have sent its row with the index `row`.
    pub async fn has_reserved_row(&self, id: Digest, row: u64) -> Result<bool, ClientError> {
        let segment_rows = self
            .0
            .client
            .genesis()
            .geometry()
            .row_capacity(Level::Segment) as u64;
        let row_count = match self.read_placement(id, row / segment_rows).await? {
            None => return Ok(false),
            Some(SegmentPlacement::Finished { row_count, .. }) => row_count,
            Some(SegmentPlacement::Parts(parts)) => parts.iter().map(|x| x.row_count).sum(),
        };
        // A load of format 1 has no count.
        Ok(row_count == 0 || row % segment_rows < u64::from(row_count))
    }

    /// Returns whether a load with `id` has reserved or confirmed a row, with or without a record.
    pub async fn has_started(&self, id: Digest) -> Result<bool, ClientError> {
        let (encoder, client) = (&self.0, &self.0.client);
        if !encoder.schema().has_primary_key() {
            return Ok(self.read_placement(id, 0).await?.is_some());
        }
        let (table, writer) = (encoder.table.id, client.identity());
        let id = SessionId::for_keyed_load(derive_load_id(client, id));
        let read = || {
            let header = client.choose_recent_header(false, encoder.get_snapshot().header().height);
            let queries = vec![StateQuery::Reservation { table, writer, id }];
            client.read_state(header, queries, |x| x.find_finished_load(table, writer, id))
        };
        let read = retry_until(Instant::now() + encoder.timeout, read).await?;
        Ok(read.value.is_some())
    }

    /// As [`Load::start`], for rows of the schema with the index `schema_version`.
    pub fn start_load(
        &self,
        schema_version: usize,
        options: LoadOptions,
    ) -> Result<Load, ClientError> {
        let encoder = self.0.select_schema_version(schema_version)?;
        Ok(Load::from_encoder(encoder, options))
    }
}
