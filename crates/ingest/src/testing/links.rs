//! The simulated connections between nodes, clients and validators.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng};
use tallyhouse_ledger::{Record, Rejection, State};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{RecordSink, Router, RpcError, Transport};

const PACKET_BYTES: usize = 16 << 10;

/// The faults of the simulated network. The default has none.
#[derive(Debug, Clone, Default)]
pub struct LinkFaults {
    /// Each message takes from 1 ms to 1 ms plus this, so messages are reordered.
    pub jitter_ms: u64,
    pub loss_percent: u32,
    /// Nodes that reach only each other, and neither clients nor validators.
    pub isolated_nodes: BTreeSet<NodeId>,
    /// Whether the validators lack a quorum.
    pub is_chain_stopped: bool,
    /// The time that each [`PACKET_BYTES`] of a request take on the uplink that all clients share.
    pub client_packet_time: Duration,
}

pub(super) struct Links {
    pub faults: LinkFaults,
    pub rng: StdRng,
    /// The handlers of each running node, and a number that changes when it restarts.
    pub routers: BTreeMap<NodeId, (u64, Router)>,
    /// The records that have reached the validators.
    pub records: Vec<Record>,
    pub client_uplink: Arc<tokio::sync::Mutex<()>>,
    /// The validators' latest state, by which they admit transactions.
    pub state: State,
}

/// The connections of one process: a node's run, or a client.
pub(super) struct Endpoint {
    pub links: Arc<Mutex<Links>>,
    pub process: Option<(NodeId, u64)>,
}

impl Links {
    fn is_running(&self, (node, run): (NodeId, u64)) -> bool {
        self.routers
            .get(&node)
            .is_some_and(|(current, _)| *current == run)
    }
}

impl Endpoint {
    /// Waits until a client has uploaded `byte_count` bytes, in turn with its other requests.
    async fn upload_request(&self, byte_count: usize) {
        let packet_time = self.links.lock().faults.client_packet_time;
        if self.process.is_none() && !packet_time.is_zero() {
            let uplink = self.links.lock().client_uplink.clone();
            for _ in 0..byte_count / PACKET_BYTES {
                let _uplink = uplink.lock().await;
                tokio::time::sleep(packet_time).await;
            }
        }
    }

    /// Waits for one message between this process and `peer`. A lost one never arrives.
    async fn transmit(&self, peer: Option<NodeId>) {
        let (is_lost, delay_ms) = {
            let links = &mut *self.links.lock();
            let is_isolated = |node: Option<NodeId>| {
                node.is_some_and(|node| links.faults.isolated_nodes.contains(&node))
            };
            let is_lost = is_isolated(self.process.map(|(node, _)| node)) != is_isolated(peer)
                || self
                    .process
                    .is_some_and(|process| !links.is_running(process))
                || links.rng.random_ratio(links.faults.loss_percent, 100);
            (
                is_lost,
                1 + links.rng.random_range(0..=links.faults.jitter_ms),
            )
        };
        match is_lost {
            true => pending().await,
            false => tokio::time::sleep(Duration::from_millis(delay_ms)).await,
        }
    }
}

impl Transport for Endpoint {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            let refusal = || RpcError::unavailable(format!("node {node} is not running"));
            self.upload_request(body.len()).await;
            self.transmit(Some(node)).await;
            let (run, router) = self
                .links
                .lock()
                .routers
                .get(&node)
                .cloned()
                .ok_or_else(refusal)?;
            let response = router
                .dispatch_request(self.process.map(|(node, _)| node), method, body)
                .await?;
            assert!(
                response.len() <= max_response_bytes,
                "the {method} response exceeds its limit"
            );
            if !self.links.lock().is_running((node, run)) {
                return Err(refusal());
            }
            self.transmit(Some(node)).await;
            Ok(response)
        })
    }
}

impl RecordSink for Endpoint {
    fn submit_record(&self, record: Record) -> BoxFuture<'_, Result<(), RpcError>> {
        Box::pin(async move {
            let delivery = tokio::time::timeout(Duration::from_secs(1), self.transmit(None)).await;
            delivery.map_err(|_| RpcError::unavailable("no validator answered"))?;
            let mut links = self.links.lock();
            if matches!(record, Record::Transaction(_)) {
                match links.state.simulate_record(&record) {
                    Err(Rejection::NoEffect) => return Ok(()),
                    result => result?,
                }
            }
            links.records.push(record);
            Ok(())
        })
    }
}
