//! Validators and chain followers. `docs/internals/consensus.md` describes the protocol.

#![allow(clippy::disallowed_types, reason = "it needs `LedgerRules`")]

mod clock;
mod error_tracking;
mod follower;
mod participation;
mod peers;
mod replica;
mod snapshot_download;
mod snapshot_export;
mod store;
mod submitter;
mod sync_server;
#[cfg(test)]
mod tests;
mod validator;
mod version;

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use anyhow::Context;
use parking_lot::Mutex;
use tallyhouse_ledger_types::{Genesis, MemberStatus, ValidatorKey};
use tallyhouse_primitives::{NodeId, SigningKey};
use tallyhouse_rpc::{
    Chain, Clock, MembershipTracker, MisbehaviorSwitch, Pool, Router,
    messages::{
        chain::{GetClock, GetStatus, NodeStatus},
        version::{GetVersion, NodeVersion},
    },
};
use tokio::task::{JoinHandle, JoinSet};

use crate::{
    follower::Fetcher, participation::Participation, replica::Replica, store::Store,
    submitter::Submitter,
};
pub use store::{check_stored_network, read_stored_state, write_restored_chain};
pub use validator::{EpochFile, Equivocation, elect_leader, verify_equivocation};

/// A voting validator reports that the chain has stopped when its tip is older than this.
const STOPPED_CHAIN_AGE_MS: u64 = 2_500;

pub struct ConsensusConfig {
    pub genesis: Arc<Genesis>,
    /// Opened in `directory`.
    pub tracker: Arc<MembershipTracker>,
    pub node: NodeId,
    pub key: SigningKey,
    /// Set if and only if `node.index` is 0.
    pub validator: Option<ValidatorConfig>,
    /// The directory of the snapshot, the block logs and the vote journal.
    pub directory: PathBuf,
    pub pool: Pool,
    pub clock: Clock,
    pub misbehavior: MisbehaviorSwitch,
}

pub struct ValidatorConfig {
    pub key: ValidatorKey,
    pub listen_address: SocketAddr,
    /// Outside [`ConsensusConfig::directory`].
    pub epoch_file: EpochFile,
}

/// The state that a node's consensus tasks share.
struct Node {
    config: ConsensusConfig,
    replica: Arc<Replica>,
    store: Arc<Store>,
    fetcher: Fetcher,
    submitter: Arc<Submitter>,
    participation: Mutex<Participation>,
    start_time: Instant,
    has_started_services: AtomicBool,
}

/// A running follower or validator.
#[derive(Clone)]
pub struct Consensus(Arc<Node>);

impl Consensus {
    /// Loads the stored chain, registers the synchronization calls on `router`, and spawns the
    /// tasks on `tasks`. They run until they are aborted, or fail with a fatal error.
    pub fn start(
        config: ConsensusConfig,
        router: &Router,
        tasks: &mut JoinSet<anyhow::Result<()>>,
    ) -> anyhow::Result<Self> {
        let (tracker, pool) = (&config.tracker, &config.pool);
        let submitter = Arc::new(Submitter::new(tracker.clone(), pool.clone(), config.node));
        let replica = Replica::new(tracker.clone(), config.clock.clone(), submitter.clone());
        let replica = Arc::new(replica);
        let (store, candidates) = Store::open(&config.directory, &replica)
            .with_context(|| format!("cannot open {}", config.directory.display()))?;
        pool.update_membership(&tracker.get_membership());
        let updating = tracker.clone().update_pool(pool.clone());
        let height = replica.get_header().height;
        tracing::info!(height, "loaded the stored chain");
        let node = Arc::new(Node {
            fetcher: Fetcher::new(
                replica.clone(),
                pool.clone(),
                config.node,
                config.directory.clone(),
            ),
            participation: Mutex::default(),
            start_time: Instant::now(),
            has_started_services: AtomicBool::new(false),
            store: Arc::new(store),
            replica,
            submitter,
            config,
        });
        sync_server::register_sync_handlers(router, &node.replica, node.config.directory.clone());
        let storing = store::store_blocks(node.store.clone(), node.replica.clone(), height);
        let following = follower::follow_chain(node.clone());
        let searching = follower::search_when_stalled(node.clone());
        let replica = node.replica.clone();
        tasks.spawn(async move {
            tokio::join!(
                storing,
                following,
                updating,
                searching,
                clock::report_clock_offset(&replica)
            );
            Ok(())
        });
        if node.config.validator.is_some() {
            tasks.spawn(validator::Validator::new(node.clone(), candidates, router)?.run());
        } else {
            node.store.discard_unreadable_files();
        }
        tasks.spawn(version::report_version(node.clone()));
        let follower = node.clone();
        tasks
            .spawn(async move { Err(follower.fetcher.wait_for_unsupported_format().await.into()) });
        router.register_method(&node, async |node: Arc<Node>, _, GetVersion| {
            Ok(node.get_version())
        });
        router.register_method(&node, async |node: Arc<Node>, _, GetClock| {
            Ok(node.config.clock.now_ms())
        });
        let consensus = Self(node);
        router.register_method(&consensus, async |node: Self, _, GetStatus| {
            Ok(node.get_status())
        });
        Ok(consensus)
    }

    /// Waits for a finalized header that is not older than the start of this process. A node cannot
    /// tell an old disk from a current one, so this is the only way to obtain a [`Chain`].
    pub async fn wait_until_caught_up(&self) -> Chain {
        let Node {
            replica,
            start_time,
            ..
        } = &*self.0;
        let chain = replica.wait_until(|header| {
            header.timestamp_ms >= clock::convert_to_wall_time_ms(&replica.clock, *start_time)
        });
        let chain = chain.await.clone();
        // Its first heartbeat counts a joining or rotated validator in the quorum, so it must vote by then.
        let (state, node) = (replica.get_tip(), self.0.config.node);
        let is_joining = state.membership().get_status(node) == Some(MemberStatus::Joining);
        if self.is_validator() && (is_joining || state.is_restart_pending(node)) {
            (replica.wait_until(|x| validator::is_notarized_after(&self.0, x, *start_time))).await;
        }
        chain
    }

    /// Lets [`NodeStatus::is_ready`] become true.
    pub fn mark_services_started(&self) {
        self.0.has_started_services.store(true, Ordering::Relaxed);
    }

    pub fn is_validator(&self) -> bool {
        self.0.config.validator.is_some()
    }

    pub fn get_status(&self) -> NodeStatus {
        self.0.get_status()
    }

    pub fn get_version(&self) -> NodeVersion {
        self.0.get_version()
    }
}

impl Node {
    /// The mempool's clock, which a correction of the wall clock does not move.
    fn get_uptime_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    fn get_status(&self) -> NodeStatus {
        let (header, header_age_ms) = (self.replica.get_header(), self.replica.get_header_age_ms());
        let has_engine = self.submitter.is_voting();
        NodeStatus {
            height: header.height,
            header_digest: header.compute_digest(),
            header_age_ms,
            is_ready: self.has_started_services.load(Ordering::Relaxed)
                && self.replica.get_chain().is_some_and(Chain::is_caught_up),
            is_voting: has_engine
                && self
                    .participation
                    .lock()
                    .is_voting(&self.replica.get_validators(), header.view),
            is_chain_stopped: !has_engine
                || header.height == 0
                || header_age_ms > STOPPED_CHAIN_AGE_MS,
        }
    }
}

/// Runs `work` on a blocking thread, and propagates its panic.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

/// Returns the output of `task`, and propagates its panic.
async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task next.
        Err(_) => std::future::pending().await,
    }
}
