//! Typed reads that work on a node's full state and on a client's verified proof alike.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_plan::DimensionAllowance;
use tallyhouse_primitives::{ClusterId, Identity, NodeId, codec::Extension};
use tallyhouse_schema::CohortId;

use super::{
    entry::*,
    governance::{MembershipProposal, Rebalancing},
    load_records::{LoadPage, UnrecordedLoads},
};
use crate::{
    Access, Account, AggregateTerms, Contribution, DictionaryQuota, Escrow, EscrowId,
    FingerprintPage, FinishedLoad, Generation, GenerationId, Genesis, Grant, Grantee, Lane, LaneId,
    LoadFingerprint, Membership, Privilege, Purchases, RecoverableTable, Rejection, Replication,
    Reservation, Revenue, RowRoot, SegmentId, SegmentInterval, Session, SessionId, Table,
    TableHead, TableId, TableName, TablePlacement, TableUsage, Totals, TransactionId,
    ValueReservation, ValueReservationId, View, ViewId, WriterRows,
};

/// The result of an executed transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The height of the block that executed it.
    pub height: u64,
    pub expires_at_ms: u64,
    /// Whether the state root omits the free text of the rejection, so that releases may word it
    /// differently. The node that sends the outcome can then alter that text, and nothing else.
    #[serde(with = "Extension::<2>")]
    pub has_unsigned_text: bool,
    /// The first failure, in which case no operation took effect.
    pub result: Result<(), Rejection>,
}

/// The untyped reads that [`StateReader`] is built on.
pub trait EntrySource {
    /// Returns the entries whose path starts with `prefix`: a group's 32 bytes or a whole path.
    fn list_entries(&self, prefix: &[u8]) -> impl Iterator<Item = &Entry>;
}

impl<T: EntrySource> StateReader for T {}

/// Reads of the state. Lists are sorted by their keys.
pub trait StateReader: EntrySource {
    #[doc(hidden)]
    fn get<C: Collection>(&self, group: &C::Group, key: &C::Key) -> Option<&C::Value> {
        let entry = self.list_entries(&C::compute_path(group, key)).next()?;
        C::match_entry(entry).map(|(_, value)| value)
    }

    #[doc(hidden)]
    fn list<C: Collection<Key: Clone + Ord, Value: Clone>>(
        &self,
        group: &C::Group,
    ) -> Vec<(C::Key, C::Value)> {
        let prefix = C::compute_prefix(group);
        let entries = self.list_entries(&prefix).filter_map(C::match_entry);
        let mut entries = Vec::from_iter(entries.map(|(key, value)| (key.clone(), value.clone())));
        entries.sort_by(|(left, _), (right, _)| left.cmp(right));
        entries
    }

    fn get_totals(&self) -> Totals {
        self.get::<NetworkTotals>(&(), &())
            .copied()
            .unwrap_or_default()
    }

    /// `None` means [`Genesis::initial_membership`].
    fn find_membership(&self) -> Option<&Arc<Membership>> {
        self.get::<Memberships>(&(), &())
    }

    /// Returns the proposals that have not expired at `timestamp_ms`, oldest first.
    fn list_proposals(&self, timestamp_ms: u64) -> Vec<Arc<MembershipProposal>> {
        let proposals = self.list::<Proposals>(&()).into_iter().map(|(_, x)| x);
        let mut proposals = Vec::from_iter(proposals.filter(|x| x.expires_at_ms > timestamp_ms));
        proposals.sort_by_key(|proposal| proposal.expires_at_ms);
        proposals
    }

    /// Returns the latest checkpoints, the oldest first.
    fn list_checkpoints(&self) -> &[crate::Checkpoint] {
        self.get::<Checkpoints>(&(), &()).map_or(&[], Vec::as_slice)
    }

    fn get_rebalancing(&self) -> Option<&Arc<Rebalancing>> {
        self.get::<Rebalancings>(&(), &())
    }

