//! Construction and canonical forms of integer expressions.

use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::{I256, codec};
use tallyhouse_schema::{ColumnIndex, Role, TableSchema};

use crate::{
    logical::{Comparison, predicate::factor_branches},
    value::calendar::Field,
};

/// `base * factor + offset`, where `factor` is positive.
pub struct Affine {
    pub base: Expr,
    pub factor: i128,
    pub offset: i128,
}

impl Affine {
    /// Separates the constants that `expression` is multiplied by or added to.
    pub fn split(expression: &Expr) -> Self {
        Self::try_split(expression).unwrap_or_else(|| Self {
            base: expression.clone(),
            factor: 1,
            offset: 0,
        })
    }

    fn try_split(expression: &Expr) -> Option<Self> {
        use Expr::{Add, Constant, Multiply, Subtract};
        let (operand, factor, offset) = match (expression, expression.list_operands().as_slice()) {
            (
                Multiply(..),
                [operand, Constant(factor @ 1..)] | [Constant(factor @ 1..), operand],
            ) => (*operand, *factor, 0),
            (Add(..), [operand, Constant(offset)] | [Constant(offset), operand]) => {
                (*operand, 1, *offset)
            }
            (Subtract(..), [operand, Constant(offset)]) => (*operand, 1, offset.checked_neg()?),
            _ => return None,
        };
        let inner = Self::split(operand);
        Some(Self {
            factor: inner.factor.checked_mul(factor)?,
            offset: inner.offset.checked_mul(factor)?.checked_add(offset)?,
            ..inner
        })
    }
}

/// Returns `floor(dividend / divisor)` for a positive `divisor`, with common factors cancelled.
pub fn divide_floor(dividend: Expr, divisor: i128) -> Expr {
    let Affine {
        base,
        factor,
        offset,
    } = Affine::split(&dividend);
    let common = num_integer::gcd(factor, divisor);
    let (factor, offset, divisor) = (factor / common, offset.div_euclid(common), divisor / common);
    let quotient = match &base {
        Expr::FloorDivide(inner, first)
            if (factor, offset % divisor) == (1, 0)
                && let Expr::Constant(first) = **first
                && let Some(product) = first.checked_mul(divisor) =>
        {
            Expr::clone(inner).floor_divide(Expr::Constant(product))
        }
        _ => (base * Expr::Constant(factor) + Expr::Constant(offset.rem_euclid(divisor)))
            .floor_divide(Expr::Constant(divisor)),
    };
    quotient + Expr::Constant(offset.div_euclid(divisor))
}

/// Returns the predicate `left <comparison> right`. A constant becomes the threshold of a step.
pub fn compare_values(left: Expr, comparison: Comparison, right: Expr) -> Expr {
    match (left, right) {
        (value, Expr::Constant(constant)) => compare_with_constant(&value, comparison, constant),
        (Expr::Constant(constant), value) => {
            compare_with_constant(&value, comparison.swap_operands(), constant)
        }
        (left, right) => compare_with_constant(&(left - right), comparison, 0),
    }
}

fn compare_with_constant(value: &Expr, comparison: Comparison, constant: i128) -> Expr {
    let Affine {
        base,
        factor,
        offset,
    } = Affine::split(value);
    let (numerator, denominator) = (I256::from(constant) - offset, I256::from(factor));
    let [less, equal, greater] = comparison.0.map(i128::from);
    let (floor, ceiling) = (
        numerator.div_euclid(denominator),
        -(-numerator).div_euclid(denominator),
    );
    base.apply_step(StepFunction::new(
        less,
        [(ceiling, equal), (floor + 1, greater)],
    ))
}

/// Returns the function that is `negative` below 0, and `other` from 0 on.
pub fn select_by_sign(negative: i128, other: i128) -> StepFunction {
    StepFunction::new(negative, [(I256::ZERO, other)])
}

pub fn select_value(condition: Expr, if_true: Expr, if_false: Expr) -> Expr {
    if if_true == if_false {
        return if_true;
    }
    condition.clone() * if_true + !condition * if_false
}

pub fn select_predicate(condition: Expr, if_true: Expr, if_false: Expr) -> Expr {
    match (if_true, if_false) {
        (if_true, if_false) if if_true == if_false => if_true,
        (Expr::Constant(1), other) => build_disjunction([condition, other]),
        (other, Expr::Constant(1)) => build_disjunction([!condition, other]),
        (if_true, if_false) => build_disjunction([
            Expr::all([condition.clone(), if_true]),
            Expr::all([!condition, if_false]),
        ]),
    }
}

/// Like [`Expr::any`], but keeps common conjuncts at the top level, where they prune units.
pub fn build_disjunction(predicates: impl IntoIterator<Item = Expr>) -> Expr {
    let branches = predicates
        .into_iter()
        .filter(|predicate| *predicate != Expr::FALSE);
    let (mut common, branches) = factor_branches(branches.map(Expr::into_conjuncts).collect());
    common.push(Expr::any(branches.into_iter().map(Expr::all)));
    Expr::all(common)
}

/// Replaces each occurrence of one of `conjuncts` by 1.
pub fn assume_true(expression: &Expr, conjuncts: &[Expr]) -> Expr {
    if conjuncts.contains(expression) {
        Expr::TRUE
    } else {
        expression.map_operands(|operand| assume_true(operand, conjuncts))
    }
}

