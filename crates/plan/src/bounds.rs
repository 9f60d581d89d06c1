//! Interval arithmetic over expressions.

use serde::{Serialize, Serializer};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{Column, ColumnIndex, DayRange, MAX_ENCODED_TEXT, Role, TableSchema};

use crate::{
    AVERAGE_FACTOR, Aggregate, AggregateFunction, Expr, PlanError, QueryPlan,
    noise::{MAX_ROW_KEY_OPERANDS, ROW_KEY_ROOT_BITS},
};

/// Results of arithmetic stay below 2^200, so that a sum of 2^48 of them cannot wrap in the field.
pub(crate) const MAX_ARITHMETIC_BITS: u32 = 200;
pub(crate) const MAX_ROW_COUNT: u64 = 1 << 48;

/// An inclusive range of integers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Interval {
    pub min: I256,
    pub max: I256,
}

/// What is publicly known about the values of a set of rows.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub struct TableBounds {
    columns: Vec<ColumnBounds>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
struct ColumnBounds {
    value: Interval,
    validity: Interval,
}

impl Serialize for Interval {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        tallyhouse_primitives::codec::wide_integers::serialize(&[self.min, self.max], serializer)
    }
}

impl Interval {
    pub const BOOLEAN: Self = Self {
        min: I256::ZERO,
        max: I256::ONE,
    };

    pub fn new(min: impl Into<I256>, max: impl Into<I256>) -> Self {
        Self {
            min: min.into(),
            max: max.into(),
        }
    }

    pub fn from_point(value: impl Into<I256> + Copy) -> Self {
        Self::new(value, value)
    }

    /// Returns the smallest interval that contains both.
    pub fn union(self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
        }
    }

    pub fn is_boolean(self) -> bool {
        self.min >= 0 && self.max <= 1
    }

    /// Returns whether every value has a magnitude below 2^`bits`.
    pub fn fits_bits(self, bits: u32) -> bool {
        let limit = I256::ONE << bits;
        self.min > -limit && self.max < limit
    }

    /// Bounds an operation that is monotonic in each operand, from its values at the corners.
    fn combine_corners(
        self,
        other: Self,
        operate: fn(I256, I256) -> Option<I256>,
    ) -> Result<Self, PlanError> {
        let corners = [
            (self.min, other.min),
            (self.min, other.max),
            (self.max, other.min),
            (self.max, other.max),
        ];
        let mut result = Self {
            min: I256::MAX,
            max: I256::MIN,
        };
        for (left, right) in corners {
            result = result.union(Self::from_point(
                operate(left, right).ok_or(PlanError::Overflow)?,
            ));
        }
        if result.fits_bits(MAX_ARITHMETIC_BITS) {
            Ok(result)
        } else {
            Err(PlanError::Overflow)
        }
    }
}

impl TableBounds {
    /// Returns the bounds of rows whose codes are at most `get_max_code(column)`, and whose
    /// non-NULL times are within `days` if it is given.
    pub fn new(
        schema: &TableSchema,
        get_max_code: impl Fn(ColumnIndex) -> u32,
        days: Option<DayRange>,
    ) -> Self {
        let bound_column = |(index, column): (ColumnIndex, &Column)| {
            let days = days.filter(|days| column.role == Role::Time && !days.is_empty());
            let value = match (
                days,
                column.data_type.ticks_per_day(),
                column.integer_range(),
            ) {
                _ if column.has_dictionary() => Interval::new(0, get_max_code(index)),
                (Some(days), Some(ticks), _) => {
                    let to_ticks = |day: i32| i128::from(day) * i128::from(ticks);
                    Interval::new(
                        to_ticks(days.first),
                        to_ticks(days.last) + i128::from(ticks) - 1,
                    )
                }
                (.., Some(range)) => Interval::new(*range.start(), *range.end()),
                (.., None) => Interval::new(0, MAX_ENCODED_TEXT),
            };
            if column.is_nullable {
                ColumnBounds {
                    value: value.union(Interval::from_point(0)),
                    validity: Interval::BOOLEAN,
                }
            } else {
                ColumnBounds {
                    value,
                    validity: Interval::from_point(1),
                }
            }
        };
        Self {
            columns: schema.iter_columns().map(bound_column).collect(),
        }
    }

    /// Returns the bounds of nullable columns whose other values lie in `values`.
    pub fn from_values(values: impl IntoIterator<Item = Interval>) -> Self {
        let bound_column = |value: Interval| ColumnBounds {
            value: value.union(Interval::from_point(0)),
            validity: Interval::BOOLEAN,
        };
        Self {
            columns: values.into_iter().map(bound_column).collect(),
        }
    }

