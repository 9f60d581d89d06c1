//! The records that add rows and view attestations to a table.

use crate::CompressedPoint;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Geometry, Identity, Level, Signable, codec::Extension};
use tallyhouse_schema::{ColumnDays, DayRange, UnitInfo, VectorIndex};

use crate::{
    ChunkMutations, DayCounts, FeedLink, LaneId, Rejection, SessionId, TableId, UnitId, UpsertInfo,
    ViewId, list_changed_units, rejection::check_limit,
};

pub const MAX_CHUNK_BATCHES: usize = 1_024;
/// A chunk has at most as many rows as this many segments.
pub const MAX_CHUNK_SEGMENTS: usize = 64;
/// The limit on how far a session's `expires_at_ms` may be ahead of the chain's time.
pub const MAX_SESSION_LIFETIME_MS: u64 = 7 * 86_400_000;

/// A sequencer omits a batch this long before its expiry, which would void the whole chunk.
pub const BATCH_EXPIRY_MARGIN_MS: u64 = 500;

/// What replicas sign about a chunk: consecutive batches of one lane.
///
/// # Soundness
///
/// The ledger sees no rows. A replica signs only after it has checked each writer's signature and
/// [`State::check_batch`](crate::State::check_batch), computed `units` and `day_counts` from the rows itself, and
/// durably stored every row of the segments that the chunk touches.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    pub table: TableId,
    pub lane: LaneId,
    /// Set exactly if the table is mutable.
    #[serde(with = "Extension::<4>")]
    pub mutations: Option<Box<ChunkMutations>>,
    pub epoch: u64,
    /// The digest of the lane's previous chunk, or zero for the first.
    pub parent: Digest,
    /// The lane's row count before this chunk.
    pub first_row: u64,
    /// The last height at which a block can save the chunk.
    pub expires_at_height: u64,
    /// A salted digest of the chunk's secret content. Opaque to the ledger.
    pub payload_digest: Digest,
    /// One for each batch if the table has a retention, and otherwise none.
    #[serde(with = "Extension::<4>")]
    pub day_counts: Vec<DayCounts>,
    /// In row order.
    pub batches: Vec<BatchInfo>,
    /// Exactly the units that [`list_changed_units`] returns for the chunk's rows.
    pub units: Vec<Unit>,
}

/// The public description of a writer's batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchInfo {
    pub writer: Identity,
    pub session: SessionId,
    /// Set exactly if the batch may add rows to a table with a primary key.
    #[serde(with = "Extension::<4>")]
    pub upsert: Option<UpsertInfo>,
    /// Contiguous within the session, from 0.
    pub sequence: u64,
    /// A salted digest of the rows.
    pub content_digest: Digest,
    #[serde(with = "Extension::<6>")]
    pub preconditions: BatchPreconditions,
    /// The [`Contribution::fence_count`](crate::Contribution::fence_count) up to which the batch is valid.
    #[serde(with = "Extension::<5>")]
    pub fence_count: u64,
    #[serde(with = "Extension::<4>")]
    pub feed: Option<FeedLink>,
    /// At least 1.
    pub row_count: u32,
}

/// What the state must satisfy when it saves a batch. See `journal/batch-preconditions.md`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchPreconditions {
    /// The batch has no value of a column that is dropped in this version. It is void after a later drop.
    pub schema_version: u16,
    /// No block with this or a later timestamp saves the batch.
    pub expires_at_ms: Option<u64>,
}

impl BatchPreconditions {
    pub fn is_expired(self, timestamp_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|time| time <= timestamp_ms)
    }
}

/// An aligned range of a lane's rows with its commitments.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unit {
    pub id: UnitId,
    /// The position of a full segment in the order in which views are merged. The ledger assigns it
    /// once, and only if the table has a merged view.
    #[serde(with = "Extension::<4>")]
    pub number: Option<u32>,
    pub row_count: u32,
    /// Coarse bounds of the non-NULL values of the other dates and timestamps. A unit with rows
    /// from format 1 may have none.
    #[serde(with = "Extension::<2>")]
    pub column_days: ColumnDays,
    /// The bounds of the non-NULL values of the time column, or [`DayRange::EMPTY`].
    pub days: DayRange,
    /// A salted digest of the object that holders store for the unit. Opaque to the ledger.
    pub content: Digest,
    /// One for each vector that the table had when the unit was written. The ledger does not
    /// decompress them.
    pub commitments: Vec<CompressedPoint>,
    /// Sorted by view id. Only full units have any.
    pub views: Vec<ViewAttestation>,
}

/// The commitment to a materialized view's rows for one unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewAttestation {
    pub view: ViewId,
    /// The Merkle root over the view's pages. Opaque to the ledger.
    pub root: Digest,
    /// 0 if the view would be larger than the unit, and is not stored.
    pub page_count: u32,
}

