//! The pairs of a left and a right group that have equal join keys.
//!
//! The right groups are the *entries* of a table that is sorted by the join keys. A key that only left
//! groups have gets one empty entry. Each left group is a *run* of consecutive pairs, which look up the
//! entries of its key from the first to the last.

use tallyhouse_plan::{AggregateFunction, Interval};
use tallyhouse_primitives::{IntVector, InvariantError};

use super::{JoinCircuit, PairClass};
use crate::{
    QueryCircuit,
    builder::{TableRef, Wire},
    gadgets::{GroupShape, GroupTable, Grouping, Rows, assert_increasing_where},
    interval::IntervalExt,
    merge::{aggregates::Aggregator, inputs::PageReader, ranges::KeyRange},
    partial::TableSources,
    solver::Groups,
};

/// The witnesses of a [`PairTable`].
pub struct Pairing {
    pub entries: Groups,
    /// For each entry, whether the previous one has its join keys.
    pub repeated_entries: IntVector,
    /// The left group of each pair.
    pub pairs: Groups,
    /// The entry of each pair.
    pub entry_rows: Vec<Option<usize>>,
    /// For each pair, the index of the first pair of its run.
    pub run_starts: IntVector,
}

pub(super) struct PairTable<'a> {
    /// The keys and sums of each pair's left and right group. Those of an empty entry are 0. So are the
    /// left sums and `is_matched` of a row that holds no pair, whose other columns are unconstrained.
    pub sides: [Rows<'a>; 2],
    /// The value and the validity of each right aggregate of a mark join.
    pub aggregates: Vec<[Wire<'a>; 2]>,
    pub is_pair: Wire<'a>,
    pub is_matched: Wire<'a>,
    /// For each side, a number that identifies the pair's group, unless no two pairs have the same.
    pub group_ids: [Option<Wire<'a>>; 2],
}

struct EntryTable<'a> {
    rows: Rows<'a>,
    is_active: Wire<'a>,
    is_matched: Wire<'a>,
    /// Whether the previous entry has the same join keys. `None` if no key repeats.
    is_repeat: Option<Wire<'a>>,
}

/// Commits to `groups`, and returns them with the indicator of a positive count. It proves that no count
/// is negative, and that all sums are 0 where the count is.
fn commit_rows<'a>(
    table: TableRef<'a>,
    labels: [&'static str; 2],
    shape: &GroupShape,
    groups: Option<&Groups>,
) -> (Rows<'a>, Wire<'a>) {
    let row_count = table.row_count();
    let commit_columns = |label, bounds: &[Interval], columns: Option<&Vec<IntVector>>| {
        let mut columns = columns.into_iter().flatten().cloned();
        let commit_column = |x: &Interval| {
            table.add_solved_witness(label, row_count, x.include_zero(), columns.next())
        };
        Vec::from_iter(bounds.iter().map(commit_column))
    };
    let rows = Rows {
        table,
        row_count,
        keys: commit_columns(labels[0], &shape.key_bounds, groups.map(|x| &x.keys)),
        sums: commit_columns(labels[1], &shape.sum_bounds, groups.map(|x| &x.sums)),
        has_unproved_sums: true,
    };
    (table.builder).record_group_cells(row_count, rows.keys.len() + rows.sums.len());
    let is_group = rows.get_sum(0).is_positive();
    for sum in rows.sums.iter().skip(1) {
        (*sum * !is_group).assert_zero("a row without a count has no sum");
    }
    (rows, is_group)
}

/// Proves that the rows of `target`, each times `weight`, have the groups of `sources`.
fn connect_sources<'a>(sources: &[Rows<'a>], target: &Rows<'a>, weight: Wire<'a>) {
    let bus = target.table.builder.add_bus();
    for source in sources {
        (source.table).add_interaction(bus, &source.keys, &source.sums);
    }
    let weights = Vec::from_iter(target.sums.iter().map(|sum| -(*sum * weight)));
    target.table.add_interaction(bus, &target.keys, &weights);
}

