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
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Record, Rejection};
use tallyhouse_primitives::{NodeId, codec};
use tallyhouse_rpc::{
    BodyObserver, RecordSink, Router, Rpc, RpcError, Transport,
    messages::ingest::{Batch, ProposeChunk, SubmitBatches},
};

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
    /// The same for the link of a node, which the requests and the responses of its calls share.
    pub node_packet_time: Duration,
    /// The nodes to which `node_packet_time` does not apply.
    pub fast_nodes: BTreeSet<NodeId>,
    /// The nodes that answer every call except proposals, as if their disk hung.
    pub stalled_replicas: BTreeSet<NodeId>,
    /// The time for which each call between nodes waits in the queues of their links.
    pub node_queue_time: Duration,
}

type BatchFilter = Box<dyn Fn(&Batch) -> bool + Send>;

pub(super) struct Links {
    /// See [`super::TestNetwork::set_batch_filter`].
    pub batch_filters: BTreeMap<NodeId, BatchFilter>,
    pub faults: LinkFaults,
    pub rng: StdRng,
    /// The handlers of each running node, and a number that changes when it restarts.
    pub routers: BTreeMap<NodeId, (u64, Router)>,
    /// The records that have reached the validators.
    pub records: Vec<Record>,
    /// The link of each node, and that of the clients. It is locked while it carries a packet.
    pub caller_links: BTreeMap<Option<NodeId>, Arc<tokio::sync::Mutex<()>>>,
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

    /// Returns the request without the batches that `node` ignores, or `None` if no batch is left.
    fn filter_batches(&self, node: NodeId, method: &str, body: Bytes) -> Option<Bytes> {
        let (Some(filter), SubmitBatches::METHOD) = (self.batch_filters.get(&node), method) else {
            return Some(body);
        };
        let mut request: SubmitBatches = codec::decode(&body).expect("the request is valid");
        request.batches.retain(filter);
        (!request.batches.is_empty()).then(|| codec::encode(&request).into())
    }
}

impl Endpoint {
    /// Waits until `byte_count` bytes have crossed the caller's link, in turn with its other calls.
    async fn transfer_body(&self, byte_count: usize, mut observer: BodyObserver) {
        let caller = self.process.map(|(node, _)| node);
        let packet_time = match caller {
            Some(node) if self.links.lock().faults.fast_nodes.contains(&node) => Duration::ZERO,
            Some(_) => self.links.lock().faults.node_packet_time,
            None => self.links.lock().faults.client_packet_time,
        };
        if !packet_time.is_zero() {
            let link = self
                .links
                .lock()
                .caller_links
                .entry(caller)
                .or_default()
                .clone();
            for _ in 0..byte_count / PACKET_BYTES {
                let _link = link.lock().await;
                tokio::time::sleep(packet_time).await;
                observer.record_frame(PACKET_BYTES);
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
        self.send_observed_request(
            node,
            method,
            body,
            max_response_bytes,
            BodyObserver::default(),
        )
    }

    fn send_observed_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
        observer: BodyObserver,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            let refusal = || RpcError::unavailable(format!("node {node} is not running"));
            let caller = self.process.map(|(node, _)| node);
            let request_observer = (self.links.lock().routers.get(&node))
                .map(|(_, router)| router.observe_request(caller));
            self.transfer_body(body.len(), request_observer.unwrap_or_default())
                .await;
            let queue_time = self.links.lock().faults.node_queue_time;
            if caller.is_some() && !queue_time.is_zero() {
                tokio::time::sleep(queue_time).await;
            }
            self.transmit(Some(node)).await;
            let (run, router) = self
                .links
                .lock()
                .routers
                .get(&node)
                .cloned()
                .ok_or_else(refusal)?;
            let is_stalled = self.links.lock().faults.stalled_replicas.contains(&node);
            if is_stalled && method == ProposeChunk::METHOD {
                return pending().await;
            }
            let Some(body) = self.links.lock().filter_batches(node, method, body) else {
                return Ok(codec::encode(&Ok::<(), RpcError>(())).into());
            };
            let response = router.dispatch_request(caller, method, body).await?;
            assert!(
                response.len() <= max_response_bytes,
                "the {method} response exceeds its limit"
            );
            if !self.links.lock().is_running((node, run)) {
                return Err(refusal());
            }
            self.transmit(Some(node)).await;
            if caller.is_some() {
                self.transfer_body(response.len(), observer).await;
            }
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
