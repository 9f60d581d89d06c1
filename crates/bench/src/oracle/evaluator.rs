//! Incremental evaluation of one structured query over generated rows.

use std::ops::Range;

use chrono::{DateTime, Datelike};
use foldhash::HashMap;
use tallyhouse_plan::Suppression;

use super::aggregate::{Accumulator, ExpectedCell};
use crate::workload::{ColumnKind, GroupKey, NULL, Predicate, Query, Rows, TableSpec};

const MAX_GROUP_KEYS: usize = 3;

type KeyValues = [i64; MAX_GROUP_KEYS];

/// Rows with the bounds of each column, by which whole predicates are decided.
pub struct Chunk {
    pub rows: Rows,
    bounds: Vec<(i64, i64)>,
}

struct Group {
    row_count: u64,
    /// Bit `i` is set if the group has a row of writer `i`.
    writer_mask: u64,
    accumulators: Vec<Accumulator>,
}

/// The groups of a query over the rows added so far.
pub struct Evaluator<'a> {
    table: &'a TableSpec,
    query: &'a Query,
    groups: HashMap<KeyValues, Group>,
}

/// The answer that a holder of an aggregate grant must get.
#[derive(Debug, Clone, PartialEq)]
pub struct ExpectedAnswer {
    /// The aggregates of each row, by the text of its keys.
    pub rows: HashMap<Vec<Option<String>>, Vec<ExpectedCell>>,
    pub has_suppressed_groups: bool,
    key_count: usize,
}

impl Chunk {
    pub fn new(rows: Rows) -> Self {
        let compute_bounds = |values: &Vec<i64>| {
            values
                .iter()
                .fold((i64::MAX, i64::MIN), |(min, max), value| {
                    (min.min(*value), max.max(*value))
                })
        };
        Self {
            bounds: rows.columns.iter().map(compute_bounds).collect(),
            rows,
        }
    }

    /// Returns the value of `predicate` if it is the same for all rows.
    fn decide_predicate(&self, predicate: &Predicate) -> Option<bool> {
        let (min, max) = self.bounds[predicate.get_column()];
        let is_monotonic = min != NULL && !matches!(predicate, Predicate::In(..));
        let value = test_value(predicate, min);
        (is_monotonic && value == test_value(predicate, max)).then_some(value)
    }

    fn select_rows(&self, predicates: &[Predicate], range: Range<usize>) -> Vec<usize> {
        if predicates
            .iter()
            .any(|predicate| self.decide_predicate(predicate) == Some(false))
        {
            return Vec::new();
        }
        let mut selection = Vec::from_iter(range);
        for predicate in predicates
            .iter()
            .filter(|predicate| self.decide_predicate(predicate).is_none())
        {
            let values = &self.rows.columns[predicate.get_column()];
            // Branch-free compaction: selectivities near one half would otherwise mispredict.
            let mut selected_count = 0;
            for index in 0..selection.len() {
                let row = selection[index];
                selection[selected_count] = row;
                selected_count += usize::from(test_value(predicate, values[row]));
            }
            selection.truncate(selected_count);
        }
        selection
    }
}

fn test_value(predicate: &Predicate, value: i64) -> bool {
    match predicate {
        Predicate::In(_, constants) => constants
            .iter()
            .fold(false, |is_found, constant| is_found | (*constant == value)),
        Predicate::AtLeast(_, bound) => value >= *bound,
        Predicate::Below(_, bound) => (value != NULL) & (value < *bound),
    }
}

fn truncate_to_month(day: i64) -> i64 {
    let time = DateTime::from_timestamp(day * 86_400, 0).unwrap_or_default();
    day - i64::from(time.day0())
}

impl Group {
    fn new(query: &Query) -> Self {
        let accumulators = query
            .aggregates
            .iter()
            .map(|aggregate| Accumulator::new(aggregate.function));
        Self {
            row_count: 0,
            writer_mask: 0,
            accumulators: accumulators.collect(),
        }
    }
}

impl<'a> Evaluator<'a> {
    /// `query` has at most three keys.
    pub fn new(table: &'a TableSpec, query: &'a Query) -> Self {
        assert!(query.keys.len() <= MAX_GROUP_KEYS);
        Self {
            table,
            query,
            groups: HashMap::default(),
        }
    }

