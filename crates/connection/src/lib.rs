//! One key's connection to a network: verified state reads, transactions, and the high-water marks
//! in its state directory.

mod conflicts;
mod connection;
mod high_water;
mod holds;
mod profile;
mod state_cell;
mod tables;

pub use connection::{
    CALL_TIMEOUT, Connection, DEFAULT_TIMEOUT, READ_HEDGE_DELAY, StateRead,
    membership::Coordinators, membership_changes::MembershipState, retry_until,
    statement::StatementScope, transaction::HeaderMinimum,
};
pub use high_water::{Advance, HighWaterMarks};
pub use holds::{Hold, HoldStrength};
pub use profile::{Profile, ProfileFile, ReaderProfile};
pub use state_cell::StateCell;
pub use tables::DictionaryChoice;
