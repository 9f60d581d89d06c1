//! The groups of an automatic view over all rows of a run.
//!
//! One pass assigns each row to a group through hash tables. The aggregates of each column then take one
//! more pass, so that few accumulators are in memory and in the processor's cache at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use foldhash::HashMap;
use tallyhouse_circuit::{Rollup, gadgets::Direction};
use tallyhouse_plan::{Expr, Interval, TableBounds};
use tallyhouse_primitives::{I256, IntVector, match_int_slice};
use tallyhouse_schema::{ColumnIndex, Digit, Encoding, Layout};
use tallyhouse_storage::{StorageError, UnitReader};

use crate::evaluation::{BATCH_ROW_COUNT, ColumnValues, Integer, evaluate_rows};

/// One hash table maps this many keys of 32 bits, together with the result of the table before it.
const KEYS_PER_TABLE: usize = 3;

/// The sum of a segment of such values fits in 128 bits, which are several times faster than 256.
const MAX_NARROW_BITS: u32 = 96;

type Batch<T> = BTreeMap<ColumnIndex, ColumnValues<T>>;

/// The extreme of some values, and how many of them have it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extreme {
    pub value: i128,
    /// 0 if there are no values.
    pub count: i64,
}

pub(crate) struct RunGrouping<'a> {
    pub segments: &'a [UnitReader<'a>],
    pub table: &'a Layout,
    pub rollup: &'a Rollup,
    pub max_group_count: usize,
}

struct Groups {
    /// The group of each row of the run.
    indexes: Vec<u32>,
    /// The value of each key in each group.
    keys: Vec<Vec<i32>>,
    row_counts: Vec<u32>,
}

pub(crate) fn collect_vector<T: Into<I256>>(values: impl Iterator<Item = T> + Clone) -> IntVector {
    let values = values.map(Into::into);
    let (min, max) = (values.clone()).fold((I256::ZERO, I256::ZERO), |(min, max), x| {
        (x.min(min), x.max(max))
    });
    IntVector::collect_in_range(values, min, max)
}

impl Extreme {
    /// Returns whether the value changes.
    #[inline]
    pub fn merge_with(&mut self, direction: Direction, other: Self) -> bool {
        let is_beyond = match direction {
            Direction::Min => other.value < self.value,
            Direction::Max => other.value > self.value,
        };
        let is_new = other.count > 0 && (is_beyond || self.count == 0);
        if is_new {
            *self = other;
        } else if other.value == self.value {
            self.count += other.count;
        }
        is_new
    }

    /// Returns each row's extreme number `index`, given all `vectors` of a view.
    pub fn iter_stored(
        vectors: &[IntVector],
        rollup: &Rollup,
        index: usize,
    ) -> impl Iterator<Item = Self> {
        let (extremes, first_sum) = (
            &rollup.computed.extremes,
            vectors.len() - rollup.summands.len(),
        );
        let [values, tie_counts] = [2, 1].map(|x| {
            vectors[first_sum - x * extremes.len() + index]
                .as_slice()
                .iter()
        });
        let value_counts = vectors[first_sum + rollup.find_value_count(extremes[index].1)]
            .as_slice()
            .iter();
        (values.zip(tie_counts).zip(value_counts)).map(|((value, tie_count), value_count)| Self {
            value: value.as_i128(),
            count: (tie_count.as_i64() + 1) * i64::from(value_count > 0),
        })
    }

    fn iter_values(column: &ColumnValues<i128>) -> impl Iterator<Item = Self> {
        (column.values.iter().zip(&column.validity)).map(|(value, is_valid)| Self {
            value: *value,
            count: i64::from(*is_valid),
        })
    }

    /// Returns the vectors of the values and of the tie counts.
    pub fn build_vectors(extremes: &[Self]) -> (IntVector, IntVector) {
        (
            collect_vector(extremes.iter().map(|x| x.value)),
            collect_vector(extremes.iter().map(|x| (x.count - 1).max(0))),
        )
    }
}

