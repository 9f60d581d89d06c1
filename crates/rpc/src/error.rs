//! The error of every call.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use tallyhouse_client_types::ErrorCause;
use tallyhouse_ledger_types::Rejection;
use tallyhouse_primitives::{FIRST_SERVED_FORMAT, codec::Extension};
use tallyhouse_runtime::MemoryError;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request is malformed or exceeds a limit. Every honest node refuses it.
    Invalid,
    /// A grant or a balance does not allow the request.
    Denied,
    /// The node is unreachable, behind the chain, or did not answer before the timeout.
    Unavailable,
    /// A queue of the node is full. The caller may retry after a delay.
    Overloaded,
    /// The node failed, or sent a malformed response.
    Internal,
    /// The node does not hold the requested data. Another may.
    NotFound,
    /// The network lacks the capacity to answer a query in time. The caller should not retry.
    OverCapacity,
}

/// A failed call. A remote node's error is unauthenticated: a Byzantine node can send any. The message
/// is only for display.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct RpcError {
    #[serde(with = "Extension::<4>")]
    pub cause: Option<ErrorCause>,
    pub kind: ErrorKind,
    pub message: String,
}

impl ErrorKind {
    /// Returns the exit code of a command that fails with this kind.
    pub fn to_exit_code(self) -> u8 {
        match self {
            Self::Invalid => 2,
            Self::Denied => 3,
            Self::Unavailable
            | Self::Overloaded
            | Self::Internal
            | Self::NotFound
            | Self::OverCapacity => 4,
        }
    }
}

impl RpcError {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        let message = message.to_string();
        Self {
            cause: None,
            kind,
            message,
        }
    }

    pub fn with_cause(self, cause: ErrorCause) -> Self {
        let cause = Some(cause);
        Self { cause, ..self }
    }

    pub fn memory_limit(message: impl Display) -> Self {
        Self::invalid(message).with_cause(ErrorCause::MemoryLimit)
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

    /// Fails as unavailable while a network in `format_version` serves no user.
    ///
    /// The error has no [`ErrorCause`], since earlier releases must decode it.
    pub fn check_served_format(format_version: u16) -> Result<(), Self> {
        if format_version >= FIRST_SERVED_FORMAT {
            return Ok(());
        }
        Err(Self::unavailable(format!(
            "the network is upgrading from format {format_version}; service resumes in format {FIRST_SERVED_FORMAT}, once a quorum of its validators runs a release that supports it"
        )))
    }

    pub fn overloaded(message: impl Display) -> Self {
        Self::new(ErrorKind::Overloaded, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(ErrorKind::NotFound, message)
    }

    pub fn over_capacity(message: impl Display) -> Self {
        Self::new(ErrorKind::OverCapacity, message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(ErrorKind::Internal, message)
    }

    /// Returns whether the same request can succeed later, or on another honest node.
    pub fn is_retryable(&self) -> bool {
        !matches!(self.kind, ErrorKind::Invalid | ErrorKind::Denied)
    }
}

impl From<MemoryError> for RpcError {
    fn from(error: MemoryError) -> Self {
        match error {
            MemoryError::ExceedsLimit { .. } => Self::memory_limit(error),
            MemoryError::Exhausted { .. } => Self::overloaded(error),
        }
    }
}

impl From<Rejection> for RpcError {
    fn from(rejection: Rejection) -> Self {
        let cause = ErrorCause::from_rejection(&rejection);
        let error = if rejection.is_denial() {
            Self::denied(rejection)
        } else if rejection.is_retryable() {
            Self::unavailable(rejection)
        } else if rejection.is_void_batch() {
            // A running writer signs the batch again, and the node is not at fault.
            Self::overloaded(rejection)
        } else {
            Self::invalid(rejection)
        };
        Self { cause, ..error }
    }
}
