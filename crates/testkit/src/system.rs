//! The interface of a system under test.

use std::fmt;

use tallyhouse_sql::{QueryOutput, SqlError};

/// Who runs a statement. Both resolve unqualified names in the owner's namespace.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum User {
    Owner,
    /// Has only what is granted to `PUBLIC`.
    Buyer,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Failure {
    pub sqlstate: String,
    pub message: String,
}

pub trait SqlSystem {
    /// Runs one statement. Later statements see its effects. One without rows returns no columns.
    fn run_statement(&mut self, user: User, sql: &str) -> Result<QueryOutput, Failure>;
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self {
            sqlstate: error.state.to_code().into(),
            message: error.message,
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.sqlstate, self.message)
    }
}

impl std::error::Error for Failure {}
