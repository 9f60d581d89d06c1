//! A cluster's validator: recovery, then Simplex on a runtime of its own.

mod addresses;
mod announcements;
mod application;
mod candidates;
mod channels;
mod committee;
mod compact_block;
mod dialing;
mod elector;
mod engine;
mod epoch_file;
mod equivocations;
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
    time::{Duration, Instant},
};

use anyhow::Context;
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use parking_lot::Mutex;
use tallyhouse_ledger_types::Block;
use tallyhouse_primitives::{ClusterId, Digest};
use tallyhouse_rpc::{
    Pool, Router,
    messages::membership::ListConflictingVotes,
    messages::sync::{
        ForwardRecord, GetCandidate, GetPendingRecord, GetRecoveryReport, GetViewEvidence,
        RecoveryReport,
    },
};
use tokio::sync::{Notify, SetOnce, oneshot, watch};

use self::{
    addresses::MeshPeer,
    candidates::{BlockId, Candidates},
    committee::Committee,
    engine::{EngineExit, EngineStart},
    equivocations::Equivocations,
    mempool::Mempool,
    peer_votes::PeerVotes,
    recovery::Resumption,
    timeouts::TimeoutScale,
};
use crate::{Node, ValidatorConfig, run_blocking};
pub use elector::elect_leader;
pub use epoch_file::EpochFile;
pub use equivocations::{Equivocation, verify_equivocation};
pub(crate) use recovery::is_notarized_after;

const WRITE_PROBE_BYTES: usize = 256 << 10;
const WRITE_RETRY_DELAY: Duration = Duration::from_millis(600);
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// The epoch in which a validator may vote, why, and the votes that its peers have reported.
type Recovery = (Arc<Committee>, Resumption, BTreeSet<Bytes>);

