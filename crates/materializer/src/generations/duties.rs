//! What one node keeps, derives, copies and approves, given the state and the other nodes' reports.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger_types::{
    Generation, GenerationAction, SegmentId, SegmentInterval, TableId, ViewId,
};
use tallyhouse_primitives::{Digest, NodeId};

use super::{
    building::Merge,
    compactor::Task,
    cuboids::CuboidCaches,
    directory::MergeFile,
    inventory::{MergeFiles, MergeReports, Report},
    placement::{ShardPlacement, count_sharing_nodes, is_copied_to_coordinators, rotate_nodes},
    schedule::{ScheduledMerge, count_shard_pages},
    stealing::{ForeignShard, get_stealing_rank},
    table_pass::TablePass,
    transfer::RecordedGeneration,
};
use crate::PreparedView;

/// Coordinators have this long to copy a generation before those within it are removed.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(3);
/// The other nodes do not see when those copies end, so they wait this much longer.
const REPLACEMENT_DELAY_FACTOR: u32 = 10;
/// A generation is removed once a file has been missing for about as long as its merge would take.
const MIN_LOSS_DELAY: Duration = Duration::from_secs(5);
const LOSS_DELAY_PER_SEGMENT: Duration = Duration::from_millis(500);

/// The nodes of a run, and when they were read from the state.
type RunNodes = (Arc<[NodeId]>, Instant);

/// The result of one pass over all tables.
#[derive(Default)]
pub(super) struct Duties {
    pub tasks: Vec<Task>,
    pub foreign_shards: Vec<ForeignShard<Task>>,
    pub report: Report,
    pub pending_merges: HashMap<Digest, Arc<Merge>>,
    /// Each with the nodes that may approve it too.
    pub approved_actions: Vec<(TableId, GenerationAction, Arc<[NodeId]>)>,
    /// For each generation in the state, by merge id: its availability, and since when.
    pub availabilities: HashMap<Digest, (Availability, Instant)>,
    /// For the segments of each pending merge, and for its view if that has a team of its own.
    pub escalations: HashMap<(TableId, SegmentInterval, Option<ViewId>), Escalation>,
    pub run_nodes: HashMap<(TableId, SegmentInterval), RunNodes>,
    pub cuboids: CuboidCaches,
    pub watched_nodes: BTreeSet<NodeId>,
    pub pinned_segments: BTreeSet<SegmentId>,
    pub backlog: usize,
}

/// How far a node stands in for others in the merges of some segments.
#[derive(Clone, Copy, Default)]
pub(super) struct Escalation {
    /// The number of further nodes that derive each shard.
    pub level: usize,
    /// The time for which this node has had nothing to derive, and no node has signed a further shard.
    pub idle_time: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    /// No node reports one of the files.
    Missing,
    /// This node has yet to copy one of them.
    Remote,
    Complete,
}

/// The visit of one merged view, of one cuboid, or of one index of one run.
pub(super) struct ViewPass<'a> {
    pub table: &'a TablePass<'a>,
    pub view: &'a Arc<PreparedView>,
    /// The table's merge nodes in the view's order, the cuboid's team, or the nodes of the run.
    pub nodes: &'a Arc<[NodeId]>,
    /// Whether this node has all rows that the shards refer to.
    pub has_rows: bool,
    pub is_run: bool,
}

