//! A compaction for MIN and MAX that drops the lowest digit of values far from their extreme.
//!
//! A row that the prover does not mark as exact stands for the interval of all values with its
//! upper digits. Few rows need the mark, so it is nearly free to commit, and the rows collapse into
//! few cells. Extremes must bound each cell's whole interval, and be attained by an exact cell.

use std::{cell::OnceCell, hash::BuildHasher};

use foldhash::{HashMap, HashSet};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};

use super::scan::ScanRows;
use crate::{
    builder::{Builder, Evaluator},
    gadgets::{Direction, ExtremeSource, GroupShape, Grouping, Rows},
    packing::Packing,
    query::Partials,
};

/// Keys and values must leave this much room in an `i64`.
const MAX_VALUE_BITS: u32 = 61;

/// Groups by the group keys, the least value of each argument's interval, and each argument's mark.
pub(super) struct CoarseCells<'a> {
    pub rows: Rows<'a>,
    /// For each argument, the greatest value of a dropped digit.
    spans: Vec<I256>,
}

/// For each scan and argument, 1 on the rows that must be exact.
type Marks = Vec<Vec<Vec<u8>>>;

/// Returns at most `max_cell_count` cells, or `None` if the prover declines. `spans` is the
/// result of [`list_spans`].
pub(super) fn coarsen_rows<'a>(
    builder: &'a Builder<'a>,
    scans: &[ScanRows<'a>],
    shape: &GroupShape,
    partials: &Partials,
    spans: Vec<I256>,
    max_cell_count: usize,
) -> Option<CoarseCells<'a>> {
    let key_count = partials.group_key_count;
    let marks = OnceCell::new();
    let is_declined = builder.choose_class("coarsening class", 1, || {
        let search = Search::new(scans, &shape.key_bounds[..key_count], partials, &spans);
        let (found_marks, cell_count) = search.mark_rows(max_cell_count);
        marks.get_or_init(|| found_marks);
        usize::from(cell_count > max_cell_count)
    });
    if is_declined == 1 {
        return None;
    }
    let coarsen_scan = |(index, scan): (usize, &ScanRows<'a>)| {
        let mut rows = scan.rows.clone();
        for (argument, digit) in scan.low_digits[key_count..].iter().enumerate() {
            let scan_marks = marks.get().and_then(|marks: &Marks| marks.get(index));
            let compute = || IntVector::U8(scan_marks.map_or(Vec::new(), |x| x[argument].clone()));
            let is_exact = (rows.table).add_short_witness(
                "is_exact",
                rows.row_count,
                Interval::BOOLEAN,
                compute,
            );
            is_exact.assert_boolean();
            rows.keys[key_count + argument] =
                rows.keys[key_count + argument] - *digit + *digit * is_exact;
            rows.keys.push(is_exact);
        }
        rows
    };
    let sources = Vec::from_iter(scans.iter().enumerate().map(coarsen_scan));
    let mut shape = shape.clone();
    for (bounds, span) in shape.key_bounds[key_count..].iter_mut().zip(&spans) {
        bounds.min -= span;
    }
    shape
        .key_bounds
        .extend(spans.iter().map(|_| Interval::BOOLEAN));
    shape.max_group_count = max_cell_count;
    let grouping = Grouping::new(builder, &sources, &shape);
    let rows = grouping.commit_groups(grouping.choose_layout()).rows;
    Some(CoarseCells { rows, spans })
}

/// Returns the greatest dropped digit of each argument, if coarsening applies to the piece.
pub(super) fn list_spans(
    scans: &[ScanRows],
    shape: &GroupShape,
    partials: &Partials,
) -> Option<Vec<I256>> {
    let (key_bounds, argument_bounds) = shape.key_bounds.split_at(partials.group_key_count);
    let find_span = |key: usize| scans.iter().map(|x| x.low_digits[key].bounds.max).max();
    let spans: Vec<I256> = (key_bounds.len()..shape.key_bounds.len())
        .map(find_span)
        .collect::<Option<_>>()?;
    let applies = partials.histograms.is_empty()
        && spans.iter().any(|span| *span > 0)
        && scans.iter().any(|scan| scan.rows.table.is_large())
        && Packing::new(key_bounds.iter().copied()).count_bits() <= MAX_VALUE_BITS
        && argument_bounds.iter().all(|x| x.fits_bits(MAX_VALUE_BITS));
    applies.then_some(spans)
}

impl<'a> CoarseCells<'a> {
    /// Returns the end of each cell's interval that an extreme of the key `argument` must bound.
    /// `rows` are the cells with the columns that the extreme reads.
    pub fn build_source(
        &self,
        rows: Rows<'a>,
        direction: Direction,
        argument: usize,
    ) -> ExtremeSource<'a> {
        let keys = &self.rows.keys;
        let (least_value, is_exact) = (keys[argument], keys[argument + self.spans.len()]);
        let value = match direction {
            Direction::Min => least_value,
            Direction::Max => least_value + !is_exact * self.spans[argument - rows.keys.len()],
        };
        ExtremeSource {
            rows,
            value,
            is_exact: Some(is_exact),
        }
    }
}

