//! The circuit of the final step: merge the pieces, apply suppression, and reveal the result.

use tallyhouse_plan::{
    AggregateFunction, Cell, Interval, QueryPlan, QueryResult, ResultRow, Suppression,
};
use tallyhouse_primitives::{I256, IntVector};

use super::{FinalStatement, aggregates::Aggregator, inputs::PageReader};
use crate::{
    CircuitError,
    builder::{Builder, FormatVersion, TableRef, Wire},
    gadgets::{GroupLayout, GroupShape, Grouping, Rows},
    interval::IntervalExt,
    piece::outputs::read_scans,
};

/// Revealed values stay below 2^250, so distinct integers are distinct field elements.
const MAX_VALUE_BITS: u32 = 250;

/// What is revealed about each row of the table of groups.
struct Disclosure<'a> {
    is_shown: Wire<'a>,
    keys: Vec<Wire<'a>>,
    /// For each aggregate: whether it has a value, and that value or 0.
    cells: Vec<[Wire<'a>; 2]>,
}

/// Adds the final step. The verifier passes the result as `claim`; the prover receives it.
pub(crate) fn build_final<'a>(
    builder: &'a Builder<'a>,
    statement: FinalStatement,
    claim: Option<&QueryResult>,
) -> Result<QueryResult, CircuitError> {
    let FinalStatement {
        query,
        merged,
        scan,
        ..
    } = statement;
    merged.check_shape(query)?;
    if scan.is_some_and(|scan| merged.range.is_some() || scan.partials != query.partials) {
        return Err(CircuitError::MalformedProof(
            "its scan belongs to another query, or to a key range",
        ));
    }
    // Versions pack keys differently, and all ranges must agree on their order.
    if merged.range.is_some() && !builder.has_version(FormatVersion::V2) {
        return Err(CircuitError::MalformedProof("format 1 has no key ranges"));
    }
    builder.set_version(query.version);
    builder.set_fixed_classes(query.has_fixed_classes);
    let mut inputs = scan.map_or(Vec::new(), |scan| read_scans(builder, scan));
    let reader = PageReader::new(builder, merged, scan.map_or(0, |x| x.list_inputs().len()));
    for (index, tables) in reader.read_tables(merged).into_iter().enumerate() {
        match inputs.get_mut(index) {
            Some(input) => input.extend_sources(tables),
            None => inputs.push(tables),
        }
    }
    let mut partials = query.partials.clone();
    if let Some(indexes) = &query.key_indexes {
        for input in &mut inputs {
            let arguments = partials.group_key_count..input.shape.key_bounds.len();
            input.select_keys(&Vec::from_iter(indexes.iter().copied().chain(arguments)));
        }
        partials.group_key_count = indexes.len();
    }
    let Some((totals, histograms)) = inputs.split_first() else {
        return match claim.is_none_or(|result| *result == QueryResult::default()) {
            true => Ok(QueryResult::default()),
            false => Err(CircuitError::MalformedResult("no row passes the filter")),
        };
    };
    let (plan, shape) = (&query.plan, &totals.shape);
    claim.map_or(Ok(()), |result| check_claim(plan, shape, result))?;

    let sources = totals.list_rows();
    let grouping = Grouping::new(builder, &sources, shape);
    let (groups, is_listed) = match (plan.suppression, claim) {
        (Some(_), _) => match &merged.range {
            Some(range) => {
                let groups = grouping.commit_sparse_sorted_groups();
                range.bound_hidden_keys(&reader, &groups, &shape.key_bounds);
                (groups, None)
            }
            None => (grouping.commit_sorted_groups(), None),
        },
        (None, _) => {
            let (row_count, keys) = match claim {
                Some(result) => (result.rows.len(), list_key_columns(plan, result)),
                None => (grouping.count_groups(), grouping.compute_keys()),
            };
            let groups = grouping.commit_public_groups(row_count, keys);
            let is_listed = groups.rows.table.read_prefix_indicator(row_count);
            (groups, Some(is_listed))
        }
    };
    let mut aggregator = Aggregator::new(query, &partials, &groups, totals, histograms);
    if merged.range.is_some() {
        aggregator.match_histogram_totals(&partials);
    }
    let (table, sums) = (groups.rows.table, &groups.rows.sums);
    let is_shown = match (is_listed, plan.suppression) {
        (Some(is_listed), _) => {
            (sums[0] - is_listed).assert_small(sums[0].bounds.max - 1);
            is_listed
        }
        (None, rule) => {
            let min_size = rule.map_or(1, |rule| rule.min_group_size.max(1));
            let minimum = rule
                .and_then(|rule| rule.contributors)
                .zip(query.contributors);
            minimum.into_iter().fold(
                sums[0].is_at_least(min_size),
                |is_large, (minimum, index)| {
                    is_large
                        * aggregator
                            .count_distinct_values(index)
                            .is_at_least(minimum.min_count)
                },
            )
        }
    };
    let cells = plan
        .aggregates
        .iter()
        .zip(&query.aggregates)
        .map(|(aggregate, parts)| {
            let contributing_count = sums[parts.contributing_count];
            let has_value = match get_withholding_rule(plan) {
                Some(rule) => {
                    let excluded_count = sums[0] - sums[parts.included_count];
                    let bounds = excluded_count.bounds.clamp_to(sums[0].bounds);
                    shows_value(rule, contributing_count, excluded_count.with_bounds(bounds))
                }
                None if is_count(aggregate.function) => table.add_constant(1),
                None => contributing_count.is_positive(),
            };
            [
                has_value,
                has_value * aggregator.compute_value(aggregate.function, *parts),
            ]
        });
    let disclosure = Disclosure {
        is_shown,
        keys: groups.rows.keys.clone(),
        cells: cells.collect(),
    };
    aggregator.finish();

    let mut result = claim
        .cloned()
        .unwrap_or_else(|| disclosure.evaluate_rows(plan));
    if plan.suppression.is_some() {
        let has_hidden_rows = detect_hidden_rows(&groups.rows, is_shown);
        if claim.is_none() {
            result.has_suppressed_groups = has_hidden_rows.evaluate().as_slice().get_padded(0) != 0;
        }
        let flag_count = usize::from(result.has_suppressed_groups);
        (has_hidden_rows - has_hidden_rows.table.read_prefix_indicator(flag_count))
            .assert_zero("has_suppressed_groups");
        disclosure.reveal_subset(plan, &result);
    } else {
        disclosure.reveal_prefix(&result);
    }
    Ok(result)
}

