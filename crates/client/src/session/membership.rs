//! What a client knows of the membership, and of the nodes that serve a table.
//!
//! It starts from the genesis file, and reads the membership when a verified entry names a node that
//! it does not know. Queries and writes therefore need no further call while no node has joined.

use std::sync::Arc;

use tallyhouse_ledger::{
    Lane, LaneId, Membership, Replication, StateQuery, StateReader, TableHead, TablePlacement,
};
use tallyhouse_primitives::{Geometry, NodeId};
use tallyhouse_rpc::messages::state::HeaderChoice;

use super::{Session, StateRead, choose_read_nodes};
use crate::ClientError;

/// The verified entries that determine the coordinators of a table.
pub(crate) struct Coordinators {
    /// Those of the first stream lane.
    pub candidates: Vec<NodeId>,
    placement: TablePlacement,
    replication: Replication,
}

impl Coordinators {
    pub fn list_read_replicas(&self, geometry: Geometry, row_count: u64) -> Vec<NodeId> {
        (self.placement).list_read_replicas(geometry, row_count, &self.candidates, self.replication)
    }
}

impl Session {
    /// Returns the newest membership that this session has verified.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.membership.lock().clone()
    }

    /// Returns the verified membership at a recent header of at least `min_height`, and adopts it.
    pub async fn read_membership(
        &self,
        min_height: u64,
    ) -> Result<StateRead<Arc<Membership>>, ClientError> {
        let initial = self.genesis.initial_membership();
        // Nodes of earlier formats cannot decode `StateQuery::Membership`.
        let choice = self.choose_recent_header(false, min_height);
        let read = self.read_state(choice, vec![StateQuery::Totals], |_| initial.clone());
        let mut read = read.await?;
        if read.header().get_rules().has_stored_membership {
            let choice = self.choose_recent_header(false, read.header().height);
            let stored = self.read_state(choice, vec![StateQuery::Membership], |state| {
                state.find_membership().unwrap_or(initial).clone()
            });
            read = stored.await?;
        }
        let mut known = self.membership.lock();
        if read.value.version > known.version {
            self.pool.update_membership(&read.value);
            *self.read_nodes.lock() = choose_read_nodes(&read.value);
            *known = read.value.clone();
        }
        Ok(read)
    }

    /// Learns the keys and addresses of `nodes`, which the state at `height` names.
    pub(crate) async fn resolve_nodes(
        &self,
        nodes: &[NodeId],
        height: u64,
    ) -> Result<(), ClientError> {
        let known = self.get_membership();
        if nodes.iter().any(|node| known.get_node(*node).is_none()) {
            Box::pin(self.read_membership(height)).await?;
        }
        Ok(())
    }

    /// Reads the coordinators of the table of a verified `head`.
    pub(crate) async fn read_coordinators(
        &self,
        head: &TableHead,
        choice: HeaderChoice,
    ) -> Result<Coordinators, ClientError> {
        let (table, lane, genesis) = (head.table, LaneId::Stream(0), &self.genesis);
        let is_stored = head.get_rules().has_stored_placement;
        let mut queries = vec![
            StateQuery::Lane { table, lane },
            StateQuery::Replication(table),
        ];
        queries.extend(is_stored.then_some(StateQuery::TablePlacement(table)));
        let read = self.read_state(choice, queries, |state| {
            let stored_lane = state.find_lane(table, lane);
            Coordinators {
                candidates: (stored_lane.unwrap_or_else(|| Lane::new(genesis, table, lane)))
                    .candidates,
                placement: match is_stored {
                    true => state.get_table_placement(genesis, table).into_owned(),
                    false => genesis.initial_placement().place_table(table),
                },
                replication: state.get_replication(table),
            }
        });
        let read = read.await?;
        let Coordinators {
            candidates,
            placement,
            ..
        } = &read.value;
        let nodes = [candidates.as_slice(), &placement.read_replica_order].concat();
        self.resolve_nodes(&nodes, read.header().height).await?;
        Ok(read.value)
    }
}
