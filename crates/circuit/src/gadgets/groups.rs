//! GROUP BY: one bus between weighted source rows and a committed table of sums.

use std::cell::OnceCell;

use serde::{Deserialize, Serialize};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::IntVector;

use super::{order::assert_increasing, pack_wires};
use crate::{
    builder::{Builder, FormatVersion, TableRef, Wire, find_class_capacity},
    interval::{IntervalExt, add_bounds, interval_list, unite_bounds},
    packing::Packing,
    solver::{Groups, Solver},
};

/// The lowest limit on the groups of a table that a node sets. Under fixed classes, a table with at
/// most this many possible groups has room for all of them.
pub const MIN_GROUP_LIMIT: usize = 1 << 16;

/// Rows that add `sums` to the group `keys`. Keys are meaningless where all sums are zero.
#[derive(Clone)]
pub struct Rows<'a> {
    pub table: TableRef<'a>,
    /// All sums are zero from this row on.
    pub row_count: usize,
    pub keys: Vec<Wire<'a>>,
    pub sums: Vec<Wire<'a>>,
    /// Whether a dishonest prover can choose sums outside their bounds, as in a sparse table.
    pub has_unproved_sums: bool,
}

/// What is publicly known about a set of groups.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupShape {
    #[serde(with = "interval_list")]
    pub key_bounds: Vec<Interval>,
    /// Each contains the sum over any subset of the rows.
    #[serde(with = "interval_list")]
    pub sum_bounds: Vec<Interval>,
    pub max_group_count: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupLayout {
    /// The row index is the packed key, so keys are distinct and sorted by construction.
    Dense,
    /// Keys are committed. Unless they are proved distinct, the sums are right only up to
    /// cancellation: a group may be split, and absent keys may appear with sums that cancel.
    Sparse { capacity: usize },
}

/// A committed table of groups.
pub struct GroupTable<'a> {
    pub rows: Rows<'a>,
    /// 0 on the rows that hold no group and may repeat a key.
    pub is_active: Wire<'a>,
}

/// The groups of some source rows, before they are committed to.
pub struct Grouping<'a, 's> {
    builder: &'a Builder<'a>,
    sources: &'s [Rows<'a>],
    shape: &'s GroupShape,
    groups: OnceCell<Groups>,
}

impl<'a> Rows<'a> {
    /// See [`TableRef::require_wire`] for an `index` that is out of range.
    #[track_caller]
    pub fn get_key(&self, index: usize) -> Wire<'a> {
        self.table.require_wire(self.keys.get(index))
    }

    /// As [`Self::get_key`].
    #[track_caller]
    pub fn get_sum(&self, index: usize) -> Wire<'a> {
        self.table.require_wire(self.sums.get(index))
    }

    /// Returns the first `count` keys.
    pub fn list_leading_keys(&self, count: usize) -> Vec<Wire<'a>> {
        (0..count).map(|index| self.get_key(index)).collect()
    }

    /// Keeps the keys and the sums with the given indexes.
    pub fn select_columns(&self, keys: &[usize], sums: &[usize]) -> Self {
        Self {
            keys: keys.iter().map(|index| self.get_key(*index)).collect(),
            sums: sums.iter().map(|index| self.get_sum(*index)).collect(),
            ..*self
        }
    }
}

