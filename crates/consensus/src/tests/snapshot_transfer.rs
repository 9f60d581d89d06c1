//! Catching up by a snapshot, on simulated time and links.

use std::sync::atomic::{AtomicUsize, Ordering};

use tallyhouse_runtime::MemoryPool;
use tallyhouse_schema::Value;
use tokio::time::{sleep, timeout};

use super::*;

const VALUES_PER_BLOCK: usize = 1_000;

/// Reaches one router under every node's id.
struct ThrottledTransport {
    router: Router,
    get_bytes_per_second: fn(NodeId) -> u32,
    received_bytes: AtomicUsize,
}

impl Transport for ThrottledTransport {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            let response = self
                .router
                .dispatch_request(Some(node), method, body)
                .await?;
            self.received_bytes
                .fetch_add(response.len(), Ordering::Relaxed);
            sleep(Duration::from_secs(response.len() as u64) / (self.get_bytes_per_second)(node))
                .await;
            Ok(response)
        })
    }
}

/// Commits a block with 250 kB of new dictionary values.
fn register_values(chain: &mut TestChain, table: TableId) {
    let height = chain.state.header().height;
    let values = (0..VALUES_PER_BLOCK).map(|index| Value::Text(format!("{height:125}{index:125}")));
    let operation = Operation::RegisterValues {
        table,
        column: 0,
        values: values.collect(),
    };
    chain
        .execute_operation(&derive_user_key(0), operation)
        .unwrap();
}

/// Lets an empty node catch up with a growing chain whose state has 3 MB. Returns the bytes that it
/// received, as a multiple of the snapshot's size.
async fn catch_up(memory_budget_bytes: u64, get_bytes_per_second: fn(NodeId) -> u32) -> f64 {
    let (mut chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
    let table = create_table(&mut chain, "events");
    (0..12).for_each(|_| register_values(&mut chain, table));
    chain.commit_records(&[]);
    let (source, mut follower) = (create_replica(&chain), create_replica(&chain));
    let (clock, head) = (
        Clock::from_tokio_time(chain.next_timestamp_ms),
        take_head(&mut chain),
    );
    Arc::get_mut(&mut follower).unwrap().clock = clock.clone();
    let snapshot_bytes = encode_snapshot(&head).len();
    source.publish_block(head);
    let router = Router::new(MemoryPool::new(memory_budget_bytes));
    register_sync_handlers(&router, &source, directory.path().into());
    let transport = Arc::new(ThrottledTransport {
        router,
        get_bytes_per_second,
        received_bytes: AtomicUsize::new(0),
    });
    let pool = Pool::from_transport(transport.clone());
    let fetcher = Fetcher::new(follower.clone(), pool, PEER, directory.path().into());
    let produce_blocks = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            chain.next_timestamp_ms = clock.now_ms();
            chain.commit_records(&[]);
            source.publish_block(take_head(&mut chain));
        }
    };
    let follow_source = async {
        while follower.get_header() != source.get_header() {
            fetcher.fetch_blocks(PEER, Duration::ZERO).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        result = timeout(Duration::from_secs(600), follow_source) => result.expect("the node catches up"),
        () = produce_blocks => {}
    }
    transport.received_bytes.load(Ordering::Relaxed) as f64 / snapshot_bytes as f64
}

#[tokio::test(start_paused = true)]
async fn snapshot_over_the_message_budget_is_transferred() {
    assert!(catch_up(8 << 20, |_| 100_000_000).await < 1.1);
}

#[tokio::test(start_paused = true)]
async fn transfer_that_outlasts_block_retention_is_not_repeated() {
    assert!(catch_up(1 << 30, |_| 16_000).await < 1.5);
}

#[tokio::test(start_paused = true)]
async fn slow_source_is_replaced() {
    assert!(catch_up(1 << 30, |node| if node == PEER { 4_000 } else { 1_000_000 }).await < 2.5);
}

#[test]
fn snapshot_replaces_every_part_of_an_older_state() {
    let mut chain = TestChain::new(4, 1);
    let tables = ["dropped", "extended", "unchanged"].map(|name| create_table(&mut chain, name));
    tables
        .iter()
        .for_each(|table| register_values(&mut chain, *table));
    let replica = create_replica(&chain);
    replica.publish_block(take_head(&mut chain));
    chain.next_timestamp_ms += 3_600_000;
    chain
        .execute_operation(
            &derive_user_key(0),
            Operation::DropTable { table: tables[0] },
        )
        .unwrap();
    register_values(&mut chain, tables[1]);
    create_table(&mut chain, "created");
    let head = take_head(&mut chain);
    let bytes = encode_snapshot(&head);
    assert!(bytes == codec::encode(&(&head.certified, &head.records, head.state.to_snapshot())));
    replica.import_snapshot(&bytes).unwrap();
    assert!(replica.get_tip().to_snapshot() == chain.state.to_snapshot());
    // This block deletes the expired outcomes, which a state finds by a derived index.
    chain.next_timestamp_ms += 3_600_000;
    extend_replica(&mut chain, &replica, 1);
}
