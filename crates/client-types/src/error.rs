//! The error of every client operation.

use std::fmt::Display;

use tallyhouse_ledger_types::{CertificateError, ProofError, Rejection};

use crate::ErrorCause;

pub const UNKNOWN_TABLE_SQLSTATE: &str = "42P01";
pub const CANCELLED_SQLSTATE: &str = "57014";
/// The client has seen two chains, and refuses all reads and writes.
pub const CHAIN_CONFLICT_SQLSTATE: &str = "XX002";
pub const DUPLICATE_TABLE_SQLSTATE: &str = "42P07";
/// A queue of one node is full.
pub const NODE_OVERLOADED_SQLSTATE: &str = "53300";
/// The network lacks the capacity for a query, which is not retried.
pub const NETWORK_OVERLOADED_SQLSTATE: &str = "53000";
/// `object_not_in_prerequisite_state`. Drivers repeat no statement after it.
pub const CHANGED_COLUMNS_SQLSTATE: &str = "55000";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ErrorKind {
    /// No node answered in time, or the signed state is too old.
    Unavailable,
    /// Bad usage, SQL or input, or unsupported SQL.
    Invalid,
    /// A grant or a balance does not allow the request.
    Denied,
    /// A response or a saved answer failed verification.
    Verification,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ClientError {
    pub kind: ErrorKind,
    pub cause: Option<ErrorCause>,
    /// The PostgreSQL error code.
    pub sqlstate: &'static str,
    pub message: String,
    /// Whether a failed write has rows that may still be saved.
    pub has_unconfirmed_rows: bool,
}

impl ErrorKind {
    pub fn to_exit_code(self) -> u8 {
        match self {
            Self::Invalid => 2,
            Self::Denied => 3,
            Self::Unavailable => 4,
            Self::Verification => 5,
        }
    }
}

impl ClientError {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        let sqlstate = match kind {
            ErrorKind::Invalid => "22023",
            ErrorKind::Denied => "42501",
            ErrorKind::Unavailable => "57P03",
            ErrorKind::Verification => "XX001",
        };
        Self {
            kind,
            cause: None,
            sqlstate,
            message: message.to_string(),
            has_unconfirmed_rows: false,
        }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(ErrorKind::Invalid, message)
    }

    pub fn denied(message: impl Display) -> Self {
        Self::new(ErrorKind::Denied, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    pub fn verification(message: impl Display) -> Self {
        Self::new(
            ErrorKind::Verification,
            format!("verification failed: {message}"),
        )
    }

    pub fn with_sqlstate(self, sqlstate: &'static str) -> Self {
        Self { sqlstate, ..self }
    }

    pub fn with_cause(self, cause: ErrorCause) -> Self {
        let cause = Some(cause);
        Self { cause, ..self }
    }

    pub fn is_denial_for(&self, cause: ErrorCause) -> bool {
        self.kind == ErrorKind::Denied && self.cause == Some(cause)
    }

    pub fn is_memory_refusal(&self) -> bool {
        self.kind == ErrorKind::Invalid && self.cause == Some(ErrorCause::MemoryLimit)
    }

    /// Returns whether a later attempt, or one on other nodes, can succeed.
    pub fn is_retryable(&self) -> bool {
        !matches!(self.kind, ErrorKind::Invalid | ErrorKind::Denied)
            && !matches!(self.sqlstate, CANCELLED_SQLSTATE | CHAIN_CONFLICT_SQLSTATE)
    }
}

impl From<Rejection> for ClientError {
    fn from(rejection: Rejection) -> Self {
        let sqlstate = match rejection {
            Rejection::TableExists(_) | Rejection::ViewExists(_) => Some(DUPLICATE_TABLE_SQLSTATE),
            Rejection::UnknownTable(_) | Rejection::UnknownView(_) => Some(UNKNOWN_TABLE_SQLSTATE),
            _ => None,
        };
        let error = if rejection.is_denial() {
            Self::denied(&rejection)
        } else if rejection.is_retryable() {
            Self::unavailable(&rejection)
        } else if rejection.is_void_batch() {
            Self::unavailable(&rejection).with_sqlstate(NODE_OVERLOADED_SQLSTATE)
        } else {
            Self::invalid(&rejection)
        };
        Self {
            cause: ErrorCause::from_rejection(&rejection),
            sqlstate: sqlstate.unwrap_or(error.sqlstate),
            ..error
        }
    }
}

impl From<CertificateError> for ClientError {
    fn from(error: CertificateError) -> Self {
        match error {
            CertificateError::UnsupportedVersion(_) => Self::invalid(error),
            _ => Self::verification(error),
        }
    }
}

impl From<ProofError> for ClientError {
    fn from(error: ProofError) -> Self {
        Self::verification(error)
    }
}
