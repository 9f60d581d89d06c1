//! Incremental commitments to units of every level, and the hints that open them.

use std::{
    fmt,
    iter::Sum,
    ops::{Add, AddAssign},
    sync::Arc,
};

use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tallyhouse_curve::{
    CurveBackend, G1Affine, G1Projective, Group, RootHint, decompress_points, normalize_points,
};
use tallyhouse_field::{Scalar, ScalarExt};
use tallyhouse_opening::LEVELS;
use tallyhouse_primitives::{IntSlice, Level, codec};

use crate::{
    Commitment, ProverKey, Scalars,
    msm::{compute_joint_msms, compute_tabled_msms},
};

/// Bounds the memory of one joint MSM. More runs than this would save almost nothing.
const MAX_JOINT_RUNS: usize = 64;
/// This many runs at one position have enough bit planes to repay tables of the sums of their bases.
const MIN_TABLED_RUNS: usize = 1_024;

/// A commitment without a blinder. As secret as the rows, since it can test a guess about them.
///
/// The default commits to zeros. Commitments to disjoint rows of one unit add up to the commitment
/// to their union. Serializes as 96 bytes; decoding checks the curve equation but not the subgroup.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct UnblindedCommitment(pub(crate) G1Affine);

/// Consecutive values of one vector within a unit.
#[derive(Debug, Clone, Copy)]
pub struct RowRun<'a> {
    pub level: Level,
    /// The row index of the first value, counted from the start of the unit.
    pub offset: usize,
    pub values: IntSlice<'a>,
}

/// What a prover needs, besides the rows, to open one commitment. Secret, and cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct UnitHint {
    level: Level,
    blinder: Scalar,
    /// The unit's pages and blocks, for the levels below `level`.
    pub(crate) parts: [Arc<[UnblindedCommitment]>; 2],
    /// The blinder that each of `parts` includes. Empty if they include none.
    pub(crate) part_blinders: [Arc<[Scalar]>; 2],
}

impl UnitHint {
    /// Returns the hint of a page: a witness page, or any version of a partial page.
    pub fn for_page(blinder: Scalar) -> Self {
        Self {
            level: Level::Page,
            blinder,
            parts: Default::default(),
            part_blinders: Default::default(),
        }
    }

    /// Returns the hint of a block, given its `fanout` page-level commitments in row order.
    pub fn for_block(blinder: Scalar, pages: impl Into<Arc<[UnblindedCommitment]>>) -> Self {
        Self {
            level: Level::Block,
            parts: [pages.into(), Arc::default()],
            ..Self::for_page(blinder)
        }
    }

    /// As [`Self::for_block`], given the hiding commitment and the blinder of each page. An opening
    /// cancels those blinders in the field, which costs far less than unblinding each point. Returns
    /// `None` if a commitment is not a point of the curve.
    pub fn for_blinded_pages(blinder: Scalar, pages: &[(Commitment, Scalar)]) -> Option<Self> {
        Self::for_block(blinder, []).with_blinded_parts(Level::Page, pages)
    }

    /// As [`Self::for_blinded_pages`], for a segment.
    pub fn for_blinded_blocks(
        blinder: Scalar,
        blocks: &[(Commitment, Scalar)],
        pages: &[(Commitment, Scalar)],
    ) -> Option<Self> {
        (Self::for_segment(blinder, [], []).with_blinded_parts(Level::Page, pages)?)
            .with_blinded_parts(Level::Block, blocks)
    }

    fn with_blinded_parts(mut self, level: Level, parts: &[(Commitment, Scalar)]) -> Option<Self> {
        let (encodings, blinders): (Vec<_>, Vec<_>) = parts.iter().copied().unzip();
        let points = decompress_points(&encodings).ok()?.into_iter();
        self.parts[level as usize] = points.map(UnblindedCommitment).collect();
        self.part_blinders[level as usize] = blinders.into();
        Some(self)
    }

