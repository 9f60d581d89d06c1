//! Sets of units that one job reads, and the nodes that hold them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{ManifestQuery, ManifestUnit, SegmentId, TableId, Unit, UnitId};
use tallyhouse_primitives::{Geometry, Level, NodeId};
use tallyhouse_query_prover::RankWindows;
use tallyhouse_rpc::RpcError;

use crate::{admission::AdmittedQuery, messages::PieceId, service::QueryService};

#[derive(Clone, Default)]
pub struct PieceUnits {
    /// Sorted by id.
    pub units: Vec<Arc<Unit>>,
    /// The nodes that hold all of them. Only a coordinator sets this and `row_count`.
    pub holders: Vec<NodeId>,
    /// The estimated number of rows that a proof reads, after the choice of views.
    pub row_count: u64,
    /// If set, the piece may have intervals in place of the values outside these windows.
    pub windows: Option<Arc<RankWindows>>,
}

/// Returns the level of a streamed page or block, which a larger unit soon replaces, and
/// [`Level::Segment`] for any other unit. A cached piece lasts as long as its shortest-lived unit.
pub fn get_lifetime(id: UnitId) -> Level {
    match id.lane.get_stream_set() {
        Some(_) => id.level,
        None => Level::Segment,
    }
}

/// Returns the nodes that store the rows of the unit `id`, besides the coordinators.
fn list_unit_holders(state: &State, table: TableId, id: UnitId) -> Vec<NodeId> {
    let segment = id.get_segment(state.genesis().geometry(), table);
    let holders = match get_lifetime(id) {
        Level::Segment => state.get_holders(segment).map(|x| x.nodes.clone()),
        // Every candidate gets every chunk, and the signers are just the fastest. A closed
        // segment keeps its replica set when the lane's candidates change.
        Level::Page | Level::Block => state.list_replica_set(segment).ok(),
    };
    holders.unwrap_or_default()
}

impl PieceUnits {
    /// Returns the units that a coordinator names.
    pub fn from_id(
        service: &QueryService,
        query: &AdmittedQuery,
        id: &PieceId,
    ) -> Result<Self, RpcError> {
        Self::with_shards(service, query, id, &BTreeMap::new())
    }

    /// As [`Self::from_id`], and takes from `shards` those that this node does not know.
    pub fn with_shards(
        service: &QueryService,
        query: &AdmittedQuery,
        PieceId {
            windows,
            units: ids,
        }: &PieceId,
        shards: &BTreeMap<UnitId, Arc<Unit>>,
    ) -> Result<Self, RpcError> {
        if ids.is_empty() || !ids.is_sorted_by(|left, right| left < right) {
            return Err(RpcError::invalid(
                "a piece must name at least one unit, in strictly increasing order",
            ));
        }
        let find_unit = |id: &UnitId| {
            let unit = (service.materializer).find_unit(
                &query.block.state,
                query.request.message.table,
                *id,
            );
            (unit.or_else(|| shards.get(id).filter(|_| id.is_shard()).cloned()))
                .ok_or_else(|| RpcError::invalid(format!("the table has no unit {id:?}")))
        };
        Ok(Self {
            units: ids.iter().map(find_unit).collect::<Result<_, _>>()?,
            windows: windows.clone(),
            ..Self::default()
        })
    }

    pub fn get_id(&self) -> PieceId {
        PieceId {
            windows: self.windows.clone(),
            units: self.units.iter().map(|unit| unit.id).collect(),
        }
    }

    pub fn get_lifetime(&self) -> Level {
        let lifetimes = self.units.iter().map(|unit| get_lifetime(unit.id));
        lifetimes.min().unwrap_or(Level::Segment)
    }

    /// Returns the union of disjoint `parts`.
    pub fn unite(parts: impl IntoIterator<Item = Self>) -> Self {
        let add_part = |mut union: Self, part: Self| {
            union.units.extend(part.units);
            union.holders.retain(|node| part.holders.contains(node));
            union.row_count += part.row_count;
            union
        };
        let mut union = parts.into_iter().reduce(add_part).unwrap_or_default();
        union.units.sort_unstable_by_key(|unit| unit.id);
        union
    }

    pub fn project_units(&self, query: &AdmittedQuery) -> Vec<ManifestUnit> {
        let vectors = query.compiled.manifest_query().vectors.clone();
        let manifest = query.compiled.build_manifest_query(vectors, true);
        self.units
            .iter()
            .map(|x| manifest.project_unit(x))
            .collect()
    }
}

impl QueryService {
    /// Returns whether this node has the rows of `unit`, and the views of it that `query` may read.
    pub(crate) fn can_read_unit(&self, query: &AdmittedQuery, unit: &Unit) -> bool {
        (unit.id.is_shard() || self.store.has_unit(unit.content))
            && query.views.has_local_views(unit)
    }

