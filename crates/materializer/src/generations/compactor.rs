//! The task that finds a node's duties for generations, and runs them.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use tallyhouse_ledger_types::{GenerationAction, MIN_RUN_SEGMENTS, StateReader, TableId};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tokio::task::{AbortHandle, JoinError, JoinSet};

use super::{
    building::Merge, cuboids::GroupingJob, directory::MergeFile, duties::Duties,
    placement::rotate_nodes, stealing::select_stolen_tasks, table_pass::TablePass,
    transfer::RecordedGeneration,
};
use crate::Materializer;

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// A pass is followed by a pause of this many times its duration, which limits its share of a core.
const PASS_PAUSE_FACTOR: u32 = 9;
/// After each such [`Escalation::idle_time`](super::duties::Escalation), a node stands in for one more
/// node before it. The time of two of its own derivations is added.
const MIN_ESCALATION_INTERVAL: Duration = Duration::from_secs(15);
/// A task that is still due after it has ended waits as long as it ran, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// A task that fails, or that submits a record, ends this much later.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each merge node waits this much longer than the one before it to submit an action.
const RANK_DELAY: Duration = Duration::from_millis(700);

#[derive(Clone)]
pub(super) enum Task {
    GroupSource(Arc<GroupingJob>),
    PlanMerge(Arc<Merge>),
    /// `rank` counts the candidates before this node.
    BuildShard {
        merge: Arc<Merge>,
        index: u32,
        rank: usize,
        /// Whether another node reports its commitments.
        is_signed: bool,
    },
    CollectShards(Arc<Merge>),
    LoadDirectory(RecordedGeneration),
    CopyShard(RecordedGeneration, u32),
    SubmitAction(TableId, GenerationAction, Arc<[NodeId]>),
}

/// The kind of a task, the digest of its subject, and the index of its shard.
type TaskKey = (std::mem::Discriminant<Task>, Digest, u32);

pub(super) struct Compactor {
    service: Arc<Materializer>,
    duties: Duties,
    last_pass_time: Instant,
    /// When this node first approved each action, by its digest.
    approval_times: HashMap<Digest, Instant>,
    watchers: HashMap<NodeId, AbortHandle>,
    jobs: JoinSet<()>,
    /// With their start times.
    running_tasks: HashMap<tokio::task::Id, (Vec<TaskKey>, Instant)>,
    /// The tasks that have just ended, and until when each pauses.
    paused_tasks: HashMap<TaskKey, Instant>,
    /// The tasks that have ended since the last pass. Only the next pass can make them due again.
    ended_tasks: HashSet<TaskKey>,
}

fn hash_action(table: TableId, action: &GenerationAction) -> Digest {
    Digest::hash_value("tallyhouse/generation-action/v2", &(table, action))
}

impl Task {
    fn get_key(&self) -> TaskKey {
        let (subject, index) = match self {
            Self::GroupSource(job) => (job.segments[0], job.cuboids[0].1.id.0),
            Self::PlanMerge(merge) | Self::CollectShards(merge) => (merge.generation.merge_id, 0),
            Self::BuildShard { merge, index, .. } => (merge.generation.merge_id, *index),
            Self::LoadDirectory(recorded) => (recorded.generation.merge_id, 0),
            Self::CopyShard(recorded, index) => (recorded.generation.merge_id, *index),
            Self::SubmitAction(table, action, _) => (hash_action(*table, action), 0),
        };
        (std::mem::discriminant(self), subject, index)
    }

    fn find_signed_merge(&self) -> Option<&Arc<Merge>> {
        match self {
            Self::BuildShard {
                merge,
                is_signed: true,
                ..
            } => Some(merge),
            _ => None,
        }
    }

    /// Returns how many tasks of this kind run at once.
    fn get_max_concurrency(&self, is_grouping: bool) -> usize {
        match self {
            // All shards of many cuboids wait for that task, which shares the threads.
            Self::BuildShard { merge, .. } if is_grouping && !merge.view.is_automatic() => 2,
            // One downloads while the others compute. Their memory can limit them further.
            Self::BuildShard { .. } => rayon::current_num_threads() + 1,
            Self::GroupSource(_) => 1,
            Self::CopyShard(..) => 2,
            Self::CollectShards(_) | Self::SubmitAction(..) => 4,
            // They mostly wait for small responses.
            Self::PlanMerge(_) | Self::LoadDirectory(_) => 16,
        }
    }

