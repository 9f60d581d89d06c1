//! Transactions signed by users.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyhouse_plan::{AggregatePolicy, DimensionUse, ViewDefinition};
use tallyhouse_primitives::{ClusterId, Digest, Identity, Signable, Signed, codec::Extension};
use tallyhouse_schema::{ColumnChange, DayRange, TableSchema, Value};

use crate::{
    Certificate, DictionaryUsage, FeedLink, FingerprintPage, MembershipAction, NoiseCommitment,
    Replication, ReservationOverlap, SessionId, TableId, TableName,
};

pub const MAX_TRANSACTION_BYTES: usize = 512 << 10;
pub const MAX_OPERATIONS: usize = 256;
/// The limit on how far `expires_at_ms` may be ahead of the block that includes the transaction.
pub const MAX_TRANSACTION_LIFETIME_MS: u64 = 600_000;
/// How long after a transaction's expiry the state keeps its outcome.
pub const OUTCOME_RETENTION_MS: u64 = 300_000;

/// Operations that succeed or fail together. A transaction executes at most once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// A random value, so that processes that share a key need no coordination.
    pub nonce: [u8; 16],
    #[serde(with = "Extension::<4>")]
    pub order: Option<StatementOrder>,
    /// No block with this or a later timestamp includes the transaction.
    pub expires_at_ms: u64,
    pub operations: Vec<Operation>,
}

/// Keeps a transaction that its client has abandoned from executing after a later statement.
///
/// The transaction fails if one with the same signer and `scope` and a greater `observed_height` has
/// executed, whatever the result of that one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementOrder {
    /// Identifies what the statement changes. The ledger only compares it.
    pub scope: Digest,
    /// The height of a header that was final before the transaction was signed.
    pub observed_height: u64,
}

