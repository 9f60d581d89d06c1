//! Sequencing, replication, repair and rewriting of appended rows. `docs/internals/ingest.md` describes the protocol.
//!
//! The code reaches the outside only through `Chain`, `Pool`, `Disk`, Tokio's clock and
//! `Executor`, so the simulation in `testing` runs it unchanged and deterministically.

mod batch;
mod executor;
mod lane;
mod metrics;
mod node;
mod receipt;
mod repair;
mod rewrite;
mod row_search;
#[cfg(feature = "testing")]
pub mod testing;

use std::sync::Arc;

use anyhow::Context;
use futures::future::BoxFuture;
use tallyhouse_ledger_types::Rewrite;
use tallyhouse_rpc::ServiceContext;
use tallyhouse_storage::{LocalDisk, Store};

use crate::{executor::Executor, node::Node};

/// Returns the number of noise secrets that need repair, for the node's report on its storage.
pub type SecretCounter = Box<dyn Fn() -> u64 + Send + Sync>;

/// Derives the views of a rewrite's stored outputs. The node signs the rewrite afterwards.
pub type ViewDeriver = Arc<dyn Fn(Rewrite) -> BoxFuture<'static, ()> + Send + Sync>;

/// The name of the store in a node's data directory.
pub const UNIT_DIRECTORY: &str = "units";

/// A node's store while it only answers other nodes' reads and audits, and sends heartbeats.
pub struct Standby(Arc<Node>);

impl Standby {
    pub async fn start(context: ServiceContext) -> anyhow::Result<Self> {
        let directory = context.data_dir.join(UNIT_DIRECTORY);
        let message = format!("cannot open the store in {}", directory.display());
        let memory = context.memory.clone();
        let open_store =
            move || Store::open_with_memory(Box::new(LocalDisk::open(&directory)?), &memory);
        let store = tokio::task::spawn_blocking(open_store).await?;
        let store = Arc::new(store.context(message)?);
        let executor = Executor::start_threads(context.memory.budget_bytes())?;
        Ok(Self(Node::start_standby(context, store, executor)))
    }

    /// Returns the store, from which queries read.
    pub fn get_store(&self) -> Arc<Store> {
        self.0.store.clone()
    }

    /// Registers the ingest handlers, and starts repair and rewrites.
    pub fn start_service(self, count_incomplete_secrets: SecretCounter, derive_views: ViewDeriver) {
        self.0.start_service(count_incomplete_secrets, derive_views);
    }
}
