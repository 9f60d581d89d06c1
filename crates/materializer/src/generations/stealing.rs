//! Work stealing among the holders of a run.
//!
//! Each shard of an index has one *owner* that computes its commitments, which is most of its cost. Nodes
//! hold different numbers of runs, so an idle holder computes shards from the end of a busy one's queue. Only
//! one node may steal each shard, so no message is needed. `journal/derivation-roofline.md` has the reasons.

use std::{cmp::Reverse, collections::HashMap};

use tallyhouse_primitives::NodeId;

/// A stolen shard that waits for memory may be computed by its owner meanwhile.
const MAX_STOLEN_COUNT: usize = 2;

/// A shard that another node owns, and that no node has signed.
pub(super) struct ForeignShard<T> {
    pub owner: NodeId,
    /// Whether this node is the one that may steal it.
    pub is_stealable: bool,
    pub task: T,
}

/// Returns the rank, among the `quorum` holders, of the one that may steal the shard at `index`. The owner's
/// is 0. The shards of one owner are `quorum` apart, and all others share them.
pub(super) fn get_stealing_rank(quorum: usize, view_id: u32, index: u32) -> usize {
    1 + (view_id as usize + index as usize / quorum) % (quorum - 1)
}

/// Returns the tasks of those `shards` that their owners would compute last. `shards` are in the order of the
/// owners' queues, whose first `kept_count` they will soon compute themselves.
pub(super) fn select_stolen_tasks<T>(shards: Vec<ForeignShard<T>>, kept_count: usize) -> Vec<T> {
    let (mut queue_lengths, mut tasks) = (HashMap::<_, usize>::new(), Vec::new());
    for shard in shards {
        let length = queue_lengths.entry(shard.owner).or_default();
        *length += 1;
        tasks.extend((shard.is_stealable && *length > kept_count).then_some((*length, shard.task)));
    }
    tasks.sort_by_key(|(position, _)| Reverse(*position));
    Vec::from_iter(
        tasks
            .into_iter()
            .take(MAX_STOLEN_COUNT)
            .map(|(_, task)| task),
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tallyhouse_primitives::ClusterId;

    use super::*;

    const QUORUM: usize = 8;

    /// Returns the steps until all shards of a run are signed, and how many were computed. Each holder
    /// computes one in each step from its entry of `start_steps` on.
    fn simulate_run(start_steps: [usize; QUORUM], kept_count: usize) -> (usize, usize) {
        let get_owner = |(view, index): &(u32, u32)| (view + index) as usize % QUORUM;
        let mut unsigned = BTreeSet::from_iter((0..11).flat_map(|x| (0..32).map(move |y| (x, y))));
        let (mut step_count, mut computed_count) = (0, 0);
        while !unsigned.is_empty() {
            let choose_shard = |node: usize| {
                let foreign = unsigned.iter().map(|shard| ForeignShard {
                    owner: NodeId {
                        cluster: ClusterId(get_owner(shard) as _),
                        index: 0,
                    },
                    is_stealable: (get_owner(shard) + get_stealing_rank(QUORUM, shard.0, shard.1))
                        % QUORUM
                        == node,
                    task: *shard,
                });
                let own = unsigned.iter().copied().find(|x| get_owner(x) == node);
                own.or_else(|| {
                    select_stolen_tasks(foreign.collect(), kept_count)
                        .first()
                        .copied()
                })
            };
            let active_nodes = (0..QUORUM).filter(|node| start_steps[*node] <= step_count);
            let computed = Vec::from_iter(active_nodes.filter_map(choose_shard));
            unsigned.retain(|shard| !computed.contains(shard));
            (step_count, computed_count) = (step_count + 1, computed_count + computed.len());
        }
        (step_count, computed_count)
    }

    #[test]
    fn idle_holders_shorten_a_run_without_computing_a_shard_twice() {
        assert_eq!(simulate_run([0; QUORUM], 4), (44, 352));
        // Two holders have another run first.
        let start_steps = [0, 44, 0, 0, 0, 0, 44, 0];
        assert_eq!(simulate_run(start_steps, usize::MAX), (88, 352));
        let (step_count, computed_count) = simulate_run(start_steps, 4);
        assert!(
            step_count <= 62 && computed_count == 352,
            "{step_count} steps, {computed_count} shards"
        );
    }
}
