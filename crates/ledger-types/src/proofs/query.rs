//! The reads that a client can ask a node to prove.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Identity;

use crate::{
    EscrowId, Grantee, LaneId, Parameters, Quota, SessionId, StateReader, TableId, TableName,
    TransactionId, ViewId, state::entry::TablePlacements,
};

/// The limit on the queries of one proof.
pub const MAX_STATE_QUERIES: usize = 4_096;

/// Each variant names the [`StateReader`] methods that succeed on its proof.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StateQuery {
    /// `get_totals`.
    Totals,
    /// `get_account`.
    Account(Identity),
    /// `get_outcome`.
    Outcome(TransactionId),
    /// `find_table`, and `get_table` for the table found.
    Table(TableName),
    /// `find_table`, and `get_table`, `get_access` and `check_privilege` for the table found.
    TableAccess {
        name: TableName,
        requester: Identity,
    },
    /// `get_table_head`.
    TableHead(TableId),
    /// `get_table` and `get_table_usage`.
    TableById(TableId),
    /// `list_tables`.
    Tables(Identity),
    /// `find_view_table`, and `get_table` and `list_views` for the table found.
    View(TableName),
    /// `list_views`.
    Views(TableId),
    /// `list_grants`, and `get_allowance` for each of its grantees.
    Grants(TableId),
    /// `get_access` and `check_privilege`.
    Access { table: TableId, requester: Identity },
    /// `find_lane`.
    Lane { table: TableId, lane: LaneId },
    /// `get_session` and `get_table_head`: a write receipt.
    Session {
        table: TableId,
        writer: Identity,
        session: SessionId,
    },
    /// `get_escrow`.
    Escrow(EscrowId),
    /// `list_escrows`, and `get_escrow` for any cluster.
    Escrows { table: TableId, buyer: Identity },
    /// `get_contribution` and `get_revenue`.
    Contribution { table: TableId, writer: Identity },
    /// `get_revenue`, `list_contributions` and `list_purchases`.
    Audit(TableId),
    /// `get_dictionary_quota`. For the owner, [`Self::TableById`] is enough.
    DictionaryQuota { table: TableId, writer: Identity },
    /// `get_reservation`, and from format 4 on `find_finished_load`.
    Reservation {
        table: TableId,
        writer: Identity,
        id: SessionId,
    },
    /// `get_upgrade_height`.
    Upgrade(u16),
    /// `get_replication`.
    Replication(TableId),
    /// `get_aggregate_terms`. From format 3 on.
    AggregateTerms { table: TableId, grantee: Grantee },
    /// `list_dropped_tables`. From format 3 on.
    DroppedTables(Identity),
    /// `list_value_reservations` and `list_value_fingerprints`. From format 3 on.
    ValueReservations(TableId),
    /// `read_generations` and `get_generation`. From format 4 on.
    Generations { table: TableId, view: ViewId },
    /// `find_membership`. From format 4 on.
    Membership,
    /// `get_table_placement`. From format 4 on.
    TablePlacement(TableId),
    /// `get_table_head` and `list_cohort_writers`. From format 4 on.
    Cohorts(TableId),
    /// [`Quota::list_for_table`]. From format 4 on.
    Quotas(TableId),
    /// `list_index_runs`. From format 4 on.
    IndexRuns(TableId),
    /// `list_proposals` and `get_rebalancing`. From format 4 on.
    PendingMembershipChanges,
    /// `check_privilege` for DELETE and UPDATE, `list_row_roots` and `get_row_root`. From format 4 on.
    Mutation { table: TableId, requester: Identity },
    /// `list_recoverable_tables`, and `get_table_head` for each. From format 4 on.
    RecoverableTables(Identity),
    /// `get_load_page` and `find_unrecorded_loads`. From format 6 on.
    LoadPage {
        table: TableId,
        writer: Identity,
        index: u16,
    },
    /// `list_checkpoints`. From format 6 on.
    Checkpoints,
}

