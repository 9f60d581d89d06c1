//! A maximum bipartite matching of equal files to their earlier loads.
//!
//! An edge leads to a pool of loads, so that the graph of many equal files has linear size.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    hash::Hash,
};

pub(crate) struct Edge<Pool, Rank> {
    pub pool: Pool,
    pub rank: Rank,
}

/// Returns for each file the index of its edge and its load. No two files get the same load.
///
/// `edges` has those of each file, in order of preference. A file that gets a load by edges of low ranks
/// keeps one, and moves to another only if one more file then gets a load.
pub(crate) fn match_loads<Pool: Eq + Hash, Rank: Copy + Ord, Load: Copy + Eq + Hash>(
    edges: &[Vec<Edge<Pool, Rank>>],
    pools: &HashMap<Pool, Vec<Load>>,
) -> Vec<Option<(usize, Load)>> {
    let mut matches: Vec<Option<(usize, Load)>> = vec![None; edges.len()];
    let mut owners = HashMap::<Load, usize>::new();
    // A load never loses its owner, so each of these is passed once.
    let mut free_loads: HashMap<_, _> = pools.iter().map(|(pool, x)| (pool, x.iter())).collect();
    for max_rank in BTreeSet::from_iter(edges.iter().flatten().map(|edge| edge.rank)) {
        // A failed search reaches no free load, so later ones need not visit its pools.
        let mut visited_pools = HashSet::new();
        for start in 0..edges.len() {
            if matches[start].is_some() {
                continue;
            }
            // For each reached file, the file that would take its load, and that one's edge.
            let mut parents = HashMap::<usize, (usize, usize)>::new();
            let (mut queue, mut new_pools) = (VecDeque::from([start]), Vec::new());
            while let Some(mut file) = queue.pop_front() {
                let usable = (edges[file].iter().enumerate()).filter(|(_, x)| x.rank <= max_rank);
                let free = usable.clone().find_map(|(index, edge)| {
                    let loads = free_loads.get_mut(&edge.pool)?;
                    Some((index, *loads.find(|x| !owners.contains_key(*x))?))
                });
                if let Some((mut edge, mut load)) = free {
                    loop {
                        owners.insert(load, file);
                        let Some((_, released)) = matches[file].replace((edge, load)) else {
                            break;
                        };
                        ((file, edge), load) = (parents[&file], released);
                    }
                    new_pools.iter().for_each(|x| _ = visited_pools.remove(x));
                    break;
                }
                for (index, edge) in usable.filter(|(_, x)| visited_pools.insert(&x.pool)) {
                    new_pools.push(&edge.pool);
                    for owner in pools
                        .get(&edge.pool)
                        .into_iter()
                        .flatten()
                        .map(|x| owners[x])
                    {
                        parents.entry(owner).or_insert_with(|| {
                            queue.push_back(owner);
                            (file, index)
                        });
                    }
                }
            }
        }
    }
    matches
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size of a maximum matching of `files`, each a bit set of loads.
    fn count_matches(files: &[u32], taken: u32) -> usize {
        let Some((loads, rest)) = files.split_first() else {
            return 0;
        };
        let free = (0..3).filter(|load| (loads & !taken) >> load & 1 == 1);
        let counts = free.map(|load| 1 + count_matches(rest, taken | 1 << load));
        counts.fold(count_matches(rest, taken), usize::max)
    }

    #[test]
    fn every_small_graph_gets_a_maximum_matching_at_each_rank() {
        // A pool is the bit set of its loads.
        let list_loads = |pool: u32| Vec::from_iter((0..3).filter(|load| pool >> load & 1 == 1));
        let pools = HashMap::from_iter((1..8).map(|pool| (pool, list_loads(pool))));
        for graph in 0..1u32 << 18 {
            let get_pool = |file: u32, rank: u32| graph >> (6 * file + 3 * rank) & 7;
            let list_edges = |file| {
                Vec::from_iter([1, 0].map(|rank| Edge {
                    pool: get_pool(file, rank),
                    rank,
                }))
            };
            let edges = [0, 1, 2].map(list_edges);
            let matches = match_loads(&edges, &pools);
            let (mut taken, mut low_pools) = (0, Vec::new());
            for (file, matched) in matches.iter().enumerate() {
                if let Some((edge, load)) = matched {
                    assert_eq!((edges[file][*edge].pool & !taken) >> load & 1, 1, "{graph}");
                    taken |= 1 << load;
                    low_pools.push(edges[file][1].pool);
                }
            }
            let all_pools = [0, 1, 2].map(|file| get_pool(file, 0) | get_pool(file, 1));
            assert_eq!(low_pools.len(), count_matches(&all_pools, 0), "{graph}");
            let expected = count_matches(&[0, 1, 2].map(|file| get_pool(file, 0)), 0);
            assert_eq!(count_matches(&low_pools, 0), expected, "{graph}");
        }
    }
}
