//! The public day bounds of date and timestamp columns other than the time column.
//!
//! Anyone can read a unit's bounds and compare them across appends, so none is the day of one row.

use std::{ops::RangeInclusive, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{IntSlice, codec::Extension};

use crate::{
    Column, ColumnIndex, DayRange, Dictionaries, Encoding, Layout, Role, TableSchema, Value,
    value::DAY_LIMITS,
};

/// The number of rows that lie close to each bound of a full unit.
const MIN_SHARING_ROWS: usize = 32;
/// The smallest multiple of days to which a bound is rounded if too few rows have its exact day.
const MIN_STEP_DAYS: i32 = 4;
/// The distances from the anchor day that bounds over few rows can have.
const WINDOW_DISTANCES: [i32; 5] = [1 << 10, 1 << 12, 1 << 14, 1 << 16, 1 << 23];

/// A day range for each of some columns. The days of any other column are unknown or unrestricted.
///
/// Cloning takes constant time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnDays {
    /// The least and the greatest cohort of the rows, which decides from which day they are live.
    #[serde(with = "Extension::<4>")]
    cohorts: [CohortId; 2],
    ranges: Arc<[(ColumnIndex, DayRange)]>,
}

/// Identifies the rows that a table saved under one retention policy. Cohort 0 was saved under none.
pub type CohortId = u32;

impl ColumnDays {
    pub fn get(&self, column: ColumnIndex) -> Option<DayRange> {
        let index = self
            .ranges
            .binary_search_by_key(&column, |entry| entry.0)
            .ok()?;
        Some(self.ranges.get(index)?.1)
    }

    /// Returns the ranges in ascending order of column index.
    pub fn iter(&self) -> impl Iterator<Item = (ColumnIndex, DayRange)> {
        self.ranges.iter().copied()
    }

    /// Returns the bounds of the rows of both operands. It has the columns that both have.
    pub fn union(&self, other: &Self) -> Self {
        let ([first, last], [other_first, other_last]) = (self.cohorts, other.cohorts);
        let ranges = (self.iter())
            .filter_map(|(column, days)| Some((column, days.union(other.get(column)?))));
        Self {
            cohorts: [first.min(other_first), last.max(other_last)],
            ..ranges.collect()
        }
    }

    pub fn get_cohorts(&self) -> RangeInclusive<CohortId> {
        let [first, last] = self.cohorts;
        first..=last
    }

    pub fn set_cohort(&mut self, cohort: CohortId) {
        self.cohorts = [cohort; 2];
    }

    /// Returns whether the ranges overlap in every column that both operands have.
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.iter()).all(|(column, days)| other.get(column).is_none_or(|x| x.overlaps(days)))
    }

    /// Returns whether the columns ascend, and each empty range is [`DayRange::EMPTY`]. Decoding
    /// does not check this.
    pub fn is_canonical(&self) -> bool {
        self.ranges.is_sorted_by(|left, right| left.0 < right.0)
            && (self.iter()).all(|(_, days)| !days.is_empty() || days == DayRange::EMPTY)
    }
}

impl FromIterator<(ColumnIndex, DayRange)> for ColumnDays {
    fn from_iter<I: IntoIterator<Item = (ColumnIndex, DayRange)>>(entries: I) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(column, _)| *column);
        match entries.is_empty() {
            true => Self::default(),
            false => Self {
                cohorts: [0; 2],
                ranges: entries.into(),
            },
        }
    }
}

impl TableSchema {
    /// Returns the columns that a unit's [`ColumnDays`] bound.
    pub fn iter_bounded_columns(&self) -> impl Iterator<Item = (ColumnIndex, &Column)> {
        self.iter_columns().filter(|(_, column)| {
            column.data_type.ticks_per_day().is_some()
                && !matches!(column.role, Role::Time | Role::Identifier)
        })
    }
}

/// Computes the [`ColumnDays`] of a table's units. All replicas get the same result.
#[derive(Clone, Copy)]
pub struct DayBounder<'a> {
    pub schema: &'a TableSchema,
    /// Any version that has the rows' codes.
    pub dictionaries: &'a Dictionaries,
    /// A day that does not depend on any row: that of the table's creation.
    pub anchor_day: i32,
}

