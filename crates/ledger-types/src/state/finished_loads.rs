//! What the state keeps of a finished resumable load, so that it is neither repeated nor replayed.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, codec::Extension};
use tallyhouse_schema::CohortId;

use crate::{RowId, SessionId};

/// Each writer's fingerprints in a table are divided into this many entries.
const PAGE_COUNT: u16 = 1_024;

/// Identifies one segment of a load's input: its reservation, and its session in any lane.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoadFingerprint([u8; 12]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedLoad {
    pub fingerprint: LoadFingerprint,
    #[serde(with = "Extension::<5>")]
    pub origin: RowOrigin,
    pub row_count: u32,
    /// No row is later. It is `i32::MAX` if the load started before the table had a retention.
    pub last_day: i32,
}

/// What tells the rows of a load that have since expired or been deleted from those that it never saved.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowOrigin {
    /// Rows were saved before format 5.
    #[default]
    Unknown,
    Cohorts {
        /// The first and the last cohort of the saved rows.
        first: CohortId,
        last: CohortId,
        /// The rows before this day expired when they were saved, so none of them was deleted or updated.
        first_live_day: i32,
    },
    /// The fields of a [`LoadProgress`], which would take more memory as a struct.
    Keyed {
        row_count: u64,
        cohort: CohortId,
        next_retraction_id: RowId,
    },
}

/// How far a run of a load into a table with a primary key has come. The ledger keeps the union of all runs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoadProgress {
    /// The run has saved, or found equal, this many first rows of its input.
    pub row_count: u64,
    /// The current cohort at the run's start. The rows that were live in it have not expired on arrival.
    pub cohort: CohortId,
    /// All retractions had lower ids when the run last found an equal row or replaced one. 0 if it has not.
    pub next_retraction_id: RowId,
}

/// When the ledger next checks whether all rows of a reservation are saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompletionCheck {
    pub reserved_at_ms: u64,
    pub due_at_ms: u64,
    /// Whether the table had a retention at `reserved_at_ms`.
    pub has_retention: bool,
    /// The result of the last check.
    pub is_complete: bool,
}

impl LoadFingerprint {
    pub fn new(id: SessionId) -> Self {
        let [_, _, _, lane_independent @ ..] = id.nonce;
        let digest = Digest::hash_value("tallyhouse/load-fingerprint/v4", &lane_independent);
        Self(digest.0.first_chunk().copied().unwrap_or_default())
    }

    pub fn get_page_index(self) -> u16 {
        let [low, high, ..] = self.0;
        u16::from_le_bytes([low, high]) % PAGE_COUNT
    }
}

impl LoadProgress {
    /// Returns the progress of both runs. The `cohort` is that of the greater `row_count`.
    pub fn union(self, other: Self) -> Self {
        let (row_count, cohort) =
            (self.row_count, self.cohort).max((other.row_count, other.cohort));
        Self {
            row_count,
            cohort,
            next_retraction_id: self.next_retraction_id.max(other.next_retraction_id),
        }
    }
}

impl From<LoadProgress> for RowOrigin {
    fn from(progress: LoadProgress) -> Self {
        Self::Keyed {
            row_count: progress.row_count,
            cohort: progress.cohort,
            next_retraction_id: progress.next_retraction_id,
        }
    }
}

impl RowOrigin {
    /// Returns the default, unless `self` is [`Self::Keyed`].
    pub fn get_progress(self) -> LoadProgress {
        match self {
            Self::Keyed {
                row_count,
                cohort,
                next_retraction_id,
            } => LoadProgress {
                row_count,
                cohort,
                next_retraction_id,
            },
            Self::Unknown | Self::Cohorts { .. } => LoadProgress::default(),
        }
    }

    /// Returns the origin of the rows of both `self` and `other`.
    pub fn union(self, other: Self) -> Self {
        match (self, other) {
            (
                Self::Cohorts {
                    first,
                    last,
                    first_live_day,
                },
                Self::Cohorts {
                    first: other_first,
                    last: other_last,
                    first_live_day: other_day,
                },
            ) => Self::Cohorts {
                first: first.min(other_first),
                last: last.max(other_last),
                first_live_day: first_live_day.min(other_day),
            },
            _ => Self::Unknown,
        }
    }
}

impl SessionId {
    /// Returns the id under which the state has the [`RowOrigin::Keyed`] of `load_id`.
    pub fn for_keyed_load(load_id: u64) -> Self {
        Self {
            expires_at_ms: Self::NEVER_EXPIRES,
            nonce: u128::from(load_id).to_be_bytes(),
        }
    }
}
