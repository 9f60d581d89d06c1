//! Three-valued logic as one integer: 0 for false, 1 for NULL and 2 for true.
//!
//! As pairs of predicates, a comparison, `CASE` or `COALESCE` of booleans repeats its operands, so
//! nested ones grow exponentially. A truth code reads each operand once, but costs a look-up for
//! each operator. So it is used only where the predicates would be too large.

use tallyhouse_plan::{Expr, StepFunction};

use super::Lowerer;
use crate::{
    SqlType,
    error::Result,
    logical::{Function, Operator, Scalar},
};

type Truth = Option<bool>;

/// In the order of their codes.
const TRUTHS: [Truth; 3] = [Some(false), None, Some(true)];

fn encode_truth(truth: Truth) -> i128 {
    truth.map_or(1, |is_true| 2 * i128::from(is_true))
}

fn map_code(code: Expr, values: impl IntoIterator<Item = i128>) -> Expr {
    let mut steps = (0..)
        .zip(values)
        .map(|(code, value): (i32, _)| (code.into(), value));
    let first_value = steps.next().map_or(0, |(_, value)| value);
    code.apply_step(StepFunction::new(first_value, steps))
}

fn combine_codes<const COUNT: usize>(
    codes: [Expr; COUNT],
    combine: impl Fn([Truth; COUNT]) -> Truth,
) -> Expr {
    let index = (codes.into_iter().rev()).reduce(|high, low| high * Expr::Constant(3) + low);
    let evaluate = |index: usize| {
        let get_truth = |digit: usize| TRUTHS[index / 3usize.pow(digit as u32) % 3];
        encode_truth(combine(std::array::from_fn(get_truth)))
    };
    map_code(
        index.unwrap_or(Expr::FALSE),
        (0..3usize.pow(COUNT as u32)).map(evaluate),
    )
}

/// Returns the code of an `AND`, whose `dominant` value is false, or of an `OR`.
fn join_codes(codes: Vec<Expr>, dominant: bool) -> Expr {
    // One dominant operand outweighs any number of NULLs.
    let weight = codes.len() as i128 + 1;
    let weights = TRUTHS.map(|truth| truth.map_or(1, |x| weight * i128::from(x == dominant)));
    let sum =
        (codes.into_iter()).fold(Expr::Constant(0), |sum, code| sum + map_code(code, weights));
    let steps = [(1, None), (weight, Some(dominant))].map(|(sum, x)| (sum.into(), encode_truth(x)));
    sum.apply_step(StepFunction::new(encode_truth(Some(!dominant)), steps))
}

/// Returns whether `scalar` is a boolean function of booleans.
fn is_connective(scalar: &Scalar) -> bool {
    use Operator::*;
    matches!(
        scalar.operator,
        And | Or | IsTrue | IsNull | Case | Coalesce | Call(Function::Not | Function::Compare(_))
    ) && (scalar.operands.iter()).all(|operand| operand.sql_type == SqlType::Boolean)
}

impl Lowerer<'_> {
    /// Returns the predicate that `accepts` the value of `scalar`, if truth codes apply to it.
    pub(super) fn test_truth_code(
        &self,
        scalar: &Scalar,
        accepts: impl Fn(Truth) -> bool,
    ) -> Option<Result<Expr>> {
        (self.uses_truth_codes && is_connective(scalar)).then(|| {
            let code = self.lower_truth_code(scalar)?;
            Ok(map_code(code, TRUTHS.map(|truth| accepts(truth).into())))
        })
    }

    fn lower_truth_code(&self, scalar: &Scalar) -> Result<Expr> {
        if !is_connective(scalar) {
            return Ok(self.lower_predicate(scalar, true)? + !self.lower_predicate(scalar, false)?);
        }
        let codes = scalar.operands.iter().map(|x| self.lower_truth_code(x));
        let mut codes = codes.collect::<Result<Vec<_>>>()?;
        if matches!(scalar.operator, Operator::And | Operator::Or) {
            return Ok(join_codes(codes, scalar.operator == Operator::Or));
        }
        let last = codes.pop().ok_or_else(|| self.refuse(scalar))?;
        Ok(match scalar.operator {
            Operator::IsTrue => combine_codes([last], |[x]| Some(x == Some(true))),
            Operator::IsNull => combine_codes([last], |[x]| Some(x.is_none())),
            Operator::Call(Function::Not) => combine_codes([last], |[x]| x.map(|x| !x)),
            Operator::Call(Function::Compare(comparison)) => {
                combine_codes([codes.remove(0), last], |[left, right]| {
                    Some(comparison.accepts(left?.cmp(&right?)))
                })
            }
            Operator::Coalesce => codes.into_iter().rfold(last, |rest, first| {
                combine_codes([first, rest], |[first, rest]| first.or(rest))
            }),
            Operator::Case => {
                codes
                    .as_chunks()
                    .0
                    .iter()
                    .cloned()
                    .rfold(last, |rest, [condition, result]| {
                        combine_codes([condition, result, rest], |[condition, result, rest]| {
                            if condition == Some(true) {
                                result
                            } else {
                                rest
                            }
                        })
                    })
            }
            _ => return Err(self.refuse(scalar)),
        })
    }
}
