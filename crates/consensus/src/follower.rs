//! Follows the chain by fetching finalized blocks and checking their certificates.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use anyhow::ensure;
use tallyhouse_ledger::CertificateError;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    Pool,
    messages::{
        chain::GetStatus,
        sync::{BlockBatch, GetBlocks, GetSnapshot, MAX_BATCH_BLOCKS},
    },
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Node,
    peers::{choose_source, choose_validator, get_validator},
    replica::Replica,
    run_blocking,
};

const POLL_WAIT: Duration = Duration::from_millis(1_000);
/// Added to the wait of a poll. It doubles with each consecutive failure, for slow links.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A source is replaced when the tip is older than this, even if it keeps sending old blocks.
const MAX_SOURCE_LAG_MS: u64 = 2_000;
/// The interval at which a node that follows another cluster tries its own validator.
const FAILBACK_INTERVAL: Duration = Duration::from_secs(3);
/// A voting validator asks a peer for blocks when consensus has finalized none for this long.
const VALIDATOR_IDLE_TIMEOUT: Duration = Duration::from_millis(700);

/// Imports blocks and snapshots from peers.
pub(crate) struct Fetcher {
    replica: Arc<Replica>,
    pool: Pool,
    /// Consecutive failed transfers from peers that were known to be reachable.
    failure_count: AtomicU32,
}

impl Fetcher {
    pub fn new(replica: Arc<Replica>, pool: Pool) -> Self {
        let failure_count = AtomicU32::new(0);
        Self {
            replica,
            pool,
            failure_count,
        }
    }

    /// Imports what `source` has above the tip, and returns the number of heights gained.
    pub async fn fetch_blocks(&self, source: NodeId, wait: Duration) -> u64 {
        let height = self.replica.get_header().height;
        let started = Instant::now();
        match self.request_and_import(source, height, wait).await {
            Ok(()) => self.failure_count.store(0, Ordering::Relaxed),
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(CertificateError::UnsupportedVersion(_))
                ) =>
            {
                tracing::error!("{error}");
                sleep(SNAPSHOT_TIMEOUT).await;
            }
            Err(error) => {
                tracing::debug!(%source, "cannot fetch blocks: {error:#}");
                if started.elapsed() >= wait + TRANSFER_TIMEOUT && self.is_reachable(source).await {
                    self.failure_count.fetch_add(1, Ordering::Relaxed);
                }
            }
        }
        self.replica.get_header().height - height
    }

    async fn is_reachable(&self, source: NodeId) -> bool {
        self.pool
            .call(source, &GetStatus, TRANSFER_TIMEOUT)
            .await
            .is_ok()
    }

    async fn request_and_import(
        &self,
        source: NodeId,
        after_height: u64,
        wait: Duration,
    ) -> anyhow::Result<()> {
        let scale = 1
            << self
                .failure_count
                .load(Ordering::Relaxed)
                .min(MAX_TIMEOUT_DOUBLINGS);
        let wait_ms = wait.as_millis() as u32;
        let request = GetBlocks {
            after_height,
            wait_ms,
        };
        let replica = self.replica.clone();
        match self
            .pool
            .call(source, &request, wait + TRANSFER_TIMEOUT * scale)
            .await?
        {
            BlockBatch::Empty => Ok(()),
            BlockBatch::Blocks(blocks, last) => {
                let count = blocks.len();
                ensure!(
                    count <= MAX_BATCH_BLOCKS,
                    "{count} blocks exceed {MAX_BATCH_BLOCKS}"
                );
                run_blocking(move || replica.import_blocks(blocks, &last)).await
            }
            BlockBatch::Pruned(latest) => {
                let height = latest.verify(&replica.genesis)?.height;
                ensure!(
                    height > after_height + 1,
                    "height {height} needs no snapshot"
                );
                let bytes = self
                    .pool
                    .call(source, &GetSnapshot, SNAPSHOT_TIMEOUT * scale)
                    .await?;
                tracing::info!(%source, byte_count = bytes.len(), "importing a snapshot");
                run_blocking(move || replica.import_snapshot(&bytes)).await
            }
        }
    }
}

/// Keeps the replica current. A node has one poll in progress, whatever the size of the network.
pub(crate) async fn follow_chain(node: Arc<Node>) {
    let (genesis, id) = (&node.config.genesis, node.config.node);
    let own_validator = get_validator(id.cluster);
    let mut source = match id == own_validator {
        true => choose_source(genesis, id),
        false => own_validator,
    };
    loop {
        if node.submitter.is_voting() {
            catch_up_when_idle(&node).await;
            continue;
        }
        let polling = poll_until_stale(&node, source);
        source = tokio::select! {
            () = polling => choose_source(genesis, id),
            () = wait_for_recovery(&node, own_validator),
                if source != own_validator && id != own_validator => own_validator,
        };
    }
}

async fn poll_until_stale(node: &Node, source: NodeId) {
    while !node.submitter.is_voting() {
        let started = Instant::now();
        let gain = node.fetcher.fetch_blocks(source, POLL_WAIT).await;
        if gain == 0 && started.elapsed() < POLL_WAIT {
            return sleep(RETRY_DELAY).await;
        }
        let is_catching_up = gain >= MAX_BATCH_BLOCKS as u64;
        if !is_catching_up && node.replica.get_header_age_ms() > MAX_SOURCE_LAG_MS {
            return;
        }
    }
}

/// Returns when `validator` reports that it votes and is not behind this node.
async fn wait_for_recovery(node: &Node, validator: NodeId) {
    loop {
        sleep(FAILBACK_INTERVAL).await;
        let height = node.replica.get_header().height;
        let status = node
            .config
            .pool
            .call(validator, &GetStatus, TRANSFER_TIMEOUT)
            .await;
        if status.is_ok_and(|status| status.is_voting && status.height >= height) {
            return;
        }
    }
}

async fn catch_up_when_idle(node: &Node) {
    let mut tip = node.replica.subscribe();
    if timeout(VALIDATOR_IDLE_TIMEOUT, tip.changed())
        .await
        .is_err()
    {
        let source = choose_validator(&node.config.genesis, node.config.node.cluster);
        while node.fetcher.fetch_blocks(source, Duration::ZERO).await > 1 {}
    }
}
