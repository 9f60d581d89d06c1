//! A holder's part: it groups the rows of a source for many cuboids in one pass, and serves the cells.

use std::{
    collections::HashMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{GenerationId, SegmentInterval, TableId};
use tallyhouse_primitives::{Digest, Geometry, Level, NodeId, codec};
use tallyhouse_rpc::{Rpc, RpcError};
use tallyhouse_storage::{StorageError, check_free_space};

use super::{
    CellCodec,
    window::{CellWindow, MIN_HEADROOM_BYTES, WINDOW_DURATION},
};
use crate::{
    Materializer, PreparedView, ViewStore,
    generations::{directory::hash_file, run_on_pool, transfer::MAX_PAGES_BYTES},
    grouping::{CellLimit, Cells, Cuboid, Grouping},
};

/// A holder keeps cells for this long after their creation and their last request. Those of a cuboid that
/// another source has too many cells for are never read.
const CELL_LIFETIME: Duration = Duration::from_secs(600);

/// An owner can define any cuboids. A table gets no further generation once its cuboids have this many times its
/// own values, and a source no further cells once theirs have this many bytes for each of its values.
pub(super) const MAX_SIZE_FACTOR: u64 = 4;

/// The partial cells of one cuboid over the segments of one source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::generations) struct CellsId {
    pub table: TableId,
    pub generation: GenerationId,
    pub source: SegmentInterval,
}

/// Returns the digest of the outline, or `None` until the node has computed it. It makes a replica that does
/// not hold the rows fetch them. Only the table's merge nodes call it.
#[derive(Serialize, Deserialize)]
pub(in crate::generations) struct GetCellsDigest(pub CellsId);

impl Rpc for GetCellsDigest {
    const METHOD: &'static str = "/tallyhouse.v1.Views/GetCellsDigest";
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<Digest>;
}

/// Returns these bytes of the file of pages, or else the outline. Only the table's merge nodes call it.
#[derive(Serialize, Deserialize)]
pub(in crate::generations) struct ReadCells(pub CellsId, pub Option<Range<usize>>);

impl Rpc for ReadCells {
    const METHOD: &'static str = "/tallyhouse.v1.Views/ReadCells";
    const MAX_RESPONSE_BYTES: usize = MAX_PAGES_BYTES;
    const MAX_CONCURRENT_REQUESTS: usize = 64;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Bytes;

    fn get_download_bytes(&self) -> usize {
        Self::MAX_RESPONSE_BYTES
    }
}

/// The cells that this node may be asked for, because their generation is missing.
#[derive(Default)]
pub(in crate::generations) struct HeldCells(Mutex<HashMap<CellsId, CellsEntry>>);

struct CellsEntry {
    /// Unset on a replica that no team has needed.
    request_time: Option<Instant>,
    /// That of the outline, once this process has written the files.
    digest: Option<Digest>,
    /// That of the file of pages. It counts only with a `digest`.
    byte_count: u64,
    write_time: Option<Instant>,
}

impl CellsEntry {
    /// A team asks its sources in turn, so cells that wait for their wave have no request, and must not expire.
    fn is_needed(&self, now: Instant) -> bool {
        self.request_time.is_some_and(|request_time| {
            (self.write_time).is_none_or(|time| now < time.max(request_time) + CELL_LIFETIME)
        })
    }
}

/// One pass over the rows of a source.
pub(in crate::generations) struct GroupingJob {
    /// The content of each segment, by number.
    pub segments: Vec<Digest>,
    /// See [`HeldCells::count_bytes`].
    pub max_stored_bytes: u64,
    /// They have one table and one source.
    pub cuboids: Vec<(CellsId, Arc<PreparedView>)>,
}

impl CellsId {
    /// Returns the ids of the files of the outline and of the pages.
    fn compute_file_ids(self) -> [Digest; 2] {
        [false, true].map(|x| Digest::hash_value("tallyhouse/cells-file-id/v6", &(self, x)))
    }

    fn count_max_cells(self, geometry: Geometry) -> usize {
        self.generation.segments.count_max_source_cells(geometry)
    }
}

