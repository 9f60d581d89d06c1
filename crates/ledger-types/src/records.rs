//! The records that blocks contain, and the checks that need only the membership.

mod append;
mod membership_change;
mod node_signed;
mod noise;
mod repair;
mod transaction;
mod version;
mod view_selection;
mod voucher;
mod work;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Identity, Signed, codec};

pub use append::{
    BATCH_EXPIRY_MARGIN_MS, BatchInfo, BatchPreconditions, ChunkHeader, MAX_CHUNK_BATCHES,
    MAX_CHUNK_SEGMENTS, MAX_SESSION_LIFETIME_MS, Unit, ViewAttestation, ViewBackfill,
};
pub use membership_change::{
    ClusterApplication, KeyClaim, KeyOwner, MembershipAction, MembershipChange, NewNode,
    ParameterName, check_address,
};
pub use node_signed::{Certificate, NodeSigned};
pub use noise::NoiseCommitment;
pub use repair::{Complaint, HolderAttestation, LossReport, MAX_VOTE_LIFETIME_BLOCKS};
pub use transaction::{
    AggregateTerms, Grant, GrantUpdate, Grantee, MAX_OPERATIONS, MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_LIFETIME_MS, OUTCOME_RETENTION_MS, Operation, Privilege, ReservationRequest,
    StatementOrder, Transaction, TransactionId,
};
pub use version::VersionReport;
pub use view_selection::{
    MAX_AUTOMATIC_PLAN_BYTES, MAX_AUTOMATIC_VIEWS, MAX_FORMAT_4_AUTOMATIC_VIEWS, ViewSelection,
};
pub use voucher::{EscrowId, Voucher};
pub use work::{MAX_BLOCK_WORK, MAX_TRANSACTION_VALUES};

use crate::{
    GenerationChange, Genesis, LaneId, MAX_BLOCK_BYTES, Membership, Rejection, Rewrite, TableId,
    rejection::check_limit,
};

const OPERATION_CHARGE_BYTES: usize = 2_048;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Transaction(Signed<Transaction>),
    Append(Certificate<ChunkHeader>),
    Complaint(NodeSigned<Complaint>),
    HolderAttestation(NodeSigned<HolderAttestation>),
    LossReport(NodeSigned<LossReport>),
    ViewBackfill(Certificate<ViewBackfill>),
    /// Pays a voucher out of its escrow. Anyone may submit it.
    Settlement(Signed<Voucher>),
    VersionReport(
        #[serde(serialize_with = "codec::Extension::<2>::serialize_variant")]
        NodeSigned<VersionReport>,
    ),
    GenerationChange(
        #[serde(serialize_with = "codec::Extension::<4>::serialize_variant")]
        Certificate<GenerationChange>,
    ),
    ViewSelection(
        #[serde(serialize_with = "codec::Extension::<4>::serialize_variant")]
        Certificate<ViewSelection>,
    ),
    /// A coordinator's statement that it has stored the noise secret of a table.
    NoiseAttestation(
        #[serde(serialize_with = "codec::Extension::<4>::serialize_variant")]
        NodeSigned<NoiseCommitment>,
    ),
    Rewrite(
        #[serde(serialize_with = "codec::Extension::<6>::serialize_variant")] Certificate<Rewrite>,
    ),
}

/// The party that a record is charged to in a mempool's fairness accounting.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecordSource {
    User(Identity),
    Lane(TableId, LaneId),
    Node(tallyhouse_primitives::NodeId),
    Generations(TableId),
}

impl Record {
    /// Returns a digest of the whole record, signatures included.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/record/v1", self)
    }

    /// Returns what the record counts toward [`MAX_BLOCK_BYTES`]: its encoded size, plus a charge
    /// per operation, since an operation of a few bytes can update an entry for every cluster.
    pub fn compute_charged_bytes(&self) -> usize {
        let operation_count = match self {
            Self::Transaction(signed) => signed.message.operations.len(),
            _ => 0,
        };
        codec::encode(self).len() + operation_count * OPERATION_CHARGE_BYTES
    }

    pub fn get_source(&self) -> RecordSource {
        match self {
            Self::Transaction(signed) => RecordSource::User(signed.signer),
            Self::Settlement(signed) => RecordSource::User(signed.signer),
            Self::Append(Certificate { message, .. }) => {
                RecordSource::Lane(message.table, message.lane)
            }
            Self::ViewBackfill(Certificate { message, .. }) => {
                RecordSource::Lane(message.table, message.unit.lane)
            }
            Self::GenerationChange(Certificate { message, .. }) => {
                RecordSource::Generations(message.table)
            }
            Self::ViewSelection(Certificate { message, .. }) => {
                RecordSource::Generations(message.table)
            }
            Self::Rewrite(Certificate { message, .. }) => {
                RecordSource::Lane(message.table, LaneId::Rewritten)
            }
            Self::Complaint(NodeSigned { node, .. })
            | Self::HolderAttestation(NodeSigned { node, .. })
            | Self::LossReport(NodeSigned { node, .. })
            | Self::NoiseAttestation(NodeSigned { node, .. })
            | Self::VersionReport(NodeSigned { node, .. }) => RecordSource::Node(*node),
        }
    }

    /// Checks the size and every signature. The result depends only on the arguments, so it
    /// can be cached by [`Record::compute_digest`] and [`Membership::version`].
    pub fn check(&self, genesis: &Genesis, membership: &Membership) -> Result<(), Rejection> {
        let byte_count = codec::encode(self).len();
        check_limit("record bytes", byte_count, MAX_BLOCK_BYTES)?;
        match self {
            Self::Transaction(signed) => {
                check_limit(
                    "the number of operations",
                    signed.message.operations.len(),
                    MAX_OPERATIONS,
                )?;
                check_limit("transaction bytes", byte_count, MAX_TRANSACTION_BYTES)?;
                Ok(signed.verify_signature(genesis.network_id())?)
            }
            Self::Settlement(signed) => Ok(signed.verify_signature(genesis.network_id())?),
            Self::Append(certificate) => certificate.verify(genesis, membership),
            Self::ViewBackfill(certificate) => certificate.verify(genesis, membership),
            Self::GenerationChange(certificate) => certificate.verify(genesis, membership),
            Self::ViewSelection(certificate) => certificate.verify(genesis, membership),
            Self::Rewrite(certificate) => certificate.verify(genesis, membership),
            Self::Complaint(signed) => signed.verify(genesis, membership),
            Self::HolderAttestation(signed) => signed.verify(genesis, membership),
            Self::LossReport(signed) => signed.verify(genesis, membership),
            Self::NoiseAttestation(signed) => signed.verify(genesis, membership),
            Self::VersionReport(signed) => signed.verify(genesis, membership),
        }
    }
}
