//! The calls, one file per service.

pub mod chain;
pub mod sync;
