//! The public day bounds of date and timestamp columns.
//!
//! Anyone can read a unit's bounds and compare them across appends, so none is the day of one row.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::IntSlice;

use crate::{
    Column, ColumnIndex, DayRange, Dictionaries, Encoding, Layout, Role, TableSchema, Value,
    value::DAY_LIMITS,
};

/// The number of rows that lie close to each bound of a full unit.
const MIN_SHARING_ROWS: usize = 32;
/// With fewer rows, one outlier would determine the steps of both bounds of the time column.
const MIN_ROUNDED_ROWS: usize = 2 * MIN_SHARING_ROWS;
/// The smallest multiple of days to which a bound is rounded if too few rows have its exact day.
const MIN_STEP_DAYS: i32 = 4;
/// The multiple of days to which few rows extend the range of the time column.
const EXTENSION_STEP_DAYS: i32 = 32;
/// The distances from the anchor day that bounds over few rows can have.
const WINDOW_DISTANCES: [i32; 5] = [1 << 10, 1 << 12, 1 << 14, 1 << 16, 1 << 23];

const VALID_DAYS: DayRange = DayRange {
    first: *DAY_LIMITS.start() as i32,
    last: *DAY_LIMITS.end() as i32,
};

/// A day range for each of some columns. The days of any other column are unknown or unrestricted.
///
/// Cloning takes constant time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnDays(Arc<[(ColumnIndex, DayRange)]>);

impl ColumnDays {
    pub fn get(&self, column: ColumnIndex) -> Option<DayRange> {
        let index = self.0.binary_search_by_key(&column, |entry| entry.0).ok()?;
        Some(self.0.get(index)?.1)
    }

    /// Returns the ranges in ascending order of column index.
    pub fn iter(&self) -> impl Iterator<Item = (ColumnIndex, DayRange)> {
        self.0.iter().copied()
    }

    /// Returns the bounds of the rows of both operands. It has the columns that both have.
    pub fn union(&self, other: &Self) -> Self {
        (self.iter())
            .filter_map(|(column, days)| Some((column, days.union(other.get(column)?))))
            .collect()
    }

    /// Returns whether the ranges overlap in every column that both operands have.
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.iter()).all(|(column, days)| other.get(column).is_none_or(|x| x.overlaps(days)))
    }

    /// Returns whether the columns ascend, and each empty range is [`DayRange::EMPTY`]. Decoding
    /// does not check this.
    pub fn is_canonical(&self) -> bool {
        self.0.is_sorted_by(|left, right| left.0 < right.0)
            && (self.iter()).all(|(_, days)| !days.is_empty() || days == DayRange::EMPTY)
    }
}

