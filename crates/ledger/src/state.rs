//! The state after a block, and the reads that only nodes need.

pub(crate) mod content;
mod generations;
pub(crate) mod manifest_tree;
mod membership;
pub(crate) mod snapshot;
pub(crate) mod trie;

use std::{fmt, sync::Arc};

use tallyhouse_primitives::{Digest, Identity, LedgerRules, Level, NodeId};
use tallyhouse_schema::{ColumnIndex, Dictionaries, Value};

use self::{
    content::TableContent,
    entry::{Accounts, Collection, Entry, Holders, Lanes, NetworkTotals, Path, Reservations},
    generations::GenerationLists,
    reader::EntrySource,
    trie::{Item, Trie},
};
use crate::execute::state_memory::classify_entry;
pub(crate) use tallyhouse_ledger_types::internal::{accounts, entry, manifest, reader, runs};
use tallyhouse_ledger_types::{
    BatchInfo, Block, Genesis, Header, Lane, LaneId, MAX_SESSION_LIFETIME_MS, Membership,
    Placement, Privilege, QuotaKind, Rejection, SegmentHolders, SegmentId, SessionId, StateReader,
    TableId, Unit, UnitId, internal::check_limit,
};

/// The state after one block. It is immutable, and cloning takes constant time.
#[derive(Clone)]
pub struct State {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) header: Header,
    pub(crate) entries: Trie<Leaf>,
    pub(crate) tables: imbl::OrdMap<TableId, TableContent>,
    /// The deletion time and path of each entry that expires. Derived from `entries`.
    pub(crate) deletions: imbl::OrdSet<(u64, Path)>,
    /// Derived from `entries`, as are `placement` and `generations`.
    membership: Arc<Membership>,
    placement: Arc<Placement>,
    generations: GenerationLists,
}

/// An entry with its path.
pub(crate) struct Leaf {
    pub path: Path,
    pub entry: Entry,
}

impl Item for Leaf {
    type Summary = Digest;

    fn path(&self) -> &[u8] {
        &self.path
    }

    fn get_category(&self) -> Option<usize> {
        classify_entry(&self.entry).map(|category| category as usize)
    }

    fn summarize_leaf(&self) -> Digest {
        entry::hash_leaf(&self.path, &self.entry.compute_digest())
    }

    fn summarize_branch(bit: u16, children: [&Digest; 2]) -> Digest {
        entry::hash_branch(bit, children)
    }
}

impl State {
    /// Returns the state at height 0. Its header has no finalization.
    pub fn from_genesis(genesis: Arc<Genesis>) -> Self {
        let header = Header {
            version: genesis.config().version,
            height: 0,
            parent: *genesis.network_id(),
            epoch: 0,
            membership_version: 0,
            validator_update: None,
            view: 0,
            parent_view: 0,
            timestamp_ms: genesis.config().timestamp_ms,
            release_height: 0,
            records_digest: Block::compute_records_digest(&[]),
            state_root: Digest::default(),
        };
        let mut state = Self::new_empty(genesis.clone(), header);
        state.put::<NetworkTotals>((), (), Default::default());
        for &(key, balance) in &genesis.config().initial_balances {
            state.update::<NetworkTotals>((), (), |totals| totals.issued += balance);
            state.update::<Accounts>((), key, |account| {
                account.balance += balance;
                account.received += balance;
            });
        }
        if state.get_rules().has_stored_membership {
            let membership = Membership::clone(genesis.initial_membership());
            state.set_membership(membership, state.get_rules());
        }
        state.header.state_root = state.compute_root();
        state
    }

