//! The proof of an answer's tree: its pieces, the merges above them, and its final step.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::{BoxFuture, pending, ready, try_join_all};
use parking_lot::Mutex;
use tallyhouse_circuit::{MergeStatement, VerifiedPiece, split::PartId};
use tallyhouse_ledger_types::{Unit, UnitId};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_query_prover::{MergeStatementExt, PieceSecret, TreeStorage};
use tallyhouse_rpc::{ErrorKind, RpcError};
use tallyhouse_runtime::{Consumer, Reservation};
use tokio_util::task::AbortOnDropHandle;

use super::{
    assembly::ProvedAnswer,
    history::{PlanHistory, Subtree},
    partition::rank_node,
    planning::{PiecePlan, RowCost},
    size_check::ReceivedTrees,
    table_memory::TableMemory,
    teams::JointOption,
};
use crate::{
    admission::AdmittedQuery,
    messages::MergeInput,
    scheduler::{JobCost, JobService, TaskKind},
    service::QueryService,
    worker::{CheckedPiece, JointJob, MergeJob, PieceTask},
};

/// After this time, another node proves the streamed units that this one lacks.
const TAIL_TIMEOUT: Duration = Duration::from_millis(60);
/// The most children of a merge.
const MAX_FAN_IN: usize = 32;
/// A final step has over twice as many only if it reads them in this time. Merges would take longer, since
/// they wait for all checks and add a round trip.
const MAX_UNMERGED_TIME: Duration = Duration::from_millis(60);
/// The time that a final step spends on one child, and on each of its committed values.
const CHILD_TIME: Duration = Duration::from_micros(300);
const CELL_TIME: Duration = Duration::from_nanos(25);
/// The rest of a merge, on the same core. These times are only compared with each other.
const FIXED_MERGE_TIME: Duration = Duration::from_millis(15);
/// A merge adds about 12 KB and 2 ms for each new client, so it must save more than that.
const MIN_MERGE_GAIN: Duration = Duration::from_millis(3);

type PartsFuture<T> = BoxFuture<'static, Result<T, RpcError>>;

/// A query or a part of one, and the units that its pieces read.
pub type QueryUnits = (Arc<AdmittedQuery>, Arc<[Arc<Unit>]>);

/// The state of one answer while it is proved.
pub struct TreeProver {
    pub service: Arc<QueryService>,
    pub query: Arc<AdmittedQuery>,
    pub row_cost: RowCost,
    /// The same two for each part of `query`.
    parts: Vec<(Arc<AdmittedQuery>, RowCost)>,
    /// The estimate of the final step with which the query was admitted.
    pub admitted_time: Duration,
    /// The memory of the partial results, and its size.
    held: Mutex<(Option<Reservation>, u64)>,
    pub received: Mutex<ReceivedTrees>,
    pub table_memory: Mutex<TableMemory<Option<Arc<PartId>>>>,
}

pub fn split_outputs(trees: &[Subtree]) -> (Vec<Arc<VerifiedPiece>>, Vec<&PieceSecret>) {
    let outputs = trees.iter().map(|tree| &tree.checked);
    (outputs.map(|x| (x.verified.clone(), &x.proved.secret))).unzip()
}

/// Returns the time that a final step spends on `tree`.
fn estimate_child_time(tree: &Subtree) -> Duration {
    CHILD_TIME + CELL_TIME.mul_f64(tree.checked.verified.count_cells() as f64)
}

/// Returns whether `roots` are too many to be the children of a final step.
pub fn needs_merges(roots: &[Subtree]) -> bool {
    roots.len() > 2 * MAX_FAN_IN
        && roots.iter().map(estimate_child_time).sum::<Duration>() > MAX_UNMERGED_TIME
}

impl AdmittedQuery {
    fn compute_history_key(&self) -> (Digest, Digest) {
        (self.compute_sharing_key(), self.views.compute_digest())
    }
}

