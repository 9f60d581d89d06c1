//! Predicts what a program costs to prove, for admission and scheduling.

use std::{collections::BTreeSet, time::Duration};

use tallyhouse_field::Backend;
use tallyhouse_primitives::{Geometry, Level, match_int_slice};
use tallyhouse_proof::{
    layout::{Layout, find_column_end},
    program::{Column, Node, Program, ProgramError, Table},
};

use crate::{
    kernels::{
        LARGE_TREE_BYTES, TreeStorage, estimate_lookup_bytes, estimate_row_sumcheck_bytes,
        estimate_tree_bytes, repeat_products,
    },
    protocol::fusion::{list_fusible_nodes, list_long_roots},
};

// Fitted on one Zen 5 core with AVX-512 IFMA; see journal/proof-system.md.
const FIXED_NS: u64 = 13_000_000;
/// For each unit level above the page.
const LEVEL_NS: u64 = 8_000_000;
/// One row of an interaction, and each of its first keys and weights.
const LEAF_NS: u64 = 30;
const LEAF_COLUMN_NS: u64 = 8;
const MAX_COSTLY_LEAF_COLUMNS: usize = 6;
/// How many times as long a leaf takes under [`TreeStorage::Compact`].
const COMPACT_LEAF_FACTOR: u64 = 4;
const LOOKUP_ROW_NS: u64 = 36;
const ROW_PRODUCT_NS: u64 = 2;
/// Includes reading an input and its hints.
const COMMITTED_VALUE_NS: u64 = 3;
const WITNESS_VALUE_NS: u64 = 90;
const FIELD_COMMITMENT_NS: u64 = 1_500;
const FIXED_BYTES: u64 = 16 << 20;
/// A look-up index, an index field or a fused column.
const INDEX_BYTES: u64 = 4;
/// The weights of a table's claims, or of one length: evaluations, next rows, their carries and padding.
const CLOSING_GROUPS_PER_TABLE: usize = 4;

/// The steps by which a processor is timed, and their time on the reference core.
const CALIBRATION_STEP_COUNT: usize = 1 << 10;
const CALIBRATION_TIME: Duration = Duration::from_micros(40);
/// The first run has cold caches.
const CALIBRATION_RUN_COUNT: usize = 4;

/// The resources that [`prove`](crate::prove) needs besides its arguments.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProverCost {
    /// On the backend of this process, with witnesses of small integers.
    pub cpu_time: Duration,
    /// The same on every backend. Errs high, by up to a factor of two on large scans. Idle buffers
    /// in the arena are extra.
    pub peak_memory_bytes: u64,
}

/// Returns how many times as long `backend` takes as IFMA, for the field kernels and for
/// commitments and openings. See journal/prover-kernels.md.
fn get_time_factors(backend: Backend) -> [f64; 2] {
    match backend {
        Backend::Portable => [7.5, 5.0],
        #[cfg(target_arch = "x86_64")]
        Backend::Avx2(_) => [2.5, 2.0],
        #[cfg(target_arch = "x86_64")]
        Backend::Ifma(_) => [1.0, 1.0],
    }
}

/// Returns the result of [`measure_time_factor`] for which this process's estimates are right.
pub fn get_assumed_time_factor() -> f64 {
    get_time_factors(Backend::default())[0]
}

/// Returns how many times as long as on the reference core, a Zen 5 with IFMA, field arithmetic takes
/// on the calling thread now. `read_clock` returns that thread's CPU time.
pub fn measure_time_factor(read_clock: impl Fn() -> Duration) -> f64 {
    let times = (0..CALIBRATION_RUN_COUNT).map(|_| {
        let start = read_clock();
        repeat_products(Backend::default(), CALIBRATION_STEP_COUNT);
        read_clock() - start
    });
    (times.fold(Duration::MAX, Duration::min)).div_duration_f64(CALIBRATION_TIME)
}

/// Estimates the CPU time of a proof that does not depend on its rows.
pub fn estimate_fixed_time() -> Duration {
    Duration::from_nanos(FIXED_NS).mul_f64(get_time_factors(Backend::default())[1])
}

/// Estimates the cost of proving `program`.
pub fn estimate_cost(geometry: Geometry, program: &Program) -> Result<ProverCost, ProgramError> {
    estimate_backend_cost(Backend::default(), geometry, program)
}