    fn get_table_placement(&self, genesis: &Genesis, table: TableId) -> Cow<'_, TablePlacement> {
        match self.get::<TablePlacements>(&(), &table) {
            Some(stored) => Cow::Borrowed(stored),
            None => Cow::Owned(genesis.initial_placement().place_table(table)),
        }
    }

    fn get_replication(&self, table: TableId) -> Replication {
        self.get::<Replications>(&(), &table)
            .copied()
            .unwrap_or_default()
    }

    fn get_account(&self, key: Identity) -> Account {
        self.get::<Accounts>(&(), &key).copied().unwrap_or_default()
    }

    /// Returns every account that ever held credits or a table.
    fn list_accounts(&self) -> Vec<(Identity, Account)> {
        self.list::<Accounts>(&())
    }

    /// Returns a transaction's outcome. `None` at a header whose timestamp is at or after the
    /// transaction's expiry, and within `OUTCOME_RETENTION_MS` of it, means that it never executes.
    fn get_outcome(&self, transaction: TransactionId) -> Option<Outcome> {
        self.get::<Outcomes>(&(), &transaction).cloned()
    }

    fn find_table(&self, name: &TableName) -> Option<Table> {
        self.get_table(*self.get::<TableNames>(&name.namespace, &name.name)?)
    }

    fn get_table(&self, id: TableId) -> Option<Table> {
        Some(Table {
            id,
            definition: self.get::<TableDefinitions>(&(), &id)?.clone(),
            head: self.get_table_head(id)?.clone(),
        })
    }

    fn get_table_head(&self, table: TableId) -> Option<&TableHead> {
        self.get::<TableHeads>(&(), &table)
    }

    fn get_table_usage(&self, table: TableId) -> Option<TableUsage> {
        self.get::<TableUsages>(&(), &table).copied()
    }

    fn get_dictionary_quota(
        &self,
        table: TableId,
        writer: Identity,
    ) -> Result<DictionaryQuota, Rejection> {
        let definition = self
            .get_table(table)
            .ok_or(Rejection::UnknownTable(table))?
            .definition;
        let grantee_usage = (writer != definition.get_owner()).then(|| {
            // Keys are free, so all writers that rely on a PUBLIC grant share one quota.
            let own_grant = self.get::<Grants>(&table, &(Grantee::Key(writer), Privilege::Insert));
            let grantee = own_grant.map_or(Grantee::Public, |_| Grantee::Key(writer));
            let usage = self.get::<DictionaryUsages>(&table, &grantee);
            (grantee, usage.cloned().unwrap_or_default())
        });
        Ok(DictionaryQuota {
            table_usage: self.get_table_usage(table).unwrap_or_default(),
            grantee_usage,
        })
    }

    /// Returns the reservations of dictionary capacity that have not expired at `timestamp_ms`, and
    /// those that they overlap.
    fn list_value_reservations(
        &self,
        table: TableId,
        timestamp_ms: u64,
    ) -> Vec<Arc<ValueReservation>> {
        let stored = self.get::<ValueReservations>(&(), &table);
        let mut reservations = stored.cloned().unwrap_or_default();
        ValueReservation::remove_unneeded(&mut reservations, timestamp_ms);
        reservations
    }

    /// Returns the published pages of each reservation, expired ones included.
    fn list_value_fingerprints(
        &self,
        table: TableId,
    ) -> BTreeMap<ValueReservationId, Vec<FingerprintPage>> {
        let mut pages = BTreeMap::<_, Vec<_>>::new();
        for ((id, _), page) in self.list::<ValueFingerprints>(&table) {
            pages.entry(id).or_default().push(page);
        }
        pages
    }

    /// Returns the name and head of every table of a namespace.
    fn list_tables(&self, namespace: Identity) -> Vec<(String, TableHead)> {
        let names = self.list::<TableNames>(&namespace).into_iter();
        names
            .filter_map(|(name, id)| Some((name, self.get_table_head(id)?.clone())))
            .collect()
    }

    /// Returns the dropped tables of a namespace, which may still have escrows and revenue.
    fn list_dropped_tables(&self, namespace: Identity) -> Vec<TableId> {
        let entries = self.list::<DroppedTables>(&namespace).into_iter();
        entries.map(|(table, ())| table).collect()
    }

    /// Returns the dropped tables that `owner` can restore, in the order of their drops.
    fn list_recoverable_tables(&self, owner: Identity) -> Vec<(TableId, RecoverableTable)> {
        let mut tables = self.list::<RecoverableTables>(&owner);
        tables.sort_by_key(|(_, table)| table.dropped_at_ms);
        tables
    }

    /// Returns the table that the view `name` is defined on. Views and tables share a namespace.
    fn find_view_table(&self, name: &TableName) -> Option<TableId> {
        self.get::<ViewNames>(&name.namespace, &name.name).copied()
    }

    fn list_views(&self, table: TableId) -> Vec<Arc<View>> {
        self.list::<Views>(&table)
            .into_iter()
            .map(|(_, view)| view)
            .collect()
    }

    /// Returns the runs whose holders derive one generation of each index, in ascending order.
    fn list_index_runs(&self, table: TableId) -> &[SegmentInterval] {
        self.get::<IndexRuns>(&(), &table).map_or(&[], |x| x)
    }

    /// Sorted by id. Also returns the generations that a larger one is about to replace.
    fn read_generations(&self, table: TableId, view: ViewId) -> Vec<Generation> {
        let entries = self.list::<Generations>(&(table, view)).into_iter();
        entries.map(|(_, generation)| *generation).collect()
    }

    fn get_generation(&self, table: TableId, id: GenerationId) -> Option<&Generation> {
        (self.get::<Generations>(&(table, id.view), &id.segments)).map(Box::as_ref)
    }

    fn list_grants(&self, table: TableId) -> Vec<(Grantee, Grant)> {
        let grants = self.list::<Grants>(&table).into_iter();
        grants
            .map(|((grantee, _), grant)| (grantee, grant))
            .collect()
    }

    /// Returns the terms of the AGGREGATE grant to exactly `grantee`.
    fn get_aggregate_terms(&self, table: TableId, grantee: Grantee) -> Option<&AggregateTerms> {
        match self.get::<Grants>(&table, &(grantee, Privilege::Aggregate))? {
            Grant::Aggregate(terms) => Some(terms),
            _ => None,
        }
    }

    /// Returns the dimension allowance of the AGGREGATE grant to `grantee`, if there is such a
    /// grant and it limits a dimension.
    fn get_allowance(&self, table: TableId, grantee: Grantee) -> Option<DimensionAllowance> {
        let terms = self.get_aggregate_terms(table, grantee)?;
        let schema = &self.get::<TableDefinitions>(&(), &table)?.schema;
        let initial = terms.policy.create_allowance(schema)?;
        Some((self.get::<Allowances>(&table, &grantee).cloned()).unwrap_or(initial))
    }

    /// Returns what `requester` may do with `table`, or `None` if the table is dropped or does not exist.
    fn get_access(&self, table: TableId, requester: Identity) -> Option<Access> {
        let (access, terms) = self.get_access_parts(table, requester)?;
        Some(Access {
            aggregate: terms.cloned(),
            ..access
        })
    }

    /// As [`Self::get_access`], but borrows `aggregate`, which can be large, and returns it separately.
    #[doc(hidden)]
    fn get_access_parts(
        &self,
        table: TableId,
        requester: Identity,
    ) -> Option<(Access, Option<&AggregateTerms>)> {
        let definition = self.get::<TableDefinitions>(&(), &table)?;
        if definition.alterations.ownership.is_dropped {
            return None;
        }
        let is_owner = definition.get_owner() == requester;
        let find_grant = |privilege| {
            let get_grant = |grantee| self.get::<Grants>(&table, &(grantee, privilege));
            get_grant(Grantee::Key(requester)).or_else(|| get_grant(Grantee::Public))
        };
        let can_select = is_owner || find_grant(Privilege::Select).is_some();
        let aggregate = match find_grant(Privilege::Aggregate) {
            Some(Grant::Aggregate(terms)) => Some(terms),
            _ => None,
        };
        let own = Grantee::Key(requester);
        let has_own_grant = (self.get::<Grants>(&table, &(own, Privilege::Aggregate))).is_some();
        let mut allowances = Vec::new();
        if let Some(terms) = aggregate.filter(|_| !can_select)
            && terms.policy.create_allowance(&definition.schema).is_some()
        {
            let is_bound_by_public = !has_own_grant || terms.policy.dimension_sets.is_empty();
            let grantees = [own]
                .into_iter()
                .chain(is_bound_by_public.then_some(Grantee::Public));
            allowances.extend(grantees.filter_map(|x| Some((x, self.get_allowance(table, x)?))));
        }
        let access = Access {
            is_owner,
            can_insert: is_owner || find_grant(Privilege::Insert).is_some(),
            can_select,
            aggregate: None,
            aggregate_grantee: if has_own_grant { own } else { Grantee::Public },
            allowances,
        };
        Some((access, aggregate))
    }

    /// Succeeds if `requester` owns `table` or has `privilege` on it. Except for DELETE and UPDATE, it
    /// reads what `get_access` does.
    fn check_privilege(
        &self,
        table: TableId,
        requester: Identity,
        privilege: Privilege,
    ) -> Result<(), Rejection> {
        let (access, terms) = self
            .get_access_parts(table, requester)
            .ok_or(Rejection::UnknownTable(table))?;
        let is_allowed = match privilege {
            Privilege::Insert => access.can_insert,
            Privilege::Select => access.can_select,
            Privilege::Aggregate => access.is_owner || terms.is_some(),
            Privilege::Delete | Privilege::Update => {
                let has_grant =
                    |grantee| self.get::<Grants>(&table, &(grantee, privilege)).is_some();
                access.is_owner || has_grant(Grantee::Key(requester)) || has_grant(Grantee::Public)
            }
        };
        match self.get::<TableDefinitions>(&(), &table) {
            Some(definition) if !is_allowed => Err(Rejection::MissingGrant {
                requester,
                privilege,
                table: definition.name.name.clone(),
            }),
            _ => Ok(()),
        }
    }

    fn is_mutable(&self, table: TableId) -> bool {
        (self.get::<TableDefinitions>(&(), &table)).is_some_and(|x| x.is_mutable)
    }

    fn has_primary_key(&self, table: TableId) -> bool {
        (self.get::<TableDefinitions>(&(), &table))
            .is_some_and(|x| x.is_mutable && x.schema.has_primary_key())
    }

    /// Succeeds if `requester` may read its own rows of `table`: to delete or update them, or to look
    /// up their keys.
    fn check_mutation_privilege(
        &self,
        table: TableId,
        requester: Identity,
    ) -> Result<(), Rejection> {
        let update = self.check_privilege(table, requester, Privilege::Update);
        let result = update.or(self.check_privilege(table, requester, Privilege::Delete));
        match self.has_primary_key(table) {
            true => result.or(self.check_privilege(table, requester, Privilege::Insert)),
            false => result,
        }
    }

    fn get_row_root(&self, segment: SegmentId) -> Option<RowRoot> {
        (self.get::<RowRoots>(&segment.table, &(segment.lane, segment.index))).copied()
    }

    /// Returns each segment of a mutable table, with its holders and then the other nodes that may have it.
    fn list_row_roots(&self, table: TableId) -> Vec<(SegmentId, RowRoot, Vec<NodeId>)> {
        let describe_segment = |(key @ (lane, index), root)| {
            let holders = self
                .get::<Holders>(&table, &key)
                .cloned()
                .unwrap_or_default();
            let mut others = holders.replicas;
            if others.is_empty() {
                others.extend(
                    self.find_lane(table, lane)
                        .into_iter()
                        .flat_map(|x| x.candidates),
                );
            }
            others.retain(|node| !holders.nodes.contains(node));
            (
                SegmentId { table, lane, index },
                root,
                [holders.nodes, others].concat(),
            )
        };
        Vec::from_iter(
            self.list::<RowRoots>(&table)
                .into_iter()
                .map(describe_segment),
        )
    }

    /// Returns a lane that a record has named. Any other is in the state of [`Lane::new`].
    fn find_lane(&self, table: TableId, lane: LaneId) -> Option<Lane> {
        self.get::<Lanes>(&table, &lane).cloned()
    }

    /// Returns a session's high-water mark. Read from a verified proof, it is the receipt for every
    /// batch with a sequence below `next_sequence`.
    fn get_session(&self, table: TableId, writer: Identity, session: SessionId) -> Option<Session> {
        self.get::<Sessions>(&table, &(writer, session)).copied()
    }

    fn get_reservation(
        &self,
        table: TableId,
        writer: Identity,
        id: SessionId,
    ) -> Option<Reservation> {
        self.get::<Reservations>(&table, &(writer, id)).cloned()
    }

    fn count_reservations(&self, table: TableId, grantee: Grantee) -> u64 {
        (self.get::<ReservationCounts>(&table, &grantee).copied()).unwrap_or(0)
    }

    /// Returns what has replaced the reservation or the session `id` of a resumable load.
    fn find_finished_load(
        &self,
        table: TableId,
        writer: Identity,
        id: SessionId,
    ) -> Option<FinishedLoad> {
        let fingerprint =
            (id.expires_at_ms == SessionId::NEVER_EXPIRES).then(|| LoadFingerprint::new(id))?;
        let page = self.get::<FinishedLoads>(&table, &(writer, fingerprint.get_page_index()))?;
        page.iter().copied().find(|x| x.fingerprint == fingerprint)
    }

    fn get_load_page(&self, table: TableId, writer: Identity, index: u16) -> Arc<LoadPage> {
        (self.get::<LoadPages>(&table, &(writer, index)).cloned()).unwrap_or_default()
    }

    fn find_unrecorded_loads(&self, table: TableId, writer: Identity) -> Option<&UnrecordedLoads> {
        self.get::<UnrecordedWriters>(&table, &writer)
    }

    fn list_cohort_writers(&self, table: TableId) -> Vec<((CohortId, Identity), WriterRows)> {
        self.list::<CohortWriters>(&table)
    }

    /// Returns the height at which format `version` started or is scheduled to start, unless the
    /// network began in it.
    fn get_upgrade_height(&self, version: u16) -> Option<u64> {
        Some(self.get::<Upgrades>(&(), &version)?.first_height)
    }

    /// Returns an escrow, which is all zero if it was never funded or settled.
    fn get_escrow(&self, id: EscrowId) -> Escrow {
        self.get::<Escrows>(&(id.table, id.buyer), &id.cluster)
            .copied()
            .unwrap_or_default()
    }

    fn list_escrows(&self, table: TableId, buyer: Identity) -> Vec<(ClusterId, Escrow)> {
        self.list::<Escrows>(&(table, buyer))
    }

    fn get_revenue(&self, table: TableId) -> Option<Revenue> {
        self.get::<Revenues>(&(), &table).copied()
    }

    fn get_contribution(&self, table: TableId, writer: Identity) -> Contribution {
        self.get::<Contributions>(&table, &writer)
            .copied()
            .unwrap_or_default()
    }

    fn list_contributions(&self, table: TableId) -> Vec<(Identity, Contribution)> {
        self.list::<Contributions>(&table)
    }

    fn list_purchases(&self, table: TableId) -> Vec<(Identity, Purchases)> {
        let mut buyers = self.list::<BuyerPurchases>(&table);
        buyers.retain(|(_, purchases)| *purchases != Purchases::default());
        buyers
    }
}