impl QueryService {
    /// A read replica starts to copy the newest rows when it sees the header that a query names.
    async fn wait_for_tail(&self, query: &AdmittedQuery, units: &[Arc<Unit>]) {
        let (state, table) = (&query.block.state, query.request.message.table);
        let is_copied =
            |id: UnitId| state.is_tail_replicated(table, id.lane) && id.level != Level::Segment;
        let wait_for_units = async {
            for unit in units.iter().filter(|unit| is_copied(unit.id)) {
                while !self.store.has_unit(unit.content) {
                    tokio::time::sleep(TAIL_TIMEOUT / 20).await;
                }
            }
        };
        _ = tokio::time::timeout(TAIL_TIMEOUT, wait_for_units).await;
    }

    fn get_history(&self, query: &AdmittedQuery) -> Arc<PlanHistory> {
        (self.histories.get(&query.compute_history_key())).unwrap_or_default()
    }

    /// Keeps those of `roots` that prove `query`, unless the history has a later version of the table.
    fn store_history(
        &self,
        query: &AdmittedQuery,
        roots: &[Subtree],
        row_cost: RowCost,
        scan_counts: HashMap<Digest, u32>,
    ) {
        let (key, version) = (
            query.compute_history_key(),
            query.compiled.table().head.version,
        );
        if (self.histories.get(&key)).is_none_or(|latest| latest.version <= version) {
            let own_roots =
                (roots.iter()).filter(|x| x.part.as_ref() == query.compiled.get_part_id());
            let history = PlanHistory {
                version,
                statement_key: query.compiled.compute_statement_key(),
                roots: own_roots.cloned().collect(),
                scan_counts,
                row_cost: Some(row_cost),
            };
            self.histories.insert(key, history.into());
        }
    }

    /// Returns one plan with the pieces of `query` and of its `parts`, and the cost of each part's rows.
    fn plan_tree(
        &self,
        (query, units): &QueryUnits,
        history: &PlanHistory,
        parts: &[QueryUnits],
    ) -> Result<(PiecePlan, Vec<JointOption>, Vec<RowCost>), RpcError> {
        let plan = self.plan_pieces(query, units, history)?;
        let mut plan = self.apply_cached_windows(query, plan)?;
        // The shares of a joint piece have no intervals.
        let mut options = match self.may_use_windows(query, &plan) {
            true => Vec::new(),
            false => self.list_joint_options(query, &plan.tasks)?,
        };
        let mut row_costs = Vec::new();
        for (part, units) in parts {
            let own = self.plan_pieces(part, units, &self.get_history(part))?;
            plan.reused.extend(own.reused);
            plan.tasks.extend(own.tasks);
            plan.final_cost.cpu_time += own.final_cost.cpu_time;
            plan.final_cost.memory_bytes += own.final_cost.memory_bytes;
            options.extend(self.list_joint_options(part, &plan.tasks)?);
            row_costs.push(own.row_cost);
        }
        Ok((plan, options, row_costs))
    }

