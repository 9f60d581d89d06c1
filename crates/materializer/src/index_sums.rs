//! The side of the rows in the check of an index's commitments.
//!
//! A shard of a run has a few rows of every cache line of that run. So several shards are summed in one
//! pass over the blocks, and no vector is ever held in the order of the index.

use std::ops::Range;

use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_commit::{CombinedRows, GridSum, PageGrid};
use tallyhouse_primitives::{Geometry, Level};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{StorageError, UnitReader};

/// Returns new weights, and the weighted sum of the pages of each of `orders`. Those list equally many rows
/// of `source`, which increase within each page.
pub(crate) fn sum_index_pages(
    geometry: Geometry,
    source: &UnitReader,
    vectors: &[VectorIndex],
    orders: &[&[u32]],
) -> Result<(PageGrid, Vec<GridSum>), StorageError> {
    let [page_rows, block_rows] = [Level::Page, Level::Block].map(|x| geometry.row_capacity(x));
    let page_count = orders.first().map_or(1, |order| order.len() / page_rows);
    let grid = PageGrid::new(geometry, vectors.len(), page_count);
    let sums = Vec::from_iter(orders.iter().map(|_| Mutex::new(GridSum::default())));
    let pages = Vec::from_iter(orders.iter().flat_map(|order| order.chunks(page_rows)));
    // A task visits consecutive blocks, so only its first one searches the pages.
    let add_block = |positions: &mut Vec<Range<usize>>, (index, block): (usize, UnitReader)| {
        let [first_row, end_row] = [index, index + 1].map(|x| (x * block_rows) as u32);
        let (mut offsets, mut page_starts) = (Vec::with_capacity(block_rows), Vec::new());
        for (page, range) in pages.iter().zip(&mut *positions) {
            let start = match page.get(range.end) {
                Some(row) if *row < first_row => page.partition_point(|row| *row < first_row),
                _ => range.end,
            };
            let (rows, page_start) = (page[start..].iter(), offsets.len());
            offsets.extend(
                rows.take_while(|row| **row < end_row)
                    .map(|x| x - first_row),
            );
            *range = start..start + offsets.len() - page_start;
            page_starts.push(page_start);
        }
        let (mut rows, selection) = (CombinedRows::new(offsets.len()), block.select_rows(offsets));
        for (position, vector) in vectors.iter().enumerate() {
            let values = block.gather_vector(*vector, &[&selection])?;
            grid.add_vector(&mut rows, position, values[0].as_slice());
        }
        let first_rows = page_starts.into_iter().step_by(page_count);
        for ((sum, positions), first_row) in sums
            .iter()
            .zip(positions.chunks(page_count))
            .zip(first_rows)
        {
            grid.add_rows(&mut sum.lock(), &rows, first_row, positions);
        }
        Ok::<_, StorageError>(())
    };
    let blocks = source.list_blocks()?.into_par_iter().enumerate();
    blocks.try_for_each_init(|| vec![0..0; pages.len()], add_block)?;
    Ok((grid, sums.into_iter().map(Mutex::into_inner).collect()))
}
