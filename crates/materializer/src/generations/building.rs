//! One node's work on a pending merge: its plan, and the shards that the node signs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyhouse_ledger::{Generation, State, TableId};
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_rpc::{ErrorKind, RpcError};

use super::{
    CheckedRuns, MergePlan, OpenedPages, PageRun, ShardDerivation, SourceOutline,
    certification::SignedShard,
    directory::MergeFile,
    run_on_pool,
    schedule::{ScheduledMerge, Source},
    transfer::ReadMergeFile,
};
use crate::{Materializer, PreparedView, ViewCommitments};

const MAX_CONCURRENT_DOWNLOADS: usize = 4;
const MAX_COMMITMENT_BYTES: usize = 32 << 20;
/// The memory of a derivation for an input row: by its weight, and for each sum and sort key.
const BYTES_PER_WEIGHT: usize = 3;
const BYTES_PER_SUM: usize = 6;
const BYTES_PER_KEY: usize = 20;

/// A merge whose generation is not in the state yet.
pub(super) struct Merge {
    pub table: TableId,
    pub view: Arc<PreparedView>,
    /// Without its root and its page count.
    pub generation: Generation,
    /// Whether all sources are generations, so that queries gain little from it.
    pub is_deferrable: bool,
    sources: Vec<Source>,
    pub plan: OnceLock<MergePlan>,
    pub progress: Mutex<MergeProgress>,
}

#[derive(Default)]
pub(super) struct MergeProgress {
    /// The shards that this node has derived itself.
    pub signed_shards: BTreeMap<u32, SignedShard>,
    /// The shards whose reported signers did not return `f + 2` equal summaries.
    pub uncertified_shards: BTreeSet<u32>,
    /// Set once this node has checked the signatures on all shards.
    pub certified_generation: Option<Generation>,
    /// The time for which this node has derived no shard of any merge, since it planned this one.
    pub idle_time: Duration,
    /// The nodes that sent wrong pages, or none in time. They are asked last.
    failed_nodes: BTreeSet<NodeId>,
}

impl Merge {
    pub fn new(
        state: &State,
        table: TableId,
        view: &Arc<PreparedView>,
        scheduled: ScheduledMerge,
    ) -> Option<Self> {
        let (days, column_days) = state.bound_segments(table, scheduled.id.segments)?;
        let generation = Generation {
            id: scheduled.id,
            merge_id: scheduled.compute_merge_id(state, table),
            root: Digest::default(),
            page_count: 0,
            column_days,
            days,
        };
        Some(Self {
            table,
            view: view.clone(),
            generation,
            is_deferrable: !scheduled.reads_segments(),
            sources: scheduled.sources,
            plan: OnceLock::new(),
            progress: Mutex::default(),
        })
    }

    pub fn get_plan(&self) -> &MergePlan {
        self.plan
            .get()
            .expect("the other tasks of a merge start after its plan")
    }
}

impl Materializer {
    /// As [`Peers::try_nodes`](super::Peers::try_nodes), and asks the nodes that have failed in `merge` last.
    async fn try_sources<T, F: Future<Output = Result<T, RpcError>>>(
        &self,
        merge: &Merge,
        nodes: Vec<NodeId>,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, RpcError> {
        let (failed, others) =
            (nodes.into_iter()).partition(|x| merge.progress.lock().failed_nodes.contains(x));
        let attempt = |node| {
            let result = attempt(node);
            async move {
                result.await.inspect_err(|error| {
                    if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::Overloaded) {
                        merge.progress.lock().failed_nodes.insert(node);
                    }
                })
            }
        };
        let peers = &self.generations.peers;
        match peers.try_nodes(others, &attempt).await {
            Err(error) => peers.try_nodes(failed, &attempt).await.or(Err(error)),
            success => success,
        }
    }

    pub(super) async fn plan_merge(self: &Arc<Self>, merge: Arc<Merge>) -> Result<(), RpcError> {
        let downloads = Vec::from_iter(merge.sources.iter().map(|x| self.read_outline(&merge, x)));
        let outlines: Vec<_> = stream::iter(downloads)
            .buffered(MAX_CONCURRENT_DOWNLOADS)
            .try_collect()
            .await?;
        let geometry = self.context.genesis.geometry();
        run_on_pool(&self.generations.transfer_threads, move || {
            merge
                .plan
                .get_or_init(|| MergePlan::new(geometry, &merge.view, &outlines));
            Ok(())
        })
        .await
    }

    async fn read_outline(
        &self,
        merge: &Merge,
        source: &Source,
    ) -> Result<SourceOutline, RpcError> {
        let unit = match source {
            Source::Segment(unit) => unit,
            Source::Generation(generation) => {
                let directory = self.get_directory(generation).ok_or_else(|| {
                    RpcError::not_found(format!(
                        "the node lacks the directory of {}",
                        generation.id
                    ))
                })?;
                return run_on_pool(&self.generations.transfer_threads, move || {
                    Ok(directory.build_outline())
                })
                .await;
            }
        };
        let download_tree = |node| async move {
            let reply = self
                .download_pages(node, (merge.table, &merge.view), unit.id, 0..0)
                .await?;
            (reply.build_outline(unit, &merge.view))
                .ok_or_else(|| self.reject_forgery(node, "tree"))
        };
        self.try_sources(
            merge,
            self.list_page_sources(merge.table, unit),
            download_tree,
        )
        .await
    }

    /// Returns the unchecked pages of `run`, and the node that sent them.
    async fn download_run(
        &self,
        merge: &Merge,
        run: &PageRun,
    ) -> Result<(NodeId, OpenedPages), RpcError> {
        let download = |node| async move {
            let pages = self.download_pages(
                node,
                (merge.table, &merge.view),
                run.unit.id,
                run.pages.clone(),
            );
            Ok((node, pages.await?))
        };
        let result = self
            .try_sources(
                merge,
                self.list_page_sources(merge.table, &run.unit),
                download,
            )
            .await;
        result.inspect_err(|_| self.record_read(merge, run, false))
    }

