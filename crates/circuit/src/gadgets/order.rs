//! Sorted tables, and the selection of values by rank.

use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;

use super::{GroupShape, Grouping, Rows, pack_wires};
use crate::{
    builder::{FormatVersion, Wire},
    interval::IntervalExt,
    packing::{MAX_WORD_BITS, Packing},
    solver::RowFunction,
};

/// A prover can name a width for the gaps of wider keys than this.
const MAX_NARROW_KEY_BITS: u32 = 24;
/// With fewer rows for each distinct gap, every row has its own range check.
const MIN_ROWS_PER_GAP: usize = 4;
/// The last four are those of texts of 7, 11, 15 and 23 bytes.
pub const NAMED_GAP_BITS: [u32; 8] = [24, 32, 36, 48, 64, 96, 128, 192];

/// Proves that the active rows come first, and that their `keys` strictly increase.
///
/// Keys are not range-checked, so a dishonest prover may insert keys outside `bounds`. Each step
/// still raises the first word that changes by a small positive amount, and the steps cannot add up
/// to the field's order. Hence no key repeats, and keys within `bounds` appear in their true order.
pub fn assert_increasing<'a>(bounds: &[Interval], keys: &[Wire<'a>], is_active: Wire<'a>) {
    let is_next_active = is_active.read_next_row();
    is_active.assert_boolean();
    (is_next_active * !is_active).assert_zero("active rows come first");
    assert_increasing_where(bounds, keys, is_active, is_next_active);
}

/// As [`assert_increasing`], between each row that has the bit `is_compared` and the next row.
pub fn assert_increasing_where<'a>(
    bounds: &[Interval],
    keys: &[Wire<'a>],
    is_active: Wire<'a>,
    is_compared: Wire<'a>,
) {
    let table = is_active.table;
    let named_gap = choose_wide_gap(bounds, keys);
    // The words must not depend on a class: the tables on both sides of a cut must agree on the
    // order of keys that are outside `bounds` too.
    let packings = match table.builder.has_version(FormatVersion::V2) {
        true => Packing::split_narrow_words(bounds, MAX_NARROW_KEY_BITS),
        false => Packing::split_words(bounds),
    };
    let next_keys = Vec::from_iter(keys.iter().map(|key| key.read_next_row()));
    let has_wide_word = packings.iter().any(|x| x.1.count_bits() > MAX_WORD_BITS);
    let mut max_gap = I256::ZERO;
    let mut gap = table.add_constant(0);
    // 1 while the next row is compared and equals this one in all words so far.
    let mut is_tied = is_compared;
    for (index, (range, packing)) in packings.iter().enumerate() {
        let [word, next_word] = [keys, &next_keys].map(|keys| {
            let fields = range
                .clone()
                .map(|index| table.require_wire(keys.get(index)));
            pack_wires(table, packing, &Vec::from_iter(fields))
        });
        let difference = next_word - word;
        if has_wide_word && named_gap.is_none() {
            // Gaps this wide could add up to the field's order, so the words are bounded too.
            (word * is_active).assert_small(word.bounds.max);
        }
        let mut is_first_change = is_tied;
        if index + 1 < packings.len() {
            let function = RowFunction::IsTied(is_tied, difference);
            is_tied = table.derive_witness("is_tied", Interval::BOOLEAN, function);
            is_first_change = is_first_change - is_tied;
            is_tied.assert_boolean();
            is_first_change.assert_boolean();
            (is_tied * difference).assert_zero("tied words are equal");
        }
        gap = gap + is_first_change * (difference - 1);
        let named_gap = named_gap.filter(|_| packing.count_bits() > MAX_NARROW_KEY_BITS);
        max_gap = max_gap.max(named_gap.unwrap_or(word.bounds.max));
    }
    let gap = gap.with_bounds(Interval::new(0, max_gap));
    list_distinct_gaps(gap).unwrap_or(gap).assert_small(max_gap);
}

/// Returns a short column that has every value of `gap`, or `None` if the prover declines.
/// Serial numbers and formatted codes have few distinct gaps, however wide.
///
/// # Soundness
///
/// Every row has the weight 1, so no gap cancels on the bus.
fn list_distinct_gaps<'a>(gap: Wire<'a>) -> Option<Wire<'a>> {
    let (table, builder) = (gap.table, gap.table.builder);
    let max_count = table.row_count() / MIN_ROWS_PER_GAP;
    if !builder.has_version(FormatVersion::V4)
        || !(MAX_NARROW_KEY_BITS + 1..=MAX_WORD_BITS).contains(&gap.bounds.count_bits())
        || max_count < builder.get_least_capacity()
    {
        return None;
    }
    let sources = [Rows {
        table,
        row_count: table.row_count(),
        keys: vec![gap],
        sums: vec![table.add_constant(1)],
        has_unproved_sums: false,
    }];
    let shape = GroupShape {
        key_bounds: vec![gap.bounds],
        sum_bounds: vec![Interval::new(0, table.row_count() as u64)],
        max_group_count: table.row_count(),
    };
    let grouping = Grouping::new(builder, &sources, &shape);
    let layout = grouping.choose_small_layout(max_count)?;
    Some(grouping.commit_groups(layout).rows.get_key(0))
}