/// Returns the rule if it can withhold a value. Otherwise a cell without a value is NULL.
fn get_withholding_rule(plan: &QueryPlan) -> Option<Suppression> {
    plan.suppression.filter(|rule| rule.min_group_size > 0)
}

fn get_absent_cell(plan: &QueryPlan) -> Cell {
    get_withholding_rule(plan).map_or(Cell::Null, |_| Cell::Withheld)
}

fn is_count(function: AggregateFunction) -> bool {
    matches!(
        function,
        AggregateFunction::Count | AggregateFunction::CountDistinct
    )
}

/// [`Suppression::shows_value`] for a positive minimum.
fn shows_value<'a>(rule: Suppression, contributing: Wire<'a>, excluded: Wire<'a>) -> Wire<'a> {
    let excludes_few = excluded.is_at_least(1) - excluded.is_at_least(rule.min_group_size);
    (contributing.is_at_least(rule.min_group_size) * !excludes_few).with_bounds(Interval::BOOLEAN)
}

/// Returns a column whose first row tells whether a non-empty group is hidden. The rest is zero.
fn detect_hidden_rows<'a>(groups: &Rows<'a>, is_shown: Wire<'a>) -> Wire<'a> {
    let count = groups.sums[0];
    let hidden_rows = [Rows {
        keys: Vec::new(),
        sums: vec![count * !is_shown],
        ..*groups
    }];
    let shape = GroupShape {
        key_bounds: Vec::new(),
        sum_bounds: vec![count.bounds],
        max_group_count: 1,
    };
    let grouping = Grouping::new(count.table.builder, &hidden_rows, &shape);
    grouping.commit_groups(GroupLayout::Dense).rows.sums[0].is_positive()
}

