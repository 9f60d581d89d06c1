//! What one node keeps, derives, copies and approves, given the state and the other nodes' reports.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger::{Generation, GenerationAction, State, StateReader, Table, TableId};
use tallyhouse_primitives::{Digest, NodeId};

use super::{
    building::Merge,
    compactor::Task,
    directory::MergeFile,
    inventory::{InventorySnapshot, MergeFiles, Report},
    placement::{ShardPlacement, is_copied_to_coordinators},
    schedule::Schedule,
    transfer::RecordedGeneration,
};
use crate::{Materializer, PreparedView};

/// For each such time that a node has had nothing to derive, it stands in for one more node before it.
/// The time of two of its own derivations is added.
const MIN_ESCALATION_INTERVAL: Duration = Duration::from_secs(15);
/// Coordinators have this long to copy a generation before those within it are removed.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(3);
/// A generation is removed once a file has been missing for about as long as its merge would take.
const MIN_LOSS_DELAY: Duration = Duration::from_secs(5);
const LOSS_DELAY_PER_SEGMENT: Duration = Duration::from_millis(500);

/// The result of one pass over all tables.
#[derive(Default)]
pub(super) struct Duties {
    pub tasks: Vec<Task>,
    pub report: Report,
    pub pending_merges: HashMap<Digest, Arc<Merge>>,
    pub approved_actions: Vec<(TableId, GenerationAction)>,
    /// For each generation in the state, by merge id: its availability, and since when.
    pub availabilities: HashMap<Digest, (Availability, Instant)>,
    pub backlog: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    /// No node reports one of the files.
    Missing,
    /// This node has yet to copy one of them.
    Remote,
    Complete,
}

/// The visit of one merged view.
pub(super) struct ViewPass<'a> {
    pub service: &'a Materializer,
    pub state: &'a State,
    pub inventory: &'a InventorySnapshot,
    pub earlier: &'a Duties,
    pub table: &'a Table,
    pub view: Arc<PreparedView>,
    /// The table's merge nodes, in the view's order.
    pub nodes: Vec<NodeId>,
    pub can_add_directory: bool,
}