/// Lets the prover name a bound on the gaps of the wide keys, each of which is then a word of its own.
/// It only sets the number of limbs, and fewer limbs prove more.
fn choose_wide_gap(bounds: &[Interval], keys: &[Wire]) -> Option<I256> {
    let (table, builder) = (keys.first()?.table, keys.first()?.table.builder);
    let max_bits = bounds.iter().map(|bounds| bounds.count_bits()).max()?;
    let widths = &Vec::from_iter(NAMED_GAP_BITS.into_iter().filter(|bits| *bits < max_bits));
    let is_short = table.row_bits < builder.geometry.page_bits.into();
    if !builder.has_version(FormatVersion::V2) || is_short || widths.is_empty() {
        return None;
    }
    let class = builder.choose_class(widths.len(), |solver| {
        let wide_keys =
            (keys.iter().zip(bounds)).filter(|x| x.1.count_bits() > MAX_NARROW_KEY_BITS);
        solver.choose_gap_width(widths, &Vec::from_iter(wide_keys.map(|x| *x.0)))
    });
    Some((I256::ONE << widths.get(class)?) - 1)
}

/// Selects order statistics of each group from a histogram that is sorted by group and value.
///
/// Both tables list the groups in one order, so suffix sums of their counts number the underlying
/// rows alike: position 1 is the largest value of the last group.
pub struct RankSelector<'a> {
    bus: u32,
    /// The histogram's value, its suffix sum, and the suffix sum of its next row.
    entry: [Wire<'a>; 3],
    /// The position of each group's least value.
    first_position: Wire<'a>,
    has_values: Wire<'a>,
    /// The histogram rows that the prover has selected.
    selected_rows: Vec<Option<usize>>,
}

impl<'a> RankSelector<'a> {
    /// # Soundness
    ///
    /// Both counts must be exact, both tables must be sorted, and `group_count` must be the total
    /// of `value_count` over each group. [`Self::finish`] must be called.
    pub fn new(value: Wire<'a>, value_count: Wire<'a>, group_count: Wire<'a>) -> Self {
        let positions = add_suffix_sums(value_count);
        let builder = value.table.builder;
        Self {
            bus: builder.add_bus(),
            entry: [value, positions, positions.read_next_row()],
            first_position: add_suffix_sums(group_count),
            has_values: group_count.is_positive(),
            selected_rows: Vec::new(),
        }
    }

    /// Returns the value with `index` smaller values in each group, where `index` is below the
    /// group's count. The result is unconstrained in an empty group.
    pub fn select_value(&mut self, index: Wire<'a>) -> Wire<'a> {
        let (table, entry, has_values) = (index.table, self.entry, self.has_values);
        let position_bounds = self.first_position.bounds;
        let position = (has_values * (self.first_position - index)).with_bounds(position_bounds);
        let ([.., previous_positions], solver) = (entry, table.builder.get_solver());
        let rows = solver.map_or(Vec::new(), |solver| {
            solver.locate_positions(previous_positions, position)
        });
        let selected = entry.map(|column| {
            table.add_witness("selected entry", column.bounds.include_zero(), |solver| {
                solver.gather_rows(column, &rows)
            })
        });
        let [value, last_position, previous_position] = selected;
        (last_position - position).assert_small(position_bounds.max);
        (position - previous_position - has_values).assert_small(position_bounds.max);
        table.add_interaction(self.bus, &selected, &[has_values]);
        self.selected_rows.extend(rows);
        value
    }

    pub fn finish(self) {
        let table = self.entry[0].table;
        table.receive_lookups(self.bus, &self.entry, table.row_count(), |solver| {
            solver.count_selections(&self.selected_rows, table.row_count())
        });
    }
}

/// Returns the sum of `count` over each row and all later rows. `count`'s bounds must contain it.
fn add_suffix_sums(count: Wire<'_>) -> Wire<'_> {
    let sums = count
        .table
        .add_witness("suffix sum", count.bounds, |solver| {
            solver.compute_suffix_sums(count)
        });
    (sums - sums.read_next_row() - count).assert_zero("suffix sum");
    sums
}
