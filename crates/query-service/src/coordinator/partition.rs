//! The division of units into pieces. It reads only their holders, so the number of pieces does not
//! depend on how the rows were loaded.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tallyhouse_primitives::{Digest, NodeId};

use crate::units::PieceUnits;

/// A query with fewer pieces gains more from those that its coordinator proves itself.
const MIN_COMMON_PIECES: usize = 8;
/// The time for each piece that more workers do not shorten: its checks by the coordinator and the client,
/// and the transfer of about 50 KB.
const SERIAL_SECONDS_PER_PIECE: f64 = 0.01;

/// What the size of a query's pieces is chosen from.
pub struct PieceCosts {
    /// The CPU time of a piece for each of its rows.
    pub row_seconds: f64,
    /// The time in which the coordinator receives and merges the groups of one piece.
    pub merge_seconds: f64,
    /// The threads of all holders that the query can expect to get.
    pub thread_count: usize,
}

/// Returns the limit on the rows of a piece with which `parts` give the earliest answer. It is
/// `min_row_count` times a power of two, and `fits_memory` holds for it unless it is the least.
///
/// Units are indivisible and have few holders, so a higher limit can save many pieces or none. The result
/// depends on no measurement, since coordinators share pieces only if they cut them alike.
pub fn choose_piece_rows(
    parts: &[PieceUnits],
    costs: &PieceCosts,
    min_row_count: u64,
    affinity: Digest,
    fits_memory: impl Fn(u64) -> bool,
) -> u64 {
    let row_count: u64 = parts.iter().map(|part| part.row_count).sum();
    // Returns the time of the largest piece, and the serial time of all.
    let estimate_seconds = |max_row_count| {
        let pieces = partition_units(parts.to_vec(), max_row_count, |x| {
            Some(rank_node(affinity, x))
        });
        let largest_row_count = pieces.iter().map(|x| x.row_count).max().unwrap_or(0);
        // As measured, four threads are about twice as fast as one.
        let speedup = (costs.thread_count as f64 / pieces.len() as f64)
            .clamp(1.0, 4.0)
            .sqrt();
        (
            largest_row_count as f64 * costs.row_seconds / speedup,
            pieces.len() as f64 * (SERIAL_SECONDS_PER_PIECE + costs.merge_seconds),
        )
    };
    let (mut best_seconds, mut best_row_count) = (f64::INFINITY, min_row_count);
    let limits = std::iter::successors(Some(min_row_count), |x| (*x < row_count).then(|| 2 * x));
    for limit in limits.take_while(|_| min_row_count < row_count) {
        let (piece_seconds, serial_seconds) = estimate_seconds(limit);
        let seconds = piece_seconds + serial_seconds;
        if piece_seconds >= best_seconds {
            break;
        } else if seconds < best_seconds {
            if limit > min_row_count && !fits_memory(limit) {
                break;
            }
            (best_seconds, best_row_count) = (seconds, limit);
        }
    }
    best_row_count
}

/// Orders nodes differently for each `affinity`, and equally on all coordinators.
pub fn rank_node(affinity: Digest, node: NodeId) -> Digest {
    Digest::hash_value("tallyhouse/worker-order/v1", &(affinity, node))
}

/// As [`partition_units`]. A wide scan has the same pieces on every `coordinator`, so that a hedge or a
/// repetition finds them in the workers' caches, unless one would have only avoided holders.
pub fn cut_pieces(
    parts: &[PieceUnits],
    max_row_count: u64,
    affinity: Digest,
    coordinator: NodeId,
    is_avoided: impl Fn(NodeId) -> bool,
) -> Vec<PieceUnits> {
    let common = partition_units(parts.to_vec(), max_row_count, |x| {
        Some(rank_node(affinity, x))
    });
    let is_usable = |piece: &PieceUnits| piece.holders.iter().any(|x| !is_avoided(*x));
    let is_wide = common.len() >= MIN_COMMON_PIECES;
    let mut pieces = Vec::from_iter(common.into_iter().filter(|x| is_wide && is_usable(x)));
    let covered = BTreeSet::from_iter(pieces.iter().flat_map(|x| &x.units).map(|x| x.id));
    let rest = parts.iter().filter(|x| !covered.contains(&x.units[0].id));
    let rank_holder = |x| (!is_avoided(x)).then(|| (x != coordinator, rank_node(affinity, x)));
    pieces.extend(partition_units(
        rest.cloned().collect(),
        max_row_count,
        rank_holder,
    ));
    pieces
}

