//! The assignment of a query's jobs to their holders. It does no I/O.

use std::collections::BTreeMap;

use tallyhouse_primitives::NodeId;

use super::load::Capacity;

/// A job leaves an earlier holder, whose cache may have it, only to finish this much sooner.
const AFFINITY_SECONDS: f64 = 0.03;
/// The first pass is greedy. In the others each job knows where all the rest are.
const PASS_COUNT: usize = 3;

pub struct Candidate {
    pub cpu_seconds: f64,
    /// In order of preference. Each has a capacity.
    pub holders: Vec<NodeId>,
    /// A holder that has the result, or is computing it.
    pub cached_at: Option<NodeId>,
}

#[derive(Debug, Clone, Default)]
pub struct Placement {
    /// The holders in the order of attempts.
    pub nodes: Vec<NodeId>,
    /// The time in which the first should answer.
    pub expected_seconds: f64,
}

pub struct Assignment {
    /// One for each job.
    pub placements: Vec<Placement>,
    /// The CPU time that each node is given.
    pub node_seconds: BTreeMap<NodeId, f64>,
}

/// Minimizes the time until the last job is done: a query is as slow as its busiest worker.
pub fn assign_jobs(jobs: &[Candidate], capacities: &BTreeMap<NodeId, Capacity>) -> Assignment {
    let mut node_seconds = BTreeMap::from_iter(capacities.keys().map(|node| (*node, 0.0)));
    let mut order = Vec::from_iter((0..jobs.len()).filter(|x| jobs[*x].cached_at.is_none()));
    order.sort_by(|left, right| jobs[*right].cpu_seconds.total_cmp(&jobs[*left].cpu_seconds));
    let mut choices = Vec::from_iter(jobs.iter().map(|job| job.cached_at));
    for index in order.iter().cycle().take(PASS_COUNT * order.len()) {
        let (job, choice) = (&jobs[*index], &mut choices[*index]);
        if let Some(node) = *choice {
            *node_seconds.entry(node).or_default() -= job.cpu_seconds;
        }
        // The delay that the job causes to a preempted scan counts like its own.
        let compute_score = |node: &NodeId| {
            let capacity = &capacities[node];
            capacity.estimate_latency(node_seconds[node] + job.cpu_seconds)
                + job.cpu_seconds.min(capacity.behind_seconds) / capacity.cores
        };
        let best_score = job
            .holders
            .iter()
            .map(compute_score)
            .fold(f64::MAX, f64::min);
        *choice = (job.holders.iter().copied())
            .find(|node| compute_score(node) <= best_score + AFFINITY_SECONDS);
        if let Some(node) = *choice {
            *node_seconds.entry(node).or_default() += job.cpu_seconds;
        }
    }
    let place_job = |(job, choice): (&Candidate, Option<NodeId>)| {
        let get_seconds = |node: &NodeId| {
            let is_counted = job.cached_at.is_none() && Some(*node) == choice;
            let added_seconds = if is_counted { 0.0 } else { job.cpu_seconds };
            node_seconds[node] + added_seconds
        };
        let estimate_latency = |node: &NodeId| capacities[node].estimate_latency(get_seconds(node));
        let mut nodes = job.holders.clone();
        nodes.sort_by(|left, right| estimate_latency(left).total_cmp(&estimate_latency(right)));
        // A holder that claims a job has as long as the best holder would need to compute it.
        let reference = job.cached_at.map_or(choice, |_| nodes.first().copied());
        let expected_seconds = reference.map_or(job.cpu_seconds, |node| {
            capacities[&node].estimate_deadline(get_seconds(&node), job.cpu_seconds)
        });
        nodes.sort_by_key(|node| Some(*node) != choice);
        Placement {
            nodes,
            expected_seconds,
        }
    };
    let placements = jobs.iter().zip(choices).map(place_job).collect();
    node_seconds.retain(|_, seconds| *seconds > 1e-6);
    Assignment {
        placements,
        node_seconds,
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;

    use super::*;

    /// Returns the cluster of each job of one second, given its holders and the one that has it cached.
    fn choose_clusters(backlogs: &[f64], jobs: &[(&[u16], Option<u16>)]) -> Vec<u16> {
        let to_node = |cluster| NodeId {
            cluster: ClusterId(cluster),
            index: 0,
        };
        let capacities = (0..)
            .map(to_node)
            .zip(backlogs.iter().map(|backlog| Capacity {
                cores: 4.0,
                free_cores: 4.0,
                ahead_seconds: *backlog,
                behind_seconds: 0.0,
                is_saturated: false,
                round_trip_seconds: 0.0,
            }));
        let jobs = Vec::from_iter(jobs.iter().map(|(holders, cached_at)| Candidate {
            cpu_seconds: 1.0,
            holders: holders.iter().copied().map(to_node).collect(),
            cached_at: cached_at.map(to_node),
        }));
        let placements = assign_jobs(&jobs, &capacities.collect()).placements;
        placements.iter().map(|x| x.nodes[0].cluster.0).collect()
    }

    #[test]
    fn jobs_leave_busy_holders_and_keep_their_caches() {
        assert_eq!(choose_clusters(&[0.1, 0.0], &[(&[0, 1], None)]), [0]);
        assert_eq!(choose_clusters(&[2.0, 0.0], &[(&[0, 1], None)]), [1]);
        assert_eq!(choose_clusters(&[0.0, 9.0], &[(&[0, 1], Some(1))]), [1]);
    }

    #[test]
    fn a_job_makes_room_for_one_with_fewer_holders() {
        let jobs = [(&[0, 1][..], None), (&[0][..], None)];
        assert_eq!(choose_clusters(&[0.0, 0.0], &jobs), [1, 0]);
    }
}
