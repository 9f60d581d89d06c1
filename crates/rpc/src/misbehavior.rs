//! The ways in which a node of a `byzantine` build misbehaves on purpose.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize, de::IntoDeserializer};
use tallyhouse_primitives::ClusterId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Misbehavior {
    /// Query: changes a result or a piece.
    WrongResult,
    /// Query: leaves a unit out of an answer.
    OmitSegment,
    /// Answers from an old header.
    StaleState,
    /// Ingest: acknowledges a batch before it is final.
    EarlyAck,
    /// Ingest: signs chunks and does not keep them.
    DropData,
    /// Sends conflicting proposals, votes and chunks to different peers.
    Equivocate,
    /// Delays answers, chunks and proposals.
    Slow,
    /// Ingest: proposes commitments that do not match the rows.
    FalseCommitment,
    /// Ingest: collects an append certificate and never submits it.
    WithholdCertificate,
    /// Ignores writers' batches, and proposes only empty blocks.
    Censor,
    /// Consensus: proposes timestamps in the future.
    PostDatedHeader,
    /// Consensus: votes, and never proposes.
    NeverPropose,
    /// Consensus: proposes the digest of a block that it never sends.
    WithholdBlock,
    /// Consensus: runs two validators with one key.
    SharedKey,
    /// Query: accepts queries and jobs, and answers none. It answers all other calls.
    NeverAnswer,
    /// Query: returns pieces that fail only their curve equations.
    FalseOpening,
    /// Query: returns valid pieces with secrets that do not open their outputs, and signs the wrong
    /// commitment for a noise secret.
    FalseSecret,
    /// Query: as a follower, stops sending in the middle of each joint proof. It answers all calls.
    StallJointProof,
    /// Query: proves answers as if the last expired day were live.
    CountExpiredRows,
    /// Query: proves answers as if the first live day had expired.
    OmitLiveRows,
    /// Query: proves answers as if no row had been deleted.
    CountDeletedRows,
    /// Query: proves answers that subtract the new versions of updated rows.
    SubtractLiveRows,
    /// Ingest: tells a DELETE or UPDATE that no row matches.
    HideRows,
    /// Ingest: never answers a search for rows.
    StallRowSearch,
    /// Views: approves no removal of a generation that a larger one replaces.
    KeepReplacedGenerations,
    /// Views: does so too, and changes the shards of such generations in audits.
    ForgeReplacedGenerations,
    /// Views: changes the sums of automatic views while it groups rows, and then acts honestly.
    ForgeCells,
}

impl FromStr for Misbehavior {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl fmt::Display for Misbehavior {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A node's current mode, shared by clones. It can change while the node runs, so services read it
/// at every decision. Without the Cargo feature `byzantine` it is empty and cannot be set, and the
/// compiler removes every branch that depends on it.
#[derive(Debug, Clone, Default)]
pub struct MisbehaviorSwitch {
    #[cfg(feature = "byzantine")]
    mode: std::sync::Arc<parking_lot::RwLock<Option<Misbehavior>>>,
    #[cfg(feature = "byzantine")]
    unreachable_clusters: std::sync::Arc<parking_lot::RwLock<Vec<ClusterId>>>,
}

impl MisbehaviorSwitch {
    #[inline]
    pub fn get_mode(&self) -> Option<Misbehavior> {
        cfg_select! {
            feature = "byzantine" => *self.mode.read(),
            _ => None,
        }
    }

    #[inline]
    pub fn is_active(&self, mode: Misbehavior) -> bool {
        self.get_mode() == Some(mode)
    }

    #[cfg(feature = "byzantine")]
    pub fn set_mode(&self, mode: Option<Misbehavior>) {
        *self.mode.write() = mode;
    }

    /// Returns whether a simulated partition separates this node from `cluster`.
    #[inline]
    #[cfg_attr(not(feature = "byzantine"), expect(unused_variables))]
    pub fn is_unreachable(&self, cluster: ClusterId) -> bool {
        cfg_select! {
            feature = "byzantine" => self.unreachable_clusters.read().contains(&cluster),
            _ => false,
        }
    }

    #[cfg(feature = "byzantine")]
    pub fn set_unreachable_clusters(&self, clusters: Vec<ClusterId>) {
        *self.unreachable_clusters.write() = clusters;
    }
}