    /// Proves the result of `query` over `units` and the units of its `parts`, from what the plan's last
    /// answer has left.
    pub(super) async fn prove_tree(
        self: Arc<Self>,
        (query, units): QueryUnits,
        manifest_units: Arc<[Arc<Unit>]>,
        parts: Vec<QueryUnits>,
    ) -> Result<ProvedAnswer, RpcError> {
        let ticket = &query.ticket;
        self.wait_for_tail(&query, &units).await;
        ticket.end_stage("tail");
        let history = self.get_history(&query);
        let plan = {
            let (service, whole) = (self.clone(), (query.clone(), units));
            let (history, parts) = (history.clone(), parts.clone());
            move || service.plan_tree(&whole, &history, &parts)
        };
        let plan = (self.scheduler).run_task(ticket, TaskKind::Plan, JobCost::SHORT, plan);
        let (mut plan, options, row_costs) = plan.await??;
        ticket.end_stage("plan");
        plan.tasks = (self.admit_tasks(&query, plan.tasks, options, plan.final_cost)).await?;
        ticket.end_stage("admit");
        query.check_header_age(&self.chain)?;

        let prover = Arc::new(TreeProver {
            service: self.clone(),
            query: query.clone(),
            row_cost: plan.row_cost,
            parts: (parts.iter().map(|(part, _)| part.clone()).zip(row_costs)).collect(),
            admitted_time: plan.final_cost.cpu_time,
            held: Mutex::default(),
            received: Mutex::default(),
            table_memory: Mutex::new(TableMemory::new(
                self.memory.get_limit(Consumer::PartialResults),
                (plan.tasks.iter())
                    .map(|x| (x.query.compiled.get_part_id().cloned(), x.piece.row_count)),
            )),
        });
        if let Err(denial) = query.check_partial_results() {
            prover.prepare_pieces(plan.tasks).await?;
            return Err(denial);
        }
        let plan = prover.run_first_pass(plan).await?;
        let reused_count = plan.reused.iter().flat_map(Subtree::list_leaves).count();
        self.metrics.piece_requests.inc_by(reused_count as u64);
        tracing::debug!(
            statement = ticket.log_id,
            reused_count,
            root_count = plan.reused.len(),
            piece_count = plan.tasks.len(),
            scanned_row_count = plan.scan.row_count,
            "planned a query"
        );
        prover.check_received_trees(&plan.reused).await?;
        if let Some(stream) = query.get_stream() {
            prover.stream_pieces(&plan.reused);
            stream.offer_pieces(plan.tasks.len());
        }
        let classify_error = |error| prover.table_memory.lock().classify_error(error);
        let roots = prover.obtain_roots(plan.reused, plan.tasks, plan.scan.clone());
        let (mut roots, mut early_step) = roots.await.map_err(classify_error)?;
        if prover.resolve_ranks(&mut roots).await? {
            early_step = None;
        }
        while needs_merges(&roots)
            && let Some(merged) =
                (prover.merge_level(&roots, TreeStorage::Default).await).map_err(classify_error)?
        {
            roots = merged;
        }
        ticket.end_stage("pieces");
        let count_scans = |unit: &Arc<Unit>| {
            let count = history.scan_counts.get(&unit.content).unwrap_or(&0);
            (unit.content, count.saturating_add(1))
        };
        let scan_counts = plan.scan.units.iter().map(count_scans).collect();
        self.store_history(&query, &roots, plan.row_cost, scan_counts);
        for (part, row_cost) in &prover.parts {
            self.store_history(part, &roots, *row_cost, HashMap::new());
        }
        let outcome = match early_step {
            Some(step) => step.await,
            None => prover.prove_final_step(roots, plan.scan, ready(())).await,
        };
        let (roots, step) = outcome.map_err(classify_error)?;
        ticket.end_stage("final");
        let digests = step.list_text_digests(query.compiled.get_max_delivered_rows());
        let reserve_memory = |byte_count| prover.reserve_memory(byte_count);
        let long_texts = self.collect_texts(&query, digests, reserve_memory).await?;
        Ok(ProvedAnswer::new(
            (&manifest_units, &parts),
            &roots,
            step,
            long_texts,
        ))
    }
}

impl TreeProver {
    /// Returns the query whose pieces prove `part`, and the cost of its rows.
    pub fn get_part(&self, part: Option<&Arc<PartId>>) -> (&Arc<AdmittedQuery>, RowCost) {
        let own = (self.parts.iter()).find(|(query, _)| query.compiled.get_part_id() == part);
        own.map_or((&self.query, self.row_cost), |(query, cost)| (query, *cost))
    }

    /// Queues the leaves of `trees` for a client that accepts a stream.
    pub fn stream_pieces(&self, trees: &[Subtree]) {
        if let Some(stream) = self.query.get_stream() {
            for tree in trees {
                stream.add_pieces(self.get_part(tree.part.as_ref()).0, tree);
            }
        }
    }

