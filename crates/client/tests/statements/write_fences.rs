//! The fence of a write that times out during an outage.

use std::{
    future::pending,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_client::TableWriter;
use tallyhouse_ledger::is_write_fence;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{Pool, Rpc, RpcError, Transport, messages::chain::SubmitRecord};

use crate::fixture::*;

/// Once `forwarding_node` is set, all other nodes wait forever for their validators.
struct StalledForwarders {
    pool: Pool,
    forwarding_node: OnceLock<NodeId>,
}

impl Transport for StalledForwarders {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        match method == SubmitRecord::METHOD
            && self.forwarding_node.get().is_some_and(|x| *x != node)
        {
            true => Box::pin(pending()),
            false => (self.pool.transport()).send_request(node, method, body, max_response_bytes),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_timed_out_write_gets_its_fence_to_the_only_running_validator() {
    let mut fixture = Fixture::start().await;
    for node in Vec::from_iter(fixture.network.nodes.keys().copied()) {
        let transport = Arc::new(StalledForwarders {
            pool: fixture.network.create_pool(None),
            forwarding_node: OnceLock::new(),
        });
        let (session, name) = (fixture.open_session(transport.clone()), get_table_name());
        let network = &mut fixture.network;
        let open = TableWriter::open(&session, &name, Duration::from_secs(5));
        let writer = network.run_until(open).await.unwrap();

        network.lock_faults().is_chain_stopped = true;
        transport.forwarding_node.set(node).unwrap();
        let write = writer.write_rows(build_null_row());
        let error = network.run_until(write).await.unwrap_err();
        assert_eq!(error.unconfirmed_rows.len(), 1, "{error}");
        assert!(network.take_pending_records().iter().any(is_write_fence));
        network.lock_faults().is_chain_stopped = false;
    }
}
