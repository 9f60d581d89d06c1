//! Sharing a table's stream lanes among its writers. See `journal/flow-control.md`.
//!
//! Every lane in use adds unindexed rows to each query, so a batch gets the first lane that has room for
//! it. The sequencer of the first lane decides that from the offered rows, before any of them is saved.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{LaneId, Privilege, Rejection, StateReader, TableId};
use tallyhouse_primitives::{Identity, NodeId};
use tallyhouse_rpc::{
    RpcError,
    messages::credit::{Credit, Demand, RequestCredit},
};
use tallyhouse_schema::Layout;
use tallyhouse_storage::get_max_batch_rows;
use tokio::time::Instant;

use super::estimate_digit_count;
use crate::node::Node;

/// The share of its capacity up to which a lane is filled.
const TARGET_UTILIZATION: f64 = 0.4;
/// That of the first lane while at most one other is in use. A higher one spares queries a second lane.
const FIRST_LANE_UTILIZATION: f64 = 0.8;
/// The work that a lane gets at once.
const MAX_BURST: Duration = Duration::from_millis(400);
/// The work that all streams together may have unsaved in a lane.
const WINDOW: Duration = Duration::from_secs(2);
/// The replicas sign one full chunk while the sequencer builds the next, and a third one is uploaded.
const MIN_WINDOW_CHUNKS: usize = 3;
/// For this long after a request, its stream and its lanes count as in use.
const DEMAND_LIFETIME: Duration = Duration::from_secs(2);
/// A lane is saturated if this many chunks in a row are at least half full. Its capacity is then that of
/// the fastest, so that one stall does not lower it. The time of a lone chunk would omit the pipelining.
const SAMPLE_COUNT: usize = 3;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(600);
/// A narrower row costs as much to check, store and send.
const MIN_ROW_DIGITS: usize = 16;
/// Bounds the memory and the time of a request. Further streams count only in their own requests.
const MAX_STREAMS: usize = 4_096;

/// The allocation of each table and first lane for which this node has had a request.
#[derive(Default)]
pub(crate) struct Allocations(Mutex<BTreeMap<(TableId, LaneId), Allocation>>);

struct Allocation {
    updated_at: Instant,
    /// Indexed by rank.
    lanes: Vec<LaneLoad>,
    streams: BTreeMap<(Identity, u64), Stream>,
    /// The rows and the seconds of the first lane's latest chunks.
    samples: VecDeque<(f64, f64)>,
    /// In rows per second, with the time at which the lane was saturated.
    capacity: Option<(f64, Instant)>,
    certified_at: Instant,
}

/// A leaky bucket.
#[derive(Clone, Copy, Default)]
struct LaneLoad {
    work: Duration,
    used_at: Option<Instant>,
}

struct Stream {
    updated_at: Instant,
    unsaved_row_count: u64,
    max_lane_count: u8,
}

/// What one lane of a table can do.
#[derive(Clone, Copy)]
struct LaneLimits {
    rows_per_second: f64,
    max_chunk_rows: usize,
}

pub(crate) async fn handle_credit_request(
    node: Arc<Node>,
    _: Option<NodeId>,
    RequestCredit(request): RequestCredit,
) -> Result<Credit, RpcError> {
    let (state, demand) = (&node.context.chain.get_fresh()?.state, &request.message);
    let (table, id) = (demand.table, demand.first_lane);
    let LaneId::Stream(index) = id else {
        return Err(RpcError::invalid(format!(
            "first_lane is {id}, expected a stream lane"
        )));
    };
    let sequencer = state.get_lane(table, id)?.get_sequencer();
    if [sequencer, demand.sequencer] != [node.context.node; 2] {
        return Err(RpcError::unavailable(format!(
            "the request for node {} reached node {}, and lane {id} has the sequencer {sequencer}",
            demand.sequencer, node.context.node
        )));
    }
    state.check_privilege(table, request.signer, Privilege::Insert)?;
    (request.verify_signature(state.genesis().network_id())).map_err(RpcError::invalid)?;
    // The sequencer commits to each row in its page and in its block.
    let digit_count = 2 * estimate_digit_count(state, table, 1).max(MIN_ROW_DIGITS);
    let limits = LaneLimits {
        rows_per_second: (node
            .executor
            .estimate_commit_time(digit_count)
            .as_secs_f64())
        .recip(),
        max_chunk_rows: get_max_chunk_rows(state, table)?,
    };
    let mut allocations = node.allocations.0.lock();
    if !allocations.contains_key(&(table, id)) {
        allocations.retain(|_, allocation| allocation.updated_at.elapsed() < SAMPLE_LIFETIME);
    }
    let lane_count = state.genesis().parameters().stream_lane_count - index;
    let allocation = allocations.entry((table, id));
    let allocation = allocation.or_insert_with(|| Allocation::new(lane_count.into()));
    Ok(allocation.grant_credit(request.signer, demand, limits))
}