/// The state of a validator that outlives a run of the engine.
pub(crate) struct Validator {
    node: Arc<Node>,
    /// The validators of the block after the tip.
    peers: watch::Sender<Vec<MeshPeer>>,
    candidates: Candidates,
    mempool: Mutex<Mempool>,
    /// Wakes all waiters when a record enters the mempool.
    record_arrival: Notify,
    /// Wakes the replication task when it may have a record to announce or to fetch.
    replication_change: Notify,
    peer_votes: PeerVotes,
    equivocations: Equivocations,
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
            peers: watch::Sender::default(),
            candidates: Candidates::new(node.replica.clone(), stored),
            mempool: Mutex::default(),
            record_arrival: Notify::new(),
            replication_change: Notify::new(),
            peer_votes: PeerVotes::load(node.config.directory.join("peer-votes.v1")),
            equivocations: Equivocations::load(node.config.directory.join("conflicting-votes.v1")),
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
        router.register_method(
            &validator,
            async |this: Arc<Self>, _, ListConflictingVotes| Ok(this.equivocations.list_evidence()),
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
        let cluster =
            (self.peers.borrow().iter()).find_map(|x| (x.key == *peer).then_some(x.cluster));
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

    /// Returns the validators of the block after the tip, if this is one of them.
    fn find_committee(&self) -> anyhow::Result<Option<Arc<Committee>>> {
        let committee = Committee::new(&self.node.replica.get_validators(), &self.config().key)?;
        Ok(committee.map(Arc::new))
    }

    /// Makes the start of the epoch of `committee` durable, and then discards earlier votes. After a
    /// power loss, the validators that could finalize the previous epoch again may be gone.
    async fn enter_epoch(&self, committee: &Arc<Committee>) -> io::Result<()> {
        let (node, epoch) = (&self.node, committee.validators.epoch());
        if let Some(chain) = node.replica.get_chain().filter(|_| epoch > 0) {
            node.store
                .clone()
                .persist_finalized(chain.get_latest())
                .await?;
            self.peer_votes.start_epoch(committee.get_epoch());
            self.remove_journals(committee, epoch).await;
            let validator_count = committee.members.len();
            tracing::info!(epoch, validator_count, "entering an epoch");
        }
        Ok(())
    }

    async fn remove_journals(&self, committee: &Arc<Committee>, end_epoch: u64) {
        let (directory, committee) = (self.get_journal_directory(), committee.clone());
        run_blocking(move || journal::remove_journals(&directory, &committee, end_epoch)).await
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
            &replica.get_validators(),
        ));
        let was_reported = self
            .has_unreadable_files
            .swap(!paths.is_empty(), Ordering::Relaxed);
        if !was_reported && !paths.is_empty() {
            tracing::error!(
                ?paths,
                "cannot vote until these files are readable, or the rest of a quorum has read its own; repair the disk or its mount, and keep the files, which may have the only copy of confirmed blocks"
            );
        }
        Ok(())
    }

    /// Waits until this validator may vote, and retries its unreadable files meanwhile.
    async fn recover_state(self: &Arc<Self>, start_time: Instant) -> anyhow::Result<Recovery> {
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
            _ = outcome.set(self.wait_for_own_epoch(start_time).await?);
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
            anyhow::Ok(())
        };
        tokio::try_join!(recovery, retries)?;
        node.store.discard_unreadable_files();
        Ok(outcome.into_inner().expect("the recovery has ended"))
    }

    /// Follows the epochs until one includes this validator, and it is safe to vote in that one.
    async fn wait_for_own_epoch(&self, start_time: Instant) -> anyhow::Result<Recovery> {
        let epoch_file = &self.config().epoch_file;
        // A restored network has no other block in epoch 0 than that of its genesis file.
        let restored_start = self.node.config.genesis.restored_start();
        let mut found_epoch = restored_start.map(|start| start.validators.epoch());
        let mut is_reported = false;
        loop {
            let validators = self.node.replica.get_validators();
            let next_epoch =
                (self.node.replica).wait_until(|tip| tip.get_next_epoch() > validators.epoch());
            let Some(committee) = Committee::new(&validators, &self.config().key)? else {
                next_epoch.await;
                continue;
            };
            let (resumption, votes) = tokio::select! {
                biased;
                _ = next_epoch => continue,
                outcome = recovery::wait_until_safe_to_vote(&self.node, &validators, start_time) => outcome,
            };
            // The file may be as old as the chain, if one backup has restored both.
            if resumption == Resumption::AfterStoppedChain {
                found_epoch = found_epoch.max(recovery::find_latest_epoch(&self.node).await);
            }
            let known_epoch = match epoch_file.read_epoch() {
                Err(error) if resumption == Resumption::AfterStoppedChain => {
                    tracing::error!(%error, "cannot resume a stopped chain until the latest epoch is readable");
                    tokio::time::sleep(RESTART_DELAY).await;
                    continue;
                }
                stored_epoch => found_epoch.max(stored_epoch.ok().flatten()),
            };
            let has_block = self.node.replica.get_header().height > 0;
            if has_block.then_some(validators.epoch()) >= known_epoch {
                return Ok((Arc::new(committee), resumption, votes));
            }
            if !std::mem::replace(&mut is_reported, true) {
                tracing::error!(
                    known_epoch,
                    epoch_file = %epoch_file.get_path().display(),
                    "data_dir lacks the blocks of an epoch that has begun; cannot vote until a peer supplies them"
                );
            }
            tokio::time::sleep(RESTART_DELAY).await;
        }
    }

    pub async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        tokio::select! {
            result = self.clone().supervise_engine() => result,
            Err(error) = addresses::follow_validators(&self.node.replica, &self.peers) => Err(error),
            () = self.peer_votes.write_changes() => Ok(()),
            never = self.config().epoch_file.record_epochs(&self.node) => match never {},
        }
    }

    /// Runs the engine, and recovers again whenever it stops. commonware panics on a corrupt
    /// journal and on a failed write, and the node keeps following the chain meanwhile.
    async fn supervise_engine(self: Arc<Self>) -> anyhow::Result<()> {
        let mut recovery_time = self.node.start_time;
        loop {
            let (committee, resumption, votes) = self.recover_state(recovery_time).await?;
            if let Err(error) = self.enter_epoch(&committee).await {
                tracing::error!(%error, "cannot vote until the start of the epoch is stored");
                tokio::time::sleep(RESTART_DELAY).await;
                continue;
            }
            let is_chain_running = resumption == Resumption::AfterNewFinalization;
            if is_chain_running {
                // Every earlier vote is for a view at or below the tip, where the engine starts.
                self.remove_journals(&committee, committee.validators.epoch() + 1)
                    .await;
            }
            let height = self.node.replica.get_header().height;
            tracing::info!(?resumption, height, "starting to vote");
            let start = EngineStart {
                committee,
                recovery_time,
                is_chain_running,
                timeouts: TimeoutScale::INITIAL,
            };
            // Dropping either sender, by cancellation or by a panic, wakes the other side.
            let (_stop_guard, stop) = oneshot::channel::<()>();
            let (exit_sender, exit) = oneshot::channel();
            let validator = self.clone();
            std::thread::Builder::new()
                .name("validator".into())
                .spawn(move || {
                    _ = exit_sender.send(engine::run_engine(&validator, start, votes, stop))
                })?;
            let exit = exit.await;
            let validator = self.clone();
            run_blocking(move || validator.check_stored_files()).await?;
            self.node.submitter.set_local_sink(None);
            if !matches!(exit, Ok(EngineExit::EpochEnded)) {
                let directory = self.get_journal_directory();
                tracing::error!(journal = %directory.display(), "the consensus engine stopped");
                tokio::time::sleep(RESTART_DELAY).await;
                recovery_time = Instant::now();
            }
        }
    }
}
