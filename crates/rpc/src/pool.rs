//! The calling side.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_ledger_types::{Genesis, Membership};
use tallyhouse_primitives::{ClusterId, NodeId, SigningKey, codec};
use tokio::time::Instant;

use crate::{
    BodyObserver, MisbehaviorSwitch, Rpc, RpcError,
    progress::{ATTEMPT_METER, PeerMeters, TransferMeter, compute_max_transfer_time},
    round_trips::RoundTrips,
    router::report_oversized_request,
    run_with_transfer_timeout,
    transport::TlsTransport,
};

/// The room for the encoding of an [`RpcError`] in a response of any type.
const MAX_ERROR_BYTES: usize = 64 << 10;

/// Delivers encoded requests. Simulations implement it over [`Router::dispatch_request`].
///
/// [`Router::dispatch_request`]: crate::Router::dispatch_request
pub trait Transport: Send + Sync + 'static {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>>;

    /// As [`Self::send_request`]. A transport that receives a response in frames reports each one.
    fn send_observed_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
        _observer: BodyObserver,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        self.send_request(node, method, body, max_response_bytes)
    }

    /// See [`Pool::update_membership`]. A transport that needs no keys or addresses ignores it.
    fn update_membership(&self, _membership: &Arc<Membership>) {}

    /// Returns a transport that sends every request to `address`, whatever its key, if this one uses addresses.
    fn connect_unpinned(&self, _address: &str) -> Option<Arc<dyn Transport>> {
        None
    }
}

/// Connections to the nodes of a network: one per node, opened on first use and reopened after a
/// failure. Clones share them. A connection belongs to the Tokio runtime that first used it.
#[derive(Clone)]
pub struct Pool {
    transport: Arc<dyn Transport>,
    faults: MisbehaviorSwitch,
    round_trips: Arc<RoundTrips>,
    responses: Arc<PeerMeters>,
}

impl Pool {
    /// `node_key` is the key of the calling node, or `None` for a user.
    pub fn new(genesis: Arc<Genesis>, node_key: Option<&SigningKey>) -> Self {
        Self::from_transport(Arc::new(TlsTransport::new(
            genesis.initial_membership().clone(),
            node_key,
        )))
    }

    pub fn from_transport(transport: Arc<dyn Transport>) -> Self {
        Self {
            transport,
            faults: MisbehaviorSwitch::default(),
            round_trips: Arc::default(),
            responses: Arc::default(),
        }
    }

    /// Adopts the keys and addresses of a verified `membership`, if it is newer than the pool's.
    pub fn update_membership(&self, membership: &Arc<Membership>) {
        self.transport.update_membership(membership);
    }

    /// Returns a pool for the unauthenticated server at `address`, and a placeholder for its id.
    pub(crate) fn connect_unpinned(&self, address: &str) -> Option<(Self, NodeId)> {
        let node = NodeId {
            cluster: ClusterId(u16::MAX),
            index: 0,
        };
        Some((
            Self::from_transport(self.transport.connect_unpinned(address)?),
            node,
        ))
    }

    pub fn transport(&self) -> &Arc<dyn Transport> {
        &self.transport
    }

    /// Makes calls time out if they cross the simulated partition of `faults`.
    pub fn with_faults(self, faults: MisbehaviorSwitch) -> Self {
        Self { faults, ..self }
    }

    /// Returns the round trip to `node`, if it has answered an [immediate](Rpc::IS_IMMEDIATE) call.
    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.round_trips.get_contact(node)?.round_trip
    }

    /// Returns the total time during which responses of `node` have been arriving.
    pub fn get_download_time(&self, node: NodeId) -> Duration {
        self.responses.get_meter(node).get_totals().duration
    }

    pub fn has_responded_since(&self, node: NodeId, time: Instant) -> bool {
        (self.round_trips.get_contact(node)).is_some_and(|contact| contact.responded_at > time)
            || self.responses.get_meter(node).get_totals().updated_at > Some(time)
    }

    /// Sends `request` to `node` once. Dropping the future cancels the remote handler.
    pub async fn call<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let (method, limit) = (R::METHOD, R::MAX_REQUEST_BYTES);
        let body = codec::encode(request);
        if body.len() > limit {
            return Err(report_oversized_request(method, body.len(), limit));
        }
        let max_response_bytes = R::MAX_RESPONSE_BYTES.saturating_add(MAX_ERROR_BYTES);
        let (transport, start) = (&self.transport, Instant::now());
        let meter = TransferMeter::default();
        let meters = [meter.clone(), self.responses.get_meter(node)];
        let attempt_meter = ATTEMPT_METER.try_with(TransferMeter::clone);
        let observer = BodyObserver::new(meters.into_iter().chain(attempt_meter));
        let exchange = match self.faults.is_unreachable(node.cluster) {
            true => Box::pin(std::future::pending()),
            false => transport.send_observed_request(
                node,
                method,
                body.into(),
                max_response_bytes,
                observer,
            ),
        };
        let max_extension = compute_max_transfer_time(request.get_download_bytes());
        let get_extension = || meter.get_totals().duration.min(max_extension);
        let response = run_with_transfer_timeout(timeout, get_extension, exchange)
            .await
            .ok_or_else(|| {
                RpcError::unavailable(format!(
                    "node {node} did not answer {method} within {timeout:?}"
                ))
            })??;
        (self.round_trips).record_response(node, R::IS_IMMEDIATE.then(|| start.elapsed()));
        codec::decode::<Result<R::Response, RpcError>>(&response).map_err(|error| {
            RpcError::internal(format!("node {node} sent a malformed response: {error}"))
        })?
    }
}