    fn new_empty(genesis: Arc<Genesis>, header: Header) -> Self {
        Self {
            membership: genesis.initial_membership().clone(),
            placement: genesis.initial_placement().clone(),
            genesis,
            header,
            entries: Trie::default(),
            tables: imbl::OrdMap::new(),
            deletions: imbl::OrdSet::new(),
            generations: GenerationLists::new(),
        }
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// The header of the block that produced this state. Its `state_root` is this state's root.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the rules of the latest block.
    pub(crate) fn get_rules(&self) -> LedgerRules {
        LedgerRules::new(self.header.version)
    }

    pub(crate) fn compute_root(&self) -> Digest {
        self.entries
            .root()
            .map_or_else(Digest::default, |root| *root.summarize())
    }

    fn insert_entry(&mut self, entry: Entry) {
        let path = entry.compute_path();
        if let Some(time_ms) = entry.get_deletion_time_ms() {
            self.deletions.insert((time_ms, path));
        }
        self.entries.insert(Leaf { path, entry });
    }

    pub(crate) fn put<C: Collection>(&mut self, group: C::Group, key: C::Key, value: C::Value) {
        self.insert_entry(C::build_entry(group, key, value));
    }

    /// Changes an entry, starting from the default value if it is absent.
    pub(crate) fn update<C: Collection<Value: Clone + Default>>(
        &mut self,
        group: C::Group,
        key: C::Key,
        update: impl FnOnce(&mut C::Value),
    ) {
        let mut value = self.get::<C>(&group, &key).cloned().unwrap_or_default();
        update(&mut value);
        self.put::<C>(group, key, value);
    }

    pub(crate) fn remove<C: Collection>(&mut self, group: &C::Group, key: &C::Key) {
        self.entries.remove(&C::compute_path(group, key));
    }

    pub(crate) fn remove_group<C: Collection>(&mut self, group: &C::Group) {
        self.remove_subtree(&C::compute_prefix(group));
    }

    /// Removes the entries whose paths start with `prefix`, and cancels their scheduled deletions.
    pub(crate) fn remove_subtree(&mut self, prefix: &[u8]) {
        for leaf in self.entries.list_items(prefix) {
            if let Some(time_ms) = leaf.entry.get_deletion_time_ms() {
                self.deletions.remove(&(time_ms, leaf.path));
            }
        }
        self.entries.remove(prefix);
    }

    pub(crate) fn get_content(&self, table: TableId) -> Result<&TableContent, Rejection> {
        self.tables
            .get(&table)
            .ok_or(Rejection::UnknownTable(table))
    }

    /// Returns the ids of all tables of the network, in ascending order.
    pub fn list_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().copied()
    }

    pub fn get_dictionaries(&self, table: TableId) -> Option<&Arc<Dictionaries>> {
        Some(&self.tables.get(&table)?.dictionaries)
    }

    /// Returns the values of a dictionary that follow its first `prefix_length`, for
    /// [`TableHead::verify_dictionary`](tallyhouse_ledger_types::TableHead::verify_dictionary).
    pub fn list_dictionary_values(
        &self,
        table: TableId,
        column: ColumnIndex,
        prefix_length: u32,
    ) -> impl Iterator<Item = &Value> {
        let dictionary = self
            .get_dictionaries(table)
            .and_then(|dictionaries| dictionaries.get(&column));
        (prefix_length..u32::MAX).map_while(move |index| dictionary?.get_value(index + 1))
    }

    /// Returns a lane of an existing table, in its initial state if no record has named it.
    pub fn get_lane(&self, table: TableId, lane: LaneId) -> Result<Lane, Rejection> {
        self.get_content(table)?;
        match self.find_lane(table, lane) {
            Some(stored) => Ok(stored),
            None if self.genesis.has_lane(lane) => Ok(Lane::new(&self.genesis, table, lane)),
            None => Err(Rejection::UnknownLane(lane)),
        }
    }

    /// Returns the lanes of `table` that a record has named.
    pub fn list_lanes(&self, table: TableId) -> Vec<Lane> {
        self.list::<Lanes>(&table)
            .into_iter()
            .map(|(_, lane)| lane)
            .collect()
    }