    /// Returns the hint of a segment, given its `fanout` block-level and `fanout^2` page-level
    /// commitments in row order.
    pub fn for_segment(
        blinder: Scalar,
        blocks: impl Into<Arc<[UnblindedCommitment]>>,
        pages: impl Into<Arc<[UnblindedCommitment]>>,
    ) -> Self {
        Self {
            level: Level::Segment,
            parts: [pages.into(), blocks.into()],
            ..Self::for_page(blinder)
        }
    }

    /// Returns the hint of zeros without a blinder, whose commitment is the identity.
    pub fn for_identity(level: Level, fanout: usize) -> Self {
        let build_parts = |count| vec![UnblindedCommitment::default(); count];
        match level {
            Level::Page => Self::for_page(Scalar::default()),
            Level::Block => Self::for_block(Scalar::default(), build_parts(fanout)),
            Level::Segment => Self::for_segment(
                Scalar::default(),
                build_parts(fanout),
                build_parts(fanout * fanout),
            ),
        }
    }

    pub fn level(&self) -> Level {
        self.level
    }

    pub fn blinder(&self) -> Scalar {
        self.blinder
    }
}

/// Derives a blinder from a secret, uniform `seed`.
///
/// # Soundness
///
/// Hiding needs a distinct `label` for every commitment that one seed blinds, such as a tuple of
/// the level, the unit's position and the vector index.
pub fn derive_blinder(seed: &[u8; 32], label: &impl Serialize) -> Scalar {
    hash_to_scalar(seed, &("tallyhouse/blinder/v1", label))
}

/// Hashes `message`, which starts with a namespace, to a uniform scalar under `key`.
pub(crate) fn hash_to_scalar(key: &[u8; 32], message: &impl Serialize) -> Scalar {
    let mut hasher = blake3::Hasher::new_keyed(key);
    hasher.update(&codec::encode(message));
    let mut bytes = [0; 64];
    hasher.finalize_xof().fill(&mut bytes);
    Scalar::from_uniform_bytes(&bytes)
}

