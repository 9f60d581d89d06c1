//! The typed entries of the state tree and their paths.
//!
//! An entry belongs to a collection and is addressed by a group and a key. Its path is the hash of
//! the collection and group followed by the hash of the key, so a group is one subtree, which can
//! be listed with a proof of completeness or deleted in logarithmic time.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_plan::DimensionAllowance;
use tallyhouse_primitives::{ClusterId, Digest, Identity, NodeId};
use tallyhouse_schema::CohortId;

use super::{
    governance::{MembershipProposal, Rebalancing},
    load_records::{LoadPage, UnrecordedLoads},
    runs::{PendingNumbering, RunAllocator},
    tables::DictionaryUsage,
    value_reservation::{FingerprintPage, ValueReservation, ValueReservationId},
};
use crate::{
    Account, Contribution, Escrow, FinishedLoad, Generation, Grant, Grantee, Lane, LaneId,
    Liveness, Membership, Outcome, Partition, Privilege, Purchases, RecoverableTable, Rejection,
    Replication, Reservation, Revenue, RewriteDeadline, RewriteQueue, RowRoot, SegmentHolders,
    SegmentInterval, Session, SessionId, TableDefinition, TableHead, TableId, TablePlacement,
    TableUsage, Totals, TransactionId, VersionReport, View, ViewId, WriterRows,
};

pub type Path = [u8; 64];

/// A kind of entry in the state tree.
pub trait Collection {
    const NAME: &'static str;
    type Group: Serialize;
    type Key: Serialize + 'static;
    type Value: 'static;

    fn build_entry(group: Self::Group, key: Self::Key, value: Self::Value) -> Entry;
    fn match_entry(entry: &Entry) -> Option<(&Self::Key, &Self::Value)>;

    fn compute_prefix(group: &Self::Group) -> [u8; 32] {
        Digest::hash_value("tallyhouse/state-group/v1", &(Self::NAME, group)).0
    }

    fn compute_path(group: &Self::Group, key: &Self::Key) -> [u8; 64] {
        let suffix = Digest::hash_value("tallyhouse/state-key/v1", key).0;
        let mut bytes = Self::compute_prefix(group).into_iter().chain(suffix);
        std::array::from_fn(|_| bytes.next().unwrap_or(0))
    }
}