/// Checks everything about the claimed result that the constraints rely on.
fn check_claim(
    plan: &QueryPlan,
    shape: &GroupShape,
    claim: &QueryResult,
) -> Result<(), CircuitError> {
    let is_valid_cell = |cell: &Cell| match cell {
        Cell::Value(value) => Interval::from_point(*value).fits_bits(MAX_VALUE_BITS),
        absent => *absent == get_absent_cell(plan),
    };
    let has_valid_keys = |row: &ResultRow| {
        row.keys.len() == shape.key_bounds.len()
            && (row.keys.iter().zip(&shape.key_bounds)).all(|(key, bounds)| bounds.contains(*key))
    };
    let has_valid_cells = |row: &ResultRow| {
        row.cells.len() == plan.aggregates.len() && row.cells.iter().all(is_valid_cell)
    };
    let reason = if claim.rows.len() > shape.max_group_count {
        "it has more rows than there can be groups"
    } else if !claim.rows.iter().all(has_valid_keys) {
        "the keys of a row do not fit the plan"
    } else if !claim.rows.iter().all(has_valid_cells) {
        "the cells of a row do not fit the plan"
    } else if !claim
        .rows
        .is_sorted_by(|left, right| left.keys < right.keys)
    {
        "its keys do not strictly increase"
    } else if claim.has_suppressed_groups && plan.suppression.is_none() {
        "it has suppressed groups, but the plan has no suppression rule"
    } else {
        return Ok(());
    };
    Err(CircuitError::MalformedResult(reason))
}

fn collect_column(result: &QueryResult, read_row: impl Fn(&ResultRow) -> I256) -> IntVector {
    IntVector::from_values(&Vec::from_iter(result.rows.iter().map(read_row)))
}

fn list_key_columns(plan: &QueryPlan, result: &QueryResult) -> Vec<IntVector> {
    let indexes = 0..plan.group_keys.len();
    indexes
        .map(|x| collect_column(result, |row| row.keys[x]))
        .collect()
}

fn read_result_column<'a>(table: TableRef<'a>, values: IntVector) -> Wire<'a> {
    table.read_public(values, Interval::new(I256::MIN, I256::MAX))
}

impl<'a> Disclosure<'a> {
    /// Returns the shown groups. Only the prover may call it.
    fn evaluate_rows(&self, plan: &QueryPlan) -> QueryResult {
        let keys = Vec::from_iter(self.keys.iter().map(|key| key.evaluate()));
        let cells = Vec::from_iter(self.cells.iter().map(|cell| cell.map(Wire::evaluate)));
        let read_row = |row: usize| {
            let read = |column: &IntVector| column.as_slice().get_padded(row);
            let read_cell = |[has_value, value]: &[IntVector; 2]| match read(has_value) {
                I256::ZERO => get_absent_cell(plan),
                _ => Cell::Value(read(value)),
            };
            ResultRow {
                keys: keys.iter().map(read).collect(),
                cells: cells.iter().map(read_cell).collect(),
            }
        };
        let is_shown = self.is_shown.evaluate();
        let shown_rows = (is_shown.as_slice().iter().enumerate()).filter(|(_, bit)| *bit != 0);
        QueryResult {
            rows: shown_rows.map(|(row, _)| read_row(row)).collect(),
            has_suppressed_groups: false,
        }
    }

    /// Returns the public counterparts of the flattened cells, as columns of `table`.
    fn read_public_cells(&self, table: TableRef<'a>, result: &QueryResult) -> Vec<Wire<'a>> {
        let read_cell = |index: usize| {
            let split_cell = |row: &ResultRow| match row.cells[index] {
                Cell::Value(value) => [I256::ONE, value],
                Cell::Null | Cell::Withheld => [I256::ZERO; 2],
            };
            [0, 1].map(|x| {
                read_result_column(table, collect_column(result, |row| split_cell(row)[x]))
            })
        };
        (0..self.cells.len()).flat_map(read_cell).collect()
    }

    /// Proves that the first rows, whose keys are public, are the rows of `result`.
    fn reveal_prefix(&self, result: &QueryResult) {
        let public_cells = self.read_public_cells(self.is_shown.table, result);
        for (cell, public_cell) in self.cells.iter().flatten().zip(public_cells) {
            (self.is_shown * *cell - public_cell).assert_zero("revealed cell");
        }
    }

    /// Proves that the shown rows, wherever they are, are the rows of `result`.
    fn reveal_subset(&self, plan: &QueryPlan, result: &QueryResult) {
        let builder = self.is_shown.table.builder;
        let bus = builder.add_bus();
        let tuple = [&self.keys[..], self.cells.as_flattened()].concat();
        (self.is_shown.table).add_interaction(bus, &tuple, &[self.is_shown]);

        let table = builder.add_table("result", result.rows.len());
        let keys = list_key_columns(plan, result).into_iter();
        let mut tuple = Vec::from_iter(keys.map(|values| read_result_column(table, values)));
        tuple.extend(self.read_public_cells(table, result));
        table.add_interaction(
            bus,
            &tuple,
            &[-table.read_prefix_indicator(result.rows.len())],
        );
    }
}
