//! The circuit of a piece: scans, an optional compaction, and the output tables.

use super::{
    PieceStatement,
    coarsening::{CoarseCells, can_coarsen, coarsen_rows},
    scan::ScanRows,
};
use crate::{
    builder::Builder,
    gadgets::{GroupShape, Grouping, Rows},
    partial::{OutputTable, SourceRows, TableSources, commit_outputs},
    query::Partials,
};

/// The least ratio of rows to distinct tuples at which a compaction pays off with extremes in
/// small tables, whose cost per row is high, and otherwise.
const COMPACTION_RATIO_WITH_EXTREMES: usize = 4;
const COMPACTION_RATIO: usize = 16;
/// The ratio at which exact cells cost less than the marks of coarse ones.
const COMPACTION_RATIO_BEFORE_COARSENING: usize = 32;

/// Adds the piece. Returns its output tables, whose columns are the program's outputs in order.
pub(crate) fn build_outputs<'a>(
    builder: &'a Builder<'a>,
    statement: &PieceStatement,
) -> Vec<OutputTable> {
    commit_outputs(
        builder,
        &statement.partials,
        &read_scans(builder, statement),
    )
}

/// Adds the scans, whose parts come first. Returns the sources of the totals and of each histogram,
/// or none if no row can pass the filter.
pub(crate) fn read_scans<'a>(
    builder: &'a Builder<'a>,
    statement: &PieceStatement,
) -> Vec<TableSources<'a>> {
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

    let select_table = |keys: &[usize], sums: &[usize]| {
        let scan_shapes = Vec::from_iter(scans.iter().map(|x| x.select_shape(keys, sums)));
        let select_source = |source: &Rows<'a>| SourceRows {
            rows: source.select_columns(keys, sums),
            extremes: Vec::new(),
        };
        TableSources {
            shape: GroupShape::merge(scan_shapes.iter()),
            extreme_bounds: Vec::new(),
            sources: sources.iter().map(select_source).collect(),
        }
    };
    let group_keys = partials.list_group_keys();
    let mut totals = select_table(&group_keys, &Vec::from_iter(0..partials.sum_count));
    for (index, (_, sample)) in partials.extremes.iter().enumerate() {
        (totals.extreme_bounds).push(shape.key_bounds[sample.argument]);
        for (selected, source) in totals.sources.iter_mut().zip(&sources) {
            selected.extremes.push(match &coarse_cells {
                Some(cells) => cells.get_extreme(index),
                None => (source.keys[sample.argument], None),
            });
        }
    }
    let histograms = partials.histograms.iter().map(|sample| {
        let keys = [&group_keys[..], &[sample.argument]].concat();
        select_table(&keys, &[sample.count])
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