/// The prover's search for the rows that must be exact. It adds nothing to the program.
struct Search<'a> {
    /// For each scan, its rows and the evaluator of: the packed group key, the row count, each
    /// argument and its lowest digit, and each extreme's count.
    scans: Vec<(usize, Evaluator<'a>)>,
    /// The sign that turns each extreme into a minimum, and the index of its argument.
    extremes: Vec<(i64, usize)>,
    spans: Vec<i64>,
}

impl<'a> Search<'a> {
    fn new(
        scans: &[ScanRows<'a>],
        key_bounds: &[Interval],
        partials: &Partials,
        spans: &[I256],
    ) -> Self {
        let key_count = key_bounds.len();
        let create_evaluator = |ScanRows { rows, low_digits }: &ScanRows<'a>| {
            let mut wires = [&rows.keys[..key_count], &rows.sums[..1]].concat();
            wires.extend((key_count..rows.keys.len()).flat_map(|x| [rows.keys[x], low_digits[x]]));
            wires.extend(partials.extremes.iter().map(|x| rows.sums[x.1.count]));
            let mut evaluator = Evaluator::new(rows.table, &wires);
            evaluator.pack_keys(key_bounds);
            (rows.row_count, evaluator)
        };
        let extremes = partials.extremes.iter();
        Self {
            scans: scans.iter().map(create_evaluator).collect(),
            extremes: extremes
                .map(|(x, sample)| (x.get_sign(), sample.argument - key_count))
                .collect(),
            spans: spans.iter().map(|span| span.as_i64()).collect(),
        }
    }

    /// Calls `visit` with the index of each row of `scan` that passes the filter, and its values in
    /// the evaluator's order, until it returns `false`.
    fn visit_rows(&self, scan: usize, mut visit: impl FnMut(usize, &[i64]) -> bool) {
        const STEP_ROWS: usize = 1 << 15;
        let (row_count, evaluator) = &self.scans[scan];
        let (mut values, mut continues) = (Vec::new(), true);
        let mut first_row = 0;
        while continues && first_row < *row_count {
            let rows = first_row..(first_row + STEP_ROWS).min(*row_count);
            evaluator.visit_blocks(rows, |columns: &[&[i64]]| {
                for (row, _) in columns[1].iter().enumerate().filter(|x| *x.1 != 0) {
                    values.clear();
                    values.extend(columns.iter().map(|column| column[row]));
                    continues = continues && visit(first_row + row, &values);
                }
                first_row += columns[1].len();
            });
        }
    }

    /// Returns each extreme to which a row contributes: its index, its sign and its argument.
    fn list_extremes(&self, values: &[i64]) -> impl Iterator<Item = (usize, i64, usize)> {
        let counts = &values[2 + 2 * self.spans.len()..];
        let extremes = self.extremes.iter().zip(counts).enumerate();
        extremes
            .filter(|(_, (_, count))| **count != 0)
            .map(|(index, (x, _))| (index, x.0, x.1))
    }

    /// Returns the marks and the number of cells. It stops early above `max_cell_count` cells.
    fn mark_rows(&self, max_cell_count: usize) -> (Marks, usize) {
        let hasher = foldhash::quality::RandomState::default();
        let mut minima = vec![HashMap::<i64, i64>::default(); self.extremes.len()];
        // Cells are counted by their 64-bit hashes.
        let (mut cells, mut cell) = (HashSet::<u64>::default(), Vec::new());
        for scan in 0..self.scans.len() {
            self.visit_rows(scan, |row, values| {
                for (index, sign, argument) in self.list_extremes(values) {
                    let minimum = minima[index].entry(values[0]).or_insert(i64::MAX);
                    *minimum = (sign * values[2 + 2 * argument]).min(*minimum);
                }
                // A sample is enough to give up early.
                if row % 4 == 0 {
                    self.describe_cell(values, |_| false, &mut cell);
                    cells.insert(hasher.hash_one(&cell));
                }
                2 * cells.len() <= max_cell_count
            });
        }
        if 2 * cells.len() > max_cell_count {
            return (Vec::new(), usize::MAX);
        }
        cells.clear();
        let mark_scan = |(scan, (row_count, _)): (usize, &(usize, _))| {
            let mut marks = vec![vec![0; *row_count]; self.spans.len()];
            self.visit_rows(scan, |row, values| {
                for (index, sign, argument) in self.list_extremes(values) {
                    let least_value = values[2 + 2 * argument] - values[3 + 2 * argument];
                    let end = least_value + i64::from(sign < 0) * self.spans[argument];
                    marks[argument][row] |= u8::from(sign * end <= minima[index][&values[0]]);
                }
                self.describe_cell(values, |argument| marks[argument][row] == 1, &mut cell);
                cells.insert(hasher.hash_one(&cell));
                cells.len() <= max_cell_count
            });
            marks
        };
        let marks = self.scans.iter().enumerate().map(mark_scan).collect();
        (marks, cells.len())
    }

    /// Replaces `cell` with the key of a row's cell.
    fn describe_cell(&self, values: &[i64], is_exact: impl Fn(usize) -> bool, cell: &mut Vec<i64>) {
        cell.clear();
        cell.push(values[0]);
        cell.extend(
            (0..self.spans.len()).map(|argument| match is_exact(argument) {
                true => 2 * values[2 + 2 * argument] + 1,
                false => 2 * (values[2 + 2 * argument] - values[3 + 2 * argument]),
            }),
        );
    }
}
