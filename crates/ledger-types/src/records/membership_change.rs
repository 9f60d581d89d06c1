//! The changes of the membership that an operator, or a quorum of operators, decides.

use std::{fmt, num::NonZeroU16, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Digest, Identity, NodeId, Signable, Signed};

use crate::{Genesis, Parameters, Rejection, ValidatorPublicKey};

/// A DNS name of the greatest length, with its port.
const MAX_ADDRESS_BYTES: usize = 260;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipAction {
    /// Executes a change of the signer's own cluster.
    Apply(MembershipChange),
    /// Creates the proposal of any change unless it exists, and approves it.
    Propose(MembershipChange),
    /// Approves the proposal with this [id](MembershipChange::compute_id). The approval that
    /// completes a quorum executes it.
    Approve(Digest),
    WithdrawApproval(Digest),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    SetAddress {
        node: NodeId,
        address: String,
        /// Only for node 0. `None` keeps the current one.
        consensus_address: Option<String>,
    },
    SetDiskLimit {
        node: NodeId,
        limit_mib: Option<u64>,
    },
    RotateOperator {
        cluster: ClusterId,
        key: Signed<KeyClaim>,
    },
    RotateNode {
        node: NodeId,
        key: Signed<KeyClaim>,
    },
    /// The node is joining until its first heartbeat.
    AddNode {
        cluster: ClusterId,
        node: NewNode,
    },
    /// The node drains, and then retires.
    RemoveNode(NodeId),
    /// The cluster drains, and then retires.
    Leave(ClusterId),
    /// Signed by the new operator. The cluster is joining until the first heartbeat of its node 0.
    Admit(Signed<ClusterApplication>),
    Expel(ClusterId),
    SetParameter {
        name: ParameterName,
        value: u64,
    },
}

/// What a new key signs to prove its possession. Nobody else can then register that key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyClaim {
    pub owner: KeyOwner,
    /// Used if the key is that of a cluster's node 0.
    pub validator_key: ValidatorPublicKey,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyOwner {
    Cluster(ClusterId),
    /// The operator of a cluster that has no id yet.
    Applicant(Identity),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewNode {
    pub key: Signed<KeyClaim>,
    pub address: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterApplication {
    pub nodes: Vec<NewNode>,
    pub consensus_address: String,
}

impl Signable for KeyClaim {
    const NAMESPACE: &'static str = "tallyhouse/key-claim/v1";
}

impl Signable for ClusterApplication {
    const NAMESPACE: &'static str = "tallyhouse/cluster-application/v1";
}

impl KeyClaim {
    /// Checks that the signer of `claim` has consented to belong to `owner`.
    pub fn verify_consent(
        claim: &Signed<Self>,
        genesis: &Genesis,
        owner: KeyOwner,
    ) -> Result<(), Rejection> {
        if claim.message.owner != owner {
            return Err(Rejection::InvalidInput(format!(
                "key {} was claimed for {:?}, expected {owner:?}",
                claim.signer, claim.message.owner
            )));
        }
        Ok(claim.verify_signature(genesis.network_id())?)
    }

    /// Checks the proof of possession of the validator key, and returns that key.
    pub fn verify_validator_key(&self) -> Result<&ValidatorPublicKey, Rejection> {
        match self.validator_key.verify_possession() {
            true => Ok(&self.validator_key),
            false => Err(Rejection::InvalidInput(
                "the validator key has an invalid proof of possession".into(),
            )),
        }
    }
}

pub fn check_address(address: &str) -> Result<(), Rejection> {
    let is_valid = address.len() <= MAX_ADDRESS_BYTES
        && address
            .bytes()
            .all(|byte| byte.is_ascii_graphic() && byte != b'/')
        && (address.rsplit_once(':'))
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<NonZeroU16>().is_ok());
    match is_valid {
        true => Ok(()),
        false => Err(Rejection::InvalidInput(format!(
            "address is {:?}, expected host:port",
            String::from_iter(address.chars().take(MAX_ADDRESS_BYTES))
        ))),
    }
}

impl MembershipChange {
    /// Returns the id of its proposal. An approval therefore covers the whole change.
    pub fn compute_id(&self) -> Digest {
        Digest::hash_value("tallyhouse/membership-proposal/v1", self)
    }

    /// Returns the cluster whose operator decides the change, or `None` if only a quorum does.
    pub fn get_cluster(&self) -> Option<ClusterId> {
        match self {
            Self::SetAddress { node, .. }
            | Self::SetDiskLimit { node, .. }
            | Self::RotateNode { node, .. }
            | Self::RemoveNode(node) => Some(node.cluster),
            Self::RotateOperator { cluster, .. }
            | Self::AddNode { cluster, .. }
            | Self::Leave(cluster) => Some(*cluster),
            Self::Admit(_) | Self::Expel(_) | Self::SetParameter { .. } => None,
        }
    }
}

impl fmt::Display for MembershipChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_node = |node: &NewNode| format!("{} at {}", node.key.signer, node.address);
        formatter.write_str(&match self {
            Self::SetAddress {
                node,
                address,
                consensus_address: None,
            } => {
                format!("set the address of node {node} to {address}")
            }
            Self::SetAddress {
                node,
                address,
                consensus_address: Some(other),
            } => {
                format!("set the addresses of node {node} to {address} and, for consensus, {other}")
            }
            Self::SetDiskLimit {
                node,
                limit_mib: Some(limit_mib),
            } => {
                format!("limit the rows of node {node} to {limit_mib} MiB")
            }
            Self::SetDiskLimit {
                node,
                limit_mib: None,
            } => format!("remove the disk limit of node {node}"),
            Self::RotateOperator { cluster, key } => {
                format!("set the operator of cluster {cluster} to {}", key.signer)
            }
            Self::RotateNode { node, key } => {
                format!("set the key of node {node} to {}", key.signer)
            }
            Self::AddNode { cluster, node } => {
                format!("add node {} to cluster {cluster}", describe_node(node))
            }
            Self::RemoveNode(node) => format!("drain and retire node {node}"),
            Self::Leave(cluster) => format!("drain and retire cluster {cluster}"),
            Self::Admit(Signed {
                message, signer, ..
            }) => format!(
                "admit the cluster of operator {signer}, with consensus at {} and the nodes {}",
                message.consensus_address,
                Vec::from_iter(message.nodes.iter().map(describe_node)).join(", ")
            ),
            Self::Expel(cluster) => format!("expel cluster {cluster}"),
            Self::SetParameter { name, value } => format!("set {} to {value}", name.as_str()),
        })
    }
}

