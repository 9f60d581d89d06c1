//! Proofs of entries, of their absence and of complete groups: pruned copies of the state tree.

use std::{cell::Cell, collections::BTreeSet};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;

use crate::{
    Header, ProofError, SegmentId,
    state::{
        entry::{Entry, Path, get_bit, hash_branch, hash_leaf},
        reader::EntrySource,
    },
};

/// The state tree in post-order, with the subtrees that no query reaches replaced by digests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateProof {
    nodes: Vec<ProofNode>,
}

/// The large variants are boxed, so that a short encoding cannot decode to much memory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProofNode {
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
pub struct Neighbor {
    #[serde(with = "serde_bytes")]
    pub path: Path,
    pub entry_digest: Digest,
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
    pub fn from_nodes(nodes: Vec<ProofNode>) -> Self {
        Self { nodes }
    }

    /// Returns the part of a verified proof that shows the row roots of `segments`.
    pub fn select_row_roots(&self, segments: &BTreeSet<SegmentId>) -> Self {
        let is_selected = |entry: &Entry| matches!(*entry, Entry::RowRoots(table, (lane, index), _) if segments.contains(&SegmentId { table, lane, index }));
        let mut nodes = Vec::new();
        for node in &self.nodes {
            let selected = match (node, nodes.as_slice()) {
                (ProofNode::Entry(entry), _) if !is_selected(entry) => {
                    ProofNode::Pruned(hash_leaf(&entry.compute_path(), &entry.compute_digest()))
                }
                (ProofNode::Neighbor(leaf), _) => {
                    ProofNode::Pruned(hash_leaf(&leaf.path, &leaf.entry_digest))
                }
                (
                    ProofNode::Branch { bit },
                    [
                        earlier @ ..,
                        ProofNode::Pruned(left),
                        ProofNode::Pruned(right),
                    ],
                ) => {
                    let (digest, earlier_count) = (hash_branch(*bit, [left, right]), earlier.len());
                    nodes.truncate(earlier_count);
                    ProofNode::Pruned(digest)
                }
                _ => node.clone(),
            };
            nodes.push(selected);
        }
        Self { nodes }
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
                    (proven, hash_branch(*bit, [&left.1, &right.1]))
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
