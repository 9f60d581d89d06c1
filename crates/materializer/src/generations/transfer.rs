//! Serving and downloading the input pages of merges, and the files of generations.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Generation, StateReader, TableId, Unit, UnitId, ViewId};
use tallyhouse_primitives::{Digest, NodeId, Signed, codec::Extension};
use tallyhouse_rpc::{Rpc, RpcError, messages::audit::ViewAuditRequest};

use super::{
    Directory, OpenedPages,
    directory::{MergeFile, hash_file},
    extremes::can_audit_extremes,
    run_on_pool,
};
use crate::{Materializer, PreparedView, ViewReader};

/// The pages of one call times [`PreparedView::row_weight`], unless it has only one page.
const MAX_CALL_WEIGHT: usize = 512;
pub(super) const MAX_PAGES_BYTES: usize = 72 << 20;
const MAX_CHUNK_BYTES: usize = 2 << 20;
pub(super) const MAX_DIRECTORY_BYTES: usize = 64 << 20;

/// Opens pages of a merged view of a segment or shard. Only the table's merge nodes call it.
#[derive(Serialize, Deserialize)]
pub(super) struct OpenPages {
    table: TableId,
    view: ViewId,
    unit: UnitId,
    pages: Range<usize>,
}

impl Rpc for OpenPages {
    const METHOD: &'static str = "/tallyhouse.v1.Views/OpenPages";
    const MAX_RESPONSE_BYTES: usize = MAX_PAGES_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 16;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = OpenedPages;

    fn get_download_bytes(&self) -> usize {
        Self::MAX_RESPONSE_BYTES
    }
}

/// Returns a chunk of a file, which is shorter than the others if it is the last. Only the table's
/// coordinators and the generation's possible signers call it, and the provers of an `audit`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadMergeFile {
    pub table: TableId,
    /// The request for which a replica of one segment needs the extremes of the whole generation.
    #[serde(with = "Extension::<6>")]
    pub audit: Option<Arc<Signed<ViewAuditRequest>>>,
    pub view: ViewId,
    pub merge_id: Digest,
    pub file: MergeFile,
    pub offset: usize,
}

impl Rpc for ReadMergeFile {
    const METHOD: &'static str = "/tallyhouse.v1.Views/ReadMergeFile";
    const MAX_RESPONSE_BYTES: usize = MAX_CHUNK_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 16;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Bytes;

    fn get_download_bytes(&self) -> usize {
        Self::MAX_RESPONSE_BYTES
    }
}

/// A generation in the state, with its table and view.
#[derive(Clone)]
pub(super) struct RecordedGeneration {
    pub table: TableId,
    pub view: Arc<PreparedView>,
    pub generation: Generation,
    /// See [`ReadMergeFile::audit`].
    pub audit: Option<Arc<Signed<ViewAuditRequest>>>,
}

pub(super) fn count_pages_per_call(view: &PreparedView) -> usize {
    (MAX_CALL_WEIGHT / view.row_weight).max(1)
}

/// Returns `view`, if it is one of `views` and `peer` is one of the `allowed_nodes`.
fn authorize_peer(
    views: impl IntoIterator<Item = Arc<PreparedView>>,
    peer: Option<NodeId>,
    allowed_nodes: &[NodeId],
    (table, view): (TableId, ViewId),
) -> Result<Arc<PreparedView>, RpcError> {
    let is_allowed = peer.is_some_and(|peer| allowed_nodes.contains(&peer));
    views
        .into_iter()
        .find(|x| is_allowed && x.id == view)
        .ok_or_else(|| {
            RpcError::denied(format!(
                "the caller does not merge view {} of table {table}",
                view.0
            ))
        })
}

impl RecordedGeneration {
    pub fn build_request(&self, file: MergeFile) -> ReadMergeFile {
        ReadMergeFile {
            table: self.table,
            audit: self.audit.clone(),
            view: self.view.id,
            merge_id: self.generation.merge_id,
            file,
            offset: 0,
        }
    }
}

impl Materializer {
    /// Returns the views of `table` that are merged into generations.
    pub(super) fn list_merged_views(
        &self,
        state: &State,
        table: TableId,
    ) -> Vec<Arc<PreparedView>> {
        let mut views = state
            .get_table(table)
            .map_or(Vec::new(), |x| self.list_views(state, &x));
        views.retain(|view| view.is_merged);
        views
    }

