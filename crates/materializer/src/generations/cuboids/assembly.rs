//! A team's part: it agrees with the holders on each source's outline, and downloads the cells of a shard.
//!
//! # Soundness
//!
//! A node uses only an outline whose digest `f + 1` clusters have sent, one of which is honest, and only pages
//! that have the digests of that outline.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyhouse_ledger_types::SegmentInterval;
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_rpc::{ErrorKind, RpcError};

use super::{
    CellCodec, CellOutline, CellPlan, GetCellsDigest, ReadCells, ShardCells, grouping::CellsId,
};
use crate::{
    Materializer,
    exchange::call_node,
    generations::{
        MergePlan,
        building::{MAX_CONCURRENT_DOWNLOADS, Merge},
        directory::hash_file,
        run_on_pool,
    },
};

/// It grows by a quarter of the time since the first request for the source.
const MIN_DIGEST_TIMEOUT: Duration = Duration::from_secs(10);
/// One more replica is asked after each such delay in which no further node has finished the cells. Twice the
/// time until the last one did is added.
const MIN_SPARE_DELAY: Duration = Duration::from_secs(60);

/// What a node has learned about the sources of one merge.
#[derive(Default)]
pub(in crate::generations) struct CuboidInputs {
    sources: Mutex<BTreeMap<SegmentInterval, SourceProgress>>,
    plan: std::sync::OnceLock<CellPlan>,
}

#[derive(Clone)]
struct SourceProgress {
    start_time: Instant,
    /// The nodes that have sent a digest, and the time after which the last of them first did.
    finished_nodes: BTreeSet<NodeId>,
    finish_delay: Option<Duration>,
    /// The digest that `f + 1` clusters have sent, and the nodes that have.
    agreement: Option<(Digest, Vec<NodeId>)>,
    outline: Option<Arc<CellOutline>>,
}

impl SourceProgress {
    /// Returns how many replicas are asked in place of holders that may be stalling.
    fn count_spares(&self) -> usize {
        self.finish_delay.map_or(0, |delay| {
            let waited = self.start_time.elapsed().saturating_sub(delay);
            waited.div_duration_f64(MIN_SPARE_DELAY + 2 * delay) as usize
        })
    }
}

impl CuboidInputs {
    fn update_source<T>(
        &self,
        source: SegmentInterval,
        update: impl FnOnce(&mut SourceProgress) -> T,
    ) -> T {
        update(
            self.sources
                .lock()
                .entry(source)
                .or_insert_with(|| SourceProgress {
                    start_time: Instant::now(),
                    finished_nodes: BTreeSet::new(),
                    finish_delay: None,
                    agreement: None,
                    outline: None,
                }),
        )
    }

    fn get_plan(&self) -> &CellPlan {
        (self.plan.get()).expect("the other tasks of a merge start after its plan")
    }
}

impl Merge {
    fn name_cells(&self, source: SegmentInterval) -> CellsId {
        CellsId {
            table: self.table,
            generation: self.generation.id,
            source,
        }
    }
}

impl Materializer {
    /// Returns the digest that `f + 1` clusters send, with those nodes. It asks the holders, and one more replica
    /// for each agreeing node that is missing for good.
    async fn collect_digests(
        &self,
        merge: &Merge,
        source: SegmentInterval,
    ) -> Result<(Digest, Vec<NodeId>), RpcError> {
        let (state, progress) = (
            self.context.chain.get_latest().state.clone(),
            merge.cuboid.update_source(source, |x| x.clone()),
        );
        let (membership, request) = (
            state.membership(),
            &GetCellsDigest(merge.name_cells(source)),
        );
        let timeout = MIN_DIGEST_TIMEOUT + progress.start_time.elapsed() / 4;
        let ask_node = |node| async move {
            (
                node,
                call_node(&self.context.pool, node, request, timeout).await,
            )
        };
        let mut nodes = state.list_run_nodes(merge.table, source).into_iter();
        let holders = (nodes.by_ref()).take(membership.append_quorum() + progress.count_spares());
        let mut responses = FuturesUnordered::from_iter(holders.map(ask_node));
        let (mut votes, mut pending_count) = (BTreeMap::<Digest, Vec<NodeId>>::new(), 0);
        let count_clusters =
            |nodes: &Vec<NodeId>| BTreeSet::from_iter(nodes.iter().map(|x| x.cluster)).len();
        while let Some((node, response)) = responses.next().await {
            match response {
                Ok(Some(digest)) => {
                    merge.cuboid.update_source(source, |x| {
                        if x.finished_nodes.insert(node) {
                            x.finish_delay = Some(x.start_time.elapsed());
                        }
                    });
                    let voters = votes.entry(digest).or_default();
                    voters.push(node);
                    if count_clusters(voters) > membership.max_faulty_clusters() {
                        return Ok((digest, voters.clone()));
                    }
                }
                Ok(None) => pending_count += 1,
                Err(error) => pending_count += usize::from(error.kind == ErrorKind::Overloaded),
            }
            let most_votes = votes.values().map(count_clusters).max().unwrap_or(0);
            if most_votes + pending_count + responses.len() <= membership.max_faulty_clusters() {
                responses.extend(nodes.next().map(ask_node));
            }
        }
        Err(RpcError::unavailable(format!(
            "fewer than f + 1 clusters have sent equal digests of {:?}",
            request.0
        )))
    }

