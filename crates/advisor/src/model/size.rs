//! The cells of a view in each partition, and the resources that views and indexes take.

use tallyhouse_ledger_types::{MAX_DEFAULT_INDEXES, SegmentInterval};
use tallyhouse_schema::{ColumnIndex, Layout, Role};

use super::{CostModel, Demand};
use crate::{
    Feature, RowSample, TableProfile,
    distribution::Distribution,
    key::GROWTH_EXPONENTS,
    sample::NULL,
    space::{Cuboid, IndexSet, iter_indexes},
};

/// Nanoseconds of one core that proves a row in [`ROW_PROOF_NS`]. `journal/cuboid-selection.md` has their sources.
const ROW_PROOF_NS: f64 = 400.0;
const GROUPING_NS_PER_ROW: f64 = 45.0;
const MERGE_NS_PER_CELL: f64 = 600.0;
const COMMITMENT_NS_PER_BIT: f64 = 25.0;
const INDEX_NS_PER_VECTOR: f64 = 200.0;
/// The records and calls of one generation, for each signer and each row of a segment.
const GENERATION_NS_PER_ROW: f64 = 60.0;
/// At a budget of 100%, all views may take as long to derive as the default indexes, and this many further ones.
const FURTHER_INDEX_EQUIVALENTS: f64 = 3.0;
/// At a budget of 100%, the cells of runs, which are stored until they are merged, may take this many times the
/// bytes of the rows.
const MAX_TEMPORARY_SHARE: f64 = 0.75;
/// Other views never leave the automatic ones less than this share of each limit.
const MIN_AVAILABLE_SHARE: f64 = 0.05;
const CELL_COPY_COUNT: f64 = 3.0;
/// An index stores the order of the rows, and commitments.
const INDEX_BYTES_PER_ROW: f64 = 2.5;
const DECLARED_BYTES_PER_VALUE: f64 = 1.5;
/// Assumed for each column that the sample lacks.
const UNSAMPLED_COLUMN_BITS: f64 = 96.0;
/// Packed values take this many bits more than their mean.
const PACKING_BITS: f64 = 3.0;
/// Nodes skip a view with too many cells, so its estimate keeps this share of the limit.
const CELL_LIMIT_SHARE: f64 = 0.9;
/// The cells of one run fit a node's memory if they have at most this many values for each row of a segment.
const MAX_GROUPED_VALUES_PER_ROW: f64 = 32.0;

/// Stored bytes, the time to derive them in units of a row's proof, temporary bytes, automatic views, and new indexes.
pub(crate) type Resources = [f64; 5];

#[derive(Clone, Copy)]
pub(super) struct Partition {
    pub tier: usize,
    /// The number of newer rows.
    pub start: f64,
    pub row_count: f64,
    /// It lacks a view that has more cells in one run.
    max_run_cells: f64,
}

pub(super) struct SortKey {
    pub column: ColumnIndex,
    pub is_time: bool,
    pub value_count: f64,
    /// At the view's growth exponent.
    pub power_sum: f64,
}

pub(crate) struct ViewModel {
    pub cuboid: Cuboid,
    pub keys: IndexSet,
    pub aggregates: IndexSet,
    pub resources: Resources,
    pub(super) sort_keys: Vec<SortKey>,
    /// An index into [`GROWTH_EXPONENTS`].
    pub(super) growth: usize,
    /// Those that have the view, each with its cells. The newest come first.
    partitions: Vec<(Partition, f64)>,
}

/// The partitions of one tier that a query reads of a view.
#[derive(Default)]
pub(super) struct ReadPartitions {
    pub partition_count: f64,
    pub cell_count: f64,
    /// The cells and the table's rows that lie in the window.
    pub window_cell_count: f64,
    pub table_rows: f64,
}

impl Partition {
    pub fn list_all(table: &TableProfile) -> [Vec<Self>; 2] {
        let count = table.segment_count;
        let [without_day, with_day] =
            [false, true].map(|x| Vec::from_iter(SegmentInterval::list_partitions(count, x)));
        let end = with_day.last().map_or(0, |x| x.end);
        let first_small = with_day
            .iter()
            .find(|x| f64::from(x.count_segments()) <= table.run_length);
        let small_start = first_small.map_or(end, |x| x.start);
        [without_day, with_day].map(|intervals| {
            Vec::from_iter(intervals.into_iter().rev().map(|segments| Self {
                tier: usize::from(segments.start >= small_start),
                start: f64::from(end - segments.end) * table.count_segment_rows(),
                row_count: f64::from(segments.count_segments()) * table.count_segment_rows(),
                max_run_cells: CELL_LIMIT_SHARE
                    * segments.count_max_source_cells(table.geometry) as f64,
            }))
        })
    }
}

