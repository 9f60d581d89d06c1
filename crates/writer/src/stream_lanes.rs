//! A writer's share of a table's stream lanes. See `journal/flow-control.md`.
//!
//! The sequencer of the first lane grants each batch a lane, and the writer a window. A signed batch
//! cannot change its lane, since any node that has it can get it saved. Batches beyond the window
//! therefore wait here, unsigned. That sequencer may be faulty, so no write depends on its reply.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::{Lane, LaneId, StateQuery, StateReader, TableId};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::messages::credit::{Credit, Demand, RequestCredit};
use tokio::{
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use crate::encoder::TableEncoder;

/// A write of at most this share of a full batch waits for no credit, and is reported later.
const SMALL_WRITE_DIVISOR: usize = 64;
/// The longest wait for a credit. It covers a new connection over a round trip of 60 ms.
const MAX_CREDIT_WAIT: Duration = Duration::from_millis(300);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// A credit's lanes and window apply for this long, which outlasts the replacement of its sequencer.
const CREDIT_LIFETIME: Duration = Duration::from_secs(10);
/// The window applies once a sent batch is this much older than two of the fastest saves. A blocked
/// writer also renews its credit at this interval.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);
/// A lane is avoided if one of its batches has waited for more blocks with other batches of the writer.
/// An honest sequencer has at most this many unsaved chunks, and a stopped chain adds no block.
const MAX_PASSING_BLOCKS: u64 = 16;
const AVOIDANCE_TIME: Duration = Duration::from_secs(60);
/// Receipts that arrive within this time count as one block.
const MIN_BLOCK_GAP: Duration = Duration::from_millis(100);

pub(crate) struct StreamLanes {
    client: Arc<Connection>,
    table: TableId,
    /// Indexed by rank.
    lanes: Vec<LaneId>,
    max_small_rows: u32,
    state: Mutex<StreamState>,
    /// Notified when a batch ends or a credit arrives.
    change: Notify,
    /// Admits batches to the window in FIFO order.
    window_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct StreamState {
    stream_id: u64,
    max_lane_count: u8,
    sequencer: Option<NodeId>,
    /// Whether the latest request has failed or was late.
    is_failing: bool,
    grant: Option<Grant>,
    /// The rows of small writes since the latest request.
    unreported_row_count: u32,
    unsaved_row_count: u64,
    /// The time at which each unsaved batch got its lane, by the number of batches before it.
    sent_times: BTreeMap<u64, Instant>,
    sent_count: u64,
    /// Indexed by rank.
    usage: Vec<LaneUsage>,
    min_latency: Option<Duration>,
    /// The number of blocks that have saved batches, and the arrival of the latest one.
    block_count: u64,
    block_time: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Grant {
    received_at: Instant,
    /// That of the last batch, which small writes follow.
    rank: usize,
    window_row_count: u64,
    /// The highest recent one, and its arrival. A new sequencer starts from a single lane.
    lane_count: (usize, Instant),
}

#[derive(Clone, Copy, Default)]
struct LaneUsage {
    unsaved_row_count: u64,
    avoided_until: Option<Instant>,
}

/// One batch, from its write until it is saved or has failed.
pub(crate) struct BatchTicket {
    lanes: Arc<StreamLanes>,
    row_count: u64,
    initial_block_count: u64,
    /// `None` if the writer chooses.
    rank: Option<usize>,
    /// The key in [`StreamState::sent_times`].
    sent_index: Option<u64>,
}

/// Returns the first lane, then one of each other candidate set, and then the remaining ones. The
/// first set comes last among those, since its nodes also have the late lane and the queries.
fn list_lanes(first_index: u8, lane_count: u8) -> Vec<LaneId> {
    let mut indexes = Vec::from_iter(first_index..lane_count);
    indexes[1..].sort_by_key(|x| (x % LaneId::STREAM_SET_SIZE, *x < LaneId::STREAM_SET_SIZE));
    indexes.into_iter().map(LaneId::Stream).collect()
}

impl StreamState {
    fn get_grant(&self) -> Option<Grant> {
        (self.grant).filter(|grant| grant.received_at.elapsed() < CREDIT_LIFETIME)
    }

    fn record_credit(&mut self, credit: &Credit) {
        let (now, earlier) = (Instant::now(), self.get_grant());
        let lane_count = usize::from(credit.lane_count).clamp(1, self.usage.len());
        let last_rank = credit.ranks.last().map(|rank| usize::from(*rank));
        self.grant = Some(Grant {
            received_at: now,
            rank: last_rank.or(earlier.map(|x| x.rank)).unwrap_or(0),
            window_row_count: credit.window_row_count,
            lane_count: (earlier.map(|grant| grant.lane_count))
                .filter(|(count, time)| *count > lane_count && now - *time < CREDIT_LIFETIME)
                .unwrap_or((lane_count, now)),
        });
    }

    /// A faulty sequencer cannot hold back a writer whose batches are saved in time.
    fn is_window_full(&self, row_count: u64) -> bool {
        let sent_row_count: u64 = self.usage.iter().map(|x| x.unsaved_row_count).sum();
        let max_age = MAX_QUEUE_TIME + 2 * self.min_latency.unwrap_or_default();
        (self.sent_times.values().next()).is_some_and(|time| time.elapsed() > max_age)
            && (self.get_grant()).is_some_and(|x| sent_row_count + row_count > x.window_row_count)
    }

    /// Returns `granted`, or else the lane in use that has the fewest of this writer's rows.
    fn choose_rank(&self, granted: Option<usize>) -> usize {
        let is_avoided = |rank: &usize| self.usage[*rank].avoided_until > Some(Instant::now());
        if let Some(rank) = granted.filter(|rank| *rank < self.usage.len() && !is_avoided(rank)) {
            return rank;
        }
        let mut ranks = Vec::from_iter(0..self.usage.len());
        ranks.sort_by_key(is_avoided);
        ranks.truncate(self.get_grant().map_or(1, |grant| grant.lane_count.0));
        let offset = self.stream_id.wrapping_add(self.sent_count) % ranks.len() as u64;
        ranks.rotate_left(offset as usize);
        (ranks.into_iter())
            .min_by_key(|rank| self.usage[*rank].unsaved_row_count)
            .expect("a table has a stream lane")
    }
}

impl StreamLanes {
    /// Uses the stream lanes from `first_index` on, or the last one if the table has too few.
    pub fn new(encoder: &TableEncoder, first_index: u8) -> Arc<Self> {
        let lane_count = encoder.client.genesis().parameters().stream_lane_count;
        let lanes = list_lanes(first_index.min(lane_count - 1), lane_count);
        Arc::new(Self {
            client: encoder.client.clone(),
            table: encoder.table.id,
            max_small_rows: (encoder.max_batch_rows / SMALL_WRITE_DIVISOR) as u32,
            state: Mutex::new(StreamState {
                stream_id: rand::random(),
                max_lane_count: u8::MAX,
                usage: vec![LaneUsage::default(); lanes.len()],
                ..StreamState::default()
            }),
            lanes,
            change: Notify::new(),
            window_lock: Default::default(),
        })
    }

    pub fn set_stream_id(&self, stream_id: u64) {
        self.state.lock().stream_id = stream_id;
    }

    pub fn set_max_lane_count(&self, max_lane_count: u8) {
        self.state.lock().max_lane_count = max_lane_count;
    }

    /// Returns the lane of a source that can use only one, or `None` without a recent credit. Sources
    /// with consecutive values of `index` get different lanes. The lanes are a power of two, so
    /// that few sources move when the rate changes.
    pub fn find_fixed_lane(&self, index: usize) -> Option<LaneId> {
        let (lane_count, _) = self.state.lock().get_grant()?.lane_count;
        Some(self.lanes[index % lane_count.next_power_of_two().min(self.lanes.len())])
    }

    /// Returns a ticket for each batch of one write. The request starts before the future is polled.
    pub fn request_tickets(
        self: &Arc<Self>,
        mut row_counts: Vec<u32>,
    ) -> impl Future<Output = Vec<BatchTicket>> + use<> {
        let mut state = self.state.lock();
        let row_count = row_counts.iter().copied().fold(0, u32::saturating_add);
        let is_small = row_count <= self.max_small_rows;
        let mut tickets = Vec::from_iter(row_counts.iter().map(|row_count| BatchTicket {
            lanes: self.clone(),
            row_count: (*row_count).into(),
            initial_block_count: state.block_count,
            rank: is_small.then(|| state.get_grant().map_or(0, |grant| grant.rank)),
            sent_index: None,
        }));
        state.unsaved_row_count += tickets.iter().map(|x| x.row_count).sum::<u64>();
        let unreported_count = std::mem::take(&mut state.unreported_row_count);
        let mut request = None;
        match row_counts.first_mut() {
            Some(first) if unreported_count.saturating_add(row_count) > self.max_small_rows => {
                *first += unreported_count;
                request = Some(tokio::spawn(self.clone().request_credit(row_counts)));
            }
            _ => state.unreported_row_count = unreported_count + row_count,
        }
        let request = request.filter(|_| !is_small && !state.is_failing);
        let (lanes, deadline) = (self.clone(), Instant::now() + MAX_CREDIT_WAIT);
        async move {
            if let Some(request) = request {
                match timeout_at(deadline, request).await {
                    Ok(Ok(ranks)) => (tickets.iter_mut().zip(ranks))
                        .for_each(|(ticket, rank)| ticket.rank = Some(rank.into())),
                    _ => lanes.state.lock().is_failing = true,
                }
            }
            tickets
        }
    }

    /// Returns the ranks of the granted lanes, or none after a failure.
    async fn request_credit(self: Arc<Self>, row_counts: Vec<u32>) -> Vec<u8> {
        let start = Instant::now();
        let result = self.call_sequencer(row_counts).await;
        let mut state = self.state.lock();
        state.is_failing = result.is_err() || start.elapsed() > MAX_CREDIT_WAIT;
        let Ok(credit) = result else {
            return Vec::new();
        };
        state.record_credit(&credit);
        self.change.notify_waiters();
        credit.ranks
    }

    async fn call_sequencer(&self, row_counts: Vec<u32>) -> Result<Credit, ClientError> {
        let known_sequencer = {
            let state = self.state.lock();
            state.sequencer.filter(|_| !state.is_failing)
        };
        let sequencer = match known_sequencer {
            Some(sequencer) => sequencer,
            None => self.read_sequencer().await?,
        };
        let demand = {
            let mut state = self.state.lock();
            state.sequencer = Some(sequencer);
            Demand {
                table: self.table,
                first_lane: self.lanes[0],
                sequencer,
                stream_id: state.stream_id,
                row_counts,
                unsaved_row_count: state.unsaved_row_count,
                max_lane_count: state.max_lane_count,
            }
        };
        let (pool, request) = (self.client.pool(), RequestCredit(self.client.sign(demand)));
        Ok(pool.call(sequencer, &request, REQUEST_TIMEOUT).await?)
    }

    async fn read_sequencer(&self) -> Result<NodeId, ClientError> {
        let (client, table, lane) = (&self.client, self.table, self.lanes[0]);
        let header = client.choose_recent_header(false, 0);
        let read = client.read_state(header, vec![StateQuery::Lane { table, lane }], |state| {
            let stored_lane = state.find_lane(table, lane);
            stored_lane.unwrap_or_else(|| Lane::new(client.genesis(), table, lane))
        });
        let read = read.await?;
        (client.resolve_nodes(&read.value.candidates, read.header().height)).await?;
        Ok(read.value.get_sequencer())
    }
}

impl BatchTicket {
    /// Waits until the writer's window has room for the batch, and returns its lane.
    pub async fn wait_for_lane(&mut self) -> LaneId {
        let (lanes, start) = (&self.lanes, Instant::now());
        let _guard = lanes.window_lock.lock().await;
        loop {
            let change = lanes.change.notified();
            if !lanes.state.lock().is_window_full(self.row_count) {
                break;
            }
            if timeout(MAX_QUEUE_TIME, change).await.is_err() {
                tokio::spawn(lanes.clone().request_credit(Vec::new()));
            }
        }
        let state = &mut *lanes.state.lock();
        // More lanes may be in use after a wait.
        let rank = state.choose_rank(self.rank.filter(|_| start.elapsed() < MAX_CREDIT_WAIT));
        state.usage[rank].unsaved_row_count += self.row_count;
        state.sent_times.insert(state.sent_count, Instant::now());
        (self.rank, self.sent_index) = (Some(rank), Some(state.sent_count));
        state.sent_count += 1;
        lanes.lanes[rank]
    }
}

impl Drop for BatchTicket {
    fn drop(&mut self) {
        let (state, now) = (&mut *self.lanes.state.lock(), Instant::now());
        state.unsaved_row_count -= self.row_count;
        let sent_at = (self.sent_index).and_then(|index| state.sent_times.remove(&index));
        let Some((rank, sent_at)) = self.rank.zip(sent_at) else {
            return;
        };
        state.min_latency = state.min_latency.into_iter().chain([now - sent_at]).min();
        if state.block_time.is_none_or(|x| now - x >= MIN_BLOCK_GAP) {
            (state.block_count, state.block_time) = (state.block_count + 1, Some(now));
        }
        let usage = &mut state.usage[rank];
        usage.unsaved_row_count -= self.row_count;
        if state.block_count > self.initial_block_count + MAX_PASSING_BLOCKS {
            usage.avoided_until = Some(now + AVOIDANCE_TIME);
        }
        self.lanes.change.notify_waiters();
    }
}
