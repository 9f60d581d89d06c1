//! A cluster's validator: recovery, then Simplex on a runtime of its own.

mod addresses;
mod announcements;
mod application;
mod candidates;
mod committee;
mod compact_block;
mod dialing;
mod elector;
mod engine;
mod journal;
mod mempool;
mod mesh;
mod peer_votes;
mod recovery;
mod relay;
mod replication;
mod storage_root;
#[cfg(test)]
mod tests;
mod timeouts;
#[cfg(feature = "byzantine")]
mod twins;
mod view_exit;

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use parking_lot::Mutex;
use tallyhouse_ledger::Block;
use tallyhouse_primitives::{ClusterId, Digest};
use tallyhouse_rpc::{
    Pool, Router,
    messages::sync::{
        ForwardRecord, GetCandidate, GetPendingRecord, GetRecoveryReport, GetViewEvidence,
        RecoveryReport,
    },
};
use tokio::sync::{Notify, SetOnce, oneshot};

use self::{
    candidates::{BlockId, Candidates},
    committee::Committee,
    mempool::Mempool,
    peer_votes::PeerVotes,
    recovery::Resumption,
};
use crate::{Node, ValidatorConfig, run_blocking};
pub use elector::elect_leader;

const WRITE_PROBE_BYTES: usize = 256 << 10;
const WRITE_RETRY_DELAY: Duration = Duration::from_millis(600);
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// The state of a validator that outlives a run of the engine.
pub(crate) struct Validator {
    node: Arc<Node>,
    committee: Committee,
    candidates: Candidates,
    mempool: Mutex<Mempool>,
    /// Wakes all waiters when a record enters the mempool.
    record_arrival: Notify,
    /// Wakes the replication task when it may have a record to announce or to fetch.
    replication_change: Notify,
    peer_votes: PeerVotes,
    /// While it is set, other validators do not count this one toward resuming a stopped chain. A
    /// quorum with I/O errors would otherwise finalize a second branch over its intact files.
    has_unreadable_files: AtomicBool,
}

impl Validator {
    pub fn new(node: Arc<Node>, stored: Vec<Block>, router: &Router) -> anyhow::Result<Arc<Self>> {
        let config = node
            .config
            .validator
            .as_ref()
            .context("the node has no validator key")?;
        // commonware panics if its bind fails, without naming the address.
        std::net::TcpListener::bind(config.listen_address)
            .with_context(|| format!("cannot listen on {}", config.listen_address))?;
        let validator = Arc::new(Self {
            committee: Committee::new(&node.config.genesis, node.config.node.cluster, &config.key)?,
            candidates: Candidates::new(node.replica.clone(), stored),
            mempool: Mutex::default(),
            record_arrival: Notify::new(),
            replication_change: Notify::new(),
            peer_votes: PeerVotes::load(node.config.directory.join("peer-votes.v1")),
            has_unreadable_files: AtomicBool::new(false),
            node,
        });
        validator.check_stored_files()?;
        router.register_method(
            &validator,
            async |this: Arc<Self>, _, GetPendingRecord { digest }| {
                let entry = this.mempool.lock().find_served_record(&digest);
                Ok(entry.map(|entry| entry.record.clone()))
            },
        );
        router.register_method(
            &validator,
            async |this: Arc<Self>, _, request: GetCandidate| {
                Ok(this.candidates.find_block(&request))
            },
        );
        router.register_method(
            &validator,
            async |this: Arc<Self>, _, ForwardRecord(record)| {
                this.node.submitter.submit_locally(record).await
            },
        );
        router.register_method(
            &validator,
            async |this: Arc<Self>, peer, GetRecoveryReport| {
                let votes = peer.map(|peer| this.peer_votes.list_votes(peer.cluster));
                let mut status = this.node.get_status();
                status.is_chain_stopped &= !this.has_unreadable_files.load(Ordering::Relaxed);
                Ok(RecoveryReport {
                    status,
                    votes: votes.unwrap_or_default(),
                })
            },
        );
        router.register_method(
            &validator,
            async |this: Arc<Self>, _, GetViewEvidence { view }| {
                Ok(this.peer_votes.get_view_evidence(view))
            },
        );
        Ok(validator)
    }

    fn config(&self) -> &ValidatorConfig {
        self.node
            .config
            .validator
            .as_ref()
            .expect("checked by Validator::new")
    }

    /// Returns the cluster of `peer`, unless a simulated partition drops its messages.
    fn identify_peer(&self, peer: &PublicKey) -> Option<ClusterId> {
        let cluster = self.committee.find_cluster(peer);
        cluster.filter(|cluster| !self.node.config.misbehavior.is_unreachable(*cluster))
    }

    /// Waits, without a timeout, until the mempool has the record with `digest`.
    async fn wait_for_record(&self, digest: &Digest) {
        loop {
            let arrival = self.record_arrival.notified();
            if self.mempool.lock().contains(digest) {
                return;
            }
            arrival.await;
        }
    }

    /// A notarized block is valid, so certification only has to make it durable. A quorum certifies
    /// every block that can become final, which therefore survives a restart of the whole network.
    async fn certify_block(&self, id: &BlockId, pool: &Pool) {
        let candidate = self.candidates.wait_for_block(id, pool).await;
        while !candidate
            .clone()
            .persist_block(self.node.store.clone())
            .await
        {
            tokio::time::sleep(WRITE_RETRY_DELAY).await;
        }
    }