impl StateQuery {
    /// Makes the reads that the proof of this query must cover.
    pub fn run_reads(&self, state: &impl StateReader) {
        match *self {
            Self::Totals => _ = state.get_totals(),
            Self::Mutation { table, requester } => {
                _ = (
                    state.check_mutation_privilege(table, requester),
                    state.list_row_roots(table),
                )
            }
            Self::RecoverableTables(owner) => {
                for (table, _) in state.list_recoverable_tables(owner) {
                    _ = state.get_table_head(table);
                }
            }
            Self::Account(key) => _ = state.get_account(key),
            Self::Outcome(transaction) => _ = state.get_outcome(transaction),
            Self::Table(ref name) => _ = state.find_table(name),
            Self::TableAccess {
                ref name,
                requester,
            } => {
                _ = state
                    .find_table(name)
                    .map(|table| state.get_access(table.id, requester));
            }
            Self::TableHead(table) => _ = state.get_table_head(table),
            Self::TableById(table) => _ = (state.get_table(table), state.get_table_usage(table)),
            Self::Tables(namespace) => _ = state.list_tables(namespace),
            Self::View(ref name) => {
                _ = state
                    .find_view_table(name)
                    .map(|table| (state.get_table(table), state.list_views(table)));
            }
            Self::Views(table) => _ = state.list_views(table),
            Self::Grants(table) => {
                for (grantee, _) in state.list_grants(table) {
                    _ = state.get_allowance(table, grantee);
                }
            }
            Self::Access { table, requester } => _ = state.get_access(table, requester),
            Self::Lane { table, lane } => _ = state.find_lane(table, lane),
            Self::Session {
                table,
                writer,
                session,
            } => {
                _ = (
                    state.get_session(table, writer, session),
                    state.get_table_head(table),
                );
            }
            Self::Reservation { table, writer, id } => {
                _ = (
                    state.get_reservation(table, writer, id),
                    state.find_finished_load(table, writer, id),
                )
            }
            Self::LoadPage {
                table,
                writer,
                index,
            } => {
                _ = (
                    state.get_load_page(table, writer, index),
                    state.find_unrecorded_loads(table, writer),
                )
            }
            Self::Cohorts(table) => {
                _ = (
                    state.get_table_head(table),
                    state.list_cohort_writers(table),
                )
            }
            Self::Quotas(table) => _ = Quota::list_for_table(state, &Parameters::default(), table),
            Self::Upgrade(version) => _ = state.get_upgrade_height(version),
            Self::Replication(table) => _ = state.get_replication(table),
            Self::AggregateTerms { table, grantee } => {
                _ = state.get_aggregate_terms(table, grantee)
            }
            Self::ValueReservations(table) => {
                _ = (
                    state.list_value_reservations(table, 0),
                    state.list_value_fingerprints(table),
                );
            }
            Self::DroppedTables(namespace) => _ = state.list_dropped_tables(namespace),
            Self::Generations { table, view } => _ = state.read_generations(table, view),
            Self::IndexRuns(table) => _ = state.list_index_runs(table),
            Self::PendingMembershipChanges => {
                _ = (state.list_proposals(0), state.get_rebalancing())
            }
            Self::Checkpoints => _ = state.list_checkpoints(),
            Self::Membership => _ = state.find_membership(),
            Self::TablePlacement(table) => _ = state.get::<TablePlacements>(&(), &table),
            Self::Escrow(id) => _ = state.get_escrow(id),
            Self::Escrows { table, buyer } => _ = state.list_escrows(table, buyer),
            Self::Contribution { table, writer } => {
                _ = (
                    state.get_contribution(table, writer),
                    state.get_revenue(table),
                );
            }
            Self::DictionaryQuota { table, writer } => {
                _ = state.get_dictionary_quota(table, writer)
            }
            Self::Audit(table) => {
                _ = (
                    state.get_revenue(table),
                    state.list_contributions(table),
                    state.list_purchases(table),
                );
            }
        }
    }
}
