//! The width class of a text whose distinct values are counted.

use tallyhouse_primitives::I256;

use crate::{
    QueryCircuit,
    builder::Builder,
    gadgets::{GroupShape, Rows},
    interval::count_bits,
    packing::MAX_WORD_BITS,
};

/// The bits of encoded texts of up to 11, 15, 19 and 23 bytes.
const TEXT_WIDTHS: [u32; 4] = [96, 128, 160, 192];

/// Returns the shape in which histogram number `index` is sorted. If its values are texts, the
/// prover names their width, which saves about 30 of the 42 limbs of each row.
///
/// # Soundness
///
/// Nothing proves the width. Under any width the packed keys must increase, so the keys are
/// distinct, and their counts exact. Only their order, which a percentile needs, can be wrong.
pub(super) fn narrow_text_values<'a>(
    builder: &'a Builder<'a>,
    query: &QueryCircuit,
    index: usize,
    sources: &[Rows<'a>],
    mut shape: GroupShape,
) -> GroupShape {
    // Answers of format 1 name no such class, and count texts only without suppression.
    if let Some(bounds) = shape.key_bounds.last_mut()
        && bounds.min == 0
        && count_bits(bounds.max) > MAX_WORD_BITS
        && query.plan.suppression.is_some()
        && !query.has_percentile(index)
    {
        let class = builder.choose_class(TEXT_WIDTHS.len(), |solver| {
            let values = sources.iter().filter_map(|rows| rows.keys.last().copied());
            solver.choose_text_width(&TEXT_WIDTHS, &Vec::from_iter(values))
        });
        if let Some(width) = TEXT_WIDTHS.get(class) {
            bounds.max = (I256::ONE << width) - 1;
        }
    }
    shape
}