/// Combines `parts`, which are sorted by unit id, into few pieces of at most `max_row_count` rows.
/// The parts of a piece have equal lifetimes and a common holder. `rank_holder` breaks ties, and
/// returns `None` for a node on which no piece should depend.
pub fn partition_units<R: Ord>(
    parts: Vec<PieceUnits>,
    max_row_count: u64,
    rank_holder: impl Fn(NodeId) -> Option<R>,
) -> Vec<PieceUnits> {
    let mut groups = BTreeMap::<_, Vec<PieceUnits>>::new();
    for part in parts {
        let group = groups.entry((part.get_lifetime(), part.holders.clone()));
        group.or_default().push(part);
    }
    let (mut pieces, mut small_groups) = (Vec::new(), Vec::new());
    for mut group in groups.into_values() {
        if 2 * group.iter().map(|part| part.row_count).sum::<u64>() <= max_row_count {
            small_groups.push(PieceUnits::unite(group));
            continue;
        }
        // Time ranges that end at the present then have the same pieces, but for their oldest.
        group.sort_by_key(|part| Reverse(part.units[0].days.last));
        while !group.is_empty() {
            pieces.push(take_parts(&mut group, max_row_count, |_| true));
        }
    }
    // A greedy set cover. It starts from the best-ranked node's group, because always choosing the
    // node with the most groups would send it a piece of every query.
    let rank_group =
        |group: &PieceUnits| group.holders.iter().filter_map(|x| rank_holder(*x)).min();
    small_groups.sort_by_cached_key(rank_group);
    while let Some(first) = small_groups.first() {
        let lifetime = first.get_lifetime();
        let can_join = |group: &PieceUnits, node: NodeId| {
            group.holders.contains(&node) && group.get_lifetime() == lifetime
        };
        let choices = first.holders.iter().filter_map(|node| {
            let group_count = small_groups.iter().filter(|x| can_join(x, *node)).count();
            Some((Reverse(group_count), rank_holder(*node)?, *node))
        });
        pieces.push(match choices.min() {
            Some((.., node)) => take_parts(&mut small_groups, max_row_count, |x| can_join(x, node)),
            None => small_groups.remove(0),
        });
    }
    pieces
}

/// Removes and unites the first selected part, and each later one that keeps the union within
/// `max_row_count` rows.
fn take_parts(
    parts: &mut Vec<PieceUnits>,
    max_row_count: u64,
    is_selected: impl Fn(&PieceUnits) -> bool,
) -> PieceUnits {
    let mut row_count = 0;
    PieceUnits::unite(parts.extract_if(.., |part| {
        let fits = row_count == 0 || row_count + part.row_count <= max_row_count;
        let is_taken = (fits || part.row_count == 0) && is_selected(part);
        row_count += part.row_count * u64::from(is_taken);
        is_taken
    }))
}

#[cfg(test)]
pub(crate) mod tests {
    use tallyhouse_ledger_types::{LaneId, Unit, UnitId};
    use tallyhouse_primitives::{ClusterId, Level};
    use tallyhouse_schema::DayRange;

    use super::*;

    pub fn build_part(id: UnitId, row_count: u64, clusters: &[u64]) -> PieceUnits {
        let to_node = |cluster: &u64| NodeId {
            cluster: ClusterId(*cluster as u16),
            index: 0,
        };
        let unit = Unit {
            id,
            number: None,
            row_count: row_count as u32,
            days: DayRange::from_day(id.first_row as i32),
            content: Digest::hash_value("test", &(id, row_count)),
            column_days: Default::default(),
            commitments: Vec::new(),
            views: Vec::new(),
        };
        PieceUnits {
            windows: None,
            units: vec![unit.into()],
            holders: clusters.iter().map(to_node).collect(),
            row_count,
        }
    }

    /// Returns 80 segments in 40 lanes, each on three consecutive nodes of ten.
    fn build_segments(row_count: u64) -> Vec<PieceUnits> {
        let build_segment = |index: u64| {
            let id = UnitId {
                lane: LaneId::Bulk(index as u16 / 2),
                first_row: index,
                level: Level::Segment,
            };
            build_part(id, row_count, &[0, 1, 2].map(|x| (index + x) % 10))
        };
        (0..80).map(build_segment).collect()
    }

    /// Returns 60 runs of `segment_count` segments, each on the next 8 of 300 nodes.
    fn build_runs(segment_count: u64, row_count: u64) -> Vec<PieceUnits> {
        let build_segment = |index: u64| {
            let id = UnitId {
                lane: LaneId::Bulk(index as u16),
                first_row: 0,
                level: Level::Segment,
            };
            let holders = (0..8).map(|x| (index / segment_count * 8 + x) % 300);
            build_part(id, row_count, &Vec::from_iter(holders))
        };
        (0..60 * segment_count).map(build_segment).collect()
    }