    pub(super) async fn serve_pages(
        self: Arc<Self>,
        peer: Option<NodeId>,
        OpenPages {
            table,
            view,
            unit,
            pages,
        }: OpenPages,
    ) -> Result<OpenedPages, RpcError> {
        let state = self.context.chain.get_fresh()?.state.clone();
        let view = authorize_peer(
            self.list_merged_views(&state, table),
            peer,
            &state.list_merge_nodes(table),
            (table, view),
        )?;
        let max_count = count_pages_per_call(&view);
        if pages.len() > max_count {
            let message =
                format!("the request names the pages {pages:?}, expected at most {max_count}");
            return Err(RpcError::invalid(message));
        }
        let service = self.clone();
        let open_pages = move || {
            let reader = ViewReader {
                key: &service.context.prover_key,
                units: &service.units,
                files: &service.files,
            };
            let opened = (service.find_unit(&state, table, unit))
                .and_then(|x| reader.open_pages(&x, &view, pages));
            opened.ok_or_else(|| {
                RpcError::not_found(format!("the node lacks those pages of {unit:?}"))
            })
        };
        Ok(self.corrupt_pages(run_on_pool(&self.generations.transfer_threads, open_pages).await?))
    }

    pub(super) async fn serve_file(
        self: Arc<Self>,
        peer: Option<NodeId>,
        request: ReadMergeFile,
    ) -> Result<Bytes, RpcError> {
        let ReadMergeFile {
            table,
            audit,
            view,
            merge_id,
            file,
            offset,
        } = request;
        let state = self.context.chain.get_fresh()?.state.clone();
        let pending = self
            .generations
            .pending_merges
            .lock()
            .get(&merge_id)
            .cloned();
        let pending = pending.filter(|x| x.table == table && x.view.id == view);
        let generation = (state.list_generations(table, view).iter())
            .chain(pending.as_ref().map(|merge| &merge.generation))
            .find(|generation| generation.merge_id == merge_id)
            .ok_or_else(|| RpcError::not_found(format!("table {table} has no merge {merge_id}")))?;
        let mut allowed_nodes = state.list_generation_nodes(table, generation.id);
        // The shards of a run reveal the order of its rows.
        if file == MergeFile::Directory || !state.is_run_generation(table, generation.id) {
            allowed_nodes.extend(state.list_coordinators(table)?);
        }
        let found = (state.get_table(table)).and_then(|x| self.find_view(&state, &x, view));
        if let Some(audit) = audit
            && (found.as_ref()).is_some_and(|x| x.find_rollup_with_extremes().is_some())
            && can_audit_extremes(&state, table, generation.id, &audit)
        {
            allowed_nodes.push(audit.message.node);
        }
        let view = authorize_peer(found, peer, &allowed_nodes, (table, view))?;
        let (files, file_id) = (self.files.clone(), file.compute_file_id(merge_id, &view));
        let read_chunk = move || {
            // A damaged shard is discarded here, since the caller would take it for a forgery.
            if offset == 0 && matches!(file, MergeFile::Shard(_)) {
                files.check_view(file_id)?;
            }
            files.read_bytes(file_id, offset, MAX_CHUNK_BYTES)
        };
        let chunk = tokio::task::spawn_blocking(read_chunk)
            .await
            .map_err(RpcError::internal)?;
        let chunk = chunk.ok_or_else(|| {
            RpcError::not_found(format!("the node lacks {file:?} of merge {merge_id}"))
        })?;
        Ok(self.corrupt_chunk(chunk).into())
    }

    /// Returns the nodes that may have the views of a segment or shard.
    pub(super) fn list_page_sources(&self, table: TableId, unit: &Unit) -> Vec<NodeId> {
        let state = &self.context.chain.get_latest().state;
        match self.find_shard(state, table, unit.id) {
            Some((directory, index)) => self.list_shard_holders(&directory, index),
            None => {
                state.list_assigned_nodes(unit.id.get_segment(state.genesis().geometry(), table))
            }
        }
    }

    /// Returns the unchecked `pages` of `unit`. An empty range yields only their tree.
    pub(super) async fn download_pages(
        &self,
        node: NodeId,
        (table, view): (TableId, &PreparedView),
        unit: UnitId,
        mut pages: Range<usize>,
    ) -> Result<OpenedPages, RpcError> {
        let mut earlier_pages = Vec::new();
        loop {
            let end = pages.end.min(pages.start + count_pages_per_call(view));
            let request = OpenPages {
                table,
                view: view.id,
                unit,
                pages: pages.start..end,
            };
            let reply = self.generations.peers.call_node(node, &request).await?;
            earlier_pages.extend(reply.pages.into_iter().take(request.pages.len()));
            pages.start = end;
            if pages.is_empty() {
                return Ok(OpenedPages {
                    tree: reply.tree,
                    pages: earlier_pages,
                });
            }
        }
    }

    /// Returns an unchecked file, or its start if it is longer than `max_byte_count`.
    pub(super) async fn download_file(
        &self,
        node: NodeId,
        mut request: ReadMergeFile,
        max_byte_count: usize,
    ) -> Result<Vec<u8>, RpcError> {
        let mut bytes = Vec::new();
        loop {
            request.offset = bytes.len();
            let chunk = self.generations.peers.call_node(node, &request).await?;
            self.generations.downloaded_bytes.inc_by(chunk.len() as u64);
            bytes.extend_from_slice(&chunk);
            if chunk.len() < MAX_CHUNK_BYTES || bytes.len() >= max_byte_count {
                return Ok(bytes);
            }
        }
    }

