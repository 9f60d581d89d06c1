//! The commitments to the parts of a view: computed, or taken from another holder and checked.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::{
    ClaimedPoint, Commitment, CommitmentCheck, GridSum, POINTS_PER_HINT, PageGrid, ProverKey,
    RootHint, RowRun, UnblindedCommitment,
};
use tallyhouse_field::Scalar;
use tallyhouse_primitives::{IntVector, Level, codec::Extension};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::StorageError;
use tallyhouse_views::PartId;

use crate::{ViewData, data::derive_part_blinder, memory::count_vector_bytes};

/// Bounds the values that are in memory at once. Their commitments share point additions.
const MAX_JOINT_VECTORS: usize = 64;

/// The commitments of a view, by vector and then by part. As secret as the unit's rows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewCommitments {
    /// Empty, or for each vector one for every [`POINTS_PER_HINT`] parts. They only speed up a check.
    #[serde(with = "Extension::<4>")]
    pub hints: Vec<RootHint>,
    pub points: Vec<Commitment>,
}

/// The parts of one view of one unit, with a source of their values.
pub(crate) struct PartCommitter<'a> {
    pub key: &'a ProverKey,
    pub seed: [u8; 32],
    /// All pages in order, then the blocks, and then the segment if it has all its blocks.
    pub parts: &'a [PartId],
    pub vectors: &'a [VectorIndex],
    /// Returns the values of a vector in the order of the view.
    pub read_vector: &'a (dyn Fn(VectorIndex) -> Result<IntVector, StorageError> + Sync),
    /// If it is set, a check takes this sum of all pages, and reads no vector.
    pub page_sum: Option<(&'a PageGrid, &'a GridSum)>,
    /// No further vectors join a batch of this size.
    pub max_batch_bytes: usize,
}

impl ViewData {
    pub fn list_commitments(&self) -> ViewCommitments {
        let parts = || self.parts.values();
        let positions = 0..parts().next().map_or(0, |part| part.commitments.len());
        let commitments = positions.flat_map(|x| parts().map(move |part| part.commitments[x]));
        ViewCommitments {
            hints: self.hints.clone(),
            points: commitments.collect(),
        }
    }
}

impl PartCommitter<'_> {
    fn list_blinders(&self, vector: VectorIndex) -> impl Iterator<Item = Scalar> {
        (self.parts.iter()).map(move |part| derive_part_blinder(&self.seed, *part, vector))
    }

    /// Returns the values of at least the first of `vectors`.
    fn read_batch(&self, vectors: &[VectorIndex]) -> Result<Vec<IntVector>, StorageError> {
        let (vectors, mut batch) = (&vectors[..vectors.len().min(MAX_JOINT_VECTORS)], Vec::new());
        for chunk in vectors.chunks(rayon::current_num_threads()) {
            let values = chunk.par_iter().map(|vector| (self.read_vector)(*vector));
            batch.extend(values.collect::<Result<Vec<_>, _>>()?);
            if batch.iter().map(count_vector_bytes).sum::<usize>() >= self.max_batch_bytes {
                break;
            }
        }
        Ok(batch)
    }

    pub fn compute_commitments(&self) -> Result<ViewCommitments, StorageError> {
        let (geometry, mut unblinded) = (self.key.geometry(), Vec::new());
        let mut unread = self.vectors;
        while !unread.is_empty() {
            let vectors = self.read_batch(unread)?;
            unread = &unread[vectors.len()..];
            let mut runs = Vec::new();
            for values in &vectors {
                runs.extend(self.parts.iter().map(|part| {
                    let pages = part.list_pages(geometry);
                    let rows = pages.start << geometry.page_bits..pages.end << geometry.page_bits;
                    RowRun {
                        level: part.level,
                        offset: 0,
                        values: values.as_slice().slice(rows),
                    }
                }));
            }
            unblinded.extend(self.key.commit_runs(&runs));
        }
        let blind_vector = |(points, vector): (&[UnblindedCommitment], &VectorIndex)| {
            let pairs = points.iter().copied().zip(self.list_blinders(*vector));
            self.key.blind_with_hints(&Vec::from_iter(pairs))
        };
        let columns = unblinded.par_chunks(self.parts.len()).zip(self.vectors);
        let (points, hints): (Vec<_>, Vec<_>) = columns.map(blind_vector).unzip();
        Ok(ViewCommitments {
            hints: hints.concat(),
            points: points.concat(),
        })
    }

    /// Fails unless `claims` is what [`Self::compute_commitments`] returns.
    pub fn check_commitments(&self, claims: &ViewCommitments) -> Result<(), StorageError> {
        let geometry = self.key.geometry();
        if claims.points.len() != self.parts.len() * self.vectors.len() {
            return Err(StorageError::WrongCommitments);
        }
        let create_check = || CommitmentCheck::new(self.key);
        let page_count = self.parts.partition_point(|part| part.level == Level::Page);
        let hint_count = self.parts.len() / POINTS_PER_HINT;
        let columns = claims.points.par_chunks(self.parts.len()).enumerate();
        let checks = columns.try_fold(create_check, |mut check, (position, commitments)| {
            let (vector, hints) = (
                self.vectors[position],
                claims.hints.get(position * hint_count..),
            );
            let pairs = commitments.iter().copied().zip(self.list_blinders(vector));
            let points =
                ClaimedPoint::decode_commitments(&Vec::from_iter(pairs), hints.unwrap_or_default())
                    .ok_or(StorageError::WrongCommitments)?;
            let (pages, blocks) = points.split_at(page_count);
            match self.page_sum {
                Some((grid, _)) => check.add_grid_pages(grid, position, pages),
                None => check.add_pages((self.read_vector)(vector)?.as_slice(), pages),
            }
            for (part, point) in self.parts[pages.len()..].iter().zip(blocks) {
                let children = match part.level {
                    Level::Segment => &blocks[..geometry.fanout()],
                    Level::Page | Level::Block => &pages[part.list_pages(geometry)],
                };
                check.add_parts(part.level, 0, children, *point);
            }
            Ok::<_, StorageError>(check)
        });
        let mut check = checks.try_reduce(create_check, |left, right| Ok(left.merge(right)))?;
        if let Some((_, sum)) = self.page_sum {
            check.add_grid_sum(sum);
        }
        (check.verify().then_some(())).ok_or(StorageError::WrongCommitments)
    }
}
