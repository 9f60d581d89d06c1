//! Errors and warnings in the form that the protocol sends.

use pgwire::error::{ErrorInfo, PgWireError};
use tallyhouse_client::ClientError;

use crate::connection::CHANGED_COLUMNS_ERROR;

pub(crate) const PROTOCOL_VIOLATION: &str = "08P01";

fn build_error_info(severity: &str, sqlstate: &str, message: &str) -> ErrorInfo {
    ErrorInfo::new(
        severity.to_owned(),
        sqlstate.to_owned(),
        message.replace('\0', "\\0"),
    )
}

pub(crate) fn build_error(sqlstate: &'static str, message: impl std::fmt::Display) -> ClientError {
    ClientError::invalid(message).with_sqlstate(sqlstate)
}

pub(crate) fn build_warning(sqlstate: &str, message: &str) -> ErrorInfo {
    build_error_info("WARNING", sqlstate, message)
}

pub(crate) fn convert_error(error: impl Into<ClientError>) -> PgWireError {
    let error = error.into();
    let mut info = build_error_info("ERROR", error.sqlstate, &error.message);
    // Drivers prepare a cached statement again if its error names this routine of PostgreSQL.
    info.routine =
        (error.message == CHANGED_COLUMNS_ERROR).then(|| "RevalidateCachedQuery".to_owned());
    PgWireError::UserError(Box::new(info))
}

pub(crate) fn report_cancellation() -> ClientError {
    ClientError::invalid("canceling statement due to user request").with_sqlstate("57014")
}