impl FromIterator<(ColumnIndex, DayRange)> for ColumnDays {
    fn from_iter<I: IntoIterator<Item = (ColumnIndex, DayRange)>>(entries: I) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(column, _)| *column);
        match entries.is_empty() {
            true => Self::default(),
            false => Self(entries.into()),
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

/// Computes the day bounds of a table's units. All replicas get the same result.
#[derive(Clone, Copy)]
pub struct DayBounder<'a> {
    pub schema: &'a TableSchema,
    /// Any version that has the rows' codes.
    pub dictionaries: &'a Dictionaries,
    /// A day that does not depend on any row: that of the table's creation.
    pub anchor_day: i32,
    /// The public range of the time column in the whole table, before the append.
    pub table_days: DayRange,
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
            Some((index, clamp_to_valid_days(range)))
        };
        (self.schema.iter_bounded_columns())
            .filter_map(bound_column)
            .collect()
    }

    /// Bounds the non-NULL values of a unit's time column. `previous_days` are the public bounds of
    /// the rows before the new ones in their lane, or empty.
    ///
    /// The table's range sizes the calendars of its plans, so rounding widens it only on a side
    /// where a row lies beyond it.
    pub fn bound_time_column(&self, vectors: &[IntSlice<'_>], previous_days: DayRange) -> DayRange {
        let Some((index, column)) = self.schema.find_time_column() else {
            return DayRange::EMPTY;
        };
        let Some(mut days) = self.read_days(&Layout::new(self.schema), index, column, vectors)
        else {
            return VALID_DAYS;
        };
        let table = self.table_days.union(previous_days);
        let exact =
            (days.iter().copied().map(DayRange::from_day)).fold(DayRange::EMPTY, DayRange::union);
        // A step that ends just beyond the table's range must not single out the days in between.
        let first = exact.first.min(table.first.saturating_sub(MIN_STEP_DAYS));
        let last = exact.last.max(table.last.saturating_add(MIN_STEP_DAYS));
        let rounded = match days.len() {
            0 if vectors.first().is_some_and(|x| x.len() < MIN_ROUNDED_ROWS) => return table,
            0 => return DayRange::EMPTY,
            MIN_ROUNDED_ROWS.. => {
                for (edge, moved_edge, is_beyond) in [
                    (exact.first, first, exact.first < table.first),
                    (exact.last, last, exact.last > table.last),
                ] {
                    let rows = Vec::from_iter(
                        days.iter_mut()
                            .filter(|day| **day == edge)
                            .take(MIN_SHARING_ROWS),
                    );
                    if rows.len() < MIN_SHARING_ROWS && is_beyond {
                        rows.into_iter().for_each(|day| *day = moved_edge);
                    }
                }
                bound_many_days(days)
            }
            _ if previous_days.contains_range(exact) => previous_days,
            _ => DayRange {
                first: first & -EXTENSION_STEP_DAYS,
                last: last | (EXTENSION_STEP_DAYS - 1),
            },
        };
        clamp_to_valid_days(DayRange {
            first: match exact.first < table.first {
                true => rounded.first,
                false => rounded.first.max(table.first),
            },
            last: match exact.last > table.last {
                true => rounded.last,
                false => rounded.last.min(table.last),
            },
        })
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

fn clamp_to_valid_days(range: DayRange) -> DayRange {
    DayRange {
        first: range.first.max(VALID_DAYS.first),
        last: range.last.min(VALID_DAYS.last),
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
            table_days: DayRange::EMPTY,
        };
        let vectors = Vec::from_iter(rows.vectors.iter().map(|vector| vector.as_slice()));
        let bounds = bounder.compute_bounds(&vectors, is_full);
        let range = bounds.get(0).unwrap();
        assert_eq!(bounds, (0..4).map(|index| (index, range)).collect());
        assert!((days.iter().flatten()).all(|day| (range.first..=range.last).contains(day)));
        range
    }

    fn bound_time_column(days: &[i32], table_days: DayRange) -> DayRange {
        bound_next_unit(days, table_days, DayRange::EMPTY)
    }

    fn bound_next_unit(days: &[i32], table_days: DayRange, previous_days: DayRange) -> DayRange {
        let schema =
            TableSchema::new(vec![Column::new("day", DataType::Date, Role::Time)]).unwrap();
        let values = days.iter().map(|day| Value::Integer((*day).into()));
        let batch = RowBatch {
            columns: vec![values.collect()],
        };
        let bounder = DayBounder {
            schema: &schema,
            dictionaries: &Dictionaries::new(),
            anchor_day: ANCHOR_DAY,
            table_days,
        };
        let rows = batch.encode(&schema, bounder.dictionaries).unwrap();
        let vectors = Vec::from_iter(rows.vectors.iter().map(|vector| vector.as_slice()));
        let range = bounder.bound_time_column(&vectors, previous_days);
        assert!((days.iter()).all(|day| (range.first..=range.last).contains(day)));
        range
    }

    const TABLE_DAYS: DayRange = DayRange {
        first: 20_001,
        last: 20_094,
    };

    #[test]
    fn no_bound_of_the_time_column_determines_the_day_of_one_row() {
        for (row_count, shared_day) in [0, 31, 63].into_iter().flat_map(|count| {
            [20_001, 20_002, 20_005, 20_050, 20_089, 20_093, 20_094].map(|day| (count, day))
        }) {
            for table_days in [DayRange::EMPTY, TABLE_DAYS] {
                let mut candidates = BTreeMap::<_, Vec<i32>>::new();
                for day in 19_456..20_480 {
                    let days = [vec![shared_day; row_count], vec![day]].concat();
                    let range = bound_time_column(&days, table_days);
                    (candidates.entry((range.first, range.last)).or_default()).push(day);
                }
                // A day may show if many rows of the unit or the table have it.
                let shared_days = [shared_day, table_days.first, table_days.last];
                candidates.retain(|_, days| row_count < 63 || !shared_days.contains(&days[0]));
                for days in candidates.values() {
                    assert!(
                        days.len() > 1,
                        "{row_count} rows on day {shared_day}: {days:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn rows_within_the_range_of_the_time_column_do_not_widen_it() {
        assert_eq!(bound_time_column(&[20_050], TABLE_DAYS), TABLE_DAYS);
        assert_eq!(
            bound_time_column(&[20_050; 64], TABLE_DAYS),
            DayRange::from_day(20_050)
        );
        let previous_days = DayRange {
            first: 20_049,
            last: 20_050,
        };
        for (day, expected) in [(20_050, previous_days), (20_051, TABLE_DAYS)] {
            assert_eq!(bound_next_unit(&[day], TABLE_DAYS, previous_days), expected);
        }
        for row_count in 1..200 {
            let days = Vec::from_iter((0..row_count).map(|row| TABLE_DAYS.first + row * 7 % 94));
            assert!(TABLE_DAYS.contains_range(bound_time_column(&days, TABLE_DAYS)));
        }
    }

    #[test]
    fn a_unit_outside_the_range_of_the_time_column_is_not_extended_across_it() {
        for start in [TABLE_DAYS.first - 500, TABLE_DAYS.last + 500] {
            // The first and the last day have 10 rows each.
            let days = Vec::from_iter((90..310).map(|row| start + row / 100));
            let range = bound_time_column(&days, TABLE_DAYS);
            assert!(range.last - range.first <= 4 * MIN_STEP_DAYS, "{range:?}");
        }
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