impl GroupShape {
    /// Returns the shape of the groups of the union of several sets of rows.
    pub fn merge<'s>(shapes: impl Iterator<Item = &'s Self> + Clone) -> Self {
        let counts = shapes.clone().map(|shape| shape.max_group_count);
        Self {
            key_bounds: unite_bounds(shapes.clone().map(|shape| shape.key_bounds.clone())),
            sum_bounds: add_bounds(shapes.map(|shape| shape.sum_bounds.clone())),
            max_group_count: counts.fold(0, usize::saturating_add),
        }
    }

    pub fn pack_keys(&self) -> Packing {
        Packing::new(self.key_bounds.iter().copied())
    }

    /// Returns `max_group_count`, or the size of the packed key's domain if that is less.
    pub fn count_possible_groups(&self) -> usize {
        let domain_size = 1usize.checked_shl(self.pack_keys().count_bits());
        self.max_group_count.min(domain_size.unwrap_or(usize::MAX))
    }

    /// Returns the length of each committed column in `layout`.
    pub fn count_rows(&self, layout: GroupLayout) -> usize {
        match layout {
            GroupLayout::Dense => 1 << self.pack_keys().count_bits(),
            GroupLayout::Sparse { capacity } => capacity,
        }
    }

    /// Returns the keys of a dense table, as functions of the row index.
    pub fn read_dense_keys<'a>(&self, table: TableRef<'a>) -> Vec<Wire<'a>> {
        let fields = self.pack_keys().fields.into_iter();
        fields
            .map(|field| {
                let offset = table.read_index_bits(field.shift, field.width);
                (offset + field.bounds.min).with_bounds(field.bounds)
            })
            .collect()
    }
}

