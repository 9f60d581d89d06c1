//! The width class of a text whose distinct values are counted.

<<<<<<< HEAD
use std::sync::Arc;

use tallyhouse_plan::{
    AggregateFunction::{PercentileContinuous, PercentileDiscrete},
    Interval,
};
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd)
use tallyhouse_plan::AggregateFunction::{PercentileContinuous, PercentileDiscrete};
=======
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd)
use tallyhouse_primitives::I256;

use crate::{
    CircuitError, MergeStatement, PieceSecret, QueryCircuit,
    builder::Builder,
    gadgets::{GroupShape, NAMED_GAP_BITS, Rows},
    interval::{IntervalExt, count_bits},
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

impl MergeStatement {
    /// Returns the statement with the bounds of its texts narrowed to the gap class that the prover
    /// will name for `secrets`, or `None` if it has no text or no class holds them. It serves only to
    /// estimate the memory of a final step, which would otherwise assume the longest texts.
    pub fn narrow_text_bounds(
        &self,
        secrets: &[&PieceSecret],
    ) -> Result<Option<Self>, CircuitError> {
        let is_text = |bounds: &Interval| bounds.min == 0 && bounds.count_bits() > MAX_WORD_BITS;
        let tables = self.pieces.iter().flat_map(|piece| &piece.tables);
        let (texts, others): (Vec<&Interval>, Vec<_>) = tables
            .flat_map(|table| &table.shape.key_bounds)
            .partition(|bounds| is_text(bounds));
        if texts.is_empty() {
            return Ok(None);
        }
        // All wide keys of a table share one class. A narrower text is still stored at full width.
        let mut bit_count = others
            .iter()
            .map(|x| x.count_bits())
            .fold(i64::BITS, u32::max);
        for (piece, secret) in self.pieces.iter().zip(secrets) {
            for table in secret.list_tables(piece)? {
                let keys = table.iter_group_rows().flat_map(|row| table.iter_keys(row));
                bit_count = bit_count.max(count_bits(keys.fold(I256::ZERO, I256::max)));
            }
        }
        let width = NAMED_GAP_BITS.into_iter().find(|width| *width >= bit_count);
        Ok(width.map(|width| {
            let mut statement = self.clone();
            let tables = statement
                .pieces
                .iter_mut()
                .flat_map(|piece| &mut Arc::make_mut(piece).tables);
            let key_bounds = tables.flat_map(|table| &mut table.shape.key_bounds);
            for bounds in key_bounds.filter(|bounds| is_text(bounds)) {
                bounds.max = (I256::ONE << width) - 1;
            }
            statement
        }))
    }
}
