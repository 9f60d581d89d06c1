//! Keys of grouping sets that differ only in their casts.
//!
//! A grouping set makes an expression NULL if PostgreSQL takes it for one of the absent keys. Whether it
//! does so across a cast such as `v::text` depends on declared types that a schema does not record.

use crate::{
    error::{Result, bail},
    logical::{
        ModifierRule, Relation, Scalar,
        modifiers::{Modifiers, infer_modifiers, strip_redundant_cast},
    },
};

/// Returns whether the two are equal without the casts that keep a value.
fn has_same_value(left: &Scalar, right: &Scalar, modifiers: &Modifiers) -> bool {
    let [left, right] = [left, right].map(|x| strip_redundant_cast(x, modifiers));
    (left.sql_type, &left.operator, left.operands.len())
        == (right.sql_type, &right.operator, right.operands.len())
        && std::iter::zip(&left.operands, &right.operands)
            .all(|(left, right)| has_same_value(left, right, modifiers))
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
    input: &Relation,
    mut scalars: Vec<&Scalar>,
) -> Result<()> {
    let modifiers = infer_modifiers(input);
    let is_variant =
        |x: &Scalar, y: &Scalar| !has_same_casts(x, y) && has_same_value(x, y, &modifiers);
    let mut is_ambiguous = keys
        .iter()
        .any(|key| keys.iter().any(|other| is_variant(key, other)));

    let is_key_column = |column| {
        keys.iter()
            .any(|key| strip_redundant_cast(key, &modifiers).as_column() == Some(column))
    };
    let derived_keys = Vec::from_iter(keys.iter().filter(|key| {
        !strip_redundant_cast(key, &modifiers).operands.is_empty()
            && key.list_columns().into_iter().all(is_key_column)
    }));
    while let Some(scalar) = scalars.pop() {
        // PostgreSQL finds the key below such a cast, if it keeps the cast at all.
        let is_cast_of = |key: &Scalar| {
            key.cast_hash == 0
                && scalar.modifier_rule == ModifierRule::Removed
                && has_same_operand_casts(scalar, key)
        };
        if !(keys.iter()).any(|key| key == scalar && has_same_casts(key, scalar)) {
            is_ambiguous |= (derived_keys.iter()).any(|x| is_variant(scalar, x) && !is_cast_of(x));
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
