//! Hidden fingerprints, which add up to equal totals only for views with the same rows or groups.
//!
//! A fingerprint is the sum of `weight / key` over the rows of a view. `key` is a random affine
//! combination of an index's vectors or of a rollup's key vectors, and `weight` is 1 or a random
//! combination of the sums. See `docs/circuits.md`.

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{Digest, Geometry, I256, Level};

use super::{AuditedRows, InputTable};
use crate::builder::Wire;

/// Returns `wires`, each with a coefficient of 128 bits.
fn attach_coefficients<'a>(
    challenge: Digest,
    label: &str,
    wires: Vec<Wire<'a>>,
) -> Vec<(Wire<'a>, I256)> {
    let derive_coefficient = |index: u32| {
        let digest = Digest::hash_value("tallyhouse/fingerprint/v2", &(challenge, label, index));
        I256::from_le_bytes(digest.0) >> 128u32
    };
    wires
        .into_iter()
        .zip((0..).map(derive_coefficient))
        .collect()
}

impl AuditedRows {
    /// Returns the sums of a materialized view, of which the first counts rows.
    fn list_sums<'a>(&self, view: &InputTable<'a>) -> Vec<Wire<'a>> {
        let sums =
            (self.groups.iter()).flat_map(|groups| view.wires.range(groups.first_sum_vector..));
        sums.map(|(_, wire)| *wire).collect()
    }

    /// Outputs one page whose only value is the fingerprint of `view`.
    ///
    /// # Soundness
    ///
    /// The verifier draws `challenge` after the roots of all views that it compares are fixed.
    pub(super) fn output_fingerprint(&self, view: &InputTable, challenge: Digest) {
        let table = view.table;
        let (mut keys, weights) = match &self.groups {
            Some(groups) => (view.select_wires(&groups.key_vectors), self.list_sums(view)),
            None => (
                view.select_wires(&self.view_vectors),
                vec![view.read_presence()],
            ),
        };
        keys.push(table.add_constant(1));
        let (keys, weights) = (
            attach_coefficients(challenge, "key", keys),
            attach_coefficients(challenge, "weight", weights),
        );
        if let Some(solver) = table.builder.get_solver() {
            solver.push_fraction_sums(&weights, &keys, view.row_count);
        }
        let [suffix_sum, total] = [view.row_count, 1]
            .map(|count| table.declare_witness(count, Interval::new(I256::MIN, I256::MAX)));
        let [key, weight] = [keys, weights].map(|terms| {
            (terms.into_iter()).fold(table.add_constant(0), |sum, (wire, factor)| {
                sum + wire * factor
            })
        });
        ((suffix_sum - suffix_sum.read_next_row()) * key - weight).assert_zero("fingerprint");
        (table.read_prefix_indicator(1) * suffix_sum - total).assert_zero("fingerprint");
        total.mark_output();
    }

    /// Proves that each row of a materialized view has a positive count or no sums. Given the right
    /// totals, every row that affects an answer then has keys that occur in the table.
    pub(super) fn assert_counts(&self, geometry: Geometry, view: &InputTable) {
        if let [count, sums @ ..] = self.list_sums(view).as_slice() {
            let max_count = I256::from(geometry.row_capacity(Level::Segment) as u64);
            let count = count.with_bounds(Interval::new(0, max_count));
            count.assert_small(max_count);
            let is_empty = !count.is_positive();
            sums.iter()
                .for_each(|sum| (*sum * is_empty).assert_zero("empty group"));
        }
    }
}