impl<'a, 's> Grouping<'a, 's> {
    pub fn new(builder: &'a Builder<'a>, sources: &'s [Rows<'a>], shape: &'s GroupShape) -> Self {
        Self {
            builder,
            sources,
            shape,
            groups: OnceCell::new(),
        }
    }

    /// Lets the prover add groups without sums, which a sorted table may have.
    pub fn change_groups(self, change: impl FnOnce(&dyn Solver, &mut Groups)) -> Self {
        let groups = self.builder.get_solver().map(|solver| {
            let mut groups = solver.compute_groups(self.sources, self.shape, usize::MAX);
            change(solver, &mut groups);
            OnceCell::from(groups)
        });
        Self {
            groups: groups.unwrap_or_default(),
            ..self
        }
    }

    /// Returns the cheaper layout. A domain of at most one page is always dense, and so reveals
    /// nothing about the number of groups.
    pub fn choose_layout(&self) -> GroupLayout {
        let limit = self.builder.max_group_count;
        if self.builder.has_fixed_classes()
            && self.builder.has_version(FormatVersion::V3)
            && self.shape.count_possible_groups() > MIN_GROUP_LIMIT
            && let capacity = self.builder.exchange_group_limit()
            && capacity < self.shape.count_possible_groups()
        {
            if let Some(solver) = self.builder.get_solver() {
                self.count_groups_up_to(solver, capacity);
            }
            return GroupLayout::Sparse { capacity };
        }
        if self.shape.count_possible_groups() <= limit || self.builder.has_fixed_classes() {
            return self.choose_layout_for(|solver| self.get_groups(solver).count);
        }
        let layout = self.choose_layout_for(|solver| self.count_groups_up_to(solver, limit));
        // Only an estimator names a class that `limit` groups would not need.
        let capacity = find_class_capacity(self.builder.geometry, limit);
        let max_row_count = if layout == GroupLayout::Dense {
            4 * capacity
        } else {
            capacity
        };
        match self.shape.count_rows(layout) > max_row_count {
            true => GroupLayout::Sparse { capacity },
            false => layout,
        }
    }

    /// Returns the number of groups. Above `limit`, the prover abandons the proof.
    fn count_groups_up_to(&self, solver: &dyn Solver, limit: usize) -> usize {
        let compute_groups = || solver.compute_groups(self.sources, self.shape, limit);
        self.groups.get_or_init(compute_groups).count.min(limit)
    }

    /// Returns the cheaper layout, unless it has more than `max_row_count` rows.
    pub fn choose_small_layout(&self, max_row_count: usize) -> Option<GroupLayout> {
        let layout = self.choose_layout_for(|solver| {
            let groups = solver.try_compute_groups(self.sources, self.shape, max_row_count);
            let groups = groups.map(|groups| self.groups.get_or_init(|| groups));
            groups
                .map_or(usize::MAX, |groups| groups.count)
                .min(max_row_count + 1)
        });
        (self.shape.count_rows(layout) <= max_row_count).then_some(layout)
    }

    fn choose_layout_for(&self, count_groups: impl FnOnce(&dyn Solver) -> usize) -> GroupLayout {
        let key_bits = self.shape.pack_keys().count_bits();
        if key_bits <= self.builder.geometry.page_bits.into() {
            return GroupLayout::Dense;
        }
        let capacity = (self.builder).choose_capacity(self.shape.max_group_count, count_groups);
        if key_bits <= capacity.ilog2() + 1 {
            GroupLayout::Dense
        } else {
            GroupLayout::Sparse { capacity }
        }
    }

    /// Commits to the groups. See [`GroupLayout::Sparse`] for what that proves.
    pub fn commit_groups(&self, layout: GroupLayout) -> GroupTable<'a> {
        let groups = self.commit_unproved_groups(layout);
        self.connect_sources(groups, layout == GroupLayout::Dense)
    }

    /// Commits to the groups, and leaves it to the caller to prove their sums.
    pub fn commit_unproved_groups(&self, layout: GroupLayout) -> GroupTable<'a> {
        self.commit_layout(layout, false)
    }

    /// Commits to the groups with distinct keys in increasing order, so that every sum is exact.
    pub fn commit_sorted_groups(&self) -> GroupTable<'a> {
        let layout = self.choose_layout();
        // A key outside the bounds packs to the word of another, and a key range may hold only one of
        // two rows that cancel. Format 1 has no key ranges.
        let may_alias_keys = self.builder.has_version(FormatVersion::V2)
            && self.sources.iter().any(|source| source.has_unproved_sums);
        let packs_keys = layout == GroupLayout::Dense && !may_alias_keys;
        self.connect_sources(self.commit_layout(layout, true), packs_keys)
    }

    /// As [`Self::commit_sorted_groups`], in a table whose keys are committed.
    pub fn commit_sparse_sorted_groups(&self) -> GroupTable<'a> {
        let max_count = self.shape.max_group_count;
        let capacity =
            (self.builder).choose_capacity(max_count, |solver| self.get_groups(solver).count);
        let groups = self.commit_layout(GroupLayout::Sparse { capacity }, true);
        self.connect_sources(groups, false)
    }

    /// Commits to the sums of the first `row_count` groups, whose keys are public columns.
    ///
    /// # Soundness
    ///
    /// The caller must check that the keys are distinct and within the shape's bounds. Both sides
    /// must store them in the narrowest type, because a table shares only equal columns.
    pub fn commit_public_groups(&self, row_count: usize, keys: Vec<IntVector>) -> GroupTable<'a> {
        let table = self.builder.add_table("public groups", row_count);
        let keys = (keys.into_iter().zip(&self.shape.key_bounds))
            .map(|(values, bounds)| table.read_public(values, *bounds))
            .collect();
        let is_active = table.read_prefix_indicator(row_count);
        let groups = self.commit_sums(row_count.max(1), keys, is_active, false);
        self.connect_sources(groups, false)
    }

    pub fn get_groups(&self, solver: &dyn Solver) -> &Groups {
        (self.groups).get_or_init(|| solver.compute_groups(self.sources, self.shape, usize::MAX))
    }

    fn commit_layout(&self, layout: GroupLayout, is_sorted: bool) -> GroupTable<'a> {
        let row_count = self.shape.count_rows(layout);
        let table = self.builder.add_table("groups", row_count);
        let mut is_active = table.add_constant(1);
        if layout == GroupLayout::Dense {
            let keys = self.shape.read_dense_keys(table);
            return self.commit_sums(row_count, keys, is_active, true);
        }
        let columns = self
            .builder
            .get_solver()
            .map(|solver| &self.get_groups(solver).keys);
        let mut columns = columns.into_iter().flatten();
        let add_key = |bounds: &Interval| {
            table.add_solved_witness(
                "group key",
                row_count,
                bounds.include_zero(),
                columns.next().cloned(),
            )
        };
        let keys = Vec::from_iter(self.shape.key_bounds.iter().map(add_key));
        if is_sorted {
            is_active =
                table.add_short_witness("is_active", row_count, Interval::BOOLEAN, |solver| {
                    IntVector::U8(vec![1; self.get_groups(solver).count])
                });
            assert_increasing(&self.shape.key_bounds, &keys, is_active);
        }
        let mut groups = self.commit_sums(row_count, keys, is_active, false);
        groups.rows.has_unproved_sums = !is_sorted;
        groups
    }

    /// Commits to the sums.
    fn commit_sums(
        &self,
        row_count: usize,
        keys: Vec<Wire<'a>>,
        is_active: Wire<'a>,
        is_dense: bool,
    ) -> GroupTable<'a> {
        let table = is_active.table;
        (self.builder).record_group_cells(row_count, keys.len() + self.shape.sum_bounds.len());
        let rows = Rows {
            table,
            row_count,
            keys,
            sums: Vec::new(),
            has_unproved_sums: false,
        };
        let mut groups = GroupTable { rows, is_active };
        let columns = self.builder.get_solver().map(|solver| match is_dense {
            true => solver.scatter_sums(self.get_groups(solver), self.shape),
            false => self.get_groups(solver).sums.clone(),
        });
        let mut columns = columns.into_iter().flatten();
        for bounds in &self.shape.sum_bounds {
            let sum = groups.add_sum("group sum", *bounds, columns.next());
            groups.rows.sums.push(sum);
        }
        groups
    }

    /// Adds the bus that proves the sums of `groups`, which must be dense if `packs_keys` is set.
    fn connect_sources(&self, groups: GroupTable<'a>, packs_keys: bool) -> GroupTable<'a> {
        let (table, packing) = (
            groups.rows.table,
            packs_keys.then(|| self.shape.pack_keys()),
        );
        let bus = self.builder.add_bus();
        for source in self.sources {
            let key = match &packing {
                Some(packing) => vec![pack_wires(source.table, packing, &source.keys)],
                None => source.keys.clone(),
            };
            source.table.add_interaction(bus, &key, &source.sums);
        }
        let key = match &packing {
            Some(packing) => vec![table.read_index_bits(0, packing.count_bits())],
            None => groups.rows.keys.clone(),
        };
        let weights = Vec::from_iter(groups.rows.sums.iter().map(|sum| -*sum));
        table.add_interaction(bus, &key, &weights);
        groups
    }
}

