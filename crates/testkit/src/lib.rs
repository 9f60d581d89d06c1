//! Differential testing of SQL against PostgreSQL.

mod conformance;
mod differential;
mod joins;
mod oracle;
pub mod random;
mod reference;
mod system;

pub use conformance::{
    create_case_tables, list_buyer_cases, list_conformance_cases, run_conformance_cases,
};
pub use differential::{Report, compare_outputs, read_seeds, run_differential_test};
pub use joins::JoinWorkload;
pub use oracle::Postgres;
pub use reference::ReferenceDatabase;
pub use system::{Failure, SqlSystem, User};
