//! A transport for tests of timeouts.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{BodyObserver, RpcError, Transport};

/// Sends `response` at 2 Mbit/s, for `transfer_seconds`.
pub(crate) struct SlowLink {
    pub transfer_seconds: u64,
    pub response: Bytes,
}

impl Transport for SlowLink {
    fn send_request(
        &self,
        _: NodeId,
        _: &'static str,
        _: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(std::future::pending())
    }

    fn send_observed_request(
        &self,
        _: NodeId,
        _: &'static str,
        _: Bytes,
        _: usize,
        mut observer: BodyObserver,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            for _ in 0..self.transfer_seconds * 10 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                observer.record_frame(25_000);
            }
            Ok(self.response.clone())
        })
    }
}