    /// The least task runs first. A large merge must not delay the small ones that follow the stream,
    /// the indexes of runs complete one at a time from those that queries read, and the other signers of a shard wait for its first
    /// candidate. All holders group the cuboids in one order, and the plans that wait for them take turns. The shards
    /// of cuboids follow that order and precede those of indexes, since they free the disk for the next wave.
    fn get_priority(&self) -> (Option<impl Ord + use<>>, u32) {
        let (merge, rank) = match self {
            Self::BuildShard { merge, rank, .. } => (merge, rank),
            Self::GroupSource(job) => return (None, job.cuboids[0].1.id.0),
            Self::PlanMerge(merge) => return (None, merge.progress.lock().plan_attempt_count),
            _ => return (None, 0),
        };
        let (id, is_index) = (
            merge.generation.id,
            merge.view.layout.get_rollup().is_none(),
        );
        let cuboid = if merge.view.is_automatic() {
            id.view.0
        } else {
            u32::MAX
        };
        let run = (merge.view.is_derived_by_run)
            .then_some((cuboid, Reverse((merge.view.get_demand(), id))));
        (
            Some((run, id.segments.count_segments(), is_index, *rank > 0)),
            0,
        )
    }

    async fn run_task(self, service: Arc<Materializer>) -> Result<(), RpcError> {
        match self {
            Self::GroupSource(job) => service.group_source(job).await,
            Self::PlanMerge(merge) if merge.view.is_automatic() => service.plan_cuboid(merge).await,
            Self::PlanMerge(merge) => service.plan_merge(merge).await,
            Self::BuildShard { merge, index, .. } => service.build_shard(merge, index).await,
            Self::CollectShards(merge) => service.collect_shards(merge).await,
            Self::LoadDirectory(recorded) => service.load_directory(recorded).await,
            Self::CopyShard(recorded, index) => service.copy_shard(recorded, index).await,
            Self::SubmitAction(table, action, nodes) => {
                service.submit_action(table, action, &nodes).await?;
                tokio::time::sleep(RETRY_DELAY).await;
                Ok(())
            }
        }
    }
}

impl Compactor {
    pub fn new(service: Arc<Materializer>) -> Self {
        Self {
            service,
            duties: Duties::default(),
            last_pass_time: Instant::now(),
            approval_times: HashMap::new(),
            watchers: HashMap::new(),
            jobs: JoinSet::new(),
            running_tasks: HashMap::new(),
            paused_tasks: HashMap::new(),
            ended_tasks: HashSet::new(),
        }
    }

    pub async fn run_tasks(mut self) {
        let service = self.service.clone();
        loop {
            let start = Instant::now();
            let pass = tokio::task::spawn_blocking(move || {
                self.update_duties();
                self
            });
            let Ok(compactor) = pass.await else { return };
            self = compactor;
            self.ended_tasks.clear();
            self.run_due_tasks(MAX_PASS_INTERVAL.min(start.elapsed() * PASS_PAUSE_FACTOR))
                .await;
            if !self.ended_tasks.is_empty() {
                continue;
            }
            let next_time = (self.paused_tasks.values().copied())
                .fold(Instant::now() + MAX_PASS_INTERVAL, Instant::min);
            let timer = async {
                tokio::time::sleep(MIN_PASS_INTERVAL).await;
                let change = service.generations.inventory.change.notified();
                _ = tokio::time::timeout_at(next_time.into(), change).await;
            };
            tokio::select! {
                Some(result) = self.jobs.join_next_with_id() => self.record_ended_tasks(result),
                () = timer => {}
            }
        }
    }

    /// Starts the tasks of the last pass for `duration`, each as soon as an earlier one ends. Passes
    /// slow down as a table grows, so they must not limit the rate of tasks.
    async fn run_due_tasks(&mut self, duration: Duration) {
        let mut timer = std::pin::pin!(tokio::time::sleep(duration));
        loop {
            self.start_tasks();
            tokio::select! {
                Some(result) = self.jobs.join_next_with_id() => self.record_ended_tasks(result),
                () = &mut timer => return,
            }
        }
    }