/// Returns the canonical form of a filter or key.
pub fn simplify(expression: &Expr, schema: &TableSchema) -> Expr {
    if let Some(function) = merge_steps(expression, schema) {
        return normalize_step(function, schema);
    }
    let expression = expression.map_operands(|operand| simplify(operand, schema));
    let Expr::And(_) = expression else {
        return normalize_step(expression, schema);
    };
    let mut conjuncts = expression.into_conjuncts();
    let implied = Vec::from_iter(
        conjuncts
            .iter()
            .filter_map(|conjunct| find_implied_validity(conjunct, schema)),
    );
    conjuncts.retain(|conjunct| !implied.contains(conjunct));
    conjuncts.sort_by_cached_key(codec::encode);
    Expr::all(conjuncts)
}

/// A NULL is stored as 0, so a test that rejects 0 needs no validity test. The time column keeps
/// its own, which pruning requires.
fn find_implied_validity(conjunct: &Expr, schema: &TableSchema) -> Option<Expr> {
    let (column, value_at_zero) = match conjunct {
        Expr::Value(column) => (*column, 0),
        Expr::Step(input, function) if let Expr::Value(column) = **input => {
            (column, function.evaluate(I256::ZERO))
        }
        _ => return None,
    };
    (value_at_zero == 0 && schema.get_column(column)?.role != Role::Time)
        .then_some(Expr::IsValid(column))
}

/// Rewrites a combination of step functions and validity tests of one column as one step function,
/// if its value for NULL is its value for 0.
fn merge_steps(expression: &Expr, schema: &TableSchema) -> Option<Expr> {
    let mut column = None;
    let function = convert_to_function(expression, &mut column)?;
    let (index, definition) = column.and_then(|index| Some((index, schema.get_column(index)?)))?;
    let value_if_null = expression.evaluate(&|_| None).as_i128();
    let function = if definition.has_dictionary() {
        let is_present = StepFunction::at_least(I256::ONE);
        let initial_value = if definition.is_nullable {
            value_if_null
        } else {
            function.evaluate(I256::ONE)
        };
        function.zip_values(&is_present, |value, is_present| {
            if is_present == 1 {
                value
            } else {
                initial_value
            }
        })
    } else if definition.role == Role::Time || function.evaluate(I256::ZERO) != value_if_null {
        return None;
    } else {
        function
    };
    Some(Expr::Value(index).apply_step(function))
}

/// Returns `expression` as a function of the non-NULL values of `column`, which it sets.
fn convert_to_function(
    expression: &Expr,
    column: &mut Option<ColumnIndex>,
) -> Option<StepFunction> {
    let mut is_column = |index: ColumnIndex| *column.get_or_insert(index) == index;
    let combine: fn(i128, i128) -> i128 = match expression {
        Expr::Constant(value) => return Some(StepFunction::new(*value, [])),
        Expr::IsValid(index) => return is_column(*index).then(|| StepFunction::new(1, [])),
        Expr::Step(input, function) if let Expr::Value(index) = **input => {
            return is_column(index).then(|| function.clone());
        }
        Expr::Not(operand) => {
            return Some(convert_to_function(operand, column)?.map_values(|value| 1 - value));
        }
        Expr::Add(..) => i128::saturating_add,
        Expr::Subtract(..) => i128::saturating_sub,
        Expr::Multiply(..) | Expr::And(_) => i128::saturating_mul,
        _ => return None,
    };
    let functions = expression
        .list_operands()
        .into_iter()
        .map(|operand| convert_to_function(operand, column));
    let function = functions
        .collect::<Option<Vec<_>>>()?
        .into_iter()
        .reduce(|left, right| left.zip_values(&right, combine))?;
    // This rules out saturation.
    let is_small = function
        .iter_values()
        .all(|value| i64::try_from(value).is_ok());
    is_small.then_some(function)
}

/// Reads a timestamp at the coarsest unit that the steps allow, and names a dictionary code's
/// validity test as such.
fn normalize_step(expression: Expr, schema: &TableSchema) -> Expr {
    let Expr::Step(input, function) = &expression else {
        return expression;
    };
    let find_divisor = |(index, column)| Some((index, column, input.match_divided_column(index)?));
    let Some((index, column, divisor)) = schema.iter_columns().find_map(find_divisor) else {
        return expression;
    };
    if column.has_dictionary() {
        let is_present = StepFunction::at_least(I256::ONE);
        return match function {
            _ if *function == is_present => Expr::IsValid(index),
            _ if *function == is_present.map_values(|value| 1 - value) => !Expr::IsValid(index),
            _ => expression,
        };
    }
    let units = [Field::Day, Field::Hour, Field::Minute, Field::Second]
        .map(|unit| i128::from(unit.get_resolution()));
    let is_aligned = |unit: &i128| {
        unit % divisor == 0
            && function
                .iter_steps()
                .all(|(start, _)| start % (unit / divisor) == 0)
    };
    match units
        .into_iter()
        .find(is_aligned)
        .filter(|_| column.data_type.ticks_per_day() > Some(1))
    {
        Some(unit) => {
            let steps = function
                .iter_steps()
                .map(|(start, value)| (start / (unit / divisor), value));
            Expr::Value(index)
                .floor_divide(Expr::Constant(unit))
                .apply_step(StepFunction::new(function.initial_value(), steps))
        }
        None => expression,
    }
}