    /// Returns, in no particular order, each lane of `table` that `earlier` lacks or has in another form,
    /// and possibly others. The work follows the changes if this state was executed from `earlier`.
    pub fn list_changed_lanes(&self, table: TableId, earlier: &Self) -> Vec<Lane> {
        let prefix = Lanes::compute_prefix(&table);
        let leaves = self.entries.list_unshared_items(&earlier.entries, &prefix);
        Vec::from_iter(leaves.filter_map(|leaf| Some(Lanes::match_entry(&leaf.entry)?.1.clone())))
    }

    /// As [`Self::list_changed_lanes`], for the segments whose holders or replicas differ.
    pub fn list_reassigned_segments(&self, table: TableId, earlier: &Self) -> Vec<SegmentId> {
        let prefix = Holders::compute_prefix(&table);
        let leaves = self.entries.list_unshared_items(&earlier.entries, &prefix);
        let stored = (leaves.filter_map(|leaf| Holders::match_entry(&leaf.entry)))
            .map(|(&(lane, index), _)| SegmentId { table, lane, index });
        let lanes = self.list_changed_lanes(table, earlier).into_iter();
        Vec::from_iter(stored.chain(lanes.map(|x| x.get_open_segment(self.genesis.geometry()))))
    }

    /// Returns the ids of the reservations of `writer` that include `lane`.
    pub fn list_reservation_ids(
        &self,
        table: TableId,
        writer: Identity,
        lane: LaneId,
    ) -> impl Iterator<Item = SessionId> {
        let leaves = self
            .entries
            .list_items(&Reservations::compute_prefix(&table));
        (leaves.filter_map(|leaf| Reservations::match_entry(&leaf.entry)))
            .filter(move |((key, _), reservation)| {
                *key == writer && reservation.parts.iter().any(|(id, _)| *id == lane)
            })
            .map(|((_, id), _)| *id)
    }

    pub fn get_unit(&self, table: TableId, id: UnitId) -> Option<&Arc<Unit>> {
        self.tables.get(&table)?.units.get(&id)
    }

    /// Returns the units of `segment` in row order: one if it is full, else blocks and pages.
    pub fn list_segment_units(&self, segment: SegmentId) -> Vec<Arc<Unit>> {
        let capacity = self.genesis.geometry().row_capacity(Level::Segment) as u64;
        let first = UnitId {
            lane: segment.lane,
            first_row: segment.index.saturating_mul(capacity),
            level: Level::Segment,
        };
        let content = self.tables.get(&segment.table).into_iter();
        content
            .flat_map(|content| content.list_units_from(first, capacity))
            .cloned()
            .collect()
    }

    /// Returns the holders of a segment that has saved rows.
    pub fn get_holders(&self, segment: SegmentId) -> Option<&SegmentHolders> {
        let holders = self.get::<Holders>(&segment.table, &(segment.lane, segment.index))?;
        (!holders.nodes.is_empty()).then_some(holders)
    }

    /// Returns the holders of and the loss reports on a segment, which may have no rows yet.
    pub fn get_reported_holders(&self, segment: SegmentId) -> SegmentHolders {
        let holders = self.get::<Holders>(&segment.table, &(segment.lane, segment.index));
        holders.cloned().unwrap_or_default()
    }