impl HeldCells {
    /// Keeps the files of `id` while teams need them. Returns whether they remain to be computed.
    pub fn visit_cells(&self, id: CellsId, is_holder: bool, files: &ViewStore) -> bool {
        let mut entries = self.0.lock();
        let entry = entries.entry(id).or_insert_with(|| CellsEntry {
            request_time: is_holder.then(Instant::now),
            digest: None,
            byte_count: 0,
            write_time: None,
        });
        let is_needed = entry.is_needed(Instant::now());
        let has_files = || (id.compute_file_ids().into_iter()).all(|x| files.mark_needed(x));
        entry.digest = entry.digest.filter(|_| is_needed && has_files());
        is_needed && entry.digest.is_none()
    }

    /// Returns the size of the cells of all cuboids over the source of `id`.
    pub fn count_bytes(&self, id: CellsId) -> u64 {
        let entries = self.0.lock();
        let own = entries.iter().filter(|(other, entry)| {
            (other.table, other.source) == (id.table, id.source) && entry.digest.is_some()
        });
        own.map(|(_, entry)| entry.byte_count).sum()
    }

    pub(super) fn measure_window(&self, table: TableId) -> CellWindow {
        let (entries, mut window) = (self.0.lock(), CellWindow::default());
        for (id, entry) in entries.iter().filter(|(id, _)| id.table == table) {
            if entry.digest.is_some()
                && entry.byte_count > 0
                && (entry.write_time).is_some_and(|time| time.elapsed() < WINDOW_DURATION)
            {
                window.byte_count += entry.byte_count;
                window.last_view = window.last_view.max(Some(id.generation.view));
            }
        }
        window
    }

    /// Deletes the other cells at once, since the next wave waits for their space.
    pub fn retain_cells(&self, files: &ViewStore, is_visited: impl Fn(&CellsId) -> bool) {
        let removed = Vec::from_iter(self.0.lock().extract_if(|id, _| !is_visited(id)));
        let file_ids = removed
            .into_iter()
            .flat_map(|(id, _)| id.compute_file_ids());
        (file_ids.filter(|id| files.has_file(*id))).for_each(|id| files.remove_file(id));
    }

    fn record_request(&self, id: CellsId) -> Option<Digest> {
        let mut entries = self.0.lock();
        let entry = entries.get_mut(&id)?;
        entry.request_time = Some(Instant::now());
        entry.digest
    }
}

impl Materializer {
    pub(in crate::generations) async fn group_source(
        self: Arc<Self>,
        job: Arc<GroupingJob>,
    ) -> Result<(), RpcError> {
        // The other half is left to the shards, for which other nodes wait.
        let max_bytes = self.generations.task_memory.get_max_bytes() / 2;
        let _reservation = self
            .generations
            .task_memory
            .reserve_memory(max_bytes)
            .await?;
        let (service, start) = (self.clone(), Instant::now());
        run_on_pool(&self.generations.derivation_threads, move || {
            let (first_id, count) = (job.cuboids[0].0, job.cuboids.len());
            service.write_cells(&job, max_bytes)?;
            tracing::debug!(table = %first_id.table, source = ?first_id.source, count, elapsed = ?start.elapsed(), "grouped a source for cuboids");
            Ok(())
        })
        .await
    }

