//! The Byzantine mode of a merge node. Without the Cargo feature `byzantine` it is never active, and no
//! function changes anything.

use tallyhouse_ledger_types::ViewId;
use tallyhouse_primitives::IntVector;
use tallyhouse_rpc::Misbehavior;

use super::{OpenedPages, ShardSummary};
use crate::{CellLimit, Cells, Materializer};

impl Materializer {
    fn is_forging(&self) -> bool {
        self.context.misbehavior.is_active(Misbehavior::WrongResult)
    }

    pub(super) fn keeps_replaced_generations(&self) -> bool {
        let modes = [
            Misbehavior::KeepReplacedGenerations,
            Misbehavior::ForgeReplacedGenerations,
        ];
        (modes.into_iter()).any(|mode| self.context.misbehavior.is_active(mode))
    }

    /// Sends the values of each page's last vector as those of its first.
    pub(super) fn corrupt_pages(&self, mut opened: OpenedPages) -> OpenedPages {
        for page in opened.pages.iter_mut().filter(|_| self.is_forging()) {
            page[0].2 = page[page.len() - 1].2.clone();
        }
        opened
    }

    /// Changes the lowest bit of each cell's last sum, or claims that an odd `view` has too many cells. All forging
    /// nodes get the same.
    pub(super) fn corrupt_cells(&self, view: ViewId, cells: Cells) -> Cells {
        let mut vectors = cells?;
        if self.is_forging() && !view.0.is_multiple_of(2) {
            return Err(CellLimit::Count(0));
        }
        let is_active =
            self.is_forging() || self.context.misbehavior.is_active(Misbehavior::ForgeCells);
        if let Some(sums) = vectors.last_mut().filter(|_| is_active) {
            *sums = IntVector::from_values(&Vec::from_iter(sums.as_slice().iter().map(|x| x ^ 1)));
        }
        Ok(vectors)
    }

    pub(super) fn corrupt_chunk(&self, mut chunk: Vec<u8>) -> Vec<u8> {
        if let Some(byte) = chunk.last_mut() {
            *byte ^= u8::from(self.is_forging());
        }
        chunk
    }

    pub(super) fn corrupt_summary(&self, mut summary: ShardSummary) -> ShardSummary {
        summary.root.0[0] ^= u8::from(self.is_forging());
        summary
    }
}
