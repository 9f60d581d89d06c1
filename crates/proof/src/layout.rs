//! The public arrangement of a program into units, fraction trees and sumchecks.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use tallyhouse_field::Scalar;
use tallyhouse_primitives::{CheckedSlice, Geometry, I256, InvariantError, Level, require_item};

use crate::{
    layers::{Layer, list_layers},
    multilinear::evaluate_eq_at_index,
    program::{
        Column, Expr, Interaction, MIN_ROW_BITS, Program, ProgramError, Table, UnitShape, VectorId,
    },
    transcript::Transcript,
    variables::{LOOKUP_ROW_ALIGNMENT, SLOT_BITS, iterate_binding_order},
};

/// An aligned range of `2^row_bits` leaves of a fraction tree.
pub struct Segment<Source> {
    pub source: Source,
    pub row_bits: u32,
    pub offset: usize,
}

/// Each share has its segments in descending size, followed by fractions 0/1 up to `2^share_depth`
/// leaves. Further such fractions follow up to `2^depth` leaves.
pub struct Tree<Source> {
    pub segments: Vec<Segment<Source>>,
    pub share_depth: usize,
    pub depth: usize,
}

/// The look-ups of one table that have the same index and length.
pub struct LookupGroup {
    pub table: usize,
    /// Those of the table.
    pub row_bits: u32,
    pub index: Expr,
    /// The group's part of the concatenated pushforwards.
    pub entries: Range<usize>,
    /// The look-ups are zero from this row on by construction. The tree leaves those rows out.
    pub row_count: usize,
}

pub enum LookupSource {
    /// The nodes, of four rows each, of an entry of [`Layout::lookup_groups`].
    Group(usize),
    /// These entries of the concatenated pushforwards, which are those of one share.
    Pushforwards(Range<usize>),
}

pub struct Layout<'a> {
    pub geometry: Geometry,
    pub program: &'a Program,
    /// The units of all inputs, then the pages of all witnesses.
    pub units: Vec<UnitShape>,
    /// The index into `units` at which each vector starts, and the end of the last.
    unit_starts: Vec<usize>,
    /// The unit range of each output witness.
    output_ranges: Vec<Range<usize>>,
    /// The interactions, each with the index of its table.
    pub bus_tree: Tree<(usize, &'a Interaction)>,
    pub lookup_groups: Vec<LookupGroup>,
    pub lookup_tree: Tree<LookupSource>,
    pub layers: Vec<Layer>,
    /// The variables of the largest unit, which are those of the final opening.
    pub opening_bits: usize,
}

impl<Source> Tree<Source> {
    fn new(shares: Vec<Vec<(Source, u32)>>) -> Self {
        let count_bits = |count: usize| count.next_power_of_two().ilog2() as usize;
        let count_leaves = |sources: &Vec<(Source, u32)>| sources.iter().map(|x| 1 << x.1).sum();
        let share_depth = count_bits(shares.iter().map(count_leaves).fold(0, usize::max));
        let depth = match share_depth {
            0 => 0,
            _ => share_depth + count_bits(shares.len()),
        };
        let mut segments = Vec::new();
        for (share_index, mut sources) in shares.into_iter().enumerate() {
            sources.sort_by_key(|(_, row_bits)| Reverse(*row_bits));
            let mut offset = share_index << share_depth;
            for (source, row_bits) in sources {
                segments.push(Segment {
                    source,
                    row_bits,
                    offset,
                });
                offset += 1 << row_bits;
            }
        }
        Self {
            segments,
            share_depth,
            depth,
        }
    }

    pub fn iterate_share(&self, share_index: usize) -> impl Iterator<Item = &Segment<Source>> {
        (self.segments.iter()).filter(move |x| x.offset >> self.share_depth == share_index)
    }

    /// Returns the messages of the tree's proof: the root's denominator and its inverse, two for
    /// each round and four for each layer.
    fn count_messages(&self) -> usize {
        match self.depth {
            0 => 0,
            depth => 2 + depth * (depth - 1) + 4 * depth,
        }
    }
}

