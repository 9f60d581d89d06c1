//! The causes of errors that nodes report and clients act on.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::Rejection;

/// A reason for an error that callers treat differently from others of its kind. The variant index
/// is part of the encoding, so new variants go last and wait for a new format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorCause {
    /// The table was dropped, so its name may now have another id.
    UnknownTable,
    /// The request needs more memory than the node ever gives one.
    MemoryLimit,
    /// The result has more cells than the grant's `max_cells`.
    CellLimit,
    /// The plan's use of a dimension is allowed, but not claimed yet. A coordinator proves and caches
    /// the answer first if it may, so that a query that fails needs no claim.
    ClaimRequired,
    CreditWindowFull,
    InsufficientEscrow,
    QueryBudgetExhausted,
    /// A batch deletes or updates a row that another one already has, or follows an outdated key version.
    RowRetracted,
}

impl ErrorCause {
    pub fn from_rejection(rejection: &Rejection) -> Option<Self> {
        match rejection {
            Rejection::UnknownTable(_) => Some(Self::UnknownTable),
            Rejection::RowRetracted | Rejection::KeyVersionChanged(_) => Some(Self::RowRetracted),
            Rejection::CreditWindowFull { .. } => Some(Self::CreditWindowFull),
            Rejection::InsufficientEscrow { .. } => Some(Self::InsufficientEscrow),
            Rejection::QueryBudgetExhausted(_) => Some(Self::QueryBudgetExhausted),
            Rejection::InvalidSignature(_)
            | Rejection::BatchFenced
            | Rejection::BatchExpired
            | Rejection::BatchOutdated
            | Rejection::LoadConflict
            | Rejection::UnknownNode(_)
            | Rejection::UnknownCluster(_)
            | Rejection::DuplicateCluster(_)
            | Rejection::TooFewSignatures { .. }
            | Rejection::LimitExceeded { .. }
            | Rejection::InvalidInput(_)
            | Rejection::NoEffect
            | Rejection::Expired { .. }
            | Rejection::ExpiredAtHeight { .. }
            | Rejection::TableExists(_)
            | Rejection::UnknownView(_)
            | Rejection::ViewExists(_)
            | Rejection::NotOwner { .. }
            | Rejection::NotTreasury { .. }
            | Rejection::MissingGrant { .. }
            | Rejection::InsufficientBalance { .. }
            | Rejection::EscrowLocked(_)
            | Rejection::UnknownLane(_)
            | Rejection::WrongEpoch { .. }
            | Rejection::ParentNotSaved { .. }
            | Rejection::WrongParent { .. }
            | Rejection::WrongSequence { .. }
            | Rejection::WrongLane { .. }
            | Rejection::NotAssigned { .. }
            | Rejection::UnknownSegment(_)
            | Rejection::PolicyViolation(_)
            | Rejection::UnsupportedFormat { .. }
            | Rejection::GrantChanged(_)
            | Rejection::ValuesReserved
            | Rejection::TooManyValueReservations
            | Rejection::LoadFinished
            | Rejection::SchemaChanged
            | Rejection::WrongFeedPosition
            | Rejection::Superseded => None,
        }
    }
}