fn get_max_chunk_rows(state: &State, table: TableId) -> Result<usize, Rejection> {
    let table = state
        .get_table(table)
        .ok_or(Rejection::UnknownTable(table))?;
    let layout = Layout::new(&table.definition.schema);
    Ok(get_max_batch_rows(state.genesis().geometry(), &layout))
}

impl Allocations {
    /// Measures the lane's capacity by a chunk of this sequencer that has just got its certificate.
    pub(super) fn record_chunk(
        &self,
        state: &State,
        (table, lane): (TableId, LaneId),
        row_count: u64,
        proposed_at: Instant,
    ) {
        if let Some(allocation) = self.0.lock().get_mut(&(table, lane))
            && let Ok(max_chunk_rows) = get_max_chunk_rows(state, table)
        {
            allocation.record_chunk(row_count, max_chunk_rows, proposed_at);
        }
    }
}

/// Returns the max-min fair share of `total` for a stream that wants as much as it can get.
fn compute_fair_share(mut total: u64, mut other_demands: Vec<u64>) -> u64 {
    other_demands.sort_unstable();
    let mut stream_count = other_demands.len() as u64 + 1;
    for demand in other_demands {
        if demand > total / stream_count {
            break;
        }
        (total, stream_count) = (total - demand, stream_count - 1);
    }
    total / stream_count
}

impl Allocation {
    fn new(lane_count: usize) -> Self {
        Self {
            updated_at: Instant::now(),
            lanes: vec![LaneLoad::default(); lane_count],
            streams: BTreeMap::new(),
            samples: VecDeque::new(),
            capacity: None,
            certified_at: Instant::now(),
        }
    }

    /// Returns the rows per second that the first lane has shown to be its limit, or infinity.
    fn get_measured_capacity(&self) -> f64 {
        let recent = (self.capacity).filter(|(_, time)| time.elapsed() < SAMPLE_LIFETIME);
        recent.map_or(f64::INFINITY, |(rate, _)| rate)
    }

    fn record_chunk(&mut self, row_count: u64, max_chunk_rows: usize, proposed_at: Instant) {
        let now = Instant::now();
        // A pipelined chunk first waits for its parent.
        let start = proposed_at.max(std::mem::replace(&mut self.certified_at, now));
        (self.samples).push_front((row_count as f64, (now - start).as_secs_f64()));
        self.samples.truncate(SAMPLE_COUNT);
        let samples = self.samples.iter().copied();
        let large = (samples.clone()).filter(|(rows, _)| 2 * *rows as usize >= max_chunk_rows);
        if large.clone().count() == SAMPLE_COUNT {
            let rates = large.map(|(rows, seconds)| rows / seconds);
            self.capacity = Some((rates.fold(1.0, f64::max), now));
        } else if let Some((capacity, _)) = &mut self.capacity {
            let (rows, seconds) = samples.fold((0.0, 0.0), |sum, x| (sum.0 + x.0, sum.1 + x.1));
            *capacity = capacity.max(rows / seconds);
        }
    }

    fn count_used_lanes(&self) -> usize {
        let is_used = |lane: &LaneLoad| lane.used_at.is_some_and(|x| x.elapsed() < DEMAND_LIFETIME);
        1 + self.lanes.iter().rposition(is_used).unwrap_or(0)
    }

    fn advance_time(&mut self) {
        let now = Instant::now();
        let step = now - std::mem::replace(&mut self.updated_at, now);
        let has_few_lanes = self.count_used_lanes() <= 2;
        let min_work = self.lanes.iter().map(|lane| lane.work).min();
        // Work beyond what all lanes can take would keep them in use long after an overload.
        let excess = min_work.unwrap_or_default().saturating_sub(MAX_BURST);
        for (rank, lane) in self.lanes.iter_mut().enumerate() {
            let utilization = match rank == 0 && has_few_lanes {
                true => FIRST_LANE_UTILIZATION,
                false => TARGET_UTILIZATION,
            };
            lane.work = (lane.work).saturating_sub(excess + step.mul_f64(utilization));
        }
        (self.streams).retain(|_, stream| now - stream.updated_at < DEMAND_LIFETIME);
    }

    /// Adds `work` to the first lane that has room for it, or else to the least loaded one.
    fn place_batch(&mut self, work: Duration) -> u8 {
        let max_work = MAX_BURST.saturating_sub(work);
        let (rank, lane) = (self.lanes.iter_mut().enumerate())
            .min_by_key(|(_, lane)| lane.work.max(max_work))
            .expect("a table has a stream lane");
        (lane.work, lane.used_at) = (lane.work + work, Some(self.updated_at));
        rank as u8
    }

