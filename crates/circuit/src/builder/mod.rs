//! Builds a program and, for the prover, its witnesses in the same pass.
//!
//! The verifier runs the same code and skips every closure that computes witness values, so the
//! program depends only on public data and on the capacity classes that the proof names.

mod circuit;
mod evaluation;
mod lookup;
mod wire;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::Arc,
};

pub(crate) use circuit::{Circuit, CircuitProof, FormatVersion};
pub(crate) use evaluation::{Evaluator, Lane, collect_narrowest, copy_runs, split_tasks};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{Geometry, I256, IntSlice, IntVector};
use tallyhouse_proof::{Column, Expr, MIN_ROW_BITS, Table, UnitShape, ValueVector, VectorId};
pub(crate) use wire::Wire;

use crate::interval::IntervalExt;

/// log2 of the most pages of a table that is not large.
const MAX_SMALL_TABLE_PAGE_BITS: u32 = 4;
/// The capacity class of a sparse table with a few thousand groups.
const TYPICAL_CAPACITY_CLASS: u8 = 2;

/// Which side builds the program.
#[derive(Clone, Copy)]
pub(crate) enum Role<'a> {
    /// `parts` holds the rows of every unit that [`Builder::add_input`] refers to.
    Prover { parts: &'a [IntSlice<'a>] },
    /// `capacity_classes` holds every class that the prover named, in order.
    Verifier {
        version: FormatVersion,
        capacity_classes: &'a [u8],
    },
    /// Assumes typical classes, or else the most expensive ones.
    Estimator { is_worst_case: bool },
}

/// Changes a witness, given its label, before anything else is derived from it.
#[cfg(test)]
pub(crate) type Tamper<'a> = &'a dyn Fn(&'static str, &mut Vec<I256>);

pub(crate) struct Builder<'a> {
    pub geometry: Geometry,
    /// The most groups of an output table for which the prover has memory.
    pub max_group_count: usize,
    /// Set by a prover that has found more. Its witnesses are then meaningless.
    pub has_excess_groups: Cell<bool>,
    role: Role<'a>,
    state: RefCell<State>,
    #[cfg(test)]
    pub tamper: Option<Tamper<'a>>,
}

#[derive(Default)]
struct State {
    circuit: Circuit,
    bus_count: u32,
    has_fixed_classes: bool,
    /// The bus and the prover's multiplicities of the range table of each bit width.
    range_tables: BTreeMap<u32, (u32, Vec<i64>)>,
    /// The committed look-ups, by table, index and length.
    lookups: HashMap<(usize, Expr, usize), SharedLookup>,
    /// The bits that gadgets derived, by table, gadget label and input.
    derived_bits: HashMap<(usize, &'static str, Expr), Expr>,
}

/// The bus of a committed look-up, and the index of its public table.
#[derive(Clone, Copy)]
struct SharedLookup {
    bus: u32,
    public_table: usize,
}

/// A table under construction.
#[derive(Clone, Copy)]
pub(crate) struct TableRef<'a> {
    pub builder: &'a Builder<'a>,
    index: usize,
    pub row_bits: u32,
}

/// Classes grow fourfold from a quarter of a page to 16 pages, and twofold from there.
fn get_class_capacity(geometry: Geometry, class: u8) -> usize {
    let bits = u32::from(geometry.page_bits) - 2 + u32::from(class) + u32::from(class.min(3));
    1 << bits.min(usize::BITS - 2)
}

/// Returns the capacity of the lowest class that holds `group_count` groups.
pub(crate) fn find_class_capacity(geometry: Geometry, group_count: usize) -> usize {
    let mut capacities = (0..u8::MAX).map(|class| get_class_capacity(geometry, class));
    (capacities.find(|capacity| *capacity >= group_count)).unwrap_or(usize::MAX)
}

/// Drops trailing zeros, so that the proof system skips the unused rows of a sparse table.
fn trim_zeros(vector: &mut IntVector) {
    fn trim<T: Default + PartialEq>(values: &mut Vec<T>) {
        let last_row = values.iter().rposition(|value| *value != T::default());
        values.truncate(last_row.map_or(0, |row| row + 1));
    }
    match vector {
        IntVector::U8(values) => trim(values),
        IntVector::U16(values) => trim(values),
        IntVector::I32(values) => trim(values),
        IntVector::I64(values) => trim(values),
        IntVector::Wide(values) => trim(values),
    }
}

