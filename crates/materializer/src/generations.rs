//! Generations: one view of many segments, sorted as a whole and cut into shards.
//!
//! No node leads a merge. From the state, each merge node of a table computes the same merges
//! (`schedule`), the same cuts (`cuts`) and the same assignment of shards (`placement`). It downloads
//! the pages that its shards need and checks them (`transfer`, `pages`), and derives and signs those
//! shards (`building`, `shard`). `f + 2` equal summaries of each shard make a `directory`, whose root
//! enters the state (`certification`). Nodes tell each other which files they have (`inventory`), from
//! which each finds its next tasks (`table_pass`, `duties`, `compactor`).
//!
//! The index of a run takes the same steps on the run's replicas. They read their own rows, and its shards
//! store only the order of those (`run`). The shards of [`cuboids`] have other inputs, too.
//!
//! See `journal/generations.md` and `journal/run-indexes.md`.

mod building;
mod certification;
mod compactor;
pub mod cuboids;
mod cuts;
mod directory;
mod duties;
mod extremes;
mod inventory;
mod memory;
mod misbehavior;
mod pages;
mod peers;
mod placement;
mod run;
mod schedule;
mod shard;
mod stealing;
mod table_pass;
mod transfer;

use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use moka::sync::Cache;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use rayon::ThreadPool;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Generation, GenerationAction, StateReader, TableId, Unit, UnitId};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{RpcError, ServiceContext};
use tallyhouse_runtime::{ThreadPriority, configure_thread_pool};

use self::{
    building::Merge, compactor::Compactor, cuboids::HeldCells, inventory::Inventory,
    memory::Directories, peers::Peers,
};
pub use self::{
    cuts::{MergePlan, PageRun, SourceOutline},
    directory::{Directory, ShardSummary},
    pages::{CheckedRuns, OpenedPages},
    run::{RowBuckets, RunDerivation},
    shard::{DerivedShard, ShardDerivation},
};
use crate::{
    Materializer,
    task_memory::{TaskKind, TaskMemory},
};

/// How long a node that has sent a false proof or false data does not count as a holder.
const FORGERY_BACKOFF: Duration = Duration::from_secs(600);
/// The indexes of a run share one check of its rows against their digests for this long.
const AUDIT_LIFETIME: Duration = Duration::from_secs(60);
const MAX_AUDITED_SEGMENTS: u64 = 1_024;

/// A node's part in the generations of all tables.
pub(crate) struct Generations {
    inventory: Inventory,
    pub peers: Peers,
    directories: Directories,
    task_memory: TaskMemory,
    held_cells: HeldCells,
    /// By merge id.
    pending_merges: Mutex<HashMap<Digest, Arc<Merge>>>,
    /// The changes that this node signs if it is asked to.
    approved_actions: Mutex<Vec<(TableId, GenerationAction)>>,
    /// The first and the last time that no holder served a shard, by merge id and shard index.
    read_failures: Mutex<HashMap<(Digest, u32), [Instant; 2]>>,
    audited_segments: Cache<Digest, ()>,
    /// The wall time of the last shard that this node derived.
    last_derivation_time: Mutex<Duration>,
    /// When this node last read rows for a query.
    pub last_scan_time: Mutex<Option<Instant>>,
    derivation_threads: Arc<ThreadPool>,
    /// Other nodes wait for these short tasks, so they do not queue behind a derivation.
    transfer_threads: Arc<ThreadPool>,
    pub backlog: Gauge,
    derived_shards: Counter,
    downloaded_bytes: Counter,
}

impl Generations {
    pub fn new(context: &ServiceContext) -> io::Result<Self> {
        let build_pool = || {
            let pool = configure_thread_pool(
                "merges",
                rayon::current_num_threads(),
                ThreadPriority::Background,
            );
            pool.build().map(Arc::new).map_err(io::Error::other)
        };
        let generations = Self {
            inventory: Inventory::new(context.node),
            peers: Peers::new(context.pool.clone()),
            directories: Directories::new(context.memory.clone()),
            task_memory: TaskMemory::new(context.memory.clone(), TaskKind::Merge),
            held_cells: HeldCells::default(),
            pending_merges: Mutex::default(),
            approved_actions: Mutex::default(),
            read_failures: Mutex::default(),
            audited_segments: Cache::builder()
                .max_capacity(MAX_AUDITED_SEGMENTS)
                .time_to_live(AUDIT_LIFETIME)
                .build(),
            last_derivation_time: Mutex::default(),
            last_scan_time: Mutex::default(),
            derivation_threads: build_pool()?,
            transfer_threads: build_pool()?,
            backlog: Gauge::default(),
            derived_shards: Counter::default(),
            downloaded_bytes: Counter::default(),
        };
        let mut registry = context.metrics.lock();
        let registry = registry.sub_registry_with_prefix("generations");
        let help = "Generations that remain to be merged, and files that remain to be copied";
        registry.register("backlog", help, generations.backlog.clone());
        let help = "Shards that this node has derived and signed";
        registry.register("derived_shards", help, generations.derived_shards.clone());
        let help = "Bytes of generations' files that this node has downloaded";
        registry.register(
            "downloaded_bytes",
            help,
            generations.downloaded_bytes.clone(),
        );
        Ok(generations)
    }
}