    fn assert_exact_cover(pieces: &[PieceUnits]) {
        let ids = Vec::from_iter(pieces.iter().flat_map(|piece| piece.get_id().units));
        assert_eq!((ids.len(), BTreeSet::from_iter(&ids).len()), (80, 80));
    }

    #[test]
    fn a_selective_query_has_few_pieces_on_nodes_that_vary_with_the_plan() {
        let mut piece_counts = BTreeMap::<NodeId, usize>::new();
        for plan in 0..200 {
            let affinity = Digest::hash_value("test", &plan);
            let rank_holder = |node| Some(rank_node(affinity, node));
            let pieces = partition_units(build_segments(1), 1_000, rank_holder);
            assert_exact_cover(&pieces);
            assert!((4..=5).contains(&pieces.len()), "{}", pieces.len());
            for piece in pieces {
                let node = piece.holders.into_iter().min_by_key(|x| rank_holder(*x));
                *piece_counts.entry(node.unwrap()).or_default() += 1;
            }
        }
        let mean_count = piece_counts.values().sum::<usize>() / 10;
        assert!(
            piece_counts
                .values()
                .all(|count| 2 * count < 3 * mean_count)
        );
    }

    #[test]
    fn runs_with_common_holders_share_a_piece_of_twice_their_rows() {
        let parts = build_runs(8, 1);
        let count_pieces =
            |max_row_count| partition_units(parts.clone(), max_row_count, Some).len();
        assert_eq!([8, 16].map(count_pieces), [60, 37]);
    }

    #[test]
    fn pieces_grow_while_that_saves_more_serial_time_than_it_adds() {
        let parts = build_runs(2, 1_024);
        for (unit_seconds, merge_seconds, thread_count, fitting_row_count, expected) in [
            (3.0, 0.0, 900, u64::MAX, 1_024),
            (0.8, 0.0, 900, u64::MAX, 2_048),
            (0.8, 0.0, 60, u64::MAX, 1_024),
            (0.8, 0.05, 900, u64::MAX, 4_096),
            (0.1, 0.0, 900, u64::MAX, 4_096),
            (0.1, 0.0, 900, 2_048, 2_048),
        ] {
            let costs = PieceCosts {
                row_seconds: unit_seconds / 1_024.0,
                merge_seconds,
                thread_count,
            };
            let fits_memory = |row_count| row_count <= fitting_row_count;
            let limit = choose_piece_rows(&parts, &costs, 1_024, Digest::default(), fits_memory);
            assert_eq!(
                limit, expected,
                "{unit_seconds} s on {thread_count} threads"
            );
        }
    }

    #[test]
    fn coordinators_cut_a_wide_scan_alike_but_for_pieces_on_avoided_nodes() {
        let build_segment = |index: u64| {
            let id = UnitId {
                lane: LaneId::Bulk(index as u16),
                first_row: 0,
                level: Level::Segment,
            };
            build_part(id, 1, &[0, 1, 2].map(|x| (index + x) % 40))
        };
        let parts = Vec::from_iter((0..80).map(build_segment));
        let cut_parts = |coordinator: usize, avoided: Option<u16>| {
            let (node, is_avoided) = (parts[coordinator].holders[0], |x: NodeId| {
                Some(x.cluster.0) == avoided
            });
            let pieces = cut_pieces(&parts, 100, Digest::default(), node, is_avoided);
            assert_exact_cover(&pieces);
            assert!((pieces.iter()).all(|piece| piece.holders.iter().any(|x| !is_avoided(*x))));
            BTreeSet::from_iter(pieces.iter().map(|piece| piece.get_id().units))
        };
        let expected = cut_parts(0, None);
        for index in 0..40 {
            assert_eq!(cut_parts(index, None), expected);
            assert!(
                expected
                    .difference(&cut_parts(7, Some(index as u16)))
                    .count()
                    <= 1
            );
        }
    }

    #[test]
    fn no_piece_depends_on_an_avoided_node() {
        let rank_holder = |node: NodeId| (node.cluster.0 != 2).then_some(node);
        let pieces = partition_units(build_segments(1), 1_000, rank_holder);
        assert_exact_cover(&pieces);
        assert!((pieces.iter()).all(|piece| piece.holders.iter().any(|x| x.cluster.0 != 2)));
    }

    #[test]
    fn a_wide_scan_has_bounded_pieces_that_keep_all_their_holders() {
        for (max_row_count, expected_count) in [(400, 20), (250, 40), (50, 80)] {
            let pieces = partition_units(build_segments(100), max_row_count, Some);
            assert_exact_cover(&pieces);
            assert_eq!(pieces.len(), expected_count);
            assert!(pieces.iter().all(|piece| piece.holders.len() == 3));
        }
    }
}
