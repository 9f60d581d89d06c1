//! The commitments to the parts of a view: computed, or taken from another holder and checked.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::{Commitment, CommitmentCheck, ProverKey, RowRun, UnblindedCommitment};
use tallyhouse_field::Scalar;
use tallyhouse_primitives::{IntSlice, IntVector, Level};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::StorageError;
use tallyhouse_views::Part;

use crate::{ViewData, data::derive_part_blinder};

/// Bounds the values that are in memory at once. Their commitments share point additions.
const MAX_JOINT_VECTORS: usize = 32;

/// The commitments of a view, by vector and then by part. As secret as the unit's rows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewCommitments {
    pub parts: Vec<Commitment>,
    /// Those of the pages of the parts that are blocks.
    pub pages: Vec<UnblindedCommitment>,
}

/// The parts of one view of one unit, with a source of their values.
pub(crate) struct PartCommitter<'a> {
    pub key: &'a ProverKey,
    pub seed: [u8; 32],
    pub parts: &'a [Part],
    pub vectors: &'a [VectorIndex],
    /// Returns the sorted values of the vector at an index of `vectors`.
    pub read_vector: &'a (dyn Fn(usize) -> Result<IntVector, StorageError> + Sync),
}

impl ViewData {
    pub fn list_commitments(&self) -> ViewCommitments {
        let (parts, mut commitments) = (self.tree.parts(), ViewCommitments::default());
        for index in 0..parts.first().map_or(0, |part| part.commitments.len()) {
            for (part, secret) in parts.iter().zip(&self.secrets) {
                commitments.parts.push(part.commitments[index].1);
                (commitments.pages).extend(secret.page_commitments[index].iter());
            }
        }
        commitments
    }
}

impl PartCommitter<'_> {
    /// Returns the number of hints of each vector of `part`.
    pub fn count_pages(&self, part: &Part) -> usize {
        self.key.geometry().fanout() * usize::from(part.level == Level::Block)
    }

    fn split_parts<'v>(&self, values: &'v IntVector) -> impl Iterator<Item = IntSlice<'v>> {
        self.parts.iter().scan(0, |end, part| {
            let start = *end;
            *end += self.key.geometry().row_capacity(part.level);
            Some(values.as_slice().slice(start..*end))
        })
    }

    fn list_blinders(&self, vector: VectorIndex) -> impl Iterator<Item = Scalar> {
        (0..self.parts.len()).map(move |part| derive_part_blinder(&self.seed, part, vector))
    }

    pub fn compute_commitments(&self) -> Result<ViewCommitments, StorageError> {
        let page_rows = self.key.geometry().row_capacity(Level::Page);
        let (mut unblinded, mut pages) = (Vec::<UnblindedCommitment>::new(), Vec::new());
        for indexes in Vec::from_iter(0..self.vectors.len()).chunks(MAX_JOINT_VECTORS) {
            let vectors = (indexes.par_iter().map(|index| (self.read_vector)(*index)))
                .collect::<Result<Vec<_>, _>>()?;
            let mut runs = Vec::new();
            for values in &vectors {
                for (part, values) in self.parts.iter().zip(self.split_parts(values)) {
                    let page_values = (0..self.count_pages(part))
                        .map(|page| values.slice(page * page_rows..(page + 1) * page_rows));
                    let levels = page_values.map(|values| (Level::Page, values));
                    let levels = [(part.level, values)].into_iter().chain(levels);
                    runs.extend(levels.map(|(level, values)| RowRun {
                        level,
                        offset: 0,
                        values,
                    }));
                }
            }
            let mut points = self.key.commit_runs(&runs).into_iter();
            for part in vectors.iter().flat_map(|_| self.parts) {
                unblinded.extend(points.next());
                pages.extend(points.by_ref().take(self.count_pages(part)));
            }
        }
        let blind_vector = |(points, vector): (&[UnblindedCommitment], &VectorIndex)| {
            let pairs = points.iter().copied().zip(self.list_blinders(*vector));
            self.key.blind_commitments(&Vec::from_iter(pairs))
        };
        let columns = unblinded.par_chunks(self.parts.len()).zip(self.vectors);
        let parts = columns.flat_map_iter(blind_vector).collect();
        Ok(ViewCommitments { parts, pages })
    }

    /// Fails unless `claims` is what [`Self::compute_commitments`] returns.
    pub fn check_commitments(&self, claims: &ViewCommitments) -> Result<(), StorageError> {
        let part_count = self.parts.len();
        let page_count: usize = self.parts.iter().map(|part| self.count_pages(part)).sum();
        let expected = [part_count, page_count].map(|count| count * self.vectors.len());
        if [claims.parts.len(), claims.pages.len()] != expected {
            return Err(StorageError::WrongCommitments);
        }
        let check_vector = |(index, vector): (usize, &VectorIndex)| {
            let commitments = claims.parts[index * part_count..].iter().copied();
            let pairs = Vec::from_iter(commitments.zip(self.list_blinders(*vector)));
            let points =
                (self.key.unblind_commitments(&pairs)).ok_or(StorageError::WrongCommitments)?;
            let mut remaining_pages = &claims.pages[index * page_count..];
            let (mut check, values) = (CommitmentCheck::new(self.key), (self.read_vector)(index)?);
            let parts = self.parts.iter().zip(self.split_parts(&values));
            for ((part, values), point) in parts.zip(points) {
                if part.level == Level::Page {
                    check.add_pages(values, &[point]);
                } else {
                    let pages;
                    (pages, remaining_pages) = remaining_pages.split_at(self.count_pages(part));
                    check.add_pages(values, pages);
                    check.add_parts(Level::Block, 0, pages, point);
                }
            }
            Ok::<_, StorageError>(check)
        };
        let check = (self.vectors.par_iter().enumerate().map(check_vector)).try_reduce(
            || CommitmentCheck::new(self.key),
            |left, right| Ok(left.merge(right)),
        )?;
        (check.verify().then_some(())).ok_or(StorageError::WrongCommitments)
    }
}
