//! The replicated state machine, headers, certificates and state proofs.
//!
//! Everything here is deterministic and free of I/O, clocks and consensus code.
//!
//! - Validators build blocks with [`State::propose_block`], and check others' with
//!   [`Block::check_records`] and [`State::apply_block`]. Followers need only the latter.
//! - Nodes read a [`State`] through [`StateReader`], and prove reads with [`State::prove`] and
//!   [`State::prove_manifest`].
//! - Clients check a [`CertifiedHeader`], and then run the same [`StateReader`] methods on a
//!   [`StateProof`] with [`StateProof::verify`].

mod chain;
mod execute;
mod genesis;
mod ids;
mod inheritance;
mod placement;
mod proofs;
mod records;
mod rejection;
mod serving;
mod state;
#[cfg(feature = "testing")]
pub mod testing;

pub use chain::*;
pub use execute::Proposal;
pub use genesis::*;
pub use ids::*;
pub use inheritance::*;
pub use proofs::*;
pub use records::*;
pub use rejection::Rejection;
pub use state::{
    State,
    access::Access,
    accounts::{Account, Contribution, Escrow, Purchases, Revenue, Totals},
    dictionary_quota::DictionaryQuota,
    lanes::{Lane, SESSION_RETENTION_MS, SegmentHolders, Session, Vote},
    reader::{Outcome, StateReader},
    runs::Reservation,
    snapshot::{Snapshot, SnapshotError},
    tables::{
        DictionaryHead, MAX_DICTIONARY_VALUES, Table, TableDefinition, TableHead, TableUsage, View,
    },
};
pub use tallyhouse_curve::CompressedPoint;

/// The newest format that this release reads and executes. A network starts in the format of its
/// genesis file, and each header names the format of its block.
pub const FORMAT_VERSION: u16 = 2;
