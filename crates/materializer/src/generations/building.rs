//! One node's work on a pending merge: its plan, and the shards that the node signs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Instant,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Generation, Rejection, SegmentInterval, TableId};
use tallyhouse_primitives::{Digest, Geometry, Level, NodeId, codec};
use tallyhouse_rpc::{ErrorKind, RpcError};
use tallyhouse_schema::Dictionaries;
use tallyhouse_storage::StorageError;

use super::{
    CheckedRuns, DerivedShard, MergePlan, OpenedPages, PageRun, RowBuckets, RunDerivation,
    ShardDerivation, SourceOutline,
    certification::SignedShard,
    cuboids::{CuboidInputs, ShardCells},
    directory::{MergeFile, hash_file},
    run::MAX_CONCURRENT_SORTS,
    run_on_pool,
    schedule::{ScheduledMerge, Source, count_shard_pages},
    transfer::ReadMergeFile,
};
use crate::{Materializer, PreparedView, ViewCommitments};

pub(super) const MAX_CONCURRENT_DOWNLOADS: usize = 8;
/// For each vector and each page of a segment. It suffices for a shard of four segments.
const MAX_CLAIM_BYTES_PER_PAGE: usize = 288;
/// The memory of a derivation for an input row: by its weight, and for each sum and sort key.
const BYTES_PER_WEIGHT: usize = 3;
const BYTES_PER_SUM: usize = 6;
const BYTES_PER_KEY: usize = 20;

/// The memory for a row of a shard of a run: as for the index of a segment, and its share of the buckets.
const BYTES_PER_RUN_ROW: usize = 224;
/// The same in a check: for its order and its commitments, and further while it is sorted.
const BYTES_PER_CHECKED_ROW: usize = 6;
const BYTES_PER_SORTED_ROW: usize = 16;
/// The rows of a run are then read about twice for each index.
const MAX_CHECKED_SHARDS: usize = 16;

/// What a shard is derived from.
enum ShardRows {
    Pages(CheckedRuns),
    Run(RowBuckets),
    Cells(ShardCells),
}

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
    pub cuboid: CuboidInputs,
    pub progress: Mutex<MergeProgress>,
    /// The digest of [`MergeFile::Buckets`], locked while a task reads or writes that file.
    buckets_digest: tokio::sync::Mutex<Digest>,
}

#[derive(Default)]
pub(super) struct MergeProgress {
    /// The shards that this node has derived itself.
    pub signed_shards: BTreeMap<u32, SignedShard>,
    /// The shards whose reported signers did not return `f + 2` equal summaries.
    pub uncertified_shards: BTreeSet<u32>,
    /// Set once this node has checked the signatures on all shards.
    pub certified_generation: Option<Generation>,
    /// The most signatures that the nodes have reported at one time.
    pub max_signature_count: usize,
    /// Whether some node reports a signature on each shard.
    pub is_computed: bool,
    /// Set if a cuboid has too many cells. Queries then read another view, or the rows.
    pub is_oversized: bool,
    pub plan_attempt_count: u32,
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
            merge_id: scheduled.compute_merge_id(table),
            root: Digest::default(),
            page_count: 0,
            column_days,
            days,
        };
        let plan = match scheduled.sources[0] {
            Source::Rows(_) => {
                MergePlan::for_run(scheduled.count_shards(state.genesis().geometry(), view)).into()
            }
            Source::Segment(_) | Source::Generation(_) | Source::Cells(_) => OnceLock::new(),
        };
        Some(Self {
            table,
            view: view.clone(),
            generation,
            is_deferrable: !scheduled.reads_segments(),
            sources: scheduled.sources,
            plan,
            cuboid: CuboidInputs::default(),
            buckets_digest: Default::default(),
            progress: Mutex::default(),
        })
    }

    /// Returns how many shards one task checks within `max_bytes`, if this is the index of a run.
    pub fn count_checked_shards(&self, geometry: Geometry, max_bytes: usize) -> Option<usize> {
        let fits = |count: &usize| self.estimate_check_bytes(geometry, *count) <= max_bytes;
        matches!(self.sources[0], Source::Rows(_))
            .then(|| (1..=MAX_CHECKED_SHARDS).rfind(fits).unwrap_or(1))
    }

    fn estimate_check_bytes(&self, geometry: Geometry, shard_count: usize) -> usize {
        let sort_bytes =
            BYTES_PER_SORTED_ROW + size_of::<u32>() * self.view.layout.get_keys().len();
        let row_bytes = self.sources.len()
            + BYTES_PER_CHECKED_ROW * shard_count
            + sort_bytes * shard_count.min(MAX_CONCURRENT_SORTS);
        row_bytes * geometry.row_capacity(Level::Segment)
    }

    pub fn list_cell_sources(&self) -> Vec<SegmentInterval> {
        Vec::from_iter(self.sources.iter().filter_map(|source| match source {
            Source::Cells(segments) => Some(*segments),
            Source::Segment(_) | Source::Generation(_) | Source::Rows(_) => None,
        }))
    }

    pub fn skip_oversized(&self, reason: impl std::fmt::Display) {
        tracing::debug!(generation = %self.generation.id, %reason, "skipped an automatic view of a partition");
        self.progress.lock().is_oversized = true;
    }

    pub fn get_plan(&self) -> &MergePlan {
        self.plan
            .get()
            .expect("the other tasks of a merge start after its plan")
    }
}

