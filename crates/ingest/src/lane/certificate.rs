//! Collecting replicas' signatures on a chunk, and submitting its certificate.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tallyhouse_ledger_types::{Certificate, Lane, LaneId, Record};
use tallyhouse_primitives::{NodeId, Signature};
use tallyhouse_rpc::{ErrorKind, Misbehavior, RpcError, messages::ingest::ProposeChunk};
use tokio::{sync::mpsc, time::Instant};

use super::{
    ActiveLane, clock::estimate_replication_time, get_proposal_timeout, replica::SignedChunk,
};
use crate::node::{Node, wait_until};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A replica is replaced when it has failed for this long, because its substitute has to download
/// the open segment. One that reports overload gets the whole proposal timeout, unless another has signed.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between probes of a replica that has not yet signed a bulk chunk.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that answers probes may take this many times as long as the first signer and this node
/// together, plus [`FAILURE_TIMEOUT`]. Its call continues beside that of its substitute.
const SIGNING_TIME_FACTOR: u32 = 2;
const RESUBMIT_INTERVAL: Duration = Duration::from_secs(1);

/// A replica's signature, or its final refusal.
pub(super) type Reply = (NodeId, Result<Signature, RpcError>);

impl ActiveLane {
    fn record_failure(&self, replica: NodeId) {
        let failed_replicas = &mut self.shared.lock().failed_replicas;
        failed_replicas.retain(|failed| *failed != replica);
        failed_replicas.push(replica);
        self.change.notify_waiters();
    }

    /// Gives the turn of `replica` to another whenever it `is_overdue` or fails two probes in a row.
    async fn probe_replica(
        &self,
        node: &Node,
        replica: NodeId,
        is_overdue: impl Fn() -> bool,
    ) -> ! {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let check = || self.check_responsive(node, replica, Duration::ZERO);
            if is_overdue() || check().await.is_err() && check().await.is_err() {
                self.record_failure(replica);
            }
        }
    }

    /// Returns whether `replica` is among the `count` of `replicas` that failed least recently.
    fn is_preferred(&self, replicas: &[NodeId], count: usize, replica: NodeId) -> bool {
        let failed_replicas = &self.shared.lock().failed_replicas;
        let mut order = replicas.to_vec();
        order.sort_by_key(|replica| failed_replicas.iter().position(|failed| failed == replica));
        order
            .iter()
            .take(count)
            .any(|preferred| *preferred == replica)
    }
}

/// Sends `proposal` to the replicas, with retries until the receiver is dropped.
///
/// A streaming chunk goes to every candidate, so that its latency is that of the fastest quorum.
/// A bulk chunk goes to just enough of them, and to others only in place of those that fail.
pub(super) fn request_signatures(
    node: &Arc<Node>,
    active: &Arc<ActiveLane>,
    lane: &Lane,
    proposal: &Arc<ProposeChunk>,
) -> mpsc::Receiver<Reply> {
    let mut replicas = lane.candidates.clone();
    // An expelled node stays a candidate until the ledger's cursor reaches the lane.
    let state = node.get_state();
    replicas.retain(|x| *x != node.context.node && state.membership().is_authorized(*x));
    // The holders of the open segment come first, because they need no download.
    let holders = state.get_holders(lane.get_open_segment(state.genesis().geometry()));
    replicas.sort_by_cached_key(|replica| {
        let is_holder = holders.is_some_and(|holders| holders.nodes.contains(replica));
        (
            !is_holder,
            node.observations.silent_peers.contains(*replica),
        )
    });
    let target_count = match lane.id {
        LaneId::Bulk(_) => node.context.chain.get_membership().append_quorum() - 1,
        _ => replicas.len(),
    };
    let row_bytes: usize = proposal.batches.iter().map(|batch| batch.rows.len()).sum();
    let transfer_time = estimate_replication_time(lane, row_bytes + proposal.block_hints.len());
    let (sender, receiver) = mpsc::channel(lane.candidates.len() - 1);
    let replicas = Arc::new(replicas);
    let first_signing_time = Arc::new(OnceLock::<Duration>::new());
    for &replica in replicas.iter() {
        let first_signing_time = first_signing_time.clone();
        let (owner, active, sender) = (node.clone(), active.clone(), sender.clone());
        let (replicas, mut proposal) = (replicas.clone(), proposal.clone());
        if node.is_misbehaving(Misbehavior::Equivocate) && replica.cluster.0 % 2 == 1 {
            Arc::make_mut(&mut proposal).seed[0] ^= 1;
        }
        node.spawn_task(async move {
            let check_turn = || {
                active
                    .is_preferred(&replicas, target_count, replica)
                    .then_some(())
            };
            let check_epoch_end = || {
                let lane = owner.get_state().get_lane(active.table, active.id);
                (!lane.is_ok_and(|lane| lane.epoch == proposal.epoch)).then_some(())
            };
            let (timeout, mut delay, mut first_attempt) =
                (get_proposal_timeout(active.id), RETRY_DELAY, None);
            while !sender.is_closed() {
                if wait_until(&active.change, RETRY_DELAY, check_turn)
                    .await
                    .is_none()
                    || sender.is_closed()
                {
                    continue;
                }
                let start = *first_attempt.get_or_insert_with(Instant::now);
                let is_overdue = || {
                    let build_time = owner.observations.get_build_time(active.id);
                    first_signing_time.get().is_some_and(|time| {
                        start.elapsed() >= FAILURE_TIMEOUT + SIGNING_TIME_FACTOR * (*time + build_time)
                    })
                };
                let reply = tokio::select! {
                    biased;
                    reply = owner.context.pool.call(replica, &*proposal, timeout + transfer_time) => reply,
                    never = active.probe_replica(&owner, replica, is_overdue), if target_count < replicas.len() => never,
                    // A discarded chunk must not compete with those of the next epoch for the links.
                    _ = wait_until(&active.change, Duration::MAX, check_epoch_end) => return,
                };
                if reply.is_ok() {
                    _ = first_signing_time.set(start.elapsed());
                }
                match reply {
                    Err(error) if error.is_retryable() => {
                        tracing::debug!(%replica, %error, "a replica did not sign a chunk");
                        let is_overloaded = error.kind == ErrorKind::Overloaded;
                        if is_overdue() || start.elapsed()
                            >= if is_overloaded {
                                timeout
                            } else {
                                FAILURE_TIMEOUT
                            }
                        {
                            active.record_failure(replica);
                        }
                        tokio::time::sleep(delay).await;
                        delay = (2 * delay).min(MAX_RETRY_DELAY);
                    }
                    reply => return drop(sender.try_send((replica, reply))),
                }
            }
        });
    }
    receiver
}

