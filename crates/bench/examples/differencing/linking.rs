//! Reassembles rows from the totals of sets of rows, grouped by each dimension in turn.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tallyhouse_schema::ColumnIndex;

use crate::table::Totals;

/// These bound the depth-first search of one cell.
const MAX_SEARCH_STEPS: usize = 50_000;
const MAX_SEARCHED_CELL_ROWS: i64 = 9;
/// The most rows among which a meet-in-the-middle search finds any subset.
pub const MAX_EXHAUSTIVE_ROWS: usize = 44;

/// What a buyer knows about one set of rows.
pub struct Cells {
    pub total: Option<Totals>,
    /// The totals of some codes of some dimensions.
    pub by_dimension: BTreeMap<ColumnIndex, BTreeMap<i64, Totals>>,
}

/// The measures of one row, and its codes where they were determined.
pub struct Claim {
    pub measures: Totals,
    pub codes: BTreeMap<ColumnIndex, i64>,
}

pub fn subtract_totals(left: &Totals, right: &Totals) -> Totals {
    left.iter().zip(right).map(|(x, y)| x - y).collect()
}

/// Returns the differences of the cells that both sides show.
pub fn subtract_cells(larger: &Cells, smaller: &Cells) -> Cells {
    let subtract_groups = |(column, larger): (&ColumnIndex, &BTreeMap<i64, Totals>)| {
        let smaller = smaller.by_dimension.get(column)?;
        let subtract = |(code, x): (&i64, _)| Some((*code, subtract_totals(x, smaller.get(code)?)));
        Some((*column, larger.iter().filter_map(subtract).collect()))
    };
    let totals = larger.total.as_ref().zip(smaller.total.as_ref());
    Cells {
        total: totals.map(|(x, y)| subtract_totals(x, y)),
        by_dimension: (larger.by_dimension.iter().filter_map(subtract_groups)).collect(),
    }
}

/// Returns the indexes from `start` on of rows whose totals sum to `target`.
fn search_depth_first(
    rows: &[&Totals],
    start: usize,
    target: &Totals,
    step_budget: &mut usize,
) -> Option<Vec<usize>> {
    if target[0] == 0 {
        return target.iter().all(|x| *x == 0).then(Vec::new);
    }
    for index in start..(rows.len() + 1).saturating_sub(target[0] as usize) {
        *step_budget = step_budget.checked_sub(1)?;
        let remainder = subtract_totals(target, rows[index]);
        if let Some(mut subset) = search_depth_first(rows, index + 1, &remainder, step_budget) {
            subset.push(index);
            return Some(subset);
        }
    }
    None
}

/// As [`search_depth_first`], by matching the subset sums of the two halves under a linear hash.
fn search_halves(rows: &[&Totals], target: &Totals) -> Option<Vec<usize>> {
    let hash_totals = |totals: &Totals| {
        let add_total =
            |hash: i64, x: &i64| hash.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(*x);
        totals.iter().fold(0, add_total)
    };
    // The index of a sum is the bit mask of its subset.
    let list_sums = |rows: &[&Totals]| {
        rows.iter().fold(vec![0i64], |mut sums, row| {
            let hash = hash_totals(row);
            sums.extend(sums.clone().into_iter().map(|x| x.wrapping_add(hash)));
            sums
        })
    };
    let ((low, high), target) = (rows.split_at(rows.len() / 2), hash_totals(target));
    let low_masks = HashMap::<_, u64>::from_iter(list_sums(low).into_iter().zip(0..));
    let mask = list_sums(high)
        .into_iter()
        .zip(0u64..)
        .find_map(|(sum, high_mask)| {
            Some(low_masks.get(&target.wrapping_sub(sum))? | high_mask << low.len())
        })?;
    Some((0..rows.len()).filter(|x| mask >> x & 1 == 1).collect())
}

/// The measures are nearly unique, so a cell's totals identify its rows if all of them are among
/// `claims`, which must be rows of the set that `cells` describes.
pub fn assign_codes(claims: &mut [Claim], cells: &Cells) {
    let is_small_set = (cells.total.as_ref()).is_some_and(|x| x[0] as usize <= MAX_EXHAUSTIVE_ROWS);
    for (column, groups) in &cells.by_dimension {
        let mut ordered = Vec::from_iter(groups.iter().filter(|(_, totals)| totals[0] > 0));
        ordered.sort_by_key(|(_, totals)| totals[0]);
        let mut free = Vec::from_iter(0..claims.len());
        let (mut unsolved, mut assigned_count) = (Vec::new(), 0);
        for (code, totals) in ordered {
            let rows = Vec::from_iter(free.iter().map(|x| &claims[*x].measures));
            let subset = match totals[0] {
                4.. if is_small_set => search_halves(&rows, totals),
                ..=MAX_SEARCHED_CELL_ROWS => {
                    search_depth_first(&rows, 0, totals, &mut MAX_SEARCH_STEPS.clone())
                }
                _ => None,
            };
            let Some(subset) = subset else {
                unsolved.push((*code, totals[0]));
                continue;
            };
            assigned_count += totals[0];
            let subset = Vec::from_iter(subset.into_iter().map(|x| free[x]));
            (subset.iter()).for_each(|x| _ = claims[*x].codes.insert(*column, *code));
            free.retain(|x| !subset.contains(x));
        }
        // If one cell holds all other rows, it needs no search.
        if let ([(code, count)], Some(total)) = (&unsolved[..], &cells.total)
            && assigned_count + count == total[0]
        {
            (free.iter()).for_each(|x| _ = claims[*x].codes.insert(*column, *code));
        }
    }
}

/// Returns the rows that are alone in a cell, with the codes that the other cells give them.
pub fn link_rows(cells: &Cells) -> Vec<Claim> {
    let totals = cells.by_dimension.values().flat_map(|x| x.values());
    let single_rows = BTreeSet::from_iter(totals.chain(&cells.total).filter(|x| x[0] == 1));
    let mut claims = Vec::from_iter(single_rows.into_iter().map(|measures| Claim {
        measures: measures.clone(),
        codes: BTreeMap::new(),
    }));
    assign_codes(&mut claims, cells);
    claims
}
