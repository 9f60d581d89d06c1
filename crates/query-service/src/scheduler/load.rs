//! A node's report of its machine's load, and the delay that follows from it for a new query.
//!
//! Reports are unverified. A node that overstates its load gets no jobs. One that understates it is
//! late, and is hedged like any other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{NodeId, codec::Extension};

use super::{Ticket, fairness::Demotions};

pub const RANK_COUNT: usize = 48;
/// The time constant of the averages of usage and speed. It is longer than a burst.
pub const WINDOW_SECONDS: f64 = 10.0;
/// Bounds the reported speed.
const CORE_RANGE: (f64, f64) = (0.05, 256.0);
const MAX_STEAL_PERCENT: u8 = 90;
const MAX_BACKGROUND_SLOWDOWN: f64 = 10.0;
/// What one job gains from the threads of an idle node.
pub(super) const MIN_SPEEDUP: f64 = 2.0;
/// A machine has more than a burst to absorb if its cores have been this busy over several seconds,
/// the work that precedes a query included.
const SATURATED_SHARE: f64 = 0.9;
/// How long a query may be expected to wait for other queries: this many seconds, plus this many times
/// its own duration up to [`MAX_SCAN_DELAY_SECONDS`].
const MAX_BURST_DELAY: (f64, f64) = (6.0, 5.0);
/// The same at a saturated node, where a longer queue adds no throughput.
const MAX_SATURATED_DELAY: (f64, f64) = (1.0, 2.0);
const MAX_SCAN_DELAY_SECONDS: f64 = 20.0;
const SIMILAR_RANK_COUNT: usize = 2;
const MAX_HEDGE_DELAY_SECONDS: f64 = 1.0;
/// A continuation is refused only if the tasks that are already queued delay it for this long.
const MAX_CONTINUATION_DELAY_SECONDS: f64 = 10.0;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadReport {
    #[serde(with = "Extension::<4>")]
    pub(super) hints: PlacementHints,
    /// The CPU time that the node's threads get, in thousandths of a core.
    pub(super) millicores: u32,
    /// By the integer part of the rank.
    pub(super) ranks: Vec<RankLoad>,
    pub(super) demotions: Demotions,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementHints {
    /// The lowest index among the node's siblings, if it is below the node's own.
    pub first_sibling_index: Option<u16>,
    /// The cores that ingest, views and the other services use on the machine.
    pub background_millicores: u32,
    /// The [memory time](super::placement::compute_memory_seconds) of the tasks of this node alone.
    pub memory_ms: u32,
    /// The node's [time factor](super::speed), or 0 if it is unknown.
    pub time_factor_percent: u16,
    /// The share of the machine's runnable time in which its hypervisor has withheld the core.
    pub steal_percent: u8,
    /// The median round trip to the other nodes of its cluster, or 0 if it joins no team.
    pub cluster_round_trip_us: u32,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankLoad {
    /// The remaining CPU time of queued and running tasks.
    pub backlog_ms: u32,
    /// The recent share of the node's threads.
    pub share_permille: u16,
}

/// What one node offers to one query.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    /// Equal for siblings.
    pub machine: NodeId,
    pub cores: f64,
    /// The machine's CPU time for one second of the coordinator's. The fields below are in its own seconds.
    pub time_ratio: f64,
    /// The cores that new queries of lower ranks are expected to leave.
    pub free_cores: f64,
    /// The CPU time that precedes the query, and the CPU time that it would preempt.
    pub ahead_seconds: f64,
    pub behind_seconds: f64,
    /// How many times longer work takes because other services use the cores at this moment.
    pub slowdown: f64,
    pub memory_seconds: f64,
    pub is_saturated: bool,
    pub round_trip_seconds: f64,
    /// See [`PlacementHints::cluster_round_trip_us`].
    pub cluster_round_trip_seconds: f64,
}

pub fn get_rank_index(rank: f64) -> usize {
    (rank as usize).min(RANK_COUNT - 1)
}

/// Returns the most delay with which a query of `idle_seconds` is admitted.
pub fn compute_max_delay(idle_seconds: f64, is_saturated: bool) -> f64 {
    let (base_seconds, factor) = match is_saturated {
        true => MAX_SATURATED_DELAY,
        false => MAX_BURST_DELAY,
    };
    base_seconds + (factor * idle_seconds).min(MAX_SCAN_DELAY_SECONDS)
}

pub fn compute_steal_factor(steal_percent: u8) -> f64 {
    1e2 / f64::from(100 - steal_percent.min(MAX_STEAL_PERCENT))
}

pub fn sum_shares(ranks: &[RankLoad]) -> f64 {
    (ranks.iter().map(|x| f64::from(x.share_permille) / 1e3)).sum()
}

fn sum_backlogs(ranks: &[RankLoad]) -> f64 {
    ranks.iter().map(|x| f64::from(x.backlog_ms) / 1e3).sum()
}

impl LoadReport {
    pub(super) fn for_idle_node(thread_count: usize) -> Self {
        Self {
            hints: PlacementHints::default(),
            millicores: 1_000 * thread_count as u32,
            ranks: Vec::new(),
            demotions: Demotions::default(),
        }
    }

    fn find_rank_index(&self, ticket: &Ticket, query_seconds: f64) -> usize {
        let weighted_seconds = query_seconds / ticket.state.lock().weight.get_value();
        let accounts = &ticket.accounts;
        get_rank_index((self.demotions).compute_rank(
            accounts,
            query_seconds,
            weighted_seconds,
            0.0,
        ))
    }

    /// Adds the load that a sibling reported `age` ago. Its backlog counts only if it `is_live`.
    pub(super) fn add_sibling(&mut self, sibling: &Self, age: Duration, is_live: bool) {
        let rank_count = (self.ranks.len().max(sibling.ranks.len())).min(RANK_COUNT);
        self.ranks.resize(rank_count, RankLoad::default());
        let decay = (-age.as_secs_f64() / WINDOW_SECONDS).exp();
        self.hints.background_millicores = (self.hints.background_millicores)
            .saturating_add(sibling.hints.background_millicores * u32::from(is_live));
        for (sum, load) in self.ranks.iter_mut().zip(&sibling.ranks) {
            let share_permille = (f64::from(load.share_permille) * decay).round() as u16;
            sum.share_permille = sum.share_permille.saturating_add(share_permille);
            sum.backlog_ms = (sum.backlog_ms).saturating_add(load.backlog_ms * u32::from(is_live));
        }
    }

    /// Counts a job that was sent after the report.
    pub(super) fn add_job(&mut self, ticket: &Ticket, query_seconds: f64, cpu_seconds: f64) {
        let index = self.find_rank_index(ticket, query_seconds);
        self.ranks.resize(RANK_COUNT, RankLoad::default());
        let load = &mut self.ranks[index];
        load.backlog_ms = load.backlog_ms.saturating_add((cpu_seconds * 1e3) as u32);
    }

    /// Returns the time that the machine needs for the queries that precede one of `query_seconds`, and
    /// for those of a similar cost that it would overtake.
    pub(super) fn estimate_backlog(&self, ticket: &Ticket, query_seconds: f64) -> f64 {
        let end = self.find_rank_index(ticket, query_seconds) + 1 + SIMILAR_RANK_COUNT;
        sum_backlogs(&self.ranks[..end.min(self.ranks.len())]) / self.get_cores()
    }

    /// Removes the work that the node has done in `elapsed`, if it has received no other.
    pub(super) fn advance_time(&mut self, elapsed: Duration) {
        self.ranks.truncate(RANK_COUNT);
        let mut done_ms = (elapsed.as_secs_f64() * self.get_cores() * 1e3) as u32;
        for load in &mut self.ranks {
            let rank_done_ms = done_ms.min(load.backlog_ms);
            load.backlog_ms -= rank_done_ms;
            done_ms -= rank_done_ms;
        }
    }

    fn get_cores(&self) -> f64 {
        (f64::from(self.millicores) / 1e3).clamp(CORE_RANGE.0, CORE_RANGE.1)
    }

    pub(super) fn estimate_slowdown(&self) -> f64 {
        let background_cores = f64::from(self.hints.background_millicores) / 1e3;
        let free_share = 1.0 - background_cores / self.get_cores();
        self.get_steal_factor() / free_share.max(1.0 / MAX_BACKGROUND_SLOWDOWN)
    }

    /// Returns the elapsed time of one second of CPU time on an otherwise idle machine.
    pub(super) fn get_steal_factor(&self) -> f64 {
        compute_steal_factor(self.hints.steal_percent)
    }

    pub(super) fn estimate_capacity(
        &self,
        machine: NodeId,
        ticket: &Ticket,
        query_seconds: f64,
        round_trip: Duration,
    ) -> Capacity {
        let (index, length) = (
            self.find_rank_index(ticket, query_seconds),
            self.ranks.len(),
        );
        let (ahead, behind) = self.ranks.split_at(length.min(index + 1));
        let lower_share = sum_shares(&self.ranks[..length.min(index)]);
        let queued_share = sum_backlogs(ahead) / (self.get_cores() * WINDOW_SECONDS);
        Capacity {
            machine,
            cores: self.get_cores(),
            time_ratio: 1.0,
            free_cores: self.get_cores() * (1.0 - lower_share).max(0.02),
            ahead_seconds: sum_backlogs(ahead),
            behind_seconds: sum_backlogs(behind),
            slowdown: self.estimate_slowdown(),
            memory_seconds: f64::from(self.hints.memory_ms) / 1e3,
            is_saturated: sum_shares(&self.ranks) + queued_share > SATURATED_SHARE,
            round_trip_seconds: round_trip.as_secs_f64(),
            cluster_round_trip_seconds: f64::from(self.hints.cluster_round_trip_us) / 1e6,
        }
    }
}

impl Capacity {
    /// Returns the time until the coordinator has the results of `cpu_seconds` of work.
    pub fn estimate_latency(&self, cpu_seconds: f64) -> f64 {
        self.round_trip_seconds
            + (self.ahead_seconds + cpu_seconds * self.time_ratio) / self.free_cores
    }

    /// Returns whether a job of `job_seconds` could run on a core that would otherwise be idle.
    pub fn has_spare_core(&self, job_seconds: f64) -> bool {
        !self.is_saturated && self.ahead_seconds + self.behind_seconds < job_seconds
    }

    /// Returns the time after which a job of `job_seconds`, among `cpu_seconds` of work, should be done.
    pub fn estimate_deadline(&self, cpu_seconds: f64, job_seconds: f64) -> f64 {
        let latency_seconds = self
            .estimate_latency(cpu_seconds)
            .max(job_seconds * self.time_ratio / MIN_SPEEDUP);
        // The wait at a saturated node depends on queries that have not arrived yet.
        latency_seconds * if self.is_saturated { 3.0 } else { 1.0 }
    }

    /// Returns the backlog, in seconds, that the machine may have with the `cpu_seconds` of a query that
    /// has just been admitted. A longer one shows that other coordinators have admitted too many.
    pub fn compute_max_backlog(&self, cpu_seconds: f64) -> f64 {
        let idle_seconds = cpu_seconds * self.time_ratio / self.cores;
        // A worker's estimate of the query's own jobs can exceed the coordinator's.
        let max_seconds = 2.0 * idle_seconds + compute_max_delay(idle_seconds, false);
        // In a lasting overload, the work behind the query is what it is meant to overtake.
        max_seconds + f64::from(self.is_saturated) * self.behind_seconds / self.cores
    }

    /// Returns the time for which other queries would delay `cpu_seconds` of work, if it is too long.
    /// A hedge that has to wait would only repeat a query that is waiting too. The refusal of a
    /// continuation wastes earlier work, so a forecast is no reason for it.
    pub fn find_excessive_delay(
        &self,
        cpu_seconds: f64,
        ticket: &Ticket,
        query_seconds: f64,
    ) -> Option<f64> {
        let is_hedge = !ticket.client_wait.is_zero();
        if ticket.is_continuation && !is_hedge {
            let backlog_seconds = self.ahead_seconds / self.cores;
            return (backlog_seconds > MAX_CONTINUATION_DELAY_SECONDS).then_some(backlog_seconds);
        }
        let cpu_seconds = cpu_seconds * self.time_ratio;
        let idle_seconds = cpu_seconds / self.cores;
        let delay_seconds = (self.ahead_seconds + cpu_seconds) / self.free_cores - idle_seconds;
        let limit = match is_hedge {
            true => MAX_HEDGE_DELAY_SECONDS,
            // The cheaper queries precede a costly one, so its wait delays only queries like it.
            false => (compute_max_delay(idle_seconds, self.is_saturated) + query_seconds)
                .min(compute_max_delay(idle_seconds, false)),
        };
        // The shares outlast an overload, but its backlog does not.
        (delay_seconds > limit && self.ahead_seconds > 0.0).then_some(delay_seconds)
    }
}
