//! A persistent crit-bit tree whose nodes cache a summary, such as a Merkle digest.
//!
//! The shape depends only on the set of paths, not on the order of updates. Summaries are computed
//! on first use, so a block hashes each changed node once.

use std::sync::{Arc, OnceLock};

use super::entry::get_bit;

const CATEGORY_COUNT: usize = 5;

pub(crate) trait Item: Sized {
    type Summary;

    /// The key of the item. All paths have the same length.
    fn path(&self) -> &[u8];
    /// Returns the category in which [`Trie::count_items`] counts the item, below `CATEGORY_COUNT`.
    fn get_category(&self) -> Option<usize> {
        None
    }
    fn summarize_leaf(&self) -> Self::Summary;
    fn summarize_branch(bit: u16, children: [&Self::Summary; 2]) -> Self::Summary;
}

pub(crate) enum Content<T: Item> {
    Leaf(T),
    /// All paths below agree on the bits before `bit`, and `children[b]` has those with value `b`.
    Branch {
        bit: u16,
        children: [Arc<Node<T>>; 2],
    },
}

pub(crate) struct Node<T: Item> {
    pub content: Content<T>,
    summary: OnceLock<T::Summary>,
    item_counts: [u32; CATEGORY_COUNT],
}

pub(crate) struct Trie<T: Item>(Option<Arc<Node<T>>>);

impl<T: Item> Node<T> {
    fn new(content: Content<T>) -> Arc<Self> {
        let item_counts = std::array::from_fn(|category| match &content {
            Content::Leaf(item) => (item.get_category() == Some(category)).into(),
            Content::Branch { children, .. } => {
                children[0].item_counts[category] + children[1].item_counts[category]
            }
        });
        Arc::new(Self {
            item_counts,
            content,
            summary: OnceLock::new(),
        })
    }

    fn new_branch(bit: u16, side: usize, child: Arc<Self>, sibling: Arc<Self>) -> Arc<Self> {
        let children = if side == 0 {
            [child, sibling]
        } else {
            [sibling, child]
        };
        Self::new(Content::Branch { bit, children })
    }

    pub fn summarize(&self) -> &T::Summary {
        self.summary.get_or_init(|| match &self.content {
            Content::Leaf(item) => item.summarize_leaf(),
            Content::Branch { bit, children } => {
                T::summarize_branch(*bit, children.each_ref().map(|child| child.summarize()))
            }
        })
    }

    /// Follows the bits of `prefix` as far as they go. Every item with that prefix is below the
    /// result, and either all or none of the items below it have the prefix.
    fn descend(&self, prefix: &[u8]) -> &Self {
        let mut node = self;
        while let Content::Branch { bit, children } = &node.content
            && let Some(side) = get_bit(prefix, *bit)
        {
            node = &children[side];
        }
        node
    }

    pub fn get_first_item(&self) -> &T {
        match &self.content {
            Content::Leaf(item) => item,
            Content::Branch { children, .. } => children[0].get_first_item(),
        }
    }

    /// Inserts `item`, whose path first differs from its nearest one at `split`, if at all.
    fn insert(self: &Arc<Self>, item: T, split: Option<u16>) -> Arc<Self> {
        let get_side = |bit| get_bit(item.path(), bit).expect("all paths have the same length");
        match (&self.content, split) {
            (Content::Branch { bit, children }, _) if split.is_none_or(|split| *bit < split) => {
                let side = get_side(*bit);
                let child = children[side].insert(item, split);
                Self::new_branch(*bit, side, child, children[1 - side].clone())
            }
            (_, Some(split)) => {
                let side = get_side(split);
                Self::new_branch(split, side, Self::new(Content::Leaf(item)), self.clone())
            }
            (_, None) => Self::new(Content::Leaf(item)),
        }
    }

    /// Removes the subtree that `descend(prefix)` returns.
    fn remove(&self, prefix: &[u8]) -> Option<Arc<Self>> {
        let Content::Branch { bit, children } = &self.content else {
            return None;
        };
        let side = get_bit(prefix, *bit)?;
        let sibling = children[1 - side].clone();
        Some(match children[side].remove(prefix) {
            Some(child) => Self::new_branch(*bit, side, child, sibling),
            None => sibling,
        })
    }
}

impl<T: Item> Trie<T> {
    pub fn root(&self) -> Option<&Node<T>> {
        self.0.as_deref()
    }

    pub fn count_items(&self, category: usize) -> usize {
        self.root()
            .map_or(0, |root| root.item_counts[category] as usize)
    }

