//! Which load a file is. See `journal/load-records.md`.

pub(crate) mod file_id;
pub(crate) mod growth;
pub(crate) mod planner;
pub(crate) mod row_digest;
pub(crate) mod unrecorded;