impl<'a> Builder<'a> {
    pub fn new(geometry: Geometry, role: Role<'a>) -> Self {
        Self {
            geometry,
            max_group_count: usize::MAX,
            has_excess_groups: Cell::new(false),
            role,
            state: RefCell::default(),
            #[cfg(test)]
            tamper: None,
        }
    }

    pub fn is_prover(&self) -> bool {
        matches!(self.role, Role::Prover { .. })
    }

    /// Returns whether the program may use the strategies that `version` added.
    pub fn has_version(&self, version: FormatVersion) -> bool {
        version <= self.state.borrow().circuit.version.get_proved_version()
            && !matches!(self.role, Role::Verifier { version: named, .. } if named < version)
    }

    /// Sets [`Circuit::version`].
    pub fn set_version(&self, version: FormatVersion) {
        self.state.borrow_mut().circuit.version = version;
    }

    /// Adds a table of at least `row_count` rows.
    pub fn add_table(&'a self, label: &'static str, row_count: usize) -> TableRef<'a> {
        let row_bits = row_count.next_power_of_two().ilog2().max(MIN_ROW_BITS);
        let tables = &mut self.state.borrow_mut().circuit.program.tables;
        tables.push(Table::new(label, row_bits));
        TableRef {
            builder: self,
            index: tables.len() - 1,
            row_bits,
        }
    }

    /// Declares a vector that was committed earlier, from the shape and part index of each unit.
    pub fn add_input(&self, units: impl IntoIterator<Item = (UnitShape, usize)>) -> VectorId {
        let (shapes, part_indexes) = units.into_iter().unzip();
        let circuit = &mut self.state.borrow_mut().circuit;
        circuit.input_parts.push(part_indexes);
        circuit.program.add_input(shapes)
    }

    /// Adds to [`Circuit::group_cell_count`].
    pub fn record_group_cells(&self, row_count: usize, column_count: usize) {
        let total = &mut self.state.borrow_mut().circuit.group_cell_count;
        *total = total.saturating_add(row_count.saturating_mul(column_count) as u64);
    }

    pub fn add_bus(&self) -> u32 {
        let mut state = self.state.borrow_mut();
        state.bus_count += 1;
        state.bus_count
    }

    /// Returns the capacity of the smallest class.
    pub fn get_least_capacity(&self) -> usize {
        get_class_capacity(self.geometry, 0)
    }

    /// Returns a public capacity of at most `max_count.next_power_of_two()` rows that holds
    /// `get_count()`. The proof reveals its class, unless `max_count` fits the smallest one.
    pub fn choose_capacity(&self, max_count: usize, get_count: impl FnOnce() -> usize) -> usize {
        let get_capacity =
            |class| (max_count.min(get_class_capacity(self.geometry, class))).next_power_of_two();
        if max_count <= get_capacity(0) {
            return get_capacity(0);
        }
        get_capacity(self.exchange_class(TYPICAL_CAPACITY_CLASS, || {
            let count = get_count().min(max_count);
            let class = (0..u8::MAX).find(|class| get_capacity(*class) >= count);
            class.unwrap_or(u8::MAX)
        }))
    }

    /// Returns the capacity that holds `max_group_count` groups. The prover names its class even if
    /// classes are fixed, since it follows from the prover's memory and from no row.
    pub fn exchange_group_limit(&self) -> usize {
        let get_capacity = |class| get_class_capacity(self.geometry, class);
        let class = (0..u8::MAX).find(|class| get_capacity(*class) >= self.max_group_count);
        let class = match self.role {
            Role::Verifier {
                capacity_classes, ..
            } => self.get_next_class(capacity_classes),
            _ => class.unwrap_or(u8::MAX),
        };
        self.state.borrow_mut().circuit.capacity_classes.push(class);
        get_capacity(class)
    }

    fn get_next_class(&self, named_classes: &[u8]) -> u8 {
        let index = self.state.borrow().circuit.capacity_classes.len();
        named_classes.get(index).copied().unwrap_or_default()
    }

    /// Returns the number in `0..=max_class` that the prover names, and that the proof reveals.
    /// Higher classes must cost more, and the circuit must be sound for each of them.
    pub fn choose_class(
        &self,
        label: &'static str,
        max_class: usize,
        get_class: impl FnOnce() -> usize,
    ) -> usize {
        let class = self.exchange_class(0, || {
            let class = self.intercept_values(label, IntVector::U8(vec![get_class() as u8]));
            class.as_slice().get_padded(0).as_u8()
        });
        usize::from(class).min(max_class)
    }

    /// As [`Self::choose_class`], for `option_count` strategies that pay off only on some rows.
    /// Estimates and fixed classes use none of them.
    pub fn choose_option(
        &self,
        label: &'static str,
        option_count: usize,
        get_option: impl FnOnce() -> Option<usize>,
    ) -> Option<usize> {
        if matches!(self.role, Role::Estimator { .. }) {
            return None;
        }
        let class = self.choose_class(label, option_count, || get_option().unwrap_or(option_count));
        (class < option_count).then_some(class)
    }

    /// If `is_fixed`, every later class is the highest one, which holds any rows. The program then
    /// depends on public data alone.
    pub fn set_fixed_classes(&self, is_fixed: bool) {
        self.state.borrow_mut().has_fixed_classes = is_fixed;
    }

    pub fn has_fixed_classes(&self) -> bool {
        self.state.borrow().has_fixed_classes
    }

    fn exchange_class(&self, typical_class: u8, get_class: impl FnOnce() -> u8) -> u8 {
        if self.state.borrow().has_fixed_classes {
            return u8::MAX;
        }
        let class = match self.role {
            Role::Prover { .. } => get_class(),
            Role::Verifier {
                capacity_classes, ..
            } => self.get_next_class(capacity_classes),
            Role::Estimator {
                is_worst_case: true,
            } => u8::MAX,
            Role::Estimator { .. } => typical_class,
        };
        self.state.borrow_mut().circuit.capacity_classes.push(class);
        class
    }

    /// Adds the range tables and returns everything that was built.
    pub fn finish(&'a self) -> Circuit {
        let range_tables = std::mem::take(&mut self.state.borrow_mut().range_tables);
        for (bits, (bus, multiplicities)) in range_tables {
            let table = self.add_table("range", 1 << bits);
            let values = table.read_index_bits(0, bits);
            table.receive_lookups(bus, &[values], 1 << bits, || multiplicities);
        }
        let mut circuit = self.state.take().circuit;
        circuit.choose_block_witnesses(self.geometry);
        circuit
    }

    /// Lets a test change values that the prover chooses freely.
    pub fn intercept_values(&self, label: &'static str, values: IntVector) -> IntVector {
        #[cfg(test)]
        if let Some(tamper) = self.tamper {
            let mut values = Vec::from_iter(values.as_slice().iter());
            tamper(label, &mut values);
            return IntVector::from_values(&values);
        }
        let _ = label;
        values
    }
}

