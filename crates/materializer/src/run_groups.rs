//! The groups of an automatic view over all rows of a run.
//!
//! Hash tables assign the rows of each segment to groups. Meanwhile the other threads add the segment
//! before it to one aggregate each, so that few accumulators are in a processor's cache at a time.

mod accumulators;
mod assignment;
mod columns;

use std::{collections::BTreeSet, io, ops::RangeInclusive};

use rayon::prelude::*;
use tallyhouse_circuit::{Rollup, gadgets::Direction};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntVector, match_int_slice};
use tallyhouse_schema::{ColumnIndex, Layout};
use tallyhouse_storage::{StorageError, UnitReader};

use self::{
    accumulators::{Extremes, Sums},
    assignment::Groups,
    columns::SegmentColumns,
};

/// The extreme of some values, and how many of them have it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extreme {
    pub value: i128,
    /// 0 if there are no values.
    pub count: i64,
}

/// It runs on the current Rayon pool.
pub struct RunGrouping<'a> {
    pub segments: &'a [UnitReader<'a>],
    pub table: &'a Layout,
    pub rollup: &'a Rollup,
    pub max_group_count: usize,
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
        let (summands, extreme_columns) = (&self.rollup.summands, &self.rollup.computed.extremes);
        let mut columns = BTreeSet::from_iter(summands.iter().flat_map(Expr::list_columns));
        columns.extend(extreme_columns.iter().map(|(_, column)| column));
        let mut groups = Groups::new(&self.bound_keys()?);
        let mut assign_rows = |segment: &UnitReader| {
            let (keys, rows) = self.read_segment(segment, &columns)?;
            let indexes = groups.assign_rows(&keys, rows.row_count);
            if groups.group_count > self.max_group_count {
                let message = format!("the run has more than {} groups", self.max_group_count);
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, message).into());
            }
            Ok::<_, StorageError>((rows, indexes, groups.group_count))
        };
        let mut sums = vec![Sums::default(); summands.len()];
        let mut extremes = vec![Extremes::default(); extreme_columns.len()];
        let mut segments = self.segments.iter().map(&mut assign_rows);
        let mut next_segment = segments.next();
        while let Some((rows, indexes, count)) = next_segment.transpose()? {
            let add_sums = || {
                (sums.par_iter_mut().zip(summands))
                    .for_each(|(all, x)| all.add_rows(x, &rows, &indexes, count));
            };
            let add_extremes = || {
                (extremes.par_iter_mut().zip(extreme_columns))
                    .for_each(|(all, x)| all.add_rows(*x, &rows, &indexes, count));
            };
            next_segment =
                rayon::join(|| segments.next(), || rayon::join(add_extremes, add_sums)).0;
        }
        let keys = groups
            .keys
            .par_iter()
            .map(|values| collect_vector(values.iter().copied()));
        let (extremes, tie_counts): (Vec<_>, Vec<_>) =
            (extremes.into_par_iter().zip(extreme_columns))
                .map(|(all, (direction, _))| all.into_vectors(*direction))
                .unzip();
        let sums = sums.into_par_iter().map(Sums::into_vector);
        Ok(keys.chain(extremes).chain(tie_counts).chain(sums).collect())
    }

    /// Codes, digits and buckets all fit in 32 bits.
    fn bound_keys(&self) -> Result<Vec<RangeInclusive<i32>>, StorageError> {
        let mut bounds = Vec::new();
        for vector in &self.rollup.key_vectors {
            let (mut min, mut max) = (0, 0);
            for segment in self.segments {
                let (low, high) = segment.get_bounds(*vector)?;
                (min, max) = (low.as_i32().min(min), high.as_i32().max(max));
            }
            bounds.push(min..=max);
        }
        bounds.extend(self.rollup.computed.buckets.iter().map(|bucket| {
            let Expr::Step(_, function) = bucket else {
                return i32::MIN..=i32::MAX;
            };
            let values = function.iter_values().map(|value| value as i32);
            values.fold(0..=0, |all, x| x.min(*all.start())..=x.max(*all.end()))
        }));
        Ok(bounds)
    }

    /// Returns the value of `column` in each row, as the extreme of that row.
    pub(crate) fn read_values(
        &self,
        segment: &UnitReader,
        column: ColumnIndex,
    ) -> Result<Vec<Extreme>, StorageError> {
        let rows = SegmentColumns::new(segment, self.table, &[column].into())?;
        let values = rows.compute_values(&Expr::Value(column), I256::as_i128);
        let pairs = values
            .into_iter()
            .zip(rows.compute_values(&Expr::IsValid(column), I256::as_i64));
        Ok(pairs
            .map(|(value, count)| Extreme { value, count })
            .collect())
    }

    pub(crate) fn read_keys(&self, segment: &UnitReader) -> Result<Vec<Vec<i32>>, StorageError> {
        Ok(self.read_segment(segment, &BTreeSet::new())?.0)
    }

    /// Returns the values of each key, and `columns`.
    fn read_segment(
        &self,
        segment: &UnitReader,
        columns: &BTreeSet<ColumnIndex>,
    ) -> Result<(Vec<Vec<i32>>, SegmentColumns<'_>), StorageError> {
        fn convert_values<T: Copy + Into<I256>>(values: &[T]) -> Vec<i32> {
            values.iter().map(|x| (*x).into().as_i32()).collect()
        }
        let read_key = |vector: &_| {
            let values = segment.read_dense_vector(*vector)?;
            Ok(match_int_slice!(values.as_slice(), values => convert_values(values)))
        };
        let buckets = &self.rollup.computed.buckets;
        let all_columns = columns | &buckets.iter().flat_map(Expr::list_columns).collect();
        let mut rows = SegmentColumns::new(segment, self.table, &all_columns)?;
        let keys = (self.rollup.key_vectors.par_iter().map(read_key))
            .chain(
                buckets
                    .par_iter()
                    .map(|x| Ok(rows.compute_values(x, I256::as_i32))),
            )
            .collect::<Result<_, StorageError>>()?;
        rows.retain_columns(columns);
        Ok((keys, rows))
    }
}
