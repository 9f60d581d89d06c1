//! The constraints that give the rows of a materialized view the meaning of its rollup.

use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;
use tallyhouse_schema::VectorIndex;

use super::{ComputedTerms, InputTable};
use crate::{builder::Wire, interval::IntervalExt, piece::emitter::Emitter, term::Term};

#[derive(Debug, Clone)]
pub(super) struct GroupTerms {
    pub key_vectors: Vec<VectorIndex>,
    /// The key vectors, and those of the extreme columns.
    pub copied_vectors: Vec<VectorIndex>,
    pub first_sum_vector: VectorIndex,
    /// If there are extremes, the first is the constant 1.
    pub summands: Vec<Term>,
    pub extremes: Vec<Term>,
    pub computed: ComputedTerms,
}

/// Proves that the wires of each row of `source` equal those of some row of `target`.
fn assert_subset<'a>(
    source: (&InputTable<'a>, &[Wire<'a>]),
    target: (&InputTable<'a>, &[Wire<'a>]),
) {
    let bus = source.0.table.builder.add_bus();
    (source.0.table).add_interaction(bus, source.1, &[source.0.read_presence()]);
    (target.0.table).receive_lookups(bus, target.1, target.0.row_count, |solver| {
        solver.count_matches(source, target)
    });
}

pub(super) fn emit_terms<'a>(side: &InputTable<'a>, terms: &[Term]) -> Vec<Wire<'a>> {
    let mut emitter = Emitter::for_committed(side.table, side.wires.clone(), terms);
    terms.iter().map(|term| emitter.emit_term(term)).collect()
}

impl GroupTerms {
    /// `unit` has no padding.
    pub fn assert_groups<'a>(&self, unit: &InputTable<'a>, view: &InputTable<'a>) {
        let [unit_keys, view_keys] = [unit, view].map(|x| x.select_wires(&self.key_vectors));
        let [originals, copies] = [unit, view].map(|x| x.select_wires(&self.copied_vectors));
        if !copies.is_empty() {
            assert_subset((view, &copies), (unit, &originals));
        }
        let summands = emit_terms(unit, &self.summands);
        let sums = Vec::from_iter(view.wires.range(self.first_sum_vector..).map(|(_, x)| *x));

        // Each row of the unit names the row of the view that sums it. With the keys alone, a group
        // could be divided into rows with arbitrary sums, such as a negative count.
        let bounds = Interval::new(0, view.row_count as u64);
        let target = unit.table.add_witness("view row", bounds, |solver| {
            let samples = [
                [&originals[..], &summands].concat(),
                [&copies[..], &sums].concat(),
            ];
            let samples = (!self.extremes.is_empty()).then_some(&samples);
            solver.assign_view_rows((unit, &unit_keys), (view, &view_keys), samples)
        });
        let (bus, row) = (
            unit.table.builder.add_bus(),
            view.table.read_index_bits(0, view.table.row_bits),
        );
        (unit.table).add_interaction(bus, &[&unit_keys[..], &[target]].concat(), &summands);
        let negated_sums = Vec::from_iter(sums.iter().map(|sum| -*sum));
        (view.table).add_interaction(bus, &[&view_keys[..], &[row]].concat(), &negated_sums);

        let [values, samples] = [unit, view].map(|side| emit_terms(side, &self.extremes));
        for (value, sample) in values.into_iter().zip(samples) {
            let count = view
                .table
                .require_wire(sums.first())
                .with_bounds(Interval::new(0, unit.row_count as u64));
            let offered = [&view_keys[..], &[sample, count.is_positive()]].concat();
            for sign in [I256::ONE, -I256::ONE] {
                let extreme = unit.table.add_witness("extreme", value.bounds, |solver| {
                    solver.compute_group_extremes(
                        (unit, &unit_keys),
                        (view, &view_keys),
                        value,
                        sign,
                    )
                });
                let required = [&unit_keys[..], &[extreme, unit.table.add_constant(1)]].concat();
                assert_subset((unit, &required), (view, &offered));
                ((value - extreme) * sign).assert_small(value.bounds.get_span());
            }
        }
    }
}
