//! Checks that each pushforward sums `eq(table point, row)` over the rows of each index.
//!
//! The tree's leaves are nodes of four rows. Two more sumchecks reduce them to pairs, and the pairs
//! to the indexes; the prover's module `kernels::lookup` defines all three.

use std::ops::Range;

use tallyhouse_field::{Field, Scalar, evaluate_eq};
use tallyhouse_primitives::{CheckedSlice, require_item};

use super::{
    Receiver, VerifyError,
    reduction::Point,
    rows::RowEvaluator,
    sumcheck::{check_fraction_tree, check_round},
};
use crate::{
    entry_weights::Weights,
    fractions::{LookupChallenges, PairChallenges},
    layout::{Layout, LookupSource},
    multilinear::{iterate_powers, sum_eq_below, sum_eq_indexes_below},
    tape::{Form, Value},
    variables::{LANE_BITS, iterate_binding_order, split_slots},
};

struct LookupVerifier<'a> {
    receiver: &'a mut Receiver,
    layout: &'a Layout<'a>,
    table_points: &'a [Point],
    pushforwards: Range<usize>,
    challenges: LookupChallenges,
}

pub(super) fn check_pushforwards(
    receiver: &mut Receiver,
    layout: &Layout,
    table_points: &[Point],
    pushforwards: Range<usize>,
) -> Result<(), VerifyError> {
    if layout.lookup_groups.is_empty() {
        return Ok(());
    }
    let mut verifier = LookupVerifier {
        challenges: LookupChallenges::draw(&mut receiver.transcript),
        receiver,
        layout,
        table_points,
        pushforwards,
    };
    let (node_point, pairs) = verifier.check_nodes()?;
    let (pair_point, denominators) = verifier.check_pairs(node_point, &pairs)?;
    verifier.check_indexes(pair_point, &denominators)
}