impl ProverKey {
    /// Commits to each run as a unit whose other rows are zero, on the current Rayon pool. Runs
    /// with the same level and offset share their point additions, so pass all of them in one call.
    ///
    /// # Panics
    ///
    /// If a run extends past the end of its unit.
    pub fn commit_runs(&self, runs: &[RowRun<'_>]) -> Vec<UnblindedCommitment> {
        let get_position = |index: &usize| (runs[*index].level, runs[*index].offset);
        let mut order = Vec::from_iter(0..runs.len());
        order.sort_by_key(get_position);
        let groups = order.chunk_by(|left, right| get_position(left) == get_position(right));
        let tasks = Vec::from_iter(groups.flat_map(|group| match group.len() {
            MIN_TABLED_RUNS.. => group.chunks(group.len()),
            _ => group.chunks(MAX_JOINT_RUNS),
        }));
        let commit_task = |indexes: &[usize]| {
            let (level, offset) = get_position(&indexes[0]);
            let vectors = Vec::from_iter(indexes.iter().map(|index| runs[*index].values));
            let row_count = vectors.iter().fold(0, |max, values| values.len().max(max));
            let bases = self.get_bases(level, offset..offset + row_count);
            match vectors.len() {
                MIN_TABLED_RUNS.. => {
                    compute_tabled_msms(CurveBackend::default(), bases.as_slice(), &vectors)
                }
                _ => compute_joint_msms(bases, &vectors),
            }
        };
        let sums: Vec<_> = tasks.into_par_iter().flat_map_iter(commit_task).collect();
        let mut commitments = vec![UnblindedCommitment::default(); runs.len()];
        for (index, sum) in order.into_iter().zip(normalize_points(&sums)) {
            commitments[index] = UnblindedCommitment(sum);
        }
        commitments
    }

    /// Blinds each commitment. A result is hiding if its blinder is uniform, secret and used once.
    pub fn blind_commitments(
        &self,
        commitments: &[(UnblindedCommitment, Scalar)],
    ) -> Vec<Commitment> {
        let pairs = commitments
            .iter()
            .map(|(point, blinder)| (G1Projective::from(point.0), *blinder));
        let (points, blinders): (Vec<_>, Vec<_>) = pairs.unzip();
        self.blind_points(points, &blinders)
    }

    /// As [`Self::blind_commitments`], with the hints for [`ClaimedPoint::decode_commitments`](crate::ClaimedPoint::decode_commitments).
    pub fn blind_with_hints(
        &self,
        commitments: &[(UnblindedCommitment, Scalar)],
    ) -> (Vec<Commitment>, Vec<RootHint>) {
        let mut sums = self.compute_masks(&Vec::from_iter(commitments.iter().map(|x| x.1)));
        (sums.iter_mut().zip(commitments)).for_each(|(sum, (point, _))| *sum += point.0);
        let points = normalize_points(&sums);
        let hints = points.as_chunks().0.iter().map(RootHint::new).collect();
        (points.into_iter().map(Into::into).collect(), hints)
    }

    /// Commits to `values`, zero-extended to a unit of `level`, and computes the unit's hint.
    ///
    /// # Panics
    ///
    /// If `values` is longer than the unit.
    pub fn commit_unit(
        &self,
        level: Level,
        values: IntSlice<'_>,
        blinder: Scalar,
    ) -> (Commitment, UnitHint) {
        self.commit_units(level, &[(values.into(), blinder)])
            .remove(0)
    }

    /// Applies [`Self::commit_unit`] to each pair of values and blinder, faster than one by one.
    pub fn commit_units(
        &self,
        level: Level,
        vectors: &[(Scalars<'_>, Scalar)],
    ) -> Vec<(Commitment, UnitHint)> {
        let (vectors, blinders): (Vec<_>, Vec<_>) = vectors.iter().copied().unzip();
        let mut hints = Vec::from_iter(blinders.iter().map(|blinder| UnitHint {
            level,
            ..UnitHint::for_page(*blinder)
        }));
        for part_level in LEVELS.into_iter().filter(|other| *other < level) {
            let capacity = self.geometry().row_capacity(part_level);
            let starts = (0..self.geometry().row_capacity(level)).step_by(capacity);
            let parts = (vectors.iter())
                .flat_map(|x| starts.clone().map(|start| x.slice(start..start + capacity)));
            let points = normalize_points(&self.commit_vectors(part_level, &Vec::from_iter(parts)));
            for (hint, points) in hints.iter_mut().zip(points.chunks(starts.len())) {
                hint.parts[part_level as usize] =
                    points.iter().copied().map(UnblindedCommitment).collect();
            }
        }
        let commitments = self.blind_points(self.commit_vectors(level, &vectors), &blinders);
        commitments.into_iter().zip(hints).collect()
    }
}

impl Sum for UnblindedCommitment {
    fn sum<I: Iterator<Item = Self>>(commitments: I) -> Self {
        Self(
            commitments
                .fold(G1Projective::identity(), |sum, point| sum + point.0)
                .into(),
        )
    }
}

impl Add for UnblindedCommitment {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        [self, other].into_iter().sum()
    }
}

impl AddAssign for UnblindedCommitment {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Serialize for UnblindedCommitment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.to_uncompressed())
    }
}

impl<'de> Deserialize<'de> for UnblindedCommitment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: [u8; 96] = serde_bytes::deserialize(deserializer)?;
        Option::from(G1Affine::from_uncompressed_unchecked(&bytes))
            .map(Self)
            .ok_or_else(|| D::Error::custom("unblinded commitment is not on the curve"))
    }
}

impl fmt::Debug for UnblindedCommitment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("UnblindedCommitment")
    }
}

impl fmt::Debug for UnitHint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "UnitHint({:?})", self.level)
    }
}
