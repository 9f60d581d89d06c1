//! Merkle trees from which any subtrees can be pruned.

use serde::{Deserialize, Serialize};

/// What a node of a tree states about the leaves below it.
///
/// # Soundness
///
/// The summary of a branch must commit to both children, and differ from that of any leaf.
pub(crate) trait Summary: Clone {
    fn join(&self, right: &Self) -> Self;
}

/// The nodes of a tree in post-order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PrunedTree<S, L>(pub Vec<Node<S, L>>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Node<S, L> {
    Leaf(L),
    Pruned(S),
    /// The parent of the two preceding subtrees.
    Branch,
}

impl<S: Summary, L> PrunedTree<S, L> {
    /// Keeps the leaves for which `open_leaf` returns a value. A subtree without such a leaf is
    /// replaced by its summary.
    pub fn build(leaves: &[S], mut open_leaf: impl FnMut(usize) -> Option<L>) -> Self {
        let mut tree = Self(Vec::new());
        tree.append_subtree(leaves, 0, &mut open_leaf);
        tree
    }

    fn append_subtree(
        &mut self,
        leaves: &[S],
        first_index: usize,
        open_leaf: &mut impl FnMut(usize) -> Option<L>,
    ) {
        if leaves.len() <= 1 {
            let to_node =
                |leaf: &S| open_leaf(first_index).map_or(Node::Pruned(leaf.clone()), Node::Leaf);
            return self.0.extend(leaves.first().map(to_node));
        }
        let (start, half_length) = (self.0.len(), leaves.len().next_power_of_two() / 2);
        for (index, half) in leaves.chunks(half_length).enumerate() {
            self.append_subtree(half, first_index + index * half_length, open_leaf);
        }
        let summary = match self.0.get(start..) {
            Some([Node::Pruned(left), Node::Pruned(right)]) => Some(left.join(right)),
            _ => None,
        };
        match summary {
            Some(summary) => {
                self.0.truncate(start);
                self.0.push(Node::Pruned(summary));
            }
            None => self.0.push(Node::Branch),
        }
    }

    /// Returns `None` if the nodes do not form one tree.
    pub fn compute_root(&self, summarize_leaf: impl Fn(&L) -> S) -> Option<S> {
        let mut stack: Vec<S> = Vec::new();
        for node in &self.0 {
            let summary = match node {
                Node::Leaf(leaf) => summarize_leaf(leaf),
                Node::Pruned(summary) => summary.clone(),
                Node::Branch => {
                    let right = stack.pop()?;
                    stack.pop()?.join(&right)
                }
            };
            stack.push(summary);
        }
        stack.pop().filter(|_| stack.is_empty())
    }

    pub fn iter_leaves(&self) -> impl Iterator<Item = &L> {
        self.0.iter().filter_map(|node| match node {
            Node::Leaf(leaf) => Some(leaf),
            _ => None,
        })
    }

    pub fn iter_pruned(&self) -> impl Iterator<Item = &S> {
        self.0.iter().filter_map(|node| match node {
            Node::Pruned(summary) => Some(summary),
            _ => None,
        })
    }
}
