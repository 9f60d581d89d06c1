//! The fence of a write that times out during an outage.

use std::{
    future::pending,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_client::{Session, TableWriter};
use tallyhouse_ledger::{TableName, is_write_fence, testing::derive_user_key};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{Pool, Rpc, RpcError, Transport, messages::chain::SubmitRecord};
use tallyhouse_schema::{RowBatch, Value};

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
    let network = &mut Fixture::start().await.network;
    for node in Vec::from_iter(network.nodes.keys().copied()) {
        let transport = Arc::new(StalledForwarders {
            pool: network.create_pool(None),
            forwarding_node: OnceLock::new(),
        });
        let (pool, directory) = (
            Pool::from_transport(transport.clone()),
            tempfile::tempdir().unwrap(),
        );
        let session = Session::new(
            network.genesis(),
            pool,
            derive_user_key(0),
            directory.path(),
        );
        let session = Arc::new(session.with_clock(network.clock.clone()));
        let name = TableName {
            namespace: get_identity(0),
            name: "calls".into(),
        };
        let open = TableWriter::open(&session, &name, Duration::from_secs(5));
        let writer = network.run_until(open).await.unwrap();

        network.lock_faults().is_chain_stopped = true;
        transport.forwarding_node.set(node).unwrap();
        let columns = vec![vec![Value::Null]; 4];
        let write = writer.write_rows(RowBatch { columns });
        let error = network.run_until(write).await.unwrap_err();
        assert_eq!(error.unconfirmed_rows.len(), 1, "{error}");
        assert!(network.take_pending_records().iter().any(is_write_fence));
        network.lock_faults().is_chain_stopped = false;
    }
}
