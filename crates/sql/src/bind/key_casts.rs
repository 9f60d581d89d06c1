//! Keys of grouping sets that differ only in their casts.
//!
//! A grouping set makes an expression NULL if PostgreSQL takes it for one of the absent keys. Whether it
//! does so across a cast such as `v::text` depends on declared types that a schema does not record.

use crate::{
    error::{Result, bail},
    logical::{
        ModifierRule, Scalar,
        modifiers::{Modifiers, strip_redundant_cast, strip_widening_cast},
    },
};

/// Returns whether the two are equal without the casts that keep a value.
fn has_same_value(left: &Scalar, right: &Scalar, modifiers: &Modifiers) -> bool {
    let [left, right] = [left, right].map(|x| match x.modifier_rule {
        // PostgreSQL merges the two casts in `v::varchar(20)::text`.
        ModifierRule::Removed => strip_widening_cast(x, modifiers),
        _ => strip_redundant_cast(x, modifiers),
    });
    (left.sql_type, &left.operator, left.spelling)
        == (right.sql_type, &right.operator, right.spelling)
        && left.operands.len() == right.operands.len()
        && std::iter::zip(&left.operands, &right.operands)
            .map(|(left, right)| [left, right].map(|x| strip_widening_cast(x, modifiers)))
            .all(|[left, right]| has_same_value(left, right, modifiers))
}

/// Returns whether `scalar` can be computed from `keys`.
fn is_determined(scalar: &Scalar, keys: &[Scalar], modifiers: &Modifiers) -> bool {
    keys.iter()
        .any(|key| has_same_value(key, scalar, modifiers))
        || scalar.as_column().is_none()
            && (scalar.operands.iter()).all(|operand| is_determined(operand, keys, modifiers))
}

fn has_casts(scalar: &Scalar) -> bool {
    scalar.cast_hash != 0 || scalar.operands.iter().any(has_casts)
}

pub(super) fn has_same_casts(left: &Scalar, right: &Scalar) -> bool {
    left.cast_hash == right.cast_hash && has_same_operand_casts(left, right)
}

fn has_same_operand_casts(left: &Scalar, right: &Scalar) -> bool {
    std::iter::zip(&left.operands, &right.operands).all(|(x, y)| has_same_casts(x, y))
}

/// Fails if two of `keys` differ only in their casts, or one of them and an expression in `scalars`
/// that the other keys also determine.
pub(super) fn check_key_casts(
    keys: &[Scalar],
    modifiers: &Modifiers,
    mut scalars: Vec<&Scalar>,
) -> Result<()> {
    if !keys.iter().chain(scalars.iter().copied()).any(has_casts) {
        return Ok(());
    }
    let is_variant =
        |x: &Scalar, y: &Scalar| !has_same_casts(x, y) && has_same_value(x, y, modifiers);
    let mut is_ambiguous = keys
        .iter()
        .any(|key| keys.iter().any(|other| is_variant(key, other)));

    let is_derived = |key| {
        let operands = &strip_redundant_cast(key, modifiers).operands;
        !operands.is_empty() && operands.iter().all(|x| is_determined(x, keys, modifiers))
    };
    while let Some(scalar) = scalars.pop() {
        // PostgreSQL finds the key below such a cast, if it keeps the cast at all.
        let is_cast_of = |key: &Scalar| {
            key.cast_hash == 0
                && scalar.modifier_rule == ModifierRule::Removed
                && has_same_operand_casts(scalar, key)
        };
        if !(keys.iter()).any(|key| key == scalar && has_same_casts(key, scalar)) {
            is_ambiguous |=
                (keys.iter()).any(|x| is_variant(scalar, x) && !is_cast_of(x) && is_derived(x));
            scalars.extend(&scalar.operands);
        }
    }
    if is_ambiguous {
        bail!(
            Unsupported,
            "grouping sets with two expressions that differ only in casts to text, varchar or numeric are not supported; write both alike, or make them two columns of a subquery"
        );
    }
    Ok(())
}
