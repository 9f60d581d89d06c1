//! Messages signed by nodes.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{NodeId, Signable, Signature, SigningKey};

use crate::{Genesis, Membership, Rejection};

/// A message with one node's signature, which has not necessarily been verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSigned<T> {
    pub message: T,
    pub node: NodeId,
    pub signature: Signature,
}

/// A message with the signatures of at least `f + 2` nodes in distinct clusters, in any order.
/// Each signature is `SigningKey::sign_detached(network_id, &message)`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate<T> {
    pub message: T,
    pub signatures: Vec<(NodeId, Signature)>,
}

impl Membership {
    /// Checks that `signature` is the signature of the authorized `node` on `message`.
    pub fn verify_node_signature<T: Signable>(
        &self,
        genesis: &Genesis,
        node: NodeId,
        message: &T,
        signature: &Signature,
    ) -> Result<(), Rejection> {
        let identity = self
            .get_node(node)
            .filter(|_| self.is_authorized(node))
            .ok_or(Rejection::UnknownNode(node))?
            .identity;
        Ok(identity.verify_signature(genesis.network_id(), message, signature)?)
    }
}

impl<T: Signable> NodeSigned<T> {
    pub fn sign(genesis: &Genesis, node: NodeId, key: &SigningKey, message: T) -> Self {
        Self {
            signature: key.sign_detached(genesis.network_id(), &message),
            message,
            node,
        }
    }

    pub fn verify(&self, genesis: &Genesis, membership: &Membership) -> Result<(), Rejection> {
        membership.verify_node_signature(genesis, self.node, &self.message, &self.signature)
    }
}

impl<T: Signable> Certificate<T> {
    /// Returns the signers in ascending order.
    pub fn list_signers(&self) -> Vec<NodeId> {
        let mut signers: Vec<NodeId> = self.signatures.iter().map(|(node, _)| *node).collect();
        signers.sort_unstable();
        signers
    }

    /// Checks the signatures and their number. The state machine checks who may sign.
    pub fn verify(&self, genesis: &Genesis, membership: &Membership) -> Result<(), Rejection> {
        let signers = self.list_signers();
        let mut pairs = signers.iter().zip(signers.iter().skip(1));
        if let Some((node, _)) = pairs.find(|(left, right)| left.cluster == right.cluster) {
            return Err(Rejection::DuplicateCluster(node.cluster));
        }
        if signers.len() < membership.append_quorum() {
            return Err(Rejection::TooFewSignatures {
                expected: membership.append_quorum() as u64,
                actual: signers.len() as u64,
            });
        }
        self.signatures.iter().try_for_each(|(node, signature)| {
            membership.verify_node_signature(genesis, *node, &self.message, signature)
        })
    }
}
