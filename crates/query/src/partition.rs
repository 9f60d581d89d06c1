//! The canonical division of a query's units into pieces.
//!
//! Boundaries depend on unit ids, and near the tail on the attested views. They stay stable as the table grows and as segments move,
//! so cached pieces remain useful, and a coordinator cannot choose smaller ones.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{LaneId, ManifestUnit, SegmentId, State, Unit, UnitId};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_rpc::RpcError;

use crate::admission::AdmittedQuery;

/// Proving this many blocks takes about as long as proving, checking and merging one more piece.
const MAX_MERGED_BLOCKS: usize = 4;

/// Units that are proved together, because they share a replica set and change at a similar rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UnitGroup {
    /// The full segments of one run of a lane.
    Run { lane: LaneId, run: u64 },
    /// The segments with one index in a group of bulk lanes, which a load fills in time order.
    BulkGroup { first_lane: LaneId, index: u64 },
    /// The open segment of a bulk lane, after the lane's first run.
    OpenSegment(LaneId),
    /// The pages of the lanes of one stream set, or the larger units that their candidates hold.
    Tail { set: u8, level: Level },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceId {
    pub group: UnitGroup,
    /// Restricts the piece to some of the group's segments: the first, and `n` such that the group is
    /// cut after every `2^n` segments.
    pub segment: Option<(SegmentId, u8)>,
}

#[derive(Clone)]
pub struct PieceUnit {
    /// The index in the query's manifest.
    pub index: u32,
    pub segment: SegmentId,
    pub unit: Arc<Unit>,
}

#[derive(Clone)]
pub struct PieceUnits {
    pub id: PieceId,
    pub units: Vec<PieceUnit>,
}

impl UnitGroup {
    pub fn is_tail(self) -> bool {
        matches!(self, Self::Tail { .. })
    }
}

fn classify_unit(state: &State, unit: UnitId, segment: SegmentId) -> UnitGroup {
    let genesis = state.genesis();
    if let Some(set) = unit.lane.get_stream_set()
        && (unit.level != Level::Segment || state.is_segment_migrating(segment))
    {
        let level = unit.level.min(Level::Block);
        return UnitGroup::Tail { set, level };
    }
    let (lane, run) = (
        unit.lane,
        segment.index / u64::from(genesis.parameters().run_length),
    );
    let first_lane = genesis.get_lane_group(lane);
    match (unit.level, lane) {
        // Lane 0 takes short loads one after another, so its runs are in time order already.
        (level, LaneId::Bulk(1..)) if level == Level::Segment || run == 0 => UnitGroup::BulkGroup {
            first_lane,
            index: segment.index,
        },
        (Level::Segment, _) => UnitGroup::Run { lane, run },
        // A bulk lane's candidates are the replica set of its first run.
        _ if run == 0 => UnitGroup::Run { lane, run },
        _ => UnitGroup::OpenSegment(lane),
    }
}

/// Returns one piece for each group that has units in the query's time range.
pub fn partition_units(query: &AdmittedQuery) -> Result<Vec<PieceUnits>, RpcError> {
    let (state, manifest) = (&query.block.state, query.compiled.manifest_query());
    let mut groups = BTreeMap::<UnitGroup, Vec<PieceUnit>>::new();
    for (index, stored) in (0..).zip(state.list_units(manifest.table, manifest.days)?) {
        let segment = stored
            .unit
            .id
            .get_segment(state.genesis().geometry(), manifest.table);
        let group = classify_unit(state, stored.unit.id, segment);
        groups.entry(group).or_default().push(PieceUnit {
            index,
            segment,
            unit: stored.unit.clone(),
        });
    }
    merge_short_groups(query, &mut groups);
    let to_piece = |(group, units)| PieceUnits {
        id: PieceId {
            group,
            segment: None,
        },
        units,
    };
    Ok(groups.into_iter().map(to_piece).collect())
}

/// Moves the other groups that the stream lanes' candidates hold into the group of their pages, as
/// long as views make them cheaper to prove again at every version than to send as pieces.
fn merge_short_groups(query: &AdmittedQuery, groups: &mut BTreeMap<UnitGroup, Vec<PieceUnit>>) {
    let genesis = query.block.state.genesis();
    let geometry = genesis.geometry();
    let max_row_count = (MAX_MERGED_BLOCKS * geometry.row_capacity(Level::Block)) as f64;
    let mut merged = BTreeMap::<u8, (f64, Vec<PieceUnit>)>::new();
    groups.retain(|group, units| {
        let set = match *group {
            UnitGroup::Tail { set, level } => (level == Level::Block).then_some(set),
            UnitGroup::Run { lane, run } if genesis.is_run_on_candidates(lane, run) => {
                lane.get_stream_set()
            }
            _ => None,
        };
        let Some(set) = set else {
            return true;
        };
        let (merged_row_count, merged_units) = merged.entry(set).or_default();
        let row_count = *merged_row_count + query.views.estimate_row_count(geometry, units);
        let is_merged = row_count <= max_row_count;
        if is_merged {
            *merged_row_count = row_count;
            merged_units.append(units);
        }
        !is_merged
    });
    merged.retain(|_, (_, units)| !units.is_empty());
    for (set, (_, mut merged_units)) in merged {
        let level = Level::Page;
        let units = groups.entry(UnitGroup::Tail { set, level }).or_default();
        units.append(&mut merged_units);
        units.sort_by_key(|unit| unit.index);
    }
}

