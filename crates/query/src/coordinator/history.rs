//! What a coordinator keeps of a plan's last answer, so that the next one proves only newer rows.

use std::{collections::HashMap, sync::Arc};

use tallyhouse_ledger::Unit;
use tallyhouse_primitives::Digest;

use super::planning::RowCost;
use crate::{admission::AdmittedQuery, units::PieceUnits, worker::CheckedPiece};

/// A piece, or a merge with everything below it.
#[derive(Clone)]
pub struct Subtree {
    pub checked: Arc<CheckedPiece>,
    /// Empty for a merge.
    pub piece: Arc<PieceUnits>,
    pub children: Arc<[Subtree]>,
    /// The number of earlier final steps that have read its outputs.
    pub use_count: u32,
}

#[derive(Clone, Default)]
pub struct PlanHistory {
    /// The table's version.
    pub version: u64,
    /// The [`context`](tallyhouse_verifier::CompiledQuery::context) in which `roots` were valid.
    pub context: Digest,
    /// The inputs of the final step.
    pub roots: Vec<Subtree>,
    /// For the content of each unit that the final step scanned, how many final steps have.
    pub scan_counts: HashMap<Digest, u32>,
    pub row_cost: Option<RowCost>,
}

/// Returns the index of `unit` in `units`, which are sorted by id.
pub fn find_unit(units: &[Arc<Unit>], unit: &Unit) -> Option<usize> {
    let index = units.binary_search_by_key(&unit.id, |x| x.id).ok()?;
    (units[index].content == unit.content).then_some(index)
}

impl Subtree {
    pub fn is_leaf(&self) -> bool {
        self.children.is_empty()
    }

    pub fn list_leaves(&self) -> Vec<&Self> {
        match self.is_leaf() {
            true => vec![self],
            false => self.children.iter().flat_map(Self::list_leaves).collect(),
        }
    }

    fn count_bytes(&self) -> usize {
        self.checked.byte_count + self.children.iter().map(Self::count_bytes).sum::<usize>()
    }
}

impl PlanHistory {
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + self.roots.iter().map(Subtree::count_bytes).sum::<usize>()
            + self.scan_counts.capacity() * size_of::<(Digest, u32)>()
    }

    /// Returns the largest subtrees that are valid for `query`, and those of its `units` that they
    /// do not cover.
    pub fn reuse_roots(
        &self,
        query: &AdmittedQuery,
        units: &[Arc<Unit>],
    ) -> (Vec<Subtree>, Vec<Arc<Unit>>) {
        let has_equal_statement = |Subtree { piece, checked, .. }: &Subtree| {
            let statement =
                query.build_statement(&piece.project_units(query), &checked.proved.covers);
            statement.is_ok_and(|(statement, _)| statement.digest() == checked.statement_digest)
        };
        let is_valid = |leaf: &&Subtree| {
            (leaf.piece.units.iter()).all(|unit| find_unit(units, unit).is_some())
                && (self.context == query.compiled.context() || has_equal_statement(leaf))
        };
        let mut uncovered = Vec::from_iter(units.iter().map(Some));
        let (mut pending, mut roots) = (Vec::from_iter(self.roots.iter().rev()), Vec::new());
        while let Some(tree) = pending.pop() {
            let leaves = tree.list_leaves();
            if !leaves.iter().all(is_valid) {
                pending.extend(tree.children.iter().rev());
                continue;
            }
            let covered = leaves.iter().flat_map(|leaf| &leaf.piece.units);
            (covered.filter_map(|unit| find_unit(units, unit))).for_each(|x| uncovered[x] = None);
            roots.push(Subtree {
                use_count: tree.use_count.saturating_add(1),
                ..tree.clone()
            });
        }
        (roots, uncovered.into_iter().flatten().cloned().collect())
    }
}