/// Adds view attestations to a saved full unit. Signed by holders or replicas of its segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewBackfill {
    pub table: TableId,
    pub unit: UnitId,
    /// Sorted by view id. An attestation never replaces an earlier one of the same view.
    pub views: Vec<ViewAttestation>,
}

impl Signable for ChunkHeader {
    const NAMESPACE: &'static str = "tallyhouse/chunk/v1";
}

impl Signable for ViewBackfill {
    /// Not that of format 1, whose certificates would bring back the roots of its covers.
    const NAMESPACE: &'static str = "tallyhouse/view-backfill/v2";
}

impl Unit {
    pub fn info(&self) -> UnitInfo {
        UnitInfo {
            level: self.id.level,
            row_count: self.row_count,
            days: self.days,
        }
    }

    /// A vector that was added after the unit's rows is zero in all of them, and has no blinder.
    pub fn get_commitment(&self, vector: VectorIndex) -> CompressedPoint {
        let stored = self.commitments.get(usize::from(vector));
        stored.copied().unwrap_or(CompressedPoint::IDENTITY)
    }

    pub fn find_attestation(&self, view: ViewId) -> Option<ViewAttestation> {
        self.views.iter().copied().find(|x| x.view == view)
    }

    /// Checks that `views` can be attested for this unit.
    pub fn check_views(
        &self,
        geometry: Geometry,
        views: &[ViewAttestation],
    ) -> Result<(), Rejection> {
        let is_full = self.row_count as usize == geometry.row_capacity(self.id.level);
        if views.is_empty() || is_full && views.is_sorted_by(|left, right| left.view < right.view) {
            return Ok(());
        }
        Err(Rejection::InvalidInput(format!(
            "unit {:?} of {} rows has view attestations, expected a full unit and ascending view ids",
            self.id, self.row_count
        )))
    }
}

impl ChunkHeader {
    /// Returns the digest that the next chunk names as its parent.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/chunk-id/v1", self)
    }

    /// Returns the rows that the chunk appends to its own lane.
    pub fn count_rows(&self) -> u64 {
        self.batches
            .iter()
            .map(|batch| u64::from(batch.count_lane_rows()))
            .sum()
    }

    /// Checks the limits, and that `units` has the shape that the row range implies.
    pub fn check_shape(&self, geometry: Geometry, vector_count: usize) -> Result<(), Rejection> {
        let reject = |reason: String| Err(Rejection::InvalidInput(reason));
        check_limit(
            "the chunk's batch count",
            self.batches.len(),
            MAX_CHUNK_BATCHES,
        )?;
        if self.batches.is_empty() || self.batches.iter().any(|batch| batch.row_count == 0) {
            return reject(
                "the chunk or one of its batches has 0 rows, expected at least 1".into(),
            );
        }
        let rows = (self.lane, self.first_row, self.count_rows());
        Self::check_units(geometry, vector_count, rows, &self.units)
    }

    /// Checks that `units` are those of `row_count` new rows of `lane`, from `first_row` on.
    pub fn check_units(
        geometry: Geometry,
        vector_count: usize,
        (lane, first_row, row_count): (LaneId, u64, u64),
        units: &[Unit],
    ) -> Result<(), Rejection> {
        let reject = |reason: String| Err(Rejection::InvalidInput(reason));
        let max_row_count = MAX_CHUNK_SEGMENTS * geometry.row_capacity(Level::Segment);
        check_limit("the chunk's row count", row_count, max_row_count)?;
        check_limit("the chunk's first_row", first_row, 1u64 << 62)?;
        let end_row = first_row + row_count;
        let expected = Vec::from_iter(list_changed_units(geometry, lane, first_row, end_row));
        let actual = units
            .iter()
            .map(|unit| (unit.id, u64::from(unit.row_count)));
        if !actual.eq(expected.iter().copied()) {
            return reject(format!(
                "the chunk's units differ from the expected {expected:?}"
            ));
        }
        for unit in units {
            if unit.commitments.len() != vector_count {
                let actual = unit.commitments.len();
                return reject(format!(
                    "unit {:?} has {actual} commitments, expected {vector_count}",
                    unit.id
                ));
            }
            if unit.days.is_empty() && unit.days != DayRange::EMPTY
                || !unit.column_days.is_canonical()
            {
                return reject(format!(
                    "unit {:?} has reversed day bounds: {:?}, {:?}",
                    unit.id, unit.days, unit.column_days
                ));
            }
            if unit.number.is_some() || unit.column_days.get_cohorts() != (0..=0) {
                return reject(format!(
                    "unit {:?} has a number or a cohort, expected none",
                    unit.id
                ));
            }
            unit.check_views(geometry, &unit.views)?;
        }
        Ok(())
    }
}