/// Runs `work` on `threads`, without blocking the caller's thread.
pub(crate) async fn run_on_pool<T: Send + 'static>(
    threads: &Arc<ThreadPool>,
    work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
) -> Result<T, RpcError> {
    let threads = threads.clone();
    let job = tokio::task::spawn_blocking(move || threads.install(work));
    job.await.map_err(RpcError::internal)?
}

impl Materializer {
    pub(crate) fn start_compaction(self: &Arc<Self>) {
        let router = &self.context.router;
        router.register_method(self, Self::serve_inventory);
        router.register_method(self, Self::serve_pages);
        router.register_method(self, Self::serve_file);
        router.register_method(self, Self::serve_cells);
        router.register_method(self, Self::serve_cells_digest);
        router.register_method(self, Self::serve_shard_signatures);
        router.register_method(self, Self::sign_generation_change);
        tokio::spawn(Compactor::new(self.clone()).run_tasks());
    }

    /// It may read one small file.
    pub fn get_directory(&self, generation: &Generation) -> Option<Arc<Directory>> {
        let (directories, merge_id) = (&self.generations.directories, generation.merge_id);
        let directory = directories.get_directory(merge_id).or_else(|| {
            let view = directories.run_views.read().get(&merge_id)?.clone();
            let read_file = || self.read_directory(&view, generation).map(Arc::new);
            directories
                .run_cache
                .optionally_get_with(merge_id, read_file)
        });
        directory.filter(|directory| directory.generation == *generation)
    }

    /// Returns the directory and the index of the shard `id`, if `state` has its generation.
    pub fn find_shard(
        &self,
        state: &State,
        table: TableId,
        id: UnitId,
    ) -> Option<(Arc<Directory>, u32)> {
        let (generation, index) = id.match_shard(state.genesis().geometry())?;
        Some((
            self.get_directory(state.get_generation(table, generation)?)?,
            index,
        ))
    }

    /// Returns a unit of the table, or a shard of one of its generations.
    pub fn find_unit(&self, state: &State, table: TableId, id: UnitId) -> Option<Arc<Unit>> {
        match self.find_shard(state, table, id) {
            Some((directory, index)) => directory.get_unit(index).cloned(),
            None => state.get_unit(table, id).cloned(),
        }
    }

    /// Returns the nodes that report the shard at `index`.
    pub fn list_shard_holders(&self, directory: &Directory, index: u32) -> Vec<NodeId> {
        let (inventory, merge_id) = (&self.generations.inventory, directory.generation.merge_id);
        inventory.list_nodes(merge_id, |files| files.has_shard(index))
    }

    /// Records that `node` has sent a false proof or false data, so that other nodes hold its shards.
    pub fn report_forgery(&self, node: NodeId) {
        self.generations
            .inventory
            .ignore_node(node, FORGERY_BACKOFF);
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_fuzz::fuzz_type;
    use tallyhouse_rpc::Rpc;

    use super::*;

    #[test]
    fn malformed_calls_and_files_are_decoded_in_bounded_memory() {
        fn fuzz_call<R: Rpc>() {
            fuzz_type::<R>(&[]);
            fuzz_type::<R::Response>(&[]);
        }
        fuzz_call::<inventory::WatchInventory>();
        fuzz_call::<certification::ListShardSignatures>();
        fuzz_call::<certification::SignGenerationChange>();
        fuzz_call::<cuboids::GetCellsDigest>();
        fuzz_call::<cuboids::ReadCells>();
        fuzz_call::<transfer::OpenPages>();
        fuzz_call::<transfer::ReadMergeFile>();
        fuzz_type(&[vec![ShardSummary::default()]]);
        fuzz_type::<crate::ViewFile>(&[]);
    }

    #[test]
    fn encodings_match_their_pins() {
        let pins = tallyhouse_fuzz::pin_calls!(
            inventory::WatchInventory,
            certification::ListShardSignatures,
            certification::SignGenerationChange,
            cuboids::GetCellsDigest,
            cuboids::ReadCells,
            transfer::OpenPages,
            transfer::ReadMergeFile
        );
        pins.add_type::<ShardSummary>("ShardSummary")
            .check_suite("generations");
    }
}