impl<'a> Layout<'a> {
    pub fn new(geometry: Geometry, program: &'a Program) -> Result<Self, ProgramError> {
        program.validate(geometry)?;
        let (mut units, mut unit_starts) = (Vec::new(), vec![0]);
        let inputs = (0..program.inputs.len()).map(VectorId::Input);
        for vector in inputs.chain((0..program.witnesses.len()).map(VectorId::Witness)) {
            units.extend(program.list_units(geometry, vector));
            unit_starts.push(units.len());
        }
        let list_interactions = |share_index| {
            let tables = program.tables.iter().enumerate();
            let tables = tables.filter(|(index, _)| program.find_share(*index) == share_index);
            Vec::from_iter(tables.flat_map(|(index, table)| {
                (table.interactions.iter()).map(move |item| ((index, item), table.row_bits))
            }))
        };
        let lookup_groups = list_lookup_groups(geometry, program);
        let shares = 0..program.count_shares();
        let lookup_sources = (shares.clone())
            .map(|share_index| list_lookup_sources(program, &lookup_groups, share_index))
            .collect();
        let witness_ranges = unit_starts.array_windows().skip(program.inputs.len());
        let outputs = (program.witnesses.iter().zip(witness_ranges)).filter(|x| x.0.is_output);
        let output_ranges = outputs.map(|(_, [start, end])| *start..*end).collect();
        let top_level = units.iter().map(|unit| unit.level).max();
        Ok(Self {
            opening_bits: geometry.row_bits(top_level.unwrap_or(Level::Page)) as usize,
            geometry,
            program,
            units,
            unit_starts,
            output_ranges,
            bus_tree: Tree::new(shares.map(list_interactions).collect()),
            lookup_groups,
            lookup_tree: Tree::new(lookup_sources),
            layers: list_layers(program),
        })
    }

    /// Returns the indexes into [`Self::units`] of `vector`.
    pub fn get_unit_range(&self, vector: VectorId) -> Result<Range<usize>, InvariantError> {
        let index = match vector {
            VectorId::Input(index) => index,
            VectorId::Witness(index) => self.program.inputs.len() + index,
        };
        Ok(*self.unit_starts.try_get(index)?..*self.unit_starts.try_get(index + 1)?)
    }

    /// Returns the unit range of each output witness.
    pub fn iterate_outputs(&self) -> impl Iterator<Item = Range<usize>> {
        self.output_ranges.iter().cloned()
    }

    pub fn count_witness_units(&self) -> usize {
        self.units.len() - self.program.inputs.iter().map(Vec::len).sum::<usize>()
    }

    pub fn page_bits(&self) -> usize {
        self.geometry.row_bits(Level::Page) as usize
    }

    /// Returns the variables of the largest table.
    pub fn count_row_bits(&self) -> usize {
        let row_bits = self.program.tables.iter().map(|table| table.row_bits);
        row_bits.max().unwrap_or(0) as usize
    }

    /// Extends the leaf point of the bus tree with challenges, to cover the largest table.
    pub fn extend_point(&self, transcript: &mut Transcript, mut point: Vec<Scalar>) -> Vec<Scalar> {
        point.extend(transcript.draw_point(self.count_row_bits().saturating_sub(point.len())));
        point
    }

    /// Returns the coordinate of each round of the closing sumcheck.
    pub fn list_closing_coordinates(&self) -> impl Iterator<Item = usize> {
        let page_bits = self.page_bits();
        let upper = iterate_binding_order(self.opening_bits - page_bits);
        (upper.map(move |coordinate| page_bits + coordinate))
            .chain(iterate_binding_order(page_bits))
    }

    pub fn count_pushforward_entries(&self) -> usize {
        (self.lookup_groups.last()).map_or(0, |group| group.entries.end)
    }

    /// Returns the variables of the nodes of the largest look-up group.
    pub fn count_node_bits(&self) -> usize {
        let row_bits = self.lookup_groups.iter().map(|group| group.row_bits).max();
        row_bits.map_or(0, |row_bits| row_bits as usize - SLOT_BITS)
    }

    /// Returns the messages of the look-ups' tree, and of the sumchecks over nodes and pairs.
    fn count_lookup_messages(&self) -> usize {
        let (node_bits, group_count) = (self.count_node_bits(), self.lookup_groups.len());
        match group_count {
            0 => 0,
            _ => {
                self.lookup_tree.count_messages()
                    + 3 * node_bits
                    + 2 * (node_bits + 1)
                    + 6 * group_count
            }
        }
    }