impl ViewModel {
    pub(super) fn get_variant(&self, key: usize) -> Option<usize> {
        let mut keys = self.cuboid.keys.iter();
        keys.find_map(|(own, variant)| (*own == key).then_some(*variant))
    }

    pub fn count_cells(&self) -> f64 {
        self.partitions
            .iter()
            .map(|(_, cell_count)| cell_count)
            .sum()
    }

    /// Windows are assumed to end with the newest rows.
    pub(super) fn select_partitions(
        &self,
        demand: &Demand,
        tier: usize,
        has_window_keys: bool,
    ) -> ReadPartitions {
        let mut read = ReadPartitions::default();
        for (partition, cell_count) in self.partitions.iter().filter(|x| x.0.tier == tier) {
            let row_count = (demand.window_end - partition.start).min(partition.row_count);
            if row_count <= 0.0
                || !has_window_keys && partition.start + partition.row_count > demand.decided_end
            {
                break;
            }
            read.partition_count += 1.0;
            read.cell_count += cell_count;
            read.window_cell_count += cell_count * row_count / partition.row_count;
            read.table_rows += row_count;
        }
        read
    }
}

impl CostModel<'_> {
    /// Returns the bytes that one copy of a row takes.
    fn estimate_row_bytes(&self) -> f64 {
        let columns = self.table.schema.iter_columns();
        let bits = columns.map(|(index, column)| {
            let values = self.table.sample.get_sorted_values(index);
            let values = &values[values.partition_point(|value| *value == NULL)..];
            // No single value changes the estimate.
            let outlier_count = values.len() / 100;
            match &values[outlier_count..values.len() - outlier_count] {
                _ if column
                    .get_perturbation()
                    .is_some_and(|x| x.threshold.is_some()) =>
                {
                    4.0
                }
                [min, .., max] => libm::log2(max.abs_diff(*min) as f64 + 2.0) + PACKING_BITS,
                _ => UNSAMPLED_COLUMN_BITS,
            }
        });
        bits.sum::<f64>() / 8.0
    }

    /// The time is that of an index with all columns, so a narrower one shortens the derivation and buys no views.
    pub fn estimate_index_resources(&self) -> Resources {
        let (table, vector_count) = (self.table, Layout::new(self.table.schema).vector_count());
        let replicated_count = table
            .segment_count
            .min(table.replicated_segment_count.into());
        let stored_rows =
            table.count_rows() + f64::from(replicated_count) * table.count_segment_rows();
        [
            stored_rows * table.signer_count as f64 * INDEX_BYTES_PER_ROW,
            table.count_rows() * vector_count as f64 * INDEX_NS_PER_VECTOR / ROW_PROOF_NS,
            0.0,
            0.0,
            0.0,
        ]
    }

    /// Returns the bytes of all copies of the rows, and of the declared materialized views.
    pub fn estimate_fixed_bytes(&self) -> [f64; 2] {
        let declared_bytes = self.table.declared_values_per_row * DECLARED_BYTES_PER_VALUE;
        [self.estimate_row_bytes(), declared_bytes]
            .map(|x| x * self.table.count_rows() * self.table.signer_count as f64)
    }

    /// Returns what the declared materialized views and `index_count` indexes leave of the table's budget.
    pub fn compute_limits(&self, index_count: usize) -> Resources {
        let (table, index) = (self.table, self.estimate_index_resources());
        let [row_bytes, declared_bytes] = self.estimate_fixed_bytes();
        let sampled_columns = RowSample::list_columns(table.schema).into_iter();
        let has_role =
            |index: &ColumnIndex| table.schema.columns()[usize::from(*index)].role != Role::Plain;
        let default_index_count = sampled_columns
            .filter(|x| has_role(x) || table.is_time(*x))
            .take(MAX_DEFAULT_INDEXES)
            .count();
        let subtract = |total: f64, used: f64| {
            let total = total * f64::from(table.budget_percent) / 100.0;
            (total - used).max(total * MIN_AVAILABLE_SHARE)
        };
        [
            subtract(row_bytes, declared_bytes + index_count as f64 * index[0]),
            subtract(
                (default_index_count as f64 + FURTHER_INDEX_EQUIVALENTS) * index[1],
                index_count as f64 * index[1],
            ),
            subtract(MAX_TEMPORARY_SHARE * row_bytes, 0.0),
            table.max_view_count as f64,
            // A price is divided by its limit.
            table.max_new_index_count as f64 + 0.5,
        ]
    }

    /// Returns the bits of one cell of `cuboid`, if that stands for `row_count` rows on average.
    fn estimate_cell_bits(&self, cuboid: &Cuboid, row_count: f64) -> f64 {
        // Most cells have far fewer rows than the mean.
        let count_bits = PACKING_BITS + libm::log2(row_count.max(1.0)) * 0.75;
        let keys = cuboid.keys.iter();
        let key_bits =
            keys.map(|(key, x)| libm::log2(self.space.keys[*key].variants[*x].power_sums[0]));
        let aggregate_bits =
            iter_indexes(cuboid.aggregates).map(|x| match self.space.aggregates[x] {
                (Feature::Extreme(..), bits) => bits + 2.0 * PACKING_BITS,
                (_, bits) => bits + count_bits,
            });
        count_bits + key_bits.chain(aggregate_bits).sum::<f64>()
    }

    pub fn build_view(&self, cuboid: Cuboid) -> ViewModel {
        let (table, mut joint) = (self.table, Distribution::from_constant());
        // The times of the sample recur, shifted, in each period of this many rows.
        let mut period_rows = f64::INFINITY;
        let keys = || {
            (cuboid.keys.iter())
                .map(|(key, x)| (&self.space.keys[*key], &self.space.keys[*key].variants[*x]))
        };
        for (key, variant) in keys() {
            joint = joint.join_with(&variant.distribution);
            if key.is_time && variant.is_sort_key {
                period_rows =
                    period_rows.min(table.count_day_rows() / variant.distribution.sum_powers(2.0));
            }
        }
        let mut known_counts = Vec::<(f64, f64)>::new();
        let mut count_cells = |row_count: f64| {
            let known = known_counts.iter().find(|(other, _)| *other == row_count);
            known
                .copied()
                .unwrap_or_else(|| {
                    let period_count = 1.0 + row_count / period_rows;
                    known_counts.push((
                        row_count,
                        period_count * joint.count_groups(row_count / period_count),
                    ));
                    known_counts[known_counts.len() - 1]
                })
                .1
        };
        let (signer_count, mut resources) = (table.signer_count as f64, [0.0, 0.0, 0.0, 1.0, 0.0]);
        let value_count = (cuboid.keys.len() + cuboid.aggregates.count_ones() as usize + 1) as f64;
        let max_grouped_cells =
            MAX_GROUPED_VALUES_PER_ROW * table.count_segment_rows() / value_count;
        let mut partitions = Vec::new();
        for partition in &self.partitions[usize::from(period_rows.is_finite())] {
            let (row_count, run_rows) = (
                partition.row_count,
                partition.row_count.min(table.count_run_rows()),
            );
            let [cell_count, run_cell_count] = [row_count, run_rows].map(&mut count_cells);
            resources[1] += signer_count * row_count * GROUPING_NS_PER_ROW / ROW_PROOF_NS;
            if run_cell_count <= partition.max_run_cells.min(max_grouped_cells) {
                let bits = (cell_count + table.count_page_rows())
                    * self.estimate_cell_bits(&cuboid, row_count / cell_count);
                let partial_count = run_cell_count * row_count / run_rows;
                let signer_ns = partial_count * MERGE_NS_PER_CELL
                    + table.count_segment_rows() * GENERATION_NS_PER_ROW;
                resources[0] += CELL_COPY_COUNT * bits / 8.0;
                resources[1] +=
                    (signer_count * signer_ns + bits * COMMITMENT_NS_PER_BIT) / ROW_PROOF_NS;
                resources[2] += signer_count
                    * partial_count
                    * self.estimate_cell_bits(&cuboid, run_rows / run_cell_count)
                    / 8.0;
                partitions.push((*partition, cell_count));
            }
        }
        let day_rows = table.count_rows().min(period_rows) / 4.0;
        let exponent =
            libm::log2(joint.count_groups(2.0 * day_rows) / joint.count_groups(day_rows));
        let growth = (GROWTH_EXPONENTS.partition_point(|x| *x < exponent - 0.125))
            .min(GROWTH_EXPONENTS.len() - 1);
        let sort_keys = keys()
            .filter(|(_, variant)| variant.is_sort_key)
            .filter_map(|(key, variant)| {
                Some(SortKey {
                    column: key.get_column()?,
                    is_time: key.is_time,
                    value_count: variant.power_sums[0],
                    power_sum: variant.power_sums[growth],
                })
            });
        ViewModel {
            keys: cuboid.keys.iter().fold(0, |keys, (key, _)| keys | 1 << key),
            aggregates: cuboid.aggregates,
            sort_keys: sort_keys.collect(),
            cuboid,
            resources,
            growth,
            partitions,
        }
    }
}
