//! The task that finds a node's duties for generations, and runs them.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger::{GenerationAction, MIN_GENERATION_SEGMENTS, State, StateReader, TableId};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tokio::task::{AbortHandle, JoinSet};

use super::{
    building::Merge,
    duties::{Duties, ViewPass},
    placement::rotate_nodes,
    transfer::RecordedGeneration,
};
use crate::Materializer;

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// A task that is still due after it has ended waits as long as it ran, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// A task that fails, or that submits a record, ends this much later.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each merge node waits this much longer than the one before it to submit an action.
const RANK_DELAY: Duration = Duration::from_millis(700);

#[derive(Clone)]
pub(super) enum Task {
    PlanMerge(Arc<Merge>),
    /// `rank` counts the candidates before this node.
    BuildShard {
        merge: Arc<Merge>,
        index: u32,
        rank: usize,
    },
    CollectShards(Arc<Merge>),
    LoadDirectory(RecordedGeneration),
    CopyShard(RecordedGeneration, u32),
    SubmitAction(TableId, GenerationAction),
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
    running_tasks: HashMap<tokio::task::Id, (TaskKey, Instant)>,
    /// The tasks that have just ended, and until when each pauses.
    paused_tasks: HashMap<TaskKey, Instant>,
}

fn hash_action(table: TableId, action: &GenerationAction) -> Digest {
    Digest::hash_value("tallyhouse/generation-action/v2", &(table, action))
}

impl Task {
    fn get_key(&self) -> TaskKey {
        let (subject, index) = match self {
            Self::PlanMerge(merge) | Self::CollectShards(merge) => (merge.generation.merge_id, 0),
            Self::BuildShard { merge, index, .. } => (merge.generation.merge_id, *index),
            Self::LoadDirectory(recorded) => (recorded.generation.merge_id, 0),
            Self::CopyShard(recorded, index) => (recorded.generation.merge_id, *index),
            Self::SubmitAction(table, action) => (hash_action(*table, action), 0),
        };
        (std::mem::discriminant(self), subject, index)
    }

    /// Returns how many tasks of this kind run at once.
    fn get_max_concurrency(&self) -> usize {
        match self {
            // One downloads while the other computes.
            Self::BuildShard { .. } | Self::CopyShard(..) => 2,
            _ => 4,
        }
    }

    /// The least task runs first. A large merge must not delay the small ones that follow the stream,
    /// and the other signers of a shard wait for its first candidate.
    fn get_priority(&self) -> Option<(u32, bool, bool)> {
        let Self::BuildShard { merge, rank, .. } = self else {
            return None;
        };
        let is_index = merge.view.layout.get_rollup().is_none();
        Some((
            merge.generation.id.segments.count_segments(),
            is_index,
            *rank > 0,
        ))
    }