    pub fn find_subtree(&self, prefix: &[u8]) -> Option<&Node<T>> {
        let node = self.root()?.descend(prefix);
        node.get_first_item()
            .path()
            .starts_with(prefix)
            .then_some(node)
    }

    pub fn get(&self, path: &[u8]) -> Option<&T> {
        self.find_subtree(path).map(Node::get_first_item)
    }

    /// Returns the items whose path starts with `prefix`, in path order.
    pub fn list_items(&self, prefix: &[u8]) -> impl Iterator<Item = &T> + use<'_, T> {
        let mut first = self.find_subtree(prefix);
        let mut stack = Vec::new();
        std::iter::from_fn(move || {
            loop {
                match &first.take().or_else(|| stack.pop())?.content {
                    Content::Leaf(item) => return Some(item),
                    Content::Branch { children, .. } => stack.extend([&*children[1], &children[0]]),
                }
            }
        })
    }

    /// As [`Self::list_items`], but skips the subtrees that this trie shares in memory with `other`.
    pub fn list_unshared_items<'a>(
        &'a self,
        other: &'a Self,
        prefix: &[u8],
    ) -> impl Iterator<Item = &'a T> + use<'a, T> {
        let root = self.find_subtree(prefix);
        let mut pending = Vec::from_iter(root.map(|root| (root, other.find_subtree(prefix))));
        std::iter::from_fn(move || {
            loop {
                let (node, other) = pending.pop()?;
                let (bit, children) = match &node.content {
                    _ if other.is_some_and(|other| std::ptr::eq(node, other)) => continue,
                    Content::Leaf(item) => return Some(item),
                    Content::Branch { bit, children } => (bit, children),
                };
                pending.extend([1, 0].map(|side| match other.map(|x| &x.content) {
                    Some(Content::Branch {
                        bit: other_bit,
                        children: others,
                    }) if other_bit == bit => (&*children[side], Some(&*others[side])),
                    // A new branch has the former subtree as one of its children.
                    _ => (&*children[side], other),
                }));
            }
        })
    }

    /// Inserts `item`, replacing the one with the same path.
    pub fn insert(&mut self, item: T) {
        self.0 = Some(match &self.0 {
            None => Node::new(Content::Leaf(item)),
            Some(root) => {
                let nearest = root.descend(item.path()).get_first_item().path();
                let split = find_split_bit(nearest, item.path());
                root.insert(item, split)
            }
        });
    }

    /// Removes every item whose path starts with `prefix`.
    pub fn remove(&mut self, prefix: &[u8]) {
        if self.find_subtree(prefix).is_some() {
            self.0 = self.root().and_then(|root| root.remove(prefix));
        }
    }
}

/// Returns the index of the first bit in which two paths differ.
fn find_split_bit(left: &[u8], right: &[u8]) -> Option<u16> {
    let differences = left.iter().zip(right).map(|(left, right)| left ^ right);
    (0u16..)
        .zip(differences)
        .find(|(_, difference)| *difference != 0)
        .map(|(index, difference)| 8 * index + difference.leading_zeros() as u16)
}

/// Computes the summary of a [`Trie`]'s root from its items in path order, without keeping them.
pub(crate) struct RootBuilder<T: Item> {
    /// The bit and the left child of each branch above the last item, from the root down.
    branches: Vec<(u16, T::Summary)>,
    last_item: Option<T>,
}

impl<T: Item> RootBuilder<T> {
    pub fn new() -> Self {
        Self {
            branches: Vec::new(),
            last_item: None,
        }
    }

    /// Returns false, and ignores `item`, unless its path is greater than all earlier ones.
    pub fn push_item(&mut self, item: T) -> bool {
        if let Some(last) = &self.last_item {
            let split = find_split_bit(last.path(), item.path());
            let Some(split) = split.filter(|_| last.path() < item.path()) else {
                return false;
            };
            let left = self.close_branches(last.summarize_leaf(), split);
            self.branches.push((split, left));
        }
        self.last_item = Some(item);
        true
    }

    pub fn summarize_root(mut self) -> Option<T::Summary> {
        let last = self.last_item.take()?;
        Some(self.close_branches(last.summarize_leaf(), 0))
    }

    /// Completes the branches at `min_bit` or later with their last leaf, and returns the topmost.
    fn close_branches(&mut self, mut right: T::Summary, min_bit: u16) -> T::Summary {
        while let Some((bit, left)) = self.branches.pop_if(|(bit, _)| *bit >= min_bit) {
            right = T::summarize_branch(bit, [&left, &right]);
        }
        right
    }
}

impl<T: Item> Clone for Trie<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Item> Default for Trie<T> {
    fn default() -> Self {
        Self(None)
    }
}