    /// Returns the first response of the source's agreeing nodes that `is_right` accepts, given the agreed digest.
    /// After a failure, the next call finds those nodes again.
    async fn download_cells(
        &self,
        merge: &Merge,
        source: SegmentInterval,
        range: Option<Range<usize>>,
        is_right: impl Fn(Digest, &[u8]) -> bool,
    ) -> Result<Bytes, RpcError> {
        let (digest, nodes) = match merge.cuboid.update_source(source, |x| x.agreement.clone()) {
            Some(agreement) => agreement,
            None => {
                let agreement = self.collect_digests(merge, source).await?;
                (merge.cuboid).update_source(source, |x| x.agreement.insert(agreement).clone())
            }
        };
        let (request, is_right) = (&ReadCells(merge.name_cells(source), range), &is_right);
        let download = |node| async move {
            let bytes = self.generations.peers.call_node(node, request).await?;
            self.generations.downloaded_bytes.inc_by(bytes.len() as u64);
            match is_right(digest, &bytes) {
                true => Ok(bytes),
                false => Err(self.reject_forgery(node, "page of cells")),
            }
        };
        let result = self.try_sources(merge, nodes, download).await;
        result.inspect_err(|_| merge.cuboid.update_source(source, |x| x.agreement = None))
    }

    /// It fails as long as a source lacks its cells, and then keeps the outlines of the earlier ones.
    pub(in crate::generations) async fn plan_cuboid(
        self: &Arc<Self>,
        merge: Arc<Merge>,
    ) -> Result<(), RpcError> {
        merge.progress.lock().plan_attempt_count += 1;
        let mut outlines = Vec::new();
        for source in merge.list_cell_sources() {
            let outline = match merge.cuboid.update_source(source, |x| x.outline.clone()) {
                Some(outline) => outline,
                None => {
                    let is_right = |digest, bytes: &[u8]| hash_file(bytes) == digest;
                    let bytes = self.download_cells(&merge, source, None, is_right).await?;
                    let outline = Arc::new(codec::decode(&bytes).map_err(RpcError::internal)?);
                    (merge.cuboid).update_source(source, |x| x.outline.insert(outline).clone())
                }
            };
            let is_oversized = outline.pages.is_empty();
            outlines.push(outline);
            if is_oversized {
                break;
            }
        }
        let geometry = self.context.genesis.geometry();
        run_on_pool(&self.generations.transfer_threads, move || {
            let seed = Digest::hash_value("tallyhouse/cuboid-plan/v6", &outlines);
            match CellPlan::new(geometry, &merge.view, outlines) {
                Some(plan) => {
                    let shard_count = merge.cuboid.plan.get_or_init(|| plan).count_shards();
                    merge
                        .plan
                        .get_or_init(|| MergePlan::for_cuboid(shard_count, seed));
                }
                None => merge.skip_oversized("a source has too many cells"),
            }
            Ok(())
        })
        .await
    }

    /// Returns the sums of the partial cells of the shard at `index`.
    pub(in crate::generations) async fn assemble_cells(
        self: &Arc<Self>,
        merge: &Arc<Merge>,
        index: u32,
    ) -> Result<ShardCells, RpcError> {
        let (geometry, plan) = (self.context.genesis.geometry(), merge.cuboid.get_plan());
        let (batches, sources) = (
            plan.list_batches(geometry, &merge.view, index),
            &merge.list_cell_sources(),
        );
        let download = |(source, pages): (usize, Range<usize>)| async move {
            let outline = &plan.outlines[source];
            let is_right = |_, bytes: &[u8]| outline.check_pages(&pages, bytes);
            let range = Some(outline.locate_pages(&pages));
            let bytes = self
                .download_cells(merge, sources[source], range, is_right)
                .await?;
            Ok::<_, RpcError>(((source, pages), bytes))
        };
        let downloads = Vec::from_iter(batches.concat().into_iter().map(download));
        let mut downloads = pin!(stream::iter(downloads).buffered(MAX_CONCURRENT_DOWNLOADS));
        let (mut cells, dictionaries) =
            (ShardCells::new(index), self.get_dictionaries(merge.table)?);
        for range_count in Vec::from_iter(batches.iter().map(Vec::len)) {
            let batch: Vec<_> = downloads.as_mut().take(range_count).try_collect().await?;
            let (merge, dictionaries) = (merge.clone(), dictionaries.clone());
            cells = run_on_pool(&self.generations.derivation_threads, move || {
                let codec = CellCodec::new(geometry, &merge.view, &dictionaries);
                let result = cells.add_batch(&codec, merge.cuboid.get_plan(), batch);
                (result.inspect_err(|error| merge.skip_oversized(error)))
                    .map_err(RpcError::internal)?;
                Ok(cells)
            })
            .await?;
        }
        Ok(cells)
    }
}