    async fn run_task(self, service: Arc<Materializer>) -> Result<(), RpcError> {
        match self {
            Self::PlanMerge(merge) => service.plan_merge(merge).await,
            Self::BuildShard { merge, index, .. } => service.build_shard(merge, index).await,
            Self::CollectShards(merge) => service.collect_shards(merge).await,
            Self::LoadDirectory(recorded) => service.load_directory(recorded).await,
            Self::CopyShard(recorded, index) => service.copy_shard(recorded, index).await,
            Self::SubmitAction(table, action) => {
                service.submit_action(table, action).await?;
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
        }
    }

    pub async fn run_tasks(mut self) {
        let service = self.service.clone();
        loop {
            let pass = tokio::task::spawn_blocking(move || {
                self.update_duties();
                self
            });
            let Ok(compactor) = pass.await else { return };
            self = compactor;
            self.start_tasks();
            let next_time = (self.paused_tasks.values().copied())
                .fold(Instant::now() + MAX_PASS_INTERVAL, Instant::min);
            let timer = async {
                tokio::time::sleep(MIN_PASS_INTERVAL).await;
                let change = service.generations.inventory.change.notified();
                _ = tokio::time::timeout_at(next_time.into(), change).await;
            };
            let mut ended = tokio::select! {
                Some(result) = self.jobs.join_next_with_id() => Some(result),
                () = timer => None,
            };
            while let Some(result) = ended.take().or_else(|| self.jobs.try_join_next_with_id()) {
                let task = self
                    .running_tasks
                    .remove(&result.map_or_else(|x| x.id(), |(id, ())| id));
                self.paused_tasks.extend(task.map(|(key, start)| {
                    (
                        key,
                        Instant::now() + start.elapsed().clamp(MIN_PASS_INTERVAL, MAX_PAUSE),
                    )
                }));
            }
        }
    }

    /// Returns the tables whose generations this node derives or reads, with their merge nodes.
    fn list_tables(&self, state: &State) -> Vec<(TableId, Vec<NodeId>)> {
        let node = self.service.context.node;
        let tables = (state.list_table_ids())
            .filter(|table| state.count_numbered_segments(*table) >= MIN_GENERATION_SEGMENTS)
            .map(|table| (table, state.list_merge_nodes(table)));
        Vec::from_iter(tables.filter(|(table, nodes)| {
            !nodes.is_empty()
                && (nodes.contains(&node) || state.is_coordinator(*table, node) == Ok(true))
        }))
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
        let tables = self.list_tables(state);
        self.watch_nodes(
            tables
                .iter()
                .flat_map(|(_, nodes)| nodes)
                .copied()
                .collect(),
        );
        let elapsed = std::mem::replace(&mut self.last_pass_time, Instant::now()).elapsed();
        if !self
            .duties
            .tasks
            .iter()
            .any(|x| matches!(x, Task::BuildShard { .. }))
        {
            let planned = self
                .duties
                .pending_merges
                .values()
                .filter(|x| x.plan.get().is_some());
            planned.for_each(|merge| {
                merge.progress.lock().idle_time += elapsed.min(2 * MAX_PASS_INTERVAL)
            });
        }
        let (inventory, mut duties) = (&generations.inventory.take_snapshot(), Duties::default());
        let can_add_directory = !generations.directories.is_full();
        for (table, merge_nodes) in tables {
            let (Some(table), first_action) =
                (&state.get_table(table), duties.approved_actions.len())
            else {
                continue;
            };
            for view in service.list_merged_views(state, table.id) {
                let nodes = rotate_nodes(&merge_nodes, &view.id);
                let pass = ViewPass {
                    service: &service,
                    state,
                    inventory,
                    earlier: &self.duties,
                    table,
                    view,
                    nodes,
                    can_add_directory,
                };
                pass.add_duties(&mut duties);
            }
            for (table, action) in &duties.approved_actions[first_action..] {
                let digest = hash_action(*table, action);
                let approval_time = self
                    .approval_times
                    .entry(digest)
                    .or_insert_with(Instant::now);
                let rank = (rotate_nodes(&merge_nodes, &digest).iter())
                    .position(|x| *x == service.context.node);
                if rank.is_some_and(|rank| approval_time.elapsed() >= RANK_DELAY * rank as u32) {
                    duties
                        .tasks
                        .push(Task::SubmitAction(*table, action.clone()));
                }
            }
        }
        duties.tasks.sort_by_key(Task::get_priority);
        self.duties = duties;
        self.publish_duties();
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
        let digests = BTreeSet::from_iter(
            duties
                .approved_actions
                .iter()
                .map(|(x, action)| hash_action(*x, action)),
        );
        self.approval_times
            .retain(|digest, _| digests.contains(digest));
        generations
            .pending_merges
            .lock()
            .clone_from(&duties.pending_merges);
        generations
            .approved_actions
            .lock()
            .clone_from(&duties.approved_actions);
        generations
            .inventory
            .publish_report(std::mem::take(&mut duties.report));
        generations.backlog.set(duties.backlog as i64);
    }

    fn start_tasks(&mut self) {
        self.paused_tasks.retain(|_, end| *end > Instant::now());
        let mut running = Vec::from_iter(self.running_tasks.values().map(|(key, _)| *key));
        let last_scan_time = *self.service.generations.last_scan_time.lock();
        let is_serving = last_scan_time.is_some_and(|time| time.elapsed() < MAX_PAUSE);
        for task in &self.duties.tasks {
            let key = task.get_key();
            let running_count = running.iter().filter(|other| other.0 == key.0).count();
            // Thread priorities do not protect queries from a merge's traffic. So a large merge
            // derives one shard at a time, for half of the time.
            let is_deferred = is_serving
                && matches!(task, Task::BuildShard { merge, .. } if merge.is_deferrable)
                && (running_count > 0 || self.paused_tasks.keys().any(|other| other.0 == key.0));
            if is_deferred
                || running_count >= task.get_max_concurrency()
                || running.contains(&key)
                || self.paused_tasks.contains_key(&key)
            {
                continue;
            }
            let result = task.clone().run_task(self.service.clone());
            let job = self.jobs.spawn(async move {
                if let Err(error) = result.await {
                    tracing::debug!(task = ?key, %error, "a task of a merge failed");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            });
            running.push(key);
            self.running_tasks.insert(job.id(), (key, Instant::now()));
        }
    }
}