macro_rules! define_parameter_names {
    ($($variant:ident => $field:ident in $range:expr;)*) => {
        /// The [`Parameters`] that a quorum can change.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
        pub enum ParameterName {
            $($variant,)*
        }

        impl ParameterName {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => stringify!($field),)*
                }
            }

            fn get_range(self) -> RangeInclusive<u64> {
                match self {
                    $(Self::$variant => $range,)*
                }
            }
        }

        impl Parameters {
            pub fn get_value(&self, name: ParameterName) -> u64 {
                match name {
                    $(ParameterName::$variant => self.$field.into(),)*
                }
            }

            pub fn set_value(&mut self, name: ParameterName, value: u64) -> Result<(), Rejection> {
                let (min, max) = name.get_range().into_inner();
                if !(min..=max).contains(&value) {
                    return Err(Rejection::InvalidInput(format!(
                        "{} is {value}, expected {min} to {max}",
                        name.as_str()
                    )));
                }
                match name {
                    $(ParameterName::$variant => self.$field = value as _,)*
                }
                Ok(())
            }
        }
    };
}

// Each range fits the type of its field.
define_parameter_names! {
    TableDeposit => table_deposit in 1..=1 << 40;
    RowsPerDepositCredit => rows_per_deposit_credit in 1..=1 << 40;
    MetadataBytesPerDepositCredit => metadata_bytes_per_deposit_credit in 1..=1 << 40;
    MaxTablesPerNamespace => max_tables_per_namespace in 1..=1 << 30;
    MaxGrantsPerTable => max_grants_per_table in 1..=1 << 30;
    MaxSessionsPerWriter => max_sessions_per_writer in 2..=1 << 30;
    // The approvals of a quorum must fit, or no later proposal could execute.
    MaxUnfundedOutcomes => max_unfunded_outcomes in 4_096..=1 << 30;
    DictionaryQuotaPercent => dictionary_quota_percent in 1..=100;
    OperatorSharePercent => operator_share_percent in 0..=100;
    EscrowWithdrawalDelayMs => escrow_withdrawal_delay_ms in 30_000..=30 * 86_400_000;
}

impl FromStr for ParameterName {
    type Err = Rejection;

    fn from_str(text: &str) -> Result<Self, Rejection> {
        let found = Self::ALL.iter().find(|name| name.as_str() == text);
        found.copied().ok_or_else(|| {
            let names = Vec::from_iter(Self::ALL.iter().map(|name| name.as_str()));
            Rejection::InvalidInput(format!(
                "{text:?} is not a parameter that can change, expected one of {}",
                names.join(", ")
            ))
        })
    }
}