impl DayBounder<'_> {
    /// Bounds the non-NULL values of a unit, given all of its `vectors`. A unit that is not full
    /// can grow by one row at a time, so it gets a range of years.
    pub fn compute_bounds(&self, vectors: &[IntSlice<'_>], is_full: bool) -> ColumnDays {
        self.compute_partial_bounds(0, vectors, is_full)
    }

    /// As [`Self::compute_bounds`], for consecutive whole columns that start at `first_vector`.
    pub fn compute_partial_bounds(
        &self,
        first_vector: usize,
        vectors: &[IntSlice<'_>],
        is_full: bool,
    ) -> ColumnDays {
        let layout = Layout::new(self.schema);
        let bound_column = |(index, column)| {
            let days = self.read_days(&layout, index, column, first_vector, vectors)?;
            let range = match days.len() {
                0 if is_full => return Some((index, DayRange::EMPTY)),
                MIN_SHARING_ROWS.. if is_full => bound_many_days(days),
                _ => self.bound_few_days(&days),
            };
            let first = range.first.max(*DAY_LIMITS.start() as i32);
            let last = range.last.min(*DAY_LIMITS.end() as i32);
            Some((index, DayRange { first, last }))
        };
        (self.schema.iter_bounded_columns())
            .filter_map(bound_column)
            .collect()
    }

    /// Returns the day of each non-NULL value of `column`, or `None` if a code is unknown.
    fn read_days(
        &self,
        layout: &Layout,
        index: ColumnIndex,
        column: &Column,
        first_vector: usize,
        vectors: &[IntSlice<'_>],
    ) -> Option<Vec<i32>> {
        let column_layout = layout.get_column(index)?;
        let get_vector = |vector| {
            vectors
                .get(usize::from(vector).checked_sub(first_vector)?)
                .copied()
        };
        get_vector(*column_layout.list_vectors().first()?)?;
        match &column_layout.encoding {
            Encoding::Code(vector) => {
                let dictionary = self.dictionaries.get(&index);
                let codes = get_vector(*vector)?.iter().filter(|code| *code != 0);
                codes
                    .map(|code| match dictionary?.get_value(code.as_u32())? {
                        Value::Integer(ticks) => column.data_type.convert_to_day(*ticks),
                        _ => None,
                    })
                    .collect()
            }
            Encoding::Digits(digits) => {
                let ticks_per_day = i128::from(column.data_type.ticks_per_day()?);
                let mut days = vec![0; vectors.first()?.len()];
                for digit in digits.iter().filter(|x| x.weight >= ticks_per_day) {
                    let weight = (digit.weight / ticks_per_day) as i32;
                    for (day, value) in days.iter_mut().zip(get_vector(digit.vector)?.iter()) {
                        *day += weight * value.as_i32();
                    }
                }
                if let Some(vector) = column_layout.validity {
                    let mut flags = get_vector(vector)?.iter();
                    days.retain(|_| flags.next().is_some_and(|flag| flag != 0));
                }
                Some(days)
            }
            Encoding::Text(_) => None,
        }
    }

    fn bound_few_days(&self, days: &[i32]) -> DayRange {
        let find_distance = |sign: i32| {
            let offsets = days.iter().map(|day| sign * (day - self.anchor_day));
            let max_offset = offsets.fold(0, i32::max);
            (WINDOW_DISTANCES.into_iter())
                .find(|distance| *distance >= max_offset)
                .unwrap_or(max_offset)
        };
        DayRange {
            first: self.anchor_day - find_distance(-1),
            last: self.anchor_day + find_distance(1),
        }
    }
}

/// `days` has at least `MIN_SHARING_ROWS` elements.
fn bound_many_days(mut days: Vec<i32>) -> DayRange {
    let first = find_lower_bound(&mut days);
    // The complement reverses the order, and maps aligned intervals to aligned intervals.
    days.iter_mut().for_each(|day| *day = !*day);
    let last = !find_lower_bound(&mut days);
    DayRange { first, last }
}

/// Returns the minimum if `MIN_SHARING_ROWS` rows have it. Otherwise rounds it down to a multiple
/// of the smallest power of two for which that many rows lie within two steps of the result.
fn find_lower_bound(days: &mut [i32]) -> i32 {
    let (lower_days, &mut shared_day, _) = days.select_nth_unstable(MIN_SHARING_ROWS - 1);
    let min_day = lower_days.iter().copied().fold(shared_day, i32::min);
    if min_day == shared_day {
        return min_day;
    }
    let min_day = min_day.min(shared_day - MIN_STEP_DAYS);
    let mut step = MIN_STEP_DAYS;
    while (min_day & -step) + 2 * step <= shared_day {
        step *= 2;
    }
    min_day & -step
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{DataType, MICROSECONDS_PER_DAY, RowBatch};

    const ANCHOR_DAY: i32 = 20_000;

    /// Returns the bounds of `days`, which must be equal for every encoding of a day.
    fn compute_range(days: &[Option<i32>], is_full: bool) -> DayRange {
        let columns = [
            (DataType::Date, Role::Plain),
            (DataType::TimestampTz, Role::Plain),
            (DataType::Date, Role::Dimension),
            (DataType::Timestamp, Role::Dimension),
            (DataType::Date, Role::Identifier),
            (DataType::Date, Role::Time),
        ];
        let build_column =
            |(data_type, role)| Column::new(format!("{data_type}{role:?}"), data_type, role);
        let schema = TableSchema::new(columns.map(build_column).to_vec()).unwrap();
        let build_values = |(data_type, _)| {
            let to_value = |day: i32| match data_type {
                DataType::Date => Value::Integer(day.into()),
                _ => Value::Integer(i128::from(day + 1) * i128::from(MICROSECONDS_PER_DAY) - 1),
            };
            Vec::from_iter(days.iter().map(|day| day.map_or(Value::Null, to_value)))
        };
        let batch = RowBatch {
            columns: columns.map(build_values).to_vec(),
        };
        let dictionaries = [2, 3]
            .map(|index| (index, batch.columns[usize::from(index)].clone().into()))
            .into();
        let rows = batch.encode(&schema, &dictionaries).unwrap();
        let bounder = DayBounder {
            schema: &schema,
            dictionaries: &dictionaries,
            anchor_day: ANCHOR_DAY,
        };
        let vectors = Vec::from_iter(rows.vectors.iter().map(|vector| vector.as_slice()));
        let bounds = bounder.compute_bounds(&vectors, is_full);
        let range = bounds.get(0).unwrap();
        assert_eq!(bounds, (0..4).map(|index| (index, range)).collect());
        assert!((days.iter().flatten()).all(|day| (range.first..=range.last).contains(day)));
        range
    }

    #[test]
    fn days_that_many_rows_share_are_exact() {
        for first in [-719_162, -3, 20_478, 2_932_893] {
            let days = Vec::from_iter((0..200).map(|row| (row % 5 < 4).then_some(first + row % 5)));
            let last = first + 3;
            assert_eq!(compute_range(&days, true), DayRange { first, last });
        }
        assert_eq!(compute_range(&[None; 200], true), DayRange::EMPTY);
    }

    #[test]
    fn an_outlier_is_revealed_only_in_proportion_to_its_distance() {
        let mut days = vec![Some(20_470); 40];
        let mut outliers = BTreeMap::<_, Vec<i32>>::new();
        for distance in (-600..600).filter(|x: &i32| *x != 0) {
            days[0] = Some(20_470 + distance);
            let range = compute_range(&days, true);
            assert!(range.last - range.first <= 4 * distance.abs().max(2));
            (outliers.entry((range.first, range.last)).or_default()).push(distance.abs());
        }
        for distances in outliers.values().filter(|x| x.iter().all(|x| *x < 599)) {
            assert!(
                distances.len() as i32 >= MIN_STEP_DAYS.max(distances[0] / 4),
                "{distances:?}"
            );
        }
    }

    #[test]
    fn an_append_to_a_partial_page_reveals_only_a_range_of_years() {
        let expected = compute_range(&[None], false);
        for day in [ANCHOR_DAY - 1_024, ANCHOR_DAY, ANCHOR_DAY + 1_024] {
            assert_eq!(compute_range(&[Some(day)], false), expected);
            assert_eq!(compute_range(&[Some(day); 100], false), expected);
            assert_eq!(compute_range(&[Some(day), None, None], true), expected);
        }
        for day in [-719_162, 0, ANCHOR_DAY + 1_025, 2_932_896] {
            assert!(compute_range(&[Some(day)], false).contains_range(expected));
        }
    }
}