impl ViewPass<'_> {
    pub fn add_duties(&self, duties: &mut Duties) {
        let (state, table) = (self.state, self.table.id);
        let generations = state.list_generations(table, self.view.id);
        let list_replacements = |generation: &Generation| {
            let id = generation.id;
            (generations.iter()).filter(move |x| x.id.replaces_generation(id))
        };
        for generation in generations {
            let is_replaced = list_replacements(generation).next().is_some();
            let availability = self.visit_generation(generation, is_replaced, duties);
            let earlier = self
                .earlier
                .availabilities
                .get(&generation.merge_id)
                .copied();
            let entry = earlier
                .filter(|(x, _)| *x == availability)
                .unwrap_or((availability, Instant::now()));
            duties.availabilities.insert(generation.merge_id, entry);
        }
        let has_lasted = |generation: &Generation, availability, duration| {
            let (actual, start) = duties.availabilities[&generation.merge_id];
            actual == availability && start.elapsed() >= duration
        };
        let read_failures = self.service.generations.read_failures.lock().clone();
        for generation in generations {
            let loss_delay =
                MIN_LOSS_DELAY + LOSS_DELAY_PER_SEGMENT * generation.id.segments.count_segments();
            let mut failures = read_failures
                .iter()
                .filter(|(key, _)| key.0 == generation.merge_id);
            if list_replacements(generation)
                .any(|x| has_lasted(x, Availability::Complete, REPLACEMENT_DELAY))
                || has_lasted(generation, Availability::Missing, loss_delay)
                || failures.any(|(_, [first, last])| *last - *first >= loss_delay)
            {
                duties
                    .approved_actions
                    .push((table, GenerationAction::Remove(generation.id)));
            }
        }
        let schedule = Schedule::new(state, table, &self.view);
        duties.backlog += schedule.merges.len() + schedule.waiting_count;
        let is_merge_node = self.nodes.contains(&self.service.context.node);
        for scheduled in schedule.merges.into_iter().filter(|_| is_merge_node) {
            let merge_id = scheduled.compute_merge_id(state, table);
            let earlier = self.earlier.pending_merges.get(&merge_id).cloned();
            if let Some(merge) =
                earlier.or_else(|| Some(Merge::new(state, table, &self.view, scheduled)?.into()))
            {
                self.visit_merge(&merge, duties);
                duties.pending_merges.insert(merge_id, merge);
            }
        }
    }

    /// Returns how many of the candidates before this node `is_counted` accepts, if it is one.
    fn find_rank(
        &self,
        placement: &ShardPlacement,
        is_counted: impl Fn(&NodeId) -> bool,
    ) -> Option<usize> {
        let candidates = &placement.candidates;
        let position = candidates
            .iter()
            .position(|x| *x == self.service.context.node)?;
        Some(
            candidates[..position]
                .iter()
                .filter(|x| is_counted(x))
                .count(),
        )
    }

    /// Returns whether too few candidates before this node report the shard at `index`.
    fn lacks_copies(
        &self,
        reports: &BTreeMap<NodeId, &MergeFiles>,
        placement: &ShardPlacement,
        index: u32,
    ) -> bool {
        let is_holder = |node: &NodeId| {
            reports
                .get(node)
                .is_some_and(|x| x.stored_shards.contains(&index))
        };
        self.find_rank(placement, is_holder)
            .is_some_and(|rank| rank < placement.copy_count)
    }

    /// Returns whether the node has `file`. One that is not kept is soon deleted.
    fn keep_file(&self, generation: &Generation, file: MergeFile) -> bool {
        (self.service.files).mark_needed(file.compute_file_id(generation.merge_id, &self.view))
    }

    fn visit_generation(
        &self,
        generation: &Generation,
        is_replaced: bool,
        duties: &mut Duties,
    ) -> Availability {
        let reports = self.inventory.list_files(generation.merge_id, &self.nodes);
        let recorded = RecordedGeneration {
            table: self.table.id,
            view: self.view.clone(),
            generation: generation.clone(),
        };
        let has_directory = self.keep_file(generation, MergeFile::Directory);
        let Some(directory) = self.service.get_directory(generation) else {
            if self.can_add_directory {
                duties.tasks.push(Task::LoadDirectory(recorded));
            }
            duties.backlog += 1;
            return match reports.values().any(|files| files.has_directory) {
                true => Availability::Remote,
                false => Availability::Missing,
            };
        };
        let is_copied = is_copied_to_coordinators(self.state, self.table, &self.view, generation);
        let (mut own, mut availability) = (
            MergeFiles {
                has_directory,
                ..MergeFiles::default()
            },
            Availability::Complete,
        );
        for index in directory.iter_indexes() {
            let placement = ShardPlacement::new(&self.nodes, index, directory.shards.len());
            let live_rank = self.find_rank(&placement, |x| self.inventory.live_nodes.contains(x));
            let is_assigned =
                is_copied || live_rank.is_some_and(|rank| rank < placement.copy_count);
            if (is_assigned || self.lacks_copies(&reports, &placement, index))
                && self.keep_file(generation, MergeFile::Shard(index))
            {
                own.stored_shards.insert(index);
            } else if !reports
                .values()
                .any(|files| files.stored_shards.contains(&index))
            {
                duties.backlog += 1;
                availability = Availability::Missing;
            } else if is_assigned && !is_replaced {
                duties.tasks.push(Task::CopyShard(recorded.clone(), index));
                duties.backlog += 1;
                availability = availability.min(Availability::Remote);
            }
        }
        duties.report.insert(generation.merge_id, own.into());
        availability
    }

    fn visit_merge(&self, merge: &Arc<Merge>, duties: &mut Duties) {
        let generation = &merge.generation;
        let Some(plan) = merge.plan.get() else {
            if self.can_add_directory {
                duties.tasks.push(Task::PlanMerge(merge.clone()));
            }
            return;
        };
        let (reports, progress) = (
            self.inventory.list_files(generation.merge_id, &self.nodes),
            merge.progress.lock(),
        );

        let membership = self.state.membership();
        let interval =
            MIN_ESCALATION_INTERVAL + 2 * *self.service.generations.last_derivation_time.lock();
        let escalation_count = progress.idle_time.div_duration_f64(interval) as usize;
        let (mut own, mut is_signed) = (MergeFiles::default(), true);
        own.has_directory = self.keep_file(generation, MergeFile::Directory);
        for index in 0..plan.count_shards() {
            let placement = ShardPlacement::new(&self.nodes, index, plan.shards.len());
            let signer_count = reports
                .values()
                .filter(|x| x.signed_shards.contains(&index))
                .count();
            is_signed &= signer_count >= membership.append_quorum();
            if progress.signed_shards.contains_key(&index) {
                own.signed_shards.insert(index);
                self.keep_file(generation, MergeFile::Commitments(index));
                if self.lacks_copies(&reports, &placement, index)
                    && self.keep_file(generation, MergeFile::Shard(index))
                {
                    own.stored_shards.insert(index);
                }
                continue;
            }
            // The first candidate computes the commitments, and the others then only check them.
            let builder_count = match signer_count {
                _ if progress.certified_generation.is_some() => 0,
                _ if progress.uncertified_shards.contains(&index) => membership.candidate_count(),
                0 => 1 + escalation_count,
                count if count < membership.append_quorum() => {
                    membership.append_quorum() + escalation_count
                }
                _ => 0,
            };
            let rank = self.find_rank(&placement, |x| self.inventory.reports.contains_key(x));
            if let Some(rank) = rank.filter(|rank| *rank < builder_count) {
                duties.tasks.push(Task::BuildShard {
                    merge: merge.clone(),
                    index,
                    rank,
                });
            }
        }
        duties.report.insert(generation.merge_id, own.into());
        match &progress.certified_generation {
            Some(x) => duties
                .approved_actions
                .push((self.table.id, GenerationAction::Add(x.clone()))),
            None if is_signed => duties.tasks.push(Task::CollectShards(merge.clone())),
            None => {}
        }
    }
}