pub(crate) fn estimate_backend_cost(
    backend: Backend,
    geometry: Geometry,
    program: &Program,
) -> Result<ProverCost, ProgramError> {
    let layout = Layout::new(geometry, program)?;
    let leaf_factor = match TreeStorage::get_current() {
        TreeStorage::Default => 1,
        TreeStorage::Compact => COMPACT_LEAF_FACTOR,
    };
    let mut bus_leaves = 0;
    let (mut field_ns, mut sumcheck_bytes, mut derived_bytes) = (0, 0, 0);
    for (index, table) in program.tables.iter().enumerate() {
        // The prover skips the rows on which all columns are zero.
        let columns = table.columns().iter();
        let ends = columns.map(|column| find_column_end(geometry, program, table, column));
        let row_count = ends.max().unwrap_or(0) as u64;
        bus_leaves += table.interactions.len() as u64 * row_count;
        for interaction in &table.interactions {
            let column_count =
                (interaction.key.len() + interaction.weights.len()).min(MAX_COSTLY_LEAF_COLUMNS);
            field_ns += leaf_factor * (LEAF_NS + LEAF_COLUMN_NS * column_count as u64) * row_count;
        }
        let column_bytes: u64 = table.columns().iter().map(count_derived_bytes).sum();
        let fused_bytes =
            INDEX_BYTES * (list_fusible_nodes(table).len() + list_long_roots(table).len()) as u64;
        derived_bytes += (column_bytes + fused_bytes) * row_count;
        let degrees = layout.layers.iter().map(|layer| layer.tables[index].degree);
        if let Some(degree @ 1..) = degrees.max() {
            let product_count = count_products(table);
            field_ns += ROW_PRODUCT_NS * product_count * degree as u64 * row_count;
            sumcheck_bytes +=
                estimate_row_sumcheck_bytes(table, product_count as usize, row_count as usize)
                    as u64;
        }
    }
    let lookup_leaves = (layout.lookup_groups.iter())
        .map(|group| (group.row_count + group.entries.len()) as u64)
        .sum::<u64>();
    derived_bytes += INDEX_BYTES * lookup_leaves;
    let upper_levels =
        (layout.opening_bits - layout.page_bits()) / usize::from(geometry.fanout_bits);
    let committed_values: usize = layout.units.iter().map(|unit| unit.row_count).sum();
    let witness_values: usize = program.witnesses.iter().map(|x| x.row_count).sum();
    field_ns += LOOKUP_ROW_NS * lookup_leaves + COMMITTED_VALUE_NS * committed_values as u64;
    let curve_ns = FIXED_NS
        + LEVEL_NS * upper_levels as u64
        + WITNESS_VALUE_NS * witness_values as u64
        + FIELD_COMMITMENT_NS * layout.count_pushforward_entries() as u64;
    // The closing sumcheck holds four pages for each distinct point and witness length.
    let page_capacity = geometry.row_capacity(Level::Page);
    let lengths = BTreeSet::from_iter(program.witnesses.iter().map(|x| x.row_count));
    let group_count = CLOSING_GROUPS_PER_TABLE * (program.tables.len() + lengths.len());
    let group_count = group_count.min(program.witnesses.len()).min(page_capacity);
    let closing_bytes = 4 * 32 * page_capacity * group_count;
    // The two trees and the sumchecks run one after the other.
    let lookup_bytes = (layout.lookup_groups.iter())
        .map(|group| estimate_lookup_bytes(group.row_count, group.entries.len()))
        .sum::<usize>();
    let lookup_bytes = lookup_bytes + lookup_bytes.min(LARGE_TREE_BYTES);
    let tree_bytes = estimate_tree_bytes(bus_leaves as usize).max(lookup_bytes) as u64;
    let phase_bytes = tree_bytes.max(sumcheck_bytes).max(closing_bytes as u64);
    let [field_factor, curve_factor] = get_time_factors(backend);
    let time_ns = field_ns as f64 * field_factor + curve_ns as f64 * curve_factor;
    Ok(ProverCost {
        cpu_time: Duration::from_nanos(time_ns as u64),
        peak_memory_bytes: FIXED_BYTES + derived_bytes + phase_bytes,
    })
}

/// Returns the bytes a row that the prover allocates for `column`.
fn count_derived_bytes(column: &Column) -> u64 {
    match column {
        Column::Committed(_) | Column::Explicit(_) => 0,
        Column::Indicator(_) | Column::Derived(_) => 1,
        Column::IndexBits { .. } => INDEX_BYTES,
        Column::Next(_) => 8,
        Column::Lookup { values, .. } => {
            match_int_slice!(values.as_slice(), values => values.first().map_or(0, size_of_val) as u64)
        }
    }
}

/// Counts the products of two non-constant expressions.
fn count_products(table: &Table) -> u64 {
    let is_product = |node: &&Node| match **node {
        Node::Mul(x, y) => table.get_degree(x) > 0 && table.get_degree(y) > 0,
        _ => false,
    };
    table.nodes().iter().filter(is_product).count() as u64
}