    /// Returns the messages that the pad masks. The last is the cross term of the products.
    pub fn count_masked_messages(&self) -> usize {
        let row_messages: usize = self.layers.iter().map(Layer::count_messages).sum();
        self.bus_tree.count_messages() + row_messages + self.count_lookup_messages() + 1
    }

    pub fn find_lookup_group(
        &self,
        table: usize,
        index: Expr,
        length: usize,
    ) -> Result<&LookupGroup, InvariantError> {
        let start = (self.lookup_groups).partition_point(|group| {
            (group.table, group.index, group.entries.len()) < (table, index, length)
        });
        self.lookup_groups.try_get(start)
    }
}

/// Returns the segments of one share of the look-ups' tree, with their sizes.
fn list_lookup_sources(
    program: &Program,
    groups: &[LookupGroup],
    share_index: usize,
) -> Vec<(LookupSource, u32)> {
    let groups = groups.iter().enumerate();
    let groups = groups.filter(|(_, group)| program.find_share(group.table) == share_index);
    let entries = groups.clone().map(|(_, group)| group.entries.clone());
    let pushforwards = entries.reduce(|x, y| x.start..y.end).map(|entries| {
        let row_bits = entries.len().next_power_of_two().ilog2().max(MIN_ROW_BITS);
        (LookupSource::Pushforwards(entries), row_bits)
    });
    (groups.map(|(index, x)| (LookupSource::Group(index), x.row_bits - SLOT_BITS as u32)))
        .chain(pushforwards)
        .collect()
}

/// Returns the groups of all look-up columns, sorted by table, index and length.
fn list_lookup_groups(geometry: Geometry, program: &Program) -> Vec<LookupGroup> {
    let mut row_counts = BTreeMap::new();
    for (table_index, table) in program.tables.iter().enumerate() {
        for column in table.columns() {
            if let Column::Lookup { index, values } = column {
                let end = find_column_end(geometry, program, table, column)
                    .next_multiple_of(LOOKUP_ROW_ALIGNMENT)
                    .min(table.row_count());
                let key = (table_index, *index, values.len(), table.row_bits);
                let row_count = row_counts.entry(key).or_insert(end);
                *row_count = end.max(*row_count);
            }
        }
    }
    let mut end = 0;
    (row_counts.into_iter())
        .map(|((table, index, length, row_bits), row_count)| {
            end += length;
            LookupGroup {
                table,
                row_bits,
                index,
                entries: end - length..end,
                row_count,
            }
        })
        .collect()
}

/// Returns a row from which `column` of `table` is zero, whatever the assignment.
pub fn find_column_end(
    geometry: Geometry,
    program: &Program,
    table: &Table,
    column: &Column,
) -> usize {
    match column {
        Column::Committed(vector) | Column::Next(vector) => {
            let units = program.list_units(geometry, *vector);
            let ranges = UnitShape::list_row_ranges(geometry, &units);
            ranges.last().map_or(0, |range| range.end)
        }
        Column::Indicator(ranges) => ranges.last().map_or(0, |range| range.end),
        Column::Explicit(values) => values.len(),
        Column::Lookup { index, values }
            if table.find_padding_value(*index, values) == Some(I256::ZERO) =>
        {
            let (_, terms) = table.expand_affine(*index);
            let columns = terms.iter().filter_map(|x| table.columns().get(x.0));
            let ends = columns.map(|column| find_column_end(geometry, program, table, column));
            ends.max().unwrap_or(0)
        }
        Column::Derived(definition) => {
            let is_used = table.mark_dependencies([*definition]);
            let columns = table.iterate_columns().filter(|(expression, column)| {
                is_used.get(expression.index()) == Some(&true)
                    && !matches!(column, Column::Derived(_))
            });
            let ends = columns.map(|(_, column)| find_column_end(geometry, program, table, column));
            ends.max().unwrap_or(0)
        }
        Column::IndexBits { .. } | Column::Lookup { .. } => table.row_count(),
    }
}

impl<Source> Segment<Source> {
    /// Splits a point on the leaves into a point on this segment and the segment's weight.
    pub fn split_point<'p>(
        &self,
        point: &'p [Scalar],
    ) -> Result<(&'p [Scalar], Scalar), InvariantError> {
        let (inner, outer) = require_item(point.split_at_checked(self.row_bits as usize))?;
        let index = self.offset >> self.row_bits;
        Ok((inner, evaluate_eq_at_index(outer, index)))
    }
}