    fn grant_credit(&mut self, writer: Identity, demand: &Demand, limits: LaneLimits) -> Credit {
        self.advance_time();
        let capacity = limits.rows_per_second.min(self.get_measured_capacity());
        let ranks = Vec::from_iter(demand.row_counts.iter().map(|row_count| {
            let row_count = limits.max_chunk_rows.min(*row_count as usize);
            self.place_batch(Duration::from_secs_f64(row_count as f64 / capacity))
        }));
        let key = (writer, demand.stream_id);
        self.streams.remove(&key);
        let used_count = self.count_used_lanes();
        let max_lane_counts = self.streams.values().map(|stream| stream.max_lane_count);
        let lane_count = max_lane_counts.fold(demand.max_lane_count, u8::saturating_add);
        let lane_window = (capacity * WINDOW.as_secs_f64())
            .max((MIN_WINDOW_CHUNKS * limits.max_chunk_rows) as f64);
        // A key gains nothing from further streams.
        let (mut key_demands, mut own_demands) = (BTreeMap::<_, u64>::new(), Vec::new());
        for ((other, _), stream) in &self.streams {
            if *other == writer {
                own_demands.push(stream.unsaved_row_count);
            } else {
                let sum = key_demands.entry(other).or_default();
                *sum = sum.saturating_add(stream.unsaved_row_count);
            }
        }
        let total = (lane_window * used_count as f64) as u64;
        let key_share = compute_fair_share(total, key_demands.into_values().collect());
        let credit = Credit {
            ranks,
            lane_count: lane_count.min(used_count as u8),
            window_row_count: compute_fair_share(key_share, own_demands),
        };
        if self.streams.len() < MAX_STREAMS {
            let stream = Stream {
                updated_at: self.updated_at,
                unsaved_row_count: demand.unsaved_row_count,
                max_lane_count: demand.max_lane_count,
            };
            self.streams.insert(key, stream);
        }
        credit
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;
    use tokio::time::sleep;

    use super::*;

    const LIMITS: LaneLimits = LaneLimits {
        rows_per_second: 80_000.0,
        max_chunk_rows: 65_536,
    };

    /// Forty writers with Zipf shares each write every 500 ms. Returns the rows of each lane.
    async fn run_stream(allocation: &mut Allocation, rate: u32, seconds: u32) -> Vec<u32> {
        let total_weight: f64 = (1..=40).map(|x| f64::from(x).recip()).sum();
        let mut lane_rows = vec![0; 16];
        for stream_id in (1..=40).cycle().take(80 * seconds as usize) {
            let row_count = (f64::from(rate) / 2.0 / total_weight / stream_id as f64) as u32;
            let starts = (0..row_count).step_by(16_384);
            let demand = Demand {
                table: TableId(0),
                first_lane: LaneId::Stream(0),
                sequencer: NodeId {
                    cluster: ClusterId(0),
                    index: 0,
                },
                stream_id,
                row_counts: starts.map(|start| 16_384.min(row_count - start)).collect(),
                unsaved_row_count: row_count.into(),
                max_lane_count: u8::MAX,
            };
            let credit = allocation.grant_credit(Identity([0; 32]), &demand, LIMITS);
            for (rank, row_count) in credit.ranks.into_iter().zip(demand.row_counts) {
                lane_rows[usize::from(rank)] += row_count;
            }
            sleep(Duration::from_micros(12_500)).await;
        }
        lane_rows.retain(|row_count| *row_count > 0);
        lane_rows
    }

    #[tokio::test(start_paused = true)]
    async fn no_lane_exceeds_its_capacity_in_a_first_second_and_slow_streams_use_one() {
        let allocation = &mut Allocation::new(16);
        for (rate, lane_count) in [(50_000, 1), (500_000, 16), (5_000, 1), (80_000, 2)] {
            let first_rows = run_stream(allocation, rate, 1).await;
            assert!(first_rows.iter().all(|x| *x <= 80_000), "{first_rows:?}");
            run_stream(allocation, rate, 10).await;
            assert_eq!(run_stream(allocation, rate, 10).await.len(), lane_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_several_slow_and_large_chunks_add_lanes() {
        let allocation = &mut Allocation::new(16);
        let chunks = [
            (1_000, 3, 1),
            (60_000, 2, 1),
            (60_000, 1, 5),
            (10_000, 0, 1),
        ];
        for (row_count, slow_count, lane_count) in chunks {
            for _ in 0..if slow_count > 0 {
                slow_count
            } else {
                SAMPLE_COUNT
            } {
                let start = Instant::now();
                sleep(Duration::from_millis(if slow_count > 0 {
                    3_000
                } else {
                    50
                }))
                .await;
                allocation.record_chunk(row_count, LIMITS.max_chunk_rows, start);
            }
            run_stream(allocation, 40_000, 10).await;
            assert_eq!(run_stream(allocation, 40_000, 5).await.len(), lane_count);
        }
    }

    #[test]
    fn light_streams_keep_their_rows_and_the_others_share_the_rest() {
        assert_eq!(compute_fair_share(100, vec![]), 100);
        assert_eq!(compute_fair_share(100, vec![10, 20]), 70);
        assert_eq!(compute_fair_share(100, vec![u64::MAX, 10, 500]), 30);
    }
}
