//! The tree of a table's units, ordered by last day and hashed column by column.
//!
//! Every node has one digest for the units' descriptions and a separate digest per column: one
//! column for each vector, one for the view attestations and one for the content digests. The
//! columns meet only in the root, so a proof pays nothing per unit for the columns that it omits.

use std::sync::Arc;

use crate::CompressedPoint;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{DayRange, UnitInfo};

use super::trie::Item;
use crate::{LaneId, Unit, UnitId, ViewAttestation};

// Keyed hashing separates the domains within one BLAKE3 compression, where a namespace takes two.
const COMMITMENT_KEY: &[u8; 32] = b"tallyhouse/manifest-point/v1\0\0\0\0";
const COLUMN_KEY: &[u8; 32] = b"tallyhouse/manifest-column/v1\0\0\0";

pub(crate) struct ManifestLeaf {
    path: [u8; 15],
    pub unit: Arc<Unit>,
}

/// The digests of a subtree, for all columns or for those that a proof selects.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ManifestSummary {
    pub days: DayRange,
    /// Commits to the subtree's shape, its units' descriptions and its inner nodes' day bounds.
    pub description: Digest,
    pub columns: Vec<Digest>,
}

impl ManifestLeaf {
    pub fn new(unit: Arc<Unit>) -> Self {
        Self {
            path: Self::compute_path(&unit),
            unit,
        }
    }

    pub fn compute_path(unit: &Unit) -> [u8; 15] {
        let (lane_kind, lane_index) = match unit.id.lane {
            LaneId::Stream(index) => (0, index.into()),
            LaneId::Late => (1, 0),
            LaneId::Bulk(index) => (2, index),
        };
        let mut path = [0; 15];
        path[..4].copy_from_slice(&unit.days.last.abs_diff(i32::MIN).to_be_bytes());
        path[4] = lane_kind;
        path[5..7].copy_from_slice(&u16::to_be_bytes(lane_index));
        path[7..].copy_from_slice(&unit.id.first_row.to_be_bytes());
        path
    }
}

impl ManifestSummary {
    pub fn from_unit(
        id: UnitId,
        info: UnitInfo,
        commitments: &[CompressedPoint],
        views: Option<&[ViewAttestation]>,
    ) -> Self {
        let hash_point =
            |point: &CompressedPoint| Digest(blake3::keyed_hash(COMMITMENT_KEY, &point.0).into());
        let views = views.map(|views| Digest::hash_value("tallyhouse/manifest-views/v1", views));
        Self {
            days: info.days,
            description: Digest::hash_value("tallyhouse/manifest-unit/v1", &(id, info)),
            columns: commitments.iter().map(hash_point).chain(views).collect(),
        }
    }

    pub fn join(left: &Self, right: &Self) -> Self {
        let hash_pair = |(left, right): (&Digest, &Digest)| {
            Digest(blake3::keyed_hash(COLUMN_KEY, [left.0, right.0].as_flattened()).into())
        };
        let children = (left.days, left.description, right.days, right.description);
        Self {
            days: left.days.union(right.days),
            description: Digest::hash_value("tallyhouse/manifest-branch/v1", &children),
            columns: left
                .columns
                .iter()
                .zip(&right.columns)
                .map(hash_pair)
                .collect(),
        }
    }

    pub fn compute_root(&self) -> Digest {
        Digest::hash_value("tallyhouse/manifest-root/v1", self)
    }
}

impl Item for ManifestLeaf {
    type Summary = ManifestSummary;

    fn path(&self) -> &[u8] {
        &self.path
    }

    fn summarize_leaf(&self) -> ManifestSummary {
        let unit = &self.unit;
        let mut summary =
            ManifestSummary::from_unit(unit.id, unit.info(), &unit.commitments, Some(&unit.views));
        summary.columns.push(unit.content);
        summary
    }

    fn summarize_branch(_bit: u16, [left, right]: [&ManifestSummary; 2]) -> ManifestSummary {
        ManifestSummary::join(left, right)
    }
}