/// The digest of a transaction and its signer, under which the state keeps its outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId(pub Digest);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates a table in the signer's namespace and locks `Parameters::table_deposit`.
    CreateTable {
        name: String,
        schema: TableSchema,
    },
    /// Deletes a table with its rows, views and grants, and returns its deposit. It fails if
    /// a `drop_delay` applies. Owner only.
    DropTable {
        table: TableId,
    },
    /// Raises a table's row and metadata quotas. Owner only.
    AddDeposit {
        table: TableId,
        amount: u64,
    },
    /// Owner only.
    CreateView {
        table: TableId,
        name: String,
        definition: ViewDefinition,
    },
    /// Owner only.
    DropView {
        table: TableId,
        name: String,
    },
    /// Replaces the grantee's grant of the same privilege, if any, and resets its dimension
    /// allowance. Owner only.
    Grant {
        table: TableId,
        grantee: Grantee,
        grant: Grant,
    },
    /// Succeeds even if there is no such grant. Owner only.
    Revoke {
        table: TableId,
        grantee: Grantee,
        privilege: Privilege,
    },
    /// Appends those `values` that the dictionary of `column` lacks. Needs INSERT.
    RegisterValues {
        table: TableId,
        column: u16,
        values: Vec<Value>,
    },
    /// Treasury only.
    Issue {
        recipient: Identity,
        amount: u64,
    },
    /// Destroys credits of the treasury's own balance. Treasury only.
    Redeem {
        amount: u64,
    },
    Transfer {
        recipient: Identity,
        amount: u64,
    },
    /// Raises the signer's escrow with each of `clusters` to `balance`, and reopens it if closed.
    FundEscrows {
        table: TableId,
        clusters: Vec<ClusterId>,
        balance: u64,
    },
    /// Stops paid answers from the signer's escrows for `table`, and starts the withdrawal delay.
    CloseEscrows {
        table: TableId,
    },
    /// Returns the signer's closed escrows for `table` to its balance, after the delay.
    WithdrawEscrows {
        table: TableId,
    },
    /// Moves the signer's share of a table's revenue to its balance.
    ClaimRevenue {
        table: TableId,
    },
    /// Extends the dimension allowances of the signer's AGGREGATE grant to contain `requested`.
    ClaimDimension {
        table: TableId,
        requested: DimensionUse,
    },
    /// Assigns bulk lanes to rows of a load, unless the signer has a reservation with the same id.
    /// Needs INSERT.
    ReserveRows(#[serde(serialize_with = "Extension::<2>::serialize_variant")] ReservationRequest),
    /// As [`Self::CreateTable`], with an index on each date, timestamp and dimension.
    CreateIndexedTable {
        /// Whether each measure gets an index too.
        #[serde(with = "Extension::<4>")]
        indexes_measures: bool,
        #[serde(serialize_with = "Extension::<2>::serialize_variant")]
        name: String,
        #[serde(with = "Extension::<4>")]
        replication: Replication,
        schema: TableSchema,
    },
    /// Changes the given fields of a table's [`Replication`]. Owner only.
    SetReplication {
        #[serde(serialize_with = "Extension::<2>::serialize_variant")]
        table: TableId,
        #[serde(with = "Extension::<4>")]
        automatic_views_percent: Option<u16>,
        max_read_replicas: Option<u16>,
        replicated_segments: Option<u8>,
    },
    /// Replaces an AGGREGATE grant, unless it has changed since the owner read it. Owner only.
    UpdateGrant(#[serde(serialize_with = "Extension::<3>::serialize_variant")] GrantUpdate),
    /// Keeps other registrations from using the dictionary capacity `usage`. It replaces the signer's
    /// reservation with the same `nonce`, so an empty `usage` releases that. Needs INSERT.
    ReserveValues {
        #[serde(serialize_with = "Extension::<3>::serialize_variant")]
        table: TableId,
        nonce: [u8; 16],
        usage: DictionaryUsage,
        overlap: Option<ReservationOverlap>,
    },
    /// Identifies values of the signer's reservation `nonce`, which shrinks when any writer registers
    /// one of them. Page 0 replaces all earlier pages. Needs INSERT.
    PublishFingerprints {
        #[serde(serialize_with = "Extension::<3>::serialize_variant")]
        table: TableId,
        nonce: [u8; 16],
        page_index: u16,
        page: FingerprintPage,
    },
    /// Fails unless the signer's balance is at least `minimum`.
    RequireBalance {
        #[serde(serialize_with = "Extension::<3>::serialize_variant")]
        minimum: u64,
    },
    /// Sets the retention of later rows of the table `name`, which may be new in this
    /// transaction. Earlier rows get it only if it is longer than theirs. Owner only.
    SetRetention {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        name: TableName,
        retention_days: u16,
    },
    /// Allows the rows that the signer saved under earlier policies to expire after `retention_days`.
    ConsentToRetention {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
        retention_days: u16,
    },
    /// Gives a table its noise key, unless it has one, and adds the inputs of noise to its views.
    /// Owner only.
    SetNoiseKey {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        certificate: Certificate<NoiseCommitment>,
        nonce: [u8; 32],
    },
    /// Applies `changes` in order. Owner only.
    ChangeColumns {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
        changes: Vec<ColumnChange>,
    },
    /// Fails unless exactly `version` statements have changed the table's columns.
    RequireSchemaVersion {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
        version: u16,
    },
    /// Operators only.
    Membership(
        #[serde(serialize_with = "Extension::<4>::serialize_variant")] Box<MembershipAction>,
    ),
    /// As [`Self::CreateIndexedTable`], for a table whose rows can be deleted and updated.
    CreateMutableTable {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        name: String,
        replication: Replication,
        schema: TableSchema,
    },
    /// Releases the names of a table and its views, ends all access to it, and makes it a
    /// [`RecoverableTable`](crate::RecoverableTable). Owner only.
    SoftDropTable {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
    },
    /// Reverses [`Self::SoftDropTable`], if the names are unused. Owner only.
    UndropTable {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
    },
    /// As [`Self::DropTable`], for a recoverable table.
    PurgeTable {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
    },
    /// Sets the `drop_delay` of the table `name`, which may be new in this transaction. No drop deletes
    /// the table before the previous delay has passed. Owner only.
    SetDropDelay {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        name: TableName,
        drop_delay_ms: u64,
    },
    /// From the current owner, it replaces the offer of the table by one to `owner`. From `owner`, it
    /// accepts that offer.
    SetOwner {
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        table: TableId,
        owner: Identity,
    },
    /// Replaces the position of the signer's session [`SessionId::for_source_mark`], if that has the
    /// tag which `link` continues. Needs INSERT.
    SaveSourceMark {
        #[serde(serialize_with = "Extension::<5>::serialize_variant")]
        table: TableId,
        nonce: [u8; 16],
        link: Box<FeedLink>,
    },
    /// Voids every batch for `table` that the signer has signed and the ledger has not saved.
    FenceWrites {
        #[serde(serialize_with = "Extension::<5>::serialize_variant")]
        table: TableId,
    },
    /// Raises the signer's [`RowOrigin::Keyed`](crate::RowOrigin::Keyed) under
    /// [`SessionId::for_keyed_load`] to `progress`. Needs INSERT.
    RecordKeyedLoad {
        #[serde(serialize_with = "Extension::<5>::serialize_variant")]
        table: TableId,
        load_id: u64,
        progress: crate::LoadProgress,
    },
    /// Changes a table's name within its namespace, which must be the signer's. Owner only.
    RenameTable {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        table: TableId,
        name: String,
    },
    /// Keeps the table's current rewrite job, if it has one, from moving rows before `until_ms`, and at most for
    /// [`MAX_REWRITE_PAUSE_MS`](crate::MAX_REWRITE_PAUSE_MS) after the first such request. Needs INSERT.
    PauseRewrite {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        table: TableId,
        until_ms: u64,
    },
    /// Starts a pass of rewrites as soon as the table has no other. Owner only.
    Vacuum {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        table: TableId,
    },
    /// Drops the table's automatic views but `kept_views`, and adds one for each plan. Owner only.
    SetAutomaticViews {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        table: TableId,
        kept_views: Vec<crate::ViewId>,
        added_plans: Vec<tallyhouse_plan::QueryPlan>,
    },
    /// Begins or finishes the load of a file, or names a feed. Needs INSERT.
    RecordLoad(
        #[serde(serialize_with = "Extension::<6>::serialize_variant")] Box<crate::LoadUpdate>,
    ),
    /// Makes the state after this block a [`Checkpoint`](crate::Checkpoint). Signed by a node's key.
    StartCheckpoint(#[serde(serialize_with = "Extension::<6>::serialize_variant")] ()),
    /// Records that the backup of the signing node has the checkpoint at `height`.
    AttestCheckpoint {
        #[serde(serialize_with = "Extension::<6>::serialize_variant")]
        height: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantUpdate {
    pub table: TableId,
    pub grantee: Grantee,
    /// The digest of the terms that `terms` were derived from, or `None` for a new grant.
    pub expected_digest: Option<Digest>,
    pub terms: AggregateTerms,
    /// Whether the grantee's claims of dimensions are deleted.
    pub resets_claims: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationRequest {
    pub table: TableId,
    /// Chosen by the writer. The reservation lasts as long as a session with this id would.
    pub id: SessionId,
    /// At most one segment. Fewer rows share their segments with other loads.
    pub row_count: u32,
    /// The days of most of the rows, or an empty range. Segments with close days share holders.
    pub days: DayRange,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Grantee {
    Public,
    Key(Identity),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Privilege {
    Insert,
    Select,
    Aggregate,
    #[serde(serialize_with = "Extension::<4>::serialize_unit_variant")]
    Delete,
    #[serde(serialize_with = "Extension::<4>::serialize_unit_variant")]
    Update,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    Insert,
    Select,
    Aggregate(AggregateTerms),
    #[serde(serialize_with = "Extension::<4>::serialize_unit_variant")]
    Delete,
    #[serde(serialize_with = "Extension::<4>::serialize_unit_variant")]
    Update,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregateTerms {
    pub policy: AggregatePolicy,
    /// Credits per answer.
    pub price: u64,
    /// The limit on the answers that one buyer gets from one cluster over the table's lifetime.
    pub query_budget: Option<u64>,
}

impl Signable for Transaction {
    const NAMESPACE: &'static str = "tallyhouse/transaction/v1";
}

impl TransactionId {
    pub fn compute(signed: &Signed<Transaction>) -> Self {
        Self(Digest::hash_value(
            "tallyhouse/transaction-id/v1",
            &(signed.signer, &signed.message),
        ))
    }
}

impl AggregateTerms {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/aggregate-terms/v1", self)
    }
}

impl Grant {
    pub fn privilege(&self) -> Privilege {
        match self {
            Self::Insert => Privilege::Insert,
            Self::Select => Privilege::Select,
            Self::Aggregate(_) => Privilege::Aggregate,
            Self::Delete => Privilege::Delete,
            Self::Update => Privilege::Update,
        }
    }
}

impl Privilege {
    /// Returns whether only a mutable table has it.
    pub fn is_mutation(self) -> bool {
        matches!(self, Self::Delete | Self::Update)
    }
}

impl fmt::Display for Grantee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Public => formatter.write_str("PUBLIC"),
            Self::Key(identity) => identity.fmt(formatter),
        }
    }
}

impl fmt::Display for Privilege {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Insert => "INSERT",
            Self::Select => "SELECT",
            Self::Aggregate => "AGGREGATE",
            Self::Delete => "DELETE",
            Self::Update => "UPDATE",
        })
    }
}
