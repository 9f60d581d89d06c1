//! Saturating interval arithmetic.

use tallyhouse_field::Backend;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntSlice, match_int_slice};

/// Operations on [`Interval`] that never fail. A saturated end means "unbounded".
pub trait IntervalExt: Copy {
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
    /// Bounds the floor division by a divisor, which is treated as at least 1.
    fn divide(self, divisor: Self) -> Self;
    /// Clamps both ends into `limits`.
    fn clamp_to(self, limits: Self) -> Self;
    fn include_zero(self) -> Self;
    fn contains(self, value: I256) -> bool;
    fn is_point(self) -> bool;
    /// Returns `max - min`.
    fn get_span(self) -> I256;
    /// Returns the bit length of `max - min`.
    fn count_bits(self) -> u32;
    /// Returns the largest absolute value.
    fn get_magnitude(self) -> I256;
}

impl IntervalExt for Interval {
    fn add(self, other: Self) -> Self {
        Self {
            min: self.min.saturating_add(other.min),
            max: self.max.saturating_add(other.max),
        }
    }

    fn subtract(self, other: Self) -> Self {
        Self {
            min: self.min.saturating_sub(other.max),
            max: self.max.saturating_sub(other.min),
        }
    }

    fn multiply(self, other: Self) -> Self {
        combine_corners(self, other, |x, y| {
            match (i64::try_from(x), i64::try_from(y)) {
                (Ok(x), Ok(y)) => I256::new(i128::from(x) * i128::from(y)),
                _ => x.saturating_mul(y),
            }
        })
    }

    fn divide(self, divisor: Self) -> Self {
        combine_corners(self, divisor, divide_floor)
    }

    fn clamp_to(self, limits: Self) -> Self {
        let clamp = |value: I256| value.max(limits.min).min(limits.max);
        Self::new(clamp(self.min), clamp(self.max))
    }

    fn include_zero(self) -> Self {
        self.union(Self::from_point(0))
    }

    fn contains(self, value: I256) -> bool {
        self.min <= value && value <= self.max
    }

    fn is_point(self) -> bool {
        self.min == self.max
    }

    fn get_span(self) -> I256 {
        self.max.saturating_sub(self.min)
    }

    fn count_bits(self) -> u32 {
        count_bits(self.get_span())
    }

    fn get_magnitude(self) -> I256 {
        self.max.max(self.min.saturating_neg())
    }
}

/// Returns the least and the greatest of `values`, or 0 if there are none.
#[allow(clippy::useless_conversion, reason = "one body for all widths")]
pub fn find_bounds(values: IntSlice) -> Interval {
    match_int_slice!(values, values => {
        let first = values.first().copied().unwrap_or_default();
        let (min, max) = Backend::default().vectorize(
            #[inline(always)]
            || values.iter().fold((first, first), |(min, max), x| (min.min(*x), max.max(*x))),
        );
        Interval::new(I256::from(min), I256::from(max))
    })
}

fn combine_corners(left: Interval, right: Interval, operate: fn(I256, I256) -> I256) -> Interval {
    let apply = |x| {
        Interval::from_point(operate(x, right.min))
            .union(Interval::from_point(operate(x, right.max)))
    };
    apply(left.min).union(apply(left.max))
}

/// Returns the bit length of `value`, or 0 if it is negative.
pub fn count_bits(value: I256) -> u32 {
    I256::BITS - value.max(I256::ZERO).leading_zeros()
}

/// Returns `floor(dividend / max(divisor, 1))`.
pub fn divide_floor(dividend: I256, divisor: I256) -> I256 {
    let divisor = divisor.max(I256::ONE);
    match (i64::try_from(dividend), i64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => dividend.div_euclid(divisor).into(),
        _ => dividend.div_euclid(divisor),
    }
}

/// Serializes a list of intervals as the list of their ends. Use with `#[serde(with)]`.
pub mod interval_list {
    use serde::{Deserializer, Serializer};
    use tallyhouse_plan::Interval;
    use tallyhouse_primitives::codec::wide_integers;

    pub fn serialize<S: Serializer>(list: &[Interval], serializer: S) -> Result<S::Ok, S::Error> {
        let ends = Vec::from_iter(list.iter().flat_map(|bounds| [bounds.min, bounds.max]));
        wide_integers::serialize(&ends, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Interval>, D::Error> {
        let ends = wide_integers::deserialize(input)?;
        let pairs = ends.as_chunks().0.iter();
        Ok(pairs.map(|[min, max]| Interval::new(*min, *max)).collect())
    }
}

/// Returns the element-wise union of lists of equal length.
pub fn unite_bounds(lists: impl IntoIterator<Item = Vec<Interval>>) -> Vec<Interval> {
    combine_lists(lists, Interval::union)
}

/// Returns the element-wise sum of lists of equal length.
pub fn add_bounds(lists: impl IntoIterator<Item = Vec<Interval>>) -> Vec<Interval> {
    combine_lists(lists, Interval::add)
}

fn combine_lists(
    lists: impl IntoIterator<Item = Vec<Interval>>,
    combine: fn(Interval, Interval) -> Interval,
) -> Vec<Interval> {
    let combine_pair = |left: Vec<Interval>, right: Vec<Interval>| {
        (left.into_iter().zip(right))
            .map(|(x, y)| combine(x, y))
            .collect()
    };
    lists.into_iter().reduce(combine_pair).unwrap_or_default()
}
