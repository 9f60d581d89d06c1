//! Moving a query's expensive pieces from busy holders to idle ones.
//!
//! The reports are unverified and affect only the order of attempts. A holder that understates its
//! load and is then late or wrong is penalized like any other.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tallyhouse_primitives::{ClusterId, Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tokio::time::{Instant, timeout_at};

use crate::{
    assignment::AssignedPiece,
    messages::{GetWorkerLoad, WorkerLoad},
    service::QueryService,
};

/// A shorter piece runs at once, at a high priority, and is not worth a round trip.
const MIN_BALANCED_TIME: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);
/// Once three quarters of the holders have replied, the others get as long again, plus this.
const PROBE_GRACE: Duration = Duration::from_millis(3);
/// The first choice is kept unless another is this many times faster, because reports are noisy and
/// the first choices of one query are even.
const MIN_SPEEDUP: f64 = 1.3;
/// A node never has more threads, whatever it reports.
const MAX_THREAD_COUNT: u16 = 256;

/// A piece that the coordinator lacks, with its holders in the order of attempts.
struct MissingPiece<'a> {
    key: Digest,
    cpu_seconds: f64,
    holders: &'a mut [NodeId],
}

/// Returns the number of runnable threads on this machine besides the caller's, or 0 without
/// `/proc`. Nodes that share a machine do not see each other's queues.
fn count_runnable_threads() -> u32 {
    let text = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let count = text.split([' ', '/']).nth(3).and_then(|x| x.parse().ok());
    count.unwrap_or(0u32).saturating_sub(1)
}

impl QueryService {
    pub(crate) async fn report_load(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        GetWorkerLoad(mut keys): GetWorkerLoad,
    ) -> Result<WorkerLoad, RpcError> {
        keys.retain(|key| self.proved_pieces.has_key(key));
        let backlog_ms = self.scheduler.measure_backlog().as_millis();
        Ok(WorkerLoad {
            cached_keys: keys,
            backlog_ms: backlog_ms.try_into().unwrap_or(u32::MAX),
            thread_count: rayon::current_num_threads() as u16,
            runnable_percent: 100 * count_runnable_threads() / self.core_count,
        })
    }

    /// Orders the holders of each expensive piece by the time in which they would deliver it.
    pub(crate) async fn balance_pieces(&self, pieces: &mut [AssignedPiece]) {
        let mut missing = Vec::from_iter(pieces.iter_mut().filter_map(|piece| {
            let key = piece.task.cache_key;
            let is_missing = !self.checked_pieces.has_key(&key) && piece.holder_count > 1;
            let cpu_time = is_missing
                .then(|| piece.task.estimate_cost())?
                .ok()?
                .cpu_time;
            (cpu_time >= MIN_BALANCED_TIME).then(|| MissingPiece {
                key,
                cpu_seconds: cpu_time.as_secs_f64(),
                holders: &mut piece.workers[..piece.holder_count],
            })
        }));
        let mut keys = HashMap::<NodeId, Vec<Digest>>::new();
        for piece in &missing {
            for holder in piece.holders.iter() {
                keys.entry(*holder).or_default().push(piece.key);
            }
        }
        order_holders(&mut missing, &self.probe_holders(keys).await);
    }

    async fn probe_holders(
        &self,
        keys: HashMap<NodeId, Vec<Digest>>,
    ) -> HashMap<NodeId, WorkerLoad> {
        let (start, straggler_count) = (Instant::now(), keys.len() / 4);
        let mut replies =
            FuturesUnordered::from_iter(keys.into_iter().map(async |(node, keys)| {
                let request = GetWorkerLoad(keys);
                (node, self.pool.call(node, &request, PROBE_TIMEOUT).await)
            }));
        let (mut loads, mut deadline) = (HashMap::new(), start + PROBE_TIMEOUT);
        while let Ok(Some((node, reply))) = timeout_at(deadline, replies.next()).await {
            loads.extend(reply.map(|load| (node, load)));
            if replies.len() == straggler_count {
                deadline = deadline.min(Instant::now() + start.elapsed() + PROBE_GRACE);
            }
        }
        loads
    }
}

fn order_holders(pieces: &mut [MissingPiece<'_>], loads: &HashMap<NodeId, WorkerLoad>) {
    // The CPU seconds that this query gives each cluster, whose nodes may share a machine.
    let mut assigned = HashMap::<ClusterId, f64>::new();
    for piece in pieces.iter() {
        *assigned.entry(piece.holders[0].cluster).or_default() += piece.cpu_seconds;
    }
    for piece in pieces {
        let first = piece.holders[0];
        *assigned.entry(first.cluster).or_default() -= piece.cpu_seconds;
        let estimate_seconds = |node: &NodeId| match loads.get(node) {
            None => f64::INFINITY,
            Some(load) if load.cached_keys.contains(&piece.key) => 0.0,
            Some(load) => {
                let cpu_seconds = f64::from(load.backlog_ms) / 1e3
                    + assigned.get(&node.cluster).unwrap_or(&0.0)
                    + piece.cpu_seconds;
                let slowdown = 1.0 + f64::from(load.runnable_percent) / 100.0;
                let speed = f64::from(load.thread_count.clamp(1, MAX_THREAD_COUNT))
                    * if *node == first { MIN_SPEEDUP } else { 1.0 };
                cpu_seconds * slowdown / speed
            }
        };
        (piece.holders).sort_by(|a, b| estimate_seconds(a).total_cmp(&estimate_seconds(b)));
        if let Some(load) = loads.get(&piece.holders[0])
            && load.cached_keys.contains(&piece.key)
        {
            continue;
        }
        *assigned.entry(piece.holders[0].cluster).or_default() += piece.cpu_seconds;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the chosen cluster of each piece. Every cluster holds all of them, piece `i` starts at
    /// cluster `i`, and `reports` has each cluster's runnable share and the piece that it has cached.
    fn choose_clusters(piece_count: u8, reports: &[Option<(u32, Option<u8>)>]) -> Vec<u16> {
        let nodes = Vec::from_iter((0..reports.len() as u16).map(|cluster| NodeId {
            cluster: ClusterId(cluster),
            index: 0,
        }));
        let loads = nodes.iter().zip(reports).filter_map(|(node, report)| {
            let (runnable_percent, cached) = (*report)?;
            let load = WorkerLoad {
                cached_keys: Vec::from_iter(cached.map(|piece| Digest([piece; 32]))),
                backlog_ms: 0,
                thread_count: 4,
                runnable_percent,
            };
            Some((*node, load))
        });
        let mut orders = vec![nodes.clone(); piece_count.into()];
        let mut pieces = Vec::from_iter((0..).zip(&mut orders).map(|(index, holders)| {
            holders.rotate_left(index.into());
            MissingPiece {
                key: Digest([index; 32]),
                cpu_seconds: 1.0,
                holders,
            }
        }));
        order_holders(&mut pieces, &loads.collect());
        orders.iter().map(|order| order[0].cluster.0).collect()
    }

    #[test]
    fn pieces_leave_busy_and_silent_holders_without_piling_up() {
        let [idle, noisy, busy] = [0, 25, 300].map(|percent| Some((percent, None)));
        assert_eq!(choose_clusters(2, &[noisy, noisy, idle]), [0, 1]);
        assert_eq!(choose_clusters(2, &[busy, None, idle, noisy]), [2, 3]);
        assert_eq!(choose_clusters(2, &[None, None]), [0, 1]);
        assert_eq!(choose_clusters(1, &[idle, Some((300, Some(0)))]), [1]);
    }
}