/// Returns the piece that a coordinator names, if it is canonical.
pub fn find_piece(query: &AdmittedQuery, id: PieceId) -> Result<PieceUnits, RpcError> {
    let group = partition_units(query)?
        .into_iter()
        .find(|piece| piece.id.group == id.group);
    let piece = match id.segment {
        None => group,
        Some((_, count_bits)) => group.and_then(|group| {
            group
                .split_segments(count_bits)
                .into_iter()
                .find(|piece| piece.id == id)
        }),
    };
    piece.ok_or_else(|| RpcError::invalid(format!("{id:?} is not a piece of the query")))
}

impl PieceUnits {
    /// Returns parts of `2^count_bits` segments. The last may have fewer.
    pub fn split_segments(&self, count_bits: u8) -> Vec<Self> {
        let segments = Vec::from_iter(self.list_segments());
        let to_piece = |segments: &[&[PieceUnit]]| Self {
            id: PieceId {
                segment: Some((segments[0][0].segment, count_bits)),
                ..self.id
            },
            units: segments.concat(),
        };
        let segment_count = 1usize.checked_shl(count_bits.into()).unwrap_or(usize::MAX);
        segments.chunks(segment_count).map(to_piece).collect()
    }

    /// Returns the units of each segment.
    pub fn list_segments(&self) -> impl Iterator<Item = &[PieceUnit]> {
        (self.units).chunk_by(|left, right| left.segment == right.segment)
    }

    pub fn project_units(&self, query: &AdmittedQuery) -> Vec<ManifestUnit> {
        let vectors = query.compiled.manifest_query().vectors.clone();
        let manifest = query.compiled.build_manifest_query(vectors, true);
        self.units
            .iter()
            .map(|unit| manifest.project_unit(&unit.unit))
            .collect()
    }

    pub fn count_rows(&self) -> u64 {
        self.units
            .iter()
            .map(|unit| u64::from(unit.unit.row_count))
            .sum()
    }

    /// Returns the nodes that may hold the piece, those that signed for most of it first. Among
    /// equals the order depends on `affinity` alone, so that all coordinators reach one node's cache.
    /// The second value is the number of nodes that signed for the most.
    pub fn rank_workers(&self, query: &AdmittedQuery, affinity: Digest) -> (Vec<NodeId>, usize) {
        let state = &query.block.state;
        let mut segment_counts = BTreeMap::<NodeId, usize>::new();
        for units in self.list_segments() {
            let segment = units[0].segment;
            for node in state.list_replica_set(segment).unwrap_or_default() {
                segment_counts.entry(node).or_default();
            }
            for node in state
                .get_holders(segment)
                .iter()
                .flat_map(|holders| &holders.nodes)
            {
                *segment_counts.entry(*node).or_default() += 1;
            }
        }
        // Every candidate gets every chunk, and the signers are just the fastest. Those that signed
        // for all lanes at once can be so few that they would become a hot spot.
        if self.id.group.is_tail()
            && let Some(PieceUnit { segment, .. }) = self.units.first()
            && let Ok(lane) = state.get_lane(segment.table, segment.lane)
        {
            for (node, count) in &mut segment_counts {
                *count = usize::from(*count > 0 && lane.candidates.contains(node));
            }
        }
        let mut nodes = Vec::from_iter(segment_counts.keys().copied());
        nodes.sort_by_cached_key(|node| {
            (
                Reverse(segment_counts[node]),
                Digest::hash_value("tallyhouse/worker-order/v1", &(affinity, node)),
            )
        });
        let maximum = segment_counts.values().max();
        let holder_count = nodes.partition_point(|node| segment_counts.get(node) == maximum);
        // A bulk segment goes to its signers only. Asking other nodes would get them penalized.
        if matches!(self.id.group, UnitGroup::BulkGroup { .. })
            && holder_count >= state.genesis().append_quorum()
        {
            nodes.retain(|node| segment_counts[node] > 0);
        }
        (nodes, holder_count)
    }
}