macro_rules! define_collections {
    ($($(#[$doc:meta])* $name:ident: $group:ty, $key:ty => $value:ty;)*) => {
        /// The variant index is part of the format, so new collections go last.
        #[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Entry {
            $($name($group, $key, $value),)*
        }

        impl Entry {
            pub fn compute_path(&self) -> Path {
                match self {
                    $(Self::$name(group, key, _) => $name::compute_path(group, key),)*
                }
            }
        }

        $(
            $(#[$doc])*
            pub struct $name;

            impl Collection for $name {
                const NAME: &'static str = stringify!($name);
                type Group = $group;
                type Key = $key;
                type Value = $value;

                fn build_entry(group: $group, key: $key, value: $value) -> Entry {
                    Entry::$name(group, key, value)
                }

                fn match_entry(entry: &Entry) -> Option<(&$key, &$value)> {
                    match entry {
                        Entry::$name(_, key, value) => Some((key, value)),
                        _ => None,
                    }
                }
            }
        )*
    };
}

define_collections! {
    NetworkTotals: (), () => Totals;
    Accounts: (), Identity => Account;
    Outcomes: (), TransactionId => Outcome;
    /// Grouped by namespace.
    TableNames: Identity, String => TableId;
    /// The table of each view, grouped by namespace.
    ViewNames: Identity, String => TableId;
    TableDefinitions: (), TableId => Arc<TableDefinition>;
    TableHeads: (), TableId => TableHead;
    TableUsages: (), TableId => TableUsage;
    Views: TableId, String => Arc<View>;
    Grants: TableId, (Grantee, Privilege) => Grant;
    DictionaryUsages: TableId, Grantee => DictionaryUsage;
    Lanes: TableId, LaneId => Lane;
    /// Keyed by lane and segment index.
    Holders: TableId, (LaneId, u64) => SegmentHolders;
    /// Keyed by writer and session.
    Sessions: TableId, (Identity, SessionId) => Session;
    Contributions: TableId, Identity => Contribution;
    Revenues: (), TableId => Revenue;
    /// Grouped by table and buyer.
    Escrows: (TableId, Identity), ClusterId => Escrow;
    /// From format 5 on, present for each buyer with an escrow.
    BuyerPurchases: TableId, Identity => Purchases;
    /// Absent until a holder of the AGGREGATE grant has claimed a dimension.
    Allowances: TableId, Grantee => DimensionAllowance;
    /// Each node's latest report.
    NodeVersions: (), NodeId => VersionReport;
    /// The past and the scheduled upgrades, by format version.
    Upgrades: (), u16 => Upgrade;
    RunAllocators: (), TableId => RunAllocator;
    /// Keyed by writer and id.
    Reservations: TableId, (Identity, SessionId) => Reservation;
    ReservationCounts: TableId, Grantee => u64;
    /// Absent while the table has the defaults.
    Replications: (), TableId => Replication;
    /// Grouped by namespace. From format 3 on.
    DroppedTables: Identity, TableId => ();
    /// From format 3 on.
    NodeLiveness: (), () => Liveness;
    /// From format 3 on. Expired ones remain until the table's next reservation.
    ValueReservations: (), TableId => Vec<Arc<ValueReservation>>;
    /// The dropped tables that may still have sessions without an expiry, or records to prune. From format 3 on.
    SessionCleanups: (), TableId => ();
    /// Keyed by reservation and page index, and deleted with the reservation. From format 3 on.
    ValueFingerprints: TableId, (ValueReservationId, u16) => FingerprintPage;
    /// The tables whose metadata still has its size of format 2. From format 3 on.
    MetadataRecounts: (), TableId => ();
    /// Sorted by id, and absent if there are none. From format 4 on.
    Generations: (TableId, ViewId), SegmentInterval => Box<Generation>;
    /// The tables whose segments the next blocks number. From format 4 on.
    PendingNumberings: (), TableId => PendingNumbering;
    /// Grouped by signer and keyed by scope. From format 4 on.
    StatementFences: Identity, Digest => StatementFence;
    /// From format 4 on.
    Memberships: (), () => Arc<Membership>;
    /// Of the tables that were created in format 4 or later.
    TablePlacements: (), TableId => TablePlacement;
    /// Of the tables with a retention. From format 4 on, as are the next two.
    CohortWriters: TableId, (CohortId, Identity) => WriterRows;
    /// The tables in which the next blocks look for expired rows.
    PendingExpiries: (), TableId => ();
    /// Keyed by writer and page index, and sorted by last day.
    FinishedLoads: TableId, (Identity, u16) => Vec<FinishedLoad>;
    /// The runs that have indexes of their own, in ascending order. From format 4 on.
    IndexRuns: (), TableId => Vec<SegmentInterval>;
    /// Keyed by id. Expired ones remain until the next proposal. From format 4 on, as are the next three.
    Proposals: (), Digest => Arc<MembershipProposal>;
    /// The digests of the node, validator and operator keys that have been replaced.
    ReplacedKeys: (), Digest => ();
    /// Absent while no assignment has to move.
    Rebalancings: (), () => Arc<Rebalancing>;
    /// The departing coordinators of a table with a noise key, and those that have since attested its
    /// secret. Deleted once `f + 2` active clusters have, and from format 5 on no member is departing.
    NoiseHandovers: (), TableId => BTreeSet<NodeId>;
    /// Of the segments of mutable tables, keyed by lane and segment index. From format 4 on.
    RowRoots: TableId, (LaneId, u64) => RowRoot;
    /// Grouped by owner. From format 4 on.
    RecoverableTables: Identity, TableId => RecoverableTable;
    /// The namespace of each deleted table whose records remain. From format 5 on.
    DeletedTables: (), TableId => Identity;
    /// The tables with a running or requested pass of rewrites. From format 6 on, as are the next two.
    RewriteQueues: (), TableId => RewriteQueue;
    /// Its deletion requests the pass.
    RewriteDeadlines: (), TableId => RewriteDeadline;
    /// The [`RewriteOutput::partition`](crate::RewriteOutput::partition) of each rewritten segment.
    SegmentPartitions: TableId, (LaneId, u64) => Partition;
    /// Keyed by writer and page index. From format 6 on, as is the next.
    LoadPages: TableId, (Identity, u16) => Arc<LoadPage>;
    UnrecordedWriters: TableId, Identity => UnrecordedLoads;
    /// The latest ones, the oldest first. From format 6 on.
    Checkpoints: (), () => Vec<crate::Checkpoint>;
}

/// The latest [`StatementOrder`](crate::StatementOrder) that has executed in a scope.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementFence {
    pub observed_height: u64,
    /// The time by which all earlier transactions have expired.
    pub expires_at_ms: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    pub first_height: u64,
    /// The height at which the format starts even if some nodes do not support it.
    pub deadline_height: Option<u64>,
}

impl Entry {
    pub fn compute_digest(&self) -> Digest {
        let hash = |entry: &Self| Digest::hash_value("tallyhouse/state-entry/v1", entry);
        match self {
            Self::Outcomes((), id, outcome) if outcome.has_unsigned_text => {
                let mut outcome = outcome.clone();
                outcome.result = outcome.result.map_err(Rejection::remove_text);
                hash(&Self::Outcomes((), *id, outcome))
            }
            _ => hash(self),
        }
    }

    /// Returns the chain time at which the state deletes this entry, if it ever does by itself.
    /// A reservation with a completion check may be kept then.
    pub fn get_deletion_time_ms(&self) -> Option<u64> {
        let (expires_at_ms, retention_ms) = match self {
            Self::Outcomes(_, _, outcome) => (outcome.expires_at_ms, crate::OUTCOME_RETENTION_MS),
            Self::Reservations(
                ..,
                Reservation {
                    completion_check: Some(check),
                    ..
                },
            ) => (check.due_at_ms, 0),
            Self::Sessions(_, (_, session), _) | Self::Reservations(_, (_, session), _) => {
                (session.expires_at_ms, crate::SESSION_RETENTION_MS)
            }
            Self::StatementFences(_, _, fence) => (fence.expires_at_ms, 0),
            Self::RecoverableTables(_, _, table) => (table.deletion_time_ms, 0),
            Self::RewriteDeadlines(_, _, deadline) => (deadline.due_at_ms, 0),
            _ => return None,
        };
        expires_at_ms.checked_add(retention_ms)
    }
}

pub fn hash_leaf(path: &Path, entry_digest: &Digest) -> Digest {
    Digest::hash_value("tallyhouse/state-leaf/v1", &(path.as_slice(), entry_digest))
}

pub fn hash_branch(bit: u16, children: [&Digest; 2]) -> Digest {
    Digest::hash_value("tallyhouse/state-branch/v1", &(bit, children))
}

/// Returns bit number `bit` of `path`, most significant first, or `None` past its end.
pub fn get_bit(path: &[u8], bit: u16) -> Option<usize> {
    let byte = path.get(usize::from(bit / 8))?;
    Some(usize::from(byte >> (7 - bit % 8) & 1))
}