    pub(super) fn reject_forgery(&self, node: NodeId, item: &str) -> RpcError {
        tracing::warn!(%node, item, "rejected data of a generation");
        self.report_forgery(node);
        RpcError::internal(format!("node {node} sent a wrong {item}"))
    }

    /// Reads the directory of a generation from the disk, or else from another node.
    pub(super) async fn load_directory(
        self: &Arc<Self>,
        recorded: RecordedGeneration,
    ) -> Result<(), RpcError> {
        let request = &recorded.build_request(MergeFile::Directory);
        let install_file = |bytes: Option<Vec<u8>>| {
            let (
                service,
                RecordedGeneration {
                    view, generation, ..
                },
            ) = (self.clone(), recorded.clone());
            run_on_pool(&self.generations.transfer_threads, move || {
                let geometry = service.context.genesis.geometry();
                let directory = match bytes {
                    Some(bytes) => Directory::decode_file(geometry, &view, &generation, &bytes),
                    None => service.read_directory(&view, &generation),
                };
                directory
                    .map(|x| service.insert_directory(&view, x))
                    .transpose()
            })
        };
        if install_file(None).await?.is_some() {
            return Ok(());
        }
        let install_file = &install_file;
        let holders =
            (self.generations.inventory).list_nodes(request.merge_id, |x| x.has_directory);
        let peers = &self.generations.peers;
        peers
            .try_nodes(holders, |node| async move {
                let bytes = self
                    .download_file(node, request.clone(), MAX_DIRECTORY_BYTES)
                    .await?;
                (install_file(Some(bytes)).await?)
                    .ok_or_else(|| self.reject_forgery(node, "directory"))
            })
            .await
    }

    /// Blocks on the disk.
    pub(super) fn insert_directory(
        &self,
        view: &Arc<PreparedView>,
        mut directory: Directory,
    ) -> Result<(), RpcError> {
        self.files
            .write_bytes(directory.file_id, &directory.encode_file())
            .map_err(RpcError::internal)?;
        let directories = &self.generations.directories;
        if view.is_derived_by_run {
            (directories.run_views.write()).insert(directory.generation.merge_id, view.clone());
            return Ok(());
        }
        directory.coarsen_separators(self.context.genesis.geometry());
        Ok(directories.insert_directory(directory)?)
    }

    /// Reads the directory of `generation` with all of its separators. Blocks on the disk.
    pub(super) fn read_directory(
        &self,
        view: &PreparedView,
        generation: &Generation,
    ) -> Option<Directory> {
        let file_id = MergeFile::Directory.compute_file_id(generation.merge_id, view);
        let bytes = self.files.read_bytes(file_id, 0, MAX_DIRECTORY_BYTES)?;
        let directory =
            Directory::decode_file(self.context.genesis.geometry(), view, generation, &bytes);
        if directory.is_none() {
            self.files.remove_file(file_id);
        }
        directory
    }

    pub(super) async fn copy_shard(
        self: &Arc<Self>,
        recorded: RecordedGeneration,
        index: u32,
    ) -> Result<(), RpcError> {
        let Some(directory) = self.get_directory(&recorded.generation) else {
            return Ok(());
        };
        let holders = self.list_shard_holders(&directory, index);
        self.download_shard(&recorded, &directory, index, holders)
            .await
    }

    /// Stores the shard at `index` from any of `nodes`.
    pub(super) async fn download_shard(
        self: &Arc<Self>,
        recorded: &RecordedGeneration,
        directory: &Directory,
        index: u32,
        nodes: Vec<NodeId>,
    ) -> Result<(), RpcError> {
        let (shard, request) = (
            &directory.shards[index as usize],
            &recorded.build_request(MergeFile::Shard(index)),
        );
        let (file_id, file_digest) = (
            request
                .file
                .compute_file_id(request.merge_id, &recorded.view),
            shard.file_digest,
        );
        let _reservation = self
            .generations
            .task_memory
            .reserve_memory(2 * shard.byte_count)
            .await?;
        let peers = &self.generations.peers;
        peers
            .try_nodes(nodes, |node| async move {
                let (service, bytes) = (
                    self.clone(),
                    self.download_file(node, request.clone(), shard.byte_count)
                        .await?,
                );
                run_on_pool(&self.generations.transfer_threads, move || {
                    match hash_file(&bytes) == file_digest {
                        true => {
                            (service.files.write_bytes(file_id, &bytes)).map_err(RpcError::internal)
                        }
                        false => Err(service.reject_forgery(node, "shard")),
                    }
                })
                .await
            })
            .await
    }
}
