//! The constraints that give the rows of a materialized view the meaning of its rollup.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
};

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::VectorIndex;

use super::InputTable;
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
}

/// Lets the prover match rows by a random 128-bit hash. A collision only makes its proof invalid.
#[derive(Default)]
struct RowHasher(RandomState);

impl RowHasher {
    fn hash_rows(&self, side: &InputTable, wires: &[Wire]) -> Vec<[u64; 2]> {
        let mut hashes = vec![[0, 1]; side.row_count];
        for wire in wires {
            for (hash, value) in hashes.iter_mut().zip(wire.evaluate().as_slice().iter()) {
                *hash = hash.map(|half| self.0.hash_one((half, value)));
            }
        }
        hashes
    }

    /// Returns for each row of `source` the first row of `target` with equal values, or else 0.
    fn match_rows(
        &self,
        source: (&InputTable, &[Wire]),
        target: (&InputTable, &[Wire]),
    ) -> Vec<usize> {
        let rows = self
            .hash_rows(target.0, target.1)
            .into_iter()
            .enumerate()
            .rev();
        let rows: HashMap<_, _> = rows.map(|(row, hash)| (hash, row)).collect();
        let hashes = self.hash_rows(source.0, source.1);
        Vec::from_iter(hashes.iter().map(|x| rows.get(x).copied().unwrap_or(0)))
    }
}

/// Proves that the wires of each row of `source` equal those of some row of `target`.
fn assert_subset<'a>(
    source: (&InputTable<'a>, &[Wire<'a>]),
    target: (&InputTable<'a>, &[Wire<'a>]),
) {
    let bus = source.0.table.builder.add_bus();
    (source.0.table).add_interaction(bus, source.1, &[source.0.read_presence()]);
    (target.0.table).receive_lookups(bus, target.1, target.0.row_count, || {
        let mut counts = vec![0; target.0.row_count];
        for row in RowHasher::default().match_rows(source, target) {
            counts[row] += 1;
        }
        counts
    });
}

fn emit_terms<'a>(side: &InputTable<'a>, terms: &[Term]) -> Vec<Wire<'a>> {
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
        let hasher = RowHasher::default();
        let find_groups = || hasher.match_rows((unit, &unit_keys), (view, &view_keys));

        // Each row of the unit names the row of the view that sums it. With the keys alone, a group
        // could be divided into rows with arbitrary sums, such as a negative count.
        let bounds = Interval::new(0, view.row_count as u64);
        let target = unit.table.add_witness("view row", bounds, || {
            let mut targets = find_groups();
            if !self.extremes.is_empty() {
                // Each row of a group but its first stands for a single row of the unit.
                let first_rows = hasher.match_rows((view, &view_keys), (view, &view_keys));
                let hashes = hasher.hash_rows(view, &[&copies[..], &sums].concat());
                let mut samples = HashMap::<_, Vec<usize>>::new();
                for row in (0..view.row_count).filter(|row| first_rows[*row] != *row) {
                    samples.entry(hashes[row]).or_default().push(row);
                }
                let hashes = hasher.hash_rows(unit, &[&originals[..], &summands].concat());
                for (target, hash) in targets.iter_mut().zip(hashes) {
                    *target = samples.get_mut(&hash).and_then(Vec::pop).unwrap_or(*target);
                }
            }
            IntVector::I32(targets.into_iter().map(|row| row as i32).collect())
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
            let count = sums[0].with_bounds(Interval::new(0, unit.row_count as u64));
            let offered = [&view_keys[..], &[sample, count.is_positive()]].concat();
            for sign in [I256::ONE, -I256::ONE] {
                let extreme = unit.table.add_witness("extreme", value.bounds, || {
                    let (groups, mut minima) = (find_groups(), vec![I256::MAX; view.row_count]);
                    for (group, value) in groups.iter().zip(value.evaluate().as_slice().iter()) {
                        minima[*group] = minima[*group].min(value * sign);
                    }
                    IntVector::from_values(&Vec::from_iter(
                        groups.iter().map(|x| minima[*x] * sign),
                    ))
                });
                let required = [&unit_keys[..], &[extreme, unit.table.add_constant(1)]].concat();
                assert_subset((unit, &required), (view, &offered));
                ((value - extreme) * sign).assert_small(value.bounds.get_span());
            }
        }
    }
}