    /// Returns every segment of `table` that has saved rows, in no particular order.
    pub fn list_segments(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = (SegmentId, &SegmentHolders)> {
        let leaves = self.entries.list_items(&Holders::compute_prefix(&table));
        leaves
            .filter_map(|leaf| Holders::match_entry(&leaf.entry))
            .filter(|(_, holders)| !holders.nodes.is_empty())
            .map(move |(&(lane, index), holders)| (SegmentId { table, lane, index }, holders))
    }

    /// Returns the `2f + 2` nodes that may fetch `segment` and attest to it, in repair order: the
    /// lane's candidates while it is open, then its run's replica set with lost nodes replaced.
    pub fn list_replica_set(&self, segment: SegmentId) -> Result<Vec<NodeId>, Rejection> {
        let lane = self.get_lane(segment.table, segment.lane)?;
        let (stored, no_holders) = (self.get_holders(segment), SegmentHolders::default());
        // An earlier segment without holders has expired.
        if stored.is_none() && segment != lane.get_open_segment(self.genesis.geometry()) {
            return Err(Rejection::UnknownSegment(segment));
        }
        let holders = stored.unwrap_or(&no_holders);
        Ok(holders.select_replica_set(&self.genesis, &lane, segment, self.header.version))
    }

    /// Returns the holders of `segment`, followed by the other nodes of its replica set.
    pub fn list_assigned_nodes(&self, segment: SegmentId) -> Vec<NodeId> {
        let holders = self.get_holders(segment);
        let mut nodes = holders.map_or_else(Vec::new, |holders| holders.nodes.clone());
        let mut replicas = self.list_replica_set(segment).unwrap_or_default();
        replicas.retain(|replica| !nodes.contains(replica));
        nodes.extend(replicas);
        nodes
    }

    /// Returns the number of further replicas that must attest `segment`, or 0 if it has no rows.
    pub fn compute_holder_deficit(&self, segment: SegmentId) -> usize {
        let lane = self.find_lane(segment.table, segment.lane);
        lane.zip(self.get_holders(segment))
            .map_or(0, |(lane, holders)| {
                let replicas = holders.select_counted_replicas(
                    &self.genesis,
                    &self.membership,
                    &lane,
                    segment,
                    self.header.version,
                );
                holders.compute_deficit(&self.membership, &replicas)
            })
    }

    /// Returns whether a full `segment` is still on its lane's candidates, because too few nodes of
    /// its replica set have attested it.
    pub fn is_segment_migrating(&self, segment: SegmentId) -> bool {
        let lane = self.find_lane(segment.table, segment.lane);
        let Some((lane, holders)) = lane.zip(self.get_holders(segment)) else {
            return false;
        };
        let mut candidates = (holders.nodes.iter()).filter(|node| lane.candidates.contains(node));
        if candidates.clone().next().is_none() {
            return false;
        }
        let replica_set =
            holders.select_replica_set(&self.genesis, &lane, segment, self.header.version);
        let assigned = (holders.nodes.iter()).filter(|node| replica_set.contains(node));
        assigned.count() < self.membership.append_quorum()
            && candidates.any(|node| !replica_set.contains(node))
    }

    /// Returns whether `node` may delete its copy of saved rows of `segment`: the table was
    /// dropped, or the node is no holder and `f + 2` others are. A replica deletes only a full
    /// segment whose repair after a loss report has ended without it.
    ///
    /// # Soundness
    ///
    /// The node also waits until every attestation that it signed for the segment has expired.
    pub fn can_delete_segment(&self, segment: SegmentId, node: NodeId) -> bool {
        match (self.list_replica_set(segment), self.get_holders(segment)) {
            (Err(Rejection::UnknownTable(table)), _) => self.is_table_dropped(table),
            (Ok(replica_set), Some(holders)) => {
                let is_surplus = !holders.lost.is_empty()
                    && self.compute_holder_deficit(segment) == 0
                    && (self.find_lane(segment.table, segment.lane))
                        .is_some_and(|x| x.get_open_segment(self.genesis.geometry()) != segment);
                holders.nodes.len() >= self.membership.append_quorum()
                    && !holders.nodes.contains(&node)
                    && (is_surplus || !replica_set.contains(&node))
            }
            _ => false,
        }
    }

    /// Tells a dropped table from one that a later block may create.
    pub fn is_table_dropped(&self, table: TableId) -> bool {
        table.0 < self.get_totals().created_table_count && !self.tables.contains_key(&table)
    }

    /// Checks the expiry of `id`, and returns how many such sessions one writer may have.
    pub(crate) fn get_session_limit(&self, id: SessionId) -> Result<u64, Rejection> {
        let limit = u64::from(self.parameters().max_sessions_per_writer);
        if id.expires_at_ms == SessionId::NEVER_EXPIRES {
            return Ok(self.parameters().compute_load_session_limit());
        }
        check_expiry(
            "the session's lifetime in ms",
            id.expires_at_ms,
            self.header.timestamp_ms,
            MAX_SESSION_LIFETIME_MS,
        )?;
        Ok(limit)
    }

    /// Rejects a replayed batch of a finished load, whose session has been deleted.
    pub(crate) fn check_unfinished(
        &self,
        table: TableId,
        batch: &BatchInfo,
    ) -> Result<(), Rejection> {
        (self.find_finished_load(table, batch.writer, batch.session))
            .map_or(Ok(()), |_| Err(Rejection::LoadFinished))
    }

    /// Checks the writer's grant, the session's expiry and the quotas for a new batch. Replicas call
    /// this before they sign; the ledger does not repeat it, so that a revocation cannot invalidate
    /// a certified chunk. The caller checks the sequence with [`Session::advance`](tallyhouse_ledger_types::Session),
    /// because it depends on pending chunks.
    pub fn check_batch(&self, table: TableId, batch: &BatchInfo) -> Result<(), Rejection> {
        let is_mutable = self.is_mutable(table);
        let privilege = match is_mutable {
            true => batch.session.get_privilege(),
            false => Privilege::Insert,
        };
        self.check_privilege(table, batch.writer, privilege)?;
        self.check_preconditions(table, batch, self.header.timestamp_ms)?;
        if is_mutable || batch.upsert.is_some() {
            self.check_upsert(table, batch)?;
        }
        if batch.feed.is_some() && !self.get_rules().has_feeds {
            return Err(Rejection::UnsupportedFormat {
                required: LedgerRules::find_first_version(|rules| rules.has_feeds),
                current: self.header.version,
            });
        }
        if batch.fence_count > 0 && !self.get_rules().has_write_fences {
            return Err(Rejection::UnsupportedFormat {
                required: LedgerRules::find_first_version(|rules| rules.has_write_fences),
                current: self.header.version,
            });
        }
        let parameters = self.parameters();
        let max_session_count = self.get_session_limit(batch.session)?;
        if self
            .get_session(table, batch.writer, batch.session)
            .is_none()
        {
            self.check_unfinished(table, batch)?;
            let session_count = u64::from(self.get_contribution(table, batch.writer).session_count);
            QuotaKind::Sessions.check_limit(
                "the writer's session count",
                session_count + 1,
                max_session_count,
            )?;
            let get_budget_bytes = || self.compute_memory_budget();
            self.check_activity_capacity(table, batch.writer, privilege, get_budget_bytes)?;
        }
        // A full table must still allow deletions, which at most double its stored rows.
        if privilege == Privilege::Delete {
            return Ok(());
        }
        let usage = self.get_table_usage(table).unwrap_or_default();
        QuotaKind::Rows.check_limit(
            "the table's row count, which its deposit limits",
            self.get_content(table)?.row_count + u64::from(batch.row_count),
            usage.compute_row_quota(parameters),
        )
    }
}

/// Checks that `expires_at_ms` is after `timestamp_ms`, by at most `max_lifetime_ms`.
pub(crate) fn check_expiry(
    name: &str,
    expires_at_ms: u64,
    timestamp_ms: u64,
    max_lifetime_ms: u64,
) -> Result<(), Rejection> {
    if expires_at_ms <= timestamp_ms {
        return Err(Rejection::Expired {
            expires_at_ms,
            timestamp_ms,
        });
    }
    check_limit(name, expires_at_ms - timestamp_ms, max_lifetime_ms)
}

impl EntrySource for State {
    fn list_entries(&self, prefix: &[u8]) -> impl Iterator<Item = &Entry> {
        self.entries.list_items(prefix).map(|leaf| &leaf.entry)
    }
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("State").field(&self.header).finish()
    }
}
