//! The reasons for which a record has no effect or a transaction fails.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Digest, Identity, NodeId, SignatureError};

use crate::{Grantee, LaneId, Privilege, SegmentId, TableId};

/// A failed transaction's rejection is part of the signed state, so new variants go last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("invalid signature by {0}")]
    InvalidSignature(Identity),
    #[error("the membership has no node {0}")]
    UnknownNode(NodeId),
    #[error("the membership has no cluster {0}")]
    UnknownCluster(ClusterId),
    #[error("the certificate has more than one signature from cluster {0}")]
    DuplicateCluster(ClusterId),
    #[error("the certificate has {actual} signatures, expected at least {expected}")]
    TooFewSignatures { expected: u64, actual: u64 },
    #[error("{name} would be {actual}, expected at most {limit}")]
    LimitExceeded {
        name: String,
        actual: u64,
        limit: u64,
    },
    #[error("{0}")]
    InvalidInput(String),
    #[error("the record repeats an earlier one or changes nothing")]
    NoEffect,
    #[error("expires_at_ms is {expires_at_ms}, expected more than the chain's time {timestamp_ms}")]
    Expired {
        expires_at_ms: u64,
        timestamp_ms: u64,
    },
    #[error(
        "expires_at_height is {expires_at_height}, expected at least the chain's height {height}"
    )]
    ExpiredAtHeight { expires_at_height: u64, height: u64 },

    #[error("no table has id {0}; it may have been dropped")]
    UnknownTable(TableId),
    #[error("table \"{0}\" already exists")]
    TableExists(String),
    #[error("view \"{0}\" does not exist")]
    UnknownView(String),
    #[error("view \"{0}\" already exists")]
    ViewExists(String),
    #[error("the signer is {signer}, expected the table's owner {owner}")]
    NotOwner { signer: Identity, owner: Identity },
    #[error("the signer is {signer}, expected the treasury {treasury}")]
    NotTreasury {
        signer: Identity,
        treasury: Identity,
    },
    #[error("{requester} has no {privilege} grant on table \"{table}\"")]
    MissingGrant {
        requester: Identity,
        privilege: Privilege,
        table: String,
    },

    #[error("the balance is {available} credits, expected at least {required}")]
    InsufficientBalance { available: u64, required: u64 },
    #[error(
        "the open escrow with cluster {cluster} has {available} credits, expected at least {required}"
    )]
    InsufficientEscrow {
        cluster: ClusterId,
        available: u64,
        required: u64,
    },
    #[error("{unpaid_count} answers are unpaid, and the credit window is {limit}")]
    CreditWindowFull { unpaid_count: u64, limit: u64 },
    #[error("the grant's query_budget of {0} answers per cluster is exhausted")]
    QueryBudgetExhausted(u64),
    #[error(
        "no escrow for table {0} can be withdrawn; close it, and wait for the withdrawal delay"
    )]
    EscrowLocked(TableId),

    #[error("the network has no lane {0}")]
    UnknownLane(LaneId),
    #[error("the record names epoch {actual}, expected {expected}")]
    WrongEpoch { expected: u64, actual: u64 },
    #[error("the chunk starts at row {first_row}, but the lane has only {row_count} rows")]
    ParentNotSaved { first_row: u64, row_count: u64 },
    #[error("the chunk's parent is {actual}, expected the lane's head {expected}")]
    WrongParent { expected: Digest, actual: Digest },
    #[error("the batch has sequence {actual}, expected {expected}")]
    WrongSequence { expected: u64, actual: u64 },
    #[error("the batch is for lane {actual}, expected its session's lane {expected}")]
    WrongLane { expected: LaneId, actual: LaneId },
    #[error("node {node} is not assigned to segment {segment}")]
    NotAssigned { node: NodeId, segment: SegmentId },
    #[error("segment {0} has no saved rows")]
    UnknownSegment(SegmentId),

    #[error("{0}")]
    PolicyViolation(String),
    #[error("the record needs format version {required}, but the network runs version {current}")]
    UnsupportedFormat { required: u16, current: u16 },
    #[error("another statement changed the AGGREGATE grant to {0} at the same time")]
    GrantChanged(Grantee),
    #[error("concurrent writes have reserved the dictionary capacity that the new values need")]
    ValuesReserved,
    #[error("the table or the grantee has too many reservations of dictionary capacity")]
    TooManyValueReservations,
    #[error("a later statement of the same key has executed")]
    Superseded,
    #[error("another run of the same load has already saved these rows")]
    LoadFinished,
    #[error("the batch does not continue the position of its feed")]
    WrongFeedPosition,
    #[error("ALTER TABLE changed the columns while the load was starting; run it again")]
    SchemaChanged,
    #[error("another statement has deleted or updated one of the rows, or it has expired")]
    RowRetracted,
    #[error("another write of the same writer has followed key version {0}")]
    KeyVersionChanged(u64),
    #[error("the batch was signed before the latest fence of its writer")]
    BatchFenced,
    #[error("another load has recorded the same file or rows")]
    LoadConflict,
    #[error("the batch's deadline has passed")]
    BatchExpired,
    #[error("the batch was packed before the last DROP COLUMN")]
    BatchOutdated,
}

impl Rejection {
    /// Returns whether it refuses a batch that a running writer signs again.
    pub fn is_void_batch(&self) -> bool {
        matches!(
            self,
            Self::BatchFenced | Self::BatchExpired | Self::BatchOutdated
        )
    }

    /// Returns whether the same record can succeed after other pending records.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::ParentNotSaved { .. })
    }

    /// Returns the part of the rejection that the state root covers. It omits the wording.
    pub fn remove_text(mut self) -> Self {
        if let Self::LimitExceeded { name: text, .. }
        | Self::InvalidInput(text)
        | Self::PolicyViolation(text) = &mut self
        {
            text.clear();
        }
        self
    }

    /// Returns whether the cause is a missing grant or a lack of credits.
    pub fn is_denial(&self) -> bool {
        matches!(
            self,
            Self::NotOwner { .. }
                | Self::NotTreasury { .. }
                | Self::MissingGrant { .. }
                | Self::InsufficientBalance { .. }
                | Self::InsufficientEscrow { .. }
                | Self::CreditWindowFull { .. }
                | Self::QueryBudgetExhausted(_)
                | Self::PolicyViolation(_)
        )
    }
}

impl From<SignatureError> for Rejection {
    fn from(error: SignatureError) -> Self {
        Self::InvalidSignature(error.signer)
    }
}

/// Rejects an `actual` above `limit`. `name` says what is counted.
pub fn check_limit(
    name: &str,
    actual: impl TryInto<u64>,
    limit: impl TryInto<u64>,
) -> Result<(), Rejection> {
    let actual = actual.try_into().unwrap_or(u64::MAX);
    let limit = limit.try_into().unwrap_or(u64::MAX);
    if actual > limit {
        return Err(Rejection::LimitExceeded {
            name: name.to_owned(),
            actual,
            limit,
        });
    }
    Ok(())
}