    /// Returns each of `units` with its holders and its estimated rows. It may block on the disk.
    pub(crate) fn describe_units(
        &self,
        query: &AdmittedQuery,
        units: &[Arc<Unit>],
    ) -> Vec<PieceUnits> {
        let (state, table) = (&query.block.state, query.request.message.table);
        let coordinators = state.list_coordinators(table).unwrap_or_default();
        let replicated = state.list_replicated_segments(table).unwrap_or_default();
        let describe_unit = |unit: &Arc<Unit>| {
            let (segment, units) = (query.get_segment(unit.id), vec![unit.clone()]);
            let mut holders = BTreeSet::from_iter(list_unit_holders(state, table, unit.id));
            // The coordinators copy a segment at about the same time.
            if replicated.contains(&segment) && self.can_read_unit(query, unit) {
                holders.extend(&coordinators);
            }
            PieceUnits {
                row_count: (query.views).estimate_row_count(query.get_geometry(), &units) as u64,
                units,
                holders: holders.into_iter().collect(),
                windows: None,
            }
        };
        Vec::from_iter(units.iter().map(|x| {
            self.describe_shard(query, x)
                .unwrap_or_else(|| describe_unit(x))
        }))
    }
}

impl AdmittedQuery {
    /// Returns the units of `manifest` that the answer covers, sorted by id.
    pub fn list_units(&self, manifest: &ManifestQuery) -> Result<Vec<Arc<Unit>>, RpcError> {
        let units = self.block.state.list_selected_units(manifest)?;
        let mut units = Vec::from_iter(units.into_iter().cloned());
        (self.compiled).retain_covered_units(&mut units, |unit| (unit.info(), &unit.column_days));
        Ok(units)
    }

    /// Returns the other nodes that may have a piece of one segment: its signers, and the nodes to
    /// which it moves. A piece of several segments is divided instead.
    pub fn list_fallbacks(&self, piece: &PieceUnits) -> Vec<NodeId> {
        let (state, Some(segment)) = (&self.block.state, self.find_only_segment(piece)) else {
            return Vec::new();
        };
        let mut nodes = state.list_replica_set(segment).unwrap_or_default();
        nodes.extend(state.get_holders(segment).iter().flat_map(|x| &x.nodes));
        nodes
    }

    pub fn find_only_segment(&self, piece: &PieceUnits) -> Option<SegmentId> {
        let mut segments = piece.units.iter().map(|unit| self.get_segment(unit.id));
        (segments.next()).filter(|first| segments.all(|segment| segment == *first))
    }

    pub fn get_segment(&self, id: UnitId) -> SegmentId {
        id.get_segment(self.get_geometry(), self.request.message.table)
    }

    pub fn get_geometry(&self) -> Geometry {
        self.compiled.circuit().geometry()
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::{TestChain, derive_user_key};
    use tallyhouse_ledger_types::{BatchInfo, LaneId, LossReport, Operation, Record, SessionId};
    use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

    use super::*;

    #[test]
    fn the_pages_of_a_closed_segment_go_to_no_later_candidate() {
        let (mut chain, owner) = (TestChain::new(10, 1), derive_user_key(0));
        let schema = TableSchema::new(vec![Column {
            is_nullable: false,
            ..Column::new("day", DataType::Date, Role::Time)
        }]);
        let table = chain.create_table(&owner, "events", schema.unwrap());
        let batch = BatchInfo {
            writer: owner.identity(),
            session: SessionId {
                expires_at_ms: SessionId::NEVER_EXPIRES,
                nonce: [0; 16],
            },
            sequence: 0,
            feed: None,
            upsert: None,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: Default::default(),
            row_count: 5,
        };
        let today = DayRange::from_day((chain.next_timestamp_ms / 86_400_000) as i32);
        let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
        let chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| today);
        let page = chunk.units[0].id;
        chain.commit_record(chain.certify_chunk(chunk)).unwrap();
        let operation = Operation::SetRetention {
            name: tallyhouse_ledger_types::TableName {
                namespace: owner.identity(),
                name: "events".into(),
            },
            retention_days: 30,
        };
        chain.execute_operation(&owner, operation).unwrap();
        for reporter in &lane.candidates[2..] {
            let segment = SegmentId {
                table,
                lane: lane.id,
                index: 1,
            };
            let report = LossReport {
                segment,
                node: lane.candidates[0],
                expires_at_height: 1_000,
            };
            chain
                .commit_record(Record::LossReport(chain.sign_as_node(*reporter, report)))
                .unwrap();
        }
        let candidates = chain.state.get_lane(table, lane.id).unwrap().candidates;
        assert!(candidates.iter().any(|x| !lane.candidates.contains(x)));
        assert_eq!(
            list_unit_holders(&chain.state, table, page),
            lane.candidates
        );
    }
}
