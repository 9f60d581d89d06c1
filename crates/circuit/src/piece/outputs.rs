//! The circuit of a piece: scans, an optional compaction, and the output tables.

use tallyhouse_plan::Interval;

use super::{
    PieceStatement,
    coarsening::{CoarseCells, can_coarsen, coarsen_rows},
    scan::ScanRows,
};
use crate::{
    builder::Builder,
    gadgets::{ExtremeSource, GroupLayout, GroupShape, Grouping, Rows, prove_extreme},
    interval::IntervalExt,
    query::Partials,
};

/// The least ratio of rows to distinct tuples at which a compaction pays off with extremes in
/// small tables, whose cost per row is high, and otherwise.
const COMPACTION_RATIO_WITH_EXTREMES: usize = 4;
const COMPACTION_RATIO: usize = 16;
/// The ratio at which exact cells cost less than the marks of coarse ones.
const COMPACTION_RATIO_BEFORE_COARSENING: usize = 32;

/// The public description of one output table. Its committed columns are the keys (unless it is
/// dense), then the sums, then the extremes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct OutputTable {
    pub shape: GroupShape,
    pub layout: GroupLayout,
    pub extreme_bounds: Vec<Interval>,
}

impl OutputTable {
    pub fn count_rows(&self) -> usize {
        self.shape.count_rows(self.layout)
    }

    /// Returns the bounds of each committed column.
    pub fn list_column_bounds(&self) -> Vec<Interval> {
        let key_bounds =
            (self.shape.key_bounds.iter()).filter(|_| self.layout != GroupLayout::Dense);
        let bounds = (key_bounds.chain(&self.shape.sum_bounds)).chain(&self.extreme_bounds);
        bounds.map(|bounds| bounds.include_zero()).collect()
    }
}

/// Adds the piece. Returns its output tables, whose columns are the program's outputs in order.
pub(crate) fn build_outputs<'a>(
    builder: &'a Builder<'a>,
    statement: &PieceStatement,
) -> Vec<OutputTable> {
    let PieceStatement {
        scans, partials, ..
    } = statement;
    if scans.is_empty() {
        return Vec::new();
    }
    builder.set_fixed_classes(statement.has_fixed_classes);
    let shape = GroupShape::merge(Vec::from_iter(scans.iter().map(|x| x.compute_shape())).iter());
    let mut scan_rows = Vec::new();
    let mut first_part = 0;
    for scan in scans {
        scan_rows.push(scan.build_rows(builder, first_part));
        first_part += scan.count_parts();
    }
    let (sources, coarse_cells) = reduce_rows(builder, &scan_rows, &shape, partials);

    let commit_output = |keys: &[usize], sums: &[usize], needs_bus: bool| {
        let sources = Vec::from_iter(sources.iter().map(|x| x.select_columns(keys, sums)));
        let scan_shapes = Vec::from_iter(scans.iter().map(|x| x.select_shape(keys, sums)));
        let shape = GroupShape::merge(scan_shapes.iter());
        let grouping = Grouping::new(builder, &sources, &shape);
        let layout = grouping.choose_layout();
        let rows = match needs_bus {
            true => grouping.commit_groups(layout).rows,
            false => grouping.commit_unproved_groups(layout).rows,
        };
        let committed_keys = rows.keys.iter().filter(|_| layout != GroupLayout::Dense);
        committed_keys
            .chain(&rows.sums)
            .for_each(|x| x.mark_output());
        let max_group_count = shape.max_group_count.min(rows.row_count);
        let table = OutputTable {
            shape: GroupShape {
                max_group_count,
                ..shape
            },
            layout,
            extreme_bounds: Vec::new(),
        };
        (table, rows)
    };
    let group_keys = partials.list_group_keys();
    let all_sums = Vec::from_iter(0..partials.sum_count);
    // The bus of an extreme over all rows can carry every sum, which saves one leaf a row.
    let carrier = partials.extremes.iter().position(|x| x.1.count == 0);
    let (mut totals, rows) = commit_output(&group_keys, &all_sums, carrier.is_none());
    for (index, (direction, sample)) in partials.extremes.iter().enumerate() {
        let sums = match carrier == Some(index) {
            true => &all_sums[..],
            false => &[sample.count],
        };
        let to_source = |source: &Rows<'a>| {
            let rows = source.select_columns(&group_keys, sums);
            match &coarse_cells {
                Some(cells) => cells.build_source(rows, index),
                None => ExtremeSource {
                    rows,
                    value: source.keys[sample.argument],
                    is_exact: None,
                },
            }
        };
        let sources = Vec::from_iter(sources.iter().map(to_source));
        let target = rows.select_columns(&group_keys, sums);
        let bounds = shape.key_bounds[sample.argument];
        prove_extreme(*direction, &sources, &target, &totals.shape, bounds).mark_output();
        totals.extreme_bounds.push(bounds);
    }
    let histograms = partials.histograms.iter().map(|sample| {
        let keys = [&group_keys[..], &[sample.argument]].concat();
        commit_output(&keys, &[sample.count], true).0
    });
    std::iter::once(totals).chain(histograms).collect()
}

/// Returns the rows from which the outputs are derived, and the cells if they are coarse.
///
/// A compaction groups by all keys and arguments at once, if that leaves far fewer rows. Each
/// output then costs an interaction on the small result instead of one on the scans.
fn reduce_rows<'a>(
    builder: &'a Builder<'a>,
    scans: &[ScanRows<'a>],
    shape: &GroupShape,
    partials: &Partials,
) -> (Vec<Rows<'a>>, Option<CoarseCells<'a>>) {
    let sources = Vec::from_iter(scans.iter().map(|scan| scan.rows.clone()));
    if shape.key_bounds.len() == partials.group_key_count {
        return (sources, None);
    }
    let has_coarse_cells = can_coarsen(scans, shape, partials);
    let is_large = sources.iter().any(|rows| rows.table.is_large());
    let ratio = match (has_coarse_cells, is_large || partials.extremes.is_empty()) {
        (true, _) => COMPACTION_RATIO_BEFORE_COARSENING,
        (false, true) => COMPACTION_RATIO,
        (false, false) => COMPACTION_RATIO_WITH_EXTREMES,
    };
    let row_count = sources.iter().map(|rows| rows.row_count).sum::<usize>();
    if row_count / ratio >= builder.get_least_capacity().min(shape.max_group_count) {
        let grouping = Grouping::new(builder, &sources, shape);
        if let Some(layout) = grouping.choose_small_layout(row_count / ratio) {
            return (vec![grouping.commit_groups(layout).rows], None);
        }
    }
    match has_coarse_cells
        .then(|| coarsen_rows(builder, scans, shape, partials))
        .flatten()
    {
        Some(cells) => (vec![cells.rows.clone()], Some(cells)),
        None => (sources, None),
    }
}