    fn get_journal_directory(&self) -> PathBuf {
        self.node.config.directory.join("votes")
    }

    /// Keeps the journal's directory, which may be a mount point or a link.
    async fn discard_journal(&self) {
        for is_twin in [false, true] {
            let partition = journal::get_partition_name(&self.node.config.genesis, is_twin);
            let path = self.get_journal_directory().join(partition);
            if let Err(error) = tokio::fs::remove_dir_all(&path).await
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(path = %path.display(), %error, "cannot remove obsolete votes");
            }
        }
    }

    /// Returns once the disk accepts a write, and reports the cause until then. commonware's
    /// errors do not name it.
    async fn wait_until_writable(&self) {
        let path = self.node.config.directory.join("write-probe.tmp");
        let mut is_reported = false;
        loop {
            let result = tokio::fs::write(&path, vec![0; WRITE_PROBE_BYTES]).await;
            // A file that remains is replaced by the next probe.
            _ = tokio::fs::remove_file(&path).await;
            if let Some(chain) = self.node.replica.get_chain() {
                chain.set_disk_error(result.as_ref().err().map(ToString::to_string));
            }
            let Err(error) = result else {
                return;
            };
            if !std::mem::replace(&mut is_reported, true) {
                tracing::error!(path = %path.display(), %error, "cannot vote until the disk accepts writes");
            }
            tokio::time::sleep(RESTART_DELAY).await;
        }
    }

    /// Loads the files that have become readable, and records whether any others remain.
    fn check_stored_files(&self) -> io::Result<()> {
        let Node { store, replica, .. } = &*self.node;
        for block in store.retry_unreadable_files(replica)? {
            self.candidates.insert_block(block);
        }
        let mut paths = store.list_unreadable_files();
        paths.extend(journal::list_unreadable_files(
            &self.get_journal_directory(),
            &replica.genesis,
        ));
        let was_reported = self
            .has_unreadable_files
            .swap(!paths.is_empty(), Ordering::Relaxed);
        if !was_reported && !paths.is_empty() {
            tracing::error!(
                ?paths,
                "cannot vote until these files are readable or removed, or the rest of a quorum has read its own"
            );
        }
        Ok(())
    }

    /// Waits until this validator may vote, and retries its unreadable files meanwhile.
    async fn recover_state(self: &Arc<Self>) -> io::Result<(Resumption, BTreeSet<Bytes>)> {
        let (node, outcome) = (&self.node, SetOnce::new());
        let recovery = async {
            if node.store.has_unreadable_snapshot() && node.replica.get_chain().is_none() {
                // A quorum in this state would otherwise start a second chain from the genesis.
                tracing::error!(
                    "the stored snapshot is unreadable; cannot vote until a peer supplies the chain"
                );
                node.replica.wait_until(|_| true).await;
            }
            self.wait_until_writable().await;
            _ = outcome.set(recovery::wait_until_safe_to_vote(node).await);
            Ok(())
        };
        // It is not cancelled, since a reload must end before the first write.
        let retries = async {
            while tokio::time::timeout(RESTART_DELAY, outcome.wait())
                .await
                .is_err()
            {
                let validator = self.clone();
                run_blocking(move || validator.check_stored_files()).await?;
            }
            io::Result::Ok(())
        };
        tokio::try_join!(recovery, retries)?;
        node.store.discard_unreadable_files();
        Ok(outcome.into_inner().expect("the recovery has ended"))
    }

    pub async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        tokio::select! {
            result = self.clone().supervise_engine() => result,
            never = self.committee.addresses.resolve_names() => match never {},
            () = self.peer_votes.write_changes() => Ok(()),
        }
    }

    /// Runs the engine, and recovers again whenever it stops. commonware panics on a corrupt
    /// journal and on a failed write, and the node keeps following the chain meanwhile.
    async fn supervise_engine(self: Arc<Self>) -> anyhow::Result<()> {
        loop {
            let (resumption, votes) = self.recover_state().await?;
            let directory = self.get_journal_directory();
            let is_chain_running = resumption == Resumption::AfterNewFinalization;
            if is_chain_running {
                // Every earlier vote is for a view at or below the tip, where the engine starts.
                self.discard_journal().await;
            }
            let height = self.node.replica.get_header().height;
            tracing::info!(?resumption, height, "starting to vote");
            // Dropping either sender, by cancellation or by a panic, wakes the other side.
            let (_stop_guard, stop) = oneshot::channel::<()>();
            let (exit_guard, exit) = oneshot::channel::<()>();
            let validator = self.clone();
            std::thread::Builder::new()
                .name("validator".into())
                .spawn(move || {
                    let _exit_guard = exit_guard;
                    engine::run_engine(&validator, is_chain_running, votes, stop);
                })?;
            _ = exit.await;
            let validator = self.clone();
            run_blocking(move || validator.check_stored_files()).await?;
            self.node.submitter.set_local_sink(None);
            tracing::error!(journal = %directory.display(), "the consensus engine stopped");
            tokio::time::sleep(RESTART_DELAY).await;
        }
    }
}
