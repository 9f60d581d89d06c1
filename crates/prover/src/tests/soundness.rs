//! A cheating prover builds proofs that are consistent except for one false step.

use rand::RngExt;
use tallyhouse_commit::BatchVerifier;
use tallyhouse_field::{Backend, Field, Scalar, compute_dot_product};
use tallyhouse_primitives::{Level, codec};
use tallyhouse_proof::{
    layout::Layout,
    transcript::Transcript,
    verifier::{Receiver, build_relation, check_fraction_tree},
    *,
};

use super::{generator::generate_instance, instance::*};
use crate::{
    columns::ColumnData,
    kernels::{Leaves, Segment},
    protocol::{
        closing::prove_products,
        folding::build_page_table,
        reduction::prove_fraction_tree,
        sender::{MessageKind, Sender},
    },
    *,
};

/// Returns the verdict on a proof in which `change` is applied to message `ordinal` of `kind`, or
/// `None` if there is no such message.
fn verify_changed(
    instance: &Instance,
    (kind, ordinal): (MessageKind, usize),
    change: impl Fn(&mut [Scalar]),
) -> Option<Result<(), VerifyError>> {
    let mut count = 0;
    let output = instance.prove_with(Backend::default(), &mut |sent_kind, values| {
        if sent_kind == kind {
            if count == ordinal {
                change(values);
            }
            count += 1;
        }
    });
    (count > ordinal).then(|| instance.verify(&output.proof).map(drop))
}

const REJECTED: Option<Result<(), VerifyError>> = Some(Err(VerifyError::FalseRelation));

#[test]
fn a_changed_witness_verifies_exactly_if_the_program_still_holds() {
    let mut false_count = 0;
    for seed in 100..140 {
        let (mut instance, mut rng) = (generate_instance(seed), create_rng(seed));
        let witness = rng.random_range(0..instance.witnesses.len());
        let row_count = instance.program.witnesses[witness].row_count;
        if row_count > 0 {
            instance.change_witness(witness, rng.random_range(0..row_count), Scalar::ONE);
        }
        let verdict = instance.check();
        assert_eq!(
            instance.is_provable(),
            verdict.is_ok(),
            "seed {seed}: {verdict:?}"
        );
        false_count += usize::from(verdict.is_err());
    }
    assert!(false_count >= 15, "only {false_count} programs are false");
}

#[test]
fn non_zero_padding_is_rejected_even_if_no_table_reads_it() {
    for row in [6, 8, PAGE - 1] {
        let mut instance = create_example();
        instance.change_witness(0, row, Scalar::ONE);
        assert_eq!(
            instance.check(),
            Err(CheckError::Padding { witness: 0, row })
        );
        assert!(!instance.is_provable(), "row {row}");
    }
}

#[test]
fn rows_that_differ_from_the_input_commitment_are_rejected() {
    let mut instance = create_filtered_sum(&[1, 3, 3, 0, 5, 2, 1], &[11, -20, 30, 40, 50, 60, 70]);
    instance.input_units = create_example().input_units;
    assert_eq!(instance.check(), Ok(()));
    let expected = VerifyError::Opening(tallyhouse_commit::VerifyError::FalseEquation);
    assert_eq!(instance.verify(&instance.prove().proof), Err(expected));
}

#[test]
fn a_look_up_index_out_of_range_is_rejected() {
    // The cheating prover reads zero, which would leave the sums right.
    for key in [6, 7, 8, -1, 1 << 32] {
        let instance = create_filtered_sum(&[1, 3, 3, 0, key], &[10, 20, 30, 40, 0]);
        assert!(matches!(
            instance.check(),
            Err(CheckError::LookupIndex { row: 4, .. })
        ));
        assert!(!instance.is_provable(), "key {key}");
    }
}

#[test]
fn buses_and_weight_positions_do_not_cancel_each_other() {
    for (bus, weights, holds) in [(0, [-1, 0], true), (1, [-1, 0], false), (0, [0, -1], false)] {
        let mut table = Table::new("rows", MIN_ROW_BITS);
        let one = table.add_constant(1);
        table.add_interaction(0, vec![one], vec![one]);
        let weights = weights.map(|weight| table.add_constant(weight));
        table.add_interaction(bus, vec![one], weights.to_vec());
        let mut instance = Instance::default();
        instance.program.tables.push(table);
        assert_eq!(
            (instance.check().is_ok(), instance.is_provable()),
            (holds, holds)
        );
    }
}