impl LookupVerifier<'_> {
    /// Reads the tree and the sumcheck over its nodes. Returns that sumcheck's point, and
    /// `[p0, p1, q0, q1]` of each group there.
    fn check_nodes(&mut self) -> Result<(Vec<Scalar>, Vec<[Value; 4]>), VerifyError> {
        let leaves = check_fraction_tree(self.receiver, self.layout.lookup_tree.depth)?;
        let lambda = self.receiver.transcript.draw_scalar();
        let denominator = leaves.denominator - Scalar::ONE;
        let mut claim = self
            .receiver
            .tape
            .add(leaves.numerator, denominator * lambda);
        let mut weights = vec![Scalar::ZERO; self.layout.lookup_groups.len()];
        for segment in &self.layout.lookup_tree.segments {
            let (point, weight) = segment.split_point(&leaves.point)?;
            claim = claim + lambda * weight;
            match &segment.source {
                LookupSource::Group(group) => *weights.try_get_mut(*group)? = weight,
                LookupSource::Pushforwards(range) => {
                    let entries = self.evaluate_entries(range, point, lambda);
                    claim = self.receiver.tape.add(claim, entries * -weight);
                }
            }
        }
        let point = (leaves.point.try_get(..self.layout.count_node_bits())?).to_vec();
        let point = self.check_rounds(&mut claim, point, 3)?;
        let pairs = self.receive_children::<4>()?;
        let tape = &mut self.receiver.tape;
        let mut expected = Value::default();
        for ((group, weight), [p0, p1, q0, q1]) in
            self.layout.lookup_groups.iter().zip(weights).zip(&pairs)
        {
            let ([_, d], table_point) = split_slots(self.table_points.try_get(group.table)?);
            let node_weight = evaluate_eq(&table_point, point.try_get(..table_point.len())?);
            let factor = tape.add(*p0 * (node_weight * (Scalar::ONE - d)), *q0 * lambda);
            let (left, right) = (tape.multiply(factor, *q1), tape.multiply(*p1, *q0));
            let summand = tape.add(left, right * (node_weight * d));
            expected = tape.add(expected, summand * weight);
        }
        tape.assert_equal(claim, expected);
        Ok((point, pairs))
    }

    /// Returns `numerator + lambda * denominator` at `point`, for the leaves of the pushforwards'
    /// `entries`, which are those of whole groups.
    fn evaluate_entries(
        &mut self,
        entries: &Range<usize>,
        point: &[Scalar],
        lambda: Scalar,
    ) -> Value {
        let mut denominator = Scalar::ONE - sum_eq_below(point, entries.len());
        let groups = self.layout.lookup_groups.iter().enumerate();
        for (index, group) in groups.filter(|(_, x)| entries.contains(&x.entries.start)) {
            // Leaf `j` has the denominator `-(offset + j - start)`.
            let [start, end] = [group.entries.start, group.entries.end].map(|x| x - entries.start);
            let constant = self.challenges.compute_offset(index) - Scalar::from(start as u64);
            let sum_below =
                |end| constant * sum_eq_below(point, end) + sum_eq_indexes_below(point, end);
            denominator -= sum_below(end) - sum_below(start);
        }
        let form = Form::Auxiliary {
            start: self.pushforwards.start + entries.start,
            weights: Weights::Eq {
                point: point.into(),
                length: entries.len(),
            },
        };
        self.receiver.tape.read_form(form) + lambda * denominator
    }

    /// Reads the sumcheck over pairs. Returns its point, and `[a0, a1]` of each group there.
    fn check_pairs(
        &mut self,
        point: Vec<Scalar>,
        pairs: &[[Value; 4]],
    ) -> Result<(Vec<Scalar>, Vec<[Value; 2]>), VerifyError> {
        let PairChallenges {
            selector,
            lambda,
            base,
        } = PairChallenges::draw(&mut self.receiver.transcript);
        let point = insert_slot_coordinate(&point, selector)?;
        let groups = Vec::from_iter(self.layout.lookup_groups.iter().zip(iterate_powers(base)));
        let mut claim = Value::default();
        for ((index, (group, power)), [p0, p1, q0, q1]) in
            groups.iter().copied().enumerate().zip(pairs)
        {
            // The summand of a padding row has a numerator, which the pairs lack.
            let pair_point = point.try_get(..group.row_bits as usize - 1)?;
            let padding_weight = Scalar::ONE - sum_eq_below(pair_point, group.row_count / 2);
            let table = self.layout.program.tables.try_get(group.table)?;
            let (padding_index, _) = table.expand_affine(group.index);
            let padding = padding_weight * (self.challenges.compute_offset(index) + padding_index);
            let tape = &mut self.receiver.tape;
            let p = tape.interpolate(*p0, *p1, selector) + padding;
            let q = tape.interpolate(*q0, *q1, selector);
            let sum = tape.add(q, p * lambda);
            claim = tape.add(claim, sum * power);
        }
        let point = self.check_rounds(&mut claim, point, 2)?;
        let denominators = self.receive_children::<2>()?;
        let tape = &mut self.receiver.tape;
        let mut expected = Value::default();
        for ((group, power), [a0, a1]) in groups.into_iter().zip(&denominators) {
            let ([c, _], _) = split_slots(self.table_points.try_get(group.table)?);
            let (q, p) = (tape.multiply(*a0, *a1), tape.interpolate(*a1, *a0, c));
            let summand = tape.add(q, p * lambda);
            expected = tape.add(expected, summand * power);
        }
        tape.assert_equal(claim, expected);
        Ok((point, denominators))
    }

    /// Asserts that `denominators` are those of the groups' indexes.
    fn check_indexes(
        &mut self,
        point: Vec<Scalar>,
        denominators: &[[Value; 2]],
    ) -> Result<(), VerifyError> {
        let selector = self.receiver.transcript.draw_scalar();
        let point = insert_slot_coordinate(&point, selector)?;
        for (index, (group, [a0, a1])) in self
            .layout
            .lookup_groups
            .iter()
            .zip(denominators)
            .enumerate()
        {
            let evaluator = RowEvaluator {
                layout: self.layout,
                table: group.table,
                point: point.try_get(..group.row_bits as usize)?.into(),
                pushforward_start: self.pushforwards.start,
                inputs: &[],
            };
            let tape = &mut self.receiver.tape;
            let denominator = self.challenges.build_row_denominator(index, group.index);
            let expected = evaluator.evaluate_combination(tape, &denominator)?;
            let actual = tape.interpolate(*a0, *a1, selector);
            tape.assert_equal(actual, expected);
        }
        Ok(())
    }

    /// Reads one round of `degree` for each coordinate of `point`, and returns their challenges.
    fn check_rounds(
        &mut self,
        claim: &mut Value,
        mut point: Vec<Scalar>,
        degree: usize,
    ) -> Result<Vec<Scalar>, VerifyError> {
        for coordinate in iterate_binding_order(point.len()) {
            let coordinate = point.try_get_mut(coordinate)?;
            *coordinate = check_round(self.receiver, claim, *coordinate, degree)?;
        }
        Ok(point)
    }

    fn receive_children<const N: usize>(&mut self) -> Result<Vec<[Value; N]>, VerifyError> {
        let values =
            (0..N * self.layout.lookup_groups.len()).map(|_| self.receiver.receive_masked());
        let values: Vec<Value> = values.collect::<Result<_, _>>()?;
        Ok(values.as_chunks().0.to_vec())
    }
}

/// Inserts `selector` above the coordinates of the lanes.
fn insert_slot_coordinate(point: &[Scalar], selector: Scalar) -> Result<Vec<Scalar>, VerifyError> {
    let (lanes, rest) = require_item(point.split_at_checked(LANE_BITS))?;
    Ok([lanes, &[selector], rest].concat())
}