/// Submits the certificate of `chunk` once it has enough signatures, until the ledger decides.
/// `build_start` is `None` for a renewed chunk.
pub(super) async fn certify_chunk(
    node: Arc<Node>,
    active: Arc<ActiveLane>,
    chunk: Arc<SignedChunk>,
    mut replies: mpsc::Receiver<Reply>,
    is_certified: Arc<AtomicBool>,
    build_start: Option<Instant>,
) {
    let (genesis, membership) = (&node.context.genesis, node.context.chain.get_membership());
    let check_decided = || {
        let lane = node.get_state().get_lane(active.table, active.id);
        (!lane.is_ok_and(|lane| chunk.is_undecided(&lane))).then_some(())
    };
    let mut signatures = vec![(node.context.node, chunk.signature)];
    let mut refusal_count = 0;
    while signatures.len() < membership.append_quorum() {
        let (replica, reply) = match tokio::time::timeout(RESUBMIT_INTERVAL, replies.recv()).await {
            Ok(Some(reply)) => reply,
            Err(_) if check_decided().is_none() => continue,
            _ => return,
        };
        let verify = |signature| {
            membership.verify_node_signature(genesis, replica, &chunk.header, &signature)?;
            Ok(signature)
        };
        match reply.and_then(verify) {
            Ok(signature) => signatures.push((replica, signature)),
            Err(error) => {
                tracing::debug!(%replica, %error, "a replica refused a chunk");
                active.record_failure(replica);
                refusal_count += 1;
                // An honest replica refused, as after a revocation. A new epoch discards the chunk.
                if refusal_count > membership.max_faulty_clusters()
                    && node.context.misbehavior.get_mode().is_none()
                {
                    active.complain(&node, chunk.header.epoch, 0, &error.message);
                }
            }
        }
    }
    drop(replies);
    if let Some(start) = build_start {
        let (lane, row_count) = ((active.table, active.id), chunk.header.count_rows());
        (node.allocations).record_chunk(&node.get_state(), lane, row_count, start);
    }
    is_certified.store(true, Ordering::Relaxed);
    active.change.notify_waiters();
    if node.is_misbehaving(Misbehavior::WithholdCertificate) {
        return;
    }
    let record = Record::Append(Certificate {
        message: chunk.header.clone(),
        signatures,
    });
    loop {
        if node.get_state().header().height >= chunk.header.expires_at_height {
            active.shared.lock().expired_chunks.insert(chunk.digest);
            return active.change.notify_waiters();
        }
        if let Err(error) = node.context.chain.submit_record(record.clone()).await {
            tracing::debug!(%error, "cannot submit an append certificate");
        }
        if wait_until(&node.block_arrival, RESUBMIT_INTERVAL, check_decided)
            .await
            .is_some()
        {
            return;
        }
    }
}