impl Materializer {
    /// As [`Peers::try_nodes`](super::Peers::try_nodes), and asks the nodes that have failed in `merge` last.
    pub(super) async fn try_sources<T, F: Future<Output = Result<T, RpcError>>>(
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
        self: &Arc<Self>,
        merge: &Merge,
        source: &Source,
    ) -> Result<SourceOutline, RpcError> {
        let unit = match source {
            Source::Segment(unit) => unit,
            Source::Rows(_) | Source::Cells(_) => unreachable!("such a merge has another plan"),
            Source::Generation(generation) => {
                let (service, view, generation) =
                    (self.clone(), merge.view.clone(), generation.clone());
                return run_on_pool(&self.generations.transfer_threads, move || {
                    let directory =
                        service.read_directory(&view, &generation).ok_or_else(|| {
                            RpcError::not_found(format!(
                                "the node lacks the directory of {}",
                                generation.id
                            ))
                        })?;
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
            audit: None,
            view: merge.view.id,
            merge_id,
            file,
            offset: 0,
        };
        let signers =
            (self.generations.inventory).list_nodes(merge_id, |x| x.signed_shards.contains(&index));
        let page_count = self.context.genesis.geometry().fanout().pow(2);
        let max_bytes = MAX_CLAIM_BYTES_PER_PAGE * page_count * merge.view.vectors.len();
        let download = |node| self.download_file(node, request.clone(), max_bytes);
        codec::decode(&self.try_sources(merge, signers, download).await.ok()?).ok()
    }

    pub(super) fn get_dictionaries(&self, table: TableId) -> Result<Arc<Dictionaries>, Rejection> {
        let state = &self.context.chain.get_latest().state;
        (state.get_dictionaries(table).cloned()).ok_or(Rejection::UnknownTable(table))
    }

    fn with_run_derivation<T>(
        &self,
        merge: &Merge,
        derive: impl FnOnce(RunDerivation) -> Result<T, StorageError>,
    ) -> Result<T, RpcError> {
        let segments = merge.sources.iter().filter_map(|source| match source {
            Source::Rows(unit) => Some(unit.content),
            Source::Segment(_) | Source::Generation(_) | Source::Cells(_) => None,
        });
        let derivation = RunDerivation {
            key: &self.context.prover_key,
            units: &self.units,
            view: &merge.view,
            dictionaries: &*self.get_dictionaries(merge.table)?,
            merge_id: merge.generation.merge_id,
            segments: &Vec::from_iter(segments),
        };
        derive(derivation).map_err(RpcError::internal)
    }

    /// Checks those of `segments` against their digests that no other shard has checked recently.
    pub(super) fn audit_segments(&self, segments: &[Digest]) -> Result<(), StorageError> {
        let audited = &self.generations.audited_segments;
        let others = segments.par_iter().filter(|x| !audited.contains_key(*x));
        others.try_for_each(|x| self.units.audit_unit(*x).map(|()| audited.insert(*x, ())))
    }

    /// Reads the buckets of a run from their file, or else computes and writes them.
    async fn load_buckets(self: &Arc<Self>, merge: &Arc<Merge>) -> Result<RowBuckets, RpcError> {
        let mut digest = merge.buckets_digest.lock().await;
        let (service, merge, expected) = (self.clone(), merge.clone(), *digest);
        let load = move || {
            let id = MergeFile::Buckets.compute_file_id(merge.generation.merge_id, &merge.view);
            let stored = service.files.read_bytes(id, 0, usize::MAX);
            if let Some(bytes) = stored.filter(|bytes| hash_file(bytes) == expected) {
                return Ok((codec::decode(&bytes).map_err(RpcError::internal)?, expected));
            }
            let buckets = service.with_run_derivation(&merge, |run| run.partition_rows())?;
            let bytes = codec::encode(&buckets);
            service
                .files
                .write_bytes(id, &bytes)
                .map_err(RpcError::internal)?;
            Ok((buckets, hash_file(&bytes)))
        };
        let buckets;
        (buckets, *digest) = run_on_pool(&self.generations.derivation_threads, load).await?;
        Ok(buckets)
    }

    fn derive_shard(
        &self,
        merge: &Merge,
        index: u32,
        rows: ShardRows,
        claims: Option<ViewCommitments>,
    ) -> Result<DerivedShard, RpcError> {
        let derivation = ShardDerivation {
            key: &self.context.prover_key,
            view: &merge.view,
            dictionaries: &*self.get_dictionaries(merge.table)?,
            merge_id: merge.generation.merge_id,
            plan: merge.get_plan(),
        };
        match rows {
            ShardRows::Run(buckets) => self.with_run_derivation(merge, |run| {
                self.audit_segments(run.segments)?;
                run.compute_shard(index, &buckets)
            }),
            ShardRows::Cells(cells) => {
                (cells.commit_cells(&derivation, claims)).map_err(RpcError::internal)
            }
            ShardRows::Pages(pages) => {
                (derivation.derive_shard(index, pages, claims)).map_err(RpcError::internal)
            }
        }
    }

    /// Derives, stores and signs the shard at `index`.
    pub(super) async fn build_shard(
        self: &Arc<Self>,
        merge: Arc<Merge>,
        index: u32,
    ) -> Result<(), RpcError> {
        let (view, geometry) = (&merge.view, self.context.genesis.geometry());
        let is_run = matches!(merge.sources[0], Source::Rows(_));
        let runs = merge.get_plan().list_runs(index).iter();
        let input_pages: usize = runs.map(|x| x.pages.len()).sum();
        let sum_count = view.layout.get_rollup().map_or(0, |x| x.summands.len());
        let row_bytes = BYTES_PER_WEIGHT * view.row_weight
            + BYTES_PER_SUM * sum_count
            + BYTES_PER_KEY * (view.layout.get_keys().len() + 1);
        let byte_count = match is_run {
            true => BYTES_PER_RUN_ROW * geometry.row_capacity(Level::Segment),
            false if view.is_automatic() => {
                row_bytes * (count_shard_pages(geometry, view) << geometry.page_bits)
            }
            false => row_bytes * (input_pages << geometry.page_bits),
        };
        let _reservation = (self.generations.task_memory)
            .reserve_memory(byte_count)
            .await?;
        let start = Instant::now();
        let rows = match is_run {
            true => ShardRows::Run(self.load_buckets(&merge).await?),
            false if view.is_automatic() => {
                ShardRows::Cells(self.assemble_cells(&merge, index).await?)
            }
            false => ShardRows::Pages(self.read_shard_inputs(&merge, index).await?),
        };
        let claims = match rows {
            ShardRows::Run(_) => None,
            ShardRows::Pages(_) | ShardRows::Cells(_) => self.download_claims(&merge, index).await,
        };
        let service = self.clone();
        run_on_pool(&self.generations.derivation_threads, move || {
            let has_claims = claims.is_some();
            let shard = service.derive_shard(&merge, index, rows, claims)?;
            service.store_shard(&merge, index, shard, has_claims, start)
        })
        .await
    }

    /// As [`Self::build_shard`], for shards of the index of a run that other nodes have signed. It computes
    /// only those whose commitments are wrong or missing.
    pub(super) async fn check_shards(
        self: &Arc<Self>,
        merge: Arc<Merge>,
        mut indexes: Vec<u32>,
    ) -> Result<(), RpcError> {
        let byte_count = merge.estimate_check_bytes(self.context.genesis.geometry(), indexes.len());
        let reservation = (self.generations.task_memory.reserve_memory(byte_count)).await?;
        let start = Instant::now();
        let downloads = Vec::from_iter(indexes.iter().map(|x| self.download_claims(&merge, *x)));
        let downloads = stream::iter(downloads).buffered(MAX_CONCURRENT_DOWNLOADS);
        let (claims, buckets) =
            tokio::join!(downloads.collect::<Vec<_>>(), self.load_buckets(&merge));
        let claims = (indexes.iter().zip(claims)).filter_map(|(index, x)| Some((*index, x?)));
        let (claims, service, checked_merge) =
            (Vec::from_iter(claims), self.clone(), merge.clone());
        run_on_pool(&self.generations.derivation_threads, move || {
            let (merge, buckets) = (&checked_merge, &buckets?);
            let indexes = Vec::from_iter(claims.iter().map(|(index, _)| *index));
            let shards =
                service.with_run_derivation(merge, |run| run.check_shards(claims, buckets))?;
            (indexes.into_iter().zip(shards)).try_for_each(|(index, shard)| {
                shard.map_or(Ok(()), |x| {
                    service.store_shard(merge, index, x, true, start)
                })
            })
        })
        .await?;
        drop(reservation);
        indexes.retain(|index| !merge.progress.lock().signed_shards.contains_key(index));
        // Damage to this node's own rows makes right commitments fail too.
        if !indexes.is_empty() {
            self.generations.audited_segments.invalidate_all();
        }
        for index in indexes {
            self.build_shard(merge.clone(), index).await?;
        }
        Ok(())
    }

    fn store_shard(
        &self,
        merge: &Merge,
        index: u32,
        shard: DerivedShard,
        has_claims: bool,
        start: Instant,
    ) -> Result<(), RpcError> {
        let claims_id =
            MergeFile::Commitments(index).compute_file_id(merge.generation.merge_id, &merge.view);
        let claims_file = (claims_id, codec::encode(&shard.commitments));
        for (id, bytes) in [claims_file].into_iter().chain(shard.file) {
            (self.files.write_bytes(id, &bytes)).map_err(RpcError::internal)?;
        }
        tracing::debug!(
            generation = %merge.generation.id,
            index,
            page_count = shard.summary.page_count,
            byte_count = shard.summary.byte_count,
            has_claims,
            elapsed = ?start.elapsed(),
            "derived a shard"
        );
        let signed = self.sign_shard(merge, index, shard.summary);
        merge.progress.lock().signed_shards.insert(index, signed);
        self.generations.derived_shards.inc();
        *self.generations.last_derivation_time.lock() = start.elapsed();
        Ok(())
    }
}
