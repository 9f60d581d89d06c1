//! The check of a sequencer's commitments to a block.

use rayon::prelude::*;
use tallyhouse_commit::{CommitmentCheck, ProverKey, UnblindedCommitment};
use tallyhouse_ledger::UnitId;
use tallyhouse_primitives::{IntSlice, Level};

use crate::{StorageError, reader::VectorHints};

impl VectorHints {
    /// Returns the commitments to the pages, then to the block, then the segment's term.
    pub(crate) fn iter_points(&self) -> impl Iterator<Item = UnblindedCommitment> {
        let whole_points = self.block.iter().flatten();
        self.pages.iter().chain(whole_points).copied()
    }
}

/// Returns the hints of each of the `vectors` of a block, if `claims` starts with their points.
pub(crate) fn check_block(
    key: &ProverKey,
    block: UnitId,
    vectors: &[IntSlice<'_>],
    claims: &[UnblindedCommitment],
) -> Result<Vec<VectorHints>, StorageError> {
    let geometry = key.geometry();
    let fanout = geometry.fanout();
    let block_index = (block.first_row >> geometry.row_bits(Level::Block)) as usize % fanout;
    let check_vector = |(values, points): (&IntSlice<'_>, &[UnblindedCommitment])| {
        let (pages, [whole, term]) = (&points[..fanout], [points[fanout], points[fanout + 1]]);
        let mut check = CommitmentCheck::new(key);
        check.add_pages(*values, pages);
        check.add_parts(Level::Block, 0, pages, whole);
        check.add_parts(Level::Segment, block_index, &[whole], term);
        let hints = VectorHints {
            pages: pages.to_vec(),
            block: Some([whole, term]),
        };
        (hints, check)
    };
    let claims = claims.par_chunks_exact(fanout + 2);
    let (hints, checks): (Vec<_>, Vec<_>) =
        vectors.par_iter().zip(claims).map(check_vector).unzip();
    let check = checks.into_iter().reduce(CommitmentCheck::merge);
    match hints.len() == vectors.len() && check.is_none_or(CommitmentCheck::verify) {
        true => Ok(hints),
        false => Err(StorageError::WrongCommitments),
    }
}
