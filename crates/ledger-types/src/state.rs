//! The entries of the state, and typed reads of them.

pub mod access;
pub mod accounts;
pub mod checkpoints;
pub mod dictionary_quota;
pub mod entry;
pub mod feeds;
pub mod finished_loads;
pub mod governance;
pub mod lanes;
pub mod liveness;
pub mod load_records;
pub mod manifest;
pub mod ownership;
pub mod quotas;
pub mod reader;
pub mod retention;
pub mod runs;
pub mod tables;
pub mod value_reservation;
