//! Mutable tables. A deletion appends a copy of the row, its *retraction*, which queries subtract. An
//! update also appends the new version, its *revision*. No stored unit changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Identity};
use tallyhouse_schema::DayRange;

use crate::{ChunkHeader, DayCounts, LaneId, Privilege, SessionId, Unit, build_session_id};

/// The limit on the writers whose rows one chunk retracts.
pub const MAX_RETRACTED_WRITERS: usize = 1_024;
/// A lane of a mutable table has at most `2^ROW_INDEX_BITS` rows.
pub const ROW_INDEX_BITS: u32 = 44;
/// The key of [`DayCounts`] for all rows of a table without a retention, whose days are not public.
pub const UNDATED_DAY: i32 = 0;

/// The permanent id of one version of a row: its lane, and its index there. It is below 2^63.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowId(pub u64);

/// The commitment by which a replica that lacks a segment checks a copy of one of its rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRoot {
    /// The root of a Merkle tree over the salted rows.
    pub digest: Digest,
    pub row_count: u32,
    /// The index of the retraction lane for these rows.
    pub cohort: u16,
    /// The union of the [`Unit::days`] of the segment.
    pub days: DayRange,
}

/// What a chunk of a mutable table adds to its [`ChunkHeader`].
///
/// # Soundness
///
/// A replica signs retractions only if each is an exact copy of an unexpired row of the lane's cohort, which
/// the batch's signer may delete, and which no earlier row of the lane retracts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkMutations {
    /// The [`RowRoot::digest`] of each segment that the chunk extends.
    pub row_roots: Vec<Digest>,
    /// The rows of a chunk of a retraction lane, by their writer.
    pub retracted_counts: BTreeMap<Identity, DayCounts>,
    pub revisions: Option<Revisions>,
}

/// The rows that a chunk of a retraction lane appends to the revision lane.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    /// The revision lane's row count before the chunk.
    pub first_row: u64,
    pub counts: BTreeMap<Identity, DayCounts>,
    pub units: Vec<Unit>,
    pub row_roots: Vec<Digest>,
}

pub fn sum_writer_counts(counts: &BTreeMap<Identity, DayCounts>) -> u64 {
    (counts.values().flat_map(DayCounts::values)).fold(0, |sum, x| sum.saturating_add(*x))
}

impl RowId {
    pub fn new(lane: LaneId, row_index: u64) -> Self {
        let (kind, index) = lane.to_numbers();
        Self((u64::from(kind) << u16::BITS | u64::from(index)) << ROW_INDEX_BITS | row_index)
    }
}

impl LaneId {
    pub fn is_retraction(self) -> bool {
        matches!(self, Self::Retraction(_))
    }

    /// Returns the lane whose chunks extend this one.
    pub fn get_ordering_lane(self) -> Self {
        match self {
            Self::Revision(cohort) => Self::Retraction(cohort),
            Self::Stream(_)
            | Self::Late
            | Self::Bulk(_)
            | Self::Generation(_)
            | Self::Retraction(_) => self,
        }
    }
}

impl SessionId {
    /// Returns the id of a session in the retraction lane of `cohort`.
    pub fn for_mutations(
        cohort: u16,
        is_update: bool,
        expires_at_ms: u64,
        mut nonce: [u8; 16],
    ) -> Self {
        nonce[3] = is_update.into();
        build_session_id(LaneId::Retraction(cohort), expires_at_ms, nonce)
    }

    /// Returns what the session's batches need in a mutable table.
    pub fn get_privilege(self) -> Privilege {
        match self.nonce {
            [kind, ..] if kind != LaneId::Retraction(0).to_numbers().0 => Privilege::Insert,
            [_, _, _, 0, ..] => Privilege::Delete,
            _ => Privilege::Update,
        }
    }

    /// Returns the id that a mutable table stores with the session's rows. A load's sessions share it.
    pub fn get_load_id(self) -> u64 {
        u64::from_be_bytes(self.nonce.last_chunk().copied().unwrap_or_default())
    }
}

impl ChunkHeader {
    pub fn get_revisions(&self) -> Option<&Revisions> {
        self.mutations.as_ref()?.revisions.as_ref()
    }

    /// Returns the chunk's units, followed by those of its revisions.
    pub fn iter_all_units(&self) -> impl Iterator<Item = &Unit> {
        (self.units.iter()).chain(self.get_revisions().into_iter().flat_map(|x| &x.units))
    }
}