impl<'a> TableRef<'a> {
    pub fn row_count(self) -> usize {
        1 << self.row_bits
    }

    /// Returns whether the cost per row outweighs the fixed cost of virtual look-ups.
    pub fn is_large(self) -> bool {
        self.row_bits > u32::from(self.builder.geometry.page_bits) + MAX_SMALL_TABLE_PAGE_BITS
    }

    pub fn add_constant(self, value: impl Into<I256>) -> Wire<'a> {
        let value = value.into();
        let expression = self.edit(|table| table.add_constant(value));
        Wire::new(self, expression, Interval::from_point(value))
    }

    pub fn read_column(self, column: Column, bounds: Interval) -> Wire<'a> {
        let is_lookup = column.get_operand().is_some();
        let mut wire = Wire::new(self, self.edit(|table| table.add_column(column)), bounds);
        wire.reads_lookup = is_lookup;
        wire
    }

    /// Returns the column that is 1 on the rows in `ranges`.
    pub fn read_indicator(self, ranges: impl IntoIterator<Item = Range<usize>>) -> Wire<'a> {
        let mut merged: Vec<Range<usize>> = Vec::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            match merged.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => merged.push(range),
            }
        }
        match &merged[..] {
            [] => self.add_constant(0),
            [range] if range.len() == self.row_count() => self.add_constant(1),
            _ => self.read_column(Column::Indicator(merged), Interval::BOOLEAN),
        }
    }

    /// Returns the column that is 1 on the first `row_count` rows.
    pub fn read_prefix_indicator(self, row_count: usize) -> Wire<'a> {
        self.read_indicator(std::iter::once(0..row_count))
    }

    pub fn read_index_bits(self, shift: u32, width: u32) -> Wire<'a> {
        if width == 0 {
            return self.add_constant(0);
        }
        let bounds = Interval::new(0, (I256::ONE << width) - 1);
        self.read_column(Column::IndexBits { shift, width }, bounds)
    }

    /// Returns a column of public values, which lie in `bounds`, extended with zeros.
    pub fn read_public(self, values: impl Into<Arc<IntVector>>, bounds: Interval) -> Wire<'a> {
        self.read_column(Column::Explicit(values.into()), bounds.include_zero())
    }

    /// Adds a committed column that is zero from row `row_count` on.
    ///
    /// # Soundness
    ///
    /// `bounds` describes the honest values. Nothing but the caller's constraints enforces it.
    pub fn add_short_witness(
        self,
        label: &'static str,
        row_count: usize,
        bounds: Interval,
        compute_values: impl FnOnce() -> IntVector,
    ) -> Wire<'a> {
        self.add_any_witness(row_count, bounds, || {
            let mut values = self.builder.intercept_values(label, compute_values());
            trim_zeros(&mut values);
            ValueVector::Int(values)
        })
    }

    /// Adds a committed column that spans the table. See [`Self::add_short_witness`].
    pub fn add_witness(
        self,
        label: &'static str,
        bounds: Interval,
        compute_values: impl FnOnce() -> IntVector,
    ) -> Wire<'a> {
        self.add_short_witness(label, self.row_count(), bounds, compute_values)
    }

    /// Adds a witness whose value on each row is `compute_row` of `inputs` on that row.
    pub fn derive_witness<const N: usize>(
        self,
        label: &'static str,
        bounds: Interval,
        inputs: [Wire<'a>; N],
        compute_row: impl Fn([I256; N]) -> I256 + Sync,
    ) -> Wire<'a> {
        fn map_rows<L: Lane, const N: usize>(
            evaluator: &Evaluator,
            row_count: usize,
            compute_row: impl Fn([I256; N]) -> I256 + Sync,
        ) -> IntVector {
            let values = evaluator.map_blocks(row_count, |inputs: &[&[L]], outputs| {
                for (row, output) in outputs.iter_mut().enumerate() {
                    *output =
                        L::from_wide(compute_row(std::array::from_fn(|x| inputs[x][row].into())));
                }
            });
            collect_narrowest(values.iter().copied(), I256::ZERO)
        }
        self.add_witness(label, bounds, || {
            let evaluator = Evaluator::new(self, &inputs);
            match bounds.fits_bits(63) && inputs.iter().all(|x| x.bounds.fits_bits(63)) {
                true => map_rows::<i64, N>(&evaluator, self.row_count(), compute_row),
                false => map_rows::<I256, N>(&evaluator, self.row_count(), compute_row),
            }
        })
    }

    /// Like [`Self::add_short_witness`], but the values may be field elements, in which case no
    /// wire that reads them can be evaluated.
    pub fn add_any_witness(
        self,
        row_count: usize,
        bounds: Interval,
        compute_values: impl FnOnce() -> ValueVector,
    ) -> Wire<'a> {
        let values = self.builder.is_prover().then(compute_values);
        let vector = {
            let circuit = &mut self.builder.state.borrow_mut().circuit;
            circuit.witnesses.extend(values.map(Arc::new));
            circuit.witness_bounds.push(bounds);
            circuit.program.add_witness(row_count, false)
        };
        self.read_column(Column::Committed(vector), bounds)
    }

    /// Adds `weights` to the entry `key` of `bus` on every row.
    pub fn add_interaction(self, bus: u32, key: &[Wire<'a>], weights: &[Wire<'a>]) {
        let [key, weights] = [key, weights].map(|wires| wires.iter().map(|x| x.expression));
        self.edit(|table| table.add_interaction(bus, key.collect(), weights.collect()));
    }

    /// Offers `key` on the first `row_count` rows to the tables that look it up on `bus`.
    pub fn receive_lookups(
        self,
        bus: u32,
        key: &[Wire<'a>],
        row_count: usize,
        count_lookups: impl FnOnce() -> Vec<i64>,
    ) {
        let bounds = Interval::new(0, i64::MAX);
        let counts = self.add_short_witness("multiplicity", row_count, bounds, || {
            IntVector::I64(count_lookups())
        });
        self.add_interaction(bus, key, &[-counts]);
    }

    fn edit<T>(self, edit: impl FnOnce(&mut Table) -> T) -> T {
        edit(&mut self.builder.state.borrow_mut().circuit.program.tables[self.index])
    }
}