    /// Adds the rows of `chunk` at `range`.
    pub fn add_rows(&mut self, chunk: &Chunk, range: Range<usize>) {
        let (table, query, columns) = (self.table, self.query, &chunk.rows.columns);
        let ticks_per_day = table.get_time_kind().get_ticks_per_day();
        for row in chunk.select_rows(&query.predicates, range) {
            let compute_day = || columns[table.time_column][row].div_euclid(ticks_per_day);
            let mut key_values = KeyValues::default();
            for (value, key) in key_values.iter_mut().zip(&query.keys) {
                *value = match *key {
                    GroupKey::Column(column) => columns[column][row],
                    GroupKey::Day => compute_day(),
                    GroupKey::Month => truncate_to_month(compute_day()),
                    GroupKey::Lookup(column) => {
                        table.lookup.rows.columns[table.lookup.group_column]
                            [columns[column][row] as usize]
                    }
                };
            }
            let group = self
                .groups
                .entry(key_values)
                .or_insert_with(|| Group::new(query));
            group.row_count += 1;
            if query.min_writer_count.is_some() {
                group.writer_mask |= 1 << columns[table.writer_column][row];
            }
            for (accumulator, aggregate) in group.accumulators.iter_mut().zip(&query.aggregates) {
                let filter = aggregate.filter.as_ref();
                if filter.is_none_or(|filter| test_value(filter, columns[filter.get_column()][row]))
                {
                    accumulator.add_value(
                        aggregate
                            .function
                            .get_column()
                            .map_or(0, |column| columns[column][row]),
                    );
                }
            }
        }
    }

    /// `suppression` has no minimum of contributors.
    pub fn compute_answer(&self, suppression: &Suppression) -> ExpectedAnswer {
        let (query, key_count) = (self.query, self.query.keys.len());
        let mut answer = ExpectedAnswer {
            rows: HashMap::default(),
            has_suppressed_groups: false,
            key_count,
        };
        // Without GROUP BY there is always one row: over no rows, or with every value withheld.
        let empty_group = (key_count == 0 && self.groups.is_empty())
            .then(|| (KeyValues::default(), Group::new(query)));
        for (key_values, group) in self
            .groups
            .iter()
            .chain(empty_group.iter().map(|(key, group)| (key, group)))
        {
            let is_suppressed = group.row_count > 0 && !suppression.shows_group(group.row_count, 0);
            answer.has_suppressed_groups |= is_suppressed;
            let fails_having = query
                .min_writer_count
                .is_some_and(|count| is_suppressed || group.writer_mask.count_ones() < count);
            if fails_having || is_suppressed && key_count > 0 {
                continue;
            }
            let cells =
                group
                    .accumulators
                    .iter()
                    .zip(&query.aggregates)
                    .map(|(accumulator, aggregate)| {
                        match group.row_count == 0
                            || accumulator.is_shown(group.row_count, suppression)
                        {
                            true => accumulator.compute_cell(
                                aggregate.function,
                                group.row_count,
                                self.table,
                            ),
                            false => ExpectedCell::Null,
                        }
                    });
            let keys = query
                .keys
                .iter()
                .zip(key_values)
                .map(|(key, value)| self.format_key(*key, *value));
            answer.rows.insert(keys.collect(), cells.collect());
        }
        answer
    }

    fn format_key(&self, key: GroupKey, value: i64) -> Option<String> {
        let kind = match key {
            GroupKey::Column(column) => &self.table.columns[column].kind,
            GroupKey::Day | GroupKey::Month => &ColumnKind::Date,
            GroupKey::Lookup(_) => &self.table.lookup.columns[self.table.lookup.group_column].kind,
        };
        (value != NULL).then(|| kind.format_text(value))
    }
}

impl ExpectedAnswer {
    /// Describes the first difference from an answer whose cells are in PostgreSQL's text format.
    /// The order of the rows is ignored.
    pub fn find_difference(
        &self,
        rows: &[Vec<Option<String>>],
        has_suppressed_groups: bool,
    ) -> Option<String> {
        let mut seen_keys = foldhash::HashSet::default();
        for row in rows {
            let (keys, cells) = row.split_at(self.key_count.min(row.len()));
            let Some(expected) = self.rows.get(keys).filter(|_| seen_keys.insert(keys)) else {
                return Some(format!("the row {row:?} is not expected, or is repeated"));
            };
            let mut pairs = expected.iter().zip(cells);
            if cells.len() != expected.len()
                || !pairs.all(|(expected, cell)| expected.matches_text(cell.as_deref()))
            {
                return Some(format!(
                    "the group {keys:?} has {cells:?}, expected {expected:?}"
                ));
            }
        }
        if let Some((keys, cells)) = self
            .rows
            .iter()
            .find(|(keys, _)| !seen_keys.contains(keys.as_slice()))
        {
            return Some(format!("the group {keys:?} is missing, expected {cells:?}"));
        }
        (has_suppressed_groups != self.has_suppressed_groups).then(|| {
            format!(
                "has_suppressed_groups is {has_suppressed_groups}, expected {}",
                self.has_suppressed_groups
            )
        })
    }
}