    /// Pauses the task of `first_result`, and every other one that has ended.
    fn record_ended_tasks(&mut self, first_result: Result<(tokio::task::Id, ()), JoinError>) {
        let other_results = std::iter::from_fn(|| self.jobs.try_join_next_with_id());
        for result in std::iter::once(first_result).chain(other_results) {
            let id = result.map_or_else(|x| x.id(), |(id, ())| id);
            if let Some((keys, start)) = self.running_tasks.remove(&id) {
                let end = Instant::now() + start.elapsed().clamp(MIN_PASS_INTERVAL, MAX_PAUSE);
                (self.paused_tasks).extend(keys.iter().map(|key| (*key, end)));
                self.ended_tasks.extend(keys);
            }
        }
    }

    fn watch_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        let service = &self.service;
        (self.watchers.extract_if(|node, _| !nodes.contains(node))).for_each(|(_, x)| x.abort());
        service.generations.inventory.set_peers(&nodes);
        for node in nodes.into_iter().filter(|x| *x != service.context.node) {
            let start_watcher =
                || tokio::spawn(service.clone().watch_inventory(node)).abort_handle();
            self.watchers.entry(node).or_insert_with(start_watcher);
        }
    }

    fn update_duties(&mut self) {
        let service = self.service.clone();
        let (state, generations) = (
            &service.context.chain.get_latest().state,
            &service.generations,
        );
        self.escalate_merges();
        let (peers, mut duties) = (&generations.inventory.take_snapshot(), Duties::default());
        let (node, can_add_directory) = (service.context.node, !generations.directories.is_full());
        let tables = (state.list_table_ids()).filter(|x| {
            state.count_numbered_segments(*x) >= MIN_RUN_SEGMENTS || state.is_numbering_pending(*x)
        });
        for table in tables.filter_map(|table| state.get_table(table)) {
            let pass = TablePass {
                service: &service,
                state,
                peers,
                earlier: &self.duties,
                table: &table,
                is_coordinator: state.is_coordinator(table.id, node) == Ok(true),
                can_add_directory,
            };
            pass.add_duties(&mut duties);
        }
        // The pass has taken the nodes that are not watched yet for dead.
        if (duties.watched_nodes.iter()).any(|x| *x != node && !self.watchers.contains_key(x)) {
            self.watch_nodes(duties.watched_nodes);
            return generations.inventory.change.notify_one();
        }
        self.watch_nodes(std::mem::take(&mut duties.watched_nodes));
        let earlier_times = std::mem::take(&mut self.approval_times);
        for (table, action, nodes) in &duties.approved_actions {
            let digest = hash_action(*table, action);
            let approval_time = earlier_times
                .get(&digest)
                .copied()
                .unwrap_or_else(Instant::now);
            self.approval_times.insert(digest, approval_time);
            let rank = rotate_nodes(nodes, &digest).iter().position(|x| *x == node);
            if rank.is_some_and(|rank| approval_time.elapsed() >= RANK_DELAY * rank as u32) {
                (duties.tasks).push(Task::SubmitAction(*table, action.clone(), nodes.clone()));
            }
        }
        duties.tasks.sort_by_cached_key(Task::get_priority);
        // A grouping uses all threads.
        if !(duties.tasks.iter()).any(|x| matches!(x, Task::GroupSource(_))) {
            let mut shards = std::mem::take(&mut duties.foreign_shards);
            shards.sort_by_cached_key(|shard| shard.task.get_priority());
            // The owner has started about as many as this node would.
            let kept_count = shards
                .first()
                .map_or(0, |x| x.task.get_max_concurrency(false) + 1);
            for task in select_stolen_tasks(shards, kept_count) {
                tracing::debug!(task = ?task.get_key(), "a shard is due to be stolen");
                duties.tasks.push(task);
            }
        }
        self.duties = duties;
        self.publish_duties();
    }

    /// Counts the time since the last pass toward each escalation, if this node had nothing to derive.
    fn escalate_merges(&mut self) {
        let elapsed = std::mem::replace(&mut self.last_pass_time, Instant::now()).elapsed();
        if (self.duties.tasks.iter()).any(|x| matches!(x, Task::BuildShard { .. })) {
            return;
        }
        let interval =
            MIN_ESCALATION_INTERVAL + 2 * *self.service.generations.last_derivation_time.lock();
        for escalation in self.duties.escalations.values_mut() {
            escalation.idle_time += elapsed.min(2 * MAX_PASS_INTERVAL);
            if escalation.idle_time >= interval {
                (escalation.level, escalation.idle_time) = (escalation.level + 1, Duration::ZERO);
            }
        }
    }

    /// Shares the duties with the request handlers, and removes what they no longer name.
    fn publish_duties(&mut self) {
        let (generations, duties) = (&self.service.generations, &mut self.duties);
        let is_known = |id: &Digest| {
            duties.availabilities.contains_key(id) || duties.pending_merges.contains_key(id)
        };
        generations
            .read_failures
            .lock()
            .retain(|(merge_id, _), _| duties.availabilities.contains_key(merge_id));
        // A query at a recent header may still name a removed generation, as long as its files last.
        let files = &self.service.files;
        (generations.directories)
            .retain_directories(|x| is_known(&x.generation.merge_id) || files.has_file(x.file_id));
        (generations.directories.run_views.write())
            .retain(|id, view| files.has_file(MergeFile::Directory.compute_file_id(*id, view)));
        (generations.held_cells)
            .retain_cells(files, |id| duties.cuboids.visited_cells.contains(id));
        (self.service.units).set_pinned_segments(std::mem::take(&mut duties.pinned_segments));
        generations
            .pending_merges
            .lock()
            .clone_from(&duties.pending_merges);
        let actions = duties.approved_actions.iter();
        *generations.approved_actions.lock() =
            actions.map(|(table, x, _)| (*table, x.clone())).collect();
        generations
            .inventory
            .publish_report(std::mem::take(&mut duties.report));
        generations.backlog.set(duties.backlog as i64);
    }

    fn start_tasks(&mut self) {
        self.paused_tasks.retain(|_, end| *end > Instant::now());
        let last_scan_time = *self.service.generations.last_scan_time.lock();
        let is_serving = last_scan_time.is_some_and(|time| time.elapsed() < MAX_PAUSE);
        let is_grouping = (self.duties.tasks.iter()).any(|x| matches!(x, Task::GroupSource(_)));
        for task in &self.duties.tasks {
            let key = task.get_key();
            let running_count = (self
                .running_tasks
                .values()
                .filter(|(keys, _)| keys[0].0 == key.0))
            .count();
            // Thread priorities do not protect queries from a merge's traffic. So a large merge
            // derives one shard at a time, for half of the time.
            let is_deferred = is_serving
                && matches!(task, Task::BuildShard { merge, .. } if merge.is_deferrable)
                && (running_count > 0 || self.paused_tasks.keys().any(|other| other.0 == key.0));
            let is_due = |key: &TaskKey| {
                !self.paused_tasks.contains_key(key)
                    && !self.ended_tasks.contains(key)
                    && (self.running_tasks.values()).all(|(keys, _)| !keys.contains(key))
            };
            if is_deferred
                || running_count >= task.get_max_concurrency(is_grouping)
                || !is_due(&key)
            {
                continue;
            }
            let service = self.service.clone();
            let (keys, result) = match self.list_checked_shards(task, is_due) {
                Some((merge, keys, max_count)) => {
                    // Each batch reads the whole run, so a busy node waits for more shards.
                    if running_count > 0
                        && keys.len() < max_count
                        && !merge.progress.lock().is_computed
                    {
                        continue;
                    }
                    let indexes = keys.iter().map(|(.., index)| *index).collect();
                    (
                        keys,
                        async move { service.check_shards(merge, indexes).await }.boxed(),
                    )
                }
                None => (vec![key], task.clone().run_task(service).boxed()),
            };
            let job = self.jobs.spawn(async move {
                if let Err(error) = result.await {
                    tracing::debug!(task = ?key, %error, "a task of a merge failed");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            });
            self.running_tasks.insert(job.id(), (keys, Instant::now()));
        }
    }

    /// If `task` checks a shard of the index of a run, returns the tasks that can run together with
    /// it, and the limit on their number.
    fn list_checked_shards(
        &self,
        task: &Task,
        is_due: impl Fn(&TaskKey) -> bool,
    ) -> Option<(Arc<Merge>, Vec<TaskKey>, usize)> {
        let merge = task.find_signed_merge()?;
        let max_bytes = self.service.generations.task_memory.get_max_bytes();
        let count =
            merge.count_checked_shards(self.service.context.genesis.geometry(), max_bytes)?;
        let is_in_merge = |x: &&Task| x.find_signed_merge().is_some_and(|x| Arc::ptr_eq(x, merge));
        let keys = self
            .duties
            .tasks
            .iter()
            .filter(is_in_merge)
            .map(Task::get_key);
        Some((
            merge.clone(),
            keys.filter(is_due).take(count).collect(),
            count,
        ))
    }
}
