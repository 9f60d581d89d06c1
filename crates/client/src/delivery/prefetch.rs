//! Receives each release point of a table that a distant client queries, so that its next statement
//! needs no round trip for the header. See `journal/round-trips.md`.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyhouse_client_types::{TableSnapshot, read_table_access};
use tallyhouse_connection::{CALL_TIMEOUT, Connection, DictionaryChoice};
use tallyhouse_ledger_types::{Header, StateQuery, TableName};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    Pool,
    messages::state::{AwaitState, HeaderChoice, ReadState, StateEvidence},
};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::TABLE_IDLE_TIMEOUT;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Prefetcher(Mutex<Option<Subscription>>);

struct Subscription {
    node: NodeId,
    state: Arc<Mutex<SubscriptionState>>,
    task: AbortOnDropHandle<()>,
}

struct SubscriptionState {
    used_at: Instant,
    /// Unverified, since most are never used. It expires when the next one is overdue.
    latest: Option<(StateEvidence, Instant)>,
}

/// Ends after an error, or once the table is idle.
async fn poll_release_points(
    (pool, node): (Pool, NodeId),
    query: StateQuery,
    interval: Duration,
    mut min_height: u64,
    state: Arc<Mutex<SubscriptionState>>,
) {
    while state.lock().used_at.elapsed() < TABLE_IDLE_TIMEOUT {
        let request = AwaitState(ReadState {
            header: HeaderChoice::Latest {
                is_release_point: true,
                min_height,
                min_timestamp_ms: 0,
            },
            wait_ms: 3 * interval.as_millis() as u32,
            queries: vec![query.clone()],
        });
        // It bounds the rate of calls, whatever the node returns.
        let pause = sleep(MIN_POLL_INTERVAL);
        let Ok(evidence) = pool.call(node, &request, 3 * interval + CALL_TIMEOUT).await else {
            return;
        };
        min_height = evidence.certified.header.height.saturating_add(1);
        state.lock().latest = Some((evidence, Instant::now() + interval * 3 / 2));
        pause.await;
    }
}

impl Prefetcher {
    /// Records that a statement has read the table at the release point `header`.
    pub fn record_use(&self, connection: &Connection, name: &TableName, header: &Header) {
        let mut subscription = self.0.lock();
        if let Some(active) = subscription.as_ref().filter(|x| !x.task.is_finished()) {
            active.state.lock().used_at = Instant::now();
        } else if let Some(node) = connection.find_distant_node() {
            let state = Arc::new(Mutex::new(SubscriptionState {
                used_at: Instant::now(),
                latest: None,
            }));
            let interval =
                Duration::from_millis(connection.genesis().parameters().release_interval_ms);
            let (peer, query) = (
                (connection.pool().clone(), node),
                connection.build_table_query(name),
            );
            let polls = poll_release_points(peer, query, interval, header.height, state.clone());
            let task = AbortOnDropHandle::new(tokio::spawn(polls));
            *subscription = Some(Subscription { node, state, task });
        }
    }

    /// Returns the table at the latest release point, if that has arrived and `choice` allows it.
    pub async fn read_table(
        &self,
        connection: &Connection,
        name: &TableName,
        choice: HeaderChoice,
    ) -> Option<TableSnapshot> {
        let (node, latest) = self
            .0
            .lock()
            .as_ref()
            .map(|x| (x.node, x.state.lock().latest.clone()))?;
        let (evidence, _) = latest.filter(|(evidence, expiry)| {
            let header = &evidence.certified.header;
            Instant::now() < *expiry
                && choice.accepts_header(header)
                && !connection.tracker().is_behind(header)
        })?;
        let read = connection.verify_state(evidence, |state| {
            read_table_access(state, name, connection.identity())
        });
        let Ok(read) = read else {
            connection.failover().report_forgery(node);
            *self.0.lock() = None;
            return None;
        };
        connection
            .complete_table(name, read, DictionaryChoice::Cheap)
            .await
            .ok()
    }
}
