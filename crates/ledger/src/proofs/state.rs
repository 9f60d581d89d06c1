//! Proofs of entries, of their absence and of complete groups: pruned copies of the state tree.

use std::cell::Cell;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{
    Header, ProofError, State,
    state::{
        entry::{Entry, Leaf, Path, hash_leaf},
        reader::EntrySource,
        trie::{Content, Item, Node, get_bit},
    },
};

/// The state tree in post-order, with the subtrees that no query reaches replaced by digests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateProof {
    nodes: Vec<ProofNode>,
}

/// The large variants are boxed, so that a short encoding cannot decode to much memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum ProofNode {
    Pruned(Digest),
    Entry(Box<Entry>),
    /// A leaf that a query reaches but does not select, which shows that the key is absent.
    Neighbor(Box<Neighbor>),
    /// The parent of the two preceding subtrees.
    Branch {
        bit: u16,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Neighbor {
    #[serde(with = "serde_bytes")]
    path: Path,
    entry_digest: Digest,
}

/// The part of a state that a proof covers. Read it through [`StateReader`](crate::StateReader).
pub struct ProvenState<'a> {
    /// In post-order, so the last is the root, and children precede their parent.
    nodes: Vec<ProvenNode<'a>>,
    is_incomplete: Cell<bool>,
}

enum ProvenNode<'a> {
    Pruned,
    Leaf {
        path: Box<Path>,
        entry: Option<&'a Entry>,
    },
    Branch {
        bit: u16,
        children: [usize; 2],
    },
}

impl StateProof {
    pub(super) fn build(state: &State, prefixes: &[Vec<u8>]) -> Self {
        let mut proof = Self { nodes: Vec::new() };
        if let Some(root) = state.entries.root() {
            proof.push_subtree(root, Vec::from_iter(prefixes.iter().map(Vec::as_slice)));
        }
        proof
    }

    /// Appends `node`, expanded along the search paths of `prefixes`.
    fn push_subtree(&mut self, node: &Node<Leaf>, prefixes: Vec<&[u8]>) {
        let proof_node = match &node.content {
            _ if prefixes.is_empty() => ProofNode::Pruned(*node.summarize()),
            Content::Leaf(leaf) if prefixes.iter().any(|prefix| leaf.path.starts_with(prefix)) => {
                ProofNode::Entry(Box::new(leaf.entry.clone()))
            }
            Content::Leaf(leaf) => ProofNode::Neighbor(Box::new(Neighbor {
                path: leaf.path,
                entry_digest: leaf.entry.compute_digest(),
            })),
            Content::Branch { bit, children } => {
                for (side, child) in children.iter().enumerate() {
                    // Past the end of a prefix, all leaves below match it or none does. If none
                    // does, the leftmost one is enough to show it.
                    let enters_child = |prefix: &&[u8]| match get_bit(prefix, *bit) {
                        Some(prefix_side) => prefix_side == side,
                        None => side == 0 || child.get_first_item().path.starts_with(prefix),
                    };
                    self.push_subtree(
                        child,
                        prefixes.iter().copied().filter(enters_child).collect(),
                    );
                }
                ProofNode::Branch { bit: *bit }
            }
        };
        self.nodes.push(proof_node);
    }

    /// Checks the proof against `header`, and returns the result of `read` on the proven state.
    /// Fails if `read` touches anything that the proof does not cover.
    ///
    /// # Soundness
    ///
    /// The caller has verified `header`. What `read` sees is valid only if this returns `Ok`, so it
    /// should have no side effects.
    pub fn verify<T>(
        &self,
        header: &Header,
        read: impl FnOnce(&ProvenState<'_>) -> T,
    ) -> Result<T, ProofError> {
        let malformed = ProofError::Malformed("the nodes do not form one tree");
        let mut nodes = Vec::new();
        let mut stack: Vec<(usize, Digest)> = Vec::new();
        for node in &self.nodes {
            let (proven, digest) = match node {
                ProofNode::Pruned(digest) => (ProvenNode::Pruned, *digest),
                ProofNode::Entry(entry) => {
                    let path = Box::new(entry.compute_path());
                    let digest = hash_leaf(&path, &entry.compute_digest());
                    (
                        ProvenNode::Leaf {
                            path,
                            entry: Some(entry),
                        },
                        digest,
                    )
                }
                ProofNode::Neighbor(leaf) => {
                    let proven = ProvenNode::Leaf {
                        path: Box::new(leaf.path),
                        entry: None,
                    };
                    (proven, hash_leaf(&leaf.path, &leaf.entry_digest))
                }
                ProofNode::Branch { bit } => {
                    let (Some(right), Some(left)) = (stack.pop(), stack.pop()) else {
                        return Err(malformed);
                    };
                    let proven = ProvenNode::Branch {
                        bit: *bit,
                        children: [left.0, right.0],
                    };
                    (proven, Leaf::summarize_branch(*bit, [&left.1, &right.1]))
                }
            };
            stack.push((nodes.len(), digest));
            nodes.push(proven);
        }
        let [(_, actual)] = *stack.as_slice() else {
            return Err(malformed);
        };
        if actual != header.state_root {
            return Err(ProofError::WrongRoot {
                expected: header.state_root,
                actual,
            });
        }
        let state = ProvenState {
            nodes,
            is_incomplete: Cell::new(false),
        };
        let result = read(&state);
        match state.is_incomplete.get() {
            true => Err(ProofError::Incomplete),
            false => Ok(result),
        }
    }
}

impl ProvenState<'_> {
    /// Returns the entries with `prefix`, or `None` if the proof does not determine them.
    fn find_entries(&self, prefix: &[u8]) -> Option<Vec<&Entry>> {
        let mut entries = Vec::new();
        let mut stack = vec![self.nodes.len().checked_sub(1)?];
        while let Some(index) = stack.pop() {
            match *self.nodes.get(index)? {
                ProvenNode::Pruned => return None,
                ProvenNode::Leaf { ref path, entry } if path.starts_with(prefix) => {
                    entries.push(entry?)
                }
                // The leaves that remain agree with this one on every bit of the prefix.
                ProvenNode::Leaf { .. } => break,
                ProvenNode::Branch {
                    bit,
                    children: [left, right],
                } => match get_bit(prefix, bit) {
                    Some(0) => stack.push(left),
                    Some(_) => stack.push(right),
                    None => stack.extend([right, left]),
                },
            }
        }
        Some(entries)
    }
}

impl EntrySource for ProvenState<'_> {
    fn list_entries(&self, prefix: &[u8]) -> impl Iterator<Item = &Entry> {
        let entries = self.find_entries(prefix);
        self.is_incomplete
            .set(self.is_incomplete.get() || entries.is_none());
        entries.into_iter().flatten()
    }
}