    fn write_cells(&self, job: &GroupingJob, max_bytes: usize) -> Result<(), RpcError> {
        let (geometry, views) = (self.context.genesis.geometry(), job.cuboids.iter());
        let dictionaries = self.get_dictionaries(job.cuboids[0].0.table)?;
        let codecs = Vec::from_iter(views.map(|(_, x)| CellCodec::new(geometry, x, &dictionaries)));
        let cuboids =
            Vec::from_iter(
                job.cuboids
                    .iter()
                    .zip(&codecs)
                    .map(|((id, _), codec)| Cuboid {
                        rollup: codec.rollup,
                        max_cell_count: id.count_max_cells(geometry),
                    }),
            );
        let group_rows = || {
            self.audit_segments(&job.segments)?;
            let units = job.segments.iter().map(|x| self.units.open_unit(*x));
            let units: Vec<_> = units.collect::<Result<_, _>>()?;
            let store_cells = |index: usize, cells: Cells| {
                let (id, codec) = (job.cuboids[index].0, &codecs[index]);
                if self.generations.held_cells.count_bytes(id) >= job.max_stored_bytes {
                    return Ok(());
                }
                let file_ids = id.compute_file_ids();
                let seeds = Vec::from_iter(units.iter().map(|x| x.derive_seed(file_ids[0])));
                let secret = Digest::hash_value("tallyhouse/cells-secret/v6", &seeds);
                let (outline, pages) = match self.corrupt_cells(id.generation.view, cells) {
                    Ok(vectors) => codec.encode_cells(secret, vectors)?,
                    // If this node has less memory than `f + 1` others, their cells are used.
                    Err(CellLimit::Count(_) | CellLimit::Memory(_)) => Default::default(),
                };
                let outline = codec::encode(&outline);
                check_free_space(
                    self.files.ensure_directory(),
                    pages.len() + MIN_HEADROOM_BYTES,
                )?;
                self.files.write_bytes(file_ids[0], &outline)?;
                self.files.write_bytes(file_ids[1], &pages)?;
                if let Some(entry) = self.generations.held_cells.0.lock().get_mut(&id) {
                    entry.write_time = Some(Instant::now());
                    (entry.digest, entry.byte_count) =
                        (Some(hash_file(&outline)), pages.len() as u64);
                }
                Ok::<_, StorageError>(())
            };
            // Its layout has the columns of all views before it.
            let (_, newest_view) = &job.cuboids[job.cuboids.len() - 1];
            let grouping = Grouping {
                units: &units,
                table: &newest_view.table_layout,
                max_cell_rows: geometry.row_capacity(Level::Segment),
                max_bytes,
                spill_directory: Some(self.files.ensure_directory()),
            };
            grouping
                .group_rows(&cuboids, store_cells)?
                .into_iter()
                .collect::<Result<(), _>>()
        };
        group_rows().map_err(RpcError::internal)
    }

    fn check_merge_node(&self, peer: Option<NodeId>, table: TableId) -> Result<(), RpcError> {
        let nodes = self
            .context
            .chain
            .get_fresh()?
            .state
            .list_merge_nodes(table);
        match peer.is_some_and(|peer| nodes.contains(&peer)) {
            true => Ok(()),
            false => Err(RpcError::denied(format!(
                "the caller is not a merge node of table {table}"
            ))),
        }
    }

    pub(in crate::generations) async fn serve_cells_digest(
        self: Arc<Self>,
        peer: Option<NodeId>,
        GetCellsDigest(id): GetCellsDigest,
    ) -> Result<Option<Digest>, RpcError> {
        self.check_merge_node(peer, id.table)?;
        Ok(self.generations.held_cells.record_request(id))
    }

    pub(in crate::generations) async fn serve_cells(
        self: Arc<Self>,
        peer: Option<NodeId>,
        ReadCells(id, range): ReadCells,
    ) -> Result<Bytes, RpcError> {
        self.check_merge_node(peer, id.table)?;
        let (files, digest) = (
            self.files.clone(),
            self.generations.held_cells.record_request(id),
        );
        let read_bytes = move || {
            let file_id = digest.map(|_| id.compute_file_ids()[usize::from(range.is_some())])?;
            let range = range.unwrap_or(0..usize::MAX);
            files.read_bytes(file_id, range.start, range.len().min(MAX_PAGES_BYTES))
        };
        let bytes = (tokio::task::spawn_blocking(read_bytes).await).map_err(RpcError::internal)?;
        let bytes = bytes.ok_or_else(|| RpcError::not_found(format!("the node lacks {id:?}")))?;
        Ok(self.corrupt_chunk(bytes).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_expire_only_after_they_are_written() {
        let start = Instant::now();
        let get_time = |lifetimes: u32| start + CELL_LIFETIME * lifetimes;
        let is_needed = |request: Option<u32>, write: Option<u32>, now| {
            let entry = CellsEntry {
                request_time: request.map(get_time),
                digest: None,
                byte_count: 0,
                write_time: write.map(get_time),
            };
            entry.is_needed(get_time(now))
        };
        assert!(!is_needed(None, None, 0));
        assert!(is_needed(Some(0), None, 2));
        assert!(is_needed(Some(0), Some(2), 2));
        assert!(!is_needed(Some(0), Some(2), 3));
        assert!(is_needed(Some(3), Some(2), 3));
    }
}