#[test]
fn an_expression_is_proved_nonzero_only_if_no_row_is_zero() {
    for (row_bits, zero_row) in [(3, None), (3, Some(7)), (16, None), (16, Some(40_000))] {
        let (mut instance, mut table) = (Instance::default(), Table::new("rows", row_bits));
        let offset = table.add_constant(zero_row.unwrap_or(-1));
        let row = table.add_column(Column::IndexBits {
            shift: 0,
            width: row_bits,
        });
        let difference = table.subtract(row, offset);
        table.assert_nonzero(difference);
        instance.program.tables.push(table);
        let verdicts = [instance.check().is_ok(), instance.is_provable()];
        assert_eq!(verdicts, [zero_row.is_none(); 2]);
    }
}

#[test]
fn a_false_pushforward_with_the_right_look_up_value_is_rejected() {
    // Indexes 1 and 3 look up the same value, so only the second tree can notice.
    let verdict = verify_changed(
        &create_example(),
        (MessageKind::Pushforwards, 0),
        |entries| {
            entries[1] += Scalar::ONE;
            entries[3] -= Scalar::ONE;
        },
    );
    assert_eq!(verdict, REJECTED);
}

#[test]
fn a_look_up_tree_that_sums_to_zero_over_false_leaves_is_rejected() {
    // The committed entries 1 and 3 are swapped. A second swap balances the tree again.
    let instance = create_example();
    for second in [MessageKind::EntryNumerators, MessageKind::EntryDenominators] {
        let output = instance.prove_with(Backend::default(), &mut |kind, values| {
            if kind == MessageKind::Pushforwards || kind == second {
                values.swap(1, 3);
            }
        });
        let verdict = instance.verify(&output.proof);
        assert_eq!(verdict, Err(VerifyError::FalseRelation), "{second:?}");
    }
}

#[test]
fn a_look_up_that_is_proved_over_a_false_index_is_rejected() {
    // Every row has the index 1, which looks up the same value as 3. If the pairs use the false
    // index too, only the last check notices. Otherwise only that of the pairs does.
    let instance = create_filtered_sum(&[1; 32], &[5; 32]);
    // One row for each slot of a node.
    for row in [0, 8, 16, 24] {
        for pair_index in [3, 1] {
            let mut indexes = [3, pair_index].into_iter();
            let output = instance.prove_with(Backend::default(), &mut |kind, values| {
                if kind == MessageKind::Indexes {
                    values[row] = Scalar::from(indexes.next().unwrap());
                }
            });
            assert_eq!(indexes.len(), 0);
            assert_eq!(Some(instance.verify(&output.proof).map(drop)), REJECTED);
        }
    }
}

#[test]
fn false_products_with_the_right_sum_are_rejected() {
    // The linear check of the first layer reads only the sum of products 1 and 2.
    let verdict = verify_changed(&create_example(), (MessageKind::Products, 0), |results| {
        results[1] += Scalar::ONE;
        results[2] -= Scalar::ONE;
    });
    assert_eq!(verdict, REJECTED);
}

#[test]
fn every_false_masked_message_is_rejected() {
    use MessageKind::*;
    let instance = create_example();
    for kind in [Root, Round, Children, LookupChildren, CrossTerm] {
        let verdicts: Vec<_> = (0..)
            .map_while(|ordinal| {
                let change = |values: &mut [Scalar]| values[ordinal % values.len()] += Scalar::ONE;
                verify_changed(&instance, (kind, ordinal), change)
            })
            .collect();
        assert!(!verdicts.is_empty(), "{kind:?}");
        assert!(
            verdicts.into_iter().all(|x| Some(x) == REJECTED),
            "{kind:?}"
        );
    }
}

