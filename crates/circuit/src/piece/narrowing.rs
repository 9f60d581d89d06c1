//! Cheaper comparisons of multi-digit columns whose values are far below their type's limits.
//!
//! The prover names a range for a column's value, or else for its upper digits together. One
//! look-up then proves that range and compares, in place of one look-up for each of those digits.

use std::collections::BTreeMap;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::VectorIndex;

use super::{
    comparisons::subtract_digits,
    emitter::{MAX_JOINT_INDEX_BITS, MIN_INDEX_BITS, choose_index_bits},
    scan::RowTerms,
    scan_table::ScanTable,
};
use crate::{
    builder::Wire,
    gadgets::pack_wires,
    interval::IntervalExt,
    packing::Packing,
    term::{Kind, Term, count_domain_bits},
};

/// Returns `terms` with each of `parts` that they compare replaced by a new variable of
/// `table`, if that is large and the prover names a range for it.
pub(super) fn narrow_comparisons(
    table: &mut ScanTable,
    terms: &RowTerms,
    parts: &[(Term, usize)],
) -> RowTerms {
    let mut terms = match table.presence.table.is_large() {
        false => return terms.clone(),
        true if table.has_strategies() => subtract_digits(table, terms),
        true => terms.clone(),
    };
    // Tables have far fewer vectors than there are indexes, so the highest ones are unused.
    for (vector, (part, dropped_count)) in (0..=VectorIndex::MAX).rev().zip(parts) {
        let replace = |terms: &RowTerms, bounds| {
            let variable = Term::from_vector(vector, bounds);
            terms.map_terms(|term| {
                replace_part(
                    term,
                    (part, *dropped_count),
                    &variable,
                    &mut BTreeMap::new(),
                )
            })
        };
        let index_bits = choose_index_bits(table.presence.table.row_bits);
        if count_domain_bits(part.variables()) <= index_bits
            || replace(&terms, part.bounds()) == terms
        {
            continue;
        }
        let value = table.emit_polynomial(part);
        if let Some(bounds) = prove_narrow_range(value) {
            let padding_value = table.evaluate_padding(part);
            table.variables.insert(vector, value);
            table.padding.insert(vector, padding_value);
            terms = replace(&terms, bounds);
        }
    }
    terms
}

/// Lets the prover name a range of `value` near zero, or none, and proves it on every row.
///
/// # Soundness
///
/// `value` must be an integer that does not wrap in the field.
pub(super) fn prove_narrow_range(value: Wire) -> Option<Interval> {
    let to_range = |bits: u32| {
        let length = I256::ONE << bits;
        let min = (-length / 4).max(value.bounds.min.min(I256::ZERO));
        Interval::new(min, min + length - 1)
    };
    let mut ranges = vec![to_range(MIN_INDEX_BITS)];
    // Entries that no row reads cost the prover little, so this exceeds `choose_index_bits`.
    let wide_bits = value
        .table
        .row_bits
        .saturating_sub(4)
        .min(MAX_JOINT_INDEX_BITS);
    ranges.extend((wide_bits > MIN_INDEX_BITS).then(|| to_range(wide_bits)));
    let class = value
        .table
        .builder
        .choose_class(ranges.len(), |solver| solver.choose_range(&ranges, value));
    let range = *ranges.get(class)?;
    // Any look-up proves that its index is in range, and those of the comparisons share its tree.
    let index = pack_wires(value.table, &Packing::new([range]), &[value]);
    index.look_up([IntVector::U8(vec![0; range.get_span().as_usize() + 1])]);
    Some(range)
}

/// Substitutes `variable` for `part` in each step function of `part` and at most one other
/// variable, or one for each digit that it drops.
fn replace_part(
    term: &Term,
    (part, dropped_count): (&Term, usize),
    variable: &Term,
    cache: &mut BTreeMap<Term, Term>,
) -> Term {
    if !term.has_function() || !term.variables().is_superset(part.variables()) {
        return term.clone();
    }
    if let Some(replacement) = cache.get(term) {
        return replacement.clone();
    }
    let replacement = if let Kind::Step(input, function) = term.kind()
        && let Some((factor, rest)) = input.extract_multiple(part)
        && rest.is_affine()
        && rest.variables().len() <= dropped_count.max(1)
    {
        let input = Term::from_sum(0, [(factor, variable.clone()), (I256::ONE, rest)]);
        input.apply_step(function).narrow_bounds(term.bounds())
    } else {
        term.map_operands(|operand| replace_part(operand, (part, dropped_count), variable, cache))
    };
    cache.insert(term.clone(), replacement.clone());
    replacement
}
