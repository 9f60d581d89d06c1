//! The verifying client.

mod error;
mod high_water;
mod session;
mod tables;

pub use error::{ClientError, ErrorKind};
pub use high_water::Advance;
pub use session::{Session, StateRead, retry_until};
pub use tables::TableSnapshot;
pub use tallyhouse_rpc::messages::state::HeaderChoice;

mod profile;

pub use profile::{Profile, ProfileFile};