    /// Returns the bounds of the columns that an outer aggregation of `plan` reads.
    pub fn bound_groups(&self, plan: &QueryPlan) -> Result<Self, PlanError> {
        let keys = plan.group_keys.iter().map(|x| self.bound_expression(x));
        let columns = keys.chain(plan.aggregates.iter().map(|x| self.bound_aggregate(x)));
        Ok(Self::from_values(columns.collect::<Result<Vec<_>, _>>()?))
    }

    /// Returns an interval that contains every non-NULL value of `aggregate`.
    pub fn bound_aggregate(&self, aggregate: &Aggregate) -> Result<Interval, PlanError> {
        use AggregateFunction::*;
        let factor = match aggregate.function {
            Count | CountDistinct => return Ok(Interval::new(0, MAX_ROW_COUNT)),
            HasRows => return Ok(Interval::BOOLEAN),
            Sum => Interval::new(0, MAX_ROW_COUNT),
            Min | Max | PercentileDiscrete(_) => Interval::from_point(1),
            PercentileContinuous(fraction) => Interval::from_point(fraction.denominator),
            Average => Interval::from_point(AVERAGE_FACTOR),
        };
        (self.bound_expression(&aggregate.argument)?).combine_corners(factor, I256::checked_mul)
    }

    /// Returns an interval that contains every value of `expression`, and checks its operands.
    pub fn bound_expression(&self, expression: &Expr) -> Result<Interval, PlanError> {
        let bound = |operand: &Expr| self.bound_expression(operand);
        match expression {
            Expr::Constant(value) => Ok(Interval::from_point(*value)),
            Expr::RowSample(_) => Ok(Interval::from_point(1)),
            Expr::Value(column) => Ok(self.get_column(*column)?.value),
            Expr::IsValid(column) => Ok(self.get_column(*column)?.validity),
            Expr::Add(left, right) => {
                bound(left)?.combine_corners(bound(right)?, I256::checked_add)
            }
            Expr::Subtract(left, right) => {
                bound(left)?.combine_corners(bound(right)?, I256::checked_sub)
            }
            Expr::Multiply(left, right) => {
                bound(left)?.combine_corners(bound(right)?, I256::checked_mul)
            }
            Expr::FloorDivide(dividend, divisor) => match bound(divisor)? {
                divisor if divisor.min > 0 => {
                    bound(dividend)?.combine_corners(divisor, I256::checked_div_euclid)
                }
                _ => Err(PlanError::Malformed("a divisor is not always positive")),
            },
            Expr::Step(input, function) => {
                let function = function.restrict_domain(bound(input)?);
                let initial = Interval::from_point(function.initial_value());
                Ok(function
                    .iter_values()
                    .map(Interval::from_point)
                    .fold(initial, Interval::union))
            }
            Expr::And(operands) => {
                operands
                    .iter()
                    .try_for_each(|operand| self.check_predicate(operand))?;
                Ok(Interval::BOOLEAN)
            }
            Expr::Remainder(operand, divisor @ 1..) => {
                bound(operand).map(|_| Interval::new(0, divisor - 1))
            }
            Expr::Remainder(..) => Err(PlanError::Malformed("a divisor is not always positive")),
            Expr::RowKey(operands) => {
                for operand in operands {
                    let is_simple = match **operand {
                        Expr::FloorDivide(ref value, ref divisor) => {
                            matches!((&**value, &**divisor), (Expr::Value(_), Expr::Constant(_)))
                        }
                        _ => operand.list_operands().is_empty(),
                    };
                    if operands.len() > MAX_ROW_KEY_OPERANDS
                        || !is_simple
                        || !bound(operand)?.fits_bits(i128::BITS - 1)
                    {
                        return Err(PlanError::Malformed(
                            "a row key has too many operands, or one that is no number or code",
                        ));
                    }
                }
                Ok(Interval::new(0, (I256::ONE << (4 * ROW_KEY_ROOT_BITS)) - 1))
            }
            Expr::Not(operand) => self.check_predicate(operand).map(|()| Interval::BOOLEAN),
        }
    }

    /// Checks that `expression` is always 0 or 1.
    pub fn check_predicate(&self, expression: &Expr) -> Result<(), PlanError> {
        if self.bound_expression(expression)?.is_boolean() {
            Ok(())
        } else {
            Err(PlanError::Malformed(
                "a predicate can take a value other than 0 and 1",
            ))
        }
    }

    fn get_column(&self, index: ColumnIndex) -> Result<ColumnBounds, PlanError> {
        self.columns
            .get(usize::from(index))
            .copied()
            .ok_or(PlanError::UnknownColumn(index))
    }
}
