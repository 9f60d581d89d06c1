//! The ledger's types, and the verification of its certificates and proofs.
//!
//! A client checks a [`CertifiedHeader`], and then runs [`StateReader`] methods on a [`StateProof`]
//! with [`StateProof::verify`]. All of that runs on untrusted input and must not panic.

#![allow(clippy::disallowed_types, reason = "it needs `LedgerRules`")]
// No panics: `clippy.toml` lists the functions and macros that can panic.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_macros,
        clippy::disallowed_methods,
        clippy::indexing_slicing,
        clippy::string_slice
    )
)]

mod chain;
mod generations;
mod genesis;
mod ids;
mod inheritance;
mod membership;
mod mutations;
mod placement;
mod proofs;
mod records;
mod rejection;
mod rewrites;
mod state;

pub use chain::*;
pub use generations::*;
pub use genesis::*;
pub use ids::*;
pub use inheritance::*;
pub use membership::{MemberCluster, MemberNode, MemberStatus, Membership};
pub use mutations::*;
pub use placement::{Placement, TablePlacement};
pub use proofs::{
    ProofError,
    manifest::{Manifest, ManifestProof, ManifestQuery, ManifestUnit},
    query::{MAX_STATE_QUERIES, StateQuery},
    state::{ProvenState, StateProof},
};
pub use records::*;
pub use rejection::Rejection;
pub use rewrites::*;
pub use state::{
    access::Access,
    accounts::{Account, Contribution, Escrow, Purchases, Revenue, Totals},
    checkpoints::{CHECKPOINT_INTERVAL_MS, CHECKPOINT_LIFETIME_MS, Checkpoint},
    dictionary_quota::DictionaryQuota,
    feeds::{FeedLink, FeedPosition, PositionTag, SessionTip},
    finished_loads::{CompletionCheck, FinishedLoad, LoadFingerprint, LoadProgress, RowOrigin},
    governance::{MembershipProposal, Rebalancing, RebalancingPass},
    lanes::{Lane, SESSION_RETENTION_MS, SegmentHolders, Session, Vote},
    liveness::Liveness,
    load_records::{
        LOAD_PAGE_COUNT, LoadPage, LoadRecord, LoadTag, LoadUpdate, MAX_LOAD_DETAILS_BYTES,
        MAX_LOAD_LINKS, UnrecordedLoads,
    },
    ownership::{
        DEFAULT_RECOVERY_PERIOD_MS, MAX_DROP_DELAY_MS, MAX_EVICTABLE_TABLES, Ownership,
        RecoverableTable,
    },
    quotas::{Quota, QuotaKind},
    reader::{Outcome, StateReader},
    retention::{
        Cohort, DayCounts, MAX_DAYS_AHEAD, MAX_RETENTION_DAYS, MILLISECONDS_PER_DAY, Retention,
        WriterRows, get_utc_day,
    },
    runs::Reservation,
    tables::{
        Alterations, DictionaryHead, DictionaryUsage, MAX_DICTIONARY_VALUES, Replication, Table,
        TableDefinition, TableHead, TableUsage, View,
    },
    value_reservation::{
        FingerprintPage, MAX_PAGE_FINGERPRINTS, ReservationOverlap, VALUE_RESERVATION_LIFETIME_MS,
        ValueReservation, ValueReservationId, compute_value_fingerprint,
    },
};
pub use tallyhouse_curve::CompressedPoint;
pub use tallyhouse_primitives::FORMAT_VERSION;

/// The structure of the state and of proofs, for `tallyhouse-ledger` only.
#[doc(hidden)]
pub mod internal {
    pub use crate::{
        proofs::{
            manifest_columns::{Cell, ColumnNode, ColumnProof, ShapeNode},
            state::{Neighbor, ProofNode},
        },
        rejection::check_limit,
        state::{accounts, entry, manifest, reader, runs},
    };
}
