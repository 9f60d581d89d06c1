//! The calls, one file per service.

pub mod chain;
