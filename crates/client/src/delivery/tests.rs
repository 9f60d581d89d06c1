//! Header sharing and holds, in simulated time.

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_ledger::testing::{TestChain, derive_user_key};
use tallyhouse_ledger_types::{BatchInfo, LaneId, SessionId, TableId};
use tallyhouse_primitives::{NodeId, codec};
use tallyhouse_rpc::{
    Clock, Pool, RpcError, Transport,
    messages::state::{ReadState, StateEvidence},
};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};
use tempfile::TempDir;
use tokio::time::sleep;

use super::*;

/// Bounds the delay after which the end of a hold is noticed.
const POLL_MARGIN_MS: u128 = 50;

/// Answers every read from its latest block.
struct Network(Mutex<TestChain>);

impl Transport for Network {
    fn send_request(
        &self,
        _: NodeId,
        _: &'static str,
        body: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        let (chain, request) = (self.0.lock(), codec::decode::<ReadState>(&body).unwrap());
        let reply = codec::encode(&Ok::<_, RpcError>(StateEvidence {
            certified: chain.certify_head(),
            proof: chain.state.prove(&request.queries).unwrap(),
        }));
        Box::pin(async { Ok(reply.into()) })
    }
}

struct Fixture {
    network: Arc<Network>,
    session: Arc<Connection>,
    gate: Arc<DeliveryGate>,
    _directory: TempDir,
}

struct Statement {
    delivery: Delivery,
    table: TableSnapshot,
}

impl Fixture {
    fn new() -> Self {
        let (mut chain, owner) = (TestChain::new(4, 1), derive_user_key(0));
        let schema = TableSchema::new(vec![Column::new("x", DataType::Integer, Role::Plain)]);
        chain.create_table(&owner, "t", schema.unwrap());
        let (genesis, directory) = (chain.genesis.clone(), TempDir::new().unwrap());
        let clock = Clock::from_tokio_time(chain.next_timestamp_ms);
        let network = Arc::new(Network(Mutex::new(chain)));
        let pool = Pool::from_transport(network.clone());
        let session = Connection::new(genesis, pool, owner, directory.path());
        Self {
            network,
            session: Arc::new(session.with_clock(clock)),
            gate: Arc::default(),
            _directory: directory,
        }
    }

    /// Gives the table a new version after `delay_ms`.
    async fn append_row(&self, delay_ms: u64) {
        sleep(Duration::from_millis(delay_ms)).await;
        let chain = &mut *self.network.0.lock();
        let mut lane = chain.state.get_lane(TableId(0), LaneId::Late).unwrap();
        let batch = BatchInfo {
            feed: None,
            upsert: None,
            writer: self.session.identity(),
            session: SessionId {
                expires_at_ms: SessionId::NEVER_EXPIRES,
                nonce: [0; 16],
            },
            sequence: lane.row_count,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: Default::default(),
            row_count: 1,
        };
        let chunk = chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::EMPTY);
        chain.next_timestamp_ms = self.session.clock().now_ms();
        chain.commit_record(chain.certify_chunk(chunk)).unwrap();
    }

    fn get_height(&self) -> u64 {
        self.network.0.lock().state.header().height
    }

    async fn start_statement(&self, min_height: u64, is_retry: bool) -> Statement {
        let delivery = Delivery::new(&self.session, &self.gate);
        if is_retry {
            delivery.begin_retry();
        }
        let name = TableName {
            namespace: self.session.identity(),
            name: "t".into(),
        };
        let choice = self.session.choose_recent_header(false, min_height);
        let table = delivery.read_table(&name, choice).await.unwrap();
        assert_eq!(delivery.hold_table(&table).await.unwrap(), None);
        Statement { delivery, table }
    }

    async fn read_row_count(&self, min_height: u64) -> u64 {
        self.start_statement(min_height, false)
            .await
            .table
            .table
            .head
            .row_count
    }
}

impl Statement {
    /// Delivers the answer after `duration_ms`. Returns its latency in ms, unless it is overtaken.
    async fn finish_after(self, duration_ms: u64) -> Option<u128> {
        sleep(Duration::from_millis(duration_ms)).await;
        let (height, heads) = (
            self.table.header().height,
            vec![self.table.table.head.clone()],
        );
        let deadline = Instant::now() + Duration::from_secs(60);
        let advance = self.delivery.advance_marks(height, heads, deadline).await;
        matches!(advance.unwrap().0, Advance::Current { .. })
            .then(|| self.delivery.start.elapsed().as_millis())
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_shares_the_recent_header_of_one_in_progress() {
    let fixture = Fixture::new();
    let _first = fixture.start_statement(0, false).await;
    fixture.append_row(2_000).await;
    assert_eq!(fixture.read_row_count(0).await, 0);
    fixture.append_row(500).await;
    assert_eq!(fixture.read_row_count(0).await, 2, "the header is too old");

    let _second = fixture.start_statement(0, false).await;
    fixture.append_row(100).await;
    assert_eq!(fixture.read_row_count(0).await, 2);
    assert_eq!(
        fixture.read_row_count(fixture.get_height()).await,
        3,
        "after an own write"
    );
}

#[tokio::test(start_paused = true)]
async fn the_header_of_a_repeated_statement_is_shared_for_longer() {
    let fixture = Fixture::new();
    let repeated = fixture.start_statement(0, true).await;
    fixture.append_row(4_000).await;
    assert_eq!(fixture.read_row_count(0).await, 0);
    drop(repeated);
    assert_eq!(fixture.read_row_count(0).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_newer_answer_waits_briefly_for_a_first_attempt_and_fully_for_a_repeat() {
    // `(is_retry, duration_ms)` of the older statement, and the latency of the newer one.
    for (is_retry, duration_ms, expected_ms) in
        [(false, 300, 300), (false, 1_500, 600), (true, 1_500, 1_500)]
    {
        let fixture = Fixture::new();
        let older = fixture.start_statement(0, is_retry).await;
        fixture.append_row(1).await;
        let newer = fixture.start_statement(fixture.get_height(), false).await;
        let (older_ms, newer_ms) =
            tokio::join!(older.finish_after(duration_ms), newer.finish_after(0));
        assert_eq!(
            older_ms.is_some(),
            expected_ms == duration_ms,
            "{duration_ms} ms"
        );
        let (actual_ms, expected_ms) = (newer_ms.unwrap(), u128::from(expected_ms));
        assert!(
            (expected_ms..expected_ms + POLL_MARGIN_MS).contains(&actual_ms),
            "{actual_ms} ms"
        );
    }
}