impl RunGrouping<'_> {
    /// Returns the view's vectors. Fails with [`io::ErrorKind::FileTooLarge`] if they would have more
    /// than `max_group_count` rows.
    pub fn group_rows(&self) -> Result<Vec<IntVector>, StorageError> {
        let (groups, rollup) = (self.assign_groups()?, self.rollup);
        let mut sums =
            vec![collect_vector(groups.row_counts.iter().copied()); rollup.summands.len()];
        let mut extremes = vec![Extreme::build_vectors(&[]); rollup.computed.extremes.len()];
        let mut passes = BTreeMap::<BTreeSet<ColumnIndex>, [Vec<usize>; 2]>::new();
        for (index, summand) in rollup
            .summands
            .iter()
            .enumerate()
            .filter(|x| *x.1 != Expr::TRUE)
        {
            match self.is_narrow(summand) {
                true => passes.entry(summand.list_columns()).or_default()[0].push(index),
                false => sums[index] = self.compute_wide_sums(&groups, summand)?,
            }
        }
        for (index, (_, column)) in rollup.computed.extremes.iter().enumerate() {
            passes.entry([*column].into()).or_default()[1].push(index);
        }
        for (columns, [sum_indexes, extreme_indexes]) in passes {
            let group_count = groups.row_counts.len();
            let mut totals = vec![vec![0i128; group_count]; sum_indexes.len()];
            let mut bounds = vec![vec![Extreme::default(); group_count]; extreme_indexes.len()];
            let mut later_indexes = &groups.indexes[..];
            for segment in self.segments {
                self.visit_batches::<i128>(segment, &columns, |batch, row_count| {
                    let indexes = later_indexes
                        .split_off(..row_count)
                        .expect("each row has a group");
                    for (totals, index) in totals.iter_mut().zip(&sum_indexes) {
                        let values = evaluate_rows(&rollup.summands[*index], batch, row_count);
                        (indexes.iter().zip(values))
                            .for_each(|(group, x)| totals[*group as usize] += x);
                    }
                    for (bounds, index) in bounds.iter_mut().zip(&extreme_indexes) {
                        let (direction, column) = rollup.computed.extremes[*index];
                        for (group, value) in
                            indexes.iter().zip(Extreme::iter_values(&batch[&column]))
                        {
                            bounds[*group as usize].merge_with(direction, value);
                        }
                    }
                })?;
            }
            for (totals, index) in totals.into_iter().zip(sum_indexes) {
                sums[index] = collect_vector(totals.iter().copied());
            }
            for (bounds, index) in bounds.into_iter().zip(extreme_indexes) {
                extremes[index] = Extreme::build_vectors(&bounds);
            }
        }
        let (extremes, tie_counts): (Vec<_>, Vec<_>) = extremes.into_iter().unzip();
        let keys = groups
            .keys
            .iter()
            .map(|values| collect_vector(values.iter().copied()));
        Ok(keys.chain(extremes).chain(tie_counts).chain(sums).collect())
    }

    fn is_narrow(&self, expression: &Expr) -> bool {
        let bounds =
            TableBounds::from_values(self.table.columns().iter().map(
                |column| match &column.encoding {
                    Encoding::Digits(digits) => {
                        let sum_digits = |get: fn(&Digit) -> i128| {
                            digits
                                .iter()
                                .map(|x| I256::from(get(x)) * x.weight)
                                .sum::<I256>()
                        };
                        Interval::new(sum_digits(|x| x.min), sum_digits(|x| x.max))
                    }
                    Encoding::Code(_) | Encoding::Text(_) => Interval::new(0, I256::MAX),
                },
            ));
        let mut is_narrow = true;
        expression.visit_nodes(&mut |node| {
            is_narrow &= bounds
                .bound_expression(node)
                .is_ok_and(|x| x.fits_bits(MAX_NARROW_BITS));
        });
        is_narrow
    }

    fn compute_wide_sums(
        &self,
        groups: &Groups,
        summand: &Expr,
    ) -> Result<IntVector, StorageError> {
        let (mut totals, mut indexes) = (
            vec![I256::ZERO; groups.row_counts.len()],
            groups.indexes.iter(),
        );
        for segment in self.segments {
            self.visit_batches::<I256>(segment, &summand.list_columns(), |batch, row_count| {
                for (value, group) in evaluate_rows(summand, batch, row_count)
                    .into_iter()
                    .zip(&mut indexes)
                {
                    totals[*group as usize] += value;
                }
            })?;
        }
        Ok(IntVector::from_values(&totals))
    }

    fn visit_batches<T: Integer>(
        &self,
        segment: &UnitReader,
        columns: &BTreeSet<ColumnIndex>,
        mut visit: impl FnMut(&Batch<T>, usize),
    ) -> Result<(), StorageError> {
        let layouts = columns
            .iter()
            .map(|x| (*x, &self.table.columns()[usize::from(*x)]));
        let vectors = layouts
            .clone()
            .flat_map(|(_, layout)| layout.list_vectors());
        let vectors = vectors.map(|x| Ok((x, segment.read_dense_vector(x)?)));
        let vectors = vectors.collect::<Result<BTreeMap<_, _>, StorageError>>()?;
        let row_count = segment.info().row_count as usize;
        for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let rows = start..row_count.min(start + BATCH_ROW_COUNT);
            let read_column =
                |layout| ColumnValues::new(layout, |x| vectors[&x].as_slice(), rows.clone());
            visit(
                &layouts
                    .clone()
                    .map(|(x, layout)| (x, read_column(layout)))
                    .collect(),
                rows.len(),
            );
        }
        Ok(())
    }

    /// Returns the value of `column` in each row, as the extreme of that row.
    pub fn read_values(
        &self,
        segment: &UnitReader,
        column: ColumnIndex,
    ) -> Result<Vec<Extreme>, StorageError> {
        let mut values = Vec::new();
        self.visit_batches::<i128>(segment, &[column].into(), |batch, _| {
            values.extend(Extreme::iter_values(&batch[&column]))
        })?;
        Ok(values)
    }

    /// Codes, digits and buckets all fit in 32 bits.
    pub fn read_keys(&self, segment: &UnitReader) -> Result<Vec<Vec<i32>>, StorageError> {
        fn convert_values<T: Copy + Into<I256>>(values: &[T]) -> Vec<i32> {
            values.iter().map(|x| (*x).into().as_i32()).collect()
        }
        let mut keys = Vec::new();
        for vector in &self.rollup.key_vectors {
            let values = segment.read_dense_vector(*vector)?;
            keys.push(match_int_slice!(values.as_slice(), values => convert_values(values)));
        }
        for bucket in &self.rollup.computed.buckets {
            let mut values = Vec::with_capacity(segment.info().row_count as usize);
            self.visit_batches::<i128>(segment, &bucket.list_columns(), |batch, row_count| {
                values.extend(
                    evaluate_rows(bucket, batch, row_count)
                        .iter()
                        .map(|x| *x as i32),
                )
            })?;
            keys.push(values);
        }
        Ok(keys)
    }

    /// # Soundness
    ///
    /// Circuits bound a stored sum as that of one segment, so a group with as many rows is closed.
    fn assign_groups(&self) -> Result<Groups, StorageError> {
        let key_count = self.rollup.key_vectors.len() + self.rollup.computed.buckets.len();
        let mut tables = vec![
            HashMap::<[i32; KEYS_PER_TABLE + 1], i32>::default();
            key_count.div_ceil(KEYS_PER_TABLE)
        ];
        let mut groups = Groups {
            indexes: Vec::with_capacity(
                self.segments
                    .iter()
                    .map(|x| x.info().row_count as usize)
                    .sum(),
            ),
            keys: vec![Vec::new(); key_count],
            row_counts: Vec::new(),
        };
        // The last group of each distinct combination of keys.
        let mut open_groups = Vec::<u32>::new();
        for segment in self.segments {
            let (keys, row_count) = (self.read_keys(segment)?, segment.info().row_count);
            let mut ids = vec![0; row_count as usize];
            for (table, keys) in tables.iter_mut().zip(keys.chunks(KEYS_PER_TABLE)) {
                for (row, id) in ids.iter_mut().enumerate() {
                    let next_id = table.len() as i32;
                    let key = std::array::from_fn(|index| keys.get(index).map_or(*id, |x| x[row]));
                    *id = *table.entry(key).or_insert(next_id);
                }
            }
            for (row, id) in ids.into_iter().map(|id| id as usize).enumerate() {
                if open_groups
                    .get(id)
                    .is_none_or(|x| groups.row_counts[*x as usize] == row_count)
                {
                    open_groups.resize(open_groups.len().max(id + 1), 0);
                    open_groups[id] = groups.row_counts.len() as u32;
                    groups.row_counts.push(0);
                    (groups.keys.iter_mut().zip(&keys)).for_each(|(all, x)| all.push(x[row]));
                }
                groups.row_counts[open_groups[id] as usize] += 1;
                groups.indexes.push(open_groups[id]);
            }
            if groups.row_counts.len() > self.max_group_count {
                let message = format!("the run has more than {} groups", self.max_group_count);
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, message).into());
            }
        }
        Ok(groups)
    }
}