impl<'a> EntryTable<'a> {
    fn new(
        reader: &PageReader<'a>,
        range: &KeyRange,
        (key_count, class): (usize, PairClass),
        (sources, shape): (&[Rows<'a>], &GroupShape),
        pairing: Option<&Pairing>,
    ) -> Self {
        let entry_count = pairing.map_or(0, |x| x.entries.count);
        let capacity = (reader.builder).choose_capacity(shape.max_group_count, |_| entry_count);
        let table = reader.builder.add_table("join entries", capacity);
        let entries = pairing.map(|x| &x.entries);
        let (rows, is_matched) = commit_rows(table, ["entry key", "entry sum"], shape, entries);
        connect_sources(sources, &rows, table.add_constant(1));
        for value in rows.keys.iter().skip(key_count) {
            (*value * !is_matched).assert_zero("an empty entry has no values");
        }

        let is_active = table.add_witness("is_active", Interval::BOOLEAN, |_| {
            IntVector::U8(vec![1; entry_count])
        });
        let mut ends_key = is_active.read_next_row();
        is_active.assert_boolean();
        (ends_key * !is_active).assert_zero("active rows come first");
        (is_matched * !is_active).assert_zero("inactive group");
        let keys = rows.list_leading_keys(key_count);
        let is_repeat = (class != PairClass::UniqueKeys).then(|| {
            let values = pairing.map(|x| x.repeated_entries.clone());
            let is_repeat =
                table.add_solved_witness("is_repeat", rows.row_count, Interval::BOOLEAN, values);
            let is_continued = is_repeat.read_next_row();
            is_repeat.assert_boolean();
            (is_repeat * table.read_prefix_indicator(1))
                .assert_zero("the first entry is no repeat");
            ((is_repeat + is_continued) * !is_matched).assert_zero("an empty entry is alone");
            for key in &keys {
                (is_continued * (key.read_next_row() - *key))
                    .assert_zero("a repeat has equal keys");
            }
            ends_key = ends_key - is_continued;
            is_repeat
        });
        let key_bounds = Vec::from_iter(shape.key_bounds.iter().take(key_count).copied());
        let ends_key = ends_key.with_bounds(Interval::BOOLEAN);
        assert_increasing_where(&key_bounds, &keys, is_active, ends_key);
        let sorted = GroupTable {
            rows: Rows {
                keys,
                ..rows.clone()
            },
            is_active,
        };
        range.bound_hidden_keys(reader, &sorted, &key_bounds);
        Self {
            rows,
            is_active,
            is_matched,
            is_repeat,
        }
    }

    /// Returns the value and the validity of each right aggregate. No key may repeat, so that each
    /// entry has the exact sums of its key.
    fn compute_aggregates(
        &self,
        (query, join): (&QueryCircuit, &JoinCircuit),
        tables: &[TableSources<'a>],
    ) -> Result<Vec<[Wire<'a>; 2]>, InvariantError> {
        let groups = GroupTable {
            rows: self.rows.clone(),
            is_active: self.is_active,
        };
        let mut aggregator = match tables {
            [totals, histograms @ ..] if !histograms.is_empty() => {
                let partials = &join.right_partials;
                let aggregator = Aggregator::new(query, partials, &groups, totals, histograms)?;
                aggregator.match_histogram_totals(partials);
                Some(aggregator)
            }
            _ => None,
        };
        let mut columns = Vec::new();
        for (function, parts) in &join.right_aggregates {
            let value = match (function, tables.first()) {
                _ if let Some(x) = &mut aggregator => x.compute_value(*function, *parts)?,
                (_, None) => self.rows.table.add_constant(0),
                (AggregateFunction::Min | AggregateFunction::Max, Some(sources)) => {
                    let counts = [parts.contributing_count];
                    sources.prove_extreme(
                        &join.right_partials,
                        parts.source,
                        &counts,
                        &self.rows,
                    )?
                }
                (_, Some(_)) => self.rows.get_sum(parts.source),
            };
            let has_value = self.rows.get_sum(parts.contributing_count).is_positive();
            columns.push([has_value * value, has_value]);
        }
        aggregator.into_iter().for_each(Aggregator::finish);
        Ok(columns)
    }
}

/// One look-up of the entries by all pairs.
struct EntryLookup<'a, 's> {
    table: TableRef<'a>,
    entry_rows: &'s [Option<usize>],
    /// The columns of the pairs, and those of the entries that they must equal.
    columns: (Vec<Wire<'a>>, Vec<Wire<'a>>),
}

impl<'a> EntryLookup<'a, '_> {
    /// Returns `column` of each pair's entry.
    fn read_column(&mut self, column: Wire<'a>) -> Wire<'a> {
        let copy = (self.table).add_witness("entry value", column.bounds, |solver| {
            solver.gather_rows(column, self.entry_rows)
        });
        self.columns.extend([(copy, column)]);
        copy
    }

    /// Proves the columns of each row with `is_pair`. If `names_class`, returns whether it also proves
    /// that no two pairs have one entry.
    fn finish(self, is_pair: Wire<'a>, entries: &EntryTable<'a>, names_class: bool) -> bool {
        let (table, builder) = (entries.rows.table, self.table.builder);
        let counts = table.add_witness("multiplicity", Interval::new(0, u32::MAX), |solver| {
            IntVector::I64(solver.count_selections(self.entry_rows, table.row_count()))
        });
        (counts * !entries.is_active).assert_zero("only active entries are read");
        let bus = builder.add_bus();
        (self.table).add_interaction(bus, &self.columns.0, &[is_pair]);
        table.add_interaction(bus, &self.columns.1, &[-counts]);
        let is_injective = names_class
            && builder.choose_class(1, |x| (x.compute_range(counts).max > 1).into()) == 0;
        if is_injective {
            counts.assert_boolean();
        }
        is_injective
    }
}

impl<'a> PairTable<'a> {
    pub fn new(
        reader: &PageReader<'a>,
        range: &KeyRange,
        (query, join): (&QueryCircuit, &JoinCircuit),
        class: PairClass,
        (left, right_tables): (&TableSources<'a>, &[TableSources<'a>]),
    ) -> Result<Self, InvariantError> {
        let (builder, key_count, right) = (reader.builder, join.key_count, right_tables.first());
        let (left_sources, right_sources) = (
            left.list_rows(),
            right.map_or(Vec::new(), TableSources::list_rows),
        );
        let entry_shape = describe_entries(join, &left.shape, right.map(|x| &x.shape));
        let pairing = builder.get_solver().map(|solver| {
            let left = Grouping::new(builder, &left_sources, &left.shape);
            let right = Grouping::new(builder, &right_sources, &entry_shape);
            let groups = [left.get_groups(solver), right.get_groups(solver)];
            let max_pair_count = class.get_capacity().unwrap_or(groups[0].count);
            let mut pairing = solver.pair_groups(groups, key_count, max_pair_count);
            let key_bounds = Vec::from_iter(entry_shape.key_bounds.iter().take(key_count).copied());
            range.append_cancelled_group((reader, solver), &mut pairing.entries, &key_bounds);
            pairing
        });
        let pairing = pairing.as_ref();
        let entry_inputs = (&right_sources[..], &entry_shape);
        let entries = EntryTable::new(reader, range, (key_count, class), entry_inputs, pairing);

        let pair_count = pairing.map_or(0, |x| x.pairs.count);
        let capacity = (class.get_capacity())
            .unwrap_or_else(|| builder.choose_capacity(left.shape.max_group_count, |_| pair_count));
        let table = builder.add_table("join pairs", capacity);
        let groups = pairing.map(|x| &x.pairs);
        let (left, is_pair) = commit_rows(table, ["pair key", "pair sum"], &left.shape, groups);
        let join_keys = left.list_leading_keys(key_count);
        let mut lookup = EntryLookup {
            table,
            entry_rows: pairing.map_or(&[], |x| &x.entry_rows),
            columns: (join_keys.clone(), entries.rows.list_leading_keys(key_count)),
        };
        let is_matched = lookup.read_column(entries.is_matched);
        (is_matched * !is_pair).assert_zero("only a pair is matched");
        let mut keys = Vec::from_iter(join_keys.iter().map(|key| *key * is_matched));
        keys.extend((entries.rows.keys.iter().skip(key_count)).map(|x| lookup.read_column(*x)));
        let sums = Vec::from_iter(entries.rows.sums.iter().map(|x| lookup.read_column(*x)));
        let aggregates = entries
            .compute_aggregates((query, join), right_tables)?
            .into_iter();
        let aggregates = aggregates
            .map(|x| x.map(|column| lookup.read_column(column)))
            .collect();
        let right = Rows { keys, sums, ..left };

        let (entry_table, counts_rows) = (entries.rows.table, join.side_counts.is_some());
        let entry_row = (counts_rows || entries.is_repeat.is_some())
            .then(|| lookup.read_column(entry_table.read_index_bits(0, entry_table.row_bits)));
        let (mut starts_run, mut run_start) = (table.add_constant(1), None);
        if let Some((is_repeated_entry, entry_row)) = entries.is_repeat.zip(entry_row) {
            let is_repeat = lookup.read_column(is_repeated_entry);
            let is_continued = is_repeat.read_next_row();
            (lookup.columns).extend([(is_continued, is_repeated_entry.read_next_row())]);
            starts_run = !is_repeat;
            (is_repeat * table.read_prefix_indicator(1)).assert_zero("the first pair starts a run");
            run_start = counts_rows.then(|| {
                let index = table.read_index_bits(0, table.row_bits);
                let values = pairing.map(|x| x.run_starts.clone());
                let start =
                    table.add_solved_witness("run start", left.row_count, index.bounds, values);
                (is_pair * starts_run * (start - index)).assert_zero("a run has its own start");
                start
            });
            for column in (left.keys.iter().chain(&left.sums)).chain(&run_start) {
                (is_continued * (column.read_next_row() - *column))
                    .assert_zero("a run has one group");
            }
            (is_continued * (entry_row.read_next_row() - entry_row - 1))
                .assert_zero("a run reads consecutive entries");
        }
        connect_sources(&left_sources, &left, starts_run);
        let is_injective = lookup.finish(is_pair, &entries, counts_rows);
        Ok(Self {
            sides: [left, right],
            aggregates,
            is_pair,
            is_matched,
            group_ids: [run_start, entry_row.filter(|_| !is_injective)],
        })
    }
}

/// Returns the shape of the entries, whose join keys are those of both sides.
fn describe_entries(
    join: &JoinCircuit,
    left: &GroupShape,
    right: Option<&GroupShape>,
) -> GroupShape {
    let mut shape = right.cloned().unwrap_or_else(|| GroupShape {
        key_bounds: vec![Interval::from_point(0); join.right_partials.group_key_count],
        sum_bounds: vec![Interval::BOOLEAN; join.right_partials.sum_count],
        max_group_count: 0,
    });
    for (bounds, other) in (shape.key_bounds.iter_mut().zip(&left.key_bounds)).take(join.key_count)
    {
        *bounds = bounds.union(*other);
    }
    shape.max_group_count = shape.max_group_count.saturating_add(left.max_group_count);
    shape
}