    /// Runs a short step that compiles circuits or reads partial results.
    pub async fn run_planning<T: Send + 'static>(
        self: &Arc<Self>,
        plan: impl FnOnce(&Self) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let (prover, scheduler) = (self.clone(), &self.service.scheduler);
        let work = move || plan(&prover);
        (scheduler.run_task(&self.query.ticket, TaskKind::Plan, JobCost::SHORT, work)).await?
    }

    /// Accounts for `byte_count` more bytes of partial results, until the answer is proved.
    pub fn reserve_memory(&self, byte_count: usize) -> Result<(), RpcError> {
        let (reservation, total_bytes) = &mut *self.held.lock();
        (*reservation, *total_bytes) = (None, *total_bytes + byte_count as u64);
        let memory = &self.service.memory;
        *reservation = Some(memory.try_reserve(Consumer::PartialResults, *total_bytes)?);
        Ok(())
    }

    pub fn get_max_job_bytes(&self) -> u64 {
        (self.service.scheduler.get_job_limit(Duration::ZERO, 1)).memory_bytes
    }

    /// Returns the nodes that may see the partial results of `trees`: this one, and their holders.
    pub fn list_workers(&self, trees: &[Subtree], affinity: Digest) -> Vec<NodeId> {
        let leaves = trees.iter().flat_map(Subtree::list_leaves);
        let mut nodes = vec![self.service.node];
        // Other nodes keep the state of the request's header as long as this one does.
        if (self.service.chain.get_at_height(self.query.block.height())).is_some() {
            nodes.extend(leaves.flat_map(|leaf| &leaf.piece.holders));
        }
        nodes.sort_by_cached_key(|node| (*node != self.service.node, rank_node(affinity, *node)));
        nodes.dedup();
        nodes
    }

    /// Splits `task`, and passes its parts to `process_parts`. Those can be split again, so they run in
    /// a Tokio task of their own: the depth of the stack must not follow the number of splits.
    async fn run_parts<T: Send + 'static>(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
        process_parts: fn(Arc<Self>, Vec<Arc<PieceTask>>) -> PartsFuture<T>,
    ) -> Result<T, RpcError> {
        let (_, row_cost) = self.get_part(task.query.compiled.get_part_id());
        let parts = self.run_planning(move |x| x.service.split_task(&task, row_cost));
        let processing = tokio::spawn(process_parts(self.clone(), parts.await?));
        (AbortOnDropHandle::new(processing).await).map_err(RpcError::internal)?
    }

    fn share_pieces(self: Arc<Self>, tasks: Vec<Arc<PieceTask>>) -> PartsFuture<Vec<Subtree>> {
        Box::pin(async move {
            let pieces = try_join_all(tasks.into_iter().map(|task| self.share_piece(task)));
            Ok(pieces.await?.concat())
        })
    }

    /// Concurrent answers, such as those of adjacent versions, wait for one proof of `task`.
    pub async fn share_piece(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
    ) -> Result<Vec<Subtree>, RpcError> {
        let obtain_leaves = |task| {
            let prover = self.clone();
            async move {
                tokio::select! {
                    leaves = prover.obtain_piece(Arc::clone(&task)) => Ok((leaves?, usize::MAX)),
                    error = prover.abandon_late_shards(&task) => Err(error),
                }
            }
        };
        let rank = self.service.scheduler.get_rank(&self.query.ticket);
        let pending = &self.service.pending_pieces;
        let shared =
            pending.get_or_compute_shared(task.cache_key, rank, obtain_leaves(task.clone()));
        if let Some(leaves) = shared.await? {
            let query = task.query.clone();
            let compare = move |_: &Self| {
                let is_valid = |Subtree { piece, checked, .. }: &Subtree| {
                    query.has_statement(piece, &checked.proved, checked.statement_digest)
                };
                Ok(leaves.iter().all(is_valid).then_some(leaves))
            };
            if let Some(leaves) = self.run_planning(compare).await? {
                // Another split can have a part with the same statements.
                let (mut leaves, part) = (
                    Arc::unwrap_or_clone(leaves),
                    task.query.compiled.get_part_id(),
                );
                (leaves.iter_mut()).for_each(|leaf| leaf.part = part.cloned());
                return Ok(leaves);
            }
        }
        // The next repetition has another exclusive key, and must find the worker's newer piece.
        if task.query.has_code_limits() {
            self.service.checked_pieces.remove_value(&task.cache_key);
        }
        let task = task.with_exclusive_key();
        let leaves = pending.get_or_compute(task.cache_key, rank, obtain_leaves(task));
        Ok(Arc::unwrap_or_clone(leaves.await?))
    }

    /// Obtains `task` as one piece, or else awaits `obtain_parts`.
    async fn obtain_whole_or_parts<T: Send>(
        &self,
        task: &Arc<PieceTask>,
        convert: impl Fn(Arc<CheckedPiece>) -> T + Send + Sync,
        obtain_parts: impl Future<Output = Result<T, RpcError>> + Send,
    ) -> Result<T, RpcError> {
        let (service, has_parts) = (&self.service, task.piece.units.len() > 1);
        if let Some(job) = JointJob::for_task(task) {
            return service.obtain_job_or(job, convert, obtain_parts).await;
        }
        // The units of one segment have the same holders, so their parts only help to save memory.
        if self.query.find_only_segment(&task.piece).is_none()
            || has_parts && task.cost.memory_bytes > self.get_max_job_bytes() / 8
        {
            return (service.obtain_job_or(task.clone(), convert, obtain_parts)).await;
        }
        match service.obtain_job(task.clone()).await {
            // The cost follows from the bounds of one unit, so the piece can still have too many groups.
            Err(error) if has_parts && error.kind == ErrorKind::Unavailable => obtain_parts.await,
            result => result.map(convert),
        }
    }

    /// Waits until workers have cached `tasks`, whose outputs they withhold until the claim. It fails
    /// only with a retryable error.
    fn prepare_pieces(self: Arc<Self>, mut tasks: Vec<Arc<PieceTask>>) -> PartsFuture<()> {
        tasks.retain(|task| !self.service.checked_pieces.has_key(&task.cache_key));
        Box::pin(async move {
            let pieces = try_join_all(tasks.into_iter().map(|task| self.prepare_piece(task)));
            pieces.await.map(drop)
        })
    }

    async fn prepare_piece(self: &Arc<Self>, task: Arc<PieceTask>) -> Result<(), RpcError> {
        let prepare_parts = self.run_parts(task.clone(), Self::prepare_pieces);
        let result = tokio::select! {
            result = self.obtain_whole_or_parts(&task, drop, prepare_parts) => result,
            error = self.abandon_late_shards(&task) => Err(error),
        };
        (result.err().filter(RpcError::is_retryable)).map_or(Ok(()), Err)
    }

    /// Returns only if `task` reads a shard and is late. All of a shard's few holders may be faulty, so
    /// the query then reads the segments instead.
    async fn abandon_late_shards(&self, task: &PieceTask) -> RpcError {
        if !task.piece.units.iter().any(|unit| unit.id.is_shard()) {
            return pending().await;
        }
        let (ticket, holders) = (&self.query.ticket, &task.piece.holders);
        (self.service.scheduler)
            .abandon_late_job(ticket, holders, task.cost.cpu_time)
            .await
    }

    /// Obtains `task` as one piece, or as several if no node proves all of it in time.
    async fn obtain_piece(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
    ) -> Result<Vec<Subtree>, RpcError> {
        let (service, piece) = (&self.service, Arc::new(task.piece.clone()));
        let to_leaf = |checked| {
            vec![Subtree {
                checked,
                part: task.query.compiled.get_part_id().cloned(),
                piece: piece.clone(),
                children: Arc::default(),
                use_count: 0,
            }]
        };
        let obtain_parts = self.run_parts(task.clone(), Self::share_pieces);
        let leaves = match service.checked_pieces.get_value(&task.cache_key) {
            Some(checked) => to_leaf(checked),
            None => (self.obtain_whole_or_parts(&task, to_leaf, obtain_parts)).await?,
        };
        if let [leaf] = &leaves[..] {
            self.reserve_memory(leaf.checked.byte_count)?;
        }
        Ok(leaves)
    }

    /// Merges the long-lived ones of `roots`, once reading them has cost final steps as much time.
    pub async fn merge_history(
        self: &Arc<Self>,
        roots: Vec<Subtree>,
    ) -> Result<Vec<Subtree>, RpcError> {
        let is_stable = |x: &Subtree| x.piece.get_lifetime() == Level::Segment && x.use_count > 1;
        let (stable, mut roots): (Vec<_>, Vec<_>) = roots.into_iter().partition(is_stable);
        let estimate_time = |tree: &Subtree| (estimate_child_time(tree), tree.use_count);
        let mut times = Vec::from_iter(stable.iter().map(estimate_time));
        times.sort_unstable();
        // The merged table is about as large as the largest child.
        let (output_time, _) = times.pop().unwrap_or_default();
        let gain: Duration = times.iter().map(|(time, _)| time).sum();
        let missed_gain: Duration = times.iter().map(|(time, count)| *time * *count).sum();
        let merged = match gain >= MIN_MERGE_GAIN {
            true if missed_gain >= FIXED_MERGE_TIME + gain + 2 * output_time => {
                self.merge_level(&stable, TreeStorage::Default).await?
            }
            _ => None,
        };
        roots.extend(merged.unwrap_or(stable));
        Ok(roots)
    }

    /// Replaces runs of `trees` with merges that each fit a job. Returns `None` if none does.
    pub async fn merge_level(
        self: &Arc<Self>,
        trees: &[Subtree],
        final_storage: TreeStorage,
    ) -> Result<Option<Vec<Subtree>>, RpcError> {
        // The pieces of a join share few keys, so a merge would not shorten its ranges.
        if self.query.join.is_some() {
            return Ok(None);
        }
        // Workers prove a compact merge only for the second limit on groups.
        let has_second_limit = self.query.compiled.circuit().allows_second_group_limit();
        let storage = match has_second_limit {
            true => final_storage,
            false => TreeStorage::Default,
        };
        let (tree_count, trees) = (trees.len(), trees.to_vec());
        let batches = self.run_planning(move |prover| {
            let queries = (prover.parts.iter().map(|(part, _)| part)).chain([&prover.query]);
            let batches = queries.flat_map(|query| {
                let own =
                    (trees.iter()).filter(|x| x.part.as_ref() == query.compiled.get_part_id());
                storage.run_scope(|| prover.plan_merges(query, &Vec::from_iter(own.cloned())))
            });
            Ok(Vec::from_iter(batches))
        });
        let merge_batch = |(children, cost): (Arc<[Subtree]>, JobCost)| async move {
            match self.obtain_merge(children.clone(), cost).await {
                // The final step may fit without a merge that exceeds that limit.
                Err(error) if has_second_limit && error.kind == ErrorKind::Invalid => {
                    Ok(children.to_vec())
                }
                result => result.map(|merged| vec![merged]),
            }
        };
        let merges = Vec::from_iter(batches.await?.into_iter().map(merge_batch));
        let merged = try_join_all(merges).await?.concat();
        Ok((merged.len() < tree_count).then_some(merged))
    }

    fn plan_merges(
        &self,
        query: &AdmittedQuery,
        mut trees: &[Subtree],
    ) -> Vec<(Arc<[Subtree]>, JobCost)> {
        let estimate_merge = |children: &[Subtree]| {
            let statement = MergeStatement::new(split_outputs(children).0);
            let cost = self.service.estimate_merge_cost(query, &statement).ok()?;
            (cost.memory_bytes <= self.get_max_job_bytes()).then_some(cost)
        };
        let mut batches = Vec::new();
        while !trees.is_empty() {
            let max_count = trees.len().div_ceil(trees.len().div_ceil(MAX_FAN_IN));
            let counts = std::iter::successors(Some(max_count), |count| Some(count * 2 / 3));
            let (count, cost) = (counts.take_while(|count| *count > 1))
                .find_map(|count| Some((count, estimate_merge(&trees[..count])?)))
                .unwrap_or((1, JobCost::default()));
            batches.push((trees[..count].into(), cost));
            trees = &trees[count..];
        }
        batches
    }

    async fn obtain_merge(
        self: &Arc<Self>,
        children: Arc<[Subtree]>,
        cost: JobCost,
    ) -> Result<Subtree, RpcError> {
        if let [child] = &children[..] {
            return Ok(child.clone());
        }
        let (query, _) = self.get_part(children[0].part.as_ref());
        let statement = MergeStatement::new(split_outputs(&children).0);
        let key = statement.compute_digest(query.compiled.circuit());
        let checked = match self.service.checked_pieces.get_value(&key) {
            Some(checked) => checked,
            None => {
                let (workers, children) = (self.list_workers(&children, key), children.clone());
                let input = self.run_planning(move |prover| {
                    let (_, secrets) = split_outputs(&children);
                    let secret = statement.select_secret(prover.query.get_geometry(), &secrets);
                    Ok(MergeInput::new(
                        statement,
                        secret.map_err(RpcError::internal)?,
                    ))
                });
                let job = MergeJob::new(query, input.await?, key, cost, workers, Vec::new());
                self.service.obtain_job(job).await?
            }
        };
        self.reserve_memory(checked.byte_count)?;
        Ok(Subtree {
            checked,
            part: query.compiled.get_part_id().cloned(),
            piece: Arc::default(),
            children,
            use_count: 0,
        })
    }
}