impl ViewPass<'_> {
    /// Returns whether this node holds a shard of `generations`, or should.
    pub fn visit_generations(&self, generations: &[Generation], duties: &mut Duties) -> bool {
        let TablePass {
            service,
            state,
            earlier,
            ..
        } = self.table;
        if (self.is_run || self.view.is_automatic()) && !self.nodes.contains(&self.get_node()) {
            for generation in generations {
                self.keep_directory(generation, duties);
            }
            return false;
        }
        let list_replacements = |generation: &Generation| {
            let id = generation.id;
            (generations.iter()).filter(move |x| x.id.replaces_generation(id))
        };
        // The holders of a view's quantiles change only when its largest generation doubles.
        let page_count = generations.iter().map(|x| x.page_count as usize).max();
        let shard_count =
            page_count.unwrap_or(0) / count_shard_pages(state.genesis().geometry(), self.view);
        let sharing_count = count_sharing_nodes(self.nodes, shard_count.next_power_of_two());
        let mut is_holder = false;
        for generation in generations {
            let is_replaced = list_replacements(generation).next().is_some();
            let (availability, has_duty) =
                self.visit_generation(generation, sharing_count, is_replaced, duties);
            is_holder |= has_duty;
            let entry = (earlier.availabilities.get(&generation.merge_id).copied())
                .filter(|(x, _)| *x == availability)
                .unwrap_or((availability, Instant::now()));
            duties.availabilities.insert(generation.merge_id, entry);
        }
        let has_lasted = |generation: &Generation, availability, duration| {
            let (actual, start) = duties.availabilities[&generation.merge_id];
            actual == availability && start.elapsed() >= duration
        };
        let replacement_delay = match self.table.is_coordinator {
            true => REPLACEMENT_DELAY,
            false => REPLACEMENT_DELAY * REPLACEMENT_DELAY_FACTOR,
        };
        let read_failures = service.generations.read_failures.lock().clone();
        for generation in generations {
            let loss_delay =
                MIN_LOSS_DELAY + LOSS_DELAY_PER_SEGMENT * generation.id.segments.count_segments();
            let mut failures = read_failures
                .iter()
                .filter(|(key, _)| key.0 == generation.merge_id);
            if list_replacements(generation)
                .any(|x| has_lasted(x, Availability::Complete, replacement_delay))
                && !service.keeps_replaced_generations()
                || has_lasted(generation, Availability::Missing, loss_delay)
                || failures.any(|(_, [first, last])| *last - *first >= loss_delay)
            {
                let action = GenerationAction::Remove(generation.id);
                (duties.approved_actions).push((self.get_table_id(), action, self.nodes.clone()));
            }
        }
        is_holder
    }

    /// Returns whether this node derives a shard of `scheduled`.
    pub fn visit_scheduled_merge(&self, scheduled: ScheduledMerge, duties: &mut Duties) -> bool {
        let (state, table) = (self.table.state, self.get_table_id());
        let merge_id = scheduled.compute_merge_id(table);
        // A query reaches one holder of a run. The others follow once that one has signed a shard.
        let inventory = &self.table.service.generations.inventory;
        if self.view.is_unused_default()
            && inventory
                .list_nodes(merge_id, |x| !x.signed_shards.is_empty())
                .is_empty()
        {
            return false;
        }
        duties.backlog += 1;
        // Each small merge has its own nodes, so that many use them all. A large one is derived by its
        // holders.
        let mut nodes = self.nodes.clone();
        let shard_count = scheduled.count_shards(state.genesis().geometry(), self.view);
        if !self.is_run && !self.view.is_automatic() && shard_count < nodes.len() {
            let rotated = rotate_nodes(self.nodes, &merge_id);
            nodes = rotated[..count_sharing_nodes(&rotated, shard_count)].into();
        }
        if !nodes.contains(&self.get_node()) {
            return false;
        }
        let earlier = self.table.earlier.pending_merges.get(&merge_id).cloned();
        let Some(merge) =
            earlier.or_else(|| Some(Merge::new(state, table, self.view, scheduled)?.into()))
        else {
            return false;
        };
        duties.pending_merges.insert(merge_id, merge.clone());
        if merge.progress.lock().is_oversized {
            duties.backlog -= 1;
            return false;
        }
        ViewPass {
            nodes: &nodes,
            ..*self
        }
        .visit_merge(&merge, duties)
    }

    fn get_node(&self) -> NodeId {
        self.table.service.context.node
    }

    fn get_table_id(&self) -> TableId {
        self.table.table.id
    }

    fn list_reports(&self, generation: &Generation) -> MergeReports {
        let mut reports =
            (self.table.service.generations.inventory).list_reports(generation.merge_id);
        reports.retain(|node, _| self.nodes.contains(node));
        reports
    }

    fn place_shard(
        &self,
        generation: &Generation,
        sharing_count: usize,
        index: u32,
        shard_count: usize,
    ) -> ShardPlacement<'_> {
        let quorum = self.table.state.membership().append_quorum();
        match self.is_run {
            true => ShardPlacement::for_run(self.nodes, quorum, index.wrapping_add(self.view.id.0)),
            false if self.view.is_automatic() => {
                ShardPlacement::for_cuboid(self.nodes, generation.id.segments, index, shard_count)
            }
            false => ShardPlacement::new(self.nodes, sharing_count, index, shard_count),
        }
    }

    /// Returns whether this node has the shard at `index` and keeps it, because it `is_assigned` or too
    /// few candidates before it report the shard.
    fn keep_shard(
        &self,
        generation: &Generation,
        reports: &MergeReports,
        placement: &ShardPlacement,
        index: u32,
        is_assigned: bool,
    ) -> bool {
        let files = &self.table.service.files;
        let id = MergeFile::Shard(index).compute_file_id(generation.merge_id, self.view);
        let is_holder = |node: &NodeId| reports.get(node).is_some_and(|x| x.has_shard(index));
        files.has_file(id)
            && (is_assigned
                || placement
                    .find_rank(self.get_node(), placement.copy_count, is_holder)
                    .is_some())
            && files.mark_needed(id)
            && self.has_rows
    }

    /// Returns whether the node has `file`. One that is not kept is soon deleted.
    fn keep_file(&self, generation: &Generation, file: MergeFile) -> bool {
        (self.table.service.files).mark_needed(file.compute_file_id(generation.merge_id, self.view))
    }

    fn record_generation(&self, generation: &Generation) -> RecordedGeneration {
        RecordedGeneration {
            table: self.get_table_id(),
            view: self.view.clone(),
            generation: generation.clone(),
            audit: None,
        }
    }

    /// Returns whether the node has loaded the directory of `generation`, and otherwise schedules that.
    fn keep_directory(&self, generation: &Generation, duties: &mut Duties) -> bool {
        let directories = &self.table.service.generations.directories;
        let is_loaded = directories
            .run_views
            .read()
            .contains_key(&generation.merge_id)
            || (directories.get_directory(generation.merge_id))
                .is_some_and(|x| x.generation == *generation);
        if self.keep_file(generation, MergeFile::Directory) && is_loaded {
            return true;
        }
        if self.table.can_add_directory || is_loaded || self.view.is_derived_by_run {
            duties
                .tasks
                .push(Task::LoadDirectory(self.record_generation(generation)));
        }
        duties.backlog += 1;
        false
    }

    /// Also returns whether this node holds one of the shards, or should.
    fn visit_generation(
        &self,
        generation: &Generation,
        sharing_count: usize,
        is_replaced: bool,
        duties: &mut Duties,
    ) -> (Availability, bool) {
        let TablePass {
            service,
            state,
            peers,
            table,
            ..
        } = self.table;
        let reports = self.list_reports(generation);
        let directory = self
            .keep_directory(generation, duties)
            .then(|| service.get_directory(generation));
        let Some(directory) = directory.flatten() else {
            return match reports.values().any(|files| files.has_directory) {
                true => (Availability::Remote, false),
                false => (Availability::Missing, false),
            };
        };
        let is_copied = self.table.is_coordinator
            && !self.view.is_automatic()
            && is_copied_to_coordinators(state, table, self.view, generation);
        let mut is_reported =
            vec![reports.values().any(|x| x.has_all_shards); directory.shards.len()];
        for index in reports
            .values()
            .flat_map(|files| files.stored_shards.range(..directory.shards.len() as u32))
        {
            is_reported[*index as usize] = true;
        }
        let (mut own, mut availability) = (MergeFiles::default(), Availability::Complete);
        let mut is_holder = false;
        for index in directory.iter_indexes() {
            let placement =
                self.place_shard(generation, sharing_count, index, directory.shards.len());
            let is_live = |node: &NodeId| peers.live_nodes.contains(node);
            let is_assigned = is_copied
                || placement
                    .find_rank(self.get_node(), placement.copy_count, is_live)
                    .is_some();
            is_holder |= is_assigned;
            if self.keep_shard(generation, &reports, &placement, index, is_assigned) {
                own.stored_shards.insert(index);
                is_holder = true;
            } else if !is_reported[index as usize] {
                duties.backlog += 1;
                availability = Availability::Missing;
            } else if is_assigned && !is_replaced {
                let task = Task::CopyShard(self.record_generation(generation), index);
                duties.tasks.extend(self.has_rows.then_some(task));
                duties.backlog += 1;
                availability = availability.min(Availability::Remote);
            }
        }
        own.has_directory = true;
        own.has_all_shards = own.stored_shards.len() == directory.list_units().len();
        if own.has_all_shards {
            own.stored_shards.clear();
        }
        duties.report.insert(generation.merge_id, own.into());
        (availability, is_holder)
    }

    /// Returns whether this node derives one of the shards.
    fn visit_merge(&self, merge: &Arc<Merge>, duties: &mut Duties) -> bool {
        let generation = &merge.generation;
        let Some(plan) = merge.plan.get() else {
            if self.table.can_add_directory || self.view.is_automatic() {
                duties.tasks.push(Task::PlanMerge(merge.clone()));
            }
            return false;
        };
        let (reports, mut progress) = (self.list_reports(generation), merge.progress.lock());
        let mut signer_counts = vec![0; plan.shards.len()];
        for index in reports
            .values()
            .flat_map(|x| x.signed_shards.range(..plan.count_shards()))
        {
            signer_counts[*index as usize] += 1;
        }
        let cuboid = self.view.is_automatic().then_some(self.view.id);
        let key = (merge.table, generation.id.segments, cuboid);
        let earlier = self.table.earlier.escalations.get(&key).copied();
        let escalation = duties
            .escalations
            .entry(key)
            .or_insert(earlier.unwrap_or_default());
        progress.is_computed = !signer_counts.contains(&0);
        let signature_count = signer_counts.iter().sum();
        if progress.max_signature_count < signature_count {
            (progress.max_signature_count, escalation.idle_time) =
                (signature_count, Duration::ZERO);
        }
        let (membership, level) = (self.table.state.membership(), escalation.level);
        let (mut own, mut is_building) = (MergeFiles::default(), false);
        own.has_directory = self.keep_file(generation, MergeFile::Directory);
        for (index, signer_count) in (0..).zip(&signer_counts) {
            let placement =
                self.place_shard(generation, self.nodes.len(), index, plan.shards.len());
            if progress.signed_shards.contains_key(&index) {
                own.signed_shards.insert(index);
                self.keep_file(generation, MergeFile::Commitments(index));
                if self.keep_shard(generation, &reports, &placement, index, false) {
                    own.stored_shards.insert(index);
                }
                continue;
            }
            // The first candidate computes the commitments, and the others then only check them.
            let builder_count = match *signer_count {
                _ if progress.certified_generation.is_some() => 0,
                _ if progress.uncertified_shards.contains(&index) => membership.candidate_count(),
                0 => 1 + level,
                count if count < membership.append_quorum() => membership.append_quorum() + level,
                _ => 0,
            };
            let is_responsive = |node: &NodeId| self.table.peers.responsive_nodes.contains(node);
            let find_rank = |count| placement.find_rank(self.get_node(), count, is_responsive);
            let build_task = |rank| Task::BuildShard {
                merge: merge.clone(),
                index,
                rank,
                is_signed: *signer_count > 0,
            };
            let quorum = membership.append_quorum();
            if let Some(rank) = find_rank(builder_count) {
                (duties.tasks).extend(self.has_rows.then(|| build_task(rank)));
                is_building = true;
            } else if self.is_run
                && self.has_rows
                && *signer_count == 0
                && builder_count > 0
                && let Some((rank, owner)) =
                    find_rank(quorum).zip(placement.find_first(is_responsive))
            {
                duties.foreign_shards.push(ForeignShard {
                    owner,
                    is_stealable: rank == get_stealing_rank(quorum, self.view.id.0, index),
                    task: build_task(rank),
                });
            }
        }
        self.keep_file(generation, MergeFile::Buckets);
        duties.report.insert(generation.merge_id, own.into());
        if let Some(certified) = &progress.certified_generation {
            let action = GenerationAction::Add(certified.clone());
            (duties.approved_actions).push((merge.table, action, self.nodes.clone()));
        } else if signer_counts
            .iter()
            .all(|x| *x >= membership.append_quorum())
        {
            duties.tasks.push(Task::CollectShards(merge.clone()));
        }
        is_building || !progress.signed_shards.is_empty()
    }
}
