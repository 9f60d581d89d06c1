//! Reassembles rows from the totals of one set of rows, grouped by each dimension in turn.

use std::collections::{BTreeMap, BTreeSet};

use crate::table::Totals;

/// Bounds the subset search of one cell.
const MAX_SEARCH_STEPS: usize = 200_000;

/// For each dimension, the totals of some of its codes.
pub type Cells = Vec<BTreeMap<i64, Totals>>;

/// The measures of one row, and its code in each dimension where that was determined.
pub type Claim = (Totals, Vec<Option<i64>>);

pub fn subtract_totals(left: &Totals, right: &Totals) -> Totals {
    left.iter().zip(right).map(|(x, y)| x - y).collect()
}

/// Returns the non-empty differences of the cells that both sides show.
pub fn subtract_cells(larger: &Cells, smaller: &Cells) -> Cells {
    let subtract = |(larger, smaller): (&BTreeMap<i64, Totals>, &BTreeMap<i64, Totals>)| {
        (larger.iter())
            .filter_map(|(code, x)| Some((*code, subtract_totals(x, smaller.get(code)?))))
            .filter(|(_, totals)| totals[0] > 0)
            .collect()
    };
    larger.iter().zip(smaller).map(subtract).collect()
}

/// Returns the indexes from `start` on of rows whose totals sum to `target`.
fn find_subset(
    rows: &[Totals],
    start: usize,
    target: &Totals,
    step_budget: &mut usize,
) -> Option<Vec<usize>> {
    if target[0] == 0 {
        return target.iter().all(|x| *x == 0).then(Vec::new);
    }
    for index in start..(rows.len() + 1).saturating_sub(target[0] as usize) {
        *step_budget = step_budget.checked_sub(1)?;
        let remainder = subtract_totals(target, &rows[index]);
        if let Some(mut subset) = find_subset(rows, index + 1, &remainder, step_budget) {
            subset.push(index);
            return Some(subset);
        }
    }
    None
}

/// A cell of one row gives that row's measures. They are nearly unique, so they identify the row in
/// the cells of the other dimensions. `row_count` is the size of the whole set.
pub fn link_rows(cells: &Cells, row_count: i64) -> Vec<Claim> {
    let single_rows = cells.iter().flat_map(|x| x.values()).filter(|x| x[0] == 1);
    let rows = Vec::from_iter(BTreeSet::from_iter(single_rows.cloned()));
    let mut codes = vec![vec![None; cells.len()]; rows.len()];
    for (dimension, cells) in cells.iter().enumerate() {
        let mut ordered = Vec::from_iter(cells);
        ordered.sort_by_key(|(_, totals)| totals[0]);
        let (mut unsolved, mut assigned_count) = (Vec::new(), 0);
        for (code, totals) in ordered {
            let free = Vec::from_iter((0..rows.len()).filter(|x| codes[*x][dimension].is_none()));
            let candidates = Vec::from_iter(free.iter().map(|x| rows[*x].clone()));
            match find_subset(&candidates, 0, totals, &mut MAX_SEARCH_STEPS.clone()) {
                Some(subset) => {
                    assigned_count += totals[0];
                    (subset.iter()).for_each(|x| codes[free[*x]][dimension] = Some(*code));
                }
                None => unsolved.push((*code, totals[0])),
            }
        }
        // If one cell holds all other rows, it needs no search.
        if let [(code, count)] = unsolved[..]
            && assigned_count + count == row_count
        {
            for row_codes in &mut codes {
                row_codes[dimension].get_or_insert(code);
            }
        }
    }
    rows.into_iter().zip(codes).collect()
}