/// Returns whether the checks of one fraction tree hold, leaving out those of its leaves.
fn is_tree_accepted(numerators: [i64; 8], denominators: [i64; 8]) -> bool {
    let vectors = [numerators, denominators].map(create_integers);
    let columns = (vectors.each_ref()).map(|x| ColumnData::from(Values::Int(x.as_slice())));
    let [numerator, denominator] = columns.each_ref().map(|column| Leaves::Column {
        constant: Scalar::ZERO,
        factor: Scalar::ONE,
        column,
    });
    let segment = Segment::Fractions {
        row_bits: 3,
        numerator,
        denominator,
    };
    let (transcript, interceptor) = (Transcript::new(&()), &mut |_, _: &mut [Scalar]| {});
    let mut receiver = Receiver::new(
        transcript.clone(),
        Default::default(),
        PAGE.ilog2() as usize,
    );
    let (key, backend) = (TRAPDOOR.key(), Backend::default());
    let mut sender = Sender::new(key, backend, transcript, create_rng(3), interceptor);
    sender.send_pad(32);
    prove_fraction_tree(&mut sender, &[segment]);
    receiver.messages.clone_from(&sender.messages);
    receiver.receive_pad(32).unwrap();
    check_fraction_tree(&mut receiver, 3).unwrap();
    prove_products(&mut sender, &receiver.tape, &|_| Scalar::ZERO);
    receiver.messages.clone_from(&sender.messages);
    let program = Program::default();
    let relation =
        build_relation(&mut receiver, &Layout::new(GEOMETRY, &program).unwrap()).unwrap();
    let sums = (relation.groups.iter().zip(&receiver.auxiliary_pages)).map(|(group, entries)| {
        let weights = build_page_table(&group.weight, backend, PAGE.ilog2() as usize);
        compute_dot_product(&weights, &sender.auxiliary[entries.clone()])
    });
    sums.sum::<Scalar>() + relation.constant == Scalar::ZERO
}

#[test]
fn a_zero_denominator_cannot_cancel_a_non_zero_sum() {
    assert!(is_tree_accepted(
        [1, -2, 0, 0, 0, 0, 0, 0],
        [3, 6, 1, 1, 1, 1, 1, 1]
    ));
    assert!(!is_tree_accepted(
        [1, -1, 0, 0, 0, 0, 0, 0],
        [3, 6, 1, 1, 1, 1, 1, 1]
    ));
    // The leaf 0/0 makes the numerator of the root zero.
    assert!(!is_tree_accepted(
        [1, -1, 0, 0, 0, 0, 0, 0],
        [3, 6, 0, 1, 1, 1, 1, 1]
    ));
}

#[test]
fn a_proof_is_bound_to_its_context_program_and_inputs() {
    let instance = create_example();
    let proof = instance.prove().proof;
    let mut batch = BatchVerifier::new(TRAPDOOR.key().verifier_key());
    let inputs = instance.list_commitments();
    let verdict = verify(&mut batch, b"other", &instance.program, &inputs, &proof);
    assert_eq!(verdict, Err(VerifyError::FalseRelation));

    // Each change leaves the shape of the proof as it is.
    let changes: [fn(&mut Instance); 4] = [
        |other| other.input_units.swap(0, 1),
        |other| other.program.inputs[1][0].row_count += 1,
        |other| other.program.witnesses[0].is_output = false,
        |other| {
            _ = other.program.tables[1].add_column(Column::Explicit(create_integers([1]).into()))
        },
    ];
    for change in changes {
        let mut other = instance.clone();
        change(&mut other);
        assert_eq!(other.verify(&proof), Err(VerifyError::FalseRelation));
    }
}

#[test]
fn changed_truncated_and_extended_proofs_are_rejected() {
    let mut instance = create_example();
    instance.add_input(vec![(Level::Block, create_integers([1, 2, 3]))]);
    let proof = instance.prove().proof;
    assert!(instance.verify(&proof).is_ok());
    let bytes = codec::encode(&proof);
    let is_accepted =
        |bytes: &[u8]| codec::decode(bytes).is_ok_and(|x| instance.verify(&x).is_ok());
    // The stride is below the size of a scalar, so every message is changed at least once.
    for index in (0..8).chain((8..bytes.len()).step_by(29)) {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(!is_accepted(&changed), "byte {index}");
        assert!(!is_accepted(&bytes[..index]), "length {index}");
    }
    let changes: [fn(&mut Proof); 7] = [
        |proof| proof.messages.scalars.clear(),
        |proof| _ = proof.messages.scalars.pop(),
        |proof| proof.messages.scalars.push(Scalar::ZERO),
        |proof| _ = proof.messages.commitments.pop(),
        |proof| proof.messages.commitments.push(Default::default()),
        |proof| _ = proof.opening.steps.pop(),
        |proof| _ = proof.opening.steps[0].parts.pop(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut changed = proof.clone();
        change(&mut changed);
        assert!(instance.verify(&changed).is_err(), "change {index}");
    }
}