impl<'a> GroupTable<'a> {
    /// Returns, for each group, the total of `weight` over the rows that have its key. `weight` is a
    /// bit, or its bounds contain that total. The table's keys must be distinct, and its first sum
    /// must be positive in each such group.
    pub fn add_counts(&self, shape: &GroupShape, keys: &[Wire<'a>], weight: Wire<'a>) -> Wire<'a> {
        let table = weight.table;
        let bounds = Interval::new(0, table.row_count() as u64).union(weight.bounds);
        let counts = (table.builder.get_solver())
            .map(|solver| solver.sum_group_counts(&self.rows, shape, keys, weight));
        let count = self.add_sum("bit count", bounds, counts);
        let bus = table.builder.add_bus();
        table.add_interaction(bus, keys, &[weight]);
        (self.rows.table).add_interaction(bus, &self.rows.keys, &[-count]);
        count
    }

    /// Adds a witness that is zero on every row that holds no group.
    fn add_sum(
        &self,
        label: &'static str,
        bounds: Interval,
        values: Option<IntVector>,
    ) -> Wire<'a> {
        let row_count = self.rows.row_count;
        let sum = (self.rows.table).add_solved_witness(label, row_count, bounds, values);
        (sum * !self.is_active).assert_zero("inactive group");
        sum
    }
}
