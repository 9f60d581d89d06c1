//! One aggregate of every group. Each has 64 bits until a value or a sum needs more.

use tallyhouse_circuit::gadgets::Direction;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::ColumnIndex;

use super::{
    Extreme, collect_vector,
    columns::{Batch, SegmentColumns},
};

/// The sum of a group is that of its entries in both lists. `wide` may be shorter.
#[derive(Clone, Default)]
pub(super) struct Sums {
    narrow: Vec<i64>,
    wide: Vec<I256>,
}

/// As [`Sums`]. `narrow` has maxima, and complements the values for a minimum.
#[derive(Clone, Default)]
pub(super) struct Extremes {
    narrow: Vec<i64>,
    narrow_counts: Vec<u32>,
    wide: Vec<Extreme>,
}

fn get_entry<T: Clone + Default>(entries: &mut Vec<T>, group: u32) -> &mut T {
    entries.resize(entries.len().max(group as usize + 1), T::default());
    &mut entries[group as usize]
}

fn get_complement_mask(direction: Direction) -> i64 {
    match direction {
        Direction::Min => -1,
        Direction::Max => 0,
    }
}

impl Sums {
    /// `groups` has the group of each row, which is below `group_count`.
    pub fn add_rows(
        &mut self,
        summand: &Expr,
        rows: &SegmentColumns,
        groups: &[u32],
        group_count: usize,
    ) {
        self.narrow.resize(group_count, 0);
        let narrow = &mut self.narrow[..];
        rows.visit_batches(summand, |range, batch| match batch {
            Batch::Narrow(values) => {
                for (group, value) in groups[range].iter().zip(values) {
                    let sum = &mut narrow[*group as usize];
                    match sum.checked_add(*value) {
                        Some(total) => *sum = total,
                        None => {
                            *get_entry(&mut self.wide, *group) +=
                                I256::from(std::mem::replace(sum, *value))
                        }
                    }
                }
            }
            Batch::Wide(values) => {
                for (group, value) in groups[range].iter().zip(values) {
                    *get_entry(&mut self.wide, *group) += value;
                }
            }
        });
    }

    pub fn into_vector(self) -> IntVector {
        let wide = self.wide.iter().chain(std::iter::repeat(&I256::ZERO));
        collect_vector((self.narrow.iter().zip(wide)).map(|(x, y)| y.wrapping_add((*x).into())))
    }
}

impl Extremes {
    /// See [`Sums::add_rows`].
    pub fn add_rows(
        &mut self,
        (direction, column): (Direction, ColumnIndex),
        rows: &SegmentColumns,
        groups: &[u32],
        group_count: usize,
    ) {
        self.narrow.resize(group_count, i64::MIN);
        self.narrow_counts.resize(group_count, 0);
        let (narrow, mask) = (&mut self.narrow[..], get_complement_mask(direction));
        let validity = rows.compute_values(&Expr::IsValid(column), |x| x.as_u8() != 0);
        rows.visit_batches(&Expr::Value(column), |range, batch| {
            let rows = groups[range.clone()].iter().zip(&validity[range]);
            match batch {
                Batch::Narrow(values) => {
                    for ((group, is_valid), value) in rows.zip(values) {
                        let (value, max) = (value ^ mask, &mut narrow[*group as usize]);
                        if *is_valid & (value >= *max) {
                            let count = &mut self.narrow_counts[*group as usize];
                            (*count, *max) = (*count * u32::from(value == *max) + 1, value);
                        }
                    }
                }
                Batch::Wide(values) => {
                    for ((group, is_valid), value) in rows.zip(values) {
                        let extreme = Extreme {
                            value: value.as_i128(),
                            count: i64::from(*is_valid),
                        };
                        get_entry(&mut self.wide, *group).merge_with(direction, extreme);
                    }
                }
            }
        });
    }

    /// See [`Extreme::build_vectors`].
    pub fn into_vectors(mut self, direction: Direction) -> (IntVector, IntVector) {
        self.wide.resize(self.narrow.len(), Extreme::default());
        for (total, (max, count)) in self
            .wide
            .iter_mut()
            .zip(self.narrow.into_iter().zip(self.narrow_counts))
        {
            let (value, count) = ((max ^ get_complement_mask(direction)).into(), count.into());
            total.merge_with(direction, Extreme { value, count });
        }
        Extreme::build_vectors(&self.wide)
    }
}
