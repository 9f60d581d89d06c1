//! Loads of files, which are checked before any row is saved.

pub(crate) mod check;
pub(crate) mod file_set;
pub(crate) mod keyed;
pub(crate) mod load;
pub(crate) mod row_days;
