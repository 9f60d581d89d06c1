//! The fingerprint terms of an automatic view, in its shards and in the table's own segments.
//!
//! # Soundness
//!
//! Each row on both sides names the extremes of its whole group, which become further keys. Equal
//! fingerprints so match classes of table rows with classes of view rows that have the same sums and the
//! same named extremes. No value in a class lies beyond those, and two further weights show that both
//! sides attain them:
//!
//! - The first has a total of 0 and counts the view rows with values. Only a *leader*, which has the
//!   extreme, can cancel that.
//! - The second is positive on a leader. Only a table row with the extreme can match that.

use tallyhouse_plan::{Expr, Interval};
use tallyhouse_primitives::IntVector;
use tallyhouse_schema::{Layout, VectorIndex};

use super::{InputTable, groups::emit_terms};
use crate::{
    Rollup,
    builder::Wire,
    interval::IntervalExt,
    term::{Lowering, Term},
};

/// A generation has at most this many rows.
const MAX_ROW_COUNT: u64 = 1 << 40;

/// A prover's columns for one extreme. `is_leader` and `member_counts` are empty for a segment.
#[derive(Debug, Clone)]
pub struct ExtremeWitness {
    /// The extreme of each row's group in the whole generation, or 0.
    pub extremes: IntVector,
    /// In a segment, 1 on each row with that value. On a leader, the number of those rows minus one.
    pub tie_counts: IntVector,
    /// 1 on one of the view's rows with that value.
    pub is_leader: IntVector,
    /// On a leader, the number of the view's rows that have values of its group.
    pub member_counts: IntVector,
}

#[derive(Debug, Clone)]
struct ExtremeTerms {
    sign: i64,
    /// The value and the validity of the column.
    column: [Term; 2],
    /// Those of the stored extreme and of the count of the column's values.
    vectors: [VectorIndex; 2],
}

#[derive(Debug, Clone)]
pub(super) struct ComputedTerms {
    buckets: Vec<Term>,
    bucket_vectors: Vec<VectorIndex>,
    extremes: Vec<ExtremeTerms>,
    /// One for each extreme, if the statement is a prover's.
    pub witnesses: std::sync::Arc<[ExtremeWitness]>,
}

impl ComputedTerms {
    pub fn new(rollup: &Rollup, table: &Layout, lowering: &Lowering) -> Self {
        let [sums, bucket_vectors, extreme_vectors, _] = rollup.list_own_vectors(table);
        let extremes = rollup.computed.extremes.iter().zip(extreme_vectors);
        Self {
            buckets: Vec::from_iter(
                rollup
                    .computed
                    .buckets
                    .iter()
                    .map(|x| lowering.lower_expression(x)),
            ),
            bucket_vectors,
            extremes: Vec::from_iter(extremes.map(|((direction, column), vector)| {
                ExtremeTerms {
                    sign: direction.get_sign(),
                    column: [Expr::Value(*column), Expr::IsValid(*column)]
                        .map(|x| lowering.lower_expression(&x)),
                    // A rollup always counts rows.
                    vectors: [
                        vector,
                        sums.get(rollup.find_value_count(*column))
                            .map_or(VectorIndex::MAX, |x| *x),
                    ],
                }
            })),
            witnesses: [].into(),
        }
    }

    /// Returns the terms that are evaluated on a segment.
    pub fn iter_terms(&self) -> impl Iterator<Item = &Term> {
        (self.buckets.iter()).chain(self.extremes.iter().flat_map(|x| &x.column))
    }

    /// Returns the further keys and the further weights of the fingerprint of `rows`.
    pub fn emit_fingerprint_terms<'a>(
        &self,
        rows: &InputTable<'a>,
        is_segment: bool,
    ) -> [Vec<Wire<'a>>; 2] {
        let (table, mut weights) = (rows.table, Vec::new());
        let mut keys = match is_segment {
            true => emit_terms(rows, &self.buckets)
                .into_iter()
                .map(Wire::commit_value)
                .collect(),
            false => rows.select_wires(&self.bucket_vectors),
        };
        let counts = Interval::new(0, MAX_ROW_COUNT);
        for (
            index,
            terms @ ExtremeTerms {
                column: [column, _],
                ..
            },
        ) in self.extremes.iter().enumerate()
        {
            let add_witness = |label, bounds, get_values: fn(&ExtremeWitness) -> &IntVector| {
                let values = self.witnesses.get(index).map(get_values).cloned();
                table.add_solved_witness(label, rows.row_count, bounds, values)
            };
            let bounds = column.bounds().include_zero();
            let extreme = add_witness("group extreme", bounds, |x| &x.extremes);
            let tie_count = add_witness("tie count", counts, |x| &x.tie_counts);
            let (value, has_value, attains);
            if is_segment {
                let wires = emit_terms(rows, &terms.column);
                [value, has_value] = [0, 1].map(|index| table.require_wire(wires.get(index)));
                attains = tie_count;
                weights.extend([table.add_constant(0), tie_count]);
            } else {
                let [stored, value_count] = terms.vectors.map(|vector| rows.get_wire(vector));
                value_count.assert_small(counts.max);
                tie_count.assert_small(counts.max);
                (value, has_value) = (
                    stored.with_bounds(bounds),
                    value_count.with_bounds(counts).is_positive(),
                );
                attains = add_witness("is_leader", Interval::BOOLEAN, |x| &x.is_leader);
                attains.assert_boolean();
                let member_count = add_witness("member count", counts, |x| &x.member_counts);
                weights.extend([
                    has_value - attains * member_count,
                    attains * (tie_count + 1),
                ]);
            }
            ((value - extreme) * has_value * terms.sign).assert_small(bounds.get_span());
            (attains * (value - extreme)).assert_zero("the extreme is attained");
            (attains * !has_value).assert_zero("a value attains the extreme");
            keys.push(extreme);
        }
        [keys, weights]
    }
}