    /// Tracks for how long a shard of a source has been unreadable, whatever its holders report.
    fn record_read(&self, merge: &Merge, run: &PageRun, is_success: bool) {
        let (state, now) = (&self.context.chain.get_latest().state, Instant::now());
        if let Some((directory, index)) = self.find_shard(state, merge.table, run.unit.id) {
            let (mut failures, key) = (
                self.generations.read_failures.lock(),
                (directory.generation.merge_id, index),
            );
            match is_success {
                true => _ = failures.remove(&key),
                false => failures.entry(key).or_insert([now; 2])[1] = now,
            }
        }
    }

    /// A failure marks the nodes that sent wrong pages, so the next attempt asks others.
    async fn read_shard_inputs(
        self: &Arc<Self>,
        merge: &Arc<Merge>,
        index: u32,
    ) -> Result<CheckedRuns, RpcError> {
        let runs = merge.get_plan().list_runs(index);
        let downloads = Vec::from_iter(runs.iter().map(|run| self.download_run(merge, run)));
        let (senders, replies): (Vec<_>, Vec<_>) = stream::iter(downloads)
            .buffered(MAX_CONCURRENT_DOWNLOADS)
            .try_collect()
            .await?;
        let (service, merge) = (self.clone(), merge.clone());
        run_on_pool(&self.generations.derivation_threads, move || {
            let runs = merge.get_plan().list_runs(index);
            let checked =
                CheckedRuns::new(&service.context.prover_key, &merge.view, runs, &replies);
            let wrong_runs = checked.as_ref().err().cloned().unwrap_or_default();
            for (index, run) in runs.iter().enumerate() {
                service.record_read(&merge, run, !wrong_runs.contains(&index));
            }
            let forgers = BTreeSet::from_iter(wrong_runs.iter().map(|index| senders[*index]));
            for node in &forgers {
                merge.progress.lock().failed_nodes.insert(*node);
                service.reject_forgery(*node, "page");
            }
            checked
                .map_err(|_| RpcError::internal(format!("the nodes {forgers:?} sent wrong pages")))
        })
        .await
    }

    /// Returns the untrusted commitments of a node that has derived the shard.
    async fn download_claims(&self, merge: &Merge, index: u32) -> Option<ViewCommitments> {
        let (merge_id, file) = (merge.generation.merge_id, MergeFile::Commitments(index));
        let request = ReadMergeFile {
            table: merge.table,
            view: merge.view.id,
            merge_id,
            file,
            offset: 0,
        };
        let signers =
            (self.generations.inventory).list_nodes(merge_id, |x| x.signed_shards.contains(&index));
        let download = |node| self.download_file(node, request, MAX_COMMITMENT_BYTES);
        codec::decode(&self.try_sources(merge, signers, download).await.ok()?).ok()
    }

    /// Derives, stores and signs the shard at `index`.
    pub(super) async fn build_shard(
        self: &Arc<Self>,
        merge: Arc<Merge>,
        index: u32,
    ) -> Result<(), RpcError> {
        let (view, geometry) = (&merge.view, self.context.genesis.geometry());
        let input_pages: usize = merge
            .get_plan()
            .list_runs(index)
            .iter()
            .map(|x| x.pages.len())
            .sum();
        let sum_count = view.layout.get_rollup().map_or(0, |x| x.summands.len());
        let row_bytes = BYTES_PER_WEIGHT * view.row_weight
            + BYTES_PER_SUM * sum_count
            + BYTES_PER_KEY * (view.layout.get_keys().len() + 1);
        let _reservation = (self.generations.task_memory)
            .reserve_memory(row_bytes * (input_pages << geometry.page_bits))
            .await?;
        let start = Instant::now();
        let inputs = self.read_shard_inputs(&merge, index).await?;
        let (service, claims) = (self.clone(), self.download_claims(&merge, index).await);
        let (input_time, has_claims) = (start.elapsed(), claims.is_some());
        run_on_pool(&self.generations.derivation_threads, move || {
            let (context, merge_id) = (&service.context, merge.generation.merge_id);
            let state = &context.chain.get_latest().state;
            let derivation = ShardDerivation {
                key: &context.prover_key,
                view: &merge.view,
                dictionaries: (state.get_dictionaries(merge.table))
                    .ok_or(tallyhouse_ledger::Rejection::UnknownTable(merge.table))?,
                merge_id,
                plan: merge.get_plan(),
            };
            let shard = derivation
                .derive_shard(index, inputs, claims)
                .map_err(RpcError::internal)?;
            let claims_id = MergeFile::Commitments(index).compute_file_id(merge_id, &merge.view);
            for (id, bytes) in [(claims_id, codec::encode(&shard.commitments))]
                .into_iter()
                .chain(shard.file)
            {
                service
                    .files
                    .write_bytes(id, &bytes)
                    .map_err(RpcError::internal)?;
            }
            tracing::debug!(
                generation = %merge.generation.id,
                index,
                input_pages,
                output_pages = shard.summary.page_count,
                byte_count = shard.summary.byte_count,
                has_claims,
                ?input_time,
                elapsed = ?start.elapsed(),
                "derived a shard"
            );
            let signed = service.sign_shard(&merge, index, shard.summary);
            merge.progress.lock().signed_shards.insert(index, signed);
            service.generations.derived_shards.inc();
            *service.generations.last_derivation_time.lock() = start.elapsed();
            Ok(())
        })
        .await
    }
}
