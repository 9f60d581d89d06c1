//! Replicates large records. Only their digests cross the mesh, where their bytes would delay votes.

use std::{collections::HashSet, sync::Arc, time::Duration};

use tallyhouse_primitives::{ClusterId, Digest};
use tallyhouse_rpc::{Pool, messages::sync::GetPendingRecord};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Validator,
    mesh::{Mesh, admit_record, check_record},
};
use crate::{
    peers::{FIRST_CALL_TIMEOUT, get_validator},
    run_blocking,
};

/// Bounds the rate of announcements and of scans of the mempool.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(2);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// The mesh drops messages, and a restarted peer has lost those that it received.
const REANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REANNOUNCED_RECORDS: usize = 32;

/// Announces this validator's large records, and fetches those that peers announce.
pub(super) async fn replicate_records(validator: Arc<Validator>, mesh: Arc<Mesh>, pool: Pool) {
    let (mut fetches, mut busy_peers) = (JoinSet::new(), HashSet::new());
    let mut reannounced_at = Instant::now();
    loop {
        tokio::select! {
            _ = timeout(MAX_ROUND_INTERVAL, validator.replication_change.notified()) => {}
            Some(Ok(peer)) = fetches.join_next() => {
                busy_peers.remove(&peer);
            }
        }
        sleep(MIN_ROUND_INTERVAL).await;
        while let Some(Ok(peer)) = fetches.try_join_next() {
            busy_peers.remove(&peer);
        }
        let mut mempool = validator.mempool.lock();
        let mut digests = mempool.take_unannounced();
        if reannounced_at.elapsed() >= REANNOUNCEMENT_INTERVAL {
            reannounced_at = Instant::now();
            digests.extend(mempool.sample_announced(MAX_REANNOUNCED_RECORDS));
        }
        let now_ms = validator.node.get_uptime_ms();
        let scheduled = mempool.schedule_fetches(&mut busy_peers, now_ms);
        drop(mempool);
        mesh.announce_records(&digests);
        for (peer, digest) in scheduled {
            let (validator, pool) = (validator.clone(), pool.clone());
            fetches.spawn(async move {
                let (node, start_ms) = (&validator.node, validator.node.get_uptime_ms());
                let result = tokio::select! {
                    result = fetch_record(validator.clone(), &pool, peer, digest) => result,
                    () = validator.wait_for_record(&digest) => Some(()),
                };
                let announcements = &mut validator.mempool.lock().announcements;
                let max_faulty_count = node.config.genesis.validators().max_faulty_clusters();
                match result {
                    Some(()) => announcements.record_fetch(
                        peer,
                        start_ms..node.get_uptime_ms(),
                        max_faulty_count,
                    ),
                    None => announcements.remove_holder(&digest, peer),
                }
                peer
            });
        }
    }
}

/// Returns `None` if `peer` does not supply a valid record with `digest`.
async fn fetch_record(
    validator: Arc<Validator>,
    pool: &Pool,
    peer: ClusterId,
    digest: Digest,
) -> Option<()> {
    let request = GetPendingRecord { digest };
    let response = pool.call(get_validator(peer), &request, FIRST_CALL_TIMEOUT);
    let record = response.await.ok()??;
    run_blocking(move || {
        let entry = check_record(&validator, record).ok();
        // The peer's state and mempool may differ, so a refusal here is not its fault.
        _ = admit_record(&validator, entry.filter(|entry| entry.digest == digest)?);
        Some(())
    })
    .await
}
